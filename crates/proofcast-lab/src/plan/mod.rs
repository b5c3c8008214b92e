//! Everything about a run that the scenario and the seed decide in advance: keys, addresses, who
//! joins and leaves when, and which viewers each fault hits.

mod addresses;
mod host_faults;
mod hosts;
mod lifecycle;
mod population;
mod regions;
mod server_faults;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::{Certificate, PeerId, RenditionIndex, Role, SecretKey, StreamId, Time};
use proofcast_viewer::ViewerConfig;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

pub use addresses::AddressRange;
pub use hosts::{HostPlan, create_preloaded_bans};
pub use lifecycle::{Exit, Lifecycle, Transition};
pub use server_faults::{HostCondition, ServerFault, StoreCondition};

use crate::attack::{AttackerConfig, Coalition, PeerProfile, PeerRole, SharedCapture};
use crate::random::{create_generator, derive_seed};
use crate::scenario::{AfterExpulsion, AttackerGroup, FaultKind, Scenario, Selector};
use crate::time::{convert_to_seconds, convert_to_time};

/// Delivery is measured until this long before a viewer leaves or the scenario ends.
pub const END_MARGIN: Duration = Duration::from_secs(2);

/// Time for a viewer to skip an overdue chunk and play the verified ones behind it.
const PLAYOUT_MARGIN: Duration = Duration::from_millis(300);

/// A pure function of the scenario and its seed.
#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub root_key: SecretKey,
    pub stream: StreamId,
    pub hosts: Vec<HostPlan>,
    pub peers: Vec<PeerPlan>,
    /// When the runner stops: once the last measured chunk has been played or skipped.
    pub end_at: Time,
    addresses: addresses::AddressMap,
    peer_indices: HashMap<PeerId, usize>,
}

/// An index into [`Plan::hosts`] or [`Plan::peers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    Host(usize),
    Peer(usize),
}

/// One viewer's machine.
#[derive(Clone, Debug, PartialEq)]
pub struct PeerPlan {
    pub role: PeerRole,
    /// An index into the scenario's `link_classes`.
    pub link_class: usize,
    /// An index into the scenario's `attacker_groups`.
    pub attacker_group: Option<usize>,
    /// In time order, and never empty.
    pub sessions: Vec<Session>,
    pub faults: Vec<PeerFault>,
    /// Whether `viewers` and `fraction` of some fault selected this peer.
    pub is_fault_target: bool,
}

/// One run of a viewer process.
#[derive(Clone, Debug, PartialEq)]
pub struct Session {
    /// Ends at [`Time::MAX`] if the viewer stays.
    pub interval: Range<Time>,
    pub exit: Exit,
}

/// A viewer fault, as it applies to one peer.
#[derive(Clone, Debug, PartialEq)]
pub struct PeerFault {
    pub interval: Range<Time>,
    pub kind: FaultKind,
    /// The other side of a `peer_partition`.
    pub unreachable: Arc<[AddressRange]>,
}

impl Plan {
    /// Returns what the wall clock of the peer at `index` reads at `now`, when the right time is `unix_time_s`.
    pub fn read_peer_clock(&self, now: Time, index: usize, unix_time_s: u64) -> u64 {
        let offsets_s = (self.peers[index].faults.iter()).filter_map(|fault| match fault.kind {
            FaultKind::ClockStep { offset_s } if fault.interval.start <= now => Some(offset_s),
            _ => None,
        });
        (unix_time_s as f64 + offsets_s.sum::<f64>()) as u64
    }

    /// `scenario` must have passed [`Scenario::validate`].
    pub fn new(scenario: Scenario) -> Self {
        let root_key = SecretKey::from_bytes(&derive_seed(scenario.seed, "root key", 0));
        let peers = population::plan_peers(&scenario);
        let deadline = Duration::from_millis(scenario.stream.play_deadline_ms);
        let mut plan = Self {
            stream: StreamId::from_root_key(root_key.public_key()),
            root_key,
            hosts: hosts::plan_hosts(&scenario.deployment),
            end_at: convert_to_time(scenario.duration_s)
                + deadline.saturating_sub(END_MARGIN)
                + PLAYOUT_MARGIN,
            addresses: addresses::AddressMap::new(&scenario, &peers),
            peer_indices: HashMap::new(),
            peers,
            scenario,
        };
        plan.peer_indices = (0..plan.peers.len())
            .map(|index| (plan.create_identity(index, 0).public_key(), index))
            .collect();
        (0..plan.scenario.faults.len()).for_each(|index| plan.assign_fault(index));
        plan
    }

