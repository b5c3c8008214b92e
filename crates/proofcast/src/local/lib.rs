//! A whole broadcast on this machine, one process per node, for the demo and the system tests.

mod broadcast;
mod feed;
mod output_check;
mod process;

pub use broadcast::{LocalAttacker, LocalBroadcast, LocalSplitter, LocalViewer};
pub use feed::Feed;
pub use output_check::OutputCheck;
pub use process::{Process, allocate_address, wait_until};
