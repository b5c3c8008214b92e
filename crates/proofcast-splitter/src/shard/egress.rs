//! Orders and paces every byte on the splitter's uplink.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::{Pacer, compute_send_duration};
use proofcast_proto::wire::{CHUNK_WIRE_SIZE, IP_AND_UDP_HEADER_SIZE, Message, Signal};
use proofcast_proto::{ConnectionId, SessionId, Time, millis};

use crate::rate_meter::RateMeter;

/// The TLS, TCP and IP headers of one TCP segment, and its payload.
const TCP_OVERHEAD: usize = 80;
const TCP_SEGMENT_SIZE: usize = 1_200;

/// Each queue holds one second of the uplink, within these bounds. The upper one fits a takeover
/// announcement for each of 200,000 viewers.
const MIN_QUEUE_LENGTH: usize = 2_048;
const MAX_QUEUE_LENGTH: usize = 400_000;

/// The share of the uplink within which signals precede turns, so that a backlog of turns does not make
/// viewers take late pongs for a failure. Notices get at most as much, so that a wave of expulsions
/// does not make turns late.
const CONTROL_SHARE: f64 = 0.25;

/// Notices get half of what the turns and the unpaced traffic leave, but at least this share.
const MIN_NOTICE_SHARE: f64 = 0.1;

/// A class may spend this much of its share at once, which covers the announcements of a takeover.
const SHARE_BURST: Duration = millis(400);

/// Strict priority between classes, beyond the shares of signals and notices. Heartbeats, other messages between splitters and small control
/// messages precede them all: they are sent at once, and only charged.
pub struct EgressScheduler {
    /// Indexed by [`Class`].
    queues: [ClassQueue; Class::Fallback as usize + 1],
    pacer: Pacer,
    /// Of the uplink, as of the last unpaced traffic.
    notice_share: f64,
    rate_kbps: u32,
    max_queue_length: usize,
    /// Of the turns and the unpaced traffic.
    essential_meter: RateMeter,
    /// The TCP bytes that bypassed the queues since the last poll.
    uncharged_byte_count: usize,
    datagram_byte_count: u64,
    control_byte_count: u64,
}

/// A message with its recipient, and the path that overrides the recipient's own.
pub type Transmit = (SessionId, Message, Option<Path>);

/// How a datagram travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Udp(SocketAddr),
    Tunnel(ConnectionId),
}

#[derive(Default)]
struct ClassQueue {
    entries: VecDeque<Transmit>,
    byte_count: usize,
    /// When the entries that preceded the turns would have left at the rate of the class's share.
    share_used_until: Option<Time>,
}

/// Highest priority first. Per-member budgets bound what one member adds to a class.
#[derive(Clone, Copy)]
pub enum Class {
    Turn,
    /// Pongs and ping requests.
    Signal,
    /// The control streams: takeovers, expulsions and rosters.
    Notice,

    /// Refusals. Their count grows with the overload, and their recipients have timeouts.
    Reply,
    /// Media for single viewers.
    Fallback,
}

impl EgressScheduler {
    pub fn new(uplink_kbps: u32) -> Self {
        let chunks_per_second = uplink_kbps as usize * 125 / CHUNK_WIRE_SIZE;

        Self {
            queues: Default::default(),
            pacer: Pacer::new(),
            notice_share: CONTROL_SHARE,
            // The rest is for TLS handshakes, acknowledgements and retransmissions.
            rate_kbps: uplink_kbps / 20 * 19,
            max_queue_length: chunks_per_second.clamp(MIN_QUEUE_LENGTH, MAX_QUEUE_LENGTH),
            essential_meter: RateMeter::default(),
            uncharged_byte_count: 0,
            datagram_byte_count: 0,
            control_byte_count: 0,
        }
    }

