//! Each member's state, and the graph of neighbors.

use std::collections::VecDeque;

use crate::bitmap::Bitmap;
use crate::config::{RING_SIZE, Time};
use crate::event::Message;
use crate::link::{Link, Nat};
use crate::random::Random;

#[derive(Clone, Copy, Default)]
pub struct NeighborBlock {
    pub number: usize,
    pub held: Bitmap,
    pub announced: Bitmap,
    pub pushed: Bitmap,
    pub is_interested: bool,
    pub retry_at: Time,
    pub announced_at: Time,
}

pub struct Neighbor {
    pub member: usize,
    pub reverse_index: usize,
    pub success_ratio: f64,
    pub response_time: Time,
    pub response_deviation: Time,
    pub blocks: [NeighborBlock; RING_SIZE],
    pub replies: VecDeque<(usize, Bitmap)>,
    /// This edge's part of the neighbor's quota: in proportion to the server's uplink, counted up to 10 Mb/s.
    pub quota_share: f64,
    pub quota_tokens: f64,
    pub subscribed_stripes: u32,
    pub advertised_delays: Vec<Time>,
}

impl Neighbor {
    pub fn get_block(&mut self, number: usize) -> &mut NeighborBlock {
        let block = &mut self.blocks[number % RING_SIZE];
        if block.number != number {
            *block = NeighborBlock {
                number,
                ..Default::default()
            };
        }
        block
    }
}

pub struct Request {
    pub neighbor: usize,
    pub pending: Bitmap,
    pub size: u32,
    pub sent_at: Time,
    pub timeout_at: Time,
    pub is_expired: bool,
}

#[derive(Default)]
pub struct MemberBlock {
    pub number: usize,
    pub first_seen_at: Time,
    pub held: Bitmap,
    /// The rest of a burst whose first packet has arrived.
    pub arriving: Bitmap,
    pub arriving_until: Time,
    pub unannounced_burst: bool,
    pub unsent_turn: Bitmap,
    pub turn: Bitmap,
    pub is_complete: bool,
    pub requests: Vec<Request>,
    pub want_at: Time,
    pub stripe_times: Vec<Option<Time>>,
    pub is_sampled: bool,
}

pub struct Member {
    pub class: usize,
    pub link: Link,
    pub is_attacker: bool,
    pub is_victim: bool,
    pub offline_until: Time,
    pub crash_times: Vec<Time>,
    pub outage_at: [Time; 2],
    pub uplink_free_at: Time,
    pub downlink_free_at: Time,
    pub is_transmitting: bool,
    pub bursts: VecDeque<(usize, Message)>,
    pub neighbors: Vec<Neighbor>,
    pub blocks: Vec<MemberBlock>,
    pub completion_times: Vec<Time>,
    pub demoted_until: Time,
    pub demotion_duration: Time,
    pub parents: Vec<Option<usize>>,
    pub stripe_delays: Vec<Time>,
    pub advertise_at: Time,
    pub byte_counts: [f64; 2],
    pub control_count: f64,
}

/// A random graph in which each edge joins two members whose NATs allow it.
pub fn connect_members(members: &mut [Member], degree: usize, random: &mut Random) {
    for target_degree in 1..=degree {
        for left in random.next_permutation(members.len()) {
            if members[left].neighbors.len() >= target_degree {
                continue;
            }
            let is_allowed = |right: &usize| {
                let nats = [members[left].link.nat, members[*right].link.nat];
                *right != left
                    && members[*right].neighbors.len() < degree
                    && members[left]
                        .neighbors
                        .iter()
                        .all(|neighbor| neighbor.member != *right)
                    && (!nats.contains(&Nat::Symmetric) || nats.contains(&Nat::Open))
            };
            let Some(right) = random
                .next_permutation(members.len())
                .into_iter()
                .find(is_allowed)
            else {
                continue;
            };
            let reverse_indices = [
                members[right].neighbors.len(),
                members[left].neighbors.len(),
            ];
            for ((owner, member), reverse_index) in [(left, right), (right, left)]
                .into_iter()
                .zip(reverse_indices)
            {
                members[owner].neighbors.push(Neighbor {
                    member,
                    reverse_index,
                    success_ratio: 0.95,
                    response_time: 150.,
                    response_deviation: 50.,
                    blocks: [NeighborBlock::default(); RING_SIZE],
                    replies: VecDeque::new(),
                    quota_share: 0.,
                    quota_tokens: 100.,
                    subscribed_stripes: 0,
                    advertised_delays: vec![],
                });
            }
        }
    }
    let get_weight = |member: &Member| member.link.uplink_kbps.min(10e3);
    for client in 0..members.len() {
        let edges: Vec<(usize, usize)> = members[client]
            .neighbors
            .iter()
            .map(|neighbor| (neighbor.member, neighbor.reverse_index))
            .collect();
        let total_weight: f64 = edges.iter().map(|edge| get_weight(&members[edge.0])).sum();
        for (server, index) in edges {
            members[server].neighbors[index].quota_share =
                get_weight(&members[server]) / total_weight;
        }
    }
}
