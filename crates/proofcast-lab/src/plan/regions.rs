//! The region of each node.

use proofcast_splitter::RegionTable;

use super::addresses::get_region_network;
use super::{Node, Plan};

impl Plan {
    /// Returns an index into the scenario's `regions`, or `None` if it has none.
    pub fn find_region(&self, node: Node) -> Option<usize> {
        let scenario = &self.scenario;
        scenario.find_region(match node {
            Node::Host(index) => {
                (scenario.deployment.host_regions).get(self.hosts[index].machine_index)?
            }
            Node::Peer(index) => scenario.link_classes[self.peers[index].link_class]
                .region
                .as_ref()?,
        })
    }

    /// Returns the product's `[regions]`. A group is in the region of its first host.
    pub fn create_region_table(&self) -> RegionTable {
        let mut table = RegionTable::default();
        for (index, region) in self.scenario.regions.iter().enumerate() {
            // A scenario's names have no limits.
            let name = (region.name.parse().or(format!("region-{index}").parse()))
                .expect("a numbered name is valid");
            let group_names = (self.list_region_hosts(&region.name))
                .filter(|index| self.hosts[*index].server_index == 0)
                .map(|index| self.create_node_entry(index).group_name);
            for group_name in group_names {
                (table.add_group(&group_name, name)).expect("a group has one first host");
            }
            let network = get_region_network(index).parse();
            (table.add_network(network.expect("it is in CIDR notation"), name))
                .expect("the regions' networks are disjoint");
        }
        table
    }

    /// Yields the indices of the hosts in the region called `name`.
    pub fn list_region_hosts(&self, name: &str) -> impl Iterator<Item = usize> + use<'_> {
        let region_index = self.scenario.find_region(name);
        (0..self.hosts.len())
            .filter(move |index| self.find_region(Node::Host(*index)) == region_index)
    }
}
