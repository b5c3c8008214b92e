//! One machine's network stack: its access link, its UDP socket and its TCP connections.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;

use proofcast_proto::Time;

use super::Context;
use super::cache_connections::CacheConnections;
use super::cpu::{Cpu, Work};
use super::load_meter::LoadMeter;
use super::network::{Datagram, Notice, Outbox, Packet, Payload};
use super::shared_links::RoutedPacket;
use super::tcp::TcpStack;
use crate::attack::{AttackerNotice, SharedCapture};
use crate::history::{Event, Traffic};
use crate::link::{Link, PacketQueue, UDP_HEADER_SIZE, get_link_class};
use crate::plan::Node;
use crate::scenario::Direction;
use crate::time::{SECOND, get_next_second};

const CACHE_ADDRESS: ([u8; 4], u16) = ([203, 0, 113, 1], 443);
const ENCODER_ADDRESS: ([u8; 4], u16) = ([203, 0, 113, 2], 5000);

pub(super) struct Endpoint<'a> {
    context: &'a Context<'a>,
    pub node: Node,
    pub link: Link,
    /// A host's limit on the packets of both directions together.
    pub packet_queue: Option<PacketQueue>,
    /// Whether the packets between this host and others bypass `packet_queue`.
    pub has_private_network: bool,
    pub cpu: Cpu,
    /// Recorded only for a host.
    pub load: LoadMeter,
    pub tcp: TcpStack,
    pub cache: CacheConnections,
    /// While false, the machine answers nothing.
    pub is_powered: bool,

    pub notices: Vec<Notice>,
    incoming: BinaryHeap<Packet>,
    /// The times of the packets in `incoming` that cannot wait for the process's timer.
    urgent_times: BinaryHeap<Reverse<Time>>,
    socket: VecDeque<Box<Datagram>>,
    socket_capacity: usize,
    sent_count: u64,
    traffic: Traffic,
    /// The end of the second that `traffic` covers.
    traffic_until: Time,
}

impl<'a> Endpoint<'a> {
    pub fn new(context: &'a Context<'a>, node: Node, socket_capacity: usize) -> Self {
        Self {
            context,
            node,
            link: Link::new(context.plan, node),
            packet_queue: None,
            has_private_network: false,
            cpu: Cpu::new(node),
            load: LoadMeter::default(),
            tcp: TcpStack::new(node, get_link_class(context.plan, node).mtu_bytes),
            cache: CacheConnections::new(get_link_class(context.plan, node).mtu_bytes),
            is_powered: false,

            notices: Vec::new(),
            incoming: BinaryHeap::new(),
            urgent_times: BinaryHeap::new(),
            socket: VecDeque::new(),
            socket_capacity,
            sent_count: 0,
            traffic: Traffic::default(),
            traffic_until: Time::MIN,
        }
    }

    pub fn accept_packet(&mut self, packet: Packet) {
        if !matches!(packet.payload, Payload::Datagram(_)) {
            self.urgent_times.push(Reverse(packet.at));
        }
        self.incoming.push(packet);
    }

    /// Returns the time of the next TCP timer, segment or notice.
    pub fn poll_timeout(&self) -> Option<Time> {
        let packet_at = self.urgent_times.peek().map(|time| time.0);
        packet_at
            .into_iter()
            .chain(self.tcp.poll_timeout())
            .chain(self.cache.poll_timeout())
            .min()
    }

    /// Returns the time of the next packet of any kind.
    pub fn poll_arrival(&self) -> Time {
        self.incoming.peek().map_or(Time::MAX, |packet| packet.at)
    }

    /// Passes every packet that is due through the downlink, each at its own time.
    pub fn receive_packets(&mut self, now: Time, outbox: &mut Outbox) {
        if now >= self.traffic_until {
            self.flush_traffic(outbox);
            self.traffic_until = get_next_second(now);
        }
        self.cpu.advance_time(now);
        loop {
            let Some(mut packet) = self
                .incoming
                .peek_mut()
                .filter(|packet| packet.at <= now)
                .map(PeekMut::pop)
            else {
                break;
            };
            if !matches!(packet.payload, Payload::Datagram(_)) {
                self.urgent_times.pop();
            }
            if packet.is_past_downlink {
                self.deliver_packet(packet);
            } else if let Some(at) = self.cross_downlink(&packet) {
                (packet.at, packet.is_past_downlink) = (at.max(packet.at), true);
                self.accept_packet(packet);
            }
        }
        self.tcp.handle_timeout(now);
        self.cache.run_step(now, &self.context.cache);
    }

