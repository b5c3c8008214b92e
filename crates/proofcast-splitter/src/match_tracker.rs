//! Which match of the stream is open, and how the members of an ended one are released.

use std::time::Duration;

pub use proofcast_cluster::MatchState;
use proofcast_cluster::records::RecordSet;
use proofcast_proto::wire::MatchTimes;
use proofcast_proto::{CertifiedMatchEnd, MAX_RENDITION_COUNT, MatchNumber, Signed, Time, millis};

/// Four polls of the store. After that the match may have ended unnoticed.
const CONFIRMATION_LIFETIME: Duration = millis(1_000);

/// Exceeds the longest interval between two joins of a viewer that reaches no splitter.
const LATE_REPORT_WINDOW: Duration = millis(60_000);

/// Covers the delay of the announcement, so that an honest member leaves before it is removed.
const REMOVAL_MARGIN: Duration = millis(2_000);

pub struct MatchTracker {
    state: MatchState,
    play_deadline: Duration,
    /// Oldest first. Each applies to the members that no earlier one covers.
    ends: Vec<MatchEnd>,
    /// The latest end that the sealer has signed in each rendition.
    signed_ends: [Option<CertifiedMatchEnd>; MAX_RENDITION_COUNT],
}

struct MatchEnd {
    /// The state that ended the match, and when this process learned it.
    state: MatchState,
    learned_at: Time,
    /// The sealer's statement with the position, and when it arrived.
    announcements: [Option<(Signed<proofcast_proto::MatchEnd>, Time)>; MAX_RENDITION_COUNT],
}

/// What the active splitter does with a member of an ended match.
#[derive(Clone, Debug, PartialEq)]
pub enum EndPhase {
    /// Media that arrived before the end may still be unsealed.
    Sealing,
    Announcing(Box<Signed<proofcast_proto::MatchEnd>>),
    Removing,
}

impl MatchTracker {
    pub fn new(play_deadline: Duration) -> Self {
        Self {
            state: MatchState::default(),
            play_deadline,
            ends: Vec::new(),
            signed_ends: Default::default(),
        }
    }

    pub fn state(&self) -> MatchState {
        self.state
    }

    pub fn get_times(&self, now: Time, records: &RecordSet) -> MatchTimes {
        let previous_end_unix_ms = (self.state.get_last_ended_match()).and_then(|number| {
            records.commands().find_match_time(MatchState {
                number,
                has_ended: true,
            })
        });
        MatchTimes {
            unconfirmed_at_unix_ms: records.get_unix_ms(now).filter(|_| {
                (records.get_store_idle_time(now)).is_none_or(|time| time > CONFIRMATION_LIFETIME)
            }),
            running_match: previous_end_unix_ms
                .map(|unix_ms| (self.state.into_started().number, unix_ms)),
        }
    }

    /// Returns the match, if any, whose viewers may report seconds although they missed its end.
    pub fn get_late_report_match(&self, now: Time) -> Option<MatchNumber> {
        (self.state.has_ended && now - self.ends.last()?.learned_at < LATE_REPORT_WINDOW)
            .then_some(self.state.number)
    }

    /// Returns whether `state` is higher than the known one.
    pub fn merge_state(&mut self, now: Time, state: MatchState) -> bool {
        if state <= self.state {
            return false;
        }
        if state.has_ended || !self.state.has_ended {
            self.ends.push(MatchEnd {
                state,
                learned_at: now,
                announcements: Default::default(),
            });
        }
        self.state = state;
        true
    }

    pub fn signed_end(&self) -> Option<&CertifiedMatchEnd> {
        self.signed_ends[0].as_ref()
    }

