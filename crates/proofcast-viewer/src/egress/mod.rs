//! Orders and paces everything that the viewer sends as datagrams.

mod report_batcher;
mod uplink_estimator;

use std::collections::VecDeque;

use proofcast_proto::wire::{CHUNK_WIRE_SIZE, Message, Signal};
use proofcast_proto::{Slot, Time};

use crate::messages::{OutgoingSignal, Recipient};
use report_batcher::ReportBatcher;
pub(crate) use uplink_estimator::{Train, UplinkEstimator, UplinkSample};

/// While bursts wait, one in this many media datagrams may be a reply.
const REPLY_PERIOD: usize = 3;

/// Sends signals at once, then media at the uplink's rate, then calibration padding.
pub(crate) struct EgressScheduler {
    uplink: UplinkEstimator,
    /// Not paced. The budgets of the parts that produce them bound their rate.
    signals: VecDeque<OutgoingSignal>,
    reports: ReportBatcher,
    padding_count: usize,
    media_poll_count: usize,
}

/// The next datagram to send.
#[derive(Debug, PartialEq)]
pub(crate) enum Transmit {
    Message(Recipient, Message),
    /// A ping to the active splitter, padded to the size of a chunk, that measures this train.
    TrainPing(Train),
}

/// The kind of media to send first if both are queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MediaClass {
    Burst,
    Reply,
}

impl EgressScheduler {
    pub fn new(now: Time, max_upload_kbps: Option<u32>, seed: u64) -> Self {
        Self {
            uplink: UplinkEstimator::new(now, max_upload_kbps),
            signals: VecDeque::new(),
            reports: ReportBatcher::new(seed),
            padding_count: 0,
            media_poll_count: 0,
        }
    }

    pub fn uplink(&self) -> &UplinkEstimator {
        &self.uplink
    }

    pub fn push_signals(&mut self, signals: impl IntoIterator<Item = OutgoingSignal>) {
        for signal in signals {
            match signal {
                (Recipient::Splitter, Signal::Unreachable(slots)) => {
                    self.reports.add_neighbors(slots)
                }
                signal => self.signals.push_back(signal),
            }
        }
    }

    /// Queues a train of padding if a calibration is due.
    pub fn calibrate_uplink(&mut self, now: Time) {
        self.padding_count += self.uplink.poll_calibration(now);
    }

    pub fn restart_calibration(&mut self, now: Time) {
        self.uplink.restart_calibration(now);
    }

    pub fn handle_sample(&mut self, now: Time, sample: UplinkSample) {
        self.uplink.handle_sample(now, sample);
    }

    /// Returns when the pacer admits more datagrams, or `None` if none waits for it.
    pub fn poll_timeout(&self, has_media: bool) -> Option<Time> {
        (has_media || self.padding_count > 0).then(|| self.uplink.idle_at())
    }

    /// Returns what may be sent at `now`. `has_media` says whether `pop_media` has a backlog.
    /// Padding goes to the teammates that `select_recipient` returns for consecutive indices.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        select_recipient: impl FnOnce(usize) -> Option<Slot>,
        has_media: bool,
        pop_media: impl FnOnce(MediaClass) -> Option<(Slot, Message)>,
    ) -> Option<Transmit> {
        let poll_report = || {
            Some((
                Recipient::Splitter,
                Signal::Unreachable(self.reports.poll_report(now)?),
            ))
        };
        if let Some((recipient, signal)) = self.signals.pop_front().or_else(poll_report) {
            let message = Message::Signal(signal);
            self.uplink.record_signal(now, message.estimate_wire_size());
            return Some(Transmit::Message(recipient, message));
        }
        if !self.uplink.can_send(now) && (has_media || self.padding_count > 0) {
            return None;
        }
        if !self.uplink.is_train_full(now)
            && let Some((slot, message)) =
                pop_media(self.select_class()).or_else(|| self.pop_padding(select_recipient))
        {
            self.uplink.record_media(now, message.estimate_wire_size());
            return Some(Transmit::Message(Recipient::Peer(slot), message));
        }
        let train = self.uplink.end_train(now)?;
        self.uplink.record_signal(now, CHUNK_WIRE_SIZE);
        Some(Transmit::TrainPing(train))
    }

    fn select_class(&mut self) -> MediaClass {
        self.media_poll_count += 1;
        if self.media_poll_count.is_multiple_of(REPLY_PERIOD) {
            MediaClass::Reply
        } else {
            MediaClass::Burst
        }
    }

    fn pop_padding(
        &mut self,
        select_recipient: impl FnOnce(usize) -> Option<Slot>,
    ) -> Option<(Slot, Message)> {
        let remaining_count = std::mem::take(&mut self.padding_count).checked_sub(1)?;
        let slot = select_recipient(self.media_poll_count)?;
        self.padding_count = remaining_count;
        Some((slot, Message::Signal(Signal::Padding)))
    }
}

#[cfg(test)]
mod tests;
