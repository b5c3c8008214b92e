//! Carries out every change of who is in which team, and tells the shard of it.

mod hosting;
mod renditions;

pub use self::hosting::MovePath;
pub use self::renditions::RenditionSwitch;
use super::notice_table::{MoveContext, NoticeTable};
use crate::move_claim::GroupId;
use proofcast_proto::millis;
use proofcast_proto::wire::Notice;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{
    AccountSealKey, MatchTimes, MoveTokenKey, Refusal, SplitterMessage, Welcome,
};
use proofcast_proto::{
    AccountId, ConnectionId, MAX_RENDITION_COUNT, MatchNumber, PeerId, RenditionIndex, SessionId,
    Time,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::connection_table::{Connection, ConnectionTable};
use super::controller::Applicant;
use super::directory::Directory;
use super::member_table::MemberTable;
use super::monitor_balance::{Coverage, plan_monitor_moves};
use super::newcomers::Newcomers;
use super::placement::{Assignment, Placement, get_group_key};
use super::redirect_limiter::RedirectLimiter;
use super::remote_sessions::{AccountMessage, AccountQuery, RemoteSessions};
use super::shard_lags::ShardLags;
use crate::config::{MAX_TEAM_COUNT, SplitterConfig};
use crate::event::SplitterEvent;
use crate::group_addresses::{AddressVersion, GroupAddresses};
use crate::match_tracker::{EndPhase, MatchState};
use crate::message::{MemberInput, ShardInput, TeamEntry, WelcomedMember};
use crate::outbox::Outbox;
use crate::record::{AccountLink, Location, MemberRecord, MemberState, PrefixOrdinal};
use crate::server_message::TeamUpdate;
use crate::tick::VISITS_PER_TEAM_AND_TICK;

/// A household's devices. With more, one account could hold a large share of a team.
const MAX_SESSIONS_PER_ACCOUNT: usize = 4;

/// Each move costs a whole roster. Beyond this count the visits slow down.
const MAX_MOVES_PER_TICK: usize = 200;

/// A draining team loses this share of its members on each round of visits, so the other groups'
/// teams grow gradually. Those groups see at most 2,000 joins a second.
const DRAIN_PROBABILITY: f64 = 0.1;
const MAX_REDIRECTS_PER_TICK: usize = 20;

/// Bounds the joins with which a splitter without media tries a process that it cannot hear.
const MAX_TRIAL_REDIRECT_COUNT: usize = 256;

/// Exceeds the longest resume window after a takeover.
const RESUME_TIMEOUT: Duration = millis(30_000);

pub struct Membership {
    members: MemberTable,
    connections: ConnectionTable,
    notices: NoticeTable,
    placement: Placement,
    redirects: RedirectLimiter,
    remote_sessions: RemoteSessions,
    newcomers: Newcomers,
    token_key: MoveTokenKey,
    seal_key: AccountSealKey,
    keeps_tickets: bool,
    random: StdRng,
}

/// What one tick's visits compare the members with.
#[derive(Clone, Copy)]
pub struct MaintenanceInput<'a> {
    /// When this process last became active or resumed from a pause.
    pub resumed_at: Time,
    pub match_state: MatchState,
    pub match_times: MatchTimes,
    pub unix_time_s: u64,
    /// For the members of the matches that each state has ended, oldest first.
    pub end_phases: &'a [(MatchState, [EndPhase; MAX_RENDITION_COUNT])],
    pub addresses: &'a GroupAddresses,
    pub directory: &'a Directory,
}

