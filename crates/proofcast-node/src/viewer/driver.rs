//! Runs a viewer state machine on sockets.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use proofcast_proto::cache::CdnUrl;
use proofcast_proto::wire::MAX_SPLITTER_MESSAGE_SIZE;
use proofcast_proto::{ConnectionId, Time};
use proofcast_viewer::{ControlEvent, ViewerConfig, ViewerEvent, ViewerProtocol, ViewerState};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::fetcher::Fetcher;
use super::problem::NetworkFailures;
use super::wakeups::WakeupPolicy;
use crate::Clock;
use crate::connection::{
    Connection, InboundMessage, LINGER_TIMEOUT, MAX_CONTROL_QUEUE_SIZE, MessageSender,
};
use crate::network::{DatagramPump, DatagramSocket, Network};
use crate::tls::{HandshakeRefusal, TlsClient};

/// Holds two seconds of the stream, so a scheduling delay loses nothing that could still be played.
const SOCKET_BUFFER_SIZE: usize = 1024 * 1024;

/// An unreachable splitter is retried many times a second, but logged only this often.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// An attempt that the state machine abandons after this long counts as timed out. It is also the
/// longest pause between two rounds of attempts.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs a [`ViewerProtocol`] on a [`Network`] while [`Self::receive_event`] is polled.
///
/// Dropping the driver closes its sockets at once, as a crash would. See [`Self::leave`].
pub struct ViewerDriver<P, N: Network> {
    protocol: P,
    network: N,
    pub(super) clock: Clock,
    tls: TlsClient,
    pump: DatagramPump<N::Socket>,
    wakeups: WakeupPolicy,
    fetcher: Fetcher,
    pub(super) skips_idle_ticks: bool,
    connections: HashMap<ConnectionId, MessageSender>,
    connection_tasks: JoinSet<()>,
    /// Bounded by each connection's inbound bound.
    updates: mpsc::UnboundedReceiver<(ConnectionId, Update)>,
    update_sender: mpsc::UnboundedSender<(ConnectionId, Update)>,
    failure_log_times: HashMap<SocketAddr, Time>,
    connected_at: Option<Time>,
    connection_error: Option<String>,
}

/// The settings of a [`ViewerDriver`] that do not concern the protocol.
#[derive(Clone)]
#[non_exhaustive]
pub struct DriverOptions {
    /// The source of every time that is passed to the protocol.
    pub clock: Clock,
    /// Opens the control connections under the viewer's identity.
    pub tls: TlsClient,
    /// The local UDP address. The default is any port of both address families.
    pub bind_address: SocketAddr,
    /// Handles each datagram on arrival instead of on the 20 ms timer. It saves about 10 ms a hop
    /// and is off because the wakeups cost CPU. Turn it on where latency matters more than power.
    /// See journal/viewer-cpu.md.
    pub wakes_per_datagram: bool,
    cdn_url: Option<CdnUrl>,
}

enum Update {
    EdgeKey,
    Opened,
    Authenticated(proofcast_proto::PublicKey),
    Message(InboundMessage),
    Closed,
    Failed(SocketAddr, io::Error),
}

impl DriverOptions {
    /// Returns the defaults. `clock` must be the one whose time the protocol was created with.
    pub fn new(clock: Clock, config: &ViewerConfig) -> Self {
        Self {
            clock,
            tls: TlsClient::for_viewer(config.stream, &config.identity),
            bind_address: (Ipv6Addr::UNSPECIFIED, 0).into(),
            wakes_per_datagram: false,
            cdn_url: config.cdn_url.clone(),
        }
    }
}

impl<P: ViewerProtocol, N: Network> ViewerDriver<P, N> {
    /// Binds the UDP socket.
    pub fn new(protocol: P, network: N, options: DriverOptions) -> io::Result<Self> {
        let socket = network.bind_socket(options.bind_address, SOCKET_BUFFER_SIZE)?;
        let (update_sender, updates) = mpsc::unbounded_channel();
        let mut wakeups = WakeupPolicy::new(options.wakes_per_datagram);
        // The join begins with the reply to a probe.
        wakeups.record_join(options.clock.now());
        Ok(Self {
            protocol,
            fetcher: Fetcher::new(options.cdn_url),
            network,
            clock: options.clock,
            tls: options.tls,
            pump: DatagramPump::new(socket),
            wakeups,
            skips_idle_ticks: false,
            connections: HashMap::new(),
            connection_tasks: JoinSet::new(),
            updates,
            update_sender,
            failure_log_times: HashMap::new(),
            connected_at: None,
            connection_error: None,
        })
    }

