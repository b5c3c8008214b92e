//! How blocks are formed and delivered.

use proofcast_cluster::BlockConfig;
use proofcast_proto::{DeliveryParameters, OutOfRange, check_range};
use serde::{Deserialize, Serialize};

use crate::experiments::Experiments;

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
            block_chunk_count: BlockConfig::default().chunk_count,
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

    /// The part that a sealer needs.
    pub fn get_block_config(&self) -> BlockConfig {
        BlockConfig {
            parameters: self.parameters(),
            chunk_count: self.block_chunk_count,
            fixed_parity_count: self.experiments.fixed_parity_count,
        }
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
