//! Counts a shard's *followers*: the members whose current pings name this process's generation, and do not
//! report it as silent.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Covers three retries of a lost ping.
const PING_MARGIN: Duration = millis(700);

/// Expiry times are rounded down to a multiple of this, which bounds the work of a count.
const RESOLUTION_MICROS: i64 = 100_000;

#[derive(Default)]
pub struct FollowerCounter {
    /// By expiry time.
    lease_counts: BTreeMap<Time, usize>,
}

/// Makes one member count until it expires, or is passed to [`FollowerCounter::release_lease`].
pub struct FollowerLease {
    expires_at: Time,
}

impl FollowerLease {
    pub fn is_valid(&self, now: Time) -> bool {
        now < self.expires_at
    }
}

impl FollowerCounter {
    pub fn acquire_lease(&mut self, now: Time, ping_interval: Duration) -> FollowerLease {
        let micros = (now + ping_interval + PING_MARGIN).as_micros();
        let expires_at = Time::from_micros(micros - micros.rem_euclid(RESOLUTION_MICROS));
        *self.lease_counts.entry(expires_at).or_default() += 1;
        FollowerLease { expires_at }
    }

    pub fn release_lease(&mut self, lease: Option<FollowerLease>) {
        if let Some(count) = lease.and_then(|lease| self.lease_counts.get_mut(&lease.expires_at)) {
            *count = count.saturating_sub(1);
        }
    }

    pub fn expire_leases(&mut self, now: Time) {
        self.lease_counts.retain(|expires_at, _| *expires_at > now);
    }

    pub fn count_followers(&self) -> usize {
        self.lease_counts.values().sum()
    }
}
