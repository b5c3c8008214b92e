//! The links between the processes of a group, and to those of the other groups.
//!
//! Each process dials every other and sends only on the links that it dialed. The first frame is
//! the dialer's big-endian `u16` index and its group's name. The acceptor answers with empty
//! frames, so each end detects a dead link long before TCP would.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::PublicKey;
use proofcast_splitter::MAX_SERVER_MESSAGE_SIZE;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Update, UpdateSender};
use crate::connection::{Connection, InboundMessage, write_frame};
use crate::network::Network;
use crate::network::names::{LookupIntervals, NameWatcher};
use crate::tls::TlsClient;

const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);

/// Bounds a dial, and the silence on a link. It outlasts two TCP retransmissions.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);

/// `max` is below the time that a starting process waits for the others' heartbeats.
const LOOKUP_INTERVALS: LookupIntervals = LookupIntervals {
    min: REDIAL_INTERVAL,
    max: Some(Duration::from_secs(1)),
};

/// Another group usually gets the bans from the store too, and there can be many such links.
const OTHER_GROUP_REDIAL_INTERVAL: Duration = Duration::from_millis(500);

/// Bounds the links and queues for groups that were added after this process started.
const MAX_UNLISTED_COUNT: usize = 256;

/// Holds the snapshot of 200,000 members.
const MAX_QUEUE_SIZE: usize = 64 * 1024 * 1024;

/// The `HOST:PORT` entries of one process of the group.
pub struct ServerNames {
    /// Where viewers reach it.
    pub public: String,
    /// Where the other processes dial it, if not at `public`.
    pub private: Option<String>,
}

/// A process of another group.
pub struct OtherGroupServer {
    pub group_name: String,
    /// In that group.
    pub server_index: usize,
    /// Where to dial it, in order of preference.
    pub host_ports: Vec<String>,
}

pub struct ServerLinks<N> {
    pub network: N,
    pub tls: TlsClient,
    pub updates: UpdateSender,
    pub group_name: String,
    pub own_index: usize,
    /// By server index, the name at which to dial the process.
    pub names: Vec<NameWatcher>,
    /// Their server indices follow those of `names`.
    pub other_group_servers: Vec<OtherGroupServer>,
    /// The hellos of the other groups' processes that the config lacks. Their server indices come last.
    pub unlisted_hellos: std::sync::Mutex<Vec<Vec<u8>>>,
}

/// Adds the tasks that report each change of a public name's addresses to `tasks`, and returns the
/// value of [`ServerLinks::names`].
pub(super) fn watch_names(
    network: &impl Network,
    server_names: &[ServerNames],
    initial_addresses: &[Vec<SocketAddr>],
    updates: &UpdateSender,
    tasks: &mut JoinSet<()>,
) -> Vec<NameWatcher> {
    let mut link_names = Vec::new();
    for (server_index, names) in server_names.iter().enumerate() {
        let mut watch_name = |host_port: &str, addresses| {
            let watcher = NameWatcher::spawn(
                network.clone(),
                host_port,
                addresses,
                LOOKUP_INTERVALS,
                tasks,
            );
            watcher.request_lookup();
            watcher
        };
        let mut public_name = watch_name(&names.public, initial_addresses[server_index].clone());
        link_names.push(match &names.private {
            Some(host_port) => watch_name(host_port, Vec::new()),
            None => public_name.clone(),
        });
        let updates = updates.clone();
        tasks.spawn(async move {
            loop {
                let addresses = public_name.wait_for_change().await;
                updates.send_update(Update::ServerResolved(server_index, addresses));
            }
        });
    }
    link_names
}

impl<N: Network> ServerLinks<N> {
    /// Keeps a link open to the process `server_index`.
    pub async fn maintain_outbound_link(self: Arc<Self>, server_index: usize) {
        let mut name = self.names[server_index].clone();
        let mut logged_error_kind = None;
        loop {
            let addresses = name.read_addresses();
            let mut errors = Vec::new();
            for address in &addresses {
                let mut changes = name.clone();
                let wait_for_removal =
                    async { while changes.wait_for_change().await.contains(address) {} };
                tokio::select! {
                    result = self.run_outbound_link(server_index, *address) => errors.extend(result.err()),
                    // Viewers follow the name, so a process that has lost it is no standby.
                    () = wait_for_removal => {}
                }
            }
            let error = errors.first().filter(|_| errors.len() == addresses.len());
            if let Some(error) = error {
                if errors
                    .iter()
                    .all(|error| error.kind() == ErrorKind::ConnectionRefused)
                {
                    self.updates
                        .send_update(Update::ServerRefused(server_index));
                }
                if logged_error_kind != Some(error.kind()) {
                    let host_port = name.host_port();
                    tracing::warn!("cannot connect to splitter {host_port}, retrying: {error}");
                }
            }
            logged_error_kind = error.map(io::Error::kind);
            let _ = timeout(REDIAL_INTERVAL, name.wait_for_change()).await;
        }
    }

