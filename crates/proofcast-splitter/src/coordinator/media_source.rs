//! This process's media: its timeline, and the exchange of feeds with the group's other processes.

use proofcast_media::StartupHeader;
use proofcast_proto::wire::{SignedStreamHistory, StreamHistory};
use proofcast_proto::{BlockId, SealedBlock, StreamId, Time};

use crate::cluster::{ActiveEpoch, ServerTable, Standby};
use crate::outbox::Outbox;
use crate::server_message::{MediaMessage, ServerMessage};
use proofcast_cluster::RateMeter;
use proofcast_sealer::history_recorder::HistoryRecorder;
use proofcast_sealer::ingest::{Ingest, PacketBatch};

pub struct MediaSource {
    ingest: Ingest,
    history: HistoryRecorder,
    own_header: StartupHeader,
    /// From the other processes, which may have seen what an encoder sends only once.
    shared_header: StartupHeader,
    feed_meter: RateMeter,
    ingested_byte_count: u64,
    repaired_byte_count: u64,
    /// The result of [`Self::sign_history`], which stays valid until this block is sealed.
    cached_history: Option<(BlockId, Option<SignedStreamHistory>)>,
}

impl MediaSource {
    pub fn new() -> Self {
        Self {
            ingest: Ingest::new(),
            history: HistoryRecorder::default(),
            own_header: StartupHeader::default(),
            shared_header: StartupHeader::default(),
            feed_meter: RateMeter::default(),
            ingested_byte_count: 0,
            repaired_byte_count: 0,
            cached_history: None,
        }
    }

    pub fn ingest(&self) -> &Ingest {
        &self.ingest
    }

    pub fn feed_meter(&self) -> &RateMeter {
        &self.feed_meter
    }

    pub fn ingested_byte_count(&self) -> u64 {
        self.ingested_byte_count
    }

    /// Bytes that the own feed lost and another process supplied.
    pub fn repaired_byte_count(&self) -> u64 {
        self.repaired_byte_count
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

    /// Returns the history if every member must be sent it before the next block.
    pub fn poll_history(&mut self, active: &ActiveEpoch) -> Option<SignedStreamHistory> {
        self.history.record_timeline(&self.ingest);
        (self.history)
            .poll_announcement(active.epoch().number(), active.started_at())
            .then(|| self.sign_history(active))?
    }

    /// Returns the timeline's history for a new viewer, unless it is empty.
    pub fn sign_history(&mut self, active: &ActiveEpoch) -> Option<SignedStreamHistory> {
        (self.cached_history).take_if(|(block, _)| *block != active.next_block());
        let (_, history) = self.cached_history.get_or_insert_with(|| {
            let history = self.history.create_history(&self.ingest);
            let signed = (!history.source.is_empty())
                .then(|| history.sign(active.epoch().stream(), active.key()));
            (active.next_block(), signed)
        });
        history.clone()
    }

    pub fn handle_file_opened(&mut self, now: Time) {
        self.history.record_file_opened(now);
    }

    pub fn handle_media(&mut self, now: Time, packets: &bytes::Bytes, is_start_point: bool) {
        self.ingested_byte_count += packets.len() as u64;
        self.feed_meter.record_bytes(now, packets.len());
        self.history.record_own_packets(packets);
        self.ingest.handle_media(now, packets, is_start_point);
    }

    pub fn handle_startup_header(&mut self, header: &StartupHeader) {
        self.own_header.merge(header);
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        server_index: usize,
        message: MediaMessage,
        outbox: &mut Outbox,
    ) {
        match message {
            MediaMessage::FeedReport(report) => {
                self.ingest.handle_feed_report(now, server_index, report)
            }
            MediaMessage::HeldFeedReport(report) => self.ingest.handle_held_report(now, report),
            MediaMessage::StartupHeader(header) => self.shared_header.merge(&header),
            MediaMessage::PayloadRequest(fingerprints) => {
                let reply =
                    MediaMessage::PayloadReply(self.ingest.handle_payload_request(&fingerprints));
                outbox.send_to_servers([server_index], &ServerMessage::Media(reply));
            }
            MediaMessage::PayloadReply(packets) => self.ingest.handle_payload_reply(now, &packets),
        }
    }

    /// Replicates the leader's timeline, which ends with `batch` if `is_last` is set.
    pub fn handle_timeline_batch(&mut self, batch: PacketBatch, is_last: bool, standby: &Standby) {
        self.ingest
            .handle_timeline_batch(batch, is_last, |time| standby.progress().convert_time(time));
    }

    pub fn handle_server_stopped(&mut self, server_index: usize) {
        self.ingest.remove_feed(server_index);
    }

    /// Requests the payloads that the timeline lacks.
    pub fn handle_tick(&mut self, now: Time, servers: &ServerTable, outbox: &mut Outbox) {
        for request in self.ingest.handle_tick(now) {
            let recipients = match request.server_index.or(servers.find_active_index(now)) {
                Some(server_index) => vec![server_index],
                None => Vec::from_iter(servers.list_heartbeats(now).map(|(index, _)| index)),
            };
            let message = MediaMessage::PayloadRequest(request.fingerprints);
            outbox.send_to_servers(recipients, &ServerMessage::Media(message));
        }
        self.history.record_timeline(&self.ingest);
    }

    /// Reports the packets that the active splitter holds back to its standbys.
    pub fn send_held_report(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(report) = self.ingest.poll_held_report(now) {
            outbox.send_to_group(&ServerMessage::Media(MediaMessage::HeldFeedReport(report)));
        }
    }

    pub fn restart_held_reports(&mut self) {
        self.ingest.restart_held_reports();
    }

    pub fn extend_timeline(&mut self, now: Time) {
        self.repaired_byte_count += self.ingest.extend_timeline(now);
    }

    pub fn become_replica(&mut self, is_new_lineage: bool) {
        self.ingest.become_replica(is_new_lineage);
        if is_new_lineage {
            self.history.restart_history(0);
        }
    }

    /// Notes at a takeover which processes are about to report copies of the stream, and that the
    /// predecessor reports no more.
    pub fn expect_feeds(&mut self, now: Time, servers: &ServerTable) {
        self.ingest.adopt_held_packets();
        for (server_index, heartbeat) in servers.list_heartbeats(now) {
            if heartbeat.candidacy.has_stream_copy {
                self.ingest.expect_feed(now, server_index);
            }
        }
    }

    /// Notes how far a leader that has stopped its heartbeats may have sealed.
    pub fn record_leader_failure(&mut self, now: Time, standby: &Standby) {
        if let Some((index, time)) = standby.estimate_sealed_end(now) {
            self.ingest.record_sealed_end(index, time);
        }
    }

    /// Adds the leader's blocks to the timeline, and returns those sealed after `since` with their seal times.
    pub fn adopt_blocks(
        &mut self,
        stream: StreamId,
        standby: &Standby,
        since: Time,
    ) -> Vec<(SealedBlock, Time)> {
        self.ingest
            .adopt_blocks(stream, standby.progress().list_blocks());
        (standby
            .progress()
            .list_blocks()
            .filter(|known| known.sealed_at > since))
        .filter_map(|known| {
            Some((
                known.rebuild_block(stream, self.ingest.timeline())?,
                known.sealed_at,
            ))
        })
        .collect()
    }
}
