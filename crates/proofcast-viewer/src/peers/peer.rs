//! One teammate: its roster entry, its link, and the schedule of hellos to it.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{Datagram, Link, Message, Origin, RosterEntry};
use proofcast_proto::{DatagramOutcome, StreamId, Time, millis};

use crate::sealing::{SealedDatagram, seal_datagram};

/// Two keepalives fit in the 30 s after which a NAT drops an idle mapping.
pub(super) const KEEPALIVE_INTERVAL: Duration = millis(14_000);

/// Every reachable teammate answers a hello within this time, two retries included.
pub(super) const SETTLING_TIME: Duration = millis(1_500);

/// A teammate is unreachable after this long without a datagram; exceeds a NAT's 30 s timeout.
const REACHABILITY_TIMEOUT: Duration = millis(32_000);

/// The delay before the second hello. It doubles up to `KEEPALIVE_INTERVAL`.
const FIRST_HELLO_RETRY_DELAY: Duration = millis(400);

/// A neighbor that has ignored this many hellos, which takes 1.2 s, is reported as unreachable.
const MAX_UNANSWERED_HELLO_COUNT: u32 = 2;

pub(crate) struct Peer {
    entry: RosterEntry,
    /// The roster's address, or another one that the teammate has proven.
    address: SocketAddr,
    /// Derived on first use.
    link: Option<Link>,
    /// `None` while the teammate is unreachable.
    last_received_at: Option<Time>,

    next_hello_at: Time,
    /// The number of the next hello that needs a reply, or 0 once the teammate has answered.
    hello_attempt: u32,
    accepts_bursts: bool,
    /// Whether it sees the viewer at another address than the roster's.
    has_challenged_address: bool,
    /// Whether the first hello is held back, to find out whether its own get through the NAT unasked.
    is_nat_test: bool,
    /// Whether it has become a neighbor after a silence, and nothing has arrived since.
    is_unconfirmed: bool,
}

impl Peer {
    pub(super) fn new(first_hello_at: Time, entry: RosterEntry) -> Self {
        Self {
            entry,
            address: entry.address,
            link: None,
            last_received_at: None,
            next_hello_at: first_hello_at,
            hello_attempt: 1,
            accepts_bursts: true,
            has_challenged_address: false,
            is_nat_test: false,
            is_unconfirmed: false,
        }
    }