    /// Returns a peer's key. Only attackers that replace their key get past `generation` 0.
    pub fn create_identity(&self, peer_index: usize, generation: u32) -> SecretKey {
        let index = u64::from(generation) << 32 | peer_index as u64;
        SecretKey::from_bytes(&derive_seed(self.scenario.seed, "identity", index))
    }

    /// Makes the plan describe a rehearsal on a real stream, whose keys the seed does not decide.
    pub fn replace_identities(&mut self, stream: StreamId, peer_indices: HashMap<PeerId, usize>) {
        (self.stream, self.peer_indices) = (stream, peer_indices);
    }

    pub fn is_honest(&self, peer_id: &PeerId) -> bool {
        self.peer_indices
            .get(peer_id)
            .is_some_and(|index| self.peers[*index].is_honest())
    }

    pub fn get_attacker_group(&self, peer_index: usize) -> Option<&AttackerGroup> {
        Some(&self.scenario.attacker_groups[self.peers[peer_index].attacker_group?])
    }

    /// Returns the highest rendition that the peer at `peer_index` may play.
    pub fn get_max_rendition(&self, peer_index: usize) -> RenditionIndex {
        let class = &self.scenario.link_classes[self.peers[peer_index].link_class];
        let last_index = self.scenario.stream.rendition_ratios.len() - 1;
        RenditionIndex(class.max_rendition_index.unwrap_or(last_index) as u8)
    }

    /// Returns the emulated public addresses of `node`. No packet is ever sent to them.
    pub fn get_addresses(&self, node: Node) -> AddressRange {
        self.addresses.get_range(node)
    }

    /// Returns the owner of an emulated address.
    pub fn find_node(&self, address: SocketAddr) -> Option<Node> {
        self.addresses.find_node(address, self.hosts.len())
    }

    pub fn create_viewer_config(&self, peer_index: usize, generation: u32) -> ViewerConfig {
        let identity = self.create_identity(peer_index, generation);
        let splitters = self.hosts.iter().map(|host| host.address).collect();
        let peer_id = identity.public_key();
        let mut config = ViewerConfig::new(self.stream, splitters, identity);
        config.probes_before_join = true;
        config.monitor_credential = (self.peers[peer_index].role == PeerRole::Monitor)
            .then(|| Certificate::issue(&self.root_key, Role::Monitor, peer_id));
        self.apply_viewer_settings(peer_index, &mut config);
        config
    }

    /// Sets the fields of `config` that the scenario decides for the peer at `peer_index`.
    pub fn apply_viewer_settings(&self, peer_index: usize, config: &mut ViewerConfig) {
        let peer = &self.peers[peer_index];
        let class = &self.scenario.link_classes[peer.link_class];
        config.max_peer_count = class.max_peer_count.map(usize::from);
        config.max_rendition = (class.max_rendition_index)
            .and_then(|index| self.create_ladder().names().get(index).copied());
        // A monitor uploads nothing unless it is given a limit.
        config.max_upload_kbps = (class.max_upload_kbps).filter(|_| peer.role != PeerRole::Monitor);
        proofcast_viewer::lab::set_pull_repair(config, self.scenario.protocol.pull_repair);
    }

    /// Returns `None` for an honest peer. `stream_started_at` is on the attacker's clock.
    pub fn create_attacker_config(
        &self,
        peer_index: usize,
        coalition: &Arc<Coalition>,
        stream_started_at: Time,
    ) -> Option<AttackerConfig> {
        self.get_attacker_group(peer_index)
            .map(|group| AttackerConfig {
                behaviors: group.behaviors.clone(),
                coalition: coalition.clone(),
                stream_started_at,
                continues_after_expulsion: group.after_expulsion == AfterExpulsion::Continue,
            })
    }

    /// Returns the attackers' knowledge of every peer's first identity.
    pub fn create_coalition(&self) -> Coalition {
        let peers = self.peer_indices.iter();
        peers
            .map(|(peer_id, index)| (*peer_id, self.create_profile(*index, Time::MIN)))
            .collect()
    }

