//! The viewer's teammates: their keys and addresses, and which of them it can reach.
//!
//! A teammate is reachable while its datagrams arrive, because a datagram that passed both NATs in
//! one direction opens the reverse path. That one rule covers every NAT type and address family.

mod index;
mod peer;
mod roster;

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use proofcast_proto::wire::{
    Datagram, EdgeQuotas, Hello, Link, MeshRole, Message, NatBehavior, Origin, RosterEntry,
    RosterUpdate, Scope, Signal, Slice, compute_cookie,
};
use proofcast_proto::{
    DatagramOutcome, PeerId, SecretKey, Slot, StreamId, Time, TimerTable, millis,
};

use crate::api::{PeerTransport, ViewerConfig, ViewerEvent, get_channel_address};
use crate::messages::{OutgoingSignal, Recipient};
use crate::sealing::SealedDatagram;
use index::PeerIndex;
pub(crate) use peer::Peer;
use peer::{KEEPALIVE_INTERVAL, SETTLING_TIME};
pub(crate) use roster::{BulletinState, Roster, RosterEffects};

/// Reaches a team of 500 in half a second.
const MAX_HELLOS_PER_TICK: usize = 20;

/// One hello of 70 bytes in every 10 ms takes about half of this.
const UPLINK_KBPS_PER_HELLO: u32 = 100;

/// The new teammates, by their count among the neighbors, that test whether the NAT is open. Members
/// behind symmetric NATs can use only such neighbors. With fewer neighbors, the delay would cost too much.
const NAT_TEST_RANKS: std::ops::Range<usize> = 12..15;

/// Hellos start when a data channel opens, or after this long, and then show it as unreachable.
const CHANNEL_SETUP_TIMEOUT: Duration = millis(5_000);

