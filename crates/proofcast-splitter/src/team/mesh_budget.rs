//! What a team may spend on the roster entries of its mesh, in bytes and in packets.

use proofcast_proto::Time;
use proofcast_proto::rate_limit::TokenBucket;

use super::block_plan::{MAX_IDLE_BACKLOG, TeamLoad};

/// The mesh's part of the spare uplink, and that part while other traffic waits for the uplink.
const UPLINK_SHARE: f64 = 0.7;
const BUSY_UPLINK_SHARE: f64 = 0.05;

/// Its part of the spare packets. The joins that cause its entries take packets too.
const PACKET_SHARE: f64 = 0.5;

/// Stands for an unlimited packet rate, which a bucket cannot hold.
const MAX_PACKET_RATE: f64 = 1e6;

/// Each bucket holds this much of its rate, and at least two snapshots of a full team.
const BURST_SECONDS: f64 = 0.1;
const MIN_BURST_ENTRY_COUNT: f64 = 1_000.0;

/// A datagram's headers take as much as two entries, and it holds about 20.
const HEADER_ENTRY_COUNT: f64 = 2.0;
const ENTRIES_PER_PACKET: f64 = 20.0;

pub struct MeshBudget {
    entries: TokenBucket,
    packets: TokenBucket,
}

impl Default for MeshBudget {
    /// Nothing competes for the uplink before the first block.
    fn default() -> Self {
        Self {
            entries: TokenBucket::new(MIN_BURST_ENTRY_COUNT * 20.0, MIN_BURST_ENTRY_COUNT),
            packets: TokenBucket::new(MAX_PACKET_RATE, MAX_PACKET_RATE * BURST_SECONDS),
        }
    }
}

impl MeshBudget {
    /// `entry_size` is in bytes.
    pub fn set_load(&mut self, now: Time, load: TeamLoad, entry_size: f64) {
        let share = match load.backlog > MAX_IDLE_BACKLOG {
            true => BUSY_UPLINK_SHARE,
            false => UPLINK_SHARE,
        };
        let rate = load.compute_spare_kbps() * share * 125.0 / entry_size;
        (self.entries).set_rate(now, rate, (rate * BURST_SECONDS).max(MIN_BURST_ENTRY_COUNT));
        let rate = (load.spare_load.packets_per_second * PACKET_SHARE).min(MAX_PACKET_RATE);
        let capacity = (rate * BURST_SECONDS).max(MIN_BURST_ENTRY_COUNT / ENTRIES_PER_PACKET);
        self.packets.set_rate(now, rate, capacity);
    }

    /// Returns whether a message with `entry_count` entries may be sent, and if so charges it.
    pub fn try_take(&mut self, now: Time, entry_count: usize) -> bool {
        let entry_count = entry_count as f64;
        // A debt lets a long message pass as soon as a short one.
        let is_available = self.packets.try_take(now, 0.0)
            && self.entries.try_take(now, entry_count + HEADER_ENTRY_COUNT);
        if is_available {
            (self.packets).take_with_debt(now, (entry_count / ENTRIES_PER_PACKET).ceil());
        }
        is_available
    }

    /// Returns whether messages are probably waiting for it.
    pub fn is_in_demand(&mut self, now: Time) -> bool {
        [&mut self.entries, &mut self.packets]
            .into_iter()
            .any(|bucket| !bucket.try_take_above(now, 0.0, 0.5))
    }
}
