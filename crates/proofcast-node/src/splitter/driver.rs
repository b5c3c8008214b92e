//! The splitter's event loop.

use super::shard_driver::OutputBatch;
use super::shard_pool::ShardPool;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::FutureExt;
use proofcast_proto::{ConnectionId, Time};
use proofcast_server::Server;
use proofcast_splitter::{
    Command, ConfigError, ConnectionEvent, Lane, ServerEvent, SplitterConfig, SplitterEvent,
    SplitterStatus, StoreEvent,
};
use proofcast_store::{Spool, Store, create_epoch_lead};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, unconstrained};

use super::acceptor::{Acceptor, create_server_link_budget};
use super::expiry_warning::ExpiryWarnings;
use super::feed_warning::FeedWarnings;
use super::feeds::{Feeds, MediaSource};
use super::refusal_log::RefusalLog;
use super::server_link::{KEEPALIVE_INTERVAL, ServerLinks, ServerNames, watch_names};
use super::store_worker::StoreWorker;
use super::viewer_queue::ViewerQueue;
use super::{Update, UpdateSender};
use crate::Clock;
use crate::connection::MessageSender;
use crate::input::InputError;
use crate::network::Network;
use crate::origin::Origin;
use crate::records::{create_archive_events, decode_record};
use crate::tls::{TlsClient, TlsServer};
use crate::trust::{TrustError, TrustStore};

/// Holds one datagram from each of a shard's 50,000 viewers. The kernel caps it at `net.core.rmem_max`.
const SOCKET_BUFFER_SIZE: usize = 32 * 1024 * 1024;

/// Viewer messages are handled for this long before the media and the shards get their turn.
const VIEWER_UPDATE_BUDGET: Duration = Duration::from_millis(2);

/// An input that never waits gets this long before everything else gets its turn.
const MEDIA_BUDGET: Duration = Duration::from_millis(2);

/// Standbys begin to suspect a failure after about this long.
const MIN_LOGGED_STALL: Duration = Duration::from_millis(150);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// A running process has sent its records by this time after a start.
const CATCH_UP_WARNING_DELAY: Duration = Duration::from_secs(2);
const CATCH_UP_WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Every revocation is queued for a viewer connection when it opens.
const MAX_REVOCATION_MESSAGE_SIZE: usize = 128;

pub struct SplitterDriver {
    server: Server,
    clock: Clock,
    get_wall_time: Box<dyn Fn() -> SystemTime + Send>,
    shards: ShardPool,
    store: StoreWorker,
    viewers: HashMap<ConnectionId, MessageSender>,
    viewer_updates: ViewerQueue,
    servers: HashMap<(usize, Lane), MessageSender>,
    /// A queue of their own, so that heartbeats do not wait behind joins.
    server_updates: mpsc::UnboundedReceiver<Update>,
    status: watch::Sender<SplitterStatus>,
    next_status_at: Time,
    next_keepalive_at: Time,
    /// As the config lists them.
    other_group_names: Vec<String>,
    next_catch_up_warning_at: Time,
    feed_warnings: FeedWarnings,
    refusal_log: RefusalLog,
    expiry_warnings: ExpiryWarnings,
    trust: TrustStore,
    revocation_count: usize,
    drain_switch: watch::Sender<bool>,
    figures: watch::Sender<bytes::Bytes>,
    origin: Option<Origin>,
    _tasks: JoinSet<()>,
}

pub struct SplitterOptions {
    pub config: SplitterConfig,
    /// The local address of the TCP listener and the UDP socket.
    pub listen_address: SocketAddr,
    /// By node index: the processes of `config.servers`, and then those of `config.other_nodes`.
    pub server_names: Vec<ServerNames>,
    /// If there are any, the stream admits only the browsers of gateways in these networks.
    pub gateway_networks: Vec<ipnet::IpNet>,
    /// `None` on an edge.
    pub store: Option<Box<dyn Store>>,
    pub spool: Spool,
    pub clock: Clock,
    /// Gives the lower bound of epochs and the timestamps of bans.
    pub get_wall_time: Box<dyn Fn() -> SystemTime + Send>,
    /// Runs the handshakes and the viewer connections. It may be the current runtime.
    pub connection_runtime: Handle,
    /// One for each shard, so their count must be a power of two. They may be the current runtime.
    pub shard_runtimes: Vec<Handle>,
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
    #[error("a shard thread has stopped")]
    ShardStopped,
    #[error("the store thread has stopped")]
    StoreStopped,
    #[error("this splitter cannot serve: {0}")]
    Untrusted(TrustError),
}

