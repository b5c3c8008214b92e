//! Reliable, ordered and encrypted messages over a session's authenticated datagrams.

use litemap::LiteMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::cipher::{decrypt_bytes, encrypt_bytes};
use crate::{Time, TimerTable, millis};

/// With its headers, a segment fits the minimum IPv6 MTU.
const MAX_SEGMENT_SIZE: u64 = 1_150;

/// Limits the unacknowledged bytes in flight to about TCP's initial window.
const WINDOW_SIZE: u64 = 16 * 1024;

/// Covers one proof, and bounds what a receiver that never acknowledges costs per timeout.
const MAX_RETRANSMISSION_SIZE: u64 = 2 * MAX_SEGMENT_SIZE;

/// Twice the full segments of a window.
const MAX_REORDERED_COUNT: usize = 32;

/// Limits acknowledgements to a fifth of the messages that a splitter accepts from one member.
const ACKNOWLEDGEMENT_INTERVAL: Duration = millis(50);

/// A queue postpones a retransmission by at most this, so that a lost expulsion is still in time.
const MAX_QUEUE_DELAY: Duration = millis(700);

const LENGTH_PREFIX_SIZE: usize = 2;
const TAG_SIZE: usize = 16;

/// One end of a bidirectional message stream between a viewer and the active splitter.
///
/// After each `push_message` or `handle_*` call, and at the time from [`Self::poll_timeout`], the owner
/// calls [`Self::poll_segment`] until it returns `None`. Messages are length-prefixed in one byte
/// sequence, so small ones share a segment and large ones span several.
#[derive(Debug)]
pub struct ControlStream {
    id: ControlStreamId,
    key: ControlKey,
    sender: SendBuffer,
    receiver: ReceiveBuffer,
    /// Set while an acknowledgement is awaited on a timer.
    backoff: Option<Backoff>,
    queue_delay: Duration,
    timers: TimerTable<Timer>,
    data_sent_at: Option<Time>,
    acknowledgement_sent_at: Option<Time>,
}

/// Drawn by the splitter for each stream, so that segments of an earlier one never match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlStreamId(pub [u8; 6]);

/// One end's key for every stream of a session. A message's nonce is its stream, direction and offset.
#[derive(Clone, Copy)]
pub struct ControlKey {
    secret: [u8; 32],
    is_splitter: bool,
}

/// Confirms every byte before `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub stream_id: ControlStreamId,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// Of the opposite direction.
    pub acknowledgement: Acknowledgement,
    pub offset: u64,
    pub bytes: Bytes,
    pub needs_acknowledgement: bool,
}

/// How soon the loss of a message must be detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// At the next ping or the next message. This costs no datagram in return.
    Routine,
    /// The message is retransmitted if it is not acknowledged within this time.
    Urgent(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Timer {
    Retransmission,
    Acknowledgement,
}

/// The retransmission delay grows until every byte before `end_offset` is acknowledged.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    started_at: Time,
    /// Of the last retransmission, or else `started_at`.
    sent_at: Time,
    end_offset: u64,
    first_timeout: Duration,
}

#[derive(Debug, Default)]
struct SendBuffer {
    /// The bytes from `acknowledged_offset` on.
    bytes: Vec<u8>,
    acknowledged_offset: u64,
    /// The first byte that has never been sent.
    sent_offset: u64,
    retransmission: Range<u64>,
    /// Every retransmission extends to this offset, as far as the window allows.
    min_retransmission_end: u64,
}

#[derive(Debug, Default)]
struct ReceiveBuffer {
    /// The start of the incomplete message that ends at `offset`.
    bytes: Vec<u8>,
    offset: u64,
    /// Segments that arrived after a gap, by offset.
    reordered: LiteMap<u64, Bytes>,
    message_count: u64,
}

impl ControlKey {
    /// Derives a viewer's end.
    pub fn to_splitter(session_key: &[u8; 32]) -> Self {
        Self {
            secret: blake3::derive_key("proofcast 3 control", session_key),
            is_splitter: false,
        }
    }

