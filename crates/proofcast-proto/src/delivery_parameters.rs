//! The delivery settings that a splitter passes to its viewers.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::millis;

/// Covers the start point of a new viewer.
const MIN_BLOCK_RETENTION: Duration = millis(4_500);

/// Less than [`MIN_BLOCK_RETENTION`].
const MAX_RECEIPT_WINDOW: Duration = millis(3_000);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveryParameters {
    /// A chunk that is not verified this long after it reached the splitter is skipped.
    pub play_deadline_ms: u32,
    /// A block is sealed this long after the previous one at the latest, even if it is empty.
    pub block_interval_ms: u32,
    /// How many relays carry each manifest to each member.
    pub manifest_copy_count: u32,
}

/// A setting whose value is outside its range.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("{name} is {value}, expected {} to {}", range.start(), range.end())]
pub struct OutOfRange {
    pub name: &'static str,
    pub value: u32,
    pub range: RangeInclusive<u32>,
}

impl Default for DeliveryParameters {
    fn default() -> Self {
        Self {
            play_deadline_ms: 2_000,
            block_interval_ms: 170,
            manifest_copy_count: 2,
        }
    }
}

impl DeliveryParameters {
    pub fn play_deadline(&self) -> Duration {
        millis(self.play_deadline_ms.into())
    }

    pub fn block_interval(&self) -> Duration {
        millis(self.block_interval_ms.into())
    }

    /// Returns for how long after its seal splitters and viewers serve a block.
    pub fn get_block_retention(&self) -> Duration {
        self.play_deadline().max(MIN_BLOCK_RETENTION)
    }

    /// Returns for how long after its seal a block is reported in receipts and redispatched.
    pub fn get_receipt_window(&self) -> Duration {
        (self.play_deadline() * 3 / 4).min(MAX_RECEIPT_WINDOW)
    }

    pub fn validate(&self) -> Result<(), OutOfRange> {
        check_range("play_deadline_ms", self.play_deadline_ms, 200..=10_000)?;
        // A standby reads 350 ms without a new block as a failure.
        check_range("block_interval_ms", self.block_interval_ms, 20..=200)?;
        check_range("manifest_copy_count", self.manifest_copy_count, 1..=8)
    }
}

pub fn check_range(
    name: &'static str,
    value: u32,
    range: RangeInclusive<u32>,
) -> Result<(), OutOfRange> {
    if range.contains(&value) {
        Ok(())
    } else {
        Err(OutOfRange { name, value, range })
    }
}
