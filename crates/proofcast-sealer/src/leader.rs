//! One rendition at the candidate that seals: what it signs under its epoch, and sends with each block.

use proofcast_cluster::{
    BlockMessage, LiveDocumentMessage, MAX_START_POINT_AGE, ProcessState, SealerMessage,
};
use proofcast_proto::cache::LiveDocument;
use proofcast_proto::wire::encode_message;
use proofcast_proto::{BlockId, Catalog, SealedBlock, Time};

use crate::active_epoch::ActiveEpoch;
use crate::epoch_statements::EpochStatements;
use crate::ingest::{PacketNotes, convert_to_index};
use crate::media_source::MediaSource;
use crate::outbox::Outbox;
use crate::publisher::Publication;

pub struct Leader {
    epoch: ActiveEpoch,
    statements: EpochStatements,
    /// The block with the latest start point, and its seal time.
    start_block: Option<(BlockId, Time)>,
    /// It precedes the next block. Only the blocks order the descriptions that a node gets from two upstream
    /// nodes, so of two between the same blocks, the older could arrive last and stay in force.
    changed_catalog: Option<Catalog>,
}

/// A block that has been sealed, and not yet sent.
pub struct NewBlock {
    block: SealedBlock,
    dropped_byte_count: u64,
}

impl Leader {
    /// Announces `epoch` to the subscribers.
    pub fn start(
        epoch: ActiveEpoch,
        catalog: Catalog,
        source: &MediaSource,
        outbox: &mut Outbox,
    ) -> Self {
        let leader = Self {
            statements: EpochStatements::start(
                &epoch,
                catalog,
                source.create_startup_header(),
                outbox,
            ),
            epoch,
            start_block: None,
            changed_catalog: None,
        };
        leader.send_history(source, false, outbox);
        leader
    }

    pub fn epoch(&self) -> &ActiveEpoch {
        &self.epoch
    }

    pub fn set_catalog(&mut self, catalog: Catalog) {
        self.changed_catalog = Some(catalog);
    }

    pub fn update_header(&mut self, source: &MediaSource, outbox: &mut Outbox) {
        (self.statements).update_header(&self.epoch, source.create_startup_header(), outbox);
    }

    pub fn sign_match_ends(&mut self, now: Time, process: &ProcessState, outbox: &mut Outbox) {
        let last_ended_match = process.match_state.get_last_ended_match();
        while let Some(end) = (self.statements).poll_match_end(now, &self.epoch, last_ended_match) {
            outbox.send_to_subscribers(SealerMessage::MatchEnd(Box::new(end)));
        }
    }

    /// Seals the next block if one is due.
    pub fn poll_block(&mut self, now: Time, source: &mut MediaSource) -> Option<NewBlock> {
        self.get_seal_time(source).filter(|due_at| now >= *due_at)?;
        source.extend_timeline(now);
        // The timeline may have stopped at a loss, before the end of a full block.
        self.get_seal_time(source).filter(|due_at| now >= *due_at)?;
        let (block, dropped_byte_count) = self.epoch.seal_block(now, source.ingest().timeline());
        Some(NewBlock {
            block,
            dropped_byte_count,
        })
    }

    pub fn get_seal_time(&self, source: &MediaSource) -> Option<Time> {
        self.epoch.get_seal_time(source.ingest().estimate_end())
    }

    pub fn send_block(
        &mut self,
        new: NewBlock,
        publication: Option<Publication>,
        source: &mut MediaSource,
        process: &ProcessState,
        outbox: &mut Outbox,
    ) {
        let (block, now) = (new.block.header.block, new.block.header.sealed_at);
        if let Some(catalog) = self.changed_catalog.take() {
            let description = self.epoch.sign_description(catalog);
            outbox.send_to_subscribers(SealerMessage::Description(Box::new(description)));
        }
        let needs_announcement = source.poll_history_announcement(&self.epoch);
        self.send_history(source, needs_announcement, outbox);
        let start_position = source.ingest().get_start_position();
        self.start_block = match start_position {
            Some(position) if position < new.block.header.position => self.start_block,
            Some(position) if position < self.epoch.next_position() => Some((block, now)),
            _ => None,
        };
        let indices = convert_to_index(new.block.header.position)
            ..convert_to_index(self.epoch.next_position());
        let mut notes = PacketNotes::new(now, source.ingest().timeline().packets(), indices);
        notes.is_repairing = source.ingest().is_repairing();
        outbox.send_to_subscribers(SealerMessage::Block(Box::new(BlockMessage {
            data: new.block.into(),
            seal_time: self.statements.sign_seal_time(
                &self.epoch,
                block,
                process.unix_ms.unwrap_or(0) / 1_000,
            ),
            block_keys: self.epoch.list_block_keys(),
            stream_kbps: source.ingest().timeline().rate_kbps(),
            packet_notes: encode_message(&notes),
            start_position,
            dropped_byte_count: new.dropped_byte_count,
            is_slow: source.ingest().timeline().as_stream().is_slow(now),
            is_published: publication.is_some_and(|publication| publication.has_media),
            live_document: publication
                .map(|publication| self.sign_live_document(now, publication, source, process)),
        })));
    }

    fn send_history(&self, source: &MediaSource, needs_announcement: bool, outbox: &mut Outbox) {
        let history = Some(source.create_history()).filter(|history| !history.source.is_empty());
        let (stream, key) = (self.epoch.epoch().stream(), self.epoch.key());
        outbox.send_to_subscribers(SealerMessage::History {
            history: history.map(|history| history.sign(stream, key)),
            needs_announcement,
        });
    }

    fn sign_live_document(
        &self,
        now: Time,
        publication: Publication,
        source: &MediaSource,
        process: &ProcessState,
    ) -> LiveDocumentMessage {
        let active = &self.epoch;
        let (start_block, start_block_sealed_at) = (self.start_block)
            .filter(|(_, sealed_at)| now - *sealed_at <= MAX_START_POINT_AGE)
            .unwrap_or((active.next_block(), now));
        let document = LiveDocument {
            certificate: active.epoch().certificate().clone(),
            match_number: publication.match_number,
            issued_at_unix_s: process.unix_ms.unwrap_or(0) / 1_000,
            issued_at: now,
            delivery: active.parameters(),
            first_block: active.first_block(),
            first_position: active.first_position(),
            start_block,
            start_block_sealed_at,
            startup_header: source.create_startup_header(),
            history: source.create_history(),
            next_block: active.next_block(),
            end_position: publication.is_last.then(|| active.next_position()),

            match_times: process.match_times,
        };
        LiveDocumentMessage {
            body: document.sign(active.epoch().stream(), active.key()),
            next_block: (!publication.is_last).then_some(document.next_block),
            is_running: publication.is_running,
        }
    }
}
