//! The viewer's teammates: their keys, which of them it can reach, and how well they serve it.
//!
//! A member counts as reachable while it has been heard lately, because a datagram that passed both
//! NATs in one direction opens the way back. That one rule covers every NAT type and address family.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::outbox::Outbox;
use super::{Events, Recipient, ViewerConfig, ViewerEvent};
use crate::rate_limit::Usage;
use crate::time::millis;
use crate::wire::{Hello, Link, Resume, RosterEntry, RosterUpdate, Signal, compute_cookie};
use crate::{SecretKey, SessionId, Slot, StreamId, Time};

/// Two keepalives fit in the 30 s after which a NAT drops an idle mapping.
const KEEPALIVE_INTERVAL: Duration = millis(14_000);
const REACHABILITY_TIMEOUT: Duration = millis(32_000);
const FIRST_GREETING_RETRY: Duration = millis(400);

/// With a peer limit, a member that ignores this many greetings is left until its NAT entry expires.
const MAX_LIMITED_GREETING_COUNT: u32 = 3;

/// Greets a full team in half a second with half of a 1 Mb/s uplink.
const MAX_GREETINGS_PER_TICK: usize = 20;

/// By this time after a join, every reachable teammate has answered.
const SETTLING_TIME: Duration = millis(1_500);

const MUTE_DURATION: Duration = millis(10_000);
const FIRST_PENALTY: Duration = millis(500);
const MAX_PENALTY_EXPONENT: u32 = 6;

/// Sampling a few members spreads the requests and still finds one that just delivered.
const SOURCE_SAMPLE_SIZE: usize = 5;

pub(super) struct Roster {
    stream: StreamId,
    identity: SecretKey,
    cookie_secret: [u8; 32],
    max_peer_count: usize,
    own_entry: Option<(Slot, u32)>,
    peers: Vec<Option<Peer>>,
    peer_count: usize,
    /// Above every signal sequence of a dropped link: a member that returns may have kept its window.
    first_sequence: u32,
    reachable_slots: Vec<Slot>,
    settled_at: Time,
    /// No greeting is due before this time.
    pub next_greeting_at: Time,
    is_subscriber: bool,
}

pub(super) struct Peer {
    pub entry: RosterEntry,
    /// The roster's address, or another one that the member has proven.
    pub address: SocketAddr,
    /// Derived on first use.
    pub link: Option<Link>,
    pub repair_usage: Usage,
    pub reply_usage: Usage,
    pub signature_usage: Usage,
    pub pending_chunk_count: usize,
    pub muted_until: Time,
    heard_at: Option<Time>,
    delivered_at: Time,
    penalized_until: Time,
    failure_count: u32,
    greeted_at: Option<Time>,
    next_greeting_at: Time,
    /// The number of the next greeting that needs a reply, or 0 once the member has answered.
    greeting_attempt: u32,
    accepts_bursts: bool,
    serves_repair: bool,
}

impl Roster {
    pub fn new(config: &ViewerConfig, cookie_secret: [u8; 32]) -> Self {
        Self {
            stream: config.stream,
            identity: config.identity.clone(),
            cookie_secret,
            max_peer_count: config.max_peer_count.unwrap_or(usize::MAX),
            own_entry: None,
            peers: Vec::new(),
            peer_count: 0,
            first_sequence: 0,
            reachable_slots: Vec::new(),
            settled_at: Time::MAX,
            next_greeting_at: Time::MAX,
            is_subscriber: false,
        }
    }

    pub fn apply_update(&mut self, now: Time, update: RosterUpdate, events: &mut Events) {
        if update.is_snapshot {
            self.list_slots()
                .for_each(|slot| self.remove_peer(slot, events));
            self.settled_at = now + SETTLING_TIME;
        }
        self.own_entry = update.own_entry.or(self.own_entry);
        for (slot, entry) in update.entries {
            match (self.get_peer_mut(slot), entry) {
                (Some(peer), Some(entry))
                    if (peer.entry.peer_id, peer.entry.nonce) == (entry.peer_id, entry.nonce) =>
                {
                    if std::mem::replace(&mut peer.entry, entry).address != entry.address {
                        peer.restart_greeting(now);
                    }
                }
                _ => {
                    self.remove_peer(slot, events);
                    if let Some(entry) = entry.filter(|_| Some(slot) != self.own_slot()) {
                        self.add_peer(now, slot, entry, events);
                    }
                }
            }
        }
        self.next_greeting_at = now;
    }

