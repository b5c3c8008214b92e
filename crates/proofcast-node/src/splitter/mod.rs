//! Runs a splitter on sockets.
//!
//! The coordinator runs in the task that awaits [`SplitterDriver::run`], and each shard with its UDP
//! socket in a task of its own. Viewer connections run on another runtime and the store on a thread
//! of its own, so neither a storm of handshakes nor a slow disk delays the media.

mod acceptor;
mod archive_worker;
mod driver;
mod expiry_warning;
mod feed_warning;
mod feeds;
mod link_registry;
mod pending;
mod refusal_log;
mod server_link;
mod shard_driver;
mod shard_pool;
mod spool_worker;
mod store_worker;
mod viewer_queue;

use std::net::SocketAddr;
use std::time::Instant;

use proofcast_proto::{ConnectionId, PeerId, PublicKey};
use proofcast_splitter::{HandshakeRequest, Lane, NodeEntry};
use tokio::sync::{mpsc, oneshot};

pub use self::driver::{SplitterDriver, SplitterError, SplitterOptions};
pub use self::feeds::MediaSource;
pub use self::server_link::ServerNames;
use self::viewer_queue::HandshakeReply;
use crate::connection::{InboundMessage, MessageSender};

/// What the connection tasks tell the state machine.
enum Update {
    HandshakeRequested {
        request: HandshakeRequest,
        queued_at: Instant,
        reply: oneshot::Sender<HandshakeReply>,
    },
    ViewerOpened {
        id: ConnectionId,
        address: SocketAddr,
        gateway_address: Option<SocketAddr>,
        peer_id: PeerId,
        first_message: Vec<u8>,
        sender: MessageSender,
        queued_at: Instant,
    },
    ViewerMessage(ConnectionId, InboundMessage),
    ViewerClosed(ConnectionId),
    ServerAdded(usize, NodeEntry),
    ServerOpened(usize, Lane, MessageSender),
    ServerMessage(usize, PublicKey, InboundMessage),
    ServerRefused(usize),
    ServerResolved(usize, Vec<SocketAddr>),
}

/// The queue is bounded by the count of connections and the inbound bound of each.
#[derive(Clone)]
struct UpdateSender(mpsc::UnboundedSender<Update>);

impl UpdateSender {
    fn new() -> (Self, mpsc::UnboundedReceiver<Update>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// After the driver has stopped, the update is dropped, which closes its connection.
    fn send_update(&self, update: Update) {
        let _ = self.0.send(update);
    }
}
