//! The processes of all groups, as one of them numbers them.

use serde::{Deserialize, Serialize};

/// Bounds the links and queues for nodes that were added after this process started.
const MAX_ADDED_COUNT: usize = 1_024;

/// Names one process among all groups.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeEntry {
    pub group_name: String,
    /// Its index in that group.
    pub server_index: usize,
    /// Its `HOST:PORT` in `[groups]`. It may be empty in a simulation.
    pub name: String,
    /// Whether it has a feed and the store, and may seal. Any other node is an edge.
    pub is_core: bool,
}

/// A *node index* is local to one process, and is never sent. The own group comes first, so there it
/// equals the server index. The other configured nodes follow, and then those that dialed in.
#[derive(Clone, Debug)]
pub struct NodeTable {
    entries: Vec<NodeEntry>,
    own_index: usize,
    configured_count: usize,
    core_indices: Vec<usize>,
}

impl NodeTable {
    /// `entries` starts with the own group, in the order of its server indices.
    pub fn new(entries: Vec<NodeEntry>, own_index: usize) -> Self {
        let mut core_indices =
            Vec::from_iter((0..entries.len()).filter(|index| entries[*index].is_core));
        core_indices.sort_by_key(|index| &entries[*index]);
        Self {
            own_index,
            configured_count: entries.len(),
            entries,
            core_indices,
        }
    }

    pub fn own_index(&self) -> usize {
        self.own_index
    }

    pub fn own_entry(&self) -> &NodeEntry {
        &self.entries[self.own_index]
    }

    pub fn node_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, node_index: usize) -> Option<&NodeEntry> {
        self.entries.get(node_index)
    }

    /// A driver accepts such a node only with a key that may certify epochs.
    pub fn is_core(&self, node_index: usize) -> bool {
        self.get_entry(node_index)
            .is_some_and(|entry| entry.is_core)
    }

    pub fn is_in_own_group(&self, node_index: usize) -> bool {
        self.get_entry(node_index)
            .is_some_and(|entry| entry.group_name == self.own_entry().group_name)
    }

    /// Returns the node indices of the core nodes. A position in it is a *candidate index*, on which
    /// the processes with the same config agree. Added nodes come last.
    pub fn list_cores(&self) -> &[usize] {
        &self.core_indices
    }

    /// Identifies the configured core nodes and their order.
    pub fn compute_core_digest(&self) -> u64 {
        let cores = (self.core_indices.iter()).filter(|index| **index < self.configured_count);
        let entries = Vec::from_iter(cores.map(|index| &self.entries[*index]));
        let hash = blake3::hash(&proofcast_proto::wire::encode_message(&entries));
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn find_candidate_index(&self, node_index: usize) -> Option<usize> {
        (self.core_indices.iter()).position(|index| *index == node_index)
    }

    /// Returns whether this process dials the node. It answers any other on the link that the node has
    /// dialed, so the count of links is linear in that of the edges, and no core node need list them.
    pub fn is_dialed(&self, node_index: usize) -> bool {
        node_index != self.own_index
            && node_index < self.configured_count
            && (self.is_core(node_index) || self.is_in_own_group(node_index))
    }

    pub fn list_dialed_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.configured_count).filter(|index| self.is_dialed(*index))
    }

    /// Finds the node by its group and server index. The table's own word on its role counts.
    pub fn find_node(&self, entry: &NodeEntry) -> Option<usize> {
        self.entries.iter().position(|known| {
            (&known.group_name, known.server_index) == (&entry.group_name, entry.server_index)
        })
    }

    /// Returns the index of a node that the table lacks, unless it names the own group or the table is full.
    pub fn add_node(&mut self, entry: NodeEntry) -> Option<usize> {
        let index = self.entries.len();
        if entry.group_name == self.own_entry().group_name
            || index - self.configured_count >= MAX_ADDED_COUNT
        {
            return None;
        }
        self.core_indices.extend(entry.is_core.then_some(index));
        self.entries.push(entry);
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entry(group_name: &str, server_index: usize) -> NodeEntry {
        NodeEntry {
            group_name: group_name.to_owned(),
            server_index,
            name: String::new(),
            is_core: group_name.starts_with("core"),
        }
    }

    /// Returns the table of each process, in groups of two.
    fn create_tables(group_names: &[String]) -> Vec<NodeTable> {
        let entries = Vec::from_iter(
            (group_names.iter()).flat_map(|name| [0, 1].map(|index| create_entry(name, index))),
        );
        let create_table = |own: &NodeEntry| {
            let mut entries = entries.clone();
            entries.sort_by_key(|entry| entry.group_name != own.group_name);
            NodeTable::new(entries, own.server_index)
        };
        entries.iter().map(create_table).collect()
    }

    #[test]
    fn link_count_is_linear_in_the_edge_count() {
        for edge_group_count in [1, 10, 100] {
            let edge_names = (0..edge_group_count).map(|index| format!("edge{index}"));
            let tables = create_tables(&Vec::from_iter(edge_names.chain(["core".to_owned()])));
            let links = tables.iter().flat_map(NodeTable::list_dialed_nodes);
            assert_eq!(links.count(), 2 + edge_group_count * 2 * 3);
        }
    }

    #[test]
    fn processes_agree_on_the_candidate_indices() {
        let expected = [("core1", 0), ("core1", 1), ("core2", 0), ("core2", 1)]
            .map(|(name, index)| create_entry(name, index));
        for table in create_tables(&["core2", "edge", "core1"].map(str::to_owned)) {
            let cores = table.list_cores().iter();
            assert!(
                cores
                    .filter_map(|index| table.get_entry(*index))
                    .eq(&expected)
            );
        }
    }

    #[test]
    fn added_node_is_not_dialed_and_cannot_extend_the_own_group() {
        let mut table = create_tables(&["core".to_owned()]).remove(0);
        assert_eq!(table.add_node(create_entry("core", 2)), None);
        assert_eq!(table.add_node(create_entry("core0", 0)), Some(2));
        assert_eq!(table.find_node(&create_entry("core0", 0)), Some(2));
        assert_eq!(table.list_cores(), [0, 1, 2]);
        assert!(!table.is_dialed(2));
    }
}
