//! Whether viewers reach the active splitter, from the joins that arrive at another process.
//!
//! Probes reach only members with UDP. Every other viewer shows its trouble by joining here, and
//! the active splitter's own reports, in heartbeats or in the store, show whom it still serves.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{SessionId, Time, millis};

use crate::admission::Joiner;
use crate::status::{GroupStatus, Readiness, SplitterRole};
use proofcast_cluster::FEED_TIMEOUT;

/// The group's record changes every second, and is read four times a second.
const RECORD_TIMEOUT: Duration = millis(2_000);

/// The store counts as unreachable after two missed reads.
const READ_TIMEOUT: Duration = millis(600);

/// A join this long after a viewer's first one is a retry, not a parallel attempt.
const MIN_RETRY_INTERVAL: Duration = millis(300);

/// A redirected viewer connects to a reachable splitter within this time.
const CONNECT_TIMEOUT: Duration = millis(1_000);

/// A member that has lacked the active splitter for this long is *stranded*. A burst of loss is shorter.
pub const STRANDED_TIMEOUT: Duration = millis(1_000);

/// Exceeds the interval between two joins of a member that has just lost its splitter.
const MAX_RETRY_INTERVAL: Duration = millis(2_000);

/// Exceeds the longest interval between two joins of a searching viewer.
const JOIN_LIFETIME: Duration = millis(6_000);

const PRUNE_INTERVAL: Duration = millis(250);

/// Bounds the work of one tick.
const MAX_JOINER_COUNT: usize = 16_384;

#[derive(Default)]
pub struct ReachabilityMonitor {
    joins: BTreeMap<Joiner, JoinTimes>,
    pruned_at: Option<Time>,
    /// As of `pruned_at`.
    member_count: usize,
    report: Option<ServiceReport>,
    record: Option<RecordState>,
}

/// What the active splitter has said of its service, in local time.
#[derive(Clone, Copy)]
pub struct ServiceReport {
    pub issued_at: Time,
    /// No viewer connected to it between this time and `issued_at`.
    pub viewer_connected_at: Time,
    pub viewer_count: usize,
}

struct JoinTimes {
    /// The first join since a viewer last connected to the active splitter.
    first_at: Time,
    /// The first join since a pause of [`MAX_RETRY_INTERVAL`].
    search_started_at: Time,
    last_at: Time,
}

#[derive(Clone, Copy)]
struct RecordState {
    first_read_at: Time,
    last_read_at: Time,
    changed_at: Option<Time>,
    answered_join_count: u64,
    join_answered_at: Time,
    /// `None` if the writer has never sealed media.
    stream_idle_time: Option<Duration>,
    is_writer_expired: bool,
}

impl ReachabilityMonitor {
    pub fn handle_join(&mut self, now: Time, joiner: Joiner) {
        let connected_at = self.report.map(|report| report.viewer_connected_at);
        let previous = self.joins.get(&joiner);
        if previous.is_some() || self.joins.len() < MAX_JOINER_COUNT {
            let times = JoinTimes {
                first_at: (previous.filter(|times| Some(times.first_at) > connected_at))
                    .map_or(now, |times| times.first_at),
                search_started_at: (previous
                    .filter(|times| now - times.last_at < MAX_RETRY_INTERVAL))
                .map_or(now, |times| times.search_started_at),
                last_at: now,
            };
            self.joins.insert(joiner, times);
        }
    }

    /// Earlier joins say nothing of a new active splitter.
    pub fn handle_leader_change(&mut self, now: Time) {
        self.joins.clear();
        self.handle_report(ServiceReport {
            issued_at: now,
            viewer_connected_at: now,
            viewer_count: 0,
        });
    }

    pub fn handle_report(&mut self, report: ServiceReport) {
        self.report = Some(report);
    }

