//! The nodes from which this one could get the stream, and the two at which it subscribes.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{Epoch, Time, millis};

use crate::block_log::BlockLog;
use crate::link_message::{Cursor, Route, Status};
use crate::subscriber_table::WINDOW;
use crate::{HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, NodeTable};

/// The loss of one then delays nothing.
const UPSTREAM_COUNT: usize = 2;

/// A longer route is taken for a loop that has lost its sealer.
pub const MAX_HOP_COUNT: u8 = 4;

/// A replaced upstream node that still has the stream stays for this long, because the link to its
/// replacement may be in TCP's slow start.
const OVERLAP: Duration = millis(3_000);

pub struct UpstreamTable {
    nodes: BTreeMap<usize, Upstream>,
    /// Node indices, best first.
    selected: Vec<usize>,
    /// Whether the loss of one link could leave no short route, so that the edges are asked too.
    needs_edges: bool,
    hop_count: Option<u8>,
    last_subscription_id: u32,
    /// Breaks ties differently on each node, which spreads the subscriptions.
    rotation: usize,
}

struct Upstream {
    is_core: bool,
    polled_at: Time,
    /// When it was last among the best.
    selected_at: Time,
    /// The time of the first poll since the node was last heard.
    awaited_since: Option<Time>,
    /// Whether it has been heard since the start, or since a refused connection.
    is_running: bool,
    /// `None` before its first answer to a poll.
    round_trip: Option<Duration>,
    /// With its arrival time.
    route: Option<(Route, Time)>,
    /// That of the next entry, while this node subscribes there.
    cursor: Option<Cursor>,
}

/// What a node offers, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Offer {
    /// A higher epoch that the log would follow, with the hop count.
    Successor(u8),
    Current(u8),
    /// No path to a sealer. It may have the last blocks, or soon the next epoch.
    Nothing,
    /// It has not answered in time. Its subscription stays until it is replaced, because a new one would
    /// queue the same blocks again on a link that is merely slow.
    Silence,
}

impl UpstreamTable {
    /// `seed` must differ at each start.
    pub fn new(table: &NodeTable, seed: u32) -> Self {
        let mut upstreams = Self {
            nodes: BTreeMap::new(),
            selected: Vec::new(),
            needs_edges: true,
            hop_count: None,

            last_subscription_id: seed,
            rotation: seed as usize,
        };
        (table.list_dialed_nodes()).for_each(|index| upstreams.insert_node(index, table));
        upstreams
    }

    /// Adds a node to which this one has a link.
    pub fn insert_node(&mut self, node_index: usize, table: &NodeTable) {
        self.nodes.entry(node_index).or_insert(Upstream {
            is_core: table.is_core(node_index),
            polled_at: Time::MIN,
            selected_at: Time::MIN,
            awaited_since: None,
            is_running: false,
            round_trip: None,
            route: None,
            cursor: None,
        });
    }

    pub fn selected(&self) -> &[usize] {
        &self.selected
    }

    /// The count of links between this node and the sealer of its epoch.
    pub fn hop_count(&self) -> Option<u8> {
        self.hop_count
    }

    pub fn handle_refusal(&mut self, node_index: usize) {
        if let Some(upstream) = self.nodes.get_mut(&node_index) {
            (upstream.is_running, upstream.route) = (false, None);
        }
    }

    pub fn handle_status(&mut self, now: Time, node_index: usize, status: &Status) {
        let Some(upstream) = self.nodes.get_mut(&node_index) else {
            return;
        };
        let sample = status.poll_sent_at.map(|sent_at| now - sent_at);
        upstream.round_trip = (upstream.round_trip.into_iter().chain(sample))
            .reduce(|old, new| new.min(old + HEARTBEAT_INTERVAL));
        upstream.is_running = true;
        (upstream.awaited_since, upstream.route) = (None, status.route.map(|route| (route, now)));
        if let Some(cursor) = status.cursor {
            self.check_cursor(node_index, cursor);
        }
    }

    /// Returns whether the entry at `cursor` is the next one of a current subscription.
    pub fn accept_entry(&mut self, node_index: usize, cursor: Cursor) -> bool {
        let Some(upstream) = self.check_cursor(node_index, cursor) else {
            return false;
        };
        upstream.awaited_since = None;
        upstream.cursor = Some(Cursor {
            sequence: cursor.sequence.wrapping_add(1),
            ..cursor
        });
        true
    }

    /// Makes the next selection subscribe there anew, which replays what the log lacks.
    pub fn restart_subscription(&mut self, node_index: usize) {
        if let Some(upstream) = self.nodes.get_mut(&node_index) {
            upstream.cursor = None;
        }
    }

    pub fn restart_subscriptions(&mut self) {
        (self.nodes.values_mut()).for_each(|upstream| upstream.cursor = None);
    }

