//! Finds out whether full-size datagrams pass between the viewer and its splitter.

use std::time::Duration;

use proofcast_proto::{Time, millis};

/// The MTU counts as small after this many unanswered probes, which outlast a burst of loss.
const MTU_PROBE_COUNT: u32 = 4;

/// The interval between probes once the MTU counts as small.
const MTU_REPROBE_INTERVAL: Duration = millis(15_000);

pub(super) struct MtuProbe {
    is_small: Option<bool>,
    unanswered_count: u32,
    /// `None` once a full-size pong has arrived.
    next_probe_at: Option<Time>,
}

impl MtuProbe {
    pub fn new(now: Time) -> Self {
        Self {
            is_small: None,
            unanswered_count: 0,
            next_probe_at: Some(now),
        }
    }

    /// Returns `None` until it is known.
    pub fn is_small(&self) -> Option<bool> {
        self.is_small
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

    pub fn record_padded_pong(&mut self) {
        *self = Self {
            is_small: Some(false),
            unanswered_count: 0,
            next_probe_at: None,
        };
    }
}
