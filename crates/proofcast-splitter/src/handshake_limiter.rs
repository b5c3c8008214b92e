//! Keeps TLS handshakes, which bypass the egress scheduler, within a share of the splitter's uplink.

use std::collections::HashMap;
use std::net::IpAddr;

use proofcast_proto::Time;
use proofcast_proto::rate_limit::{FairBudget, Usage};

use crate::admission::get_address_prefix;

/// Leaves the turns their share. A team with 8 Mb/s can still fill within 4 s.
const UPLINK_SHARE: f64 = 0.25;

/// The bytes that a splitter sends for one connection: the handshakes and its answer to the join.
const CONNECTION_SIZE: f64 = 2_000.0;

const BURST_SECONDS: f64 = 1.0;

/// Bounds the memory. With more prefixes, their usage is forgotten.
const MAX_PREFIX_COUNT: usize = 65_536;

/// A driver asks it for each accepted connection, and closes a refused one before the TLS handshake.
pub struct HandshakeLimiter {
    budget: FairBudget,
    usage: HashMap<IpAddr, Usage>,
}

impl HandshakeLimiter {
    pub fn new(uplink_kbps: u32) -> Self {
        let rate = f64::from(uplink_kbps) * 125.0 * UPLINK_SHARE / CONNECTION_SIZE;
        Self {
            budget: FairBudget::new(rate, rate * BURST_SECONDS),
            usage: HashMap::new(),
        }
    }

    /// Returns whether `address` gets a handshake. The prefixes that connect most are refused first.
    pub fn try_accept(&mut self, now: Time, address: IpAddr) -> bool {
        if self.usage.len() >= MAX_PREFIX_COUNT {
            self.usage.clear();
        }
        self.budget.try_take(
            now,
            self.usage.entry(get_address_prefix(address)).or_default(),
        )
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn flood_stays_within_the_share_and_other_prefixes_are_accepted() {
        let (mut limiter, mut accepted_count) = (HandshakeLimiter::new(25_000), 0);
        for time_ms in 0..10_000 {
            let now = Time::ZERO + millis(time_ms);
            accepted_count += (0..5)
                .filter(|index| limiter.try_accept(now, [192, 0, 2, *index].into()))
                .count();
            if time_ms % 50 == 0 {
                assert!(limiter.try_accept(now, [198, 18, (time_ms / 50) as u8, 1].into()));
            }
        }
        assert!((3_500..4_300).contains(&accepted_count), "{accepted_count}");
    }
}
