//! Drives the viewer state machine in a browser's worker: over a gateway's WebSocket to the
//! splitters, over data channels to its neighbors, and over `fetch` to the HTTP cache.

mod channel_table;
mod gateway_link;
mod gateway_selector;
mod host;
#[cfg(feature = "hostile")]
mod hostile;
mod join_outcome;
mod remuxer;

use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_media::{Boundary, ReplayBuffer, StartGate};
use proofcast_proto::wire::{
    BrowserMessage, GatewayMessage, IdentityProof, decode_message, encode_message,
};
use proofcast_proto::{SecretKey, StreamLink, Time};
use proofcast_viewer::{
    ControlEvent, FetchId, PeerTransport, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol,
};
use wasm_bindgen::prelude::*;
use web_time::{Instant, SystemTime};

use self::channel_table::ChannelTable;
use self::gateway_link::GatewayLink;
use self::gateway_selector::GatewaySelector;
use self::host::Host;
use self::join_outcome::JoinOutcome;

/// It delivers as well as 32 at half of the idle cost, and a browser can open this many at once.
const MAX_PEER_COUNT: usize = 16;

/// Holds a 10 s GOP at 3 Mb/s.
const REPLAY_CAPACITY: usize = 4 * 1024 * 1024;

/// One viewer. Call [`Self::advance_protocol`] when the delay that it returned has passed.
#[wasm_bindgen]
pub struct Client {
    host: Host,
    link: StreamLink,
    config: ViewerConfig,
    started_at: Instant,
    start_wall_time: SystemTime,
    viewer: Viewer,
    gateway: GatewayLink,
    selector: GatewaySelector,
    channels: ChannelTable,
    media: ReplayBuffer,
    output: Option<StartGate>,
    join_outcome: JoinOutcome,
}

#[wasm_bindgen]
impl Client {
    /// `seed` is 64 random bytes. Without `uses_peers` the viewer opens no data channel.
    #[wasm_bindgen(constructor)]
    pub fn new(
        host: Host,
        link: &str,
        seed: &[u8],
        uses_peers: bool,
        max_upload_kbps: Option<u32>,
        ticket: Option<String>,
        max_rendition: Option<String>,
    ) -> Result<Self, JsError> {
        let link: StreamLink = link.parse()?;
        if link.gateway_urls.is_empty() {
            return Err(JsError::new(
                "the link names no gateway, so its stream is not for browsers",
            ));
        }
        let ([identity_seed, seed], []) = seed.as_chunks() else {
            return Err(JsError::new("seed must have 64 bytes"));
        };
        let mut config = ViewerConfig::new(
            link.stream,
            Vec::new(),
            SecretKey::from_bytes(identity_seed),
        );
        config.peer_transport = match uses_peers {
            true => PeerTransport::DataChannels,
            false => PeerTransport::None,
        };
        config.max_peer_count = Some(MAX_PEER_COUNT);
        config.max_upload_kbps = max_upload_kbps;
        config.has_cache = link.cdn_url.is_some();
        config.ticket = ticket;
        config.max_rendition = parse_rendition(max_rendition)?;
        let mut viewer = Viewer::new(Time::ZERO, config.clone(), *seed);
        viewer.enable_ticket_renewal();
        viewer.require_signed_welcomes();
        let [first_byte, second_byte, ..] = config.identity.public_key().0;
        let random_number = u16::from_le_bytes([first_byte, second_byte]).into();
        Ok(Self {
            host,
            selector: GatewaySelector::new(link.gateway_urls.len(), random_number),
            link,
            config,
            started_at: Instant::now(),
            start_wall_time: SystemTime::now(),
            viewer,
            gateway: GatewayLink::default(),
            channels: ChannelTable::default(),
            media: ReplayBuffer::new(REPLAY_CAPACITY),
            output: None,
            join_outcome: JoinOutcome::default(),
        })
    }

    /// The largest valid response of a cache.
    #[wasm_bindgen(js_name = getMaxBodySize)]
    pub fn get_max_body_size() -> usize {
        proofcast_proto::cache::MAX_BODY_SIZE
    }

    #[wasm_bindgen(js_name = listGatewayUrls)]
    pub fn list_gateway_urls(&self) -> Vec<String> {
        self.link.gateway_urls.clone()
    }

