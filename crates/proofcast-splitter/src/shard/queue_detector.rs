//! Finds the queue that the round trips to all of a shard's members have in common.
//!
//! Every probe and its answer pass the splitter's link in both directions and wait for its CPU. So the
//! member with the smallest excess over its usual round trip bounds that queue. No claim is involved:
//! slow or hostile members cannot raise a minimum, and a liar cannot answer before its probe arrives.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::load_budget::{DRAINED_DELAY, QUEUE_DELAY, QueueSample};

/// Fewer members cannot tell the splitter's link from their own.
const MIN_MEMBER_COUNT: usize = 3;

/// A member without an answer for this long has gone. It exceeds a queue of a second in each direction.
const ANSWER_LIFETIME: Duration = millis(2_500);

/// A delay that stays constant for this long is a longer route, because a queue drains once the load falls.
const ROUTE_CONFIRMATION_DELAY: Duration = millis(1_000);

/// The same if probes are lost too, as they are in a full queue.
const LOSSY_ROUTE_CONFIRMATION_DELAY: Duration = millis(15_000);

/// A larger share of lost probes is that of a full queue.
const MAX_LOSS_RATIO: f64 = 0.1;

/// Two delays are equal if they differ by at most this.
const JITTER_TOLERANCE: Duration = millis(25);

#[derive(Default)]
pub struct QueueDetector {
    idle_at: Time,
    is_queued: bool,
    plateau: Option<Plateau>,
}

/// The round trips of one member's probes.
#[derive(Clone, Copy)]
pub struct RoundTrips {
    shortest: Duration,
    latest: Duration,
    answered_at: Time,
}

/// A time in which the delay has been constant.
struct Plateau {
    started_at: Time,
    delay: Duration,
    answered_count: usize,
    lost_count: usize,
}

impl QueueDetector {
    /// Records the answer to the probe of `sent_at`. The member has skipped `lost_count` earlier probes.
    pub fn record_answer(
        &mut self,
        now: Time,
        round_trips: &mut Option<RoundTrips>,
        sent_at: Time,
        lost_count: usize,
    ) {
        let latest = now - sent_at;
        *round_trips = Some(RoundTrips {
            shortest: round_trips.map_or(latest, |earlier| earlier.shortest.min(latest)),
            latest,
            answered_at: now,
        });
        if let Some(plateau) = &mut self.plateau {
            plateau.answered_count += 1;
            plateau.lost_count += lost_count;
        }
    }

    /// `members` yields each member's round trips, and when its oldest unanswered probe was sent.
    pub fn take_sample<'a>(
        &mut self,
        now: Time,
        members: impl Iterator<Item = (&'a mut RoundTrips, Option<Time>)>,
    ) -> Option<QueueSample> {
        let mut members = Vec::from_iter(
            members.filter(|(member, _)| now - member.answered_at < ANSWER_LIFETIME),
        );
        if members.len() < MIN_MEMBER_COUNT {
            self.plateau = None;
            return None;
        }
        // A member that has joined a queue, or usually delays its answers, would hide one otherwise.
        let middle = members.len() / 2;
        let (_, (median, _), _) =
            members.select_nth_unstable_by_key(middle, |(member, _)| member.shortest);
        let max_base = median.shortest;
        let (mut delay, mut has_late_answers) = (Duration::MAX, true);
        for (member, awaited_since) in &members {
            let base = member.shortest.min(max_base);
            if member.latest < base + DRAINED_DELAY {
                has_late_answers = false;
                self.idle_at = self.idle_at.max(member.answered_at - member.latest);
            }
            let round_trip = member.latest.max(now - awaited_since.unwrap_or(now));
            delay = delay.min(round_trip.saturating_sub(base));
        }
        if self.is_longer_route(now, delay) {
            for (member, _) in members {
                member.shortest = member.latest;
            }
            (self.plateau, self.is_queued, delay) = (None, false, Duration::ZERO);
        }
        Some(QueueSample {
            delay,
            has_late_answers,
            idle_at: self.idle_at,
        })
    }

    fn is_longer_route(&mut self, now: Time, delay: Duration) -> bool {
        self.plateau
            .take_if(|plateau| plateau.delay.abs_diff(delay) > JITTER_TOLERANCE + delay / 8);
        // The load has not been cut for a smaller delay, so its constancy proves nothing.
        self.is_queued = delay
            >= if self.is_queued {
                DRAINED_DELAY
            } else {
                QUEUE_DELAY
            };
        if !self.is_queued {
            self.plateau = None;
            return false;
        }
        let plateau = self.plateau.get_or_insert(Plateau {
            started_at: now,
            delay,
            answered_count: 0,
            lost_count: 0,
        });
        let is_lossy = plateau.lost_count as f64 >= plateau.answered_count as f64 * MAX_LOSS_RATIO;
        now - plateau.started_at
            >= match is_lossy {
                true => LOSSY_ROUTE_CONFIRMATION_DELAY,
                false => ROUTE_CONFIRMATION_DELAY,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in milliseconds after 10 rounds with `usual_ms` and `round_count` with `later_ms`.
    /// In the later ones, each member skips `lost_count` probes.
    fn detect_delay(
        usual_ms: [u64; 5],
        later_ms: [u64; 5],
        round_count: u32,
        lost_count: usize,
    ) -> u128 {
        let (mut detector, mut members, mut delay) = (QueueDetector::default(), [None; 5], None);
        for round in 0..10 + round_count {
            let now = Time::ZERO + millis(160) * round;
            let round_trips_ms = if round < 10 { usual_ms } else { later_ms };
            for (member, round_trip_ms) in members.iter_mut().zip(round_trips_ms) {
                detector.record_answer(now, member, now - millis(round_trip_ms), lost_count);
            }
            let members = members.iter_mut().flatten().map(|member| (member, None));
            delay = detector
                .take_sample(now, members)
                .map(|sample| sample.delay);
        }
        delay.unwrap().as_millis()
    }

    #[test]
    fn slow_members_cause_no_queue_and_a_liar_hides_none() {
        assert_eq!(detect_delay([30; 5], [30, 900, 900, 900, 900], 2, 0), 0);
        let (usual_ms, later_ms) = ([900, 30, 30, 30, 30], [330; 5]);
        assert_eq!(detect_delay(usual_ms, later_ms, 2, 0), 300);
    }

    #[test]
    fn constant_delay_is_a_longer_route_unless_probes_are_lost() {
        assert_eq!(detect_delay([30; 5], [230; 5], 10, 0), 0);
        assert_eq!(detect_delay([30; 5], [230; 5], 10, 1), 200);
    }

    #[test]
    fn delay_below_that_of_a_queue_never_becomes_the_route() {
        assert_eq!(detect_delay([30; 5], [90; 5], 30, 0), 60);
    }

    #[test]
    fn unanswered_probes_show_a_queue_before_their_answers_do() {
        let (mut detector, mut members) = (QueueDetector::default(), [None; 3]);
        for member in &mut members {
            detector.record_answer(Time::ZERO + millis(30), member, Time::ZERO, 0);
        }
        for (time_ms, expected) in [(190, Some(0)), (290, Some(100)), (2_530, None)] {
            let awaited_since = Some(Time::ZERO + millis(160));
            let members = (members.iter_mut().flatten()).map(|member| (member, awaited_since));
            let sample = detector.take_sample(Time::ZERO + millis(time_ms), members);
            assert_eq!(sample.map(|sample| sample.delay), expected.map(millis));
        }
    }
}
