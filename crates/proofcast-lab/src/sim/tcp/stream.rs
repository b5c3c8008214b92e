//! One end of a reliable byte stream: segmentation, a window, selective acknowledgements,
//! time-based loss detection (RFC 8985) and the retransmission timer (RFC 6298).
//!
//! The window follows the delivery rate, as BBR's does, so random loss does not shrink it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofcast_proto::Time;

use super::Item;

/// RFC 6928.
const INITIAL_WINDOW: usize = 10;
const INITIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Linux's `TCP_RTO_MIN`.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
const MAX_BACKOFF_EXPONENT: u32 = 9;
/// Linux's default receive buffer. Past it, segments go unacknowledged, like probes of a zero window.
const RECEIVE_BUFFER_SIZE: usize = 128 * 1024;

#[derive(Default)]
pub(super) struct Stream {
    /// Each item with the bytes of it that are not in a segment yet.
    unsent: VecDeque<(Item, usize)>,
    pub unsent_size: usize,
    next_sequence: u64,
    in_flight: VecDeque<InFlight>,
    /// The most segments acknowledged within two minimum round trips.
    peak_delivery_count: usize,
    delivery_times: VecDeque<Time>,
    round_trip: Option<RoundTrip>,
    /// When the most recently sent of the acknowledged segments was sent.
    newest_delivered_at: Option<Time>,

    expected_sequence: u64,
    out_of_order: BTreeMap<u64, Data>,
    pending_acknowledgements: VecDeque<u64>,
    unread: VecDeque<Item>,
    unread_size: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Data {
    sequence: u64,
    pub size: usize,
    /// The items whose last byte is in this segment.
    pub items: Vec<Item>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Acknowledgement {
    /// Every earlier segment has arrived.
    cumulative: u64,
    selective: u64,
}

struct InFlight {
    data: Data,
    sent_at: Time,
    retransmission_count: u32,
}

#[derive(Clone, Copy)]
struct RoundTrip {
    smoothed: Duration,
    variation: Duration,
    minimum: Duration,
}

impl Stream {
    pub fn write_item(&mut self, item: Item) {
        let size = item.get_size();
        self.unsent_size += size;
        self.unsent.push_back((item, size));
    }

    pub fn read_item(&mut self) -> Option<Item> {
        self.unread
            .pop_front()
            .inspect(|item| self.unread_size -= item.get_size())
    }

    pub fn is_readable(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn handle_data(&mut self, data: Data) {
        if self.unread_size >= RECEIVE_BUFFER_SIZE {
            return;
        }
        self.pending_acknowledgements.push_back(data.sequence);
        if data.sequence >= self.expected_sequence {
            self.out_of_order.insert(data.sequence, data);
        }
        while let Some(data) = self.out_of_order.remove(&self.expected_sequence) {
            self.expected_sequence += 1;
            self.unread_size += data.items.iter().map(Item::get_size).sum::<usize>();
            self.unread.extend(data.items);
        }
    }

    pub fn handle_acknowledgement(&mut self, now: Time, acknowledgement: Acknowledgement) {
        let is_selected = |segment: &InFlight| segment.data.sequence == acknowledgement.selective;
        if let Some(segment) = self.in_flight.iter().find(|segment| is_selected(segment)) {
            let sample = now - segment.sent_at;
            if segment.retransmission_count == 0 {
                self.round_trip = Some(RoundTrip::from_sample(self.round_trip, sample));
            }
            // A faster answer belongs to an earlier copy of the segment.
            if self
                .round_trip
                .is_none_or(|round_trip| sample >= round_trip.minimum)
            {
                self.newest_delivered_at = self.newest_delivered_at.max(Some(segment.sent_at));
            }
        }
        let previous_count = self.in_flight.len();
        self.in_flight.retain(|segment| {
            segment.data.sequence >= acknowledgement.cumulative && !is_selected(segment)
        });
        self.delivery_times.extend(std::iter::repeat_n(
            now,
            previous_count - self.in_flight.len(),
        ));
        let period = 2 * self
            .round_trip
            .map_or(Duration::ZERO, |round_trip| round_trip.minimum);
        while self
            .delivery_times
            .pop_front_if(|at| now - *at > period)
            .is_some()
        {}
        self.peak_delivery_count = self.peak_delivery_count.max(self.delivery_times.len());
    }

    /// Ends the stream after what has already arrived.
    pub fn handle_reset(&mut self) {
        self.unsent.clear();
        self.in_flight.clear();
        self.unread.push_back(Item::Finish);
    }

    pub fn poll_acknowledgement(&mut self) -> Option<Acknowledgement> {
        Some(Acknowledgement {
            selective: self.pending_acknowledgements.pop_front()?,
            cumulative: self.expected_sequence,
        })
    }

    /// Returns the next retransmission, or else new data of at most `max_size` bytes.
    pub fn poll_data(&mut self, now: Time, max_size: usize) -> Option<Data> {
        if let Some(index) =
            (0..self.in_flight.len()).find(|index| now >= self.get_loss_time(*index))
        {
            let segment = &mut self.in_flight[index];
            if Some(segment.sent_at) > self.newest_delivered_at {
                self.peak_delivery_count /= 2;
            }
            segment.sent_at = now;
            segment.retransmission_count += 1;
            return Some(segment.data.clone());
        }
        if self.unsent.is_empty()
            || self.in_flight.len() >= INITIAL_WINDOW + self.peak_delivery_count
        {
            return None;
        }
        let mut data = Data {
            sequence: self.next_sequence,
            size: 0,
            items: Vec::new(),
        };
        while let Some((item, size)) = self
            .unsent
            .pop_front_if(|(_, size)| data.size + *size <= max_size)
        {
            data.size += size;
            data.items.push(item);
        }
        if let Some((_, size)) = self.unsent.front_mut() {
            *size -= max_size - data.size;
            data.size = max_size;
        }
        self.next_sequence += 1;
        self.in_flight.push_back(InFlight {
            data: data.clone(),
            sent_at: now,
            retransmission_count: 0,
        });
        self.unsent_size -= data.size;
        Some(data)
    }

    pub fn poll_timeout(&self) -> Time {
        (0..self.in_flight.len())
            .map(|index| self.get_loss_time(index))
            .min()
            .unwrap_or(Time::MAX)
    }

    /// A segment is lost soon after a later one is delivered. Only the oldest has a timeout.
    fn get_loss_time(&self, index: usize) -> Time {
        let segment = &self.in_flight[index];
        let timeout = match self.round_trip {
            Some(RoundTrip {
                smoothed,
                variation,
                ..
            }) if Some(segment.sent_at) <= self.newest_delivered_at => {
                return segment.sent_at + smoothed + (4 * variation).max(smoothed / 4);
            }
            _ if index > 0 => return Time::MAX,
            Some(RoundTrip {
                smoothed,
                variation,
                ..
            }) => smoothed + (4 * variation).max(MIN_TIMEOUT_MARGIN),
            None => INITIAL_TIMEOUT,
        };
        segment.sent_at + timeout * (1 << segment.retransmission_count.min(MAX_BACKOFF_EXPONENT))
    }
}

impl RoundTrip {
    fn from_sample(previous: Option<Self>, sample: Duration) -> Self {
        previous.map_or(
            Self {
                smoothed: sample,
                variation: sample / 2,
                minimum: sample,
            },
            |previous| Self {
                smoothed: (7 * previous.smoothed + sample) / 8,
                variation: (3 * previous.variation + previous.smoothed.abs_diff(sample)) / 4,
                minimum: previous.minimum.min(sample),
            },
        )
    }
}
