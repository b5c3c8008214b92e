//! Decides which epoch the viewer follows, from welcomes, epoch starts and live documents.

use std::time::Duration;

use proofcast_media::StartupHeader;
use proofcast_proto::cache::VerifiedLiveDocument;
use proofcast_proto::wire::{EpochStart, RenditionStart, Signal, SignedStreamHistory, Welcome};
use proofcast_proto::{
    BlockId, Catalog, DeliveryParameters, Epoch, EpochCertificate, MatchNumber, PublicKey,
    RenditionIndex, Revocation, StreamId, Time, VerifiedEpoch, millis,
};

use super::events::SessionEvent;
use super::paths::PongResult;
use crate::api::{ViewerConfig, ViewerEvent};
use crate::epoch_table::{EpochBoundary, EpochTable, VerifiedStart};
use crate::messages::StreamUpdate;

/// A current live document is at most this old at a welcome: the poll interval, and its time in a cache.
const MAX_DOCUMENT_AGE: Duration = millis(3_500);

pub(super) struct EpochFollower {
    epochs: EpochTable,
    delivery: DeliveryParameters,
    /// That of the current rendition. It is the link's until a splitter selects another.
    stream: StreamId,
    /// `None` before the first welcome.
    catalog: Option<Catalog>,
    /// Set from the first live document until the first welcome.
    cached: Option<CachedState>,
    /// As a splitter has reported it. A live document of this or an earlier match is a replay.
    last_ended_match: Option<MatchNumber>,
    /// When the splitter issued the last live document, if that seemed late.
    late_document_time: Option<Time>,
}

/// What a cache has made the viewer follow. It may be outdated, or signed by a revoked key.
#[derive(Clone, Copy)]
struct CachedState {
    /// `None` if the documents had different keys.
    splitter_key: Option<PublicKey>,
    match_number: MatchNumber,
    has_match_ended: bool,
    issued_at: Time,
}

/// The epoch of a welcome that may be followed.
pub(super) struct AcceptedEpoch {
    start: VerifiedStart,
    /// The current epoch, if the welcome continues its lineage and its rendition.
    predecessor: Option<Epoch>,
}

impl EpochFollower {
    pub fn new(config: &ViewerConfig) -> Self {
        Self {
            cached: None,
            stream: config.stream,
            catalog: None,
            last_ended_match: None,
            late_document_time: None,
            epochs: EpochTable::new(config.stream),
            delivery: DeliveryParameters::default(),
        }
    }