    /// Replaces the uplink, which is the shard's part of the splitter's.
    pub fn set_uplink(&mut self, uplink_kbps: u32) {
        let Self {
            rate_kbps,
            max_queue_length,
            ..
        } = Self::new(uplink_kbps);
        (self.rate_kbps, self.max_queue_length) = (rate_kbps, max_queue_length);
    }

    pub fn rate_kbps(&self) -> u32 {
        self.rate_kbps
    }

    pub fn datagram_byte_count(&self) -> u64 {
        self.datagram_byte_count
    }

    pub fn control_byte_count(&self) -> u64 {
        self.control_byte_count
    }

    pub fn has_queued_notices(&self) -> bool {
        !self.queues[Class::Notice as usize].entries.is_empty()
    }

    /// Returns how long the queues of `class` and the higher ones take to send.
    pub fn get_backlog(&self, class: Class) -> Duration {
        let queues = self.queues[..=class as usize].iter();
        compute_send_duration(queues.map(|queue| queue.byte_count).sum(), self.rate_kbps)
    }

    /// Returns the rate that the turns and the unpaced traffic leave.
    pub fn get_spare_kbps(&self, now: Time) -> u32 {
        self.rate_kbps
            .saturating_sub(self.essential_meter.get_rate_kbps(now))
    }

    /// Drops `message` if its queue is full.
    pub fn push_message(&mut self, session: SessionId, message: Message, path: Option<Path>) {
        let class = match &message {
            Message::Signal(Signal::Segment(_)) => Class::Notice,
            Message::Signal(Signal::Block(_)) => Class::Reply,
            Message::Turn { .. } => Class::Turn,
            Message::Direct { .. } => Class::Fallback,
            _ => Class::Signal,
        };
        let queue = &mut self.queues[class as usize];
        if queue.entries.len() < self.max_queue_length {
            queue.byte_count += message.estimate_wire_size();
            queue.entries.push_back((session, message, path));
        }
    }

    pub fn push_signal(&mut self, session: SessionId, signal: Signal) {
        self.push_message(session, Message::Signal(signal), None);
    }

    pub fn clear_queues(&mut self) {
        self.queues = Default::default();
    }

    /// Returns the next item that pacing allows. Record its bytes if it is sent.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        if let byte_count @ 1.. = std::mem::take(&mut self.uncharged_byte_count) {
            self.essential_meter.record_bytes(now, byte_count);
            self.pacer.record_send(now, byte_count, self.rate_kbps);
            let spare_share = f64::from(self.get_spare_kbps(now)) / f64::from(self.rate_kbps);
            self.notice_share = (spare_share / 2.0).clamp(MIN_NOTICE_SHARE, CONTROL_SHARE);
        }
        if !self.pacer.can_send(now) {
            return None;
        }
        let rate_kbps = f64::from(self.rate_kbps);
        [
            (Class::Signal, CONTROL_SHARE),
            (Class::Notice, self.notice_share),
        ]
        .into_iter()
        .find_map(|(class, share)| {
            self.queues[class as usize].pop_within_share(now, (rate_kbps * share) as u32)
        })
        .or_else(|| self.queues.iter_mut().find_map(ClassQueue::pop_entry))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (self.queues.iter().any(|queue| !queue.entries.is_empty())).then(|| self.pacer.idle_at())
    }

    /// Records `message`, which was sent on `path` as `byte_count` bytes.
    pub fn record_message(&mut self, now: Time, message: &Message, path: Path, byte_count: usize) {
        let (total, wire_size) = match path {
            Path::Udp(_) => (
                &mut self.datagram_byte_count,
                byte_count + IP_AND_UDP_HEADER_SIZE,
            ),
            Path::Tunnel(_) => (&mut self.control_byte_count, compute_tcp_size(byte_count)),
        };
        *total += byte_count as u64;
        self.pacer.record_send(now, wire_size, self.rate_kbps);
        if matches!(message, Message::Turn { .. }) {
            self.essential_meter.record_bytes(now, wire_size);
        }
    }

    pub fn record_control_message(&mut self, byte_count: usize) {
        self.control_byte_count += byte_count as u64;
        self.record_other_traffic(byte_count);
    }

    /// Records TCP bytes to another splitter or to a cache.
    pub fn record_other_traffic(&mut self, byte_count: usize) {
        self.uncharged_byte_count += compute_tcp_size(byte_count);
    }
}