    #[wasm_bindgen(js_name = listStunServers)]
    pub fn list_stun_servers(&self) -> Vec<String> {
        self.link.stun_servers.clone()
    }

    #[wasm_bindgen(js_name = setTicket)]
    pub fn set_ticket(&mut self, ticket: String) {
        self.viewer.set_ticket(ticket);
    }

    #[wasm_bindgen(js_name = setMaxRendition)]
    pub fn set_max_rendition(&mut self, name: Option<String>) -> Result<(), JsError> {
        self.viewer.set_max_rendition(parse_rendition(name)?);
        Ok(())
    }

    /// Returns the argument of [`Self::import_revocations`] for the client that replaces this one.
    #[wasm_bindgen(js_name = exportRevocations)]
    pub fn export_revocations(&self) -> Vec<u8> {
        encode_message(&self.viewer.list_revocations()).into()
    }

    #[wasm_bindgen(js_name = importRevocations)]
    pub fn import_revocations(&mut self, bytes: &[u8]) {
        for revocation in decode_message::<Vec<_>>(bytes).unwrap_or_default() {
            self.viewer.insert_revocation(self.now(), revocation);
        }
    }

    /// Returns whether the viewer has stopped on a refusal that another ticket may avoid.
    #[wasm_bindgen(js_name = needsAnotherTicket)]
    pub fn needs_another_ticket(&self) -> bool {
        self.viewer.is_stopped() && self.join_outcome.is_ticket_refused()
    }

    /// Returns the index of a gateway to which to open a WebSocket now. The caller reports the result.
    #[wasm_bindgen(js_name = pollGatewayAttempt)]
    pub fn poll_gateway_attempt(&mut self) -> Option<usize> {
        self.selector.poll_attempt(self.now())
    }

    /// Returns whether the new WebSocket replaces the current one. If not, the caller closes it.
    #[wasm_bindgen(js_name = handleAttemptOpened)]
    pub fn handle_attempt_opened(&mut self, gateway_index: usize) -> bool {
        let is_current = (self.selector).handle_attempt_opened(self.now(), gateway_index);
        if is_current {
            self.reset_socket(true);
        }
        is_current
    }

    #[wasm_bindgen(js_name = handleAttemptFailed)]
    pub fn handle_attempt_failed(&mut self, gateway_index: usize) {
        self.selector.handle_attempt_failed(gateway_index);
    }

    #[wasm_bindgen(js_name = handleGatewayClosed)]
    pub fn handle_gateway_closed(&mut self) {
        self.selector.handle_socket_closed();
        self.reset_socket(false);
    }

    #[wasm_bindgen(js_name = handleGatewayMessage)]
    pub fn handle_gateway_message(&mut self, bytes: &[u8]) {
        let now = self.now();
        self.viewer.set_unix_time(self.get_expiry_time_s());
        let messages: Vec<GatewayMessage> = decode_message(bytes).unwrap_or_default();
        for message in messages {
            // The previous message may have revoked the sender of this one.
            self.handle_events(now);
            (self.selector).record_reply(now, message == GatewayMessage::ProbeReply);
            match message {
                GatewayMessage::Splitters(addresses) => {
                    self.viewer.handle_link_resolved(now, addresses)
                }
                GatewayMessage::Datagram(source, datagram) => {
                    _ = self.viewer.handle_datagram(now, source, &datagram)
                }
                GatewayMessage::Challenge {
                    id,
                    challenge,
                    splitter_key,
                    is_edge,
                } if self.gateway.has_connection(id) => {
                    self.gateway.record_key(id, splitter_key);
                    let proof =
                        IdentityProof::sign(self.config.stream, &self.config.identity, &challenge);
                    self.gateway
                        .push_message(BrowserMessage::Identify(id, proof));
                    if is_edge {
                        (self.viewer).handle_control(now, id, ControlEvent::EdgeKey);
                    }
                    self.viewer.handle_control(now, id, ControlEvent::Opened);
                }
                GatewayMessage::Control(id, message) if self.gateway.has_connection(id) => self
                    .viewer
                    .handle_control(now, id, ControlEvent::Message(&message)),
                GatewayMessage::Refused { id, retry_after_ms }
                    if self.gateway.has_connection(id) =>
                {
                    self.gateway.remove_connection(id);
                    let retry_after = proofcast_proto::millis(retry_after_ms.into());
                    (self.viewer).handle_control(now, id, ControlEvent::Refused { retry_after });
                }
                GatewayMessage::Closed(id) if self.gateway.has_connection(id) => {
                    self.gateway.remove_connection(id);
                    self.viewer.handle_control(now, id, ControlEvent::Closed);
                }
                _ => {}
            }
        }
    }

