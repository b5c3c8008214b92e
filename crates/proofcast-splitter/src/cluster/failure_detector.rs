//! Decides from viewers' evidence whether the active splitter has failed.
//!
//! A viewer can show that the splitter lives only with a fresh signed manifest, so no number of liars
//! prevents a needed takeover. Silence needs a majority of a sample, so a minority of liars causes no
//! needless one, however much sooner its replies arrive.
//!
//! A full uplink makes every manifest old and stalls the heartbeats, which travel by TCP. It does not
//! stop datagrams from leaving, so silence counts only from the last one that is known to have left.

use std::time::Duration;

use proofcast_proto::{SessionId, Time, millis};

/// A standby starts asking viewers after three missed heartbeats.
const SUSPICION_TIMEOUT: Duration = millis(130);

/// A live splitter seals a block at least every 200 ms, and its manifest reaches some member of a
/// sample within [`USUAL_ROUND_TRIP`].
pub const SILENCE_TIMEOUT: Duration = millis(350);
const USUAL_ROUND_TRIP: Duration = millis(150);

/// After the first viewer confirms the silence, the others get at least this long to disprove it.
const MIN_VETO_WINDOW: Duration = millis(80);

/// Bounds the wait for viewers that stop replying. It exceeds two satellite round trips.
const MAX_VETO_WINDOW: Duration = millis(1_300);

/// A viewer that has answered no probe within this time has no vote.
const REPLY_TIMEOUT: Duration = millis(600);

/// The longest that a manifest counts as queued. It bounds how long viewers that release withheld
/// manifests one by one can delay a takeover.
const MAX_QUEUE_DELAY: Duration = millis(1_500);

/// With 20% liars, they are the majority of one sample in 30,000.
const SAMPLE_SIZE: usize = 32;
const SAMPLE_LIFETIME: Duration = millis(3_000);
const PROBE_INTERVAL: Duration = millis(40);

pub struct FailureDetector {
    /// The latest time at which the splitter is known to have served viewers.
    alive_at: Time,
    /// The latest time at which its datagrams are known to have been arriving, however late.
    sending_at: Time,
    /// The seal time of the newest manifest that a viewer has shown.
    shown_sealed_at: Time,
    sample: Option<Sample>,
    next_probe_at: Time,
    /// When a viewer last came here because it could not reach the splitter.
    join_attempted_at: Option<Time>,
    first_confirmed_at: Option<Time>,
}

struct Sample {
    voters: Vec<Voter>,
    drawn_at: Time,
}

struct Voter {
    session: SessionId,
    unanswered_count: u32,
    /// Up to this time it had no later manifest than the standby. `None` before its first reply.
    silent_until: Option<Time>,
}

impl FailureDetector {
    pub fn new(now: Time) -> Self {
        Self {
            alive_at: now,
            sending_at: now,
            shown_sealed_at: Time::MIN,
            sample: None,
            next_probe_at: now,
            join_attempted_at: None,
            first_confirmed_at: None,
        }
    }

    pub fn alive_at(&self) -> Time {
        self.alive_at
    }

    pub fn is_suspected(&self, now: Time) -> bool {
        now - self.alive_at >= SUSPICION_TIMEOUT
    }

    pub fn has_replies(&self) -> bool {
        let mut voters = self.sample.iter().flat_map(|sample| &sample.voters);
        voters.any(|voter| voter.silent_until > Some(self.alive_at))
    }

    /// Returns when the newest manifest was sealed that viewers have, if they report a silence.
    pub fn find_last_delivery_time(&self) -> Option<Time> {
        (self.has_replies() && self.shown_sealed_at > Time::MIN).then_some(self.shown_sealed_at)
    }

    /// Yields the probed viewers that have never replied.
    pub fn list_silent_viewers(&self) -> impl Iterator<Item = SessionId> {
        let voters = self.sample.iter().flat_map(|sample| &sample.voters);
        voters
            .filter(|voter| voter.silent_until.is_none())
            .map(|voter| voter.session)
    }

    /// Returns how many of `population_size` viewers confirm the silence, if the sample represents them.
    pub fn estimate_confirmation_count(&self, population_size: usize) -> usize {
        let voters = self
            .sample
            .as_ref()
            .map_or(&[][..], |sample| &sample.voters);
        let votes = voters.iter().filter_map(|voter| voter.silent_until);
        votes.filter(|time| self.is_confirmation(*time)).count() * population_size
            / voters.len().max(1)
    }

