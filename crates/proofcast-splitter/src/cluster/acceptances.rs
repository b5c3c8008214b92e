//! The viewers that have lost their splitter, and would move to this process.
//!
//! A member says so in its pings. Any other viewer shows it by joining here.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::wire::Acceptance;
use proofcast_proto::{SessionId, Time, millis};

use crate::record::Joiner;

/// A viewer that has lacked its splitter for this long is *stranded*. A burst of loss is shorter.
const STRANDED_DURATION: Duration = millis(700);

/// An acceptance in a ping outlasts the loss of the next.
pub const ACCEPTANCE_LIFETIME: Duration = Acceptance::REPEAT_INTERVAL.saturating_mul(2);

/// Exceeds the interval between two joins of a viewer that has just lost its splitter.
const JOIN_LIFETIME: Duration = millis(6_000);

/// Bounds the viewers that are no members, and so the work of a count.
const MAX_NEWCOMER_COUNT: usize = 16_384;

#[derive(Default)]
pub struct AcceptanceTable {
    members: BTreeMap<SessionId, Entry>,
    newcomers: BTreeMap<Joiner, Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AcceptanceCounts {
    pub member_count: usize,
    pub stranded_member_count: usize,
    pub stranded_newcomer_count: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    lost_at: Time,
    /// When the viewer last asked.
    renewed_at: Time,
    expires_at: Time,
}

impl AcceptanceTable {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.newcomers.is_empty()
    }

    pub fn record_ping(&mut self, now: Time, session: SessionId, acceptance: Acceptance) {
        let entry = Entry {
            lost_at: now - millis(acceptance.duration_ms.into()),
            renewed_at: now,
            expires_at: now + ACCEPTANCE_LIFETIME,
        };
        self.members.insert(session, entry);
    }

    /// The viewer counts from `lost_at`, unless it is known already.
    pub fn record_join(&mut self, now: Time, joiner: Joiner, lost_at: Time) {
        let first = Entry {
            lost_at,
            renewed_at: now,
            expires_at: now,
        };
        let (entry, lifetime) = match joiner {
            Joiner::Member(session) => (
                self.members.entry(session).or_insert(first),
                JOIN_LIFETIME / 3,
            ),
            _ if self.newcomers.len() >= MAX_NEWCOMER_COUNT => return,
            _ => (self.newcomers.entry(joiner).or_insert(first), JOIN_LIFETIME),
        };
        (entry.renewed_at, entry.expires_at) = (now, now + lifetime);
    }

    pub fn remove_expired(&mut self, now: Time, is_member: impl Fn(SessionId) -> bool) {
        (self.members).retain(|session, entry| now < entry.expires_at && is_member(*session));
        self.newcomers.retain(|_, entry| now < entry.expires_at);
    }

    pub fn remove_members_before(&mut self, time: Time) {
        self.members.retain(|_, entry| entry.renewed_at >= time);
    }

    pub fn clear_members(&mut self) {
        self.members.clear();
    }

    pub fn clear_newcomers(&mut self) {
        self.newcomers.clear();
    }

    pub fn count_acceptances(&self) -> AcceptanceCounts {
        let is_stranded = |entry: &&Entry| entry.is_stranded();
        AcceptanceCounts {
            member_count: (self.members.values())
                .filter(|entry| entry.lost_at <= entry.renewed_at)
                .count(),
            stranded_member_count: self.members.values().filter(is_stranded).count(),
            stranded_newcomer_count: self.newcomers.values().filter(is_stranded).count(),
        }
    }

    pub fn take_stranded_members(&mut self) -> Vec<SessionId> {
        let entries = self.members.extract_if(.., |_, entry| entry.is_stranded());
        entries.map(|(session, _)| session).collect()
    }
}

impl Entry {
    fn is_stranded(&self) -> bool {
        self.renewed_at - self.lost_at >= STRANDED_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn viewer_is_stranded_only_if_it_returns_and_counts_only_until_it_stops() {
        let (mut table, newcomer) = (
            AcceptanceTable::default(),
            Joiner::Other { placement_hash: 1 },
        );
        for (time_ms, joins, expected) in [
            (0, true, [1, 0, 0]),
            (1_000, false, [1, 0, 0]),
            (1_100, true, [1, 1, 1]),
            (3_100, false, [0, 0, 1]),
            (7_100, false, [0, 0, 0]),
        ] {
            let now = Time::ZERO + millis(time_ms);
            if joins {
                table.record_join(now, Joiner::Member(SessionId(1)), now);
                table.record_join(now, Joiner::Member(SessionId(2)), now);
                table.record_join(now, newcomer, now);
            }
            table.remove_expired(now, |session| session == SessionId(1));
            let counts = table.count_acceptances();
            let actual = [
                counts.member_count,
                counts.stranded_member_count,
                counts.stranded_newcomer_count,
            ];
            assert_eq!(actual, expected, "time_ms={time_ms}");
        }
    }
}
