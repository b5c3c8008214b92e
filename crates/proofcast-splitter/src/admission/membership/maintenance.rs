//! Visits the members in turn, and moves, redirects or removes those that are due.

use std::time::Duration;

use proofcast_proto::wire::{MatchTimes, Notice, Refusal};
use proofcast_proto::{MAX_RENDITION_COUNT, Time, millis};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Membership;
use crate::admission::directory::{Directory, GroupRecord, HomeFilter};
use crate::admission::monitor_balance::{Coverage, plan_monitor_moves};
use crate::admission::notice_table::MoveContext;
use crate::admission::placement::get_group_key;
use crate::group_addresses::GroupAddresses;
use crate::match_tracker::{EndPhase, MatchState};
use crate::outbox::Outbox;
use crate::record::{Location, MemberRecord};
use crate::tick::VISITS_PER_TEAM_AND_TICK;

/// Each move costs a whole roster. Beyond this count the visits slow down.
const MAX_MOVES_PER_TICK: usize = 200;

/// Beyond this count in one tick, the visits continue only while one in `MAX_VISITS_PER_ACTION` has an effect.
/// A group of 200,000 in which nothing changes is then visited every 4 s, for an eighth of the CPU.
const MAX_IDLE_VISIT_COUNT: usize = 400;
const MAX_VISITS_PER_ACTION: usize = 8;

/// A draining team loses this share of its members on each round of visits, so the other groups'
/// teams grow gradually. Those groups see at most 2,000 joins a second.
const DRAIN_PROBABILITY: f64 = 0.1;
const MAX_REDIRECTS_PER_TICK: usize = 20;

/// Bounds the joins with which a splitter without media tries a process that it cannot hear.
const MAX_TRIAL_REDIRECT_COUNT: usize = 256;

/// More viewers of another region relay well enough to stay.
const MAX_STRAY_COUNT: usize = 32;

/// Exceeds the longest resume window after a takeover.
const RESUME_TIMEOUT: Duration = millis(30_000);

/// What one tick's visits compare the members with.
#[derive(Clone, Copy)]
pub struct MaintenanceInput<'a> {
    /// When this process last became active or resumed from a pause.
    pub resumed_at: Time,
    pub match_state: MatchState,
    pub match_times: MatchTimes,
    pub unix_time_s: u64,
    /// For the members of the matches that each state has ended, oldest first.
    pub end_phases: &'a [(MatchState, [EndPhase; MAX_RENDITION_COUNT])],
    pub addresses: &'a GroupAddresses,
    pub directory: &'a Directory,
}

impl Membership {
    /// Visits a few members of each team: timeouts, the end of a match, addresses, moves and draining.
    pub fn maintain_teams(&mut self, now: Time, input: MaintenanceInput, outbox: &mut Outbox) {
        self.resize_teams(outbox);
        let is_draining = input.directory.is_evacuating(now) && !input.match_state.has_ended;
        let mut move_count = self.compact_ordinals(now, outbox);
        let (mut redirect_count, first_input_count) = (0, outbox.shard_input_count());
        for round in 0..VISITS_PER_TEAM_AND_TICK {
            for team_index in 0..self.members.teams().len() {
                if round >= self.members.teams()[team_index].slot_count() {
                    continue;
                }
                let location = self.members.visit_next_slot(team_index);
                let Some(record) = self.members.get_record_at(location).cloned() else {
                    continue;
                };
                if !self.check_member(now, &record, input, outbox) {
                    continue;
                }
                let has_moved = self.rebalance_member(now, team_index, &record, outbox);
                move_count += usize::from(has_moved);
                let Some(notices) = self.notices.get_member(record.session) else {
                    continue;
                };
                notices.send_standbys(record.session, input.addresses, outbox);
                if !has_moved {
                    let context = MoveContext {
                        now,
                        unix_time_s: input.unix_time_s,
                        directory: input.directory,
                        key: &self.token_key,
                        location,
                        team_size: self.members.teams()[team_index].member_count(),
                        open_teams: self.placement.layout.get_open_teams(record.get_pool()),
                    };
                    notices.prepare_move(&record, context, &mut self.random, outbox);
                }
                if (is_draining || self.is_stray(now, location, &record, input.directory))
                    && !has_moved
                    && redirect_count < MAX_REDIRECTS_PER_TICK
                    && self.random.random_bool(DRAIN_PROBABILITY)
                    && let Some(addresses) = input.directory.select_other_group(
                        now,
                        (
                            record.region,
                            get_group_key(record.peer_id, record.account, record.placement_hash),
                        ),
                        HomeFilter::None,
                        false,
                        &[],
                    )
                    && self
                        .redirects
                        .try_redirect(now, team_index, record.session, &self.members)
                {
                    outbox.send_notice(record.session, Notice::Redirect(addresses));
                    redirect_count += 1;
                }
            }
            let visit_count = (round + 1) * self.members.teams().len();
            let action_count = outbox.shard_input_count() - first_input_count;
            if move_count >= MAX_MOVES_PER_TICK
                || visit_count >= MAX_IDLE_VISIT_COUNT.max(action_count * MAX_VISITS_PER_ACTION)
            {
                break;
            }
        }
    }

    /// Returns whether a recent newcomer is one of a few from another region, which has room for it again. A
    /// takeover there sends some here, and this splitter would feed each directly for the rest of the match.
    fn is_stray(
        &self,
        now: Time,
        location: Location,
        record: &MemberRecord,
        directory: &Directory,
    ) -> bool {
        // A viewer that does not reach its region's groups is left alone after this time.
        let is_recent = || self.members.get_entry_time(location) > Some(now - RESUME_TIMEOUT);
        record.region != directory.own_region()
            && !(record.is_monitor || record.is_hosted)
            && self.members.count_pool_members(record.get_pool()) <= MAX_STRAY_COUNT
            && is_recent()
            && (directory.list_redirect_targets(now)).any(|group| group.region == record.region)
    }

