//! Measures the downlink by the dispersion of a burst of padding from the splitter.

use std::time::Duration;

use proofcast_proto::wire::{CHUNK_WIRE_SIZE, PaddingRequest};
use proofcast_proto::{Time, millis};

/// A probe occupies a link of the tested rate for this long, which outlasts jitter and a shaper's burst.
const PROBE_DURATION: Duration = millis(150);

/// Fewer datagrams give no rate.
const MIN_DATAGRAM_COUNT: usize = 6;

/// A probe has ended after this long without one of its datagrams, beside a round trip.
const IDLE_TIMEOUT: Duration = millis(150);

/// A driver passes datagrams in batches, so a shorter dispersion counts as this one.
const MIN_DISPERSION: Duration = millis(20);

pub(super) struct Probe {
    request: PaddingRequest,
    requested_at: Time,
    /// Each datagram's departure on the splitter's clock, its arrival, and `received_size` at that time.
    arrivals: Vec<(Time, Time, usize)>,
    /// The bytes of all senders, because media shares the link with the padding.
    received_size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ProbeResult {
    pub rate_kbps: f64,
    /// The highest rate that the probe was long enough to confirm.
    pub tested_kbps: f64,
    /// Whether the splitter has sent so slowly that the link may be faster.
    pub is_lower_bound: bool,
}

impl Probe {
    pub fn new(now: Time, id: u8, rate_kbps: f64) -> Self {
        let count = rate_kbps * 125.0 * PROBE_DURATION.as_secs_f64() / CHUNK_WIRE_SIZE as f64;
        let datagram_count = (count.ceil() as u16).clamp(
            MIN_DATAGRAM_COUNT as u16 * 2,
            PaddingRequest::MAX_DATAGRAM_COUNT,
        );
        Self {
            request: PaddingRequest { id, datagram_count },
            requested_at: now,
            arrivals: Vec::new(),
            received_size: 0,
        }
    }

    pub fn request(&self) -> PaddingRequest {
        self.request
    }

    pub fn record_bytes(&mut self, size: usize) {
        self.received_size += size;
    }

    /// Call it after [`Self::record_bytes`].
    pub fn record_datagram(&mut self, now: Time, id: u8, sent_at: Time) {
        if id == self.request.id && !self.is_complete() {
            self.arrivals.push((sent_at, now, self.received_size));
        }
    }

    pub fn has_ended(&self, now: Time, round_trip: Duration) -> bool {
        let active_at = match self.arrivals.last() {
            Some((_, arrived_at, _)) => *arrived_at,
            None => self.requested_at + round_trip + IDLE_TIMEOUT,
        };
        self.is_complete() || now - active_at > round_trip + IDLE_TIMEOUT
    }

    /// Returns `None` if too little has arrived.
    pub fn compute_result(&self) -> Option<ProbeResult> {
        let count = Some(self.arrivals.len()).filter(|count| *count >= MIN_DATAGRAM_COUNT)?;
        // A shaper passes the first datagrams at once, and jitter delays the last ones most.
        let measured = &self.arrivals[count / 3..=count * 9 / 10];
        let ((_, first_at, first_size), (_, last_at, last_size)) = (measured[0], *measured.last()?);
        let dispersion = last_at - first_at;
        let departures = measured.iter().map(|(sent_at, ..)| *sent_at);
        let send_duration = departures.clone().max()? - departures.min()?;
        let compute_kbps =
            |size: usize, duration: Duration| size as f64 / 125.0 / duration.as_secs_f64();
        Some(ProbeResult {
            rate_kbps: compute_kbps(last_size - first_size, dispersion.max(MIN_DISPERSION)),
            tested_kbps: compute_kbps(
                usize::from(self.request.datagram_count) * CHUNK_WIRE_SIZE,
                PROBE_DURATION,
            ),
            is_lower_bound: send_duration * 2 > dispersion || dispersion < MIN_DISPERSION,
        })
    }

    fn is_complete(&self) -> bool {
        self.arrivals.len() >= self.request.datagram_count.into()
    }
}
