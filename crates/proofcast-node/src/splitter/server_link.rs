//! The links between the nodes.
//!
//! A process dials the nodes that [`NodeTable::is_dialed`] names, and sends to them on those links. To any
//! other node it sends on the link which that one has dialed. The first frame is the dialer's
//! [`NodeEntry`], the [`Lane`] and the link's timeout. Both ends send empty frames, so each detects a dead
//! link long before TCP would.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{Certificate, PublicKey};
use proofcast_splitter::{Lane, MAX_SERVER_MESSAGE_SIZE, NodeEntry, NodeTable};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::link_registry::{LinkRefusal, LinkRegistry};
use super::{Update, UpdateSender};
use crate::connection::{Connection, InboundMessage, MessageSender, write_frame};
use crate::network::Network;
use crate::network::names::{LookupIntervals, NameWatcher};
use crate::tls::{TlsClient, has_core_key};

const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);

/// Bounds the silence on a link. It outlasts two TCP retransmissions. A long link gets twice the time of
/// its dial, because in slow start one block takes three round trips.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);

/// A dial takes two round trips. TCP repeats its SYN after 1 s, so a redial still sends one every second.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// `max` is below the time that a starting process waits for the others' heartbeats.
const LOOKUP_INTERVALS: LookupIntervals = LookupIntervals {
    min: REDIAL_INTERVAL,
    max: Some(Duration::from_secs(1)),
};

/// There can be many nodes of other groups, so their names are looked up only after a failed dial.
const OTHER_GROUP_LOOKUP_INTERVALS: LookupIntervals = LookupIntervals {
    min: LINK_TIMEOUT,
    max: None,
};

/// Holds the snapshot of 200,000 members.
const MAX_QUEUE_SIZE: usize = 64 * 1024 * 1024;

/// At 1,300 bans a second, a packet for each message would be a third of a core node's.
const CONTROL_WRITE_INTERVAL: Duration = Duration::from_millis(5);

/// The `HOST:PORT` entries of one node.
pub struct ServerNames {
    /// Where viewers reach it.
    pub public: String,
    /// Where the other processes dial it, if not at `public`.
    pub private: Option<String>,
}

pub struct ServerLinks<N> {
    pub network: N,
    pub tls: TlsClient,
    pub updates: UpdateSender,
    pub registry: Mutex<LinkRegistry>,
    /// By node index, the names at which to dial the process, in order of preference.
    pub names: Vec<Vec<NameWatcher>>,
}

/// Adds the tasks that report each change of a public name's addresses in the own group to `tasks`, and
/// returns the value of [`ServerLinks::names`].
pub(super) fn watch_names(
    network: &impl Network,
    table: &NodeTable,
    server_names: &[ServerNames],
    initial_addresses: &[Vec<SocketAddr>],
    updates: &UpdateSender,
    tasks: &mut JoinSet<()>,
) -> Vec<Vec<NameWatcher>> {
    let mut link_names = Vec::new();
    for (node_index, names) in server_names.iter().enumerate() {
        let mut watch_name = |host_port: &str, addresses, intervals| {
            let watcher =
                NameWatcher::spawn(network.clone(), host_port, addresses, intervals, tasks);
            watcher.request_lookup();
            watcher
        };
        let Some(addresses) = initial_addresses.get(node_index) else {
            // Another site's private network may be unreachable from here.
            let host_ports = (names.private.iter().chain([&names.public]))
                .filter(|_| table.is_dialed(node_index));
            link_names.push(Vec::from_iter(host_ports.map(|host_port| {
                watch_name(host_port, Vec::new(), OTHER_GROUP_LOOKUP_INTERVALS)
            })));
            continue;
        };
        let mut public_name = watch_name(&names.public, addresses.clone(), LOOKUP_INTERVALS);
        link_names.push(vec![match &names.private {
            Some(host_port) => watch_name(host_port, Vec::new(), LOOKUP_INTERVALS),
            None => public_name.clone(),
        }]);
        let updates = updates.clone();
        tasks.spawn(async move {
            loop {
                let addresses = public_name.wait_for_change().await;
                updates.send_update(Update::ServerResolved(node_index, addresses));
            }
        });
    }
    link_names
}

impl<N: Network> ServerLinks<N> {
    /// Keeps a link open to the process at `node_index`.
    pub async fn maintain_outbound_link(self: Arc<Self>, node_index: usize, lane: Lane) {
        let mut names = self.names[node_index].clone();
        let mut logged_error_kind = None;
        loop {
            let (mut errors, mut attempt_count) = (Vec::new(), 0);
            for name in &mut names {
                for address in name.read_addresses() {
                    attempt_count += 1;
                    let mut changes = name.clone();
                    let wait_for_removal =
                        async { while changes.wait_for_change().await.contains(&address) {} };
                    tokio::select! {
                        result = self.run_outbound_link(node_index, lane, address) => errors.extend(result.err()),
                        // Viewers follow the name, so a process that has lost it is no standby.
                        () = wait_for_removal => {}
                    }
                }
            }
            let error = errors
                .first()
                .filter(|_| errors.len() == attempt_count && lane == Lane::Control);
            if let Some(error) = error {
                if errors
                    .iter()
                    .all(|error| error.kind() == ErrorKind::ConnectionRefused)
                {
                    self.updates.send_update(Update::ServerRefused(node_index));
                }
                if logged_error_kind != Some(error.kind()) {
                    let host_port = names[0].host_port();
                    tracing::warn!("cannot connect to splitter {host_port}, retrying: {error}");
                }
            }
            logged_error_kind = error.map(io::Error::kind);
            if !self.lock_registry().table().is_in_own_group(node_index) {
                names.iter().for_each(NameWatcher::request_lookup);
            }
            let _ = timeout(REDIAL_INTERVAL, names[0].wait_for_change()).await;
        }
    }

