//! Decides which blocks and live documents go to the HTTP origin.

use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::cache::LiveDocument;
use proofcast_proto::{MatchNumber, SealedBlock, Time, VerifiedEpoch, millis};

use super::view::CoordinatorView;
use crate::block_archive::StartRule;
use crate::event::Publication;
use crate::match_tracker::MatchState;

/// No block is published for this long after a match. That is more blocks than a viewer requests
/// ahead, so it finds those of the next match only through a live document, which names that match.
const MATCH_GAP: Duration = millis(4_000);

/// A splitter seals its feed between matches too. Those blocks are not published.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Publisher {
    /// The process has no origin.
    Disabled,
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

impl Publisher {
    /// The active splitter calls it for each sealed block, before [`Self::create_publications`], and
    /// a standby on each tick. `sealed_by` is when the media that arrives at `now` is sealed at the latest.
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

    /// A new active splitter repeats the end, because its predecessor may not have published it.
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

    /// Returns the publications of `block`, which this process has just sealed.
    pub fn create_publications(
        self,
        view: CoordinatorView,
        block: &Arc<SealedBlock>,
    ) -> Vec<Publication> {
        let (match_number, is_last, has_media) = match self {
            Self::Disabled | Self::Idle | Self::Paused { .. } => return Vec::new(),
            Self::Publishing(number) | Self::Ending { number, .. } => (number, false, true),
            Self::Ended { number, has_media } => (number, true, has_media),
        };
        let directory = view.admission.directory();
        let is_running = matches!(self, Self::Publishing(_));
        let (now, Some(active)) = (view.now, view.cluster.role().as_active()) else {
            return Vec::new();
        };
        let start_rule = (view.source.ingest().get_start_position())
            .map_or(StartRule::LiveEdge, StartRule::StartPoint);
        let (start_block, start_block_sealed_at) = (view.blocks)
            .find_start_block(now, active.epoch().number(), start_rule)
            .map_or((active.next_block(), now), |block| {
                (block.header.block, block.header.sealed_at)
            });
        let document = LiveDocument {
            certificate: active.epoch().certificate().clone(),
            match_number,
            issued_at_unix_s: view.admission.records().get_unix_ms(now).unwrap_or(0) / 1_000,
            issued_at: now,
            delivery: view.config.delivery.parameters(),
            first_block: active.first_block(),
            first_position: active.first_position(),
            start_block,
            start_block_sealed_at,
            startup_header: view.source.create_startup_header(),
            history: view.source.create_history(),
            next_block: active.next_block(),
            end_position: is_last.then(|| active.next_position()),

            is_evacuating: is_running && directory.is_evacuating_cache_viewers(now),
            match_times: view.admission.get_match_times(now),
        };
        let live_publication = Publication::LiveDocument {
            lineage: active.lineage(),
            next_block: (!is_last).then_some(document.next_block),
            // The last document starts no playback, and ends the viewers of a lineage that has died.
            serves_any_lineage: is_last || (is_running && directory.accepts_cache_viewers(now)),
            body: document.sign(view.config.stream, active.key()),
        };
        let block_publication = has_media.then(|| create_block_publication(active.epoch(), block));
        Vec::from_iter(block_publication.into_iter().chain([live_publication]))
    }

    /// Returns the publication of a predecessor's `block`.
    pub fn create_adopted_publication(
        self,
        epoch: &VerifiedEpoch,
        block: &Arc<SealedBlock>,
    ) -> Option<Publication> {
        (!matches!(self, Self::Disabled | Self::Idle))
            .then(|| create_block_publication(epoch, block))
    }
}

fn create_block_publication(epoch: &VerifiedEpoch, block: &Arc<SealedBlock>) -> Publication {
    Publication::Block {
        certificate: Box::new(epoch.certificate().clone()),
        block: block.clone(),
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