    pub fn record_alive(&mut self, alive_at: Time) {
        if alive_at > self.alive_at {
            (self.alive_at, self.first_confirmed_at) = (alive_at, None);
        }
    }

    /// Unlike [`Self::record_alive`], it lets the probes continue, which collect the manifests.
    pub fn record_sending(&mut self, sending_at: Time) {
        if sending_at > self.sending_at.max(self.alive_at) {
            (self.sending_at, self.first_confirmed_at) = (sending_at, None);
        }
    }

    pub fn handle_join_attempt(&mut self, now: Time) {
        self.join_attempted_at = Some(now);
    }

    /// `verify_manifest` returns the seal time of the reply's manifest. It checks a signature, so it
    /// is called only if the reply answers a probe.
    pub fn handle_reply(
        &mut self,
        now: Time,
        session: SessionId,
        probe_sent_at: Time,
        verify_manifest: impl FnOnce() -> Option<Time>,
    ) {
        let mut voters = self.sample.iter_mut().flat_map(|sample| &mut sample.voters);
        let Some(voter) =
            voters.find(|voter| voter.session == session && voter.unanswered_count > 0)
        else {
            return;
        };
        voter.unanswered_count -= 1;
        let previous_reply_at = voter.silent_until;
        // A manifest takes one more round trip than a probe, because it passes through a relay.
        let excess_round_trip = (now - probe_sent_at).saturating_sub(USUAL_ROUND_TRIP);
        voter.silent_until = voter
            .silent_until
            .max(Some(probe_sent_at.min(now) - excess_round_trip));
        let Some(sealed_at) = verify_manifest().filter(|time| *time > self.shown_sealed_at) else {
            return;
        };
        self.shown_sealed_at = sealed_at;
        self.record_alive(sealed_at);
        // At its previous reply the voter lacked this manifest, so that was still on its way.
        if let Some(time) = previous_reply_at {
            self.record_sending(time.min(sealed_at + MAX_QUEUE_DELAY));
        }
    }

    /// Returns the viewers to probe now. `draw_sample` returns up to the given count of random members.
    pub fn poll_probes(
        &mut self,
        now: Time,
        draw_sample: impl FnOnce(usize) -> Vec<SessionId>,
    ) -> Vec<SessionId> {
        if now < self.next_probe_at || !self.is_suspected(now) {
            return Vec::new();
        }
        self.next_probe_at = now + PROBE_INTERVAL;
        let is_voting = self.first_confirmed_at.is_some();
        self.sample.take_if(|sample| {
            sample.voters.is_empty() || (now - sample.drawn_at >= SAMPLE_LIFETIME && !is_voting)
        });
        let sample = self.sample.get_or_insert_with(|| Sample {
            voters: Vec::from_iter(draw_sample(SAMPLE_SIZE).into_iter().map(|session| Voter {
                session,
                unanswered_count: 0,
                silent_until: None,
            })),
            drawn_at: now,
        });
        Vec::from_iter(sample.voters.iter_mut().map(|voter| {
            voter.unanswered_count = voter.unanswered_count.saturating_add(1);
            voter.session
        }))
    }

    /// Returns whether the splitter has failed. Without a viewer to ask, `is_presumed_failed` decides.
    pub fn handle_timeout(&mut self, now: Time, is_presumed_failed: bool) -> bool {
        let Some(sample) = &self.sample else {
            return false;
        };
        let confirms = |silent_until: &Time| self.is_confirmation(*silent_until);
        let own_vote = (sample.voters.is_empty() && is_presumed_failed).then_some(now);
        let votes = (sample.voters.iter().filter_map(|voter| voter.silent_until))
            .chain(own_vote.or(self.join_attempted_at.filter(confirms)));
        let confirmation_count = votes.clone().filter(confirms).count();
        if confirmation_count == 0 {
            return false;
        }
        let voter_count = if now - sample.drawn_at < REPLY_TIMEOUT {
            sample.voters.len()
        } else {
            votes.count()
        };
        let veto_window = if confirmation_count * 2 > voter_count {
            MIN_VETO_WINDOW
        } else {
            MAX_VETO_WINDOW
        };
        now - *self.first_confirmed_at.get_or_insert(now) >= veto_window
    }

