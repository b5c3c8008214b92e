//! The active splitter's link: a tail-drop queue at a fixed rate, which connections refill as TCP does. A viewer's
//! downlink adds losses and outages to that.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::rate_limit::compute_send_duration;
use proofcast_proto::{ConnectionId, Time, millis};
use rand::Rng;

/// Linux's minimum. It doubles with each lost retransmission.
const RETRANSMISSION_TIMEOUT: Duration = millis(200);

pub struct ShapedLink {
    pub rate_kbps: u32,
    pub queue_limit: Duration,
    pub path_delay: Duration,
    /// Drops this share of the datagrams, whatever the load.
    pub loss_ratio: f64,
    /// The datagrams that the full queue has dropped, and all that it was offered.
    pub dropped_count: u64,
    pub datagram_count: u64,
    idle_at: Time,
    /// Each with its arrival time.
    packets: VecDeque<(Time, Packet)>,
    send_buffers: BTreeMap<ConnectionId, VecDeque<Bytes>>,
    last_connection: ConnectionId,
}

pub struct Downlink {
    pub link: ShapedLink,
    /// Drops this share of all packets. A connection retransmits them.
    pub loss_ratio: f64,
    stalls: BTreeMap<ConnectionId, Stall>,
}

/// A connection that waits for a retransmission.
struct Stall {
    retransmit_at: Time,
    timeout: Duration,
    messages: Vec<Bytes>,
}

pub enum Packet {
    Datagram(SocketAddr, Vec<u8>),
    Control(ConnectionId, Bytes),
}

impl Downlink {
    pub fn new(link: ShapedLink) -> Self {
        Self {
            link,
            loss_ratio: 0.0,
            stalls: BTreeMap::new(),
        }
    }

    /// Returns the packets that have reached the viewer by `now`.
    pub fn poll_packets(&mut self, now: Time, random: &mut impl Rng) -> Vec<Packet> {
        let mut packets = Vec::new();
        self.stalls.retain(|connection, stall| {
            if now < stall.retransmit_at {
                return true;
            }
            if random.random_bool(self.loss_ratio) {
                stall.timeout *= 2;
                stall.retransmit_at = now + stall.timeout;
                return true;
            }
            let messages = stall.messages.drain(..);
            packets.extend(messages.map(|message| Packet::Control(*connection, message)));
            false
        });
        while let Some(packet) = self.link.poll_packet(now) {
            let is_lost = random.random_bool(self.loss_ratio);
            match packet {
                Packet::Control(connection, message)
                    if is_lost || self.stalls.contains_key(&connection) =>
                {
                    let stall = self.stalls.entry(connection).or_insert(Stall {
                        retransmit_at: now + RETRANSMISSION_TIMEOUT,
                        timeout: RETRANSMISSION_TIMEOUT,
                        messages: Vec::new(),
                    });
                    stall.messages.push(message);
                }
                _ if is_lost => {}
                packet => packets.push(packet),
            }
        }
        packets
    }
}

impl ShapedLink {
    pub fn new(rate_kbps: u32, queue_limit: Duration) -> Self {
        Self {
            rate_kbps,
            queue_limit,
            path_delay: Duration::ZERO,
            loss_ratio: 0.0,
            dropped_count: 0,
            datagram_count: 0,
            idle_at: Time::ZERO,
            packets: VecDeque::new(),
            send_buffers: BTreeMap::new(),
            last_connection: ConnectionId(0),
        }
    }

    pub fn push_datagram(&mut self, now: Time, destination: SocketAddr, bytes: Vec<u8>) {
        self.datagram_count += 1;
        if self.idle_at - now > self.queue_limit {
            self.dropped_count += 1;
        } else {
            self.push_packet(now, bytes.len() + 28, Packet::Datagram(destination, bytes));
        }
    }

    pub fn push_control(&mut self, connection: ConnectionId, message: Bytes) {
        self.send_buffers
            .entry(connection)
            .or_default()
            .push_back(message);
    }

    pub fn poll_packet(&mut self, now: Time) -> Option<Packet> {
        while self.idle_at - now <= self.queue_limit && !self.send_buffers.is_empty() {
            let mut connections = self.send_buffers.keys().copied();
            let first = connections.clone().next().unwrap();
            let connection = connections
                .find(|id| *id > self.last_connection)
                .unwrap_or(first);
            let buffer = self.send_buffers.get_mut(&connection).unwrap();
            let message = buffer.pop_front().unwrap();
            if buffer.is_empty() {
                self.send_buffers.remove(&connection);
            }
            self.last_connection = connection;
            self.push_packet(
                now,
                message.len() + 80,
                Packet::Control(connection, message),
            );
        }
        let (_, packet) = self
            .packets
            .pop_front_if(|(arrival_at, _)| *arrival_at <= now)?;
        Some(packet)
    }

    fn push_packet(&mut self, now: Time, wire_size: usize, packet: Packet) {
        self.idle_at = self.idle_at.max(now) + compute_send_duration(wire_size, self.rate_kbps);
        self.packets
            .push_back((self.idle_at + self.path_delay, packet));
    }
}
