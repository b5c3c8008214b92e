//! Conversions between a scenario's seconds and [`Time`], whose origin is the start of the stream.

use std::time::Duration;

use proofcast_proto::Time;

pub const SECOND: Duration = Duration::from_secs(1);

/// Infinity becomes [`Time::MAX`].
pub fn convert_to_time(seconds: f64) -> Time {
    Time::from_micros((seconds * 1e6).round() as i64)
}

pub fn convert_to_seconds(time: Time) -> f64 {
    time.as_micros() as f64 / 1e6
}

/// Returns the first whole second after `time`.
pub fn get_next_second(time: Time) -> Time {
    convert_to_time(convert_to_seconds(time).floor() + 1.0)
}
