//! The hosted teams that keep taking the viewers whom the secret hashes would have placed in them at their lost group.
//!
//! Those teams then stay as full as they were, and no host opens further ones. It applies only where the hash
//! of the identity or the account selects the team: a prefix's ordinal has no meaning in another group.

use std::collections::BTreeMap;

use proofcast_proto::RegionName;
use serde::{Deserialize, Serialize};

use super::placement::{get_group_key, select_bucket, select_group};
use super::team_layout::TeamPool;
use crate::config::SplitterConfig;
use crate::record::MemberRecord;

/// The position of a team among the open ones of its pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub index: usize,
    pub count: usize,
}

/// Where a hosted team stood in its lost group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HomeTeam {
    pub group_name: String,
    pub group_region: Option<RegionName>,
    pub pool: TeamPool,
    pub bucket: Bucket,
}

pub struct HomeTeams {
    secret: [u8; 32],
    own_name: String,
    own_region: Option<RegionName>,
    /// By team index.
    teams: BTreeMap<usize, HomeTeam>,
}

impl HomeTeam {
    pub fn contains_hash(&self, placement_hash: u64) -> bool {
        select_bucket(placement_hash, self.bucket.count) == self.bucket.index
    }
}

impl HomeTeams {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            secret: config.placement_secret,
            own_name: config.group_name.clone(),
            own_region: config.get_region(),
            teams: BTreeMap::new(),
        }
    }

    pub fn list_teams(&self) -> impl Iterator<Item = (usize, &HomeTeam)> {
        self.teams.iter().map(|(index, team)| (*index, team))
    }

    pub fn insert_team(
        &mut self,
        team_index: usize,
        create_team: impl FnOnce() -> Option<HomeTeam>,
    ) {
        if !self.teams.contains_key(&team_index) {
            self.teams
                .extend(create_team().map(|team| (team_index, team)));
        }
    }

    pub fn retain_teams(&mut self, is_retained: impl Fn(usize) -> bool) {
        self.teams.retain(|index, _| is_retained(*index));
    }

    /// Returns the index of the hosted team that the hashes prefer to this group's own teams for `record`.
    pub fn find_team_index(&self, record: &MemberRecord) -> Option<usize> {
        if self.teams.is_empty() || record.source.is_some() || record.is_monitor {
            return None;
        }
        let homes = (self.list_teams())
            .filter(|(_, team)| {
                team.pool == record.get_pool() && team.contains_hash(record.placement_hash)
            })
            .map(|(index, team)| (team.group_name.as_str(), team.group_region, Some(index)));
        let own = (self.own_name.as_str(), self.own_region, None);
        let group_key = get_group_key(record.peer_id, record.account, record.placement_hash);
        select_group(&self.secret, (record.region, group_key), homes.chain([own]))?
    }
}
