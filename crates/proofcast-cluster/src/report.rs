//! What an edge node tells the core nodes, from which they elect the sealer.

use std::time::Duration;

use proofcast_proto::{BlockId, EpochCertificate, Time};
use serde::{Deserialize, Serialize};

/// It is due every 500 ms, and every [`crate::HEARTBEAT_INTERVAL`] while `block_idle` is at least
/// [`crate::BLOCK_TIMEOUT`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    /// On the node's own clock.
    pub created_at: Time,
    pub newest_block: Option<BlockId>,
    /// Since the block log last gained a block, which may be empty. At least [`crate::BLOCK_TIMEOUT`] without any.
    pub block_idle: Duration,
    /// The members that have been heard lately.
    pub viewer_count: u32,
    /// Whether viewers may wait for the node's stream. Only such a node causes an election.
    pub is_serving: bool,
    /// Whether it is its group's active splitter, and has not merely offered to become that.
    pub is_active: bool,
    /// The epoch that the node or one of its viewers is stuck on, and that the stream must exceed.
    pub later_epoch: Option<Box<EpochCertificate>>,
}
