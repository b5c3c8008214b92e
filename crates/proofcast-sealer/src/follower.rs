//! One rendition at a candidate that does not seal: it builds the timeline from the block log, compares
//! that with its own feed, and reports the feed if the sealer asks for it.

use std::time::Duration;

use proofcast_cluster::{BLOCK_TIMEOUT, FEED_TIMEOUT};
use proofcast_proto::wire::decode_message;
use proofcast_proto::{SealedBlock, SourceHistory, Time, millis};

use crate::ingest::{FeedReport, Ingest, PacketNotes};
use crate::stream_lag::StreamLag;

/// Exceeds the time until the sealer stops asking for a first report that is on its way.
const REPORT_RESTART_INTERVAL: Duration = millis(600);

/// The sealer's history only extends the own into the past, so most of them need no verification.
const HISTORY_INTERVAL: Duration = millis(1_000);

pub struct Follower {
    /// When the newest block arrived.
    block_at: Option<Time>,
    /// The end of that block.
    next_position: u64,
    /// The end of the expired packets that the timeline has gained since.
    bridged_position: u64,
    /// The sealer's history, which ends in the next block.
    pending_history: Option<SourceHistory>,
    history_at: Time,
    /// The sealer that asks for reports, and the first packet of the own feed that it has not been sent.
    reporting: Option<(usize, Option<u64>)>,
    first_report_sent_at: Time,
    /// When a sealer last asked for reports.
    heard_at: Time,
    lag: StreamLag,
}

impl Follower {
    pub fn new(now: Time, next_position: u64) -> Self {
        Self {
            block_at: None,
            next_position,
            bridged_position: 0,
            pending_history: None,
            history_at: Time::MIN,
            reporting: None,
            first_report_sent_at: now,
            heard_at: now,
            lag: StreamLag::default(),
        }
    }

    pub fn next_position(&self) -> u64 {
        self.next_position
    }

    pub fn bridged_position(&self) -> u64 {
        self.bridged_position
    }

    /// The new sealer gets its own time to hear this candidate, and to catch up.
    pub fn handle_epoch(&mut self, now: Time) {
        (self.heard_at, self.history_at, self.lag) = (now, Time::MIN, StreamLag::default());
    }

    pub fn needs_history(&self, now: Time) -> bool {
        now - self.history_at >= HISTORY_INTERVAL
    }

    pub fn handle_history(&mut self, now: Time, history: SourceHistory) {
        (self.pending_history, self.history_at) = (Some(history), now);
    }

    /// The header of `block` has the seal time on the local clock.
    pub fn handle_block(
        &mut self,
        now: Time,
        block: &SealedBlock,
        packet_notes: &[u8],
        ingest: &mut Ingest,
    ) {
        let (header, sealed_at) = (block.header, block.header.sealed_at);
        (self.block_at, self.bridged_position) = (Some(now), 0);
        self.next_position = header.position + block.media.len() as u64;
        let notes: PacketNotes = decode_message(packet_notes).unwrap_or_default();
        ingest.handle_block(header.position, &block.media, sealed_at, &notes);
        if let Some(history) = self.pending_history.take() {
            ingest.handle_timeline_history(history);
        }
        self.lag
            .measure_lag(now, sealed_at, notes.is_repairing, ingest);
    }

    /// Keeps the timeline's positions while no block arrives, since another node may still get them.
    pub fn bridge_silence(&mut self, now: Time, ingest: &mut Ingest) {
        if self.block_at <= Some(now - BLOCK_TIMEOUT)
            && let Some(position) = ingest.append_expired_packets(now)
        {
            self.bridged_position = position;
        }
    }

    /// Returns when the newest block arrived.
    pub fn get_block_time(&self) -> Option<Time> {
        self.block_at
    }

    pub fn is_feed_ahead(&self) -> bool {
        self.lag.is_feed_ahead()
    }

    /// See [`StreamLag::is_stream_behind`]. Without blocks nothing is known of the stream.
    pub fn is_stream_behind(&self, now: Time, ingest: &Ingest) -> bool {
        self.get_block_time() > Some(now - BLOCK_TIMEOUT)
            && (self.lag).is_stream_behind(now, ingest, self.heard_at + FEED_TIMEOUT)
    }

    pub fn restart_reports(&mut self, now: Time) {
        if now - self.first_report_sent_at >= REPORT_RESTART_INTERVAL {
            self.reporting = None;
        }
    }

    /// Returns the next report of the own feed for the sealer at `sealer_index`.
    pub fn create_feed_report(
        &mut self,
        now: Time,
        sealer_index: usize,
        ingest: &Ingest,
    ) -> FeedReport {
        self.heard_at = now;
        self.reporting.take_if(|(index, _)| *index != sealer_index);
        let (_, cursor) = self.reporting.get_or_insert_with(|| {
            self.first_report_sent_at = now;
            (sealer_index, None)
        });
        ingest.create_feed_report(now, cursor)
    }
}
