//! One machine's control connections: the TCP handshake, resets and TLS 1.3 over [`crate::link::tcp`].
//!
//! Handshakes and records take their real round trips and sizes, but nothing is encrypted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{PeerId, SessionId, Time};

use crate::link::TCP_HEADER_SIZE;
use crate::link::tcp::{self, Stream, get_max_segment_size};
use crate::plan::Node;

/// The drivers' bound on a viewer connection's send queue.
const MAX_QUEUE_SIZE: usize = 256 * 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the kernel keeps retransmitting for a closed socket.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

const LENGTH_PREFIX_SIZE: usize = 4;
const RECORD_OVERHEAD: usize = 22;
const MAX_RECORD_SIZE: usize = 16 * 1024;

/// The connections of one machine. Segments are handled as a kernel would, even while the process
/// is paused; TLS advances only in [`Self::poll_event`].
pub(super) struct TcpStack {
    node: Node,
    max_segment_size: usize,
    pub is_listening: bool,
    opened_count: u64,
    connections: BTreeMap<ConnectionKey, Connection>,
    timers: BTreeSet<(Time, ConnectionKey)>,
    writable: BTreeSet<ConnectionKey>,
    readable: BTreeSet<ConnectionKey>,
    resets: VecDeque<(Node, ConnectionKey)>,
}

/// Names a connection at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionKey {
    pub client: Node,
    number: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum TcpEvent {
    /// A viewer's ClientHello names this session. Answer it with [`TcpStack::answer_hello`].
    Hello(Option<SessionId>),
    /// The splitter has refused the handshake, with this time to retry after. No more events follow.
    Refused(Duration),
    /// The handshake is complete. At the accepting end, it names the client's key.
    Opened(Option<PeerId>),
    Message(Bytes),
    /// `is_refused` says that the remote kernel had no listener.
    Closed {
        is_refused: bool,
    },
}

#[derive(Debug)]
pub(super) struct Segment {
    key: ConnectionKey,
    /// The sender's NAT has forgotten the connection, so the receiver does not recognize it.
    is_rebound: bool,
    body: Body,
}

#[derive(Debug)]
enum Body {
    Stream(tcp::Segment<Item>),
    Reset,
}

#[derive(Clone, Debug)]
enum Item {
    Syn { max_segment_size: usize },
    SynAck,
    ClientHello(Option<SessionId>),
    Alert(Duration),
    ServerFinished,
    ClientFinished(PeerId),
    Message(Bytes),
    Finish,
}

struct Connection {
    remote: Node,
    /// Set at the connecting end.
    identity: Option<PeerId>,
    stream: Stream<Item>,
    state: State,
    failure: Option<Failure>,
    is_rebound: bool,
    /// What the connecting end names in its ClientHello.
    session: Option<SessionId>,
    /// When the handshake or the linger time ends.
    expires_at: Option<Time>,
    /// This connection's entry in `timers`.
    timer_at: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Opening,
    Refused,
    Open,
    /// The process is done with it, and the kernel sends what remains.
    Lingering,
}

/// Why a connection ended without a FIN. The process still reads what has arrived.
#[derive(Clone, Copy, PartialEq)]
enum Failure {
    /// The send queue overflowed or the handshake timed out.
    Aborted,
    /// The remote kernel sent a reset, so this end sends nothing more.
    Reset,
}

impl TcpStack {
    pub fn new(node: Node, mtu_bytes: usize) -> Self {
        Self {
            node,
            max_segment_size: get_max_segment_size(mtu_bytes),
            is_listening: false,
            opened_count: 0,
            connections: BTreeMap::new(),
            timers: BTreeSet::new(),
            writable: BTreeSet::new(),
            readable: BTreeSet::new(),
            resets: VecDeque::new(),
        }
    }

    pub fn open_connection(&mut self, now: Time, remote: Node, identity: PeerId) -> ConnectionKey {
        self.opened_count += 1;
        let key = ConnectionKey {
            client: self.node,
            number: self.opened_count,
        };
        let max_segment_size = self.max_segment_size;
        let mut connection = Connection::new(now, remote, max_segment_size);
        connection.identity = Some(identity);
        connection.write_item(Item::Syn { max_segment_size });
        self.connections.insert(key, connection);
        self.writable.insert(key);
        key
    }

