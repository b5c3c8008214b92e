//! The roles of a process in its group, and the rule that changes them. docs/failover.md has it as a table.

use proofcast_proto::Time;

use super::active::ActiveSplitter;
use super::standby::Standby;

pub enum Role {
    /// The process has heard no active splitter, and has not ruled one out.
    Starting,
    /// A standby that hears its *leader*, the active splitter whose members it replicates.
    Following(Box<Standby>),
    /// A standby that has not heard its leader since the given time, and has offered to serve its members.
    Offering(Box<Standby>, Time),
    Active(Box<ActiveSplitter>),
    /// The active splitter, which has asked the standby with the given server index to replace it.
    Yielding(Box<ActiveSplitter>, usize),
}

/// What a process knows at one instant, as far as it decides the role.
#[derive(Clone, Copy)]
pub struct Observation {
    /// Whether it has the bans and a valid certificate, and does not shut down.
    pub is_eligible: bool,
    /// Whether no other process of the group can be active, or has started earlier.
    pub is_first: bool,
    pub leader: LeaderState,
    pub demand: Demand,
    /// The server index of an active splitter that has a better claim than this process or its leader.
    pub better_index: Option<usize>,
    /// The server index of the standby that should replace this process.
    pub successor_index: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderState {
    /// Its heartbeats or beacons arrive.
    Heard,
    Silent,
    /// It has named this process as its successor, or its key is revoked.
    Resigned,
}

/// Who needs this process in place of the splitter that has served them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    None,
    /// Viewers that may be few, or liars.
    Minority,
    /// More members than can be hostile, so the others have probably lost their splitter too.
    Quorum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transition {
    /// Become a standby of the process with this server index. An active splitter passes it its members.
    Follow(usize),
    Offer,
    Withdraw,
    Serve(Scope),
    Yield(usize),
    Resume,
}

/// The members to which a process announces that it serves them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Those that keep accepting its offer.
    Acceptors,
    /// All. Each follows only if its own splitter is silent.
    Everyone,
    /// All, with the consent of their splitter.
    Handover,
}

impl Role {
    pub fn decide_transition(&self, seen: Observation) -> Option<Transition> {
        use {Role::*, Transition::*};
        if let Some(server_index) = seen.better_index {
            return Some(Follow(server_index));
        }
        let demand = match seen.is_eligible {
            true => seen.demand,
            false => Demand::None,
        };
        match (self, seen.leader, demand) {
            (Starting, ..) => (seen.is_eligible && seen.is_first).then_some(Serve(Scope::Everyone)),

            (Following(_) | Offering(..), LeaderState::Resigned, _) => {
                seen.is_eligible.then_some(Serve(Scope::Handover))
            }
            (Following(_), LeaderState::Silent, _) => seen.is_eligible.then_some(Offer),
            (Following(_), LeaderState::Heard, Demand::None) => None,
            (Following(_), LeaderState::Heard, _) => Some(Serve(Scope::Everyone)),

            (Offering(..), LeaderState::Heard, _) => Some(Withdraw),
            (Offering(..), LeaderState::Silent, Demand::None) => None,
            (Offering(..), LeaderState::Silent, Demand::Minority) => Some(Serve(Scope::Acceptors)),
            (Offering(..), LeaderState::Silent, Demand::Quorum) => Some(Serve(Scope::Everyone)),

            (Active(_), _, Demand::Quorum) => Some(Serve(Scope::Everyone)),
            (Active(_), ..) => seen.successor_index.map(Yield),
            (Yielding(_, named), ..) => (seen.successor_index != Some(*named)).then_some(Resume),
        }
    }

    pub fn is_active(&self) -> bool {
        self.as_active().is_some()
    }

    pub fn as_active(&self) -> Option<&ActiveSplitter> {
        match self {
            Self::Active(active) | Self::Yielding(active, _) => Some(active),
            _ => None,
        }
    }

    pub(super) fn as_active_mut(&mut self) -> Option<&mut ActiveSplitter> {
        match self {
            Self::Active(active) | Self::Yielding(active, _) => Some(active),
            _ => None,
        }
    }

    pub fn as_standby(&self) -> Option<&Standby> {
        match self {
            Self::Following(standby) | Self::Offering(standby, _) => Some(standby),
            _ => None,
        }
    }

    pub(super) fn as_standby_mut(&mut self) -> Option<&mut Standby> {
        match self {
            Self::Following(standby) | Self::Offering(standby, _) => Some(standby),
            _ => None,
        }
    }

    pub fn successor_index(&self) -> Option<usize> {
        match self {
            Self::Yielding(_, server_index) => Some(*server_index),
            _ => None,
        }
    }
}
