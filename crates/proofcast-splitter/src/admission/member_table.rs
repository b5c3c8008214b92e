//! Every member of the group, by team and by each key that finds one.

use crate::record::SessionMap;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;

use std::time::Duration;

use proofcast_proto::{
    AccountId, MatchNumber, PeerId, RenditionIndex, SessionId, Slot, Time, millis,
};

use super::departure_log::DepartureLog;
use super::prefix_table::PrefixTable;
use super::team_layout::TeamPool;
use crate::record::{AccountLink, Location, MemberRecord, MemberState, PrefixOrdinal};
use crate::server_message::TeamUpdate;
use crate::slot_map::SlotMap;

/// Exceeds the time from a forgery to its report, with a failover in between. An identity that left a
/// blocked address earlier counts as never admitted, or the address could collect identities for
/// ten minutes and then have them all banned.
const MAX_REPORT_DELAY: Duration = millis(30_000);

/// Where an identity was last allowed to relay from.
pub struct RelaySource {
    pub source: Option<super::SourceAddress>,
    /// Whether an honest report against it may still arrive.
    pub is_recent: bool,
}

#[derive(Default)]
pub struct MemberTable {
    teams: Vec<TeamRecords>,
    locations: SessionMap<Location>,
    peer_sessions: HashMap<PeerId, SessionId>,
    account_sessions: HashMap<AccountId, Vec<SessionId>>,
    prefixes: PrefixTable,
    /// The member count of each match that has any.
    match_counts: BTreeMap<MatchNumber, usize>,
    /// The counts of the members and of the hosted ones, in each pool that has any.
    pool_counts: BTreeMap<TeamPool, (usize, usize)>,
    departures: DepartureLog,
}

#[derive(Default)]
pub struct TeamRecords {
    /// Each with the time at which it entered the team.
    records: SlotMap<(MemberRecord, Time)>,
    monitor_count: usize,
    hosted_count: usize,
    /// Of the member that has entered last.
    pool: TeamPool,
    /// The member count of each prefix that has any.
    prefix_counts: HashMap<IpAddr, usize>,
    /// The slots whose records the standbys have not been sent.
    unreplicated_slots: BTreeSet<Slot>,
    last_visited_slot: Slot,
}

impl TeamRecords {
    pub fn member_count(&self) -> usize {
        self.records.len()
    }

    pub fn monitor_count(&self) -> usize {
        self.monitor_count
    }

    pub fn rendition(&self) -> RenditionIndex {
        self.pool.rendition
    }

    pub fn pool(&self) -> TeamPool {
        self.pool
    }

    pub fn hosted_count(&self) -> usize {
        self.hosted_count
    }

    pub fn count_prefix_members(&self, prefix: IpAddr) -> usize {
        self.prefix_counts.get(&prefix).copied().unwrap_or(0)
    }

    pub fn slot_count(&self) -> usize {
        self.records.slot_count()
    }

    pub fn find_free_slot(&self) -> Slot {
        self.records.find_free_slot()
    }

    pub fn count_entered_after(&self, time: Time) -> usize {
        self.records
            .values()
            .filter(|(_, entered_at)| *entered_at > time)
            .count()
    }

    pub fn list_records(&self) -> impl Iterator<Item = (Slot, &MemberRecord)> {
        self.records
            .iter()
            .map(|(slot, (record, _))| (slot, record))
    }

    pub fn get_record(&self, slot: Slot) -> Option<&MemberRecord> {
        self.records.get(slot).map(|(record, _)| record)
    }
}

impl MemberTable {
    pub fn member_count(&self) -> usize {
        self.locations.len()
    }

    pub fn teams(&self) -> &[TeamRecords] {
        &self.teams
    }

    pub fn prefixes(&self) -> &PrefixTable {
        &self.prefixes
    }

    pub fn count_rendition_members(&self, rendition: RenditionIndex) -> usize {
        let counts = (self.pool_counts.iter()).filter(|(pool, _)| pool.rendition == rendition);
        counts.map(|(_, (count, _))| count).sum()
    }

    pub fn count_pool_members(&self, pool: TeamPool) -> usize {
        self.pool_counts.get(&pool).map_or(0, |(count, _)| *count)
    }

    /// Returns whether most members of `pool` have come with the teams of lost groups.
    pub fn is_mostly_hosted(&self, pool: TeamPool) -> bool {
        (self.pool_counts.get(&pool)).is_some_and(|(count, hosted_count)| hosted_count * 2 > *count)
    }

