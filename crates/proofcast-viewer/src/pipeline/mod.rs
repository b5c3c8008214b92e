//! The path of a chunk: verifier, block buffer, then relay service and playout.

mod forwarding;
mod receipts;

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;

use proofcast_proto::cache::BlockFetch;
use proofcast_proto::rate_limit::INITIAL_UPLINK_KBPS;
use proofcast_proto::wire::{BlockSignal, DeliveryMode, Message, PlaybackReport, Purpose, Signal};
use proofcast_proto::{
    BlockId, ConnectionId, Content, ContentKind, ContentSet, DatagramOutcome, RelayStatement, Slot,
    StreamId, Time, VerifiedManifest, create_mask, iterate_mask,
};

use self::receipts::{BurstRecorder, create_receipts};
use crate::api::{ViewerConfig, ViewerCounters, ViewerEvent};
use crate::availability::AvailabilityTable;
use crate::block_buffer::{Block, BlockBuffer};
use crate::egress::MediaClass;
use crate::messages::{
    Arrival, Forgery, OutgoingSignal, PathStatus, PingUrgency, Recipient, Sender, StreamUpdate,
};
use crate::playback_meter::{PlaybackMeter, Sources};
use crate::playout::Playout;
use crate::pushes::PushRouter;
use crate::relay::RelayService;
use crate::requests::{OutgoingRequest, RequestScheduler, RequestView, Source};
use crate::stream_view::StreamView;
use crate::verifier::{ContentVerifier, Rejection};

/// Connects the parts that handle media. Call [`Self::poll_event`] after each input.
pub(crate) struct MediaPipeline {
    verifier: ContentVerifier,
    blocks: BlockBuffer,
    availability: AvailabilityTable,
    requests: RequestScheduler,
    pushes: PushRouter,
    /// When content of a stripe last arrived.
    stripe_received_at: Option<Time>,
    has_down_switch: bool,
    /// Pushes would then fill the link with blocks after the switch, while earlier ones are missing.
    is_link_overloaded: bool,
    relay: RelayService,
    link_kbps: u32,
    playout: Playout,
    meter: PlaybackMeter,
    bursts: BurstRecorder,
    counters: ViewerCounters,
    events: VecDeque<PipelineEvent>,
}

/// An output of the pipeline, for the driver or for another part.
pub(crate) enum PipelineEvent {
    Driver(ViewerEvent),
    ManifestVerified(Box<VerifiedManifest>),
    ForgeryDetected(Box<Forgery>),
    PingRequested(PingUrgency),
    FetchRequested(BlockFetch),
    /// The cache has sent well-formed contents of this block that are not genuine.
    FetchRejected(BlockId),
}

impl MediaPipeline {
    /// `stream` is that of one rendition.
    pub fn new(now: Time, config: &ViewerConfig, stream: StreamId) -> Self {
        Self {
            verifier: ContentVerifier::new(),
            blocks: BlockBuffer::new(stream),
            availability: AvailabilityTable::default(),
            requests: RequestScheduler::new(now, config.is_repair_enabled, config.has_cache),
            pushes: PushRouter::new(),
            stripe_received_at: None,
            link_kbps: INITIAL_UPLINK_KBPS,
            has_down_switch: false,
            is_link_overloaded: false,
            relay: RelayService::new(stream, config.identity.clone()),
            playout: Playout::default(),
            meter: PlaybackMeter::new(now),
            bursts: BurstRecorder::new(config.monitor_credential.is_some()),
            counters: ViewerCounters::default(),
            events: VecDeque::new(),
        }
    }

    /// Continues with the rendition `stream`. Only the totals and the last played frame are kept.
    pub fn enter_rendition(&mut self, now: Time, config: &ViewerConfig, stream: StreamId) {
        let previous = std::mem::replace(self, Self::new(now, config, stream));
        self.counters = previous.get_counters();
        self.requests.continue_from(now, previous.requests);
        (self.meter, self.playout) = (previous.meter, previous.playout.into_next_rendition(now));
    }

    /// See [`Playout::set_closing`].
    pub fn set_closing(&mut self, is_closing: bool) {
        self.playout.set_closing(is_closing);
        (self.playout).update_exit_block(self.has_down_switch, &self.blocks);
    }

    /// A link that `is_overloaded` stays so while the switch `is_pending`.
    pub fn set_down_switch(&mut self, is_pending: bool, is_overloaded: bool) {
        self.has_down_switch = is_pending;
        self.is_link_overloaded = is_pending && (is_overloaded || self.is_link_overloaded);
    }

