//! Finds the teams whose rosters may list a forger that is not their member here: the team that it has just
//! left for another rendition, and a hosted team with which it has not arrived.
//!
//! A ban names no team, and the broadcast has far more bans than one team. So a hosted team is told only of
//! the banned identities that its own members name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use proofcast_cluster::records::BanSet;
use proofcast_proto::wire::Refusal;
use proofcast_proto::{PeerId, Time, millis};

use super::expulsion_queue::MAX_RETAINED_COUNT;

/// The limit of promise 2. By then a ping has repaired a lost delta, and a hosted team has compared its rosters.
const RETENTION: Duration = millis(5_000);

/// An announcement costs two datagrams for each member, and a hostile member could cause one with each name.
const ANNOUNCEMENT_INTERVAL: Duration = millis(300);

#[derive(Default)]
pub struct MoveLog {
    /// Each with the index of the team that the member has left, oldest first.
    switches: VecDeque<(Time, PeerId, usize)>,
    /// By team index.
    hosted_teams: BTreeMap<usize, HostedTeam>,
    /// The forgers to announce at the next poll, by team index.
    due_forgers: BTreeMap<usize, Vec<PeerId>>,
}

struct HostedTeam {
    last_arrival_at: Time,
    next_announcement_at: Time,
    listed_forgers: BTreeSet<PeerId>,
    announced_forgers: BTreeSet<PeerId>,
}

impl MoveLog {
    pub fn record_switch(&mut self, now: Time, peer_id: PeerId, former_team_index: usize) {
        self.switches.push_back((now, peer_id, former_team_index));
    }

    pub fn record_arrival(&mut self, now: Time, team_index: usize) {
        let team = self.hosted_teams.entry(team_index).or_insert(HostedTeam {
            last_arrival_at: now,
            next_announcement_at: now,
            listed_forgers: BTreeSet::new(),
            announced_forgers: BTreeSet::new(),
        });
        team.last_arrival_at = now;
    }

    pub fn record_ban(&mut self, peer_id: PeerId) {
        for (_, _, team_index) in self.switches.iter().filter(|switch| switch.1 == peer_id) {
            (self.due_forgers.entry(*team_index).or_default()).push(peer_id);
        }
    }

    /// A member of the team at `team_index` has named the banned identity `peer_id`.
    pub fn record_listed_forger(&mut self, team_index: usize, peer_id: PeerId) {
        if let Some(team) = self.hosted_teams.get_mut(&team_index)
            && team.listed_forgers.len() + team.announced_forgers.len() < MAX_RETAINED_COUNT
            && !team.announced_forgers.contains(&peer_id)
        {
            team.listed_forgers.insert(peer_id);
        }
    }

    /// The team at `team_index` is being told of the expulsion of its members `peer_ids`.
    pub fn record_announcement(&mut self, team_index: usize, peer_ids: &[PeerId]) {
        if let Some(team) = self.hosted_teams.get_mut(&team_index) {
            let vacancy_count = MAX_RETAINED_COUNT.saturating_sub(team.announced_forgers.len());
            (team.announced_forgers).extend(peer_ids.iter().take(vacancy_count));
        }
    }

    /// Returns what the hosted team at `team_index` has been told since its move, if anything.
    pub fn list_announced_forgers(&self, team_index: usize) -> Option<Vec<PeerId>> {
        let forgers = &self.hosted_teams.get(&team_index)?.announced_forgers;
        (!forgers.is_empty()).then(|| forgers.iter().copied().collect())
    }

    /// Returns the forgers to announce now, by team index.
    pub fn poll_forgers(&mut self, now: Time, bans: &BanSet) -> BTreeMap<usize, Vec<PeerId>> {
        let is_expired = |time: Time| now - time >= RETENTION;
        while (self.switches.pop_front_if(|switch| is_expired(switch.0))).is_some() {}
        (self.hosted_teams).retain(|_, team| !is_expired(team.last_arrival_at));
        for (team_index, team) in &mut self.hosted_teams {
            if now < team.next_announcement_at {
                continue;
            }
            let is_enforced =
                |peer_id: &PeerId| bans.check_viewer(*peer_id, None) == Err(Refusal::Banned);
            for peer_id in team.listed_forgers.extract_if(.., is_enforced) {
                team.announced_forgers.insert(peer_id);
                team.next_announcement_at = now + ANNOUNCEMENT_INTERVAL;
                (self.due_forgers.entry(*team_index).or_default()).push(peer_id);
            }
        }
        std::mem::take(&mut self.due_forgers)
    }
}
