//! One browser's WebSocket, and the UDP socket and TLS connections that stand in for it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use bytes::Bytes;
use futures_util::SinkExt;
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{
    BrowserMessage, GatewayMessage, Introduction, MAX_DATAGRAM_SIZE, MAX_SPLITTER_MESSAGE_SIZE,
    decode_message, encode_message,
};
use proofcast_proto::{ConnectionId, PublicKey, SessionId};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::Gateway;
use super::outbox::Outbox;
use crate::connection::{Connection, InboundMessage, LINGER_TIMEOUT, MessageSender};
use crate::network::{SystemNetwork, canonicalize_address, create_socket};
use crate::tls::{HandshakeRefusal, export_challenge, has_core_key};

/// A splitter answers a member's pings and a waiting viewer's joins several times in this time.
const SPLITTER_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// The send window keeps the socket's buffer short, so a write that takes this long means that the browser has stopped reading.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// What a splitter accepts from a member in requests and other signals. A browser that exceeds it is disconnected.
const MESSAGES_PER_SECOND: f64 = 200.0;
const MESSAGE_BURST: f64 = 1_000.0;

/// The media connections of a viewer without peers, and a join at each splitter of a group.
const MAX_CONNECTION_COUNT: usize = 32;

/// Two joins of the largest size.
const MAX_QUEUED_SIZE: usize = 32 * 1024;

/// Bounds the datagrams that are read before the next write.
const MAX_BATCH_COUNT: usize = 64;

pub struct BrowserRelay {
    gateway: Arc<Gateway>,
    address: SocketAddr,
    socket: UdpSocket,
    /// Whether `socket` has both families, and so takes IPv4 addresses in their mapped form.
    is_dual_stack: bool,
    /// Every address that the link's names have had. A session outlives a change of its splitter's name.
    splitters: HashSet<SocketAddr>,
    /// As the browser was last sent them.
    join_addresses: Vec<SocketAddr>,
    message_budget: TokenBucket,
    connections: HashMap<ConnectionId, SplitterConnection>,
    connection_tasks: JoinSet<()>,
    /// Bounded by each connection's inbound bound.
    updates: mpsc::UnboundedReceiver<(ConnectionId, Update)>,
    update_sender: mpsc::UnboundedSender<(ConnectionId, Update)>,
    splitter_heard_at: Instant,
    outbox: Outbox,
}

struct SplitterConnection {
    sender: MessageSender,
    next_author: FrameAuthor,
}

/// A splitter attributes the first frame of a connection to the gateway, and the others to the browser.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FrameAuthor {
    Gateway,
    Browser,
}

enum Update {
    /// With the challenge, the key, and whether that is an edge's.
    Opened([u8; 32], PublicKey, bool),
    Message(InboundMessage),
    Closed,
    Refused(HandshakeRefusal),
}

impl BrowserRelay {
    pub(super) fn new(gateway: Arc<Gateway>, address: SocketAddr) -> io::Result<Self> {
        let join_addresses = (gateway.splitter_names).list_join_addresses(gateway.clock.now());
        if join_addresses.is_empty() {
            gateway.splitter_names.request_lookups();
            return Err(io::Error::other("no splitter name in the link resolves"));
        }
        let splitters = gateway.splitter_names.list_addresses().collect();
        let (socket, any_address) =
            create_socket((Ipv6Addr::UNSPECIFIED, 0).into(), socket2::Type::DGRAM)?;
        socket.bind(&any_address.into())?;
        let socket = UdpSocket::from_std(socket.into())?;
        if !gateway.browsers.try_insert(address.ip()) {
            return Err(io::Error::other("the gateway is at capacity"));
        }
        let (update_sender, updates) = mpsc::unbounded_channel();
        let mut outbox = Outbox::new(gateway.stream);
        let splitters_message = GatewayMessage::Splitters(join_addresses.clone());
        outbox.push_message(gateway.clock.now(), splitters_message);
        Ok(Self {
            gateway,
            address,
            socket,
            is_dual_stack: any_address.is_ipv6(),
            outbox,
            join_addresses,
            splitters,
            message_budget: TokenBucket::new(MESSAGES_PER_SECOND, MESSAGE_BURST),
            connections: HashMap::new(),
            connection_tasks: JoinSet::new(),
            updates,
            update_sender,
            splitter_heard_at: Instant::now(),
        })
    }

