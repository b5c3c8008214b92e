//! The sealer state machine: aligns the feeds of a group's processes into one timeline, and seals and
//! signs each block once for the whole audience. It alone holds epoch keys.
//!
//! Every process with a feed runs one, as a *candidate*. One of them *leads*, and the others *follow*
//! its timeline, so that any of them can continue at the exact byte.

mod active_epoch;
mod candidate_table;
mod config;
mod epoch_allocator;
mod epoch_range;
mod epoch_statements;
mod feed_event;
mod follower;
mod history_announcer;
mod ingest;
mod leader;
mod leader_lag;
mod media_source;
mod message;
mod outbox;
mod publisher;
mod sealer;
#[cfg(test)]
mod tests;
mod timeline_replicator;

pub use crate::config::SealerConfig;
pub use crate::feed_event::FeedEvent;
pub use crate::sealer::Sealer;
