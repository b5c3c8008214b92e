//! The control plane for viewers: who may join, which team each is in, and who is banned.

mod account_checker;
mod address_cookies;
mod arrivals;
mod bans;
mod connection_table;
mod controller;
mod deferred_joins;
mod departure_log;
mod directory;
mod groups;
mod handshake_gate;
pub(crate) mod home_teams;
mod join_limiter;
mod join_processor;
mod member_table;
mod membership;
mod monitor_balance;
mod newcomers;
mod notice_table;
mod placement;
mod prefix_budget;
mod prefix_table;
mod redirect_limiter;
mod remote_sessions;
mod rise_budget;
mod shard_lags;
mod source_address;
mod team_layout;
#[cfg(test)]
mod tests;

use proofcast_cluster::Channel;
use proofcast_cluster::records::{
    CommandEffect, RecordInput, RecordOutput, RecordSet, TrustPolicy, hash_name,
};
use proofcast_proto::wire::Notice;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{
    JoinProbe, MatchTimes, ProbeRequest, Refusal, RenditionRequest, SplitterMessage, ViewerMessage,
    Welcome, decode_message,
};
use proofcast_proto::{
    BlockId, Catalog, CertifiedMatchEnd, ConnectionId, PerRendition, Revocation, SessionId, Time,
    TimerTable, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::bans::DebtRecord;
use self::bans::{BanEnforcer, ReportConditions};
use self::connection_table::Connection;
use self::controller::JoinConditions;
pub use self::controller::Service;
use self::directory::Directory;
pub use self::directory::decode_group_status;
pub use self::groups::Presence;
use self::handshake_gate::JoinLoad;
pub use self::handshake_gate::{HandshakeDecision, HandshakeRequest};
use self::join_processor::JoinProcessor;
pub use self::join_processor::{AcceptedJoin, JoinOutcome};
pub use self::member_table::MemberTable;
use self::membership::{MaintenanceInput, Membership, RenditionSwitch};
pub use self::placement::{compute_placement, compute_team_index};
pub use self::prefix_budget::PrefixBudget;
pub use self::shard_lags::ShardLags;
pub use self::source_address::{SourceAddress, get_address_prefix};
pub use self::team_layout::{OpenTeams, TeamPool};
use crate::config::SplitterConfig;
use crate::event::{ConnectionEvent, DurableRecord, SplitterEvent};
use crate::group_addresses::GroupAddresses;
use crate::load_budget::SpareLoad;
use crate::match_tracker::{MatchState, MatchTracker};
use crate::message::{MemberInput, Report, ShardInput};
use crate::move_claim::GroupId;
use crate::outbox::Outbox;
use crate::record::{MemberRecord, MemberState};
use crate::server_message::TeamUpdate;
use crate::status::{SplitterCounters, StaleGroup};

const PRUNE_INTERVAL: Duration = millis(10_000);
const PUBLISH_INTERVAL: Duration = millis(1_000);

/// The monitor moves of one round show in the directory before the next.
const MONITOR_BALANCE_INTERVAL: Duration = millis(3_000);

pub struct Admission {
    joins: JoinProcessor,
    membership: Membership,
    enforcer: BanEnforcer,
    records: RecordSet,
    directory: Directory,
    addresses: GroupAddresses,
    matches: MatchTracker,
    group_hash: u64,
    /// By name, the edge groups' records that the next publication takes to the store.
    edge_records: BTreeMap<String, bytes::Bytes>,
    timers: TimerTable<Timer>,
    is_active: bool,
    offers_media: bool,
    /// Whether this process is active, and stops without a successor.
    is_leaving: bool,
    move_ordered_at: Option<Time>,
    /// As of the last tick. The other groups learn of a change at once.
    could_host: bool,
    /// As the shards have been told.
    heard_groups: Vec<GroupId>,
    shard_lags: ShardLags,
    /// When a viewer last opened a connection.
    viewer_connected_at: Option<Time>,
}

/// Everything but viewers' connections and the tick.
pub enum AdmissionInput {
    RoleChanged {
        is_active: bool,
    },
    /// Sends members without UDP to the processes with these server indices.
    Redirect(Vec<usize>),
    /// Whether this process has media, or a feed from which it could seal some.
    OffersMedia(bool),
    Record(RecordInput),
    Debts(Vec<DebtRecord>),
    /// From the sealer.
    MatchEnd(Box<CertifiedMatchEnd>),
    Catalog(Catalog),
    UnixTime {
        seconds: u64,
    },
    WallClock {
        unix_ms: u64,
    },
    GroupRecord(bytes::Bytes),
    /// From the operator.
    Draining(bool),
    /// The process of this group at this index may have missed messages.
    ServerConnected(usize),
    ServerReported {
        server_index: usize,
        addresses: Vec<SocketAddr>,
    },
    ServerResolved {
        server_index: usize,
        addresses: Vec<SocketAddr>,
    },
    /// From the shard.
    StateChanged(SessionId, MemberState),
    MemberLost(SessionId),
    MemberResumed(SessionId),
    Report(SessionId, Report),
    AbsentCounts(Vec<usize>),
    ShardLoad(ShardLags, SpareLoad),
    /// From the active splitter to a standby.
    OpenTeams(OpenTeams),
    LeaderDraining(bool),
    TeamCount(usize),
    TeamUpdate(TeamUpdate),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Prune,
    MonitorBalance,
    Publish,
}

impl Admission {
    pub fn new(now: Time, config: &SplitterConfig, seed: [u8; 32]) -> Self {
        let process_id = StdRng::from_seed(blake3::derive_key("records", &seed)).random();
        let mut timers = TimerTable::default();
        for timer in [Timer::Prune, Timer::MonitorBalance, Timer::Publish] {
            timers.set_deadline(timer, now);
        }
        Self {
            joins: JoinProcessor::new(now, config, &seed),
            membership: Membership::new(config, seed),
            enforcer: BanEnforcer::new(),
            records: RecordSet::new(config.create_record_config(), process_id),
            directory: Directory::new(config),
            addresses: GroupAddresses::new(config.servers.clone(), config.server_index),
            matches: MatchTracker::new(config.delivery.parameters().play_deadline()),
            timers,
            edge_records: BTreeMap::new(),
            group_hash: hash_name(&config.group_name),
            is_active: false,
            offers_media: false,
            is_leaving: false,
            move_ordered_at: None,
            could_host: false,
            heard_groups: Vec::new(),
            shard_lags: ShardLags::default(),
            viewer_connected_at: None,
        }
    }

    pub fn members(&self) -> &MemberTable {
        self.membership.members()
    }

    pub fn open_teams(&self) -> &OpenTeams {
        self.membership.placement().layout.open_teams()
    }

    pub fn records(&self) -> &RecordSet {
        &self.records
    }

    pub fn trust(&self) -> &TrustPolicy {
        self.records.trust()
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn addresses(&self) -> &GroupAddresses {
        &self.addresses
    }

    pub fn match_state(&self) -> MatchState {
        self.matches.state()
    }

    /// A restored directory can predate a drain, which the commands keep.
    pub fn list_stale_groups(&self, now: Time) -> Vec<StaleGroup> {
        let is_drained = |name: &str| {
            let effect = CommandEffect::Drain {
                group_hash: hash_name(name),
                is_draining: true,
            };
            (self.records.commands().commands().iter()).any(|command| command.effect == effect)
        };
        (self.directory.list_stale_groups(now))
            .filter(|group| !is_drained(&group.last_status.name))
            .collect()
    }

    pub fn get_match_times(&self, now: Time) -> MatchTimes {
        self.matches.get_times(now, &self.records)
    }

    /// Returns whether viewers fail to reach this active splitter, which last got a ping at `member_heard_at`.
    pub fn is_unreachable(&self, now: Time, member_heard_at: Option<Time>) -> bool {
        let viewer_heard_at = member_heard_at.max(self.viewer_connected_at);
        self.is_active && self.directory.is_unreachable(now, viewer_heard_at)
    }

    /// Returns the counters of admission. The others are zero.
    pub fn get_counters(&self) -> SplitterCounters {
        SplitterCounters {
            admission_count: self.joins.admission_count(),
            refusal_count: self.joins.refusal_counts().values().sum(),
            refusal_counts: self.joins.refusal_counts().clone(),
            expulsion_count: self.enforcer.expulsion_count(),
            rejected_report_count: self.enforcer.rejected_report_count(),
            ..SplitterCounters::default()
        }
    }

    pub fn handle_input(&mut self, now: Time, input: AdmissionInput, outbox: &mut Outbox) {
        let membership = &mut self.membership;
        match input {
            AdmissionInput::RoleChanged { is_active } => {
                self.is_active = is_active;
                match is_active {
                    true => {
                        // A standby hears no pings, so it has counted every member as absent.
                        membership.set_absent_counts(Vec::new());
                        membership.resize_teams(outbox);
                    }
                    false => membership.disconnect_members(outbox),
                }
            }
            AdmissionInput::OffersMedia(offers_media) => self.offers_media = offers_media,
            AdmissionInput::Redirect(server_indices) => {
                membership.redirect_members(&server_indices, &self.addresses, outbox)
            }
            AdmissionInput::Record(input) => self.update_records(now, input, outbox),
            AdmissionInput::ServerConnected(index) => self.enforcer.send_debts(now, index, outbox),
            AdmissionInput::MatchEnd(end) => self.matches.handle_signed_end(now, *end),
            AdmissionInput::Debts(debts) => self.enforcer.merge_debts(now, debts),
            AdmissionInput::WallClock { unix_ms } => self.records.set_wall_clock(now, unix_ms),
            AdmissionInput::UnixTime { seconds } => self.records.set_unix_time(seconds),
            AdmissionInput::GroupRecord(record) => {
                if let Some(is_draining) = self.directory.handle_stored_record(&record)
                    && !self.is_active
                {
                    // Its time is unknown, so it follows only the known commands.
                    let input = RecordInput::Drain {
                        is_draining,
                        unix_ms: 0,
                    };
                    self.update_records(now, input, outbox);
                }
            }
            AdmissionInput::Draining(is_draining) => {
                let input = RecordInput::Drain {
                    is_draining,
                    unix_ms: self.records.get_unix_ms(now).unwrap_or(0),
                };
                self.update_records(now, input, outbox);
            }
            AdmissionInput::LeaderDraining(is_draining) => {
                self.directory.handle_leader_draining(is_draining);
                self.timers.set_deadline(Timer::Publish, now);
            }
            AdmissionInput::ServerReported {
                server_index,
                addresses,
            } => self
                .addresses
                .handle_reported_addresses(server_index, addresses),
            AdmissionInput::ServerResolved {
                server_index,
                addresses,
            } => self.addresses.replace_addresses(server_index, addresses),
            // A shard may not know yet that the leader's records count now.
            AdmissionInput::StateChanged(..)
            | AdmissionInput::MemberLost(_)
            | AdmissionInput::MemberResumed(_)
                if !self.is_active => {}
            AdmissionInput::StateChanged(session, state) => {
                membership.handle_state_changed(session, state)
            }
            AdmissionInput::MemberLost(session) => {
                if let Some(record) = membership.members().get_record(session) {
                    self.joins.record_lost_member(now, record);
                }
                membership.remove_member(now, session, None, outbox)
            }
            AdmissionInput::MemberResumed(session) => {
                if membership.resume_member(session) {
                    BanEnforcer::repeat_expulsions(session, membership, outbox);
                    self.notify_revocations(session, outbox);
                }
            }
            AdmissionInput::Report(session, report) => {
                (self.enforcer).queue_report((session, report), &self.records, membership)
            }
            AdmissionInput::AbsentCounts(counts) => membership.set_absent_counts(counts),
            AdmissionInput::ShardLoad(lags, spare_load) => {
                let load = JoinLoad {
                    member_count: membership.members().member_count(),
                    absent_count: membership.placement().count_absent_members(),
                    is_active: self.is_active,
                    vacancy_count: membership.placement().count_vacancies(membership.members()),
                    shard_lag: lags.get_typical_lag(),
                    spare_load,
                };
                self.joins.update_load(now, load);
                membership.set_shard_lags(lags.clone());
                self.shard_lags = lags;
            }
            AdmissionInput::OpenTeams(teams) => membership.set_open_teams(&teams, outbox),
            AdmissionInput::Catalog(catalog) => membership.set_catalog(catalog),
            AdmissionInput::TeamCount(count) => {
                for team_index in count..membership.members().teams().len() {
                    let update = TeamUpdate {
                        team_index,
                        is_complete: true,
                        records: Vec::new(),
                    };
                    membership.apply_update(now, update, outbox);
                }
            }
            AdmissionInput::TeamUpdate(mut update) => {
                let bans = self.records.bans();
                for (_, record) in &mut update.records {
                    record.take_if(|record| {
                        bans.check_viewer(record.peer_id, record.account).is_err()
                    });
                }
                membership.apply_update(now, update, outbox);
            }
        }
    }

    /// Takes a member of another active splitter of the group. Returns whether it is a member here.
    pub fn adopt_member(&mut self, now: Time, record: MemberRecord, outbox: &mut Outbox) -> bool {
        let bans = self.records.bans();
        bans.check_viewer(record.peer_id, record.account).is_ok()
            && self.membership.adopt_member(now, record, outbox)
    }

    /// Yields the members that have joined or resumed here.
    pub fn list_served_members(&self) -> impl Iterator<Item = &MemberRecord> {
        self.membership.list_served_members()
    }

    /// Yields the members whose joins this standby holds until a takeover.
    pub fn list_waiting_members(&self) -> impl Iterator<Item = SessionId> {
        self.joins.list_takeover_connections().filter_map(|id| {
            let peer_id = self.membership.connections().get_connection(id)?.peer_id;
            Some(self.members().find_record(peer_id)?.session)
        })
    }

    /// When a viewer last opened a connection.
    pub fn viewer_connected_at(&self) -> Option<Time> {
        self.viewer_connected_at
    }

    pub fn answer_probe(
        &mut self,
        now: Time,
        (request, source): (ProbeRequest, SocketAddr),
        service: Service,
        outbox: &mut Outbox,
    ) {
        let reply = self.process_joins(now, service, |joins, conditions, membership| {
            joins.answer_probe(request, source, conditions, membership)
        });
        let datagram = JoinProbe::Reply(reply).encode();
        outbox.send_to_shard(ShardInput::SendDatagram(datagram, source));
    }

    pub fn request_handshake(&mut self, now: Time, request: HandshakeRequest) -> HandshakeDecision {
        (self.joins).request_handshake(now, request, self.membership.members())
    }

    pub fn handle_connection(
        &mut self,
        now: Time,
        id: ConnectionId,
        event: ConnectionEvent,
        service: Service,
        outbox: &mut Outbox,
    ) -> Option<JoinOutcome> {
        match event {
            ConnectionEvent::Opened {
                address,
                peer_id,
                queue_delay,
            } => {
                self.viewer_connected_at = Some(now);
                let connection = Connection {
                    id,
                    address,
                    transport_address: address,
                    peer_id,
                    session: None,
                };
                // The viewer checks its cache's stream against these, whatever the answer to its join.
                for revocation in self.trust().revocations().list_revocations() {
                    outbox.send_control(id, SplitterMessage::Revocation(revocation));
                }
                let last_ended_match = self.match_state().get_last_ended_match();
                let times = self.get_match_times(now);
                if last_ended_match.is_some() || times != MatchTimes::default() {
                    outbox.send_control(
                        id,
                        SplitterMessage::MatchStatus {
                            last_ended_match,
                            times,
                        },
                    );
                }
                self.joins.record_queue_delay(queue_delay);
                self.membership.handle_connection_opened(now, connection);
            }
            ConnectionEvent::GatewayAddress(address) => {
                self.membership.handle_gateway_address(id, address)
            }
            ConnectionEvent::Closed => self.membership.handle_connection_closed(id, outbox),
            ConnectionEvent::Message(bytes) => {
                let connection = self.membership.connections().get_connection(id)?;
                let Some(session) = connection.session else {
                    return self.process_joins(now, service, |joins, conditions, membership| {
                        joins.handle_message(connection, bytes, conditions, membership, outbox)
                    });
                };
                match decode_message(bytes) {
                    Ok(ViewerMessage::Tunnel(datagram)) => {
                        outbox.update_member(session, MemberInput::Tunnel(id, datagram))
                    }

                    _ => self.membership.close_connection(id, outbox),
                }
            }
        }
        None
    }

    pub fn send_welcome(&mut self, join: AcceptedJoin, welcome: Welcome, outbox: &mut Outbox) {
        let welcome = (welcome, self.addresses.version());
        let session = join.session;
        self.membership.connect_member(join, welcome, outbox);
        // A deferred join may have missed one since its connection opened.
        self.notify_revocations(session, outbox);
    }

    fn notify_revocations(&self, session: SessionId, outbox: &mut Outbox) {
        for revocation in self.records.trust().revocations().list_revocations() {
            outbox.send_notice(session, Notice::Revocation(revocation));
        }
    }

    /// Runs once per tick in every role: checks reports, and answers the deferred joins that are due.
    pub fn handle_tick(
        &mut self,
        now: Time,
        service: Service,
        next_blocks: &PerRendition<Option<BlockId>>,
        outbox: &mut Outbox,
    ) -> Vec<JoinOutcome> {
        let conditions = ReportConditions {
            membership: &self.membership,
            next_blocks,
        };
        self.enforcer
            .check_reports(now, conditions, &mut self.records, outbox);
        self.drain_records(now, outbox);
        self.membership.expire_entries(now, outbox);
        if self.timers.poll_periodic(Timer::Prune, now, PRUNE_INTERVAL) {
            self.joins.prune_budgets(now);
            self.membership.remote_sessions_mut().prune_answers(now);
            self.enforcer.prune_debts(now);
            self.enforcer.prune_reporters(|session| {
                self.membership.members().get_location(session).is_some()
            });
        }
        self.process_joins(now, service, |joins, conditions, membership| {
            joins.handle_tick(conditions, membership, outbox)
        })
    }

    /// See [`BanEnforcer::handle_attestation`].
    pub fn handle_attestation(
        &mut self,
        now: Time,
        answer: (proofcast_cluster::RequestId, Option<bytes::Bytes>),
        next_blocks: &PerRendition<Option<BlockId>>,
        outbox: &mut Outbox,
    ) {
        let conditions = ReportConditions {
            membership: &self.membership,
            next_blocks,
        };
        (self.enforcer).handle_attestation(now, answer, conditions, &mut self.records, outbox);
        self.drain_records(now, outbox);
    }

    /// Runs once per tick while this process is active. It became so, or resumed from a pause, at `resumed_at`.
    pub fn maintain_teams(&mut self, now: Time, resumed_at: Time, outbox: &mut Outbox) {
        let match_state = self.matches.state();
        let input = MaintenanceInput {
            resumed_at,
            match_state,
            match_times: self.get_match_times(now),
            unix_time_s: self.trust().unix_time_s().unwrap_or(0),
            end_phases: &self.matches.poll_end_phases(now),
            addresses: &self.addresses,
            directory: &self.directory,
        };
        self.membership.maintain_teams(now, input, outbox);
        if self
            .timers
            .poll_periodic(Timer::MonitorBalance, now, MONITOR_BALANCE_INTERVAL)
            && !match_state.has_ended
        {
            self.membership
                .balance_monitors(now, &self.directory, outbox);
        }
    }

    /// Returns the member records that have changed since the last call.
    pub fn take_updates(&mut self) -> Vec<TeamUpdate> {
        self.membership.take_updates()
    }

    fn process_joins<T>(
        &mut self,
        now: Time,
        service: Service,
        process: impl FnOnce(&mut JoinProcessor, JoinConditions, &mut Membership) -> T,
    ) -> T {
        let conditions = JoinConditions {
            now,
            unix_time_s: self.records.trust().unix_time_s().unwrap_or(0),
            service,
            match_state: self.matches.state(),
            signed_match_end: self.matches.signed_end(),
            late_report_match: self.matches.get_late_report_match(now),
            has_vacancy: self.has_vacancy(now),
            can_host: self.can_host(now),
            offers_media: self.offers_media,
            shard_lags: &self.shard_lags,
            bans: self.records.bans(),
            ban_debts: self.enforcer.debts(),
            revocations: self.records.trust().revocations(),
            directory: &self.directory,
            addresses: &self.addresses,
        };
        process(&mut self.joins, conditions, &mut self.membership)
    }

    /// See [`Membership::plan_switch`].
    pub fn plan_switch(
        &mut self,
        now: Time,
        session: SessionId,
        request: RenditionRequest,
        outbox: &mut Outbox,
    ) -> Option<RenditionSwitch> {
        self.membership.plan_switch(now, session, request, outbox)
    }

    pub fn apply_switch(&mut self, now: Time, switch: RenditionSwitch, outbox: &mut Outbox) {
        self.membership.apply_switch(now, switch, outbox);
    }

    fn update_records(&mut self, now: Time, input: RecordInput, outbox: &mut Outbox) {
        self.records.handle_input(now, input);
        self.drain_records(now, outbox);
    }

    fn drain_records(&mut self, now: Time, outbox: &mut Outbox) {
        while let Some(output) = self.records.poll_output(now) {
            match output {
                RecordOutput::Apply(record) => self.apply_record(now, record, outbox),
                RecordOutput::Confirm { reporter, peer_id } => {
                    outbox.send_notice(reporter, Notice::BanConfirmed(peer_id))
                }
                RecordOutput::Commit(ban) => outbox.push_event(SplitterEvent::CommitBan(ban)),
                RecordOutput::Merge(record) => {
                    outbox.push_event(SplitterEvent::MergeRecord(record))
                }
                RecordOutput::SpoolQuarantine(bytes) => {
                    outbox.push_event(SplitterEvent::SpoolQuarantine(bytes))
                }
                RecordOutput::StoreFigures(group_name, figures) => {
                    outbox.push_event(SplitterEvent::StoreFigures {
                        group_name,
                        figures,
                    })
                }
                RecordOutput::ReleaseSpool => outbox.push_event(SplitterEvent::ReleaseSpool),
                RecordOutput::Send(node_index, message) => {
                    outbox.send_to_node(node_index, Channel::Records, &message)
                }
            }
        }
        let membership = &mut self.membership;
        (self.enforcer).announce_expulsions(now, self.is_active, &self.records, membership, outbox);
    }

    fn apply_record(&mut self, now: Time, record: DurableRecord, outbox: &mut Outbox) {
        match record {
            DurableRecord::Ban(ban) => self.enforcer.expel_members(
                now,
                ban.key,
                self.is_active,
                &mut self.records,
                &mut self.membership,
                outbox,
            ),
            DurableRecord::Revocation(revocation) => self.apply_revocation(now, revocation, outbox),
            DurableRecord::Match(state) => {
                if state.number > self.matches.state().number {
                    outbox.send_to_shard(ShardInput::MatchStarted);
                }
                if self.matches.merge_state(now, state) {
                    outbox.push_event(SplitterEvent::MatchChanged(state));
                }
            }
            // It only raises the driver's next reservation.
            DurableRecord::Epoch(_) => {}
            // It only concerns the next start.
            DurableRecord::BanHolder(_) => {}
            // Only `RecordSet` opens seals.
            DurableRecord::SealKey(_) => {}
            DurableRecord::Command(command) => {
                if let CommandEffect::Drain {
                    group_hash,
                    is_draining,
                } = command.effect
                    && group_hash == self.group_hash
                {
                    self.directory.set_draining(is_draining);
                    self.timers.set_deadline(Timer::Publish, now);
                }
            }
        }
    }

    fn apply_revocation(&mut self, now: Time, revocation: Revocation, outbox: &mut Outbox) {
        outbox.push_event(SplitterEvent::KeyRevoked(revocation.subject));
        outbox.send_to_shard(ShardInput::KeyRevoked(Box::new(revocation)));
        if let Some(record) = self
            .members()
            .find_record(revocation.subject)
            .filter(|record| record.is_monitor)
        {
            self.membership.remove_member(
                now,
                record.session,
                Some(Refusal::InvalidCredential),
                outbox,
            );
        }
    }

    fn has_vacancy(&self, now: Time) -> bool {
        !(self.is_leaving || self.directory.is_evacuating(now))
            && self.membership.placement().has_vacancy(self.members())
    }
}
