//! The addresses behind the link's names, and the address family in which tabs use each name.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use proofcast_proto::Time;
use tokio::task::JoinSet;

use crate::network::names::{LookupIntervals, NameWatcher};
use crate::network::{Network, canonicalize_address};

const LOOKUP_INTERVALS: LookupIntervals = LookupIntervals {
    min: Duration::from_secs(1),
    max: Some(Duration::from_secs(10)),
};

/// A name's IPv6 addresses are offered once no connection over IPv4 has opened for this long.
const IPV4_TIMEOUT: Duration = Duration::from_millis(500);

pub struct SplitterNames {
    names: Vec<NameWatcher>,
    /// For each address, the start of the first connection attempt since one last succeeded.
    attempt_times: Mutex<HashMap<SocketAddr, Time>>,
}

impl SplitterNames {
    /// Adds the lookups of `host_ports` to `tasks`.
    pub fn new(network: impl Network, host_ports: &[String], tasks: &mut JoinSet<()>) -> Self {
        let watch_name = |name: &String| {
            let addresses = Vec::from_iter(name.parse().map(canonicalize_address));
            NameWatcher::spawn(network.clone(), name, addresses, LOOKUP_INTERVALS, tasks)
        };
        let names = Self {
            names: host_ports.iter().map(watch_name).collect(),
            attempt_times: Mutex::default(),
        };
        names.request_lookups();
        names
    }

    pub fn request_lookups(&self) {
        self.names.iter().for_each(NameWatcher::request_lookup);
    }

    /// Returns the only addresses that a browser may reach.
    pub fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        (self.names.iter()).flat_map(|name| name.clone().read_addresses())
    }

    /// Returns the addresses at which a tab should join. Tabs stay with IPv4 while it works, because a
    /// splitter selects neighbors within one family, and may trust only the gateway's IPv4 address.
    pub fn list_join_addresses(&self, now: Time) -> Vec<SocketAddr> {
        let attempt_times = self.lock_attempt_times();
        let is_working_ipv4 = |address: &SocketAddr| {
            address.is_ipv4()
                && (attempt_times.get(address)).is_none_or(|time| now - *time < IPV4_TIMEOUT)
        };
        Vec::from_iter(self.names.iter().flat_map(|name| {
            let mut addresses = name.clone().read_addresses();
            addresses.sort_by_key(SocketAddr::is_ipv6);
            if addresses.iter().any(is_working_ipv4) {
                addresses.retain(SocketAddr::is_ipv4);
            }
            addresses
        }))
    }

    pub fn record_attempt(&self, now: Time, address: SocketAddr) {
        self.lock_attempt_times().entry(address).or_insert(now);
    }

    pub fn record_success(&self, address: SocketAddr) {
        self.lock_attempt_times().remove(&address);
    }

    fn lock_attempt_times(&self) -> MutexGuard<'_, HashMap<SocketAddr, Time>> {
        (self.attempt_times.lock()).unwrap_or_else(PoisonError::into_inner)
    }
}
