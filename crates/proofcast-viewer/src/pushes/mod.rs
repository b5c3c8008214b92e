//! Along which edges each stripe is pushed. A stripe is all that one member relays.
//!
//! A relay bursts its turns to its neighbors. Every other member subscribes to that stripe at one
//! supplier, which it selects from the distances that its neighbors offer. So each stripe has a tree.

mod neighbor;
mod selection;

use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{CHUNK_WIRE_SIZE, DistanceVector, RouteSignal, Signal, StripeOffer};
use proofcast_proto::{Slot, Time, millis};

use crate::messages::{OutgoingSignal, Recipient};
use crate::peers::PeerTable;
use neighbor::Neighbor;
use selection::{Route, RouteTable};

/// In a round, a viewer improves its routes and tells every neighbor. Rounds are this many contents
/// apart, so that they take 2% of the stream, within `ROUND_INTERVALS`.
const CONTENTS_PER_ROUND: f64 = 600.0;
const ROUND_INTERVALS: std::ops::Range<Duration> = millis(2_000)..millis(6_000);

/// A neighbor's offer and subscriptions end after this many rounds without its signal.
const EXPIRY_ROUND_COUNT: u32 = 3;

/// Routes are selected at most this often, so that the offers of several neighbors are compared.
const SELECTION_INTERVAL: Duration = millis(60);

/// A round comes early when the viewer has gained or lost a route to one in this many stripes.
const EARLY_ROUND_DIVISOR: usize = 16;

/// So many rounds may come early in a row, and then one in each second. No neighbor can cause more.
const EARLY_ROUND_BURST: f64 = 8.0;

/// The part of its uplink that a viewer offers. The rest is for its own bursts, parity and replies.
const OFFERED_UPLINK_RATIO: f64 = 0.7;

/// A hop through a viewer costs 1. It costs 1 more if that can offer fewer streams than this, and if it lacks CPU.
const MIN_FAST_STREAM_COUNT: f64 = 1.5;

/// Divides the offer to a neighbor that ignores the viewer's requests, so that the uplink goes to those that give theirs.
const UNRELIABLE_DIVISOR: u8 = 4;

/// Of one stripe, a viewer forwards this multiple of an average relay's turns, after a burst of
/// `STRIPE_BURST` chunks. An attacker that passes off other relays' chunks as its own gains no more.
const MAX_STRIPE_SHARE_FACTOR: u64 = 3;
const STRIPE_BURST: u64 = 12;

/// A stripe is idle once an average relay has had this many turns without a chunk of it, and at least for a round.
const ACTIVE_TURN_COUNT: u64 = 4;

/// Holds the viewer's subscriptions at its suppliers, and those of its neighbors at the viewer.
pub(crate) struct PushRouter {
    neighbors: LiteMap<Slot, Neighbor>,
    routes: RouteTable,
    team: TeamSize,
    round_trip: Duration,
    /// For each stripe, the stream's content count at which its forwarded chunks are within its share.
    paid_until: Vec<u64>,
    /// The number of stripes with a route, as of the last round.
    offered_count: usize,
    selected_at: Option<Time>,
    round_at: Option<Time>,
    early_rounds: TokenBucket,
    /// Whether an offer or a neighbor has changed since `selected_at`.
    needs_selection: bool,
    /// As of the last round.
    declines_media: bool,
}

/// What the splitter says of the team.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct TeamSize {
    /// Every member's slot is below this count.
    pub slot_count: u16,
    pub relay_count: u16,
}

/// The read-only input of [`PushRouter::poll_signals`].
#[derive(Clone, Copy)]
pub(crate) struct RouteView<'a> {
    pub now: Time,
    pub peers: &'a PeerTable,
    pub team: TeamSize,
    pub uplink_kbps: u32,
    pub round_trip: Duration,
    /// The stream's contents a second.
    pub content_rate: f64,
    /// The contents that the stream has had so far.
    pub content_count: u64,
    pub lacks_cpu: bool,
    /// Whether the viewer takes the stream from the cache, so that its neighbors are to send nothing unasked.
    pub declines_media: bool,
    /// Returns false for a neighbor that ignores the viewer's requests.
    pub is_reliable: &'a dyn Fn(Slot) -> bool,
}