    pub fn remove_peer(&mut self, slot: Slot, events: &mut Events) {
        if let Some(peer) = self
            .peers
            .get_mut(usize::from(slot.0))
            .and_then(Option::take)
        {
            self.peer_count -= 1;
            self.first_sequence = self
                .first_sequence
                .max(peer.link.map_or(0, |link| link.send_sequence));
            self.reachable_slots.retain(|reachable| *reachable != slot);
            events.push_back(ViewerEvent::PeerRemoved {
                peer_id: peer.entry.peer_id,
            });
        }
    }

    pub fn own_slot(&self) -> Option<Slot> {
        self.own_entry.map(|(slot, _)| slot)
    }

    pub fn peer_count(&self) -> usize {
        self.peer_count
    }

    pub fn reachable_slots(&self) -> &[Slot] {
        &self.reachable_slots
    }

    pub fn list_slots(&self) -> impl ExactSizeIterator<Item = Slot> + use<> {
        (0..self.peers.len()).map(|index| Slot(index as u16))
    }

    pub fn create_resume(&self, session: SessionId) -> Resume {
        let revisions = self
            .peers
            .iter()
            .map(|peer| peer.as_ref().map_or(0, |peer| peer.entry.revision))
            .collect();
        Resume {
            session,
            own_entry: self.own_entry,
            revisions,
        }
    }

    pub fn get_peer(&self, slot: Slot) -> Option<&Peer> {
        self.peers.get(usize::from(slot.0))?.as_ref()
    }

    pub fn get_peer_mut(&mut self, slot: Slot) -> Option<&mut Peer> {
        self.peers.get_mut(usize::from(slot.0))?.as_mut()
    }

    /// Returns the member after deriving its link.
    pub fn get_linked_peer(&mut self, slot: Slot) -> Option<&mut Peer> {
        let peer = self.peers.get_mut(usize::from(slot.0))?.as_mut()?;
        if peer.link.is_none() {
            peer.link = Link::between_peers(
                self.stream,
                &self.identity,
                self.own_entry?.1,
                &peer.entry.peer_id,
                peer.entry.nonce,
            );
            peer.link.as_mut()?.send_sequence = self.first_sequence;
        }
        Some(peer)
    }

    pub fn accepts_burst(&self, slot: Slot) -> bool {
        self.get_peer(slot).is_some_and(|peer| {
            peer.accepts_bursts && !peer.entry.is_offline && peer.heard_at.is_some()
        })
    }

    pub fn is_subscriber(&self) -> bool {
        self.is_subscriber
    }

    /// Returns whether the viewer reaches enough of the team to relay.
    pub fn is_in_mesh(&self, now: Time) -> bool {
        now + SETTLING_TIME / 2 >= self.settled_at
            && !self.is_subscriber
            && self.reachable_slots.len() * 5 > self.peer_count * 3
    }

    /// Returns whether a missing burst of a block sealed at `sealed_at` says something about its relay.
    pub fn expects_all_bursts(&self, sealed_at: Time) -> bool {
        sealed_at >= self.settled_at && self.is_in_mesh(sealed_at)
    }

    /// Returns whether every reachable teammate has had the time to answer.
    pub fn is_settled(&self, now: Time) -> bool {
        now >= self.settled_at
    }

    /// Greets everyone again, because the viewer's public address has changed.
    pub fn restart_greetings(&mut self, now: Time) {
        for peer in self.peers.iter_mut().flatten() {
            peer.heard_at = None;
            peer.restart_greeting(now);
        }
        self.reachable_slots.clear();
        self.settled_at = now + SETTLING_TIME;
        self.next_greeting_at = now;
    }

