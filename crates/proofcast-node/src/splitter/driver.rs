//! The splitter's event loop.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use proofcast_media::StartupHeader;
use proofcast_proto::{ConnectionId, Time};
use proofcast_splitter::{
    Command, ConfigError, ConnectionEvent, FeedEvent, ServerEvent, Splitter, SplitterConfig,
    SplitterEvent, SplitterStatus, StoreEvent,
};
use proofcast_store::{Spool, Store};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, unconstrained};

use super::acceptor::Acceptor;
use super::expiry_warning::ExpiryWarnings;
use super::feed_warning::FeedWarnings;
use super::refusal_log::RefusalLog;
use super::server_link::{ServerLinks, ServerNames, watch_names};
use super::store_worker::StoreWorker;
use super::{Update, UpdateSender};
use crate::Clock;
use crate::connection::MessageSender;
use crate::input::{Input, InputError, MediaSegment};
use crate::network::{DatagramPump, DatagramSocket, Network};
use crate::origin::Origin;
use crate::records::decode_record;
use crate::tls::{TlsClient, TlsServer};
use crate::trust::{TrustError, TrustStore};

/// Holds one datagram from each of 50,000 viewers. The kernel caps it at `net.core.rmem_max`.
const SOCKET_BUFFER_SIZE: usize = 32 * 1024 * 1024;

/// Viewer messages are handled for this long before the media gets its turn. At kickoff the rest
/// of an iteration takes about 10 ms, and joins need a third of the thread.
const VIEWER_UPDATE_BUDGET: Duration = Duration::from_millis(6);

/// An input that never waits gets this long before everything else gets its turn.
const MEDIA_BUDGET: Duration = Duration::from_millis(2);

/// From this many viewers on, datagrams are read on a timer, because each would cost a wakeup.
const MIN_POLLED_VIEWER_COUNT: usize = 1_000;

/// Small against the 15 ms of queueing delay that viewers measure from their pings' arrival times.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

const STATUS_INTERVAL: Duration = Duration::from_millis(50);

pub struct SplitterDriver<N: Network> {
    splitter: Splitter,
    clock: Clock,
    get_wall_time: Box<dyn Fn() -> SystemTime + Send>,
    pump: DatagramPump<N::Socket>,
    store: StoreWorker,
    viewers: HashMap<ConnectionId, MessageSender>,
    viewer_updates: mpsc::UnboundedReceiver<Update>,
    servers: HashMap<usize, MessageSender>,
    /// A queue of their own, so that heartbeats do not wait behind joins.
    server_updates: mpsc::UnboundedReceiver<Update>,
    status: watch::Sender<SplitterStatus>,
    next_status_at: Time,
    feed_warnings: FeedWarnings,
    refusal_log: RefusalLog,
    expiry_warnings: ExpiryWarnings,
    trust: TrustStore,
    drain_switch: watch::Sender<bool>,
    origin: Option<Origin>,
    _tasks: JoinSet<()>,
}

pub struct SplitterOptions {
    pub config: SplitterConfig,
    /// The local address of the TCP listener and the UDP socket.
    pub listen_address: SocketAddr,
    /// The names of the processes in `config.servers`.
    pub server_names: Vec<ServerNames>,
    pub store: Box<dyn Store>,
    pub spool: Spool,
    pub clock: Clock,
    /// Gives the lower bound of epochs and the timestamps of bans.
    pub get_wall_time: Box<dyn Fn() -> SystemTime + Send>,
    /// Runs the handshakes and the viewer connections. It may be the current runtime.
    pub connection_runtime: Handle,
}

/// The feed of a splitter.
pub trait MediaSource {
    /// Returns the next segment, or `None` at the end of the input. It must be cancel-safe.
    fn receive_segment(
        &mut self,
    ) -> impl Future<Output = Result<Option<MediaSegment>, InputError>> + Send;

    /// Returns the feed's tables and parameter sets, if they may have changed since the last call.
    fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        None
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SplitterError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot listen on {transport} address {address}: {cause}")]
    Bind {
        transport: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("the store thread has stopped")]
    StoreStopped,
    #[error("this splitter cannot serve: {0}")]
    Untrusted(TrustError),
}

