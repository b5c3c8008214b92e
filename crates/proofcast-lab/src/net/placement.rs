//! Predicts a viewer's group and team, which takes the broadcaster's placement secret.

use std::net::IpAddr;

use anyhow::ensure;
use proofcast_node::config::ConfigFile;
use proofcast_node::key_file::{KeyKind, load_key};
use proofcast_proto::{AccountId, PeerId, SecretKey, StreamId};
use proofcast_splitter::{RegionTable, compute_placement, compute_team_index};

use super::tickets::format_account_name;

#[derive(Clone, Copy)]
pub struct Placement {
    secret: [u8; 32],
    needs_tickets: bool,
    /// The teams that each group keeps open. The prediction holds until a group opens another.
    pub team_count: usize,
}

/// One of the groups of a config.
pub struct GroupChoice {
    name: String,
    all_names: Vec<String>,
    regions: RegionTable,
}

impl Placement {
    /// Without the secret, all viewers count as one team.
    pub const UNKNOWN: Self = Self {
        secret: [0; 32],
        needs_tickets: false,
        team_count: 1,
    };

    pub fn load(config: &ConfigFile, stream: StreamId) -> anyhow::Result<Self> {
        ensure!(
            config.stream.root_key() == stream.root_key(),
            "the config and the stream link are for different streams"
        );
        Ok(Self {
            secret: load_key(&config.placement_key_file, KeyKind::Placement)?.to_bytes(),
            needs_tickets: config.tickets.is_some(),
            team_count: config.limits.min_team_count as usize,
        })
    }

    pub fn check_team_index(&self, index: usize) -> anyhow::Result<()> {
        ensure!(
            index < self.team_count,
            "the team index is {index}, expected less than min_team_count ({})",
            self.team_count
        );
        Ok(())
    }

    pub fn get_team_index(&self, identity: &SecretKey, is_monitor: bool) -> usize {
        let peer_id = identity.public_key();
        let account = self.get_account(peer_id, is_monitor);
        compute_team_index(&self.secret, peer_id, account, self.team_count)
    }

    /// Returns whether a viewer with `identity` at `address` belongs in `group`.
    pub fn is_in_group(
        &self,
        identity: &SecretKey,
        is_monitor: bool,
        address: IpAddr,
        group: &GroupChoice,
    ) -> bool {
        let peer_id = identity.public_key();
        compute_placement(
            &self.secret,
            &group.regions,
            group.all_names.iter().map(String::as_str),
            address,
            peer_id,
            self.get_account(peer_id, is_monitor),
            self.team_count,
        )
        .is_some_and(|(name, _)| name == group.name)
    }

    fn get_account(&self, peer_id: PeerId, is_monitor: bool) -> Option<AccountId> {
        (self.needs_tickets && !is_monitor)
            .then(|| AccountId::from_name(&format_account_name(peer_id)))
    }
}

impl GroupChoice {
    /// Returns `None` if `config` has one group and `name` is `None`.
    pub fn load(config: &ConfigFile, name: Option<&str>) -> anyhow::Result<Option<Self>> {
        let all_names = Vec::from_iter(config.groups.keys().cloned());
        let Some(name) = name else {
            ensure!(
                all_names.len() == 1,
                "the config has {} groups, so the choice of a team needs a group",
                all_names.len()
            );
            return Ok(None);
        };
        ensure!(
            config.groups.contains_key(name),
            "the config has no group {name:?}"
        );
        Ok(Some(Self {
            name: name.to_owned(),
            all_names,
            regions: config.load_regions()?,
        }))
    }

    /// Fails unless the group takes viewers from `address`.
    pub fn check_address(&self, address: IpAddr) -> anyhow::Result<()> {
        ensure!(
            self.regions.find_region(address) == self.regions.get_group_region(&self.name),
            "this machine's address {address} is not in the region of group {:?}",
            self.name
        );
        Ok(())
    }
}
