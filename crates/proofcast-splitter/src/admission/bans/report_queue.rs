//! Members' reports that await their check, one per reporter in turn and by priority.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::IpAddr;

use proofcast_proto::rate_limit::{FairBudget, Usage};
use proofcast_proto::wire::AccountSeal;
use proofcast_proto::{Accusation, PeerId, Proof, RenditionIndex, SessionId, Time};

use crate::record::MemberRecord;

/// The queued reports, divided among the members that have any. A sole victim of many forgers can
/// queue them all at once. A reporter resubmits what does not fit.
const SHARED_CAPACITY: usize = 4_096;
const MIN_QUOTA: usize = 4;

#[derive(Default)]
pub struct ReportQueue {
    reporters: HashMap<SessionId, Reporter>,
    /// The reporters with queued reports, by [`ReportPriority`].
    queues: [VecDeque<SessionId>; 3],
}

/// What the check of a report needs to know of its sender, which may have left by then.
#[derive(Clone, Copy)]
pub struct ReporterId {
    pub session: SessionId,
    pub prefix: Option<IpAddr>,
}

/// Each with what the reporter names as the seal of the accused.
pub enum QueuedReport {
    Proof(Box<Proof>, Option<AccountSeal>),
    /// It names no stream, so it concerns the reporter's rendition.
    Accusation(Box<Accusation>, Option<AccountSeal>, RenditionIndex),
}

/// Follows the member's last checked report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReportPriority {
    /// It proved a member guilty.
    High,
    #[default]
    Normal,
    /// It sent a false report, or one against an identity that was never admitted.
    Low,
}

#[derive(Default)]
struct Reporter {
    prefix: Option<IpAddr>,
    reports: VecDeque<QueuedReport>,
    priority: ReportPriority,
    unknown_peer_usage: Usage,
}

impl From<&MemberRecord> for ReporterId {
    fn from(record: &MemberRecord) -> Self {
        Self {
            session: record.session,
            prefix: record.get_prefix(),
        }
    }
}

impl QueuedReport {
    pub fn seal(&self) -> Option<AccountSeal> {
        match self {
            Self::Proof(_, seal) | Self::Accusation(_, seal, _) => *seal,
        }
    }

    pub fn accused(&self) -> PeerId {
        match self {
            Self::Proof(proof, _) => proof.accused,
            Self::Accusation(accusation, ..) => accusation.accused,
        }
    }
}

impl ReportQueue {
    /// Drops `report` if the reporter's quota is used up.
    pub fn push_report(&mut self, id: ReporterId, is_monitor: bool, report: QueuedReport) {
        let ReporterId { session, prefix } = id;
        let reporter_count: usize = self.queues.iter().map(VecDeque::len).sum();
        let reporter = self.reporters.entry(session).or_default();
        reporter.prefix = prefix;
        let quota = match reporter.priority {
            ReportPriority::Low => MIN_QUOTA,
            _ => (SHARED_CAPACITY / (reporter_count + 1)).max(MIN_QUOTA),
        };
        if reporter.reports.len() >= quota {
            return;
        }
        if is_monitor {
            reporter.priority = ReportPriority::High;
        }
        if reporter.reports.is_empty() {
            self.queues[reporter.priority as usize].push_back(session);
        }
        reporter.reports.push_back(report);
    }

    /// Returns the next report. Pass its reporter to [`Self::finish_report`] next.
    pub fn pop_report(&mut self) -> Option<(ReporterId, ReportPriority, QueuedReport)> {
        let session = self.queues.iter_mut().find_map(VecDeque::pop_front)?;
        let reporter = self.reporters.get_mut(&session)?;
        let id = ReporterId {
            session,
            prefix: reporter.prefix,
        };
        Some((id, reporter.priority, reporter.reports.pop_front()?))
    }

    /// Queues the reporter again under `priority`, if it has further reports.
    pub fn finish_report(&mut self, session: SessionId, priority: ReportPriority) {
        if let Some(reporter) = self.reporters.get_mut(&session) {
            reporter.priority = priority;
            self.queues[priority as usize]
                .extend((!reporter.reports.is_empty()).then_some(session));
        }
    }

    /// Takes a token of `limiter` within the reporter's fair share.
    pub fn take_ban_token(
        &mut self,
        now: Time,
        session: SessionId,
        limiter: &mut FairBudget,
    ) -> bool {
        let reporter = self.reporters.entry(session).or_default();
        limiter.try_take(now, &mut reporter.unknown_peer_usage)
    }

    /// A reporter that has left cannot resubmit, so its reports stay queued. Beyond
    /// [`SHARED_CAPACITY`] of them, those that would be checked last are dropped.
    pub fn prune_reporters(&mut self, is_member: impl Fn(SessionId) -> bool) {
        let (mut retained_sessions, mut report_count) = (HashSet::new(), 0);
        for session in self.queues.iter().flatten() {
            if !is_member(*session) && report_count < SHARED_CAPACITY {
                report_count += self.reporters[session].reports.len();
                retained_sessions.insert(*session);
            }
        }
        (self.reporters)
            .retain(|session, _| is_member(*session) || retained_sessions.contains(session));
        for queue in &mut self.queues {
            queue.retain(|session| self.reporters.contains_key(session));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ReportPriority::{High, Low};
    use super::*;

    const PROOF: &[u8] =
        include_bytes!("../../../../proofcast-proto/tests/fixtures/version_1.proof");

    fn push_reports(queue: &mut ReportQueue, session: u64, count: usize) {
        for _ in 0..count {
            let proof = Box::new(Proof::from_bytes(PROOF).unwrap());
            let id = ReporterId {
                session: SessionId(session),
                prefix: None,
            };
            queue.push_report(id, false, QueuedReport::Proof(proof, None));
        }
    }

    /// Session 1 sends false reports.
    fn drain_reporters(queue: &mut ReportQueue) -> Vec<u64> {
        Vec::from_iter(std::iter::from_fn(|| {
            let session = queue.pop_report()?.0.session;
            queue.finish_report(session, if session.0 == 1 { Low } else { High });
            Some(session.0)
        }))
    }

    #[test]
    fn reports_of_departed_members_are_kept_up_to_the_shared_capacity() {
        let (mut queue, capacity) = (ReportQueue::default(), SHARED_CAPACITY as u64);
        let member = capacity + 9;
        (0..=member).for_each(|session| push_reports(&mut queue, session, 1));
        queue.prune_reporters(|session| session.0 == member);
        let expected = Vec::from_iter((0..capacity).chain([member]));
        assert_eq!(drain_reporters(&mut queue), expected);
    }

    #[test]
    fn one_false_report_moves_a_flood_behind_every_other_report_and_cuts_its_quota() {
        let mut queue = ReportQueue::default();
        for (session, count) in [(1, 3), (2, 2), (3, 1)] {
            push_reports(&mut queue, session, count);
        }
        assert_eq!(drain_reporters(&mut queue), [1, 2, 2, 3, 1, 1]);
        push_reports(&mut queue, 1, 100);
        push_reports(&mut queue, 2, 100);
        assert_eq!(
            drain_reporters(&mut queue),
            [vec![2; 100], vec![1; MIN_QUOTA]].concat()
        );
    }
}