    pub fn redirect_members(
        &mut self,
        server_indices: &[usize],
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        let sessions = (self.members.list_records())
            .map(|record| record.session)
            .choose_multiple(&mut self.random, MAX_TRIAL_REDIRECT_COUNT);
        for session in sessions {
            if let Some(notices) = self.notices.get_member(session) {
                notices.send_redirect(session, server_indices, addresses, outbox);
            }
        }
    }

    /// Redirects monitors to the groups that have fewer per team.
    pub fn balance_monitors(&mut self, now: Time, directory: &Directory, outbox: &mut Outbox) {
        self.spread_monitors(outbox);
        let records = Vec::from_iter(directory.list_redirect_targets(now));
        let has_regions = directory.own_region().is_some()
            || records.iter().any(|record| record.region.is_some());
        let others =
            Vec::from_iter(records.iter().map(|GroupRecord { status, region, .. }| {
                let is_last_choice = has_regions && region.is_none();
                Coverage::new(
                    status.monitor_count,
                    status.viewer_count,
                    status.team_count,
                    is_last_choice,
                )
            }));
        let own = Coverage::new(
            self.members.count_monitors(),
            self.members.member_count(),
            self.members.teams().len(),
            has_regions && directory.own_region().is_none(),
        );
        let destinations = plan_monitor_moves(own, others);
        if destinations.is_empty() {
            return;
        }
        // A random choice, so that a monitor that cannot reach another group blocks no move.
        let sessions = (self.members.list_records())
            .filter(|record| record.is_monitor && self.notices.contains_member(record.session))
            .map(|record| record.session)
            .choose_multiple(&mut self.random, destinations.len());
        for (session, index) in sessions.into_iter().zip(destinations) {
            outbox.send_notice(session, Notice::Redirect(records[index].addresses.clone()));
        }
    }

    /// Gives a low ordinal, and its team, to each member whose prefix has shrunk. Otherwise a prefix
    /// could draw many ordinals and keep those of one team. Returns the count of such members.
    fn compact_ordinals(&mut self, now: Time, outbox: &mut Outbox) -> usize {
        let mut member_count = 0;
        while member_count < MAX_MOVES_PER_TICK
            && let Some(session) = self.members.prefixes().find_out_of_range_member()
            && let Some(location) = self.members.get_location(session)
            && let Some(mut record) = self.members.get_record_at(location).cloned()
        {
            member_count += 1;
            record.ordinal = self.select_ordinal(&record);
            self.members.set_ordinal(session, record.ordinal);

            if record.ordinal.is_some()
                && !record.is_hosted
                && self.notices.contains_member(session)
            {
                let assignment = self.placement.assign_team(
                    &self.members,
                    &record,
                    location.team_index,
                    &self.notices,
                    &mut self.random,
                );
                if assignment.team_index != location.team_index {
                    let team_index = self.vacate_slot(now, assignment, outbox);
                    self.move_member(now, record, team_index, outbox);
                }
            }
        }
        member_count
    }

    /// Moves a member of `team_index` if it belongs elsewhere. Returns whether it did.
    fn rebalance_member(
        &mut self,
        now: Time,
        team_index: usize,
        record: &MemberRecord,
        outbox: &mut Outbox,
    ) -> bool {
        if record.ordinal.is_none()
            && let Some(ordinal) = self.select_ordinal(record)
        {
            // Its prefix has lost the majority. The next visit moves it.
            self.members.set_ordinal(record.session, Some(ordinal));
            return false;
        }
        if record.team_region != record.region && !record.is_monitor && !record.is_hosted {
            self.open_own_team(record, outbox);
        }
        let Some(assignment) = (self.placement).poll_move(
            now,
            &self.members,
            team_index,
            record,
            &self.notices,
            &mut self.random,
        ) else {
            return false;
        };
        let team_index = self.vacate_slot(now, assignment, outbox);
        self.move_member(now, record.clone(), team_index, outbox);
        true
    }

    /// Removes the member if its match or its time to resume has ended. Returns whether it gets notices.
    fn check_member(
        &mut self,
        now: Time,
        record: &MemberRecord,
        input: MaintenanceInput,
        outbox: &mut Outbox,
    ) -> bool {
        let session = record.session;
        // A member can claim any later match, so that does not keep it in its team between matches.
        let end = (input.end_phases.iter())
            .find(|(state, _)| state.has_match_ended(record.match_number))
            .or(input
                .end_phases
                .last()
                .filter(|_| input.match_state.has_ended));
        match end.map(|(_, phases)| &phases[record.rendition.as_usize()]) {
            Some(EndPhase::Announcing(end)) => {
                let (end, times) = (end.clone(), input.match_times);
                outbox.send_notice(session, Notice::MatchEnd { end, times })
            }
            Some(EndPhase::Removing) => {
                self.remove_member(now, session, Some(Refusal::MatchEnded), outbox)
            }
            Some(EndPhase::Sealing) | None => {}
        }
        let has_resumed = self.notices.contains_member(session);
        let is_overdue = |location| {
            (self.members.get_entry_time(location)).max(Some(input.resumed_at))
                < Some(now - RESUME_TIMEOUT)
        };
        if !has_resumed && self.members.get_location(session).is_some_and(is_overdue) {
            self.remove_member(now, session, None, outbox);
        }
        has_resumed
    }
}
