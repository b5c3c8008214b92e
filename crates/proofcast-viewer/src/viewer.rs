//! Routes the driver's inputs to the viewer's parts, and each part's outputs to the others.

mod media_path;
mod renditions;
mod roster;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use proofcast_proto::cache::{CachePath, VerifiedLiveDocument};
use proofcast_proto::wire::{
    Datagram, DeliveryMode, MemberMessage, Message, Origin, PendingFragment, Signal,
};
use proofcast_proto::{
    ConnectionId, DatagramOutcome, PeerId, Revocation, Slot, Time, TimerTable, millis,
};

use crate::api::{
    ControlEvent, FetchId, MediaPath, PeerTransport, ViewerConfig, ViewerCounters, ViewerEvent,
    ViewerProtocol, ViewerStatus,
};
use crate::cache_client::{CacheClient, CacheResponse};
use crate::egress::{EgressScheduler, MediaClass, Transmit};
use crate::event_queue::EventQueue;
use crate::messages::{Arrival, PathStatus, PingUrgency, Recipient, StreamUpdate};
use crate::peers::{PeerTable, Roster};
use crate::pipeline::{MediaPipeline, PipelineEvent};
use crate::playback_meter::Sources;
use crate::rate_control::RateController;
use crate::reporter::ForgeryReporter;
use crate::requests::Source;
use crate::session::{PingReport, ResumeState, SessionEvent, SplitterPaths, SplitterSession};
use crate::stream_view::StreamView;

/// The timers of all parts are checked on one tick, so that they cost one wakeup.
const TICK_INTERVAL: Duration = millis(20);

/// The same for a viewer that requests the stream. Each hop waits for three ticks: announcement, request and reply.
const REQUEST_TICK_INTERVAL: Duration = millis(10);

/// Covers a join that loses its first SYN, at the last of a link's addresses.
const CACHE_CHECK_TIMEOUT: Duration = millis(3_000);

/// One viewer: it joins a team, verifies and plays chunks, relays its turns and reports forgers.
pub struct Viewer {
    config: ViewerConfig,
    peer_id: PeerId,
    session: SplitterSession,
    roster: Roster,
    peers: PeerTable,
    media: MediaPipeline,
    rates: RateController,
    reporter: ForgeryReporter,
    cache: Option<CacheClient>,
    egress: EgressScheduler,
    second_fragment: PendingFragment,
    random: StdRng,
    timers: TimerTable<Timer>,
    /// The counts of datagrams, bytes and expulsions. `media` keeps the others.
    counters: ViewerCounters,
    events: EventQueue,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
    /// Runs for one play deadline from the end of the match, in which the last blocks are repaired.
    Leave,

    /// Once it has expired, a viewer that no splitter has answered plays what its cache supplies.
    CacheCheck,
}

impl Viewer {
    /// Creates a viewer that joins on its first timeout. `seed` must be unpredictable in production.
    pub fn new(now: Time, config: ViewerConfig, seed: [u8; 32]) -> Self {
        let mut random = StdRng::from_seed(seed);
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Tick, now);

