//! Finds the teams whose rosters may list a forger that is not their member here: the team that it has just
//! left for another rendition, and a hosted team whose own group was lost before it had told every member.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofcast_proto::{PeerId, Time, millis};

use super::expulsion_queue::MAX_RETAINED_COUNT;

/// The limit of promise 2. By then a ping has repaired a lost delta, and a hosted team has compared its rosters.
const RETENTION: Duration = millis(5_000);

/// From a hosted team's first arrival until its members have control streams.
const ARRIVAL_DURATION: Duration = millis(600);

#[derive(Default)]
pub struct MoveLog {
    /// Each with the index of the team that the member has left, oldest first.
    switches: VecDeque<(Time, PeerId, usize)>,
    /// Oldest first.
    bans: VecDeque<(Time, PeerId)>,
    /// By team index, the first arrival and the forgers that await their announcement.
    hosted_teams: BTreeMap<usize, (Time, Vec<PeerId>)>,
    /// The forgers to announce at the next poll, by team index.
    due_forgers: BTreeMap<usize, Vec<PeerId>>,
}

impl MoveLog {
    pub fn record_switch(&mut self, now: Time, peer_id: PeerId, former_team_index: usize) {
        self.switches.push_back((now, peer_id, former_team_index));
    }

    pub fn record_arrival(&mut self, now: Time, team_index: usize) {
        let list_forgers = || Vec::from_iter(self.bans.iter().map(|(_, peer_id)| *peer_id));
        (self.hosted_teams.entry(team_index)).or_insert_with(|| (now, list_forgers()));
    }

    /// `is_member` says whether this group expels the forger from a team itself.
    pub fn record_ban(&mut self, now: Time, peer_id: PeerId, is_member: bool) {
        for (_, _, team_index) in self.switches.iter().filter(|switch| switch.1 == peer_id) {
            (self.due_forgers.entry(*team_index).or_default()).push(peer_id);
        }
        if is_member || self.bans.iter().any(|ban| ban.1 == peer_id) {
            return;
        }
        if self.bans.len() == MAX_RETAINED_COUNT {
            self.bans.pop_front();
        }
        self.bans.push_back((now, peer_id));
        for (_, peer_ids) in self.hosted_teams.values_mut() {
            peer_ids.extend((peer_ids.len() < MAX_RETAINED_COUNT).then_some(peer_id));
        }
    }

    /// Returns the forgers to announce now, by team index.
    pub fn poll_forgers(&mut self, now: Time) -> BTreeMap<usize, Vec<PeerId>> {
        let is_expired = |time: Time| now - time >= RETENTION;
        while (self.switches.pop_front_if(|switch| is_expired(switch.0))).is_some() {}
        while self.bans.pop_front_if(|ban| is_expired(ban.0)).is_some() {}
        for (team_index, (arrived_at, peer_ids)) in &mut self.hosted_teams {
            if now - *arrived_at >= ARRIVAL_DURATION && !peer_ids.is_empty() {
                (self.due_forgers.entry(*team_index).or_default()).append(peer_ids);
            }
        }
        (self.hosted_teams).retain(|_, (arrived_at, _)| !is_expired(*arrived_at));
        std::mem::take(&mut self.due_forgers)
    }
}