    /// Returns the state machine.
    pub fn protocol(&self) -> &P {
        &self.protocol
    }

    /// Returns the state machine. The next [`Self::receive_event`] carries out the effects of a change.
    pub fn protocol_mut(&mut self) -> &mut P {
        &mut self.protocol
    }

    /// Closes the sockets at once and returns the state machine.
    pub fn into_protocol(self) -> P {
        self.protocol
    }

    /// Runs the viewer until it has an event for the application. It is cancel-safe.
    pub async fn receive_event(&mut self) -> ViewerEvent {
        loop {
            if let Some(event) = self.poll_application_event() {
                return event;
            }
            self.wait_for_input().await;
            self.advance_protocol();
        }
    }

    /// Tells the splitter that the viewer leaves, so that it gets no more relay turns.
    pub async fn leave(&mut self) {
        let now = self.clock.now();
        self.protocol.leave(now);
        (self.pump).send_datagrams(now, |datagram| self.protocol.poll_transmit(now, datagram));
        while self.poll_application_event().is_some() {}
        self.connections.clear();
        self.fetcher.cancel_fetches();
        let flush = async { while self.connection_tasks.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(LINGER_TIMEOUT, flush).await;
    }

    /// Abandons every TCP connection, because one from a lost address fails only after a timeout.
    pub(super) fn close_connections(&mut self) {
        self.connection_tasks.abort_all();
        for id in Vec::from_iter(self.connections.keys().copied()) {
            self.handle_update(id, Update::Closed);
        }
        self.fetcher.replace_client();
    }

    pub(super) fn get_failures(&self) -> NetworkFailures<'_> {
        NetworkFailures {
            connection_error: self.connection_error.as_deref(),
            cache_error: self.fetcher.last_error(),
            cache_lacks_stream: self.fetcher.lacks_stream(),
            ..NetworkFailures::default()
        }
    }

    async fn wait_for_input(&mut self) {
        let now = self.clock.now();
        let (timeout, wakes_per_datagram) = self.wakeups.select_wakeup(
            now,
            self.protocol.poll_timeout().unwrap_or(Time::MAX),
            self.skips_idle_ticks
                .then(|| self.protocol.poll_idle_timeout())
                .flatten(),
        );
        if !wakes_per_datagram {
            self.pump.socket.disable_wakeups();
        }
        let deadline = self.pump.limit_deadline(now, timeout);
        #[cfg(feature = "lab")]
        let is_reading_control = self.protocol.is_reading_control(now);
        #[cfg(not(feature = "lab"))]
        let is_reading_control = true;
        tokio::select! {
            biased;
            Some((id, update)) = self.updates.recv(), if is_reading_control => {
                self.handle_update(id, update);
            }
            (request, body) = self.fetcher.receive_response() => {
                let unix_time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                self.protocol.handle_fetch(self.clock.now(), request, body, unix_time_s);
            }
            () = self.clock.sleep_until(deadline) => {}
            () = self.pump.socket.wait_readable(), if wakes_per_datagram && deadline > now => {}
        }
    }

    fn advance_protocol(&mut self) {
        let protocol = &mut self.protocol;
        let datagram_count = self
            .pump
            .receive_datagrams(self.clock, |now, source, datagram| {
                protocol.handle_datagram(now, source, datagram)
            });
        let now = self.clock.now();
        self.wakeups.record_datagrams(now, datagram_count);
        if (protocol.poll_timeout()).is_some_and(|timeout| now >= timeout) {
            protocol.handle_timeout(now);
        }
        self.pump
            .send_datagrams(now, |datagram| protocol.poll_transmit(now, datagram));
    }

