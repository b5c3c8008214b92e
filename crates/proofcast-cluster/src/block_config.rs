//! How a sealer forms blocks.

use std::time::Duration;

use proofcast_proto::{DeliveryParameters, millis};

/// Viewers keep blocks long enough to serve a start point of this age.
pub const MAX_START_POINT_AGE: Duration = millis(2_500);

/// The highest supported stream rate.
pub const MAX_STREAM_KBPS: u32 = 20_000;

/// The most parity that a team sends, as a share of a block's data. Each listed chunk adds 16 bytes to
/// every copy of the manifest.
pub const MAX_PARITY_RATIO: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub struct BlockConfig {
    pub parameters: DeliveryParameters,
    /// A block is sealed when it has this many data chunks.
    pub chunk_count: u32,
    /// The parity chunks of a full block in an experiment of the lab, in place of what teams need.
    pub fixed_parity_count: Option<u32>,
}

impl Default for BlockConfig {
    fn default() -> Self {
        Self {
            parameters: DeliveryParameters::default(),
            chunk_count: 48,
            fixed_parity_count: None,
        }
    }
}

impl BlockConfig {
    /// Returns the parity chunks that a manifest lists. Each team sends a prefix of them. A small
    /// block has two, of which one can probe an unproven relay.
    pub fn count_listed_parity_chunks(&self, data_count: usize) -> usize {
        let count = (data_count as f64 * MAX_PARITY_RATIO).ceil() as usize;
        count.max(self.count_fixed_parity_chunks(data_count).unwrap_or(2))
    }

    pub fn count_fixed_parity_chunks(&self, data_count: usize) -> Option<usize> {
        Some((data_count * self.fixed_parity_count? as usize).div_ceil(self.chunk_count as usize))
    }
}