impl SplitterDriver {
    /// Binds the sockets, and starts to contact the store and the group's other processes.
    pub fn new(network: impl Network, options: SplitterOptions) -> Result<Self, SplitterError> {
        let SplitterOptions {
            config,
            listen_address: address,
            mut spool,
            clock,
            ..
        } = options;
        let shard_count = options.shard_runtimes.len();
        let mut server = Server::new(clock.now(), config.clone(), shard_count, rand::random())?;
        let tls = TlsClient::for_splitter(config.stream, &config.key, &config.certificate);
        let trust = tls.trust().clone();
        (trust.check_certificate(&config.certificate, (options.get_wall_time)()))
            .map_err(SplitterError::Untrusted)?;
        let archive = spool.open_archive();
        let archived_bans = archive.list_bans();
        for event in create_archive_events(&archived_bans) {
            server.handle_store(clock.now(), event);
        }
        let mut recovered_records = spool.take_recovered_records();
        let unix_s = crate::clock::get_unix_time((options.get_wall_time)()).as_secs();
        recovered_records.extend(create_epoch_lead(&recovered_records, unix_s));
        for record in recovered_records.iter().filter_map(decode_record) {
            server.handle_store(clock.now(), StoreEvent::RecordRecovered(record));
        }
        for bytes in spool.take_recovered_quarantines() {
            server.handle_store(clock.now(), StoreEvent::QuarantineRecovered(bytes.into()));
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
        let sockets = network
            .bind_routed_sockets(address, SOCKET_BUFFER_SIZE, shard_count)
            .map_err(convert_error("UDP"))?;
        let shards = ShardPool::spawn(&config, clock, sockets, &options.shard_runtimes);

        let other_group_names = Vec::from_iter(
            config
                .other_nodes
                .iter()
                .map(|entry| entry.group_name.clone()),
        );
        let mut tasks = JoinSet::new();
        let (updates, server_updates) = UpdateSender::new();
        let table = config.create_node_table();
        let server_links = Arc::new(ServerLinks {
            names: watch_names(
                &network,
                &table,
                &options.server_names,
                &config.servers,
                &updates,
                &mut tasks,
            ),
            network,
            tls,
            updates,
            registry: super::link_registry::LinkRegistry::new(table.clone()).into(),
        });
        for node_index in table.list_dialed_nodes() {
            for lane in Lane::ALL {
                tasks.spawn(
                    server_links
                        .clone()
                        .maintain_outbound_link(node_index, lane),
                );
            }
        }
        let (updates, viewer_updates) = ViewerQueue::new();
        let acceptor = Arc::new(Acceptor {
            clock,
            stream: config.stream,
            server_link_budget: create_server_link_budget(),
            gateway_networks: options.gateway_networks,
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
            status: watch::Sender::new(server.get_status(clock.now(), None)),
            server,
            clock,
            get_wall_time: options.get_wall_time,
            shards,
            origin: None,
            store: StoreWorker::spawn(
                options.store,
                spool,
                recovered_records,
                archive,
                archived_bans,
                clock,
            ),
            viewers: HashMap::new(),
            viewer_updates,
            servers: HashMap::new(),
            server_updates,
            next_status_at: clock.now(),

            next_keepalive_at: clock.now(),
            other_group_names,
            next_catch_up_warning_at: clock.now() + CATCH_UP_WARNING_DELAY,
            feed_warnings: FeedWarnings::default(),
            refusal_log: RefusalLog::default(),
            expiry_warnings: ExpiryWarnings::default(),
            trust,
            revocation_count: 0,
            drain_switch: watch::Sender::new(false),
            figures: watch::Sender::default(),
            _tasks: tasks,
        })
    }

    /// Publishes the blocks at `origin`, which stops with this driver.
    pub fn attach_origin(&mut self, origin: Origin) {
        self.origin = Some(origin);
        self.server
            .handle_command(self.clock.now(), Command::EnablePublications);
    }

    pub fn subscribe_status(&self) -> watch::Receiver<SplitterStatus> {
        self.status.subscribe()
    }

    /// Returns a channel whose values go to [`Command::SetDraining`].
    pub fn get_drain_switch(&self) -> watch::Sender<bool> {
        self.drain_switch.clone()
    }

    /// Returns a channel whose values go to [`Command::SubmitFigures`].
    pub fn get_figure_sender(&self) -> watch::Sender<bytes::Bytes> {
        self.figures.clone()
    }

    /// `sources` has one feed for each rendition, from the lowest, and none on an edge.
    /// Serves until all have ended, one fails or `shutdown` completes, then hands over to a standby.
    /// Dropping the future stops the splitter at once, as a crash would.
    pub async fn run(
        mut self,
        sources: impl IntoIterator<Item: MediaSource>,
        shutdown: impl Future<Output = ()>,
        observe_event: impl FnMut(&SplitterEvent),
    ) -> Result<(), SplitterError> {
        let result = self
            .serve_until_shutdown(sources, shutdown, observe_event)
            .await;
        let now = self.clock.now();
        // After a failure, the coordinator may hold a ban that the store thread has not been given.
        if self.server.poll_event().is_none()
            && let Some(record) = self.server.coordinator().create_exit_record(now)
        {
            self.into_store().write_exit_record(record).await;
        }
        result
    }

    /// Closes the sockets, so that the group and the viewers notice the exit at once.
    fn into_store(self) -> StoreWorker {
        self.store
    }

    async fn serve_until_shutdown(
        &mut self,
        sources: impl IntoIterator<Item: MediaSource>,
        shutdown: impl Future<Output = ()>,
        mut observe_event: impl FnMut(&SplitterEvent),
    ) -> Result<(), SplitterError> {
        let mut shutdown = pin!(shutdown);
        let mut drain_requests = self.drain_switch.subscribe();
        let mut figures = self.figures.subscribe();
        let mut is_shutdown_requested = false;
        let mut received = None;
        let mut feeds = Feeds::open(self.clock.now(), sources, &mut self.server);
        loop {
            // Under load an iteration takes milliseconds, so one item each would fall ever further behind.
            let media_deadline = self.clock.now() + MEDIA_BUDGET;
            while let Some(result) = received.take().or_else(|| {
                (self.clock.now() < media_deadline)
                    .then(|| unconstrained(feeds.receive_result()).now_or_never())?
            }) {
                feeds.forward_result(self.clock.now(), result, &mut self.server);
            }
            self.handle_queued_updates();
            self.advance_protocol(&mut observe_event);
            let now = self.clock.now();
            if self.server.coordinator().is_shutdown_complete(now) {
                if self.server.coordinator().is_own_key_revoked() {
                    return Err(SplitterError::Untrusted(TrustError::Revoked));
                }
                return Ok(feeds.into_result()?);
            }
            // The server links share this thread, and this loop may never have to wait.
            tokio::task::yield_now().await;

            tokio::select! {
                () = self.clock.sleep_until(self.server.poll_timeout()) => {}
                batch = self.shards.receive_outputs() => self.handle_shard_outputs(batch.ok_or(SplitterError::ShardStopped)?),
                Some(update) = self.server_updates.recv() => self.handle_update(update),
                Some(update) = self.viewer_updates.receive_update() => self.handle_update(update),
                update = self.store.updates.recv() => {
                    self.handle_store_events(update.ok_or(SplitterError::StoreStopped)?);
                }
                result = feeds.receive_result() => received = Some(result),
                Ok(()) = figures.changed() => {
                    let command = Command::SubmitFigures(figures.borrow_and_update().clone());
                    self.server.handle_command(self.clock.now(), command);
                }
                Ok(()) = drain_requests.changed() => {
                    let command = Command::SetDraining(*drain_requests.borrow_and_update());
                    self.server.handle_command(self.clock.now(), command);
                }
                () = &mut shutdown, if !is_shutdown_requested => {
                    is_shutdown_requested = true;
                    self.server.handle_command(self.clock.now(), Command::Shutdown);
                }
            }
        }
    }

    fn advance_protocol(&mut self, observe_event: &mut impl FnMut(&SplitterEvent)) {
        for batch in self.shards.take_outputs() {
            self.handle_shard_outputs(batch);
        }
        let now = self.clock.now();
        if now >= self.server.poll_timeout() {
            self.server.handle_timeout(now);
        }
        self.shards.send_inputs(&mut self.server);
        while let Some(event) = self.server.poll_event() {
            observe_event(&event);
            self.handle_event(now, event);
        }
        if now >= self.next_keepalive_at {
            self.next_keepalive_at = now + KEEPALIVE_INTERVAL;
            (self.servers).retain(|_, sender| sender.try_send(bytes::Bytes::new()));
        }
        if now >= self.next_status_at {
            let delay = now - self.next_status_at;
            if delay >= MIN_LOGGED_STALL {
                tracing::warn!(
                    "the main thread was stalled for {} ms; a standby takes over after 350 ms",
                    delay.as_millis()
                );
            }
            self.next_status_at = now + STATUS_INTERVAL;
            self.server.handle_command(
                now,
                Command::SetUnixTime {
                    seconds: self.trust.clamp_time((self.get_wall_time)()).as_secs(),
                },
            );
            let unix_ms = crate::clock::get_unix_time((self.get_wall_time)()).as_millis() as u64;
            (self.server).handle_command(now, Command::SetWallClock { unix_ms });
            if (self.origin.as_ref()).is_some_and(|origin| origin.counters().take_stream_request())
            {
                (self.server).handle_command(now, Command::RecordOriginRequest);
            }
            let mut status = self.server.get_status(now, None);
            status.store_error.clone_from(&self.store.error.borrow());
            for group in &mut status.stale_groups {
                group.is_configured = self.other_group_names.contains(&group.last_status.name);
            }
            if now >= self.next_catch_up_warning_at
                && let Some(warning) = status.describe_awaited_splitters()
            {
                self.next_catch_up_warning_at = now + CATCH_UP_WARNING_INTERVAL;
                tracing::warn!("{warning}");
            }
            if status.subscription.has_ticket_mismatch
                && !self.status.borrow().subscription.has_ticket_mismatch
            {
                tracing::error!(
                    "this node serves nothing, because only one of it and the sealer has [tickets]; give every node the same table"
                );
            }
            if status.subscription.has_ladder_mismatch
                && !self.status.borrow().subscription.has_ladder_mismatch
            {
                tracing::error!(
                    "the sealer lists other renditions, and so does not use this node's feeds; give every core node the same --rendition list"
                );
            }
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
                let link = (server_index, Lane::from_envelope(&message));
                let sender = self.servers.get(&link);
                if sender.is_some_and(|sender| !sender.try_send(message)) {
                    self.servers.remove(&link);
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
            SplitterEvent::ReleaseSpool => self.store.release_spool(),
            SplitterEvent::KeyRevoked(key) => {
                self.revocation_count += 1;
                self.trust.revoke_key(key)
            }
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
        // A ban's confirmation waits for the spool's.
        if let Ok(events) = self.store.updates.try_recv() {
            self.handle_store_events(events);
        }
        let deadline = self.clock.now() + VIEWER_UPDATE_BUDGET;
        while self.clock.now() < deadline
            && let Some(update) = self.viewer_updates.poll_update()
        {
            self.handle_update(update);
        }
    }

    fn handle_update(&mut self, update: Update) {
        let (now, server) = (self.clock.now(), &mut self.server);
        match update {
            Update::HandshakeRequested {
                mut request,
                queued_at,
                reply,
            } => {
                request.queue_delay = queued_at.elapsed();
                let _ = reply.send((server.request_handshake(now, request), Instant::now()));
            }
            Update::ViewerOpened {
                id,
                address,
                gateway_address,
                peer_id,
                first_message,
                mut sender,
                queued_at,
            } => {
                sender.extend_capacity(self.revocation_count * MAX_REVOCATION_MESSAGE_SIZE);
                self.viewers.insert(id, sender);
                let queue_delay = queued_at.elapsed();
                server.handle_connection(
                    now,
                    id,
                    ConnectionEvent::Opened {
                        address,
                        peer_id,
                        queue_delay,
                    },
                );
                if let Some(event) = gateway_address.map(ConnectionEvent::GatewayAddress) {
                    server.handle_connection(now, id, event);
                }
                server.handle_connection(now, id, ConnectionEvent::Message(&first_message));
            }
            Update::ViewerMessage(id, message) => {
                server.handle_connection(now, id, ConnectionEvent::Message(&message.bytes))
            }
            Update::ViewerClosed(id) => {
                self.viewers.remove(&id);
                server.handle_connection(now, id, ConnectionEvent::Closed);
            }
            Update::ServerAdded(node_index, entry) => {
                server.handle_server(now, node_index, ServerEvent::Added(entry))
            }
            Update::ServerOpened(server_index, lane, sender) => {
                self.servers.insert((server_index, lane), sender);
                if lane == Lane::Control {
                    server.handle_server(now, server_index, ServerEvent::Opened);
                }
            }
            Update::ServerMessage(server_index, key, message) => server.handle_server(
                now,
                server_index,
                ServerEvent::Message {
                    key,
                    bytes: &message.bytes,
                },
            ),
            Update::ServerResolved(server_index, addresses) => {
                server.handle_server(now, server_index, ServerEvent::Resolved(addresses))
            }
            Update::ServerRefused(server_index) => {
                server.handle_server(now, server_index, ServerEvent::Refused)
            }
        }
    }

    fn handle_shard_outputs(&mut self, (index, outputs): OutputBatch) {
        let now = self.clock.now();
        for output in outputs {
            self.server.handle_shard_output(now, index, output);
        }
    }

    fn handle_store_events(&mut self, events: Vec<StoreEvent>) {
        for event in events {
            self.server.handle_store(self.clock.now(), event);
        }
    }
}
