//! Recent members, so that the ban of a forger that leaves at once covers its account and its address.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use proofcast_proto::{AccountId, PeerId, Time, millis};

use super::SourceAddress;
use crate::record::{AccountLink, MemberRecord};

const RETENTION: Duration = millis(600_000);

/// Bounds the memory under a flood of identities.
const MAX_DEPARTURE_COUNT: usize = 500_000;

/// Exceeds the joins that one identity can complete between a forgery and its report.
const MAX_ACCOUNT_COUNT: usize = 16;

#[derive(Default)]
pub struct DepartureLog {
    latest_departures: HashMap<PeerId, Departure>,
    /// Oldest first.
    departures: VecDeque<(Time, PeerId)>,
}

pub struct Departure {
    pub departed_at: Time,
    /// Of each account that the retained departures had, oldest first.
    pub accounts: Vec<(AccountId, AccountLink)>,
    pub source: Option<SourceAddress>,
}

impl DepartureLog {
    /// Returns `None` unless `peer_id` departed recently.
    pub fn find_departure(&self, peer_id: PeerId) -> Option<&Departure> {
        self.latest_departures.get(&peer_id)
    }

    pub fn record_departure(&mut self, now: Time, record: &MemberRecord) {
        let previous = self.latest_departures.remove(&record.peer_id);
        let mut accounts = previous.map_or(Vec::new(), |previous| previous.accounts);
        if let Some((account, link)) = record.account.zip(record.account_link.clone()) {
            accounts.retain(|(known, _)| *known != account);
            accounts.drain(..accounts.len().saturating_sub(MAX_ACCOUNT_COUNT - 1));
            accounts.reserve_exact(1);
            accounts.push((account, link));
        }
        let departure = Departure {
            departed_at: now,
            accounts,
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
        log.record_departure(Time::ZERO, &record);
        record.source = SourceAddress::new([192, 0, 2, 1].into());
        log.record_departure(Time::ZERO + millis(5), &record);
        for (excess_ms, expected) in [(5, Some(record.source)), (6, None)] {
            log.expire_entries(Time::ZERO + RETENTION + millis(excess_ms));
            assert_eq!(
                log.find_departure(record.peer_id)
                    .map(|departure| departure.source),
                expected
            );
        }
    }
}