    /// Queues `message`. A viewer's connection whose queue is full is aborted instead.
    pub fn send_message(&mut self, key: ConnectionKey, message: Bytes) {
        let Some(connection) = self.connections.get_mut(&key) else {
            return;
        };
        if matches!(key.client, Node::Peer(_))
            && connection.stream.get_unsent_size() + message.len() > MAX_QUEUE_SIZE
        {
            connection.abort();
            self.readable.insert(key);
        } else if connection.state == State::Open && connection.failure.is_none() {
            connection.write_item(Item::Message(message));
            self.writable.insert(key);
        }
    }

    /// Sends what is queued, then closes. No more events follow for `key`.
    pub fn close_connection(&mut self, now: Time, key: ConnectionKey) {
        if let Some(connection) = self.connections.get_mut(&key) {
            connection.write_item(Item::Finish);
            (connection.state, connection.expires_at) =
                (State::Lingering, Some(now + LINGER_TIMEOUT));
            self.writable.insert(key);
        }
    }

    /// Resets the open connections, as the kernel does for a process that has ended.
    pub fn reset_connections(&mut self) {
        self.is_listening = false;
        self.readable.clear();
        let open = self
            .connections
            .extract_if(.., |_, connection| connection.state != State::Lingering);
        self.resets
            .extend(open.map(|(key, connection)| (connection.remote, key)));
    }

    pub fn forget_connections(&mut self) {
        self.reset_connections();
        self.connections.clear();
        self.resets.clear();
    }

    /// Models a NAT that lost its mappings: each connection is silent until its next segment draws a reset.
    pub fn rebind_connections(&mut self) {
        self.connections
            .values_mut()
            .for_each(|connection| connection.is_rebound = true);
    }

    /// Call it right after [`Self::open_connection`].
    pub fn claim_session(&mut self, key: ConnectionKey, session: Option<SessionId>) {
        (self.connections.entry(key)).and_modify(|connection| connection.session = session);
    }

    /// Continues the handshake, or refuses it with the time to retry after.
    pub fn answer_hello(&mut self, now: Time, key: ConnectionKey, result: Result<(), Duration>) {
        if let Some(connection) = self.connections.get_mut(&key) {
            connection.write_item(result.map_or_else(Item::Alert, |()| Item::ServerFinished));
            self.writable.insert(key);
        }
        if result.is_err() {
            self.close_connection(now, key);
        }
    }

