//! Looks up the stream link's names again while the viewer searches for a splitter.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::JoinSet;

use crate::network::SystemNetwork;
use crate::network::names::{LookupIntervals, NameWatcher};

/// A viewer that has a splitter learns the addresses from it, and causes no lookups.
const LOOKUP_INTERVALS: LookupIntervals = LookupIntervals {
    min: Duration::from_secs(1),
    max: None,
};

pub struct LinkResolver {
    /// Moved into `watchers` by the first request, because spawning a task needs a runtime.
    host_ports: Vec<String>,
    initial_addresses: Vec<SocketAddr>,
    watchers: Vec<NameWatcher>,
    tasks: JoinSet<()>,
}

impl LinkResolver {
    pub fn new(host_ports: Vec<String>, initial_addresses: Vec<SocketAddr>) -> Self {
        Self {
            host_ports,
            initial_addresses,
            watchers: Vec::new(),
            tasks: JoinSet::new(),
        }
    }

    /// Requests lookups, and returns the link's addresses if earlier ones have changed them.
    pub fn poll_addresses(&mut self) -> Option<Vec<SocketAddr>> {
        let tasks = &mut self.tasks;
        self.watchers
            .extend(self.host_ports.drain(..).map(|host_port| {
                NameWatcher::spawn(SystemNetwork, &host_port, vec![], LOOKUP_INTERVALS, tasks)
            }));
        self.watchers.iter().for_each(NameWatcher::request_lookup);
        if !self.watchers.iter().any(NameWatcher::has_changed) {
            return None;
        }
        let mut lists = Vec::from_iter(self.watchers.iter_mut().map(NameWatcher::read_addresses));
        // A name that fails now may have resolved at start.
        if lists.iter().any(Vec::is_empty) {
            lists.push(self.initial_addresses.clone());
        }
        Some(lists.concat())
    }

    /// Waits until [`Self::poll_addresses`] would return addresses. It is cancel-safe.
    pub async fn wait_for_change(&self) {
        // A clone's read leaves the change for `poll_addresses`.
        let mut watchers = self.watchers.clone();
        let mut changes =
            FuturesUnordered::from_iter(watchers.iter_mut().map(NameWatcher::wait_for_change));
        if changes.next().await.is_none() {
            std::future::pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn lookup_ends_the_wait_until_its_addresses_are_polled() {
        let address = SocketAddr::from(([127, 0, 0, 1], 7000));
        let mut resolver = LinkResolver::new(vec![address.to_string()], Vec::new());
        assert_eq!(resolver.wait_for_change().now_or_never(), None);
        assert_eq!(resolver.poll_addresses(), None);
        resolver.wait_for_change().await;
        assert_eq!(resolver.poll_addresses(), Some(vec![address]));
        assert_eq!(resolver.wait_for_change().now_or_never(), None);
    }
}
