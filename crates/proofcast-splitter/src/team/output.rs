//! What a team returns to its owner.

use std::time::Duration;

use proofcast_proto::wire::{DeliveryMode, Notice, Signal, Slice};
use proofcast_proto::{BlockId, Content, PeerId, SessionId, Urgency};

use crate::record::MemberState;
use crate::status::TeamStatus;

#[derive(Debug)]
pub enum TeamOutput {
    /// The member is to relay the content to the slice.
    Turn(SessionId, Content, Slice),
    /// `content` is for the member alone.
    Direct {
        session: SessionId,
        content: Content,
    },
    Signal {
        session: SessionId,
        signal: Signal,
    },
    /// For the member's control stream.
    Notice(SessionId, Notice, Urgency),
    StateChanged {
        session: SessionId,
        state: MemberState,
    },
    TimedOut(SessionId),
    Demoted(PeerId),
    Redispatched {
        chunk_count: usize,
    },

    CapacityChanged {
        has_deficit: bool,
    },
}

/// The team's part of a pong.
pub struct PingReply {
    pub ping_interval: Duration,
    pub max_burst_delay: Duration,
    pub slot_count: u16,
    pub relay_count: u16,
    pub is_sampled: bool,
    pub mode: DeliveryMode,
}

#[derive(Clone, Default)]
pub struct TeamSummary {
    /// Without the counts of viewers and monitors, which admission holds.
    pub status: TeamStatus,
    pub has_capacity_deficit: bool,
    /// In a full team, the members that do not count toward its capacity.
    pub absent_count: usize,
    /// The oldest block that the team may still lack.
    pub incomplete_block: Option<BlockId>,
}
