//! The roles of one `proofcast splitter` process, composed into one state machine.

mod server;
mod splitter;

pub use proofcast_sealer::FeedEvent;

pub use crate::server::Server;
pub use crate::splitter::Splitter;