    pub fn blocks(&self) -> &BlockBuffer {
        &self.blocks
    }

    pub fn requests(&self) -> &RequestScheduler {
        &self.requests
    }

    pub fn relay(&self) -> &RelayService {
        &self.relay
    }

    pub fn playout(&self) -> &Playout {
        &self.playout
    }

    pub fn meter(&self) -> &PlaybackMeter {
        &self.meter
    }

    /// Returns the counters of chunks, requests and turns. The others are 0.
    pub fn get_counters(&self) -> ViewerCounters {
        ViewerCounters {
            repair_request_count: self.counters.repair_request_count
                + self.requests.request_count(),
            failed_repair_request_count: self.counters.failed_repair_request_count
                + self.requests.failed_request_count(),
            relay_turn_count: self.counters.relay_turn_count + self.relay.turn_count(),
            ..self.counters.clone()
        }
    }

    /// Returns when the next block is expected, if all earlier ones are played and no chunk is pending.
    pub fn get_idle_deadline(&self) -> Option<Time> {
        let mut unplayed = self.blocks.iterate_from(self.playout.current_block());
        let (_, expected) = unplayed.next()?;
        (unplayed.next().is_none() && !self.verifier.has_pending_chunks())
            .then(|| expected.sealed_at())
    }

    pub fn poll_event(&mut self) -> Option<PipelineEvent> {
        self.events.pop_front()
    }

    pub fn poll_media(&mut self, now: Time, class: MediaClass) -> Option<(Slot, Message)> {
        self.relay.poll_media(now, class)
    }

    /// A report is immutable, so a new one is created only when a ping is due.
    pub fn poll_playback_report(
        &mut self,
        is_ping_due: bool,
        sources: Sources,
    ) -> Option<PlaybackReport> {
        if is_ping_due {
            self.meter.poll_report(sources)
        } else {
            self.meter.pending_report()
        }
    }

    pub fn create_receipts(
        &self,
        view: StreamView,
        mode: Option<DeliveryMode>,
    ) -> Option<OutgoingSignal> {
        // The receipts would blame the relays for the bursts that the viewer has declined, or has not read yet.
        let oldest_sealed_at = view.now - view.delivery.get_receipt_window();
        create_receipts(view, &self.blocks, mode)
            .filter(|_| !self.requests.relies_on_cache(oldest_sealed_at))
            .filter(|_| !self.requests.has_push_lag())
    }

    /// Discards what is known about the previous teammate in `slot`.
    pub fn reset_slot(&mut self, slot: Slot) {
        self.availability.remove_neighbor(slot);
        self.requests.remove_neighbor(slot);
        self.pushes.remove_neighbor(slot);
        self.relay.remove_peer(slot);
        self.bursts.remove_peer(slot);
    }

    /// Records how long a pong waited in the downlink's queue.
    pub fn record_queue_delay(&mut self, now: Time, delay: Duration) {
        self.requests.record_queue_delay(now, delay, &self.blocks);
    }

    pub fn discard_queue_samples(&mut self) {
        self.requests.discard_queue_samples();
    }

    pub fn set_link_rate(&mut self, link_kbps: u32) {
        self.link_kbps = link_kbps;
        self.relay.set_link_rate(link_kbps);
    }

    pub fn queue_bulletin(
        &mut self,
        now: Time,
        bulletin: proofcast_proto::wire::Bulletin,
        recipients: Vec<Slot>,
    ) {
        self.relay
            .queue_signal(now, Signal::Bulletin(bulletin), recipients);
    }

    pub fn take_reply_token(&mut self, now: Time, slot: Slot) -> bool {
        self.relay.take_reply_token(now, slot)
    }

    /// Handles a signal of a neighbor or the splitter, and returns the refusal to answer it with.
    pub fn handle_signal(
        &mut self,
        view: StreamView,
        sender: Source,
        signal: &BlockSignal,
    ) -> Option<Signal> {
        self.requests
            .handle_refusal(view, &self.blocks, sender, signal);
        let Source::Neighbor(slot) = sender else {
            return None;
        };
        let mut served = ContentSet::EMPTY;
        if !signal.requested.is_empty() {
            self.decode_blocks(view);
            served = self.relay.serve_request(
                view,
                &self.blocks,
                slot,
                signal,
                self.requests.is_reliable(sender),
            );
        }
        let held = self.blocks.get_held(signal.block);
        let refusal = signal.create_refusal(held, served);
        if self.blocks.is_in_window(signal.block) {
            self.availability.handle_signal(view.now, slot, signal);
            self.availability.record_announcement(
                signal.block,
                slot,
                if refusal.is_some() { held } else { served },
            );
        }
        refusal
    }

