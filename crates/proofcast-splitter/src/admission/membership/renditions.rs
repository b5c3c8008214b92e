//! Keeps teams open for each region and rendition, and moves members between renditions.

use std::collections::BTreeMap;

use proofcast_proto::wire::{Notice, RenditionRequest};
use proofcast_proto::{Catalog, RenditionIndex, SessionId, Time};

use super::Membership;
use crate::admission::placement::Assignment;
use crate::admission::team_layout::{OpenTeams, TeamPool};
use crate::outbox::Outbox;
use crate::record::MemberRecord;

/// A team with fewer viewers gets its blocks from the splitter, and so has no relay to monitor.
const MIN_MONITORED_COUNT: usize = 8;

/// A move to another rendition that has a team. No other change of the members may precede its application.
pub struct RenditionSwitch {
    /// It has the new rendition.
    record: MemberRecord,
    assignment: Assignment,
}

impl RenditionSwitch {
    pub fn rendition(&self) -> RenditionIndex {
        self.record.rendition
    }
}

impl Membership {
    /// Opens or closes a team of each pool to suit its members.
    pub fn resize_teams(&mut self, outbox: &mut Outbox) {
        (self.placement.layout).resize_pools(&self.members, &self.placement.arrivals);
        self.allocate_teams(0, outbox);
    }

    pub fn set_open_teams(&mut self, open_teams: &OpenTeams, outbox: &mut Outbox) {
        self.placement.layout.replace_open_teams(open_teams);
        self.allocate_teams(0, outbox);
    }

    pub fn set_catalog(&mut self, catalog: Catalog) {
        self.placement.layout.set_catalog(catalog);
    }

    /// Returns `None` if the member is to stay in its team.
    pub fn plan_switch(
        &mut self,
        now: Time,
        session: SessionId,
        request: RenditionRequest,
        outbox: &mut Outbox,
    ) -> Option<RenditionSwitch> {
        let mut record = self.members.get_record(session)?.clone();
        let previous = record.rendition;
        let renditions = self
            .placement
            .layout
            .list_renditions(request.target, request.target);
        let renditions = Vec::from_iter(renditions.take_while(|rendition| {
            *rendition != previous && (*rendition > previous) == (request.target > previous)
        }));
        let vacant_index = renditions.into_iter().find_map(|rendition| {
            record.rendition = rendition;
            self.find_vacancy(&mut record, outbox)
        })?;
        let assignment = (self.placement).assign_team(
            &self.members,
            &record,
            vacant_index,
            &self.notices,
            &mut self.random,
        );
        // A member that needs a lower rendition cannot wait. No member can move up and down faster than it rises.
        if record.rendition > previous {
            let (index, hash) = (assignment.team_index, record.placement_hash);
            let member_count = self.members.teams()[index].member_count();
            if self.placement.shard_lags().is_overloaded(index)
                || !self.rises.take_token(now, hash, index, member_count)
                || !self.placement.take_move_token(now, &self.members, index)
            {
                return None;
            }
            self.rises.record_rise(now, hash);
        }
        Some(RenditionSwitch { record, assignment })
    }

    /// Asks one monitor to leave a rendition with more monitors than teams, for one with fewer. Until it has
    /// switched, every call selects the same monitor.
    pub(super) fn spread_monitors(&self, outbox: &mut Outbox) {
        let mut surpluses = BTreeMap::<RenditionIndex, isize>::new();
        for team in self.members.teams() {
            let has_relays = team.member_count() >= MIN_MONITORED_COUNT + team.monitor_count();
            *surpluses.entry(team.rendition()).or_default() +=
                team.monitor_count() as isize - isize::from(has_relays);
        }
        let Some((target, _)) = surpluses.iter().rfind(|(_, surplus)| **surplus < 0) else {
            return;
        };
        if surpluses.values().all(|surplus| *surplus <= 0) {
            return;
        }
        let monitors = (self.members.list_records()).filter(|record| {
            record.is_monitor
                && surpluses[&record.rendition] > 0
                && self.notices.contains_member(record.session)
        });
        if let Some(session) = monitors.map(|record| record.session).min() {
            outbox.send_notice(session, Notice::MonitoredRendition(*target));
        }
    }

    pub fn apply_switch(&mut self, now: Time, switch: RenditionSwitch, outbox: &mut Outbox) {
        if let Some(location) = self.members.get_location(switch.record.session) {
            (self.moves).record_switch(now, switch.record.peer_id, location.team_index);
        }
        let team_index = self.vacate_slot(now, switch.assignment, outbox);
        self.move_member(now, switch.record, team_index, outbox);
    }

    /// Returns a team of the rendition of `record` that has room for it, which may have just opened, and
    /// sets `team_region`. The team is of another region only if the group has no room in the member's own.
    pub(super) fn find_vacancy(
        &mut self,
        record: &mut MemberRecord,
        outbox: &mut Outbox,
    ) -> Option<usize> {
        record.team_region = record.region;
        if let Some(index) = self.placement.find_vacant_home(&self.members, record) {
            return Some(index);
        }
        if !record.is_monitor || self.placement.select_team(&self.members, record).is_none() {
            self.open_own_team(record, outbox);
        }
        let layout = &self.placement.layout;
        let mut pools = layout.list_pools(record.rendition, record.region);
        let team_index = pools.find_map(|pool| {
            record.set_pool(pool);
            self.placement.select_team(&self.members, record)
        })?;
        record.set_pool(layout.find_pool(team_index)?);
        Some(team_index)
    }

    /// Opens a team of the region and rendition of `record`, if those need one for a further member.
    pub(super) fn open_own_team(&mut self, record: &MemberRecord, outbox: &mut Outbox) {
        let pool = TeamPool {
            rendition: record.rendition,
            region: record.region,
        };
        (self.placement.layout).resize_pool(&self.members, pool, 1, &self.placement.arrivals);
        self.allocate_teams(0, outbox);
    }
}
