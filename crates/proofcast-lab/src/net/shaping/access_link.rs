//! One node's link model, shared by its UDP socket and its connections.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::net::SocketAddr;

use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashSet;
use proofcast_node::network::Transmit;
use proofcast_proto::{ChunkNumber, PeerId, Time};
use proofcast_viewer::lab::WorkingSet;

use super::{Packet, PacketHeader, create_packet};
use crate::history::{Event, Record, Traffic};
use crate::link::{Link, UDP_HEADER_SIZE, get_link_class};
use crate::net::clock::StreamClock;
use crate::net::prefetch::{prefetch_range, prefetch_value};
use crate::plan::{Node, Plan};
use crate::scenario::{Direction, FaultKind};
use crate::sync::lock_mutex;

#[derive(Clone)]
pub struct AccessLink {
    pub clock: StreamClock,
    pub(super) mtu_bytes: usize,
    state: Arc<Mutex<LinkState>>,
}

pub struct LinkState {
    /// An attacker adds one for each datagram that it gives to its socket.
    pub annotations: VecDeque<Annotation>,
    /// The forgery in the datagram that the socket is delivering. The recipient takes it.
    pub delivered_forgery: Option<(PeerId, ChunkNumber)>,
    /// At each of these times every open connection goes silent without being closed.
    pub connection_loss_times: Vec<Time>,
    /// That of the node's viewer, as of its last tick.
    pub working_set: WorkingSet,
    plan: Arc<Plan>,
    node: Node,
    pub link: Link,
    pub external_servers: ExternalServers,
    traffic: Traffic,
    /// What `external_servers.splitters` have offered to the downlink since `traffic_since`.
    splitter_traffic: Traffic,
    traffic_since: Time,
}

/// Servers that the lab does not run. They keep no history, so each peer counts what they send to it.
#[derive(Default)]
pub struct ExternalServers {
    pub splitters: Arc<HashSet<SocketAddr>>,
    pub cache: Option<SocketAddr>,
}

#[derive(Clone, Copy, Default)]
pub struct Annotation {
    pub spoofed_source: Option<SocketAddr>,
    pub forgery: Option<(PeerId, ChunkNumber)>,
}

impl AccessLink {
    pub fn new(plan: &Arc<Plan>, node: Node, clock: StreamClock) -> Self {
        let faults = match node {
            Node::Host(_) => &[][..],
            Node::Peer(index) => &plan.peers[index].faults,
        };
        let rebindings = faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::NatRebinding {});
        let state = LinkState {
            annotations: VecDeque::new(),
            delivered_forgery: None,

            connection_loss_times: rebindings.map(|fault| fault.interval.start).collect(),
            working_set: WorkingSet::default(),
            plan: plan.clone(),
            node,
            link: Link::new(plan, node),
            external_servers: ExternalServers::default(),
            traffic: Traffic::default(),
            splitter_traffic: Traffic::default(),
            traffic_since: clock.now(),
        };
        Self {
            clock,
            mtu_bytes: get_link_class(plan, node).mtu_bytes,
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn prefetch_state(&self) {
        prefetch_value(&*self.state);
        let state = self.lock_state();
        prefetch_value(state.working_set.ranges());
        (state.working_set.ranges().iter().cloned()).for_each(prefetch_range);
    }

    pub fn lock_state(&self) -> MutexGuard<'_, LinkState> {
        lock_mutex(&self.state)
    }
}

impl LinkState {
    /// Returns the traffic since the last call, which is due at every whole second.
    pub fn take_traffic(&mut self, now: Time) -> Record {
        Record {
            at: std::mem::replace(&mut self.traffic_since, now),
            node: self.node,
            event: Event::Traffic(std::mem::take(&mut self.traffic)),
        }
    }

    /// Returns the external splitters' traffic to this node as that of host 0, if there was any.
    /// Call it before [`Self::take_traffic`].
    pub fn take_splitter_traffic(&mut self) -> Option<Record> {
        let traffic = std::mem::take(&mut self.splitter_traffic);
        (traffic != Traffic::default()).then_some(Record {
            at: self.traffic_since,
            node: Node::Host(0),
            event: Event::Traffic(traffic),
        })
    }

