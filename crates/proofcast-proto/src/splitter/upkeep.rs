//! Visits every member twice a second: liveness, roster deltas, moves and draining.
//!
//! Visits are spread evenly, so a new member is known to some teammates within milliseconds while
//! each member still gets its deltas in batches.

use std::time::Duration;

use super::Splitter;
use super::members::Location;
use crate::time::millis;
use crate::wire::SplitterMessage;
use crate::{Slot, Time};

const VISITS_PER_TEAM_AND_TICK: usize = 10;

/// Rides out a Wi-Fi roam or a short outage without a rejoin.
const MEMBER_TIMEOUT: Duration = millis(8_000);

/// Exceeds the longest reconnect window after a takeover.
const CONNECTION_TIMEOUT: Duration = millis(30_000);

/// A draining team loses this share of its members on each round of visits, so those that stay
/// still have relays. The other groups see at most 2,000 joins a second.
const DRAIN_PROBABILITY: f64 = 0.1;
const MAX_REDIRECTS_PER_TICK: usize = 20;

impl Splitter {
    pub(super) fn maintain_teams(&mut self, now: Time) {
        self.resize_teams(self.members.count());
        let mut redirect_budget = if self.is_draining {
            MAX_REDIRECTS_PER_TICK
        } else {
            0
        };
        for team_index in 0..self.members.teams.len() {
            for _ in 0..self.members.teams[team_index]
                .slot_count()
                .min(VISITS_PER_TEAM_AND_TICK)
            {
                let team = &mut self.members.teams[team_index];
                team.upkeep_cursor = (team.upkeep_cursor + 1) % team.slot_count();
                let location = Location {
                    team_index,
                    slot: Slot(team.upkeep_cursor as u16),
                };
                self.visit_member(now, location);
                if redirect_budget > 0 && self.redirect_member(now, location).is_some() {
                    redirect_budget -= 1;
                }
            }
        }
    }

    fn visit_member(&mut self, now: Time, location: Location) -> Option<()> {
        let member = self.members.get_member_at(location)?;
        let is_expired = |since: Time, timeout| now - since.max(self.resumed_at) > timeout;
        if is_expired(member.heard_at, MEMBER_TIMEOUT)
            || (member.connection.is_none()
                && is_expired(member.connection_changed_at, CONNECTION_TIMEOUT))
        {
            let session = member.record.session;
            self.dismiss_member(now, session, None);
            return None;
        }
        let connection = member.connection?;
        if self.rebalance_member(now, location).is_none() {
            let delta = self.members.teams[location.team_index].create_delta(location.slot)?;
            self.output
                .send_control(now, connection, &SplitterMessage::Roster(delta));
        }
        Some(())
    }

    fn redirect_member(&mut self, now: Time, location: Location) -> Option<()> {
        let member = self
            .members
            .get_member_at(location)
            .filter(|member| !member.is_redirected)?;
        let (connection, placement_hash) = (member.connection?, member.record.placement_hash);
        let addresses = rand::Rng::random_bool(&mut self.random, DRAIN_PROBABILITY)
            .then(|| self.select_other_group(now, placement_hash))??;
        self.members.get_member_at(location)?.is_redirected = true;
        self.output
            .send_control(now, connection, &SplitterMessage::Redirect(addresses));
        Some(())
    }
}
