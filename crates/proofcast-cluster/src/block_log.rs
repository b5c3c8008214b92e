//! The verified stream of the last seconds, which a node serves and forwards.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, ClockOffset, Epoch, EpochCertificate, PerRendition, RenditionIndex, StreamId, Time,
    VerifiedEpoch, millis,
};

use crate::link_message::{LogEntry, Route};
use crate::{BlockMessage, MAX_STREAM_KBPS, RETENTION, SealerClock, SealerMessage, StreamEvent};

/// An epoch without media for this long gives way to any higher one. Otherwise it gives way only to one
/// that has started within this time: an older one is a rival's, and the election may yet stop that.
const EPOCH_GRACE: Duration = millis(350);

/// A sealer sends about three between two blocks. The bound keeps a node that replays genuine ones from
/// filling the log.
const MAX_STATEMENTS_PER_BLOCK: usize = 32;

pub struct BlockLog {
    stream: StreamId,
    has_tickets: bool,
    has_ticket_mismatch: bool,
    epochs: PerRendition<Option<FollowedEpoch>>,
    /// The blocks within [`RETENTION`], and the statements that a subscriber needs with them.
    entries: VecDeque<StoredEntry>,
    next_index: u64,
    /// The seal time of the newest block or the start of its epoch, and the seal time of the newest media.
    block_sealed_at: Time,
    media_sealed_at: Time,
    events: VecDeque<(RenditionIndex, StreamEvent)>,
}

/// Who has delivered an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    OwnSealer,
    Core,
    Edge,
}

pub struct StoredEntry {
    /// Counts the entries of this log.
    pub index: u64,
    pub entry: LogEntry,
    /// The local seal time of a block, or the arrival of a statement.
    pub time: Time,
    pub clock: SealerClock,
}

struct FollowedEpoch {
    epoch: VerifiedEpoch,
    /// On the sealer's clock.
    started_at: Time,
    first_block: BlockId,
    next_block: BlockId,
    /// `None` for an epoch of the own sealer.
    clock: Option<ClockOffset>,
}

impl BlockLog {
    pub fn new(now: Time, stream: StreamId, has_tickets: bool) -> Self {
        Self {
            stream,
            has_tickets,
            has_ticket_mismatch: false,
            epochs: PerRendition::from_fn(1, |_| None),
            entries: VecDeque::new(),
            next_index: 0,
            block_sealed_at: now,
            media_sealed_at: Time::MIN,
            events: VecDeque::new(),
        }
    }

    /// The epoch of the lowest rendition. The others have the same number, apart from a change.
    pub fn epoch(&self) -> Option<&VerifiedEpoch> {
        Some(&self.get_followed(RenditionIndex::LOWEST)?.epoch)
    }

    pub fn newest_block(&self) -> Option<BlockId> {
        let followed = self.get_followed(RenditionIndex::LOWEST)?;
        (followed.next_block > followed.first_block).then(|| BlockId(followed.next_block.0 - 1))
    }

    /// Returns the time since the newest block's seal, the epoch's start or the log's creation.
    pub fn get_block_idle(&self, now: Time) -> Duration {
        now - self.block_sealed_at
    }

    /// Whether the last epoch was refused because only one of this node and its sealer has tickets.
    pub fn has_ticket_mismatch(&self) -> bool {
        self.has_ticket_mismatch
    }

    pub fn list_next_blocks(&self) -> PerRendition<Option<BlockId>> {
        (self.epochs.values())
            .map(|followed| Some(followed.as_ref()?.next_block))
            .collect()
    }

    pub fn create_route(&self, now: Time, hop_count: Option<u8>) -> Option<Route> {
        let followed = self.get_followed(RenditionIndex::LOWEST)?;
        let sealer_time = followed.get_clock(now).to_sealer_time(now);
        Some(Route {
            epoch: followed.epoch.number(),
            epoch_age: sealer_time - followed.started_at,
            sealer_time,
            hop_count,
        })
    }

    /// Returns whether the log would leave its epoch for the higher `epoch` of that `age`.
    pub fn accepts_epoch(&self, now: Time, epoch: Epoch, age: Duration) -> bool {
        age < EPOCH_GRACE
            || now - self.media_sealed_at >= EPOCH_GRACE
            || (self.epochs.values().flatten()).any(|followed| followed.epoch.number() == epoch)
    }

    /// Forgets the stream, so that a lower epoch can replace that of a revoked certifier.
    pub fn clear_epochs(&mut self) {
        self.epochs
            .values_mut()
            .for_each(|followed| *followed = None);
        self.entries.clear();
        self.media_sealed_at = Time::MIN;
    }

