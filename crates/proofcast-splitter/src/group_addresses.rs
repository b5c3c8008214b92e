//! The current addresses at which viewers reach the processes of a group.

use std::collections::BTreeSet;
use std::net::SocketAddr;

pub struct GroupAddresses {
    /// By server index. The list of a process whose name has never resolved is empty.
    servers: Vec<Vec<SocketAddr>>,
    /// The processes whose addresses are those that they have reported themselves.
    reported_indices: BTreeSet<usize>,
    own_index: usize,
    version: AddressVersion,
}

/// Counts the changes of a set of addresses within one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddressVersion(u32);

impl AddressVersion {
    pub fn record_change(&mut self) {
        self.0 = self.0.wrapping_add(1);
    }
}

impl GroupAddresses {
    /// `servers[own_index]` must not be empty.
    pub fn new(servers: Vec<Vec<SocketAddr>>, own_index: usize) -> Self {
        Self {
            servers,
            own_index,
            reported_indices: BTreeSet::new(),
            version: AddressVersion::default(),
        }
    }

    pub fn version(&self) -> AddressVersion {
        self.version
    }

    /// Takes the `addresses` that a process has for itself, unless its name has resolved here.
    pub fn handle_reported_addresses(&mut self, server_index: usize, addresses: Vec<SocketAddr>) {
        if self.reported_indices.contains(&server_index)
            || self.servers.get(server_index).is_some_and(Vec::is_empty)
        {
            self.replace_addresses(server_index, addresses);
            self.reported_indices.insert(server_index);
        }
    }

    /// Ignores an empty list, so a process keeps its last known addresses.
    pub fn replace_addresses(&mut self, server_index: usize, addresses: Vec<SocketAddr>) {
        if !addresses.is_empty() {
            self.reported_indices.remove(&server_index);
        }
        if let Some(known_addresses) = self.servers.get_mut(server_index)
            && !addresses.is_empty()
            && addresses != *known_addresses
        {
            *known_addresses = addresses;
            self.version.record_change();
        }
    }

    pub fn own_addresses(&self) -> &[SocketAddr] {
        &self.servers[self.own_index]
    }

    pub fn select_address(
        &self,
        server_index: usize,
        viewer_address: Option<SocketAddr>,
    ) -> Option<SocketAddr> {
        select_address(self.servers.get(server_index)?, viewer_address)
    }

    pub fn select_own_address(&self, viewer_address: Option<SocketAddr>) -> SocketAddr {
        self.select_address(self.own_index, viewer_address)
            .expect("a valid config has an own address, and no update empties a list")
    }

    /// Returns one address of each other process, for a viewer at `viewer_address`.
    pub fn list_standbys(&self, viewer_address: SocketAddr) -> Vec<SocketAddr> {
        self.list_other_indices()
            .filter_map(|index| self.select_address(index, Some(viewer_address)))
            .collect()
    }

    /// Returns every address, those of this process first.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        std::iter::once(self.own_index)
            .chain(self.list_other_indices())
            .flat_map(|index| self.servers[index].iter().copied())
            .collect()
    }

    fn list_other_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.servers.len()).filter(|index| *index != self.own_index)
    }
}

/// Returns the first of a process's `addresses`, preferring the family of `viewer_address`.
pub fn select_address(
    addresses: &[SocketAddr],
    viewer_address: Option<SocketAddr>,
) -> Option<SocketAddr> {
    addresses.iter().copied().min_by_key(|address| {
        viewer_address.is_some_and(|viewer| viewer.is_ipv4() != address.is_ipv4())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_different_nonempty_list_is_a_change() {
        let [own, ipv4, ipv6] = ["192.0.2.1:7", "192.0.2.2:7", "[2001:db8::2]:7"]
            .map(|text| text.parse::<SocketAddr>().unwrap());
        let mut group = GroupAddresses::new(vec![vec![], vec![own]], 1);
        assert_eq!(group.list_standbys(own), []);

        group.replace_addresses(0, vec![ipv6, ipv4]);
        let version = group.version();
        assert_ne!(version, AddressVersion::default());
        group.replace_addresses(0, vec![ipv6, ipv4]);
        group.replace_addresses(1, vec![]);
        group.replace_addresses(2, vec![ipv4]);
        assert_eq!(group.version(), version);
        assert_eq!(group.list_standbys(own), [ipv4]);
        assert_eq!(group.list_standbys(ipv6), [ipv6]);
        assert_eq!(group.list_addresses(), [own, ipv6, ipv4]);
    }
}
