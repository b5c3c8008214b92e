//! The pipeline's part in pushes: it keeps the routes, and forwards what it has verified.

use std::time::Duration;

use proofcast_proto::wire::RouteSignal;
use proofcast_proto::{ContentKind, RelayStatement, Slot, Time, millis};

use super::MediaPipeline;
use crate::messages::{OutgoingSignal, PathStatus, Sender};
use crate::pushes::RouteView;
use crate::requests::Source;
use crate::stream_view::StreamView;

/// A push that is later than the usual ones by more has been requested instead, here and by the subscribers.
/// So it is not forwarded, and does not count for its supplier.
const MAX_EXCESS_DELAY: Duration = millis(100);

impl MediaPipeline {
    /// Returns whether most stripes are pushed to the viewer.
    pub fn is_subscribed(&self) -> bool {
        self.pushes.is_subscribed()
    }

    pub fn handle_routes(&mut self, now: Time, slot: Slot, signal: RouteSignal) {
        self.pushes.handle_signal(now, slot, signal);
    }

    /// Returns whether stripes arrive. A pong takes up to 3 s to tell of a change to them.
    pub(super) fn has_stripes(&self, view: StreamView) -> bool {
        self.stripe_received_at >= Some(view.now - view.delivery.play_deadline())
    }

    pub(super) fn poll_routes(
        &mut self,
        view: StreamView,
        path: Option<PathStatus>,
        uplink_kbps: u32,
    ) -> Vec<OutgoingSignal> {
        // The subscriptions outlast a session, and a pong that has no mode yet.
        let Some(path) = path.filter(|path| path.mode.is_some() && !path.is_tunneled) else {
            return Vec::new();
        };
        if path.team_size.slot_count == 0 {
            if !self.has_stripes(view) {
                self.pushes.stop_routing();
            }
            return Vec::new();
        }
        self.pushes.poll_signals(RouteView {
            now: view.now,
            peers: view.peers,
            team: path.team_size,
            uplink_kbps,
            round_trip: path.round_trip,
            content_rate: self.blocks.estimate_content_rate(),
            content_count: self.blocks.content_count(),
            lacks_cpu: path.lacks_cpu,
            // The subscriptions are back in place by the first block that needs them.
            declines_media: self
                .requests
                .relies_on_cache(view.now + path.round_trip * 2)
                || self.requests.gets_direct_pushes(view.now)
                || self.requests.is_cache_impeded(view.now)
                || self.is_link_overloaded,
            is_reliable: &|slot| self.requests.is_reliable(Source::Neighbor(slot)),
        })
    }

    /// Credits verified content of `stripe` to its sender, and forwards it. Returns whether it was the
    /// first push of its number, because no other has an effect.
    pub(super) fn handle_push(
        &mut self,
        view: StreamView,
        statement: RelayStatement,
        sender: Sender,
        stripe: Slot,
        received_at: Time,
    ) -> bool {
        let RelayStatement { kind, number, .. } = statement;
        if view.peers.get_quotas(sender.slot).is_none()
            || !self.pushes.is_supplier(stripe, sender.slot)
        {
            return false;
        }
        self.stripe_received_at = Some(view.now);
        let is_first = (self.bursts).record_burst(view, &mut self.blocks, statement, sender);
        let Some(block) = self.blocks.get_block(number.block()).filter(|_| is_first) else {
            return false;
        };
        let due_at = block.sealed_at() + self.requests.get_burst_delay() + MAX_EXCESS_DELAY;
        let is_chunk = kind == ContentKind::Chunk;
        if is_chunk {
            let supplier = (received_at <= due_at).then_some(sender.slot);
            self.pushes.record_chunk(view.now, supplier);
        }
        // No request can have fetched a chunk that nobody has offered, such as a redispatched one.
        let is_rare = || {
            is_chunk
                && self
                    .availability
                    .get_block(number.block())
                    .is_none_or(|offers| !offers.is_offered(number.index()))
        };
        if (view.now <= due_at || is_rare())
            && (!is_chunk || (self.pushes).take_stripe_token(stripe, self.blocks.content_count()))
        {
            let subscribers = self.pushes.list_subscribers(stripe).collect();
            (self.relay).forward_content(view, block, (kind, number), stripe, subscribers);
        }
        true
    }
}
