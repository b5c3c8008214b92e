//! What an origin has answered, for the metrics.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use axum::http::StatusCode;

/// Every status that an origin sends.
const STATUS_CODES: [u16; 8] = [200, 204, 206, 404, 405, 410, 416, 503];

#[derive(Default)]
pub struct OriginCounters {
    response_counts: [AtomicU64; STATUS_CODES.len()],
    body_byte_count: AtomicU64,
    has_stream_request: AtomicBool,
}

impl OriginCounters {
    /// Yields each status code with its count of responses.
    pub fn list_response_counts(&self) -> impl Iterator<Item = (u16, u64)> {
        let counts = self
            .response_counts
            .iter()
            .map(|count| count.load(Ordering::Relaxed));
        STATUS_CODES.into_iter().zip(counts)
    }

    pub fn body_byte_count(&self) -> u64 {
        self.body_byte_count.load(Ordering::Relaxed)
    }

    /// Returns whether a path of the stream has been requested since the last call.
    pub(crate) fn take_stream_request(&self) -> bool {
        self.has_stream_request.swap(false, Ordering::Relaxed)
    }

    pub(super) fn record_stream_request(&self) {
        self.has_stream_request.store(true, Ordering::Relaxed);
    }

    pub(super) fn record_response(&self, status: StatusCode, body_size: u64) {
        if let Some(index) = STATUS_CODES.iter().position(|code| status == *code) {
            self.response_counts[index].fetch_add(1, Ordering::Relaxed);
        }
        self.body_byte_count.fetch_add(body_size, Ordering::Relaxed);
    }
}
