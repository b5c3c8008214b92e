//! The roles of one `proofcast splitter` process, composed into one state machine.

mod splitter;

pub use proofcast_sealer::FeedEvent;

pub use crate::splitter::Splitter;
