//! The broadcaster's side of a plan: splitter hosts, their configuration and the initial store.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{Certificate, ChunkNumber, Ladder, Role, SecretKey};
use proofcast_splitter::{Limits, NodeEntry, SplitterConfig};
use proofcast_store::{BanRecord, Store, StoreError};

use super::{AddressRange, Plan};
use crate::authentication::{Authority, Scheme};
use crate::random::derive_seed;
use crate::scenario::Deployment;

/// The first epoch leaves room for this many reservations.
const SPARE_EPOCH_COUNT: u32 = 10_000;

/// One splitter process. A *group* is an active splitter and its standbys.
#[derive(Clone, Debug, PartialEq)]
pub struct HostPlan {
    pub group_index: usize,
    /// The index within the group. Process 0 starts first, and so becomes active.
    pub server_index: usize,
    /// An index into the scenario's `host_regions`. A shared standby machine has several processes.
    pub machine_index: usize,
    pub address: SocketAddr,
}

pub(super) fn plan_hosts(deployment: &Deployment) -> Vec<HostPlan> {
    let group_count = count_groups(deployment);
    let standby_machine_count =
        deployment.splitter_host_count + deployment.standby_host_count - group_count;
    let standby_count = match standby_machine_count {
        0 => 0,
        // A standby process serves one group, so a shared standby host runs one for each.
        count => count.max(group_count),
    };
    (0..group_count + standby_count)
        .map(|index| HostPlan {
            group_index: index % group_count,
            server_index: index / group_count,
            machine_index: (index.checked_sub(group_count)).map_or(index, |standby_index| {
                group_count + standby_index % standby_machine_count
            }),
            address: AddressRange::for_host(index).get_address(0),
        })
        .collect()
}

impl HostPlan {
    /// Returns how long after its group's first process this one starts.
    pub fn get_start_delay(&self) -> Duration {
        // Long enough for the first process to become the active one.
        const STANDBY_START_DELAY: Duration = Duration::from_millis(500);
        STANDBY_START_DELAY * u32::from(self.server_index > 0)
    }
}

impl Plan {
    /// Returns the group that serves the scenario's `team_index`.
    pub fn get_team_group(&self, team_index: usize) -> usize {
        team_index % count_groups(&self.scenario.deployment)
    }

    /// Converts a host's own team index to the scenario's.
    pub fn convert_team_index(&self, host_index: usize, local_index: usize) -> usize {
        local_index * count_groups(&self.scenario.deployment) + self.hosts[host_index].group_index
    }

    /// Yields the host indices of a group in `server_index` order.
    pub fn list_group_hosts(&self, group_index: usize) -> impl Iterator<Item = usize> + use<> {
        (group_index..self.hosts.len()).step_by(count_groups(&self.scenario.deployment))
    }

    /// Returns the host indices in the order of that host's node indices.
    pub fn list_node_hosts(&self, host_index: usize) -> Vec<usize> {
        let group_index = self.hosts[host_index].group_index;
        let others =
            (0..self.hosts.len()).filter(|index| self.hosts[*index].group_index != group_index);
        self.list_group_hosts(group_index).chain(others).collect()
    }

    /// The core groups are the first `core_group_count`. By default they are the fewest with two
    /// processes, and one more if that puts the core into a second region.
    pub fn is_core_host(&self, host_index: usize) -> bool {
        let group_index = self.hosts[host_index].group_index;
        if let Some(count) = self.scenario.deployment.core_group_count {
            return group_index < count;
        }
        let count = if self.list_group_hosts(0).count() > 1 {
            1
        } else {
            2
        };
        let get_region = |index| self.find_region(super::Node::Host(index));
        let first_remote = (self.hosts.iter().enumerate())
            .filter(|(index, _)| get_region(*index) != get_region(0))
            .map(|(_, host)| host.group_index)
            .min();
        group_index < count || first_remote == Some(group_index)
    }

    pub fn create_node_entry(&self, host_index: usize) -> NodeEntry {
        let host = &self.hosts[host_index];
        NodeEntry {
            group_name: format!("group-{}", host.group_index),
            server_index: host.server_index,
            name: String::new(),
            is_core: self.is_core_host(host_index),
        }
    }

