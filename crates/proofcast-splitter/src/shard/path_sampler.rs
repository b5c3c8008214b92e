//! Measures the delay and the loss that the paths to a shard's members have in common, which are
//! those of the splitter's own link.
//!
//! Reports are only claims. A common value is one that two thirds of a random sample reach, unless more than
//! a fifth of the members deny it, so a hostile fifth can neither cause it nor hide it. A round trip is no claim:
//! every probe passes the queue of the splitter's link, so one fast answer disproves any longer common delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Message, PathReport, Signal};
use proofcast_proto::{ClockOffset, SessionId, Time, millis};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::egress::Path;
use super::link_estimator::{DRAINED_DELAY, LinkSample, Reset};
use super::queue_detector::{AnswerHistory, QueueDetector, RoundTrips, detect_drops};
use crate::load_budget::QueueSample;

/// With 20% liars, two thirds of this many lie in one sample of a million.
const MAX_SAMPLE_SIZE: usize = 24;

/// A narrow uplink probes one member for each such part of it, which takes up to 3%. Two thirds of the
/// smallest sample lie in one of 3,000.
const KBPS_PER_SAMPLED_MEMBER: u32 = 250;
const MIN_SAMPLE_SIZE: usize = 9;

/// Fewer members cannot tell the splitter's link from their own.
const MIN_REPORTER_COUNT: usize = 3;

/// Just under the default block interval.
const MIN_ROUND_INTERVAL: Duration = millis(140);

/// One member of the sample is replaced at this interval, and more while the audience grows.
const ROTATION_INTERVAL: Duration = millis(1_000);

/// A member that joins during a congestion takes the queue for its path, until that has drained once.
const CALIBRATION_TIME: Duration = millis(2_000);

/// A member without a report for this long is cut off, and what it has missed is no sign of congestion.
const REPORT_LIFETIME: Duration = millis(1_500);

/// Covers the probes of a queue of several seconds.
const MAX_PENDING_PROBE_COUNT: usize = 32;

/// A member's loss is measured over this many windows, each of which ends at a probe after this many bytes.
const WINDOW_COUNT: usize = 4;
const MIN_WINDOW_SIZE: u32 = 4 * MAX_DATAGRAM_SIZE as u32;

/// A window that lacks less has only had its datagrams reordered.
const MIN_WINDOW_LOSS_RATIO: f64 = 0.05;

/// A connection loses nothing. For this long after a stall, only a backlog that grows over such long windows counts.
const STALL_RETENTION: Duration = millis(5_000);
const MIN_TUNNEL_WINDOW_DURATION: Duration = millis(600);

/// Probes that arrive this many times closer together than they left were held back by a stall.
const BATCH_COMPRESSION_FACTOR: u32 = 4;

/// A delay that exceeds the shortest round trip by more than this jitter has arisen on the member's own path.
const MAX_ROUND_JITTER: Duration = millis(30);

/// Outlasts the pauses in which slow viewers let their queues drain.
const WITNESS_LIFETIME: Duration = millis(10_000);

/// A path with a shorter delay has no queue.
const MAX_IDLE_DELAY: Duration = millis(15);

#[derive(Default)]
pub struct PathSampler {
    paths: BTreeMap<SessionId, PathState>,
    probed_at: Option<Time>,
    rotated_at: Option<Time>,
    /// As of `rotated_at`.
    member_count: usize,
    has_new_report: bool,
    /// The sending time of the last sample's probe.
    sampled_at: Option<Time>,
    /// The sending time of the last probe that has met no queue.
    idle_at: Option<Time>,
    witness: Option<Witness>,
    queue: QueueDetector,
    /// Probes from before this time start no window.
    loss_reset_at: Option<Time>,
    /// The sums over all reports.
    sent_byte_count: u64,
    received_byte_count: u64,
}

/// The member whose round trip has disproved a common delay. Most others then have queues of their own, so
/// only what it measures too can be the splitter's.
#[derive(Clone, Copy)]
struct Witness {
    id: SessionId,
    round_trip: Duration,
    expires_at: Time,
}

