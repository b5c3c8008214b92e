//! Joins a splitter, resumes the session, and follows the active splitter across takeovers.

mod connector;
mod control_channel;
mod epoch_follower;
mod events;
mod generation_follower;
mod media_connections;
mod mtu_probe;
mod path_delay;
mod paths;
mod played_match;
mod ticket_renewal;
mod welcome_verifier;

use proofcast_proto::wire::{MemberMessage, RosterState};
use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::Rng;
use rand::rngs::StdRng;

use proofcast_proto::cache::VerifiedLiveDocument;
use proofcast_proto::wire::{
    Datagram, EpochStart, Join, MatchTimes, Message, Notice, Pong, Refusal, ReportHalf, Resume,
    Signal, SplitterMessage, Takeover, ViewerMessage, Welcome, decode_message, encode_message,
};
use proofcast_proto::{
    Certificate, ConnectionId, DatagramOutcome, DeliveryParameters, Epoch, GenerationCertificate,
    MatchEnd, PROTOCOL_VERSION, Revocation, Segment, Signed, StreamId, StreamName, Time,
    VerifiedManifest, millis,
};

use crate::api::{PeerTransport, ServiceState, ViewerConfig, ViewerEvent, ViewerState};
use crate::egress::Train;
use crate::epoch_table::EpochTable;
use crate::messages::{PingUrgency, Recipient, StreamUpdate, Submission};
use crate::peers::PeerTable;
use crate::sealing::SealedDatagram;
use crate::stream_view::StreamView;
use connector::Connector;
use control_channel::ControlChannel;
use epoch_follower::EpochFollower;
pub(crate) use events::{ResumeState, SessionEvent};
use generation_follower::{GenerationFollower, Succession};
use media_connections::MediaConnections;
pub(crate) use paths::{PingReport, SplitterPaths};
use played_match::PlayedMatch;
use ticket_renewal::TicketRenewal;
use welcome_verifier::WelcomeVerifier;

/// The expected number of members that notify a superseded splitter. Attackers may send none.
const SUPERSEDED_NOTICES_PER_TEAM: usize = 8;

/// The delay from the revocation of the current epoch to a reconnection. A takeover normally
/// redirects the viewer sooner.
const REVOCATION_RECONNECT_DELAY_MS: std::ops::Range<u64> = 500..1_500;

/// A member follows its cache's live document once its splitter has been silent for this long. Most
/// takeovers are announced sooner.
const CACHE_FALLBACK_DELAY: std::time::Duration = millis(1_200);

/// A group has at least this long to answer a member after the first live document of a silence.
const MIN_ANSWER_WAIT: std::time::Duration = millis(1_000);

/// The viewer's relation to its splitters. Call [`Self::poll_event`] after each input.
pub(crate) struct SplitterSession {
    stream: StreamId,
    monitor_credential: Option<Certificate>,
    ticket: Option<String>,
    ticket_renewal: TicketRenewal,
    /// `None` if the connections themselves authenticate the splitter.
    welcome_verifier: Option<Box<WelcomeVerifier>>,
    max_peer_count: Option<u16>,
    uses_udp: bool,
    connector: Connector,
    media_connections: MediaConnections,
    service: ServiceState,
    /// `None` before the first admission and after the session has stopped.
    paths: Option<SplitterPaths>,
    generations: GenerationFollower,
    /// The splitter that a takeover has replaced, until the epoch start that follows it.
    predecessor_address: Option<SocketAddr>,
    follower: EpochFollower,
    played_match: PlayedMatch,
    channel: ControlChannel,
    stop_reason: Option<StopReason>,
    /// Whether an active splitter has answered a join.
    has_join_answer: bool,
    is_cache_check_finished: bool,
    /// Since when the cache is known to have been reachable, while no manifest has arrived.
    idle_cache_since: Option<Time>,
    /// These precede the events that `connector` holds.
    events: VecDeque<SessionEvent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StopReason {
    Left,
    Refused,
    MatchEnded,
}

impl SplitterSession {
    pub fn new(now: Time, config: &ViewerConfig) -> Self {
        Self {
            stream: config.stream,
            monitor_credential: config.monitor_credential.clone(),
            ticket: config.ticket.clone(),
            ticket_renewal: TicketRenewal::default(),
            welcome_verifier: None,
            connector: Connector::new(now, config.splitters.clone()),
            max_peer_count: config
                .max_peer_count
                .and_then(|count| count.try_into().ok()),
            uses_udp: config.peer_transport != PeerTransport::None,
            media_connections: MediaConnections::default(),
            service: ServiceState::default(),
            paths: None,
            generations: GenerationFollower::default(),
            predecessor_address: None,
            follower: EpochFollower::new(config),
            played_match: PlayedMatch::default(),
            channel: ControlChannel::default(),
            stop_reason: None,
            has_join_answer: false,
            is_cache_check_finished: !config.has_cache,
            idle_cache_since: None,
            events: VecDeque::new(),
        }
    }

    pub fn paths(&self) -> Option<&SplitterPaths> {
        self.paths.as_ref()
    }

    pub fn epochs(&self) -> &EpochTable {
        self.follower.epochs()
    }

    pub fn rendition(&self) -> Option<StreamName> {
        self.follower.rendition()
    }

    pub fn delivery(&self) -> DeliveryParameters {
        self.follower.delivery()
    }

