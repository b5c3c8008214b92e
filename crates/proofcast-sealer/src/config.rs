//! The settings of one sealer.

use proofcast_cluster::BlockConfig;
use proofcast_proto::{BlockKeySchedule, Certificate, SecretKey, StreamId};

#[derive(Clone)]
pub struct SealerConfig {
    pub stream: StreamId,
    /// Certifies the epoch keys.
    pub key: SecretKey,
    /// It must be valid for `stream` and `key`.
    pub certificate: Certificate,
    /// `None` for a stream without tickets, whose blocks are not encrypted.
    pub key_schedule: Option<BlockKeySchedule>,
    /// This process's index among the `server_count` candidates.
    pub server_index: usize,
    pub server_count: usize,
    /// The first block sequence of a broadcast.
    pub first_block_sequence: u32,
    pub blocks: BlockConfig,
}
