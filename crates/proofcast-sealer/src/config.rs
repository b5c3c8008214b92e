//! The settings of one sealer.

use proofcast_cluster::BlockConfig;
use proofcast_proto::{Certificate, Ladder, SecretKey, StreamId};

#[derive(Clone)]
pub struct SealerConfig {
    /// The stream that the link names.
    pub stream: StreamId,
    pub ladder: Ladder,
    /// Certifies the epoch keys.
    pub key: SecretKey,
    /// It must be valid for `stream` and `key`.
    pub certificate: Certificate,
    /// Whether the blocks are encrypted.
    pub has_tickets: bool,
    /// This process's index among the `candidate_count` core nodes of all groups.
    pub candidate_index: usize,
    pub candidate_count: usize,
    /// Identifies the ordered list of the core nodes, so that no index has two owners while it changes.
    pub candidate_digest: u64,
    /// Whether all core nodes form one group, whose active splitter should then seal.
    pub is_single_group: bool,
    /// The index of the first candidate of the own group.
    pub group_index: usize,
    /// The first block sequence of a broadcast.
    pub first_block_sequence: u32,
    pub blocks: BlockConfig,
}
