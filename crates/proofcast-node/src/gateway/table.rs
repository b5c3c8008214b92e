//! Divides a gateway's sockets and handshakes among the address prefixes.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use proofcast_proto::Time;
use proofcast_splitter::{PrefixBudget, get_address_prefix};

/// Each browser takes a UDP port, of which Linux offers about 28,000.
const MAX_BROWSER_COUNT: usize = 20_000;

/// They take one core of a splitter.
const HANDSHAKES_PER_SECOND: f64 = 1_500.0;

pub struct BrowserTable(Mutex<Counts>);

struct Counts {
    total: usize,
    by_prefix: HashMap<IpAddr, usize>,
    handshakes: PrefixBudget,
}

impl BrowserTable {
    /// Returns whether there is room. A prefix may hold as many sockets as are still free, so one that
    /// floods leaves half of them to the others.
    pub fn try_insert(&self, address: IpAddr) -> bool {
        let (mut counts, prefix) = (self.lock_counts(), get_address_prefix(address));
        let has_room =
            counts.by_prefix.get(&prefix).unwrap_or(&0) + counts.total < MAX_BROWSER_COUNT;
        if has_room {
            counts.total += 1;
            *counts.by_prefix.entry(prefix).or_default() += 1;
        }
        has_room
    }

    pub fn remove_browser(&self, address: IpAddr) {
        let (mut counts, prefix) = (self.lock_counts(), get_address_prefix(address));
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_prefix.remove(&prefix) {
            counts.by_prefix.insert(prefix, count - 1);
        }
    }

    pub fn try_handshake(&self, now: Time, address: IpAddr) -> bool {
        self.lock_counts()
            .handshakes
            .take_token(now, address)
            .is_ok()
    }

    fn lock_counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for BrowserTable {
    fn default() -> Self {
        Self(Mutex::new(Counts {
            total: 0,
            by_prefix: HashMap::new(),
            handshakes: PrefixBudget::new(HANDSHAKES_PER_SECOND, HANDSHAKES_PER_SECOND),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_prefix_cannot_fill_the_gateway() {
        let (table, flooder) = (BrowserTable::default(), IpAddr::from([192, 0, 2, 1]));
        let count = (0..MAX_BROWSER_COUNT)
            .filter(|_| table.try_insert(flooder))
            .count();
        assert_eq!(count, MAX_BROWSER_COUNT / 2);
        table.remove_browser(flooder);
        assert!(table.try_insert(flooder));
        assert!(table.try_insert([198, 51, 100, 1].into()));
    }
}
