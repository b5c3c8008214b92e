//! Finds which of the configured splitters this process is.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::network::Network;

/// One address of `[groups]`.
#[derive(Debug)]
pub struct Entry {
    pub group_name: String,
    pub server_index: usize,
    pub host_port: String,
    /// Empty if the name does not resolve: a lost host must not keep the others from starting.
    pub addresses: Vec<SocketAddr>,
}

pub async fn resolve_entries(
    network: &impl Network,
    groups: &BTreeMap<String, Vec<String>>,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (group_name, splitters) in groups {
        for (server_index, host_port) in splitters.iter().enumerate() {
            let addresses = network.resolve_address(host_port).await;
            entries.push(Entry {
                group_name: group_name.clone(),
                server_index,
                host_port: host_port.clone(),
                addresses: addresses
                    .inspect_err(|error| {
                        tracing::warn!("cannot resolve splitter {host_port}: {error}")
                    })
                    .unwrap_or_default(),
            });
        }
    }
    entries
}

/// Without `advertised_address`, the first of these rules that matches any entry must match
/// exactly one: the same address; the same port on a local interface; the same port, as behind NAT.
pub fn find_own_entry<'a>(
    network: &impl Network,
    entries: &'a [Entry],
    listen_address: SocketAddr,
    advertised_address: Option<&str>,
) -> Result<&'a Entry, String> {
    if let Some(host_port) = advertised_address {
        let entry = entries.iter().find(|entry| entry.host_port == host_port);
        return entry.ok_or(format!(
            "the advertised address {host_port:?} is not in [groups]"
        ));
    }
    let has_same_port = |address: &SocketAddr| address.port() == listen_address.port();
    let rules: [&dyn Fn(&SocketAddr) -> bool; 3] = [
        &|address| *address == listen_address,
        &|address| {
            has_same_port(address) && network.bind_socket((address.ip(), 0).into(), 0).is_ok()
        },
        &has_same_port,
    ];
    for rule in rules {
        match entries
            .iter()
            .filter(|entry| entry.addresses.iter().any(rule))
            .collect::<Vec<_>>()[..]
        {
            [] => {}
            [entry] => return Ok(entry),
            [first, second, ..] => {
                return Err(format!(
                    "the listen address {listen_address} fits both {} and {}; select one with --advertise",
                    first.host_port, second.host_port
                ));
            }
        }
    }
    let listed: Vec<_> = entries.iter().map(|entry| &entry.host_port).collect();
    Err(format!(
        "the listen address {listen_address} fits no splitter in [groups], which lists {listed:?}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::SystemNetwork;

    async fn find_index(
        splitters: [&str; 2],
        listen_address: &str,
        advertised_address: Option<&str>,
    ) -> Result<usize, String> {
        let groups = [("main".to_owned(), splitters.map(str::to_owned).to_vec())].into();
        let entries = resolve_entries(&SystemNetwork, &groups).await;
        find_own_entry(
            &SystemNetwork,
            &entries,
            listen_address.parse().unwrap(),
            advertised_address,
        )
        .map(|entry| entry.server_index)
    }

    #[tokio::test]
    async fn unspecified_listen_address_selects_by_interface_then_by_port() {
        assert_eq!(
            find_index(["203.0.113.1:7", "127.0.0.1:7"], "0.0.0.0:7", None).await,
            Ok(1)
        );
        assert_eq!(
            find_index(["127.0.0.1:8", "203.0.113.1:7"], "0.0.0.0:7", None).await,
            Ok(1)
        );
    }

    #[tokio::test]
    async fn ambiguous_listen_address_needs_the_advertised_address() {
        let splitters = ["203.0.113.1:7", "203.0.113.2:7"];
        assert!(
            find_index(splitters, "0.0.0.0:7", None)
                .await
                .unwrap_err()
                .contains("--advertise")
        );
        assert_eq!(
            find_index(splitters, "0.0.0.0:7", Some("203.0.113.2:7")).await,
            Ok(1)
        );
    }
}
