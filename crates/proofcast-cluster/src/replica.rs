//! A receiver's position in a sequence of updates that starts with a snapshot.

use std::time::Duration;

use proofcast_proto::millis;

/// A snapshot may take this long to arrive before it is sent again.
pub const SNAPSHOT_INTERVAL: Duration = millis(1_000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Replica {
    #[default]
    NeedsSnapshot,
    Loading {
        next_sequence: u64,
    },
    Current {
        next_sequence: u64,
    },
}

impl Replica {
    /// Returns whether the update with `sequence` follows the previous one without a gap. Sequence 0
    /// starts a snapshot.
    pub fn advance_sequence(&mut self, sequence: u64, ends_snapshot: bool) -> bool {
        let next_sequence = sequence.wrapping_add(1);
        let (expected, is_current) = match *self {
            _ if sequence == 0 => (Some(0), false),
            Self::NeedsSnapshot => (None, false),
            Self::Loading { next_sequence } => (Some(next_sequence), false),
            Self::Current { next_sequence } => (Some(next_sequence), true),
        };
        *self = match is_current || ends_snapshot {
            _ if expected != Some(sequence) => Self::NeedsSnapshot,
            true => Self::Current { next_sequence },
            false => Self::Loading { next_sequence },
        };
        *self != Self::NeedsSnapshot
    }

    pub fn is_current(self) -> bool {
        matches!(self, Self::Current { .. })
    }
}