impl<N: Network> SplitterDriver<N> {
    /// Binds the sockets, and starts to contact the store and the group's other processes.
    pub fn new(network: N, options: SplitterOptions) -> Result<Self, SplitterError> {
        let SplitterOptions {
            config,
            listen_address: address,
            mut spool,
            clock,
            ..
        } = options;
        let mut splitter = Splitter::new(clock.now(), config.clone(), rand::random())?;
        let tls = TlsClient::for_splitter(config.stream, &config.key, &config.certificate);
        let trust = tls.trust().clone();
        (trust.check_certificate(&config.certificate, (options.get_wall_time)()))
            .map_err(SplitterError::Untrusted)?;
        let recovered_records = spool.take_recovered_records();
        for record in recovered_records.iter().filter_map(decode_record) {
            splitter.handle_store(clock.now(), StoreEvent::RecordRecovered(record));
        }
        for bytes in spool.take_recovered_quarantines() {
            splitter.handle_store(clock.now(), StoreEvent::QuarantineRecovered(bytes.into()));
        }
        let convert_error = |transport| {
            move |cause| SplitterError::Bind {
                transport,
                address,
                cause,
            }
        };
        let listener = {
            let _context = options.connection_runtime.enter();
            network
                .bind_listener(address)
                .map_err(convert_error("TCP"))?
        };
        let socket = network
            .bind_socket(address, SOCKET_BUFFER_SIZE)
            .map_err(convert_error("UDP"))?;

        let mut tasks = JoinSet::new();
        let (updates, server_updates) = UpdateSender::new();
        let server_links = Arc::new(ServerLinks {
            names: watch_names(
                &network,
                &options.server_names,
                &config.servers,
                &updates,
                &mut tasks,
            ),
            network,
            tls,
            updates,
            group_name: config.group_name,
            own_index: config.server_index,
        });
        for server_index in (0..config.servers.len()).filter(|index| *index != config.server_index)
        {
            tasks.spawn(server_links.clone().maintain_outbound_link(server_index));
        }
        let (updates, viewer_updates) = UpdateSender::new();
        let acceptor = Arc::new(Acceptor {
            tls: TlsServer::new(
                config.stream,
                &config.key,
                &config.certificate,
                trust.clone(),
            ),
            updates,
            server_links,
            server_link_runtime: Handle::current(),
        });
        tasks.spawn_on(
            acceptor.accept_connections(listener),
            &options.connection_runtime,
        );

        Ok(Self {
            status: watch::Sender::new(splitter.get_status(clock.now())),
            splitter,
            clock,
            get_wall_time: options.get_wall_time,
            pump: DatagramPump::new(socket),
            origin: None,
            store: StoreWorker::spawn(options.store, spool, recovered_records, clock),
            viewers: HashMap::new(),
            viewer_updates,
            servers: HashMap::new(),
            server_updates,
            next_status_at: clock.now(),
            feed_warnings: FeedWarnings::default(),
            refusal_log: RefusalLog::default(),
            expiry_warnings: ExpiryWarnings::default(),
            trust,
            drain_switch: watch::Sender::new(false),
            _tasks: tasks,
        })
    }

    /// Publishes the blocks at `origin`, which stops with this driver.
    pub fn attach_origin(&mut self, origin: Origin) {
        self.origin = Some(origin);
        self.splitter
            .handle_command(self.clock.now(), Command::EnablePublications);
    }

    pub fn subscribe_status(&self) -> watch::Receiver<SplitterStatus> {
        self.status.subscribe()
    }

    /// Returns a channel whose values go to [`Splitter::set_draining`].
    pub fn get_drain_switch(&self) -> watch::Sender<bool> {
        self.drain_switch.clone()
    }

