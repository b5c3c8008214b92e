//! Which (viewer, chunk) pairs count, and what happened to each.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{PerRendition, RenditionIndex, Time};

use super::failover::ServerFault;
use super::renditions::PlayedRenditions;
use super::{Checker, Scope, intersect_ranges};
use crate::history::{Event, Latency, Record};
use crate::plan::{END_MARGIN, Node, PeerPlan, Plan};
use crate::scenario::{FaultKind, Selector};
use crate::source::Source;
use crate::time::convert_to_time;

/// The team of a viewer that was never admitted.
pub(super) const NO_TEAM: usize = usize::MAX;

/// A viewer counts from this long after a join or a fault.
pub(super) const RECOVERY_TIME: Duration = Duration::from_secs(3);

/// The scenario format's definition of `new_viewers`.
const NEW_VIEWER_TIME: Duration = Duration::from_secs(10);

/// One honest viewer.
pub(super) struct ViewerHistory {
    pub peer_index: usize,
    spans: Vec<Span>,
    /// The team assignments in time order.
    teams: Vec<(Time, usize)>,
    pub renditions: PlayedRenditions,
    /// The first chunk after the viewer's join, and the latencies from that one on.
    latencies: PerRendition<(usize, Vec<Latency>)>,
}

/// A chunk of the source.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Chunk {
    pub rendition: RenditionIndex,
    pub index: usize,
    pub produced_at: Time,
}

/// A time whose chunks are due to a viewer under the same conditions.
#[derive(Clone)]
pub(super) struct Span {
    pub interval: Range<Time>,
    pub team: usize,
    /// Inside the window around the start of a host fault.
    pub is_failover: bool,
    /// Inside such a window that the delivery metrics exclude.
    pub is_excluded: bool,
    is_new_viewer: bool,
}

/// Moves the latencies out of `records`, because they are most of a long history.
pub(super) fn collect_viewers(
    plan: &Plan,
    source: &Source,
    records: &mut [Record],
    server_faults: &[ServerFault],
) -> Vec<ViewerHistory> {
    let mut viewers: Vec<_> = (plan.peers.iter().enumerate())
        .map(|(peer_index, peer)| ViewerHistory {
            peer_index,
            spans: Vec::new(),
            teams: Vec::new(),
            renditions: PlayedRenditions::default(),
            latencies: (source.feeds().values())
                .map(|feed| {
                    (
                        feed.find_chunks(&peer.sessions[0].interval).start,
                        Vec::new(),
                    )
                })
                .collect(),
        })
        .collect();
    let mut peer_indices = HashMap::new();
    for record in records {
        match (record.node, &mut record.event) {
            (Node::Peer(index), Event::Started { peer_id }) => {
                peer_indices.extend([(*peer_id, index)])
            }
            (
                Node::Peer(index),
                Event::Played {
                    rendition,
                    first_chunk,
                    latencies,
                },
            ) => viewers[index].insert_latencies(
                source,
                *rendition,
                *first_chunk as usize,
                &std::mem::take(latencies),
            ),
            (_, event) => {
                if let Some((peer_id, team_index)) = event.get_team_assignment()
                    && let Some(index) = peer_indices.get(&peer_id)
                {
                    viewers[*index].teams.push((record.at, team_index));
                }
            }
        }
    }
    viewers.retain(|viewer| plan.peers[viewer.peer_index].is_honest());
    viewers
        .iter_mut()
        .for_each(|viewer| viewer.create_spans(plan, server_faults));
    viewers
}

/// Yields the intervals in which a peer's own outage, pause or rebinding excuses it, with its recovery.
fn list_outages(peer: &PeerPlan) -> impl Iterator<Item = Range<Time>> {
    (peer.faults.iter())
        .filter(|fault| {
            matches!(
                fault.kind,
                FaultKind::LinkOutage { .. }
                    | FaultKind::ViewerPause {}
                    | FaultKind::NatRebinding {}
            )
        })
        .map(|fault| fault.interval.start..fault.interval.end + RECOVERY_TIME)
}

