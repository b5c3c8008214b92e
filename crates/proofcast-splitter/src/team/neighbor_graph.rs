//! Which members of a team may request media from each other, and how much.
//!
//! Every pair of members has a secret rank. A member draws its first neighbors in rank order, and
//! a full member gives up only its newer edges. So a rejoin draws nearly the same ones, and no
//! sequence of joins takes a member's oldest suppliers from it.

use std::time::Duration;

use proofcast_proto::rate_limit::{INITIAL_UPLINK_KBPS, MIN_SUPPLIER_KBPS};
use proofcast_proto::wire::{EdgeQuotas, NatBehavior};
use proofcast_proto::{Slot, Time, millis};

use crate::slot_map::SlotMap;

/// With 20% attackers, all of this many suppliers are hostile in one case in 10^11.
const MIN_SUPPLIER_COUNT: usize = 16;

/// A router keeps the entry of a former neighbor for this long.
const NAT_TIMEOUT: Duration = millis(30_000);

/// A member's NAT is assumed to hold one former neighbor for every two that its limit allows beyond this.
const MIN_PEER_LIMIT: usize = 8;

/// A report of an unreachable neighbor counts for this long, and a removed edge is not drawn again.
const REPORT_RETENTION: Duration = millis(10_000);

const OPTIONAL_EDGES_PER_VISIT: usize = 2;

/// A team gets no optional edges for `GROWTH_TIMEOUT` after it has grown by one in this many members. Those would
/// take the vacancies and NAT entries that later members need, so each would meet only those who joined with it.
const GROWTH_DIVISOR: usize = 20;
const GROWTH_TIMEOUT: Duration = millis(2_000);

/// What a member may request from all its neighbors together, in percent of the stream.
/// A quarter of them can then supply it.
const TOTAL_QUOTA_PERCENT: f64 = 450.0;

/// A claim of more uplink attracts no larger part of a neighbor's quota.
const MAX_QUOTA_WEIGHT_KBPS: u32 = 10_000;

/// The weight of an edge that its member has reported. The other edges get nearly all of the quota,
/// and a member that has reported every edge in an outage of its own keeps it.
const REPORTED_WEIGHT_RATIO: f64 = 1.0 / 32.0;

/// A member whose suppliers fail has not tested an edge of less than this age, so its weight is reduced too.
const TRIAL_DURATION: Duration = millis(2_000);
const TRIAL_WEIGHT_RATIO: f64 = 1.0 / 8.0;

/// Paths that may fail take up to this share of a member's NAT entries. The rest is for paths that work.
const MAX_UNCERTAIN_RATIO: f64 = 0.4;

/// A member with so few working suppliers that one gets more than this needs the new quota at once.
const MIN_URGENT_QUOTA_PERCENT: u8 = 60;

/// Each change of a quota costs two roster deltas, so one within this factor is not made.
const QUOTA_TOLERANCE: f64 = 1.4;

#[derive(Default)]
pub struct NeighborGraph {
    nodes: SlotMap<Node>,
    changes: Vec<EdgeChange>,
    is_uplink_busy: bool,
    /// When the team last grew by a step, and its lowest size since then.
    growth: (Option<Time>, usize),
    symmetric_count: usize,
    open_count: usize,
}

/// What the graph knows of a member.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeProfile {
    /// Secret, and the same after a rejoin.
    pub rank_hash: u64,
    /// Tells the member from other occupants of its slot.
    pub nonce: u32,
    pub max_degree: usize,
    /// Whether it has a peer limit. Otherwise its NAT holds an entry for every teammate.
    pub is_bounded: bool,
    /// `None` until measured.
    pub uplink_kbps: Option<u32>,
    pub nat: NatBehavior,
    /// `None` without a proven address.
    pub is_ipv6: Option<bool>,
    pub is_silent: bool,
    pub is_demoted: bool,
}

/// An edge whose ends need a roster delta.
#[derive(Clone, Copy, Debug)]
pub struct EdgeChange {
    pub ends: [Slot; 2],
    /// False if only a quota has changed.
    pub is_urgent: bool,
}

