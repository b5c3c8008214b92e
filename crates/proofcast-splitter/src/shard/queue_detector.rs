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

/// A larger share of lost probes is that of a full queue, and so is a rise by this much.
const MAX_LOSS_RATIO: f64 = 0.08;

/// The weight of one probe in that share, which thus spans about four rounds of a full sample.
const LOSS_GAIN: f64 = 0.01;

/// Two delays are equal if they differ by at most this.
const JITTER_TOLERANCE: Duration = millis(25);

/// Losses are counted in this many probes, which precede those that may still be in flight.
const COUNTED_PROBE_COUNT: u32 = 6;
const IN_FLIGHT_PROBE_COUNT: u32 = 2;

/// The two in the middle of those counted. An outage that takes most of them takes these from every member.
const MIDDLE_PROBE_MASK: u32 = 0b11 << (COUNTED_PROBE_COUNT / 2 - 1);

/// A link that drops most probes counts as a queue of this length, at which no receipt is sent.
const DROPPING_QUEUE_DELAY: Duration = millis(200);

/// Which of one member's latest probes were answered.
#[derive(Clone, Copy, Default)]
pub struct AnswerHistory {
    /// Bit 0 is the newest probe.
    answer_mask: u32,
    probe_count: u32,
}

#[derive(Default)]
pub struct QueueDetector {
    idle_at: Time,
    is_queued: bool,
    /// Since when the delay has been constant, and its value then.
    plateau: Option<(Time, Duration)>,
    loss_ratio: f64,
    /// The part of the delay that counts as a longer route, and `loss_ratio` when it began to.
    route_delay: Duration,
    route_loss_ratio: f64,
}

/// The round trips of one member's probes.
#[derive(Clone, Copy)]
pub struct RoundTrips {
    shortest: Duration,
    latest: Duration,
    answered_at: Time,
}

impl RoundTrips {
    pub fn discard_excess(&mut self) {
        self.latest = self.shortest;
    }
}

impl AnswerHistory {
    pub fn record_probe(&mut self) {
        self.answer_mask <<= 1;
        self.probe_count = self.probe_count.saturating_add(1);
    }

    /// `index` probes have followed the answered one.
    pub fn record_answer(&mut self, index: usize) {
        self.answer_mask |= 1u32.checked_shl(index as u32).unwrap_or(0);
    }

    fn get_counted_answers(self) -> Option<u32> {
        let mask = self.answer_mask >> IN_FLIGHT_PROBE_COUNT & ((1 << COUNTED_PROBE_COUNT) - 1);
        (self.probe_count >= IN_FLIGHT_PROBE_COUNT + COUNTED_PROBE_COUNT).then_some(mask)
    }
}

