//! What the active splitter does once it learns of a later epoch of its lineage, its *rival*.
//!
//! A later epoch shows that some process took over, not that viewers followed it. The splitter with
//! the earlier epoch therefore compares the two audiences. It either steps down, or continues under
//! an epoch above the rival's, which leaves the same decision to the rival.

use std::time::Duration;

use proofcast_proto::{Time, VerifiedEpoch, millis};

use crate::block_archive::MAX_CONTINUATION_AGE;

/// Within this time a successor hears its members, and most of them tell its predecessor that they have left.
const OBSERVATION_DURATION: Duration = millis(2_000);

/// Replaces [`OBSERVATION_DURATION`] while only joining viewers know of the rival. Members that had
/// moved to it would by then have said so, or fallen silent.
const UNCONFIRMED_OBSERVATION_DURATION: Duration = millis(1_100);

/// A redirected member has joined the rival within this time.
const MOVE_DURATION: Duration = millis(1_000);

pub struct EpochConflict {
    rival: VerifiedEpoch,
    detected_at: Time,
    /// `None` until a heartbeat of the rival arrives.
    rival_follower_count: Option<usize>,
    has_lost_member: bool,
    has_redirected: bool,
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
    /// Whether the rival may have dropped this process's members during a partition.
    pub serves_minority: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resolution {
    StepDown,
    /// The members move to the rival while this process still serves them.
    RedirectMembers,
    RenewEpoch,
}

impl EpochConflict {
    pub fn new(now: Time, rival: VerifiedEpoch) -> Self {
        Self {
            rival,
            detected_at: now,
            rival_follower_count: None,
            has_lost_member: false,
            has_redirected: false,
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

    /// Returns `true` once.
    pub fn poll_redirect(&mut self) -> bool {
        !std::mem::replace(&mut self.has_redirected, true)
    }

    /// Returns `None` while the viewers may still be moving to the rival.
    pub fn get_resolution(&self, now: Time, own: OwnService) -> Option<Resolution> {
        let (age, is_confirmed) = (
            now - self.detected_at,
            self.has_lost_member || self.rival_follower_count.is_some(),
        );
        let is_due = age
            >= match is_confirmed {
                true => OBSERVATION_DURATION,
                false => UNCONFIRMED_OBSERVATION_DURATION,
            };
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
            let can_move_members = own.serves_minority
                && own.has_media
                && own.follower_count > 0
                && self.rival_follower_count.is_some()
                && age < MAX_CONTINUATION_AGE + MOVE_DURATION;
            // The rival's feed may lead, so its epoch must first hold the blocks at which they continue.
            return match can_move_members {
                true => (age >= MAX_CONTINUATION_AGE).then_some(Resolution::RedirectMembers),
                false => Some(Resolution::StepDown),
            };
        }
        // A follower count outlasts the last ping by a ping interval.
        (is_due && (own.hears_viewers || own.follower_count == 0)).then_some(Resolution::RenewEpoch)
    }
}