    /// Serves until `source` ends or fails or `shutdown` completes, then hands over to a standby.
    /// Dropping the future stops the splitter at once, as a crash would.
    pub async fn run(
        mut self,
        mut source: impl MediaSource,
        shutdown: impl Future<Output = ()>,
        mut observe_event: impl FnMut(&SplitterEvent),
    ) -> Result<(), SplitterError> {
        let mut shutdown = pin!(shutdown);
        let mut drain_requests = self.drain_switch.subscribe();
        let mut input_result = None;
        let mut is_shutdown_requested = false;
        let mut received = None;
        loop {
            // Under load an iteration takes milliseconds, so one item each would fall ever further behind.
            let media_deadline = self.clock.now() + MEDIA_BUDGET;
            while let Some(result) = received.take().or_else(|| {
                (input_result.is_none() && self.clock.now() < media_deadline)
                    .then(|| unconstrained(source.receive_segment()).now_or_never())?
            }) {
                let now = self.clock.now();
                match result {
                    Ok(Some(MediaSegment {
                        packets,
                        is_start_point,
                    })) => self.splitter.handle_feed(
                        now,
                        FeedEvent::Media {
                            packets,
                            is_start_point,
                        },
                    ),
                    Ok(None) => {
                        tracing::info!("the input has ended");
                        input_result = Some(Ok(()));
                        self.splitter.handle_feed(now, FeedEvent::Ended);
                    }
                    Err(error) => {
                        input_result = Some(Err(error));
                        self.splitter.handle_command(now, Command::Shutdown);
                    }
                }
            }
            if let Some(header) = source.poll_startup_header() {
                self.splitter
                    .handle_feed(self.clock.now(), FeedEvent::StartupHeader(&header));
            }
            self.handle_queued_updates();
            self.advance_protocol(&mut observe_event);
            let now = self.clock.now();
            if self.splitter.is_shutdown_complete(now) {
                if self.splitter.is_own_key_revoked() {
                    return Err(SplitterError::Untrusted(TrustError::Revoked));
                }
                return Ok(input_result.unwrap_or(Ok(()))?);
            }
            // The server links share this thread, and this loop may never have to wait.
            tokio::task::yield_now().await;
            let mut deadline = self.pump.limit_deadline(now, self.splitter.poll_timeout());
            let is_polled = self.viewers.len() >= MIN_POLLED_VIEWER_COUNT;
            if is_polled {
                deadline = deadline.min(now + POLL_INTERVAL);
                self.pump.socket.disable_wakeups();
            }
            tokio::select! {
                () = self.clock.sleep_until(deadline) => {}
                () = self.pump.socket.wait_readable(), if deadline > now && !is_polled => {}
                Some(update) = self.server_updates.recv() => self.handle_update(update),
                Some(update) = self.viewer_updates.recv() => self.handle_update(update),
                update = self.store.updates.recv() => {
                    self.handle_store_events(update.ok_or(SplitterError::StoreStopped)?);
                }
                result = source.receive_segment(), if input_result.is_none() => received = Some(result),
                Ok(()) = drain_requests.changed() => {
                    let command = Command::SetDraining(*drain_requests.borrow_and_update());
                    self.splitter.handle_command(self.clock.now(), command);
                }
                () = &mut shutdown, if !is_shutdown_requested => {
                    is_shutdown_requested = true;
                    self.splitter.handle_command(self.clock.now(), Command::Shutdown);
                }
            }
        }
    }

    fn advance_protocol(&mut self, observe_event: &mut impl FnMut(&SplitterEvent)) {
        let splitter = &mut self.splitter;
        self.pump
            .receive_datagrams(self.clock, |now, source, datagram| {
                splitter.handle_datagram(now, source, datagram)
            });
        let now = self.clock.now();
        if now >= splitter.poll_timeout() {
            splitter.handle_timeout(now);
        }
        let now = self.clock.now();
        self.pump
            .send_datagrams(now, |datagram| splitter.poll_transmit(now, datagram));
        while let Some(event) = self.splitter.poll_event() {
            observe_event(&event);
            self.handle_event(now, event);
        }
        if now >= self.next_status_at {
            self.next_status_at = now + STATUS_INTERVAL;
            self.splitter.handle_command(
                now,
                Command::SetUnixTime {
                    seconds: self.trust.clamp_time((self.get_wall_time)()).as_secs(),
                },
            );
            let status = self.splitter.get_status(now);
            if let Some(warning) = self
                .expiry_warnings
                .poll_warning(status.get_own_state().certificate_remaining_s)
            {
                tracing::warn!("{warning}");
            }
            if let Some(warning) = self.feed_warnings.poll_warning(now, &status) {
                tracing::warn!("{warning}");
            }
            self.status.send_replace(status);
        }
    }

