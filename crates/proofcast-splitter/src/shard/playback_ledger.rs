//! Decides which playback reports count: each one once, and only so many seconds per identity.

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{GroupTag, PlaybackReport};
use proofcast_proto::{PeerId, RenditionIndex, SessionId, Time};

use crate::audience_figures::{AudienceFigures, Deliveries, DeliveryKey, compute_group_tag};
use crate::expiring_map::ExpiringMap;

/// No splitter can verify an outage that it did not see. An identity may report this many seconds
/// at once, and a longer backlog at this multiple of real time.
const BURST_SECOND_COUNT: f64 = 2.0 * PlaybackReport::MAX_SECOND_COUNT as f64;
const MAX_REPORT_RATE: f64 = 2.0;

pub struct PlaybackLedger {
    own_group: GroupTag,
    /// An entry outlives its session, so a rejoin neither repeats a report nor refills the budget early.
    entries: ExpiringMap<PeerId, LedgerEntry>,
    /// The accepted reports since the shard's last status.
    deliveries: Deliveries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportOutcome {
    Accepted,
    Duplicate,
    /// The viewer gets no acknowledgement, so it repeats the report.
    RateLimited,
}

pub struct LedgerEntry {
    /// The session and the sequence of the last accepted report.
    last_report: Option<(SessionId, u16)>,
    budget: TokenBucket,
}

impl PlaybackLedger {
    pub fn new(group_name: &str) -> Self {
        Self {
            own_group: compute_group_tag(group_name),
            entries: ExpiringMap::default(),
            deliveries: Deliveries::new(),
        }
    }

    /// Removes the entry of a member that moves to another shard.
    pub fn take_entry(&mut self, peer_id: PeerId) -> Option<LedgerEntry> {
        self.entries.remove(&peer_id)
    }

    pub fn restore_entry(&mut self, now: Time, peer_id: PeerId, entry: Option<LedgerEntry>) {
        if let Some(entry) = entry {
            self.entries.insert(now, peer_id, entry);
        }
    }

    pub fn own_group(&self) -> GroupTag {
        self.own_group
    }

    pub fn deliveries(&self) -> &Deliveries {
        &self.deliveries
    }

    pub fn clear_deliveries(&mut self) {
        self.deliveries.clear();
    }

    /// `team` is the index and the rendition of the viewer's team, if it has one.
    pub fn handle_report(
        &mut self,
        now: Time,
        peer_id: PeerId,
        session: SessionId,
        team: Option<(usize, RenditionIndex)>,
        report: PlaybackReport,
    ) -> ReportOutcome {
        let mut entry = self.entries.remove(&peer_id).unwrap_or(LedgerEntry {
            last_report: None,
            budget: TokenBucket::new(MAX_REPORT_RATE, BURST_SECOND_COUNT),
        });
        let is_duplicate = entry.last_report.is_some_and(|(last_session, sequence)| {
            let distance = report.sequence.wrapping_sub(sequence) as i16;
            // A lower sequence is a reordered ping, or in a new session a restarted viewer.
            distance == 0 || (distance < 0 && session == last_session)
        });
        let outcome = if is_duplicate {
            ReportOutcome::Duplicate
        } else if entry.budget.try_take(now, report.count_seconds() as f64) {
            entry.last_report = Some((session, report.sequence));
            let (team_index, rendition) = team.unzip();
            let (group, label_rendition) =
                (report.label.map(|label| (label.group, label.rendition))).unzip();
            let key = DeliveryKey {
                team_index,
                rendition: label_rendition.or(rendition).unwrap_or_default(),
                former_group: group.filter(|group| *group != self.own_group),
                path: report.path,
            };
            *self.deliveries.entry(key).or_default() += AudienceFigures {
                viewer_second_count: report.count_seconds(),
                errored_second_count: report.errored_second_count.into(),
                peer_byte_count: report.limit_byte_count(report.peer_byte_count.into()),
                cache_byte_count: report.limit_byte_count(report.cache_byte_count.into()),
                ..AudienceFigures::default()
            };
            ReportOutcome::Accepted
        } else {
            ReportOutcome::RateLimited
        };
        self.entries.insert(now, peer_id, entry);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::ReportOutcome::{Accepted, Duplicate};
    use super::*;
    use proofcast_proto::wire::MediaPath;
    use proofcast_proto::{PublicKey, millis};

    fn submit_report(
        ledger: &mut PlaybackLedger,
        time_ms: u64,
        session: u64,
        sequence: u16,
    ) -> ReportOutcome {
        let report = PlaybackReport {
            sequence,
            error_free_second_count: 0,
            errored_second_count: 10,
            ..PlaybackReport::default()
        };
        let now = Time::ZERO + millis(time_ms);
        ledger.handle_report(now, PublicKey([1; 32]), SessionId(session), None, report)
    }

    #[test]
    fn bytes_count_once_and_only_as_far_as_their_seconds_allow() {
        let mut ledger = PlaybackLedger::new("main");
        for (sequence, error_free_second_count, cache_byte_count) in
            [(0, 2, 700), (0, 2, 700), (1, 0, u32::MAX)]
        {
            let report = PlaybackReport {
                sequence,
                error_free_second_count,
                cache_byte_count,
                path: MediaPath::Cache,
                ..PlaybackReport::default()
            };
            ledger.handle_report(Time::ZERO, PublicKey([1; 32]), SessionId(1), None, report);
        }
        let totals = (ledger.deliveries().iter()).map(|(key, figures)| {
            (
                key.path,
                figures.viewer_second_count,
                figures.cache_byte_count,
            )
        });
        assert_eq!(Vec::from_iter(totals), [(MediaPath::Cache, 2, 700)]);
    }

    #[test]
    fn report_counts_once_across_reordering_rejoins_and_restarts() {
        let mut ledger = PlaybackLedger::new("main");
        for (time_ms, session, sequence, expected) in [
            (0, 1, u16::MAX, Accepted),
            (1, 1, u16::MAX, Duplicate),
            (2, 1, 0, Accepted),
            (3, 1, 1, Accepted),
            (4, 1, 0, Duplicate),
            (400_000, 2, 1, Duplicate),
            (400_001, 3, 0, Accepted),
        ] {
            let outcome = submit_report(&mut ledger, time_ms, session, sequence);
            assert_eq!(outcome, expected, "at {time_ms} ms");
        }
    }

    /// See journal/bugs/unverifiable-playback-reports.md.
    #[test]
    #[should_panic(expected = "WRONG-11")]
    fn identity_adds_no_more_errored_seconds_than_have_passed() {
        let mut ledger = PlaybackLedger::new("main");
        for step in 0..=100 {
            submit_report(&mut ledger, step * 1_000, 1, step as u16);
        }
        assert!(
            ledger
                .deliveries()
                .values()
                .all(|figures| figures.errored_second_count <= 100),
            "WRONG-11: false seconds count"
        );
    }

    #[test]
    fn identity_that_floods_and_rejoins_adds_one_burst_and_twice_real_time() {
        let mut ledger = PlaybackLedger::new("main");
        let accepted_count = (0..=10_000)
            .filter(|&step| submit_report(&mut ledger, step * 100, step, step as u16) == Accepted)
            .count();
        assert!((211..=212).contains(&accepted_count), "{accepted_count}");
    }
}