    pub fn handle_update(&mut self, view: StreamView, update: StreamUpdate) {
        let now = view.now;
        match update {
            StreamUpdate::LineageStarted {
                start_block,
                keeps_position,
            } => {
                self.blocks.clear();
                self.meter.set_match_ended(false);
                self.remove_expired_blocks(now);
                self.playout.start_at(now, start_block, keeps_position);
            }
            // The predecessor's blocks may have begun to play since the join was sent.
            StreamUpdate::StartBlockSelected {
                first_block,
                start_block,
                sealed_at,
            } if self.playout.has_position() => {
                let block_count = start_block
                    .sequence()
                    .saturating_sub(first_block.sequence());
                let duration = view.delivery.block_interval() * block_count;
                self.expect_block(view, first_block, sealed_at - duration);
            }
            StreamUpdate::StartBlockSelected { start_block, .. } => {
                self.playout.start_at(now, start_block, false)
            }
            StreamUpdate::StreamHistory { epoch, history } => {
                let file_opened_at =
                    (history.file_opened_at).and_then(|time| view.epochs.convert_time(epoch, time));
                (self.playout).set_history(epoch, history.source, file_opened_at)
            }
            StreamUpdate::BlockKeys(keys) => {
                keys.into_iter().for_each(|key| self.blocks.insert_key(key));
                self.advance_playout(view);
            }
            StreamUpdate::BlockExpected { block, sealed_at } => {
                self.expect_block(view, block, sealed_at)
            }
            StreamUpdate::BlockUnsealed { block, unsealed_at } => {
                for forgery in self.verifier.take_unissued_chunks(now, block, unsealed_at) {
                    self.report_forgery(view, forgery.into());
                }
            }
            StreamUpdate::StreamState { has_started } => {
                self.meter.handle_stream_state(now, has_started)
            }
            StreamUpdate::PlaybackLabel(label) => self.meter.set_label(now, label),
            StreamUpdate::PlaybackReportAcknowledged { sequence } => {
                self.meter.acknowledge_report(sequence)
            }
            StreamUpdate::MatchAwaited => self.meter.discard_seconds(now),
            StreamUpdate::MatchEnd { position } => {
                self.meter.set_match_ended(true);
                if let Some(position) = position {
                    self.playout.set_end_position(position);
                }
            }
        }
    }

    /// Receives a `Direct` or a `Turn` message, and relays a turn if `can_upload` is set.
    pub fn handle_splitter_media(
        &mut self,
        view: StreamView,
        message: Message,
        connection: Option<ConnectionId>,
        can_upload: bool,
    ) -> DatagramOutcome {
        let (content, signature, slice) = match message {
            Message::Turn {
                content,
                signature,
                slice,
            } => (content, signature, slice),
            Message::Direct { content } => {
                let arrival = Arrival::from_splitter(view.now, content);
                return self.handle_content(
                    view,
                    Arrival {
                        connection,
                        ..arrival
                    },
                );
            }
            _ => return DatagramOutcome::Ignored,
        };
        let is_recipient = |slot| !self.pushes.has_declined(slot);
        let is_recipient = can_upload.then_some(&is_recipient as &dyn Fn(Slot) -> bool);
        let outcome =
            (self.relay).handle_turn(view, &self.blocks, &content, signature, slice, is_recipient);
        if outcome != DatagramOutcome::Accepted {
            return outcome;
        }
        let (kind, block) = (content.kind(), content.number().block());
        let outcome = self.handle_content(view, Arrival::from_splitter(view.now, content));
        // The turn shows that its block exists, so a lost manifest is requested sooner. In an epoch
        // that is only announced, that would hide the blocks before it from playout.
        let has_started = view.epochs.get_epoch(block.epoch()).is_some();
        if kind == ContentKind::Chunk && has_started && !self.blocks.is_sealed(block) {
            let sealed_at = view.now + view.delivery.block_interval();
            self.expect_block(view, block.get_next(), sealed_at);
        }
        outcome
    }

    pub fn handle_content(&mut self, view: StreamView, arrival: Arrival) -> DatagramOutcome {
        let result = match arrival.content.kind() {
            ContentKind::Chunk => self.receive_chunk(view, arrival),
            ContentKind::Manifest => self.receive_manifest(view, arrival),
        };
        result.unwrap_or_else(|rejection| {
            let outcome = rejection.get_outcome();
            if let Rejection::Forged(forgery) = rejection {
                self.report_forgery(view, forgery);
            }
            outcome
        })
    }