    pub fn entry(&self) -> &RosterEntry {
        &self.entry
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn is_reachable(&self) -> bool {
        self.last_received_at.is_some() && !self.entry.is_offline
    }

    pub fn is_heard_since(&self, time: Time) -> bool {
        self.last_received_at >= Some(time)
    }

    /// A teammate of the mesh stays reachable for 32 s of a partition, so a new neighbor must answer first.
    pub(super) fn is_confirmed(&self) -> bool {
        self.is_reachable() && !self.is_unconfirmed
    }

    pub(super) fn has_spare_downlink(&self) -> bool {
        self.accepts_bursts
    }

    /// Returns whether the teammate gets the viewer's bursts to the mesh.
    pub fn accepts_bursts(&self) -> bool {
        self.accepts_bursts && !self.entry.is_bounded && self.is_reachable()
    }

    /// Reads what a datagram needs after its MAC. A mesh's table exceeds the CPU's cache, and these
    /// misses then overlap with that of the link's key.
    pub(super) fn prefetch_fields(&self) {
        let entry = &self.entry;
        std::hint::black_box((
            (self.address.port(), self.last_received_at.is_some()),
            (
                entry.peer_id.0[0],
                entry.is_receive_only,
                entry.account_seal.is_some(),
            ),
        ));
    }

    pub(super) fn next_hello_at(&self) -> Time {
        self.next_hello_at
    }

    pub(super) fn link(&self) -> Option<&Link> {
        self.link.as_ref()
    }

    pub(super) fn set_link(&mut self, link: Link) {
        self.link = Some(link);
    }

    pub(super) fn open_datagram(
        &mut self,
        stream: StreamId,
        datagram: Datagram,
    ) -> Result<Message, DatagramOutcome> {
        let link = self.link.as_mut().ok_or(DatagramOutcome::Unauthenticated)?;
        link.open(stream, datagram)
    }

    pub(super) fn seal_message(
        &mut self,
        origin: Origin,
        address: Option<SocketAddr>,
        has_small_mtu: bool,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SealedDatagram> {
        let address = address.or(Some(self.address));
        let needs_split = has_small_mtu || self.entry.needs_small_datagrams;
        (self.link.as_mut())
            .map(|link| seal_datagram(link, origin, address, needs_split, message, datagram))
    }

    /// Replaces the entry with a later one of the same membership.
    pub(super) fn update_entry(&mut self, now: Time, entry: RosterEntry) {
        let previous = std::mem::replace(&mut self.entry, entry);
        if previous.address != entry.address {
            self.restart_hellos(now);
        } else if previous.quotas.is_none() && entry.quotas.is_some() {
            self.is_unconfirmed = self.last_received_at < Some(now - SETTLING_TIME);
            self.check_reachability(now);
        }
    }

    pub(super) fn set_accepts_bursts(&mut self, accepts_bursts: bool) {
        self.accepts_bursts = accepts_bursts;
    }

    pub(super) fn set_address(&mut self, address: SocketAddr) {
        self.address = address;
    }

    /// Returns whether the teammate was unreachable before.
    pub(super) fn record_datagram(&mut self, now: Time) -> bool {
        self.is_unconfirmed = false;
        self.last_received_at.replace(now).is_none()
    }

    /// Returns whether the teammate has just become unreachable.
    pub(super) fn expire_reachability(&mut self, now: Time) -> bool {
        (self.last_received_at)
            .take_if(|received_at| now - *received_at > REACHABILITY_TIMEOUT)
            .is_some()
    }

    pub(super) fn reset_reachability(&mut self, now: Time) {
        (self.last_received_at, self.has_challenged_address) = (None, false);
        self.restart_hellos(now);
    }

    /// Starts hellos to a teammate from which nothing has arrived for a while.
    pub(super) fn check_reachability(&mut self, now: Time) -> bool {
        let is_due = self.hello_attempt == 0 && self.last_received_at < Some(now - SETTLING_TIME);
        if is_due {
            self.restart_hellos(now);
        }
        is_due
    }

    /// Returns whether neither replies to hellos nor other datagrams arrive.
    pub(super) fn is_silent(&self, now: Time) -> bool {
        self.hello_attempt > MAX_UNANSWERED_HELLO_COUNT
            && self.last_received_at < Some(now - SETTLING_TIME)
    }

    /// Holds the first hello back until the teammate has sent two.
    pub(super) fn start_nat_test(&mut self, now: Time) {
        (self.is_nat_test, self.next_hello_at) = (true, now + FIRST_HELLO_RETRY_DELAY * 3 / 2);
    }

    pub(super) fn is_nat_test(&self) -> bool {
        self.is_nat_test
    }

    pub(super) fn has_challenged_address(&self) -> bool {
        self.has_challenged_address
    }

    pub(super) fn record_path_challenge(&mut self) {
        self.has_challenged_address = true;
    }

    /// Schedules the hello after the one sent at `now`, and returns whether that one needs a reply.
    pub(super) fn schedule_next_hello(&mut self, now: Time) -> bool {
        let is_overdue = self.last_received_at < Some(now - (KEEPALIVE_INTERVAL + SETTLING_TIME));
        let needs_reply = is_overdue || self.hello_attempt > 0;
        self.is_nat_test = false;
        let mut interval = KEEPALIVE_INTERVAL;
        if needs_reply {
            interval = interval.min(FIRST_HELLO_RETRY_DELAY * (1 << self.hello_attempt.min(8)) / 2);
            self.hello_attempt += 1;
        }

        self.next_hello_at = now + interval;
        needs_reply
    }

    pub(super) fn stop_hello_retries(&mut self, now: Time) {
        if std::mem::take(&mut self.hello_attempt) > 0 {
            self.next_hello_at = now + KEEPALIVE_INTERVAL;
        }
    }

    pub(super) fn restart_hellos(&mut self, now: Time) {
        self.hello_attempt = 1;
        self.next_hello_at = now;
    }
}