    /// Takes the group's record from the store, and returns it as a report if it is new.
    /// `changed_at` is `None` for a record that may be left over from an earlier broadcast.
    pub fn handle_record(
        &mut self,
        now: Time,
        status: &GroupStatus,
        changed_at: Option<Time>,
    ) -> Option<ServiceReport> {
        let count = (status.counters.admission_count).saturating_add(status.counters.refusal_count);
        let record = self.record.get_or_insert(RecordState {
            first_read_at: now,
            last_read_at: now,
            changed_at: None,
            answered_join_count: count,
            join_answered_at: now,
            stream_idle_time: None,
            is_writer_expired: false,
        });
        record.last_read_at = now;
        record.stream_idle_time = status.stream_idle_ms.map(millis);
        record.is_writer_expired = (status
            .splitters
            .iter()
            .filter_map(|process| process.state.as_ref()))
        .any(|state| {
            state.role == SplitterRole::Active && state.readiness == Readiness::CertificateExpired
        });
        if std::mem::replace(&mut record.answered_join_count, count) != count {
            record.join_answered_at = now;
        }
        let is_new = std::mem::replace(&mut record.changed_at, changed_at) != changed_at;
        is_new.then_some(ServiceReport {
            issued_at: now,
            viewer_connected_at: record.join_answered_at,
            viewer_count: status.viewer_count,
        })
    }

    /// The join of a member is dropped with its session, or it would be subtracted from `member_count` twice.
    pub fn prune_joins(
        &mut self,
        now: Time,
        member_count: usize,
        is_member: impl Fn(SessionId) -> bool,
    ) {
        if self.pruned_at <= Some(now - PRUNE_INTERVAL) || member_count != self.member_count {
            (self.pruned_at, self.member_count) = (Some(now), member_count);
            let oldest_at = (self.report)
                .map(|report| report.viewer_connected_at - CONNECT_TIMEOUT)
                .max(Some(now - JOIN_LIFETIME));
            (self.joins).retain(|joiner, times| {
                let is_recent = Some(times.last_at) > oldest_at;
                match joiner {
                    Joiner::Member { session, .. } => {
                        is_member(*session)
                            && (is_recent || now - times.last_at < MAX_RETRY_INTERVAL)
                    }
                    _ => is_recent,
                }
            });
        }
    }

    /// Returns whether the store shows that a process of the group is active.
    pub fn is_record_live(&self, now: Time) -> bool {
        (self.record.and_then(|record| record.changed_at)) > Some(now - RECORD_TIMEOUT)
    }

    /// Returns whether the record's writer had a stream, and seals no media now.
    pub fn has_stream_stopped(&self) -> bool {
        self.record.and_then(|record| record.stream_idle_time) >= Some(FEED_TIMEOUT)
    }

    /// Returns whether the record's writer seals media.
    pub fn has_stream(&self) -> bool {
        (self.record.and_then(|record| record.stream_idle_time))
            .is_some_and(|idle_time| idle_time < FEED_TIMEOUT)
    }

    /// Returns whether the certificate of the record's writer has expired, so that nobody can connect to it.
    pub fn is_writer_expired(&self) -> bool {
        self.record.is_some_and(|record| record.is_writer_expired)
    }

    /// Returns whether the store answers, and shows that no process of the group publishes.
    pub fn is_record_abandoned(&self, now: Time) -> bool {
        self.record.is_some_and(|record| {
            now - record.changed_at.unwrap_or(record.first_read_at) >= RECORD_TIMEOUT
                && now - record.last_read_at < READ_TIMEOUT
        })
    }

    pub fn record_first_read_at(&self) -> Option<Time> {
        self.record.map(|record| record.first_read_at)
    }

    /// Counts the members with or without UDP that have joined here after `since`.
    pub fn count_joined_members(&self, since: Time, has_udp: bool) -> usize {
        (self.joins.iter())
            .filter(|(joiner, times)| {
                times.last_at > since
                    && matches!(joiner, Joiner::Member { has_udp: value, .. } if *value == has_udp)
            })
            .count()
    }

    /// Returns whether any viewer keeps joining here without reaching the active splitter.
    pub fn has_stranded_viewer(&self, now: Time) -> bool {
        (self
            .list_stranded_members()
            .chain(self.list_unserved_joiners()))
        .any(|(_, times)| now - times.last_at < MAX_RETRY_INTERVAL)
    }