pub(crate) struct PeerTable {
    stream: StreamId,
    identity: SecretKey,
    cookie_secret: [u8; 32],
    has_channels: bool,
    /// The viewer's own slot and nonce.
    own_entry: Option<(Slot, u32)>,
    /// Indexed by slot. Change one through [`Self::update_peer`], which keeps `index` current.
    peers: Vec<Option<Peer>>,
    index: PeerIndex,
    peer_count: usize,
    /// Above every signal sequence of a dropped link: a member that returns may have kept its window.
    first_sequence: u32,
    reachable_slots: Vec<Slot>,
    /// The teammates in the mesh, and those of them that are reachable.
    mesh_count: usize,
    reachable_mesh_count: usize,
    accepts_bursts: bool,
    hellos_per_tick: usize,
    /// Whether a teammate has reached the viewer from an address that the viewer had not sent to.
    has_open_nat: bool,
    added_neighbor_count: usize,
    timers: TimerTable<Timer>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PeerChange {
    Added(Slot, PeerId),
    Removed(PeerId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// Runs for `SETTLING_TIME` from a roster snapshot or an address change, and then stays expired.
    Settling,
    /// The earliest deadline of a hello to any teammate.
    Hello,
}

impl PeerTable {
    pub fn new(config: &ViewerConfig, cookie_secret: [u8; 32]) -> Self {
        Self {
            stream: config.stream,
            identity: config.identity.clone(),
            cookie_secret,
            has_channels: config.peer_transport == PeerTransport::DataChannels,
            own_entry: None,
            peers: Vec::new(),
            index: PeerIndex::default(),
            peer_count: 0,
            first_sequence: 0,
            reachable_slots: Vec::new(),
            mesh_count: 0,
            reachable_mesh_count: 0,
            accepts_bursts: true,
            hellos_per_tick: MAX_HELLOS_PER_TICK,
            has_open_nat: false,
            added_neighbor_count: 0,
            timers: TimerTable::default(),
        }
    }

    pub fn own_entry(&self) -> Option<(Slot, u32)> {
        self.own_entry
    }

    pub fn peer_count(&self) -> usize {
        self.peer_count
    }

    /// Every teammate's slot is below this count.
    #[cfg(feature = "lab")]
    pub fn slot_count(&self) -> usize {
        self.peers.len()
    }

    pub fn reachable_slots(&self) -> &[Slot] {
        &self.reachable_slots
    }

    pub fn get_peer(&self, slot: Slot) -> Option<&Peer> {
        self.peers.get(usize::from(slot.0))?.as_ref()
    }

    pub fn get_peer_id(&self, slot: Slot) -> Option<PeerId> {
        Some(self.get_peer(slot)?.entry().peer_id)
    }

    pub fn neighbor_slots(&self) -> &[Slot] {
        self.index.neighbor_slots()
    }

    /// Returns `None` unless the teammate in `slot` is a neighbor.
    pub fn get_quotas(&self, slot: Slot) -> Option<EdgeQuotas> {
        self.get_peer(slot)?.entry().quotas
    }

    pub fn list_reachable_neighbors(&self) -> impl Iterator<Item = Slot> {
        (self.index.neighbors().iter())
            .filter_map(|neighbor| neighbor.is_reachable.then_some(neighbor.slot))
    }

    /// Returns the neighbors that have ignored the viewer's last hellos, and are not among its suppliers.
    pub fn list_silent_neighbors(&self, now: Time) -> impl Iterator<Item = Slot> {
        (self.index.neighbors().iter())
            .filter_map(|neighbor| (!neighbor.is_confirmed).then_some(neighbor.slot))
            .filter(move |slot| self.get_peer(*slot).is_some_and(|peer| peer.is_silent(now)))
    }

    /// Returns the reachable neighbors that the viewer may request media from, with their quotas.
    pub fn list_suppliers(&self) -> impl Iterator<Item = (Slot, EdgeQuotas)> {
        (self.index.neighbors().iter())
            .filter(|neighbor| neighbor.is_confirmed && !neighbor.is_receive_only)
            .filter(|neighbor| neighbor.quotas.download_percent > 0)
            .map(|neighbor| (neighbor.slot, neighbor.quotas))
    }

    /// Returns the teammates that a burst to `slice` goes to.
    pub fn list_recipients(&self, slice: Slice) -> Vec<Slot> {
        let mut slots = match slice.scope {
            Scope::Mesh => Vec::from_iter(self.index.list_burst_slots()),
            Scope::Stripe | Scope::Neighbors => self.list_reachable_neighbors().collect(),
        };
        slots.retain(|slot| slice.contains(*slot));
        slots
    }

    /// Returns the `index`th of the teammates that have downlink to spare for padding, in cyclic order.
    pub fn select_padding_recipient(&self, index: usize) -> Option<Slot> {
        let (earlier, later) = self
            .reachable_slots
            .split_at(index.checked_rem(self.reachable_slots.len())?);
        let has_room = |slot: &&Slot| self.get_peer(**slot).is_some_and(Peer::has_spare_downlink);
        later
            .iter()
            .chain(earlier)
            .find(has_room)
            .or(later.first())
            .copied()
    }

    /// Returns whether some relays of the mesh send their bursts to the viewer.
    pub fn gets_bursts(&self) -> bool {
        self.accepts_bursts && self.reachable_mesh_count > 0
    }

    pub fn get_mesh_role(&self, now: Time) -> MeshRole {
        match self.accepts_bursts {
            _ if self.is_settled(now) && !self.reaches_mesh() => MeshRole::Partial,
            true => MeshRole::Full,
            false => MeshRole::SendOnly,
        }
    }

    /// A minority of false challenges cannot make the NAT look symmetric.
    pub fn get_nat_behavior(&self) -> NatBehavior {
        match (self.index.neighbors().iter())
            .filter(|neighbor| neighbor.is_reachable)
            .map(|neighbor| {
                if neighbor.has_challenged_address {
                    1
                } else {
                    -1
                }
            })
            .sum::<i32>()
        {
            1.. => NatBehavior::Symmetric,
            _ if self.has_open_nat => NatBehavior::Open,
            _ => NatBehavior::Unknown,
        }
    }

    /// Returns whether most teammates have had the time to answer, so their hellos do not disturb a calibration.
    /// Until that ends the viewer is a slow supplier, which in a wave of joins most members are.
    pub fn can_calibrate(&self, now: Time) -> bool {
        let delay = (SETTLING_TIME * self.peer_count as u32 / 1_000)
            .clamp(SETTLING_TIME / 10, SETTLING_TIME / 2);
        self.is_settled(now + SETTLING_TIME - delay) && !self.reachable_slots.is_empty()
    }

    /// Returns whether every reachable teammate has had `SETTLING_TIME` to answer.
    pub fn is_settled(&self, now: Time) -> bool {
        self.timers.is_expired(Timer::Settling, now)
    }

    /// Returns whether every relay of the mesh should have reached the viewer with a block sealed at `sealed_at`.
    pub fn expects_all_bursts(&self, sealed_at: Time) -> bool {
        self.is_settled(sealed_at) && self.accepts_bursts && self.reaches_mesh()
    }

    pub fn get_hello_deadline(&self) -> Option<Time> {
        self.timers.get_deadline(Timer::Hello)
    }

    pub fn apply_update(&mut self, now: Time, update: RosterUpdate) -> Vec<PeerChange> {
        let mut changes = Vec::new();
        if update.is_snapshot {
            changes.extend(self.list_slots().filter_map(|slot| self.clear_slot(slot)));
            self.timers
                .set_deadline(Timer::Settling, now + SETTLING_TIME);
        }
        self.own_entry = update.own_entry.or(self.own_entry);
        for (slot, mut entry) in update.entries {
            if let Some(entry) = entry.as_mut().filter(|_| self.has_channels) {
                entry.address = get_channel_address(entry.peer_id);
            }
            if let (Some(peer), Some(entry)) = (self.get_peer(slot), entry)
                && (peer.entry().peer_id, peer.entry().nonce) == (entry.peer_id, entry.nonce)
                // The counts of the mesh depend on it, so a teammate that changes it is added anew.
                && peer.entry().is_bounded == entry.is_bounded
            {
                self.update_peer(slot, |peer| peer.update_entry(now, entry));
                continue;
            }
            changes.extend(self.clear_slot(slot));
            if let Some(entry) = entry
                && self.own_entry.is_none_or(|(own_slot, _)| slot != own_slot)
            {
                changes.push(self.add_peer(now, slot, entry));
                if entry.quotas.is_some() && !self.has_channels {
                    if !self.has_open_nat && NAT_TEST_RANKS.contains(&self.added_neighbor_count) {
                        self.update_peer(slot, |peer| peer.start_nat_test(now));
                    }
                    self.added_neighbor_count += 1;
                }
            }
        }
        self.timers.set_deadline(Timer::Hello, now);
        changes
    }

    pub fn remove_peer(&mut self, peer_id: PeerId) -> Option<PeerChange> {
        self.clear_slot(self.find_slot(peer_id)?)
    }

    pub fn find_slot(&self, peer_id: PeerId) -> Option<Slot> {
        (self.index.list_candidates(peer_id)).find(|slot| self.get_peer_id(*slot) == Some(peer_id))
    }

    pub fn handle_channel_opened(&mut self, now: Time, peer_id: PeerId) {
        if let Some(slot) = self.find_slot(peer_id) {
            self.update_peer(slot, |peer| peer.restart_hellos(now));
            self.timers.set_deadline(Timer::Hello, now);
        }
    }

    /// `stream` is that of the current rendition.
    pub fn open_datagram(
        &mut self,
        stream: StreamId,
        slot: Slot,
        datagram: Datagram,
    ) -> Result<Message, DatagramOutcome> {
        let peer = (self.get_linked_peer(slot)).ok_or(DatagramOutcome::Unauthenticated)?;
        peer.open_datagram(stream, datagram)
    }

    /// Replaces `datagram` with `message` for `slot`, at `address` or else at the address in use.
    /// `has_small_mtu` describes the viewer's own path. Returns `None` if the teammate is gone.
    pub fn seal_message(
        &mut self,
        slot: Slot,
        address: Option<SocketAddr>,
        has_small_mtu: bool,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SealedDatagram> {
        let origin = Origin::Peer(self.own_entry?.0);
        self.get_linked_peer(slot)?
            .seal_message(origin, address, has_small_mtu, message, datagram)
    }

    /// Returns whether the viewer is a tab with data channels, which reaches the splitter through a gateway.
    pub fn has_channels(&self) -> bool {
        self.has_channels
    }

    /// Marks every teammate as unreachable, because the viewer's public address has changed. A
    /// data channel does not depend on the address that the splitter sees, which is a gateway's.
    pub fn reset_reachability(&mut self, now: Time) {
        if self.has_channels {
            return;
        }
        for slot in self.list_slots() {
            self.update_peer(slot, |peer| peer.reset_reachability(now));
        }
        self.reachable_slots.clear();
        (self.reachable_mesh_count, self.has_open_nat) = (0, false);
        self.timers
            .set_deadline(Timer::Settling, now + SETTLING_TIME);
        self.timers.set_deadline(Timer::Hello, now);
    }

    /// Hellos must leave room for the viewer's requests.
    pub fn set_uplink(&mut self, uplink_kbps: u32) {
        self.hellos_per_tick =
            ((uplink_kbps / UPLINK_KBPS_PER_HELLO) as usize).clamp(1, MAX_HELLOS_PER_TICK);
    }

    /// Tells the mesh whether to send its bursts to the viewer.
    pub fn set_accepts_bursts(&mut self, now: Time, accepts_bursts: bool) {
        if std::mem::replace(&mut self.accepts_bursts, accepts_bursts) != accepts_bursts {
            for slot in self.list_slots() {
                self.update_peer(slot, |peer| peer.restart_hellos(now));
            }
            self.timers.set_deadline(Timer::Hello, now);
        }
    }

    /// Finds out whether the neighbor in `slot`, which answers no requests, can still be reached.
    pub fn check_reachability(&mut self, now: Time, slot: Slot) {
        if self.update_peer(slot, |peer| peer.check_reachability(now)) == Some(true) {
            self.timers.set_deadline(Timer::Hello, now);
        }
    }

    /// Returns the hole-punching hellos and keepalives that are due, and the report of the neighbors
    /// that ignore them.
    pub fn poll_hellos(&mut self, now: Time, random: &mut StdRng) -> Vec<OutgoingSignal> {
        if !self.timers.is_expired(Timer::Hello, now) || self.peers.is_empty() {
            return Vec::new();
        }
        let (mut hellos, mut silent_neighbors) = (Vec::new(), Vec::new());
        let first_index = random.random_range(0..self.peers.len());
        let mut due_indices = self.index.list_due_hellos(now);
        let earlier_count = due_indices.partition_point(|index| *index < first_index);
        due_indices.rotate_left(earlier_count);
        // The neighbors come first, because a new member's first blocks depend on them.
        due_indices.sort_by_key(|index| {
            let rank = self.neighbor_slots().binary_search(&Slot(*index as u16));
            rank.unwrap_or(usize::MAX)
        });
        for index in due_indices {
            if hellos.len() < self.hellos_per_tick
                && let Some(peer) = &mut self.peers[index]
            {
                let slot = Slot(index as u16);
                if peer.expire_reachability(now) {
                    self.reachable_slots.retain(|reachable| *reachable != slot);
                    self.reachable_mesh_count -= usize::from(!peer.entry().is_bounded);
                }
                silent_neighbors
                    .extend((peer.entry().quotas.is_some() && peer.is_silent(now)).then_some(slot));
                let needs_reply = peer.schedule_next_hello(now);
                let address = if needs_reply {
                    peer.entry().address
                } else {
                    peer.address()
                };
                let hello = Hello {
                    needs_reply,
                    accepts_bursts: self.accepts_bursts,
                };
                hellos.push((Recipient::PeerAt(slot, address), Signal::Hello(hello)));
                if address != peer.address() {
                    hellos.push((Recipient::Peer(slot), Signal::Hello(hello)));
                }
                self.index.update_slot(slot, Some(peer));
            }
        }
        let next_hello_at = (self.index.get_next_hello_time()).min(now + KEEPALIVE_INTERVAL);
        self.timers.set_deadline(Timer::Hello, next_hello_at);
        if !silent_neighbors.is_empty() {
            hellos.push((Recipient::Splitter, Signal::Unreachable(silent_neighbors)));
        }
        hellos
    }

    /// Records an authenticated datagram, and returns whether `source` is the teammate's proven address.
    pub fn record_contact(&mut self, now: Time, slot: Slot, source: SocketAddr) -> bool {
        let Some(peer) = (self.peers.get_mut(usize::from(slot.0)))
            .and_then(|peer| peer.as_mut().filter(|peer| peer.address() == source))
        else {
            return false;
        };
        let was_confirmed = peer.is_confirmed();
        if peer.record_datagram(now) {
            self.reachable_mesh_count += usize::from(!peer.entry().is_bounded);
            self.reachable_slots.push(slot);
        }
        if !was_confirmed {
            self.index.update_slot(slot, Some(peer));
        }
        true
    }

    /// Returns the reply to send to `source`.
    pub fn handle_hello(
        &mut self,
        now: Time,
        slot: Slot,
        source: SocketAddr,
        hello: Hello,
    ) -> Option<Signal> {
        self.update_peer(slot, |peer| peer.set_accepts_bursts(hello.accepts_bursts));
        let peer = self.get_peer(slot)?;
        if source != peer.entry().address && source != peer.address() {
            let cookie = self.compute_path_cookie(slot, source);
            return cookie.map(Signal::PathChallenge);
        }
        self.has_open_nat |= self.get_peer(slot).is_some_and(Peer::is_nat_test);
        self.confirm_address(now, slot, source);
        hello.needs_reply.then_some(Signal::Hello(Hello {
            needs_reply: false,
            accepts_bursts: self.accepts_bursts,
        }))
    }

    pub fn handle_path_challenge(&mut self, slot: Slot) {
        self.update_peer(slot, Peer::record_path_challenge);
    }

    pub fn handle_path_response(
        &mut self,
        now: Time,
        slot: Slot,
        source: SocketAddr,
        cookie: [u8; 8],
    ) {
        if Some(cookie) == self.compute_path_cookie(slot, source) {
            self.has_open_nat = true;
            self.confirm_address(now, slot, source);
        }
    }

    fn confirm_address(&mut self, now: Time, slot: Slot, address: SocketAddr) {
        self.update_peer(slot, |peer| peer.set_address(address));
        if self.record_contact(now, slot, address) {
            self.update_peer(slot, |peer| peer.stop_hello_retries(now));
        }
    }

    fn compute_path_cookie(&self, slot: Slot, address: SocketAddr) -> Option<[u8; 8]> {
        let nonce = self.get_peer(slot)?.entry().nonce;
        Some(compute_cookie(&self.cookie_secret, nonce.into(), address))
    }

    /// Returns whether the viewer reaches more than 60% of the mesh, which a relay to it must.
    fn reaches_mesh(&self) -> bool {
        self.reachable_mesh_count * 5 > self.mesh_count * 3
    }

    fn add_peer(&mut self, now: Time, slot: Slot, entry: RosterEntry) -> PeerChange {
        let index = usize::from(slot.0);
        self.peers
            .resize_with(self.peers.len().max(index + 1), || None);
        self.peers[index] = Some(Peer::new(
            now + CHANNEL_SETUP_TIMEOUT * self.has_channels.into(),
            entry,
        ));
        self.index.update_slot(slot, self.peers[index].as_ref());
        self.peer_count += 1;
        self.mesh_count += usize::from(!entry.is_bounded);
        PeerChange::Added(slot, entry.peer_id)
    }

    fn clear_slot(&mut self, slot: Slot) -> Option<PeerChange> {
        let peer = self.peers.get_mut(usize::from(slot.0))?.take()?;
        self.peer_count -= 1;
        if !peer.entry().is_bounded {
            self.mesh_count -= 1;
            self.reachable_mesh_count -= usize::from(self.reachable_slots.contains(&slot));
        }
        self.index.update_slot(slot, None);
        if let Some(link) = peer.link() {
            self.first_sequence = self.first_sequence.max(link.send_sequence());
        }
        self.reachable_slots.retain(|reachable| *reachable != slot);
        Some(PeerChange::Removed(peer.entry().peer_id))
    }

    fn list_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.peers.len()).map(|index| Slot(index as u16))
    }

    /// Returns `None` if `slot` is vacant.
    fn update_peer<T>(&mut self, slot: Slot, update: impl FnOnce(&mut Peer) -> T) -> Option<T> {
        let peer = self.peers.get_mut(usize::from(slot.0))?.as_mut()?;
        let result = update(peer);
        self.index.update_slot(slot, Some(peer));
        Some(result)
    }

    /// Returns the teammate after deriving its link.
    fn get_linked_peer(&mut self, slot: Slot) -> Option<&mut Peer> {
        let peer = self.peers.get_mut(usize::from(slot.0))?.as_mut()?;
        peer.prefetch_fields();
        if peer.link().is_none() {
            let ((_, own_nonce), entry) = (self.own_entry?, peer.entry());
            let mut link = Link::between_peers(
                self.stream,
                &self.identity,
                own_nonce,
                &entry.peer_id,
                entry.nonce,
            )?;
            link.advance_sequence(self.first_sequence);
            peer.set_link(link);
        }
        Some(peer)
    }
}

impl From<PeerChange> for ViewerEvent {
    fn from(change: PeerChange) -> Self {
        match change {
            PeerChange::Added(_, peer_id) => Self::PeerAdded { peer_id },
            PeerChange::Removed(peer_id) => Self::PeerRemoved { peer_id },
        }
    }
}

#[cfg(test)]
mod tests;