    /// Derives a splitter's end.
    pub fn to_viewer(session_key: &[u8; 32]) -> Self {
        Self {
            is_splitter: true,
            ..Self::to_splitter(session_key)
        }
    }

    /// Decrypts the other end's message whose length prefix is at `offset` of the stream `id`.
    pub fn decrypt_message(&self, id: ControlStreamId, offset: u64, bytes: &[u8]) -> Option<Bytes> {
        let nonce = create_nonce(id, !self.is_splitter, offset);
        decrypt_bytes(&self.secret, nonce, bytes)
    }

    fn encrypt_message(&self, id: ControlStreamId, offset: u64, message: &[u8]) -> Vec<u8> {
        encrypt_bytes(
            &self.secret,
            create_nonce(id, self.is_splitter, offset),
            message,
        )
    }
}

impl std::fmt::Debug for ControlKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ControlKey")
    }
}

impl ControlStream {
    /// The largest message.
    pub const MAX_MESSAGE_SIZE: usize = WINDOW_SIZE as usize - LENGTH_PREFIX_SIZE - TAG_SIZE;

    /// Exceeds a burst of loss on a wireless link.
    pub const DEFAULT_TIMEOUT: Duration = millis(200);

    pub fn new(id: ControlStreamId, key: ControlKey) -> Self {
        Self {
            id,
            key,
            sender: SendBuffer::default(),
            receiver: ReceiveBuffer::default(),
            backoff: None,
            queue_delay: Duration::ZERO,
            timers: TimerTable::default(),
            data_sent_at: None,
            acknowledgement_sent_at: None,
        }
    }

    pub fn id(&self) -> ControlStreamId {
        self.id
    }

    /// Returns whether less than half a window awaits acknowledgement. A sender that can merge or
    /// postpone its messages pushes none otherwise.
    pub fn has_capacity(&self) -> bool {
        (self.sender.bytes.len() as u64) < WINDOW_SIZE / 2
    }

    /// The bytes that have not been acknowledged.
    pub fn buffered_size(&self) -> usize {
        self.sender.bytes.len()
    }

    /// Since when the oldest outstanding acknowledgement has been awaited on a timer.
    pub fn waiting_since(&self) -> Option<Time> {
        self.backoff.map(|backoff| backoff.started_at)
    }

    /// # Panics
    /// If `message` exceeds [`Self::MAX_MESSAGE_SIZE`].
    pub fn push_message(&mut self, now: Time, message: &[u8], urgency: Urgency) {
        assert!(message.len() <= Self::MAX_MESSAGE_SIZE);
        let offset = self.sender.end_offset();
        self.sender
            .append_message(&self.key.encrypt_message(self.id, offset, message));
        let fits_segment = self.sender.bytes.len() as u64 <= MAX_SEGMENT_SIZE;
        match urgency {
            Urgency::Urgent(timeout) => {
                // An undetected loss of an earlier message would block this one for a timeout.
                let is_in_flight = self
                    .backoff
                    .is_some_and(|backoff| now - backoff.sent_at < backoff.first_timeout);
                if fits_segment && !is_in_flight {
                    self.sender.schedule_retransmission();
                }
                self.await_acknowledgement(now, timeout, now + timeout);
            }
            Urgency::Routine if fits_segment => {}
            Urgency::Routine => {
                self.await_acknowledgement(now, Self::DEFAULT_TIMEOUT, now + Self::DEFAULT_TIMEOUT)
            }
        }
    }

    /// Makes every retransmission cover all messages so far, because the receiver needs the last of
    /// them before its acknowledgements can arrive.
    pub fn extend_retransmissions(&mut self) {
        self.sender.min_retransmission_end = self.sender.end_offset();
    }

