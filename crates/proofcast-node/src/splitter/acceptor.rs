//! Accepts and authenticates connections from viewers and from the group's other processes.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use proofcast_proto::wire::{
    Introduction, MAX_VIEWER_MESSAGE_SIZE, Refusal, SplitterMessage, decode_message, encode_message,
};
use proofcast_proto::{ConnectionId, StreamId};
use proofcast_splitter::{HandshakeDecision, HandshakeRequest, PrefixBudget};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};

use super::Update;
use super::pending::PendingHandshakes;
use super::server_link::ServerLinks;
use super::viewer_queue::ViewerSender;
use crate::address_prefix::contains_address;
use crate::clock::Clock;
use crate::connection::{Connection, MAX_CONTROL_QUEUE_SIZE, read_frame};
use crate::network::{Network, StreamListener};
use crate::tls::{ClientClaim, ClientIdentity, TlsServer, get_certificate};

/// For TLS and the first message. It allows two retransmissions on a lossy path.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// One second of the reconnects after a takeover. They hold at most about 200 MiB.
const MAX_PENDING_COUNT: usize = 8_192;

/// Gives an evicted handshake time to release its descriptor.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Anyone can claim to be a splitter, so such handshakes have a limit too. They take 5% of a core.
const SERVER_LINKS_PER_SECOND: f64 = 200.0;

pub struct Acceptor<N> {
    pub clock: Clock,
    pub stream: StreamId,
    /// Links between splitters never wait for the coordinator, or compete with viewers.
    pub server_link_budget: Mutex<PrefixBudget>,
    /// Empty unless the stream is for browsers.
    pub gateway_networks: Vec<IpNet>,
    pub tls: TlsServer,
    pub updates: ViewerSender,
    pub server_links: Arc<ServerLinks<N>>,
    /// Server links run beside the state machine, so that heartbeats do not wait behind handshakes.
    pub server_link_runtime: Handle,
}

