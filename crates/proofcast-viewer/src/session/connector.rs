//! Finds a splitter that admits the viewer. The old connection stays up until a new one is welcomed.

mod first_contacts;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use self::first_contacts::FirstContacts;
use super::paths::{MAX_TAKEOVER_DELAY, SplitterPaths};
use crate::api::ViewerEvent;
use litemap::LiteMap;
use proofcast_proto::wire::{MAX_FAILED_ADDRESS_COUNT, ProbeVerdict, Refusal};
use proofcast_proto::{Backoff, ConnectionId, PeerId, Time, millis};

/// A host without power answers nothing, so the next address is tried in parallel after this long.
/// A join gets the duration of its handshake on top.
const ATTEMPT_INTERVAL: Duration = millis(250);
const ATTEMPT_TIMEOUT: Duration = millis(8_000);

/// TCP doubles the interval between its SYNs. So a viewer that has lost its splitter, as in an outage
/// of its own, opens another connection after this long, and starts a round every second.
const ATTEMPT_REPEAT_DELAY: Duration = millis(2_000);
const MAX_RECOVERY_RETRY_DELAY: Duration = millis(1_000);

/// Replaces `ATTEMPT_REPEAT_DELAY` if media needs the connection; less than TCP's 1 s SYN timeout.
const URGENT_REPEAT_DELAY: Duration = millis(300);

/// A newcomer connects if its probe is unanswered for this long, as where UDP is blocked. After a refusal
/// it waits for [`MAX_RECOVERY_RETRY_DELAY`], because the reply may be in the splitter's queue.
const PROBE_TIMEOUT: Duration = millis(150);

/// A connection is closed if its join is unanswered for this long, the duration of a takeover.
const JOIN_TIMEOUT: Duration = millis(3_000);

/// A splitter that a joining viewer has told of a later epoch takes a still later one within this time,
/// which covers a round trip to its sealer. If it must first reserve one, the viewer tells it again.
const RENEWAL_TIMEOUT: Duration = millis(300);

/// The delay between two rounds of addresses starts here and grows by 30% per round.
const MIN_RETRY_DELAY: Duration = millis(300);
const MAX_RETRY_DELAY: Duration = millis(5_000);

/// An address that has refused a handshake, or left an attempt unanswered, is skipped for at least this long.
const ADDRESS_BACKOFF: Backoff = Backoff::new(millis(100), millis(2_000));

/// A refusal is not authenticated, so it closes one address for at most this long, plus the jitter.
const MAX_REFUSAL_DELAY: Duration = millis(20_000);

/// Splitters with different views of the directory could redirect in a circle.
const MAX_REDIRECTS_PER_ROUND: u32 = 4;

/// A splitter has failed the viewer if the search still runs this long after a redirect to it.
/// It exceeds a takeover and the pause in admissions that follows one.
const REDIRECT_TIMEOUT: Duration = millis(2_000);

/// Closing a connection does not recall its join. A splitter may still admit it for this long: three
/// times the 5 s for which it waits for a join, to allow for a gateway and for the notice of the result.
const MAX_JOIN_LIFETIME: Duration = millis(15_000);

/// No splitter keeps the session of a silent member for longer.
const MAX_RESUME_DELAY: Duration = millis(30_000);

pub(super) struct Connector {
    link_addresses: Vec<SocketAddr>,
    contacts: FirstContacts,
    other_group_addresses: Vec<SocketAddr>,
    /// The link addresses at which a connection has failed to open.
    failed_addresses: LiteMap<SocketAddr, ()>,
    /// Whether UDP has failed over IPv4 and over IPv6, in that order.
    is_udp_blocked: [bool; 2],
    current: Option<Connection>,
    /// When each join without an answer was sent. Any of them may yet replace the session.
    unanswered_joins: LiteMap<ConnectionId, Time>,
    search: Option<Search>,
    /// Whether the viewer has UDP and has never been admitted, so that a probe precedes a connection.
    may_probe: bool,
    has_probed: bool,
    next_id: ConnectionId,
    events: VecDeque<ViewerEvent>,
}

#[derive(Clone, Copy)]
struct Connection {
    id: ConnectionId,
    address: SocketAddr,
    /// Whether a join awaits its answer.
    is_joining: bool,
    /// When the connection was started, or the join was sent.
    started_at: Time,
}

#[derive(Clone, Copy)]
struct Probe {
    address: SocketAddr,
    connect_at: Time,
}