struct Node {
    profile: NodeProfile,
    edges: Vec<Edge>,
    supplier_count: usize,
    /// The nonce of each former neighbor, and when its edge was removed.
    removals: Vec<(u32, Time)>,
    /// Whether an edge between it and a symmetric NAT has failed.
    is_restricted: bool,
    /// When it last reported a neighbor.
    reported_at: Option<Time>,
    /// Whether this process has sent it a roster. Until then its edges are its neighbors' claims.
    is_synchronized: bool,
    /// False while no input of its quotas has changed since they were computed.
    has_stale_quotas: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PathForecast {
    Works,
    Uncertain,
    Fails,
}

/// One end of an edge.
struct Edge {
    neighbor: Slot,
    created_at: Time,
    /// What this end may request from `neighbor`.
    quota_percent: u8,
    /// When this end last reported that `neighbor` does not answer.
    reported_at: Option<Time>,
}

impl NeighborGraph {
    pub fn list_neighbors(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        let edges = self
            .nodes
            .get(slot)
            .into_iter()
            .flat_map(|node| &node.edges);
        edges.map(|edge| edge.neighbor)
    }

    /// After a takeover, a member that has not claimed its neighbors yet is assumed to have all.
    pub fn count_neighbors(&self, slot: Slot) -> usize {
        self.nodes
            .get(slot)
            .map_or(0, |node| match node.is_synchronized {
                true => node.edges.len(),
                false => node.profile.max_degree.min(self.nodes.len() - 1),
            })
    }

    /// Returns the quotas as the member in `slot` sees them, or `None` without an edge.
    pub fn get_quotas(&self, slot: Slot, neighbor: Slot) -> Option<EdgeQuotas> {
        Some(EdgeQuotas {
            download_percent: self.find_edge(slot, neighbor)?.quota_percent,
            upload_percent: self.find_edge(neighbor, slot)?.quota_percent,
        })
    }

    pub fn has_edge_since(&self, slot: Slot, neighbor: Slot, time: Time) -> bool {
        self.find_edge(slot, neighbor)
            .is_some_and(|edge| edge.created_at <= time)
    }

    pub fn take_changes(&mut self) -> Vec<EdgeChange> {
        std::mem::take(&mut self.changes)
    }

    /// While the splitter's uplink is busy, members get only the edges that they need.
    pub fn set_uplink_busy(&mut self, is_uplink_busy: bool) {
        self.is_uplink_busy = is_uplink_busy;
    }

    /// Adds a member without edges, or updates one.
    pub fn set_profile(&mut self, now: Time, slot: Slot, profile: NodeProfile) {
        self.count_nat_change(slot, profile.nat);
        let Some(node) = self.nodes.get_mut(slot) else {
            let size = self.nodes.len();
            self.growth.1 = self.growth.1.min(size);
            if size > MIN_SUPPLIER_COUNT && (size - self.growth.1) * GROWTH_DIVISOR > size {
                self.growth = (Some(now), size);
            }
            return self.nodes.insert(slot, Node::new(profile));
        };
        let previous = std::mem::replace(&mut node.profile, profile);
        // Only a supplier has a weight.
        if (previous.get_quota_weight(), previous.is_silent)
            != (profile.get_quota_weight(), profile.is_silent)
        {
            for neighbor in Vec::from_iter(self.list_neighbors(slot)) {
                let node = &mut self.nodes[neighbor];
                node.supplier_count += usize::from(profile.is_supplier());
                node.supplier_count -= usize::from(previous.is_supplier());
                node.has_stale_quotas = true;
            }
        }
        if profile.is_ipv6.is_none() {
            self.retain_edges(now, slot, &[]);
        }
    }

    pub fn remove_member(&mut self, now: Time, slot: Slot) {
        self.retain_edges(now, slot, &[]);
        self.count_nat_change(slot, NatBehavior::Unknown);
        self.nodes.remove(slot);
    }