impl ClassQueue {
    fn pop_entry(&mut self) -> Option<Transmit> {
        let entry = self.entries.pop_front()?;
        self.byte_count -= entry.1.estimate_wire_size();
        Some(entry)
    }

    /// Returns the next entry unless the class has used up `share_kbps`.
    fn pop_within_share(&mut self, now: Time, share_kbps: u32) -> Option<Transmit> {
        let (_, message, _) = self.entries.front()?;
        let used_until = self.share_used_until.map_or(now, |time| time.max(now));
        if used_until - now >= SHARE_BURST {
            return None;
        }
        self.share_used_until =
            Some(used_until + compute_send_duration(message.estimate_wire_size(), share_kbps));
        self.pop_entry()
    }
}

fn compute_tcp_size(byte_count: usize) -> usize {
    byte_count + (byte_count * TCP_OVERHEAD / TCP_SEGMENT_SIZE).max(TCP_OVERHEAD)
}

#[cfg(test)]
mod tests {

    use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Slice};

    use super::*;
    use crate::test_support::create_block;

    fn push_notice(egress: &mut EgressScheduler, session: SessionId) {
        let (queue, message) = (
            &mut egress.queues[Class::Notice as usize],
            Message::Signal(Signal::PingRequest),
        );
        queue.byte_count += message.estimate_wire_size();
        queue.entries.push_back((session, message, None));
    }

    #[test]
    fn backlog_of_signals_holds_back_a_notice_only_by_its_share() {
        let mut egress = EgressScheduler::new(10_000);
        (0..MIN_QUEUE_LENGTH).for_each(|_| egress.push_signal(SessionId(1), Signal::PingRequest));
        push_notice(&mut egress, SessionId(2));
        let index = std::iter::from_fn(|| egress.poll_transmit(Time::ZERO))
            .position(|(session, ..)| session == SessionId(2));
        // The signals' burst is 100 ms of the uplink, which carries 1,484 of them.
        assert!((1_480..1_490).contains(&index.unwrap()), "{index:?}");
    }

    #[test]
    fn classes_leave_in_order_and_other_traffic_counts_toward_the_uplink() {
        let mut egress = EgressScheduler::new(10_000);
        let content = create_block(0, 1, 0).chunks.remove(0);
        for _ in 0..2_000 {
            egress.push_message(
                SessionId(4),
                Message::Direct {
                    content: content.clone(),
                },
                None,
            );
        }
        push_notice(&mut egress, SessionId(3));
        egress.push_signal(SessionId(2), Signal::PingRequest);
        egress.push_message(
            SessionId(1),
            Message::Turn {
                content,
                tag: [0; 8],
                slice: Slice::WHOLE_MESH,
            },
            None,
        );
        let (mut sessions, path) = (Vec::new(), Path::Udp(([192, 0, 2, 1], 1).into()));
        for time_ms in 0..1_000 {
            // 4.1 Mb/s with its headers.
            if time_ms % 10 == 0 {
                egress.record_other_traffic(4_800);
            }
            let now = Time::ZERO + millis(time_ms);
            while let Some((session, message, _)) = egress.poll_transmit(now) {
                egress.record_message(now, &message, path, MAX_DATAGRAM_SIZE);
                sessions.push(session.0);
            }
        }
        assert_eq!(sessions[..4], [2, 3, 1, 4]);
        let rate_kbps = sessions.len() * CHUNK_WIRE_SIZE / 125;
        assert!((5_300..5_600).contains(&rate_kbps), "{rate_kbps}");
        egress.clear_queues();
        assert_eq!(egress.poll_timeout(), None);
    }
}