#[derive(Default)]
struct PathState {
    added_at: Time,
    /// Modulo 2^32.
    sent_byte_count: u32,
    probes: VecDeque<Probe>,
    clock: ClockOffset,
    round_trips: Option<RoundTrips>,
    answers: AnswerHistory,
    last_report: Option<Report>,
    /// The delay of the last report that preceded the latest batch of probes.
    delay_before_batch: Duration,
    /// Whether it has answered a probe that was never sent. A correct guess would shorten its round trip.
    has_guessed: bool,
    /// When a batch of probes last ended a stall.
    stalled_at: Option<Time>,
    window_start: Option<Report>,
    /// The bytes that were sent and received in each.
    windows: VecDeque<(f64, f64)>,
}

#[derive(Clone, Copy)]
struct Probe {
    sent_at: Time,
    is_tunneled: bool,
    /// The bytes so far to its member, and to all recipients.
    member_byte_count: u32,
    wire_byte_count: u64,
}

#[derive(Clone, Copy)]
struct Report {
    probe: Probe,
    reported_at: Time,
    /// When the probe arrived, on the member's clock.
    received_at: Time,
    delay: Duration,
    received_byte_count: u32,
}

impl PathSampler {
    /// Returns those of the `member_count` `members` that are to be probed now.
    pub fn start_round(
        &mut self,
        now: Time,
        members: impl Iterator<Item = SessionId>,
        member_count: usize,
        uplink_kbps: u32,
        random: &mut impl Rng,
    ) -> Vec<SessionId> {
        if self.probed_at > Some(now - MIN_ROUND_INTERVAL) {
            return Vec::new();
        }
        self.probed_at = Some(now);
        let size = ((uplink_kbps / KBPS_PER_SAMPLED_MEMBER) as usize)
            .clamp(MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE);
        if self.rotated_at <= Some(now - ROTATION_INTERVAL) {
            // Otherwise whoever joins first would fill the sample.
            if member_count > size {
                let added_count = member_count.saturating_sub(self.member_count);
                for _ in 0..=size * added_count / member_count {
                    let oldest = self.paths.iter().min_by_key(|(_, path)| path.added_at);
                    oldest.map(|(id, _)| *id).map(|id| self.paths.remove(&id));
                }
            }
            (self.rotated_at, self.member_count) = (Some(now), member_count);
        }
        if let count @ 1.. = member_count.min(size).saturating_sub(self.paths.len()) {
            let candidates = members.filter(|id| !self.paths.contains_key(id));
            for id in candidates.choose_multiple(random, count) {
                self.paths.entry(id).or_default().added_at = now;
            }
        }
        self.paths.keys().copied().collect()
    }

    /// Discards the round trips that include a pause of this process, which is no queue.
    pub fn handle_pause(&mut self) {
        for path in self.paths.values_mut() {
            path.probes.clear();
            (path.round_trips.iter_mut()).for_each(RoundTrips::discard_excess);
        }
    }

    pub fn remove_member(&mut self, id: SessionId) {
        self.paths.remove(&id);
    }

    /// Records `message`, which was sent to `id` on `route` as `byte_count` bytes. With it, the shard has sent
    /// `wire_byte_count`.
    pub fn record_message(
        &mut self,
        id: SessionId,
        message: &Message,
        route: Path,
        byte_count: usize,
        wire_byte_count: u64,
    ) {
        let Some(path) = self.paths.get_mut(&id) else {
            return;
        };
        path.sent_byte_count = path.sent_byte_count.wrapping_add(byte_count as u32);
        if let Message::Signal(Signal::PathProbe { sent_at }) = *message {
            path.answers.record_probe();
            path.probes.truncate(MAX_PENDING_PROBE_COUNT - 1);
            path.probes.push_front(Probe {
                sent_at,
                is_tunneled: matches!(route, Path::Tunnel(_)),
                member_byte_count: path.sent_byte_count,
                wire_byte_count,
            });
        }
    }

