//! The data plane: runs teams, and connects them to their members' sessions and to the socket.
//!
//! A shard decides neither membership nor the role. It takes both from the coordinator's messages.

mod egress;
mod epoch_state;
mod expiring_map;
mod playback_ledger;
mod session;
mod session_table;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::cache::BlockKeySchedule;
use proofcast_proto::wire::{
    Datagram, EpochStart, Message, Notice, Origin, PendingFragment, Ping, Pong, Resume, Signal,
    SplitterMessage, compute_cookie, encode_message,
};
use proofcast_proto::{
    ConnectionId, ControlStream, ControlStreamId, DatagramOutcome, PeerId, Revocation, SessionId,
    Time, TimerTable, Urgency, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::egress::{EgressScheduler, Transmit};
use self::epoch_state::{EpochState, ShardRole};
use self::expiring_map::ExpiringMap;
pub use self::playback_ledger::SourceTotals;
use self::playback_ledger::{PlaybackLedger, ReportOutcome};
use self::session::{Route, Session};
use self::session_table::SessionTable;
use crate::block_archive::BlockArchive;
use crate::config::{SplitterConfig, TeamConfig};
use crate::event::SplitterEvent;
use crate::group_addresses::select_address;
use crate::message::{
    Activation, MemberInput, Report, ShardCounters, ShardInput, ShardOutput, ShardStatus,
};
use crate::record::{Location, MemberRecord};
use crate::team::{FallbackBudget, Member, Presence, RelayScore, Team, TeamOutput};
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

pub struct Shard {
    team_config: TeamConfig,
    cookie_secret: [u8; 32],
    key_schedule: Option<BlockKeySchedule>,
    random: StdRng,
    epoch: EpochState,
    teams: Vec<Team>,
    sessions: SessionTable,
    blocks: BlockArchive,
    fallback: FallbackBudget,
    playback_ledger: PlaybackLedger,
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
    /// On the control connection of this session.
    Tunnel(SessionId),
}

impl Shard {
    pub fn new(now: Time, config: &SplitterConfig, seed: [u8; 32]) -> Self {
        let limits = &config.limits;
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Tick, now);
        Self {
            team_config: TeamConfig::new(config),
            // A viewer reads a changed cookie as a NAT rebinding, so no restart may change it.
            cookie_secret: blake3::derive_key("proofcast 1 cookie", &config.placement_secret),
            key_schedule: config.create_key_schedule(),
            random: StdRng::from_seed(seed),
            epoch: EpochState::default(),
            teams: Vec::new(),
            sessions: SessionTable::default(),
            blocks: BlockArchive::default(),
            fallback: FallbackBudget::new(limits.fallback_kbps.min(limits.uplink_kbps / 4 * 3)),
            playback_ledger: PlaybackLedger::default(),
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
            } => self.send_control(now, connection, &message),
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
            ShardInput::KeyRevoked(revocation) => self.announce_revocation(now, *revocation),
            ShardInput::MatchStarted => self.epoch.record_match_start(),
            ShardInput::PlanBlock { stream_kbps } => {
                let demands = self
                    .teams
                    .iter_mut()
                    .map(|team| team.plan_block(now, stream_kbps));
                self.outputs
                    .push_back(ShardOutput::BlockPlanned(demands.collect()));
            }
            ShardInput::DispatchBlock(block) => {
                self.epoch.record_block(&block);
                for team_index in 0..self.teams.len() {
                    self.teams[team_index].dispatch_block(now, &block, &mut self.fallback);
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
                self.teams[team_index].handle_tick(now, &self.blocks, &mut self.fallback);
                self.drain_team(team_index);
            }
            self.send_segments(now);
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
        if let Some(address) = self.second_fragment.poll_transmit(datagram) {
            return Some(address);
        }
        loop {
            let transmit = self.egress.poll_transmit(now)?;
            match self.seal_message(&transmit, datagram) {
                Some(Route::Udp {
                    address,
                    second_fragment,
                }) => {
                    let second_size = second_fragment.as_ref().map_or(0, Vec::len);
                    let size = datagram.len() + second_size;
                    self.egress.record_datagram(now, &transmit.message, size);
                    self.second_fragment = PendingFragment(second_fragment.zip(Some(address)));
                    return Some(address);
                }
                Some(Route::Tunnel(connection)) => {
                    let message = SplitterMessage::Tunnel(Bytes::copy_from_slice(datagram));
                    self.send_control(now, connection, &message);
                }
                None => {}
            }
        }
    }

    pub fn poll_output(&mut self) -> Option<ShardOutput> {
        self.outputs.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.events.pop_front()
    }

    pub fn get_status(&self, now: Time) -> ShardStatus {
        ShardStatus {
            teams: self
                .teams
                .iter()
                .map(|team| team.get_summary(now))
                .collect(),
            member_heard_at: self.member_heard_at,
            counters: ShardCounters {
                fallback_chunk_count: self.fallback.granted_chunk_count(),
                dropped_fallback_chunk_count: self.fallback.refused_chunk_count(),
                viewer_second_count: self.playback_ledger.second_count(),
                errored_viewer_second_count: self.playback_ledger.errored_second_count(),
                sources: self.playback_ledger.sources(),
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
                    self.send_control(now, connection, &SplitterMessage::OpenStream(stream_id));
                }
                if let Some(schedule) = self.key_schedule
                    && let Some(keys) = self
                        .epoch
                        .derive_block_keys(schedule, KEY_BACKLOG_BLOCK_COUNT)
                {
                    self.send_control(now, connection, &SplitterMessage::BlockKeys(keys));
                }
                self.teams[team_index].handle_presence(now, slot, Presence::Connected);
                self.send_roster(now, id, resume.as_deref());
            }
            // Most such members have crashed. One that has not is heard again within a round trip.
            MemberInput::Disconnected => {
                session.set_connection(None);
                team.handle_presence(now, slot, Presence::Silent);
                if self.epoch.is_active() {
                    self.egress.push_signal(id, Signal::PingRequest);
                }
            }
            MemberInput::Redirected => team.handle_presence(now, slot, Presence::Redirected),
            MemberInput::Moved { location, nonce } => {
                session.set_location(location);
                if let Some(mut member) = team.remove_member(slot, false) {
                    member.enter_team(now, nonce, &mut self.random);
                    self.outputs
                        .push_back(ShardOutput::StateChanged(id, member.state()));
                    self.teams[location.team_index].insert_member(location.slot, member);
                    self.send_roster(now, id, None);
                }
            }
            MemberInput::Removed { is_expelled } => {
                if let Some(score) = team
                    .remove_member(slot, is_expelled)
                    .and_then(Member::into_penalty)
                {
                    self.departed_scores
                        .insert(now, session.placement_hash(), score);
                }
                self.sessions.remove_session(id);
            }
            MemberInput::Tunnel(datagram) => {
                _ = self.handle_datagram(now, Source::Tunnel(id), &datagram)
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
                self.teams[previous.team_index].remove_member(previous.slot, false)
            })
            .unwrap_or_else(|| Member::new(now, record));
        member.apply_record(now, record);
        if session.is_none()
            && let Some(score) = self.departed_scores.remove(&record.placement_hash)
            && self.epoch.is_active()
        {
            member.restore_penalty(score);
            self.outputs
                .push_back(ShardOutput::StateChanged(record.session, member.state()));
        }
        self.teams[location.team_index].insert_member(location.slot, member);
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
        for peer_ids in peer_ids.chunks(MAX_PEERS_PER_NOTICE) {
            let notice = Notice::Expel(peer_ids.to_vec());
            for member in self.teams[team_index].members().values() {
                self.sessions
                    .push_notice(now, member.session(), &notice, urgency);
            }
        }
        self.send_segments(now);
    }

    fn announce_revocation(&mut self, now: Time, revocation: Revocation) {
        self.epoch.record_revocation(revocation);
        let members = self.teams.iter().flat_map(|team| team.members().values());
        for id in Vec::from_iter(members.map(Member::session)) {
            match self
                .sessions
                .get_session(id)
                .and_then(|session| session.connection())
            {
                Some(connection) => {
                    self.send_control(now, connection, &SplitterMessage::Revocation(revocation))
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
        let (id, address) = match (datagram.origin, source) {
            (Origin::Viewer(id), Source::Udp(address)) => (id, Some(address)),
            (Origin::Viewer(id), Source::Tunnel(owner)) if id == owner => (id, None),
            _ => return Err(DatagramOutcome::Unauthenticated),
        };
        let session = self
            .sessions
            .get_session(id)
            .ok_or(DatagramOutcome::Unauthenticated)?;
        let Location { team_index, slot } = session.location();
        let team = &mut self.teams[team_index];
        match session.open_signal(now, stream, datagram)? {
            Signal::Ping(ping) => self.handle_ping(now, id, address, &ping),
            Signal::Receipts(receipts) if team.handle_receipts(now, slot, &receipts) => {}
            Signal::RepairRequest(request) if self.epoch.is_active() => {
                team.handle_repair_request(now, slot, &request, &self.blocks, &mut self.fallback)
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
                self.outputs.push_back(ShardOutput::Superseded(certificate))
            }
            _ => return Err(DatagramOutcome::Ignored),
        }
        self.drain_team(team_index);
        Ok(())
    }

    /// `address` is the ping's unproven source, or `None` for the control connection.
    fn handle_ping(&mut self, now: Time, id: SessionId, address: Option<SocketAddr>, ping: &Ping) {
        let Some(session) = self.sessions.get_session(id) else {
            return;
        };
        let (location, roster_update_count) = (session.location(), session.roster_update_count());
        let team = &mut self.teams[location.team_index];
        let cookie = address.map(|address| compute_cookie(&self.cookie_secret, id.0, address));
        let is_path_proven = cookie.is_none_or(|cookie| cookie == ping.cookie);
        let mut acknowledged_report = None;
        if self.epoch.is_active() {
            self.member_heard_at = Some(now);
        }
        if is_path_proven {
            session.set_own_path(address);
            if let Some(revocation) = self.epoch.select_revocation(ping.epoch) {
                let message = Message::Signal(Signal::Revocation(Box::new(revocation)));
                self.egress.push_message(id, message, address);
            }
            if let ShardRole::Standby { next_epoch_key, .. } = self.epoch.role() {
                session.derive_turn_key(next_epoch_key);
            } else {
                team.handle_ping(now, location.slot, address, ping);
                acknowledged_report = ping.playback_report.filter(|report| {
                    let outcome =
                        self.playback_ledger
                            .handle_report(now, session.peer_id(), id, *report);
                    outcome != ReportOutcome::RateLimited
                });
                session.handle_acknowledgement(now, ping.acknowledgement);
                self.sessions.schedule_stream(id);
            }
        }
        let Some(reply) = team.create_ping_reply(location.slot) else {
            return;
        };
        let pong = Pong {
            ping_id: ping.id,
            cookie: cookie.unwrap_or_default(),
            received_at: now,
            next_block: self.epoch.next_block(),
            max_burst_delay_ms: reply.max_burst_delay.as_millis() as u16,
            ping_interval_ms: reply.ping_interval.as_millis() as u16,
            is_sampled: reply.is_sampled,
            roster_update_count,
            is_fed_directly: reply.is_fed_directly,
            acknowledged_report: acknowledged_report.map(|report| report.sequence),
            has_stream_started: self.epoch.has_stream_started(),
            block_keys: (self.key_schedule)
                .filter(|_| ping.needs_block_keys && is_path_proven)
                .and_then(|schedule| self.epoch.derive_block_keys(schedule, 0)),
            // Only a proven address gets a large reply, so a spoofed ping amplifies nothing.
            is_padded: ping.needs_padded_reply && ping.is_padded && is_path_proven,
        };
        self.egress
            .push_message(id, Message::Signal(Signal::Pong(pong)), address);
    }

    /// Visits are spread evenly, so a new member is known to some teammates within milliseconds while
    /// each member still gets its roster deltas in batches.
    fn visit_members(&mut self, now: Time) {
        let mut delta_count = 0;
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
                while self.sessions.has_stream_capacity(id)
                    && let Some((delta, urgency)) = team.poll_roster_delta(slot)
                {
                    self.sessions
                        .push_notice(now, id, &Notice::Roster(delta), urgency);
                    delta_count += 1;
                }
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
                TeamOutput::Repaired { chunk_count } => {
                    self.counters.repair_chunk_count += chunk_count as u64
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

    fn seal_message(&mut self, transmit: &Transmit, datagram: &mut Vec<u8>) -> Option<Route> {
        let session = self.sessions.get_session(transmit.session)?;
        let Location { team_index, slot } = session.location();
        let state = self.teams[team_index].members().get(slot)?.state();
        session.seal_message(&transmit.message, state, transmit.reply_address, datagram)
    }

    fn send_roster(&mut self, now: Time, id: SessionId, resume: Option<&Resume>) {
        if let Some(session) = self.sessions.get_session(id)
            && let Some(connection) = session.count_roster_update()
            && let Location { team_index, slot } = session.location()
            && let Some(roster) = self.teams[team_index].create_roster(slot, resume)
        {
            self.send_control(now, connection, &SplitterMessage::Roster(roster));
        }
    }

    fn send_segments(&mut self, now: Time) {
        for (id, segment) in self.sessions.collect_segments(now) {
            self.egress.push_signal(id, Signal::Segment(segment));
        }
    }

    fn send_control(&mut self, now: Time, connection: ConnectionId, message: &SplitterMessage) {
        let message = encode_message(message);
        self.egress.record_control_message(now, message.len());
        self.events.push_back(SplitterEvent::SendControl {
            connection,
            message,
        });
    }
}
