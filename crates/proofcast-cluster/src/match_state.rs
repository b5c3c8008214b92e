//! Which match of the stream is open.

use proofcast_proto::MatchNumber;
use serde::{Deserialize, Serialize};

/// The stream's latest match. States are totally ordered, and a process keeps the highest it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MatchState {
    pub number: MatchNumber,
    pub has_ended: bool,
}

impl MatchState {
    pub fn into_ended(self) -> Self {
        Self {
            has_ended: true,
            ..self
        }
    }

    /// Returns the next match if this one has ended, and otherwise this one.
    pub fn into_started(self) -> Self {
        Self {
            number: MatchNumber(self.number.0.saturating_add(self.has_ended.into())),
            has_ended: false,
        }
    }

    /// Returns the latest match that has ended, if any has.
    pub fn get_last_ended_match(self) -> Option<MatchNumber> {
        let number = self.number.0.saturating_sub((!self.has_ended).into());
        (number > 0).then_some(MatchNumber(number))
    }

    pub fn has_match_ended(self, number: MatchNumber) -> bool {
        (number, true) <= (self.number, self.has_ended)
    }
}