    /// Returns the attackers that get `capture`: all that replay it, or for a datagram one of them.
    pub fn list_replayers(&self, capture: &SharedCapture) -> Vec<usize> {
        let is_replaying = |group: &AttackerGroup| {
            group
                .behaviors
                .iter()
                .any(|behavior| behavior.modes.contains(&capture.get_mode()))
        };
        if !self.scenario.attacker_groups.iter().any(is_replaying) {
            return Vec::new();
        }
        let indices: Vec<_> = (0..self.peers.len())
            .filter(|index| self.get_attacker_group(*index).is_some_and(is_replaying))
            .collect();
        let SharedCapture::Datagram { bytes, .. } = capture else {
            return indices;
        };
        // A datagram ends with its MAC, which is uniform.
        let draw = bytes.last_chunk().map_or(0, |mac| u32::from_le_bytes(*mac));
        Vec::from_iter(
            (draw as usize)
                .checked_rem(indices.len())
                .map(|index| indices[index]),
        )
    }

    /// Describes a peer in the last session that started by `time`, or else in its first.
    pub fn create_profile(&self, peer_index: usize, time: Time) -> PeerProfile {
        let peer = &self.peers[peer_index];
        let started_count = peer
            .sessions
            .partition_point(|session| session.interval.start <= time);
        PeerProfile {
            role: peer.role,
            link_class: self.scenario.link_classes[peer.link_class].name.clone(),
            joined_at_s: convert_to_seconds(
                peer.sessions[started_count.saturating_sub(1)]
                    .interval
                    .start,
            ),
        }
    }

    pub fn is_selected(&self, selector: &Selector, peer_index: usize, time: Time) -> bool {
        selector.matches(
            &self.create_profile(peer_index, time),
            convert_to_seconds(time),
        )
    }

    /// Gives a viewer fault to a sample of the selected peers that are online when it starts.
    fn assign_fault(&mut self, fault_index: usize) {
        let fault = self.scenario.faults[fault_index].clone();
        if !fault.kind.is_viewer_fault() {
            return;
        }
        let interval = fault.get_interval(convert_to_time(fault.at_s));
        let mut affected = self.list_online_nodes(&fault.viewers, interval.start);
        affected.shuffle(&mut create_generator(
            self.scenario.seed,
            "fault",
            fault_index as u64,
        ));
        affected.truncate(fault.count_sample(affected.len()));
        let mut others = match &fault.kind {
            FaultKind::PeerPartition { other_viewers } => {
                self.list_online_nodes(other_viewers, interval.start)
            }
            _ => Vec::new(),
        };
        if others.iter().all(|node| affected.contains(node)) && others.len() < affected.len() {
            affected.retain(|node| !others.contains(node));
        } else if others.iter().any(|node| !affected.contains(node)) {
            others.retain(|node| !affected.contains(node));
        }
        for node in &affected {
            if let Node::Peer(index) = node {
                self.peers[*index].is_fault_target = true;
            }
        }
        for (side, other_side) in [(&affected, &others), (&others, &affected)] {
            let peer_fault = PeerFault {
                interval: interval.clone(),
                kind: fault.kind.clone(),
                unreachable: other_side
                    .iter()
                    .map(|node| self.get_addresses(*node))
                    .collect(),
            };
            for node in side {
                if let Node::Peer(index) = node {
                    self.peers[*index].faults.push(peer_fault.clone());
                }
            }
        }
    }

    fn list_online_nodes(&self, selector: &Selector, time: Time) -> Vec<Node> {
        if *selector == Selector::Splitter {
            return (0..self.hosts.len()).map(Node::Host).collect();
        }
        (0..self.peers.len())
            .filter(|index| {
                self.peers[*index].is_online(time) && self.is_selected(selector, *index, time)
            })
            .map(Node::Peer)
            .collect()
    }
}

impl PeerPlan {
    pub fn is_honest(&self) -> bool {
        self.role != PeerRole::Attacker
    }

    pub fn find_session(&self, time: Time) -> Option<&Session> {
        self.sessions
            .iter()
            .find(|session| session.interval.contains(&time))
    }

    pub fn is_online(&self, time: Time) -> bool {
        self.find_session(time).is_some()
    }
}

impl std::fmt::Display for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Host(index) => write!(formatter, "host {index}"),
            Self::Peer(index) => write!(formatter, "peer {index}"),
        }
    }
}
