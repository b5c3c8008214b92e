//! How blocks are formed and delivered.

use proofcast_proto::{DeliveryParameters, OutOfRange, check_range};
use serde::{Deserialize, Serialize};

use crate::experiments::Experiments;

/// The most parity that a team sends, as a share of a block's data. Each listed chunk adds 16 bytes to
/// every copy of the manifest.
pub const MAX_PARITY_RATIO: f64 = 0.25;

/// The `[delivery]` table of a splitter's config file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeliveryConfig {
    /// See [`DeliveryParameters::play_deadline_ms`].
    pub play_deadline_ms: u32,
    /// A block is sealed when it has this many data chunks. It grows to as many as 48 where more
    /// than 40 blocks would be sealed in a second.
    pub block_chunk_count: u32,
    /// See [`DeliveryParameters::block_interval_ms`].
    pub block_interval_ms: u32,
    /// A larger team is cut into slices of at most this many members, with one relay for each.
    /// The team capacity selects one relay per chunk, which halves the splitter's media egress and
    /// doubles the burst time; use it where egress costs more than latency.
    pub max_burst_size: u32,
    /// Members whose burst takes longer relay only when the team needs their capacity.
    pub burst_budget_ms: u32,
    /// See [`DeliveryParameters::manifest_copy_count`].
    pub manifest_copy_count: u32,
    #[serde(skip)]
    pub(crate) experiments: Experiments,
}

impl Default for DeliveryConfig {
    fn default() -> Self {
        let parameters = DeliveryParameters::default();
        Self {
            play_deadline_ms: parameters.play_deadline_ms,
            block_chunk_count: 48,
            block_interval_ms: parameters.block_interval_ms,
            max_burst_size: 280,
            burst_budget_ms: 200,
            manifest_copy_count: parameters.manifest_copy_count,
            experiments: Experiments::default(),
        }
    }
}

impl DeliveryConfig {
    /// The part that viewers receive.
    pub fn parameters(&self) -> DeliveryParameters {
        DeliveryParameters {
            play_deadline_ms: self.play_deadline_ms,
            block_interval_ms: self.block_interval_ms,
            manifest_copy_count: self.manifest_copy_count,
        }
    }

    /// Returns the parity chunks that a manifest lists. Each team sends a prefix of them. A small
    /// block has two, of which one can probe an unproven relay.
    pub fn count_listed_parity_chunks(&self, data_count: usize) -> usize {
        let count = (data_count as f64 * MAX_PARITY_RATIO).ceil() as usize;
        count.max(self.count_fixed_parity_chunks(data_count).unwrap_or(2))
    }

    /// See [`Experiments::fixed_parity_count`].
    pub(crate) fn count_fixed_parity_chunks(&self, data_count: usize) -> Option<usize> {
        let count = self.experiments.fixed_parity_count? as usize;
        Some((data_count * count).div_ceil(self.block_chunk_count as usize))
    }

    /// Selects rejected designs in place of the product's.
    #[cfg(feature = "lab")]
    pub fn experiments_mut(&mut self) -> &mut Experiments {
        &mut self.experiments
    }

    pub fn validate(&self) -> Result<(), OutOfRange> {
        self.parameters().validate()?;
        check_range("block_chunk_count", self.block_chunk_count, 4..=56)?;
        check_range("max_burst_size", self.max_burst_size, 16..=2_000)?;
        check_range("burst_budget_ms", self.burst_budget_ms, 20..=1_000)?;
        check_range(
            "fixed_parity_count",
            self.experiments.fixed_parity_count.unwrap_or(0),
            0..=64 - self.block_chunk_count,
        )
    }
}
