//! The links that many nodes share: the regions' transit links, and the HTTP cache's egress.
//!
//! Their queues need the packets of all threads in time order, so they run one window behind the
//! nodes. The lookahead is at most half of any delay that follows such a queue, so no packet is late.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use proofcast_proto::Time;

use super::network::{Outbox, Packet, convert_delay};
use crate::history::Event;
use crate::link::PacketQueue;
use crate::plan::{Node, Plan};

const QUEUE_MS: f64 = 50.0;

#[derive(Clone, Copy)]
pub(super) enum SharedLink {
    CacheEgress,
    /// From the region at this index to the core.
    ToCore(usize),
    FromCore(usize),
}

/// The links of a path, in order.
pub(super) type Route = [Option<SharedLink>; 2];

pub(super) struct RoutedPacket {
    /// Its time is when it reaches the next link of `route`.
    pub packet: Packet,
    pub route: Route,
    /// Follows the last link's delay.
    pub final_delay: Duration,
}

pub(super) struct SharedLinks {
    cache_egress: Option<Queue>,
    /// To the core and from it, by region index.
    transit: Vec<[Queue; 2]>,
    pending: BinaryHeap<RoutedPacket>,
}

struct Queue {
    name: String,
    bytes: PacketQueue,
    delay: Duration,
    drop_count: u64,
}

impl SharedLinks {
    pub fn new(plan: &Plan) -> Self {
        let create_queue = |name, rate_kbps: f64, delay_ms| Queue {
            name,
            bytes: PacketQueue::new(rate_kbps * 125.0, QUEUE_MS),
            delay: convert_delay(delay_ms),
            drop_count: 0,
        };
        let transit = plan.scenario.regions.iter().map(|region| {
            ["to_core", "from_core"].map(|direction| {
                let name = format!("transit_drops.{}.{direction}", region.name);
                create_queue(name, region.transit_kbps, region.delay_ms)
            })
        });
        Self {
            cache_egress: (plan.scenario.deployment.cdn_egress_kbps)
                .map(|rate_kbps| create_queue("cache_egress_drops".into(), rate_kbps, 0.0)),
            transit: transit.collect(),
            pending: BinaryHeap::new(),
        }
    }

    /// Takes `arrivals`, which must complete the packets that were sent before `window_start`, and
    /// forwards those that reach a link before then. None reaches its receiver before `window_end`.
    pub fn forward_packets(
        &mut self,
        arrivals: Vec<RoutedPacket>,
        window_start: Time,
        window_end: Time,
        outbox: &mut Outbox,
    ) {
        self.pending.extend(arrivals);
        while let Some(mut routed) = (self.pending.peek_mut())
            .filter(|routed| routed.packet.at < window_start)
            .map(PeekMut::pop)
        {
            let queue = match routed.route.iter_mut().find_map(Option::take) {
                Some(SharedLink::CacheEgress) => self.cache_egress.as_mut(),
                Some(SharedLink::ToCore(index)) => Some(&mut self.transit[index][0]),
                Some(SharedLink::FromCore(index)) => Some(&mut self.transit[index][1]),
                None => None,
            };
            let queue = queue.expect("a pending packet has a next link, and the scenario has it");
            let Some(at) = queue
                .bytes
                .transmit_units(routed.packet.at, routed.packet.payload.get_wire_size())
            else {
                queue.drop_count += 1;
                continue;
            };
            routed.packet.at = at + queue.delay;
            if routed.route.iter().any(Option::is_some) {
                self.pending.push(routed);
            } else {
                routed.packet.at = (routed.packet.at + routed.final_delay).max(window_end);
                outbox.push_packet(routed.packet);
            }
        }
    }

    pub fn finish_run(&self, end_at: Time, outbox: &mut Outbox) {
        for queue in self.transit.iter().flatten().chain(&self.cache_egress) {
            let event = Event::from_counters(&queue.name, &queue.drop_count);
            outbox.push_record(end_at, Node::Host(0), event);
        }
    }
}

impl Ord for RoutedPacket {
    fn cmp(&self, other: &Self) -> Ordering {
        self.packet.cmp(&other.packet)
    }
}

impl PartialOrd for RoutedPacket {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RoutedPacket {
    fn eq(&self, other: &Self) -> bool {
        self.packet == other.packet
    }
}

impl Eq for RoutedPacket {}