    pub async fn run(mut self, mut browser: WebSocket) {
        while self.exchange_messages(&mut browser).await.is_some() {}
        // The connections deliver what is queued, such as the viewer's leave.
        self.connections.clear();
        let flush = async { while self.connection_tasks.join_next().await.is_some() {} };
        let _ = timeout(LINGER_TIMEOUT, flush).await;
    }

    /// Sends the outbox and handles the next input. Returns `None` when the relay is to end.
    async fn exchange_messages(&mut self, browser: &mut WebSocket) -> Option<()> {
        let send = async {
            while let Some((batch, ping)) = self.outbox.poll_transmit(self.gateway.clock.now()) {
                browser.feed(Message::Binary(batch)).await?;
                if let Some(payload) = ping {
                    browser.feed(Message::Ping(payload)).await?;
                }
            }
            browser.flush().await
        };
        timeout(SEND_TIMEOUT, send).await.ok()?.ok()?;
        tokio::select! {
            message = browser.recv() => self.handle_batch(message?.ok()?).await?,
            result = self.socket.readable() => {
                result.ok()?;
                self.receive_datagrams();
            }
            Some((id, update)) = self.updates.recv() => {
                self.handle_update(id, update);
                while let Ok((id, update)) = self.updates.try_recv() {
                    self.handle_update(id, update);
                }
            }
            () = sleep_until(self.splitter_heard_at + SPLITTER_SILENCE_TIMEOUT) => return None,
        }
        Some(())
    }

    async fn handle_batch(&mut self, batch: Message) -> Option<()> {
        let now = self.gateway.clock.now();
        let messages: Vec<BrowserMessage> = match batch {
            Message::Pong(payload) if self.outbox.handle_pong(now, &payload) => return Some(()),
            Message::Binary(bytes) => decode_message(&bytes).ok()?,
            Message::Ping(_) | Message::Pong(_) => Vec::new(),
            Message::Text(_) | Message::Close(_) => return None,
        };
        let cost = messages.len().max(1) as f64;
        (self.message_budget.try_take(now, cost)).then_some(())?;
        for message in messages {
            match message {
                BrowserMessage::Datagram(address, bytes) => {
                    if bytes.len() <= MAX_DATAGRAM_SIZE && self.is_splitter(address) {
                        self.send_datagram(address, &bytes).await;
                    }
                }
                BrowserMessage::Connect(id, address) => {
                    self.open_connection(id, address, None);
                    self.update_join_addresses();
                }
                BrowserMessage::ConnectAsMember(id, address, session) => {
                    self.open_connection(id, address, Some(session));
                    self.update_join_addresses();
                }
                BrowserMessage::Identify(id, proof) => {
                    let address = self.address;
                    let introduction = encode_message(&Introduction { address, proof });
                    self.send_control(id, FrameAuthor::Gateway, introduction)
                }
                BrowserMessage::Control(id, message) => {
                    self.send_control(id, FrameAuthor::Browser, message)
                }
                BrowserMessage::Disconnect(id) => drop(self.connections.remove(&id)),
                BrowserMessage::Probe => self.push_message(GatewayMessage::ProbeReply),
            }
        }
        Some(())
    }

    /// An unknown `address` may be that of a replaced host, which the splitters have resolved first.
    fn is_splitter(&mut self, address: SocketAddr) -> bool {
        if !self.splitters.contains(&address) {
            self.gateway.splitter_names.request_lookups();
            (self.splitters).extend(self.gateway.splitter_names.list_addresses());
        }
        self.splitters.contains(&address)
    }

    /// Does for a searching tab what the name lookups of a native viewer do.
    fn update_join_addresses(&mut self) {
        let names = &self.gateway.splitter_names;
        names.request_lookups();
        let addresses = names.list_join_addresses(self.gateway.clock.now());
        if addresses != self.join_addresses {
            self.join_addresses.clone_from(&addresses);
            self.push_message(GatewayMessage::Splitters(addresses));
        }
    }