    /// `route` has arrived at `now`. If it answers a poll that left at `polled_at`, a clock that has
    /// stood still is noticed.
    pub fn add_clock_sample(&mut self, now: Time, route: Route, polled_at: Option<Time>) {
        for followed in self.epochs.values_mut().flatten() {
            if followed.epoch.number() == route.epoch
                && let Some(clock) = &mut followed.clock
            {
                clock.detect_step(route.sealer_time, polled_at.unwrap_or(Time::MIN));
                clock.add_sample(route.sealer_time, now);
            }
        }
    }

    pub fn append_own_message(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        message: SealerMessage,
    ) {
        let block = match (&message, self.get_followed(rendition)) {
            (SealerMessage::EpochStarted(start), _) => {
                start.description.unverified_value().first_block
            }
            (_, Some(followed)) if followed.clock.is_none() => followed.next_block,
            _ => return,
        };
        let entry = LogEntry {
            rendition,
            block,
            message,
        };
        self.append_entry(now, now, entry, Source::OwnSealer);
    }

    /// Appends `entry` unless it is a duplicate, of another epoch, or not genuine. It has left its node
    /// at `sent_at` on the sealer's clock. Returns whether it was appended.
    pub fn append_entry(
        &mut self,
        now: Time,
        sent_at: Time,
        entry: LogEntry,
        source: Source,
    ) -> bool {
        let event = match &entry.message {
            SealerMessage::EpochStarted(start) => {
                self.start_epoch(now, sent_at, &entry, start, source)
            }
            _ if !self.is_new(&entry) => None,
            SealerMessage::Block(message) => {
                self.verify_block(now, sent_at, &entry, message, source)
            }
            _ => self.verify_statement(&entry),
        };
        let Some((event, followed)) = event.zip(self.get_followed(entry.rendition)) else {
            return false;
        };
        let (time, block) = match &event {
            StreamEvent::Block { block, .. } => (block.header.sealed_at, entry.block),
            // The number of a statement is not signed, so none is believed to lie ahead.
            _ => (now, followed.next_block),
        };
        let clock = followed.get_clock(now);
        self.events.push_back((entry.rendition, event));
        self.entries.push_back(StoredEntry {
            index: self.next_index,
            entry: LogEntry { block, ..entry },
            time,
            clock,
        });
        self.next_index += 1;
        true
    }

    /// Drops the old blocks, the old statements that a later one replaces, and the epochs that only have those.
    pub fn expire_entries(&mut self, now: Time) {
        let mut later_kinds = Vec::new();
        let mut open_epochs = Vec::from_iter(
            self.epochs
                .iter()
                .filter_map(|(index, followed)| Some((index, followed.as_ref()?.epoch.number()))),
        );
        for position in (0..self.entries.len()).rev() {
            let StoredEntry { entry, time, .. } = &self.entries[position];
            let epoch = (entry.rendition, entry.block.epoch());
            let kind = (epoch, discriminant(&entry.message));
            let is_latest = !later_kinds.contains(&kind);
            let is_recent = now - *time < RETENTION;
            later_kinds.extend(is_latest.then_some(kind));
            open_epochs.extend((is_recent && !open_epochs.contains(&epoch)).then_some(epoch));
            if !is_recent && (entry.is_block() || !is_latest || !open_epochs.contains(&epoch)) {
                self.entries.remove(position);
            }
        }
    }

    /// Yields the entries whose index is at least `first_index`.
    pub fn list_entries(&self, first_index: u64) -> impl Iterator<Item = &StoredEntry> {
        let position = (self.entries).partition_point(|stored| stored.index < first_index);
        self.entries.range(position..)
    }

    /// Returns the first block of the rendition's current epoch.
    pub fn get_first_block(&self, rendition: RenditionIndex) -> Option<BlockId> {
        Some(self.get_followed(rendition)?.first_block)
    }

    pub fn push_event(&mut self, rendition: RenditionIndex, event: StreamEvent) {
        self.events.push_back((rendition, event));
    }

    pub fn poll_event(&mut self) -> Option<(RenditionIndex, StreamEvent)> {
        self.events.pop_front()
    }

    fn get_followed(&self, rendition: RenditionIndex) -> Option<&FollowedEpoch> {
        self.epochs.get(rendition)?.as_ref()
    }

    pub fn is_new(&self, entry: &LogEntry) -> bool {
        let Some(followed) = self.get_followed(entry.rendition) else {
            return false;
        };
        let statements = (self.entries.iter().rev())
            .map(|stored| &stored.entry)
            .filter(|other| other.rendition == entry.rendition)
            .take_while(|other| other.block == followed.next_block);
        // A replay that leaves out old blocks has a run of their statements, of which the last counts.
        let latest_of_kind = (statements.clone())
            .find(|other| discriminant(&other.message) == discriminant(&entry.message));
        entry.block.epoch() == followed.epoch.number()
            && entry.block >= followed.next_block
            && (entry.is_block()
                || (latest_of_kind.is_none_or(|other| other.message != entry.message)
                    && statements.count() < MAX_STATEMENTS_PER_BLOCK))
    }

