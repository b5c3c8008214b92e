//! The data plane: runs teams, and connects them to their members' sessions and to the socket.
//!
//! A shard decides neither membership nor the role. It takes both from the coordinator's messages.

mod drain_meter;
mod egress;
mod epoch_state;
mod fallback_server;
mod follower_counter;
mod hosting;
mod link_estimator;
mod load_control;
mod member_table;
mod path_sampler;
mod ping_responder;
mod playback_ledger;
mod queue_detector;
mod renditions;
mod session;
mod session_table;
mod status;
mod takeover;
mod team_table;
mod transmitter;
mod welcome;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::{FairBudget, TokenBucket};
use proofcast_proto::wire::{
    BlockSignal, Datagram, JoinProbe, MemberMessage, Message, Notice, Origin, Refusal, Signal,
    SplitterMessage, encode_message,
};
use proofcast_proto::{
    ConnectionId, DatagramOutcome, MAX_RENDITION_COUNT, PeerId, PerRendition, Revocation,
    SessionId, StreamId, Time, TimerTable, millis,
};

use self::egress::{Class, Path};
use self::epoch_state::{EpochState, ShardRole};
use self::fallback_server::{FallbackServer, RequestContext};
use self::follower_counter::FollowerCounter;
use self::hosting::Hosting;
use self::link_estimator::LinkEstimator;
use self::member_table::MemberTable;
use self::ping_responder::{PingContext, PingResponder};
use self::playback_ledger::LedgerEntry;
use self::renditions::RenditionMedia;
use self::session::Session;
use self::transmitter::Transmitter;
use crate::beacon::Beacon;
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::fallback_budget::Requester;
use crate::load_budget::LoadBudget;
use crate::message::{MemberInput, Report, ShardCounters, ShardInput, ShardOutput, TeamEntry};
use crate::record::Location;
use crate::team::{Member, Presence, Team, TeamLoad, TeamOutput};
use crate::tick::{TICK_INTERVAL, was_paused};
use crate::uplink_loans::UplinkUsage;

const STALL_CHECK_INTERVAL: Duration = millis(500);

/// The epoch certificates of all members that are verified, at two signatures each: about 1% of a
/// core. One genuine certificate suffices, and the fair share lets it pass a flood.
const CERTIFICATES_PER_SECOND: f64 = 100.0;
const CERTIFICATE_BURST: f64 = 32.0;

/// The join probes that all shards pass on: twice the joins that a coordinator can take. The others' senders connect.
const PROBES_PER_SECOND: f64 = 20_000.0;

/// While this many outputs wait for the coordinator, reports are dropped. Their senders resubmit them.
const MAX_QUEUED_OUTPUT_COUNT: usize = 16_384;

/// Runs some of the teams. Its inputs come from the [`crate::Coordinator`], which gets its outputs.
pub struct Shard {
    /// Of the whole splitter.
    uplink_kbps: u32,
    uplink_usage: UplinkUsage,
    /// As of the last measurement of `uplink_usage`.
    uplink_surplus_kbps: i32,
    uplink_loan_kbps: i32,
    stream: StreamId,
    pings: PingResponder,
    epoch: EpochState,
    members: MemberTable,
    certificate_budget: FairBudget,
    probe_budget: TokenBucket,
    start_budget: TokenBucket,
    media: PerRendition<RenditionMedia>,
    /// The rendition whose blocks pace the probes and the fallback.
    round_rendition: proofcast_proto::RenditionIndex,
    fallback: FallbackServer,
    hosting: Hosting,
    link: LinkEstimator,
    budget: LoadBudget,
    /// The mean of the teams, as of the last plan.
    load: TeamLoad,
    /// Media that has waited for the uplink for this long would arrive late, and only delay later media.
    max_queue_time: Duration,
    /// The contents that were sent without a request.
    direct_chunk_count: u64,
    /// Those of them that blocks have caused since the fallback was last allocated.
    pushed_chunk_count: u64,
    transmitter: Transmitter,
    timers: TimerTable<Timer>,
    /// When this process last became active or resumed from a pause.
    resumed_at: Time,
    member_heard_at: Option<Time>,
    followers: FollowerCounter,
    counters: ShardCounters,
    /// As of the last report of the figures.
    fed_counts: Vec<usize>,
    outputs: VecDeque<ShardOutput>,
}

