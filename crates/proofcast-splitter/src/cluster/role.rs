//! The role of a process, with the state that only that role has.

use proofcast_proto::VerifiedEpoch;

use super::replicator::Replicator;
use super::standby::Standby;
use crate::served_epoch::ServedEpoch;

pub enum Role {
    /// The process has heard no active splitter, and has not ruled one out.
    Starting,
    Standby(Box<Standby>),
    Active {
        epoch: Box<ServedEpoch>,
        replicator: Replicator,
    },
}

impl Role {
    pub fn is_active(&self) -> bool {
        self.as_active().is_some()
    }

    pub fn as_active(&self) -> Option<&ServedEpoch> {
        match self {
            Self::Active { epoch, .. } => Some(epoch),
            _ => None,
        }
    }

    pub fn as_active_mut(&mut self) -> Option<&mut ServedEpoch> {
        match self {
            Self::Active { epoch, .. } => Some(epoch),
            _ => None,
        }
    }

    pub fn as_standby(&self) -> Option<&Standby> {
        match self {
            Self::Standby(standby) => Some(standby),
            _ => None,
        }
    }

    /// The epoch in which the process is active or a standby.
    pub fn epoch(&self) -> Option<&VerifiedEpoch> {
        match self {
            Self::Starting => None,
            Self::Standby(standby) => Some(standby.epoch()),
            Self::Active { epoch, .. } => Some(epoch.epoch()),
        }
    }
}