impl Membership {
    pub fn new(config: &SplitterConfig, seed: [u8; 32]) -> Self {
        Self {
            members: MemberTable::default(),
            connections: ConnectionTable::default(),
            notices: NoticeTable::default(),
            placement: Placement::new(config),
            redirects: RedirectLimiter::default(),
            remote_sessions: RemoteSessions::default(),
            newcomers: Newcomers::default(),
            token_key: MoveTokenKey::new(&config.placement_secret, config.stream),
            seal_key: AccountSealKey::new(&config.key),
            keeps_tickets: !config.is_core,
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

    pub fn remote_sessions_mut(&mut self) -> &mut RemoteSessions {
        &mut self.remote_sessions
    }

    /// Gives `applicant` a new session, in place of any that its identity has. With `may_evict`, a
    /// full group may remove a member of a large prefix for it.
    pub fn admit_member(
        &mut self,
        now: Time,
        (applicant, ticket): (Applicant, Option<&str>),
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
                ticket: (ticket.filter(|_| self.keeps_tickets))
                    .map(|ticket| ticket.to_owned().into()),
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
        let renditions = Vec::from_iter(self.placement.layout.list_renditions(rendition));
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

    /// Takes a message of `group`, while this process is active. Returns the reply, if any.
    pub fn handle_account_message(
        &mut self,
        now: Time,
        group: GroupId,
        message: AccountMessage,
        outbox: &mut Outbox,
    ) -> Option<AccountMessage> {
        match message {
            AccountMessage::Queries(queries) => {
                let answers = Vec::from_iter(queries.into_iter().filter_map(|query| {
                    let peer_ids = self.list_confirmed_peers(now, query);
                    // A refusal may rest on an earlier answer, which an empty one withdraws.
                    (!peer_ids.is_empty() || query.session.is_none()).then_some((query, peer_ids))
                }));
                (!answers.is_empty()).then_some(AccountMessage::Answers(answers))
            }
            AccountMessage::Answers(answers) => {
                for (AccountQuery { account, session }, peer_ids) in answers {
                    self.remote_sessions
                        .record_answer(now, group, account, peer_ids);
                    if let Some(record) =
                        session.and_then(|session| self.members.get_record(session))
                        && self.is_account_full(now, record.account, record.peer_id)
                    {
                        self.remove_member(now, record.session, Some(Refusal::RateLimited), outbox);
                    }
                }
                None
            }
        }
    }

    pub fn handle_gateway_address(&mut self, id: ConnectionId, address: SocketAddr) {
        self.connections.set_transport_address(id, address);
    }

    pub fn handle_connection_opened(&mut self, now: Time, connection: Connection) {
        self.connections.insert_connection(now, connection);
    }

    /// Passes on a datagram from a connection that has not joined, if its key is that of a member.
    pub fn handle_media_request(
        &mut self,
        now: Time,
        connection: Connection,
        datagram: Bytes,
        outbox: &mut Outbox,
    ) {
        if let Some(record) = self.members.find_record(connection.peer_id) {
            self.connections.record_media_request(now, connection);
            outbox.update_member(record.session, MemberInput::Tunnel(connection.id, datagram));
        }
    }

    /// The member stays in its team: it continues by UDP, or may resume on a new connection.
    pub fn handle_connection_closed(&mut self, id: ConnectionId, outbox: &mut Outbox) {
        if let Some(session) = self.connections.remove_connection(id) {
            outbox.update_member(session, MemberInput::Disconnected);
        }
    }

    pub fn close_connection(&mut self, id: ConnectionId, outbox: &mut Outbox) {
        self.handle_connection_closed(id, outbox);
        outbox.push_event(SplitterEvent::Disconnect { connection: id });
    }

    pub fn disconnect_members(&mut self, outbox: &mut Outbox) {
        self.notices = NoticeTable::default();
        for session in Vec::from_iter(self.members.list_records().map(|record| record.session)) {
            self.disconnect_member(session, outbox);
        }
    }

    /// Makes the connection of `join` the member's, and sends `welcome`, which lists the standbys of `standby_version`.
    pub fn connect_member(
        &mut self,
        join: super::AcceptedJoin,
        (welcome, standby_version): (Welcome, AddressVersion),
        outbox: &mut Outbox,
    ) {
        let (connection, session, start_block) =
            (join.connection, welcome.session, welcome.start_block);
        self.disconnect_member(session, outbox);
        self.connections.attach_member(connection, session);
        self.notices
            .insert_member(session, connection.transport_address, Some(standby_version));
        outbox.send_control(connection.id, SplitterMessage::Welcome(Box::new(welcome)));
        // A join that is admitted anew names its earlier session.
        let resume = join.resume.filter(|resume| resume.session == session);
        outbox.update_member(
            session,
            MemberInput::Connected(Box::new(WelcomedMember {
                connection: connection.id,
                is_resumed: resume.is_some(),
                claimed_stream: resume.and_then(|resume| resume.control_stream),
                probed_path: join.probed_path.map(|path| *path),
                start_block,
            })),
        );
    }

    /// Returns whether the member has resumed without a join, and so without what a welcome brings.
    pub fn resume_member(&mut self, session: SessionId) -> bool {
        let address = (self.members.get_record(session))
            .and_then(|record| record.state.address)
            .filter(|_| !self.notices.contains_member(session));
        address
            .inspect(|address| self.notices.insert_member(session, *address, None))
            .is_some()
            || self.notices.open_stream(session)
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

    /// Returns the records that have changed since the last call.
    pub fn take_updates(&mut self) -> Vec<TeamUpdate> {
        self.members.take_updates()
    }

    /// Replicates the active splitter's records.
    pub fn apply_update(&mut self, now: Time, update: TeamUpdate, outbox: &mut Outbox) {
        let TeamUpdate {
            team_index,
            is_complete,
            mut records,
        } = update;
        if team_index >= MAX_TEAM_COUNT as usize {
            return;
        }
        self.allocate_teams(self.members.teams().len().max(team_index + 1), outbox);
        if is_complete {
            let slots = self.members.teams()[team_index]
                .list_records()
                .map(|(slot, _)| slot);
            let absent_slots = slots.filter(|slot| {
                records
                    .binary_search_by_key(slot, |(slot, _)| *slot)
                    .is_err()
            });
            records.extend(Vec::from_iter(absent_slots.map(|slot| (slot, None))));
        }
        for (slot, record) in records {
            self.apply_record(now, Location { team_index, slot }, record, outbox);
        }
    }

    /// Runs once per tick in every role.
    pub fn expire_entries(&mut self, now: Time, outbox: &mut Outbox) {
        self.members.expire_departures(now);
        self.placement.arrivals.expire_entries(now);
        for AccountQuery { account, session } in self.newcomers.poll_queries(now) {
            self.remote_sessions.queue_query(Some(account), session);
        }
        while let Some(id) = self.connections.poll_expired_join(now) {
            self.close_connection(id, outbox);
        }
    }

    /// Visits a few members of each team: timeouts, the end of a match, addresses, moves and draining.
    pub fn maintain_teams(&mut self, now: Time, input: MaintenanceInput, outbox: &mut Outbox) {
        self.resize_teams(outbox);
        let is_draining = input.directory.is_evacuating(now) && !input.match_state.has_ended;
        let mut move_count = self.compact_ordinals(now, outbox);
        let mut redirect_count = 0;
        for round in 0..VISITS_PER_TEAM_AND_TICK {
            for team_index in 0..self.members.teams().len() {
                if round >= self.members.teams()[team_index].slot_count() {
                    continue;
                }
                let location = self.members.visit_next_slot(team_index);
                let Some(record) = self.members.get_record_at(location).cloned() else {
                    continue;
                };
                if !self.check_member(now, &record, input, outbox) {
                    continue;
                }
                let has_moved = self.rebalance_member(now, team_index, &record, outbox);
                move_count += usize::from(has_moved);
                let Some(notices) = self.notices.get_member(record.session) else {
                    continue;
                };
                notices.send_standbys(record.session, input.addresses, outbox);
                if !has_moved {
                    let context = MoveContext {
                        now,
                        unix_time_s: input.unix_time_s,
                        directory: input.directory,
                        key: &self.token_key,
                        location,
                        team_size: self.members.teams()[team_index].member_count(),
                    };
                    notices.prepare_move(&record, context, &mut self.random, outbox);
                }
                if is_draining
                    && !has_moved
                    && redirect_count < MAX_REDIRECTS_PER_TICK
                    && self.random.random_bool(DRAIN_PROBABILITY)
                    && let Some(addresses) = input.directory.select_other_group(
                        now,
                        (
                            record.region,
                            get_group_key(record.peer_id, record.account, record.placement_hash),
                        ),
                        false,
                        &[],
                    )
                    && self
                        .redirects
                        .try_redirect(now, team_index, record.session, &self.members)
                {
                    outbox.send_notice(record.session, Notice::Redirect(addresses));
                    redirect_count += 1;
                }
            }
            if move_count >= MAX_MOVES_PER_TICK {
                break;
            }
        }
    }

    pub fn redirect_members(
        &mut self,
        server_indices: &[usize],
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        let sessions = (self.members.list_records())
            .map(|record| record.session)
            .choose_multiple(&mut self.random, MAX_TRIAL_REDIRECT_COUNT);
        for session in sessions {
            if let Some(notices) = self.notices.get_member(session) {
                notices.send_redirect(session, server_indices, addresses, outbox);
            }
        }
    }

    /// Redirects monitors to the groups that have fewer per team.
    pub fn balance_monitors(&mut self, now: Time, directory: &Directory, outbox: &mut Outbox) {
        let (addresses, others): (Vec<_>, Vec<_>) = (directory.list_redirect_targets(now))
            .map(|record| (&record.addresses, Coverage::from(&record.status)))
            .unzip();
        let own = Coverage {
            monitor_count: self.members.count_monitors(),
            team_count: self.members.teams().len(),
        };
        let destinations = plan_monitor_moves(own, others);
        if destinations.is_empty() {
            return;
        }
        // A random choice, so that a monitor that cannot reach another group blocks no move.
        let sessions = (self.members.list_records())
            .filter(|record| record.is_monitor && self.notices.contains_member(record.session))
            .map(|record| record.session)
            .choose_multiple(&mut self.random, destinations.len());
        for (session, index) in sessions.into_iter().zip(destinations) {
            outbox.send_notice(session, Notice::Redirect(addresses[index].to_vec()));
        }
    }

    fn list_account_peers(&self, account: Option<AccountId>) -> impl Iterator<Item = PeerId> {
        (self.members.list_account_sessions(account).iter())
            .filter_map(|session| Some(self.members.get_record(*session)?.peer_id))
    }

    /// Returns the answer to `query`. A session that may yet end as a surplus one ends no other.
    fn list_confirmed_peers(&mut self, now: Time, query: AccountQuery) -> Vec<PeerId> {
        let sessions = self.members.list_account_sessions(Some(query.account));
        let confirmed = sessions.iter().filter(|session| {
            let own_query = AccountQuery {
                session: Some(**session),
                ..query
            };
            query.session.is_none() || !self.newcomers.defer_query(now, own_query)
        });
        let records = confirmed.filter_map(|session| self.members.get_record(*session));
        records.map(|record| record.peer_id).collect()
    }

    /// Returns whether identities other than `peer_id` hold all sessions of `account`, in any groups.
    fn is_account_full(&self, now: Time, account: Option<AccountId>, peer_id: PeerId) -> bool {
        let peer_ids =
            (self.list_account_peers(account)).chain(self.remote_sessions.list_peers(now, account));
        BTreeSet::from_iter(peer_ids.filter(|other| *other != peer_id)).len()
            >= MAX_SESSIONS_PER_ACCOUNT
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

    /// Gives a low ordinal, and its team, to each member whose prefix has shrunk. Otherwise a prefix
    /// could draw many ordinals and keep those of one team. Returns the count of such members.
    fn compact_ordinals(&mut self, now: Time, outbox: &mut Outbox) -> usize {
        let mut member_count = 0;
        while member_count < MAX_MOVES_PER_TICK
            && let Some(session) = self.members.prefixes().find_out_of_range_member()
            && let Some(location) = self.members.get_location(session)
            && let Some(mut record) = self.members.get_record_at(location).cloned()
        {
            member_count += 1;
            record.ordinal = self.select_ordinal(&record);
            self.members.set_ordinal(session, record.ordinal);

            if record.ordinal.is_some()
                && !record.is_hosted
                && self.notices.contains_member(session)
            {
                let assignment = self.placement.assign_team(
                    &self.members,
                    &record,
                    location.team_index,
                    &self.notices,
                    &mut self.random,
                );
                if assignment.team_index != location.team_index {
                    let team_index = self.vacate_slot(now, assignment, outbox);
                    self.move_member(now, record, team_index, outbox);
                }
            }
        }
        member_count
    }

    /// Moves a member of `team_index` if it belongs elsewhere. Returns whether it did.
    fn rebalance_member(
        &mut self,
        now: Time,
        team_index: usize,
        record: &MemberRecord,
        outbox: &mut Outbox,
    ) -> bool {
        if record.ordinal.is_none()
            && let Some(ordinal) = self.select_ordinal(record)
        {
            // Its prefix has lost the majority. The next visit moves it.
            self.members.set_ordinal(record.session, Some(ordinal));
            return false;
        }
        if record.team_region != record.region && !record.is_monitor && !record.is_hosted {
            self.open_own_team(record, outbox);
        }
        let Some(assignment) = (self.placement).poll_move(
            now,
            &self.members,
            team_index,
            record,
            &self.notices,
            &mut self.random,
        ) else {
            return false;
        };
        let team_index = self.vacate_slot(now, assignment, outbox);
        self.move_member(now, record.clone(), team_index, outbox);
        true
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

    /// Removes the member if its match or its time to resume has ended. Returns whether it gets notices.
    fn check_member(
        &mut self,
        now: Time,
        record: &MemberRecord,
        input: MaintenanceInput,
        outbox: &mut Outbox,
    ) -> bool {
        let session = record.session;
        // A member can claim any later match, so that does not keep it in its team between matches.
        let end = (input.end_phases.iter())
            .find(|(state, _)| state.has_match_ended(record.match_number))
            .or(input
                .end_phases
                .last()
                .filter(|_| input.match_state.has_ended));
        match end.map(|(_, phases)| &phases[record.rendition.as_usize()]) {
            Some(EndPhase::Announcing(end)) => {
                let (end, times) = (end.clone(), input.match_times);
                outbox.send_notice(session, Notice::MatchEnd { end, times })
            }
            Some(EndPhase::Removing) => {
                self.remove_member(now, session, Some(Refusal::MatchEnded), outbox)
            }
            Some(EndPhase::Sealing) | None => {}
        }
        let has_resumed = self.notices.contains_member(session);
        let is_overdue = |location| {
            (self.members.get_entry_time(location)).max(Some(input.resumed_at))
                < Some(now - RESUME_TIMEOUT)
        };
        if !has_resumed && self.members.get_location(session).is_some_and(is_overdue) {
            self.remove_member(now, session, None, outbox);
        }
        has_resumed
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
            is_hosted: false,
            team_region: pool.map_or(self.members.teams()[team_index].pool().region, |pool| {
                pool.region
            }),
            ..record
        };
        self.members.insert_record(now, location, record);
    }

    /// Puts `record` in place of the occupant of `location` and of any other session of its identity.
    fn apply_record(
        &mut self,
        now: Time,
        location: Location,
        record: Option<MemberRecord>,
        outbox: &mut Outbox,
    ) {
        let session = record.as_ref().map(|record| record.session);
        let same_identity =
            (record.as_ref()).and_then(|record| self.members.find_record(record.peer_id));
        let conflicts =
            [self.members.get_record_at(location), same_identity].map(|other| Some(other?.session));
        for other in conflicts
            .into_iter()
            .filter(|other| *other != session)
            .flatten()
        {
            self.remove_member(now, other, None, outbox);
        }
        if let Some(record) = record {
            let entered_at = self.members.get_entry_time(location).unwrap_or(now);
            self.members.take_record(record.session);
            self.insert_member(entered_at, location, record, outbox);
        }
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

    fn disconnect_member(&mut self, session: SessionId, outbox: &mut Outbox) {
        if let Some(connection) = self.connections.find_member_connection(session) {
            self.close_connection(connection, outbox);
        }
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
