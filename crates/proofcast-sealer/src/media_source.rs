//! This process's media: its feed, its timeline, and what new viewers need to know of them.

use bytes::Bytes;
use proofcast_cluster::{FeedStatus, RateMeter};
use proofcast_media::StartupHeader;
use proofcast_proto::wire::StreamHistory;
use proofcast_proto::{PACKET_SIZE, Time};

use crate::active_epoch::ActiveEpoch;
use crate::history_announcer::HistoryAnnouncer;
use crate::ingest::Ingest;
use crate::message::RenditionMessage;
use crate::outbox::Outbox;

#[derive(Default)]
pub struct MediaSource {
    ingest: Ingest,
    history: HistoryAnnouncer,
    own_header: StartupHeader,
    /// From the other processes, which may have seen what an encoder sends only once.
    shared_header: StartupHeader,
    feed_meter: RateMeter,
    ingested_byte_count: u64,
    repaired_byte_count: u64,
}

impl MediaSource {
    pub fn ingest(&self) -> &Ingest {
        &self.ingest
    }

    pub fn ingest_mut(&mut self) -> &mut Ingest {
        &mut self.ingest
    }

    /// Bytes that the own feed lost and another process supplied.
    pub fn repaired_byte_count(&self) -> u64 {
        self.repaired_byte_count
    }

    pub fn get_feed_status(&self, now: Time) -> FeedStatus {
        FeedStatus {
            rate_kbps: self.feed_meter.get_rate_kbps(now),
            byte_count: self.ingested_byte_count,
            ..self.ingest.get_feed_status(now)
        }
    }

    /// Returns the own feed's tables and parameter sets, completed by the other processes'.
    pub fn create_startup_header(&self) -> StartupHeader {
        let mut header = self.shared_header.clone();
        header.merge(&self.own_header);
        header
    }

    pub fn create_history(&self) -> StreamHistory {
        self.history.create_history(&self.ingest)
    }

    /// Returns whether every member must be sent the history before the next block.
    pub fn poll_history_announcement(&mut self, active: &ActiveEpoch) -> bool {
        (self.history).poll_announcement(&self.ingest, active.epoch().number(), active.started_at())
    }

    pub fn handle_file_opened(&mut self, now: Time) {
        self.history.record_file_opened(now);
    }

    pub fn handle_media(&mut self, now: Time, packets: &Bytes, is_start_point: bool) {
        assert!(
            packets.len().is_multiple_of(PACKET_SIZE),
            "packets must be whole MPEG-TS packets"
        );
        self.ingested_byte_count += packets.len() as u64;
        self.feed_meter.record_bytes(now, packets.len());
        self.ingest.handle_media(now, packets, is_start_point);
    }

    pub fn merge_own_header(&mut self, header: &StartupHeader) {
        self.own_header.merge(header);
    }

    pub fn merge_shared_header(&mut self, header: &StartupHeader) {
        self.shared_header.merge(header);
    }

    /// Requests the payloads that only other candidates have.
    pub fn handle_tick(&mut self, now: Time, sealer_index: Option<usize>, outbox: &mut Outbox) {
        for request in self.ingest.handle_tick(now) {
            let recipients = Vec::from_iter(request.server_index.or(sealer_index));
            outbox.send_to_candidates(
                recipients,
                RenditionMessage::PayloadRequest(request.fingerprints),
            );
        }
    }

    pub fn extend_timeline(&mut self, now: Time) {
        self.repaired_byte_count += self.ingest.extend_timeline(now);
    }
}