    /// Forgets every edge, because another process assigns them from now on.
    pub fn clear_edges(&mut self) {
        self.nodes
            .values_mut()
            .for_each(|node| *node = Node::new(node.profile));
        self.changes.clear();
    }

    /// Call it before a member's roster is sent. After a takeover, `claimed` are the neighbors that
    /// the predecessor gave it. An edge survives only if both ends claim it.
    pub fn synchronize_member(&mut self, now: Time, slot: Slot, claimed: &[Slot]) {
        if self.nodes.get(slot).is_none_or(|node| node.is_synchronized) {
            return;
        }
        let claimed = &claimed[..claimed.len().min(self.nodes[slot].profile.max_degree)];
        self.retain_edges(now, slot, claimed);
        let node = &mut self.nodes[slot];
        // The member never had the edges that it does not claim, so they occupy no NAT entries.
        node.removals.clear();
        node.is_synchronized = true;
        for &neighbor in claimed {
            if self
                .nodes
                .get(neighbor)
                .is_some_and(|node| !node.is_synchronized)
                && self.find_edge(slot, neighbor).is_none()
            {
                self.add_edge(now, Time::MIN, slot, neighbor);
            }
        }
        self.update_quotas(now, slot);
    }

    /// Removes the edge if its other end has reported it too, or has enough suppliers without it.
    /// So a member keeps its neighbors through an outage of its own. An edge that cannot be replaced
    /// stays, because its path may return.
    pub fn handle_unreachable(&mut self, now: Time, slot: Slot, neighbor: Slot) {
        let Some(reverse) = self.find_edge(neighbor, slot) else {
            return;
        };
        let is_mutual = reverse.is_reported(now);
        let is_symmetric = |slot| self.nodes[slot].is_symmetric();
        let restrictions = [
            (slot, is_symmetric(neighbor)),
            (neighbor, is_symmetric(slot)),
        ];
        for (end, is_restricted) in restrictions {
            self.nodes[end].is_restricted |= is_restricted;
        }
        self.nodes[slot].reported_at = Some(now);
        let other = &self.nodes[neighbor];
        let node = &self.nodes[slot];
        // An edge that only one end reports may still work, so it needs a NAT entry for its replacement now.
        let edge_count = if is_mutual {
            node.edges.len()
        } else {
            node.profile.max_degree
        };
        let is_replaceable = edge_count < node.count_nat_entries();
        if is_replaceable && (is_mutual || other.supplier_count > other.get_min_supplier_count()) {
            self.remove_edge(now, slot, neighbor);
        } else if let Some(edge) = self.nodes[slot]
            .edges
            .iter_mut()
            .find(|edge| edge.neighbor == neighbor)
        {
            edge.reported_at = Some(now);
        }
        self.update_quotas(now, slot);
    }

    /// Gives the member the suppliers that it lacks, and a few optional edges.
    pub fn maintain_member(&mut self, now: Time, slot: Slot) {
        let Some(node) = self.nodes.get_mut(slot).filter(|node| node.is_available()) else {
            return;
        };
        node.removals
            .retain(|(_, removed_at)| now - *removed_at < NAT_TIMEOUT);
        if self.lacks_suppliers(now, slot) {
            self.add_suppliers(now, slot);
        } else if self.is_uplink_busy {
            return;
        }
        let is_growing = self.growth.0 > Some(now - GROWTH_TIMEOUT);
        for _ in 0..OPTIONAL_EDGES_PER_VISIT * usize::from(!self.is_uplink_busy && !is_growing) {
            let Some(neighbor) = self.find_optional_neighbor(now, slot) else {
                break;
            };
            self.add_edge(now, now, slot, neighbor);
        }
        self.update_quotas(now, slot);
    }

