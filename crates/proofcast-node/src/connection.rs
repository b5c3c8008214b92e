//! Carries whole messages over a byte stream, with bounded memory in both directions.
//!
//! A frame is a big-endian `u32` length and that many bytes.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// The send bound of a control connection: two of the largest rosters, or 0.7 s of tunneled media.
pub(crate) const MAX_CONTROL_QUEUE_SIZE: usize = 256 * 1024;

/// How long a closed connection may take to deliver its last messages, such as a refusal.
pub(crate) const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds what one connection can put ahead of the others in the state machine's queue.
const MAX_UNHANDLED_MESSAGE_COUNT: usize = 16;

/// A connection for large messages may have more of the small ones unhandled. Otherwise a busy state machine
/// would take only 16 a turn from another node, whose heartbeats would fall behind its bans.
const MAX_SMALL_MESSAGE_COST: usize = 8 * 1024;

/// Messages are coalesced up to the size of one TLS record.
const WRITE_SIZE: usize = 16 * 1024;

/// Queues messages for a [`Connection`]. Dropping it sends what is queued and closes the connection.
pub(crate) struct MessageSender {
    messages: mpsc::UnboundedSender<Bytes>,
    queued_size: Arc<AtomicUsize>,
    max_queued_size: usize,
    _close_signal: oneshot::Receiver<()>,
}

/// The half of a connection that does the I/O, in a task of its own.
pub(crate) struct Connection {
    messages: mpsc::UnboundedReceiver<Bytes>,
    queued_size: Arc<AtomicUsize>,
    close_signal: oneshot::Sender<()>,
    /// The least time after a write that was smaller than [`WRITE_SIZE`].
    write_interval: Duration,
}

/// A received message. It counts against its connection's inbound bound until it is dropped.
pub(crate) struct InboundMessage {
    pub bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl MessageSender {
    #[cfg(feature = "splitter")]
    pub fn extend_capacity(&mut self, size: usize) {
        self.max_queued_size += size;
    }

    /// Returns false if the remote end has stopped reading. The caller then drops the sender.
    #[must_use]
    pub fn try_send(&self, message: Bytes) -> bool {
        let queued_size =
            self.queued_size.fetch_add(message.len(), Ordering::Relaxed) + message.len();
        let has_room = queued_size <= self.max_queued_size;
        if has_room {
            // A connection that has ended reports that itself, after its last inbound message.
            let _ = self.messages.send(message);
        }
        has_room
    }
}

impl Connection {
    pub fn new(max_queued_size: usize) -> (MessageSender, Self) {
        let (message_sender, messages) = mpsc::unbounded_channel();
        let (close_signal, _close_signal) = oneshot::channel();
        let queued_size = Arc::new(AtomicUsize::new(0));
        let sender = MessageSender {
            messages: message_sender,
            queued_size: queued_size.clone(),
            max_queued_size,
            _close_signal,
        };
        (
            sender,
            Self {
                messages,
                queued_size,
                close_signal,
                write_interval: Duration::ZERO,
            },
        )
    }

    /// Makes the messages that follow a small write within `write_interval` share their packets.
    #[cfg(any(test, feature = "splitter"))]
    pub fn with_write_interval(self, write_interval: Duration) -> Self {
        Self {
            write_interval,
            ..self
        }
    }

    /// Completes when the [`MessageSender`] is dropped.
    pub async fn wait_closed(&mut self) {
        self.close_signal.closed().await;
    }

    /// Runs until either end closes the connection or `stream` fails.
    pub async fn exchange_messages(
        mut self,
        stream: impl AsyncRead + AsyncWrite,
        max_inbound_size: usize,
        handle_message: impl FnMut(InboundMessage),
    ) {
        let (reader, writer) = tokio::io::split(stream);
        let write = async {
            let _ = write_messages(
                writer,
                self.messages,
                &self.queued_size,
                self.write_interval,
            )
            .await;
            // Closing a socket with unread data resets it, which can discard the last messages.
            std::future::pending().await
        };
        let linger = async {
            self.close_signal.closed().await;
            tokio::time::sleep(LINGER_TIMEOUT).await;
        };
        tokio::select! {
            _ = read_messages(reader, max_inbound_size, handle_message) => {}
            () = write => {}
            () = linger => {}
        }
    }
}

/// Reads one frame of at most `max_size` bytes. It is not cancel-safe.
pub async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    max_size: usize,
) -> io::Result<Vec<u8>> {
    let size = reader.read_u32().await? as usize;
    if size > max_size {
        let cause = format!("a frame has {size} bytes, expected at most {max_size}");
        return Err(io::Error::new(ErrorKind::InvalidData, cause));
    }
    let mut message = vec![0; size];
    reader.read_exact(&mut message).await?;
    Ok(message)
}