        timers.set_deadline(Timer::CacheCheck, now + CACHE_CHECK_TIMEOUT);
        Self {
            peer_id: config.identity.public_key(),
            session: SplitterSession::new(now, &config),
            roster: Roster::new(config.stream),
            peers: PeerTable::new(&config, random.random()),
            media: MediaPipeline::new(now, &config, config.stream),
            rates: RateController::new(),
            reporter: ForgeryReporter::default(),
            cache: config.has_cache.then(|| CacheClient::new(config.stream)),
            egress: EgressScheduler::new(now, config.get_upload_limit_kbps(), random.random()),
            second_fragment: PendingFragment::default(),
            random,
            timers,
            counters: ViewerCounters::default(),
            events: EventQueue::new(config.has_cache),
            config,
        }
    }

    /// While this is true, a driver should repeat the lookups of the link's names.
    pub fn is_searching(&self) -> bool {
        self.session.is_searching()
    }

    /// Returns for how long the splitter of the viewer's session has been silent, once that counts as a failure.
    pub fn get_splitter_silence(&self, now: Time) -> Option<Duration> {
        self.session.paths()?.get_silence(now)
    }

    /// Replaces [`ViewerConfig::splitters`] with what the link's names now resolve to.
    pub fn handle_link_resolved(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        self.session.replace_link_addresses(now, addresses);
    }

    /// Returns whether the viewer has left, or was refused and does not retry.
    pub fn is_stopped(&self) -> bool {
        self.session.is_stopped()
    }

    /// Announces that [`Self::set_ticket`] may follow, so a rejoin with an expired ticket is retried.
    pub fn enable_ticket_renewal(&mut self) {
        self.session.enable_ticket_renewal();
    }

    /// For a driver whose connections end at a gateway: the viewer accepts only a welcome that is signed
    /// for its own join. Call it before the first join, and keep [`Self::set_unix_time`] current.
    pub fn require_signed_welcomes(&mut self) {
        self.session.require_signed_welcomes(self.random.random());
    }

    /// Returns the revocations that a driver must pass to a viewer that replaces this one.
    pub fn list_revocations(&self) -> Vec<Revocation> {
        Vec::from_iter(self.session.epochs().revocations().list_revocations())
    }

    /// Ignores a `revocation` that the stream's root key has not signed.
    pub fn insert_revocation(&mut self, now: Time, revocation: Revocation) {
        self.session.insert_revocation(revocation);
        self.route_session_events(now);
    }

    /// Replaces [`ViewerConfig::ticket`] for every later join.
    pub fn set_ticket(&mut self, ticket: String) {
        self.session.set_ticket(ticket);
    }

    /// Replaces [`ViewerConfig::max_upload_kbps`]. The next ping tells the splitter.
    pub fn set_max_upload(&mut self, now: Time, max_upload_kbps: Option<u32>) {
        if std::mem::replace(&mut self.config.max_upload_kbps, max_upload_kbps) != max_upload_kbps {
            self.reset_uplink(now);
        }
    }

    /// Discards what is known of the uplink, as after a move to another network.
    pub fn reset_uplink(&mut self, now: Time) {
        let limit_kbps = self.config.get_upload_limit_kbps();
        self.egress = EgressScheduler::new(now, limit_kbps, self.random.random());
        while limit_kbps == Some(0) && self.media.poll_media(now, MediaClass::Burst).is_some() {}
    }

    /// Tells the viewer that its datagrams reach the splitters from another address from now on.
    pub fn handle_address_change(&mut self) {
        self.session.handle_address_change();
    }

    /// Tells a viewer with [`PeerTransport::DataChannels`] that datagrams now reach `peer_id`.
    pub fn handle_channel_opened(&mut self, now: Time, peer_id: PeerId) {
        self.peers.handle_channel_opened(now, peer_id);
    }

    /// Sends `payload` through the splitter to the neighbor `peer_id`. A takeover can lose it.
    pub fn send_signalling(&mut self, now: Time, peer_id: PeerId, payload: Bytes) {
        if let Some(slot) = self.peers.find_slot(peer_id) {
            (self.session).send_member_message(now, &MemberMessage::Signalling(slot, payload));
        }
    }

    #[cfg(feature = "lab")]
    pub(crate) fn session(&self) -> &SplitterSession {
        &self.session
    }

    /// Applies `update` to the session, and routes the events that it caused.
    #[cfg(feature = "lab")]
    pub(crate) fn update_session(
        &mut self,
        now: Time,
        update: impl FnOnce(&mut SplitterSession, &mut StdRng),
    ) {
        update(&mut self.session, &mut self.random);
        self.route_session_events(now);
    }

    #[cfg(feature = "lab")]
    pub(crate) fn peers(&self) -> &PeerTable {
        &self.peers
    }

    pub(crate) fn dequeue_message(&mut self, now: Time) -> Option<(Recipient, Message)> {
        self.run_pipeline(now, |media, view, _| media.decode_blocks(view));
        self.session.paths()?;
        let (select_recipient, has_media) = (
            |index| self.peers.select_padding_recipient(index),
            self.media.relay().has_media(),
        );
        let pop_media = |class| self.media.poll_media(now, class);
        match (self.egress).poll_transmit(now, select_recipient, has_media, pop_media)? {
            Transmit::Message(recipient, message) => Some((recipient, message)),
            Transmit::TrainPing(train) => {
                let ping = self.session.create_train_ping(now, train)?;
                Some((Recipient::Splitter, Message::Signal(ping)))
            }
        }
    }

    pub(crate) fn dequeue_fragment(&mut self, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        self.second_fragment.poll_transmit(datagram)
    }

    /// Returns `None` if the recipient is gone or the message went into the control connection.
    pub(crate) fn encode_datagram(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        let address = recipient.get_address();
        let sealed = if let Recipient::Peer(slot) | Recipient::PeerAt(slot, _) = recipient {
            let has_small_mtu = self.session.paths()?.needs_small_datagrams();
            (self.peers).seal_message(slot, address, has_small_mtu, message, datagram)?
        } else {
            self.session.seal_message(recipient, message, datagram)?
        };
        if sealed.destination.is_none() {
            self.events
                .extend(self.session.tunnel_datagram(recipient, datagram));
        } else if sealed.second_fragment.is_some() {
            self.second_fragment = PendingFragment(sealed.second_fragment.zip(sealed.destination));
        }
        self.counters.uploaded_byte_count += sealed.byte_count as u64;
        sealed.destination
    }

    pub(crate) fn decode_datagram(
        &mut self,
        bytes: &[u8],
    ) -> Result<(Origin, Message), DatagramOutcome> {
        self.counters.downloaded_byte_count += bytes.len() as u64;
        let stream = self.session.stream();
        let parsed = Datagram::parse(stream, bytes).or(Err(DatagramOutcome::Malformed));
        let origin = parsed.as_ref().ok().map(|datagram| datagram.origin);
        let opened = parsed.and_then(|datagram| match datagram.origin {
            origin @ Origin::Peer(slot) => {
                Ok((origin, self.peers.open_datagram(stream, slot, datagram)?))
            }
            origin @ Origin::Splitter => Ok((origin, self.session.open_datagram(datagram, bytes)?)),
            Origin::Viewer(..) => Err(DatagramOutcome::Unauthenticated),
        });
        // The first fragment of a datagram is accepted without a message.
        match origin.filter(|_| matches!(opened, Ok(_) | Err(DatagramOutcome::Accepted))) {
            Some(Origin::Splitter) => self.counters.splitter_byte_count += bytes.len() as u64,
            Some(_) => self.counters.peer_byte_count += bytes.len() as u64,
            None => {}
        }
        opened.map_err(|outcome| self.counters.datagrams.record_outcome(outcome))
    }

    /// A datagram has a `source` if it arrived by UDP, and otherwise a `connection`.
    pub(crate) fn dispatch_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        connection: Option<ConnectionId>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        self.rates
            .record_datagram(now, message.estimate_wire_size());
        if source.is_some() {
            let content_size = (message.content()).map_or(0, |content| content.payload().len());
            self.session.record_datagram(now, content_size);
        }
        let outcome = match (origin, source, message) {
            (Origin::Peer(slot), Some(source), Message::Signal(signal)) => {
                self.handle_peer_signal(now, slot, source, signal)
            }
            (Origin::Peer(slot), Some(source), message) => {
                self.peers.record_contact(now, slot, source);
                (self.peers.get_peer(slot).map(|peer| peer.entry()))
                    .filter(|entry| {
                        !entry.is_receive_only && !self.reporter.has_proof(entry.peer_id)
                    })
                    .and_then(|entry| {
                        let mut arrival = Arrival::from_peer(now, slot, entry.peer_id, message)?;
                        arrival.sender.as_mut()?.account_seal = entry.account_seal;
                        Some(arrival)
                    })
                    .map_or(DatagramOutcome::Ignored, |arrival| {
                        self.run_pipeline(now, |media, view, _| media.handle_content(view, arrival))
                    })
            }
            (Origin::Splitter, _, message) if self.session.follows_source(source) => {
                if source.is_none() {
                    self.session.record_tunneled_datagram(now);
                }
                let can_upload = self.egress.uplink().capacity_kbps() != Some(0);
                match message {
                    Message::Signal(signal) => {
                        self.handle_splitter_signal(now, source, connection, signal)
                    }
                    message => self.run_pipeline(now, |media, view, _| {
                        media.handle_splitter_media(view, message, connection, can_upload)
                    }),
                }
            }
            _ => DatagramOutcome::Ignored,
        };
        self.counters.datagrams.record_outcome(outcome)
    }

    fn handle_peer_signal(
        &mut self,
        now: Time,
        slot: Slot,
        source: SocketAddr,
        signal: Signal,
    ) -> DatagramOutcome {
        let is_proven_address = self.peers.record_contact(now, slot, source);
        // Media goes only to a neighbor, at an address that it has proven.
        let is_neighbor = is_proven_address && self.peers.get_quotas(slot).is_some();
        let reply = match signal {
            Signal::Hello(hello) => self.peers.handle_hello(now, slot, source, hello),
            Signal::Bulletin(bulletin) => return self.handle_bulletin(now, slot, &bulletin),
            Signal::PathChallenge(cookie) => {
                self.peers.handle_path_challenge(slot);
                Some(Signal::PathResponse(cookie))
            }
            Signal::PathResponse(cookie) => {
                self.peers.handle_path_response(now, slot, source, cookie);
                None
            }
            Signal::Block(signal) if is_neighbor => self.run_pipeline(now, |media, view, _| {
                media.handle_signal(view, Source::Neighbor(slot), &signal)
            }),
            Signal::Routes(signal) if is_neighbor => {
                self.media.handle_routes(now, slot, signal);
                None
            }
            _ => return DatagramOutcome::Ignored,
        };
        if reply.is_some() && !self.media.take_reply_token(now, slot) {
            return DatagramOutcome::RateLimited;
        }
        (self.egress).push_signals(reply.map(|reply| (Recipient::PeerAt(slot, source), reply)));
        DatagramOutcome::Accepted
    }

    fn handle_splitter_signal(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        connection: Option<ConnectionId>,
        signal: Signal,
    ) -> DatagramOutcome {
        match signal {
            Signal::Block(signal) => {
                let sender = connection.map_or(Source::Splitter, Source::Connection);
                self.run_pipeline(now, |media, view, _| {
                    media.handle_signal(view, sender, &signal)
                });
                DatagramOutcome::Accepted
            }
            Signal::PathProbe { sent_at } => {
                let Some(received_at) = self.session.take_probe_answer(now) else {
                    return DatagramOutcome::RateLimited;
                };
                let report = Signal::PathReport(proofcast_proto::wire::PathReport {
                    probe_sent_at: sent_at,
                    received_at,
                    byte_count: self.counters.splitter_byte_count as u32,
                });
                self.egress.push_signals([(Recipient::Splitter, report)]);
                DatagramOutcome::Accepted
            }
            Signal::Padding => DatagramOutcome::Accepted,
            Signal::RequestedPadding { id, sent_at } => {
                self.rates.record_padding(now, id, sent_at);
                DatagramOutcome::Accepted
            }
            signal => {
                let outcome = self
                    .session
                    .handle_signal(now, source, signal, &mut self.random);
                self.route_session_events(now);
                outcome
            }
        }
    }

    /// `poll_idle_timeout` must include each deadline here that cannot wait for the next block.
    fn run_tick(&mut self, now: Time) {
        self.run_pipeline(now, |media, view, _| media.begin_tick(view));
        self.advance_switch(now);
        if let Some(report) = self.create_ping_report(now) {
            self.session.handle_tick(now, report);
        }
        if self.timers.poll_expired(Timer::CacheCheck, now) {
            self.session.finish_cache_check();
        }
        self.session.advance_search(now, &mut self.random);
        self.session
            .maintain_media_connections(now, self.count_media_connections(now));
        self.route_session_events(now);
        let paths = self.session.paths();
        // Only a splitter has the keys of a later epoch's encrypted blocks.
        if let Some(cache) = &mut self.cache
            && self.session.needs_live_document(now)
            && (paths.is_none() || !self.media.blocks().has_keys())
        {
            let lineage = self
                .session
                .epochs()
                .current()
                .map(|epoch| epoch.certificate().lineage);
            cache.set_has_session(paths.is_some());
            self.events.extend(cache.poll_live_request(now, lineage));
        }
        let path = paths.map(|paths| PathStatus {
            is_tunneled: paths.is_tunneled() || paths.is_udp_silent(now),
            moved_at: self.session.moved_at(),
            ..paths.get_status()
        });
        if let Some(paths) = paths.filter(|paths| !paths.is_tunneled()) {
            let requests = self.media.requests();
            self.peers
                .set_uplink(self.egress.uplink().estimate_link_kbps());
            // Every neighbor seems silent to a viewer that lacks CPU, and every link narrow.
            let has_cpu = !paths.get_status().lacks_cpu;
            if has_cpu {
                (self.peers).set_accepts_bursts(now, requests.accepts_bursts(now));
                for slot in requests.list_unreliable_neighbors(&self.peers) {
                    self.peers.check_reachability(now, slot);
                }
            }
            self.egress
                .push_signals(self.peers.poll_hellos(now, &mut self.random));
            if has_cpu && paths.is_mtu_known() && self.peers.can_calibrate(now) {
                self.egress.calibrate_uplink(now);
            }
        }
        self.media
            .set_link_rate(self.egress.uplink().estimate_link_kbps());
        let uplink_kbps = self.egress.uplink().estimate_capacity_kbps();
        let connections = self.session.media_connections().to_vec();
        let requests = self.run_pipeline(now, |media, view, random| {
            media.finish_tick(view, path, &connections, uplink_kbps, random)
        });
        if self.session.paths().is_none() {
            return;
        }
        self.egress.push_signals(requests);
        if self.session.poll_receipt_timer(now) {
            let view = self.session.create_view(now, &self.peers);
            self.egress.push_signals(
                self.media
                    .create_receipts(view, path.and_then(|path| path.mode)),
            );
        }
        self.session.send_roster_state(now, || {
            (self.roster).create_state(|slot| self.peers.get_peer(slot).is_some())
        });
        self.submit_reports(now);
    }

    fn create_ping_report(&mut self, now: Time) -> Option<PingReport> {
        let is_ping_due = now >= self.session.paths()?.get_next_ping_at();

        let sources = Sources {
            path: self.get_media_path(),
            peer_byte_count: self.counters.peer_byte_count,
            cache_byte_count: self.counters.cache_byte_count,
        };
        Some(PingReport {
            uplink_kbps: self.egress.uplink().capacity_kbps(),
            mesh_role: self.peers.get_mesh_role(now),
            mesh_position: self.roster.get_position(),
            nat: self.peers.get_nat_behavior(),
            first_missing_block: self.media.playout().current_block(),
            playback_report: self.media.poll_playback_report(is_ping_due, sources),
        })
    }

    fn submit_reports(&mut self, now: Time) {
        self.reporter.update_trust(self.session.epochs());
        if let Some(report) = self.reporter.poll_standby_report(now) {
            self.session.send_standby_report(now, &report);
        }
        if let Some(epoch) = self.session.epochs().current().map(|epoch| epoch.number())
            && self.session.can_submit_report()
            && let Some(submission) = self.reporter.poll_submission(now, epoch)
        {
            self.session.send_submission(now, submission);
        }
        self.session.send_segments(now);
        self.route_session_events(now);
    }

    /// Calls `step` on the media pipeline, and routes the events that it caused.
    fn run_pipeline<T>(
        &mut self,
        now: Time,
        step: impl FnOnce(&mut MediaPipeline, StreamView, &mut StdRng) -> T,
    ) -> T {
        let view = self.session.create_view(now, &self.peers);
        let result = step(&mut self.media, view, &mut self.random);
        while let Some(event) = self.media.poll_event() {
            match event {
                PipelineEvent::Driver(event) => self.events.push_back(event),
                PipelineEvent::ManifestVerified(manifest) => {
                    (self.reporter).handle_manifest(now, &manifest, self.session.epochs());
                    self.session.record_manifest(now, manifest.length());
                    self.cache
                        .iter_mut()
                        .for_each(|cache| cache.record_manifest(now, &manifest));
                }
                PipelineEvent::ForgeryDetected(forgery) => {
                    let delay = self.draw_report_delay(&forgery);
                    if (self.reporter).handle_forgery(now, *forgery, self.session.epochs(), delay) {
                        self.submit_reports(now);
                    }
                }
                PipelineEvent::FetchRequested(fetch) => {
                    self.events.extend(self.cache.as_mut().map(|cache| {
                        cache.create_block_request(fetch, self.media.blocks().has_keys())
                    }));
                }
                PipelineEvent::FetchRejected(block) => {
                    (self.cache.iter_mut()).for_each(|cache| cache.record_failure(block))
                }
                PipelineEvent::PingRequested(urgency) => self.session.request_ping(urgency),
            }
        }
        result
    }

    fn route_session_events(&mut self, now: Time) {
        while let Some(event) = self.session.poll_event() {
            self.route_session_event(now, event);
        }
    }

    fn route_session_event(&mut self, now: Time, event: SessionEvent) {
        match event {
            SessionEvent::Driver(event) => self.events.push_back(event),
            SessionEvent::Signal(signal) => self.egress.push_signals([signal]),
            SessionEvent::Datagram(bytes, address) => {
                self.second_fragment = PendingFragment(Some((bytes, address)))
            }
            SessionEvent::Stream(update) => {
                if matches!(update, StreamUpdate::MatchEnd { .. })
                    && self.timers.get_deadline(Timer::Leave).is_none()
                {
                    let play_deadline = self.session.delivery().play_deadline();
                    self.timers.set_deadline(Timer::Leave, now + play_deadline);
                    // The ping carries the last playback report.
                    self.session.request_ping(PingUrgency::Immediate);
                } else if matches!(update, StreamUpdate::LineageStarted { .. }) {
                    self.timers.stop_timer(Timer::Leave);
                }
                self.run_pipeline(now, |media, view, _| media.handle_update(view, update));
            }
            SessionEvent::Roster(update) => {
                let effects = self.roster.handle_update(update);
                self.apply_roster_effects(now, effects)
            }
            SessionEvent::Mesh(notice) => {
                let effects = self.roster.handle_notice(notice);
                self.apply_roster_effects(now, effects)
            }
            SessionEvent::Expelled(peer_ids) => self.expel_peers(now, peer_ids),
            SessionEvent::Signalling(slot, payload) => self.events.extend(
                (self.peers.get_peer_id(slot))
                    .map(|peer_id| ViewerEvent::Signalling { peer_id, payload }),
            ),
            SessionEvent::Admitted => {
                self.reporter.schedule_resubmission(now);
                self.timers.set_deadline(Timer::Tick, now);
            }
            SessionEvent::CacheCheckFinished => self.events.release_media(),
            SessionEvent::CachedStreamRejected => self.discard_cached_stream(now),
            SessionEvent::RenditionEntered => self.enter_rendition(now),
            SessionEvent::DownlinkSample(delay) => self.record_queue_delay(now, delay),
            SessionEvent::SplitterChanged => self.handle_splitter_change(now),
            SessionEvent::RivalHeard => self.reporter.record_rival(now),
            SessionEvent::AddressChanged => self.peers.reset_reachability(now),
            SessionEvent::RouteGrown => {
                self.egress.restart_calibration(now);
                self.media.discard_queue_samples();
            }
            SessionEvent::UplinkSample(sample) => self.egress.handle_sample(now, sample),
            SessionEvent::TunneledDatagram(connection, bytes) => {
                if let Ok((origin, message)) = self.decode_datagram(&bytes) {
                    self.dispatch_message(now, None, Some(connection), origin, message);
                }
            }
            SessionEvent::EarlyDatagram(source, bytes) => {
                _ = self.handle_datagram(now, source, &bytes)
            }
            SessionEvent::BanPending { accused, proof } => {
                self.reporter.complete_accusation(now, accused, proof)
            }
            SessionEvent::BanConfirmed(peer_id) => self.handle_confirmation(now, peer_id),
        }
    }
}