impl<N: Network> Acceptor<N> {
    pub async fn accept_connections(self: Arc<Self>, mut listener: N::Listener) {
        let mut tasks = JoinSet::<(IpAddr, ConnectionId)>::new();
        let mut pending = PendingHandshakes::<AbortHandle>::new();
        let mut has_logged_error = false;
        for id in (0..).map(ConnectionId) {
            let result = listener.accept_stream().await;
            for (address, id) in std::iter::from_fn(|| tasks.try_join_next()).flatten() {
                pending.remove(address, id);
            }
            match result {
                Ok((stream, address)) => {
                    let handshake = self.clone().open_connection(stream, address, id);
                    let task = tasks.spawn(async move {
                        // A stranger can cause any number of failures, so they are not logged.
                        let _ = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
                        (address.ip(), id)
                    });
                    pending.insert(address.ip(), id, task);
                    if pending.count() > MAX_PENDING_COUNT {
                        pending.evict_handshake().inspect(AbortHandle::abort);
                    }
                }
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::ConnectionAborted | ErrorKind::ConnectionReset
                    ) => {}
                Err(error) => {
                    if !std::mem::replace(&mut has_logged_error, true) {
                        tracing::warn!(
                            "cannot accept a connection, closing unfinished handshakes: {error}"
                        );
                    }
                    // A share of them, so that the accept rate does not drop to one for each retry.
                    for _ in 0..pending.count().div_ceil(16) {
                        pending.evict_handshake().inspect(AbortHandle::abort);
                    }
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }

    fn is_gateway(&self, address: SocketAddr) -> bool {
        contains_address(&self.gateway_networks, address.ip())
    }

    /// Returns the decision, and how long it has waited for this runtime.
    async fn request_handshake(
        &self,
        address: SocketAddr,
        claim: ClientClaim,
    ) -> (HandshakeDecision, Duration) {
        let refusal = (Err(HANDSHAKE_TIMEOUT), Duration::ZERO);
        let ClientClaim::Viewer(session) = claim else {
            let mut budget =
                (self.server_link_budget.lock()).unwrap_or_else(PoisonError::into_inner);
            let result = budget.take_token(self.clock.now(), address.ip());
            return result.map_or(refusal, |()| (Ok(None), Duration::ZERO));
        };
        let request = HandshakeRequest {
            address: (!self.is_gateway(address)).then_some(address.ip()),
            session,
            queue_delay: Duration::ZERO,
        };
        let reply = self.updates.request_handshake(request).await;
        reply.map_or(refusal, |(decision, decided_at)| {
            (decision, decided_at.elapsed())
        })
    }

    async fn open_connection(
        self: Arc<Self>,
        stream: N::Stream,
        mut address: SocketAddr,
        id: ConnectionId,
    ) -> io::Result<()> {
        let pending = self.tls.read_hello(stream).await?;
        let (decision, runtime_delay) = self.request_handshake(address, pending.claim()).await;
        let expected_peer_id = match decision {
            Ok(peer_id) => peer_id,
            Err(retry_after) => return pending.refuse(retry_after).await,
        };
        let (stream, identity) = self.tls.complete_handshake(pending).await?;
        // Boxed, so that the long-lived task does not reserve room for moved copies of it.
        let mut stream = Box::new(stream);
        let mut first_message = read_frame(&mut stream, MAX_VIEWER_MESSAGE_SIZE).await?;
        let mut gateway_address = None;
        let peer_id = match identity {
            ClientIdentity::Viewer(peer_id) if self.gateway_networks.is_empty() => peer_id,
            ClientIdentity::Viewer(_) => return send_refusal(stream, Refusal::BrowsersOnly).await,
            ClientIdentity::Gateway(challenge) if self.is_gateway(address) => {
                let introduction: Introduction =
                    decode_message(&first_message).map_err(io::Error::other)?;
                let Some(peer_id) = introduction.proof.verify(self.stream, &challenge) else {
                    return send_refusal(stream, Refusal::InvalidCredential).await;
                };
                gateway_address = Some(std::mem::replace(&mut address, introduction.address));
                first_message = read_frame(&mut stream, MAX_VIEWER_MESSAGE_SIZE).await?;
                peer_id
            }
            ClientIdentity::Gateway(_) => {
                return send_refusal(stream, Refusal::UnknownGateway).await;
            }
            ClientIdentity::Splitter(_) => {
                let links = self.server_links.clone();
                let certificate =
                    get_certificate(stream.get_ref().1).ok_or(ErrorKind::InvalidData)?;
                self.server_link_runtime.spawn(links.serve_inbound_link(
                    stream,
                    address,
                    certificate,
                    first_message,
                ));
                return Ok(());
            }
        };
        if expected_peer_id.is_some_and(|expected| expected != peer_id) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let (sender, connection) = Connection::new(MAX_CONTROL_QUEUE_SIZE);
        let updates = self.updates.clone();
        let opened = Update::ViewerOpened {
            id,
            address,
            gateway_address,
            peer_id,
            first_message,
            sender,
            queued_at: Instant::now() - runtime_delay,
        };
        tokio::spawn(async move {
            // Boxed, so that the task keeps no room for it.
            if !Box::pin(updates.send_join(opened)).await {
                return;
            }
            let handle_message = |message| updates.send_message(Update::ViewerMessage(id, message));
            connection
                .exchange_messages(stream, MAX_VIEWER_MESSAGE_SIZE, handle_message)
                .await;
            updates.send_message(Update::ViewerClosed(id));
        });
        Ok(())
    }
}

pub fn create_server_link_budget() -> Mutex<PrefixBudget> {
    Mutex::new(PrefixBudget::new(
        SERVER_LINKS_PER_SECOND,
        SERVER_LINKS_PER_SECOND,
    ))
}

async fn send_refusal(stream: impl AsyncRead + AsyncWrite, refusal: Refusal) -> io::Result<()> {
    let (sender, connection) = Connection::new(MAX_CONTROL_QUEUE_SIZE);
    let _ = sender.try_send(encode_message(&SplitterMessage::Refusal(refusal)));
    drop(sender);
    (connection.exchange_messages(stream, MAX_VIEWER_MESSAGE_SIZE, drop)).await;
    Ok(())
}