    /// Keeps a link open to the process at `index` of `other_group_servers`.
    pub async fn maintain_other_group_link(self: Arc<Self>, index: usize) {
        let (server, mut tasks) = (&self.other_group_servers[index], JoinSet::new());
        let mut names = Vec::from_iter(server.host_ports.iter().map(|host_port| {
            let intervals = LookupIntervals {
                min: LINK_TIMEOUT,
                max: None,
            };
            NameWatcher::spawn(
                self.network.clone(),
                host_port,
                Vec::new(),
                intervals,
                &mut tasks,
            )
        }));
        loop {
            for name in &mut names {
                name.request_lookup();
                if name.read_addresses().is_empty() {
                    let _ = timeout(REDIAL_INTERVAL, name.wait_for_change()).await;
                }
                for address in name.read_addresses() {
                    // That group's own processes report a host that is down.
                    if let Err(error) = self
                        .run_outbound_link(self.names.len() + index, address)
                        .await
                    {
                        tracing::debug!(
                            "cannot connect to splitter {address} of another group: {error}"
                        );
                    }
                }
            }
            sleep(OTHER_GROUP_REDIAL_INTERVAL).await;
        }
    }

    pub async fn serve_inbound_link(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite,
        address: SocketAddr,
        key: PublicKey,
        hello: Vec<u8>,
    ) {
        let Some(server_index) = (0..self.names.len())
            .find(|index| {
                *index != self.own_index && encode_hello(*index, &self.group_name) == hello
            })
            .or_else(|| {
                let is_sender = |server: &OtherGroupServer| {
                    encode_hello(server.server_index, &server.group_name) == hello
                };
                Some(self.names.len() + self.other_group_servers.iter().position(is_sender)?)
            })
            .or_else(|| self.assign_unlisted_index(&hello))
        else {
            tracing::warn!(
                "the splitter on {} is not another member of group {:?}; its `groups` differ from this process's",
                address.ip(),
                self.group_name
            );
            // Slows its redials, and with them this warning.
            return sleep(LINK_TIMEOUT).await;
        };
        // The process may have started on a replacement host.
        if let Some(name) = self.names.get(server_index) {
            name.request_lookup();
        }
        let (sender, connection) = Connection::new(MAX_QUEUE_SIZE);
        let send_keepalives = async {
            // This process cannot dial an unlisted one, so the driver sends on this link.
            if server_index >= self.names.len() + self.other_group_servers.len() {
                self.updates
                    .send_update(Update::ServerOpened(server_index, sender));
                return std::future::pending().await;
            }
            while sender.try_send(bytes::Bytes::new()) {
                sleep(KEEPALIVE_INTERVAL).await;
            }
        };
        let handle_message = |message| {
            self.updates
                .send_update(Update::ServerMessage(server_index, key, message))
        };
        tokio::select! {
            biased;
            () = send_keepalives => {}
            () = exchange_until_idle(connection, stream, handle_message) => {}
            () = self.tls.trust().wait_for_revocation(key) => {}
        }
    }

    /// Returns the server index for `hello`, unless it names this group.
    fn assign_unlisted_index(&self, hello: &[u8]) -> Option<usize> {
        hello
            .get(2..)
            .filter(|name| *name != self.group_name.as_bytes())?;
        let mut hellos = self.unlisted_hellos.lock().ok()?;
        if hellos.len() < MAX_UNLISTED_COUNT && !hellos.iter().any(|known| known == hello) {
            hellos.push(hello.to_vec());
        }
        let index = hellos.iter().position(|known| known == hello)?;
        Some(self.names.len() + self.other_group_servers.len() + index)
    }

    /// Returns `Ok` when a link that was open has ended.
    async fn run_outbound_link(&self, server_index: usize, address: SocketAddr) -> io::Result<()> {
        let (mut stream, key) =
            timeout(LINK_TIMEOUT, self.tls.connect(&self.network, address)).await??;
        write_frame(&mut stream, &encode_hello(self.own_index, &self.group_name)).await?;
        let (sender, connection) = Connection::new(MAX_QUEUE_SIZE);
        self.updates
            .send_update(Update::ServerOpened(server_index, sender));
        tracing::info!("connected to splitter {address}");
        // Only a process whose config lacks this one answers with more than keepalives.
        let handle_message = |message: InboundMessage| {
            if server_index >= self.names.len() && !message.bytes.is_empty() {
                self.updates
                    .send_update(Update::ServerMessage(server_index, key, message));
            }
        };
        tokio::select! {
            () = exchange_until_idle(connection, stream, handle_message) => {}
            () = self.tls.trust().wait_for_revocation(key) => {}
        }
        Ok(())
    }
}

fn encode_hello(server_index: usize, group_name: &str) -> Vec<u8> {
    [&(server_index as u16).to_be_bytes(), group_name.as_bytes()].concat()
}

/// Runs `connection` until it ends or has received nothing for [`LINK_TIMEOUT`].
async fn exchange_until_idle(
    connection: Connection,
    stream: impl AsyncRead + AsyncWrite,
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
        () = async { while timeout(LINK_TIMEOUT, activity.notified()).await.is_ok() {} } => {}
    }
}
