//! The addresses that a link lists, and their order. Viewers make their first contacts in a link's first half.

use std::collections::BTreeMap;

use proofcast_proto::StreamLink;

use super::ConfigFile;

/// Returns the edges and then the core nodes, so that newcomers do not load the sealer. Within each, every
/// group's first address precedes any second one, and the regions alternate.
///
/// Beyond the capacity of a link, core nodes keep up to an eighth of it, because they outlast the edges.
pub fn list_link_addresses(config: &ConfigFile) -> Vec<String> {
    let capacity = StreamLink::MAX_SPLITTER_COUNT;
    let [mut edges, mut cores] = [false, true].map(|is_core| list_addresses(config, is_core));
    cores.truncate(capacity.saturating_sub(edges.len()).max(capacity / 8));
    edges.truncate(capacity - cores.len());
    [edges, cores].concat()
}

fn list_addresses(config: &ConfigFile, is_core: bool) -> Vec<String> {
    let mut group_counts = BTreeMap::<_, usize>::new();
    let mut entries = Vec::new();
    for (name, addresses) in &config.groups {
        if config.is_core_group(name) == is_core {
            let region = (config.regions.values()).position(|region| region.groups.contains(name));
            let group_count = group_counts.entry(region).or_default();
            *group_count += 1;
            let indexed = addresses.iter().enumerate();
            entries.extend(indexed.map(|(index, address)| ((index, *group_count), address)));
        }
    }
    entries.sort_by_key(|(rank, _)| *rank);
    Vec::from_iter(entries.into_iter().map(|(_, address)| address.clone()))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use proofcast_proto::StreamId;

    use super::*;
    use crate::key_file::generate_key;

    #[test]
    fn large_site_lists_edges_of_alternating_regions_first_and_the_core_last() {
        let stream = StreamId::from_root_key(generate_key().public_key());
        let mut text = format!(
            "stream = '{}'\nkey_file = ''\ncertificate_file = ''\nplacement_key_file = ''\n\
             core_groups = ['core']\nstore.url = 'sqlite://store.db'\n\
             groups.core = ['core:1', 'core:2', 'core:3']\n",
            stream.root_key()
        );
        for region in ["eu", "sa", "us"] {
            let names = Vec::from_iter((10..27).map(|index| format!("{region}{index}")));
            text += &format!("regions.{region}.groups = {names:?}\n");
            text.extend(
                (names.iter()).map(|name| format!("groups.{name} = ['{name}:1', '{name}:2']\n")),
            );
        }
        let config = ConfigFile::parse(Path::new("splitter.toml"), &text).unwrap();
        let addresses = config.create_link().unwrap().splitters;
        assert_eq!(addresses[..4], ["eu10:1", "sa10:1", "us10:1", "eu11:1"]);
        assert_eq!(addresses[50..52], ["us26:1", "eu10:2"]);
        assert_eq!(addresses[61..], ["core:1", "core:2", "core:3"]);
    }
}
