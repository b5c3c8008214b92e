//! Joins that are decided again after a short wait. A refused viewer would need a retry delay and
//! three more round trips.

use std::time::Duration;

use proofcast_proto::wire::MIN_PING_INTERVAL;
use proofcast_proto::{ConnectionId, Time, millis};

use super::controller::JoinRequest;
use crate::team::{LIVENESS_CHECK_DURATION, compute_ping_interval};
use crate::tick::TICK_INTERVAL;

/// Exceeds the time in which a standby that hears no active splitter decides on a takeover.
const TAKEOVER_TIMEOUT: Duration = millis(800);

/// Each holds a message of up to 16 KiB.
const MAX_JOIN_COUNT: usize = 2_048;

/// Together they bound what refused viewers can cause to 2,000 pings a second.
const MIN_CHECK_INTERVAL: Duration = millis(500);
const MAX_CHECKED_TEAM_COUNT: usize = 2;

#[derive(Default)]
pub struct DeferredJoins {
    joins: Vec<DeferredJoin>,
    /// The teams of the next liveness check.
    team_indices: Vec<usize>,
    last_check_at: Option<Time>,
}

struct DeferredJoin {
    request: JoinRequest,
    due_at: Time,
    awaits_takeover: bool,
}

impl DeferredJoins {
    pub fn is_full(&self) -> bool {
        self.joins.len() >= MAX_JOIN_COUNT
    }

    pub fn contains_connection(&self, id: ConnectionId) -> bool {
        self.joins
            .iter()
            .any(|join| join.request.connection.id == id)
    }

    pub fn list_takeover_connections(&self) -> impl Iterator<Item = ConnectionId> {
        (self.joins.iter().filter(|join| join.awaits_takeover))
            .map(|join| join.request.connection.id)
    }

    pub fn defer_until_takeover(&mut self, now: Time, request: JoinRequest) {
        self.joins.push(DeferredJoin {
            request,
            due_at: now + TAKEOVER_TIMEOUT,
            awaits_takeover: true,
        });
    }

    /// Schedules a liveness check, which counts the crashed members of `team_indices`.
    pub fn request_check(&mut self, team_indices: Vec<usize>) {
        // A vacancy in any team admits any viewer, so the first one to wait selects the teams.
        if self.team_indices.is_empty() {
            self.team_indices = team_indices;
        }
    }

    /// Defers `request` until the group has a vacancy, or a check of `team_indices` has found none.
    pub fn defer_until_checked(
        &mut self,
        now: Time,
        request: JoinRequest,
        team_indices: Vec<usize>,
    ) {
        self.request_check(team_indices);
        // One tick starts the check, and another reports its result.
        let due_at = self.get_next_check_time(now) + TICK_INTERVAL * 2 + LIVENESS_CHECK_DURATION;
        self.joins.push(DeferredJoin {
            request,
            due_at,
            awaits_takeover: false,
        });
    }

    /// Returns the oldest join that waits for a vacancy, which an earlier check may have found.
    pub fn take_waiting_join(&mut self) -> Option<JoinRequest> {
        let index = self.joins.iter().position(|join| !join.awaits_takeover)?;
        let request = self.joins.remove(index).request;
        if self.joins.iter().all(|join| join.awaits_takeover) {
            self.team_indices.clear();
        }
        Some(request)
    }

    /// Returns the teams whose liveness check is to start now.
    pub fn poll_checks(&mut self, now: Time) -> Vec<usize> {
        if self.team_indices.is_empty() || now < self.get_next_check_time(now) {
            return Vec::new();
        }
        self.last_check_at = Some(now);
        std::mem::take(&mut self.team_indices)
    }

    /// `has_active` says whether this or another process is known to be active.
    pub fn take_due_joins(&mut self, now: Time, has_active: bool) -> Vec<JoinRequest> {
        let is_due =
            |join: &mut DeferredJoin| now >= join.due_at || (join.awaits_takeover && has_active);
        self.joins
            .extract_if(.., is_due)
            .map(|join| join.request)
            .collect()
    }

    fn get_next_check_time(&self, now: Time) -> Time {
        self.last_check_at
            .map_or(now, |time| now.max(time + MIN_CHECK_INTERVAL))
    }
}

/// Takes a viewer's choices of team, each with its member count, and returns those worth a liveness
/// check. The members of a small team ping often anyway.
pub fn select_checked_teams(choices: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
    (choices.take(MAX_CHECKED_TEAM_COUNT))
        .filter_map(|(index, member_count)| {
            (compute_ping_interval(member_count) > MIN_PING_INTERVAL).then_some(index)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_joins_starts_two_checks_a_second_and_each_join_waits_for_a_whole_check() {
        let mut deferred = DeferredJoins::default();
        let (mut check_times, mut answered_count) = (Vec::new(), 0);
        for time_ms in (0..2_000).step_by(10) {
            let now = Time::ZERO + millis(time_ms);
            let team_indices = select_checked_teams([(3, 500), (4, 20), (5, 500)].into_iter());
            deferred.defer_until_checked(
                now,
                JoinRequest::create_numbered(time_ms as u16),
                team_indices,
            );
            for team_index in deferred.poll_checks(now) {
                assert_eq!(team_index, 3);
                check_times.push(time_ms);
            }
            for request in deferred.take_due_joins(now, true) {
                let starts = request.connection.id.0..=time_ms - 300;
                assert!(check_times.iter().any(|time_ms| starts.contains(time_ms)));
                answered_count += 1;
            }
        }
        assert_eq!(
            (check_times, answered_count),
            (vec![0, 500, 1_000, 1_500], 151)
        );
    }
}
