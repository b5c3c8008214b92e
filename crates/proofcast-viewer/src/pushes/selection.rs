//! Selects the supplier of each stripe.

use litemap::LiteMap;
use proofcast_proto::Slot;
use proofcast_proto::wire::{DistanceVector, StripeSet};

use super::RouteView;
use super::neighbor::Neighbor;

/// A supplier gets more than this multiple of an equal share only where others are `OVERUSE_COST` farther
/// away. So 20% attackers that claim the shortest routes attract under a third of the stripes.
const MAX_SHARE_FACTOR: f64 = 1.5;
const OVERUSE_COST: u8 = 2;

/// A supplier that has failed is used only where all others are this much farther away.
const FAILURE_COST: u8 = 6;

/// The bit of an order that marks a candidate which cannot supply a stripe.
const UNUSABLE_ORDER: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Route {
    #[default]
    None,
    /// The relay is a neighbor.
    Burst,
    Subscription {
        supplier: Slot,
        distance: u8,
    },
}

#[derive(Default)]
pub(super) struct RouteTable {
    /// By stripe: its route, and its previous supplier, whose chunks may still be in flight.
    routes: Vec<(Route, Option<Slot>)>,
    route_count: usize,
}

struct Candidate<'a> {
    slot: Slot,
    neighbor: &'a Neighbor,
    is_avoided: bool,
    /// Of all stripes, as far as the offer and the quota allow.
    percent: u8,
    /// In stripes.
    capacity: usize,
    load: usize,
    /// The part of the order that is the same for every stripe. See [`find_best_candidate`].
    order: u32,
}

/// Finds a slot's position in a short list without a search.
struct SlotIndex(Vec<Option<u16>>);

impl RouteTable {
    /// The number of stripes that have a route.
    pub fn route_count(&self) -> usize {
        self.route_count
    }

    /// Yields every stripe in ascending order.
    pub fn list_routes(&self) -> impl Iterator<Item = (Slot, Route)> {
        (0..=u16::MAX)
            .map(Slot)
            .zip(self.routes.iter().map(|(route, _)| *route))
    }

    /// Returns the stripes of each supplier.
    pub fn group_subscriptions(&self) -> LiteMap<Slot, StripeSet> {
        let (mut index, mut groups) = (SlotIndex(Vec::new()), Vec::<(Slot, StripeSet)>::new());
        // The highest stripe comes first, so that a set is allocated once.
        for (stripe, (route, _)) in self.routes.iter().enumerate().rev() {
            if let Some(supplier) = route.get_supplier() {
                let position = index.find_position(supplier).unwrap_or_else(|| {
                    index.set_position(supplier, groups.len());
                    groups.push((supplier, StripeSet::default()));
                    groups.len() - 1
                });
                groups[position].1.insert_stripe(Slot(stripe as u16));
            }
        }
        groups.into_iter().collect()
    }

    pub fn is_recent_supplier(&self, stripe: Slot, sender: Slot) -> bool {
        (self.routes.get(usize::from(stripe.0))).is_some_and(|(route, previous)| {
            [route.get_supplier(), *previous].contains(&Some(sender))
        })
    }

