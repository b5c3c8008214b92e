//! Which bursts the viewer confirms to the splitter, whose relay scores rest on these receipts.

use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::wire::{DeliveryMode, Signal};
use proofcast_proto::{ContentKind, RelayStatement, Slot, Time};

use crate::block_buffer::BlockBuffer;
use crate::messages::{OutgoingSignal, Recipient, Sender};
use crate::stream_view::StreamView;

/// How long the sender of rejected content gets no credit in receipts.
const MUTE_DURATION: Duration = Duration::from_secs(10);

pub(super) struct BurstRecorder {
    /// When content of each teammate was last rejected.
    rejected_at: LiteMap<Slot, Time>,
    /// A monitor checks the relay signature of every burst.
    is_monitor: bool,
}

impl BurstRecorder {
    pub fn new(is_monitor: bool) -> Self {
        Self {
            rejected_at: LiteMap::new(),
            is_monitor,
        }
    }

    pub fn is_muted(&self, now: Time, slot: Slot) -> bool {
        (self.rejected_at.get(&slot)).is_some_and(|time| now - *time < MUTE_DURATION)
    }

    pub fn mute_peer(&mut self, now: Time, slot: Slot) {
        self.rejected_at.insert(slot, now);
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.rejected_at.remove(&slot);
    }

    /// Enters a burst in the block's receipt, and returns whether it was the first for its number.
    pub fn record_burst(
        &mut self,
        view: StreamView,
        blocks: &mut BlockBuffer,
        statement: RelayStatement,
        sender: Sender,
    ) -> bool {
        let RelayStatement { kind, number, .. } = statement;
        // Anyone can repeat a manifest under a copy index that the splitter never issued.
        let is_unissued_copy = kind == ContentKind::Manifest
            && number.index() >= view.delivery.manifest_copy_count as usize;
        if is_unissued_copy
            || view.peers.get_peer(sender.slot).is_none()
            || self.is_muted(view.now, sender.slot)
            || !blocks.is_burst_missing(kind, number)
        {
            return false;
        }
        if self.is_monitor
            && let Some(epoch) = view.epochs.get_epoch(number.epoch())
            && !statement.is_signed_by(epoch, &sender.peer_id, &sender.signature)
        {
            self.mute_peer(view.now, sender.slot);
            return false;
        }
        blocks.record_burst(kind, number);
        true
    }
}

/// Returns the receipts of the recent blocks for which the viewer expected every burst.
pub(super) fn create_receipts(
    view: StreamView,
    blocks: &BlockBuffer,
    mode: Option<DeliveryMode>,
) -> Option<OutgoingSignal> {
    let window = view.now - view.delivery.get_receipt_window()..view.now;
    let receipts = blocks.list_receipts(|sealed_at| {
        window.contains(&sealed_at)
            && match mode {
                Some(DeliveryMode::Stripes) => {
                    view.peers.is_settled(sealed_at) && !view.peers.reachable_slots().is_empty()
                }
                _ => view.peers.expects_all_bursts(sealed_at),
            }
    });
    (!receipts.is_empty()).then_some((Recipient::Splitter, Signal::Receipts(receipts)))
}