impl Checker<'_> {
    /// Yields each viewer that counts in `scope`, with its spans there.
    pub(super) fn select_spans(
        &self,
        scope: &Scope,
    ) -> impl Iterator<Item = (&ViewerHistory, Vec<Span>)> {
        self.select_viewers(scope).filter_map(move |viewer| {
            let spans: Vec<_> = (viewer.spans.iter())
                .filter(|span| scope.team.is_none_or(|team| team == span.team))
                .filter(|span| span.is_new_viewer || scope.viewers != Selector::NewViewers)
                .map(|span| Span {
                    interval: intersect_ranges(&span.interval, &scope.interval),
                    ..*span
                })
                .filter(|span| !span.interval.is_empty())
                .collect();
            (!spans.is_empty()).then_some((viewer, spans))
        })
    }

    /// Yields the chunks of the renditions that `viewer` has played, which are completed during `interval`.
    pub(super) fn list_chunks(
        &self,
        viewer: &ViewerHistory,
        interval: Range<Time>,
    ) -> impl Iterator<Item = Chunk> {
        (viewer.renditions.split_interval(interval)).flat_map(|(rendition, part)| {
            let feed = &self.source.feeds()[rendition];
            feed.find_chunks(&part).map(move |index| Chunk {
                rendition,
                index,
                produced_at: feed.chunk_times()[index],
            })
        })
    }

    /// Yields the viewers that `scope`'s selector and link classes include when they join.
    pub(super) fn select_viewers(&self, scope: &Scope) -> impl Iterator<Item = &ViewerHistory> {
        self.viewers.iter().filter(|viewer| {
            let peer = &self.plan.peers[viewer.peer_index];
            scope.link_classes.contains(&peer.link_class)
                && !(scope.is_unaffected && self.is_affected(viewer))
                && self.plan.is_selected(
                    &scope.viewers,
                    viewer.peer_index,
                    peer.sessions[0].interval.start,
                )
        })
    }
}

impl ViewerHistory {
    pub fn get_latency(&self, chunk: Chunk) -> Latency {
        let (first_index, latencies) = &self.latencies[chunk.rendition];
        latencies
            .get(chunk.index.wrapping_sub(*first_index))
            .copied()
            .unwrap_or(Latency::MISSING)
    }

    /// Before its first admission, a viewer counts toward the team that then admits it.
    pub fn get_team(&self, time: Time) -> usize {
        let assignment = self
            .teams
            .iter()
            .rfind(|(at, _)| *at <= time)
            .or(self.teams.first());
        assignment.map_or(NO_TEAM, |(_, team)| *team)
    }

    fn insert_latencies(
        &mut self,
        source: &Source,
        rendition: RenditionIndex,
        first_chunk: usize,
        latencies: &[Latency],
    ) {
        let times = &source.feeds()[rendition].chunk_times()[first_chunk..][..latencies.len()];
        if let Some((first_at, last_at)) = times.first().zip(times.last()) {
            (self.renditions).record_output(source, rendition, *first_at..=*last_at);
        }
        let (first_index, own_latencies) = &mut self.latencies[rendition];
        for (chunk, latency) in (first_chunk..).zip(latencies) {
            let Some(index) = chunk.checked_sub(*first_index) else {
                continue;
            };
            own_latencies.resize(own_latencies.len().max(index + 1), Latency::MISSING);
            // After a rejoin, the new process may play chunks that the old one played.
            own_latencies[index] = own_latencies[index].min(*latency);
        }
    }

    /// Cuts the viewer's sessions at every instant where a condition changes.
    fn create_spans(&mut self, plan: &Plan, server_faults: &[ServerFault]) {
        let peer = &plan.peers[self.peer_index];
        let outages: Vec<_> = list_outages(peer)
            .map(|outage| outage.start - END_MARGIN..outage.end)
            .collect();
        let failovers: Vec<_> = (server_faults.iter())
            .filter(|fault| fault.affects_team(plan, self.get_team(fault.interval.start)))
            .map(|fault| {
                let start = fault.interval.start;
                (
                    start - END_MARGIN..start + RECOVERY_TIME,
                    fault.has_excluded_window,
                )
            })
            .collect();
        for session in &peer.sessions {
            let left_at = session
                .interval
                .end
                .min(convert_to_time(plan.scenario.duration_s));
            let due = session.interval.start + RECOVERY_TIME..left_at - END_MARGIN;
            let new_until = session.interval.start + NEW_VIEWER_TIME;
            let mut cuts: Vec<_> = (outages
                .iter()
                .chain(failovers.iter().map(|(window, _)| window)))
            .flat_map(|window| [window.start, window.end])
            .chain(self.teams.iter().map(|(at, _)| *at))
            .chain([due.start, new_until])
            .filter(|at| due.contains(at))
            .chain([due.end])
            .collect();
            cuts.sort();
            for &[start, end] in cuts.array_windows() {
                if !outages.iter().any(|window| window.contains(&start)) {
                    self.spans.push(Span {
                        interval: start..end,
                        team: self.get_team(start),
                        is_failover: failovers.iter().any(|(window, _)| window.contains(&start)),
                        is_excluded: failovers
                            .iter()
                            .any(|(window, is_excluded)| *is_excluded && window.contains(&start)),
                        is_new_viewer: start < new_until,
                    });
                }
            }
        }
    }
}