/// Returns a sample if most members lose most probes, all lose some, and some still answer. A queue that is
/// short, or was full before the first probe, shows in nothing else. The answers from before and after
/// an outage are no such sign, and the members then need the whole budget to catch up.
pub fn detect_drops(histories: impl Iterator<Item = AnswerHistory>) -> Option<QueueSample> {
    let masks = Vec::from_iter(histories.filter_map(AnswerHistory::get_counted_answers));
    let mut counts = Vec::from_iter(masks.iter().map(|mask| mask.count_ones()));
    counts.sort_unstable();
    let is_dropping = counts.len() >= MIN_MEMBER_COUNT
        && masks.iter().any(|mask| mask & MIDDLE_PROBE_MASK != 0)
        && counts[counts.len() * 2 / 3] * 3 <= COUNTED_PROBE_COUNT
        && (1..COUNTED_PROBE_COUNT).contains(counts.last()?);
    is_dropping.then_some(QueueSample {
        delay: DROPPING_QUEUE_DELAY,
        has_late_answers: true,
        idle_at: Time::MIN,
    })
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
        let delivery_ratio = (1.0 - self.loss_ratio) * (1.0 - LOSS_GAIN).powi(lost_count as i32);
        self.loss_ratio = (1.0 - delivery_ratio) * (1.0 - LOSS_GAIN);
    }

    /// `members` yields each member's round trips, and when its oldest unanswered probe was sent.
    pub fn take_sample(
        &mut self,
        now: Time,
        members: impl Iterator<Item = (RoundTrips, Option<Time>)>,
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
        let compute_excess = |member: &RoundTrips, round_trip: Duration| {
            round_trip.saturating_sub(member.shortest.min(max_base))
        };
        // A full queue adds no delay when the load rises, only loss.
        if self.loss_ratio > self.route_loss_ratio + MAX_LOSS_RATIO {
            self.route_delay = Duration::ZERO;
        }
        let (mut delay, mut has_late_answers) = (Duration::MAX, true);
        for (member, awaited_since) in &members {
            let answered_delay = compute_excess(member, member.latest);
            self.route_delay = self.route_delay.min(answered_delay);
            if answered_delay < self.route_delay + DRAINED_DELAY {
                has_late_answers = false;
                self.idle_at = self.idle_at.max(member.answered_at - member.latest);
            }
            let awaited_delay = compute_excess(member, now - awaited_since.unwrap_or(now));
            delay = delay.min(answered_delay.max(awaited_delay));
        }
        if self.is_longer_route(now, delay - self.route_delay) {
            (self.route_delay, self.route_loss_ratio) = (delay, self.loss_ratio);
            (self.plateau, self.is_queued) = (None, false);
        }
        Some(QueueSample {
            delay: delay - self.route_delay,
            has_late_answers,
            idle_at: self.idle_at,
        })
    }

    fn is_longer_route(&mut self, now: Time, delay: Duration) -> bool {
        // The load has not been cut for a smaller delay, so its constancy proves nothing.
        self.is_queued = delay
            >= if self.is_queued {
                DRAINED_DELAY
            } else {
                QUEUE_DELAY
            };
        (self.plateau)
            .take_if(|(_, earlier)| earlier.abs_diff(delay) > JITTER_TOLERANCE + delay / 8);
        if !self.is_queued {
            self.plateau = None;
            return false;
        }
        let (started_at, _) = *self.plateau.get_or_insert((now, delay));
        now - started_at
            >= match self.loss_ratio > MAX_LOSS_RATIO {
                true => LOSSY_ROUTE_CONFIRMATION_DELAY,
                false => ROUTE_CONFIRMATION_DELAY,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in milliseconds after 10 rounds with `usual_ms` and `round_count` with `later_ms`.
    /// In each of the last `lossy_count`, every member skips a probe.
    fn detect_delay(
        usual_ms: [u64; 5],
        later_ms: [u64; 5],
        round_count: u32,
        lossy_count: u32,
    ) -> u128 {
        let (mut detector, mut members, mut delay) = (QueueDetector::default(), [None; 5], None);
        for round in 0..10 + round_count {
            let now = Time::ZERO + millis(160) * round;
            let round_trips_ms = if round < 10 { usual_ms } else { later_ms };
            let lost_count = usize::from(round + lossy_count >= 10 + round_count);
            for (member, round_trip_ms) in members.iter_mut().zip(round_trips_ms) {
                detector.record_answer(now, member, now - millis(round_trip_ms), lost_count);
            }
            let members = members.into_iter().flatten().map(|member| (member, None));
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
        assert_eq!(detect_delay([30; 5], [230; 5], 10, 10), 200);
        assert_eq!(detect_delay([30; 5], [230; 5], 20, 4), 200);
    }

    #[test]
    fn delay_below_that_of_a_queue_never_becomes_the_route() {
        assert_eq!(detect_delay([30; 5], [90; 5], 30, 0), 60);
    }

    #[test]
    fn drops_count_only_if_every_path_has_them_and_some_probes_pass() {
        for (answer_masks, expected) in [
            ([0b0100, 0, 0b1_0000, 0b1100], true),
            ([0b0100, 0, 0b1_0000, u32::MAX], false),
            ([0b1011_1100; 4], false),
            ([0; 4], false),
            // The start and the end of an outage.
            ([0b1100_0000, 0b1000_0000, 0b1100_0000, 0b1100_0000], false),
            ([0b0111, 0b1111, 0b0011, 0b0111], false),
        ] {
            let histories = answer_masks.map(|answer_mask| AnswerHistory {
                answer_mask,
                probe_count: 8,
            });
            assert_eq!(
                detect_drops(histories.into_iter()).is_some(),
                expected,
                "{answer_masks:?}"
            );
        }
    }

    #[test]
    fn unanswered_probes_show_a_queue_before_their_answers_do() {
        let (mut detector, mut members) = (QueueDetector::default(), [None; 3]);
        for member in &mut members {
            detector.record_answer(Time::ZERO + millis(30), member, Time::ZERO, 0);
        }
        for (time_ms, expected) in [(190, Some(0)), (290, Some(100)), (2_530, None)] {
            let awaited_since = Some(Time::ZERO + millis(160));
            let members = (members.into_iter().flatten()).map(|member| (member, awaited_since));
            let sample = detector.take_sample(Time::ZERO + millis(time_ms), members);
            assert_eq!(sample.map(|sample| sample.delay), expected.map(millis));
        }
    }
}
