//! Packages a live MPEG-TS stream as low-latency HLS with fragmented MP4.
//!
//! The crate performs no I/O and reads no clock. A driver passes packets to a [`Packager`], and asks
//! it for the [`Response`] to each [`Request`]. Section numbers refer to the second edition of
//! HTTP Live Streaming, draft-pantos-hls-rfc8216bis.

mod language;
mod packager;
mod playlist;
mod rendition;
mod request;
mod targets;
mod timeline;
mod track;

pub use packager::Packager;
pub use request::{MULTIVARIANT_PATH, Request, RequestError, Response};

/// A time or a duration at 90 kHz.
type Ticks = i64;

const fn convert_millis(millis: i64) -> Ticks {
    millis * proofcast_remux::TICKS_PER_SECOND as i64 / 1_000
}