    /// Verifies the cache's answer to `fetch`: the manifest if it was requested, then the chunks.
    /// `contents` is `None` after a failure.
    pub fn handle_fetched_block(
        &mut self,
        view: StreamView,
        fetch: BlockFetch,
        contents: Option<Vec<Content>>,
        random: &mut StdRng,
    ) {
        let (id, mut new_mask) = (fetch.block, 0);
        let content_count = contents.as_ref().map(Vec::len);
        let is_valid = contents.is_some_and(|contents| {
            self.blocks.is_stale(id)
                || (contents.into_iter())
                    .map(|content| self.insert_fetched_content(view, content))
                    .all(|mask| mask.inspect(|mask| new_mask |= mask).is_some())
        });
        self.counters.fetched_chunk_count += u64::from(u64::count_ones(new_mask));
        // Playout runs only now, because it would skip the rest of an overdue block.
        self.release_chunks(view, id, new_mask);
        self.advance_playout(view);
        self.counters.failed_fetch_count += u64::from(!is_valid);
        if !is_valid && content_count.is_some() {
            self.events.push_back(PipelineEvent::FetchRejected(id));
        }
        self.requests.finish_fetch(
            view,
            &self.blocks,
            &fetch,
            content_count.filter(|_| is_valid),
            random,
        );
    }

    /// Runs after a batch of datagrams, because parity often precedes data of the same batch.
    pub fn decode_blocks(&mut self, view: StreamView) {
        while let Some((block, decoded_mask)) = self.blocks.decode_next_block() {
            self.counters.decoded_chunk_count += u64::from(decoded_mask.count_ones());
            self.release_chunks(view, block, decoded_mask);
        }
    }

    /// The part of a tick that runs with or without a session, before the playback report is sent.
    pub fn begin_tick(&mut self, view: StreamView) {
        self.decode_blocks(view);
        (self.meter).handle_timeout(view.now, view.delivery.play_deadline());
    }

    /// Plays or skips what is due, and returns the announcements and requests to send.
    pub fn finish_tick(
        &mut self,
        view: StreamView,
        path: Option<PathStatus>,
        connections: &[ConnectionId],
        uplink_kbps: u32,
        random: &mut StdRng,
    ) -> Vec<OutgoingSignal> {
        let now = view.now;
        self.relay.set_uplink(uplink_kbps);
        self.blocks
            .set_retention(view.delivery.get_block_retention());

        let overdue = self.verifier.check_overdue_chunks(view, &self.blocks);
        for forgery in overdue.forgeries {
            self.report_forgery(view, forgery.into());
        }
        (self.events).extend(overdue.ping.map(PipelineEvent::PingRequested));
        self.advance_playout(view);
        self.remove_expired_blocks(now);
        let max_count = self.relay.count_affordable_announcements();
        let mut signals =
            self.availability
                .poll_announcements(view, &self.blocks, max_count, random);
        signals.extend(self.poll_routes(view, path, uplink_kbps));
        let standing_request = path.and_then(|path| {
            (self.requests).poll_standing_request(view, path, self.is_link_overloaded)
        });
        signals.extend(standing_request.map(|signal| (Recipient::Splitter, signal)));
        let direct_mode = (self.requests.gets_direct_pushes(now)).then_some(DeliveryMode::Direct);
        let path = path.map(|path| PathStatus {
            mode: direct_mode.or(path.mode),
            ..path
        });
        let request_view = RequestView {
            is_subscribed: self.pushes.is_subscribed(),
            link_kbps: self.link_kbps,
            stream: view,
            path,
            connections,
            blocks: &self.blocks,
            availability: &self.availability,
            playout: &self.playout,
            verifier: &self.verifier,
        };
        for request in self.requests.poll_requests(&request_view, random) {
            match request {
                OutgoingRequest::Signal(recipient, signal) => {
                    signals.push((recipient, Signal::Block(signal)))
                }
                OutgoingRequest::Fetch(fetch) => {
                    self.events.push_back(PipelineEvent::FetchRequested(fetch))
                }
            }
        }
        let failed_slots = self.requests.poll_failed_suppliers(view);
        if !failed_slots.is_empty() {
            signals.push((Recipient::Splitter, Signal::Unreachable(failed_slots)));
        }
        if self.requests.needs_queue_sample(now) {
            self.events
                .push_back(PipelineEvent::PingRequested(PingUrgency::Retry));
        }
        signals
    }