    /// Draws from all suppliers, full or not. Members with vacancies are mostly those that joined
    /// last, and a chain of them would be many hops long.
    fn add_suppliers(&mut self, now: Time, slot: Slot) {
        let node = &self.nodes[slot];
        let candidates = self.list_candidates(now, slot, |other| {
            // A member that has the mesh does not overfill another member's NAT.
            other.profile.is_supplier() && (node.profile.is_bounded || other.has_free_nat_entry())
        });
        let mut candidates = Vec::from_iter(candidates.map(|(candidate, other)| {
            let order = (
                node.predict_path(other),
                other.profile.is_demoted,
                node.removals
                    .iter()
                    .any(|(nonce, _)| *nonce == other.profile.nonce),
                !node.is_symmetric() && !self.has_unreserved_edge(other),
                // Attackers always have free entries, so a member whose suppliers fail must not prefer those.
                !other.has_free_nat_entry() && !node.has_reported(now),
                node.get_rank(other),
            );
            (order, candidate)
        }));
        candidates.sort_unstable();
        for (index, ((forecast, ..), candidate)) in candidates.into_iter().enumerate() {
            let node = &self.nodes[slot];
            // A search of the whole team is worth its time only for a member with very few suppliers.
            let supplier_count = self.count_working_suppliers(now, slot);
            let is_search_over = index >= MIN_SUPPLIER_COUNT * 2
                && supplier_count * 3 >= node.get_min_supplier_count();
            if is_search_over || !self.lacks_suppliers(now, slot) || !node.has_free_nat_entry() {
                return;
            }
            let is_hopeless = forecast == PathForecast::Fails && supplier_count > 0;
            if is_hopeless || (forecast != PathForecast::Works && !self.can_risk_nat_entry(slot)) {
                return;
            }
            if forecast != PathForecast::Works && !self.can_risk_nat_entry(candidate) {
                continue;
            }
            // Whoever loses a supplier keeps more than this member has, so evictions cannot cycle.
            let min_count = supplier_count + 1;
            let evictions = [slot, candidate].map(|end| {
                let may_evict = |other: &Node| match end == slot {
                    true => !other.profile.is_supplier(),
                    // A member behind a symmetric NAT has far fewer alternatives.
                    false => node.is_symmetric() || !other.is_symmetric(),
                };
                (
                    end,
                    self.nodes[end]
                        .is_full()
                        .then(|| self.select_eviction(end, min_count, may_evict)),
                )
            });
            if evictions
                .iter()
                .all(|(_, eviction)| *eviction != Some(None))
            {
                for (end, eviction) in evictions {
                    if let Some(neighbor) = eviction.flatten() {
                        self.remove_edge(now, end, neighbor);
                    }
                }
                self.add_edge(now, now, slot, candidate);
            }
        }
    }

    fn find_optional_neighbor(&self, now: Time, slot: Slot) -> Option<Slot> {
        let has_vacancy = |node: &Node| !node.is_full() && node.has_free_nat_entry();
        let node = Some(&self.nodes[slot])
            .filter(|node| has_vacancy(node) && self.has_unreserved_edge(node))?;
        let candidates = self.list_candidates(now, slot, |other| {
            has_vacancy(other)
                && node.predict_path(other) == PathForecast::Works
                && (node.profile.is_supplier() || other.profile.is_supplier())
                // The reserve is for the suppliers that members need, including those who join later.
                && match node.is_symmetric() {
                    true => !other.profile.is_bounded,
                    false => self.has_unreserved_edge(other),
                }
        });
        // Members that a partition has cut off have the fewest edges, and can reach each other.
        let is_well_connected = |other: &Node| other.edges.len() * 3 > other.profile.max_degree * 2;
        let best =
            candidates.min_by_key(|(_, other)| (is_well_connected(other), node.get_rank(other)));
        Some(best?.0)
    }

    /// Members behind symmetric NATs reach only open ones, so each of those keeps its share of their
    /// edges free, up to half of its own. Otherwise they would get only the members that have no peer limit.
    fn has_unreserved_edge(&self, node: &Node) -> bool {
        if node.profile.nat != NatBehavior::Open || self.symmetric_count == 0 {
            return true;
        }
        let reserved_count = (self.symmetric_count * MIN_SUPPLIER_COUNT)
            .div_ceil(self.open_count)
            .min(node.profile.max_degree / 2);
        let other_edges =
            (node.edges.iter()).filter(|edge| !self.nodes[edge.neighbor].is_symmetric());
        other_edges.count() + reserved_count < node.profile.max_degree
    }