    pub fn take_drop_counts(&mut self) -> Event {
        let counts = serde_json::json!({
            "uplink": self.link.uplink.take_drop_counts(),
            "downlink": self.link.downlink.take_drop_counts(),
        });
        Event::from_counters(
            if matches!(self.node, Node::Host(_)) {
                "drops.splitter"
            } else {
                "drops.peer"
            },
            &counts,
        )
    }

    /// Offers a packet of `size` bytes to one half, and returns when it leaves that half.
    fn transmit_packet(
        &mut self,
        now: Time,
        direction: Direction,
        remote: SocketAddr,
        size: usize,
    ) -> Option<Time> {
        if self.link.is_partitioned(now, direction)
            && matches!(self.plan.find_node(remote), Some(Node::Host(_)))
        {
            return None;
        }
        if direction == Direction::Uplink {
            return self.link.uplink.transmit_packet(now, remote, size);
        }
        let arrives_at = self.link.downlink.transmit_packet(now, remote, size)?;
        self.traffic.received_bytes += self.link.downlink.get_wire_size(size) as u64;
        Some(arrives_at)
    }

    pub(super) fn transmit_segment(
        &mut self,
        now: Time,
        direction: Direction,
        remote: SocketAddr,
        size: usize,
    ) -> Option<Time> {
        if direction == Direction::Uplink {
            self.traffic.sent_control_bytes += size as u64;
        } else if self.external_servers.cache == Some(remote) {
            self.traffic.cache_bytes += size as u64;
        } else if self.external_servers.splitters.contains(&remote) {
            self.splitter_traffic.sent_control_bytes += size as u64;
        }
        self.transmit_packet(now, direction, remote, size)
    }

    /// Offers a datagram of `size` bytes to the downlink, and returns when it leaves the downlink.
    pub(super) fn receive_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        size: usize,
    ) -> Option<Time> {
        if self.external_servers.splitters.contains(&source) {
            self.splitter_traffic.sent_datagram_bytes += size as u64;
        }
        self.transmit_packet(now, Direction::Downlink, source, size)
    }

    /// Passes a datagram through the NAT and the uplink, and appends what is not lost to `packets`.
    pub(super) fn send_datagram(
        &mut self,
        now: Time,
        transmit: &Transmit,
        packets: &mut Vec<Packet>,
    ) {
        let Annotation {
            spoofed_source,
            forgery,
        } = self.annotations.pop_front().unwrap_or_default();
        let (destination, mut payload) = (transmit.destination, Cow::from(&transmit.payload));
        let Some(source) =
            spoofed_source.or_else(|| self.link.nat.translate_outbound(now, destination))
        else {
            return;
        };
        if !self.link.uplink.admit_datagram(now, payload.len()) {
            return;
        }
        let size = payload.len() + UDP_HEADER_SIZE;
        let copy_count = match self.link.uplink.has_faults() {
            true => self.link.uplink.corrupt_datagram(now, payload.to_mut()),
            false => 1,
        };
        for _ in 0..copy_count {
            self.traffic.sent_datagram_bytes += self.link.uplink.get_wire_size(size) as u64;
            if let Some(transit_at) =
                self.transmit_packet(now, Direction::Uplink, destination, size)
            {
                let header = PacketHeader {
                    transit_at,
                    source,
                    destination,
                    forgery: forgery.map(Box::new),
                };
                packets.push(create_packet(header, &payload));
            }
        }
    }

    /// Returns whether the router lets in a datagram of `size` bytes that has crossed the downlink.
    pub(super) fn accept_datagram(
        &mut self,
        now: Time,
        header: &PacketHeader,
        size: usize,
    ) -> bool {
        self.link
            .nat
            .accepts_inbound(now, header.source, header.destination)
            && self.link.downlink.admit_datagram(now, size)
    }
}
