//! Merges the paths by which one RTP stream arrives, and keeps other streams with its SSRC apart.
//!
//! Only the current sender can make the sequence jump or restart. Another address may fill a gap, and
//! becomes the current sender if it has delivered a copy and is first with the next datagram. An address
//! with conflicting content is an ordinary second sender for the [`SenderFilter`].

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use proofcast_media::{DatagramFramer, RtpRelation};

use super::sender_filter::{MAX_QUEUE_SIZE, ReceivedDatagram, SenderFilter};

/// How long a silent path and a conflict are remembered, and the longest lead of a path.
const PATH_TIMEOUT: Duration = Duration::from_secs(5);

/// Further addresses count as ordinary second senders.
const MAX_PATH_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct RtpPaths {
    paths: BTreeMap<SocketAddr, Path>,
}

#[derive(Default)]
struct Path {
    /// The datagrams that the stream has not reached yet.
    queue: VecDeque<ReceivedDatagram>,
    queue_size: usize,
    has_delivered_copy: bool,
    last_conflict_at: Option<Instant>,
    last_received_at: Option<Instant>,
}

impl RtpPaths {
    /// Passes `datagram` to `filter` at once, unless it may be from another path of the stream.
    pub fn push_datagram(
        &mut self,
        datagram: ReceivedDatagram,
        filter: &mut SenderFilter,
        framer: &mut DatagramFramer,
    ) {
        let now = datagram.received_at;
        (self.paths)
            .retain(|_, path| !path.queue.is_empty() || is_recent(path.last_received_at, now));
        if filter.current_sender() == Some(datagram.sender) {
            for held in self.paths.values().filter_map(|path| path.queue.back()) {
                framer.expect_gap_repair(&held.bytes, &datagram.bytes);
            }
        }
        let is_path = self.paths.contains_key(&datagram.sender)
            || (filter.current_sender() != Some(datagram.sender)
                && self.paths.len() < MAX_PATH_COUNT
                && framer.classify_datagram(&datagram.bytes, now) != RtpRelation::Unrelated);
        if !is_path {
            return filter.push_datagram(datagram);
        }
        let path = self.paths.entry(datagram.sender).or_default();
        path.last_received_at = Some(now);
        path.queue_size += datagram.get_memory_size();
        path.queue.push_back(datagram);
    }

    /// Drops one queued datagram or passes it to `filter`. Returns `None` if all have to wait.
    pub fn release_datagram(
        &mut self,
        filter: &mut SenderFilter,
        framer: &mut DatagramFramer,
        now: Instant,
    ) -> Option<()> {
        (self.paths.values_mut()).find_map(|path| path.release_datagram(filter, framer, now))
    }
}

impl Path {
    fn release_datagram(
        &mut self,
        filter: &mut SenderFilter,
        framer: &mut DatagramFramer,
        now: Instant,
    ) -> Option<()> {
        let datagram = self.queue.front()?;
        let mut sender = datagram.sender;
        if let Some(current_sender) = filter.current_sender().filter(|&current| current != sender) {
            let is_foreign = is_recent(self.last_conflict_at, now);
            match (framer.classify_datagram(&datagram.bytes, now), is_foreign) {
                // A foreign sender that leads cannot be compared again, so it stays foreign.
                (RtpRelation::Conflicting, _) | (RtpRelation::Next | RtpRelation::Ahead, true) => {
                    self.last_conflict_at = Some(now);
                    self.has_delivered_copy = false;
                }
                (RtpRelation::Unrelated, _) | (_, true) => self.has_delivered_copy = false,
                (relation @ (RtpRelation::Duplicate | RtpRelation::Obsolete), false) => {
                    self.has_delivered_copy |= relation == RtpRelation::Duplicate;
                    return self.pop_datagram().map(drop);
                }
                (RtpRelation::Missing, false) => sender = current_sender,
                (RtpRelation::Next, false) if self.has_delivered_copy => {
                    filter.set_current_address(sender)
                }
                (RtpRelation::Next | RtpRelation::Ahead, false) => {
                    if !filter.has_sender_timed_out(now)
                        && is_recent(Some(datagram.received_at), now)
                        && self.queue_size <= MAX_QUEUE_SIZE
                    {
                        return None;
                    }
                    // A sender that stopped before the current one is not its successor.
                    if !self.has_delivered_copy
                        && self.last_received_at < filter.get_last_delivery_time()
                    {
                        return self.pop_datagram().map(drop);
                    }
                }
            }
        }
        filter.push_datagram(ReceivedDatagram {
            sender,
            ..self.pop_datagram()?
        });
        Some(())
    }

    fn pop_datagram(&mut self) -> Option<ReceivedDatagram> {
        let datagram = self.queue.pop_front()?;
        self.queue_size -= datagram.get_memory_size();
        Some(datagram)
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time < PATH_TIMEOUT)
}
