//! Carries out every change of who is in which team, and tells the shard of it.

mod accounts;
mod connections;
mod hosting;
mod maintenance;
mod renditions;
mod replication;

use std::net::IpAddr;

use proofcast_proto::wire::{AccountEvidence, AccountSealKey, MoveTokenKey, Refusal};
use proofcast_proto::{MatchNumber, RenditionIndex, SessionId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::hosting::MovePath;
pub use self::maintenance::MaintenanceInput;
pub use self::renditions::RenditionSwitch;
use super::bans::MoveLog;
use super::connection_table::ConnectionTable;
use super::controller::Applicant;
use super::member_table::MemberTable;
use super::newcomers::Newcomers;
use super::notice_table::NoticeTable;
use super::placement::{Assignment, Placement};
use super::redirect_limiter::RedirectLimiter;
use super::remote_sessions::{AccountQuery, RemoteSessions};
use super::shard_lags::ShardLags;
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::message::{MemberInput, ShardInput, TeamEntry};
use crate::outbox::Outbox;
use crate::record::{AccountLink, Location, MemberRecord, MemberState, PrefixOrdinal};

pub struct Membership {
    members: MemberTable,
    connections: ConnectionTable,
    notices: NoticeTable,
    placement: Placement,
    rises: super::rise_budget::RiseBudget,
    redirects: RedirectLimiter,
    remote_sessions: RemoteSessions,
    newcomers: Newcomers,
    moves: MoveLog,
    token_key: MoveTokenKey,
    seal_key: AccountSealKey,
    random: StdRng,
}

impl Membership {
    pub fn new(config: &SplitterConfig, seed: [u8; 32]) -> Self {
        Self {
            members: MemberTable::default(),
            rises: Default::default(),
            connections: ConnectionTable::default(),
            notices: NoticeTable::default(),
            placement: Placement::new(config),
            redirects: RedirectLimiter::default(),
            remote_sessions: RemoteSessions::default(),
            newcomers: Newcomers::default(),
            moves: MoveLog::default(),
            token_key: MoveTokenKey::new(&config.placement_secret, config.stream),
            seal_key: AccountSealKey::new(&config.key),
            random: StdRng::from_seed(seed),
        }
    }

    pub fn members(&self) -> &MemberTable {
        &self.members
    }

    pub fn connections(&self) -> &ConnectionTable {
        &self.connections
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn moves(&self) -> &MoveLog {
        &self.moves
    }

    pub fn moves_mut(&mut self) -> &mut MoveLog {
        &mut self.moves
    }

    pub fn remote_sessions_mut(&mut self) -> &mut RemoteSessions {
        &mut self.remote_sessions
    }

    /// Gives `applicant` a new session, in place of any that its identity has. With `may_evict`, a
    /// full group may remove a member of a large prefix for it.
    pub fn admit_member(
        &mut self,
        now: Time,
        (applicant, evidence): (Applicant, Option<AccountEvidence>),
        match_number: MatchNumber,
        may_evict: bool,
        outbox: &mut Outbox,
    ) -> Result<SessionId, Refusal> {
        let Applicant {
            peer_id,
            account,
            placement_hash,
            region,
            source,
            is_monitor,
            is_receive_only,
            max_peer_count,
            rendition,
            max_rendition,
            played_at,
        } = applicant;
        if let Some(previous) = self.members.find_record(peer_id) {
            // A member that leaves a stalled shard replaces itself.
            let is_stalled =
                (self.members.get_location(previous.session)).is_some_and(|location| {
                    self.placement.shard_lags().is_stalled(location.team_index)
                });
            if is_stalled
                && (self.placement.select_team(&self.members, previous))
                    .is_none_or(|index| self.placement.shard_lags().is_overloaded(index))
            {
                return Err(Refusal::Overloaded);
            }
            self.remove_member(
                now,
                previous.session,
                (!is_stalled).then_some(Refusal::Replaced),
                outbox,
            );
        }
        let sessions = self.members.list_account_sessions(account);
        if self.is_account_full(now, account, peer_id)
            && let Some(session) = self.newcomers.select_displaced(now, sessions, played_at)
        {
            self.remove_member(now, session, Some(Refusal::RateLimited), outbox);
        }
        if self.is_account_full(now, account, peer_id) {
            self.remote_sessions.queue_query(account, None);
            return Err(Refusal::RateLimited);
        }
        let session = SessionId(self.random.random());
        let mut record = MemberRecord {
            match_number,
            session,
            session_key: self.random.random(),
            peer_id,
            account,
            account_link: account.map(|account| AccountLink {
                seal: self.seal_key.seal_account(peer_id, account),
                is_from_token: false,
                evidence: evidence.map(Box::new),
            }),
            placement_hash,
            source,
            ordinal: source.and_then(|source| {
                self.placement
                    .select_ordinal(&self.members, source.prefix())
            }),
            is_monitor,
            is_receive_only,
            is_hosted: false,
            max_peer_count,
            rendition,
            region,
            team_region: region,
            nonce: self.random.random(),
            state: MemberState::default(),
        };
        let renditions = Vec::from_iter(
            self.placement
                .layout
                .list_renditions(rendition, max_rendition),
        );
        let vacancy = renditions.iter().find_map(|rendition| {
            record.rendition = *rendition;
            self.find_vacancy(&mut record, outbox)
        });
        let vacant_index = match vacancy {
            Some(index) => index,
            None if may_evict => {
                let index = self.evict_member(now, record.get_prefix(), &renditions, outbox)?;
                record.set_pool(self.members.teams()[index].pool());
                index
            }
            None => return Err(Refusal::AtCapacity),
        };
        let assignment = (self.placement).assign_team(
            &self.members,
            &record,
            vacant_index,
            &self.notices,
            &mut self.random,
        );
        if self
            .placement
            .shard_lags()
            .is_overloaded(assignment.team_index)
        {
            return Err(Refusal::Overloaded);
        }
        let team_index = self.vacate_slot(now, assignment, outbox);
        record.is_hosted = self.placement.homes.find_team_index(&record) == Some(team_index);
        self.insert_member(now, self.find_free_location(team_index), record, outbox);
        self.remote_sessions.queue_query(account, Some(session));
        if account.is_some() {
            self.newcomers.record_admission(now, session, played_at);
        }
        for other in self
            .members
            .list_account_sessions(account)
            .iter()
            .filter(|other| **other != session)
        {
            outbox.update_member(*other, MemberInput::CopyPenalty(session));
        }
        outbox.push_event(SplitterEvent::Admitted {
            peer_id,
            team_index,
        });
        Ok(session)
    }

    /// Gives `record` a slot, unless its session has one. Returns false if the teams are full.
    pub fn adopt_member(&mut self, now: Time, record: MemberRecord, outbox: &mut Outbox) -> bool {
        if let Some(known) = self.members.find_record(record.peer_id) {
            if known.session == record.session {
                return true;
            }
            self.remove_member(now, known.session, None, outbox);
        }
        let mut record = MemberRecord {
            ordinal: self.select_ordinal(&record),
            nonce: self.random.random(),
            is_hosted: false,
            ..record
        };
        let peer_id = record.peer_id;
        let Some(team_index) = self.find_vacancy(&mut record, outbox) else {
            return false;
        };
        self.insert_member(now, self.find_free_location(team_index), record, outbox);
        outbox.push_event(SplitterEvent::Moved {
            peer_id,
            team_index,
        });
        true
    }

    pub fn list_served_members(&self) -> impl Iterator<Item = &MemberRecord> {
        (self.members.list_records()).filter(|record| self.notices.contains_member(record.session))
    }

    /// Removes a member from its team, and tells it why if `refusal` is set.
    pub fn remove_member(
        &mut self,
        now: Time,
        session: SessionId,
        refusal: Option<Refusal>,
        outbox: &mut Outbox,
    ) {
        self.members.remove_record(now, session);
        self.notices.remove_member(session);
        outbox.update_member(session, MemberInput::Removed { refusal });
        if let Some(connection) = self.connections.find_member_connection(session) {
            if let Some(refusal) = refusal {
                outbox.send_control(connection, refusal.into());
            }
            self.close_connection(connection, outbox);
        }
    }

    pub fn raise_match_number(&mut self, session: SessionId, match_number: MatchNumber) {
        self.members.raise_match_number(session, match_number);
    }

    pub fn handle_state_changed(&mut self, session: SessionId, state: MemberState) {
        self.members.set_state(session, state);
    }

    pub fn set_absent_counts(&mut self, absent_counts: Vec<usize>) {
        self.placement.set_absent_counts(absent_counts);
    }

    pub fn set_shard_lags(&mut self, shard_lags: ShardLags) {
        self.placement.set_shard_lags(shard_lags);
    }

    /// Runs once per tick in every role.
    pub fn expire_entries(&mut self, now: Time, outbox: &mut Outbox) {
        self.members.expire_departures(now);
        self.placement.expire_hosting(now, &self.members);
        for AccountQuery { account, session } in self.newcomers.poll_queries(now) {
            self.remote_sessions.queue_query(Some(account), session);
        }
        while let Some(id) = self.connections.poll_expired_join(now) {
            self.close_connection(id, outbox);
        }
    }

    /// Removes a member of one of `renditions` for a viewer from `prefix`, and returns the index of the team that it was in.
    fn evict_member(
        &mut self,
        now: Time,
        prefix: Option<IpAddr>,
        renditions: &[RenditionIndex],
        outbox: &mut Outbox,
    ) -> Result<usize, Refusal> {
        let members = &self.members;
        let (session, location) = (self.placement.select_evicted_member(members, prefix))
            .and_then(|session| Some((session, members.get_location(session)?)))
            .filter(|(_, location)| {
                renditions.contains(&members.teams()[location.team_index].rendition())
            })
            .ok_or(Refusal::AtCapacity)?;
        if self
            .placement
            .shard_lags()
            .is_overloaded(location.team_index)
        {
            return Err(Refusal::Overloaded);
        }
        self.remove_member(now, session, Some(Refusal::AtCapacity), outbox);
        Ok(location.team_index)
    }

    fn select_ordinal(&self, record: &MemberRecord) -> Option<PrefixOrdinal> {
        self.placement
            .select_ordinal(&self.members, record.get_prefix()?)
    }

    /// Moves the member that `assignment` displaces, if any. Returns the assigned team's index.
    fn vacate_slot(&mut self, now: Time, assignment: Assignment, outbox: &mut Outbox) -> usize {
        if let Some((session, team_index)) = assignment.displaced
            && let Some(record) = self.members.get_record(session).cloned()
        {
            self.move_member(now, record, team_index, outbox);
        }
        assignment.team_index
    }

    fn move_member(
        &mut self,
        now: Time,
        record: MemberRecord,
        team_index: usize,
        outbox: &mut Outbox,
    ) {
        let (location, nonce) = (self.find_free_location(team_index), self.random.random());
        let entry = TeamEntry {
            location,
            nonce,
            rendition: record.rendition,
        };
        outbox.update_member(record.session, MemberInput::Moved(entry));
        outbox.push_event(SplitterEvent::Moved {
            peer_id: record.peer_id,
            team_index,
        });
        self.members.take_record(record.session);
        let pool = self.placement.layout.find_pool(team_index);
        let record = MemberRecord {
            nonce,
            is_hosted: self.placement.homes.find_team_index(&record) == Some(team_index),
            team_region: pool.map_or(self.members.teams()[team_index].pool().region, |pool| {
                pool.region
            }),
            ..record
        };
        self.members.insert_record(now, location, record);
    }

    fn insert_member(
        &mut self,
        now: Time,
        location: Location,
        record: MemberRecord,
        outbox: &mut Outbox,
    ) {
        self.members.insert_record(now, location, record.clone());
        outbox.send_to_shard(ShardInput::InsertMember {
            location,
            record: Box::new(record),
        });
    }

    /// Creates the teams up to `count` and the open ones, and drops the unused ones beyond both.
    fn allocate_teams(&mut self, count: usize, outbox: &mut Outbox) {
        let previous_count = self.members.teams().len();
        (self.members).resize_teams(count.max(self.placement.layout.count_required_teams()));
        if self.members.teams().len() != previous_count {
            outbox.send_to_shard(ShardInput::SetTeamCount(self.members.teams().len()));
        }
    }

    fn find_free_location(&self, team_index: usize) -> Location {
        Location {
            team_index,
            slot: self.members.teams()[team_index].find_free_slot(),
        }
    }
}

#[cfg(test)]
mod tests;