    pub fn create_splitter_config(&self, host_index: usize) -> SplitterConfig {
        let (scenario, host) = (&self.scenario, &self.hosts[host_index]);
        let key = SecretKey::from_bytes(&derive_seed(
            scenario.seed,
            "splitter key",
            host_index as u64,
        ));
        let teams = (0..scenario.deployment.max_team_count)
            .filter(|index| self.get_team_group(*index) == host.group_index);
        let role = if self.is_core_host(host_index) {
            Role::Splitter
        } else {
            Role::Edge(proofcast_proto::EdgeScope::AnyGroup)
        };
        let mut delivery = scenario.protocol.create_delivery_config();
        delivery.play_deadline_ms = scenario.stream.play_deadline_ms as u32;
        SplitterConfig {
            stream: self.stream,
            certificate: Certificate::issue(&self.root_key, role, key.public_key()),
            key,
            placement_secret: derive_seed(scenario.seed, "placement secret", 0),
            group_name: self.create_node_entry(host_index).group_name,
            servers: self
                .list_group_hosts(host.group_index)
                .map(|index| vec![self.hosts[index].address])
                .collect(),
            server_index: host.server_index,
            server_names: Vec::new(),
            is_core: self.is_core_host(host_index),
            other_nodes: (self.list_node_hosts(host_index).into_iter())
                .filter(|index| self.hosts[*index].group_index != host.group_index)
                .map(|index| self.create_node_entry(index))
                .collect(),
            regions: self.create_region_table(),
            ticket_verifier: None,
            first_block_sequence: ChunkNumber(scenario.stream.first_chunk_number)
                .block()
                .sequence(),
            ladder: self.create_ladder(),
            limits: Limits {
                team_capacity: scenario.deployment.team_capacity as u32,
                max_team_count: teams.count() as u32,
                uplink_kbps: (scenario.deployment.configured_uplink_kbps)
                    .unwrap_or(scenario.deployment.splitter_uplink_kbps as u32),
                ..Limits::default()
            },
            delivery,
        }
    }

    pub fn create_ladder(&self) -> Ladder {
        match self.scenario.stream.rendition_ratios.len() {
            1 => Ladder::default(),
            count => {
                let names = (0..count).map(|index| format!("rendition-{index}").parse().ok());
                (names
                    .collect::<Option<_>>()
                    .and_then(|names| Ladder::new(names).ok()))
                .expect("the scenario has a valid count of renditions")
            }
        }
    }

    /// Returns `None` with the product's own authentication scheme.
    pub fn create_authority(&self) -> Option<Authority> {
        let (config, seed) = (
            self.scenario.authentication,
            derive_seed(self.scenario.seed, "chunk key", 0),
        );
        (config.scheme != Scheme::Manifest).then(|| Authority::new(config, self.stream, seed))
    }

    /// Applies `first_chunk_number` and `preloaded_ban_count` to an empty store.
    pub fn prepare_store(&self, store: &mut dyn Store) -> Result<(), StoreError> {
        let first_epoch = ChunkNumber(self.scenario.stream.first_chunk_number)
            .epoch()
            .0;
        // This call takes the epoch before the first one.
        store.reserve_epoch(
            first_epoch
                .min(u32::MAX - SPARE_EPOCH_COUNT)
                .saturating_sub(2),
        )?;
        store.insert_bans(&create_preloaded_bans(
            self.scenario.seed,
            self.scenario.deployment.preloaded_ban_count,
        ))
    }
}

/// Returns bans without proofs, of identities that nobody holds.
pub fn create_preloaded_bans(seed: u64, count: usize) -> Vec<BanRecord> {
    (0..count as u64)
        .map(|index| BanRecord {
            peer_id: derive_seed(seed, "preloaded ban", index),
            account: None,
            proof: Vec::new(),
            banned_at_unix_ms: 0,
            is_pardon: false,
        })
        .collect()
}

/// A host without a team acts as a standby.
fn count_groups(deployment: &Deployment) -> usize {
    deployment
        .splitter_host_count
        .min(deployment.max_team_count)
}
