//! This process's media: its feed, its timeline, and what new viewers need to know of them.

use bytes::Bytes;
use proofcast_cluster::{FeedStatus, RateMeter};
use proofcast_media::StartupHeader;
use proofcast_proto::wire::StreamHistory;
use proofcast_proto::{PACKET_SIZE, Time};

use crate::active_epoch::ActiveEpoch;
use crate::candidate_table::CandidateTable;
use crate::history_announcer::HistoryAnnouncer;
use crate::ingest::Ingest;
use crate::message::CandidateMessage;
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

    /// Requests the payloads that the timeline lacks.
    pub fn handle_tick(&mut self, now: Time, candidates: &CandidateTable, outbox: &mut Outbox) {
        for request in self.ingest.handle_tick(now) {
            let recipients = match request.server_index.or(candidates.find_leader_index(now)) {
                Some(server_index) => vec![server_index],
                None => Vec::from_iter(candidates.list_heartbeats(now).map(|(index, _)| index)),
            };
            let message = CandidateMessage::PayloadRequest(request.fingerprints);
            outbox.send_to_candidates(recipients, &message);
        }
    }

    pub fn extend_timeline(&mut self, now: Time) {
        self.repaired_byte_count += self.ingest.extend_timeline(now);
    }

    pub fn become_replica(&mut self, is_new_lineage: bool) {
        self.ingest.become_replica(is_new_lineage);
    }

    /// Notes at a takeover which processes are about to report copies of the stream, and that the
    /// predecessor reports no more.
    pub fn expect_feeds(&mut self, now: Time, candidates: &CandidateTable) {
        self.ingest.adopt_held_packets();
        for (server_index, heartbeat) in candidates.list_heartbeats(now) {
            if heartbeat.has_stream_copy {
                self.ingest.expect_feed(now, server_index);
            }
        }
    }
}
