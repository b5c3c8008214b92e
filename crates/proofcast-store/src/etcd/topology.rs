//! Decides which cluster is the store when the endpoints of the URL belong to several.
//!
//! A member that restarts with an empty disk and without its peer list is a cluster of its own,
//! with a quorum and no bans.

use std::collections::BTreeSet;

use crate::StoreError;

/// The clusters of the endpoints that have answered.
pub(super) struct Topology {
    endpoint_count: usize,
    clusters: Vec<Cluster>,
}

struct Cluster {
    identity: ClusterIdentity,
    /// Not empty.
    endpoint_indices: Vec<usize>,
    /// The members behind `endpoint_indices`. Two endpoints may lead to one member.
    answering_member_ids: BTreeSet<String>,
}

/// It includes the members, because `etcd --force-new-cluster` keeps the cluster ID.
#[derive(PartialEq)]
pub(super) struct ClusterIdentity {
    pub cluster_id: String,
    pub member_ids: BTreeSet<String>,
}

/// One endpoint's answer.
pub(super) struct Membership {
    pub identity: ClusterIdentity,
    pub member_id: String,
}

impl Topology {
    pub fn new(endpoint_count: usize) -> Self {
        Self {
            endpoint_count,
            clusters: Vec::new(),
        }
    }

    pub fn add_endpoint(&mut self, endpoint_index: usize, membership: Membership) {
        let Membership {
            identity,
            member_id,
        } = membership;
        match (self.clusters.iter_mut()).find(|cluster| cluster.identity == identity) {
            Some(cluster) => {
                cluster.endpoint_indices.push(endpoint_index);
                cluster.answering_member_ids.insert(member_id);
            }
            None => self.clusters.push(Cluster {
                identity,
                endpoint_indices: vec![endpoint_index],
                answering_member_ids: [member_id].into(),
            }),
        }
    }

    /// Returns whether no further answer can change the best cluster.
    pub fn has_majority(&self) -> bool {
        self.find_majority().is_some()
    }

    pub fn list_endpoint_indices(&self) -> impl Iterator<Item = usize> {
        (self.clusters.iter()).flat_map(|cluster| cluster.endpoint_indices.iter().copied())
    }

    /// Removes the cluster of most endpoints and returns their indices. Without a majority, a cluster
    /// that has the stream's data outranks an empty one, and then a larger one a smaller one.
    /// `has_data` takes an endpoint index.
    pub fn take_best_cluster(
        &mut self,
        has_data: impl Fn(usize) -> Result<bool, StoreError>,
    ) -> Result<Vec<usize>, StoreError> {
        if let Some(index) = self.find_majority() {
            return Ok(self.clusters.remove(index).endpoint_indices);
        }
        let mut ranks = Vec::new();
        for (index, cluster) in self.clusters.iter().enumerate() {
            let member_count = cluster.identity.member_ids.len();
            ranks.push((
                (has_data(cluster.endpoint_indices[0])?, member_count),
                index,
            ));
        }
        ranks.sort();
        let unreachable_count = self.endpoint_count - self.list_endpoint_indices().count();
        let cause = match ranks[..] {
            [] => "no etcd endpoint answers".to_owned(),
            [.., (second_rank, _), (first_rank, _)] if first_rank == second_rank => format!(
                "the etcd endpoints belong to {} different clusters; list only one cluster in the store's url",
                ranks.len()
            ),
            [.., ((false, member_count), _)] if unreachable_count > member_count => format!(
                "the reachable etcd cluster is empty and has {member_count} members, so the \
                 {unreachable_count} unreachable endpoints may hold the bans; start them, or remove \
                 them from the store's url"
            ),
            [.., (_, index)] => return Ok(self.clusters.remove(index).endpoint_indices),
        };
        Err(StoreError::Unavailable(cause))
    }

    fn find_majority(&self) -> Option<usize> {
        (self.clusters.iter())
            .position(|cluster| cluster.answering_member_ids.len() > self.endpoint_count / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word of `endpoints` is `-` for an unreachable endpoint, or its cluster ID, its cluster's
    /// member count and its member ID, followed by `+` if it has data. Returns the selected indices.
    fn select_endpoints(endpoints: &str) -> Option<Vec<usize>> {
        let words = Vec::from_iter(endpoints.split(' '));
        let mut topology = Topology::new(words.len());
        for (index, word) in words.iter().enumerate().filter(|(_, word)| **word != "-") {
            let member_count: usize = word[1..2].parse().unwrap();
            let identity = ClusterIdentity {
                cluster_id: word[..1].to_owned(),
                member_ids: (0..member_count).map(|id| id.to_string()).collect(),
            };
            let member_id = word[2..3].to_owned();
            topology.add_endpoint(
                index,
                Membership {
                    identity,
                    member_id,
                },
            );
        }
        topology
            .take_best_cluster(|index| Ok(words[index].ends_with('+')))
            .ok()
    }

    #[test]
    fn member_that_left_its_cluster_is_not_selected() {
        assert_eq!(select_endpoints("b10 a31+ a32+"), Some(vec![1, 2]));
        assert_eq!(select_endpoints("a30+ b10+ a32+"), Some(vec![0, 2]));
        assert_eq!(select_endpoints("a10+ a31+ a32+"), Some(vec![1, 2]));
        assert_eq!(select_endpoints("b10+ - a32+"), Some(vec![2]));
        assert_eq!(select_endpoints("b10 b10 a32+"), Some(vec![2]));
        assert_eq!(select_endpoints("b10 a10+"), Some(vec![1]));
    }

    #[test]
    fn undecidable_topology_is_an_outage() {
        for endpoints in [
            "b10 - -",
            "b20 b21 - - -",
            "a10+ b10+",
            "a10 b10 c10",
            "- -",
        ] {
            assert_eq!(select_endpoints(endpoints), None, "{endpoints}");
        }
    }

    /// See journal/etcd-cluster-identity.md.
    #[test]
    #[should_panic(expected = "LOSS-9: a stray member is used")]
    fn stray_member_with_old_data_is_not_selected_while_its_cluster_is_unreachable() {
        assert_eq!(
            select_endpoints("b10+ - -"),
            None,
            "LOSS-9: a stray member is used"
        );
    }

    #[test]
    fn replaced_or_restored_cluster_is_selected() {
        assert_eq!(select_endpoints("b30 b31 b32"), Some(vec![0, 1, 2]));
        assert_eq!(select_endpoints("a30+ b20 b21"), Some(vec![1, 2]));
        assert_eq!(select_endpoints("- b10+ -"), Some(vec![1]));
        assert_eq!(select_endpoints("- - b52"), Some(vec![2]));
        assert_eq!(select_endpoints("- b10"), Some(vec![1]));
    }
}