    pub fn create_view<'a>(&'a self, now: Time, peers: &'a PeerTable) -> StreamView<'a> {
        StreamView {
            now,
            delivery: self.follower.delivery(),
            epochs: self.follower.epochs(),
            peers,
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stop_reason.is_some()
    }

    pub fn get_state(&self, now: Time, is_playing: bool) -> ViewerState {
        match (&self.paths, self.stop_reason) {
            (_, None) if is_playing => ViewerState::Watching,
            (Some(paths), _) if paths.is_healthy(now) => ViewerState::Waiting,
            (Some(_), _) => ViewerState::Reconnecting,
            (None, Some(StopReason::MatchEnded)) => ViewerState::Ended,
            (None, Some(_)) => ViewerState::Stopped,
            (None, None) => ViewerState::Connecting,
        }
    }

    pub fn service(&self) -> ServiceState {
        self.service
    }

    pub fn control_connection(&self) -> Option<ConnectionId> {
        self.connector.current_id()
    }

    pub fn is_searching(&self) -> bool {
        self.connector.is_searching()
    }

    /// Returns when the session next needs a tick, or `None` if it may need every tick.
    pub fn get_idle_deadline(&self) -> Option<Time> {
        let paths = self.paths.as_ref()?;
        let is_busy = self.is_searching() || paths.is_tunneled() || self.channel.has_pending_work();
        (!is_busy).then(|| paths.get_next_deadline())
    }

    pub fn poll_event(&mut self) -> Option<SessionEvent> {
        (self.events.pop_front()).or_else(|| self.connector.poll_event().map(SessionEvent::Driver))
    }

    pub fn replace_link_addresses(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        self.connector.replace_link_addresses(now, addresses);
    }

    pub fn enable_ticket_renewal(&mut self) {
        self.ticket_renewal.enable_renewal();
    }

    pub fn require_signed_welcomes(&mut self, seed: [u8; 32]) {
        self.welcome_verifier = Some(Box::new(WelcomeVerifier::new(seed)));
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.follower.set_unix_time(unix_time_s);
    }

    pub fn set_ticket(&mut self, ticket: String) {
        self.ticket = Some(ticket);
    }

    /// Sends a join on `connection`, unless the search no longer needs it.
    pub fn handle_opened(&mut self, now: Time, connection: ConnectionId, mut resume: ResumeState) {
        if self.media_connections.handle_opened(connection)
            || !self.connector.handle_opened(now, connection)
        {
            return;
        }
        let mut join = Join {
            version: PROTOCOL_VERSION,
            monitor_credential: self.monitor_credential.clone(),
            ticket: self.ticket.clone(),
            max_peer_count: self.max_peer_count,
            played: resume.played.take().map(Box::new),
            resume: self.played_match.number().map(|match_number| {
                let session = (self.paths())
                    .map(|paths| paths.create_resume(resume, self.channel.stream_id()));
                Box::new(Resume {
                    match_number,
                    ..session.unwrap_or_default()
                })
            }),
            waiting_pass: self.ticket_renewal.waiting_pass(),
            failed_addresses: self.connector.list_failed_splitters(now),
            nonce: None,
        };
        if let Some(verifier) = &mut self.welcome_verifier {
            verifier.retain_joins(|connection| self.connector.is_joining(connection));
            verifier.assign_nonce(connection, &mut join);
        }
        self.notify_driver(ViewerEvent::SendControl {
            connection,
            message: encode_message(&ViewerMessage::Join(join)),
        });
    }

    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.media_connections.handle_closed(now, connection);
        if self.connector.is_current(connection) {
            self.reconnect_control(now);
        }
        self.connector.handle_closed(now, connection);
        if self.connector.has_every_address_failed() {
            self.finish_cache_check();
        }
    }

    pub fn handle_handshake_refusal(
        &mut self,
        now: Time,
        connection: ConnectionId,
        retry_after: std::time::Duration,
        random: &mut StdRng,
    ) {
        (self.media_connections).delay_reopening(now, connection, retry_after, random);
        let refused = self.connector.find_attempt_address(connection);
        self.handle_closed(now, connection);
        if let Some(address) = refused {
            (self.connector).handle_refusal(now, address, retry_after, random);
            self.notify_driver(ViewerEvent::Refused(Refusal::Overloaded));
        }
    }

    /// Stops waiting for a splitter's word on the cache's stream.
    pub fn finish_cache_check(&mut self) {
        if !std::mem::replace(&mut self.is_cache_check_finished, true) {
            (self.played_match).assign_number(self.follower.get_cached_match());
            self.push_event(SessionEvent::CacheCheckFinished);
        }
    }

    pub fn handle_control_message(&mut self, now: Time, connection: ConnectionId, bytes: &[u8]) {
        let Ok(message) = decode_message(bytes) else {
            return;
        };
        if self.connector.is_joining(connection) {
            return self.handle_join_reply(now, connection, message);
        }
        match message {
            SplitterMessage::Tunnel(bytes) => {
                self.media_connections.record_message(now, connection);
                self.push_event(SessionEvent::TunneledDatagram(connection, bytes))
            }
            _ if !self.connector.is_current(connection) => {}
            SplitterMessage::OpenStream {
                id,
                needs_roster_state,
            } => {
                self.channel
                    .open_stream(id, needs_roster_state.then_some(now));
                // The address proof may have overtaken it.
                self.request_ping(PingUrgency::Immediate);
            }
            SplitterMessage::Refusal(refusal) => self.handle_removal(now, Some(refusal)),
            SplitterMessage::StreamHistory(history) => {
                self.push_events(self.follower.verify_history(&history))
            }
            _ => {}
        }
    }

