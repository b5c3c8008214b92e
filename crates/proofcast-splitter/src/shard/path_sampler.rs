//! Measures the delay and the loss that the paths to a shard's members have in common, which are
//! those of the splitter's own link.
//!
//! Reports are only claims. A common value is one that two thirds of a random sample reach, so a
//! hostile fifth can neither cause it nor hide it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Message, PathReport, Signal};
use proofcast_proto::{ClockOffset, SessionId, Time, millis};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::link_estimator::{LinkSample, Reset};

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
    /// Probes from before this time start no window.
    loss_reset_at: Option<Time>,
    /// The sums over all reports.
    sent_byte_count: u64,
    received_byte_count: u64,
}

#[derive(Default)]
struct PathState {
    added_at: Time,
    /// Modulo 2^32.
    sent_byte_count: u32,
    probes: VecDeque<Probe>,
    clock: ClockOffset,
    last_report: Option<Report>,
    window_start: Option<Report>,
    /// The bytes that were sent and received in each.
    windows: VecDeque<(f64, f64)>,
}

#[derive(Clone, Copy)]
struct Probe {
    sent_at: Time,
    /// The bytes so far to its member, and to all recipients.
    member_byte_count: u32,
    wire_byte_count: u64,
}

#[derive(Clone, Copy)]
struct Report {
    probe: Probe,
    reported_at: Time,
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

    pub fn remove_member(&mut self, id: SessionId) {
        self.paths.remove(&id);
    }

    /// Records `message`, which was sent to `id` as `byte_count` bytes. With it, the shard has sent `wire_byte_count`.
    pub fn record_message(
        &mut self,
        id: SessionId,
        message: &Message,
        byte_count: usize,
        wire_byte_count: u64,
    ) {
        let Some(path) = self.paths.get_mut(&id) else {
            return;
        };
        path.sent_byte_count = path.sent_byte_count.wrapping_add(byte_count as u32);
        if let Message::Signal(Signal::PathProbe { sent_at }) = *message {
            path.probes.truncate(MAX_PENDING_PROBE_COUNT - 1);
            path.probes.push_front(Probe {
                sent_at,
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
            return;
        };
        let report = Report {
            probe: path.probes[index],
            reported_at: now,
            // No claim can exceed the round trip.
            delay: (path
                .clock
                .add_sample(claim.probe_sent_at, claim.received_at))
            .min(now - claim.probe_sent_at),
            received_byte_count: claim.byte_count,
        };
        path.probes.truncate(index);
        self.has_new_report = true;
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
        self.sampled_at = Some(probe.sent_at);
        Some(LinkSample {
            sent_at: probe.sent_at,
            wire_byte_count: probe.wire_byte_count,
            delay: common.delay,
            loss_ratio: (loss_ratios.len() >= min_count)
                .then(|| loss_ratios[loss_ratios.len() / 3]),
            sent_byte_count: self.sent_byte_count,
            received_byte_count: self.received_byte_count,
        })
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
        let (sent_count, received_count) =
            report.count_bytes_since(*self.window_start.get_or_insert(report));
        if sent_count >= MIN_WINDOW_SIZE {
            self.windows.truncate(WINDOW_COUNT - 1);
            self.windows
                .push_front((sent_count.into(), received_count.into()));
            self.window_start = Some(report);
        }
    }

    /// Returns `None` until the member has had enough traffic. Only a loss in all windows but one counts,
    /// because an outage or a retransmission of TCP affects one or two.
    fn compute_loss_ratio(&self) -> Option<f64> {
        let windows = self.windows.iter();
        let lossy_count = (windows.clone())
            .filter(|(sent, received)| 1.0 - received / sent > MIN_WINDOW_LOSS_RATIO)
            .count();
        let (sent, received) = windows.fold((0.0, 0.0), |sums, window| {
            (sums.0 + window.0, sums.1 + window.1)
        });
        match lossy_count + 1 >= WINDOW_COUNT {
            true => Some((1.0 - received / sent).max(0.0)),
            false => (self.windows.len() == WINDOW_COUNT).then_some(0.0),
        }
    }
}

impl Report {
    fn is_fresh(&self, now: Time) -> bool {
        now - self.reported_at < REPORT_LIFETIME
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

    const MEMBER_COUNT: u64 = 20;

    /// Returns the last sample of 5 s. From the third second on, the members for which `is_congested`
    /// holds report a delay of 100 ms and a loss of 30%.
    fn sample_link(is_congested: fn(u64) -> bool) -> LinkSample {
        let (mut sampler, mut random) = (PathSampler::default(), StdRng::seed_from_u64(1));
        let (mut byte_counts, mut sample) = ([0; MEMBER_COUNT as usize], None);
        for round in 0..30 {
            let sent_at = Time::ZERO + millis(170) * round;
            let members = (0..MEMBER_COUNT).map(SessionId);
            for id in sampler.start_round(
                sent_at,
                members,
                MEMBER_COUNT as usize,
                u32::MAX,
                &mut random,
            ) {
                sampler.record_message(
                    id,
                    &Message::Signal(Signal::PathProbe { sent_at }),
                    10_000,
                    0,
                );
                let (delay_ms, received_count) = match round >= 18 && is_congested(id.0) {
                    true => (100, 7_000),
                    false => (0, 10_000),
                };
                byte_counts[id.0 as usize] += received_count;
                let report = PathReport {
                    probe_sent_at: sent_at,
                    received_at: sent_at + millis(delay_ms),
                    byte_count: byte_counts[id.0 as usize],
                };
                sampler.handle_report(sent_at + millis(150), id, report);
            }
            sample = sampler.poll_sample(sent_at + millis(150));
        }
        sample.unwrap()
    }

    #[test]
    fn hostile_fifth_neither_fakes_nor_hides_a_congestion() {
        let faked = sample_link(|number| number % 5 == 0);
        assert_eq!((faked.delay, faked.loss_ratio), (Duration::ZERO, Some(0.0)));
        let hidden = sample_link(|number| number % 5 != 0);
        assert!(
            hidden.delay > millis(95) && hidden.loss_ratio > Some(0.29),
            "{hidden:?}"
        );
    }
}