    pub fn epochs(&self) -> &EpochTable {
        &self.epochs
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    pub fn get_rendition(&self) -> RenditionIndex {
        self.stream.name().get_rendition()
    }

    pub fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    pub fn delivery(&self) -> DeliveryParameters {
        self.delivery
    }

    /// Returns `None` unless the current epoch is later than `epoch`.
    pub fn create_superseded_notice(&self, epoch: Epoch) -> Option<Signal> {
        let current = self.epochs.current()?.certificate();
        (current.epoch > epoch).then(|| Signal::Superseded(Box::new(current.clone())))
    }

    /// Returns `None` unless `welcome` is of an earlier epoch of the current lineage, under a valid key.
    pub fn create_notice_for_welcome(&self, welcome: &Welcome) -> Option<Signal> {
        let offered = &welcome.epoch.certificate;
        self.get_epoch_of_lineage(offered)?;
        self.create_superseded_notice(self.epochs.verify_certificate(offered)?.number())
    }

    /// Returns `None` for an invalid welcome, or one of a splitter that does not know yet that it was superseded.
    pub fn check_welcome(&self, welcome: &Welcome) -> Option<AcceptedEpoch> {
        let offered = &welcome.epoch.certificate;
        // The holder of a revoked key may have chosen an epoch that no successor can exceed.
        let predecessor = (self.get_epoch_of_lineage(offered))
            .filter(|current| current.number() < offered.epoch || !self.epochs.is_revoked(current))
            .filter(|current| {
                self.cached.is_none_or(|cached| {
                    current.certificate() == offered && cached.is_confirmed_by(welcome)
                })
            })
            .map(VerifiedEpoch::number);
        let start = self.epochs.verify_start(&welcome.epoch)?;
        welcome.startup_header.verify(&start.epoch)?;
        (predecessor <= Some(offered.epoch) && welcome.delivery.validate().is_ok()).then_some(
            AcceptedEpoch {
                start,
                predecessor: predecessor.filter(|_| offered.rendition() == self.get_rendition()),
            },
        )
    }

    pub fn follow_welcome(
        &mut self,
        now: Time,
        welcome: &Welcome,
        accepted: AcceptedEpoch,
    ) -> Vec<SessionEvent> {
        let AcceptedEpoch {
            start:
                VerifiedStart {
                    epoch: verified,
                    boundary,
                    catalog,
                },
            predecessor,
        } = accepted;
        let first_block = boundary.first_block;
        let (start, mut events) = (
            &welcome.epoch,
            Vec::from_iter(self.enter_rendition(&verified)),
        );
        // `check_welcome` has verified the header.
        events.extend(create_header_event(
            welcome.startup_header.unverified_value(),
        ));
        (self.delivery, self.catalog) = (welcome.delivery, Some(catalog));
        let keeps_position = match self.cached.take() {
            Some(cached) if !cached.has_key_of(welcome) => false,
            // The viewer may have played its first bytes since it sent the join.
            Some(_) if self.is_current_lineage(&start.certificate) => true,
            _ => welcome.is_continuation,
        };
        if predecessor.is_none() {
            events.push(self.begin_lineage(welcome.start_block, keeps_position));
        }
        if predecessor != Some(verified.number()) {
            events.push(self.begin_epoch(now, verified, boundary, start.sent_at));
            let sealed_at = now - (start.sent_at - welcome.start_block_sealed_at);
            if predecessor.is_some() && !keeps_position {
                events.push(SessionEvent::Stream(StreamUpdate::StartBlockSelected {
                    first_block,
                    start_block: welcome.start_block,
                    sealed_at,
                }));
            }
            events.push(expect_block(welcome.start_block, sealed_at));
            events.push(expect_block(
                welcome.next_block,
                now + self.delivery.block_interval() / 2,
            ));
        }
        events.extend(create_key_event(start));
        events
    }

    /// Returns nothing unless `start` is genuine, and of the current lineage. Its epoch can be an earlier one,
    /// if that has the keyframe.
    pub fn follow_rendition(&mut self, now: Time, start: &RenditionStart) -> Vec<SessionEvent> {
        let (offered, sent_at) = (&start.epoch.certificate, start.epoch.sent_at);
        let Some(verified) = (self.get_epoch_of_lineage(offered))
            .filter(|_| self.cached.is_none())
            .and_then(|_| self.epochs.verify_start(&start.epoch))
        else {
            return Vec::new();
        };
        self.catalog = Some(verified.catalog);
        let mut events = Vec::from_iter(self.enter_rendition(&verified.epoch));
        events.extend([
            self.begin_lineage(start.start_block, false),
            self.begin_epoch(now, verified.epoch, verified.boundary, sent_at),
            expect_block(
                start.start_block,
                now - (sent_at - start.start_block_sealed_at),
            ),
            expect_block(start.next_block, now + self.delivery.block_interval() / 2),
        ]);
        events.extend(create_key_event(&start.epoch));
        events
    }

    /// Returns `None` unless the current epoch has signed `history`.
    pub fn verify_history(&self, history: &SignedStreamHistory) -> Option<SessionEvent> {
        let epoch = self.epochs.current()?;
        Some(SessionEvent::Stream(StreamUpdate::StreamHistory {
            epoch: epoch.number(),
            history: Box::new(history.verify(epoch)?),
        }))
    }

    /// Returns nothing unless `start` is genuine, and of a later epoch. One of another lineage counts only
    /// if a splitter has confirmed the current one. One of the current epoch replaces the catalog.
    pub fn follow_epoch(&mut self, now: Time, start: &EpochStart) -> Vec<SessionEvent> {
        if self.epochs.current().map(VerifiedEpoch::certificate) == Some(&start.certificate)
            && let Some(verified) = self.epochs.verify_start(start)
        {
            self.catalog = Some(verified.catalog);
        }
        let is_same_lineage = self.is_current_lineage(&start.certificate);
        let Some(verified) = (self.epochs.current())
            .filter(|current| current.number() < start.certificate.epoch)
            .filter(|_| is_same_lineage || self.cached.is_none())
            .and_then(|_| self.epochs.verify_start(start))
        else {
            return Vec::new();
        };
        let first_block = verified.boundary.first_block;
        self.catalog = Some(verified.catalog);
        let mut events =
            Vec::from_iter((!is_same_lineage).then(|| self.begin_lineage(first_block, false)));
        events.push(self.begin_epoch(now, verified.epoch, verified.boundary, start.sent_at));
        events.push(expect_block(first_block, now));
        events.extend(create_key_event(start));
        events
    }

    pub fn announce_epoch(&mut self, certificate: &EpochCertificate) {
        self.epochs.announce_epoch(certificate);
    }

    /// A document of another lineage counts only with `accepts_any_lineage`, and while its match lasts.
    fn follow_live_document(
        &mut self,
        now: Time,
        live: &VerifiedLiveDocument,
        accepts_any_lineage: bool,
    ) -> Vec<SessionEvent> {
        let predecessor = self
            .get_epoch_of_lineage(&live.certificate)
            .map(VerifiedEpoch::number);
        let is_current =
            self.epochs.current().map(VerifiedEpoch::certificate) == Some(&live.certificate);
        let (mut events, mut first_block) = (Vec::new(), live.first_block);
        match predecessor {
            _ if Some(live.match_number) <= self.last_ended_match => return events,
            _ if self
                .cached
                .is_some_and(|cached| live.match_number < cached.match_number) =>
            {
                return events;
            }
            Some(current) if is_current || current < live.certificate.epoch => {}
            None if accepts_any_lineage && live.end_position.is_none() => {
                first_block = live.start_block;
                events.extend(create_header_event(&live.startup_header));
                events.push(self.begin_lineage(first_block, false));
            }
            _ => return events,
        }
        let key = Some(live.certificate.splitter.subject);
        self.cached = Some(CachedState {
            splitter_key: key
                .filter(|_| self.cached.is_none_or(|cached| cached.splitter_key == key)),
            match_number: live.match_number,
            has_match_ended: live.end_position.is_some()
                || self.cached.is_some_and(|cached| cached.has_match_ended),
            issued_at: live.issued_at,
        });
        if !is_current {
            self.delivery = live.delivery;
            let boundary = EpochBoundary {
                first_block: live.first_block,
                first_position: live.first_position,
            };
            events.push(self.begin_epoch(now, live.epoch().clone(), boundary, live.issued_at));
            events.push(expect_block(
                first_block,
                now - (live.issued_at - live.start_block_sealed_at),
            ));
        }
        events.push(SessionEvent::Stream(StreamUpdate::StreamHistory {
            epoch: live.certificate.epoch,
            history: Box::new(live.history.clone()),
        }));
        self.detect_clock_step(now, live);
        let issued_at = self.epochs.add_clock_sample(now, live.issued_at);
        events.extend(issued_at.map(|issued_at| expect_block(live.next_block, issued_at)));
        if let position @ Some(_) = live.end_position {
            events.push(SessionEvent::Stream(StreamUpdate::MatchEnd { position }));
        }
        events
    }

    /// A cache gives no round trip. If two successive documents seem so old that their blocks could
    /// hardly be fetched before the deadline, the splitter's clock has stood still or the path has grown.
    fn detect_clock_step(&mut self, now: Time, live: &VerifiedLiveDocument) {
        let earliest_at = now - self.delivery.play_deadline() * 3 / 4;
        let is_late = (self
            .epochs
            .convert_time(live.certificate.epoch, live.issued_at))
        .is_some_and(|issued_at| issued_at < earliest_at);
        let previous = std::mem::replace(
            &mut self.late_document_time,
            is_late.then_some(live.issued_at),
        );
        if previous.is_some_and(|issued_at| issued_at < live.issued_at) {
            self.epochs.detect_clock_step(live.issued_at, earliest_at);
        }
    }

    /// As [`Self::follow_live_document`]. A lineage that a splitter has confirmed stays confirmed.
    pub fn continue_from_live_document(
        &mut self,
        now: Time,
        live: &VerifiedLiveDocument,
        accepts_any_lineage: bool,
    ) -> Vec<SessionEvent> {
        let is_confirmed = self.cached.is_none() && self.is_current_lineage(&live.certificate);
        let events = self.follow_live_document(now, live, accepts_any_lineage);
        self.cached.take_if(|_| is_confirmed);
        events
    }

    /// Takes a pong's statement that `next_block` was unsealed at `sent_at`, on the sealer's clock.
    pub fn handle_pong(
        &mut self,
        now: Time,
        result: &PongResult,
        sent_at: Time,
        next_block: BlockId,
    ) -> Option<SessionEvent> {
        // After a longer route, seal times must again be the times at which blocks can first arrive.
        let earliest_at = match result.has_route_grown {
            true => now,
            false => result.ping_sent_at,
        };
        self.epochs.detect_clock_step(sent_at, earliest_at);
        Some(expect_block(
            next_block,
            self.epochs.add_clock_sample(now, sent_at)?,
        ))
    }

    /// Returns whether `revocation` is valid and new.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        self.epochs.insert_revocation(revocation)
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.epochs.set_unix_time(unix_time_s);
    }