    /// Returns `None` also while the CPU's quota is used.
    pub fn poll_datagram(&mut self) -> Option<Box<Datagram>> {
        let has_quota = self.cpu.get_throttle_end().is_none();
        (self.socket.pop_front_if(|_| has_quota)).inspect(|_| self.cpu.charge_work(Work::Input))
    }

    /// Returns when a datagram of the feed has crossed the link, or `None` if it is dropped.
    pub fn receive_feed_datagram(&mut self, now: Time, size: usize) -> Option<Time> {
        if !self.is_powered {
            return Some(now);
        }
        let at = self.queue_inbound_packet(now, None, ENCODER_ADDRESS.into(), size)?;
        self.cpu.charge_work(Work::Input);
        Some(at)
    }

    pub fn has_datagrams(&self) -> bool {
        !self.socket.is_empty()
    }

    /// Sends `datagram` from this node's public address, or else from `spoofed_source`.
    pub fn send_datagram(
        &mut self,
        now: Time,
        mut datagram: Box<Datagram>,
        spoofed_source: Option<SocketAddr>,
        outbox: &mut Outbox,
    ) {
        let Some(source) =
            spoofed_source.or_else(|| self.link.nat.translate_outbound(now, datagram.destination))
        else {
            return;
        };
        if !self.link.uplink.admit_datagram(now, datagram.bytes.len()) {
            return;
        }
        datagram.source = source;
        for _ in 1..self.link.uplink.corrupt_datagram(now, &mut datagram.bytes) {
            let copy = Datagram {
                bytes: datagram.bytes.clone(),
                ..*datagram
            };
            self.transmit_datagram(now, Box::new(copy), outbox);
        }
        self.transmit_datagram(now, datagram, outbox);
    }

    pub fn send_segments(&mut self, now: Time, outbox: &mut Outbox) {
        self.send_cache_segments(now, outbox);
        while let Some((receiver, segment)) = self.tcp.poll_segment(now) {
            let size = segment.get_wire_size();
            self.traffic.sent_control_bytes += size as u64;
            if !self.is_partitioned_from(now, receiver, Direction::Uplink)
                && let Some(at) = self.queue_outbound_packet(
                    now,
                    Some(receiver),
                    self.get_address(receiver),
                    size,
                )
            {
                self.push_packet(
                    now,
                    at,
                    receiver,
                    Payload::Segment(Box::new(segment)),
                    outbox,
                );
            }
        }
    }

    /// `notice` arrives one lookahead later, and so no later than any packet sent at the same time.
    pub fn send_notice(&mut self, now: Time, receiver: Node, notice: Notice, outbox: &mut Outbox) {
        self.push_packet(
            now,
            Time::MIN,
            receiver,
            Payload::Notice(Box::new(notice)),
            outbox,
        );
    }

    pub fn share_capture(&mut self, now: Time, capture: &SharedCapture, outbox: &mut Outbox) {
        for index in self.context.plan.list_replayers(capture) {
            let notice = Notice::Attacker(AttackerNotice::Capture(capture.clone()));
            self.send_notice(now, Node::Peer(index), notice, outbox);
        }
    }

    /// Returns the source address of `node`'s TCP connections.
    pub fn get_address(&self, node: Node) -> SocketAddr {
        self.context.plan.get_addresses(node).get_address(0)
    }

    /// Drops the sockets without a word to the other ends.
    pub fn cut_power(&mut self) {
        self.is_powered = false;
        self.tcp.forget_connections();
    }

    pub fn clear_socket(&mut self) {
        self.socket.clear();
    }

