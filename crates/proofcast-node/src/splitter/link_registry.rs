//! Decides under which name a node may dial in, so that the holder of an edge's key cannot pose as another node.

use std::collections::HashMap;

use proofcast_proto::{Certificate, EdgeScope, PublicKey, Role};
use proofcast_splitter::{NodeEntry, NodeTable};

/// Each name can subscribe to the stream. This many are two groups of the largest size.
const MAX_ADDED_NAMES_PER_KEY: usize = 32;

/// A node has two lanes. The links of its predecessors last until their timeout.
const MAX_LINKS_PER_NAME: usize = 8;

pub struct LinkRegistry {
    table: NodeTable,
    /// The names of the groups in the config.
    configured_groups: Vec<String>,
    /// By node index, the key of each open link that the node has dialed.
    link_keys: HashMap<usize, Vec<PublicKey>>,
    added_counts: HashMap<PublicKey, usize>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum LinkRefusal {
    #[error("has an edge's key, but group {0:?} is in core_groups")]
    CoreGroup(String),
    #[error("claims to be in group {0:?}, but its certificate is for another group")]
    OtherGroup(String),
    #[error("claims the name of a running node of group {0:?}")]
    NameInUse(String),
    #[error(
        "is not listed in group {0:?}; to add it without a restart, certify its key with --group"
    )]
    UnlistedMember(String),
    #[error(
        "shares its key with {MAX_ADDED_NAMES_PER_KEY} nodes that [groups] does not list; certify a key for each group"
    )]
    TooManyNames,
    #[error("is not another member of group {0:?}; its `groups` differ from this process's")]
    UnknownNode(String),
}

impl LinkRegistry {
    pub fn new(table: NodeTable) -> Self {
        let entries = (0..table.node_count()).filter_map(|index| table.get_entry(index));
        Self {
            configured_groups: entries.map(|entry| entry.group_name.clone()).collect(),
            table,
            link_keys: HashMap::new(),
            added_counts: HashMap::new(),
        }
    }

    pub fn table(&self) -> &NodeTable {
        &self.table
    }

    /// Returns the index of the node that `entry` names, and whether this call has added it to the table.
    /// Call [`Self::close_link`] when the link ends.
    pub fn open_link(
        &mut self,
        entry: &NodeEntry,
        certificate: &Certificate,
    ) -> Result<(usize, bool), LinkRefusal> {
        let (known_index, key) = (self.table.find_node(entry), certificate.subject);
        if let Role::Edge(scope) = certificate.role {
            self.check_edge(entry, known_index, scope, key)?;
        }
        let node_index = (known_index.or_else(|| self.table.add_node(entry.clone())))
            .filter(|index| *index != self.table.own_index())
            .ok_or_else(|| LinkRefusal::UnknownNode(self.table.own_entry().group_name.clone()))?;
        *self.added_counts.entry(key).or_default() += usize::from(known_index.is_none());
        self.link_keys.entry(node_index).or_default().push(key);
        Ok((node_index, known_index.is_none()))
    }

    pub fn close_link(&mut self, node_index: usize, key: PublicKey) {
        if let Some(keys) = self.link_keys.get_mut(&node_index)
            && let Some(position) = keys.iter().position(|other| *other == key)
        {
            keys.swap_remove(position);
        }
    }