    /// Sends the hole-punching greetings and keepalives that are due.
    pub fn send_greetings(
        &mut self,
        now: Time,
        serves_repair: bool,
        random: &mut StdRng,
        outbox: &mut Outbox,
    ) {
        self.update_mode(now);
        if now < self.next_greeting_at || self.peers.is_empty() {
            return;
        }
        let entry_count = self
            .peers
            .iter()
            .flatten()
            .filter(|peer| peer.holds_nat_entry(now))
            .count();
        let mut vacancy_count = self.max_peer_count.saturating_sub(entry_count);
        let is_limited = self.is_limited();
        let mut budget = MAX_GREETINGS_PER_TICK;
        self.next_greeting_at = now + KEEPALIVE_INTERVAL;
        let first_index = random.random_range(0..self.peers.len());
        for index in (first_index..self.peers.len()).chain(0..first_index) {
            let Some(peer) = self.peers[index]
                .as_mut()
                .filter(|peer| !is_limited || peer.can_greet(now, vacancy_count > 0))
            else {
                continue;
            };
            if now >= peer.next_greeting_at && budget > 0 {
                let slot = Slot(index as u16);
                budget -= 1;
                vacancy_count -= usize::from(!peer.holds_nat_entry(now));
                if peer
                    .heard_at
                    .take_if(|heard_at| now - *heard_at > REACHABILITY_TIMEOUT)
                    .is_some()
                {
                    self.reachable_slots.retain(|reachable| *reachable != slot);
                }
                let needs_reply = peer.schedule_greeting(now);
                let address = if needs_reply {
                    peer.entry.address
                } else {
                    peer.address
                };
                let hello = Hello {
                    needs_reply,
                    accepts_bursts: !self.is_subscriber,
                    serves_repair,
                };
                outbox.push_signal(Recipient::PeerAt(slot, address), Signal::Hello(hello));
            }
            self.next_greeting_at = self.next_greeting_at.min(peer.next_greeting_at);
        }
    }

    /// Notes an authenticated datagram, and returns whether it came from the member's address.
    pub fn record_contact(&mut self, now: Time, slot: Slot, source: SocketAddr) -> bool {
        let is_limited = self.is_limited();
        let Some(peer) = self
            .get_peer_mut(slot)
            .filter(|peer| peer.address == source && (!is_limited || peer.holds_nat_entry(now)))
        else {
            return false;
        };
        if peer.heard_at.replace(now).is_none() {
            self.reachable_slots.push(slot);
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
        serves_repair: bool,
    ) -> Option<Signal> {
        let is_limited = self.is_limited();
        let peer = self
            .get_peer_mut(slot)
            .filter(|peer| !is_limited || peer.holds_nat_entry(now))?;
        peer.accepts_bursts = hello.accepts_bursts;
        peer.serves_repair = hello.serves_repair;
        if source != peer.entry.address && source != peer.address {
            return Some(Signal::PathChallenge(
                self.compute_path_cookie(slot, source)?,
            ));
        }
        self.confirm_address(now, slot, source);
        hello.needs_reply.then_some(Signal::Hello(Hello {
            needs_reply: false,
            accepts_bursts: !self.is_subscriber,
            serves_repair,
        }))
    }

    pub fn handle_path_response(
        &mut self,
        now: Time,
        slot: Slot,
        source: SocketAddr,
        cookie: [u8; 8],
    ) {
        if Some(cookie) == self.compute_path_cookie(slot, source) {
            self.confirm_address(now, slot, source);
        }
    }

    /// Picks a member to ask for chunks. `is_busy` marks those to avoid if there is a choice.
    pub fn select_source(
        &self,
        now: Time,
        random: &mut StdRng,
        is_busy: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        (0..SOURCE_SAMPLE_SIZE)
            .filter_map(|_| {
                let slot = *self.reachable_slots.choose(random)?;
                let peer = self.get_peer(slot)?;
                let rank = (
                    now >= peer.muted_until && !peer.entry.is_offline,
                    now >= peer.penalized_until,
                    peer.serves_repair,
                    !is_busy(slot),
                    peer.delivered_at,
                );
                Some((rank, slot))
            })
            .max_by_key(|(rank, _)| *rank)
            .map(|(_, slot)| slot)
    }

    fn add_peer(&mut self, now: Time, slot: Slot, entry: RosterEntry, events: &mut Events) {
        let index = usize::from(slot.0);
        self.peers
            .resize_with(self.peers.len().max(index + 1), || None);
        self.peers[index] = Some(Peer::new(now, entry));
        self.peer_count += 1;
        events.push_back(ViewerEvent::PeerAdded {
            peer_id: entry.peer_id,
        });
    }

    fn confirm_address(&mut self, now: Time, slot: Slot, address: SocketAddr) {
        if let Some(peer) = self.get_peer_mut(slot) {
            peer.address = address;
        }
        if self.record_contact(now, slot, address)
            && let Some(peer) = self
                .get_peer_mut(slot)
                .filter(|peer| peer.greeting_attempt > 0)
        {
            peer.greeting_attempt = 0;
            peer.next_greeting_at = now + KEEPALIVE_INTERVAL;
        }
    }

    fn compute_path_cookie(&self, slot: Slot, address: SocketAddr) -> Option<[u8; 8]> {
        Some(compute_cookie(
            &self.cookie_secret,
            self.get_peer(slot)?.entry.nonce.into(),
            address,
        ))
    }

    /// Returns whether the viewer may contact only a part of its team.
    fn is_limited(&self) -> bool {
        self.max_peer_count < self.peer_count
    }

    /// Switches to subscriptions while bursts would bring only a small part of each block.
    fn update_mode(&mut self, now: Time) {
        let is_subscriber = self.is_limited()
            || (now >= self.settled_at && self.reachable_slots.len() * 3 < self.peer_count);
        if std::mem::replace(&mut self.is_subscriber, is_subscriber) != is_subscriber {
            self.peers
                .iter_mut()
                .flatten()
                .filter(|peer| peer.heard_at.is_some())
                .for_each(|peer| peer.next_greeting_at = now);
            self.next_greeting_at = now;
        }
    }
}

impl Peer {
    fn new(now: Time, entry: RosterEntry) -> Self {
        Self {
            entry,
            address: entry.address,
            link: None,
            repair_usage: Usage::default(),
            reply_usage: Usage::default(),
            signature_usage: Usage::default(),
            pending_chunk_count: 0,
            muted_until: Time::MIN,
            heard_at: None,
            delivered_at: Time::MIN,
            penalized_until: Time::MIN,
            failure_count: 0,
            greeted_at: None,
            next_greeting_at: now,
            greeting_attempt: 1,
            accepts_bursts: true,
            serves_repair: false,
        }
    }

