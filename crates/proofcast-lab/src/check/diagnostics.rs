//! Breakdowns that explain a result. No criterion depends on them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use proofcast_proto::Time;

use super::expulsion::AdmissionAfterBan;
use super::{Checker, Scope};
use crate::history::Event;
use crate::plan::Node;
use crate::report::{
    Diagnostics, Distribution, Distributions, GroupDiagnostics, NotableEvent, WorstViewer,
};
use crate::scenario::Selector;
use crate::time::{SECOND, convert_to_seconds};

const WORST_VIEWER_COUNT: usize = 8;
const SLOWEST_EXPULSION_COUNT: usize = 3;
const LISTED_SECOND_COUNT: usize = 12;

impl Checker<'_> {
    pub(super) fn create_distributions(&self) -> Distributions {
        let mut scope = self.create_scope();
        scope.interval.start = Time::ZERO;
        Distributions {
            playout: self.measure_delivery(&scope).played.create_distribution(),
            startup: Distribution::from_iter(self.list_startup_latencies(&scope)),
            expulsion: (self.expulsions.timings.iter())
                .map(|timing| timing.get_latency().as_secs_f64() * 1e3)
                .collect(),
            failovers: (self.server_faults.iter())
                .map(|fault| Distribution::from_iter(self.list_recovery_latencies(&scope, fault)))
                .collect(),
        }
    }

    pub(super) fn create_diagnostics(&self) -> Diagnostics {
        let scope = self.create_scope();
        let classes = self
            .plan
            .scenario
            .link_classes
            .iter()
            .map(|class| Selector::Class(class.name.clone()));
        let selectors = classes.chain([Selector::Victims, Selector::NewViewers]);
        let host_traffic = self.sum_host_traffic(&scope.interval);
        Diagnostics {
            groups: selectors
                .filter_map(|viewers| {
                    self.describe_group(&Scope {
                        viewers,
                        ..scope.clone()
                    })
                })
                .collect(),
            stream_bytes: self.source.get_top_feed().count_bytes(&scope.interval),
            splitter_datagram_bytes: host_traffic.sent_datagram_bytes,
            splitter_control_bytes: host_traffic.sent_control_bytes,
            monitor_bytes: self.count_monitor_bytes(&scope.interval),
            cache_bytes: self.count_cache_bytes(&scope.interval),
            worst_viewers: self.list_worst_viewers(&scope),
            events: self.list_notable_events(),
            counters: self.sum_counters(),
        }
    }

    fn describe_group(&self, scope: &Scope) -> Option<GroupDiagnostics> {
        let delivery = self.measure_delivery(scope);
        let (upload_ratio, download_ratio) =
            self.measure_viewer_traffic(&delivery, &scope.interval)?;
        Some(GroupDiagnostics {
            name: scope.viewers.to_string(),
            viewer_count: delivery.viewers.len(),
            on_time_ratio: delivery.get_on_time_ratio()?,
            error_free_second_ratio: delivery.get_error_free_ratio()?,
            latency_p50_ms: delivery.verified.find_quantile(0.5)?,
            latency_p90_ms: delivery.verified.find_quantile(0.9)?,
            latency_p99_ms: delivery.verified.find_quantile(0.99)?,
            latency_p999_ms: delivery.verified.find_quantile(0.999)?,
            upload_ratio,
            download_ratio,
        })
    }

    /// Includes the excluded windows of splitter faults.
    fn list_worst_viewers(&self, scope: &Scope) -> Vec<WorstViewer> {
        let mut viewers = self.measure_spans(scope, |_| true).viewers;
        viewers.retain(|viewer| viewer.missed_count > 0);
        viewers.sort_by(|a, b| a.get_on_time_ratio().total_cmp(&b.get_on_time_ratio()));
        (viewers.iter().take(WORST_VIEWER_COUNT))
            .map(|viewer| WorstViewer {
                peer_index: viewer.peer_index,
                profile: self
                    .plan
                    .create_profile(viewer.peer_index, viewer.errored_seconds[0]),
                on_time_ratio: viewer.get_on_time_ratio(),
                errored_second_count: viewer.errored_seconds.len(),
                first_errored_seconds: (viewer.errored_seconds.iter().take(LISTED_SECOND_COUNT))
                    .map(|end| convert_to_seconds(*end - SECOND) as u32)
                    .collect(),
            })
            .collect()
    }

    fn list_notable_events(&self) -> Vec<NotableEvent> {
        let faults = &self.plan.scenario.faults;
        let viewer_faults = faults.iter().filter(|fault| fault.kind.is_viewer_fault());
        let mut events: Vec<_> = viewer_faults
            .map(|fault| NotableEvent {
                at_s: fault.at_s,
                is_fault: true,
                description: fault.kind.get_name(),
            })
            .collect();
        let mut invalid_players = BTreeSet::new();
        for record in self.records {
            let node = record.node;
            let description = match &record.event {
                Event::FaultStarted { fault_index } => {
                    format!("{} ({node})", faults[*fault_index].kind.get_name())
                }
                Event::RoleChanged {
                    is_active: true,
                    epoch,
                } => format!("{node} is active in epoch {epoch}"),
                Event::UnscheduledExit { reason } => format!("{node} exited: {reason}"),
                Event::InvalidPlay { number } if invalid_players.insert(node) => {
                    format!(
                        "{} plays its first invalid chunk, {number:?}",
                        self.describe_node(node)
                    )
                }
                Event::HostsLimited(capacity) => {
                    let limits = [
                        (capacity.packets_per_s).map(|rate| format!("{rate:.0} packets/s")),
                        (capacity.downlink_kbps).map(|rate| format!("{rate:.0} kb/s of downlink")),
                        (capacity.cpu_cores).map(|cores| format!("{cores:.4} cores")),
                    ];
                    let limits = Vec::from_iter(limits.into_iter().flatten());
                    format!("each host is limited to [{}]", limits.join(", "))
                }
                _ => continue,
            };
            let is_fault = matches!(record.event, Event::FaultStarted { .. });
            events.push(NotableEvent {
                at_s: convert_to_seconds(record.at),
                is_fault,
                description,
            });
        }
        let mut timings = self.expulsions.timings.clone();
        timings.sort_by_key(|timing| Reverse(timing.get_latency()));
        for timing in timings.iter().take(SLOWEST_EXPULSION_COUNT) {
            let last_step = timing
                .last_member
                .map(|node| format!(", dropped last by {}", self.describe_node(node)));
            events.push(NotableEvent {
                at_s: convert_to_seconds(timing.rejected_at),
                is_fault: false,
                description: format!(
                    "one of the slowest of {} expulsions takes {} ms: detected by {}, banned after {} ms{}",
                    timings.len(),
                    timing.get_latency().as_millis(),
                    self.describe_node(timing.first_detector),
                    (timing.banned_at - timing.rejected_at).as_millis(),
                    last_step.unwrap_or_default(),
                ),
            });
        }
        events.extend(self.expulsions.admissions.iter().map(describe_admission));
        events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        events
    }

    fn describe_node(&self, node: Node) -> String {
        let Node::Peer(index) = node else {
            return node.to_string();
        };
        let class = &self.plan.scenario.link_classes[self.plan.peers[index].link_class];
        format!("{node} ({})", class.name.escape_debug())
    }

    fn sum_counters(&self) -> BTreeMap<String, u64> {
        let mut totals = BTreeMap::<String, u64>::new();
        let mut peer_indices = HashMap::new();
        for record in self.records {
            match (record.node, &record.event) {
                (Node::Peer(index), Event::Started { peer_id }) => {
                    peer_indices.extend([(peer_id, index)])
                }
                (_, Event::Counters(counters)) => counters
                    .iter()
                    .for_each(|(name, count)| *totals.entry(name.clone()).or_default() += count),
                (_, Event::Demoted { peer_id }) => {
                    let Some(&index) = peer_indices.get(peer_id) else {
                        continue;
                    };
                    let class = &self.plan.scenario.link_classes[self.plan.peers[index].link_class];
                    let name = self
                        .plan
                        .get_attacker_group(index)
                        .map_or(&class.name, |group| &group.name);
                    *totals.entry(format!("demotions.{name}")).or_default() += 1;
                }
                _ => {}
            }
        }
        totals.retain(|_, count| *count > 0);
        totals
    }
}

fn describe_admission(admission: &AdmissionAfterBan) -> NotableEvent {
    let format_time = |time: Option<Time>| {
        time.map_or("never".into(), |time| {
            format!("at {:.3} s", convert_to_seconds(time))
        })
    };
    let AdmissionAfterBan { peer_id, node, .. } = admission;
    let verdict = match admission.is_violation {
        true => "banned admission",
        false => "admission while an unconfirmed ban may be in transit (not counted)",
    };
    let action = match admission.welcome {
        Some(welcome) => format!(
            "{node} sends a join as {peer_id}, and has a welcome from {} (generation {}) {}",
            welcome.splitter_address,
            welcome.generation.0,
            format_time(Some(welcome.received_at)),
        ),
        None => format!("{node} admits {peer_id}"),
    };
    let expulsion =
        (admission.expelled_at).map(|at| format!(", expelled {}", format_time(Some(at))));
    NotableEvent {
        at_s: convert_to_seconds(admission.at),
        is_fault: false,
        description: format!(
            "{verdict}: {action}; banned {}, confirmed {}{}",
            format_time(admission.banned_at),
            format_time(admission.confirmed_at),
            expulsion.unwrap_or_default(),
        ),
    }
}
