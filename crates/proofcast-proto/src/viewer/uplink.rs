//! Finds the uplink's rate and paces to it.
//!
//! A ping follows each train of datagrams through the router's queue, and the splitter says when it
//! arrived. The train's bytes over its duration plus that queueing delay are the available rate.
//! No teammate takes part, so none can talk the rate down.

use std::time::Duration;

use crate::Time;
use crate::rate_limit::{INITIAL_UPLINK_KBPS, Pacer, compute_send_duration};
use crate::time::millis;

/// The queueing delay that a burst may add for the household. It exceeds ordinary jitter.
const TARGET_QUEUE_DELAY: Duration = millis(15);

/// A ping that queues this long outside a train shows that other traffic needs the link.
const CONGESTED_QUEUE_DELAY: Duration = millis(80);

const MIN_RATE_KBPS: u32 = 200;
const MAX_RATE_KBPS: u32 = 100_000;
const MIN_REPAIR_UPLINK_KBPS: u32 = 4_000;

/// A shorter train measures jitter. A longer one is cut, so that feedback keeps coming.
const MIN_TRAIN_DURATION: Duration = millis(16);
const MAX_TRAIN_DURATION: Duration = millis(250);
const SAMPLE_INTERVAL: Duration = millis(600);
const SAMPLE_TIMEOUT: Duration = millis(1_200);

/// The lengths of the padding trains that measure an idle uplink. The first that queues is the last.
const CALIBRATION_TRAINS: [usize; 3] = [8, 32, 96];
const CONCLUSIVE_DURATION: Duration = millis(40);

/// A viewer that relays nothing measures again after this long, in case its link has cleared.
const RECALIBRATION_INTERVAL: Duration = millis(20_000);

pub(super) struct Uplink {
    max_rate_kbps: u32,
    rate_kbps: u32,
    capacity_kbps: Option<u32>,
    pacer: Pacer,
    train: Option<Train>,
    /// When the ping of the last train was sent, while it is unanswered.
    awaited_since: Option<Time>,
    next_sample_at: Time,
    next_calibration_at: Time,
    calibration_index: usize,
    is_calibrating: bool,
}

/// Datagrams sent without a pause.
#[derive(Clone, Copy)]
pub(super) struct Train {
    started_at: Time,
    ended_at: Time,
    byte_count: usize,
    is_calibration: bool,
}

impl Uplink {
    pub fn new(max_upload_kbps: Option<u32>) -> Self {
        let max_rate_kbps = max_upload_kbps.unwrap_or(u32::MAX).min(MAX_RATE_KBPS);
        Self {
            max_rate_kbps,
            rate_kbps: INITIAL_UPLINK_KBPS.min(max_rate_kbps),
            capacity_kbps: (max_rate_kbps == 0).then_some(0),
            pacer: Pacer::new(),
            train: None,
            awaited_since: None,
            next_sample_at: Time::MIN,
            next_calibration_at: if max_rate_kbps == 0 {
                Time::MAX
            } else {
                Time::MIN
            },
            calibration_index: 0,
            is_calibrating: false,
        }
    }

    /// The measured rate that is available for relaying.
    pub fn capacity_kbps(&self) -> Option<u32> {
        self.capacity_kbps
    }

    pub fn estimate_capacity_kbps(&self) -> u32 {
        self.capacity_kbps.unwrap_or(self.rate_kbps)
    }

    pub fn serves_repair(&self) -> bool {
        self.capacity_kbps >= Some(MIN_REPAIR_UPLINK_KBPS)
    }

    pub fn can_send(&self, now: Time) -> bool {
        self.pacer.can_send(now)
    }

    pub fn idle_at(&self) -> Time {
        self.pacer.idle_at()
    }

    pub fn record_media(&mut self, now: Time, byte_count: usize) {
        self.train.get_or_insert(Train {
            started_at: now,
            ended_at: now,
            byte_count: 0,
            is_calibration: self.is_calibrating,
        });
        self.record_signal(now, byte_count);
    }

    pub fn record_signal(&mut self, now: Time, byte_count: usize) {
        if let Some(train) = &mut self.train {
            train.byte_count += byte_count;
        }
        self.pacer.record_send(
            now,
            byte_count,
            if self.is_calibrating {
                self.max_rate_kbps
            } else {
                self.rate_kbps
            },
        );
    }