#[derive(Default)]
struct Search {
    /// The attempt that awaits the reply to its probe.
    probe: Option<Probe>,
    /// The addresses of that probe, until one replies. A redirect still counts after the probe's timeout.
    probed_addresses: Vec<SocketAddr>,
    /// Tried first in each round.
    preferred_addresses: Vec<SocketAddr>,
    /// Of the groups that may host the viewer's team. They follow `preferred_addresses`.
    host_addresses: Vec<SocketAddr>,
    /// Of the viewer's group, which the link need not list.
    own_addresses: Vec<SocketAddr>,
    /// Whether a round continues with the other groups' addresses, the link's and `own_addresses`.
    is_wide: bool,
    /// The addresses still to try in this round.
    queue: VecDeque<SocketAddr>,
    attempts: Vec<Connection>,
    start_at: Time,
    next_attempt_at: Time,
    retry_delay: Duration,
    redirect_count: u32,
    /// The addresses that have redirected a join of this search.
    redirect_sources: LiteMap<SocketAddr, ()>,
    /// Each round that a refusal has ended makes the later ones start one address further.
    refused_round_count: usize,
    /// From when each address counts as having failed the viewer.
    failure_times: LiteMap<SocketAddr, Time>,
    /// Of the addresses that are overloaded, or redirect to one that is.
    backoffs: LiteMap<SocketAddr, Backoff>,
    /// Those whose attempts have stalled since the last timeout.
    silent_addresses: Vec<SocketAddr>,
    has_met_overload: bool,
    /// Whether the search ends if the current connection turns out to work.
    is_optional: bool,
    /// Whether the search only tries other splitters of the own group, and ends if none admits the viewer.
    is_trial: bool,
    /// Whether all addresses are tried at once.
    is_urgent: bool,
}

impl Connector {
    pub fn new(now: Time, link_addresses: Vec<SocketAddr>) -> Self {
        let mut connector = Self {
            link_addresses,
            contacts: FirstContacts::default(),
            other_group_addresses: Vec::new(),
            failed_addresses: LiteMap::new(),
            is_udp_blocked: [false; 2],
            current: None,
            unanswered_joins: LiteMap::new(),
            search: None,
            may_probe: false,
            has_probed: false,
            next_id: ConnectionId(0),
            events: VecDeque::new(),
        };
        connector.start_search(now, Vec::new(), false);
        connector
    }

    pub fn with_probes(self, may_probe: bool) -> Self {
        Self { may_probe, ..self }
    }

    /// Makes each round start at the link's addresses that `peer_id` selects.
    pub fn with_identity(mut self, peer_id: PeerId) -> Self {
        self.contacts = FirstContacts::new(peer_id);
        if let Some(search) = self.search.take() {
            self.start_search(search.start_at, Vec::new(), false);
        }
        self
    }

