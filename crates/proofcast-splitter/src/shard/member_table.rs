//! A shard's members: each has a slot in a team and a session, whose stream carries the team's changes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{EpochStart, Notice, Takeover};
use proofcast_proto::{
    ControlStreamId, RenditionIndex, Route, SessionId, Slot, Time, Urgency, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::session::Session;
use super::session_table::SessionTable;
use super::team_table::TeamTable;
use crate::config::{SplitterConfig, TeamConfig};
use crate::group_addresses::select_address;
use crate::message::{Activation, TeamEntry};
use crate::record::{Location, MemberRecord, MemberState};
use crate::team::{Member, Presence, Team};
use crate::tick::VISITS_PER_TEAM_AND_TICK;

/// At kickoff every visit has changes to send. Beyond this count the visits slow down and the deltas
/// grow, so that the media keeps its share of the thread.
const MAX_DELTAS_PER_TICK: usize = 200;

/// A viewer ignores the turns of an epoch whose announcement it lacks, so that is retransmitted early.
/// The timeout grows with the shard's members by the time to send one copy and answer its ping.
const ANNOUNCEMENT_TIMEOUT: Duration = millis(80);
const ANNOUNCEMENT_TIMEOUT_PER_MEMBER: Duration = Duration::from_micros(40);

pub struct MemberTable {
    pub teams: TeamTable,
    pub sessions: SessionTable,
    pub random: StdRng,
    team_config: TeamConfig,
    forwards_signalling: bool,
    /// The last announced epoch of each rendition. It can be newer than an [`Activation`] that has waited for its team.
    latest_starts: BTreeMap<RenditionIndex, EpochStart>,
}

impl MemberTable {
    /// Creates the table of the shard at `index` of `count`.
    pub fn new(config: &SplitterConfig, (index, count): (usize, usize), seed: [u8; 32]) -> Self {
        Self {
            teams: TeamTable::new(index, count),
            sessions: SessionTable::default(),
            random: StdRng::from_seed(seed),
            team_config: TeamConfig::new(config),
            forwards_signalling: config.limits.forwards_signalling,
            latest_starts: BTreeMap::new(),
        }
    }

    /// `count` is that of all shards.
    pub fn set_team_count(&mut self, count: usize) {
        (self.teams).set_total_count(count, || {
            Team::new(self.team_config.clone(), self.random.random())
        });
    }

    pub fn insert_member(&mut self, now: Time, location: Location, record: &MemberRecord) {
        let session = self.sessions.remove_session(record.session);
        let mut member = (session.as_ref().map(Session::location))
            .and_then(|previous| {
                self.teams[previous.team_index].remove_member(now, previous.slot, false)
            })
            .unwrap_or_else(|| {
                let seal = record.account_link.as_ref().map(|link| link.seal);
                Member::new(now, record, self.team_config.capacity).with_account_seal(seal)
            });
        member.apply_record(now, record);

        self.teams[location.team_index].set_rendition(record.rendition);
        self.teams[location.team_index].insert_member(
            now,
            location.slot,
            member,
            record.state.waits_for_mesh,
        );
        let mut session = session.unwrap_or_else(|| Session::new(record, location));
        session.set_location(location);
        self.sessions.insert_session(record.session, session);
    }

    pub fn remove_member(
        &mut self,
        now: Time,
        id: SessionId,
        is_expelled: bool,
    ) -> Option<(Session, Member)> {
        let session = self.sessions.remove_session(id)?;
        let Location { team_index, slot } = session.location();
        let member = self.teams[team_index].remove_member(now, slot, is_expelled)?;
        Some((session, member))
    }

    /// Inserts a member of another team, and returns its new state.
    pub fn enter_team(
        &mut self,
        now: Time,
        (mut session, mut member): (Session, Member),
        TeamEntry {
            location,
            nonce,
            rendition,
        }: TeamEntry,
        is_active: bool,
    ) -> MemberState {
        member.enter_team(now, nonce, &mut self.random);
        let id = member.session();
        let team = &mut self.teams[location.team_index];
        team.set_rendition(rendition);
        team.insert_member(now, location.slot, member, false);
        let state =
            (team.get_member_state(location.slot)).expect("the member has just been inserted");
        session.set_location(location);
        if !is_active {
            session.reset_stream(None);
        }
        self.sessions.insert_session(id, session);
        if is_active {
            self.sessions.push_roster(now, id, team, None);
        }
        state
    }

    /// Opens a new control stream with the member `id`, which begins with the generation of `activation`.
    pub fn send_takeover(&mut self, now: Time, id: SessionId, activation: &Activation) {
        let (urgency, stream_id) = (
            self.get_announcement_urgency(),
            ControlStreamId(self.random.random()),
        );
        let Some(session) = self.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.teams[team_index];
        team.reset_roster(slot);
        team.handle_presence(now, slot, Presence::Presumed);
        let address = select_address(
            &activation.own_addresses,
            team.members()[slot].state().address,
        );
        let takeover = Takeover {
            address: address.unwrap_or(activation.takeover.address),
            ..activation.takeover.clone()
        };
        session.reset_stream(Some(stream_id));
        session.push_notice(now, &Notice::Takeover(takeover.into()), urgency);
        let known_epoch = session.last_ping.map(|ping| ping.epoch);
        let mut starts = Vec::from_iter(
            (activation.epochs.iter())
                .filter(|start| start.certificate.rendition() == team.rendition()),
        );
        let last_epoch = starts.last().map(|start| start.certificate.epoch);
        starts.extend(
            (self.latest_starts.get(&team.rendition()))
                .filter(|start| Some(start.certificate.epoch) > last_epoch),
        );
        // The member of a ladder may have missed a change of the catalog.
        let is_ladder = |start: &EpochStart| {
            start
                .description
                .unverified_value()
                .catalog
                .renditions
                .rendition_count()
                > 1
        };
        let known_count = (starts.iter())
            .position(|start| Some(start.certificate.epoch) == known_epoch)
            .map_or(0, |index| index + usize::from(!is_ladder(starts[index])));
        for &start in &starts[known_count..] {
            session.push_notice(now, &Notice::EpochStart(start.clone().into()), urgency);
        }
        // The member's move may not have reached it, or this process.
        let route = Notice::Route(Route::from_team_index(team_index));
        self.sessions.push_notice(now, id, &route, Urgency::Routine);
    }

    pub fn announce_epoch(&mut self, now: Time, start: &EpochStart) {
        (self.latest_starts).insert(start.certificate.rendition(), start.clone());
        let (notice, urgency) = (
            Notice::EpochStart(start.clone().into()),
            self.get_announcement_urgency(),
        );
        let teams =
            (self.teams.iter()).filter(|team| team.rendition() == start.certificate.rendition());
        for member in teams.flat_map(|team| team.members().values()) {
            self.sessions
                .push_notice(now, member.session(), &notice, urgency);
        }
    }

    fn get_announcement_urgency(&self) -> Urgency {
        let member_count = self.sessions.session_count() as u32;
        Urgency::Urgent(ANNOUNCEMENT_TIMEOUT + ANNOUNCEMENT_TIMEOUT_PER_MEMBER * member_count)
    }

    /// Passes `payload` from the member `id` to the one in `neighbor`, if the two are neighbors.
    pub fn forward_signalling(&mut self, now: Time, id: SessionId, neighbor: Slot, payload: Bytes) {
        let Some(session) = self.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.teams[team_index];
        if self.forwards_signalling
            && let Some(recipient) = team.find_neighbor(slot, neighbor)
            && session.take_signalling_tokens(now, payload.len())
        {
            // The recipient must know of the edge first.
            (self.sessions).push_deltas(now, recipient, || team.poll_roster_delta(now, neighbor));
            (self.sessions).forward_notice(now, recipient, &Notice::Signalling(slot, payload));
        }
    }

    /// An acknowledgement may have made room for the rest of a roster.
    pub fn continue_stream(&mut self, now: Time, id: SessionId, team_index: usize, slot: Slot) {
        let team = &mut self.teams[team_index];
        if team.roster().is_delta_due(slot) {
            self.sessions
                .push_deltas(now, id, || team.poll_roster_delta(now, slot));
        }
        self.sessions.schedule_stream(id);
    }

    /// Visits are spread evenly, so a new member is known to some teammates within milliseconds while
    /// each member still gets its roster deltas in batches.
    pub fn visit_members(&mut self, now: Time, resumed_at: Time) {
        let mut delta_count = 0;
        let max_urgent_count = (MAX_DELTAS_PER_TICK / 2).div_ceil(self.teams.team_count().max(1));
        for team in self.teams.iter_mut() {
            // The rest wait, and later changes join them.
            for _ in 0..max_urgent_count {
                let Some((slot, id)) = team.poll_urgent_member(now) else {
                    break;
                };
                delta_count += self
                    .sessions
                    .push_deltas(now, id, || team.poll_roster_delta(now, slot));
            }
        }
        for round in 0..VISITS_PER_TEAM_AND_TICK {
            for team in self
                .teams
                .iter_mut()
                .filter(|team| round < team.members().slot_count())
            {
                let Some((slot, id)) = team.visit_next_slot(now, resumed_at) else {
                    continue;
                };
                delta_count += self
                    .sessions
                    .push_deltas(now, id, || team.poll_roster_delta(now, slot));
            }
            if delta_count >= MAX_DELTAS_PER_TICK {
                break;
            }
        }
    }
}
