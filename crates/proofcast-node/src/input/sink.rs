//! The source thread's end of an input.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::panic::Location;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofcast_media::{DatagramFramer, FormatError};
use tokio::sync::mpsc;

use super::InputError;

/// The longest that a socket source blocks before it checks whether the sink has closed.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The delay between connection attempts. It is constant, since viewers lose every second of it.
pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// The least time between two warnings of one kind, so that a remote sender cannot flood the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The rejected callers that are logged in one [`WARNING_INTERVAL`].
const MAX_LOGGED_REJECTION_COUNT: u32 = 20;

/// Passes packets to an [`super::Input`] and logs the source's recoverable faults.
#[derive(Clone)]
pub(super) struct PacketSink {
    redacted_url: String,
    sender: mpsc::Sender<Result<Bytes, InputError>>,
    has_sent_packets: bool,
    last_warning_times: HashMap<&'static Location<'static>, Instant>,
    rejection_interval_start: Instant,
    rejection_count: u32,
}

impl PacketSink {
    pub(super) fn new(
        redacted_url: String,
        sender: mpsc::Sender<Result<Bytes, InputError>>,
    ) -> Self {
        Self {
            redacted_url,
            sender,
            has_sent_packets: false,
            last_warning_times: HashMap::new(),
            rejection_interval_start: Instant::now(),
            rejection_count: 0,
        }
    }

    /// Blocks while the queue is full. A source learns of closure from [`Self::is_closed`].
    pub(super) fn send_packets(&mut self, packets: Bytes) {
        if !packets.is_empty() {
            self.has_sent_packets = true;
            let _ = self.sender.blocking_send(Ok(packets));
        }
    }

    /// Sends the packets that `framer` has returned as `result`, and logs what it has removed or missed.
    ///
    /// Foreign data is only logged, because a stray sender must not be able to end a broadcast.
    pub(super) fn send_framed(
        &mut self,
        result: Result<Bytes, FormatError>,
        framer: &mut DatagramFramer,
    ) {
        if let count @ 1.. = framer.take_lost_datagram_count() {
            self.log_warning(format_args!("{count} RTP datagrams were lost or late"));
        }
        if framer.take_duplicate_count() > 0 {
            self.log_warning("dropped a duplicate datagram");
        }
        match result {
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
        self.has_sent_packets
    }

    pub(super) fn log_connection(&self) {
        tracing::info!(input = %self.redacted_url, "input connected");
    }

    /// Each call site has its own limit, so that a frequent warning hides no other.
    #[track_caller]
    pub(super) fn log_warning(&mut self, message: impl Display) {
        let call_site = Location::caller();
        if (self.last_warning_times.get(call_site))
            .is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            self.last_warning_times.insert(call_site, Instant::now());
            tracing::warn!(input = %self.redacted_url, "{message}");
        }
    }

    /// Has its own limit, so that neither another warning nor another caller hides a rejection.
    pub(super) fn log_rejection(&mut self, caller: SocketAddr, reason: &str) {
        if self.rejection_interval_start.elapsed() >= WARNING_INTERVAL {
            (self.rejection_interval_start, self.rejection_count) = (Instant::now(), 0);
        }
        self.rejection_count += 1;
        if self.rejection_count <= MAX_LOGGED_REJECTION_COUNT {
            tracing::warn!(input = %self.redacted_url, "rejected caller {caller}: {reason}");
        }
    }

    /// Bytes before the first packet are not damage: a feed can be joined in mid-packet.
    pub(super) fn log_discarded_bytes(&mut self, byte_count: usize) {
        if self.has_sent_packets {
            self.log_damage(byte_count);
        }
    }

    pub(super) fn log_damage(&mut self, byte_count: usize) {
        if byte_count > 0 {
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