    /// Returns the set of new chunk indices, or `None` if `content` is not genuine.
    fn insert_fetched_content(&mut self, view: StreamView, content: Content) -> Option<u64> {
        let (id, index) = (content.number().block(), content.number().index());
        let known = self.blocks.get_block(id).and_then(Block::manifest);
        if content.kind() == ContentKind::Chunk {
            let chunk = known?.verify_chunk(content).ok()?;
            return Some(u64::from(self.blocks.insert_chunk(chunk)) << index);
        }
        if known.is_none() {
            let epoch = (view.epochs.get_epoch(id.epoch()))
                .filter(|epoch| !view.epochs.is_revoked(epoch))?;
            let manifest = VerifiedManifest::verify(epoch, id, content.payload().clone())?;
            self.store_manifest(view, manifest);
        }
        Some(0)
    }

    fn receive_chunk(
        &mut self,
        view: StreamView,
        arrival: Arrival,
    ) -> Result<DatagramOutcome, Rejection> {
        let (sender, connection, received_at) =
            (arrival.sender, arrival.connection, arrival.received_at);
        let statement = RelayStatement::new(&arrival.content);
        let (id, index) = (statement.number.block(), statement.number.index());
        let block = self.blocks.get_block(id);
        let Some((block, manifest)) = block.zip(block.and_then(Block::manifest)) else {
            return self.hold_chunk(view, arrival);
        };
        let (is_held, data_mask) = (
            block.get_chunk(index).is_some(),
            create_mask(manifest.data_count()),
        );
        let chunk = (self.verifier).verify_chunk(view.now, manifest, arrival, is_held)?;
        // The slot of a sender that left while its chunk was pending may belong to another member.
        if sender.is_some_and(|sender| view.peers.get_peer_id(sender.slot) != Some(sender.peer_id))
        {
            return Err(Rejection::Ignored);
        }
        let is_overdue =
            view.now >= (self.playout).get_deadline(block, view.delivery.play_deadline());
        let completes_block = block.get_deficit() <= Some(1);
        let is_new = self.blocks.insert_chunk(chunk);
        // Playout would skip the missing chunks of an overdue block before the batch is decoded.
        if is_new && completes_block && is_overdue {
            self.decode_blocks(view);
        }
        self.record_delivery(view, statement, sender, connection, received_at, is_new);
        if !is_new {
            return Ok(DatagramOutcome::Duplicate);
        }
        self.release_chunks(view, id, 1 << index & data_mask);
        Ok(DatagramOutcome::Accepted)
    }

    fn hold_chunk(
        &mut self,
        view: StreamView,
        arrival: Arrival,
    ) -> Result<DatagramOutcome, Rejection> {
        if self.blocks.is_stale(arrival.content.number().block()) {
            return Err(Rejection::Ignored);
        }

        self.verifier.hold_chunk(view, arrival)?;
        Ok(DatagramOutcome::Accepted)
    }

    fn receive_manifest(
        &mut self,
        view: StreamView,
        arrival: Arrival,
    ) -> Result<DatagramOutcome, Rejection> {
        let (now, statement) = (view.now, RelayStatement::new(&arrival.content));
        let id = statement.number.block();
        let known = self.blocks.get_block(id).and_then(Block::manifest);
        if known.is_some_and(|manifest| manifest.as_bytes() == arrival.content.payload()) {
            self.record_delivery(
                view,
                statement,
                arrival.sender,
                arrival.connection,
                now,
                false,
            );
            return Ok(DatagramOutcome::Duplicate);
        }
        if self.blocks.is_stale(id) {
            return Err(Rejection::Ignored);
        }
        let manifest = (self.verifier).verify_manifest(view, &arrival, known.is_some())?;
        self.store_manifest(view, manifest);
        self.advance_playout(view);
        self.record_delivery(
            view,
            statement,
            arrival.sender,
            arrival.connection,
            now,
            true,
        );
        Ok(DatagramOutcome::Accepted)
    }

    fn store_manifest(&mut self, view: StreamView, manifest: VerifiedManifest) {
        let (now, id) = (view.now, manifest.header().block);
        let local_time = (view.epochs).convert_time(id.epoch(), manifest.header().sealed_at);
        let sealed_at = local_time.map_or(now, |sealed_at| sealed_at.min(now));
        (self.events).push_back(PipelineEvent::ManifestVerified(manifest.clone().into()));
        let next_sealed_at = sealed_at + view.delivery.block_interval();
        self.expect_block(view, id.get_next(), next_sealed_at);
        self.blocks.set_manifest(manifest, sealed_at);

        for arrival in self.verifier.take_pending_chunks(id) {
            self.handle_content(view, arrival);
        }
    }