    #[wasm_bindgen(js_name = handleChannelOpened)]
    pub fn handle_channel_opened(&mut self, channel_id: u32) {
        if let Some(peer_id) = self.channels.find_peer(channel_id) {
            self.viewer.handle_channel_opened(self.now(), peer_id);
        }
    }

    /// Returns false if the neighbor has broken the channel's limits. The caller then closes it.
    #[wasm_bindgen(js_name = handleChannelMessage)]
    pub fn handle_channel_message(&mut self, channel_id: u32, bytes: &[u8]) -> bool {
        let now = self.now();
        let Some((source, datagrams)) = self.channels.decode_batch(now, channel_id, bytes) else {
            return false;
        };
        for datagram in datagrams {
            self.viewer.handle_datagram(now, source, &datagram);
        }
        true
    }

    #[wasm_bindgen(js_name = sendSignalling)]
    pub fn send_signalling(&mut self, channel_id: u32, text: String) {
        if let Some(peer_id) = self.channels.find_peer(channel_id) {
            self.viewer
                .send_signalling(self.now(), peer_id, text.into());
        }
    }

    /// `body` is absent after any failure.
    #[wasm_bindgen(js_name = handleFetch)]
    pub fn handle_fetch(&mut self, request_id: u64, body: Option<Vec<u8>>) {
        let unix_time_s = convert_to_unix_s(SystemTime::now());
        (self.viewer).handle_fetch(
            self.now(),
            FetchId(request_id),
            body.map(Bytes::from),
            unix_time_s,
        );
    }

    /// Plays from the latest start point on, or with `skips_buffer` from the next, or stops playing.
    #[wasm_bindgen(js_name = resetOutput)]
    pub fn reset_output(&mut self, is_open: bool, skips_buffer: bool) {
        self.output = is_open.then(|| match skips_buffer {
            true => self.media.create_next_start_gate(),
            false => self.media.create_gate(),
        });
    }

    pub fn leave(&mut self) {
        self.viewer.leave(self.now());
    }

    /// Runs the timers and carries out the outputs. Returns the milliseconds until the next call,
    /// or nothing once the viewer has stopped.
    #[wasm_bindgen(js_name = advanceProtocol)]
    pub fn advance_protocol(&mut self) -> Option<f64> {
        let (now, mut datagram) = (self.now(), Vec::new());
        self.viewer.handle_timeout(now);
        while let Some(address) = self.poll_transmit(now, &mut datagram) {
            let datagram = Bytes::copy_from_slice(&datagram);
            match address.port() {
                0 => self.channels.push_datagram(address, datagram),
                _ => self
                    .gateway
                    .push_message(BrowserMessage::Datagram(address, datagram)),
            }
        }
        self.channels.send_datagrams(&self.host);
        self.handle_events(now);
        if !self.viewer.is_searching() {
            self.selector.record_service();
        }
        if self.selector.poll_probe(now) {
            self.gateway.push_message(BrowserMessage::Probe);
        }
        if let Some(message) = self.gateway.poll_transmit() {
            self.selector.record_transmit(now);
            self.host.send_to_gateway(&message);
        }
        while let Some((packets, boundary)) =
            (self.output.as_mut()).and_then(|gate| self.media.read_run(gate, usize::MAX))
        {
            self.host.play_packets(&packets, boundary as u8);
        }
        Some((self.viewer.poll_timeout()? - self.now()).as_secs_f64() * 1e3)
    }

    /// Returns the JSON of a [`proofcast_viewer::ViewerStatus`].
    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&self) -> Result<String, JsError> {
        let mut status = self.viewer.get_status();
        let gateway_failure = self.selector.find_common_failure();
        status.problem = (self.join_outcome).describe_problem(self.now(), &status, gateway_failure);
        Ok(serde_json::to_string(&status)?)
    }
}

impl Client {
    fn now(&self) -> Time {
        Time::ZERO + self.started_at.elapsed()
    }