    pub fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop_front()
    }

    pub fn allocate_id(&mut self) -> ConnectionId {
        self.next_id.0 += 1;
        self.next_id
    }

    pub fn link_addresses(&self) -> &[SocketAddr] {
        &self.link_addresses
    }

    pub fn current_id(&self) -> Option<ConnectionId> {
        self.current.map(|connection| connection.id)
    }

    pub fn is_current(&self, id: ConnectionId) -> bool {
        self.current.is_some_and(|connection| connection.id == id)
    }

    /// Returns whether another of the viewer's own joins may still end the current session.
    pub fn may_replace_itself(&self, now: Time) -> bool {
        (self.unanswered_joins.values()).any(|sent_at| now - *sent_at < MAX_JOIN_LIFETIME)
    }

    /// Returns the splitters that should have admitted the viewer in this search, and have not.
    pub fn list_failed_splitters(&self, now: Time) -> Vec<SocketAddr> {
        (self.search.iter().flat_map(|search| &search.failure_times))
            .filter_map(|(address, failed_at)| (now >= *failed_at).then_some(*address))
            .take(MAX_FAILED_ADDRESS_COUNT)
            .collect()
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn has_every_address_failed(&self) -> bool {
        (self.link_addresses.iter()).all(|address| self.failed_addresses.contains_key(address))
    }

    /// Notes that the current connection's address passes no UDP. A firewall often treats the two
    /// address families differently, so the viewer joins once more over the other one.
    pub fn handle_udp_blocked(&mut self, now: Time) {
        let Some(current) = self.current.filter(|_| !self.is_searching()) else {
            return;
        };
        let is_ipv6 = current.address.is_ipv6();
        if !std::mem::replace(&mut self.is_udp_blocked[usize::from(is_ipv6)], true) {
            let mut addresses = self.link_addresses.clone();
            addresses.retain(|address| !self.is_udp_blocked[usize::from(address.is_ipv6())]);
            // Later searches start with the family that may work.
            (self.link_addresses).sort_by_key(|address| address.is_ipv6() == is_ipv6);
            if !addresses.is_empty() {
                self.start_search(now, addresses, false);
            }
        }
    }

    pub fn is_joining(&self, id: ConnectionId) -> bool {
        (self.search.iter().flat_map(|search| &search.attempts))
            .any(|attempt| attempt.id == id && attempt.is_joining)
    }

    /// Returns whether the join on `id` went to another group than the viewer's, whose own splitters
    /// may still hold its session.
    pub fn may_resume_elsewhere(&self, now: Time, id: ConnectionId, paths: &SplitterPaths) -> bool {
        self.search.as_ref().is_some_and(|search| {
            now - search.start_at < MAX_RESUME_DELAY
                && (search.attempts.iter())
                    .any(|attempt| attempt.id == id && !paths.contains_address(attempt.address))
        })
    }

    /// From `start_at`, tries `addresses`, or the link's if it is empty. A running search continues instead.
    pub fn start_search(&mut self, start_at: Time, addresses: Vec<SocketAddr>, is_optional: bool) {
        let trial = self.search.take_if(|search| search.is_trial);
        if let Some(search) = &mut self.search {
            search.is_optional &= is_optional;
            return;
        }
        let search = self.search.insert(Search {
            attempts: trial.map_or(Vec::new(), |trial| trial.attempts),
            is_wide: addresses.is_empty(),
            preferred_addresses: addresses,
            start_at,
            next_attempt_at: start_at,
            retry_delay: MIN_RETRY_DELAY,
            is_optional,
            ..Search::default()
        });
        search.queue = search.create_round(
            &self.other_group_addresses,
            self.contacts.list_addresses(&self.link_addresses),
        );
    }

    /// Tries `addresses` for the duration of a takeover, unless another search runs.
    pub fn start_trial_search(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        if self.search.as_ref().is_none_or(|search| search.is_trial) {
            self.start_search(now, addresses, false);
            (self.search.iter_mut()).for_each(|search| search.is_trial = true);
        }
    }

    /// Ends a search of [`Self::start_trial_search`], because the own splitter has media again.
    pub fn cancel_trial_search(&mut self) {
        let is_trial = |search: &mut Search| search.is_trial && search.host_addresses.is_empty();
        if let Some(search) = self.search.take_if(is_trial) {
            close_connections(search.attempts, &mut self.events);
        }
    }

    /// Joins at `addresses` of other groups at once, beside a running search or else as a trial.
    pub fn try_hosts(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        let search = self.search.get_or_insert_with(|| Search {
            start_at: now,
            retry_delay: MIN_RETRY_DELAY,
            is_trial: true,
            ..Search::default()
        });
        if !search.is_wide {
            let known = std::mem::replace(&mut search.host_addresses, addresses.clone());
            let new_addresses = addresses.into_iter().filter(|other| !known.contains(other));
            search.extend_round(now, new_addresses.collect());
            search.is_urgent = true;
        }
    }

    /// Returns whether the join on `id` only asks for a move, because the viewer still waits for its own group.
    pub fn is_move_only(&self, id: ConnectionId) -> bool {
        (self.search.as_ref().zip(self.find_attempt_address(id))).is_some_and(
            |(search, address)| !search.is_wide && search.host_addresses.contains(&address),
        )
    }

    /// Returns whether the join on `id` follows from [`Self::start_trial_search`].
    pub fn is_trial(&self, id: ConnectionId) -> bool {
        self.search.as_ref().is_some_and(|search| search.is_trial) && !self.is_move_only(id)
    }

    /// Leaves the join on `id` open, and lets it time out after [`RENEWAL_TIMEOUT`].
    pub fn await_renewal(&mut self, now: Time, id: ConnectionId) {
        let mut attempts = (self.search.iter_mut()).flat_map(|search| &mut search.attempts);
        if let Some(attempt) = attempts.find(|attempt| attempt.id == id) {
            attempt.started_at = now + RENEWAL_TIMEOUT - JOIN_TIMEOUT;
        }
    }

    /// Calls [`Self::include_all_groups`] once no takeover can be expected in the own group.
    pub fn widen_search(
        &mut self,
        now: Time,
        group_heard_at: Time,
        own_addresses: impl Iterator<Item = SocketAddr>,
    ) {
        if (self.search.as_ref())
            .is_some_and(|search| now - search.start_at.min(group_heard_at) >= MAX_TAKEOVER_DELAY)
        {
            self.include_all_groups(now, own_addresses);
        }
    }

    /// Extends a running search to all groups. `own_addresses` are the own group's, where a move that has failed ends.
    pub fn include_all_groups(
        &mut self,
        now: Time,
        own_addresses: impl Iterator<Item = SocketAddr>,
    ) {
        if let Some(search) = &mut self.search
            && !(search.is_wide || search.is_trial)
        {
            search.is_wide = true;
            search.is_urgent = false;
            search.retry_delay = MIN_RETRY_DELAY;
            search.own_addresses = own_addresses.collect();
            for address in &search.preferred_addresses {
                search.failure_times.insert(*address, now);
            }
            let mut round = search.create_round(
                &self.other_group_addresses,
                self.contacts.list_addresses(&self.link_addresses),
            );
            round.retain(|address| !search.preferred_addresses.contains(address));
            search.extend_round(now, round);
        }
    }

    pub fn replace_other_groups(&mut self, addresses: Vec<SocketAddr>) {
        self.other_group_addresses = addresses;
    }

    /// A wide search tries the addresses that are new without its retry delay.
    pub fn replace_link_addresses(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        if let Some(search) = self.search.as_mut().filter(|search| search.is_wide) {
            let known_addresses = search.create_round(
                &self.other_group_addresses,
                self.contacts.list_addresses(&self.link_addresses),
            );
            let new_addresses = addresses
                .iter()
                .filter(|address| !known_addresses.contains(address));
            let delay = ATTEMPT_INTERVAL * u32::from(!known_addresses.is_empty());
            search.extend_round(now + delay, new_addresses.copied().collect());
        }
        (self.failed_addresses).retain(|address, ()| addresses.contains(address));
        self.link_addresses = addresses;
        (self.link_addresses)
            .sort_by_key(|address| self.is_udp_blocked[usize::from(address.is_ipv6())]);
    }

    /// Makes a running search join every splitter at once. A standby holds such a join until the
    /// takeover is decided, so the successor's first block finds the viewer connected.
    /// A wide search stays sequential, because several groups could admit the viewer.
    pub fn mark_search_urgent(&mut self) {
        if let Some(search) = self.search.as_mut().filter(|search| !search.is_wide) {
            search.is_urgent = true;
        }
    }

    /// Makes a running search continue now, because the route to the splitters has changed.
    pub fn skip_retry_delay(&mut self) {
        if let Some(search) = &mut self.search {
            (search.next_attempt_at, search.retry_delay) = (search.start_at, MIN_RETRY_DELAY);
            search.backoffs.clear();
        }
    }

    pub fn cancel_optional_search(&mut self, now: Time) {
        if let Some(search) = self.search.take_if(|search| {
            let has_trial_ended = search.is_trial && now - search.start_at >= MAX_TAKEOVER_DELAY;
            (search.is_optional || has_trial_ended)
                && !search.attempts.iter().any(|attempt| attempt.is_joining)
        }) {
            close_connections(search.attempts, &mut self.events);
        }
    }

    /// Closes the connection of the last welcome. A search continues.
    pub fn close_current(&mut self) {
        close_connections(self.current.take(), &mut self.events);
    }

    pub fn close_all(&mut self) {
        self.close_current();
        if let Some(search) = self.search.take() {
            close_connections(search.attempts, &mut self.events);
        }
    }

    /// Returns the addresses to probe. The next attempt waits for the first of their verdicts.
    pub fn handle_timeout(&mut self, now: Time, random: &mut StdRng) -> Vec<SocketAddr> {
        let Some(search) = &mut self.search else {
            return Vec::new();
        };
        if let Some(probe) = search.probe.take_if(|probe| now >= probe.connect_at) {
            self.events
                .push_back(search.start_attempt(now, probe.address, &mut self.next_id));
        }
        let is_expired = |attempt: &mut Connection| match attempt.is_joining {
            true => now - attempt.started_at >= JOIN_TIMEOUT,
            false => now - attempt.started_at >= ATTEMPT_TIMEOUT,
        };
        let expired = Vec::from_iter(search.attempts.extract_if(.., is_expired));
        // The splitter may have renewed its epoch, so a trial has no time to wait for its next round.
        if search.is_trial && expired.iter().any(|attempt| attempt.is_joining) {
            search.next_attempt_at = now;
        }
        (search.silent_addresses).extend(expired.iter().map(|attempt| attempt.address));
        close_connections(expired, &mut self.events);
        search.apply_silences(now, random);

        // After that no takeover is under way, and the ordinary intervals spare the splitters.
        search.is_urgent &= now - search.start_at < JOIN_TIMEOUT;
        let (repeat_delay, max_retry_delay) = if search.is_urgent {
            (URGENT_REPEAT_DELAY, MIN_RETRY_DELAY)
        } else if search.is_optional {
            (ATTEMPT_REPEAT_DELAY, MAX_RECOVERY_RETRY_DELAY)
        } else {
            (ATTEMPT_TIMEOUT, MAX_RETRY_DELAY)
        };
        while now >= search.next_attempt_at && search.probe.is_none() {
            let Some(address) = search.queue.pop_front() else {
                search.queue = search.create_round(
                    &self.other_group_addresses,
                    self.contacts.list_addresses(&self.link_addresses),
                );
                let round_at = now + search.retry_delay.mul_f64(random.random_range(0.5..1.0));
                let retry_times = search.backoffs.values().map(Backoff::retry_at);
                search.next_attempt_at = retry_times
                    .filter(|time| *time > now)
                    .fold(round_at, Time::min);
                search.retry_delay = search.retry_delay.mul_f64(1.3).min(max_retry_delay);
                search.redirect_count = 0;
                return Vec::new();
            };
            let is_ready =
                (search.backoffs.get(&address)).is_none_or(|backoff| backoff.is_ready(now));
            if is_ready
                && search.attempts.iter().all(|attempt| {
                    attempt.address != address
                        || (!attempt.is_joining && now - attempt.started_at >= repeat_delay)
                })
            {
                if !search.is_urgent {
                    search.next_attempt_at = now + ATTEMPT_INTERVAL;
                }
                if self.may_probe && (!self.has_probed || search.has_met_overload) {
                    search.probed_addresses = vec![address];
                    if !std::mem::replace(&mut self.has_probed, true) {
                        (search.probed_addresses)
                            .extend(self.contacts.list_parallel_probes(&self.link_addresses));
                    }
                    let timeout = match search.has_met_overload {
                        true => MAX_RECOVERY_RETRY_DELAY,
                        false => PROBE_TIMEOUT,
                    };
                    search.probe = Some(Probe {
                        address,
                        connect_at: now + timeout,
                    });
                    return search.probed_addresses.clone();
                }
                self.events
                    .push_back(search.start_attempt(now, address, &mut self.next_id));
            }
        }
        Vec::new()
    }

    /// Takes the `verdict` of the splitter at `address`. Returns false unless an attempt was waiting for it.
    pub fn handle_verdict(
        &mut self,
        now: Time,
        address: SocketAddr,
        verdict: &ProbeVerdict,
        random: &mut StdRng,
    ) -> bool {
        let Some(search) =
            (self.search.as_mut()).filter(|search| search.probed_addresses.contains(&address))
        else {
            return false;
        };
        search.probed_addresses.clear();
        // A probe carries no ticket. An edge may have redirected the join to a core node for an account
        // pass, so a redirect back to that edge would repeat forever.
        let is_source = |address| search.redirect_sources.contains_key(address);
        let verdict = match verdict {
            ProbeVerdict::Redirect(addresses) if addresses.iter().any(is_source) => {
                &ProbeVerdict::Connect
            }
            _ => verdict,
        };
        if search.probe.take().is_none() {
            // The handshake that the timeout has started would only lead to the same redirect.
            let ProbeVerdict::Redirect(addresses) = verdict else {
                return false;
            };
            if (search.attempts.iter())
                .any(|attempt| attempt.is_joining || addresses.contains(&attempt.address))
            {
                return false;
            }
            close_connections(search.attempts.drain(..), &mut self.events);
        }
        search.next_attempt_at = now;
        match verdict {
            ProbeVerdict::Connect => {
                search.next_attempt_at = now + ATTEMPT_INTERVAL;
                self.events
                    .push_back(search.start_attempt(now, address, &mut self.next_id));
            }
            ProbeVerdict::Retry { after_ms } => {
                self.handle_refusal(now, address, millis((*after_ms).into()), random)
            }
            ProbeVerdict::Redirect(addresses) => {
                search.follow_redirect(now, Some(address), addresses)
            }
        }
        true
    }

    /// Returns the address of the latest attempt.
    pub fn find_latest_attempt(&self) -> Option<SocketAddr> {
        Some(self.search.as_ref()?.attempts.last()?.address)
    }

    /// Returns whether to send a join on the connection. Those that are not open yet are closed.
    pub fn handle_opened(&mut self, now: Time, id: ConnectionId) -> bool {
        let Some(search) = &mut self.search else {
            return false;
        };
        let Some(attempt) = search.attempts.iter_mut().find(|attempt| attempt.id == id) else {
            return false;
        };
        let handshake_duration = now - std::mem::replace(&mut attempt.started_at, now);
        attempt.is_joining = true;
        let address = attempt.address;
        if !search.is_urgent {
            search.next_attempt_at = now + ATTEMPT_INTERVAL + handshake_duration;
        }
        close_connections(
            search.attempts.extract_if(.., |attempt| {
                !attempt.is_joining && (!search.is_urgent || attempt.address == address)
            }),
            &mut self.events,
        );
        (self.unanswered_joins).retain(|_, sent_at| now - *sent_at < MAX_JOIN_LIFETIME);
        self.unanswered_joins.insert(id, now);
        true
    }

    /// Forgets a connection that has ended.
    pub fn handle_closed(&mut self, now: Time, id: ConnectionId) {
        self.current.take_if(|connection| connection.id == id);
        if let Some(search) = &mut self.search
            && let Some(attempt) = (search.attempts)
                .extract_if(.., |attempt| attempt.id == id)
                .last()
        {
            if !attempt.is_joining && self.link_addresses.contains(&attempt.address) {
                self.failed_addresses.insert(attempt.address, ());
            }
            if !attempt.is_joining && now - attempt.started_at >= JOIN_TIMEOUT {
                search.silent_addresses.push(attempt.address);
            }
            // An urgent search has already ended its round, so this would skip the retry delay.
            if attempt.is_joining || !search.is_urgent {
                search.next_attempt_at = now;
            }
        }
    }

    pub fn find_attempt_address(&self, id: ConnectionId) -> Option<SocketAddr> {
        let mut attempts = self.search.iter().flat_map(|search| &search.attempts);
        attempts.find_map(|attempt| (attempt.id == id).then_some(attempt.address))
    }

    /// Call it after [`Self::handle_closed`] for an attempt whose handshake `address` has refused.
    pub fn handle_refusal(
        &mut self,
        now: Time,
        address: SocketAddr,
        retry_after: Duration,
        random: &mut StdRng,
    ) {
        let Some(search) = &mut self.search else {
            return;
        };
        search.has_met_overload = true;
        let backoff = search.backoffs.entry(address).or_insert(ADDRESS_BACKOFF);
        let delay = backoff.record_refusal(now, retry_after.min(MAX_REFUSAL_DELAY), random);
        // The other addresses usually redirect here. They are tried after every second refusal, and
        // during a long wait, so that a forged refusal cannot lock the viewer out.
        if search.is_wide && backoff.failure_count() % 2 == 1 {
            search.queue.push_front(address);
            search.next_attempt_at = now + delay.min(MAX_RETRY_DELAY);
        }
    }

    /// Ends the join on the connection `id`, which was refused or redirected to `addresses`.
    pub fn abandon_join(&mut self, now: Time, id: ConnectionId, addresses: &[SocketAddr]) {
        let source = self.find_attempt_address(id);
        self.handle_closed(now, id);
        self.unanswered_joins.remove(&id);
        self.events
            .push_back(ViewerEvent::Disconnect { connection: id });
        if let Some(search) = &mut self.search {
            if let Some(source) = source.filter(|_| !addresses.is_empty()) {
                search.redirect_sources.insert(source, ());
            }
            search.follow_redirect(now, source, addresses);
        }
    }

    /// Skips the remaining addresses of this round, which usually lead to the same `refusal`. The next
    /// round starts at another, because a splitter that is cut off from the store speaks only for itself.
    pub fn end_round(&mut self, refusal: Refusal) {
        if let Some(search) = &mut self.search {
            search.queue.clear();
            search.refused_round_count += 1;
            search.has_met_overload |= matches!(refusal, Refusal::AtCapacity | Refusal::Overloaded);
            // A refusal is an answer, so every group gets another chance. In a surge that would only add joins.
            if refusal != Refusal::Overloaded {
                search.failure_times.clear();
            }
        }
    }

    /// Makes the connection `id` the current one and returns its address.
    pub fn complete_join(&mut self, id: ConnectionId) -> Option<SocketAddr> {
        self.may_probe = false;
        let mut attempts = self.search.take()?.attempts;
        let connection = attempts.extract_if(.., |attempt| attempt.id == id).next()?;
        close_connections(attempts, &mut self.events);
        close_connections(self.current.replace(connection), &mut self.events);
        self.unanswered_joins.remove(&id);
        Some(connection.address)
    }
}

