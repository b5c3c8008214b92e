//! What a sealer and its splitters share. Neither depends on the other.

mod block_config;
mod progress;
mod rate_meter;

pub use crate::block_config::{BlockConfig, MAX_PARITY_RATIO, MAX_STREAM_KBPS};
pub use crate::progress::{LagMeter, LiveEdge, ProgressStep, StepClock, StreamProgress};
pub use crate::rate_meter::RateMeter;
