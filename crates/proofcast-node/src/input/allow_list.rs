//! The source addresses that may feed a listener.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;

use super::InputUrlError;
use crate::address_prefix::{canonicalize_prefix, contains_address};

/// Address prefixes. An empty list restricts nothing.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct AllowList(Vec<IpNet>);

impl AllowList {
    /// Adds the comma-separated addresses and prefixes in `text`.
    pub(super) fn add_entries(&mut self, text: &str) -> Result<(), InputUrlError> {
        for entry in text.split(',').map(str::trim) {
            let prefix = entry
                .parse()
                .or_else(|_| entry.parse::<IpAddr>().map(IpNet::from));
            self.0
                .push(prefix.map_err(|_| InputUrlError::InvalidParameter {
                    name: "allow",
                    expected: "IP addresses or prefixes, such as 192.0.2.7,10.0.0.0/8",
                })?);
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_allowed(&self, address: IpAddr) -> bool {
        self.is_empty() || contains_address(&self.0, address)
    }

    /// The entries that are single IPv4 addresses.
    pub(super) fn list_ipv4_hosts(&self) -> Vec<Ipv4Addr> {
        let select_host = |prefix: &IpNet| match canonicalize_prefix(*prefix) {
            IpNet::V4(prefix) if prefix.prefix_len() == 32 => Some(prefix.addr()),
            _ => None,
        };
        self.0.iter().filter_map(select_host).collect()
    }
}
