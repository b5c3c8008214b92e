//! The sealer: aligns the feeds, and seals and signs each block once for the whole audience.

mod feed_event;
pub mod history_recorder;
pub mod ingest;

pub use crate::feed_event::FeedEvent;