    /// Handles a splitter's signal. `source` is `None` for the control connection.
    pub fn handle_signal(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        signal: Signal,
        peer_count: usize,
        newest_manifest: Option<&VerifiedManifest>,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        match signal {
            Signal::Pong(pong) => self.handle_pong(now, source.is_none(), &pong),
            Signal::Segment(segment) => {
                self.handle_segment(now, source, segment, peer_count, random)
            }
            Signal::Revocation(revocation) => self.handle_revocation(now, *revocation, random),
            Signal::LivenessProbe { epoch, sent_at } => {
                self.handle_liveness_probe(source, epoch, sent_at, newest_manifest)
            }
            Signal::Removed { stream_id, refusal }
                if self.channel.stream_id() == Some(stream_id) =>
            {
                self.handle_removal(now, refusal);
                DatagramOutcome::Accepted
            }
            Signal::PingRequest => {
                self.request_ping(PingUrgency::Immediate);
                DatagramOutcome::Accepted
            }
            _ => DatagramOutcome::Ignored,
        }
    }

    /// Returns whether no splitter tells the viewer of the epochs and the end of its stream.
    pub fn needs_live_document(&self, now: Time) -> bool {
        self.is_ahead_of_session()
            || (self.paths())
                .is_none_or(|paths| paths.get_silence(now) >= Some(CACHE_FALLBACK_DELAY))
    }

    /// Returns whether the cache has led the viewer to another epoch than that of its session.
    fn is_ahead_of_session(&self) -> bool {
        let epoch = self.epochs().current().map(|epoch| epoch.number());
        (self.paths()).is_some_and(|paths| Some(paths.epoch()) != epoch)
    }

    /// Notes a live document. After an outage of its own, a member first gives its group time to answer.
    /// A document within the time of a takeover rules a long outage out.
    fn has_lineage_stalled(&mut self, now: Time) -> bool {
        self.paths.as_ref().is_none_or(|paths| {
            let received_at = paths.manifest_received_at();
            (self.idle_cache_since).take_if(|since| *since < received_at);
            let since = match now - received_at < paths::MAX_TAKEOVER_DELAY {
                true => received_at.max(now + MIN_ANSWER_WAIT - paths::MAX_TAKEOVER_DELAY),
                false => now,
            };
            now - *self.idle_cache_since.get_or_insert(since) >= paths::MAX_TAKEOVER_DELAY
        })
    }

    /// Starts, follows or ends the stream, if [`Self::needs_live_document`]. Returns whether it follows `live`.
    pub fn handle_live_document(
        &mut self,
        now: Time,
        unix_time_s: u64,
        live: &VerifiedLiveDocument,
        accepts_any_lineage: bool,
    ) -> bool {
        // A splitter's answer rules out a replay, where a clock that is behind cannot.
        if !self.needs_live_document(now)
            || (live.is_postdated(unix_time_s) && !self.has_join_answer)
        {
            return false;
        }
        self.handle_match_times(now, live.match_times);
        if self.played_match.precedes(live.match_number) {
            self.end_playback();
            return false;
        }
        let is_last = live.end_position.is_some();
        if self.played_match.follows(live.match_number) {
            if is_last {
                self.await_corrected_match();
            }
            return false;
        }
        self.played_match.record_running_match(live.match_number);
        if is_last
            && self.played_match.number().is_some()
            && !self.follower.is_current_lineage(&live.certificate)
        {
            self.end_match(None);
        }
        let may_change_lineage =
            self.has_lineage_stalled(now) && accepts_any_lineage && !self.played_match.has_ended();
        let events = (self.follower).continue_from_live_document(now, live, may_change_lineage);
        if self.is_ahead_of_session() {
            // A pong of the previous epoch must not end the search.
            self.reconnect_control(now);
        }
        let is_followed = !events.is_empty();
        if is_followed && is_last {
            self.played_match.mark_ended();
        }
        if self.is_cache_check_finished {
            (self.played_match).assign_number(self.follower.get_cached_match());
        }
        self.push_events(events);
        is_followed
    }

    /// Sends the pings that are due, and searches for another splitter if the active one is silent.
    pub fn handle_tick(&mut self, now: Time, report: PingReport) {
        let Some(paths) = &mut self.paths else { return };
        paths.set_acknowledgement(self.channel.get_acknowledgement());
        let pings = paths.poll_pings(now, report);
        let active = Recipient::SplitterAt(paths.active_address());
        if !paths.is_tunneled()
            && self.connector.current_id().is_none()
            && pings.iter().any(|(recipient, _)| *recipient == active)
        {
            self.channel.record_ping();
        }
        let is_healthy = paths.is_healthy(now);
        let lacks_standby = paths.is_stalled_without_standby(now);
        if is_healthy && !lacks_standby {
            self.connector.cancel_optional_search(now);
            if paths.is_tunneled() && self.uses_udp {
                self.connector.handle_udp_blocked(now);
            }
        } else {
            let addresses = paths.list_addresses().rev().collect();
            self.connector.start_search(now, addresses, true);
        }
        self.connector
            .widen_search(now, paths.manifest_received_at(), paths.list_addresses());
        let has_connection = self.connector.current_id().is_some();
        if lacks_standby || (paths.is_tunneled() && !(is_healthy && has_connection)) {
            self.connector.mark_search_urgent();
        }
        for (recipient, ping) in pings {
            self.send_signal(recipient, ping);
        }
    }

    /// Opens the connections that are due, and closes the attempts that have timed out.
    pub fn advance_search(&mut self, now: Time, random: &mut StdRng) {
        self.connector.handle_timeout(now, random);
    }

