//! The messages of [`crate::Channel::Subscription`].

use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{BlockId, Epoch, PerRendition, RenditionIndex, Time};
use serde::{Deserialize, Serialize};

use crate::{NodeReport, RequestId, SealerMessage, SubscriberMessage};

#[derive(Serialize, Deserialize)]
pub enum LinkMessage {
    Poll(Poll),
    /// Answers a poll. A new sealer also sends it unasked.
    Status(Status),
    /// The next entry of the sender's log, with the sender's estimate of the sealer's time.
    Entry(Cursor, Time, Box<LogEntry>),
    /// For the sealer. The number counts the nodes that have forwarded it.
    Request(u8, RenditionIndex, SubscriberMessage),
    Attestation(RequestId, Option<Bytes>),
}

/// Asks a node for its [`Status`], and starts, renews or ends a subscription there.
#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub sent_at: Time,
    pub subscription: Option<Subscription>,
    /// From an edge to a core node.
    pub report: Option<NodeReport>,
}

#[derive(Serialize, Deserialize)]
pub struct Subscription {
    /// Acknowledges the earlier entries. A new ID starts a replay from `next_blocks`.
    pub cursor: Cursor,
    pub next_blocks: PerRendition<Option<BlockId>>,
    /// For these renditions, blocks come without their media.
    pub has_copies: PerRendition<bool>,
    /// Asks for no replay. See [`crate::trial`].
    pub is_trial: bool,
}

/// A position in what one subscription has carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub subscription_id: u32,
    pub sequence: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Status {
    /// Of the poll that this answers.
    pub poll_sent_at: Option<Time>,
    /// That of the next entry for the receiver, so that it notices the loss of the last ones.
    pub cursor: Option<Cursor>,
    /// `None` while the sender follows no epoch.
    pub route: Option<Route>,
}

/// What a node can offer a subscriber.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub epoch: Epoch,
    pub epoch_age: Duration,
    pub sealer_time: Time,
    /// The count of links between the node and that epoch's sealer, or `None` if it has no path.
    pub hop_count: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEntry {
    pub rendition: RenditionIndex,
    /// The block that `message` is or precedes. Duplicates are dropped by it.
    pub block: BlockId,
    pub message: SealerMessage,
}