    /// Returns the messages that `segment` completes, in order.
    pub fn handle_segment(&mut self, now: Time, segment: Segment) -> Vec<Bytes> {
        if segment.acknowledgement.stream_id != self.id {
            return Vec::new();
        }
        self.handle_acknowledgement(now, Some(segment.acknowledgement));
        if segment.bytes.is_empty() {
            return Vec::new();
        }
        if segment.needs_acknowledgement || segment.offset > self.receiver.offset {
            let allowed_at = (self.acknowledgement_sent_at)
                .map_or(now, |sent_at| sent_at + ACKNOWLEDGEMENT_INTERVAL);
            self.timers
                .set_deadline(Timer::Acknowledgement, allowed_at.max(now));
        }
        let messages = self.receiver.insert_segment(segment.offset, segment.bytes);
        messages
            .iter()
            .filter_map(|(offset, bytes)| self.key.decrypt_message(self.id, *offset, bytes))
            .collect()
    }

    /// Includes the messages that failed to decrypt.
    pub fn received_message_count(&self) -> u64 {
        self.receiver.message_count
    }

    /// Returns the acknowledgement for a ping to carry.
    pub fn get_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement {
            stream_id: self.id,
            offset: self.receiver.offset,
        }
    }

    /// Notes that a ping has carried [`Self::get_acknowledgement`], so that no segment has to.
    pub fn record_ping(&mut self) {
        self.timers.stop_timer(Timer::Acknowledgement);
    }

    /// Takes the acknowledgement that a ping carried. Even one of another stream, or none, shows
    /// that the path works, so the next retransmission skips the backoff.
    pub fn handle_acknowledgement(&mut self, now: Time, acknowledgement: Option<Acknowledgement>) {
        if let Some(Acknowledgement { stream_id, offset }) = acknowledgement
            && stream_id == self.id
        {
            self.sender.acknowledge_bytes(offset);
        }
        let is_complete =
            |backoff: &mut Backoff| backoff.end_offset <= self.sender.acknowledged_offset;
        if self.backoff.take_if(is_complete).is_some() {
            self.timers.stop_timer(Timer::Retransmission);
        }
        if let Some(sent_at) = self.data_sent_at.filter(|_| !self.sender.bytes.is_empty()) {
            self.await_acknowledgement(now, Self::DEFAULT_TIMEOUT, sent_at + Self::DEFAULT_TIMEOUT);
        }
    }

    /// Postpones retransmissions by a known queue on the path, behind which no acknowledgement is in time.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
    }

    pub fn poll_segment(&mut self, now: Time) -> Option<Segment> {
        if let Some(backoff) = &mut self.backoff {
            let delay = backoff.first_timeout.max((now - backoff.started_at) / 2);
            let is_queued = !self.queue_delay.is_zero()
                && now - backoff.sent_at < backoff.first_timeout + self.queue_delay;
            if !is_queued && self.timers.poll_periodic(Timer::Retransmission, now, delay) {
                backoff.sent_at = now;
                self.sender.schedule_retransmission();
            }
        }
        let (offset, bytes) = self.sender.take_bytes();
        if !bytes.is_empty() {
            self.data_sent_at = Some(now);
        } else if !self.timers.is_expired(Timer::Acknowledgement, now) {
            return None;
        }
        self.timers.stop_timer(Timer::Acknowledgement);
        self.acknowledgement_sent_at = Some(now);
        Some(Segment {
            acknowledgement: self.get_acknowledgement(),
            offset,
            bytes,
            needs_acknowledgement: self.backoff.is_some(),
        })
    }

    /// Records that a segment with data has only now left its sender's queue, so that its timeout starts now.
    pub fn record_transmission(&mut self, now: Time) {
        self.data_sent_at = Some(now);
        if let Some(backoff) = &mut self.backoff {
            backoff.sent_at = now;
            let deadline = self.timers.get_deadline(Timer::Retransmission);
            let deadline = deadline.unwrap_or(now).max(now + backoff.first_timeout);
            self.timers.set_deadline(Timer::Retransmission, deadline);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_next_deadline()
    }

    fn await_acknowledgement(&mut self, now: Time, first_timeout: Duration, deadline: Time) {
        self.backoff.get_or_insert(Backoff {
            started_at: now,
            sent_at: now,
            end_offset: self.sender.end_offset(),
            first_timeout,
        });
        let current = self.timers.get_deadline(Timer::Retransmission);
        let deadline = current.map_or(deadline, |current| current.min(deadline));
        self.timers.set_deadline(Timer::Retransmission, deadline);
    }
}

