//! The bytes that the viewer has recently received, by their time of arrival.

use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{Time, millis};

const BIN_DURATION: Duration = millis(20);

/// The log spans 700 ms, so it follows a fall of the link's rate within that time.
const BIN_COUNT: i64 = 35;

/// Jitter and the driver's batches put about this much more than its duration into the fullest window.
const WINDOW_BIAS: Duration = millis(24);

pub(super) struct ArrivalLog {
    /// A ring of bins, each with its index since time 0 and its byte count.
    bins: [(i64, f64); BIN_COUNT as usize],
}

impl ArrivalLog {
    pub fn new() -> Self {
        Self {
            bins: [(i64::MIN, 0.0); BIN_COUNT as usize],
        }
    }

    /// Records `size` bytes that have arrived evenly during `times`. The times of all calls end in order.
    pub fn record_bytes(&mut self, times: Range<Time>, size: usize) {
        let last = get_bin_index(times.end);
        let first = get_bin_index(times.start).min(last);
        for index in first.max(last - BIN_COUNT + 1)..=last {
            let bin = &mut self.bins[index.rem_euclid(BIN_COUNT) as usize];
            if bin.0 != index {
                *bin = (index, 0.0);
            }
            bin.1 += size as f64 / (last - first + 1) as f64;
        }
    }

    /// Returns the highest rate over any `window`.
    pub fn get_peak_kbps(&self, now: Time, window: Duration) -> f64 {
        let (last, length) = (
            get_bin_index(now),
            window.div_duration_f64(BIN_DURATION) as i64,
        );
        let (mut size, mut peak_size) = (0.0, 0.0);
        for index in last - BIN_COUNT + 1..=last {
            let expired = Some(index - length).filter(|index| last - index < BIN_COUNT);
            size += self.get_size(index) - expired.map_or(0.0, |index| self.get_size(index));
            peak_size = size.max(peak_size);
        }
        peak_size / 125.0 / (window + WINDOW_BIAS).as_secs_f64()
    }

    /// Returns the rate over the last `window`.
    pub fn get_recent_kbps(&self, now: Time, window: Duration) -> f64 {
        let indices = get_bin_index(now - window) + 1..=get_bin_index(now);
        indices.map(|index| self.get_size(index)).sum::<f64>() / 125.0 / window.as_secs_f64()
    }

    fn get_size(&self, index: i64) -> f64 {
        let (bin_index, size) = self.bins[index.rem_euclid(BIN_COUNT) as usize];
        if bin_index == index { size } else { 0.0 }
    }
}

fn get_bin_index(time: Time) -> i64 {
    time.as_micros().div_euclid(BIN_DURATION.as_micros() as i64)
}