    pub fn handle_segment(&mut self, now: Time, sender: Node, segment: Segment) {
        let key = segment.key;
        let is_reset = matches!(segment.body, Body::Reset);
        if self.is_listening
            && let Body::Stream(body) = &segment.body
            && let Some(Item::Syn { max_segment_size }) = body.get_first_item()
        {
            self.connections.entry(key).or_insert_with(|| {
                let mut connection = Connection::new(now, sender, *max_segment_size);
                connection.write_item(Item::SynAck);
                connection
            });
        }
        match self
            .connections
            .get_mut(&key)
            .filter(|_| !segment.is_rebound)
        {
            None if is_reset => {}
            None => self.resets.push_back((sender, key)),
            Some(connection) if connection.is_rebound && !is_reset => {}
            Some(connection) => {
                match segment.body {
                    Body::Stream(body) => connection.stream.handle_segment(now, body),
                    Body::Reset => {
                        connection.failure = Some(Failure::Reset);
                        if connection.state == State::Opening {
                            connection.state = State::Refused;
                        }
                    }
                }
                if (is_reset || connection.stream.is_readable())
                    && connection.state != State::Lingering
                {
                    self.readable.insert(key);
                }
                self.writable.insert(key);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while self.poll_timeout().is_some_and(|deadline| deadline <= now)
            && let Some((_, key)) = self.timers.pop_first()
        {
            let Some(connection) = self.connections.get_mut(&key) else {
                continue;
            };
            connection.timer_at = None;
            connection.stream.handle_timeout(now);
            self.writable.insert(key);
            if connection.expires_at.take_if(|at| *at <= now).is_none() {
                continue;
            }
            if connection.state == State::Lingering {
                self.connections.remove(&key);
            } else {
                connection.abort();
                self.readable.insert(key);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at)
    }

    pub fn is_readable(&self) -> bool {
        !self.readable.is_empty()
    }

    pub fn poll_event(&mut self, now: Time) -> Option<(ConnectionKey, TcpEvent)> {
        loop {
            let key = *self.readable.first()?;
            // A read can open the receive window or advance the handshake.
            self.writable.insert(key);
            if let Some(event) = self
                .connections
                .get_mut(&key)
                .and_then(Connection::read_event)
            {
                if matches!(event, TcpEvent::Closed { .. } | TcpEvent::Refused(_)) {
                    self.close_connection(now, key);
                }
                return Some((key, event));
            }
            self.readable.remove(&key);
        }
    }

    /// Returns the next segment and its receiver.
    pub fn poll_segment(&mut self, now: Time) -> Option<(Node, Segment)> {
        if let Some((receiver, key)) = self.resets.pop_front() {
            return Some((
                receiver,
                Segment {
                    key,
                    is_rebound: false,
                    body: Body::Reset,
                },
            ));
        }
        loop {
            let key = *self.writable.first()?;
            if let Some(connection) = self.connections.get_mut(&key) {
                let is_reset = connection.failure == Some(Failure::Reset);
                if !is_reset && let Some(body) = connection.stream.poll_segment(now) {
                    let segment = Segment {
                        key,
                        is_rebound: connection.is_rebound,
                        body: Body::Stream(body),
                    };
                    return Some((connection.remote, segment));
                }
                let stream_timeout = connection.stream.poll_timeout().filter(|_| !is_reset);
                let timer_at = stream_timeout
                    .into_iter()
                    .chain(connection.expires_at)
                    .min();
                if timer_at != connection.timer_at {
                    if let Some(previous) = std::mem::replace(&mut connection.timer_at, timer_at) {
                        self.timers.remove(&(previous, key));
                    }
                    self.timers.extend(timer_at.map(|at| (at, key)));
                }
            }
            self.writable.remove(&key);
        }
    }
}

impl Connection {
    fn new(now: Time, remote: Node, max_segment_size: usize) -> Self {
        Self {
            remote,
            identity: None,
            stream: Stream::new(max_segment_size),
            state: State::Opening,
            failure: None,
            is_rebound: false,
            session: None,
            expires_at: Some(now + HANDSHAKE_TIMEOUT),
            timer_at: None,
        }
    }

    fn write_item(&mut self, item: Item) {
        let size = item.get_size();
        self.stream.write_item(item, size);
    }

    fn abort(&mut self) {
        self.stream.discard_unsent_items();
        self.failure.get_or_insert(Failure::Aborted);
    }

    /// Advances the handshake, up to the next event for the process.
    fn read_event(&mut self) -> Option<TcpEvent> {
        if self.state == State::Lingering {
            return None;
        }
        let client_identity = loop {
            let item = self.stream.read_item();
            match item.or(self.failure.map(|_| Item::Finish))? {
                Item::Syn { .. } => {}
                Item::SynAck => self.write_item(Item::ClientHello(self.session)),
                Item::ClientHello(session) if matches!(self.remote, Node::Peer(_)) => {
                    return Some(TcpEvent::Hello(session));
                }
                Item::ClientHello(_) => self.write_item(Item::ServerFinished),
                Item::Alert(retry_after) => return Some(TcpEvent::Refused(retry_after)),
                Item::ServerFinished => {
                    self.write_item(Item::ClientFinished(self.identity?));
                    break None;
                }
                Item::ClientFinished(peer_id) => break Some(peer_id),
                Item::Message(message) => return Some(TcpEvent::Message(message)),
                Item::Finish => {
                    return Some(TcpEvent::Closed {
                        is_refused: self.state == State::Refused,
                    });
                }
            }
        };
        (self.state, self.expires_at) = (State::Open, None);
        Some(TcpEvent::Opened(client_identity))
    }
}

impl Segment {
    pub fn get_wire_size(&self) -> usize {
        match &self.body {
            Body::Stream(body) => body.get_wire_size(),
            Body::Reset => TCP_HEADER_SIZE,
        }
    }
}

impl Item {
    /// The handshake sizes are estimates for X25519 and raw Ed25519 keys on both sides.
    fn get_size(&self) -> usize {
        match self {
            Self::Syn { .. } | Self::SynAck | Self::Finish => 0,
            Self::ClientHello(_) => 250,
            Self::Alert(_) => 7,
            Self::ServerFinished => 550,
            Self::ClientFinished(_) => 250,
            Self::Message(message) => {
                let size = LENGTH_PREFIX_SIZE + message.len();
                size + size.div_ceil(MAX_RECORD_SIZE) * RECORD_OVERHEAD
            }
        }
    }
}
