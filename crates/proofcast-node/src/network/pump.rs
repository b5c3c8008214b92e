//! Moves datagrams between a state machine and a socket, a bounded number at a time.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{Datagram, Message, Origin, Signal};
use proofcast_proto::{DatagramOutcome, PublicKey, StreamId, Time};

use super::{BATCH_SIZE, DatagramSocket, Transmit};
use crate::Clock;

/// About 2 ms of work in each direction, after which timers and connections get their turn.
const MAX_BATCHES_PER_CALL: usize = 16;

/// How long to wait for room in a full send buffer: the resolution of the runtime's timer.
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// More than an unpadded ping, pong or greeting. It keeps chunks from being parsed twice.
const MAX_KEEPALIVE_SIZE: usize = 128;

thread_local! {
    /// Shared by the pumps of a thread, so that the buffers stay in the CPU's cache.
    static SPARE_PAYLOADS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub struct DatagramPump<S> {
    pub socket: S,
    unsent: Vec<Transmit>,
    has_unread: bool,
    /// `None` while nothing is left to send.
    next_send_at: Option<Time>,
}

impl<S: DatagramSocket> DatagramPump<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            unsent: Vec::new(),
            has_unread: false,
            next_send_at: None,
        }
    }

    /// Passes queued datagrams to `handle_datagram` and returns their count.
    ///
    /// Each is timestamped after it is read. Clock offsets are minima, so one timestamp that
    /// precedes its datagram's arrival would make all later datagrams look delayed.
    pub fn receive_datagrams(
        &mut self,
        clock: Clock,
        mut handle_datagram: impl FnMut(Time, SocketAddr, &[u8]) -> DatagramOutcome,
    ) -> usize {
        let mut total_count = 0;
        for _ in 0..MAX_BATCHES_PER_CALL {
            let (mut batch_index, mut keepalives) = (0, Vec::new());
            let count = self.socket.receive_batch(|source, datagram| {
                let now = clock.now();
                if handle_datagram(now, source, datagram) == DatagramOutcome::Accepted
                    && let Some(origin) = parse_keepalive_origin(datagram)
                {
                    keepalives.push((now, batch_index, origin));
                }
                batch_index += 1;
            });
            for (now, batch_index, origin) in keepalives {
                self.socket.record_keepalive(now, batch_index, origin);
            }
            total_count += count;
            self.has_unread = count >= BATCH_SIZE;
            if !self.has_unread {
                break;
            }
        }
        total_count
    }

    /// Sends what `poll_transmit` yields. While the send buffer is full, it is not polled.
    pub fn send_datagrams(
        &mut self,
        now: Time,
        mut poll_transmit: impl FnMut(&mut Vec<u8>) -> Option<SocketAddr>,
    ) {
        self.next_send_at = Some(now);
        let mut spare_payloads = SPARE_PAYLOADS.take();
        for _ in 0..MAX_BATCHES_PER_CALL {
            while self.unsent.len() < BATCH_SIZE {
                let mut payload = spare_payloads.pop().unwrap_or_default();
                let Some(destination) = poll_transmit(&mut payload) else {
                    spare_payloads.push(payload);
                    self.next_send_at = None;
                    break;
                };
                self.unsent.push(Transmit {
                    destination,
                    payload,
                });
            }
            let sent_count = self.socket.send_batch(&self.unsent);
            spare_payloads.extend(
                self.unsent
                    .drain(..sent_count)
                    .map(|transmit| transmit.payload),
            );
            if !self.unsent.is_empty() {
                self.next_send_at = Some(now + SEND_RETRY_INTERVAL);
            }
            if self.next_send_at.is_none_or(|send_at| send_at > now) {
                break;
            }
        }
        SPARE_PAYLOADS.set(spare_payloads);
    }

    /// Returns `deadline`, or the earlier time at which to continue work that the last calls left over.
    pub fn limit_deadline(&self, now: Time, deadline: Time) -> Time {
        let next_read_at = self.has_unread.then_some(now);
        [next_read_at, self.next_send_at]
            .into_iter()
            .flatten()
            .fold(deadline, Time::min)
    }
}

/// Returns the sender of `bytes`, if they are one of the signals that keep a path open.
fn parse_keepalive_origin(bytes: &[u8]) -> Option<Origin> {
    if bytes.len() > MAX_KEEPALIVE_SIZE {
        return None;
    }
    // Only the digest of a content depends on the stream.
    let datagram = Datagram::parse(StreamId::from_root_key(PublicKey([0; 32])), bytes).ok()?;
    matches!(
        datagram.message,
        Message::Signal(Signal::Ping(_) | Signal::Pong(_) | Signal::Hello(_))
    )
    .then_some(datagram.origin)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ARRIVAL_DELAY: Duration = Duration::from_millis(5);

    /// Its datagram arrives while the reading thread is preempted.
    struct PreemptedSocket;

    impl DatagramSocket for PreemptedSocket {
        fn receive_batch(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize {
            std::thread::sleep(ARRIVAL_DELAY);
            handle_datagram(([127, 0, 0, 1], 1).into(), &[]);
            1
        }

        fn send_batch(&mut self, transmits: &[Transmit]) -> usize {
            transmits.len()
        }

        async fn wait_readable(&mut self) {}
    }

    #[test]
    fn timestamp_never_precedes_the_arrival() {
        let (clock, mut received_at) = (Clock::default(), None);

        DatagramPump::new(PreemptedSocket).receive_datagrams(clock, |now, _, _| {
            received_at = Some(now);
            DatagramOutcome::Malformed
        });
        assert!(received_at >= Some(Time::ZERO + ARRIVAL_DELAY));
    }
}
