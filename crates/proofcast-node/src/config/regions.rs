//! The `[regions.NAME]` tables.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::IpAddr;

use ipnet::IpNet;
use proofcast_proto::RegionName;
use proofcast_splitter::RegionTable;
use serde::Deserialize;

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegionConfig {
    pub groups: Vec<String>,
    /// Each in CIDR notation, or a single address.
    pub networks: Vec<String>,
}

pub fn create_table(
    regions: &BTreeMap<RegionName, RegionConfig>,
    groups: &BTreeMap<String, Vec<String>>,
) -> Result<RegionTable, Box<dyn Error>> {
    let mut table = RegionTable::default();
    for (name, region) in regions {
        for group in &region.groups {
            if !groups.contains_key(group) {
                return Err(format!("{group:?} is in [regions.{name}] but not in [groups]").into());
            }
            table.add_group(group, *name)?;
        }
        for text in &region.networks {
            let network = (text.parse().or(text.parse::<IpAddr>().map(IpNet::from))).map_err(|_| {
                format!(
                    "[regions.{name}] has the network {text:?}, expected one such as \"192.0.2.0/24\" or \"2001:db8::/32\""
                )
            })?;
            table.add_network(network, *name)?;
        }
    }
    Ok(table)
}