    /// Returns whether the member may try one more path that is not known to work.
    fn can_risk_nat_entry(&self, slot: Slot) -> bool {
        let node = &self.nodes[slot];
        let is_uncertain =
            |edge: &&Edge| node.predict_path(&self.nodes[edge.neighbor]) != PathForecast::Works;
        let risked_count = node.edges.iter().filter(is_uncertain).count() + node.removals.len();
        !node.profile.is_bounded
            || (risked_count as f64)
                < (node.count_nat_entries() + node.removals.len()) as f64 * MAX_UNCERTAIN_RATIO
    }

    /// Call it before the member in `slot` changes to `nat`.
    fn count_nat_change(&mut self, slot: Slot, nat: NatBehavior) {
        let previous = self.nodes.get(slot).map(|node| node.profile.nat);
        for (count, counted) in [
            (&mut self.symmetric_count, NatBehavior::Symmetric),
            (&mut self.open_count, NatBehavior::Open),
        ] {
            *count = *count + usize::from(nat == counted) - usize::from(previous == Some(counted));
        }
    }

    fn list_candidates(
        &self,
        now: Time,
        slot: Slot,
        is_suitable: impl Fn(&Node) -> bool,
    ) -> impl Iterator<Item = (Slot, &Node)> {
        let removals = &self.nodes[slot].removals;
        self.nodes.iter().filter(move |(candidate, other)| {
            let is_recent_removal = |&(nonce, removed_at): &(u32, Time)| {
                nonce == other.profile.nonce && now - removed_at < REPORT_RETENTION
            };
            *candidate != slot
                && other.is_available()
                && is_suitable(other)
                && self.find_edge(slot, *candidate).is_none()
                && !removals.iter().any(is_recent_removal)
        })
    }

    /// Returns the worst-ranked neighbor of `slot` whose edge both ends can lose.
    fn select_eviction(
        &self,
        slot: Slot,
        min_count: usize,
        may_evict: impl Fn(&Node) -> bool,
    ) -> Option<Slot> {
        let neighbors = self.list_neighbors(slot).filter(|&neighbor| {
            may_evict(&self.nodes[neighbor])
                && self.can_lose_neighbor(neighbor, slot, min_count)
                && self.can_lose_neighbor(slot, neighbor, min_count)
        });
        neighbors.max_by_key(|&neighbor| {
            let rank = self.nodes[slot].get_rank(&self.nodes[neighbor]);
            (
                !self.nodes[neighbor].is_symmetric(),
                self.can_lose_neighbor(neighbor, slot, usize::MAX),
                rank,
            )
        })
    }

    /// Returns whether `slot` keeps enough suppliers without `neighbor`, or at least `min_count`.
    /// The older half of the suppliers that it needs are never taken from it.
    fn can_lose_neighbor(&self, slot: Slot, neighbor: Slot, min_count: usize) -> bool {
        let node = &self.nodes[slot];
        let min_count = min_count.min(node.get_min_supplier_count());
        let is_supplier = |slot: &Slot| self.nodes[*slot].profile.is_supplier();
        let older = self
            .list_neighbors(slot)
            .take_while(|other| *other != neighbor);
        !is_supplier(&neighbor)
            || (older.filter(is_supplier).count() >= node.get_min_supplier_count() / 2
                && node.supplier_count > min_count)
    }