impl Search {
    /// Returns the event that opens the connection, whose ID follows `last_id`.
    fn start_attempt(
        &mut self,
        now: Time,
        address: SocketAddr,
        last_id: &mut ConnectionId,
    ) -> ViewerEvent {
        last_id.0 += 1;
        self.attempts.push(Connection {
            id: *last_id,
            address,
            is_joining: false,
            started_at: now,
        });
        ViewerEvent::Connect {
            connection: *last_id,
            address,
        }
    }

    /// Continues the round at `addresses`, which `source` has named.
    fn follow_redirect(&mut self, now: Time, source: Option<SocketAddr>, addresses: &[SocketAddr]) {
        for address in addresses {
            (self.failure_times.entry(*address)).or_insert(now + REDIRECT_TIMEOUT);
        }
        // Another handshake there would only repeat the redirect.
        let backoffs = (addresses.iter()).filter_map(|address| self.backoffs.get(address));
        if let Some(backoff) = backoffs.max_by_key(|backoff| backoff.retry_at()).cloned()
            && let Some(source) = source.filter(|_| self.is_wide)
        {
            self.backoffs.insert(source, backoff);
        }
        self.redirect_count += 1;
        if self.redirect_count <= MAX_REDIRECTS_PER_ROUND {
            self.queue.retain(|address| !addresses.contains(address));
            addresses
                .iter()
                .rev()
                .for_each(|address| self.queue.push_front(*address));
        }
    }