    pub fn is_train_long(&self, now: Time) -> bool {
        self.train.is_some_and(|train| {
            now - train.started_at >= MAX_TRAIN_DURATION && self.is_sample_due(now, &train)
        })
    }

    /// Ends the current train, and returns it if a ping should follow it.
    pub fn end_train(&mut self, now: Time) -> Option<Train> {
        self.is_calibrating = false;
        let train = self
            .train
            .take()
            .filter(|train| self.is_sample_due(now, train))?;
        if self.awaited_since.replace(now).is_some() && !train.is_calibration {
            self.reduce_rate();
        }
        self.next_sample_at = now + SAMPLE_TIMEOUT;
        Some(Train {
            ended_at: now,
            ..train
        })
    }

    /// Returns the length of the padding train to send now, or 0.
    pub fn poll_calibration(&mut self, now: Time) -> usize {
        if now < self.next_calibration_at || self.train.is_some() || now < self.pacer.idle_at() {
            return 0;
        }
        self.next_calibration_at = now + SAMPLE_TIMEOUT;
        self.is_calibrating = true;
        if self.awaited_since.is_some() {
            // The last train overflowed a short queue, or its ping was lost.
            self.calibration_index = 0;
            self.next_calibration_at = now + SAMPLE_TIMEOUT * 4;
        }
        CALIBRATION_TRAINS[self.calibration_index]
    }

    /// Handles the `queue_delay` of a ping, and the train that it followed.
    pub fn handle_sample(&mut self, now: Time, queue_delay: Duration, train: Option<Train>) {
        let Some(train) = train else {
            if queue_delay > CONGESTED_QUEUE_DELAY && self.awaited_since.is_none() {
                self.reduce_rate();
            }
            return;
        };
        self.awaited_since = None;
        self.next_sample_at = train.ended_at + SAMPLE_INTERVAL;
        self.next_calibration_at = now + RECALIBRATION_INTERVAL;
        let duration = (train.ended_at - train.started_at) + queue_delay;
        let measured_kbps = self.compute_rate(train.byte_count, duration);
        if !train.is_calibration {
            let target_kbps = self.compute_rate(
                train.byte_count,
                duration.saturating_sub(TARGET_QUEUE_DELAY),
            );
            self.rate_kbps =
                target_kbps.clamp(self.rate_kbps / 2, self.rate_kbps + self.rate_kbps / 4);
            self.capacity_kbps = Some(self.estimate_capacity_kbps().midpoint(measured_kbps));
        } else if duration < CONCLUSIVE_DURATION
            && self.calibration_index + 1 < CALIBRATION_TRAINS.len()
        {
            self.calibration_index += 1;
            self.next_calibration_at = now;
            // The link is at least this fast, whatever becomes of the longer train.
            let lower_bound_kbps = self.compute_rate(train.byte_count, CONCLUSIVE_DURATION);
            self.capacity_kbps = self.capacity_kbps.max(Some(lower_bound_kbps));
        } else {
            self.calibration_index = 0;
            self.rate_kbps = measured_kbps;
            self.capacity_kbps = Some(measured_kbps);
        }
    }

    fn is_sample_due(&self, now: Time, train: &Train) -> bool {
        train.is_calibration
            || (now >= self.next_sample_at
                && compute_send_duration(train.byte_count, self.rate_kbps) >= MIN_TRAIN_DURATION)
    }

    fn reduce_rate(&mut self) {
        self.rate_kbps = (self.rate_kbps - self.rate_kbps / 6)
            .max(MIN_RATE_KBPS)
            .min(self.max_rate_kbps);
        self.capacity_kbps = self.capacity_kbps.min(Some(self.rate_kbps));
    }

    fn compute_rate(&self, byte_count: usize, duration: Duration) -> u32 {
        let rate_kbps = byte_count as u128 * 8_000 / duration.as_micros().max(1);
        rate_kbps
            .max(MIN_RATE_KBPS.into())
            .min(self.max_rate_kbps.into()) as u32
    }
}
