//! Which teams are open, and for which rendition. A team's members all play one rendition, and its index
//! passes to another rendition only while it is empty.

use proofcast_proto::wire::Join;
use proofcast_proto::{Catalog, MAX_RENDITION_COUNT, PerRendition, RenditionIndex};

use super::member_table::{MemberTable, TeamRecords};
use crate::config::{Limits, MAX_TEAM_COUNT};

/// A team opens when the teams are this full on average, because hashing fills them unevenly.
const SPLIT_FILL_RATIO: f64 = 0.92;

/// A team closes when the others can absorb it and stay this empty, so that the count does not oscillate.
const MERGE_FILL_RATIO: f64 = 0.75;

/// The indices of each rendition's open teams, in the order of their opening.
pub type OpenTeams = PerRendition<Vec<usize>>;

pub struct TeamLayout {
    limits: Limits,
    /// The other teams take no new members. They are hosted, or are being merged into these.
    open_teams: OpenTeams,
    /// By team index.
    is_open: Vec<bool>,
    /// `None` before the first epoch.
    catalog: Option<Catalog>,
}

impl TeamLayout {
    pub fn new(limits: &Limits) -> Self {
        Self {
            limits: limits.clone(),
            open_teams: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| Vec::new()),
            is_open: vec![false; MAX_TEAM_COUNT as usize],
            catalog: None,
        }
    }

    pub fn open_teams(&self) -> &OpenTeams {
        &self.open_teams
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

    /// Returns the rendition in which the viewer of `join` should start.
    pub fn select_rendition(&self, join: &Join) -> RenditionIndex {
        let Some(catalog) = &self.catalog else {
            return RenditionIndex::LOWEST;
        };
        let best = catalog.select_rendition(join.max_rendition.as_deref().copied());
        // One that is watching continues without a gap, and switches later. Any other has at most prefetched.
        (join.played.as_ref().filter(|_| join.resume.is_some()))
            .map(|played| played.rendition)
            .filter(|played| *played < best && !catalog.is_stopped(*played))
            .unwrap_or(best)
    }

    /// Yields the renditions up to `preferred` that a viewer could enter instead, best first.
    pub fn list_renditions(
        &self,
        preferred: RenditionIndex,
    ) -> impl Iterator<Item = RenditionIndex> {
        let lower = RenditionIndex::list_all(preferred.as_usize()).rev();
        std::iter::once(preferred).chain(lower.filter(|index| !self.is_stopped(*index)))
    }

    /// Replicates the active splitter's teams.
    pub fn replace_open_teams(&mut self, open_teams: &OpenTeams) {
        self.is_open.fill(false);
        for (rendition, indices) in self.open_teams.iter_mut() {
            *indices = open_teams.get(rendition).cloned().unwrap_or_default();
            indices.retain(|index| {
                (self.is_open.get_mut(*index))
                    .is_some_and(|is_open| !std::mem::replace(is_open, true))
            });
        }
    }

    /// Opens or closes at most one team of `rendition` to suit its members and `newcomer_count` more, or as
    /// many as [`Limits::min_team_count`] demands. The teams of `arrivals` would take nobody, and stay closed.
    pub fn resize_rendition(
        &mut self,
        members: &MemberTable,
        rendition: RenditionIndex,
        newcomer_count: usize,
        arrivals: &super::arrivals::Arrivals,
    ) {
        let count = self.select_team_count(members, rendition, newcomer_count);
        for index in Vec::from_iter(self.open_teams[rendition].iter().copied().skip(count)) {
            self.is_open[index] = false;
        }
        self.open_teams[rendition].truncate(count);
        let capacity = self.open_teams[rendition].len() * self.limits.team_capacity as usize;
        if newcomer_count > 0
            && members.count_rendition_members(rendition) >= capacity
            && self.list_closed_teams(members).next().is_none()
        {
            self.close_empty_team(members, rendition);
        }
        while self.open_teams[rendition].len() < count
            && let Some(index) = self.list_closed_teams(members).find(|index| {
                (members.teams().get(*index))
                    .is_none_or(|team| team.member_count() == 0 || team.rendition() == rendition)
                    && !arrivals.contains_index(*index)
            })
        {
            self.is_open[index] = true;
            self.open_teams[rendition].push(index);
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

    /// Frees an index for `rendition`, such as one that [`Limits::min_team_count`] has opened for another.
    fn close_empty_team(&mut self, members: &MemberTable, rendition: RenditionIndex) {
        let is_empty = |index: &usize| {
            (members.teams().get(*index)).is_none_or(|team| team.member_count() == 0)
        };
        for (_, indices) in (self.open_teams.iter_mut()).filter(|(other, _)| *other != rendition) {
            if let Some(position) = indices.iter().rposition(is_empty) {
                self.is_open[indices.remove(position)] = false;
                return;
            }
        }
    }

    fn select_team_count(
        &self,
        members: &MemberTable,
        rendition: RenditionIndex,
        newcomer_count: usize,
    ) -> usize {
        let (limits, count) = (&self.limits, self.open_teams[rendition].len());
        let closed_teams = (members.teams().iter().enumerate()).filter_map(|(index, team)| {
            (team.rendition() == rendition && !self.is_open[index]).then_some(team)
        });
        let hosted_count: usize = closed_teams.clone().map(TeamRecords::hosted_count).sum();
        let viewer_count = members.count_rendition_members(rendition) + newcomer_count;
        let full_team_count =
            viewer_count.saturating_sub(hosted_count) as f64 / f64::from(limits.team_capacity);
        let merging_teams = closed_teams.filter(|team| team.member_count() > team.hosted_count());
        let is_merging = merging_teams.count() > count / 8;
        let count = if viewer_count == 0 {
            count.saturating_sub(1)
        } else if full_team_count > (count as f64 * SPLIT_FILL_RATIO).max(1.0) {
            count + 1
        } else if full_team_count < (count as f64 - 1.0) * MERGE_FILL_RATIO && !is_merging {
            count - 1
        } else {
            count.max(1)
        };
        let highest = self
            .catalog
            .as_ref()
            .map_or(0, |catalog| catalog.renditions.rendition_count() - 1);
        count.max(if rendition.as_usize() == highest {
            limits.min_team_count as usize
        } else {
            0
        })
    }

    fn is_stopped(&self, rendition: RenditionIndex) -> bool {
        (self.catalog.as_ref()).is_some_and(|catalog| catalog.is_stopped(rendition))
    }
}