impl PushRouter {
    pub fn new() -> Self {
        Self {
            neighbors: LiteMap::new(),
            routes: RouteTable::default(),
            team: TeamSize::default(),
            round_trip: Duration::ZERO,
            paid_until: Vec::new(),
            offered_count: 0,
            selected_at: None,
            round_at: None,
            early_rounds: TokenBucket::new(1.0, EARLY_ROUND_BURST),
            needs_selection: false,
            declines_media: false,
        }
    }

    /// Returns whether bursts and subscriptions cover most relays.
    pub fn is_subscribed(&self) -> bool {
        self.routes.route_count() * 2 >= usize::from(self.team.relay_count).max(1)
    }

    /// Ends all subscriptions in both directions, because the team has left the mode of stripes.
    pub fn stop_routing(&mut self) {
        if self.selected_at.is_some() {
            *self = Self::new();
        }
    }

    /// Discards what is known of the previous teammate in `slot`.
    pub fn remove_neighbor(&mut self, slot: Slot) {
        self.needs_selection |= self.neighbors.remove(&slot).is_some();
    }

    pub fn handle_signal(&mut self, now: Time, slot: Slot, signal: RouteSignal) {
        self.needs_selection |= signal.offer.is_some();
        (self.neighbors.entry(slot).or_default()).handle_signal(now, signal);
    }

    /// Records a chunk that arrived unasked from `sender` in time, or with `None` by request.
    pub fn record_chunk(&mut self, now: Time, sender: Option<Slot>) {
        for (slot, neighbor) in self.neighbors.iter_mut() {
            self.needs_selection |=
                neighbor.record_chunk(now, self.round_trip, sender == Some(*slot));
        }
    }

    /// Returns whether the viewer expects `stripe` from `sender`. Nobody else can make it forward that stripe.
    pub fn is_supplier(&self, stripe: Slot, sender: Slot) -> bool {
        stripe == sender || self.routes.is_recent_supplier(stripe, sender)
    }

    /// Returns whether the teammate in `slot` is a neighbor that has asked for no bursts.
    pub fn has_declined(&self, slot: Slot) -> bool {
        (self.neighbors.get(&slot)).is_some_and(Neighbor::has_declined)
    }

    pub fn list_subscribers(&self, stripe: Slot) -> impl Iterator<Item = Slot> {
        (self.neighbors.iter())
            .filter(move |(_, neighbor)| neighbor.is_served(stripe))
            .map(|(slot, _)| *slot)
    }

    /// Returns whether `stripe` may have one more chunk, now that the stream has had `content_count` contents.
    pub fn take_stripe_token(&mut self, stripe: Slot, content_count: u64) -> bool {
        let cost = u64::from(self.team.relay_count) / MAX_STRIPE_SHARE_FACTOR;
        let Some(paid_until) = self.paid_until.get_mut(usize::from(stripe.0)) else {
            return false;
        };
        let is_allowed = *paid_until <= content_count + cost * STRIPE_BURST;
        if is_allowed {
            *paid_until = content_count.max(*paid_until) + cost;
        }
        is_allowed
    }

    /// Mends the routes, and returns the signals for the neighbors whom that concerns.
    pub fn poll_signals(&mut self, view: RouteView) -> Vec<OutgoingSignal> {
        let now = view.now;
        if self.selected_at > Some(now - SELECTION_INTERVAL) {
            return Vec::new();
        }
        let interval = Duration::from_secs_f64(CONTENTS_PER_ROUND / view.content_rate.max(1.0))
            .clamp(ROUND_INTERVALS.start, ROUND_INTERVALS.end);
        self.update_neighbors(view, now - interval * EXPIRY_ROUND_COUNT);
        let declined_media = std::mem::replace(&mut self.declines_media, view.declines_media);
        let mut is_round =
            self.round_at <= Some(now - interval) || declined_media != view.declines_media;
        if !is_round && !std::mem::take(&mut self.needs_selection) {
            return Vec::new();
        }
        self.selected_at = Some(now);
        self.select_routes(view, is_round);
        if !is_round
            && self.routes.route_count().abs_diff(self.offered_count) * EARLY_ROUND_DIVISOR
                > self.routes.route_count()
        {
            is_round = self.early_rounds.try_take(now, 1.0);
            if is_round {
                self.select_routes(view, true);
            }
        }
        if is_round {
            (self.round_at, self.offered_count) = (Some(now), self.routes.route_count());
        }
        self.create_signals(view, is_round)
    }