    fn handle_event(&mut self, now: Time, event: SplitterEvent) {
        if let Some(origin) = &self.origin {
            origin.handle_splitter_event(&event);
        }
        match event {
            SplitterEvent::SendControl {
                connection,
                message,
            } => {
                let sender = self.viewers.get(&connection);
                if sender.is_some_and(|sender| !sender.try_send(message)) {
                    self.handle_update(Update::ViewerClosed(connection));
                }
            }
            SplitterEvent::Disconnect { connection } => drop(self.viewers.remove(&connection)),
            SplitterEvent::SendServer {
                server_index,
                message,
            } => {
                let sender = self.servers.get(&server_index);
                if sender.is_some_and(|sender| !sender.try_send(message)) {
                    self.servers.remove(&server_index);
                }
            }
            SplitterEvent::ReserveEpochs { minimum, count } => {
                self.store
                    .request_epochs(minimum, count, (self.get_wall_time)())
            }
            SplitterEvent::CommitBan(ban) => self.store.commit_ban(ban, (self.get_wall_time)()),
            SplitterEvent::MergeRecord(record) => {
                self.store.merge_record(record, (self.get_wall_time)())
            }
            SplitterEvent::SpoolQuarantine(bytes) => self.store.spool_quarantine(bytes.into()),
            SplitterEvent::KeyRevoked(key) => self.trust.revoke_key(key),
            SplitterEvent::PublishGroup { name, record } => {
                self.store.publish_group(name, record.into())
            }
            SplitterEvent::JoinRefused { peer_id, refusal } => {
                if let Some(line) = self.refusal_log.record_refusal(now, peer_id, refusal) {
                    tracing::info!("{line}");
                }
            }
            SplitterEvent::RoleChanged { .. } => self.next_status_at = now,
            _ => {}
        }
    }

    fn handle_queued_updates(&mut self) {
        while let Ok(update) = self.server_updates.try_recv() {
            self.handle_update(update);
        }
        let deadline = self.clock.now() + VIEWER_UPDATE_BUDGET;
        while self.clock.now() < deadline
            && let Ok(update) = self.viewer_updates.try_recv()
        {
            self.handle_update(update);
        }
    }

    fn handle_update(&mut self, update: Update) {
        let (now, splitter) = (self.clock.now(), &mut self.splitter);
        match update {
            Update::ViewerOpened {
                id,
                address,
                peer_id,
                first_message,
                sender,
                queued_at,
            } => {
                self.viewers.insert(id, sender);
                let queue_delay = queued_at.elapsed();
                splitter.handle_connection(
                    now,
                    id,
                    ConnectionEvent::Opened {
                        address,
                        peer_id,
                        queue_delay,
                    },
                );
                splitter.handle_connection(now, id, ConnectionEvent::Message(&first_message));
            }
            Update::ViewerMessage(id, message) => {
                splitter.handle_connection(now, id, ConnectionEvent::Message(&message.bytes))
            }
            Update::ViewerClosed(id) => {
                self.viewers.remove(&id);
                splitter.handle_connection(now, id, ConnectionEvent::Closed);
            }
            Update::ServerOpened(server_index, sender) => {
                self.servers.insert(server_index, sender);
                splitter.handle_server(now, server_index, ServerEvent::Opened);
            }
            Update::ServerMessage(server_index, key, message) => splitter.handle_server(
                now,
                server_index,
                ServerEvent::Message {
                    key,
                    bytes: &message.bytes,
                },
            ),
            Update::ServerResolved(server_index, addresses) => {
                splitter.handle_server(now, server_index, ServerEvent::Resolved(addresses))
            }
            Update::ServerRefused(server_index) => {
                splitter.handle_server(now, server_index, ServerEvent::Refused)
            }
        }
    }

    fn handle_store_events(&mut self, events: Vec<StoreEvent>) {
        for event in events {
            self.splitter.handle_store(self.clock.now(), event);
        }
    }
}

impl MediaSource for Input {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        self.receive().await
    }

    fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        Input::poll_startup_header(self)
    }
}

impl MediaSource for mpsc::Receiver<MediaSegment> {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        Ok(self.recv().await)
    }
}
