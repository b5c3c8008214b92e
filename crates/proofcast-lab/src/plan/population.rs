//! Draws who joins and leaves when.

use proofcast_proto::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Exit, PeerPlan, Session};
use crate::attack::PeerRole;
use crate::random::{create_generator, draw_exponential};
use crate::scenario::{FaultKind, JoinOrder, PopulationAction, Scenario};
use crate::time::convert_to_time;

/// Interleaved attackers that join after the start do so within this time.
const LATE_JOIN_WINDOW_S: f64 = 5.0;

pub(super) fn plan_peers(scenario: &Scenario) -> Vec<PeerPlan> {
    let mut builder = Builder {
        scenario,
        random: create_generator(scenario.seed, "population", 0),
        peers: Vec::new(),
        class_counts: vec![0; scenario.link_classes.len()],
        departed: Vec::new(),
    };
    builder.add_monitors();
    builder.add_initial_viewers();
    builder.apply_events_and_churn();
    builder.add_attackers();
    builder.peers
}

struct Builder<'a> {
    scenario: &'a Scenario,
    random: SmallRng,
    peers: Vec<PeerPlan>,
    class_counts: Vec<usize>,
    /// The peers that a `leave` event removed and a `rejoin` event can bring back.
    departed: Vec<usize>,
}