    pub fn finish_run(&mut self, outbox: &mut Outbox) {
        self.flush_traffic(outbox);
        let kind = match self.node {
            Node::Host(_) => "splitter",
            Node::Peer(index) if self.context.plan.peers[index].is_honest() => "viewer",
            Node::Peer(_) => "attacker",
        };
        for (name, half) in [
            ("uplink", &mut self.link.uplink),
            ("downlink", &mut self.link.downlink),
        ] {
            let event =
                Event::from_counters(&format!("{kind}.{name}_drops"), &half.take_drop_counts());
            outbox.push_record(self.context.plan.end_at, self.node, event);
        }
    }

    /// The cache's end of each connection runs here too, so its segments return to this node.
    fn send_cache_segments(&mut self, now: Time, outbox: &mut Outbox) {
        let network = &self.context.network;
        while let Some(segment) = self.cache.poll_segment(now) {
            let size = segment.get_wire_size();
            let mut final_delay = network.cache_delay;
            let at = if segment.is_from_cache {
                self.traffic.cache_bytes += size as u64;
                final_delay += network.get_delay(self.node);
                Some(now)
            } else {
                self.traffic.sent_control_bytes += size as u64;
                self.queue_outbound_packet(now, None, CACHE_ADDRESS.into(), size)
            };
            let Some(at) = at else { continue };
            self.sent_count += 1;
            let route = network.find_cache_route(self.node, segment.is_from_cache);
            let mut packet = Packet {
                at,
                is_past_downlink: !segment.is_from_cache,
                sender: self.node,
                sequence: self.sent_count,
                receiver: self.node,
                payload: Payload::CacheSegment(Box::new(segment)),
            };
            if let Some(route) = route {
                outbox.routed_packets.push(RoutedPacket {
                    packet,
                    route,
                    final_delay,
                });
            } else {
                packet.at = at + final_delay;
                self.accept_packet(packet);
            }
        }
    }

    fn transmit_datagram(&mut self, now: Time, datagram: Box<Datagram>, outbox: &mut Outbox) {
        let size = datagram.bytes.len() + UDP_HEADER_SIZE;
        self.traffic.sent_datagram_bytes += self.link.uplink.get_wire_size(size) as u64;
        let receiver = self.context.plan.find_node(datagram.destination);
        if let Some(at) = self.queue_outbound_packet(now, receiver, datagram.destination, size)
            && let Some(receiver) = receiver
        {
            self.push_packet(now, at, receiver, Payload::Datagram(datagram), outbox);
        }
    }

    /// The receiver's fixed delay is charged here, ahead of its queue. That shifts nothing but
    /// doubles the lookahead.
    fn push_packet(
        &mut self,
        now: Time,
        left_uplink_at: Time,
        receiver: Node,
        payload: Payload,
        outbox: &mut Outbox,
    ) {
        let network = &self.context.network;
        self.sent_count += 1;
        let (final_delay, is_notice) = (
            network.get_delay(receiver),
            matches!(payload, Payload::Notice(_)),
        );
        let mut packet = Packet {
            at: left_uplink_at.max(now),
            is_past_downlink: false,
            sender: self.node,
            sequence: self.sent_count,
            receiver,
            payload,
        };
        if let Some(route) = network
            .find_route(self.node, receiver)
            .filter(|_| !is_notice)
        {
            outbox.routed_packets.push(RoutedPacket {
                packet,
                route,
                final_delay,
            });
        } else {
            packet.at = (left_uplink_at + final_delay).max(now + network.lookahead);
            outbox.push_packet(packet);
        }
    }