/// Writes `message` after its length as a big-endian `u32`, and flushes `writer`.
pub async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), message: &[u8]) -> io::Result<()> {
    let mut frame = Vec::new();
    append_frame(&mut frame, message);
    writer.write_all(&frame).await?;
    writer.flush().await
}

fn append_frame(frames: &mut Vec<u8>, message: &[u8]) {
    frames.extend_from_slice(&(message.len() as u32).to_be_bytes());
    frames.extend_from_slice(message);
}

async fn read_messages(
    mut reader: impl AsyncRead + Unpin,
    max_size: usize,
    mut handle_message: impl FnMut(InboundMessage),
) -> io::Result<()> {
    let budget = Arc::new(Semaphore::new(max_size));
    loop {
        let bytes = read_frame(&mut reader, max_size).await?;
        let cost = bytes
            .len()
            .max(MAX_SMALL_MESSAGE_COST.min(max_size / MAX_UNHANDLED_MESSAGE_COUNT));
        let permit = budget.clone().acquire_many_owned(cost as u32).await;
        handle_message(InboundMessage {
            bytes,
            _permit: permit.expect("the semaphore is never closed"),
        });
    }
}

async fn write_messages(
    mut writer: impl AsyncWrite + Unpin,
    mut messages: mpsc::UnboundedReceiver<Bytes>,
    queued_size: &AtomicUsize,
    write_interval: Duration,
) -> io::Result<()> {
    let mut next_write_at = None;
    while let Some(first) = messages.recv().await {
        if let Some(time) = next_write_at.filter(|time| *time > Instant::now()) {
            // Boxed, so that the tasks of viewers' connections keep no room for it.
            Box::pin(sleep_until(time)).await;
        }
        // Allocated for each write, so that an idle connection holds no buffer.
        let mut frames = Vec::new();
        for message in std::iter::once(first).chain(std::iter::from_fn(|| messages.try_recv().ok()))
        {
            queued_size.fetch_sub(message.len(), Ordering::Relaxed);
            append_frame(&mut frames, &message);
            if frames.len() >= WRITE_SIZE {
                break;
            }
        }
        next_write_at = (frames.len() < WRITE_SIZE).then(|| Instant::now() + write_interval);
        writer.write_all(&frames).await?;
        writer.flush().await?;
    }
    writer.shutdown().await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn dropping_the_sender_delivers_queued_messages_then_closes() {
        let (local, mut remote) = tokio::io::duplex(4);
        let (sender, connection) = Connection::new(100);
        assert!(sender.try_send("first".into()) && sender.try_send("last".into()));
        drop(sender);
        tokio::spawn(connection.exchange_messages(local, 100, drop));
        assert_eq!(read_frame(&mut remote, 100).await.unwrap(), b"first");
        assert_eq!(read_frame(&mut remote, 100).await.unwrap(), b"last");
        assert_eq!(
            read_frame(&mut remote, 100).await.unwrap_err().kind(),
            ErrorKind::UnexpectedEof
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_messages_that_follow_a_small_write_wait_for_the_interval() {
        let (local, mut remote) = tokio::io::duplex(4 * WRITE_SIZE);
        let (sender, connection) = Connection::new(4 * WRITE_SIZE);
        let interval = Duration::from_millis(5);
        let connection = connection.with_write_interval(interval);
        tokio::spawn(connection.exchange_messages(local, 100, drop));
        for (size, interval_count) in [(1, 0), (1, 1), (WRITE_SIZE, 1), (1, 0)] {
            let sent_at = Instant::now();
            assert!(sender.try_send(vec![0; size].into()));
            read_frame(&mut remote, WRITE_SIZE).await.unwrap();
            assert_eq!(sent_at.elapsed(), interval * interval_count);
        }
    }

    #[tokio::test]
    async fn connection_to_a_remote_end_that_stops_reading_ends() {
        let (local, _remote) = tokio::io::duplex(4);
        let (sender, connection) = Connection::new(100);
        assert_eq!(
            (0..20)
                .take_while(|_| sender.try_send(vec![0; 10].into()))
                .count(),
            10
        );
        drop(sender);
        connection.exchange_messages(local, 100, drop).await;
    }

    #[tokio::test]
    async fn unhandled_messages_stop_the_reader() {
        let frames = [0; 4 * 100];
        let mut messages = Vec::new();
        assert!(
            read_messages(&frames[..], 1_024, |message| messages.push(message))
                .now_or_never()
                .is_none()
        );
        assert_eq!(messages.len(), MAX_UNHANDLED_MESSAGE_COUNT);
    }

    #[tokio::test]
    async fn oversized_frame_is_refused_before_its_body_is_read() {
        let error = read_frame(&mut &[0xff; 4][..], 100).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
    }
}
