//! Which teams are open, and for which pool. A team's members are all of one pool, and its index passes to
//! another pool only while it is empty.

use std::collections::{BTreeMap, BTreeSet};

use proofcast_proto::wire::Join;
use proofcast_proto::{Catalog, RegionName, RenditionIndex};
use serde::{Deserialize, Serialize};

use super::arrivals::Arrivals;
use super::member_table::{MemberTable, TeamRecords};
use crate::config::{Limits, MAX_TEAM_COUNT, SplitterConfig};

/// A team opens when the teams are this full on average, because hashing fills them unevenly.
pub const SPLIT_FILL_RATIO: f64 = 0.92;

/// A team closes when the others can absorb it and stay this empty, so that the count does not oscillate.
const MERGE_FILL_RATIO: f64 = 0.75;

/// The indices of each pool's open teams, in the order of their opening.
pub type OpenTeams = BTreeMap<TeamPool, Vec<usize>>;

/// The teams among which the secret hash selects: those of one rendition and one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TeamPool {
    pub rendition: RenditionIndex,
    pub region: Option<RegionName>,
}

pub struct TeamLayout {
    limits: Limits,
    /// That of this group.
    region: Option<RegionName>,
    /// The other teams take no new members. They are hosted, or are being merged into these.
    open_teams: OpenTeams,
    /// By team index.
    is_open: Vec<bool>,
    /// `None` before the first epoch.
    catalog: Option<Catalog>,
}