    /// Divides the member's quota over its edges, in proportion to their weights.
    fn update_quotas(&mut self, now: Time, slot: Slot) {
        let node = &mut self.nodes[slot];
        // With reports the weights depend on `now`.
        let has_reports = node.has_reported(now);
        if !std::mem::replace(&mut node.has_stale_quotas, has_reports) && !has_reports {
            return;
        }
        let total_weight = self.sum_quota_weights(now, slot);
        for index in 0..self.nodes[slot].edges.len() {
            let edge = &self.nodes[slot].edges[index];
            let neighbor = edge.neighbor;
            let percent = self.nodes[neighbor]
                .profile
                .compute_quota(self.get_edge_weight(now, slot, edge), total_weight);
            let current = &mut self.nodes[slot].edges[index].quota_percent;
            if f64::from(percent.max(*current))
                > f64::from(percent.min(*current)) * QUOTA_TOLERANCE + 1.0
            {
                let is_urgent = has_reports && percent > MIN_URGENT_QUOTA_PERCENT.max(*current);
                *current = percent;
                self.changes.push(EdgeChange {
                    ends: [slot, neighbor],
                    is_urgent,
                });
            }
        }
    }

    fn sum_quota_weights(&self, now: Time, slot: Slot) -> f64 {
        (self.nodes[slot].edges.iter())
            .filter(|edge| !self.nodes[edge.neighbor].profile.is_silent)
            .map(|edge| self.get_edge_weight(now, slot, edge))
            .sum()
    }

    fn get_edge_weight(&self, now: Time, slot: Slot, edge: &Edge) -> f64 {
        let weight = self.nodes[edge.neighbor].profile.get_quota_weight();
        if edge.is_reported(now) {
            weight * REPORTED_WEIGHT_RATIO
        } else if self.nodes[slot].has_reported(now) && edge.created_at > now - TRIAL_DURATION {
            weight * TRIAL_WEIGHT_RATIO
        } else {
            weight
        }
    }

    /// Returns the suppliers of `slot` that it has not reported.
    fn count_working_suppliers(&self, now: Time, slot: Slot) -> usize {
        let node = &self.nodes[slot];
        if !node.has_reported(now) {
            return node.supplier_count;
        }
        let is_failed =
            |edge: &&Edge| edge.is_reported(now) && self.nodes[edge.neighbor].profile.is_supplier();
        node.supplier_count - node.edges.iter().filter(is_failed).count()
    }

    fn lacks_suppliers(&self, now: Time, slot: Slot) -> bool {
        self.count_working_suppliers(now, slot) < self.nodes[slot].get_min_supplier_count()
    }

    fn add_edge(&mut self, now: Time, created_at: Time, slot: Slot, neighbor: Slot) {
        for (end, neighbor) in [(slot, neighbor), (neighbor, slot)] {
            let profile = self.nodes[neighbor].profile;
            let mut edge = Edge {
                neighbor,
                created_at,
                quota_percent: 0,
                reported_at: None,
            };
            let weight = self.get_edge_weight(now, end, &edge);
            edge.quota_percent =
                profile.compute_quota(weight, self.sum_quota_weights(now, end) + weight);
            let node = &mut self.nodes[end];
            node.supplier_count += usize::from(profile.is_supplier());
            node.removals.retain(|(nonce, _)| *nonce != profile.nonce);
            node.edges.push(edge);
            node.has_stale_quotas = true;
        }
        self.changes.push(EdgeChange {
            ends: [slot, neighbor],
            is_urgent: true,
        });
    }

    fn remove_edge(&mut self, now: Time, slot: Slot, neighbor: Slot) {
        for (end, neighbor) in [(slot, neighbor), (neighbor, slot)] {
            let profile = self.nodes[neighbor].profile;
            let node = &mut self.nodes[end];
            node.supplier_count -= usize::from(profile.is_supplier());
            node.edges.retain(|edge| edge.neighbor != neighbor);
            node.removals.push((profile.nonce, now));
            node.has_stale_quotas = true;
        }
        self.changes.push(EdgeChange {
            ends: [slot, neighbor],
            is_urgent: true,
        });
    }

    fn retain_edges(&mut self, now: Time, slot: Slot, retained: &[Slot]) {
        for neighbor in Vec::from_iter(self.list_neighbors(slot)) {
            if !retained.contains(&neighbor) {
                self.remove_edge(now, slot, neighbor);
            }
        }
    }