    fn start_epoch(
        &mut self,
        now: Time,
        sent_at: Time,
        entry: &LogEntry,
        start: &EpochStart,
        source: Source,
    ) -> Option<StreamEvent> {
        let number = start.certificate.epoch;
        let current = (self.get_followed(entry.rendition)).map(|followed| followed.epoch.number());
        let is_successor =
            Some(number) > current && self.accepts_epoch(now, number, sent_at - start.sent_at);
        if (source != Source::OwnSealer && !is_successor)
            || start.certificate.rendition() != entry.rendition
        {
            return None;
        }
        let epoch = start.certificate.verify_any_rendition(self.stream).ok()?;
        let first_block = start.description.verify(&epoch)?.first_block;
        // A node whose config lacks the tickets would give the keys to anyone.
        self.has_ticket_mismatch = start.block_keys.is_empty() == self.has_tickets;
        if self.has_ticket_mismatch {
            return None;
        }
        let followed = FollowedEpoch {
            epoch: epoch.clone(),
            started_at: start.sent_at,
            first_block,
            next_block: first_block,
            clock: (source != Source::OwnSealer).then(|| {
                let mut clock = ClockOffset::default();
                clock.add_sample(sent_at, now);
                clock
            }),
        };
        let clock = followed.get_clock(now);
        self.block_sealed_at = now;
        *self.epochs.get_or_extend(entry.rendition, || None) = Some(followed);
        Some(StreamEvent::EpochStarted {
            epoch: Box::new(epoch),
            start: Box::new(start.clone()),
            clock,
        })
    }

    fn verify_block(
        &mut self,
        now: Time,
        sent_at: Time,
        entry: &LogEntry,
        message: &BlockMessage,
        source: Source,
    ) -> Option<StreamEvent> {
        let followed = self.epochs.get_mut(entry.rendition)?.as_mut()?;
        let mut block = (message
            .data
            .clone()
            .verify(&followed.epoch, &message.block_keys))
        .filter(|block| block.header.block == entry.block)
        .filter(|block| block.chunk_signatures.len() == block.chunks.len())?;
        // Relays would refuse a turn with a wrong signature, and be demoted for it.
        let mut chunks = block.chunks.iter().zip(&block.chunk_signatures);
        if source == Source::Edge
            && !(message.stream_kbps >= 0.0
                && message.stream_kbps <= f64::from(MAX_STREAM_KBPS) * 2.0
                && chunks.all(|(chunk, signature)| {
                    chunk.is_sealed(&followed.epoch, Some(signature), None)
                }))
        {
            return None;
        }
        if let Some(clock) = &mut followed.clock {
            clock.add_sample(sent_at.max(block.header.sealed_at), now);
            block.header.sealed_at = clock.convert_time(block.header.sealed_at);
        }
        followed.next_block = entry.block.get_next();
        self.block_sealed_at = block.header.sealed_at;
        if !block.media.is_empty() {
            self.media_sealed_at = block.header.sealed_at;
        }
        Some(StreamEvent::Block {
            block: Arc::new(block),
            message: Box::new(message.clone()),
            is_own: source == Source::OwnSealer,
        })
    }

    fn verify_statement(&self, entry: &LogEntry) -> Option<StreamEvent> {
        let epoch = &self.get_followed(entry.rendition)?.epoch;
        match entry.message.clone() {
            SealerMessage::Description(description) => {
                description.verify(epoch)?;
                Some(StreamEvent::Description(description))
            }
            SealerMessage::StartupHeader(header) => {
                header.verify(epoch)?;
                Some(StreamEvent::StartupHeader(header))
            }
            SealerMessage::History {
                history,
                needs_announcement,
            } => (history.as_ref())
                .is_none_or(|history| history.verify(epoch).is_some())
                .then_some(StreamEvent::History {
                    history,
                    needs_announcement,
                }),
            SealerMessage::NextEpoch(certificate) => is_later_certificate(&certificate, epoch)
                .then_some(StreamEvent::NextEpoch(certificate)),
            SealerMessage::MatchEnd(end) => (end.certificate == *epoch.certificate()
                && end.end.verify(epoch).is_some())
            .then_some(StreamEvent::MatchEnd(end)),
            _ => None,
        }
    }
}

impl FollowedEpoch {
    fn get_clock(&self, now: Time) -> SealerClock {
        let local_time = self.clock.map_or(now, |clock| clock.convert_time(now));
        SealerClock::new(local_time, now)
    }
}

impl LogEntry {
    pub fn is_block(&self) -> bool {
        matches!(self.message, SealerMessage::Block(_))
    }
}

fn is_later_certificate(certificate: &EpochCertificate, epoch: &VerifiedEpoch) -> bool {
    certificate.epoch > epoch.number() && certificate.verify(epoch.stream()).is_ok()
}