    /// Carries out connection events, up to the first event of another kind.
    pub(super) fn poll_application_event(&mut self) -> Option<ViewerEvent> {
        loop {
            match self.protocol.poll_event()? {
                ViewerEvent::Connect {
                    connection,
                    address,
                } => self.open_connection(connection, address),
                ViewerEvent::SendControl {
                    connection,
                    message,
                } => {
                    if self
                        .connections
                        .get(&connection)
                        .is_some_and(|sender| !sender.try_send(message))
                    {
                        self.handle_update(connection, Update::Closed);
                    }
                }
                ViewerEvent::Disconnect { connection } => {
                    drop(self.connections.remove(&connection))
                }
                ViewerEvent::Fetch {
                    request,
                    path,
                    range,
                } => self.fetcher.start_fetch(request, path, range),
                event => {
                    if matches!(event, ViewerEvent::Joined { .. }) {
                        self.wakeups.record_join(self.clock.now());
                    }
                    if let ViewerEvent::KeyRevoked(key) = event {
                        self.tls.trust().revoke_key(key);
                    }
                    return Some(event);
                }
            }
        }
    }

    fn open_connection(&mut self, id: ConnectionId, address: SocketAddr) {
        while self.connection_tasks.try_join_next().is_some() {}
        let (sender, mut connection) = Connection::new(MAX_CONTROL_QUEUE_SIZE);
        self.connections.insert(id, sender);
        let (network, tls, updates) = (
            self.network.clone(),
            self.tls
                .clone()
                .with_session(self.protocol.get_session_id()),
            self.update_sender.clone(),
        );
        self.connection_tasks.spawn(async move {
            let send_update = |update| drop(updates.send((id, update)));
            let started_at = Instant::now();
            let result = tokio::select! {
                result = tls.connect(&network, address) => result,
                () = connection.wait_closed() => match started_at.elapsed() < CONNECT_TIMEOUT {
                    true => return,
                    false => Err(io::ErrorKind::TimedOut.into()),
                },
            };
            let (stream, key) = match result {
                Ok(result) => result,
                Err(error) => return send_update(Update::Failed(address, error)),
            };
            if !crate::tls::has_core_key(stream.get_ref().1) {
send_update(Update::EdgeKey);
}
            send_update(Update::Opened);
            send_update(Update::Authenticated(key));
            let handle_message = |message| send_update(Update::Message(message));
            tokio::select! {
                biased;
                () = tls.trust().wait_for_revocation(key) => {}
                () = connection.exchange_messages(stream, MAX_SPLITTER_MESSAGE_SIZE, handle_message) => {}
            }
            send_update(Update::Closed);
        });
    }

    fn handle_update(&mut self, id: ConnectionId, update: Update) {
        match &update {
            Update::Opened => {
                (self.connected_at, self.connection_error) = (Some(self.clock.now()), None)
            }
            Update::Failed(address, error) => self.record_failure(*address, error),
            Update::EdgeKey | Update::Authenticated(_) | Update::Message(_) | Update::Closed => {}
        }
        if !self.connections.contains_key(&id) {
            return;
        }
        let unix_time = self.tls.trust().clamp_time(std::time::SystemTime::now());
        self.protocol.set_unix_time(unix_time.as_secs());
        let event = match &update {
            Update::EdgeKey => ControlEvent::EdgeKey,
            Update::Opened => ControlEvent::Opened,
            Update::Authenticated(key) => ControlEvent::Authenticated(*key),
            Update::Message(message) => ControlEvent::Message(&message.bytes),
            Update::Closed => ControlEvent::Closed,
            Update::Failed(_, error) => HandshakeRefusal::from_error(error)
                .map_or(ControlEvent::Closed, |HandshakeRefusal { retry_after }| {
                    ControlEvent::Refused { retry_after }
                }),
        };
        if matches!(update, Update::Closed | Update::Failed(..)) {
            self.connections.remove(&id);
        }
        self.protocol.handle_control(self.clock.now(), id, event);
    }

    fn record_failure(&mut self, address: SocketAddr, error: &io::Error) {
        let now = self.clock.now();
        // While another splitter answers, its refusal is the better explanation.
        if (self.connected_at).is_none_or(|time| now - time > CONNECT_TIMEOUT * 2) {
            self.connection_error = Some(format!("cannot connect to splitter {address}: {error}"));
        }
        self.failure_log_times
            .retain(|_, logged_at| now - *logged_at < FAILURE_LOG_INTERVAL);
        if matches!(
            self.protocol.get_status().state,
            ViewerState::Connecting | ViewerState::Reconnecting
        ) {
            self.failure_log_times.entry(address).or_insert_with(|| {
                tracing::warn!("cannot connect to splitter {address}, retrying: {error}");
                now
            });
        }
    }
}
