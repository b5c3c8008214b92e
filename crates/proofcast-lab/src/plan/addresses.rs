//! Emulated public addresses. They exist only inside the link model.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use super::{Node, PeerPlan};
use crate::scenario::{MAX_REGION_COUNT, Scenario};

const HOST_PORT: u16 = 7000;
const FIRST_PEER_PORT: u16 = 1024;
const PEER_PORT_COUNT: u16 = u16::MAX - FIRST_PEER_PORT;

/// The public ports of one node. Peers that share an IP address have disjoint ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressRange {
    pub ip: Ipv4Addr,
    pub first_port: u16,
    pub port_count: u16,
}

#[derive(Debug)]
pub(super) struct AddressMap {
    peer_ranges: Vec<AddressRange>,
    /// The peers behind each public IP address, in port order.
    sites: Vec<Vec<usize>>,
    /// The count of /24 prefixes that one region has, or that all peers have without regions.
    prefix_count: usize,
}

/// Returns the network of the peers of the region at `index`, in CIDR notation.
pub(super) fn get_region_network(index: usize) -> String {
    let prefix_length = 8 + MAX_REGION_COUNT.ilog2();
    format!("10.{}.0.0/{prefix_length}", index * 256 / MAX_REGION_COUNT)
}

impl AddressRange {
    /// Returns the address at `index`, which wraps around.
    pub fn get_address(&self, index: u32) -> SocketAddr {
        (
            self.ip,
            self.first_port + (index % u32::from(self.port_count)) as u16,
        )
            .into()
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        address.ip() == self.ip && address.port().wrapping_sub(self.first_port) < self.port_count
    }

    pub(super) fn for_host(host_index: usize) -> Self {
        Self {
            ip: Ipv4Addr::new(192, 0, 2, 1 + host_index as u8),
            first_port: HOST_PORT,
            port_count: 1,
        }
    }
}

impl AddressMap {
    pub fn new(scenario: &Scenario, peers: &[PeerPlan]) -> Self {
        let classes = &scenario.link_classes;
        let prefix_count = match scenario.regions.is_empty() {
            true => 1 << 16,
            false => (1 << 16) / MAX_REGION_COUNT,
        };
        let mut sites: Vec<Vec<usize>> = Vec::new();
        let mut open_sites: Vec<Option<usize>> = vec![None; classes.len()];
        let mut peer_ranges = Vec::new();
        for (peer_index, peer) in peers.iter().enumerate() {
            let capacity = classes[peer.link_class].peers_per_address;
            let open_site =
                open_sites[peer.link_class].filter(|index| sites[*index].len() < capacity);
            let site_index = open_site.unwrap_or_else(|| {
                sites.push(Vec::new());
                sites.len() - 1
            });
            open_sites[peer.link_class] = Some(site_index);
            // The low bits select the /24, because the splitter limits joins per prefix.
            let region = classes[peer.link_class].region.as_ref();
            let region_index = region
                .and_then(|name| scenario.find_region(name))
                .unwrap_or(0);
            let prefix = region_index * prefix_count + site_index % prefix_count;
            let [middle, low] = (prefix as u16).to_be_bytes();
            let high = (site_index / prefix_count) as u8;
            let port_count = PEER_PORT_COUNT / capacity as u16;
            peer_ranges.push(AddressRange {
                ip: Ipv4Addr::new(10, middle, low, 1 + high),
                first_port: FIRST_PEER_PORT + port_count * sites[site_index].len() as u16,
                port_count,
            });
            sites[site_index].push(peer_index);
        }
        Self {
            peer_ranges,
            sites,
            prefix_count,
        }
    }

    pub fn get_range(&self, node: Node) -> AddressRange {
        match node {
            Node::Host(index) => AddressRange::for_host(index),
            Node::Peer(index) => self.peer_ranges[index],
        }
    }

    pub fn find_node(&self, address: SocketAddr, host_count: usize) -> Option<Node> {
        let IpAddr::V4(ip) = address.ip() else {
            return None;
        };
        let owns_address = |node: &Node| self.get_range(*node).contains(address);
        match ip.octets() {
            [10, middle, low, high] => {
                let prefix = usize::from(u16::from_be_bytes([middle, low]));
                let site_index = usize::from(high.checked_sub(1)?) * self.prefix_count
                    + prefix % self.prefix_count;
                self.sites
                    .get(site_index)?
                    .iter()
                    .copied()
                    .map(Node::Peer)
                    .find(owns_address)
            }
            _ => (0..host_count).map(Node::Host).find(owns_address),
        }
    }
}