impl SendBuffer {
    fn end_offset(&self) -> u64 {
        self.acknowledged_offset + self.bytes.len() as u64
    }

    fn append_message(&mut self, message: &[u8]) {
        self.bytes.extend((message.len() as u16).to_be_bytes());
        self.bytes.extend(message);
    }

    /// Ignores an `offset` that is outdated, or beyond the bytes sent.
    fn acknowledge_bytes(&mut self, offset: u64) {
        if (self.acknowledged_offset + 1..=self.sent_offset).contains(&offset) {
            // Unlike `drain`, this releases the memory of an idle stream.
            self.bytes = (self.bytes).split_off((offset - self.acknowledged_offset) as usize);
            self.acknowledged_offset = offset;
        }
    }

    fn schedule_retransmission(&mut self) {
        let start = self.acknowledged_offset;
        let end = (self.min_retransmission_end)
            .clamp(start + MAX_RETRANSMISSION_SIZE, start + WINDOW_SIZE);
        self.retransmission = start..self.end_offset().min(end);
    }

    /// Returns the offset and the bytes of the next segment. They are empty if nothing is due.
    fn take_bytes(&mut self) -> (u64, Bytes) {
        let base = self.acknowledged_offset;
        let due = match self.retransmission.start.max(base)..self.retransmission.end {
            range if range.is_empty() => {
                self.sent_offset..self.end_offset().min(base + WINDOW_SIZE)
            }
            range => range,
        };
        let end = due.end.min(due.start + MAX_SEGMENT_SIZE);
        self.retransmission.start = end;
        self.sent_offset = self.sent_offset.max(end);
        let bytes = &self.bytes[(due.start - base) as usize..(end - base) as usize];
        (due.start, Bytes::copy_from_slice(bytes))
    }
}

impl ReceiveBuffer {
    /// A message above the size limit stalls the stream, so its sender cannot grow the buffer.
    fn insert_segment(&mut self, offset: u64, bytes: Bytes) -> Vec<(u64, Vec<u8>)> {
        if self.bytes.len() as u64 >= WINDOW_SIZE {
            return Vec::new();
        }
        self.reordered.insert(offset, bytes);
        while let Some((&start, _)) = self.reordered.first()
            && start <= self.offset
            && let Some(bytes) = self.reordered.remove(&start)
        {
            let known_size = (self.offset - start).min(bytes.len() as u64) as usize;
            self.bytes.extend(&bytes[known_size..]);
            self.offset += (bytes.len() - known_size) as u64;
        }
        if self.reordered.len() > MAX_REORDERED_COUNT
            && let Some((&last_offset, _)) = self.reordered.last()
        {
            self.reordered.remove(&last_offset);
        }
        self.take_messages()
    }

    /// Returns the whole messages, each with the offset of its length prefix.
    fn take_messages(&mut self) -> Vec<(u64, Vec<u8>)> {
        let (mut unread, mut messages) = (&self.bytes[..], Vec::new());
        while let Some((prefix, rest)) = unread.split_first_chunk::<LENGTH_PREFIX_SIZE>()
            && let Some((message, rest)) = rest.split_at_checked(u16::from_be_bytes(*prefix).into())
        {
            messages.push((self.offset - unread.len() as u64, message.to_vec()));
            unread = rest;
        }
        if !messages.is_empty() {
            // Unlike `drain`, this releases the memory of an idle stream.
            self.bytes = unread.to_vec();
            self.message_count += messages.len() as u64;
        }
        messages
    }
}

