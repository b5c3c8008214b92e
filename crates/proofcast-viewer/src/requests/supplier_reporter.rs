//! Tells the splitter which suppliers deliver nothing, once the others hold too little of the quota.
//!
//! Attackers are at most a fifth of a team, but they can be most of the members that one viewer can
//! reach: a symmetric NAT connects only to open ones, and attackers have no NAT.

use std::time::Duration;

use proofcast_proto::{Slot, Time, millis};

use super::sources::{Source, SourceTable};
use crate::peers::Peer;
use crate::stream_view::StreamView;

/// Suppliers that fail together share a report.
const MIN_REPORT_INTERVAL: Duration = millis(300);

/// A report can be lost, and the splitter forgets it after 10 s.
const REPORT_REPEAT_INTERVAL: Duration = millis(2_000);

/// Shorter than three failed requests take, so a supplier beyond a partition is not heard within it.
const CONTACT_WINDOW: Duration = millis(700);

#[derive(Default)]
pub(super) struct SupplierReporter {
    reported_at: Option<Time>,
    reported_slots: Vec<Slot>,
}

impl SupplierReporter {
    /// Returns the suppliers to report now: when a third ignore the requests of a viewer that hears them,
    /// or under a quarter are reliable. A partition of the team into large parts meets neither condition,
    /// because the reports of all its members would only occupy the splitter's uplink.
    pub fn poll_report(&mut self, view: StreamView, sources: &SourceTable) -> Vec<Slot> {
        if self.reported_at > Some(view.now - MIN_REPORT_INTERVAL) {
            return Vec::new();
        }
        let mut failed_slots = Vec::from_iter(view.peers.list_silent_neighbors(view.now));
        if failed_slots.is_empty() && !sources.has_failed_probes() {
            return Vec::new();
        }
        let (mut supplier_count, mut reliable_count) = (failed_slots.len(), 0);
        let mut ignoring_count = 0;
        for (slot, _) in view.peers.list_suppliers() {
            let record = sources.get_record(Source::Neighbor(slot));
            failed_slots.extend(record.has_failed_probe().then_some(slot));
            supplier_count += 1;
            let is_heard = |peer: &Peer| peer.is_heard_since(view.now - CONTACT_WINDOW);
            ignoring_count += usize::from(
                !record.is_reliable() && view.peers.get_peer(slot).is_some_and(is_heard),
            );
            reliable_count += usize::from(record.is_reliable());
        }
        let is_due = self.reported_at < Some(view.now - REPORT_REPEAT_INTERVAL)
            || (failed_slots.iter()).any(|slot| !self.reported_slots.contains(slot));
        let is_short = ignoring_count * 3 > supplier_count || reliable_count * 4 < supplier_count;
        if !is_due || failed_slots.is_empty() || !is_short {
            return Vec::new();
        }
        (self.reported_at, self.reported_slots) = (Some(view.now), failed_slots.clone());
        failed_slots
    }
}
