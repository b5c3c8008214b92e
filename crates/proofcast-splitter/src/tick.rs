//! The periodic timer of the coordinator and of a shard.

use std::time::Duration;

pub use proofcast_cluster::TICK_INTERVAL;
use proofcast_proto::{Time, millis};

/// Maintenance visits this many slots of each team per tick, so each of 500 twice a second.
pub const VISITS_PER_TEAM_AND_TICK: usize = 10;

/// A tick that is later than this means that the process was paused, so others' silence proves nothing.
const PAUSE_THRESHOLD: Duration = millis(250);

pub fn was_paused(now: Time, tick_deadline: Option<Time>) -> bool {
    tick_deadline.is_some_and(|deadline| now - deadline > PAUSE_THRESHOLD)
}