impl ViewerProtocol for Viewer {
    fn handle_datagram(&mut self, now: Time, source: SocketAddr, bytes: &[u8]) -> DatagramOutcome {
        if self
            .session
            .handle_probe_reply(now, bytes, &mut self.random)
        {
            self.route_session_events(now);
            return DatagramOutcome::Accepted;
        }
        match self.decode_datagram(bytes) {
            Ok((origin, message)) => {
                self.dispatch_message(now, Some(source), None, origin, message)
            }
            Err(outcome) => outcome,
        }
    }

    fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent) {
        match event {
            _ if self.is_stopped() => return,
            ControlEvent::EdgeKey => self.session.record_edge_key(connection),
            ControlEvent::Opened => {
                let (epoch, playout) = (self.session.epochs().current(), self.media.playout());
                let resume = ResumeState {
                    max_bitrate_kbps: self.get_start_kbps(),
                    playback_reports: self.media.meter().list_unacknowledged_reports(),
                    played: epoch
                        .and_then(|epoch| playout.get_played_position(now, epoch.certificate())),
                };
                self.session.handle_opened(now, connection, resume);
            }
            ControlEvent::Authenticated(key) => self.session.record_connection_key(connection, key),
            ControlEvent::Closed => self.session.handle_closed(now, connection),
            ControlEvent::Refused { retry_after } => (self.session).handle_handshake_refusal(
                now,
                connection,
                retry_after,
                &mut self.random,
            ),
            ControlEvent::Message(bytes) => {
                (self.session).handle_control_message(now, connection, bytes)
            }
        }
        // A tunneled datagram can start a search, so it is handled before the search advances.
        self.route_session_events(now);
        self.session.advance_search(now, &mut self.random);
        self.route_session_events(now);
    }

    fn set_unix_time(&mut self, unix_time_s: u64) {
        self.session.set_unix_time(unix_time_s);
    }

    fn handle_fetch(&mut self, now: Time, request: FetchId, body: Option<Bytes>, unix_time_s: u64) {
        self.record_fetched_bytes(now, body.as_ref().map_or(0, Bytes::len));
        let response = (self.cache.as_mut()).and_then(|cache| {
            cache.handle_response(now, request, body, unix_time_s, &mut self.random)
        });
        match response.filter(|_| !self.is_stopped()) {
            Some(CacheResponse::Block(fetch, contents)) => self
                .run_pipeline(now, |media, view, random| {
                    media.handle_fetched_block(view, fetch, contents, random)
                }),
            Some(CacheResponse::LiveDocument(path, body)) => {
                let revocations = self.session.epochs().revocations();
                if let Ok(live) = VerifiedLiveDocument::verify(&body, revocations, unix_time_s) {
                    (self.session).handle_live_document(
                        now,
                        unix_time_s,
                        &live,
                        path == CachePath::Live,
                    );
                    self.route_session_events(now);
                }
            }
            _ => {}
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        if !self.is_stopped() && self.timers.is_expired(Timer::Tick, now) {
            let interval = match self.get_media_path() {
                MediaPath::Neighbors if !self.media.is_subscribed() => REQUEST_TICK_INTERVAL,
                _ => TICK_INTERVAL,
            };
            self.timers.set_deadline(Timer::Tick, now + interval);
            self.run_tick(now);
            if self.timers.is_expired(Timer::Leave, now) && !self.events.is_holding_media() {
                self.session.finish_match(now);
                self.route_session_events(now);
            }
        }
    }

    fn leave(&mut self, now: Time) {
        self.session.leave();
        self.route_session_events(now);
    }

    fn poll_timeout(&self) -> Option<Time> {
        let tick_at = self.timers.get_deadline(Timer::Tick);
        let send_at = self.egress.poll_timeout(self.media.relay().has_media());
        (tick_at.into_iter().chain(send_at).min()).filter(|_| !self.is_stopped())
    }

    fn get_session_id(&self) -> Option<proofcast_proto::SessionId> {
        Some(self.session.paths()?.session_id())
    }

    fn poll_idle_timeout(&mut self) -> Option<Time> {
        let send_at = self.egress.poll_timeout(self.media.relay().has_media());
        let mode = self.session.paths()?.get_status().mode;
        let is_pushed =
            mode == Some(DeliveryMode::Direct) || self.get_media_path() == MediaPath::Mesh;
        if send_at.is_some() || self.reporter.has_reports() || self.rates.is_probing() || !is_pushed
        {
            return None;
        }
        let deadlines = [
            Some(self.session.get_idle_deadline()?),
            Some(self.media.get_idle_deadline()? + TICK_INTERVAL),
            self.peers.get_hello_deadline(),
            self.egress.uplink().get_calibration_deadline(),
        ];
        (deadlines.into_iter().flatten().min())
            .inspect(|deadline| self.session.record_idle_deadline(*deadline))
    }

    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let mut destination = self.dequeue_fragment(datagram);
        while destination.is_none() || self.config.peer_transport == PeerTransport::None {
            let (recipient, message) = self.dequeue_message(now)?;
            destination = self.encode_datagram(recipient, &message, datagram);
        }
        destination
    }

    fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop_front()
    }

    fn get_status(&self) -> ViewerStatus {
        let (paths, meter) = (self.session.paths(), self.media.meter());
        let tick_at = self.timers.get_deadline(Timer::Tick);
        let last_tick_at = tick_at.expect("the tick timer always runs") - TICK_INTERVAL;
        let is_playing = meter.is_playing(last_tick_at) && !self.events.is_holding_media();
        ViewerStatus {
            peer_id: self.peer_id.to_string(),
            state: (self.session).get_state(last_tick_at, is_playing),
            problem: None,
            service: self.session.service(),
            path: self.get_media_path(),
            epoch: self.session.epochs().current().map(|epoch| epoch.number()),
            rendition: self.session.get_rendition_name(),
            rendition_reason: self.session.get_rendition_reason(),
            max_rendition: self.config.max_rendition.map(|name| name.to_string()),
            renditions: self.session.list_renditions(),
            region: self.session.get_region_name(),
            downlink_kbps: self.rates.get_downlink_kbps(),
            team_size: self.peers.peer_count() + usize::from(paths.is_some()),
            reachable_peer_count: self.peers.reachable_slots().len(),
            uplink_kbps: self.egress.uplink().capacity_kbps(),
            needs_small_datagrams: paths.is_some_and(SplitterPaths::needs_small_datagrams),
            error_free_second_count: meter.totals().error_free,
            errored_second_count: meter.totals().errored,
            counters: ViewerCounters {
                expelled_peer_count: self.counters.expelled_peer_count,
                uploaded_byte_count: self.counters.uploaded_byte_count,
                downloaded_byte_count: self.counters.downloaded_byte_count,
                peer_byte_count: self.counters.peer_byte_count,
                splitter_byte_count: self.counters.splitter_byte_count,
                cache_byte_count: self.counters.cache_byte_count,
                datagrams: self.counters.datagrams,
                ..self.media.get_counters()
            },
        }
    }
}