    pub fn record_delivery(&mut self, now: Time, was_requested: bool) {
        self.delivered_at = now;
        self.serves_repair |= !was_requested;
        if was_requested {
            self.failure_count /= 2;
        }
    }

    /// Gives the member no credit in receipts and no requests for a while.
    pub fn mute(&mut self, now: Time) {
        self.muted_until = now + MUTE_DURATION;
    }

    /// Avoids the member as a source, for longer after each failure.
    pub fn record_failure(&mut self, now: Time) {
        self.penalized_until = now + FIRST_PENALTY * (1 << self.failure_count);
        self.failure_count = (self.failure_count + 1).min(MAX_PENALTY_EXPONENT);
    }

    /// An unanswered greeting occupies an entry too, until the router's timeout.
    fn holds_nat_entry(&self, now: Time) -> bool {
        self.heard_at.is_some()
            || self
                .greeted_at
                .is_some_and(|greeted_at| now - greeted_at < REACHABILITY_TIMEOUT)
    }

    /// Returns whether a viewer with a peer limit may greet the member.
    fn can_greet(&self, now: Time, has_vacancy: bool) -> bool {
        if self.holds_nat_entry(now) {
            self.heard_at.is_some() || self.greeting_attempt <= MAX_LIMITED_GREETING_COUNT
        } else {
            has_vacancy
        }
    }

    fn restart_greeting(&mut self, now: Time) {
        self.greeting_attempt = 1;
        self.next_greeting_at = now;
    }

    /// Schedules the greeting after this one, and returns whether this one needs a reply.
    fn schedule_greeting(&mut self, now: Time) -> bool {
        let is_overdue = self
            .heard_at
            .is_none_or(|heard_at| now - heard_at > KEEPALIVE_INTERVAL + SETTLING_TIME);
        let needs_reply = is_overdue || self.greeting_attempt > 0;
        let mut interval = KEEPALIVE_INTERVAL;
        if needs_reply {
            interval = interval.min(FIRST_GREETING_RETRY * (1 << self.greeting_attempt.min(8)) / 2);
            self.greeting_attempt += 1;
        }
        self.greeted_at = Some(now);
        self.next_greeting_at = now + interval;
        needs_reply
    }
}
