//! Fetches the bytes of packets that only another process has received.
//!
//! Processes exchange summaries all the time and bytes only on request, so identical feeds cost an
//! eighth of a stream between two hosts instead of two streams.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;

use super::packet_log::{LoggedPacket, PacketLog, PacketSummary};
use super::source_selector::{Feeds, Source};
use proofcast_proto::{Fingerprint, Time, millis};

/// The link is reliable, so a request is lost only when the link is dialed again.
const RETRY_INTERVAL: Duration = millis(500);

/// One request per tick then draws 38 Mb/s, which leaves room on a 100 Mb/s uplink.
pub const MAX_REQUEST_LENGTH: usize = 256;

/// Carries 20 Mb/s over a round trip of 150 ms, and bounds what retries add to a slow link.
const MAX_OUTSTANDING_COUNT: usize = 2_048;

/// Payloads of another feed are fetched this far ahead of the timeline.
const PREFETCH_WINDOW: Duration = millis(300);

#[derive(Default)]
pub struct PayloadFetcher {
    fetched: PacketLog,
    /// The time and the recipient of each outstanding request.
    requests: HashMap<Fingerprint, (Time, Option<usize>)>,
}

pub struct PayloadRequest {
    /// `None` for the sealer.
    pub server_index: Option<usize>,
    pub fingerprints: Vec<Fingerprint>,
}

impl PayloadFetcher {
    /// Returns the payload if the own feed has received it or it has been fetched.
    pub fn find_payload(&self, feeds: &Feeds, fingerprint: Fingerprint) -> Option<Bytes> {
        let own_payload = feeds[&Source::Own].packets().find_payload(fingerprint);
        (own_payload.or_else(|| self.fetched.find_payload(fingerprint))).cloned()
    }

    /// Requests the sealer's held packets that are `missing` here.
    pub fn request_held_payloads(
        &mut self,
        now: Time,
        missing: Vec<Fingerprint>,
    ) -> Option<PayloadRequest> {
        self.create_request(now, None, missing)
    }

    /// Requests the payloads from `feed_index` on in the feed of `server_index`.
    pub fn prefetch_payloads(
        &mut self,
        now: Time,
        feeds: &Feeds,
        server_index: usize,
        feed_index: u64,
    ) -> Option<PayloadRequest> {
        let packets = feeds.get(&Source::Server(server_index))?.packets();
        let first_time = packets.get_packet(feed_index)?.time;
        let missing = (packets.iterate_from(feed_index))
            .take_while(|(_, packet)| packet.time - first_time <= PREFETCH_WINDOW)
            .map(|(_, packet)| packet.summary.fingerprint)
            .filter(|fingerprint| self.find_payload(feeds, *fingerprint).is_none());
        self.create_request(now, Some(server_index), Vec::from_iter(missing))
    }

    /// Lets the payloads that `server_index` has not sent be requested from another process at once.
    pub fn cancel_requests(&mut self, server_index: usize) {
        (self.requests).retain(|_, (_, recipient)| *recipient != Some(server_index));
    }

    pub fn handle_reply(&mut self, now: Time, packets: &Bytes) {
        for packet in split_packets(packets) {
            let summary = PacketSummary::new(packet);
            self.requests.remove(&summary.fingerprint);
            self.fetched.push_packet(LoggedPacket {
                summary,
                time: now,
                payload: Some(packets.slice_ref(packet.as_bytes())),
            });
        }
    }

    /// Requests those of `missing` that are not outstanding. One to the former sealer does not delay
    /// one to a reporter.
    fn create_request(
        &mut self,
        now: Time,
        server_index: Option<usize>,
        missing: impl IntoIterator<Item = Fingerprint>,
    ) -> Option<PayloadRequest> {
        (self.requests).retain(|_, (requested_at, _)| now - *requested_at < RETRY_INTERVAL);
        let mut fingerprints = Vec::new();
        for fingerprint in missing {
            if fingerprints.len() == MAX_REQUEST_LENGTH {
                break;
            }
            let is_due = match self.requests.get(&fingerprint) {
                Some((_, recipient)) => recipient.is_none() && server_index.is_some(),
                None => self.requests.len() < MAX_OUTSTANDING_COUNT,
            };
            if is_due {
                self.requests.insert(fingerprint, (now, server_index));
                fingerprints.push(fingerprint);
            }
        }
        (!fingerprints.is_empty()).then_some(PayloadRequest {
            server_index,
            fingerprints,
        })
    }
}
