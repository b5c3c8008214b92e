//! What every tick needs to know of the teammates, in a few cache lines. A [`Peer`] takes five.

use proofcast_proto::wire::EdgeQuotas;
use proofcast_proto::{PeerId, Slot, Time};

use super::peer::Peer;

#[derive(Default)]
pub(super) struct PeerIndex {
    /// In ascending order.
    neighbor_slots: Vec<Slot>,
    /// In the same order.
    neighbors: Vec<Neighbor>,
    /// By slot. [`Time::MAX`] for a vacant one.
    hello_times: Vec<Time>,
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

    pub fn hello_times(&self) -> &[Time] {
        &self.hello_times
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
        }
        self.hello_times[index] = peer.map_or(Time::MAX, Peer::next_hello_at);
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
    }

    pub fn get_peer_range(&self, slot: Slot) -> Option<std::ops::Range<usize>> {
        (self.peers.get(usize::from(slot.0))).map(crate::lab::get_address_range)
    }
}
