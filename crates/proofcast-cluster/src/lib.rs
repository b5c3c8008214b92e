//! What every node has, whatever its roles: the node table, the block log, subscriptions and the durable
//! records. A sealer and a splitter share these types, so that neither depends on the other.

mod block_config;
mod block_log;
mod control;
mod entry_queue;
mod envelope;
mod link_message;
mod match_state;
mod node;
mod node_table;
#[cfg(test)]
mod node_tests;
mod outbox;
mod rate_meter;
pub mod records;
mod replica;
mod report;
mod request_router;
mod skew;
mod stream_event;
mod subscriber_table;
mod subscription;
mod timing;
mod trial;
mod upstream_table;

pub use crate::block_config::{
    BlockConfig, MAX_PARITY_RATIO, MAX_START_POINT_AGE, MAX_STREAM_KBPS,
};
pub use crate::control::{
    ARRIVAL_JITTER, CandidateStatus, ControlInput, ControlOutput, FEED_TIMEOUT, FeedState,
    FeedStatus, MAX_REPAIR_LAG, ProcessState, RETENTION, SealerInput, SealerOutput,
};
pub use crate::envelope::{Channel, Lane, MessageFilter, MessageId};
pub use crate::match_state::MatchState;
pub use crate::node::{Node, NodeConfig, SubscriptionStatus};
pub use crate::node_table::{NodeEntry, NodeTable};
pub use crate::rate_meter::RateMeter;
pub use crate::replica::{Replica, SNAPSHOT_INTERVAL};
pub use crate::report::NodeReport;
pub use crate::skew::Skew;
pub use crate::stream_event::{SealerClock, StreamEvent};
pub use crate::subscription::{
    BlockData, BlockMessage, LiveDocumentMessage, PendingRequests, RequestId, SealerMessage,
    SubscriberMessage,
};
pub use crate::timing::{BLOCK_TIMEOUT, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, TICK_INTERVAL};
