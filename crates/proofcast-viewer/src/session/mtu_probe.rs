//! Finds out whether full-size datagrams pass between the viewer and its splitter.

use std::time::Duration;

use proofcast_proto::{CHUNK_SIZE, Time, millis};

/// The MTU counts as small after this many unanswered probes, which outlast a burst of loss.
const MTU_PROBE_COUNT: u32 = 4;

/// The interval between probes once the MTU counts as small.
const MTU_REPROBE_INTERVAL: Duration = millis(15_000);

/// After this many manifests without a full chunk, the MTU may have fallen.
const MISSED_BLOCK_COUNT: u32 = 3;

/// The manifests of a backlog arrive together and ahead of their chunks, so those within this time count once.
const MIN_BLOCK_INTERVAL: Duration = millis(100);

/// The manifests between two probes while that lasts, as it does for a viewer that a cache feeds.
const BLOCKS_PER_PROBE: u32 = 32;

pub(super) struct MtuProbe {
    /// Since the last full chunk of any sender.
    block_count: u32,
    block_counted_at: Time,
    is_small: Option<bool>,
    unanswered_count: u32,
    /// `None` once a full-size pong has arrived.
    next_probe_at: Option<Time>,
}

impl MtuProbe {
    pub fn new(now: Time) -> Self {
        Self {
            block_count: 0,
            block_counted_at: Time::MIN,
            is_small: None,
            unanswered_count: 0,
            next_probe_at: Some(now),
        }
    }

    /// Returns `None` until it is known.
    pub fn is_small(&self) -> Option<bool> {
        self.is_small
    }

    /// The first probe tests only the uplink, since padded pongs were a quarter of the bytes of a join. If only the
    /// downlink has a small MTU, the missing chunks cause another.
    pub fn needs_padded_reply(&self) -> bool {
        self.is_small.is_some()
    }

    pub fn next_probe_at(&self) -> Option<Time> {
        self.next_probe_at
    }

    pub fn is_probe_due(&self, now: Time) -> bool {
        self.next_probe_at.is_some_and(|time| now >= time)
    }

    pub fn schedule_probe(&mut self, time: Time) {
        self.next_probe_at = Some(time);
    }

    /// Returns whether so many probes are unanswered that the MTU counts as small.
    pub fn record_probe(&mut self, now: Time, retry_interval: Duration) -> bool {
        self.unanswered_count += 1;
        let has_failed = self.unanswered_count > MTU_PROBE_COUNT;
        if has_failed {
            self.is_small = Some(true);
            self.schedule_probe(now + MTU_REPROBE_INTERVAL);
        } else {
            self.schedule_probe(now + retry_interval);
        }
        has_failed
    }

    /// Manifests and pongs pass a path that has begun to drop chunks, so nothing else would notice.
    pub fn record_block(&mut self, now: Time, size: usize) {
        if size >= CHUNK_SIZE && now - self.block_counted_at >= MIN_BLOCK_INTERVAL {
            self.block_counted_at = now;
            self.block_count = (self.block_count + 1) % BLOCKS_PER_PROBE;
            if self.block_count == MISSED_BLOCK_COUNT {
                self.next_probe_at.get_or_insert(now);
            }
        }
    }

    pub fn record_content(&mut self, size: usize) {
        if size >= CHUNK_SIZE {
            self.block_count = 0;
        }
    }

    pub fn record_padded_pong(&mut self) {
        *self = Self {
            is_small: Some(false),
            unanswered_count: 0,
            next_probe_at: None,
            ..*self
        };
    }
}
