//! Whether this candidate seals. docs/sealing.md has the same rules as a table.
//!
//! No decision needs agreement, because two hosts have no majority. Two sealers never share an epoch.
//! When they meet, only the one with the lower epoch decides, so they never both stop.

use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Each candidate leaves this long to every better one.
const RANK_DELAY: Duration = millis(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It has just started, and cannot rule out a sealer yet.
    Discovering,
    /// Another candidate seals, or none does and no serving node needs the stream.
    Following,
    /// A takeover is called for, and the better candidates get their time first.
    Contending {
        since: Time,
    },
    Sealing,
    /// It seals until the successor that it has named does.
    HandingOver {
        since: Time,
    },
}

/// What a candidate knows at one instant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// Every other candidate has been heard or is known to be down, or the discovery has timed out.
    pub is_discovery_complete: bool,
    /// It has an unused epoch, the records and a valid certificate, and is not shutting down.
    pub is_eligible: bool,
    /// The sealer hands over, and has named this candidate.
    pub is_named: bool,
    /// No core node has had a sign of a sealer for [`proofcast_cluster::BLOCK_TIMEOUT`], or this one has
    /// had signs but no blocks for several round trips.
    pub is_sealer_silent: bool,
    /// A node that serves viewers has had no block for that long. Without a feed, only an active splitter counts.
    pub is_stream_requested: bool,
    /// The sealer's stream lags the own feed, and does not catch up.
    pub is_stream_behind: bool,
    pub better_candidate_count: u32,
    /// It is shutting down, its certificate has expired, or it prefers the group's active splitter.
    pub should_hand_over: bool,
    /// How the own epoch is threatened, if it is.
    pub challenge: Option<Challenge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Challenge {
    /// A sealer with a higher epoch has replaced this one on purpose, or serves the audience as well.
    StrongerRival,
    /// A sealer with a higher epoch lacks the media that this one has, or has fewer viewers.
    WeakerRival,
    /// A weaker sealer with a lower epoch is about to stop, and its viewers need an epoch that starts now.
    YieldingRival,
    /// A node or a viewer is stuck on a higher epoch, or the own one has no block numbers left.
    UnusableEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Start an epoch. With `replaces_sealer`, the present sealer must stop whatever its audience.
    TakeOver {
        replaces_sealer: bool,
    },
    /// Continue under a higher epoch.
    RenewEpoch,
    Stop,
}

impl State {
    /// Returns the next state, and what the change requires. The first arm that fits decides.
    pub fn decide(self, now: Time, evidence: &Evidence) -> (Self, Option<Action>) {
        use {Challenge::*, State::*};
        let take_over = |replaces_sealer| (Sealing, Some(Action::TakeOver { replaces_sealer }));
        let is_takeover_needed = evidence.is_stream_behind
            || (evidence.is_sealer_silent && evidence.is_stream_requested);
        let delay = RANK_DELAY * evidence.better_candidate_count;
        match (self, evidence.challenge) {
            (Sealing | HandingOver { .. }, Some(StrongerRival)) => (Following, Some(Action::Stop)),
            (Sealing, Some(_)) if evidence.is_eligible => (Sealing, Some(Action::RenewEpoch)),
            (Sealing | HandingOver { .. }, Some(WeakerRival)) => (Following, Some(Action::Stop)),
            (Sealing, _) if evidence.should_hand_over => (HandingOver { since: now }, None),
            (HandingOver { .. }, _) if evidence.should_hand_over => (self, None),
            (Sealing | HandingOver { .. }, _) => (Sealing, None),

            _ if evidence.is_named && evidence.is_eligible => take_over(true),
            (Discovering, _) if !evidence.is_discovery_complete => (Discovering, None),
            _ if !(is_takeover_needed && evidence.is_eligible) => (Following, None),
            (Contending { since }, _) if now - since >= delay => {
                take_over(!evidence.is_sealer_silent)
            }
            (Contending { .. }, _) => (self, None),
            (Discovering | Following, _) => Contending { since: now }.decide(now, evidence),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ELIGIBLE: Evidence = Evidence {
        is_discovery_complete: true,
        is_eligible: true,
        is_named: false,
        is_sealer_silent: false,
        is_stream_requested: false,
        is_stream_behind: false,
        better_candidate_count: 0,
        should_hand_over: false,
        challenge: None,
    };

    #[test]
    fn candidate_leaves_each_better_one_its_time_while_the_takeover_stays_needed() {
        let needed = Evidence {
            is_sealer_silent: true,
            is_stream_requested: true,
            better_candidate_count: 2,
            ..ELIGIBLE
        };
        let unrequested = Evidence {
            is_stream_requested: false,
            ..needed
        };
        let mut state = State::Following;
        for (time_ms, evidence, is_sealing) in [
            (0, needed, false),
            (299, needed, false),
            (300, unrequested, false),
            (310, needed, false),
            (609, needed, false),
            (
                610,
                Evidence {
                    is_eligible: false,
                    ..needed
                },
                false,
            ),
            (620, needed, false),
            (920, needed, true),
        ] {
            (state, _) = state.decide(Time::ZERO + millis(time_ms), &evidence);
            assert_eq!(state == State::Sealing, is_sealing, "at {time_ms} ms");
        }
    }

    #[test]
    fn sealer_that_cannot_renew_stops_only_for_a_live_rival_with_a_higher_epoch() {
        for (challenge, expected) in [
            (Challenge::StrongerRival, [Some(Action::Stop); 2]),
            (
                Challenge::WeakerRival,
                [Some(Action::RenewEpoch), Some(Action::Stop)],
            ),
            (Challenge::YieldingRival, [Some(Action::RenewEpoch), None]),
            (Challenge::UnusableEpoch, [Some(Action::RenewEpoch), None]),
        ] {
            let actions = [true, false].map(|is_eligible| {
                let evidence = Evidence {
                    is_eligible,
                    challenge: Some(challenge),
                    ..ELIGIBLE
                };
                State::Sealing.decide(Time::ZERO, &evidence).1
            });
            assert_eq!(actions, expected, "{challenge:?}");
        }
    }
}
