//! Estimates the uplink's rate and paces to it.
//!
//! A ping follows each train of datagrams through the router's queue, and the splitter says when it
//! arrived. The train's bytes over its duration plus that queueing delay are the available rate.
//! No teammate takes part, so none can lower the estimate.

use std::time::Duration;

use proofcast_proto::rate_limit::{
    INITIAL_UPLINK_KBPS, MIN_SUPPLIER_KBPS, Pacer, compute_send_duration,
};
use proofcast_proto::wire::CHUNK_WIRE_SIZE;
use proofcast_proto::{Time, TimerTable, millis};

/// The queueing delay that a burst may add for the household. It exceeds ordinary jitter.
const TARGET_QUEUE_DELAY: Duration = millis(15);

/// Up to this much delay on an idle uplink is jitter or a busy host. More is the household's queue.
const MAX_IDLE_DELAY: Duration = millis(60);

/// A ping that is answered this long after the last media found the uplink idle.
const IDLE_THRESHOLD: Duration = millis(150);

const MIN_RATE_KBPS: u32 = 200;
const MAX_RATE_KBPS: u32 = 100_000;

/// A train shorter than this is not sampled, because jitter would dominate its queueing delay.
const MIN_TRAIN_DURATION: Duration = millis(16);

/// A train is ended after this long, so that a saturated uplink still yields samples.
const MAX_TRAIN_DURATION: Duration = millis(250);

/// The minimum interval between samples while the rate changes by more than a quarter.
const SAMPLE_INTERVAL: Duration = millis(600);

/// A ping that follows a train counts as lost after this long.
const SAMPLE_TIMEOUT: Duration = millis(1_200);

/// The datagram counts of the padding trains. Calibration ends with the first conclusive train.
const CALIBRATION_TRAINS: [usize; 3] = [8, 32, 96];

/// Replaces the first train on a slow uplink, whose queue of 300 ms at 256 kb/s holds under 8 datagrams.
const SHORT_TRAIN: usize = 2;

/// The first train takes 150 ms at this rate.
const MAX_SLOW_RATE_KBPS: u32 = 600;

/// A padding train that occupies the link for this long measures its rate despite jitter.
const CONCLUSIVE_DURATION: Duration = millis(40);

/// A viewer that relays nothing measures again after this long, in case its link has cleared.
const RECALIBRATION_INTERVAL: Duration = millis(20_000);

/// A calibration that differs from the previous one by a quarter is repeated after this delay.
const CONFIRMATION_DELAY: Duration = millis(1_000);

pub(crate) struct UplinkEstimator {
    max_rate_kbps: u32,
    rate_kbps: u32,
    capacity_kbps: Option<u32>,
    pacer: Pacer,
    train: Option<Train>,
    is_sample_unanswered: bool,
    timers: TimerTable<Timer>,
    calibration_index: usize,
    is_calibrating: bool,
    /// Whether the next or current padding train is `SHORT_TRAIN`.
    uses_short_train: bool,
    is_calibration_unanswered: bool,
    last_calibration_kbps: u32,
    /// The higher of the last two calibrations.
    calibrated_kbps: u32,
    media_sent_at: Option<Time>,
    /// The rate of the last train of this calibration that was too short to be conclusive.
    inconclusive_kbps: Option<u32>,
    /// Lowered when samples are lost, as they are where the router's queue is short.
    target_queue_delay: Duration,
    /// The mean queueing delay of pings on the idle uplink.
    idle_delay: Duration,
}

/// Datagrams sent without a pause.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Train {
    started_at: Time,
    ended_at: Time,
    byte_count: usize,
    paced_duration: Duration,
    is_calibration: bool,
    /// Whether the viewer woke too late to send a part of it at the paced rate. It is then not sampled.
    is_late: bool,
}

/// What the pong of the active splitter says about the uplink.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct UplinkSample {
    /// The ping's one-way delay in excess of that of an empty path.
    pub queue_delay: Duration,
    /// Whether a queue at the splitter or a pause of the viewer is part of that delay.
    pub is_disturbed: bool,
    /// The train that the ping followed.
    pub train: Option<Train>,
    /// The interval between regular pings.
    pub ping_interval: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// After its expiry, a ping follows the next train of media.
    Sample,
    /// Starts a train of padding. Stopped for a viewer that does not upload.
    Calibration,
}

