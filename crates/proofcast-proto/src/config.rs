//! Delivery settings. The splitter holds them and passes the viewers' part on at join.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::millis;

/// Viewers keep a block for longer.
const MAX_RECEIPT_WINDOW: Duration = millis(3_000);

/// How blocks are formed and delivered. journal/delivery-layers.md measures each switch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeliveryConfig {
    /// A chunk that is not verified this long after it reached the splitter is skipped.
    pub play_deadline_ms: u32,
    /// A block is sealed when it has this many data chunks.
    pub block_chunk_count: u32,
    /// A block is sealed this long after the previous one at the latest, even if it is empty.
    pub block_interval_ms: u32,
    /// A larger team is cut into slices of at most this many members, with one relay for each.
    /// The team capacity selects one relay per chunk, which halves the splitter's media egress and
    /// doubles the burst time; use it where egress costs more than latency.
    pub max_burst_size: u32,
    /// Members whose burst takes longer relay only when the team needs their capacity.
    pub burst_budget_ms: u32,
    /// How many relays carry each manifest to each member.
    pub manifest_copy_count: u32,
    pub schedule: Schedule,
    /// Sends this many parity chunks per full block instead of adapting to the loss. It saves repair
    /// round trips and costs that share of traffic always; use it only on very long paths.
    pub fixed_parity_count: Option<u32>,
    /// Whether relays whose bursts do not arrive lose their turns.
    pub demotion: bool,
    /// Whether the splitter sends chunks that a slice lacks through other relays.
    pub redispatch: bool,
    /// Whether viewers ask for the chunks that they lack.
    pub pull_repair: bool,
    /// Sends a manifest unasked only if its block is empty, which saves about 3% of the traffic. It
    /// is off, and no file can set it, because viewers would then have to request each one. The lab
    /// sets it where chunks carry their own signatures (journal/verification-cost.md).
    #[serde(skip)]
    pub omits_manifests: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Schedule {
    /// Turns follow each member's measured uplink.
    Weighted,
    /// Every member that may upload gets equal turns. It spreads upload evenly, but slow uplinks
    /// miss the deadline; use it only where all links are alike.
    RoundRobin,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ConfigError {
    #[error("{name} is {value}, expected {} to {}", range.start(), range.end())]
    OutOfRange {
        name: &'static str,
        value: u32,
        range: RangeInclusive<u32>,
    },
    #[error(
        "the splitter certificate was not issued for this splitter key by this stream's root key"
    )]
    InvalidCertificate,
}

impl Default for DeliveryConfig {
    fn default() -> Self {
        Self {
            play_deadline_ms: 2_000,
            block_chunk_count: 48,
            block_interval_ms: 170,
            max_burst_size: 280,
            burst_budget_ms: 200,
            manifest_copy_count: 2,
            schedule: Schedule::Weighted,
            fixed_parity_count: None,
            demotion: true,
            redispatch: true,
            pull_repair: true,
            omits_manifests: false,
        }
    }
}

impl DeliveryConfig {
    /// Returns for how long after its seal a block is reported in receipts and redispatched.
    pub(crate) fn get_receipt_window(&self) -> Duration {
        (millis(self.play_deadline_ms.into()) * 3 / 4).min(MAX_RECEIPT_WINDOW)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("play_deadline_ms", self.play_deadline_ms, 200..=10_000)?;
        check_range("block_chunk_count", self.block_chunk_count, 4..=56)?;
        // A standby reads 350 ms without a new block as a failure.
        check_range("block_interval_ms", self.block_interval_ms, 20..=200)?;
        check_range("max_burst_size", self.max_burst_size, 16..=2_000)?;
        check_range("burst_budget_ms", self.burst_budget_ms, 20..=1_000)?;
        check_range("manifest_copy_count", self.manifest_copy_count, 1..=8)?;
        check_range(
            "fixed_parity_count",
            self.fixed_parity_count.unwrap_or(0),
            0..=64 - self.block_chunk_count,
        )
    }
}

pub(crate) fn check_range(
    name: &'static str,
    value: u32,
    range: RangeInclusive<u32>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        Ok(())
    } else {
        Err(ConfigError::OutOfRange { name, value, range })
    }
}
