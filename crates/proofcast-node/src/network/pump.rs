//! Moves datagrams between a state machine and a socket, a bounded number at a time.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::Time;

use super::{BATCH_SIZE, DatagramSocket, Transmit};

/// About 2 ms of work in each direction, after which timers and connections get their turn.
const MAX_BATCHES_PER_CALL: usize = 16;

/// How long to wait for room in a full send buffer: the resolution of the runtime's timer.
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);

pub struct DatagramPump<S> {
    pub socket: S,
    unsent: Vec<Transmit>,
    spare_payloads: Vec<Vec<u8>>,
    has_unread: bool,
    next_send_at: Time,
}

impl<S: DatagramSocket> DatagramPump<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            unsent: Vec::new(),
            spare_payloads: Vec::new(),
            has_unread: false,
            next_send_at: Time::MAX,
        }
    }

    /// Passes queued datagrams to `handle_datagram` and returns their count.
    pub fn receive_datagrams(
        &mut self,
        mut handle_datagram: impl FnMut(SocketAddr, &[u8]),
    ) -> usize {
        let mut total_count = 0;
        for _ in 0..MAX_BATCHES_PER_CALL {
            let count = self.socket.receive_batch(&mut handle_datagram);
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
        self.next_send_at = now;
        for _ in 0..MAX_BATCHES_PER_CALL {
            while self.unsent.len() < BATCH_SIZE {
                let mut payload = self.spare_payloads.pop().unwrap_or_default();
                let Some(destination) = poll_transmit(&mut payload) else {
                    self.spare_payloads.push(payload);
                    self.next_send_at = Time::MAX;
                    break;
                };
                self.unsent.push(Transmit {
                    destination,
                    payload,
                });
            }
            let sent_count = self.socket.send_batch(&self.unsent);
            self.spare_payloads.extend(
                self.unsent
                    .drain(..sent_count)
                    .map(|transmit| transmit.payload),
            );
            if !self.unsent.is_empty() {
                self.next_send_at = now + SEND_RETRY_INTERVAL;
            }
            if self.next_send_at > now {
                return;
            }
        }
    }

    /// Returns when to continue the work that the last calls left over.
    pub fn poll_timeout(&self) -> Time {
        if self.has_unread {
            Time::MIN
        } else {
            self.next_send_at
        }
    }
}
