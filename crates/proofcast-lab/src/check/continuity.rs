//! What viewers notice of a change of splitters: stalls, new sessions and new epochs.

use std::collections::HashMap;
use std::time::Duration;

use proofcast_proto::Time;

use super::audience::RECOVERY_TIME;
use super::{Checker, Scope, intersect_ranges};
use crate::history::{Event, Latency};
use crate::plan::Node;

impl Checker<'_> {
    /// Returns the longest time within the scope's interval in which an online viewer played nothing.
    pub(super) fn measure_playback_stall(&self, scope: &Scope) -> Option<Duration> {
        let mut longest = None;
        for viewer in self.select_viewers(scope) {
            let chunks = self.list_chunks(viewer, Time::MIN..Time::MAX);
            let mut play_times = Vec::from_iter(chunks.filter_map(|chunk| {
                let latency = viewer.get_latency(chunk);
                (latency != Latency::MISSING)
                    .then(|| chunk.produced_at + Duration::from_millis(latency.played_ms.into()))
            }));
            play_times.sort();
            for session in &self.plan.peers[viewer.peer_index].sessions {
                let online = session.interval.start + RECOVERY_TIME..session.interval.end;
                let due = intersect_ranges(&online, &scope.interval);
                let mut previous = due.start;
                let end = (!due.is_empty()).then_some(&due.end);
                for time in play_times
                    .iter()
                    .filter(|time| due.contains(time))
                    .chain(end)
                {
                    longest = longest.max(Some(*time - std::mem::replace(&mut previous, *time)));
                }
            }
        }
        longest
    }

    /// Counts the admissions of viewer processes that had been admitted before.
    pub(super) fn count_readmissions(&self, scope: &Scope) -> usize {
        let mut is_selected = vec![false; self.plan.peers.len()];
        (self.select_viewers(scope)).for_each(|viewer| is_selected[viewer.peer_index] = true);
        let (mut was_admitted, mut count) = (HashMap::new(), 0);
        for record in self.records {
            match (record.node, &record.event) {
                (Node::Peer(index), Event::Started { peer_id }) if is_selected[index] => {
                    was_admitted.insert(peer_id, false);
                }
                (_, Event::Admitted { peer_id, .. }) => {
                    let is_repeated = (was_admitted.get_mut(peer_id))
                        .is_some_and(|flag| std::mem::replace(flag, true));
                    count += usize::from(is_repeated && scope.interval.contains(&record.at));
                }
                _ => {}
            }
        }
        count
    }

    /// An active splitter also reports its role with each new epoch, which does not count.
    pub(super) fn count_activations(&self, scope: &Scope) -> usize {
        let mut active_nodes = std::collections::HashSet::new();
        let is_activation = |record: &&crate::history::Record| match record.event {
            Event::RoleChanged {
                is_active: true, ..
            } => active_nodes.insert(record.node),
            Event::RoleChanged { .. } => {
                active_nodes.remove(&record.node);
                false
            }
            _ => false,
        };
        (self.records.iter().filter(is_activation))
            .filter(|record| scope.interval.contains(&record.at))
            .count()
    }
}
