//! Packets between nodes, and their routing to the thread that runs the receiver.

use std::cmp::Ordering;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{ChunkNumber, PeerId, Time};

use super::cache_connections::CacheSegment;
use super::shared_links::{Route, RoutedPacket, SharedLink};
use super::tcp::Segment;
use crate::attack::AttackerNotice;
use crate::history::{Event, Record};
use crate::link::UDP_HEADER_SIZE;
use crate::plan::{Node, Plan};
use crate::scenario::Trigger;

/// A path with less delay gets this much, because windows need a length.
const MIN_LOOKAHEAD: Duration = Duration::from_micros(500);

/// Bounds the buffers that collect on a thread that receives more than it sends.
const MAX_SPARE_BUFFER_COUNT: usize = 4096;
const BUFFER_CAPACITY: usize = 1500;

/// The fixed delay of every access link, and the shared links of every path.
pub(super) struct Network {
    pub lookahead: Duration,
    pub cache_delay: Duration,
    host_delay: Duration,
    peer_delays: Vec<Duration>,
    /// From each host to the cache.
    pub fill_delays: Vec<Duration>,
    /// Region indices.
    host_regions: Vec<Option<usize>>,
    peer_regions: Vec<Option<usize>>,
    has_cache_egress: bool,
}

pub(super) struct Packet {
    /// When the packet reaches the receiver's downlink queue, or once past it, the receiver.
    pub at: Time,
    pub is_past_downlink: bool,
    pub sender: Node,
    /// Counts the sender's packets.
    pub sequence: u64,
    pub receiver: Node,
    pub payload: Payload,
}

pub(super) enum Payload {
    Datagram(Box<Datagram>),
    Segment(Box<Segment>),
    CacheSegment(Box<CacheSegment>),
    /// Crosses no link.
    Notice(Box<Notice>),
}

pub(super) struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
    /// The attacker and the number that it forged, for the checker.
    pub forgery: Option<(PeerId, ChunkNumber)>,
}

/// What one part of the simulator tells another. No state machine sees it.
pub(super) enum Notice {
    Attacker(AttackerNotice),
    /// To a host: a peer saw this step of the expulsion of an attacker.
    Observed(Trigger, PeerId),
}

/// The output of one thread's nodes, and the buffers that they share.
pub(super) struct Outbox {
    /// By the receiver's partition.
    pub packets: Vec<Vec<Packet>>,
    /// The packets that cross a shared link first.
    pub routed_packets: Vec<RoutedPacket>,
    pub records: Vec<Record>,
    #[expect(clippy::vec_box, reason = "the boxes are reused as packet payloads")]
    spare_datagrams: Vec<Box<Datagram>>,
}

impl Network {
    pub fn new(plan: &Plan) -> Self {
        let host_delay = convert_delay(plan.scenario.deployment.splitter_delay_ms);
        let classes = &plan.scenario.link_classes;
        let peer_delays: Vec<_> = plan
            .peers
            .iter()
            .map(|peer| convert_delay(classes[peer.link_class].delay_ms))
            .collect();
        let min_delay = peer_delays.iter().copied().fold(host_delay, Duration::min);
        let (deployment, regions) = (&plan.scenario.deployment, &plan.scenario.regions);
        let cache_delay = deployment.cdn_delay_ms.map(convert_delay);
        let get_transit_delay = |index: usize| convert_delay(regions[index].delay_ms);
        let min_transit_delay = (0..regions.len()).map(get_transit_delay).min();
        let delays_after_shared_queues = [
            min_transit_delay.map(|delay| delay + cache_delay.unwrap_or(min_delay).min(min_delay)),
            (deployment.cdn_egress_kbps.and(cache_delay)).map(|delay| delay + min_delay),
        ];
        let lookahead = (delays_after_shared_queues.into_iter().flatten())
            .fold(2 * min_delay, |lookahead, delay| lookahead.min(delay / 2))
            .max(MIN_LOOKAHEAD);
        let cache_delay = cache_delay.unwrap_or_default();
        let host_regions =
            Vec::from_iter((0..plan.hosts.len()).map(|index| plan.find_region(Node::Host(index))));
        let fill_delays = host_regions.iter().map(|region| {
            let transit_delay = region.map(get_transit_delay).unwrap_or_default();
            (host_delay + transit_delay + cache_delay).max(lookahead)
        });
        Self {
            lookahead,
            cache_delay,
            host_delay,
            peer_delays,
            fill_delays: fill_delays.collect(),
            host_regions,
            peer_regions: Vec::from_iter(
                (0..plan.peers.len()).map(|index| plan.find_region(Node::Peer(index))),
            ),
            has_cache_egress: deployment.cdn_egress_kbps.is_some(),
        }
    }