    /// Also sets the share of the stream that each supplier should push.
    fn select_routes(&mut self, view: RouteView, improves: bool) {
        let relay_count = u64::from(view.team.relay_count);
        let window = (relay_count * ACTIVE_TURN_COUNT).max(CONTENTS_PER_ROUND as u64);
        let active_after = view.content_count.saturating_sub(window);
        let is_active = |stripe: Slot| self.paid_until[usize::from(stripe.0)] > active_after;
        (self.routes).select_routes(view, &self.neighbors, is_active, improves);

        let routes = || (self.routes.list_routes()).filter(|(_, route)| *route != Route::None);
        let active_count = routes().filter(|(stripe, _)| is_active(*stripe)).count() as f64;
        let idle_count = self.routes.route_count() as f64 - active_count;
        // The probability that an idle stripe is a relay's, which its supplier withholds.
        let idle_weight = ((relay_count as f64 - active_count).max(1.0) / idle_count).min(1.0);
        let total_weight = active_count + idle_count * idle_weight;
        (self.neighbors.iter_mut()).for_each(|(_, neighbor)| neighbor.clear_share());
        for (stripe, route) in routes() {
            if let Some(neighbor) = route
                .get_supplier()
                .and_then(|slot| self.neighbors.get_mut(&slot))
            {
                neighbor
                    .add_share(if is_active(stripe) { 1.0 } else { idle_weight } / total_weight);
            }
        }
    }

    fn update_neighbors(&mut self, view: RouteView, expired_before: Time) {
        self.needs_selection |=
            std::mem::replace(&mut self.team, view.team).slot_count != view.team.slot_count;
        self.round_trip = view.round_trip;
        self.paid_until.resize(view.team.slot_count.into(), 0);
        let slots = Vec::from_iter(view.peers.list_reachable_neighbors());
        if !self.neighbors.keys().eq(&slots) {
            self.needs_selection = true;
            self.neighbors.retain(|slot, _| slots.contains(slot));
            for slot in slots {
                self.neighbors.entry(slot).or_default();
            }
        }
        for (_, neighbor) in self.neighbors.iter_mut() {
            self.needs_selection |= neighbor.expire_signal(expired_before) | neighbor.is_new();
        }
    }

    fn create_signals(&mut self, view: RouteView, is_round: bool) -> Vec<OutgoingSignal> {
        let stream_kbps = view.content_rate * (CHUNK_WIRE_SIZE * 8) as f64 / 1_000.0;
        // In a small team, the viewer's own bursts take much of its uplink.
        let burst_stream_count =
            self.neighbors.len() as f64 / f64::from(view.team.relay_count.max(1));
        let stream_count = ((f64::from(view.uplink_kbps) / stream_kbps - burst_stream_count)
            * OFFERED_UPLINK_RATIO)
            .max(0.0);
        let get_quota = |slot| {
            let percent = (view.peers.get_quotas(slot)).map_or(0, |quotas| quotas.upload_percent);
            match (view.is_reliable)(slot) {
                true => percent,
                false => percent / UNRELIABLE_DIVISOR,
            }
        };
        let total_quota: f64 = (self.neighbors.keys())
            .map(|slot| f64::from(get_quota(*slot)))
            .sum();
        let quota_ratio = (stream_count * 100.0 / total_quota).min(1.0);
        let own_cost =
            1 + u8::from(stream_count < MIN_FAST_STREAM_COUNT) + u8::from(view.lacks_cpu);
        let mut distances = None;
        let create_distances = || {
            DistanceVector::from_iter(self.routes.list_routes().map(|(_, route)| match route {
                Route::None => None,
                Route::Burst => Some(own_cost),
                Route::Subscription { distance, .. } => Some(distance + own_cost),
            }))
        };
        let mut subscriptions = self.routes.group_subscriptions();
        let signals = self.neighbors.iter_mut().filter_map(|(slot, neighbor)| {
            let percent = (f64::from(get_quota(*slot)) * quota_ratio).round() as u8;
            let offer = (is_round || neighbor.is_new()).then(|| StripeOffer {
                percent,
                distances: match percent {
                    0 => Default::default(),
                    _ => distances.get_or_insert_with(create_distances).clone(),
                },
            });
            let signal = RouteSignal {
                offer,
                declines_bursts: view.declines_media,
                subscriptions: subscriptions.remove(slot).unwrap_or_default(),
            };
            (neighbor.record_signal(&signal, view.team.slot_count))
                .then_some((Recipient::Peer(*slot), Signal::Routes(signal)))
        });
        signals.collect()
    }
}

#[cfg(test)]
mod tests;