    /// Ignores `claim` unless it answers a probe that is newer than the member's last answered one.
    pub fn handle_report(&mut self, now: Time, id: SessionId, claim: PathReport) {
        let Some(path) = self.paths.get_mut(&id) else {
            return;
        };
        let Some(index) =
            (path.probes.iter()).position(|probe| probe.sent_at == claim.probe_sent_at)
        else {
            let oldest = path.probes.back().map(|probe| probe.sent_at);
            path.has_guessed |= oldest.is_some_and(|sent_at| claim.probe_sent_at > sent_at);
            return;
        };
        let (probe, lost_count) = (path.probes[index], path.probes.len() - index - 1);
        (self.queue).record_answer(now, &mut path.round_trips, claim.probe_sent_at, lost_count);
        path.answers.record_answer(index);
        path.probes.truncate(index);
        // The member's process has paused. Members on one machine would otherwise report a common delay.
        if claim.received_at == Time::MAX {
            path.last_report = None;
            return path.clear_windows();
        }
        let mut report = Report {
            probe,
            reported_at: now,
            received_at: claim.received_at,
            // No claim can exceed the round trip.
            delay: (path
                .clock
                .add_sample(claim.probe_sent_at, claim.received_at))
            .min(now - claim.probe_sent_at),
            received_byte_count: claim.byte_count,
        };
        self.has_new_report = true;
        // A queue keeps delivering. An outage or a retransmission holds a connection's probes and releases them at once.
        match path.last_report {
            Some(last) if report.is_batched_with(last) => {
                report.delay = report.delay.min(path.delay_before_batch);
                path.stalled_at = Some(now);
                path.clear_windows();
            }
            last => path.delay_before_batch = last.map_or(Duration::ZERO, |last| last.delay),
        }
        match path
            .last_report
            .replace(report)
            .filter(|last| last.is_fresh(now))
        {
            Some(last) => {
                let (sent_count, received_count) = report.count_bytes_since(last);
                self.sent_byte_count += u64::from(sent_count);
                self.received_byte_count += u64::from(received_count);
            }
            None => path.clear_windows(),
        }
        if self.loss_reset_at <= Some(report.probe.sent_at) {
            path.advance_window(report);
        }
    }

    /// Returns the queue that all round trips have in common, unless too few members answer.
    pub fn sample_queue(&mut self, now: Time) -> Option<QueueSample> {
        let members = (self.paths.values().filter(|path| !path.has_guessed)).filter_map(|path| {
            let awaited_since = path.probes.back().map(|probe| probe.sent_at);
            Some((path.round_trips?, awaited_since))
        });
        let sample = self.queue.take_sample(now, members);
        // Without media there are no probes, and their history says nothing of the present.
        let drops = (self.probed_at > Some(now - REPORT_LIFETIME))
            .then(|| detect_drops(self.paths.values().map(|path| path.answers)));
        (drops.flatten().into_iter().chain(sample)).max_by_key(|sample| sample.delay)
    }

