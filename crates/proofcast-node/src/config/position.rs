//! Finds which of the configured splitters this process is.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use crate::network::Network;
use crate::network::names::resolve_names;

/// The time between two lookups while this process's own name does not resolve.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// One address of `[groups]`.
#[derive(Clone, Debug)]
pub struct Entry {
    pub group_name: String,
    pub server_index: usize,
    pub host_port: String,
    /// Empty if the name does not resolve: a lost host must not keep the others from starting.
    pub addresses: Vec<SocketAddr>,
}

/// Returns this process's entry and all entries. It waits until the own name resolves, because an
/// orchestrator may publish a host's record only after the process has started.
pub async fn wait_for_own_entry(
    network: &impl Network,
    groups: &BTreeMap<String, Vec<String>>,
    listen_address: SocketAddr,
    advertised_address: Option<&str>,
) -> Result<(Entry, Vec<Entry>), String> {
    let mut has_logged = false;
    loop {
        let entries = resolve_entries(network, groups, listen_address, advertised_address).await;
        let own_entry = find_own_entry(network, &entries, listen_address, advertised_address)?;
        if !own_entry.addresses.is_empty() {
            return Ok((own_entry.clone(), entries));
        }
        if !std::mem::replace(&mut has_logged, true) {
            tracing::warn!(
                "this splitter's address {} does not resolve; waiting until it does",
                own_entry.host_port
            );
        }
        tokio::time::sleep(LOOKUP_INTERVAL).await;
    }
}

/// Waits only briefly for the remaining lookups once the own entry is known.
async fn resolve_entries(
    network: &impl Network,
    groups: &BTreeMap<String, Vec<String>>,
    listen_address: SocketAddr,
    advertised_address: Option<&str>,
) -> Vec<Entry> {
    let create_entries = |results: &[io::Result<Vec<SocketAddr>>]| {
        let mut entries = Vec::new();
        for (group_name, splitters) in groups {
            for (server_index, host_port) in splitters.iter().enumerate() {
                entries.push(Entry {
                    group_name: group_name.clone(),
                    server_index,
                    host_port: host_port.clone(),
                    addresses: results[entries.len()]
                        .as_deref()
                        .unwrap_or_default()
                        .to_vec(),
                });
            }
        }
        entries
    };
    let host_ports = Vec::from_iter(groups.values().flatten().cloned());
    let results = resolve_names(network, &host_ports, |results| {
        let entries = create_entries(results);
        find_own_entry(network, &entries, listen_address, advertised_address)
            .is_ok_and(|entry| !entry.addresses.is_empty())
    });
    create_entries(&results.await)
}

fn find_own_entry<'a>(
    network: &impl Network,
    entries: &'a [Entry],
    listen_address: SocketAddr,
    advertised_address: Option<&str>,
) -> Result<&'a Entry, String> {
    match advertised_address {
        Some(host_port) => (entries.iter())
            .find(|entry| entry.host_port == host_port)
            .ok_or(format!(
                "the advertised address {host_port:?} is not in [groups]"
            )),
        None => match_listen_address(network, entries, listen_address),
    }
}

/// The first of these rules that matches any entry must match exactly one: the same address; the
/// same port on a local interface; the same port, as behind NAT. An entry that does not resolve may
/// be this process, so it also matches where another entry would otherwise be taken in its place.
fn match_listen_address<'a>(
    network: &impl Network,
    entries: &'a [Entry],
    listen_address: SocketAddr,
) -> Result<&'a Entry, String> {
    let has_same_port = |entry: &Entry| {
        let port = entry.host_port.rsplit(':').next().unwrap_or_default();
        port.parse() == Ok(listen_address.port())
    };
    let is_local = |address: &SocketAddr| network.bind_socket((address.ip(), 0).into(), 0).is_ok();
    let has_local_port =
        |entry: &Entry| has_same_port(entry) && entry.addresses.iter().any(is_local);
    let may_have_listen_address = |entry: &Entry| {
        has_same_port(entry) && entry.addresses.is_empty() && !listen_address.ip().is_unspecified()
    };
    let has_local_entry = entries.iter().any(has_local_port);
    let rules: [&dyn Fn(&Entry) -> bool; 3] = [
        &|entry| entry.addresses.contains(&listen_address),
        &|entry| has_local_port(entry) || (has_local_entry && may_have_listen_address(entry)),
        &has_same_port,
    ];
    for rule in rules {
        match Vec::from_iter(entries.iter().filter(|entry| rule(entry)))[..] {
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
    use std::sync::{Arc, Mutex};

    use super::*;
    use crate::network::names::tests::ScriptedResolver;

    async fn find_index(
        splitters: [&str; 2],
        listen_address: &str,
        advertised_address: Option<&str>,
    ) -> Result<usize, String> {
        let groups = [("main".to_owned(), splitters.map(str::to_owned).to_vec())].into();
        let (network, listen_address) =
            (ScriptedResolver::default(), listen_address.parse().unwrap());
        let entries = resolve_entries(&network, &groups, listen_address, advertised_address).await;
        find_own_entry(&network, &entries, listen_address, advertised_address)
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
    async fn unresolved_name_of_another_process_does_not_prevent_the_start() {
        for name in ["absent:7", "hanging:7"] {
            for listen_address in ["0.0.0.0:7", "127.0.0.1:7"] {
                assert_eq!(
                    find_index([name, "127.0.0.1:7"], listen_address, None).await,
                    Ok(1)
                );
            }
        }
    }

    #[tokio::test]
    async fn process_with_an_unresolved_name_does_not_take_another_entry() {
        let result = find_index(["127.0.0.1:8", "absent:7"], "127.0.0.1:7", None).await;
        assert_eq!(result, Ok(1));
        for (other_address, listen_address) in [
            ("203.0.113.1:7", "0.0.0.0:7"),
            ("127.0.0.1:7", "127.0.0.2:7"),
        ] {
            let result = find_index([other_address, "absent:7"], listen_address, None).await;
            assert!(
                result.unwrap_err().contains("--advertise"),
                "{listen_address}"
            );
        }
    }

    #[tokio::test]
    async fn start_waits_until_the_own_name_resolves() {
        let address: SocketAddr = "127.0.0.1:7".parse().unwrap();
        let answers = vec![None, Some(vec![address])];
        let network = ScriptedResolver(Arc::new(Mutex::new(answers.into_iter())));
        let groups = [("main".to_owned(), vec!["late:7".to_owned()])].into();
        let (own_entry, _) = wait_for_own_entry(&network, &groups, address, None)
            .await
            .unwrap();
        assert_eq!(own_entry.addresses, [address]);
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