    /// Selects the upstream nodes, or none without `log`, and also subscribes at `trial_index`.
    /// A change makes their polls due.
    pub fn select_nodes(&mut self, now: Time, log: Option<&BlockLog>, trial_index: Option<usize>) {
        let epoch = log.and_then(|log| Some(log.epoch()?.number()));
        let mut offers = Vec::from_iter(self.nodes.iter().filter_map(|(index, upstream)| {
            Some((upstream.get_offer(now, log?, epoch)?, *index, upstream))
        }));
        let overlapping_indices =
            Vec::from_iter(offers.iter().filter_map(|(offer, index, upstream)| {
                (offer.get_hop_count().is_some()
                    && upstream.cursor.is_some()
                    && now - upstream.selected_at < OVERLAP)
                    .then_some(*index)
            }));
        // An edge's key may be stolen, so an edge must offer a shorter route than every core node. It
        // can claim none that is shorter than a core node's with a link to the sealer.
        let core_hop_counts = (offers.iter().filter(|(.., upstream)| upstream.is_core))
            .filter_map(|(offer, ..)| offer.get_hop_count());
        let core_hop_count = core_hop_counts.clone().min().unwrap_or(u8::MAX);
        self.needs_edges = core_hop_counts.filter(|count| *count <= 1).count() < UPSTREAM_COUNT;
        offers.retain(|(offer, _, upstream)| {
            upstream.is_core
                || (*offer == Offer::Silence && core_hop_count > 1)
                || (offer.get_hop_count()).is_some_and(|count| count.max(1) < core_hop_count)
        });
        let node_count = self
            .nodes
            .last_key_value()
            .map_or(1, |(index, _)| index + 1);
        offers.sort_by_key(|(offer, index, _)| {
            (
                *offer,
                !self.selected.contains(index),
                (index + self.rotation) % node_count,
            )
        });
        self.hop_count = offers.iter().find_map(|(offer, ..)| match offer {
            Offer::Current(count) => Some(count + 1),
            _ => None,
        });
        self.selected = Vec::from_iter(offers.iter().take(UPSTREAM_COUNT).map(|offer| offer.1));
        for (index, upstream) in &mut self.nodes {
            let is_selected = self.selected.contains(index);
            if is_selected {
                upstream.selected_at = now;
            }
            let is_needed =
                is_selected || overlapping_indices.contains(index) || trial_index == Some(*index);
            if is_needed != upstream.cursor.is_some() {
                self.last_subscription_id = self.last_subscription_id.wrapping_add(1);
                upstream.cursor = upstream.cursor.is_none().then_some(Cursor {
                    subscription_id: self.last_subscription_id,
                    sequence: 0,
                });
                upstream.polled_at = Time::MIN;
            }
        }
    }

    /// Returns the nodes to poll now, each with its cursor: those whose subscription is due or has changed,
    /// and with `is_probing` one other, so that the traffic does not grow with the count of nodes.
    pub fn take_due_polls(&mut self, now: Time, is_probing: bool) -> Vec<(usize, Option<Cursor>)> {
        let is_due = |upstream: &Upstream| now - upstream.polled_at >= HEARTBEAT_INTERVAL;
        let is_useful = |upstream: &Upstream| upstream.is_core || self.needs_edges;
        let probed_index = (self.nodes.iter())
            .filter(|(_, upstream)| is_probing && upstream.cursor.is_none())
            .filter(|(_, upstream)| is_due(upstream) && is_useful(upstream))
            .min_by_key(|(_, upstream)| upstream.polled_at)
            .map(|(index, _)| *index);
        let mut polls = Vec::new();
        for (index, upstream) in &mut self.nodes {
            if upstream.polled_at == Time::MIN
                || (upstream.cursor.is_some() && is_due(upstream))
                || probed_index == Some(*index)
            {
                upstream.polled_at = now;
                upstream.awaited_since.get_or_insert(now);
                polls.push((*index, upstream.cursor));
            }
        }
        polls
    }

    /// Returns the node if `cursor` is the expected one. A gap, as after a replaced connection, ends the subscription.
    fn check_cursor(&mut self, node_index: usize, cursor: Cursor) -> Option<&mut Upstream> {
        let upstream = self.nodes.get_mut(&node_index)?;
        (upstream.cursor).take_if(|own| {
            own.subscription_id == cursor.subscription_id && own.sequence != cursor.sequence
        });
        (upstream.cursor == Some(cursor)).then_some(upstream)
    }
}

impl Upstream {
    /// Returns `None` for a node that is down, or that follows a rival of the log's `epoch`.
    fn get_offer(&self, now: Time, log: &BlockLog, epoch: Option<Epoch>) -> Option<Offer> {
        let timeout = self.round_trip.unwrap_or(WINDOW) + HEARTBEAT_TIMEOUT;
        if !self.is_running {
            return None;
        }
        if self.awaited_since.is_some_and(|time| now - time >= timeout) {
            return self.cursor.map(|_| Offer::Silence);
        }
        let Some((route, received_at)) = self.route else {
            return Some(Offer::Nothing);
        };
        let hop_count = route.hop_count.filter(|count| *count < MAX_HOP_COUNT);
        if Some(route.epoch) > epoch {
            let age = route.epoch_age.saturating_add(now - received_at);
            (log.accepts_epoch(now, route.epoch, age))
                .then(|| hop_count.map_or(Offer::Nothing, Offer::Successor))
        } else {
            let hop_count = hop_count.filter(|_| Some(route.epoch) == epoch);
            Some(hop_count.map_or(Offer::Nothing, Offer::Current))
        }
    }
}

impl Offer {
    fn get_hop_count(self) -> Option<u8> {
        match self {
            Self::Successor(count) | Self::Current(count) => Some(count),
            Self::Nothing | Self::Silence => None,
        }
    }
}
