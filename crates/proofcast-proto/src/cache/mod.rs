//! What an origin publishes and an untrusted HTTP cache carries. docs/protocol.md gives the layouts.

mod block_object;
mod cdn_url;
mod live_document;
mod path;
#[cfg(test)]
mod tests;

pub use block_object::{BlockFetch, BlockObject};
pub use cdn_url::{CdnUrl, InvalidCdnUrl};
pub use live_document::{LiveDocument, VerifiedLiveDocument};
pub use path::CachePath;

use crate::KeyError;
use crate::wire::Malformed;

/// Fits a block of 64 data chunks, and a live document with the largest startup header.
pub const MAX_BODY_SIZE: usize = 96 * 1024;

/// Why a body from a cache is rejected.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BodyError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("the manifest is not that of the requested block")]
    WrongBlock,
    #[error("the length of the body does not match the requested chunks")]
    WrongLength,
    #[error("the splitter certificate has expired")]
    ExpiredCertificate,
    #[error("the live document is {age_s} s old by the local clock")]
    Stale { age_s: u64 },
}