    pub fn request_ping(&mut self, urgency: PingUrgency) {
        if let Some(paths) = &mut self.paths {
            paths.request_ping(urgency);
        }
    }

    pub fn handle_address_change(&mut self) {
        self.connector.skip_retry_delay();
        self.paths
            .iter_mut()
            .for_each(SplitterPaths::ping_all_paths);
    }

    pub fn record_manifest(&mut self, now: Time, block_size: usize) {
        if let Some(paths) = &mut self.paths {
            paths.record_manifest(now, block_size);
        }
    }

    /// Records an authenticated datagram of any sender that has arrived by UDP.
    pub fn record_datagram(&mut self, now: Time, content_size: usize) {
        if let Some(paths) = &mut self.paths {
            paths.record_datagram(now, content_size);
        }
    }

    /// Returns whether receipts are due, and if so restarts their timer.
    pub fn poll_receipt_timer(&mut self, now: Time) -> bool {
        (self.paths.as_mut()).is_some_and(|paths| paths.poll_receipt_timer(now))
    }

    /// Sends the control stream's data, retransmissions and acknowledgements that are due.
    pub fn send_segments(&mut self, now: Time) {
        while let Some(segment) = self.channel.poll_segment(now) {
            self.send_signal(Recipient::Splitter, Signal::Segment(segment));
        }
    }

    /// Sends the result of `create_state` if the splitter waits for it.
    pub fn send_roster_state(&mut self, now: Time, create_state: impl FnOnce() -> RosterState) {
        if self.channel.poll_roster_state_timer(now) {
            self.channel
                .send_message(now, &MemberMessage::RosterState(create_state()));
        }
    }

    /// Drops `message` if the control stream is full.
    pub fn send_member_message(&mut self, now: Time, message: &MemberMessage) {
        if self.channel.has_capacity() {
            self.channel.send_message(now, message);
        }
    }

    pub fn can_submit_report(&self) -> bool {
        self.channel.has_capacity()
    }

    pub fn send_submission(&mut self, now: Time, submission: Submission) {
        match submission {
            Submission::Proof(proof, seal) => self
                .channel
                .send_message(now, &MemberMessage::Report(proof, seal)),
            Submission::Accusation(accusation, seal) => {
                let signal = Signal::Accusation(accusation.into(), seal.map(Box::new));
                self.send_signal(Recipient::Splitter, signal)
            }
        }
    }

    /// Does nothing for a viewer without UDP, which has no path to a standby.
    pub fn send_standby_report(&mut self, now: Time, report: &MemberMessage) {
        let Some(paths) = self.paths.as_ref().filter(|paths| !paths.is_tunneled()) else {
            return;
        };
        let standbys =
            (paths.list_addresses()).filter(|address| *address != paths.active_address());
        let mut first_half = encode_message(report);
        let second_half = first_half.split_off(first_half.len() / 2);
        for address in Vec::from_iter(standbys) {
            for (is_first, bytes) in [(true, first_half.clone()), (false, second_half.clone())] {
                let half = ReportHalf {
                    sent_at: now,
                    is_first,
                    bytes,
                };
                self.send_signal(Recipient::SplitterAt(address), Signal::ReportHalf(half));
            }
        }
    }

    pub fn create_train_ping(&mut self, now: Time, train: Train) -> Option<Signal> {
        Some(self.paths.as_mut()?.create_train_ping(now, train))
    }

    pub fn open_datagram(&mut self, datagram: Datagram) -> Result<Message, DatagramOutcome> {
        let paths = (self.paths.as_mut()).ok_or(DatagramOutcome::Unauthenticated)?;
        paths.open_datagram(self.stream, datagram)
    }

    pub fn record_tunneled_datagram(&mut self, now: Time) {
        if let Some(paths) = &mut self.paths {
            paths.record_tunneled_datagram(now);
        }
    }

