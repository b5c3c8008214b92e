//! Recent members, so that the ban of a forger that leaves at once covers its account and its address.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use proofcast_proto::{AccountId, PeerId, Time, millis};

use super::SourceAddress;
use crate::record::MemberRecord;

const RETENTION: Duration = millis(600_000);

/// Bounds the memory under a flood of identities.
const MAX_DEPARTURE_COUNT: usize = 500_000;

#[derive(Default)]
pub struct DepartureLog {
    latest_departures: HashMap<PeerId, Departure>,
    /// Oldest first.
    departures: VecDeque<(Time, PeerId)>,
}

#[derive(Clone, Copy)]
pub struct Departure {
    pub departed_at: Time,
    /// `None` if the retained departures had different ones.
    pub account: Option<AccountId>,
    pub source: Option<SourceAddress>,
    has_several_accounts: bool,
}

impl DepartureLog {
    /// Returns `None` unless `peer_id` departed recently.
    pub fn find_departure(&self, peer_id: PeerId) -> Option<Departure> {
        self.latest_departures.get(&peer_id).copied()
    }

    pub fn record_departure(&mut self, now: Time, record: &MemberRecord) {
        let has_several_accounts = self.find_departure(record.peer_id).is_some_and(|previous| {
            previous.has_several_accounts
                || previous
                    .account
                    .is_some_and(|account| Some(account) != record.account)
        });
        let departure = Departure {
            departed_at: now,
            account: record.account.filter(|_| !has_several_accounts),
            has_several_accounts,
            source: record.source,
        };
        self.latest_departures.insert(record.peer_id, departure);
        self.departures.push_back((now, record.peer_id));
    }

    pub fn expire_entries(&mut self, now: Time) {
        while let Some(&(departed_at, peer_id)) = self.departures.front()
            && (now - departed_at > RETENTION || self.departures.len() > MAX_DEPARTURE_COUNT)
        {
            self.departures.pop_front();
            if self
                .latest_departures
                .get(&peer_id)
                .is_some_and(|latest| latest.departed_at == departed_at)
            {
                self.latest_departures.remove(&peer_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_counts_from_the_latest_departure() {
        let (mut log, mut record) = (DepartureLog::default(), MemberRecord::create_numbered(1));
        let account = Some(AccountId([2; 32]));
        log.record_departure(Time::ZERO, &record);
        record.account = account;
        log.record_departure(Time::ZERO + millis(5), &record);
        for (excess_ms, expected) in [(5, Some(account)), (6, None)] {
            log.expire_entries(Time::ZERO + RETENTION + millis(excess_ms));
            assert_eq!(
                log.find_departure(record.peer_id)
                    .map(|departure| departure.account),
                expected
            );
        }
    }
}
