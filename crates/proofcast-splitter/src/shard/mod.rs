//! The data plane: runs teams, and connects them to their members' sessions and to the socket.
//!
//! A shard decides neither membership nor the role. It takes both from the coordinator's messages.

mod egress;
mod epoch_state;
mod expiring_map;
mod fallback_server;
mod ping_responder;
mod playback_ledger;
mod session;
mod session_table;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use proofcast_proto::rate_limit::FairBudget;
use proofcast_proto::wire::{
    BlockSignal, Datagram, DeliveryMode, EpochStart, Message, Notice, Origin, PendingFragment,
    Resume, Signal, SplitterMessage, encode_message,
};
use proofcast_proto::{
    ConnectionId, ControlStream, ControlStreamId, DatagramOutcome, PeerId, Revocation, SealedBlock,
    SessionId, Time, TimerTable, Urgency, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::egress::{EgressScheduler, Path, Transmit};
use self::epoch_state::{EpochState, ShardRole};
use self::expiring_map::ExpiringMap;
use self::fallback_server::FallbackServer;
use self::ping_responder::{PingContext, PingResponder};
pub use self::playback_ledger::SourceTotals;
use self::session::Session;
use self::session_table::SessionTable;
use crate::block_archive::BlockArchive;
use crate::config::{SplitterConfig, TeamConfig};
use crate::event::SplitterEvent;
use crate::fallback_budget::Requester;
use crate::group_addresses::select_address;
use crate::message::{
    Activation, MemberInput, Report, ShardCounters, ShardInput, ShardOutput, ShardStatus,
};
use crate::record::{Location, MemberRecord};
use crate::team::{Member, Presence, RelayScore, Team, TeamLoad, TeamOutput};
use crate::tick::{TICK_INTERVAL, VISITS_PER_TEAM_AND_TICK, was_paused};

/// At kickoff every visit has changes to send. Beyond this count the visits slow down and the deltas
/// grow, so that the media keeps its share of the thread.
const MAX_DELTAS_PER_TICK: usize = 200;

/// A viewer ignores the turns of an epoch whose announcement it lacks, so that is retransmitted early.
/// The timeout grows with the audience by the time to send one copy and read its answer.
const ANNOUNCEMENT_TIMEOUT: Duration = millis(80);
const ANNOUNCEMENT_TIMEOUT_PER_MEMBER: Duration = Duration::from_micros(10);

/// This many identities fit one segment.
const MAX_PEERS_PER_NOTICE: usize = 35;

/// A new member gets the keys of this many sealed blocks, which reach back to its start point.
const KEY_BACKLOG_BLOCK_COUNT: u32 = 192;

/// The epoch certificates of all members that are verified, at two signatures each: about 1% of a
/// core. One genuine certificate suffices, and the fair share lets it pass a flood.
const CERTIFICATES_PER_SECOND: f64 = 100.0;
const CERTIFICATE_BURST: f64 = 32.0;

pub struct Shard {
    team_config: TeamConfig,
    pings: PingResponder,
    random: StdRng,
    epoch: EpochState,
    teams: Vec<Team>,
    sessions: SessionTable,
    certificate_budget: FairBudget,
    blocks: BlockArchive,
    fallback: FallbackServer,
    /// Of the members that have left, by placement hash, so that a rejoin clears no demotion.
    departed_scores: ExpiringMap<u64, RelayScore>,
    egress: EgressScheduler,
    second_fragment: PendingFragment,
    timers: TimerTable<Timer>,
    /// When this process last became active or resumed from a pause.
    resumed_at: Time,
    member_heard_at: Option<Time>,
    counters: ShardCounters,
    outputs: VecDeque<ShardOutput>,
    events: VecDeque<SplitterEvent>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
}

/// How a datagram arrived.
#[derive(Clone, Copy)]
pub enum Source {
    Udp(SocketAddr),
    /// On a connection of this session.
    Tunnel(SessionId, ConnectionId),
}

impl Shard {
    pub fn new(now: Time, config: &SplitterConfig, seed: [u8; 32]) -> Self {
        let limits = &config.limits;
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Tick, now);
        Self {
            team_config: TeamConfig::new(config),
            pings: PingResponder::new(config),
            random: StdRng::from_seed(seed),
            epoch: EpochState::default(),
            teams: Vec::new(),
            sessions: SessionTable::default(),
            certificate_budget: FairBudget::new(CERTIFICATES_PER_SECOND, CERTIFICATE_BURST),
            blocks: BlockArchive::default(),
            fallback: FallbackServer::new(now, config),
            departed_scores: ExpiringMap::default(),
            egress: EgressScheduler::new(limits.uplink_kbps),
            second_fragment: PendingFragment::default(),
            timers,
            resumed_at: now,
            member_heard_at: None,
            counters: ShardCounters::default(),
            outputs: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, now: Time, input: ShardInput) {
        match input {
            ShardInput::BecomeActive(activation) => self.become_active(now, *activation),
            ShardInput::BecomeStandby {
                epoch,
                next_epoch_key,
            } => {
                self.epoch.set_role(ShardRole::Standby {
                    epoch,
                    next_epoch_key: *next_epoch_key,
                });
                self.egress.clear_queues();
                self.sessions.close_streams();
                self.teams.iter_mut().for_each(Team::stop_delivery);
            }
            ShardInput::SetTeamCount(count) => (self.teams).resize_with(count, || {
                Team::new(self.team_config.clone(), self.random.random())
            }),
            ShardInput::InsertMember { location, record } => {
                self.insert_member(now, location, &record)
            }
            ShardInput::Member(id, input) => self.handle_member_input(now, id, input),
            ShardInput::SendControl {
                connection,
                message,
            } => self.send_control(connection, &message),
            ShardInput::CloseConnection(connection) => self
                .events
                .push_back(SplitterEvent::Disconnect { connection }),
            ShardInput::AnnounceExpulsions {
                team_index,
                peer_ids,
            } => self.announce_expulsions(now, team_index, &peer_ids),
            ShardInput::CheckLiveness { team_index } => {
                self.teams[team_index].start_liveness_check(now);
                self.drain_team(team_index);
            }
            ShardInput::KeyRevoked(revocation) => self.announce_revocation(*revocation),
            ShardInput::MatchStarted => self.epoch.record_match_start(),
            ShardInput::CountLateReports { peer_id, resume } => {
                self.pings.count_late_reports(now, peer_id, &resume)
            }
            ShardInput::PlanBlock { stream_kbps } => {
                let uplink_kbps = f64::from(self.egress.rate_kbps()) / self.teams.len() as f64;
                let load = TeamLoad {
                    stream_kbps,
                    uplink_kbps,
                    turn_backlog: self.egress.get_turn_backlog(),
                };
                let demands = self.teams.iter_mut().map(|team| team.plan_block(now, load));
                self.outputs
                    .push_back(ShardOutput::BlockPlanned(demands.collect()));
            }
            ShardInput::DispatchBlock(block) => {
                self.epoch.record_block(&block);
                self.fallback
                    .allocate_rate(now, &block, self.egress.get_spare_kbps(now));
                for team_index in 0..self.teams.len() {
                    self.teams[team_index].dispatch_block(now, &block);
                    self.drain_team(team_index);
                }
                self.blocks.insert_block(block, now);
            }
            ShardInput::ArchiveBlock { block, sealed_at } => {
                self.blocks.insert_block(block, sealed_at)
            }
        }
    }

    pub fn handle_datagram(&mut self, now: Time, source: Source, bytes: &[u8]) -> DatagramOutcome {
        let result = self.process_datagram(now, source, bytes);
        (self.counters.datagrams).record_outcome(result.err().unwrap_or(DatagramOutcome::Accepted))
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if was_paused(now, self.timers.get_deadline(Timer::Tick)) {
            self.resumed_at = now;
        }
        if !self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            return;
        }
        if self.epoch.is_active() {
            self.visit_members(now);
            for team_index in 0..self.teams.len() {
                self.teams[team_index].handle_tick(now, &self.blocks);
                self.drain_team(team_index);
            }
            // A segment that still waits for the uplink must not be retransmitted.
            if !self.egress.has_queued_notices() {
                self.send_segments(now);
            }
        }
        self.outputs
            .push_back(ShardOutput::Status(Box::new(self.get_status(now))));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = [self.timers.get_next_deadline(), self.egress.poll_timeout()];
        deadlines.into_iter().flatten().min()
    }

    /// Replaces `datagram` with the next datagram and returns its destination.
    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let mut destination = self.second_fragment.poll_transmit(datagram);
        while destination.is_none() {
            match self.egress.poll_transmit(now)? {
                (id, Transmit::Roster { connection, resume }) => {
                    self.send_roster(now, id, connection, resume.as_deref())
                }
                (_, Transmit::BanConfirmation(connection, peer_id)) => {
                    self.send_control(connection, &SplitterMessage::BanConfirmed(peer_id))
                }
                (id, Transmit::Message(message, path)) => {
                    destination = self.send_message(now, id, message, path, datagram)
                }
            }
        }
        destination
    }

    /// Charges the uplink for one cache's fetch of `block`. It has those of a predecessor already.
    pub fn record_publication(&mut self, block: &SealedBlock) {
        if self.epoch.epoch() == Some(block.header.block.epoch()) {
            self.record_other_traffic(block.media.len());
        }
    }

    /// Charges the uplink for bytes that the driver sends outside the shard's queues.
    pub fn record_other_traffic(&mut self, byte_count: usize) {
        self.egress.record_other_traffic(byte_count);
    }

    pub fn poll_output(&mut self) -> Option<ShardOutput> {
        self.outputs.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.events.pop_front()
    }

    pub fn get_status(&self, now: Time) -> ShardStatus {
        let mut teams = Vec::from_iter(self.teams.iter().map(|team| team.get_summary(now)));
        for team_index in self.fallback.budget().list_fed_members() {
            if let Some(team) = teams
                .get_mut(team_index)
                .filter(|team| team.status.mode != DeliveryMode::Direct)
            {
                team.status.direct_count += 1;
            }
        }
        ShardStatus {
            teams,
            member_heard_at: self.member_heard_at,
            counters: ShardCounters {
                fallback_chunk_count: self.fallback.budget().granted_chunk_count(),
                dropped_fallback_chunk_count: self.fallback.budget().refused_chunk_count(),
                viewer_second_count: self.pings.playback_ledger().second_count(),
                errored_viewer_second_count: self.pings.playback_ledger().errored_second_count(),
                sources: self.pings.playback_ledger().sources(),
                sent_datagram_byte_count: self.egress.datagram_byte_count(),
                sent_control_byte_count: self.egress.control_byte_count(),
                ..self.counters
            },
        }
    }

    fn handle_member_input(&mut self, now: Time, id: SessionId, input: MemberInput) {
        let Some(session) = self.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.teams[team_index];
        match input {
            MemberInput::Connected { connection, resume } => {
                session.set_connection(Some(connection));
                let stream_id = resume.as_ref().and_then(|resume| resume.control_stream);
                let new_id = ControlStreamId(self.random.random());
                if let Some(stream_id) = session.select_stream(stream_id, new_id) {
                    self.send_control(connection, &SplitterMessage::OpenStream(stream_id));
                }
                if let Some(schedule) = self.pings.key_schedule()
                    && let Some(keys) = self
                        .epoch
                        .derive_block_keys(schedule, KEY_BACKLOG_BLOCK_COUNT)
                {
                    self.send_control(connection, &SplitterMessage::BlockKeys(keys));
                }
                self.teams[team_index].handle_presence(now, slot, Presence::Connected);
                self.egress.push_roster(id, connection, resume);
            }
            // Most such members have crashed. One that has not is heard again within a round trip.
            MemberInput::Disconnected => {
                session.set_connection(None);
                team.handle_presence(now, slot, Presence::Silent);
                if self.epoch.is_active() {
                    self.egress.push_signal(id, Signal::PingRequest);
                }
            }
            MemberInput::BanConfirmed(peer_id) => {
                if let Some(connection) = session.connection() {
                    self.egress.push_ban_confirmation(id, connection, peer_id);
                }
            }
            MemberInput::Redirected => team.handle_presence(now, slot, Presence::Redirected),
            MemberInput::Moved { location, nonce } => {
                session.set_location(location);
                if let Some(mut member) = team.remove_member(now, slot, false) {
                    member.enter_team(now, nonce, &mut self.random);
                    self.outputs
                        .push_back(ShardOutput::StateChanged(id, member.state()));
                    self.teams[location.team_index].insert_member(now, location.slot, member);
                    if let Some(connection) = session.connection() {
                        self.egress.push_roster(id, connection, None);
                    }
                }
            }
            MemberInput::Removed { is_expelled } => {
                if let Some(score) = team
                    .remove_member(now, slot, is_expelled)
                    .and_then(Member::into_penalty)
                {
                    self.departed_scores
                        .insert(now, session.placement_hash(), score);
                }
                self.sessions.remove_session(id);
            }
            MemberInput::Tunnel(connection, datagram) => {
                _ = self.handle_datagram(now, Source::Tunnel(id, connection), &datagram)
            }
            MemberInput::Report(proof) => {
                let output = ShardOutput::Report(id, Report::Proof(proof));
                self.outputs
                    .extend(session.take_message_token(now).then_some(output));
            }
            MemberInput::Probe(epoch) => self
                .egress
                .push_signal(id, session.create_probe(now, epoch)),
        }
    }

    fn insert_member(&mut self, now: Time, location: Location, record: &MemberRecord) {
        let session = self.sessions.remove_session(record.session);
        let mut member = (session.as_ref().map(Session::location))
            .and_then(|previous| {
                self.teams[previous.team_index].remove_member(now, previous.slot, false)
            })
            .unwrap_or_else(|| Member::new(now, record, self.team_config.capacity));
        member.apply_record(now, record);
        if session.is_none()
            && let Some(score) = self.departed_scores.remove(&record.placement_hash)
            && self.epoch.is_active()
        {
            member.restore_penalty(score);
            self.outputs
                .push_back(ShardOutput::StateChanged(record.session, member.state()));
        }
        self.teams[location.team_index].insert_member(now, location.slot, member);
        let mut session = session.unwrap_or_else(|| Session::new(record, location));
        session.set_location(location);
        self.sessions.insert_session(record.session, session);
    }

    fn become_active(&mut self, now: Time, activation: Activation) {
        let Activation {
            epoch_key, start, ..
        } = activation;
        self.epoch.set_role(ShardRole::Active {
            epoch_key,
            next_block: start.first_block,
        });
        (self.resumed_at, self.member_heard_at) = (now, Some(now));
        let member_count: usize = self.teams.iter().map(|team| team.members().len()).sum();
        let timeout = ANNOUNCEMENT_TIMEOUT + ANNOUNCEMENT_TIMEOUT_PER_MEMBER * member_count as u32;
        self.sessions
            .open_streams(ControlStreamId(self.random.random()));
        for team in &mut self.teams {
            team.start_delivery(now, &activation.silent_sessions);
            for member in team.members().values() {
                let address = select_address(&activation.own_addresses, member.state().address);
                let start = EpochStart {
                    address: address.unwrap_or(start.address),
                    ..start.clone()
                };
                let notice = Notice::Takeover(Box::new(start));
                self.sessions
                    .push_notice(now, member.session(), &notice, Urgency::Urgent(timeout));
            }
        }
        self.send_segments(now);
    }

    fn announce_expulsions(&mut self, now: Time, team_index: usize, peer_ids: &[PeerId]) {
        let urgency = Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT);
        let recipients = self.teams[team_index].take_expulsion_recipients();
        for peer_ids in peer_ids.chunks(MAX_PEERS_PER_NOTICE) {
            let notice = Notice::Expel(peer_ids.to_vec());
            for session in &recipients {
                self.sessions.push_notice(now, *session, &notice, urgency);
            }
        }
        self.send_segments(now);
    }

    fn announce_revocation(&mut self, revocation: Revocation) {
        self.epoch.record_revocation(revocation);
        let members = self.teams.iter().flat_map(|team| team.members().values());
        for id in Vec::from_iter(members.map(Member::session)) {
            match self
                .sessions
                .get_session(id)
                .and_then(|session| session.connection())
            {
                Some(connection) => {
                    self.send_control(connection, &SplitterMessage::Revocation(revocation))
                }
                None => self
                    .egress
                    .push_signal(id, Signal::Revocation(Box::new(revocation))),
            }
        }
    }

    fn process_datagram(
        &mut self,
        now: Time,
        source: Source,
        bytes: &[u8],
    ) -> Result<(), DatagramOutcome> {
        let stream = self.team_config.stream;
        let datagram = Datagram::parse(stream, bytes).map_err(|_| DatagramOutcome::Malformed)?;
        let (id, path) = match (datagram.origin, source) {
            (Origin::Viewer(id), Source::Udp(address)) => (id, Path::Udp(address)),
            (Origin::Viewer(id), Source::Tunnel(owner, connection)) if id == owner => {
                (id, Path::Tunnel(connection))
            }
            _ => return Err(DatagramOutcome::Unauthenticated),
        };
        let session = self
            .sessions
            .get_session(id)
            .ok_or(DatagramOutcome::Unauthenticated)?;
        let Location { team_index, slot } = session.location();
        let team = &mut self.teams[team_index];
        match session.open_signal(now, stream, datagram)? {
            Signal::Ping(ping) => {
                if self.epoch.is_active() {
                    self.member_heard_at = Some(now);
                }
                let context = PingContext {
                    epoch: &self.epoch,
                    session,
                    team,
                    egress: &mut self.egress,
                    is_fallback_refused: self.fallback.budget().is_refused(id),
                };
                self.pings.handle_ping(now, context, id, path, &ping);
                self.sessions.schedule_stream(id);
            }
            Signal::Receipts(receipts) if team.handle_receipts(now, slot, &receipts) => {}
            Signal::Block(request) if self.epoch.is_active() => {
                self.handle_request(now, id, path, &request)
            }
            Signal::Unreachable(neighbors) if self.epoch.is_active() => {
                team.handle_unreachable(now, slot, &neighbors)
            }
            Signal::Segment(segment) if self.epoch.is_active() => {
                let reports = session
                    .handle_segment(now, segment)
                    .into_iter()
                    .map(Report::Proof);
                self.outputs
                    .extend(reports.map(|report| ShardOutput::Report(id, report)));
                self.sessions.schedule_stream(id);
            }
            Signal::Accusation(accusation) => self
                .outputs
                .push_back(ShardOutput::Report(id, Report::Accusation(accusation))),
            Signal::LivenessReply {
                probe_sent_at,
                manifest,
            } if session.take_probe_reply() => self.outputs.push_back(ShardOutput::LivenessReply {
                session: id,
                probe_sent_at,
                manifest,
            }),
            Signal::Superseded(certificate) if Some(certificate.epoch) > self.epoch.epoch() => {
                if !session.take_certificate_token(now, &mut self.certificate_budget) {
                    return Err(DatagramOutcome::RateLimited);
                }
                self.outputs.push_back(ShardOutput::Superseded(certificate))
            }
            _ => return Err(DatagramOutcome::Ignored),
        }
        self.drain_team(team_index);
        Ok(())
    }

    fn handle_request(&mut self, now: Time, id: SessionId, path: Path, request: &BlockSignal) {
        let Some(session) = self.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let member = &self.teams[team_index].members()[slot];
        let has_udp = member.state().address.is_some();
        // Media goes only to a proven address, and never on the control connection.
        let path = match path {
            Path::Udp(_) if has_udp => None,
            Path::Tunnel(connection) if session.connection() != Some(connection) => Some(path),
            _ => return,
        };
        let requester = Requester {
            session: id,
            team_index,
            prefix: session.prefix(),
            has_udp,
            entered_team_at: member.entered_team_at(),
        };
        for message in self
            .fallback
            .serve_request(now, requester, &self.blocks, request)
        {
            self.egress.push_message(id, message, path);
        }
    }

    /// Visits are spread evenly, so a new member is known to some teammates within milliseconds while
    /// each member still gets its roster deltas in batches.
    fn visit_members(&mut self, now: Time) {
        let mut delta_count = 0;
        for team in &mut self.teams {
            while let Some((slot, id)) = team.poll_urgent_member() {
                delta_count += self
                    .sessions
                    .push_deltas(now, id, || team.poll_roster_delta(now, slot));
            }
        }
        for round in 0..VISITS_PER_TEAM_AND_TICK {
            for team in self
                .teams
                .iter_mut()
                .filter(|team| round < team.members().slot_count())
            {
                let Some((slot, id)) = team.visit_next_slot(now, self.resumed_at) else {
                    continue;
                };
                if self.sessions.is_stream_stalled(now, id, self.resumed_at) {
                    self.outputs.push_back(ShardOutput::MemberTimedOut(id));
                }
                delta_count += self
                    .sessions
                    .push_deltas(now, id, || team.poll_roster_delta(now, slot));
            }
            if delta_count >= MAX_DELTAS_PER_TICK {
                break;
            }
        }
    }

    fn drain_team(&mut self, team_index: usize) {
        while let Some(output) = self.teams[team_index].poll_output() {
            match output {
                TeamOutput::Turn(id, content, slice) => {
                    if let ShardRole::Active { epoch_key, .. } = self.epoch.role()
                        && let Some(session) = self.sessions.get_session(id)
                        && let Some(message) = session.create_turn(epoch_key, content, slice)
                    {
                        self.egress.push_message(id, message, None);
                    }
                }
                TeamOutput::Direct { session, content } => {
                    self.egress
                        .push_message(session, Message::Direct { content }, None)
                }
                TeamOutput::Signal { session, signal } => self.egress.push_signal(session, signal),
                TeamOutput::StateChanged { session, state } => self
                    .outputs
                    .push_back(ShardOutput::StateChanged(session, state)),
                TeamOutput::TimedOut(id) => self.outputs.push_back(ShardOutput::MemberTimedOut(id)),
                TeamOutput::Demoted(peer_id) => {
                    self.counters.demotion_count += 1;
                    self.events.push_back(SplitterEvent::Demoted { peer_id });
                }
                TeamOutput::Redispatched { chunk_count } => {
                    self.counters.redispatched_chunk_count += chunk_count as u64
                }

                TeamOutput::CapacityChanged { has_deficit } => {
                    self.events.push_back(SplitterEvent::CapacityChanged {
                        team_index,
                        has_deficit,
                    })
                }
            }
        }
    }

    /// Replaces `datagram` with the authenticated `message` and returns its destination, unless the
    /// message goes into a connection or its member has no path.
    fn send_message(
        &mut self,
        now: Time,
        id: SessionId,
        mut message: Message,
        path: Option<Path>,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        if let Message::Signal(Signal::Pong(pong)) = &mut message {
            pong.hold_time_ms =
                u16::try_from((now - pong.received_at).as_millis()).unwrap_or(u16::MAX);
        }
        let session = self.sessions.get_session(id)?;
        let Location { team_index, slot } = session.location();
        let state = self.teams[team_index].members().get(slot)?.state();
        let (path, second_fragment) = session.seal_message(&message, state, path, datagram)?;
        let byte_count = datagram.len() + second_fragment.as_ref().map_or(0, Vec::len);
        self.egress.record_message(now, &message, path, byte_count);
        match path {
            Path::Udp(address) => {
                self.second_fragment = PendingFragment(second_fragment.zip(Some(address)));
                Some(address)
            }
            Path::Tunnel(connection) => {
                let message =
                    encode_message(&SplitterMessage::Tunnel(Bytes::copy_from_slice(datagram)));
                self.events.push_back(SplitterEvent::SendControl {
                    connection,
                    message,
                });
                None
            }
        }
    }

    fn send_roster(
        &mut self,
        now: Time,
        id: SessionId,
        connection: ConnectionId,
        resume: Option<&Resume>,
    ) {
        if let Some(session) = self.sessions.get_session(id)
            && session.connection() == Some(connection)
            && let Location { team_index, slot } = session.location()
            && let Some(roster) = self.teams[team_index].create_roster(now, slot, resume)
        {
            session.count_roster_update();
            self.send_control(connection, &SplitterMessage::Roster(roster));
        }
    }

    fn send_segments(&mut self, now: Time) {
        for (id, segment) in self.sessions.collect_segments(now) {
            self.egress.push_signal(id, Signal::Segment(segment));
        }
    }

    fn send_control(&mut self, connection: ConnectionId, message: &SplitterMessage) {
        let message = encode_message(message);
        self.egress.record_control_message(message.len());
        self.events.push_back(SplitterEvent::SendControl {
            connection,
            message,
        });
    }
}
