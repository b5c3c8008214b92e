//! When one peer's process starts and stops: its planned sessions, and an attacker's rejoins.

use std::time::Duration;

use proofcast_proto::Time;

use super::{Plan, Session};
use crate::attack::Mode;
use crate::scenario::{AfterExpulsion, AttackerGroup, BehaviorKind};
use crate::time::convert_to_time;

const SAME_IDENTITY_INTERVAL: Duration = Duration::from_secs(1);
const NEW_IDENTITY_DELAY: Duration = Duration::from_secs(2);

/// A runner calls [`Self::poll_transition`] at [`Self::poll_timeout`] until it returns `None`.
pub struct Lifecycle<'a> {
    /// The current session and the later ones.
    sessions: &'a [Session],
    group: Option<&'a AttackerGroup>,
    state: State,
    generation: u32,
    banned_at: Option<Time>,
    team_index: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transition {
    /// Start a process with [`Plan::create_identity`] of this generation.
    Start {
        generation: u32,
    },
    Stop(Exit),
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It gives notice and closes its connections.
    Leave,
    /// Its kernel resets its connections.
    Crash,
    /// Its machine sends nothing more.
    PowerLoss,
}

#[derive(Clone, Copy)]
enum State {
    Offline { until: Time },
    Online { since: Time },
}

impl<'a> Lifecycle<'a> {
    pub fn new(plan: &'a Plan, peer_index: usize) -> Self {
        Self {
            sessions: &plan.peers[peer_index].sessions,
            group: plan.get_attacker_group(peer_index),
            state: State::Offline { until: Time::MIN },
            generation: 0,
            banned_at: None,
            team_index: None,
        }
    }

    /// Notes a refusal for a ban.
    pub fn handle_ban(&mut self, now: Time) {
        self.banned_at.get_or_insert(now);
    }

    pub fn handle_team_assignment(&mut self, team_index: usize) {
        self.team_index = Some(team_index);
    }

    pub fn is_banned(&self) -> bool {
        self.banned_at.is_some()
    }

    pub fn poll_timeout(&self) -> Time {
        match (self.sessions.first(), self.state) {
            (None, _) => Time::MAX,
            (Some(session), State::Offline { until }) if until >= session.interval.end => Time::MAX,
            (Some(session), State::Offline { until }) => until.max(session.interval.start),
            (Some(session), State::Online { since }) => {
                self.plan_crash(since).0.min(session.interval.end)
            }
        }
    }

    pub fn poll_transition(&mut self, now: Time) -> Option<Transition> {
        if now < self.poll_timeout() {
            return None;
        }
        let State::Online { since } = self.state else {
            self.state = State::Online { since: now };
            self.team_index = None;
            if self.replaces_identity() && self.banned_at.take().is_some() {
                self.generation += 1;
            }
            return Some(Transition::Start {
                generation: self.generation,
            });
        };
        if now >= self.sessions.first()?.interval.end {
            self.state = State::Offline { until: Time::MIN };
            return Some(Transition::Stop(self.sessions.split_off_first()?.exit));
        }
        let (_, offline_duration, replaces_key) = self.plan_crash(since);
        self.state = State::Offline {
            until: now + offline_duration,
        };
        if replaces_key {
            self.generation += 1;
            self.banned_at = None;
        }
        let mut behaviors = self.group.iter().flat_map(|group| &group.behaviors);
        let is_silent = behaviors.any(|behavior| behavior.modes.contains(&Mode::PowerLoss));
        Some(Transition::Stop(if is_silent {
            Exit::PowerLoss
        } else {
            Exit::Crash
        }))
    }

    fn replaces_identity(&self) -> bool {
        self.group
            .is_some_and(|group| group.after_expulsion == AfterExpulsion::RejoinNewIdentity)
    }

    /// Returns when an attacker that started at `since` ends its process, for how long, and
    /// whether it then tries another key for `select_team`.
    fn plan_crash(&self, since: Time) -> (Time, Duration, bool) {
        const NEVER: (Time, Duration, bool) = (Time::MAX, Duration::ZERO, false);
        let Some(group) = self.group else {
            return NEVER;
        };
        let after_ban = self.banned_at.map(|banned_at| match group.after_expulsion {
            AfterExpulsion::Continue => NEVER,
            AfterExpulsion::RejoinSameIdentity => (
                banned_at.max(since) + SAME_IDENTITY_INTERVAL,
                Duration::ZERO,
                false,
            ),
            AfterExpulsion::RejoinNewIdentity => (banned_at, NEW_IDENTITY_DELAY, false),
        });
        let crashes = group.behaviors.iter().filter_map(|behavior| {
            let (online_s, offline_s) = match behavior.kind {
                BehaviorKind::Reconnect => (behavior.online_s?, behavior.offline_s?),
                BehaviorKind::SelectTeam if self.team_index != behavior.team_index => {
                    (behavior.retry_interval_s?, 0.0)
                }
                _ => return None,
            };
            let online = Duration::from_secs_f64(online_s).max(Duration::from_millis(1));
            let crash_at = (since + online).max(convert_to_time(behavior.start_s));
            let replaces_key = behavior.kind == BehaviorKind::SelectTeam;
            (crash_at < convert_to_time(behavior.end_s))
                .then(|| (crash_at, Duration::from_secs_f64(offline_s), replaces_key))
        });
        crashes.chain(after_ban).min().unwrap_or(NEVER)
    }
}
