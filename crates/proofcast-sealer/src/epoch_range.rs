//! The epochs that the store has reserved for the candidates.

use proofcast_proto::Epoch;
use serde::{Deserialize, Serialize};

/// Each start of a process takes a range, so a larger one would let a crash loop use up the 32 bits sooner.
const MAX_TAKEOVER_COUNT: u32 = 512;

/// Bounds that cost where many candidates share a range. It is replaced when half of it is used.
const TARGET_EPOCH_COUNT: u32 = 2_048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochRange {
    pub first: Epoch,
    /// These two are from the config of the process that reserved the range.
    pub candidate_count: u16,
    pub candidate_digest: u64,
}

impl EpochRange {
    /// Returns the takeovers that one range covers at least.
    pub fn count_takeovers(candidate_count: u16) -> u32 {
        (TARGET_EPOCH_COUNT / u32::from(candidate_count.max(1))).clamp(4, MAX_TAKEOVER_COUNT)
    }

    /// A takeover advances by less than `candidate_count`. A lone sealer needs a second epoch only
    /// when its block numbers run out.
    pub fn count_epochs(candidate_count: u16) -> u32 {
        u32::from(candidate_count.saturating_sub(1)) * Self::count_takeovers(candidate_count)
            + u32::from(candidate_count)
            + 1
    }

    pub fn last(self) -> u32 {
        (self.first.0).saturating_add(Self::count_epochs(self.candidate_count) - 1)
    }
}
