//! Selects the source address of datagrams from a wildcard socket.
//!
//! The kernel would take it from the route, but a NAT admits only the address that was dialled.
//! See journal/source-addresses.md.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use proofcast_proto::Time;
use proofcast_proto::wire::Origin;

/// Outlasts two keepalives. A silent member's path is removed after one to two times this.
const PATH_TIMEOUT: Duration = Duration::from_secs(32);

/// The local addresses that the members have dialled.
///
/// Each authenticated member owns one path, so spoofed sources do not grow the table. A member
/// that spoofs another's address adds its path beside the victim's, and cannot replace that.
#[derive(Default)]
pub struct SourceAddresses {
    /// By slot or session, with the time of the last keepalive.
    member_paths: HashMap<u64, (Path, Time)>,
    /// For each remote address, the local addresses of its paths and their member counts.
    sources: HashMap<SocketAddr, Vec<(IpAddr, usize)>>,
    /// Where a splitter's datagrams last arrived, for IPv4 and IPv6.
    own_addresses: [Option<IpAddr>; 2],
    next_expiry_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Path {
    pub remote_address: SocketAddr,
    pub local_ip: IpAddr,
}

impl SourceAddresses {
    /// Notes that an authenticated keepalive of `origin` arrived on `path`.
    pub fn record_path(&mut self, now: Time, origin: Origin, path: Path) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + PATH_TIMEOUT;
            self.remove_paths(|heard_at| now - heard_at > PATH_TIMEOUT);
        }
        let member = match origin {
            Origin::Peer(slot) => slot.0.into(),
            Origin::Viewer(_, session) => session.0,
            Origin::Splitter => return self.record_own_address(path.local_ip),
        };
        match self.member_paths.insert(member, (path, now)) {
            Some((previous, _)) if previous == path => return,
            Some((previous, _)) => self.remove_source(previous),
            None => {}
        }
        let sources = self.sources.entry(path.remote_address).or_default();
        match sources.iter_mut().find(|(ip, _)| *ip == path.local_ip) {
            Some((_, member_count)) => *member_count += 1,
            None => sources.push((path.local_ip, 1)),
        }
    }

    /// Returns the source of each copy to send to `destination`. `None` leaves it to the route.
    pub fn list_sources(&self, destination: SocketAddr) -> impl Iterator<Item = Option<IpAddr>> {
        let sources = self.sources.get(&destination);
        let dialled = sources.into_iter().flatten().map(|(ip, _)| Some(*ip));
        dialled.chain(sources.is_none().then_some(None))
    }

    /// A viewer sends to its splitter by the route, so a new address means a new network.
    fn record_own_address(&mut self, local_ip: IpAddr) {
        let previous = self.own_addresses[usize::from(local_ip.is_ipv6())].replace(local_ip);
        if previous.is_some_and(|previous| previous != local_ip) {
            self.remove_paths(|_| true);
        }
    }

    fn remove_paths(&mut self, is_expired: impl Fn(Time) -> bool) {
        let expired = self
            .member_paths
            .extract_if(|_, (_, heard_at)| is_expired(*heard_at));
        for (_, (path, _)) in expired.collect::<Vec<_>>() {
            self.remove_source(path);
        }
    }

    fn remove_source(&mut self, path: Path) {
        let sources = self.sources.entry(path.remote_address).or_default();
        sources.retain_mut(|(ip, member_count)| {
            *member_count -= usize::from(*ip == path.local_ip);
            *member_count > 0
        });
        if sources.is_empty() {
            self.sources.remove(&path.remote_address);
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::Slot;

    use super::*;

    const VICTIM: Origin = Origin::Peer(Slot(1));
    const SPOOFER: Origin = Origin::Peer(Slot(2));

    fn create_path(remote_port: u16, local_host: u8) -> Path {
        Path {
            remote_address: ([198, 51, 100, 1], remote_port).into(),
            local_ip: [192, 0, 2, local_host].into(),
        }
    }

    fn list_sources(table: &SourceAddresses, path: Path) -> Vec<Option<IpAddr>> {
        table.list_sources(path.remote_address).collect()
    }

    #[test]
    fn spoofed_sources_neither_replace_a_path_nor_grow_the_table() {
        let (mut table, path) = (SourceAddresses::default(), create_path(1, 1));
        table.record_path(Time::ZERO, SPOOFER, create_path(1, 2));
        table.record_path(Time::ZERO, VICTIM, path);
        for (port, host) in (1..100).flat_map(|port| [(port, 1), (port, 3)]) {
            table.record_path(Time::ZERO, SPOOFER, create_path(port, host));
            assert!(list_sources(&table, path).contains(&Some(path.local_ip)));
        }
        assert_eq!(list_sources(&table, path), [Some(path.local_ip)]);
        assert_eq!((table.member_paths.len(), table.sources.len()), (2, 2));
    }

    #[test]
    fn silence_or_a_new_network_returns_the_choice_to_the_route() {
        let path = create_path(1, 1);
        for (delay, local_host, expected) in [
            (PATH_TIMEOUT, 1, Some(path.local_ip)),
            (PATH_TIMEOUT * 2, 1, None),
            (Duration::ZERO, 2, None),
        ] {
            let mut table = SourceAddresses::default();
            table.record_path(Time::ZERO, Origin::Splitter, create_path(7, 1));
            table.record_path(Time::ZERO, VICTIM, path);
            table.record_path(
                Time::ZERO + delay,
                Origin::Splitter,
                create_path(7, local_host),
            );
            assert_eq!(list_sources(&table, path), [expected]);
        }
    }
}