/// A member on its way to another shard.
pub struct MemberTransfer {
    session: Session,
    member: Member,
    ledger_entry: Option<LedgerEntry>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
    StallCheck,
    Figures,
}

/// How a datagram arrived.
#[derive(Clone, Copy)]
enum Source {
    Udp(SocketAddr),
    /// On a connection of this session.
    Tunnel(SessionId, ConnectionId),
}

impl MemberTransfer {
    pub fn session_id(&self) -> SessionId {
        self.member.session()
    }
}

impl Shard {
    /// Creates the shard at `index` of `count`. `config` must be valid, and `seed` unpredictable outside a simulation.
    pub fn new(
        now: Time,
        config: &SplitterConfig,
        (index, count): (usize, usize),
        seed: [u8; 32],
    ) -> Self {
        let limits = &config.limits;
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Tick, now);
        timers.set_deadline(Timer::StallCheck, now);
        timers.set_deadline(Timer::Figures, now);
        Self {
            stream: config.stream,
            pings: PingResponder::new(config),
            epoch: EpochState::default(),
            members: MemberTable::new(config, (index, count), seed),
            uplink_kbps: limits.uplink_kbps,
            uplink_usage: UplinkUsage::new(now),
            uplink_surplus_kbps: 0,
            uplink_loan_kbps: 0,
            certificate_budget: FairBudget::new(
                CERTIFICATES_PER_SECOND / count as f64,
                CERTIFICATE_BURST,
            ),
            media: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| RenditionMedia::new(config)),
            round_rendition: Default::default(),
            fallback: FallbackServer::new(now, config),
            probe_budget: TokenBucket::new(
                PROBES_PER_SECOND / count as f64,
                PROBES_PER_SECOND / count as f64,
            ),
            start_budget: welcome::create_start_budget(),
            hosting: Hosting::new(config),
            link: LinkEstimator::default(),
            budget: LoadBudget::default(),
            load: TeamLoad::default(),
            max_queue_time: config.delivery.parameters().play_deadline() / 2,
            direct_chunk_count: 0,
            pushed_chunk_count: 0,
            transmitter: Transmitter::new(limits.uplink_kbps),
            timers,
            resumed_at: now,
            member_heard_at: None,
            followers: FollowerCounter::default(),
            counters: ShardCounters::default(),
            fed_counts: Vec::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_input(&mut self, now: Time, input: ShardInput) {
        match input {
            ShardInput::BecomeActive(activation) => self.become_active(now, &activation),
            ShardInput::BeginEpoch(start) => {
                self.epoch.begin_epoch(now, &start);
                self.members.announce_epoch(now, &start);
                self.transmitter
                    .push_segments(now, &mut self.members.sessions);
            }
            ShardInput::BecomeStandby(beacons) => {
                self.epoch.set_role(ShardRole::Standby(beacons));
                self.transmitter.egress.clear_queues();
                self.members.sessions.close_streams();
                self.members.teams.iter_mut().for_each(Team::stop_delivery);
            }
            ShardInput::SendOffers => self.send_offers(),
            ShardInput::SetTeamCount(count) => {
                self.members.set_team_count(count);
                self.update_uplink();
                self.report_status();
            }
            ShardInput::SetUplinkLoans(loans) => {
                self.uplink_loan_kbps = loans[self.members.teams.shard_index()];
                self.update_uplink();
            }
            ShardInput::InsertMember { location, record } => {
                self.members.insert_member(now, location, &record)
            }
            ShardInput::Member(id, input) => self.handle_member_input(now, id, input),
            ShardInput::AcceptTransfer { entry, transfer } => {
                self.accept_transfer(now, entry, *transfer)
            }
            ShardInput::ChargeUplink(sizes) => sizes
                .into_iter()
                .for_each(|size| self.transmitter.egress.record_other_traffic(size)),
            ShardInput::SendDatagram(datagram, address) => {
                self.transmitter.push_sealed_datagram(datagram, address)
            }
            ShardInput::AnnounceExpulsions {
                team_index,
                peer_ids,
            } => self.announce_expulsions(now, team_index, &peer_ids),
            ShardInput::AnnounceProof {
                team_index,
                peer_id,
            } => self.members.teams[team_index].announce_proof(peer_id),
            ShardInput::CheckLiveness { team_index } => {
                self.members.teams[team_index].start_liveness_check(now);
                self.drain_team(now, team_index);
            }
            ShardInput::KeyRevoked(revocation) => self.announce_revocation(now, *revocation),
            ShardInput::SetHeardGroups(groups) => self.hosting.heard_groups = groups,
            ShardInput::MatchStarted => self.epoch.record_match_start(),
            ShardInput::CountLateReports { peer_id, resume } => {
                self.pings.count_late_reports(now, peer_id, &resume);
                self.report_status();
            }
            ShardInput::DispatchBlock {
                rendition,
                block,
                stream_kbps,
            } => self.handle_block(now, rendition, block, stream_kbps),
            ShardInput::SlowStream(is_slow) => self.epoch.set_slow_stream(is_slow),
            ShardInput::BlockKeys(rendition, keys) => self.epoch.set_block_keys(rendition, keys),
        }
    }