impl Builder<'_> {
    fn add_monitors(&mut self) {
        let deployment = &self.scenario.deployment;
        for _ in 0..deployment.monitors_per_team * deployment.max_team_count {
            let joined_at = self.draw_initial_join_time();
            self.add_peer(PeerRole::Monitor, 0, joined_at);
        }
        let mut crashes: Vec<_> = self
            .scenario
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::MonitorCrash {})
            .collect();
        crashes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        for fault in crashes {
            let interval = fault.get_interval(convert_to_time(fault.at_s));
            let mut monitors = self.list_online_peers(PeerRole::Monitor, interval.start);
            monitors.shuffle(&mut self.random);
            for &index in &monitors[..fault.count_sample(monitors.len())] {
                self.end_session(index, interval.start, 1.0);
                if !interval.is_empty() && interval.end < Time::MAX {
                    self.start_session(index, interval.end);
                }
            }
        }
    }

    fn add_initial_viewers(&mut self) {
        let population = &self.scenario.population;
        let mut classes = Vec::new();
        if let Some(class) = self.scenario.find_link_class(&population.victim_class) {
            classes.resize(population.victim_count, class);
            self.class_counts[class] = population.victim_count;
        }
        classes.extend(self.draw_classes(population.initial_honest_count - classes.len()));
        for (index, class) in classes.into_iter().enumerate() {
            let role = if index < population.victim_count {
                PeerRole::Victim
            } else {
                PeerRole::Viewer
            };
            let joined_at = self.draw_initial_join_time();
            self.add_peer(role, class, joined_at);
        }
    }

    fn apply_events_and_churn(&mut self) {
        let population = &self.scenario.population;
        let mut steps = Vec::new();
        for event in &population.events {
            let is_join = event.action == PopulationAction::Join;
            let mut classes = self.draw_classes(if is_join { event.count } else { 0 });
            for _ in 0..event.count {
                let at_s = event.at_s + event.duration_s * self.random.random::<f64>();
                steps.push((at_s, event, classes.pop()));
            }
        }
        steps.retain(|(at_s, ..)| *at_s < self.scenario.duration_s);
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut churned_until_s = self.scenario.warmup_s / 2.0;
        for (at_s, event, joining_class) in steps {
            self.apply_churn(churned_until_s, at_s);
            churned_until_s = churned_until_s.max(at_s);
            let time = convert_to_time(at_s);
            let crash_ratio = event.crash_ratio.unwrap_or(population.crash_ratio);
            if let Some(class) = joining_class {
                self.add_peer(PeerRole::Viewer, class, time);
            } else if event.action == PopulationAction::Leave {
                let index = self.remove_viewer(time, crash_ratio);
                self.departed.extend(index);
            } else if let Some(index) = self
                .departed
                .pop()
                .or_else(|| self.remove_viewer(time, crash_ratio))
            {
                self.start_session(index, time);
            }
        }
        if population.churn_ratio_per_minute > 0.0 {
            self.apply_churn(churned_until_s, self.scenario.duration_s);
        }
    }

    /// Churn keeps the audience's size, so its rate is constant between two events.
    fn apply_churn(&mut self, mut at_s: f64, end_s: f64) {
        let population = &self.scenario.population;
        let audience = self
            .peers
            .iter()
            .filter(|peer| peer.role != PeerRole::Monitor && peer.is_online(convert_to_time(at_s)));
        let mean_interval_s =
            60.0 / (population.churn_ratio_per_minute.abs() * audience.count() as f64);
        loop {
            at_s += draw_exponential(&mut self.random, mean_interval_s);
            if at_s >= end_s {
                return;
            }
            let (time, is_newcomer) = (convert_to_time(at_s), self.random.random());
            if let Some(index) = self.remove_churned_viewer(time, is_newcomer) {
                self.add_peer(PeerRole::Viewer, self.peers[index].link_class, time);
            }
        }
    }

    fn add_attackers(&mut self) {
        for (group_index, group) in self.scenario.attacker_groups.iter().enumerate() {
            let class = self
                .scenario
                .find_link_class(&group.link_class)
                .expect("validation checks `link_class`");
            let block_time = self.draw_initial_join_time();
            for _ in 0..group.count {
                let joined_at = match (group.join_order, group.join_at_s > 0.0) {
                    (JoinOrder::Interleaved, false) => self.draw_initial_join_time(),
                    (JoinOrder::Interleaved, true) => convert_to_time(
                        group.join_at_s + LATE_JOIN_WINDOW_S * self.random.random::<f64>(),
                    ),
                    (JoinOrder::Contiguous, false) => block_time,
                    (JoinOrder::Contiguous, true) => convert_to_time(group.join_at_s),
                };
                let index = self.add_peer(PeerRole::Attacker, class, joined_at);
                self.peers[index].attacker_group = Some(group_index);
                if group.leave_at_s < self.scenario.duration_s {
                    self.end_session(index, convert_to_time(group.leave_at_s).max(joined_at), 1.0);
                }
            }
        }
    }

    /// Returns `count` classes in random order, chosen so that the totals stay nearest to the shares.
    fn draw_classes(&mut self, count: usize) -> Vec<usize> {
        let link_classes = &self.scenario.link_classes;
        let mut classes = Vec::new();
        for _ in 0..count {
            let get_quotient = |index: &usize| {
                link_classes[*index].share / (self.class_counts[*index] as f64 + 0.5)
            };
            let class = (0..link_classes.len())
                .max_by(|a, b| get_quotient(a).total_cmp(&get_quotient(b)))
                .expect("validation requires a link class");
            self.class_counts[class] += 1;
            classes.push(class);
        }
        classes.shuffle(&mut self.random);
        classes
    }

    fn draw_initial_join_time(&mut self) -> Time {
        convert_to_time(self.scenario.warmup_s / 2.0 * self.random.random::<f64>())
    }

    fn remove_viewer(&mut self, time: Time, crash_ratio: f64) -> Option<usize> {
        self.remove_one_of(
            &self.list_online_peers(PeerRole::Viewer, time),
            time,
            crash_ratio,
        )
    }

    /// Removes one of the newest fifth of the viewers if `is_newcomer`, and otherwise one of the rest.
    fn remove_churned_viewer(&mut self, time: Time, is_newcomer: bool) -> Option<usize> {
        let mut viewers = self.list_online_peers(PeerRole::Viewer, time);
        viewers.sort_by_key(|index| {
            self.peers[*index]
                .sessions
                .last()
                .map(|session| session.interval.start)
        });
        let (older, newest) = viewers.split_at(viewers.len() * 4 / 5);
        let candidates = if is_newcomer || older.is_empty() {
            newest
        } else {
            older
        };
        self.remove_one_of(candidates, time, self.scenario.population.crash_ratio)
    }

    fn remove_one_of(
        &mut self,
        candidates: &[usize],
        time: Time,
        crash_ratio: f64,
    ) -> Option<usize> {
        let index = *candidates.choose(&mut self.random)?;
        self.end_session(index, time, crash_ratio);
        Some(index)
    }

    fn list_online_peers(&self, role: PeerRole, time: Time) -> Vec<usize> {
        (0..self.peers.len())
            .filter(|index| self.peers[*index].role == role && self.peers[*index].is_online(time))
            .collect()
    }

    fn add_peer(&mut self, role: PeerRole, link_class: usize, joined_at: Time) -> usize {
        let index = self.peers.len();
        self.peers.push(PeerPlan {
            role,
            link_class,
            attacker_group: None,
            sessions: Vec::new(),
            faults: Vec::new(),
            is_fault_target: false,
        });
        self.start_session(index, joined_at);
        index
    }

    fn start_session(&mut self, index: usize, time: Time) {
        self.peers[index].sessions.push(Session {
            interval: time..Time::MAX,
            exit: Exit::Leave,
        });
    }

    fn end_session(&mut self, index: usize, time: Time, crash_ratio: f64) {
        let session = self.peers[index]
            .sessions
            .last_mut()
            .expect("a peer is added with a session");
        session.interval.end = time;
        if self.random.random_bool(crash_ratio) {
            session.exit = Exit::PowerLoss;
        }
    }
}
