//! Drivers that run Proofcast viewers and splitters on real sockets.
//!
//! An application embeds a viewer through `viewer::Playback`, and needs no other Proofcast crate.
//!
//! | Feature, on by default | Adds |
//! |---|---|
//! | `viewer` | The modules `viewer` and `output` |
//! | `splitter` | The modules behind `proofcast splitter`, with SQLite, etcd and JWT code. They are not part of the embedding API. |

#![warn(missing_docs)]
#![cfg_attr(
    not(all(feature = "splitter", feature = "viewer")),
    allow(
        dead_code,
        reason = "shared modules have items that only one driver uses"
    )
)]

pub mod blocking_io;
mod clock;
mod connection;
mod host_port;
pub mod http_server;
pub mod key_file;
pub mod network;
#[cfg(any(feature = "splitter", feature = "viewer"))]
mod proxy_variables;
pub mod redaction;
pub mod text_file;
pub mod tls;
pub mod trust;

#[cfg(feature = "viewer")]
pub mod output;
#[cfg(feature = "viewer")]
pub mod viewer;

#[cfg(feature = "splitter")]
mod address_prefix;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod admin;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod ban_log;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod config;
#[cfg(feature = "splitter")]
pub mod gateway;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod input;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod origin;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod records;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod report;
#[cfg(feature = "splitter")]
#[allow(missing_docs)]
pub mod splitter;

pub use clock::Clock;
pub use connection::{read_frame, write_frame};
/// The identifiers, keys and wire types in this crate's signatures.
pub use proofcast_proto as proto;