    pub fn get_region(&self, node: Node) -> Option<usize> {
        match node {
            Node::Host(index) => self.host_regions[index],
            Node::Peer(index) => self.peer_regions[index],
        }
    }

    /// Returns `None` if the path crosses no shared link.
    pub fn find_route(&self, sender: Node, receiver: Node) -> Option<Route> {
        let (from, to) = (self.get_region(sender)?, self.get_region(receiver)?);
        (from != to).then_some([SharedLink::ToCore(from), SharedLink::FromCore(to)].map(Some))
    }

    /// As [`Self::find_route`], between `peer` and the cache.
    pub fn find_cache_route(&self, peer: Node, is_from_cache: bool) -> Option<Route> {
        let region = self.get_region(peer);
        let route = match is_from_cache {
            true => [
                self.has_cache_egress.then_some(SharedLink::CacheEgress),
                region.map(SharedLink::FromCore),
            ],
            false => [region.map(SharedLink::ToCore), None],
        };
        route.iter().any(Option::is_some).then_some(route)
    }

    pub fn get_delay(&self, node: Node) -> Duration {
        match node {
            Node::Host(_) => self.host_delay,
            Node::Peer(index) => self.peer_delays[index],
        }
    }
}

impl Payload {
    /// Includes the IP header, and no fragmentation.
    pub fn get_wire_size(&self) -> usize {
        match self {
            Self::Datagram(datagram) => datagram.bytes.len() + UDP_HEADER_SIZE,
            Self::Segment(segment) => segment.get_wire_size(),
            Self::CacheSegment(segment) => segment.get_wire_size(),
            Self::Notice(_) => 0,
        }
    }
}

impl Outbox {
    pub fn new(partition_count: usize) -> Self {
        Self {
            packets: (0..partition_count).map(|_| Vec::new()).collect(),
            routed_packets: Vec::new(),
            records: Vec::new(),
            spare_datagrams: Vec::new(),
        }
    }

    pub fn push_packet(&mut self, packet: Packet) {
        let partition = match packet.receiver {
            Node::Host(_) => 0,
            Node::Peer(index) => index % self.packets.len(),
        };
        self.packets[partition].push(packet);
    }

    pub fn push_record(&mut self, at: Time, node: Node, event: Event) {
        self.records.push(Record { at, node, event });
    }

    /// Returns a datagram whose fields the caller must overwrite.
    pub fn allocate_datagram(&mut self) -> Box<Datagram> {
        self.spare_datagrams.pop().unwrap_or_else(|| {
            let address = SocketAddr::from(([0; 4], 0));
            Box::new(Datagram {
                source: address,
                destination: address,
                bytes: Vec::with_capacity(BUFFER_CAPACITY),
                forgery: None,
            })
        })
    }

    pub fn recycle_datagram(&mut self, mut datagram: Box<Datagram>) {
        if self.spare_datagrams.len() < MAX_SPARE_BUFFER_COUNT {
            datagram.forgery = None;
            self.spare_datagrams.push(datagram);
        }
    }
}

pub(super) fn convert_delay(delay_ms: f64) -> Duration {
    Duration::from_micros((delay_ms * 1e3) as u64)
}

/// The earliest packet is the greatest, so that a `BinaryHeap` yields it first.
impl Ord for Packet {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.sender, other.sequence).cmp(&(self.at, self.sender, self.sequence))
    }
}

impl PartialOrd for Packet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Packet {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Packet {}