    /// The first statement of a new epoch restarts the phases, because members verify under that epoch.
    pub fn handle_signed_end(&mut self, now: Time, certified: CertifiedMatchEnd) {
        let statement = *certified.end.unverified_value();
        let index = certified.certificate.rendition().as_usize();
        let previous = self.signed_ends[index].take_if(|previous| {
            previous.certificate != certified.certificate
                || previous.end.unverified_value().number <= statement.number
        });
        let is_new_epoch =
            previous.is_some_and(|previous| previous.certificate != certified.certificate);
        for end in &mut self.ends {
            end.announcements[index].take_if(|_| is_new_epoch);
            if statement.position.is_some()
                && end.state.get_last_ended_match() <= Some(statement.number)
            {
                end.announcements[index].get_or_insert_with(|| (certified.end.clone(), now));
            }
        }
        self.signed_ends[index].get_or_insert(certified);
    }

    /// Returns the phases of each end by rendition with the state that caused it, oldest first.
    pub fn poll_end_phases(
        &mut self,
        now: Time,
    ) -> Vec<(MatchState, [EndPhase; MAX_RENDITION_COUNT])> {
        let phases = Vec::from_iter(
            (self.ends.iter()).map(|end| (end.state, end.list_phases(now, self.play_deadline))),
        );
        let last_removal_index = phases
            .iter()
            .rposition(|(_, phases)| phases.contains(&EndPhase::Removing));
        self.ends.drain(..last_removal_index.unwrap_or(0));
        phases
    }
}

impl MatchEnd {
    fn list_phases(&self, now: Time, play_deadline: Duration) -> [EndPhase; MAX_RENDITION_COUNT] {
        self.announcements
            .each_ref()
            .map(|announcement| match announcement {
                None => EndPhase::Sealing,
                Some((end, signed_at)) if now - *signed_at < play_deadline + REMOVAL_MARGIN => {
                    EndPhase::Announcing(Box::new(end.clone()))
                }
                Some(_) => EndPhase::Removing,
            })
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::{Certificate, Epoch, EpochCertificate, Role, SecretKey, StreamId};

    use super::EndPhase::{Announcing, Removing, Sealing};
    use super::*;

    fn create_state(number: u32, has_ended: bool) -> MatchState {
        let number = MatchNumber(number);
        MatchState { number, has_ended }
    }

    #[test]
    fn restored_state_does_not_reopen_a_match() {
        let mut tracker = MatchTracker::new(millis(2_000));
        assert!(tracker.merge_state(Time::ZERO, create_state(2, true)));
        assert!(!tracker.merge_state(Time::ZERO, create_state(2, false)));
        assert!(!tracker.merge_state(Time::ZERO, create_state(1, true)));
        let results = [1, 2, 3].map(|number| tracker.state().has_match_ended(MatchNumber(number)));
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn end_position_is_fixed_until_a_takeover() {
        let (key, number) = (SecretKey::from_bytes(&[1; 32]), MatchNumber(1));
        let stream = StreamId::from_root_key(key.public_key());
        let sign_end =
            |position| Signed::sign(proofcast_proto::MatchEnd { number, position }, stream, &key);
        let announce = |position| Announcing(Box::new(sign_end(Some(position))));
        let mut tracker = MatchTracker::new(millis(2_000));
        tracker.merge_state(Time::ZERO, create_state(1, true));
        for (time_ms, statement, expected) in [
            (0, Some((1, None)), Sealing),
            (2_000, Some((1, Some(2_000))), announce(2_000)),
            (3_000, None, announce(2_000)),
            (3_500, Some((2, None)), Sealing),
            (5_500, Some((2, Some(5_500))), announce(5_500)),
            (9_500, None, Removing),
        ] {
            let now = Time::ZERO + millis(time_ms);
            if let Some((epoch, position)) = statement {
                let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
                let certificate = EpochCertificate::issue(
                    stream,
                    &key,
                    splitter,
                    Epoch(epoch),
                    Epoch(1),
                    key.public_key(),
                );
                tracker.handle_signed_end(
                    now,
                    CertifiedMatchEnd {
                        certificate,
                        end: sign_end(position),
                    },
                );
            }
            let phases = tracker.poll_end_phases(now).into_iter();
            assert_eq!(
                Vec::from_iter(phases.map(|(state, [lowest, ..])| (state, lowest))),
                [(tracker.state(), expected)],
                "at {time_ms} ms"
            );
        }
    }
}
