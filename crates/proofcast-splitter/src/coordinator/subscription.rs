//! What comes from the sealer, and what it is told of this process.

use std::sync::Arc;
use std::time::Duration;

use proofcast_cluster::{
    BlockMessage, ControlInput, ControlOutput, NodeReport, ProcessState, SealerOutput, StreamEvent,
};
use proofcast_proto::wire::Notice;
use proofcast_proto::{EpochCertificate, PublicKey, RenditionIndex, SealedBlock, Time, millis};

use super::{Coordinator, Timer};
use crate::admission::AdmissionInput;
use crate::event::{Publication, SplitterEvent};
use crate::message::ShardInput;
use crate::served_epoch::ServedEpoch;

/// After the end of its feed, a splitter serves for the play deadline plus this time.
const FEED_END_MARGIN: Duration = millis(500);

impl Coordinator {
    pub fn handle_sealer_output(&mut self, now: Time, output: SealerOutput) {
        self.detect_pause(now);
        match output {
            SealerOutput::Subscription(..) => {}
            SealerOutput::Control(ControlOutput::Status(status)) => self.sealer = Some(status),
            SealerOutput::Control(ControlOutput::Send(..)) => {}
            SealerOutput::Control(ControlOutput::ReserveEpochs { minimum, count }) => self
                .outbox
                .push_event(SplitterEvent::ReserveEpochs { minimum, count }),
            SealerOutput::Control(ControlOutput::FeedEnded) => {
                let delay = self.config.delivery.parameters().play_deadline() + FEED_END_MARGIN;
                self.timers.set_deadline(Timer::Shutdown, now + delay);
            }
        }
    }

    /// Queues an envelope of another part of the process, and charges it to the uplink.
    pub fn send_envelope(&mut self, node_index: usize, envelope: bytes::Bytes) {
        self.outbox.send_envelope(node_index, envelope);
    }

    /// Returns whether `key` is neither revoked nor possibly so.
    pub fn is_key_trusted(&self, key: PublicKey) -> bool {
        let records = self.admission.records();
        !records.trust().revocations().contains_key(key) && !records.may_be_revoked(key)
    }

    /// Returns whether the certifier of an epoch of any rendition is neither revoked nor expired.
    pub fn is_epoch_trusted(&self, certificate: &EpochCertificate) -> bool {
        self.admission.trust().accepts_epoch(certificate)
    }

    pub fn is_key_revoked(&self, key: PublicKey) -> bool {
        self.admission.trust().revocations().contains_key(key)
    }

    /// The caller adds what the block log knows.
    pub fn create_node_report(&self, now: Time) -> NodeReport {
        NodeReport {
            viewer_count: self.shards.status().follower_count as u32,
            is_serving: self.needs_stream(now),
            is_active: self.cluster.role().is_active(),
            later_epoch: self
                .get_later_epoch()
                .map(|epoch| epoch.certificate().clone().into()),
            ..NodeReport::default()
        }
    }

    pub(super) fn send_process_state(&mut self, now: Time) {
        let admission = &self.admission;
        self.outbox
            .control_sealer(ControlInput::Process(ProcessState {
                match_state: admission.match_state(),
                has_records: admission.records().is_loaded(),
                match_times: admission.get_match_times(now),
                unix_ms: admission.records().get_unix_ms(now),

                is_shutting_down: self.cluster.is_shutting_down(),
                is_certificate_expired: (admission.trust().get_certificate_remaining_s())
                    .is_some_and(i64::is_negative),
            }));
    }

