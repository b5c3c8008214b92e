//! The sealer state machine: aligns the feeds of the core nodes into one timeline, and seals and signs
//! each block once for the whole audience. It alone holds epoch keys.
//!
//! Every core node runs one, as a *candidate*. One of them is elected to seal. The others *follow* its
//! timeline in their block logs, so that any of them can continue at the exact byte.

mod active_epoch;
mod candidate;
mod candidate_table;
mod config;
mod election;
mod epoch_allocator;
mod epoch_keys;
mod epoch_range;
mod epoch_statements;
mod feed_event;
mod flap_damper;
mod follower;
mod history_announcer;
mod ingest;
mod ladder_monitor;
mod leader;
mod link_monitor;
mod media_source;
mod message;
mod outbox;
mod publisher;
mod rendition;
mod sealer;
mod stream_lag;
mod term;
#[cfg(test)]
mod tests;

pub use crate::config::SealerConfig;
pub use crate::feed_event::FeedEvent;
pub use crate::sealer::Sealer;