    fn check_edge(
        &self,
        entry: &NodeEntry,
        known_index: Option<usize>,
        scope: EdgeScope,
        key: PublicKey,
    ) -> Result<(), LinkRefusal> {
        let name = entry.group_name.clone();
        let keys = (known_index.and_then(|index| self.link_keys.get(&index)))
            .map_or(&[][..], Vec::as_slice);
        let own_link_count = keys.iter().filter(|other| **other == key).count();
        let names_no_group = scope == EdgeScope::AnyGroup;
        let is_core_group = (self.table.list_cores().iter())
            .filter_map(|index| self.table.get_entry(*index))
            .any(|core| core.group_name == name);
        Err(
            if is_core_group || (known_index.is_none() && entry.is_core) {
                LinkRefusal::CoreGroup(name)
            } else if !scope.covers_group(&name) {
                LinkRefusal::OtherGroup(name)
            } else if own_link_count >= MAX_LINKS_PER_NAME
                || (names_no_group && own_link_count < keys.len())
            {
                LinkRefusal::NameInUse(name)
            } else if known_index.is_some() {
                return Ok(());
            } else if names_no_group && self.configured_groups.contains(&name) {
                LinkRefusal::UnlistedMember(name)
            } else if self.added_counts.get(&key) >= Some(&MAX_ADDED_NAMES_PER_KEY) {
                LinkRefusal::TooManyNames
            } else {
                return Ok(());
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::SecretKey;

    use super::LinkRefusal::*;
    use super::*;

    fn create_entry(group_name: &str, server_index: usize) -> NodeEntry {
        NodeEntry {
            group_name: group_name.to_owned(),
            server_index,
            name: String::new(),
            is_core: group_name.starts_with("core"),
        }
    }

    fn create_registry() -> LinkRegistry {
        let entries = ["core", "core2", "east", "west"].map(|name| create_entry(name, 0));
        LinkRegistry::new(NodeTable::new(entries.to_vec(), 0))
    }

    fn certify_edge(seed: u8, group_name: Option<&str>) -> Certificate {
        let [root, key] = [0, seed].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let scope = group_name.map_or(EdgeScope::AnyGroup, EdgeScope::for_group);
        Certificate::issue(&root, Role::Edge(scope), key.public_key())
    }

    #[test]
    fn key_for_one_group_gets_no_name_in_another() {
        let (mut registry, thief) = (create_registry(), certify_edge(1, Some("east")));
        for (name, server_index) in [("west", 0), ("west", 1), ("new", 0)] {
            let result = registry.open_link(&create_entry(name, server_index), &thief);
            assert_eq!(result, Err(OtherGroup(name.to_owned())));
        }
        let results = [0, 1].map(|index| registry.open_link(&create_entry("east", index), &thief));
        assert_eq!(results, [Ok((2, false)), Ok((4, true))]);
    }

    #[test]
    fn key_for_any_group_gets_no_name_of_a_running_edge_or_in_a_core_group() {
        let (mut registry, entry) = (create_registry(), create_entry("east", 0));
        let [owner, thief] = [1, 2].map(|seed| certify_edge(seed, None));
        assert_eq!(registry.open_link(&entry, &owner), Ok((2, false)));
        let posing_edge = NodeEntry {
            is_core: false,
            ..create_entry("core2", 1)
        };
        for (entry, expected) in [
            (entry.clone(), NameInUse("east".to_owned())),
            (create_entry("east", 1), UnlistedMember("east".to_owned())),
            (create_entry("core2", 0), CoreGroup("core2".to_owned())),
            (create_entry("core3", 0), CoreGroup("core3".to_owned())),
            (posing_edge, CoreGroup("core2".to_owned())),
        ] {
            assert_eq!(registry.open_link(&entry, &thief), Err(expected));
        }
        // A restart with a new key needs no revocation, and a key for the group is never locked out.
        registry.close_link(2, owner.subject);
        assert!(registry.open_link(&entry, &thief).is_ok());
        assert!(
            registry
                .open_link(&entry, &certify_edge(3, Some("east")))
                .is_ok()
        );
    }

    #[test]
    fn one_key_has_a_bounded_count_of_names_and_links() {
        let (mut registry, thief) = (create_registry(), certify_edge(1, None));
        let mut count_links = |create_name: fn(usize) -> String| {
            let results = (0..2_000)
                .map(|index| registry.open_link(&create_entry(&create_name(index), 0), &thief));
            results.flatten().count()
        };
        assert_eq!(count_links(|_| "east".to_owned()), MAX_LINKS_PER_NAME);
        assert_eq!(
            count_links(|index| format!("new{index}")),
            MAX_ADDED_NAMES_PER_KEY
        );
        assert!(
            registry
                .open_link(&create_entry("other", 0), &certify_edge(2, None))
                .is_ok()
        );
    }
}