    /// Returns the state of the link, at most once for each round of probes.
    pub fn poll_sample(&mut self, now: Time) -> Option<LinkSample> {
        if !std::mem::take(&mut self.has_new_report) {
            return None;
        }
        let mut reporters = Vec::from_iter(self.paths.values().filter_map(|path| {
            Some((
                path,
                path.last_report.filter(|report| report.is_fresh(now))?,
            ))
        }));
        // Viewers of earlier builds do not answer, so the liars could be most of those that do.
        if reporters.len() < MIN_REPORTER_COUNT.max(self.paths.len() / 2) {
            return None;
        }
        let min_count = MIN_REPORTER_COUNT.max(self.paths.len().div_ceil(3));
        let mut loss_ratios = Vec::from_iter(
            reporters
                .iter()
                .filter_map(|(path, _)| path.compute_loss_ratio()),
        );
        loss_ratios.sort_by(f64::total_cmp);

        let is_calibrated =
            |(path, _): &(&PathState, Report)| now - path.added_at >= CALIBRATION_TIME;
        if reporters
            .iter()
            .filter(|reporter| is_calibrated(reporter))
            .count()
            >= MIN_REPORTER_COUNT
        {
            reporters.retain(is_calibrated);
        }
        reporters.sort_by_key(|(_, report)| report.delay);
        let is_new = |report: &Report| {
            self.sampled_at <= Some(report.probe.sent_at - MIN_ROUND_INTERVAL / 2)
        };
        let (_, common) = reporters[reporters.len() / 3];
        let mut probes = Vec::from_iter(
            reporters
                .iter()
                .filter(|(_, report)| is_new(report))
                .map(|(_, report)| report.probe),
        );
        if probes.len() * 2 <= reporters.len() {
            return None;
        }
        probes.sort_by_key(|probe| probe.sent_at);
        let probe = match is_new(&common) {
            true => common.probe,
            // The member has not answered yet, or its probe is lost.
            false if probes.len() * 3 <= reporters.len() * 2 => return None,
            false => probes[probes.len() / 2],
        };
        let delay = self.bound_delay(now, probe, common.delay);
        self.sampled_at = Some(probe.sent_at);
        if common.delay < MAX_IDLE_DELAY {
            self.idle_at = Some(probe.sent_at);
        }
        let mut loss_ratio = (loss_ratios.len() >= min_count)
            .then(|| loss_ratios[self.count_max_liars().min(loss_ratios.len() / 3)]);
        if let Some((_, path, _)) = self.find_witness(now)
            && !path.windows.is_empty()
        {
            loss_ratio = loss_ratio.map(|ratio| ratio.min(path.compute_mean_loss_ratio()));
        }
        let stalled =
            (self.paths.values()).filter(|path| path.stalled_at > Some(now - REPORT_LIFETIME));
        Some(LinkSample {
            has_stalls: stalled.count() * 2 > self.paths.len(),
            sent_at: probe.sent_at,
            wire_byte_count: probe.wire_byte_count,
            delay,
            loss_ratio,
            sent_byte_count: self.sent_byte_count,
            received_byte_count: self.received_byte_count,
        })
    }

    /// Returns the part of `common_delay` that the healthiest paths leave possible in the round of `probe`.
    fn bound_delay(&mut self, now: Time, probe: Probe, common_delay: Duration) -> Duration {
        let reports = self.paths.iter().filter_map(|(id, path)| {
            let report = path.last_report.filter(|_| !path.has_guessed)?;
            (report.probe.sent_at > probe.sent_at - MIN_ROUND_INTERVAL / 2)
                .then_some((*id, path, report))
        });
        // A member that has joined a standing queue takes it for its path.
        let has_base_delay = |path: &PathState| Some(path.added_at) < self.idle_at;
        let undelayed = (reports.clone())
            .filter(|(_, path, report)| has_base_delay(path) && report.delay < MAX_IDLE_DELAY);
        let is_outvoted = undelayed.count() > self.count_max_liars();
        let round_trips = reports.map(|(id, _, report)| (report.get_round_trip(), id));
        let mut delay = common_delay;
        if let Some((round_trip, id)) = round_trips.min() {
            delay = delay.min(round_trip);
            if common_delay > round_trip + MAX_ROUND_JITTER
                && (round_trip < DRAINED_DELAY || has_base_delay(&self.paths[&id]))
            {
                self.witness = Some(Witness {
                    id,
                    round_trip,
                    expires_at: now + WITNESS_LIFETIME,
                });
            }
        }
        if let Some((witness, _, report)) = self.find_witness(now) {
            delay = delay.min(
                report
                    .delay
                    .max(report.get_round_trip().saturating_sub(witness.round_trip)),
            );
        }
        if is_outvoted { Duration::ZERO } else { delay }
    }

    fn find_witness(&self, now: Time) -> Option<(Witness, &PathState, Report)> {
        let witness = self.witness.filter(|witness| now < witness.expires_at)?;
        let path = self.paths.get(&witness.id)?;
        Some((
            witness,
            path,
            path.last_report.filter(|report| report.is_fresh(now))?,
        ))
    }

    /// Returns how many of the sampled members may be hostile.
    fn count_max_liars(&self) -> usize {
        (self.member_count.max(self.paths.len()) / 5).min(self.paths.len() / 3)
    }

    pub fn reset_measurement(&mut self, now: Time, reset: Reset) {
        for path in self.paths.values_mut() {
            match reset {
                Reset::Delay => (path.clock, path.last_report) = Default::default(),
                Reset::Loss => path.clear_windows(),
            }
        }
        self.loss_reset_at = Some(now);
    }
}