impl UplinkEstimator {
    pub fn new(now: Time, max_upload_kbps: Option<u32>) -> Self {
        let max_rate_kbps = max_upload_kbps.unwrap_or(u32::MAX).min(MAX_RATE_KBPS);
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Sample, now);
        if max_rate_kbps > 0 {
            // Overdue by `SAMPLE_TIMEOUT`, so that the first calibration does not wait for an idle uplink.
            timers.set_deadline(Timer::Calibration, now - SAMPLE_TIMEOUT);
        }
        Self {
            max_rate_kbps,
            rate_kbps: INITIAL_UPLINK_KBPS.min(max_rate_kbps),
            // A limit below that of a supplier needs no measurement first.
            capacity_kbps: (max_rate_kbps < MIN_SUPPLIER_KBPS).then_some(max_rate_kbps),
            pacer: Pacer::new(),
            train: None,
            is_sample_unanswered: false,
            timers,
            calibration_index: 0,
            is_calibrating: false,
            uses_short_train: false,
            is_calibration_unanswered: false,
            last_calibration_kbps: 0,
            calibrated_kbps: 0,
            media_sent_at: None,
            inconclusive_kbps: None,
            target_queue_delay: TARGET_QUEUE_DELAY,
            idle_delay: Duration::ZERO,
        }
    }

    /// The measured rate that is available for relaying.
    pub fn capacity_kbps(&self) -> Option<u32> {
        self.capacity_kbps
    }

    pub fn estimate_capacity_kbps(&self) -> u32 {
        self.capacity_kbps.unwrap_or(self.rate_kbps)
    }

    /// The rate that signals share. An upload limit bounds only the media.
    pub fn estimate_link_kbps(&self) -> u32 {
        match self.estimate_capacity_kbps() {
            capacity_kbps if capacity_kbps >= self.max_rate_kbps => {
                capacity_kbps.max(INITIAL_UPLINK_KBPS)
            }
            capacity_kbps => capacity_kbps,
        }
    }

    pub fn get_calibration_deadline(&self) -> Option<Time> {
        self.timers.get_deadline(Timer::Calibration)
    }

    pub fn can_send(&self, now: Time) -> bool {
        self.pacer.can_send(now)
    }

    pub fn idle_at(&self) -> Time {
        self.pacer.idle_at()
    }

    pub fn record_media(&mut self, now: Time, byte_count: usize) {
        self.media_sent_at = Some(now);
        self.train.get_or_insert(Train {
            paced_duration: Duration::ZERO,
            started_at: now,
            ended_at: now,
            byte_count: 0,
            is_calibration: self.is_calibrating,
            is_late: false,
        });
        self.record_signal(now, byte_count);
    }

    pub fn record_signal(&mut self, now: Time, byte_count: usize) {
        let rate_kbps = if self.is_calibrating {
            self.max_rate_kbps
        } else {
            self.rate_kbps
        };
        let mut ready_at = now;
        if let Some(train) = &mut self.train {
            // A relay that wakes late would otherwise send one quantum for each wakeup, far below its rate.
            let is_late = now - self.pacer.idle_at() > MIN_TRAIN_DURATION;
            if is_late && train.byte_count > 0 && !train.is_calibration {
                (ready_at, train.is_late) = (now - self.target_queue_delay * 2, true);
            }
            train.byte_count += byte_count;
            train.paced_duration += compute_send_duration(byte_count, rate_kbps);
        }
        (self.pacer).record_late_send(now, ready_at, byte_count, rate_kbps);
    }

    /// Returns whether the current train must end before more media is sent.
    pub fn is_train_full(&self, now: Time) -> bool {
        self.train.is_some_and(|train| {
            if train.is_calibration {
                train.byte_count >= self.get_train_length() * CHUNK_WIRE_SIZE
            } else {
                train.paced_duration >= MAX_TRAIN_DURATION && self.is_sample_due(now, &train)
            }
        })
    }

    /// Ends the current train, and returns it if a ping should follow it.
    pub fn end_train(&mut self, now: Time) -> Option<Train> {
        self.is_calibrating = false;
        let train = self
            .train
            .take()
            .filter(|train| self.is_sample_due(now, train))?;
        if std::mem::replace(&mut self.is_sample_unanswered, true) && !train.is_calibration {
            self.target_queue_delay /= 4;
            self.set_rate(now, self.rate_kbps - self.rate_kbps / 6);
        }
        self.timers
            .set_deadline(Timer::Sample, now + SAMPLE_TIMEOUT);
        Some(Train {
            ended_at: now,
            ..train
        })
    }

    /// Measures again at once, because the last samples included a delay that was not the uplink's.
    pub fn restart_calibration(&mut self, now: Time) {
        self.idle_delay = Duration::ZERO;
        if self.get_calibration_deadline().is_some() && !self.is_calibration_unanswered {
            (self.timers).set_deadline(Timer::Calibration, now - SAMPLE_TIMEOUT);
        }
    }

    /// Returns the length of the padding train to send now, or 0.
    pub fn poll_calibration(&mut self, now: Time) -> usize {
        // A saturated uplink is never idle, and it is the one that most needs a new measurement.
        let is_idle = self.train.is_none() && now >= self.pacer.idle_at();
        let max_delay = if is_idle {
            Duration::ZERO
        } else {
            SAMPLE_TIMEOUT
        };
        if !self.timers.is_expired(Timer::Calibration, now - max_delay) {
            return 0;
        }
        // A longer train overflowed the router's queue, so the shorter one's result stands.
        if let Some(measured_kbps) = self
            .inconclusive_kbps
            .take_if(|_| self.is_calibration_unanswered)
        {
            self.is_calibration_unanswered = false;
            self.finish_calibration(now, measured_kbps);
            return 0;
        }
        self.timers
            .set_deadline(Timer::Calibration, now + SAMPLE_TIMEOUT);
        self.train = None;
        self.is_calibrating = true;
        if std::mem::replace(&mut self.is_calibration_unanswered, true) {
            // The last ping was lost. If the queue is always full, the minimum rate is too high.
            self.calibrated_kbps /= 2;
            (self.calibration_index, self.uses_short_train) = (0, true);
            if self.capacity_kbps.is_none() {
                self.rate_kbps = (self.rate_kbps / 4).max(self.get_min_rate());
            }
            self.timers
                .set_deadline(Timer::Calibration, now + SAMPLE_TIMEOUT * 2);
        }
        self.get_train_length()
    }

    fn get_train_length(&self) -> usize {
        match self.uses_short_train {
            true => SHORT_TRAIN,
            false => CALIBRATION_TRAINS[self.calibration_index],
        }
    }

    pub fn handle_sample(&mut self, now: Time, sample: UplinkSample) {
        let UplinkSample {
            queue_delay,
            is_disturbed,
            train,
            ping_interval,
        } = sample;
        if is_disturbed {
            return self.postpone_samples(now + ping_interval);
        }
        let Some(train) = train else {
            if self.media_sent_at <= Some(now - IDLE_THRESHOLD) {
                self.idle_delay = (self.idle_delay * 3 + queue_delay.min(MAX_IDLE_DELAY)) / 4;
            } else if queue_delay > self.idle_delay + MAX_IDLE_DELAY {
                // The viewer's own requests wait in that queue too.
                self.set_rate(now, self.rate_kbps / 3 * 2);
                self.capacity_kbps = self
                    .capacity_kbps
                    .map(|capacity_kbps| capacity_kbps.min(self.rate_kbps));
                self.timers.set_deadline(Timer::Sample, now);
            }
            return;
        };
        self.is_sample_unanswered = false;
        self.timers
            .set_deadline(Timer::Sample, train.ended_at + SAMPLE_INTERVAL);
        // Time in which the process was not scheduled says nothing about the link.
        let duration = (train.ended_at - train.started_at).min(train.paced_duration)
            + queue_delay.saturating_sub(self.idle_delay);
        if train.is_calibration {
            return self.handle_calibration(now, train.byte_count, duration);
        }
        self.target_queue_delay =
            (self.target_queue_delay + TARGET_QUEUE_DELAY / 16).min(TARGET_QUEUE_DELAY);
        let target_kbps = self.compute_rate(
            train.byte_count,
            duration.saturating_sub(self.target_queue_delay),
        );
        // While the rate is steady, samples replace the regular pings and add none.
        if target_kbps.abs_diff(self.rate_kbps) <= self.rate_kbps / 4 {
            self.timers
                .set_deadline(Timer::Sample, train.ended_at + ping_interval * 3 / 4);
        }
        let measured_kbps = self
            .compute_rate(train.byte_count, duration)
            .max(self.get_min_rate());
        self.capacity_kbps = self
            .capacity_kbps
            .map(|capacity_kbps| capacity_kbps.midpoint(measured_kbps));
        self.set_rate(
            now,
            target_kbps.clamp(self.rate_kbps / 3 * 2, self.rate_kbps + self.rate_kbps / 4),
        );
    }

    /// Takes no sample before `time`, and draws no conclusion from those that are unanswered.
    fn postpone_samples(&mut self, time: Time) {
        (self.is_sample_unanswered, self.is_calibration_unanswered) = (false, false);
        for timer in [Timer::Sample, Timer::Calibration] {
            if let Some(deadline) = self.timers.get_deadline(timer) {
                self.timers.set_deadline(timer, deadline.max(time));
            }
        }
    }

    fn handle_calibration(&mut self, now: Time, byte_count: usize, duration: Duration) {
        self.is_calibration_unanswered = false;
        if std::mem::take(&mut self.uses_short_train) {
            // The padded ping is a third of this train.
            let measured_kbps = self.compute_rate(
                byte_count + CHUNK_WIRE_SIZE,
                duration.max(MIN_TRAIN_DURATION / 2),
            );
            if measured_kbps < MAX_SLOW_RATE_KBPS {
                return self.finish_calibration(now, measured_kbps);
            }
            self.inconclusive_kbps = Some(measured_kbps);
            return self.timers.set_deadline(Timer::Calibration, now);
        }
        if duration < CONCLUSIVE_DURATION && self.calibration_index + 1 < CALIBRATION_TRAINS.len() {
            self.inconclusive_kbps =
                Some(self.compute_rate(byte_count, duration.max(MIN_TRAIN_DURATION / 2)));
            self.calibration_index += 1;
            self.timers.set_deadline(Timer::Calibration, now);
            // The link is at least this fast, whatever becomes of the longer train.
            let lower_bound_kbps = self.compute_rate(byte_count, CONCLUSIVE_DURATION);
            if lower_bound_kbps > self.estimate_capacity_kbps() {
                self.capacity_kbps = Some(lower_bound_kbps);
                self.rate_kbps = self.rate_kbps.max(lower_bound_kbps);
            }
            return;
        }
        self.inconclusive_kbps = None;
        self.finish_calibration(now, self.compute_rate(byte_count, duration));
    }

    fn finish_calibration(&mut self, now: Time, measured_kbps: u32) {
        // Noise only ever makes a link look slower, so a low result counts once it has repeated.
        let previous_kbps = std::mem::replace(&mut self.last_calibration_kbps, measured_kbps);
        self.calibrated_kbps = measured_kbps.max(previous_kbps);
        self.rate_kbps = self.calibrated_kbps;
        self.uses_short_train = self.calibrated_kbps < MAX_SLOW_RATE_KBPS;
        self.capacity_kbps = Some(self.calibrated_kbps);
        let is_longest_train =
            std::mem::take(&mut self.calibration_index) + 1 == CALIBRATION_TRAINS.len();
        let is_confirmed = measured_kbps.abs_diff(previous_kbps) < self.calibrated_kbps / 4
            || (is_longest_train && measured_kbps > previous_kbps);
        let delay = if is_confirmed {
            RECALIBRATION_INTERVAL
        } else {
            CONFIRMATION_DELAY
        };
        self.timers.set_deadline(Timer::Calibration, now + delay);
    }

    fn is_sample_due(&self, now: Time, train: &Train) -> bool {
        train.is_calibration
            || (self.timers.is_expired(Timer::Sample, now)
                && !train.is_late
                && train.paced_duration >= MIN_TRAIN_DURATION.mul_f64(3.0))
    }

    /// A delay that is not the uplink's does not shrink with the rate, so feedback alone would drive
    /// the rate to zero. Only a new calibration takes it below the minimum.
    fn set_rate(&mut self, now: Time, rate_kbps: u32) {
        self.rate_kbps = rate_kbps.max(self.get_min_rate());
        let Some(calibration_at) = self.get_calibration_deadline() else {
            return;
        };
        if self.rate_kbps > rate_kbps {
            self.timers.set_deadline(
                Timer::Calibration,
                calibration_at.min(now + CONFIRMATION_DELAY),
            );
        } else if calibration_at - now > RECALIBRATION_INTERVAL / 2 {
            self.timers
                .set_deadline(Timer::Calibration, now + RECALIBRATION_INTERVAL);
        }
    }

    fn get_min_rate(&self) -> u32 {
        (self.calibrated_kbps / 2)
            .max(MIN_RATE_KBPS)
            .min(self.max_rate_kbps)
    }

    fn compute_rate(&self, byte_count: usize, duration: Duration) -> u32 {
        let rate_kbps = byte_count as u128 * 8_000 / duration.as_micros().max(1);
        rate_kbps
            .max(MIN_RATE_KBPS.into())
            .min(self.max_rate_kbps.into()) as u32
    }
}

#[cfg(test)]
mod tests;
