//! The queues from the viewers' connections to the coordinator, in the order in which it serves them.
//!
//! The messages of open connections come first, then the joins whose handshake is paid for, and then
//! the requests for a handshake. So a coordinator that falls behind starts no further joins.

use std::time::{Duration, Instant};

use proofcast_splitter::{HandshakeDecision, HandshakeRequest};
use tokio::sync::{mpsc, oneshot};

use super::Update;

/// The other requests wait in their handshake tasks, which the acceptor bounds and evicts by prefix.
const MAX_REQUEST_COUNT: usize = 1_024;

/// A viewer closes a connection whose join has been unanswered for this long.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ViewerQueue {
    /// Bounded by the count of connections and the inbound bound of each.
    messages: mpsc::UnboundedReceiver<Update>,
    /// Bounded by the granted handshakes, since none is granted while a join waits.
    joins: mpsc::UnboundedReceiver<(Update, oneshot::Sender<()>)>,
    requests: mpsc::Receiver<Update>,
}

/// After the driver has stopped, it drops each update, which closes its connection.
#[derive(Clone)]
pub struct ViewerSender {
    messages: mpsc::UnboundedSender<Update>,
    joins: mpsc::UnboundedSender<(Update, oneshot::Sender<()>)>,
    requests: mpsc::Sender<Update>,
}

/// The coordinator's decision on a handshake, and when it was made.
pub type HandshakeReply = (HandshakeDecision, Instant);

impl ViewerQueue {
    pub fn new() -> (ViewerSender, Self) {
        let (message_sender, messages) = mpsc::unbounded_channel();
        let (join_sender, joins) = mpsc::unbounded_channel();
        let (request_sender, requests) = mpsc::channel(MAX_REQUEST_COUNT);
        let sender = ViewerSender {
            messages: message_sender,
            joins: join_sender,
            requests: request_sender,
        };
        let queue = Self {
            messages,
            joins,
            requests,
        };
        (sender, queue)
    }

    pub fn poll_update(&mut self) -> Option<Update> {
        (self.messages.try_recv().ok())
            .or_else(|| std::iter::from_fn(|| self.joins.try_recv().ok()).find_map(claim_join))
            .or_else(|| std::iter::from_fn(|| self.requests.try_recv().ok()).find(is_awaited))
    }

    /// It is cancel-safe.
    pub async fn receive_update(&mut self) -> Option<Update> {
        tokio::select! {
            biased;
            update = self.messages.recv() => update,
            join = self.joins.recv() => join.and_then(claim_join),
            request = self.requests.recv() => request.filter(is_awaited),
        }
    }
}

impl ViewerSender {
    pub fn send_message(&self, update: Update) {
        let _ = self.messages.send(update);
    }

    /// Queues the opening of a connection, and returns whether the coordinator has taken it in time.
    /// Only then may the connection's messages follow.
    pub async fn send_join(&self, update: Update) -> bool {
        let (sender, mut receiver) = oneshot::channel();
        let _ = self.joins.send((update, sender));
        match tokio::time::timeout(JOIN_TIMEOUT, &mut receiver).await {
            Ok(result) => result.is_ok(),
            Err(_) => {
                receiver.close();
                receiver.try_recv().is_ok()
            }
        }
    }

    pub async fn request_handshake(&self, request: HandshakeRequest) -> Option<HandshakeReply> {
        let (reply, receiver) = oneshot::channel();
        let update = Update::HandshakeRequested {
            request,
            queued_at: Instant::now(),
            reply,
        };
        self.requests.send(update).await.ok()?;
        receiver.await.ok()
    }
}

/// Returns `None` for a join that has timed out.
fn claim_join((update, sender): (Update, oneshot::Sender<()>)) -> Option<Update> {
    sender.send(()).ok().map(|()| update)
}

fn is_awaited(update: &Update) -> bool {
    !matches!(update, Update::HandshakeRequested { reply, .. } if reply.is_closed())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proofcast_proto::ConnectionId;

    use super::*;

    const REQUEST: HandshakeRequest = HandshakeRequest {
        address: None,
        session: None,
        queue_delay: Duration::ZERO,
    };

    #[tokio::test]
    async fn messages_precede_joins_which_precede_requests_and_abandoned_ones_are_dropped() {
        let (sender, mut queue) = ViewerQueue::new();
        let create_update = |number| Update::ViewerClosed(ConnectionId(number));
        assert!(sender.request_handshake(REQUEST).now_or_never().is_none());
        assert!(sender.send_join(create_update(0)).now_or_never().is_none());
        let mut request = std::pin::pin!(sender.request_handshake(REQUEST));
        let mut join = std::pin::pin!(sender.send_join(create_update(1)));
        assert!(
            request.as_mut().now_or_never().is_none() && join.as_mut().now_or_never().is_none()
        );
        sender.send_message(create_update(2));
        let numbers = std::iter::from_fn(|| queue.poll_update()).map(|update| match update {
            Update::ViewerClosed(id) => Some(id.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(numbers), [Some(2), Some(1), None]);
        assert!(join.await);
    }
}
