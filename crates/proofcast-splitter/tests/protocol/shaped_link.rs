//! The active splitter's link: a tail-drop queue at a fixed rate, which connections refill as TCP does.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::rate_limit::compute_send_duration;
use proofcast_proto::{ConnectionId, Time};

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

pub enum Packet {
    Datagram(SocketAddr, Vec<u8>),
    Control(ConnectionId, Bytes),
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