impl PathState {
    fn clear_windows(&mut self) {
        (self.window_start, self.windows) = Default::default();
    }

    fn advance_window(&mut self, report: Report) {
        let start = *self.window_start.get_or_insert(report);
        let (sent_count, received_count) = report.count_bytes_since(start);
        let is_too_short = report.probe.is_tunneled
            && self.stalled_at > Some(report.reported_at - STALL_RETENTION)
            && report.probe.sent_at - start.probe.sent_at < MIN_TUNNEL_WINDOW_DURATION;
        if sent_count >= MIN_WINDOW_SIZE && !is_too_short {
            self.windows.truncate(WINDOW_COUNT - 1);
            self.windows
                .push_front((sent_count.into(), received_count.into()));
            self.window_start = Some(report);
        }
    }

    /// Returns `None` until the member has had enough traffic. Only a loss in all windows but one counts,
    /// because an outage or a retransmission of TCP affects one or two.
    fn compute_loss_ratio(&self) -> Option<f64> {
        let lossy_count = (self.windows.iter())
            .filter(|(sent, received)| 1.0 - received / sent > MIN_WINDOW_LOSS_RATIO)
            .count();
        match lossy_count + 1 >= WINDOW_COUNT {
            true => Some(self.compute_mean_loss_ratio()),
            false => (self.windows.len() == WINDOW_COUNT).then_some(0.0),
        }
    }

    fn compute_mean_loss_ratio(&self) -> f64 {
        let (sent, received) = (self.windows.iter()).fold((0.0, 0.0), |sums, window| {
            (sums.0 + window.0, sums.1 + window.1)
        });
        (1.0 - received / sent).max(0.0)
    }
}

impl Report {
    fn is_fresh(&self, now: Time) -> bool {
        now - self.reported_at < REPORT_LIFETIME
    }

    fn get_round_trip(self) -> Duration {
        self.reported_at - self.probe.sent_at
    }

    fn is_batched_with(self, earlier: Self) -> bool {
        self.received_at - earlier.received_at
            < (self.probe.sent_at - earlier.probe.sent_at) / BATCH_COMPRESSION_FACTOR
    }