impl TeamLayout {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            limits: config.limits.clone(),
            region: config.get_region(),
            open_teams: OpenTeams::new(),
            is_open: vec![false; MAX_TEAM_COUNT as usize],
            catalog: None,
        }
    }

    pub fn open_teams(&self) -> &OpenTeams {
        &self.open_teams
    }

    pub fn get_open_teams(&self, pool: TeamPool) -> &[usize] {
        self.open_teams.get(&pool).map_or(&[], Vec::as_slice)
    }

    /// Yields the pools of `rendition` that a viewer of `region` may enter: its own, then the other open ones.
    pub fn list_pools(
        &self,
        rendition: RenditionIndex,
        region: Option<RegionName>,
    ) -> impl Iterator<Item = TeamPool> {
        let others = (self.open_teams.keys().copied())
            .filter(move |pool| pool.rendition == rendition && pool.region != region);
        std::iter::once(TeamPool { rendition, region }).chain(others)
    }

    /// Returns the pool for which the team at `team_index` is open.
    pub fn find_pool(&self, team_index: usize) -> Option<TeamPool> {
        let mut pools = self.open_teams.iter();
        pools.find_map(|(pool, indices)| indices.contains(&team_index).then_some(*pool))
    }

    pub fn is_open(&self, team_index: usize) -> bool {
        self.is_open[team_index]
    }

    /// Returns the count of teams that must exist for the open ones.
    pub fn count_required_teams(&self) -> usize {
        (self.open_teams.values().flatten().max()).map_or(0, |index| index + 1)
    }

    pub fn set_catalog(&mut self, catalog: Catalog) {
        self.catalog = Some(catalog);
    }

    /// Returns the rendition in which the viewer of `join` should start, and the highest that it accepts.
    pub fn select_rendition(&self, join: &Join) -> (RenditionIndex, RenditionIndex) {
        let Some(catalog) = &self.catalog else {
            return Default::default();
        };
        let max_name = join.max_rendition.as_deref().copied();
        let limit = catalog.find_limit(max_name);
        // With fewer teams, a low start could take the last one, and nobody could rise.
        let max_kbps = (join.max_bitrate_kbps).filter(|_| self.has_team_for_each_rendition());
        // One that is watching continues without a gap, and switches later. Any other has at most prefetched.
        let start = (join.played.as_ref().filter(|_| join.resume.is_some()))
            .map(|played| played.rendition)
            .filter(|played| *played <= limit && !catalog.is_stopped(*played))
            .unwrap_or_else(|| catalog.select_start(max_name, max_kbps));
        (start, limit)
    }

    /// Yields `preferred`, the lower renditions, and then the higher ones up to `limit`.
    pub fn list_renditions(
        &self,
        preferred: RenditionIndex,
        limit: RenditionIndex,
    ) -> impl Iterator<Item = RenditionIndex> {
        let lower = RenditionIndex::list_all(preferred.as_usize()).rev();
        let higher = RenditionIndex::list_all(limit.as_usize() + 1).skip(preferred.as_usize() + 1);
        std::iter::once(preferred)
            .chain(lower.chain(higher).filter(|index| !self.is_stopped(*index)))
    }

    /// Replicates the active splitter's teams.
    pub fn replace_open_teams(&mut self, open_teams: &OpenTeams) {
        self.is_open.fill(false);
        self.open_teams.clone_from(open_teams);
        for indices in self.open_teams.values_mut() {
            indices.retain(|index| {
                (self.is_open.get_mut(*index))
                    .is_some_and(|is_open| !std::mem::replace(is_open, true))
            });
        }
    }

    /// Opens or closes a team of each pool to suit its members.
    pub fn resize_pools(&mut self, members: &MemberTable, arrivals: &Arrivals) {
        let pools = (self.open_teams.keys().copied()).chain(members.list_pools());
        for pool in BTreeSet::from_iter(pools.chain([self.get_main_pool()])) {
            self.open_hosted_team(members, pool, arrivals);
            self.resize_pool(members, pool, 0, arrivals);
        }
        if !arrivals.has_reserved_team() {
            self.close_surplus_team(members);
        }
    }

    pub fn close_team(&mut self, team_index: usize) {
        if std::mem::replace(&mut self.is_open[team_index], false) {
            self.open_teams.retain(|_, indices| {
                indices.retain(|index| *index != team_index);
                !indices.is_empty()
            });
        }
    }

    /// Yields the closed indices beyond the limit on teams that a move may use for a time.
    pub fn list_surplus_teams(&self) -> impl Iterator<Item = usize> {
        let max_count = self.limits.max_team_count;
        (max_count as usize..(max_count * 2).min(MAX_TEAM_COUNT) as usize)
            .filter(|index| !self.is_open[*index])
    }

    /// Opens or closes at most one team of `pool` to suit its members and `newcomer_count` more, or as
    /// many as [`Limits::min_team_count`] demands. The teams of `arrivals` would take nobody, and stay closed.
    pub fn resize_pool(
        &mut self,
        members: &MemberTable,
        pool: TeamPool,
        newcomer_count: usize,
        arrivals: &Arrivals,
    ) {
        let count = self.select_team_count(members, pool, newcomer_count, arrivals);
        let mut indices = self.open_teams.remove(&pool).unwrap_or_default();
        for index in indices.drain(count.min(indices.len())..) {
            self.is_open[index] = false;
        }
        let capacity = indices.len() * self.limits.team_capacity as usize;
        if newcomer_count > 0
            && members.count_pool_members(pool) >= capacity
            && self.list_closed_teams(members).next().is_none()
        {
            self.close_empty_team(members);
        }
        let required_count =
            1.max(self.limits.min_team_count as usize * usize::from(pool == self.get_main_pool()));
        while indices.len() < count {
            if indices.len() >= required_count && self.is_rest_reserved(members, pool.rendition) {
                break;
            }
            let get_team = |index: &usize| {
                (members.teams().get(*index)).filter(|team| team.member_count() > 0)
            };
            let candidates = self.list_closed_teams(members).filter(|index| {
                get_team(index).map_or(!arrivals.contains_index(*index), |team| {
                    team.pool() == pool && !arrivals.is_reserved(*index)
                })
            });
            // An arriving team may have replaced the only open one.
            let has_no_team = indices.is_empty() && self.open_teams.is_empty();
            let surplus_index = (self.list_surplus_teams())
                .take_while(|_| newcomer_count > 0 && has_no_team && arrivals.has_reserved_team())
                .find(|index| get_team(index).is_none() && !arrivals.contains_index(*index));
            let candidates = candidates.chain(surplus_index);
            // A pool that has mostly hosted teams needs no further index.
            let prefers_hosted = indices.is_empty() || members.is_mostly_hosted(pool);
            let Some(index) =
                candidates.min_by_key(|index| prefers_hosted && get_team(index).is_none())
            else {
                break;
            };
            self.is_open[index] = true;
            indices.push(index);
        }
        if !indices.is_empty() {
            self.open_teams.insert(pool, indices);
        }
    }

    /// Yields the indices that the limit on teams allows, and that are not open. The teams of a stopped
    /// rendition carry no media and do not count, or a full group could move none of their members.
    pub fn list_closed_teams(&self, members: &MemberTable) -> impl Iterator<Item = usize> + use<> {
        let is_stopped =
            |team: &&TeamRecords| team.member_count() > 0 && self.is_stopped(team.rendition());
        let count =
            self.limits.max_team_count as usize + members.teams().iter().filter(is_stopped).count();
        Vec::from_iter(
            (0..count.min(MAX_TEAM_COUNT as usize)).filter(|index| !self.is_open[*index]),
        )
        .into_iter()
    }

    /// Opens the largest hosted team of a pool that has mostly such, if it is larger than the open ones. Those would
    /// otherwise take every newcomer, and expelled forgers return far more often than other viewers arrive.
    fn open_hosted_team(&mut self, members: &MemberTable, pool: TeamPool, arrivals: &Arrivals) {
        if !members.is_mostly_hosted(pool) {
            return;
        }
        let (teams, indices) = (members.teams(), self.get_open_teams(pool));
        let open_count: usize = indices
            .iter()
            .map(|index| teams[*index].member_count())
            .sum();
        let hosted_teams = (self.list_closed_teams(members))
            .filter(|index| !arrivals.is_reserved(*index))
            .filter_map(|index| {
                Some((
                    teams
                        .get(index)
                        .filter(|team| team.pool() == pool)?
                        .hosted_count(),
                    index,
                ))
            });
        if let Some((hosted_count, index)) = hosted_teams.max()
            && hosted_count * indices.len() > open_count
        {
            let full_team_count =
                members.count_pool_members(pool) as f64 / f64::from(self.limits.team_capacity);
            let indices = self.open_teams.entry(pool).or_default();
            if !needs_further_team(full_team_count, indices.len())
                && let Some(replaced_index) = indices.pop()
            {
                self.is_open[replaced_index] = false;
            }
            indices.insert(0, index);
            self.is_open[index] = true;
        }
    }

    /// Returns whether the closed teams are needed by the renditions below `rendition` that have no team, or
    /// no member could switch down. They take newcomers too, so no capacity is lost.
    fn is_rest_reserved(&self, members: &MemberTable, rendition: RenditionIndex) -> bool {
        let lacks_team = |lower: &RenditionIndex| {
            !self.is_stopped(*lower) && self.open_teams.keys().all(|pool| pool.rendition != *lower)
        };
        let reserved_count = RenditionIndex::list_all(rendition.as_usize())
            .filter(lacks_team)
            .count();
        reserved_count > 0
            && self.has_team_for_each_rendition()
            && self.list_closed_teams(members).count() <= reserved_count
    }

    fn has_team_for_each_rendition(&self) -> bool {
        self.get_main_pool().rendition.as_usize() < self.limits.max_team_count as usize
    }

    /// Closes the team that newcomers have opened beyond the limit while another team was arriving.
    fn close_surplus_team(&mut self, members: &MemberTable) {
        let max_count = self.limits.max_team_count as usize;
        let open_indices = self.open_teams.values().flatten().copied();
        let is_in_use =
            |team: &&TeamRecords| team.member_count() > 0 && !self.is_stopped(team.rendition());
        if let Some(index) = open_indices.max().filter(|index| *index >= max_count)
            && members
                .teams()
                .iter()
                .take(max_count)
                .filter(is_in_use)
                .count()
                == max_count
        {
            self.close_team(index);
        }
    }

    /// Frees an index, such as one that [`Limits::min_team_count`] has opened.
    fn close_empty_team(&mut self, members: &MemberTable) {
        let is_empty = |index: &usize| {
            (members.teams().get(*index)).is_none_or(|team| team.member_count() == 0)
        };
        for indices in self.open_teams.values_mut() {
            if let Some(position) = indices.iter().rposition(is_empty) {
                self.is_open[indices.remove(position)] = false;
                return;
            }
        }
    }

    fn select_team_count(
        &self,
        members: &MemberTable,
        pool: TeamPool,
        newcomer_count: usize,
        arrivals: &Arrivals,
    ) -> usize {
        let (limits, count) = (&self.limits, self.get_open_teams(pool).len());
        let closed_teams = (members.teams().iter().enumerate()).filter_map(|(index, team)| {
            (team.pool() == pool && !self.is_open[index]).then_some(team)
        });
        let hosted_count: usize = closed_teams.clone().map(TeamRecords::hosted_count).sum();
        let viewer_count = members.count_pool_members(pool) + newcomer_count;
        // An arriving team needs no open one, and monitors keep none open for another region.
        let needs_open_team = |(index, team): (usize, &TeamRecords)| {
            team.pool() == pool
                && team.member_count()
                    > team.monitor_count() * usize::from(pool.region != self.region)
                && !arrivals.is_reserved(index)
        };
        let is_unused =
            newcomer_count == 0 && !members.teams().iter().enumerate().any(needs_open_team);
        let full_team_count =
            viewer_count.saturating_sub(hosted_count) as f64 / f64::from(limits.team_capacity);
        let merging_teams = closed_teams.filter(|team| team.member_count() > team.hosted_count());
        let is_merging = merging_teams.count() > count / 8;
        let count = if is_unused {
            count.saturating_sub(1)
        } else if needs_further_team(full_team_count, count) {
            count + 1
        } else if full_team_count < (count as f64 - 1.0) * MERGE_FILL_RATIO && !is_merging {
            count - 1
        } else {
            count.max(1)
        };
        count.max(limits.min_team_count as usize * usize::from(pool == self.get_main_pool()))
    }

    /// Returns the pool of the highest rendition in this group's region.
    fn get_main_pool(&self) -> TeamPool {
        let rendition_count =
            (self.catalog.as_ref()).map_or(1, |catalog| catalog.renditions.rendition_count());
        TeamPool {
            rendition: RenditionIndex(rendition_count as u8 - 1),
            region: self.region,
        }
    }

    fn is_stopped(&self, rendition: RenditionIndex) -> bool {
        (self.catalog.as_ref()).is_some_and(|catalog| catalog.is_stopped(rendition))
    }
}

fn needs_further_team(full_team_count: f64, team_count: usize) -> bool {
    full_team_count > (team_count as f64 * SPLIT_FILL_RATIO).max(1.0)
}