    pub async fn serve_inbound_link(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite,
        address: SocketAddr,
        certificate: Certificate,
        hello: Vec<u8>,
    ) {
        let Ok((entry, lane, idle_timeout)) = decode_message::<(_, _, Duration)>(&hello) else {
            return;
        };
        let key = certificate.subject;
        let node_index = match self.identify_node(entry, &certificate) {
            Ok(node_index) => node_index,
            Err(cause) => {
                tracing::warn!("the splitter on {} {cause}", address.ip());
                // Slows its redials, and with them this warning.
                return sleep(LINK_TIMEOUT).await;
            }
        };
        // The process may have started on a replacement host.
        (self.names.get(node_index).into_iter().flatten()).for_each(NameWatcher::request_lookup);
        let is_dialed = self.lock_registry().table().is_dialed(node_index);
        let (sender, connection) = create_connection(lane);
        let send_keepalives = async {
            if !is_dialed {
                self.updates
                    .send_update(Update::ServerOpened(node_index, lane, sender));
                return std::future::pending().await;
            }
            while sender.try_send(bytes::Bytes::new()) {
                sleep(KEEPALIVE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = send_keepalives => {}
            () = self.run_link(node_index, key, connection, stream, idle_timeout.min(2 * DIAL_TIMEOUT)) => {}
        }
        self.lock_registry().close_link(node_index, key);
    }

    fn lock_registry(&self) -> MutexGuard<'_, LinkRegistry> {
        self.registry.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the index of the node that `entry` names, and adds one that the config lacks.
    fn identify_node(
        &self,
        entry: NodeEntry,
        certificate: &Certificate,
    ) -> Result<usize, LinkRefusal> {
        // The lock keeps the updates in the order of the indices.
        let mut registry = self.lock_registry();
        let (node_index, is_added) = registry.open_link(&entry, certificate)?;
        if is_added {
            (self.updates).send_update(Update::ServerAdded(node_index, entry));
        }
        Ok(node_index)
    }

    /// Returns `Ok` when a link that was open has ended.
    async fn run_outbound_link(
        &self,
        node_index: usize,
        lane: Lane,
        address: SocketAddr,
    ) -> io::Result<()> {
        let dialed_at = tokio::time::Instant::now();
        let (mut stream, key) =
            timeout(DIAL_TIMEOUT, self.tls.connect(&self.network, address)).await??;
        if self.lock_registry().table().is_core(node_index) && !has_core_key(stream.get_ref().1) {
            let cause = "it has an edge's key, but its group is in core_groups";
            return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
        }
        let idle_timeout = LINK_TIMEOUT.max(2 * dialed_at.elapsed());
        let hello = encode_message(&(self.lock_registry().table().own_entry(), lane, idle_timeout));
        write_frame(&mut stream, &hello).await?;
        let (sender, connection) = create_connection(lane);
        self.updates
            .send_update(Update::ServerOpened(node_index, lane, sender));
        if lane == Lane::Control {
            tracing::info!("connected to splitter {address}");
        }
        self.run_link(node_index, key, connection, stream, idle_timeout)
            .await;
        Ok(())
    }

    async fn run_link(
        &self,
        node_index: usize,
        key: PublicKey,
        connection: Connection,
        stream: impl AsyncRead + AsyncWrite,
        idle_timeout: Duration,
    ) {
        let handle_message = |message: InboundMessage| {
            if !message.bytes.is_empty() {
                self.updates
                    .send_update(Update::ServerMessage(node_index, key, message));
            }
        };
        tokio::select! {
            biased;
            () = exchange_until_idle(connection, stream, idle_timeout, handle_message) => {}
            () = self.tls.trust().wait_for_revocation(key) => {}
        }
    }
}

fn create_connection(lane: Lane) -> (MessageSender, Connection) {
    let (sender, connection) = Connection::new(MAX_QUEUE_SIZE);
    let write_interval = CONTROL_WRITE_INTERVAL * u32::from(lane == Lane::Control);
    (sender, connection.with_write_interval(write_interval))
}

/// Runs `connection` until it ends or has received nothing for `idle_timeout`.
async fn exchange_until_idle(
    connection: Connection,
    stream: impl AsyncRead + AsyncWrite,
    idle_timeout: Duration,
    mut handle_message: impl FnMut(InboundMessage),
) {
    let activity = Notify::new();
    let handle_message = |message| {
        activity.notify_one();
        handle_message(message);
    };
    tokio::select! {
        biased;
        () = connection.exchange_messages(stream, MAX_SERVER_MESSAGE_SIZE, handle_message) => {}
        () = async { while timeout(idle_timeout, activity.notified()).await.is_ok() {} } => {}
    }
}
