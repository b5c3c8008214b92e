//! Drivers that run Proofcast viewers and splitters on real sockets.

mod host_port;
pub mod http_server;
pub mod input;
pub mod output;

pub mod admin;