/// Five bytes of offset cover a terabyte, which no stream reaches at a member's message budget.
fn create_nonce(id: ControlStreamId, is_from_splitter: bool, offset: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[..6].copy_from_slice(&id.0);
    nonce[6] = is_from_splitter.into();
    nonce[7..].copy_from_slice(&offset.to_be_bytes()[3..]);
    nonce
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ID: ControlStreamId = ControlStreamId([1; 6]);
    const URGENT: Urgency = Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT);

    fn create_ends() -> [ControlStream; 2] {
        [ControlKey::to_viewer, ControlKey::to_splitter]
            .map(|derive_key| ControlStream::new(ID, derive_key(&[7; 32])))
    }

    fn convert_time(time_ms: u64) -> Time {
        Time::ZERO + millis(time_ms)
    }

    fn drain_segments(stream: &mut ControlStream, time_ms: u64) -> Vec<Segment> {
        std::iter::from_fn(|| stream.poll_segment(convert_time(time_ms))).collect()
    }

    #[test]
    fn known_queue_postpones_a_retransmission() {
        let [mut sender, _] = create_ends();
        sender.set_queue_delay(millis(500));
        sender.push_message(Time::ZERO, &[0; 100], URGENT);
        let counts = [0, 200, 699, 700, 1_399, 1_400]
            .map(|time_ms| drain_segments(&mut sender, time_ms).len());
        assert_eq!(counts, [1, 0, 0, 1, 0, 1]);
    }

    #[test]
    fn extended_retransmission_repairs_a_late_loss_without_an_acknowledgement() {
        for (is_extended, expected_count) in [(false, 3), (true, 6)] {
            let [mut sender, mut receiver] = create_ends();
            (0..6).for_each(|_| sender.push_message(Time::ZERO, &[0; 1_100], URGENT));
            if is_extended {
                sender.extend_retransmissions();
            }
            let mut segments = drain_segments(&mut sender, 0);
            segments.remove(3);
            segments.extend(drain_segments(&mut sender, 200));
            let messages = (segments.into_iter())
                .flat_map(|segment| receiver.handle_segment(Time::ZERO, segment));
            assert_eq!(messages.count(), expected_count);
        }
    }

    #[test]
    fn every_message_arrives_once_and_in_order_despite_loss_reordering_and_duplication() {
        for seed in 0..40 {
            let mut random = StdRng::seed_from_u64(seed);
            let loss_ratio = random.random_range(0.0..0.4);
            let mut ends = create_ends();
            let (mut sent, mut received) = ([vec![], vec![]], [vec![], vec![]]);
            let mut in_flight: Vec<(u64, usize, Segment)> = Vec::new();
            for time_ms in (0..90_000).step_by(10) {
                let now = convert_time(time_ms);
                for (_, index, segment) in in_flight.extract_if(.., |entry| entry.0 <= time_ms) {
                    received[index].extend(ends[index].handle_segment(now, segment));
                }
                for index in 0..2 {
                    if time_ms < 10_000 && ends[index].has_capacity() && random.random_bool(0.05) {
                        let max_size = [100, 100, 3_000, ControlStream::MAX_MESSAGE_SIZE];
                        let max_size = max_size[random.random_range(0..max_size.len())];
                        let mut message = vec![0; random.random_range(0..=max_size)];
                        random.fill(&mut message[..]);
                        let urgency = [Urgency::Routine, URGENT][random.random_range(0..2)];
                        ends[index].push_message(now, &message, urgency);
                        sent[1 - index].push(Bytes::from(message));
                    }
                    if time_ms % 800 == 0 {
                        let acknowledgement = ends[1 - index].get_acknowledgement();
                        ends[index].handle_acknowledgement(now, Some(acknowledgement));
                    }
                    for segment in drain_segments(&mut ends[index], time_ms) {
                        assert!(segment.bytes.len() as u64 <= MAX_SEGMENT_SIZE);
                        for probability in [1.0 - loss_ratio, 0.05] {
                            let arrival_ms = time_ms + random.random_range(10..120);
                            let entry = (arrival_ms, 1 - index, segment.clone());
                            in_flight.extend(random.random_bool(probability).then_some(entry));
                        }
                    }
                }
            }
            assert!(sent[0].len() > 3 && received == sent, "seed {seed}");
            assert_eq!(ends.map(|end| end.poll_timeout()), [None, None]);
        }
    }

    #[test]
    fn routine_message_costs_one_datagram_and_an_urgent_one_repairs_its_loss() {
        let [mut sender, mut receiver] = create_ends();
        sender.push_message(Time::ZERO, b"first", Urgency::Routine);
        let segment = drain_segments(&mut sender, 0).remove(0);
        assert_eq!(
            receiver.handle_segment(Time::ZERO, segment),
            [&b"first"[..]]
        );
        assert_eq!(
            (sender.poll_timeout(), receiver.poll_timeout()),
            (None, None)
        );

        sender.push_message(Time::ZERO, b"lost", Urgency::Routine);
        drain_segments(&mut sender, 0);
        sender.push_message(Time::ZERO, b"urgent", URGENT);
        let segment = drain_segments(&mut sender, 0).remove(0);
        let messages = receiver.handle_segment(Time::ZERO, segment);
        assert_eq!(messages, [&b"lost"[..], b"urgent"]);
    }

    #[test]
    fn receiver_that_acknowledges_byte_by_byte_draws_a_bounded_rate_and_counts_as_stalled() {
        let [mut sender, _] = create_ends();
        sender.push_message(Time::ZERO, &[0; 16_000], URGENT);
        let mut byte_count = 0;
        for offset in 0..1_000 {
            let acknowledgement = Acknowledgement {
                stream_id: ID,
                offset,
            };
            sender.handle_acknowledgement(convert_time(offset * 10), Some(acknowledgement));
            let segments = drain_segments(&mut sender, offset * 10);
            byte_count += segments
                .iter()
                .map(|segment| segment.bytes.len())
                .sum::<usize>();
        }
        assert!(byte_count <= 16_018 + 50 * 2_300, "{byte_count}");
        assert_eq!(sender.waiting_since(), Some(Time::ZERO));
    }

    #[test]
    fn equal_messages_have_different_ciphertexts_and_open_only_at_the_other_end() {
        let mut ends = create_ends();
        let segments = [0, 0, 1].map(|index| {
            ends[index].push_message(Time::ZERO, b"block key", Urgency::Routine);
            drain_segments(&mut ends[index], 0).remove(0)
        });
        let ciphertexts = std::collections::BTreeSet::from_iter(
            segments.iter().map(|segment| &segment.bytes[2..11]),
        );
        assert!(ciphertexts.len() == 3 && !ciphertexts.contains(&&b"block key"[..]));
        let message_counts =
            ends.map(|mut end| end.handle_segment(Time::ZERO, segments[0].clone()).len());
        assert_eq!(message_counts, [0, 1]);
    }

    #[test]
    fn hostile_segments_neither_panic_nor_grow_the_buffers() {
        let mut random = StdRng::seed_from_u64(1);
        let [mut stream, mut receiver] = create_ends();
        stream.push_message(Time::ZERO, b"unsent", URGENT);
        for _ in 0..5_000 {
            let next_offset = stream.get_acknowledgement().offset;
            let offset = [next_offset, random.random(), u64::MAX][random.random_range(0..3)];
            let segment = Segment {
                acknowledgement: Acknowledgement {
                    stream_id: ID,
                    offset,
                },
                offset,
                bytes: vec![u8::MAX; 1_400].into(),
                needs_acknowledgement: true,
            };
            assert!(stream.handle_segment(Time::ZERO, segment).is_empty());
        }
        assert!(stream.receiver.bytes.len() < 18_000);
        assert!(stream.receiver.reordered.len() <= MAX_REORDERED_COUNT);
        let segment = drain_segments(&mut stream, 0).remove(0);
        assert_eq!(
            receiver.handle_segment(Time::ZERO, segment),
            [&b"unsent"[..]]
        );
    }
}
