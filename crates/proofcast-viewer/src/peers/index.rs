//! What every tick needs to know of the teammates, in a few cache lines. A [`Peer`] takes five.

use proofcast_proto::wire::EdgeQuotas;
use proofcast_proto::{PeerId, Slot, Time};

use super::peer::Peer;

/// The hello times of this many slots fill two cache lines.
const HELLO_GROUP_SIZE: usize = 16;

#[derive(Default)]
pub(super) struct PeerIndex {
    /// In ascending order.
    neighbor_slots: Vec<Slot>,
    /// In the same order.
    neighbors: Vec<Neighbor>,
    /// By slot. [`Time::MAX`] for a vacant one.
    hello_times: Vec<Time>,
    /// The earliest of each [`HELLO_GROUP_SIZE`] of `hello_times`.
    group_hello_times: Vec<Time>,
    /// Whether the teammate gets the viewer's bursts to the mesh, by slot.
    burst_flags: Vec<bool>,
    /// The first byte of each peer ID, by slot.
    id_prefixes: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(super) struct Neighbor {
    pub slot: Slot,
    pub quotas: EdgeQuotas,
    pub is_reachable: bool,
    pub is_confirmed: bool,
    pub is_receive_only: bool,
    pub has_challenged_address: bool,
}

impl PeerIndex {
    pub fn neighbor_slots(&self) -> &[Slot] {
        &self.neighbor_slots
    }

    pub fn neighbors(&self) -> &[Neighbor] {
        &self.neighbors
    }

    /// Returns the indices of the slots whose hello is due, in ascending order.
    pub fn list_due_hellos(&self, now: Time) -> Vec<usize> {
        (self.group_hello_times.iter().enumerate())
            .filter(|(_, time)| now >= **time)
            .flat_map(|(group, _)| self.list_group_indices(group))
            .filter(|index| now >= self.hello_times[*index])
            .collect()
    }

    pub fn get_next_hello_time(&self) -> Time {
        (self.group_hello_times.iter().copied()).fold(Time::MAX, Time::min)
    }

    /// Yields the recipients of the viewer's bursts to the mesh, in ascending order.
    pub fn list_burst_slots(&self) -> impl Iterator<Item = Slot> {
        (self.burst_flags.iter().zip(0..=u16::MAX))
            .filter_map(|(accepts_bursts, index)| accepts_bursts.then_some(Slot(index)))
    }

    fn list_group_indices(&self, group: usize) -> std::ops::Range<usize> {
        group * HELLO_GROUP_SIZE..self.hello_times.len().min((group + 1) * HELLO_GROUP_SIZE)
    }

    /// Yields the slots that may have `peer_id`.
    pub fn list_candidates(&self, peer_id: PeerId) -> impl Iterator<Item = Slot> {
        (self.id_prefixes.iter().zip(0..=u16::MAX))
            .filter_map(move |(prefix, index)| (*prefix == peer_id.0[0]).then_some(Slot(index)))
    }

    /// Call it after each change of the teammate in `slot`.
    pub fn update_slot(&mut self, slot: Slot, peer: Option<&Peer>) {
        let index = usize::from(slot.0);
        if index >= self.hello_times.len() {
            self.hello_times.resize(index + 1, Time::MAX);
            self.id_prefixes.resize(index + 1, 0);
            self.burst_flags.resize(index + 1, false);
            (self.group_hello_times).resize(index / HELLO_GROUP_SIZE + 1, Time::MAX);
        }
        self.hello_times[index] = peer.map_or(Time::MAX, Peer::next_hello_at);
        let group = index / HELLO_GROUP_SIZE;
        let group_times = &self.hello_times[self.list_group_indices(group)];
        self.group_hello_times[group] = group_times.iter().copied().fold(Time::MAX, Time::min);
        self.burst_flags[index] = peer.is_some_and(Peer::accepts_bursts);
        self.id_prefixes[index] = peer.map_or(0, |peer| peer.entry().peer_id.0[0]);
        let neighbor = peer.and_then(|peer| {
            Some(Neighbor {
                slot,
                quotas: peer.entry().quotas?,
                is_reachable: peer.is_reachable(),
                is_confirmed: peer.is_confirmed(),
                is_receive_only: peer.entry().is_receive_only,
                has_challenged_address: peer.has_challenged_address(),
            })
        });
        match (self.neighbor_slots.binary_search(&slot), neighbor) {
            (Ok(position), Some(neighbor)) => self.neighbors[position] = neighbor,
            (Ok(position), None) => {
                self.neighbor_slots.remove(position);
                self.neighbors.remove(position);
            }
            (Err(position), Some(neighbor)) => {
                self.neighbor_slots.insert(position, slot);
                self.neighbors.insert(position, neighbor);
            }
            (Err(_), None) => {}
        }
    }
}

#[cfg(feature = "lab")]
impl super::PeerTable {
    pub fn add_working_set(&self, set: &mut crate::lab::WorkingSet) {
        set.set_peers(&self.peers);
        set.add_value(self.index.neighbors());
        set.add_value(self.index.neighbor_slots());
        set.add_value(&self.index.group_hello_times[..]);
    }

    pub fn get_peer_range(&self, slot: Slot) -> Option<std::ops::Range<usize>> {
        (self.peers.get(usize::from(slot.0))).map(crate::lab::get_address_range)
    }
}