    async fn send_datagram(&self, mut address: SocketAddr, bytes: &[u8]) {
        if let (IpAddr::V4(ip), true) = (address.ip(), self.is_dual_stack) {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        // An error is a lost datagram.
        let _ = self.socket.send_to(bytes, address).await;
    }

    fn receive_datagrams(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        for _ in 0..MAX_BATCH_COUNT {
            let Ok((size, source)) = self.socket.try_recv_from(&mut buffer) else {
                return;
            };
            let source = canonicalize_address(source);
            if self.is_splitter(source) {
                self.splitter_heard_at = Instant::now();
                self.push_message(GatewayMessage::Datagram(
                    source,
                    Bytes::copy_from_slice(&buffer[..size]),
                ));
            }
        }
    }

    /// Closes the connection if the splitter would attribute `message` to another than its `author`.
    fn send_control(&mut self, id: ConnectionId, author: FrameAuthor, message: Bytes) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let expected_author = std::mem::replace(&mut connection.next_author, FrameAuthor::Browser);
        if author != expected_author || !connection.sender.try_send(message) {
            self.handle_update(id, Update::Closed);
        }
    }

    fn open_connection(
        &mut self,
        id: ConnectionId,
        address: SocketAddr,
        session: Option<SessionId>,
    ) {
        while self.connection_tasks.try_join_next().is_some() {}
        if self.connection_tasks.len() >= MAX_CONNECTION_COUNT
            || !self.is_splitter(address)
            || !(self.gateway.browsers).try_handshake(self.gateway.clock.now(), self.address.ip())
        {
            return self.push_message(GatewayMessage::Closed(id));
        }
        let (sender, mut connection) = Connection::new(MAX_QUEUED_SIZE);
        let next_author = FrameAuthor::Gateway;
        self.connections.insert(
            id,
            SplitterConnection {
                sender,
                next_author,
            },
        );
        let (gateway, updates) = (self.gateway.clone(), self.update_sender.clone());
        (gateway.splitter_names).record_attempt(gateway.clock.now(), address);
        self.connection_tasks.spawn(async move {
            let send_update = |update| drop(updates.send((id, update)));
            let tls = gateway.tls.clone().with_session(session);
            let result = tokio::select! {
                result = tls.connect(&SystemNetwork, address) => result,
                () = connection.wait_closed() => return,
            };
            if let Some(refusal) = result.as_ref().err().and_then(HandshakeRefusal::from_error) {
                return send_update(Update::Refused(refusal));
            }
            if let Ok((stream, key)) = result {
                gateway.splitter_names.record_success(address);
                let state = stream.get_ref().1;
                send_update(Update::Opened(
                    export_challenge(state),
                    key,
                    !has_core_key(state),
                ));
                let handle_message = |message| send_update(Update::Message(message));
                (connection.exchange_messages(stream, MAX_SPLITTER_MESSAGE_SIZE, handle_message))
                    .await;
            }
            send_update(Update::Closed);
        });
    }

    fn handle_update(&mut self, id: ConnectionId, update: Update) {
        if !self.connections.contains_key(&id) {
            return;
        }
        let message = match update {
            Update::Opened(challenge, splitter_key, is_edge) => GatewayMessage::Challenge {
                id,
                challenge,
                splitter_key,
                is_edge,
            },
            Update::Message(message) => {
                self.splitter_heard_at = Instant::now();
                GatewayMessage::Control(id, message.bytes.into())
            }
            Update::Closed => {
                self.connections.remove(&id);
                GatewayMessage::Closed(id)
            }
            Update::Refused(HandshakeRefusal { retry_after }) => {
                self.connections.remove(&id);
                let retry_after_ms = retry_after.as_millis() as u32;
                GatewayMessage::Refused { id, retry_after_ms }
            }
        };
        self.push_message(message);
    }

    fn push_message(&mut self, message: GatewayMessage) {
        self.outbox.push_message(self.gateway.clock.now(), message);
    }
}

impl Drop for BrowserRelay {
    fn drop(&mut self) {
        self.gateway.browsers.remove_browser(self.address.ip());
    }
}

#[cfg(test)]
mod tests;