    /// Returns the match of the cache's stream, if the viewer follows one.
    pub fn get_cached_match(&self) -> Option<MatchNumber> {
        Some(self.cached?.match_number)
    }

    pub fn is_current_lineage(&self, offered: &EpochCertificate) -> bool {
        self.get_epoch_of_lineage(offered).is_some()
    }

    pub fn record_ended_match(&mut self, number: MatchNumber) {
        self.last_ended_match = self.last_ended_match.max(Some(number));
    }

    /// Returns whether the cache's stream is of an ended match, or may rest on a revoked key.
    pub fn is_cached_stream_invalid(&self) -> bool {
        self.cached.is_some_and(|cached| {
            Some(cached.match_number) <= self.last_ended_match
                || (cached.splitter_key)
                    .is_none_or(|key| self.epochs.revocations().contains_key(key))
        })
    }

    /// Stops following the cache's stream. Returns `None` if the viewer follows none.
    pub fn reject_cached_stream(&mut self) -> Option<SessionEvent> {
        self.cached.take()?;
        self.epochs.clear_epochs();
        Some(SessionEvent::CachedStreamRejected)
    }

    fn get_epoch_of_lineage(&self, offered: &EpochCertificate) -> Option<&VerifiedEpoch> {
        (self.epochs.current()).filter(|current| current.certificate().lineage == offered.lineage)
    }