    /// Returns the bytes that were sent to the member, and that it claims to have received.
    fn count_bytes_since(self, earlier: Self) -> (u32, u32) {
        (
            (self.probe.member_byte_count).wrapping_sub(earlier.probe.member_byte_count),
            self.received_byte_count
                .wrapping_sub(earlier.received_byte_count),
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// What one member answers to one probe of 10,000 bytes.
    #[derive(Clone, Copy)]
    struct Answer {
        delay_ms: u64,
        round_trip_ms: u64,
        received_count: u32,
        /// Whether it first answers a probe that was never sent.
        guesses: bool,
    }

    const HEALTHY: Answer = Answer {
        delay_ms: 0,
        round_trip_ms: 150,
        received_count: 10_000,
        guesses: false,
    };

    const fn create_congested(delay_ms: u64) -> Answer {
        Answer {
            delay_ms,
            round_trip_ms: HEALTHY.round_trip_ms + delay_ms,
            received_count: 7_000,
            ..HEALTHY
        }
    }

    /// Returns the delay in milliseconds and the loss in percent of the last sample of 5 s. From round 18 of 30 on,
    /// `create_answer` gets the round and the member's number.
    fn sample_link(
        member_count: usize,
        create_answer: impl Fn(u32, u64) -> Answer,
    ) -> (u128, Option<u32>) {
        let (mut sampler, mut random) = (PathSampler::default(), StdRng::seed_from_u64(1));
        let (mut byte_counts, mut sample) = (vec![0; member_count], None);
        for round in 0..30 {
            let sent_at = Time::ZERO + millis(170) * round;
            let (members, mut now) = ((0..member_count as u64).map(SessionId), sent_at);
            for id in sampler.start_round(sent_at, members, member_count, u32::MAX, &mut random) {
                let probe = Message::Signal(Signal::PathProbe { sent_at });
                sampler.record_message(
                    id,
                    &probe,
                    Path::Udp(([192, 0, 2, 1], 1).into()),
                    10_000,
                    0,
                );
                let answer = if round >= 18 {
                    create_answer(round, id.0)
                } else {
                    HEALTHY
                };
                byte_counts[id.0 as usize] += answer.received_count;
                let report = PathReport {
                    probe_sent_at: sent_at,
                    received_at: sent_at + millis(answer.delay_ms),
                    byte_count: byte_counts[id.0 as usize],
                };
                let reported_at = sent_at + millis(answer.round_trip_ms);
                if answer.guesses {
                    let probe_sent_at = sent_at + Duration::from_micros(1);
                    sampler.handle_report(
                        reported_at,
                        id,
                        PathReport {
                            probe_sent_at,
                            ..report
                        },
                    );
                }
                sampler.handle_report(reported_at, id, report);
                now = now.max(reported_at);
            }
            sample = sampler.poll_sample(now);
        }
        let LinkSample {
            delay, loss_ratio, ..
        } = sample.unwrap();
        (
            delay.as_millis(),
            loss_ratio.map(|ratio| (ratio * 100.0).round() as u32),
        )
    }

    /// Returns the same if the members for which `is_selected` holds give `selected`, and the others `other`.
    fn sample_groups(
        member_count: usize,
        is_selected: fn(u64) -> bool,
        selected: Answer,
        other: Answer,
    ) -> (u128, Option<u32>) {
        sample_link(member_count, |_, number| {
            if is_selected(number) { selected } else { other }
        })
    }

    #[test]
    fn hostile_fifth_neither_fakes_nor_hides_a_congestion() {
        let is_hostile = |number| number % 5 == 0;
        assert_eq!(
            sample_groups(20, is_hostile, create_congested(100), HEALTHY),
            (0, Some(0))
        );
        // Their answers pass the queue too, unless they guess the probe.
        for (delay_ms, round_trip_ms, guesses) in
            [(100, 150, false), (300, 300, false), (300, 0, true)]
        {
            let denial = Answer {
                round_trip_ms,
                guesses,
                ..HEALTHY
            };
            let hidden = sample_groups(20, is_hostile, denial, create_congested(delay_ms));
            assert!(
                hidden.0 + 5 > delay_ms.into() && hidden.1 == Some(30),
                "{hidden:?}"
            );
        }
    }

    #[test]
    fn one_healthy_member_disproves_the_delay_and_loss_of_all_others() {
        // By its round trip, and by its claim among too few members for a liar.
        for (member_count, delay_ms) in [(20, 300), (3, 100)] {
            let sample = sample_groups(
                member_count,
                |number| number == 0,
                HEALTHY,
                create_congested(delay_ms),
            );
            assert_eq!(sample, (0, Some(0)), "member_count={member_count}");
        }
    }

    #[test]
    fn members_that_have_paused_give_no_sample_of_the_link() {
        let (mut sampler, mut random) = (PathSampler::default(), StdRng::seed_from_u64(1));
        for (round, has_paused) in (0..).zip([false, true, true, false]) {
            let sent_at = Time::ZERO + millis(500) * round;
            let now = sent_at + millis(300);
            for id in sampler.start_round(sent_at, (0..4).map(SessionId), 4, u32::MAX, &mut random)
            {
                let probe = Message::Signal(Signal::PathProbe { sent_at });
                sampler.record_message(id, &probe, Path::Udp(([192, 0, 2, 1], 1).into()), 100, 0);
                let report = PathReport {
                    probe_sent_at: sent_at,
                    received_at: if has_paused { Time::MAX } else { sent_at },
                    byte_count: 100 * round,
                };
                sampler.handle_report(now, id, report);
            }
            assert_eq!(sampler.poll_sample(now).is_none(), has_paused);
        }
    }

    #[test]
    fn probes_that_a_stall_releases_at_once_show_no_delay_or_loss() {
        let sample = sample_link(4, |round, _| match round {
            ..26 => HEALTHY,
            _ => Answer {
                received_count: 0,
                ..create_congested(100 + 170 * u64::from(29 - round))
            },
        });
        assert_eq!(sample, (0, None));
    }
}