    /// Replaces `datagram` with `message` for `recipient`, which is a splitter.
    /// Returns `None` without an admission.
    pub fn seal_message(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SealedDatagram> {
        Some(
            self.paths
                .as_mut()?
                .seal_message(recipient, message, datagram),
        )
    }

    /// Returns the event that sends `datagram` on the connection of `recipient`, if there is one.
    pub fn tunnel_datagram(&self, recipient: Recipient, datagram: &[u8]) -> Option<ViewerEvent> {
        Some(ViewerEvent::SendControl {
            connection: match recipient {
                Recipient::SplitterOn(connection) => connection,
                _ => self.control_connection()?,
            },
            message: encode_message(&ViewerMessage::Tunnel(datagram.to_vec().into())),
        })
    }

    pub fn media_connections(&self) -> &[ConnectionId] {
        self.media_connections.open_ids()
    }

    /// Keeps `count` media connections open to the active splitter.
    pub fn maintain_media_connections(&mut self, now: Time, count: usize) {
        let paths = self.paths().filter(|_| count > 0);
        let address = paths.map(SplitterPaths::active_address);
        let events = (self.media_connections)
            .maintain_connections(now, address, count, || self.connector.allocate_id());
        self.push_events(events.into_iter().map(SessionEvent::Driver));
    }

    pub fn leave(&mut self) {
        self.end_admission();
        self.stop_session(StopReason::Left);
    }

    /// Leaves, and reports the end of the match to the driver.
    pub fn finish_match(&mut self, now: Time) {
        self.leave();
        self.handle_refusal(now, Refusal::MatchEnded);
    }

    fn handle_join_reply(&mut self, now: Time, connection: ConnectionId, message: SplitterMessage) {
        match message {
            SplitterMessage::Welcome(welcome) => self.handle_welcome(now, connection, &welcome),
            SplitterMessage::Redirect(addresses) => {
                self.connector.abandon_join(now, connection, &addresses);
                // A standby replaces an unreachable splitter once its members keep returning.
                if self.paths.as_ref().is_some_and(|paths| {
                    !paths.is_healthy(now) && addresses.contains(&paths.active_address())
                }) {
                    self.connector.mark_search_urgent();
                }
            }
            // A session needs no ticket, so another group's objection to one does not end it.
            SplitterMessage::Refusal(refusal @ Refusal::InvalidTicket(_))
                if (self.paths()).is_some_and(|paths| {
                    self.connector.may_resume_elsewhere(now, connection, paths)
                }) =>
            {
                self.connector.abandon_join(now, connection, &[]);
                self.notify_driver(ViewerEvent::Refused(refusal));
            }
            SplitterMessage::MatchEnd(certified) => {
                if let Some(epoch) = self.epochs().verify_certificate(&certified.certificate)
                    && let Some(end) = certified.end.verify(&epoch)
                {
                    self.played_match.record_signed_end(end.number);
                }
            }
            SplitterMessage::Refusal(Refusal::MatchEnded) if !self.played_match.is_end_signed() => {
                self.connector.abandon_join(now, connection, &[])
            }
            SplitterMessage::Refusal(refusal) => {
                self.connector.abandon_join(now, connection, &[]);
                if refusal != Refusal::NotActive {
                    self.connector.end_round(refusal);
                    self.has_join_answer = true;
                    self.finish_cache_check();
                }
                if refusal == Refusal::MatchEnded {
                    // Blocks that have arrived, or that teammates still relay, are played first.
                    return self.end_match(None);
                }
                if refusal == Refusal::NoMatch {
                    if self.played_match.may_be_unstarted() {
                        self.end_admission();
                    }
                    self.await_corrected_match();
                    self.update_stream(StreamUpdate::StreamState { has_started: false });
                }
                self.handle_refusal(now, refusal);
            }
            SplitterMessage::Revocation(revocation) if self.insert_revocation(revocation) => {
                self.check_cached_stream(now)
            }
            SplitterMessage::MatchStatus {
                last_ended_match,
                times,
            } => {
                // A viewer that plays a match names it in its join, and the answer says whether it has ended.
                if let (None, Some(number)) = (self.played_match.number(), last_ended_match) {
                    self.follower.record_ended_match(number);
                    self.check_cached_stream(now);
                }
                self.handle_match_times(now, times)
            }
            SplitterMessage::WaitingPass(pass) => self.ticket_renewal.set_waiting_pass(pass),
            SplitterMessage::WelcomeSignature(signature) => {
                if let Some(verifier) = &mut self.welcome_verifier {
                    verifier.handle_signature(connection, signature);
                }
            }
            _ => {}
        }
    }

    fn check_cached_stream(&mut self, now: Time) {
        if self.follower.is_cached_stream_invalid() {
            self.reject_cached_stream(now);
        }
    }

    /// The holder of a revoked key may have named any match.
    fn reject_cached_stream(&mut self, now: Time) {
        if let Some(event) = self.follower.reject_cached_stream() {
            self.push_event(event);
            if std::mem::take(&mut self.played_match).number().is_some() {
                self.restart_join(now);
            }
        }
    }

    fn handle_match_times(&mut self, now: Time, times: MatchTimes) {
        // The media that the viewer still holds may be that of the match which has ended.
        if let (None, Some((number, _))) = (self.played_match.number(), times.running_match) {
            self.follower
                .record_ended_match(proofcast_proto::MatchNumber(number.0.saturating_sub(1)));
            self.check_cached_stream(now);
        }
        if self.played_match.handle_times(times) {
            self.restart_join(now);
        }
    }

    /// A viewer that a stale group has served between two matches waits for the next like a new one.
    fn await_corrected_match(&mut self) {
        if self.played_match.may_be_unstarted() {
            self.update_stream(StreamUpdate::MatchAwaited);
        }
    }

    /// Joins again, and ignores the answers to the joins that have named another match.
    fn restart_join(&mut self, now: Time) {
        self.connector.close_all();
        self.reconnect_control(now);
    }

    /// Returns whether the splitter lists the session under an earlier match than the viewer plays.
    fn is_session_misnumbered(&self) -> bool {
        (self.paths()).is_some_and(|paths| self.played_match.follows(paths.match_number()))
    }

    /// Returns whether the end that the session's splitter has announced is signed, and is that of the played match.
    fn is_own_match_end(&self) -> bool {
        self.played_match.is_end_signed()
            && !self.played_match.is_earlier_end()
            && !self.is_session_misnumbered()
    }

    fn handle_match_end(&mut self, now: Time, end: &Signed<MatchEnd>, times: MatchTimes) {
        let epoch = (self.paths()).and_then(|paths| self.epochs().get_trusted_epoch(paths.epoch()));
        let Some(&MatchEnd { number, position }) = epoch.and_then(|epoch| end.verify(epoch)) else {
            return;
        };
        self.played_match.record_end_times(times);
        self.handle_match_times(now, times);
        self.played_match.record_signed_end(number);
        if !self.played_match.follows(number) && self.is_own_match_end() {
            self.end_match(position);
        }
    }

    fn end_match(&mut self, position: Option<u64>) {
        self.played_match.mark_ended();
        self.update_stream(StreamUpdate::MatchEnd { position });
    }

    /// Ends the match at once, because any further media may be that of the next.
    fn end_playback(&mut self) {
        self.end_match(Some(0));
    }

    /// Returns whether `revocation` is valid and new.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        let is_new = self.follower.insert_revocation(revocation);
        if is_new {
            self.notify_driver(ViewerEvent::KeyRevoked(revocation.subject));
        }
        is_new
    }