    /// The WebSocket has closed, or if `is_open`, a new one has replaced it.
    fn reset_socket(&mut self, is_open: bool) {
        for id in self.gateway.reset_socket(is_open) {
            self.viewer
                .handle_control(self.now(), id, ControlEvent::Closed);
        }
        self.viewer.handle_address_change();
    }

    /// Returns the Unix time against which certificates expire. It ignores a forward step of the clock.
    fn get_expiry_time_s(&self) -> u64 {
        convert_to_unix_s(SystemTime::now().min(self.start_wall_time + self.started_at.elapsed()))
    }

    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        #[cfg(feature = "hostile")]
        return hostile::poll_transmit(&mut self.viewer, &self.config, now, datagram);
        #[cfg(not(feature = "hostile"))]
        self.viewer.poll_transmit(now, datagram)
    }

    /// Carries out the viewer's events, and closes the connections to revoked keys.
    fn handle_events(&mut self, now: Time) {
        loop {
            if let Some(id) = self.gateway.close_revoked_connection() {
                self.viewer.handle_control(now, id, ControlEvent::Closed);
            } else if let Some(event) = self.viewer.poll_event() {
                self.handle_event(now, event);
            } else {
                return;
            }
        }
    }

    fn handle_event(&mut self, now: Time, event: ViewerEvent) {
        self.join_outcome.handle_event(now, &event);
        (self.selector).handle_event(now, &event, self.viewer.get_splitter_silence(now));
        match event {
            ViewerEvent::Connect {
                connection,
                address,
            } if self.gateway.is_open() => {
                self.gateway
                    .open_connection(connection, address, self.viewer.get_session_id())
            }
            ViewerEvent::Connect { connection, .. } => {
                self.viewer
                    .handle_control(now, connection, ControlEvent::Closed)
            }
            ViewerEvent::SendControl {
                connection,
                message,
            } => self
                .gateway
                .push_message(BrowserMessage::Control(connection, message)),
            ViewerEvent::Disconnect { connection } => self.gateway.close_connection(connection),
            ViewerEvent::Fetch {
                request,
                path,
                range,
            } => {
                if let Some(base_url) = &self.link.cdn_url {
                    let range =
                        range.map(|range| format!("bytes={}-{}", range.start, range.end - 1));
                    self.host
                        .start_fetch(request.0, &format!("{base_url}/{path}"), range);
                }
            }
            ViewerEvent::PeerAdded { peer_id }
                if self.config.peer_transport == PeerTransport::DataChannels =>
            {
                let is_offerer = self.config.identity.public_key() < peer_id;
                self.host
                    .open_channel(self.channels.insert_channel(peer_id), is_offerer);
            }
            ViewerEvent::PeerRemoved { peer_id } => {
                if let Some(id) = self.channels.remove_channel(peer_id) {
                    self.host.close_channel(id);
                }
            }
            ViewerEvent::Signalling { peer_id, payload } => {
                if let Some(id) = self.channels.find_id(peer_id) {
                    self.host
                        .handle_signalling(id, &String::from_utf8_lossy(&payload));
                }
            }
            ViewerEvent::Play {
                bytes, follows_gap, ..
            } => {
                if follows_gap {
                    self.media.mark_boundary(Boundary::Gap);
                }
                self.media.push(bytes, Instant::now());
            }
            ViewerEvent::RenditionChanged => self.media.mark_boundary(Boundary::Switch),
            ViewerEvent::StartupHeader(header) => self.media.apply_startup_header(&header),
            ViewerEvent::KeyRevoked(key) => self.gateway.revoke_key(key),
            _ => {}
        }
    }
}

/// Lets the page refuse a name before it reaches the worker.
#[wasm_bindgen(js_name = checkRenditionName)]
pub fn check_rendition_name(name: String) -> Result<(), JsError> {
    parse_rendition(Some(name)).map(drop)
}

fn parse_rendition(name: Option<String>) -> Result<Option<proofcast_proto::StreamName>, JsError> {
    (name.map(|name| name.parse()).transpose())
        .map_err(|_| JsError::new("maxRendition is not a valid name of a rendition"))
}

fn convert_to_unix_s(time: SystemTime) -> u64 {
    (time.duration_since(SystemTime::UNIX_EPOCH)).map_or(0, |duration| duration.as_secs())
}