    /// Yields the pools that have members.
    pub fn list_pools(&self) -> impl Iterator<Item = TeamPool> {
        self.pool_counts.keys().copied()
    }

    pub fn count_monitors(&self) -> usize {
        self.teams.iter().map(TeamRecords::monitor_count).sum()
    }

    /// Counts the members of the matches that precede `number`.
    pub fn count_members_before(&self, number: MatchNumber) -> usize {
        self.match_counts
            .range(..number)
            .map(|(_, count)| count)
            .sum()
    }

    pub fn get_location(&self, session: SessionId) -> Option<Location> {
        self.locations.get(&session).copied()
    }

    pub fn get_record(&self, session: SessionId) -> Option<&MemberRecord> {
        self.get_record_at(self.get_location(session)?)
    }

    pub fn get_record_at(&self, location: Location) -> Option<&MemberRecord> {
        self.teams
            .get(location.team_index)?
            .get_record(location.slot)
    }

    pub fn get_entry_time(&self, location: Location) -> Option<Time> {
        Some(
            self.teams
                .get(location.team_index)?
                .records
                .get(location.slot)?
                .1,
        )
    }

    pub fn find_record(&self, peer_id: PeerId) -> Option<&MemberRecord> {
        self.get_record(*self.peer_sessions.get(&peer_id)?)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &MemberRecord> {
        (self.teams.iter().flat_map(TeamRecords::list_records)).map(|(_, record)| record)
    }

    pub fn list_account_sessions(&self, account: Option<AccountId>) -> &[SessionId] {
        account
            .and_then(|account| self.account_sessions.get(&account))
            .map_or(&[], Vec::as_slice)
    }

    /// Returns `None` for an identity that is unknown, or known only as a receive-only member.
    pub fn find_relay_source(&self, now: Time, peer_id: PeerId) -> Option<RelaySource> {
        if let Some(record) = self
            .find_record(peer_id)
            .filter(|record| !record.is_receive_only)
        {
            return Some(RelaySource {
                source: record.source,
                is_recent: true,
            });
        }
        let departure = self.departures.find_departure(peer_id)?;
        Some(RelaySource {
            source: departure.source,
            is_recent: now - departure.departed_at <= MAX_REPORT_DELAY,
        })
    }

    /// Returns whether `peer_id` is or recently was a member.
    pub fn is_known(&self, peer_id: PeerId) -> bool {
        self.find_record(peer_id).is_some() || self.departures.find_departure(peer_id).is_some()
    }

    /// Returns the accounts of the current and the recent sessions of `peer_id`.
    pub fn list_account_links(&self, peer_id: PeerId) -> Vec<(AccountId, &AccountLink)> {
        let current = (self.find_record(peer_id))
            .and_then(|record| record.account.zip(record.account_link.as_ref()));
        let earlier = (self.departures.find_departure(peer_id).into_iter())
            .flat_map(|departure| &departure.accounts)
            .map(|(account, link)| (*account, link));
        current.into_iter().chain(earlier).collect()
    }

    /// Creates the teams up to `count`, and drops the unused ones beyond it.
    pub fn resize_teams(&mut self, count: usize) {
        let is_in_use =
            |team: &TeamRecords| team.member_count() > 0 || !team.unreplicated_slots.is_empty();
        let used_count = self
            .teams
            .iter()
            .rposition(is_in_use)
            .map_or(0, |index| index + 1);
        self.teams
            .resize_with(count.max(used_count), TeamRecords::default);
    }

    /// The team must exist, and the slot, the session and the identity must be unused.
    pub fn insert_record(&mut self, now: Time, location: Location, record: MemberRecord) {
        self.locations.insert(record.session, location);
        *self.match_counts.entry(record.match_number).or_default() += 1;
        self.peer_sessions.insert(record.peer_id, record.session);
        if let Some(account) = record.account {
            self.account_sessions
                .entry(account)
                .or_default()
                .push(record.session);
        }
        let team = &mut self.teams[location.team_index];
        self.prefixes.insert_member(&record);
        if let Some(prefix) = record.get_prefix() {
            *team.prefix_counts.entry(prefix).or_default() += 1;
        }
        team.monitor_count += usize::from(record.is_monitor);
        team.pool = record.get_pool();
        let (count, hosted_count) = self.pool_counts.entry(team.pool).or_default();
        *count += 1;
        *hosted_count += usize::from(record.is_hosted);
        team.hosted_count += usize::from(record.is_hosted);
        team.unreplicated_slots.insert(location.slot);
        team.records.insert(location.slot, (record, now));
    }

    /// Removes a record that is inserted again, elsewhere or changed.
    pub fn take_record(&mut self, session: SessionId) -> Option<MemberRecord> {
        let location = self.locations.remove(&session)?;
        let team = &mut self.teams[location.team_index];
        let (record, _) = team.records.remove(location.slot)?;
        self.prefixes.remove_member(&record);
        if let Some(prefix) = record.get_prefix()
            && let Some(count @ 2..) = team.prefix_counts.remove(&prefix)
        {
            team.prefix_counts.insert(prefix, count - 1);
        }
        if let Some(count @ 2..) = self.match_counts.remove(&record.match_number) {
            self.match_counts.insert(record.match_number, count - 1);
        }
        team.monitor_count -= usize::from(record.is_monitor);
        if let Some((count @ 2.., hosted_count)) = self.pool_counts.remove(&record.get_pool()) {
            let counts = (count - 1, hosted_count - usize::from(record.is_hosted));
            self.pool_counts.insert(record.get_pool(), counts);
        }
        team.hosted_count -= usize::from(record.is_hosted);
        team.unreplicated_slots.insert(location.slot);
        self.peer_sessions.remove(&record.peer_id);
        if let Some(account) = record.account
            && let Some(sessions) = self.account_sessions.get_mut(&account)
        {
            sessions.retain(|other| *other != session);
            if sessions.is_empty() {
                self.account_sessions.remove(&account);
            }
        }
        Some(record)
    }

    pub fn remove_record(&mut self, now: Time, session: SessionId) {
        if let Some(record) = self
            .take_record(session)
            .filter(|record| !record.is_receive_only)
        {
            self.departures.record_departure(now, &record);
        }
    }

    /// Copies the state that the member's team has reported.
    pub fn set_state(&mut self, session: SessionId, state: MemberState) {
        let Some(location) = self.get_location(session) else {
            return;
        };
        let team = &mut self.teams[location.team_index];
        team.unreplicated_slots.insert(location.slot);
        if let Some((record, _)) = team.records.get_mut(location.slot) {
            record.state = state;
        }
    }

    /// Has no effect unless `match_number` is later than the member's.
    pub fn raise_match_number(&mut self, session: SessionId, match_number: MatchNumber) {
        if (self.get_record(session)).is_some_and(|record| record.match_number < match_number)
            && let Some(location) = self.get_location(session)
            && let Some(entered_at) = self.get_entry_time(location)
            && let Some(record) = self.take_record(session)
        {
            self.insert_record(
                entered_at,
                location,
                MemberRecord {
                    match_number,
                    ..record
                },
            );
        }
    }

    pub fn set_ordinal(&mut self, session: SessionId, ordinal: Option<PrefixOrdinal>) {
        let Some(location) = self.get_location(session) else {
            return;
        };
        let team = &mut self.teams[location.team_index];
        team.unreplicated_slots.insert(location.slot);
        if let Some((record, _)) = team.records.get_mut(location.slot) {
            self.prefixes.remove_member(record);
            record.ordinal = ordinal;
            self.prefixes.insert_member(record);
        }
    }

    pub fn expire_departures(&mut self, now: Time) {
        self.departures.expire_entries(now);
    }

    /// Returns each slot of the team in turn.
    pub fn visit_next_slot(&mut self, team_index: usize) -> Location {
        let team = &mut self.teams[team_index];
        team.last_visited_slot = team.records.get_next_slot(team.last_visited_slot);
        Location {
            team_index,
            slot: team.last_visited_slot,
        }
    }

    /// Returns the records that have changed since the last call.
    pub fn take_updates(&mut self) -> Vec<TeamUpdate> {
        let teams = (self.teams.iter_mut().enumerate())
            .filter(|(_, team)| !team.unreplicated_slots.is_empty());
        Vec::from_iter(teams.map(|(team_index, team)| {
            let slots = std::mem::take(&mut team.unreplicated_slots).into_iter();
            let records = slots
                .map(|slot| (slot, team.get_record(slot).cloned()))
                .collect();
            TeamUpdate {
                team_index,
                is_complete: false,
                records,
            }
        }))
    }

    /// Yields the complete records of each team from `first_index` on.
    pub fn create_snapshot(&self, first_index: usize) -> impl Iterator<Item = TeamUpdate> {
        self.teams
            .iter()
            .enumerate()
            .skip(first_index)
            .map(|(team_index, team)| {
                let records = team
                    .list_records()
                    .map(|(slot, record)| (slot, Some(record.clone())))
                    .collect();
                TeamUpdate {
                    team_index,
                    is_complete: true,
                    records,
                }
            })
    }
}