    /// Takes a datagram whose route selects this shard.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        bytes: &[u8],
    ) -> DatagramOutcome {
        if let Some(JoinProbe::Request(request)) = JoinProbe::parse(bytes) {
            if !self.probe_budget.try_take(now, 1.0) {
                return DatagramOutcome::RateLimited;
            }
            push_report(&mut self.outputs, ShardOutput::JoinProbe(request, source));
            return DatagramOutcome::Accepted;
        }
        let Some(beacon) = Beacon::parse(bytes) else {
            return self.receive_datagram(now, Source::Udp(source), bytes);
        };

        let Some(generation) = self.epoch.accept_beacon(&beacon) else {
            return DatagramOutcome::Ignored;
        };
        self.outputs.push_back(ShardOutput::Beacon(generation));
        DatagramOutcome::Accepted
    }

    pub fn member_count(&self) -> usize {
        self.members.sessions.session_count()
    }

    fn receive_datagram(&mut self, now: Time, source: Source, bytes: &[u8]) -> DatagramOutcome {
        let result = self.process_datagram(now, source, bytes);
        (self.counters.datagrams).record_outcome(result.err().unwrap_or(DatagramOutcome::Accepted))
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let tick_deadline = self.timers.get_deadline(Timer::Tick);
        if was_paused(now, tick_deadline) {
            self.resumed_at = now;
        }
        if !self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            return;
        }
        let lag = now - tick_deadline.unwrap_or(now);
        (self.budget).record_tick(lag.max(self.transmitter.egress.get_driver_lag()));
        self.followers.expire_leases(now);
        if self.epoch.is_active() {
            self.start_hosted_teams(now);
            self.members.visit_members(now, self.resumed_at);
            if self
                .timers
                .poll_periodic(Timer::StallCheck, now, STALL_CHECK_INTERVAL)
            {
                let sessions = self
                    .members
                    .sessions
                    .list_stalled_sessions(now, self.resumed_at);
                self.outputs.extend(sessions.map(ShardOutput::MemberLost));
            }
            for team_index in self.members.teams.list_indices() {
                let team = &mut self.members.teams[team_index];
                team.handle_tick(now, &self.media[team.rendition()].blocks, &mut self.budget);
                self.drain_team(now, team_index);
            }
            self.send_segments(now);
        }
        self.update_link(now);
        self.report_tick(now);
    }

    /// A shard without teams needs no tick.
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = [
            self.timers
                .get_deadline(Timer::Tick)
                .filter(|_| self.members.teams.team_count() > 0),
            self.transmitter.egress.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Replaces `datagram` with the next datagram and returns its destination.
    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        (self.transmitter).poll_transmit(now, &mut self.members, &mut self.outputs, datagram)
    }

    pub fn poll_output(&mut self) -> Option<ShardOutput> {
        self.outputs.pop_front()
    }

    fn handle_member_input(&mut self, now: Time, id: SessionId, input: MemberInput) {
        let Some(session) = self.members.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.members.teams[team_index];
        match input {
            MemberInput::Connected(member) => self.connect_member(now, id, *member),
            MemberInput::Disconnected => {
                session.set_connection(None);
                // Most members that lose their only path have crashed.
                if team.members()[slot].state().address.is_none() {
                    team.handle_presence(now, slot, Presence::Silent);
                }
            }
            MemberInput::Notify(notice) => {
                match *notice {
                    Notice::Redirect(_) => team.handle_presence(now, slot, Presence::Redirected),
                    Notice::BanConfirmed(peer_id) => team.announce_durable_ban(peer_id),
                    _ => {}
                }
                self.members.sessions.forward_notice(now, id, &notice);
            }
            MemberInput::Moved(entry) => {
                if let Some(transfer) = self.start_transfer(now, id) {
                    self.accept_transfer(now, entry, transfer);
                }
            }
            MemberInput::Transfer => {
                let transfer = self.start_transfer(now, id).map(Box::new);
                self.outputs.extend(transfer.map(ShardOutput::Transfer));
            }
            MemberInput::Removed { refusal } => self.remove_member(now, id, refusal),
            MemberInput::RestorePenalty(score) if self.epoch.is_active() => {
                team.restore_penalty(now, slot, *score);
                self.drain_team(now, team_index);
            }
            MemberInput::RestorePenalty(_) => {}
            MemberInput::CopyPenalty(new_session) => {
                let penalty = team.members()[slot].get_penalty();
                self.outputs.extend(
                    penalty.map(|score| ShardOutput::PenaltyCopied(new_session, Box::new(score))),
                );
            }
            MemberInput::Tunnel(connection, datagram) => {
                _ = self.receive_datagram(now, Source::Tunnel(id, connection), &datagram)
            }
            MemberInput::TakeOver(activation) if self.epoch.is_active() => {
                self.members.send_takeover(now, id, &activation)
            }
            MemberInput::AnnounceHost(activation) if self.epoch.is_active() => {
                self.announce_host(now, (id, team_index), activation)
            }
            MemberInput::TakeOver(_) | MemberInput::AnnounceHost(_) => {}
            MemberInput::Hosted(arrival) => self.handle_arrival(now, id, arrival),
        }
    }

    fn start_transfer(&mut self, now: Time, id: SessionId) -> Option<MemberTransfer> {
        let (mut session, member) = self.members.remove_member(now, id, false)?;
        self.transmitter.paths.remove_member(id);
        self.followers.release_lease(session.follower_lease.take());
        Some(MemberTransfer {
            ledger_entry: (self.pings.playback_ledger_mut()).take_entry(session.peer_id()),
            session,
            member,
        })
    }

    fn accept_transfer(&mut self, now: Time, entry: TeamEntry, transfer: MemberTransfer) {
        let id = transfer.session_id();
        let MemberTransfer {
            session,
            member,
            ledger_entry,
        } = transfer;
        (self.pings.playback_ledger_mut()).restore_entry(now, session.peer_id(), ledger_entry);
        let is_active = self.epoch.is_active();
        let state = (self.members).enter_team(now, (session, member), entry, is_active);
        self.outputs.push_back(ShardOutput::StateChanged(id, state));
    }

    fn remove_member(&mut self, now: Time, id: SessionId, refusal: Option<Refusal>) {
        // A forger gets `NotActive` while no disk has its ban.
        let is_expelled = matches!(
            refusal,
            Some(Refusal::Banned | Refusal::AccountBanned { .. } | Refusal::NotActive)
        );
        let Some((mut session, member)) = self.members.remove_member(now, id, is_expelled) else {
            return;
        };
        self.followers.release_lease(session.follower_lease.take());
        self.fallback.remove_member(id);
        self.transmitter.paths.remove_member(id);
        (self.transmitter).push_removal(now, &mut session, member.state(), refusal);
        self.outputs.push_back(ShardOutput::MemberRemoved {
            placement_hash: session.placement_hash(),
            penalty: member.get_penalty().map(Box::new),
        });
    }

    fn announce_expulsions(&mut self, now: Time, team_index: usize, peer_ids: &[PeerId]) {
        self.members.teams[team_index].announce_expulsions(now, peer_ids);
        self.drain_team(now, team_index);
        self.send_segments(now);
    }

    fn announce_revocation(&mut self, now: Time, revocation: Revocation) {
        self.epoch.record_revocation(revocation);
        for member in self
            .members
            .teams
            .iter()
            .flat_map(|team| team.members().values())
        {
            self.members.sessions.forward_notice(
                now,
                member.session(),
                &Notice::Revocation(revocation),
            );
            // A member that follows the revoked key has no stream here.
            self.transmitter
                .egress
                .push_signal(member.session(), Signal::Revocation(Box::new(revocation)));
        }
    }

    fn process_datagram(
        &mut self,
        now: Time,
        source: Source,
        bytes: &[u8],
    ) -> Result<(), DatagramOutcome> {
        let stream = self.stream;
        let datagram = Datagram::parse(stream, bytes).map_err(|_| DatagramOutcome::Malformed)?;
        let (id, path) = match (datagram.origin, source) {
            (Origin::Viewer(_, id), Source::Udp(address)) => (id, Path::Udp(address)),
            (Origin::Viewer(_, id), Source::Tunnel(owner, connection)) if id == owner => {
                (id, Path::Tunnel(connection))
            }
            _ => return Err(DatagramOutcome::Unauthenticated),
        };
        if let (Message::Signal(Signal::Move(_)), Source::Udp(source)) = (&datagram.message, source)
        {
            return self.handle_move_request(now, (id, source), datagram);
        }
        let session =
            (self.members.sessions.get_session(id)).ok_or(DatagramOutcome::Unauthenticated)?;
        let Location { team_index, slot } = session.location();
        let team = &mut self.members.teams[team_index];
        match session.open_signal(now, stream, datagram)? {
            Signal::Ping(ping) => {
                let context = PingContext {
                    epoch: &self.epoch,
                    session,
                    team,
                    egress: &mut self.transmitter.egress,
                    is_fallback_refused: self.fallback.budget().is_refused(id),
                    queue_delay: self.budget.get_queue_delay(),
                };
                self.pings.handle_ping(now, context, id, path, &ping);
                self.track_follower(now, id, &ping);
                self.members.continue_stream(now, id, team_index, slot);
            }
            Signal::Receipts(receipts) if team.handle_receipts(now, slot, &receipts) => {}
            Signal::Block(request) if self.epoch.is_active() => {
                self.handle_request(now, id, path, &request)
            }
            Signal::StandingRequest { is_paused } if self.epoch.is_active() => {
                self.handle_standing_request(now, id, is_paused)
            }
            Signal::PaddingRequest(request) if self.epoch.is_active() => {
                self.send_padding(now, id, request)?
            }
            Signal::PathReport(report) => self.transmitter.paths.handle_report(now, id, report),
            Signal::Unreachable(neighbors) if self.epoch.is_active() => {
                team.handle_unreachable(now, slot, &neighbors)
            }
            Signal::Segment(segment) if self.epoch.is_active() => {
                for message in session.handle_segment(now, segment) {
                    self.handle_member_message(now, id, Location { team_index, slot }, message);
                }
                self.members.continue_stream(now, id, team_index, slot);
            }
            Signal::Leave if self.epoch.is_active() => {
                self.outputs.push_back(ShardOutput::MemberLost(id))
            }
            Signal::ReportHalf(half) => {
                if let Some(report @ MemberMessage::Report(..)) = session.handle_report_half(half) {
                    self.handle_member_message(now, id, Location { team_index, slot }, report);
                }
            }
            Signal::Accusation(accusation, seal) => push_report(
                &mut self.outputs,
                ShardOutput::Report(id, Report::Accusation(accusation, seal.map(|seal| *seal))),
            ),
            Signal::Superseded(certificate) if Some(certificate.epoch) > self.epoch.epoch() => {
                if !session.take_certificate_token(now, &mut self.certificate_budget) {
                    return Err(DatagramOutcome::RateLimited);
                }
                self.outputs.push_back(ShardOutput::Superseded(certificate))
            }
            _ => return Err(DatagramOutcome::Ignored),
        }
        self.drain_team(now, team_index);
        Ok(())
    }

    fn handle_member_message(
        &mut self,
        now: Time,
        id: SessionId,
        location: Location,
        message: MemberMessage,
    ) {
        let team = &mut self.members.teams[location.team_index];
        match message {
            MemberMessage::Report(proof, seal) => push_report(
                &mut self.outputs,
                ShardOutput::Report(id, Report::Proof(proof, seal)),
            ),
            MemberMessage::RosterState(state) if !team.roster().has_snapshot(location.slot) => {
                (self.members.sessions).push_roster(now, id, team, Some(&state));
                self.outputs.push_back(ShardOutput::MemberResumed(id));
            }
            MemberMessage::FormerExpulsions(peer_ids)
                if !team.roster().has_snapshot(location.slot) =>
            {
                let report = Report::FormerExpulsions(peer_ids);
                push_report(&mut self.outputs, ShardOutput::Report(id, report))
            }
            MemberMessage::RosterState(_) | MemberMessage::FormerExpulsions(_) => {}
            MemberMessage::SelectRendition(request) => {
                self.forward_rendition_request(now, id, request)
            }
            MemberMessage::Signalling(neighbor, payload) => {
                self.members.forward_signalling(now, id, neighbor, payload)
            }
        }
    }

    fn create_requester(&mut self, id: SessionId) -> Option<Requester> {
        let session = self.members.sessions.get_session(id)?;
        let Location { team_index, slot } = session.location();
        let member = &self.members.teams[team_index].members()[slot];
        Some(Requester {
            session: id,
            team_index,
            prefix: session.prefix(),
            has_udp: member.state().address.is_some(),
            entered_team_at: member.entered_team_at(),
            rendition: self.members.teams[team_index].rendition(),
            stream_ratio: self.get_stream_ratio(team_index),
        })
    }

    fn handle_request(&mut self, now: Time, id: SessionId, path: Path, request: &BlockSignal) {
        let (Some(requester), Some(session)) = (
            self.create_requester(id),
            self.members.sessions.get_session(id),
        ) else {
            return;
        };
        // Media goes only to a proven address, and never on the control connection.
        let path = match path {
            Path::Udp(_) if requester.has_udp => None,
            Path::Tunnel(connection) if session.connection() != Some(connection) => Some(path),
            _ => return,
        };
        let rendition = self.members.teams[requester.team_index].rendition();
        let context = RequestContext {
            rendition,
            blocks: &self.media[rendition].blocks,
            egress: &mut self.transmitter.egress,
            load_budget: &mut self.budget,
        };
        (self.fallback).serve_request(now, context, requester, path, request);
    }

    fn drain_team(&mut self, now: Time, team_index: usize) {
        let rendition = self.members.teams[team_index].rendition();
        while let Some(output) = self.members.teams[team_index].poll_output() {
            match output {
                TeamOutput::Turn(id, content, slice) => {
                    if let Some(block) = self.media[rendition]
                        .blocks
                        .get_block(content.number().block())
                        && let Some(message) = block.create_turn(content, slice)
                    {
                        (self.transmitter.egress).push_expiring(
                            now,
                            Class::Turn,
                            (id, message, None),
                            self.max_queue_time,
                        );
                    }
                }
                TeamOutput::Direct { session, content } => {
                    self.direct_chunk_count += 1;
                    let transmit = (session, Message::Direct { content }, None);
                    (self.transmitter.egress).push_expiring(
                        now,
                        Class::Turn,
                        transmit,
                        self.max_queue_time,
                    )
                }
                TeamOutput::Signal { session, signal } => {
                    self.transmitter.egress.push_signal(session, signal)
                }
                TeamOutput::Notice(id, notice, urgency) => {
                    (self.members.sessions).push_notice(now, id, &notice, urgency)
                }
                TeamOutput::StateChanged { session, state } => self
                    .outputs
                    .push_back(ShardOutput::StateChanged(session, state)),
                TeamOutput::TimedOut(id) if self.follows_other_splitter(now, id) => {}
                TeamOutput::TimedOut(id) => self.outputs.push_back(ShardOutput::MemberLost(id)),
                TeamOutput::Demoted(peer_id) => {
                    self.counters.demotion_count += 1;
                    self.outputs
                        .push_back(ShardOutput::Event(SplitterEvent::Demoted { peer_id }));
                }
                TeamOutput::Redispatched { chunk_count } => {
                    self.counters.redispatched_chunk_count += chunk_count as u64
                }
                TeamOutput::CapacityChanged { has_deficit } => {
                    self.outputs
                        .push_back(ShardOutput::Event(SplitterEvent::CapacityChanged {
                            team_index,
                            has_deficit,
                        }))
                }
            }
        }
    }

    fn send_segments(&mut self, now: Time) {
        (self.transmitter).push_segments(now, &mut self.members.sessions);
    }

    fn send_control(&mut self, connection: ConnectionId, message: &SplitterMessage) {
        let message = encode_message(message);
        self.transmitter
            .egress
            .record_control_message(message.len());
        self.outputs
            .push_back(ShardOutput::Event(SplitterEvent::SendControl {
                connection,
                message,
            }));
    }
}

fn push_report(outputs: &mut VecDeque<ShardOutput>, report: ShardOutput) {
    if outputs.len() < MAX_QUEUED_OUTPUT_COUNT {
        outputs.push_back(report);
    }
}
