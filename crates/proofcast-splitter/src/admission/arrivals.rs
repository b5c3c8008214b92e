//! The teams of lost groups whose members are entering this group.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{Slot, Time, millis};

use crate::move_claim::{MoveClaim, TeamId};

/// A team takes its own members for this long. They ask for no longer.
const ARRIVAL_DURATION: Duration = millis(10_000);

/// It takes no others for this long. By then a member that has not arrived joins as a newcomer.
const RESERVATION_DURATION: Duration = millis(3_000);

/// A member gets a new token at a third of this age. The rest allows for the skew between two hosts' clocks.
pub const TOKEN_LIFETIME: Duration = millis(120_000);

#[derive(Default)]
pub struct Arrivals(BTreeMap<TeamId, Arrival>);

struct Arrival {
    team_index: usize,
    team_size: usize,
    started_at: Time,
    is_reserved: bool,
    /// Of the token by which each slot was taken, in Unix seconds.
    issue_times: BTreeMap<Slot, u64>,
}

impl Arrivals {
    pub fn find_team_index(&self, team: TeamId) -> Option<usize> {
        Some(self.0.get(&team)?.team_index)
    }

    pub fn contains_index(&self, team_index: usize) -> bool {
        (self.0.values()).any(|arrival| arrival.team_index == team_index)
    }

    /// Returns whether the team at `team_index` keeps its vacant slots for its own members.
    pub fn is_reserved(&self, team_index: usize) -> bool {
        (self.0.values()).any(|arrival| arrival.team_index == team_index && arrival.is_reserved)
    }

    pub fn has_reserved_team(&self) -> bool {
        self.0.values().any(|arrival| arrival.is_reserved)
    }

    pub fn count_awaited_members(&self) -> usize {
        (self.0.values())
            .filter(|arrival| arrival.is_reserved)
            .map(|arrival| arrival.team_size.saturating_sub(arrival.issue_times.len()))
            .sum()
    }

    /// Returns whether `claim` is newer than that of its slot's occupant, who has then left the team before.
    pub fn supersedes_occupant(&self, claim: &MoveClaim) -> bool {
        (self.0.get(&claim.team))
            .filter(|arrival| arrival.is_reserved)
            .and_then(|arrival| arrival.issue_times.get(&claim.slot))
            .is_some_and(|issued_at| *issued_at < claim.issued_at_unix_s)
    }

    pub fn record_claim(&mut self, now: Time, claim: &MoveClaim, team_index: usize) {
        let arrival = self.0.entry(claim.team).or_insert(Arrival {
            team_index,
            team_size: claim.team_size,
            started_at: now,
            is_reserved: true,
            issue_times: BTreeMap::new(),
        });
        (arrival.issue_times).insert(claim.slot, claim.issued_at_unix_s);
    }

    pub fn expire_entries(&mut self, now: Time) {
        (self.0).retain(|_, arrival| now - arrival.started_at < ARRIVAL_DURATION);
        for arrival in self.0.values_mut() {
            arrival.is_reserved = now - arrival.started_at < RESERVATION_DURATION;
        }
    }
}