    pub fn handle_stream_event(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        event: StreamEvent,
    ) {
        self.detect_pause(now);
        match event {
            StreamEvent::EpochStarted {
                epoch,
                start,
                clock,
            } => {
                let served = ServedEpoch::new(*epoch, *start, clock);
                let start = served.create_start(now);
                self.update_admission(now, AdmissionInput::Catalog(served.catalog().clone()));
                let is_last_rendition = rendition == served.catalog().find_limit(None);
                self.served.insert_epoch(served);
                self.outbox
                    .send_to_shard(ShardInput::BeginEpoch(Box::new(start)));
                if is_last_rendition {
                    self.report_role();
                }
            }
            StreamEvent::Description(description) => {
                let catalog = description.unverified_value().catalog.clone();
                self.update_admission(now, AdmissionInput::Catalog(catalog));
                if let Some(served) = self.served.get_epoch_mut(rendition) {
                    served.set_description(*description);
                    let notice = Notice::EpochStart(Box::new(served.create_start(now)));
                    self.notify_members(rendition, &notice);
                }
            }
            StreamEvent::StartupHeader(header) => {
                if let Some(served) = self.served.get_epoch_mut(rendition) {
                    served.set_header(header);
                }
            }
            StreamEvent::History {
                history,
                needs_announcement,
            } => {
                if let Some(history) = history.as_ref().filter(|_| needs_announcement) {
                    self.notify_members(rendition, &Notice::StreamHistory(history.clone()));
                }
                if let Some(served) = self.served.get_epoch_mut(rendition) {
                    served.set_history(history);
                }
            }
            StreamEvent::Block {
                block,
                message,
                is_own,
            } => self.serve_block(now, rendition, block, *message, is_own),
            StreamEvent::NextEpoch(certificate) => {
                self.notify_members(rendition, &Notice::NextEpoch(certificate.clone()));
                if let Some(served) = self.served.get_epoch_mut(rendition) {
                    served.set_next_epoch(*certificate);
                }
            }
            StreamEvent::MatchEnd(end) => self.update_admission(now, AdmissionInput::MatchEnd(end)),
            StreamEvent::Attestation(request, proof) => {
                let next_blocks = self.served.map_epochs(ServedEpoch::next_block);
                (self.admission).handle_attestation(
                    now,
                    (request, proof),
                    &next_blocks,
                    &mut self.outbox,
                );
            }
        }
    }

    fn serve_block(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        block: Arc<SealedBlock>,
        message: BlockMessage,
        is_own: bool,
    ) {
        let Some(served) = self.served.get_epoch_mut(rendition) else {
            return;
        };
        let certificate = Box::new(served.epoch().certificate().clone());
        served.record_block(&block, message.start_position);
        served.record_seal_time(&message.seal_time);
        if served.update_block_keys(&message.block_keys) {
            self.outbox
                .send_to_shard(ShardInput::BlockKeys(rendition, message.block_keys));
        }
        if rendition == RenditionIndex::LOWEST && self.cluster.set_slow_stream(message.is_slow) {
            (self.outbox).send_to_shard(ShardInput::SlowStream(message.is_slow));
        }
        self.cluster.record_block(now, !block.media.is_empty());
        (self.statistics).record_skip(
            message.dropped_byte_count,
            self.cluster.takeover_count() > 0,
        );
        self.statistics.record_block(now, block.media.len());
        self.count_due_bytes(now, rendition, block.media.len());
        if is_own {
            self.outbox.push_event(SplitterEvent::BlockSealed {
                rendition,
                block: block.header.block,
                manifest: block.manifest.clone(),
            });
        }
        self.served.blocks[rendition].insert_block(block.clone(), block.header.sealed_at);
        if self.has_origin {
            // For one cache's fetch of the block.
            self.outbox.charge_uplink(block.media.len());
        }
        let lineage = certificate.lineage;
        if message.is_published {
            let block = block.clone();
            self.send_publication(Publication::Block { certificate, block });
        }
        if let Some(document) = message.live_document {
            self.send_publication(Publication::LiveDocument {
                rendition,
                lineage,
                next_block: document.next_block,
                // The last document starts no playback, and ends the viewers of a lineage that has died.
                serves_any_lineage: document.next_block.is_none() || document.is_running,
                body: document.body,
            });
        }
        let stream_kbps = message.stream_kbps;
        self.outbox.send_to_shard(ShardInput::DispatchBlock {
            rendition,
            block,
            stream_kbps,
        });
    }

    fn notify_members(&mut self, rendition: RenditionIndex, notice: &Notice) {
        if self.cluster.role().is_active() {
            let records = self.admission.members().list_records();
            for record in records.filter(|record| record.rendition == rendition) {
                self.outbox.send_notice(record.session, notice.clone());
            }
        }
    }

    fn send_publication(&mut self, publication: Publication) {
        if self.has_origin {
            self.outbox.push_event(SplitterEvent::Publish(publication));
        }
    }
}
