//! What a sealer and the splitter of its own process tell each other beyond the subscription.
//!
//! That splitter knows the match and its viewers. No other subscriber may send these messages.

use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::MatchTimes;
use proofcast_proto::{Epoch, MAX_RENDITION_COUNT, RenditionIndex, Time, millis};

use crate::{MatchState, SealerMessage, Skew, SubscriberMessage};

/// How much the skew between two feeds varies from one packet to the next.
pub const ARRIVAL_JITTER: Duration = millis(100);

/// A feed is dead when it has been silent for this much longer than usual.
pub const FEED_TIMEOUT: Duration = millis(500);

/// The longest lag for which a single loss stalls the stream. With detection and delivery it stays
/// within the 3 s of promise 5. Losses that recur add their duration to it.
pub const MAX_REPAIR_LAG: Duration = millis(2_200);

/// For how long feeds and the timeline are kept. It covers the largest skew between two feeds, the
/// detection of a failure, and the play deadline.
pub const RETENTION: Duration = millis(12_000);

pub enum SealerInput {
    Subscriber(RenditionIndex, SubscriberMessage),
    Control(ControlInput),
}

pub enum SealerOutput {
    Subscription(RenditionIndex, SealerMessage),
    Control(ControlOutput),
}

pub enum ControlInput {
    /// Sent on every tick.
    Process(ProcessState),
    /// The first epoch of the range that [`ControlOutput::ReserveEpochs`] asked for.
    EpochsReserved(Epoch),
    /// The store's answer in place of a range.
    SingleEpochReserved(Epoch),
    /// A link to another process is up, and may have dropped messages.
    LinkOpened,
    /// The process with this candidate index is known to have stopped.
    CandidateStopped(usize),
    /// An authenticated [`ControlOutput::Send`] of that process, later than all before it.
    Received(usize, Bytes),
}

pub enum ControlOutput {
    /// Sent on every tick.
    Status(CandidateStatus),
    /// To the sealers of the processes with these candidate indices.
    Send(Vec<usize>, Bytes),
    /// Reserve `count` consecutive epochs above `minimum` in the store.
    ReserveEpochs {
        minimum: Epoch,
        count: u32,
    },
    FeedEnded,
}

#[derive(Clone, Copy, Default)]
pub struct ProcessState {
    pub match_state: MatchState,
    /// Whether `match_state` has been read from the store.
    pub has_records: bool,
    pub match_times: MatchTimes,
    pub unix_ms: Option<u64>,
    pub is_shutting_down: bool,
    pub is_certificate_expired: bool,
}

/// How well this process's sealer could continue the stream.
#[derive(Clone, Copy, Default)]
pub struct CandidateStatus {
    pub is_sealer: bool,
    /// Whether it seals, and another candidate runs that could take that over. A shutdown waits for that.
    pub is_handover_possible: bool,
    /// Whether it could start an epoch without the store.
    pub has_next_epoch: bool,
    /// Of the highest rendition whose feed is live, with the bytes of all.
    pub feed: FeedStatus,
    /// When each rendition's feed has last delivered.
    pub feed_arrivals: [Option<Time>; MAX_RENDITION_COUNT],
    /// Bytes that the own feed lost and another process supplied.
    pub repaired_byte_count: u64,
}

#[derive(Clone, Copy, Default)]
pub struct FeedStatus {
    pub state: FeedState,
    /// `None` unless the feed is locked to the timeline.
    pub skew: Option<Skew>,
    /// By how much the feed lags the timeline, if it is a copy of its stream.
    pub lag_ms: Option<i64>,
    pub is_live: bool,
    /// Whether it has had no outage in about the last 2 s, and keeps up with real time.
    pub is_steady: bool,
    /// When it last began to deliver.
    pub started_at: Time,
    pub arrived_at: Option<Time>,
    pub rate_kbps: u32,
    pub byte_count: u64,
}

/// What a follower's own feed would give viewers after a takeover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FeedState {
    /// It continues the timeline, or there is none yet.
    #[default]
    Usable,
    /// It comes from another encoder.
    Separate,
    /// It may be a copy that leads the timeline, and then lacks the packets in between.
    Aligning,
    /// It is silent, or a copy that lags by more than viewers wait.
    Dead,
}
