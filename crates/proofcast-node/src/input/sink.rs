//! The source thread's end of an input.

use std::fmt::Display;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofcast_media::DatagramFramer;
use tokio::sync::mpsc;

use super::InputError;

/// The longest that a socket source blocks before it checks whether the sink has closed.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The delay between connection attempts. It is constant, since viewers lose every second of it.
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// The least time between two warnings, so that a remote sender cannot flood the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Passes packets to an [`super::Input`] and logs the source's recoverable faults.
pub(super) struct PacketSink {
    redacted_url: String,
    sender: mpsc::Sender<Result<Bytes, InputError>>,
    sent_byte_count: u64,
    last_warning_time: Option<Instant>,
}

impl PacketSink {
    pub(super) fn new(
        redacted_url: String,
        sender: mpsc::Sender<Result<Bytes, InputError>>,
    ) -> Self {
        Self {
            redacted_url,
            sender,
            sent_byte_count: 0,
            last_warning_time: None,
        }
    }

    /// Blocks while the queue is full. A source learns of closure from [`Self::is_closed`].
    pub(super) fn send_packets(&mut self, packets: Bytes) {
        if !packets.is_empty() {
            self.sent_byte_count += packets.len() as u64;
            let _ = self.sender.blocking_send(Ok(packets));
        }
    }

    /// Foreign data is only logged, because a stray sender must not be able to end a broadcast.
    pub(super) fn send_datagram(&mut self, datagram: &[u8], framer: &mut DatagramFramer) {
        match framer.push(datagram) {
            Ok(packets) => {
                self.log_discarded_bytes(framer.take_discarded_byte_count());
                self.send_packets(packets);
            }
            Err(error) => self.log_warning(error),
        }
    }

    pub(super) fn send_error(self, error: InputError) {
        let _ = self.sender.blocking_send(Err(error));
    }

    pub(super) fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub(super) fn has_sent_packets(&self) -> bool {
        self.sent_byte_count > 0
    }

    pub(super) fn sent_byte_count(&self) -> u64 {
        self.sent_byte_count
    }

    pub(super) fn log_connection(&self) {
        tracing::info!(input = %self.redacted_url, "input connected");
    }

    pub(super) fn log_warning(&mut self, message: impl Display) {
        if self
            .last_warning_time
            .is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            self.last_warning_time = Some(Instant::now());
            tracing::warn!(input = %self.redacted_url, "{message}");
        }
    }

    /// Bytes before the first packet are not damage: a feed can be joined in mid-packet.
    pub(super) fn log_discarded_bytes(&mut self, byte_count: usize) {
        if byte_count > 0 && self.has_sent_packets() {
            self.log_warning(format_args!(
                "the feed is damaged: discarded {byte_count} bytes to resynchronize"
            ));
        }
    }

    /// Logs why a connection ended, then sleeps until the next attempt or until the sink closes.
    pub(super) fn wait_before_reconnect(&mut self, cause: impl Display) {
        if self.is_closed() {
            return;
        }
        self.log_warning(format_args!("{cause}; reconnecting"));
        let deadline = Instant::now() + RECONNECT_DELAY;
        while Instant::now() < deadline && !self.is_closed() {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
