//! Selects the supplier of each stripe.

use std::collections::BTreeMap;

use proofcast_proto::Slot;

use super::RouteView;
use super::neighbor::Neighbor;

/// A supplier gets more than this multiple of an equal share only where others are `OVERUSE_COST` farther
/// away. So 20% attackers that claim the shortest routes attract under a third of the stripes.
const MAX_SHARE_FACTOR: f64 = 1.5;
const OVERUSE_COST: u8 = 2;

/// A supplier that has failed is used only where all others are this much farther away.
const FAILURE_COST: u8 = 6;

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
    /// In stripes.
    capacity: usize,
    load: usize,
}

impl RouteTable {
    /// The number of stripes that have a route.
    pub fn route_count(&self) -> usize {
        self.route_count
    }

    /// Yields every stripe in ascending order.
    pub fn list_routes(&self) -> impl Iterator<Item = (Slot, Route)> {
        (0..)
            .map(Slot)
            .zip(self.routes.iter().map(|(route, _)| *route))
    }

    pub fn is_recent_supplier(&self, stripe: Slot, sender: Slot) -> bool {
        (self.routes.get(usize::from(stripe.0))).is_some_and(|(route, previous)| {
            [route.get_supplier(), *previous].contains(&Some(sender))
        })
    }

    /// Gives a supplier to each stripe that has none that works. With `improves`, it also shortens the other routes.
    pub fn select_routes(
        &mut self,
        view: RouteView,
        neighbors: &BTreeMap<Slot, Neighbor>,
        improves: bool,
    ) {
        let slot_count = usize::from(view.team.slot_count);
        self.routes.resize(slot_count, Default::default());
        let candidates = view.peers.list_suppliers().filter_map(|(slot, quotas)| {
            let neighbor = neighbors.get(&slot)?;
            let percent = neighbor.offer().percent.min(quotas.download_percent);
            (percent > 0).then(|| Candidate {
                slot,
                neighbor,
                is_avoided: neighbor.is_avoided(view.now),
                capacity: (slot_count * usize::from(percent)).div_ceil(100),
                load: 0,
            })
        });
        let mut candidates = Vec::from_iter(candidates);
        let find_index = |candidates: &[Candidate], route: Route| {
            let supplier = route.get_supplier()?;
            (candidates.iter()).position(|candidate| candidate.slot == supplier)
        };
        for (route, _) in &self.routes {
            if let Some(index) = find_index(&candidates, *route) {
                candidates[index].load += 1;
            }
        }
        let working_count = candidates.iter().filter(|other| !other.is_avoided).count();
        let max_share =
            (slot_count as f64 * MAX_SHARE_FACTOR / working_count.max(1) as f64) as usize;
        let own_slot = view.peers.own_entry().map(|(slot, _)| slot);
        for (stripe, (route, previous)) in (0..).map(Slot).zip(&mut self.routes) {
            let current = find_index(&candidates, *route);
            if let Some(index) = current {
                candidates[index].load -= 1;
            }
            let get_order = |index: usize| {
                let order =
                    candidates[index].get_order(stripe, max_share, Some(index) == current)?;
                Some((order, index))
            };
            let is_kept = |index: &usize| !improves && !candidates[*index].is_avoided;
            let best = match Some(stripe) == own_slot || neighbors.contains_key(&stripe) {
                true => None,
                false => (current.filter(is_kept).and_then(get_order))
                    .or_else(|| (0..candidates.len()).filter_map(get_order).min()),
            };
            let selected = match best {
                Some((_, index)) => candidates[index].add_stripe(stripe),
                None if neighbors.contains_key(&stripe) => Route::Burst,
                None => Route::None,
            };
            if selected.get_supplier() != route.get_supplier() {
                *previous = route.get_supplier();
            }
            *route = selected;
        }
        self.route_count = (self.routes.iter())
            .filter(|(route, _)| *route != Route::None)
            .count();
    }
}

impl Route {
    fn get_supplier(self) -> Option<Slot> {
        match self {
            Self::Subscription { supplier, .. } => Some(supplier),
            Self::None | Self::Burst => None,
        }
    }
}

impl Candidate<'_> {
    /// The lowest order is selected. Returns `None` if the candidate cannot supply `stripe`.
    fn get_order(
        &self,
        stripe: Slot,
        max_share: usize,
        is_current: bool,
    ) -> Option<(u8, bool, bool, usize)> {
        let distance = self.neighbor.offer().distances.get_distance(stripe)?;
        // A neighbor that gets the stripe from the viewer would close a loop.
        (self.load < self.capacity && !self.neighbor.is_served(stripe)).then(|| {
            let cost = distance
                + OVERUSE_COST * u8::from(self.load > max_share)
                + FAILURE_COST * u8::from(self.is_avoided);
            let load_percent = self.load * 100 / self.capacity;
            (cost, !is_current, !self.neighbor.is_proven(), load_percent)
        })
    }

    fn add_stripe(&mut self, stripe: Slot) -> Route {
        self.load += 1;
        let distance = self.neighbor.offer().distances.get_distance(stripe);
        distance.map_or(Route::None, |distance| Route::Subscription {
            supplier: self.slot,
            distance,
        })
    }
}
