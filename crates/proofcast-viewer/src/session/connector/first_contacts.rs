//! Selects the addresses of a long link that a newcomer contacts first, so that no node gets the whole audience.
//!
//! The first half of a link lists edges that are usually active, and adjacent entries are in different regions.

use std::net::SocketAddr;

use proofcast_proto::PeerId;

/// A newcomer probes this many addresses at once, so the first reply comes from a near node that is running.
/// With a shorter first half, the link keeps its order and only its first address is probed.
const FIRST_CONTACT_COUNT: usize = 3;

#[derive(Default)]
pub struct FirstContacts {
    offset: usize,
}

impl FirstContacts {
    pub fn new(peer_id: PeerId) -> Self {
        // Bytes 0 and 1 select the group.
        let offset = u16::from_be_bytes([peer_id.0[4], peer_id.0[5]]).into();
        Self { offset }
    }

    /// Returns `link_addresses` with their first half rotated.
    pub fn list_addresses(&self, link_addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let (indices, mut addresses) = (
            list_contact_indices(link_addresses),
            link_addresses.to_vec(),
        );
        for (position, index) in indices.iter().enumerate() {
            addresses[*index] = link_addresses[indices[(position + self.offset) % indices.len()]];
        }
        addresses
    }

    /// Returns the addresses that are probed together with the first of [`Self::list_addresses`].
    pub fn list_parallel_probes(&self, link_addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let addresses = self.list_addresses(link_addresses);
        let indices = list_contact_indices(&addresses).into_iter();
        Vec::from_iter((indices.take(FIRST_CONTACT_COUNT).skip(1)).map(|index| addresses[index]))
    }
}

/// Only the family of the first address counts, because a viewer's neighbors share the family of its join.
fn list_contact_indices(addresses: &[SocketAddr]) -> Vec<usize> {
    let is_same_family = |index: &usize| addresses[*index].is_ipv6() == addresses[0].is_ipv6();
    let mut indices = Vec::from_iter((0..addresses.len()).filter(is_same_family));
    let count = indices.len() / 2;
    indices.truncate(count * usize::from(count >= FIRST_CONTACT_COUNT));
    indices
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proofcast_proto::PublicKey;

    use super::*;

    fn create_peer_id(number: u16) -> PeerId {
        PublicKey(number.to_be_bytes().repeat(16).try_into().unwrap())
    }

    fn create_link(name_count: u16) -> Vec<SocketAddr> {
        let resolve_name = |port| [([1; 16], port).into(), ([192, 0, 2, 1], port).into()];
        (0..name_count).flat_map(resolve_name).collect()
    }

    #[test]
    fn first_contacts_spread_evenly_over_the_first_half_within_one_family() {
        let link = create_link(64);
        let mut contact_counts = BTreeMap::<SocketAddr, usize>::new();
        for number in 0..320 {
            let contacts = FirstContacts::new(create_peer_id(number));
            let mut addresses = contacts.list_addresses(&link);
            for address in [vec![addresses[0]], contacts.list_parallel_probes(&link)].concat() {
                *contact_counts.entry(address).or_default() += 1;
            }
            addresses.sort_by_key(|address| (address.port(), address.is_ipv4()));
            assert_eq!(addresses, link);
        }
        let expected = link[..64].iter().step_by(2).map(|address| (*address, 30));
        assert_eq!(contact_counts, expected.collect());
    }

    #[test]
    fn short_link_keeps_its_order() {
        for link in (0..6).map(create_link) {
            let contacts = FirstContacts::new(create_peer_id(1));
            assert_eq!(contacts.list_addresses(&link), link);
            assert_eq!(contacts.list_parallel_probes(&link), []);
        }
    }
}