    fn find_edge(&self, slot: Slot, neighbor: Slot) -> Option<&Edge> {
        self.nodes
            .get(slot)?
            .edges
            .iter()
            .find(|edge| edge.neighbor == neighbor)
    }
}

impl Edge {
    fn is_reported(&self, now: Time) -> bool {
        self.reported_at > Some(now - REPORT_RETENTION)
    }
}

impl NodeProfile {
    fn is_supplier(self) -> bool {
        self.uplink_kbps
            .is_none_or(|uplink_kbps| uplink_kbps >= MIN_SUPPLIER_KBPS)
    }

    fn get_quota_weight(self) -> f64 {
        if self.is_supplier() {
            self.uplink_kbps
                .unwrap_or(INITIAL_UPLINK_KBPS)
                .min(MAX_QUOTA_WEIGHT_KBPS)
                .into()
        } else {
            0.0
        }
    }

    /// Returns the quota at this member over an edge with `weight`, of a neighbor whose edges have `total_weight`.
    fn compute_quota(self, weight: f64, total_weight: f64) -> u8 {
        let max_share = self.get_quota_weight() / f64::from(MAX_QUOTA_WEIGHT_KBPS);
        (TOTAL_QUOTA_PERCENT * max_share.min(weight / total_weight.max(1.0))).ceil() as u8
    }
}

impl Node {
    fn new(profile: NodeProfile) -> Self {
        Self {
            profile,
            edges: Vec::new(),
            supplier_count: 0,
            removals: Vec::new(),
            is_restricted: false,
            reported_at: None,
            is_synchronized: false,
            has_stale_quotas: true,
        }
    }

    fn is_available(&self) -> bool {
        let NodeProfile {
            is_ipv6,
            is_silent,
            max_degree,
            ..
        } = self.profile;
        self.is_synchronized && is_ipv6.is_some() && !is_silent && max_degree > 0
    }

    fn is_symmetric(&self) -> bool {
        self.profile.nat == NatBehavior::Symmetric
    }

    fn has_reported(&self, now: Time) -> bool {
        self.reported_at > Some(now - REPORT_RETENTION)
    }

    fn is_full(&self) -> bool {
        self.edges.len() >= self.profile.max_degree
    }

    fn has_free_nat_entry(&self) -> bool {
        self.edges.len() < self.count_nat_entries()
    }

    /// Returns how many neighbors the member's NAT holds beside its former ones.
    fn count_nat_entries(&self) -> usize {
        let NodeProfile {
            is_bounded,
            max_degree,
            ..
        } = self.profile;
        match is_bounded {
            true => (max_degree + max_degree.saturating_sub(MIN_PEER_LIMIT) / 2)
                .saturating_sub(self.removals.len()),
            false => usize::MAX,
        }
    }

    fn get_min_supplier_count(&self) -> usize {
        MIN_SUPPLIER_COUNT.min((self.profile.max_degree * 3).div_ceil(4))
    }

    /// Returns what the address families and the NATs say of a path between the two.
    fn predict_path(&self, other: &Self) -> PathForecast {
        let predict =
            |sender: &Self, receiver: &Self| match (sender.profile.nat, receiver.profile.nat) {
                _ if sender.profile.is_ipv6 != receiver.profile.is_ipv6 => PathForecast::Fails,
                (NatBehavior::Symmetric, NatBehavior::Unknown) if !receiver.is_restricted => {
                    PathForecast::Uncertain
                }
                (NatBehavior::Symmetric, NatBehavior::Unknown | NatBehavior::Symmetric) => {
                    PathForecast::Fails
                }
                _ => PathForecast::Works,
            };
        predict(self, other).max(predict(other, self))
    }

    /// The lower, the better. The odd factor keeps members with similar hashes from forming a cluster.
    fn get_rank(&self, other: &Self) -> u64 {
        (self.profile.rank_hash ^ other.profile.rank_hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

#[cfg(test)]
mod tests;
