//! Decides which blocks and live documents go to HTTP origins.

use std::time::Duration;

use proofcast_cluster::MatchState;
use proofcast_proto::{MatchNumber, Time, millis};

/// No block is published for this long after a match. That is more blocks than a viewer requests
/// ahead, so it finds those of the next match only through a live document, which names that match.
const MATCH_GAP: Duration = millis(4_000);

/// A sealer seals its feed between matches too. Those blocks are not published.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Publisher {
    Idle,
    Publishing(MatchNumber),
    /// The match has ended. The media that arrived before its end is sealed by `sealed_by`, which is
    /// `None` if this process has none of it.
    Ending {
        number: MatchNumber,
        sealed_by: Option<Time>,
    },
    /// The match stops after the latest block. `has_media` says whether that block belongs to it.
    Ended {
        number: MatchNumber,
        has_media: bool,
    },
    /// See [`MATCH_GAP`].
    Paused {
        number: MatchNumber,
        until: Time,
    },
}

/// What is published of the latest block.
#[derive(Clone, Copy)]
pub struct Publication {
    pub match_number: MatchNumber,
    /// Whether the match has not ended.
    pub is_running: bool,
    /// Whether the match stops after the block.
    pub is_last: bool,
    /// Whether the block belongs to the match. If not, only its live document is published.
    pub has_media: bool,
}

impl Publisher {
    /// The leader calls it for each sealed block, before [`Self::get_publication`], and
    /// a follower on each tick. `sealed_by` is when the media that arrives at `now` is sealed at the latest.
    pub fn advance_phase(&mut self, now: Time, state: MatchState, sealed_by: Time) {
        *self = match *self {
            Self::Idle if !state.has_ended => Self::Publishing(state.number),
            Self::Publishing(number) if state.has_match_ended(number) => Self::Ending {
                number,
                sealed_by: Some(sealed_by),
            },
            Self::Ending { number, sealed_by } if Some(now) >= sealed_by => Self::Ended {
                number,
                has_media: sealed_by.is_some(),
            },
            Self::Ended { number, .. } => Self::Paused {
                number,
                until: now + MATCH_GAP,
            },
            Self::Paused { until, .. } if now >= until => Self::Idle,
            unchanged => unchanged,
        };
    }

    /// A new leader repeats the end, because its predecessor may not have published it.
    pub fn handle_activation(&mut self, state: MatchState, sealed_by: Time) {
        let (number, sealed_by) = match *self {
            Self::Ending { number, .. }
            | Self::Ended { number, .. }
            | Self::Paused { number, .. } => (number, Some(sealed_by)),
            Self::Idle if state.has_ended => (state.number, None),
            _ => return,
        };
        *self = Self::Ending { number, sealed_by };
    }

    pub fn get_publication(self) -> Option<Publication> {
        let (match_number, is_last, has_media) = match self {
            Self::Idle | Self::Paused { .. } => return None,
            Self::Publishing(number) | Self::Ending { number, .. } => (number, false, true),
            Self::Ended { number, has_media } => (number, true, has_media),
        };
        Some(Publication {
            match_number,
            is_running: matches!(self, Self::Publishing(_)),
            is_last,
            has_media,
        })
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn publication_stops_once_an_ended_match_is_sealed() {
        let (mut publisher, number) = (Publisher::Idle, MatchNumber(1));
        let ending = Publisher::Ending {
            number,
            sealed_by: Some(Time::ZERO + millis(4_000)),
        };
        let until = Time::ZERO + millis(8_001);
        for (time_ms, has_ended, expected) in [
            (0, true, Publisher::Idle),
            (1_000, false, Publisher::Publishing(number)),
            (2_000, true, ending),
            (3_999, true, ending),
            (
                4_000,
                true,
                Publisher::Ended {
                    number,
                    has_media: true,
                },
            ),
            (4_001, true, Publisher::Paused { number, until }),
            (8_001, true, Publisher::Idle),
        ] {
            let now = Time::ZERO + millis(time_ms);
            publisher.advance_phase(now, MatchState { number, has_ended }, now + millis(2_000));
            assert_eq!(publisher, expected, "at {time_ms} ms");
        }
    }
}