    fn is_confirmation(&self, silent_until: Time) -> bool {
        silent_until - self.alive_at.max(self.sending_at) >= SILENCE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_INTERVAL_MS: u64 = 170;

    #[derive(Clone, Copy)]
    enum Behavior {
        Honest {
            round_trip_ms: u64,
        },
        /// Its manifests wait in a queue that grows by a third of the elapsed time, up to 1.2 s.
        BehindQueue,
        ClaimsSilence,
        NeverReplies,
    }

    /// Returns when the detector reports a failure, if the last block is sealed before `failure_ms`.
    fn run_detector(groups: &[(usize, Behavior)], failure_ms: u64) -> Option<u64> {
        let viewers = Vec::from_iter(
            groups
                .iter()
                .flat_map(|(count, behavior)| vec![*behavior; *count]),
        );
        let (mut detector, mut replies) = (FailureDetector::new(Time::ZERO), Vec::new());
        let convert = |time_ms| Time::ZERO + millis(time_ms);
        (0..20_000).step_by(10).find(|now_ms| {
            let draw_sample = |_| Vec::from_iter((0..viewers.len() as u64).map(SessionId));
            for session in detector.poll_probes(convert(*now_ms), draw_sample) {
                match viewers[session.0 as usize] {
                    Behavior::Honest { round_trip_ms } => {
                        let known_ms = now_ms.saturating_sub(round_trip_ms).min(failure_ms);
                        let sealed_ms = known_ms - known_ms % BLOCK_INTERVAL_MS;
                        replies.push((now_ms + round_trip_ms, session, *now_ms, sealed_ms));
                    }
                    Behavior::BehindQueue => {
                        let sent_ms = failure_ms.min(*now_ms);
                        let known_ms = sent_ms - (sent_ms / 3).min(1_200);
                        let sealed_ms = known_ms - known_ms % BLOCK_INTERVAL_MS;
                        replies.push((now_ms + 20, session, *now_ms, sealed_ms));
                    }
                    Behavior::ClaimsSilence => replies.push((*now_ms, session, *now_ms, 0)),
                    Behavior::NeverReplies => {}
                }
            }
            for (_, session, sent_ms, sealed_ms) in
                replies.extract_if(.., |reply| reply.0 <= *now_ms)
            {
                let verify_manifest = || Some(convert(sealed_ms));
                detector.handle_reply(convert(*now_ms), session, convert(sent_ms), verify_manifest);
            }
            detector.handle_timeout(convert(*now_ms), true)
        })
    }

    #[test]
    fn nearby_liars_cause_no_takeover_and_delay_no_needed_one() {
        for round_trip_ms in [20, 150, 300, 500] {
            let viewers = [
                (6, Behavior::ClaimsSilence),
                (24, Behavior::Honest { round_trip_ms }),
            ];
            assert_eq!(run_detector(&viewers, u64::MAX), None, "{round_trip_ms} ms");
            let delay_ms = run_detector(&viewers, 5_100).unwrap() - 5_100;
            assert!(delay_ms <= 450 + 2 * round_trip_ms, "{delay_ms} ms");
        }
    }

    #[test]
    fn queue_on_the_uplink_causes_no_takeover_and_delays_no_needed_one() {
        let viewers = [(6, Behavior::ClaimsSilence), (24, Behavior::BehindQueue)];
        assert_eq!(run_detector(&viewers, u64::MAX), None);
        assert!(
            run_detector(&viewers, 5_100).is_some_and(|time_ms| (5_100..=5_550).contains(&time_ms))
        );
    }

    #[test]
    fn silent_majority_only_delays_a_takeover() {
        let viewers = [
            (28, Behavior::NeverReplies),
            (2, Behavior::Honest { round_trip_ms: 40 }),
        ];
        assert_eq!(run_detector(&viewers, u64::MAX), None);
        assert!(run_detector(&viewers, 0).is_some_and(|delay_ms| delay_ms <= 750));
    }

    #[test]
    fn standby_that_reaches_no_viewer_does_not_take_over() {
        assert_eq!(run_detector(&[(30, Behavior::NeverReplies)], 0), None);
        assert_eq!(run_detector(&[], 0), Some(430));
    }
}