    /// Gives a supplier to each stripe that has none that works. With `improves`, it also shortens the other routes.
    /// The stripes that satisfy `is_active` come first, because most members of a team may never relay.
    pub fn select_routes(
        &mut self,
        view: RouteView,
        neighbors: &LiteMap<Slot, Neighbor>,
        is_active: impl Fn(Slot) -> bool,
        improves: bool,
    ) {
        let slot_count = view.team.slot_count * u16::from(!view.declines_media);
        self.routes.resize(slot_count.into(), Default::default());
        let candidates = view.peers.list_suppliers().filter_map(|(slot, quotas)| {
            let neighbor = neighbors.get(&slot)?;
            let percent = neighbor.offer().percent.min(quotas.download_percent);
            (percent > 0).then(|| Candidate {
                slot,
                neighbor,
                is_avoided: neighbor.is_avoided(view.now) || !(view.is_reliable)(slot),
                percent,
                capacity: 0,
                load: 0,
                order: UNUSABLE_ORDER,
            })
        });
        let mut candidates = Vec::from_iter(candidates);
        let mut index = SlotIndex(Vec::new());
        for (position, candidate) in candidates.iter().enumerate() {
            index.set_position(candidate.slot, position);
        }
        let find_index = |route: Route| index.find_position(route.get_supplier()?);
        let offers = candidates
            .iter()
            .map(|candidate| candidate.neighbor.offer());
        let offered = DistanceVector::merge_routes(offers.map(|offer| &offer.distances));
        let bursts = StripeSet::from_iter(neighbors.keys().copied().rev());
        let working_count = candidates.iter().filter(|other| !other.is_avoided).count();
        let own_slot = view.peers.own_entry().map(|(slot, _)| slot);
        let (active, idle): (Vec<_>, Vec<_>) = (0..slot_count)
            .map(Slot)
            .partition(|stripe| is_active(*stripe));
        let relay_count = active.len().max(view.team.relay_count.into());
        for (stripes, total_count) in [(active, relay_count), (idle, slot_count.into())] {
            for candidate in &mut candidates {
                candidate.capacity = (total_count * usize::from(candidate.percent)).div_ceil(100);
            }
            for index in stripes
                .iter()
                .filter_map(|stripe| find_index(self.routes[usize::from(stripe.0)].0))
            {
                candidates[index].load += 1;
            }
            let max_share =
                (total_count as f64 * MAX_SHARE_FACTOR / working_count.max(1) as f64) as usize;
            for candidate in &mut candidates {
                candidate.set_load(candidate.load, max_share);
            }
            for stripe in stripes {
                let (route, previous) = &mut self.routes[usize::from(stripe.0)];
                let current = find_index(*route);
                if let Some(index) = current {
                    let candidate = &mut candidates[index];
                    candidate.set_load(candidate.load - 1, max_share);
                }
                let is_kept = |index: &usize| !improves && !candidates[*index].is_avoided;
                let best = match Some(stripe) == own_slot || bursts.contains(stripe) {
                    true => None,
                    false if offered.get_distance(stripe).is_none() => None,
                    false => (current
                        .filter(is_kept)
                        .filter(|index| candidates[*index].get_distance(stripe).is_some()))
                    .or_else(|| find_best_candidate(&candidates, stripe, current)),
                };
                let selected = match best {
                    Some(index) => candidates[index].add_stripe(stripe, max_share),
                    None if bursts.contains(stripe) => Route::Burst,
                    None => Route::None,
                };
                if selected.get_supplier() != route.get_supplier() {
                    *previous = route.get_supplier();
                }
                *route = selected;
            }
        }
        self.route_count = (self.routes.iter())
            .filter(|(route, _)| *route != Route::None)
            .count();
    }
}

/// Returns the index of the first candidate with the lowest order. Its bytes are the cost, whether
/// the candidate is not `current`, whether it is unproven, and its load in percent.
///
/// This runs for every stripe and candidate, so it has no branch that depends on them.
fn find_best_candidate(
    candidates: &[Candidate],
    stripe: Slot,
    current: Option<usize>,
) -> Option<usize> {
    let keys = candidates.iter().enumerate().map(|(index, candidate)| {
        let neighbor = candidate.neighbor;
        let distance = neighbor.offer().distances.get_distance(stripe).unwrap_or(0);
        let is_unusable = (distance == 0) | neighbor.is_served(stripe);
        let order =
            candidate.order + u32::from_be_bytes([distance, (Some(index) != current).into(), 0, 0]);
        u64::from(order | (UNUSABLE_ORDER * u32::from(is_unusable))) << 32 | index as u64
    });
    let best = keys.min()?;
    (best >> 32 < UNUSABLE_ORDER.into()).then_some(best as u32 as usize)
}

impl SlotIndex {
    fn find_position(&self, slot: Slot) -> Option<usize> {
        self.0.get(usize::from(slot.0))?.map(usize::from)
    }

    fn set_position(&mut self, slot: Slot, position: usize) {
        let index = usize::from(slot.0);
        self.0.resize(self.0.len().max(index + 1), None);
        self.0[index] = Some(position as u16);
    }
}

impl Route {
    pub fn get_supplier(self) -> Option<Slot> {
        match self {
            Self::Subscription { supplier, .. } => Some(supplier),
            Self::None | Self::Burst => None,
        }
    }
}

impl Candidate<'_> {
    /// Also updates `order`.
    fn set_load(&mut self, load: usize, max_share: usize) {
        self.load = load;
        let cost =
            OVERUSE_COST * u8::from(load > max_share) + FAILURE_COST * u8::from(self.is_avoided);
        self.order = match load < self.capacity {
            true => {
                let load_percent = load as u32 * 100 / self.capacity as u32;
                let is_unproven = !self.neighbor.is_proven();
                u32::from_be_bytes([cost, 0, is_unproven.into(), load_percent as u8])
            }
            false => UNUSABLE_ORDER,
        };
    }

    /// Returns `None` if the candidate cannot supply `stripe`.
    fn get_distance(&self, stripe: Slot) -> Option<u8> {
        // A neighbor that gets the stripe from the viewer would close a loop.
        (self.load < self.capacity && !self.neighbor.is_served(stripe))
            .then(|| self.neighbor.offer().distances.get_distance(stripe))?
    }

    fn add_stripe(&mut self, stripe: Slot, max_share: usize) -> Route {
        self.set_load(self.load + 1, max_share);
        let distance = self.neighbor.offer().distances.get_distance(stripe);
        distance.map_or(Route::None, |distance| Route::Subscription {
            supplier: self.slot,
            distance,
        })
    }
}
