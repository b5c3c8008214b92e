//! Decides whether the packets of a new epoch precede the played ones, at any lag.
//!
//! An earlier timestamp means a lagging copy, unless something that the epoch's key has signed proves
//! a change of source: its blocks, or its [`StreamHistory`].

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_media::{Packet, Timestamp};
use proofcast_proto::{Epoch, PACKET_SIZE, SourceHistory, SourceOrder, Time};

#[cfg(doc)]
use proofcast_proto::wire::StreamHistory;

/// The current epoch, and those that may have been announced while playout waits in it.
const MAX_OFFER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct SourceTracker {
    /// It begins before the join, and ends ahead of the playback until that has reached the join.
    played: SourceHistory,
    /// Newest first.
    offers: VecDeque<Offer>,
    unsigned_entry: Option<UnsignedEntry>,
    has_signed_history: bool,
}

/// What is known of an epoch's source before its first chunk plays.
#[derive(Default)]
struct Offer {
    epoch: Epoch,
    history: SourceHistory,
    is_signed: bool,
    /// When the sealer began to play the source from a file.
    file_opened_at: Option<Time>,
}

/// A source that began to play before its signed history arrived.
struct UnsignedEntry {
    epoch: Epoch,
    index: u64,
    earlier_history: SourceHistory,
}

impl SourceTracker {
    pub fn has_timestamps(&self) -> bool {
        self.played.has_timestamps()
    }

    /// Returns whether any media from before a join is known.
    pub fn has_signed_history(&self) -> bool {
        self.has_signed_history
    }

    pub fn is_signed(&self, epoch: Epoch) -> bool {
        self.find_offer(epoch).is_some_and(|offer| offer.is_signed)
    }

    pub fn has_offered_timestamps(&self, epoch: Epoch) -> bool {
        (self.find_offer(epoch)).is_some_and(|offer| offer.history.has_timestamps())
    }

    pub fn set_signed_history(
        &mut self,
        epoch: Epoch,
        history: SourceHistory,
        file_opened_at: Option<Time>,
    ) {
        if history.is_empty() {
            return;
        }
        self.has_signed_history = true;
        if let Some(entry) = self.unsigned_entry.take_if(|entry| entry.epoch == epoch) {
            self.played = entry.earlier_history;
            self.played.continue_with(history.clone(), entry.index);
        }
        *self.get_offer(epoch) = Offer {
            epoch,
            history,
            is_signed: true,
            file_opened_at,
        };
    }

    pub fn record_offered_packet(&mut self, epoch: Epoch, position: u64, packet: Packet) {
        (self.get_offer(epoch).history).record_packet(convert_to_index(position), packet);
    }

    pub fn record_played_packet(&mut self, position: u64, packet: Packet) {
        (self.played).record_packet(convert_to_index(position), packet);
    }

    /// Notes that `epoch` starts to play at `position`. The played packets end at `end_position`,
    /// which is `None` if they come from another source.
    pub fn enter_epoch(&mut self, epoch: Epoch, position: u64, end_position: Option<u64>) {
        let index = convert_to_index(position);
        self.unsigned_entry = None;
        if let Some(end_position) = end_position.filter(|_| !self.played.is_empty()) {
            let lead = (self.played.end_index()).saturating_sub(convert_to_index(end_position));
            self.played.move_end_to(index + lead);
            let offer = self.offers.iter().find(|offer| offer.epoch == epoch);
            return (offer.into_iter())
                .for_each(|offer| self.played.record_skipped_payloads(&offer.history));
        }
        let offer = self.get_offer(epoch);
        let (history, is_signed) = (offer.history.clone(), offer.is_signed);
        self.unsigned_entry = (!is_signed).then(|| UnsignedEntry {
            epoch,
            index,
            earlier_history: self.played.clone(),
        });
        self.played.continue_with(history, index);
    }

    /// Returns whether the sealer of `epoch` plays a file that it has opened after `played_at`. No
    /// viewer can have played this pass of the file, although the packets are the same.
    pub fn is_replayed_file(&self, epoch: Epoch, played_at: Time) -> bool {
        (self.find_offer(epoch)).is_some_and(|offer| offer.file_opened_at > Some(played_at))
    }

    /// Orders a packet of `epoch` that arrived `elapsed` after the last played one.
    pub fn order_timestamp(
        &self,
        epoch: Epoch,
        position: u64,
        timestamp: Timestamp,
        elapsed: Duration,
    ) -> SourceOrder {
        let index = convert_to_index(position);
        self.find_offer(epoch)
            .map_or(SourceOrder::Unknown, |offer| {
                (self.played).order_timestamp(&offer.history, index, timestamp, elapsed)
            })
    }

    /// Orders a packet of `epoch` in a stream without timestamps.
    pub fn order_payload(&self, epoch: Epoch, position: u64) -> SourceOrder {
        self.find_offer(epoch)
            .map_or(SourceOrder::Unknown, |offer| {
                (self.played).order_payload(&offer.history, convert_to_index(position))
            })
    }

    /// Returns the bytes since the played source's last outage, if `epoch` may still deliver what that has lost.
    pub fn measure_size_since_outage(&self, epoch: Epoch) -> Option<u64> {
        let count = (self.played).count_packets_since_outage(&self.find_offer(epoch)?.history)?;
        Some(count.saturating_mul(PACKET_SIZE as u64))
    }

    /// Returns whether `epoch` is known to have had some of the last `size` played bytes.
    pub fn has_played_tail(&self, epoch: Epoch, size: u64) -> bool {
        (self.find_offer(epoch)).is_some_and(|offer| {
            self.played
                .shares_tail_with(&offer.history, convert_to_index(size))
        })
    }

    fn find_offer(&self, epoch: Epoch) -> Option<&Offer> {
        self.offers.iter().find(|offer| offer.epoch == epoch)
    }

    fn get_offer(&mut self, epoch: Epoch) -> &mut Offer {
        let index = (self.offers.iter()).position(|offer| offer.epoch == epoch);
        if index.is_none() {
            self.offers.truncate(MAX_OFFER_COUNT - 1);
            self.offers.push_front(Offer {
                epoch,
                ..Offer::default()
            });
        }
        &mut self.offers[index.unwrap_or(0)]
    }
}

fn convert_to_index(position: u64) -> u64 {
    position / PACKET_SIZE as u64
}
