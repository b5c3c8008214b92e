//! What the active splitter does once it learns of a later epoch of its lineage, its *rival*.
//!
//! A later epoch shows that some process took over, not that viewers followed it. The splitter with
//! the earlier epoch therefore compares the two audiences. It either steps down, or continues under
//! an epoch above the rival's, which leaves the same decision to the rival.

use std::time::Duration;

use proofcast_proto::{Time, VerifiedEpoch, millis};

/// Within this time a successor hears its members, and most of them tell its predecessor that they have left.
const OBSERVATION_DURATION: Duration = millis(2_000);

pub struct EpochConflict {
    rival: VerifiedEpoch,
    detected_at: Time,
    /// `None` until a heartbeat of the rival arrives.
    rival_follower_count: Option<usize>,
    has_lost_member: bool,
}

/// Who has shown the rival's certificate.
#[derive(Clone, Copy)]
pub enum RivalEvidence {
    Heartbeat {
        follower_count: usize,
    },
    /// A member that follows the rival.
    Member,
    /// A viewer that has lost the rival, and cannot follow an earlier epoch.
    JoiningViewer,
}

/// How well this process serves its viewers.
#[derive(Clone, Copy)]
pub struct OwnService {
    pub follower_count: usize,
    pub member_count: usize,
    pub hears_viewers: bool,
    pub has_media: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resolution {
    StepDown,
    RenewEpoch,
}

impl EpochConflict {
    pub fn new(now: Time, rival: VerifiedEpoch) -> Self {
        Self {
            rival,
            detected_at: now,
            rival_follower_count: None,
            has_lost_member: false,
        }
    }

    pub fn rival(&self) -> &VerifiedEpoch {
        &self.rival
    }

    pub fn add_evidence(&mut self, evidence: RivalEvidence) {
        match evidence {
            RivalEvidence::Heartbeat { follower_count } => {
                self.rival_follower_count = Some(follower_count)
            }
            RivalEvidence::Member => self.has_lost_member = true,
            RivalEvidence::JoiningViewer => {}
        }
    }

    /// Returns `None` while the viewers may still be moving to the rival.
    pub fn get_resolution(&self, now: Time, own: OwnService) -> Option<Resolution> {
        let is_due = now - self.detected_at >= OBSERVATION_DURATION;
        let is_rival_preferred = match self.rival_follower_count {
            // After a pause, the own members need a moment to be heard again.
            Some(0) => own.follower_count == 0 && (own.member_count == 0 || is_due),
            Some(count) => count >= own.follower_count,
            None => {
                self.has_lost_member
                    && (!own.has_media || own.follower_count * 2 <= own.member_count)
            }
        };
        if is_rival_preferred {
            return Some(Resolution::StepDown);
        }
        // A follower count outlasts the last ping by a ping interval.
        (is_due && (own.hears_viewers || own.follower_count == 0)).then_some(Resolution::RenewEpoch)
    }
}
