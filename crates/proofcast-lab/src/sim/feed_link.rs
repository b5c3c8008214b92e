//! A host's feed on its way through the host's link. As with SRT or TCP, it is delayed and never lost.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use proofcast_proto::{PACKET_SIZE, Time, millis};

use super::Context;
use super::endpoint::Endpoint;
use crate::link::UDP_HEADER_SIZE;

/// The MPEG-TS packets in one datagram of an encoder.
const PACKETS_PER_DATAGRAM: usize = 7;

/// Linux's shortest TCP retransmission timeout.
const RETRANSMISSION_DELAY: Duration = millis(200);

pub(super) struct FeedLink {
    /// The time at which each pending datagram reaches the link, and the index of its write.
    pending_datagrams: BinaryHeap<Reverse<(Time, usize)>>,
    /// For each write, the count of its pending datagrams and the latest arrival of the others.
    writes: Vec<(usize, Time)>,
}

impl FeedLink {
    pub fn new(context: &Context, host_index: usize) -> Self {
        let (mut pending_datagrams, mut writes) = (BinaryHeap::new(), Vec::new());
        for (index, write) in context.source.writes().iter().enumerate() {
            let at = context.plan.get_feed_arrival(write.at, host_index);
            let datagram_count = write.packets.len().div_ceil(PACKETS_PER_DATAGRAM);
            pending_datagrams.extend(std::iter::repeat_n(Reverse((at, index)), datagram_count));
            writes.push((datagram_count, at));
        }
        Self {
            pending_datagrams,
            writes,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        (self.pending_datagrams.peek()).map_or(Time::MAX, |datagram| datagram.0.0)
    }

    pub fn handle_timeout(&mut self, now: Time, endpoint: &mut Endpoint) {
        while self.poll_timeout() <= now
            && let Some(Reverse((_, index))) = self.pending_datagrams.pop()
        {
            let size = PACKETS_PER_DATAGRAM * PACKET_SIZE + UDP_HEADER_SIZE;
            let (pending_count, arrival) = &mut self.writes[index];
            match endpoint.receive_feed_datagram(now, size) {
                Some(at) => (*pending_count, *arrival) = (*pending_count - 1, at.max(*arrival)),
                None => (self.pending_datagrams).push(Reverse((now + RETRANSMISSION_DELAY, index))),
            }
        }
    }

    /// Returns when the write at `index` is complete, or [`Time::MAX`] while that is unknown.
    pub fn get_arrival(&self, index: usize) -> Time {
        match self.writes[index] {
            (0, arrival) => arrival,
            _ => Time::MAX,
        }
    }
}
