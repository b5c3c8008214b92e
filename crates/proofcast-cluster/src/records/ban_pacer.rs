//! Bounds the messages for each ban. While bans are rare, each goes to every linked node at once. Beyond that
//! rate it takes one path, and the others get it only if it is still unconfirmed after a delay.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{PeerId, Time};

use super::link::HEARTBEAT_INTERVAL;

/// The bans that go to every linked node at once.
const EAGER_BANS_PER_SECOND: f64 = 2.0;

/// Of those, and of the flushes of the log. It covers the forgers of a team that start together.
const BURST: f64 = 20.0;

/// Usually exceeds the time to a confirmation, and is well below the time to an unconfirmed expulsion.
const DEFERRAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

pub struct BanPacer {
    eager_budget: TokenBucket,
    flush_budget: TokenBucket,
    /// The log's length at the last flush.
    flushed_count: usize,
    /// Oldest first.
    deferred_bans: VecDeque<(Time, PeerId)>,
}

impl BanPacer {
    /// Returns whether to send the new ban of `peer_id` on every link now. Otherwise it is deferred.
    pub fn record_ban(&mut self, now: Time, peer_id: PeerId) -> bool {
        let is_eager = self.eager_budget.try_take(now, 1.0);
        (self.deferred_bans).extend((!is_eager).then_some((now, peer_id)));
        is_eager
    }

    /// Returns the deferred bans that are due, at most once a heartbeat interval.
    pub fn take_deferred_bans(&mut self, now: Time) -> Vec<PeerId> {
        let count_older =
            |age| (self.deferred_bans).partition_point(|(time, _)| now - *time >= age);
        let count = match count_older(DEFERRAL) {
            0 => 0,
            _ => count_older(DEFERRAL - HEARTBEAT_INTERVAL),
        };
        Vec::from_iter(
            self.deferred_bans
                .drain(..count)
                .map(|(_, peer_id)| peer_id),
        )
    }

    /// Returns whether to send the new entries of a log of `entry_count` to all edges now.
    pub fn poll_flush(&mut self, now: Time, entry_count: usize) -> bool {
        let is_due = entry_count != self.flushed_count && self.flush_budget.try_take(now, 1.0);
        if is_due {
            self.flushed_count = entry_count;
        }
        is_due
    }

    pub fn flushed_count(&self) -> usize {
        self.flushed_count
    }
}

impl Default for BanPacer {
    fn default() -> Self {
        Self {
            eager_budget: TokenBucket::new(EAGER_BANS_PER_SECOND, BURST),
            flush_budget: TokenBucket::new(1.0 / HEARTBEAT_INTERVAL.as_secs_f64(), BURST),
            flushed_count: 0,
            deferred_bans: VecDeque::new(),
        }
    }
}
