//! The received entries that wait behind a block whose media must come from the own feed.

use std::collections::VecDeque;

use proofcast_proto::{PerRendition, RenditionIndex, Time};

use crate::block_log::Source;
use crate::link_message::LogEntry;
use crate::{ARRIVAL_JITTER, BlockData, RETENTION, SealerMessage};

#[derive(Default)]
pub struct EntryQueue {
    entries: VecDeque<ReceivedEntry>,
    /// Whether the own feed of each rendition has the media of a block when that arrives.
    has_copies: PerRendition<bool>,
    /// When the own feed last lacked a block.
    failed_at: Option<Time>,
}

pub struct ReceivedEntry {
    pub entry: LogEntry,
    pub source: Source,
    /// On the sealer's clock.
    pub sent_at: Time,
    pub arrived_at: Time,
}

impl EntryQueue {
    pub fn set_copies(&mut self, has_copies: PerRendition<bool>) {
        self.has_copies = has_copies;
    }

    /// Returns for which renditions an upstream node may omit the media.
    pub fn list_copies(&self, now: Time) -> PerRendition<bool> {
        let is_reliable = self.failed_at <= Some(now - RETENTION);
        (self
            .has_copies
            .values()
            .map(|has_copy| *has_copy && is_reliable))
        .collect()
    }

    pub fn push_entry(&mut self, received: ReceivedEntry) {
        self.entries.push_back(received);
    }

    pub fn get_first(&self) -> Option<&LogEntry> {
        Some(&self.entries.front()?.entry)
    }

    pub fn pop_entry(&mut self) -> Option<ReceivedEntry> {
        self.entries.pop_front()
    }

    /// Returns whether the own feed has not supplied the first entry's media in time.
    pub fn is_overdue(&self, now: Time) -> bool {
        let has_copy = |index: RenditionIndex| self.has_copies.get(index) == Some(&true);
        (self.entries.front()).is_some_and(|first| {
            now - first.arrived_at >= ARRIVAL_JITTER || !has_copy(first.entry.rendition)
        })
    }

    /// Drops the entries. The caller subscribes anew, which replays them with their media.
    pub fn record_failure(&mut self, now: Time) {
        self.entries.clear();
        self.failed_at = Some(now);
    }
}

impl LogEntry {
    pub fn get_block_data(&self) -> Option<&BlockData> {
        match &self.message {
            SealerMessage::Block(message) => Some(&message.data),
            _ => None,
        }
    }

    /// Does nothing unless the entry is a block.
    pub fn set_media(&mut self, media: bytes::Bytes) {
        if let SealerMessage::Block(message) = &mut self.message {
            message.data.media = media;
        }
    }
}