    /// Tells the splitter that the session ends. If that is lost, the viewer counts as crashed.
    fn end_admission(&mut self) {
        self.send_last_signal(Signal::Leave);
        self.paths = None;
    }

    /// Seals `signal` for the active splitter at once, because the session is about to change.
    fn send_last_signal(&mut self, signal: Signal) {
        let (Some(paths), mut datagram) = (&mut self.paths, Vec::new()) else {
            return;
        };
        paths.seal_message(Recipient::Splitter, &Message::Signal(signal), &mut datagram);
        let address = paths.active_address();
        match self.tunnel_datagram(Recipient::Splitter, &datagram) {
            Some(event) => self.notify_driver(event),
            None => self.push_event(SessionEvent::Datagram(datagram, address)),
        }
    }

    fn handle_removal(&mut self, now: Time, refusal: Option<Refusal>) {
        self.channel.close_stream();
        self.connector.close_current();
        self.reconnect_control(now);
        let has_replaced_itself =
            refusal == Some(Refusal::Replaced) && self.connector.may_replace_itself(now);
        let is_other_match = refusal == Some(Refusal::MatchEnded) && !self.is_own_match_end();
        if let Some(refusal) = refusal.filter(|_| !has_replaced_itself && !is_other_match) {
            self.handle_refusal(now, refusal);
        }
    }

    fn handle_refusal(&mut self, now: Time, refusal: Refusal) {
        if refusal == Refusal::MatchEnded {
            self.stop_session(StopReason::MatchEnded);
        } else if !self.ticket_renewal.handle_refusal(now, refusal) && refusal.is_permanent() {
            self.stop_session(StopReason::Refused);
        }
        self.notify_driver(ViewerEvent::Refused(refusal));
    }

    fn handle_welcome(&mut self, now: Time, connection: ConnectionId, welcome: &Welcome) {
        if let Some(verifier) = &mut self.welcome_verifier
            && let Err(error) = verifier.verify_welcome(connection, welcome, self.follower.epochs())
        {
            self.decline_admission(now, connection, welcome);
            return self.notify_driver(ViewerEvent::WelcomeRejected(error));
        }
        let Some(accepted) = self.follower.check_welcome(welcome) else {
            return self.reject_welcome(now, connection, welcome);
        };
        let is_served = match self.classify_generation(&welcome.generation) {
            Succession::Invalid => false,
            // A later epoch shows that the splitter has outlasted its successor.
            Succession::Earlier => accepted.create_superseded_notice().is_some(),
            Succession::Same | Succession::Later | Succession::Unrelated => true,
        };
        // The next join names the played match, so its answer has the signed end.
        if !is_served || self.played_match.precedes(welcome.match_number) {
            return self.decline_admission(now, connection, welcome);
        }
        // A group that has missed the end would supply the next match.
        if self.is_cache_check_finished
            && self.played_match.has_ended()
            && !accepted.continues_stream()
        {
            return self.decline_admission(now, connection, welcome);
        }
        // A splitter that still answers may be cut off from its successor.
        if self.paths().is_some_and(|paths| paths.is_healthy(now))
            && let Some(notice) = accepted.create_superseded_notice()
        {
            self.send_last_signal(notice);
        }
        // The viewer's network blocks UDP in another session too, until a pong shows otherwise.
        let was_tunneled = self.paths().is_some_and(SplitterPaths::is_tunneled);
        let has_lost_tunnel = self.paths().is_some_and(|paths| paths.has_lost_tunnel(now));
        if self.paths().map(SplitterPaths::session_id) != Some(welcome.session) {
            self.end_admission();
            self.channel = ControlChannel::new(&welcome.session_key);
            self.played_match.record_running_match(welcome.match_number);
        }
        let Some(address) = self.connector.complete_join(connection) else {
            return;
        };
        let paths = (self.paths).get_or_insert_with(|| SplitterPaths::new(now, welcome));
        if !self.uses_udp || was_tunneled {
            paths.start_tunnel(now);
        }
        if !self.uses_udp || (has_lost_tunnel && self.media_connections.has_delivered()) {
            self.media_connections.record_welcome(now);
        }
        paths.handle_welcome(now, address, welcome);
        self.generations.follow_generation(&welcome.generation);
        self.ticket_renewal.handle_admission();
        if !self.is_cache_check_finished && !accepted.continues_stream() {
            self.reject_cached_stream(now);
        }
        self.played_match.assign_number(Some(welcome.match_number));
        self.has_join_answer = true;
        self.finish_cache_check();
        self.push_event(SessionEvent::Admitted);
        self.notify_driver(ViewerEvent::Joined { splitter: address });
        let events = self.follower.follow_welcome(now, welcome, accepted);
        self.push_events(events);
    }

    /// Leaves the session that `welcome` has created, which its splitter would count as a viewer.
    fn decline_admission(&mut self, now: Time, connection: ConnectionId, welcome: &Welcome) {
        if self.paths().map(SplitterPaths::session_id) != Some(welcome.session) {
            self.answer_welcome(now, connection, welcome, Signal::Leave);
        }
        self.connector.abandon_join(now, connection, &[]);
    }