    /// Returns whether more viewers fail to connect to the active splitter than it serves.
    /// `member_count` is `None` unless this process has a current copy of the members.
    pub fn is_active_unreachable(&self, member_count: Option<usize>) -> bool {
        let viewer_count = self.report.map_or(0, |report| report.viewer_count);
        // A splitter whose replies are lost still hears these members, and counts them.
        let unserved_member_count = (self.list_unserved_joiners())
            .filter(|(joiner, _)| matches!(joiner, Joiner::Member { .. }))
            .count();
        let other_member_count = member_count
            .unwrap_or(viewer_count)
            .saturating_sub(unserved_member_count);
        // Other viewers may keep connecting. Members that it hears are its followers, however slow it is.
        let stranded_count = self.list_stranded_members().count();
        self.list_unserved_joiners().count() > viewer_count.min(other_member_count)
            || (stranded_count > viewer_count
                && member_count.is_some_and(|count| stranded_count * 3 > count))
    }

    fn list_stranded_members(&self) -> impl Iterator<Item = (&Joiner, &JoinTimes)> {
        self.joins.iter().filter(|(joiner, times)| {
            matches!(joiner, Joiner::Member { .. })
                && times.last_at - times.search_started_at >= STRANDED_TIMEOUT
        })
    }

    /// Yields the viewers that have returned while none connected to the active splitter.
    fn list_unserved_joiners(&self) -> impl Iterator<Item = (&Joiner, &JoinTimes)> {
        let report = (self.report)
            .filter(|report| report.issued_at - report.viewer_connected_at >= CONNECT_TIMEOUT);
        report.into_iter().flat_map(|report| {
            self.joins.iter().filter(move |(joiner, times)| {
                // Such a member has sent unanswered pings for over a second before its first join.
                let has_pinged = matches!(joiner, Joiner::Member { has_udp: true, .. });
                let timeout = if has_pinged {
                    CONNECT_TIMEOUT / 2
                } else {
                    CONNECT_TIMEOUT
                };
                times.first_at > report.viewer_connected_at
                    && report.issued_at - times.first_at >= timeout
                    && times.last_at - times.first_at >= MIN_RETRY_INTERVAL
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stranded_majority_counts_while_other_viewers_connect() {
        for (stranded_count, follower_count, expected) in
            [(8, 2, true), (8, 10, false), (3, 0, false)]
        {
            let mut monitor = ReachabilityMonitor::default();
            for now in [0, 600, 1_200].map(|time_ms| Time::ZERO + millis(time_ms)) {
                assert!(!monitor.is_active_unreachable(Some(10)));
                monitor.handle_report(ServiceReport {
                    issued_at: now,
                    viewer_connected_at: now,
                    viewer_count: follower_count,
                });
                monitor.prune_joins(now, 10, |_| true);
                for session in (0..stranded_count).map(SessionId) {
                    let has_udp = true;
                    monitor.handle_join(now, Joiner::Member { session, has_udp });
                }
            }
            assert_eq!(monitor.is_active_unreachable(Some(10)), expected);
            monitor.handle_leader_change(Time::ZERO + millis(1_200));
            assert!(!monitor.is_active_unreachable(Some(10)));
        }
    }

    #[test]
    fn expired_member_counts_once_against_the_active_splitter() {
        let (mut monitor, now) = (ReachabilityMonitor::default(), Time::ZERO + millis(9_000));
        monitor.handle_report(ServiceReport {
            issued_at: now,
            viewer_connected_at: Time::ZERO,
            viewer_count: 1,
        });
        let member = Joiner::Member {
            session: SessionId(1),
            has_udp: false,
        };
        for (joiner, member_count, expected) in [
            (member, 2, false),
            (Joiner::Other { placement_hash: 1 }, 1, false),
            (Joiner::Other { placement_hash: 2 }, 1, true),
        ] {
            for age_ms in [2_000, 1_000] {
                monitor.handle_join(now - millis(age_ms), joiner);
            }
            monitor.prune_joins(now, member_count, |_| member_count == 2);
            assert_eq!(
                monitor.is_active_unreachable(Some(member_count)),
                expected,
                "{joiner:?}"
            );
        }
    }
}
