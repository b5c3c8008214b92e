//! How much media this process has sealed, for the status.

use proofcast_proto::Time;

use crate::status::SplitterCounters;
use proofcast_cluster::RateMeter;

#[derive(Default)]
pub struct SealStatistics {
    stream_meter: RateMeter,
    dropped_byte_count: u64,
    sealed_block_count: u64,
}

impl SealStatistics {
    pub fn stream_meter(&self) -> &RateMeter {
        &self.stream_meter
    }

    /// Returns `counters` with those of the media filled in.
    pub fn add_counters(&self, counters: SplitterCounters) -> SplitterCounters {
        SplitterCounters {
            dropped_feed_byte_count: self.dropped_byte_count,
            sealed_block_count: self.sealed_block_count,
            ..counters
        }
    }

    /// Counts feed bytes that the next block skips. Those before a broadcast's first block are no
    /// part of its stream.
    pub fn record_skip(&mut self, byte_count: u64, has_predecessor: bool) {
        if has_predecessor || self.sealed_block_count > 0 {
            self.dropped_byte_count += byte_count;
        }
    }

    pub fn record_block(&mut self, now: Time, byte_count: usize) {
        self.sealed_block_count += 1;
        self.stream_meter.record_bytes(now, byte_count);
    }
}