    /// A splitter with an earlier epoch is told of the current one, so that it steps down or takes a
    /// later one.
    fn reject_welcome(&mut self, now: Time, connection: ConnectionId, welcome: &Welcome) {
        let Some(notice) = self.follower.create_notice_for_welcome(welcome) else {
            return self.decline_admission(now, connection, welcome);
        };
        self.answer_welcome(now, connection, welcome, notice);
        self.connector.await_renewal(now, connection);
    }

    /// Sends `signal` on `connection`, in the session of a `welcome` that the viewer does not follow.
    fn answer_welcome(
        &mut self,
        now: Time,
        connection: ConnectionId,
        welcome: &Welcome,
        signal: Signal,
    ) {
        let (mut new_paths, mut datagram) = (SplitterPaths::new(now, welcome), Vec::new());
        let paths = (self.paths.as_mut()).filter(|paths| paths.session_id() == welcome.session);
        paths.unwrap_or(&mut new_paths).seal_message(
            Recipient::SplitterOn(connection),
            &Message::Signal(signal),
            &mut datagram,
        );
        let event = self.tunnel_datagram(Recipient::SplitterOn(connection), &datagram);
        self.push_events(event.map(SessionEvent::Driver));
    }

    fn handle_segment(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        segment: Segment,
        peer_count: usize,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        let epochs = self.follower.epochs();
        let is_successor = |takeover: &Takeover| {
            (self.generations).classify_generation(
                &takeover.certificate,
                epochs.revocations(),
                epochs.unix_time_s(),
            ) == Succession::Later
        };
        let Some(notices) = self.channel.handle_segment(now, segment, is_successor) else {
            return DatagramOutcome::Ignored;
        };
        for notice in notices {
            self.handle_notice(now, source, notice, peer_count, random);
        }
        DatagramOutcome::Accepted
    }

    pub fn handle_notice(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        notice: Notice,
        peer_count: usize,
        random: &mut StdRng,
    ) {
        let Some(paths) = &mut self.paths else { return };
        match notice {
            Notice::Takeover(takeover) => self.handle_takeover(now, source, &takeover, random),
            Notice::EpochStart(start) => self.handle_epoch_start(now, &start, peer_count, random),
            Notice::NextEpoch(certificate) => self.follower.announce_epoch(&certificate),
            Notice::Route(route) => paths.set_route(route),
            Notice::Expel(peer_ids) => self.push_event(SessionEvent::Expelled(peer_ids)),
            Notice::Roster(update) => self.push_event(SessionEvent::Roster(update)),
            Notice::BanConfirmed(peer_id) => {
                self.push_event(SessionEvent::BanConfirmed(peer_id));
                self.notify_driver(ViewerEvent::BanConfirmed { peer_id });
            }
            Notice::PendingBan { accused, proof } => {
                self.push_event(SessionEvent::BanPending { accused, proof })
            }
            Notice::Standbys(addresses) => paths.replace_standbys(now, &addresses),
            Notice::OtherGroups(addresses) => self.connector.replace_other_groups(addresses),
            Notice::Redirect(addresses) => {
                match (addresses.iter()).any(|address| paths.contains_address(*address)) {
                    true => self.connector.start_trial_search(now, addresses),
                    false => self.connector.start_search(now, addresses, false),
                }
            }
            Notice::MatchEnd { end, times } => self.handle_match_end(now, &end, times),
            Notice::Revocation(revocation) => _ = self.handle_revocation(now, revocation, random),
            Notice::StreamHistory(history) => {
                self.push_events(self.follower.verify_history(&history))
            }
            Notice::BlockKeys(keys) => {
                self.push_event(SessionEvent::Stream(StreamUpdate::BlockKeys(keys)))
            }
            Notice::Signalling(slot, payload) => {
                self.push_event(SessionEvent::Signalling(slot, payload))
            }
        }
    }

    fn classify_generation(&self, offered: &GenerationCertificate) -> Succession {
        let epochs = self.epochs();
        (self.generations).classify_generation(offered, epochs.revocations(), epochs.unix_time_s())
    }

    /// Moves the session to the splitter of a later generation. The epoch and playback are not affected.
    fn handle_takeover(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        takeover: &Takeover,
        random: &mut StdRng,
    ) {
        let succession = self.classify_generation(&takeover.certificate);
        let (Succession::Later, Some(paths)) = (succession, &mut self.paths) else {
            return;
        };
        let previous_address = paths.active_address();
        let address = match source {
            None => previous_address,
            Some(source) if paths.contains_address(source) => source,
            Some(_) => takeover.address,
        };
        paths.select_active(now, address, takeover.certificate.generation);
        self.generations.follow_generation(&takeover.certificate);
        let delay = millis(random.random_range(0..=takeover.resume_window_ms).into());
        self.channel.delay_roster_state(now + delay);
        self.push_event(SessionEvent::SplitterChanged);
        if address != previous_address {
            self.connector.close_all();
            self.predecessor_address = Some(previous_address);
        }
    }

    /// Follows the stream into a later epoch. The session and its splitter are not affected.
    fn handle_epoch_start(
        &mut self,
        now: Time,
        start: &EpochStart,
        peer_count: usize,
        random: &mut StdRng,
    ) {
        let predecessor_address = self.predecessor_address.take();
        let events = self.follower.follow_epoch(now, start);
        let current = self.follower.epochs().current();
        let Some(paths) = &mut self.paths else { return };
        if current.is_none_or(|epoch| *epoch.certificate() != start.certificate) {
            // A cache has led the viewer elsewhere, or the epoch is invalid. A welcome decides.
            return self.reconnect_control(now);
        }
        let is_new = paths.epoch() != start.certificate.epoch;
        paths.set_epoch(start.certificate.epoch);
        // Behind a partition, the previous splitter keeps its tunneled members until it is told.
        if let Some(address) = predecessor_address
            && is_new
            && random.random_range(0..=peer_count) < SUPERSEDED_NOTICES_PER_TEAM
        {
            let notice = Signal::Superseded(Box::new(start.certificate.clone()));
            self.send_signal(Recipient::SplitterAt(address), notice);
        }
        self.push_events(events);
    }

