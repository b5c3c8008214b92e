//! The subscriptions on one edge, in both directions, and whether the neighbor serves the viewer's.

use std::time::Duration;

use proofcast_proto::wire::{RouteSignal, StripeOffer, StripeSet};
use proofcast_proto::{Slot, Time, millis};

/// A supplier must push this part of what its stripes should carry. Relays have unequal weights, so it is well below 1.
const MIN_DELIVERY_RATIO: f64 = 0.5;

/// It has failed when it falls short of that by this many chunks. At 3 Mb/s, a silent one does so within a second.
const MAX_DEFICIT: f64 = 3.5;

/// The deficit must also have lasted for a round trip and this long, because a new subscription, a burst of loss
/// or a slower path holds up all of a supplier's stripes at once.
const MAX_DEFICIT_DURATION: Duration = millis(400);

/// A supplier that has failed is avoided for this long. The time doubles with each further failure.
const FIRST_PENALTY: Duration = millis(2_000);
const MAX_FAILURE_COUNT: u32 = 6;

/// So many pushed chunks prove a supplier, and each time that many more take one failure off its record.
const PROOF_CHUNK_COUNT: u32 = 8;
const PARDON_CHUNK_COUNT: u32 = 200;

#[derive(Default)]
pub(super) struct Neighbor {
    offer: StripeOffer,
    /// What the neighbor has subscribed to at the viewer, and the part that the viewer's offer covers.
    requested: StripeSet,
    served: StripeSet,
    /// Whether the neighbor declines the viewer's bursts, and whether the viewer has declined the neighbor's.
    has_declined: bool,
    is_declined: bool,
    signaled_at: Option<Time>,
    /// How many stripes the viewer's last offer allows. `None` until it has sent one.
    max_served_count: Option<usize>,
    /// What the viewer has subscribed to at the neighbor.
    subscriptions: StripeSet,
    /// The share of the stream that those should carry.
    share: f64,
    deficit: f64,
    /// When `deficit` was last zero.
    balanced_at: Time,
    /// The chunks that it has pushed since its last failure.
    delivered_count: u32,
    failure_count: u32,
    avoided_until: Option<Time>,
}

impl Neighbor {
    pub fn offer(&self) -> &StripeOffer {
        &self.offer
    }

    pub fn is_new(&self) -> bool {
        self.max_served_count.is_none()
    }

    pub fn has_declined(&self) -> bool {
        self.has_declined
    }

    pub fn is_proven(&self) -> bool {
        self.delivered_count >= PROOF_CHUNK_COUNT
    }

    pub fn is_avoided(&self, now: Time) -> bool {
        self.avoided_until > Some(now)
    }

    /// Returns whether the viewer pushes `stripe` to the neighbor.
    pub fn is_served(&self, stripe: Slot) -> bool {
        self.served.contains(stripe)
    }

    pub fn handle_signal(&mut self, now: Time, signal: RouteSignal) {
        self.signaled_at = Some(now);
        if let Some(offer) = signal.offer {
            self.offer = offer;
        }
        (self.requested, self.has_declined) = (signal.subscriptions, signal.declines_bursts);
        self.limit_served_stripes();
    }

    /// Ends the neighbor's offer and subscriptions if its last signal precedes `time`, and returns whether it did.
    pub fn expire_signal(&mut self, time: Time) -> bool {
        let is_expired = (self.signaled_at.take_if(|signaled_at| *signaled_at < time)).is_some();
        if is_expired {
            (self.offer, self.requested, self.served, self.has_declined) = Default::default();
        }
        is_expired
    }

    /// Records the viewer's own `signal`, and returns whether the neighbor needs it.
    pub fn record_signal(&mut self, signal: &RouteSignal, slot_count: u16) -> bool {
        let had_offer = self.max_served_count > Some(0);
        if let Some(offer) = &signal.offer {
            // The margin covers an offer that has just shrunk, and an older count of slots.
            let count = (usize::from(slot_count) * usize::from(offer.percent) * 3).div_ceil(200);
            self.max_served_count = Some(count);
            self.limit_served_stripes();
        }
        let has_changed = self.subscriptions != signal.subscriptions;
        if has_changed {
            self.subscriptions = signal.subscriptions.clone();
        }
        let is_in_use = had_offer || self.max_served_count > Some(0) || self.share > 0.0;
        let was_declined = std::mem::replace(&mut self.is_declined, signal.declines_bursts);
        has_changed || (signal.offer.is_some() && (is_in_use || was_declined || self.is_declined))
    }

    pub fn clear_share(&mut self) {
        self.share = 0.0;
    }

    pub fn add_share(&mut self, share: f64) {
        self.share += share;
    }

    /// Records one chunk of the stream. Returns whether the neighbor has failed.
    pub fn record_chunk(&mut self, now: Time, round_trip: Duration, is_sender: bool) -> bool {
        let expected = self.share * MIN_DELIVERY_RATIO;
        self.deficit = (self.deficit + expected - f64::from(is_sender)).max(0.0);
        if is_sender {
            self.delivered_count = self.delivered_count.saturating_add(1);
            if self.delivered_count.is_multiple_of(PARDON_CHUNK_COUNT) {
                self.failure_count = self.failure_count.saturating_sub(1);
            }
        }
        if self.deficit <= expected {
            self.balanced_at = now;
        }
        let has_failed = self.deficit > MAX_DEFICIT
            && now - self.balanced_at > round_trip + MAX_DEFICIT_DURATION;
        if has_failed {
            (self.deficit, self.delivered_count) = (0.0, 0);
            if !self.is_avoided(now) {
                self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT);
            }
            self.avoided_until = Some(now + FIRST_PENALTY * (1 << self.failure_count) / 2);
        }
        has_failed
    }

    fn limit_served_stripes(&mut self) {
        let max_count = self.max_served_count.unwrap_or(0);
        self.served = self.requested.take_prefix(max_count);
    }
}
