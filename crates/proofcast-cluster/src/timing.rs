//! The periods that the roles of a process share, so that they wake together.

use std::time::Duration;

use proofcast_proto::millis;

pub const TICK_INTERVAL: Duration = millis(10);

pub const HEARTBEAT_INTERVAL: Duration = millis(40);

/// After this long without a block, a node has lost its sealer. That seals one every 170 ms, even without media.
pub const BLOCK_TIMEOUT: Duration = millis(350);

/// After this long without a heartbeat, a process counts as unreachable.
pub const HEARTBEAT_TIMEOUT: Duration = millis(200);