    fn cross_downlink(&mut self, packet: &Packet) -> Option<Time> {
        let size = packet.payload.get_wire_size();
        let source = match &packet.payload {
            Payload::Datagram(datagram) => datagram.source,
            Payload::Segment(_) => self.get_address(packet.sender),
            Payload::CacheSegment(_) => CACHE_ADDRESS.into(),
            Payload::Notice(_) => return Some(packet.at),
        };
        if !self.is_powered
            || self.is_partitioned_from(packet.at, packet.sender, Direction::Downlink)
            || self
                .context
                .plan
                .is_path_cut(packet.at, packet.sender, self.node)
        {
            return None;
        }
        if matches!(self.node, Node::Host(_)) {
            self.load.count_viewer_packet(self.context.plan, packet);
        }
        let at = self.queue_inbound_packet(packet.at, Some(packet.sender), source, size)?;
        let (network, wire_size) = (
            &self.context.network,
            self.link.downlink.get_wire_size(size) as u64,
        );
        self.traffic.received_bytes += wire_size;
        if let (Node::Peer(_), Payload::Datagram(_)) = (packet.sender, &packet.payload)
            && let Some(region) = network.get_region(packet.sender)
        {
            self.traffic.peer_bytes += wire_size;
            if network.get_region(self.node) == Some(region) {
                self.traffic.local_peer_bytes += wire_size;
            }
        }
        Some(at)
    }

    /// Returns when a packet leaves the packet queue and the uplink, or `None` if it is lost.
    fn queue_outbound_packet(
        &mut self,
        now: Time,
        receiver: Option<Node>,
        destination: SocketAddr,
        size: usize,
    ) -> Option<Time> {
        self.cpu.charge_work(Work::Output);
        let at = self.cross_packet_queue(now, receiver)?;
        self.link.uplink.transmit_packet(at, destination, size)
    }

    /// Returns when a packet leaves the packet queue and the downlink, or `None` if it is lost.
    fn queue_inbound_packet(
        &mut self,
        now: Time,
        sender: Option<Node>,
        source: SocketAddr,
        size: usize,
    ) -> Option<Time> {
        self.load.second.received_bytes += size as u64;
        let queued_at = self.cross_packet_queue(now, sender)?;
        let entered_at = queued_at - self.context.network.get_delay(self.node);
        let at = self.link.downlink.transmit_packet(entered_at, source, size);
        self.load.record_wait(at.map(|at| at - now));
        at
    }

    fn cross_packet_queue(&mut self, now: Time, remote: Option<Node>) -> Option<Time> {
        if self.has_private_network && matches!(remote, Some(Node::Host(_))) {
            return Some(now);
        }
        self.load.second.packet_count += 1;
        let Some(queue) = &mut self.packet_queue else {
            return Some(now);
        };
        let at = queue.transmit_packet(now);
        self.load.record_wait(at.map(|at| at - now));
        at
    }

    fn deliver_packet(&mut self, packet: Packet) {
        match packet.payload {
            _ if !self.is_powered => {}
            Payload::Datagram(datagram) => {
                if self
                    .link
                    .nat
                    .accepts_inbound(packet.at, datagram.source, datagram.destination)
                    && (self.link.downlink).admit_datagram(packet.at, datagram.bytes.len())
                {
                    match self.socket.len() < self.socket_capacity {
                        true => self.socket.push_back(datagram),
                        false => self.load.record_wait(None),
                    }
                }
            }
            Payload::Segment(segment) => {
                self.cpu.charge_work(Work::Input);
                self.tcp.handle_segment(packet.at, packet.sender, *segment);
            }
            Payload::CacheSegment(segment) => {
                if segment.is_from_cache {
                    self.cpu.charge_work(Work::Input);
                }
                self.cache.handle_segment(packet.at, *segment)
            }
            Payload::Notice(notice) => self.notices.push(*notice),
        }
    }

    fn is_partitioned_from(&self, now: Time, other: Node, direction: Direction) -> bool {
        matches!(other, Node::Host(_)) && self.link.is_partitioned(now, direction)
    }

    fn flush_traffic(&mut self, outbox: &mut Outbox) {
        if matches!(self.node, Node::Host(_)) && self.traffic_until > Time::MIN {
            let event = self.load.take_event(&self.cpu);
            outbox.push_record(self.traffic_until - SECOND, self.node, event);
        }
        if self.traffic != Traffic::default() {
            outbox.push_record(
                self.traffic_until - SECOND,
                self.node,
                Event::Traffic(std::mem::take(&mut self.traffic)),
            );
        }
    }
}
