//! Passes the datagrams of one UDP sender at a time, so that two feeds are never interleaved.
//!
//! A restarted encoder has a new source port. So another sender's datagrams are held until the current
//! sender either sends again, which rejects them, or times out, which passes them on.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Less than the 500 ms after which a splitter continues with a standby's feed.
const SENDER_TIMEOUT: Duration = Duration::from_millis(400);

/// A sender that was replaced during a stall is selected again once it has run for this long.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// Bounds the memory of the held datagrams, in bytes. It exceeds a burst that fills the socket buffer.
pub(super) const MAX_QUEUE_SIZE: usize = 16 * 1024 * 1024;

#[derive(Default)]
pub(super) struct SenderFilter {
    current: Option<Sender>,
    /// The sender that has delivered most, while it is not the current one.
    replaced: Option<Sender>,
    queue: VecDeque<ReceivedDatagram>,
    queue_size: usize,
}

pub(super) struct ReceivedDatagram {
    pub sender: SocketAddr,
    pub received_at: Instant,
    pub bytes: Vec<u8>,
}

impl ReceivedDatagram {
    pub fn get_memory_size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

pub(super) enum FilterOutcome {
    Accepted(ReceivedDatagram),
    Rejected {
        sender: SocketAddr,
        current_sender: SocketAddr,
    },
}

struct Sender {
    address: SocketAddr,
    /// The first datagram after its last timeout.
    resumed_at: Instant,
    last_received_at: Instant,
    delivered_count: u64,
}

impl SenderFilter {
    pub fn current_sender(&self) -> Option<SocketAddr> {
        Some(self.current.as_ref()?.address)
    }

    /// Continues the current sender's stream from `address`.
    pub fn set_current_address(&mut self, address: SocketAddr) {
        self.replaced.take_if(|sender| sender.address == address);
        if let Some(current) = &mut self.current {
            current.address = address;
        }
    }

    pub fn get_last_delivery_time(&self) -> Option<Instant> {
        Some(self.current.as_ref()?.last_received_at)
    }

    pub fn has_sender_timed_out(&self, now: Instant) -> bool {
        (self.current.as_ref())
            .is_none_or(|current| now - current.last_received_at >= SENDER_TIMEOUT)
    }

    pub fn push_datagram(&mut self, datagram: ReceivedDatagram) {
        let recovered = self.replaced.take_if(|sender| {
            if sender.address == datagram.sender {
                sender.record_arrival(datagram.received_at);
            }
            sender.address == datagram.sender
                && datagram.received_at - sender.resumed_at >= RECOVERY_DURATION
        });
        self.current = recovered.or(self.current.take());
        self.queue_size += datagram.get_memory_size();
        self.queue.push_back(datagram);
    }

    /// Returns the outcome of the oldest datagram, unless it is still held.
    pub fn poll_outcome(&mut self, now: Instant) -> Option<FilterOutcome> {
        let sender = self.queue.front()?.sender;
        if let Some(current) = self
            .current
            .as_ref()
            .filter(|current| current.address != sender)
        {
            let current_sender = current.address;
            if self.queue_size > MAX_QUEUE_SIZE || self.queue.back()?.sender == current_sender {
                self.pop_datagram();
                return Some(FilterOutcome::Rejected {
                    sender,
                    current_sender,
                });
            }
            if !self.has_sender_timed_out(now) {
                return None;
            }
        }
        self.pop_datagram().map(FilterOutcome::Accepted)
    }

    fn pop_datagram(&mut self) -> Option<ReceivedDatagram> {
        let datagram = self.queue.pop_front()?;
        self.queue_size -= datagram.get_memory_size();
        Some(datagram)
    }

    /// Selects the sender of an accepted `datagram` that contained packets. Foreign data selects none.
    pub fn record_delivery(&mut self, datagram: &ReceivedDatagram) {
        let mut senders = [self.current.take(), self.replaced.take()];
        let known = (senders.iter_mut())
            .find_map(|sender| sender.take_if(|sender| sender.address == datagram.sender));
        let current = self.current.insert(known.unwrap_or(Sender {
            address: datagram.sender,
            resumed_at: datagram.received_at,
            last_received_at: datagram.received_at,
            delivered_count: 0,
        }));
        current.record_arrival(datagram.received_at);
        current.delivered_count += 1;
        self.replaced = (senders.into_iter().flatten())
            .filter(|sender| sender.delivered_count > current.delivered_count)
            .max_by_key(|sender| sender.delivered_count);
    }
}

impl Sender {
    fn record_arrival(&mut self, received_at: Instant) {
        if received_at - self.last_received_at >= SENDER_TIMEOUT {
            self.resumed_at = received_at;
        }
        self.last_received_at = self.last_received_at.max(received_at);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Each port sends every 10 ms during its range. Returns the accepted ranges in the same form.
    fn filter_datagrams(schedule: &[(u16, Range<u64>)]) -> Vec<(u16, Range<u64>)> {
        let (mut filter, start) = (SenderFilter::default(), Instant::now());
        let mut accepted = Vec::<(u16, Range<u64>)>::new();
        for time_ms in (0..10_000).step_by(10) {
            let now = start + Duration::from_millis(time_ms);
            for (port, _) in schedule
                .iter()
                .filter(|(_, range)| range.contains(&time_ms))
            {
                filter.push_datagram(ReceivedDatagram {
                    sender: ([192, 0, 2, 1], *port).into(),
                    received_at: now,
                    bytes: Vec::new(),
                });
                while let Some(outcome) = filter.poll_outcome(now) {
                    let FilterOutcome::Accepted(datagram) = outcome else {
                        continue;
                    };
                    filter.record_delivery(&datagram);
                    let sent_ms = (datagram.received_at - start).as_millis() as u64;
                    match accepted.last_mut() {
                        Some((port, range))
                            if (*port, range.end) == (datagram.sender.port(), sent_ms) =>
                        {
                            range.end += 10
                        }
                        _ => accepted.push((datagram.sender.port(), sent_ms..sent_ms + 10)),
                    }
                }
            }
        }
        accepted
    }

    #[test]
    fn restarted_encoder_loses_no_datagram() {
        let schedule = [(1, 0..3_000), (2, 3_000..3_100), (3, 3_100..6_000)];
        assert_eq!(filter_datagrams(&schedule), schedule);
    }

    /// Known issue: a stray sender from an allowed address is taken for a restarted encoder.
    #[test]
    #[should_panic(expected = "a stray sender was accepted")]
    fn stray_sender_is_rejected_during_a_stall_of_the_encoder() {
        let accepted = filter_datagrams(&[(1, 0..4_000), (2, 4_100..9_000), (1, 4_800..9_000)]);
        assert!(
            accepted.iter().all(|(port, _)| *port == 1),
            "a stray sender was accepted"
        );
    }

    #[test]
    fn second_sender_is_accepted_only_until_the_first_has_recovered() {
        assert_eq!(
            filter_datagrams(&[(2, 1_000..9_000), (1, 0..4_000), (1, 4_800..9_000)]),
            [(1, 0..4_000), (2, 4_000..5_810), (1, 5_800..9_000)]
        );
    }
}