    /// Credits genuine content to the block's receipt, its request and its sender.
    fn record_delivery(
        &mut self,
        view: StreamView,
        statement: RelayStatement,
        sender: Option<Sender>,
        connection: Option<ConnectionId>,
        received_at: Time,
        is_new: bool,
    ) {
        let id = statement.number.block();
        let source = match sender {
            None => Some(connection.map_or(Source::Splitter, Source::Connection)),
            Some(Sender {
                purpose: Purpose::Reply,
                slot,
                ..
            }) => Some(Source::Neighbor(slot)),
            Some(_) => None,
        };
        let content = ContentSet::from_content(statement.kind, statement.number);
        let was_requested = self
            .requests
            .record_content(received_at, source, id, content);
        let is_first_burst = match sender {
            None => is_new && !was_requested,
            Some(sender) => match sender.purpose {
                Purpose::Reply => false,
                Purpose::Burst => {
                    (self.bursts).record_burst(view, &mut self.blocks, statement, sender)
                }
                Purpose::Stripe(stripe) => {
                    self.handle_push(view, statement, sender, stripe, received_at)
                }
            },
        };
        if was_requested && is_new && statement.kind == ContentKind::Chunk && self.has_stripes(view)
        {
            self.pushes.record_chunk(view.now, None);
        }
        if let Some(block) = self.blocks.get_block(id).filter(|_| is_first_burst) {
            self.requests
                .record_burst_delay(view.now, received_at - block.sealed_at());
        }
        self.counters.repaired_chunk_count +=
            u64::from(was_requested && is_new && statement.kind == ContentKind::Chunk);
    }

    /// Passes the newly verified data chunks in `chunk_mask` to playout.
    fn release_chunks(&mut self, view: StreamView, block: BlockId, chunk_mask: u64) {
        for index in iterate_mask(chunk_mask) {
            let number = block.get_chunk_number(index);
            self.counters.verified_chunk_count += 1;
            self.notify_driver(ViewerEvent::ChunkVerified { number });
        }
        if self.playout.is_waiting_for(block, chunk_mask) {
            self.advance_playout(view);
        }
    }

    fn advance_playout(&mut self, view: StreamView) {
        let (now, play_deadline) = (view.now, view.delivery.play_deadline());
        self.meter.handle_timeout(now, play_deadline);
        let output = (self.playout).advance_cursor(now, play_deadline, &self.blocks, view.epochs);
        self.counters.skipped_chunk_count += output.skipped_chunk_count;
        self.counters.discontinuity_count += output.discontinuity_count;
        (self.meter).record_gaps(output.skipped_chunk_count + output.discontinuity_count);
        for chunk in output.chunks {
            self.meter.record_media(now, chunk.media_times);
            self.notify_driver(ViewerEvent::Play {
                number: chunk.number,
                bytes: chunk.bytes,
                follows_gap: chunk.follows_gap,
            });
        }
    }

    fn report_forgery(&mut self, view: StreamView, forgery: Box<Forgery>) {
        let (Sender { slot, peer_id, .. }, number) = (forgery.sender, forgery.statement.number);
        if view.peers.get_peer_id(slot) == Some(peer_id) {
            self.bursts.mute_peer(view.now, slot);
            self.requests.record_forgery(slot, number.block());
        }
        self.counters.forged_chunk_count += 1;
        self.notify_driver(ViewerEvent::ForgeryRejected { peer_id, number });
        (self.events).push_back(PipelineEvent::ForgeryDetected(forgery));
    }

    fn expect_block(&mut self, view: StreamView, block: BlockId, sealed_at: Time) {
        let block_interval = view.delivery.block_interval();
        self.blocks.expect_block(block, sealed_at, block_interval);
    }

    fn remove_expired_blocks(&mut self, now: Time) {
        (self.blocks).remove_expired(now, self.playout.current_block());
        self.requests.retain_blocks(&self.blocks);
        self.availability.retain_blocks(&self.blocks);
        self.relay.retain_blocks(&self.blocks);
    }

    fn notify_driver(&mut self, event: ViewerEvent) {
        self.events.push_back(PipelineEvent::Driver(event));
    }
}

#[cfg(test)]
mod tests;
