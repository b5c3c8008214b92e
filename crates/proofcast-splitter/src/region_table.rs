//! The region of each group, and of each viewer's address.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use proofcast_proto::RegionName;

/// The length of `::ffff:0:0/96`, which holds the IPv4-mapped addresses.
const MAPPED_PREFIX_LENGTH: u8 = 96;

/// Returns the region in which a GeoIP database locates an address.
pub type RegionLookup = Arc<dyn Fn(IpAddr) -> Option<RegionName> + Send + Sync>;

/// Groups and viewers that it does not list have the region `None`, which works as any other.
#[derive(Clone, Default)]
pub struct RegionTable {
    groups: BTreeMap<String, RegionName>,
    networks: HashMap<IpNet, RegionName>,
    /// Those of `networks`, except 0.
    prefix_lengths: BTreeSet<u8>,
    geoip_lookup: Option<RegionLookup>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("{entry} is in both [regions.{first}] and [regions.{second}]")]
pub struct RegionConflict {
    pub entry: String,
    pub first: RegionName,
    pub second: RegionName,
}

impl RegionTable {
    pub fn add_group(&mut self, name: &str, region: RegionName) -> Result<(), RegionConflict> {
        let previous = self.groups.insert(name.to_owned(), region);
        RegionConflict::check(|| format!("group {name:?}"), previous, region)
    }

    pub fn add_network(
        &mut self,
        network: IpNet,
        region: RegionName,
    ) -> Result<(), RegionConflict> {
        let network = canonicalize_network(network.trunc());
        (self.prefix_lengths).extend(Some(network.prefix_len()).filter(|length| *length > 0));
        let previous = self.networks.insert(network, region);
        RegionConflict::check(|| format!("network {network}"), previous, region)
    }

    pub fn set_geoip_lookup(&mut self, lookup: RegionLookup) {
        self.geoip_lookup = Some(lookup);
    }

    pub fn get_group_region(&self, name: &str) -> Option<RegionName> {
        self.groups.get(name).copied()
    }

    /// The longest prefix decides, then the GeoIP database, and last a network of prefix length 0.
    pub fn find_region(&self, address: IpAddr) -> Option<RegionName> {
        let address = address.to_canonical();
        let find_network = |length: &u8| {
            let network = IpNet::new(address, *length).ok()?.trunc();
            self.networks.get(&network).copied()
        };
        (self.prefix_lengths.iter().rev().find_map(find_network))
            .or_else(|| self.geoip_lookup.as_ref()?(address))
            .or_else(|| find_network(&0))
    }
}

impl RegionConflict {
    /// Fails if `previous` is another region than `second`.
    pub fn check(
        describe_entry: impl FnOnce() -> String,
        previous: Option<RegionName>,
        second: RegionName,
    ) -> Result<(), Self> {
        match previous {
            Some(first) if first != second => Err(Self {
                entry: describe_entry(),
                first,
                second,
            }),
            _ => Ok(()),
        }
    }
}

/// Converts a network of IPv4-mapped addresses to IPv4.
fn canonicalize_network(network: IpNet) -> IpNet {
    let address = network.addr().to_canonical();
    (network.prefix_len().checked_sub(MAPPED_PREFIX_LENGTH))
        .filter(|_| address.is_ipv4())
        .and_then(|length| IpNet::new(address, length).ok())
        .unwrap_or(network)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(networks: &[(&str, &str)]) -> Result<RegionTable, RegionConflict> {
        let mut table = RegionTable::default();
        for (network, region) in networks {
            table.add_network(network.parse().unwrap(), region.parse().unwrap())?;
        }
        Ok(table)
    }

    fn find_name(table: &RegionTable, address: &str) -> String {
        let region = table.find_region(address.parse().unwrap());
        region.map_or(String::new(), |region| region.to_string())
    }

    #[test]
    fn longest_prefix_decides_in_each_address_family() {
        let table = create_table(&[
            ("10.0.0.0/8", "west"),
            ("10.1.2.3/16", "east"),
            ("10.1.0.9/32", "west"),
            ("::ffff:192.0.2.0/120", "east"),
            ("2001:db8::/32", "west"),
            ("2001:db8:1::/48", "east"),
        ]);
        for (address, expected) in [
            ("10.2.0.1", "west"),
            ("10.1.255.255", "east"),
            ("10.1.0.9", "west"),
            ("::ffff:10.1.0.8", "east"),
            ("192.0.2.7", "east"),
            ("2001:db8:2::1", "west"),
            ("2001:db8:1:ffff::1", "east"),
            ("11.0.0.1", ""),
            ("a01::", ""),
        ] {
            assert_eq!(find_name(table.as_ref().unwrap(), address), expected);
        }
    }

    #[test]
    fn geoip_follows_the_networks_and_precedes_the_default_route() {
        let mut table = create_table(&[("0.0.0.0/0", "rest"), ("10.1.0.0/16", "east")]).unwrap();
        table.set_geoip_lookup(Arc::new(|address| {
            (address.to_string().starts_with("10.")).then(|| "west".parse().unwrap())
        }));
        assert_eq!(
            ["10.1.0.1", "::ffff:10.2.0.1", "11.0.0.1", "::1"]
                .map(|address| find_name(&table, address)),
            ["east", "west", "rest", ""]
        );
    }

    #[test]
    fn network_in_two_regions_is_refused_in_any_notation() {
        let error = create_table(&[("10.0.0.0/8", "west"), ("::ffff:10.0.0.1/104", "east")]).err();
        assert_eq!(
            error.unwrap().to_string(),
            "network 10.0.0.0/8 is in both [regions.west] and [regions.east]"
        );
    }
}