    /// Returns the addresses of one round, each once.
    fn create_round(
        &self,
        other_group_addresses: &[SocketAddr],
        link_addresses: Vec<SocketAddr>,
    ) -> VecDeque<SocketAddr> {
        let fallback_addresses = (other_group_addresses.iter())
            .chain(&link_addresses)
            .chain(&self.own_addresses)
            .filter(|_| self.is_wide);
        let mut seen_addresses = LiteMap::new_vec();
        let mut round: VecDeque<_> = (self.preferred_addresses.iter())
            .chain(&self.host_addresses)
            .chain(fallback_addresses)
            .copied()
            .filter(|address| seen_addresses.insert(*address, ()).is_none())
            .collect();
        round.rotate_left(self.refused_round_count % round.len().max(1));
        round
    }

    /// Backs off from the silent addresses, since TCP's retransmissions alone can keep an overloaded link
    /// full. Without a sign of overload, the cause may be an outage, whose end must show at once.
    fn apply_silences(&mut self, now: Time, random: &mut StdRng) {
        let min_delay = ((now - self.start_at) / 2).min(MAX_RETRY_DELAY);
        for address in (self.silent_addresses.drain(..)).filter(|_| self.has_met_overload) {
            let backoff = self.backoffs.entry(address).or_insert(ADDRESS_BACKOFF);
            backoff.record_refusal(now, min_delay, random);
        }
    }

    /// Appends `addresses` to the current round, which continues by `deadline`.
    fn extend_round(&mut self, deadline: Time, addresses: VecDeque<SocketAddr>) {
        if !addresses.is_empty() {
            self.next_attempt_at = self.next_attempt_at.min(deadline.max(self.start_at));
        }
        self.queue.extend(addresses);
    }
}

fn close_connections(
    connections: impl IntoIterator<Item = Connection>,
    events: &mut VecDeque<ViewerEvent>,
) {
    events.extend(
        connections
            .into_iter()
            .map(|connection| ViewerEvent::Disconnect {
                connection: connection.id,
            }),
    );
}

#[cfg(test)]
mod tests;
