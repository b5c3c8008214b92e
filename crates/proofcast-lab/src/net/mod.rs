//! The lab on real sockets, with the production drivers. See docs/lab-network.md.

mod clock;
mod history_file;
mod joins;
pub mod load;
mod local;
mod machines;
mod peer;
mod peer_protocol;
mod placement;
mod prefetch;
mod shaping;
pub mod swarm;
mod system;
mod throttle;
mod tickets;
mod usage;

pub use local::{run_node, run_scenario};
pub use placement::{GroupChoice, Placement};
pub use tickets::TicketIssuer;
