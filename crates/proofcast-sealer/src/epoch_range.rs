//! The epochs that the store has reserved for a group.

use proofcast_proto::Epoch;
use serde::{Deserialize, Serialize};

/// The takeovers that one range covers at least. A range is replaced when half of it is used. Each
/// start of a process takes one, so a larger value would let a crash loop use up the 32 bits sooner.
pub const TAKEOVERS_PER_RANGE: u32 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochRange {
    pub first: Epoch,
    /// In the config of the process that reserved the range.
    pub server_count: u8,
}

impl EpochRange {
    /// A takeover advances by less than `server_count`. A lone splitter needs a second epoch only
    /// when its block numbers run out.
    pub fn count_epochs(server_count: u8) -> u32 {
        u32::from(server_count.saturating_sub(1)) * TAKEOVERS_PER_RANGE
            + u32::from(server_count)
            + 1
    }

    pub fn last(self) -> u32 {
        (self.first.0).saturating_add(Self::count_epochs(self.server_count) - 1)
    }
}
