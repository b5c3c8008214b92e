//! The model of one node's access link. A path crosses the sender's uplink and the receiver's
//! downlink, and neither half needs the other, so each can live in its own process.
//!
//! An outbound datagram passes [`Nat::translate_outbound`], [`LinkHalf::corrupt_datagram`] and
//! [`LinkHalf::transmit_packet`]. An inbound one passes `transmit_packet` and
//! [`Nat::accepts_inbound`]. Each also passes [`LinkHalf::admit_datagram`].
//! A TCP segment passes only `transmit_packet`.

mod half;
mod nat;
mod packet_queue;
mod rate_cycle;
pub mod tcp;
#[cfg(test)]
mod tests;

use std::ops::Range;

use proofcast_proto::Time;
use rand::Rng;

pub use half::{DropCounts, LinkHalf};
pub use nat::Nat;
pub use packet_queue::PacketQueue;
pub use rate_cycle::RateCycle;

use crate::plan::{Node, Plan};
use crate::random::create_generator;
use crate::scenario::{Deployment, Direction, LinkClass, NatKind};

/// IPv4 and UDP.
pub const UDP_HEADER_SIZE: usize = 28;
/// IPv4 and TCP with timestamps.
pub const TCP_HEADER_SIZE: usize = 52;

/// Without `host_limits`, a host's downlink is a data-centre port.
const HOST_DOWNLINK_KBPS: f64 = 10_000_000.0;

pub struct Link {
    pub uplink: LinkHalf,
    pub downlink: LinkHalf,
    pub nat: Nat,
    /// When a host is cut off from the other hosts and the store.
    pub partitions: Vec<(Range<Time>, Direction)>,
}

impl Link {
    /// Returns the link of `node`, with the faults that the plan gives it.
    pub fn new(plan: &Plan, node: Node) -> Self {
        let class = get_link_class(plan, node);
        let faults = match node {
            Node::Host(_) => &[][..],
            Node::Peer(index) => &plan.peers[index].faults[..],
        };
        let create_half = |direction, domain| {
            LinkHalf::new(
                &class,
                direction,
                faults,
                create_generator(plan.scenario.seed, domain, get_generator_index(node)),
            )
            .with_rate_cycle(create_rate_cycle(plan, node))
        };
        Self {
            uplink: create_half(Direction::Uplink, "uplink"),
            downlink: create_half(Direction::Downlink, "downlink"),
            partitions: Vec::new(),
            nat: Nat::new(class.nat, plan.get_addresses(node), faults),
        }
    }

    /// Returns whether a partition cuts `direction`. For `Both`, either direction counts.
    pub fn is_partitioned(&self, now: Time, direction: Direction) -> bool {
        self.partitions.iter().any(|(interval, cut)| {
            interval.contains(&now)
                && (*cut == direction || [*cut, direction].contains(&Direction::Both))
        })
    }
}

pub fn get_link_class(plan: &Plan, node: Node) -> LinkClass {
    match node {
        Node::Host(_) => create_host_class(&plan.scenario.deployment),
        Node::Peer(index) => plan.scenario.link_classes[plan.peers[index].link_class].clone(),
    }
}

/// Returns the cycle of both halves of the link of `node`.
pub fn create_rate_cycle(plan: &Plan, node: Node) -> RateCycle {
    let phase =
        create_generator(plan.scenario.seed, "rate cycle", get_generator_index(node)).random();
    RateCycle::new(&get_link_class(plan, node).rate_cycle, phase)
}

fn get_generator_index(node: Node) -> u64 {
    match node {
        Node::Host(index) => 2 * index as u64,
        Node::Peer(index) => 2 * index as u64 + 1,
    }
}

fn create_host_class(deployment: &Deployment) -> LinkClass {
    LinkClass {
        name: "splitter".into(),
        share: 0.0,
        uplink_kbps: deployment.splitter_uplink_kbps,
        downlink_kbps: HOST_DOWNLINK_KBPS.max(deployment.splitter_uplink_kbps),
        delay_ms: deployment.splitter_delay_ms,
        jitter_ms: 0.0,
        loss_ratio: 0.0,
        burst_loss_interval_s: 0.0,
        burst_loss_duration_ms: 0.0,
        queue_ms: deployment.host_limits.clone().unwrap_or_default().queue_ms,
        mtu_bytes: 1500,
        drops_fragments: false,
        nat: NatKind::None,
        peers_per_address: 1,
        cpu_limit_cores: None,
        cpu_budget_cores: None,
        max_peer_count: None,
        max_upload_kbps: None,
        max_rendition_index: None,
        rate_cycle: Vec::new(),
        region: None,
    }
}