    /// Blocks whose manifests were verified before the revocation still play.
    fn handle_revocation(
        &mut self,
        now: Time,
        revocation: Revocation,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        if !self.insert_revocation(revocation) {
            return DatagramOutcome::Ignored;
        }
        let sealer_key =
            (self.epochs().current()).map(|epoch| epoch.certificate().splitter.subject);
        if [sealer_key, self.generations.get_splitter_key()].contains(&Some(revocation.subject)) {
            let delay = millis(random.random_range(REVOCATION_RECONNECT_DELAY_MS));
            self.channel.close_stream();
            self.connector.close_all();
            self.reconnect_control(now + delay);
        }
        DatagramOutcome::Accepted
    }

    fn handle_liveness_probe(
        &mut self,
        source: Option<SocketAddr>,
        probed_epoch: Epoch,
        probe_sent_at: Time,
        newest_manifest: Option<&VerifiedManifest>,
    ) -> DatagramOutcome {
        let address = match (source, &self.paths) {
            (Some(source), Some(paths)) if paths.contains_address(source) => source,
            _ => return DatagramOutcome::Ignored,
        };
        let notice = self.follower.create_superseded_notice(probed_epoch);
        let reply = notice.unwrap_or_else(|| Signal::LivenessReply {
            probe_sent_at,
            manifest: newest_manifest.map(|manifest| manifest.as_bytes().clone()),
        });
        self.send_signal(Recipient::SplitterAt(address), reply);
        DatagramOutcome::Accepted
    }

    fn handle_pong(&mut self, now: Time, is_tunneled: bool, pong: &Pong) -> DatagramOutcome {
        let paths = self.paths.as_mut();
        let Some(result) = paths.and_then(|paths| paths.handle_pong(now, is_tunneled, pong)) else {
            return DatagramOutcome::Ignored;
        };
        if result.is_path_complete {
            self.connector.close_current();
        }
        if result.has_route_grown {
            self.push_event(SessionEvent::RouteGrown);
        }
        if let Some(sequence) = pong.acknowledged_report {
            self.update_stream(StreamUpdate::PlaybackReportAcknowledged { sequence });
        }
        if let Some(block) = pong.next_block {
            let epoch = self.epochs().current().map(|epoch| epoch.number());
            if result.is_from_active && !self.is_ahead_of_session() && epoch == Some(block.epoch())
            {
                let (has_started, unsealed_at) = (pong.has_stream_started, result.ping_sent_at);
                self.update_stream(StreamUpdate::StreamState { has_started });
                let event = (self.follower).handle_pong(now, &result, pong.received_at, block);
                self.push_events(event);
                self.update_stream(StreamUpdate::BlockUnsealed { block, unsealed_at });
            } else if let Some(notice) = self.follower.create_superseded_notice(block.epoch()) {
                self.send_signal(Recipient::SplitterAt(result.address), notice);
            }
        }
        self.push_events(result.downlink_delay.map(SessionEvent::DownlinkSample));
        if result.is_from_active {
            if is_tunneled && pong.is_fallback_refused && !self.service.is_fallback_refused {
                self.notify_driver(ViewerEvent::Refused(Refusal::FallbackExhausted));
            }
            if pong.is_fallback_refused {
                self.media_connections.record_refusal(now);
            }
            self.service = ServiceState {
                has_stream_started: pong.has_stream_started,
                is_fallback_refused: pong.is_fallback_refused,
            };
        }
        if result.has_address_changed {
            self.push_event(SessionEvent::AddressChanged);
        } else if let Some(sample) = result.uplink_sample {
            self.push_event(SessionEvent::UplinkSample(sample));
        }
        DatagramOutcome::Accepted
    }

    /// Joins again, starting with the active splitter.
    fn reconnect_control(&mut self, start_at: Time) {
        let addresses = self.paths.iter().flat_map(SplitterPaths::list_addresses);
        self.connector
            .start_search(start_at, addresses.collect(), false);
    }

    fn stop_session(&mut self, reason: StopReason) {
        self.connector.close_all();
        self.paths = None;
        if self.stop_reason != Some(StopReason::MatchEnded) {
            self.stop_reason = Some(reason);
        }
    }

    fn update_stream(&mut self, update: StreamUpdate) {
        self.push_event(SessionEvent::Stream(update));
    }

    fn send_signal(&mut self, recipient: Recipient, signal: Signal) {
        self.push_event(SessionEvent::Signal((recipient, signal)));
    }

    fn notify_driver(&mut self, event: ViewerEvent) {
        self.push_event(SessionEvent::Driver(event));
    }

    fn push_event(&mut self, event: SessionEvent) {
        self.push_events([event]);
    }

    /// Queues `events` after the events that the connector has produced so far.
    fn push_events(&mut self, events: impl IntoIterator<Item = SessionEvent>) {
        while let Some(earlier) = self.connector.poll_event() {
            self.events.push_back(SessionEvent::Driver(earlier));
        }
        self.events.extend(events);
    }
}

#[cfg(test)]
mod tests;