    /// Returns `None` if `epoch` is of the current rendition.
    fn enter_rendition(&mut self, epoch: &VerifiedEpoch) -> Option<SessionEvent> {
        (std::mem::replace(&mut self.stream, epoch.stream()) != epoch.stream())
            .then_some(SessionEvent::RenditionEntered)
    }

    fn begin_lineage(&mut self, start_block: BlockId, keeps_position: bool) -> SessionEvent {
        self.epochs.clear_epochs();
        SessionEvent::Stream(StreamUpdate::LineageStarted {
            start_block,
            keeps_position,
        })
    }

    /// `sent_at` is the splitter's time in the message that has arrived at `now`.
    fn begin_epoch(
        &mut self,
        now: Time,
        verified: VerifiedEpoch,
        boundary: EpochBoundary,
        sent_at: Time,
    ) -> SessionEvent {
        let epoch = verified.number();
        self.epochs.push_epoch(now, verified, boundary, sent_at);
        SessionEvent::Driver(ViewerEvent::EpochChanged { epoch })
    }
}

impl AcceptedEpoch {
    pub fn continues_stream(&self) -> bool {
        self.predecessor.is_some()
    }
}

impl CachedState {
    fn has_key_of(self, welcome: &Welcome) -> bool {
        self.splitter_key == Some(welcome.epoch.certificate.splitter.subject)
    }

    /// Returns whether playback may continue as it is under a `welcome` of the same epoch.
    fn is_confirmed_by(self, welcome: &Welcome) -> bool {
        self.has_key_of(welcome)
            && self.match_number == welcome.match_number
            && !self.has_match_ended
            && welcome.epoch.sent_at - self.issued_at <= MAX_DOCUMENT_AGE
    }
}

fn expect_block(block: BlockId, sealed_at: Time) -> SessionEvent {
    SessionEvent::Stream(StreamUpdate::BlockExpected { block, sealed_at })
}

fn create_key_event(start: &EpochStart) -> Option<SessionEvent> {
    (!start.block_keys.is_empty())
        .then(|| SessionEvent::Stream(StreamUpdate::BlockKeys(start.block_keys.clone())))
}

fn create_header_event(header: &StartupHeader) -> Option<SessionEvent> {
    (!header.is_empty())
        .then(|| SessionEvent::Driver(ViewerEvent::StartupHeader(Box::new(header.clone()))))
}
