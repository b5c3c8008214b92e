//! The region of each node.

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

    /// Yields the indices of the hosts in the region called `name`.
    pub fn list_region_hosts(&self, name: &str) -> impl Iterator<Item = usize> + use<'_> {
        let region_index = self.scenario.find_region(name);
        (0..self.hosts.len())
            .filter(move |index| self.find_region(Node::Host(*index)) == region_index)
    }
}
