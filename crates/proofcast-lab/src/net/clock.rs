//! The checker's clock, which counts from the start of the stream in every process of a run.

use std::time::{Duration, SystemTime};

use nix::time::ClockId;
use proofcast_proto::Time;

use super::usage::read_clock;

/// The machine's monotonic clock. A copy is valid in any process on the machine.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct StreamClock {
    /// The reading of `CLOCK_MONOTONIC` at the start of the stream.
    origin_micros: i64,
}

impl StreamClock {
    /// Creates a clock that reads `now` at this moment.
    pub fn new(now: Time) -> Self {
        Self {
            origin_micros: Self { origin_micros: 0 }.now().as_micros() - now.as_micros(),
        }
    }

    /// Aligns machines by their wall clocks, once. A later step of the wall clock has no effect.
    pub fn from_wall_time(stream_start: SystemTime) -> Self {
        Self::new(convert_wall_time(SystemTime::now(), stream_start))
    }

    pub fn now(self) -> Time {
        Time::from_micros(-self.origin_micros) + read_clock(ClockId::CLOCK_MONOTONIC)
    }

    pub async fn sleep_until(self, time: Time) {
        let duration = time - self.now();
        if duration > Duration::ZERO {
            tokio::time::sleep(duration).await;
        }
    }
}

pub fn convert_wall_time(time: SystemTime, stream_start: SystemTime) -> Time {
    match time.duration_since(stream_start) {
        Ok(elapsed) => Time::ZERO + elapsed,
        Err(early) => Time::ZERO - early.duration(),
    }
}
