//! A rate that the address prefixes share fairly.

use std::collections::HashMap;
use std::net::IpAddr;

use proofcast_proto::Time;
use proofcast_proto::rate_limit::{FairBudget, Usage};

use super::get_address_prefix;

/// Bounds the memory. With more prefixes, their usage is forgotten.
const MAX_PREFIX_COUNT: usize = 65_536;

/// A token bucket that refuses first the prefixes that have asked most.
pub struct PrefixBudget {
    budget: FairBudget,
    usage: HashMap<IpAddr, Usage>,
}

impl PrefixBudget {
    pub fn new(rate_per_second: f64, capacity: f64) -> Self {
        Self {
            budget: FairBudget::new(rate_per_second, capacity),
            usage: HashMap::new(),
        }
    }

    pub fn set_rate(&mut self, now: Time, rate_per_second: f64, capacity: f64) {
        self.budget.set_rate(now, rate_per_second, capacity);
    }

    /// Takes one token for `address`. The error is its prefix's count of attempts in the last few seconds.
    pub fn take_token(&mut self, now: Time, address: IpAddr) -> Result<(), f64> {
        if self.usage.len() >= MAX_PREFIX_COUNT {
            self.usage.clear();
        }
        let usage = self.usage.entry(get_address_prefix(address)).or_default();
        match self.budget.try_take(now, usage) {
            true => Ok(()),
            false => Err(usage.amount()),
        }
    }
}
