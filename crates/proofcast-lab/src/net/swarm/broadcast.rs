//! The identities with which a swarm joins a real broadcast.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::SystemTime;

use foldhash::{HashMap, HashSet};
use proofcast_proto::wire::encode_message;
use proofcast_proto::{Certificate, Role, SecretKey};
use proofcast_viewer::ViewerConfig;

use crate::attack::PeerRole;
use crate::net::peer::list_known_generations;
use crate::net::shaping::Cache;
use crate::net::{GroupChoice, Placement, TicketIssuer};
use crate::plan::Plan;

pub struct Broadcast {
    /// Those of the stream link, with which a viewer starts.
    pub(super) splitters: Vec<SocketAddr>,
    /// Every splitter whose traffic and blocks are recorded.
    pub all_splitters: Arc<HashSet<SocketAddr>>,
    /// By peer index and generation.
    pub(super) identities: HashMap<(usize, u32), SecretKey>,
    pub cache: Option<Cache>,
    pub(super) stream_start: SystemTime,
    pub(super) placement: Placement,
    pub(super) team_index: usize,
    /// With the address under which the splitters see this machine.
    pub(super) group: Option<(GroupChoice, IpAddr)>,
    pub(super) root_key: Option<SecretKey>,
    pub(super) ticket_issuer: Option<TicketIssuer>,
}

impl Broadcast {
    pub fn create_viewer_config(
        &self,
        plan: &Plan,
        peer_index: usize,
        generation: u32,
    ) -> ViewerConfig {
        let identity = self.create_identity(plan, peer_index, generation);
        let peer_id = identity.public_key();
        let mut config = ViewerConfig::new(plan.stream, self.splitters.clone(), identity);
        config.ticket = (self.ticket_issuer.as_ref()).map(|issuer| issuer.issue_ticket(peer_id));
        config.monitor_credential = (self.get_issuer(plan, peer_index))
            .map(|root_key| Certificate::issue(root_key, Role::Monitor, peer_id));
        plan.apply_viewer_settings(peer_index, &mut config);
        config
    }

    /// Derives the identities that [`list_known_generations`] names. Each takes as many attempts
    /// as the region has teams, which during the run would delay the other viewers of its thread.
    pub(super) fn prepare_identities(&mut self, plan: &Plan, thread_count: usize) {
        let keys = Vec::from_iter((0..plan.peers.len()).flat_map(|index| {
            list_known_generations(plan, index).map(move |generation| (index, generation))
        }));
        let create_entry = |key: &(usize, u32)| (*key, self.create_identity(plan, key.0, key.1));
        self.identities = std::thread::scope(|scope| {
            let threads = Vec::from_iter(
                (keys.chunks(keys.len().div_ceil(thread_count).max(1)))
                    .map(|keys| scope.spawn(|| Vec::from_iter(keys.iter().map(create_entry)))),
            );
            (threads.into_iter())
                .flat_map(|thread| thread.join().expect("`create_identity` does not panic"))
                .collect()
        });
    }

    /// Every shard derives the same key. It depends on the start time, because the bans of an earlier
    /// run remain, and a monitor's depends on the root key, because its credential is real.
    pub fn create_identity(&self, plan: &Plan, peer_index: usize, generation: u32) -> SecretKey {
        if let Some(identity) = self.identities.get(&(peer_index, generation)) {
            return identity.clone();
        }
        let secret = self.get_issuer(plan, peer_index).map(SecretKey::to_bytes);
        let mut hasher = blake3::Hasher::new_derive_key("proofcast lab swarm identity");
        let mut seeds = hasher
            .update(&encode_message(&(
                plan.scenario.seed,
                self.stream_start,
                peer_index,
                generation,
                secret,
            )))
            .finalize_xof();
        loop {
            let mut seed = [0; 32];
            seeds.fill(&mut seed);
            let identity = SecretKey::from_bytes(&seed);
            if self.placement.get_team_index(&identity, secret.is_some()) == self.team_index
                && self.group.as_ref().is_none_or(|(group, address)| {
                    (self.placement).is_in_group(&identity, secret.is_some(), *address, group)
                })
            {
                return identity;
            }
        }
    }

    fn get_issuer(&self, plan: &Plan, peer_index: usize) -> Option<&SecretKey> {
        self.root_key
            .as_ref()
            .filter(|_| plan.peers[peer_index].role == PeerRole::Monitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn viewer_has_the_peer_limit_of_its_link_class() {
        let text = include_str!("../../../../../scenarios/match_night_bounded.toml");
        let plan = Plan::new(Scenario::parse(text).unwrap());
        let broadcast = Broadcast {
            splitters: Vec::new(),
            all_splitters: Arc::default(),
            identities: HashMap::default(),
            cache: None,
            stream_start: SystemTime::UNIX_EPOCH,
            placement: Placement::UNKNOWN,
            team_index: 0,
            group: None,
            root_key: None,
            ticket_issuer: None,
        };
        let config = broadcast.create_viewer_config(&plan, 10, 0);
        assert_eq!(config.max_peer_count, Some(32));
    }
}
