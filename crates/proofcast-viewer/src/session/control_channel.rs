//! The viewer's end of the control stream, which moves to each new active splitter.

use proofcast_proto::wire::{MemberMessage, Notice, Takeover, decode_message, encode_message};
use proofcast_proto::{
    Acknowledgement, ControlKey, ControlStream, ControlStreamId, Segment, Time, Urgency,
};

const MAX_EARLY_SEGMENT_COUNT: usize = 4;

/// More than a viewer leaves while a takeover's segments can still be on their way.
const MAX_LEFT_STREAM_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ControlChannel {
    /// `None` before the first admission.
    key: Option<ControlKey>,
    /// `None` until a splitter has opened one.
    stream: Option<ControlStream>,
    /// Segments that have overtaken the first of their stream. A gap would hold back the next epoch's start.
    early_segments: Vec<Segment>,
    /// Oldest first. A late or replayed takeover must not open one again, which would reuse its nonces.
    left_stream_ids: Vec<ControlStreamId>,
    /// When to send the roster state, for which the splitter of `stream` waits.
    roster_state_due_at: Option<Time>,
}

impl ControlChannel {
    pub fn new(session_key: &[u8; 32]) -> Self {
        Self {
            key: Some(ControlKey::to_splitter(session_key)),
            ..Self::default()
        }
    }

    pub fn stream_id(&self) -> Option<ControlStreamId> {
        self.stream.as_ref().map(ControlStream::id)
    }

    pub fn get_acknowledgement(&self) -> Option<Acknowledgement> {
        self.stream.as_ref().map(ControlStream::get_acknowledgement)
    }

    /// Returns whether a stream is open, and earlier messages do not fill it.
    pub fn has_capacity(&self) -> bool {
        self.stream
            .as_ref()
            .is_some_and(ControlStream::has_capacity)
    }

    pub fn open_stream(&mut self, id: ControlStreamId, roster_state_due_at: Option<Time>) {
        if self.stream_id() != Some(id) {
            self.close_stream();
            self.stream = self.key.map(|key| ControlStream::new(id, key));
            self.roster_state_due_at = roster_state_due_at;
        }
    }

    pub fn record_ping(&mut self) {
        self.stream.iter_mut().for_each(ControlStream::record_ping);
    }

    pub fn close_stream(&mut self) {
        self.left_stream_ids.extend(self.stream_id());
        if self.left_stream_ids.len() > MAX_LEFT_STREAM_COUNT {
            self.left_stream_ids.remove(0);
        }
        (self.stream, self.roster_state_due_at) = (None, None);
    }

    /// Postpones a roster state that has not been sent.
    pub fn delay_roster_state(&mut self, due_at: Time) {
        self.roster_state_due_at = self.roster_state_due_at.and(Some(due_at));
    }

    /// Returns true once, when the roster state is to be sent.
    pub fn poll_roster_state_timer(&mut self, now: Time) -> bool {
        self.roster_state_due_at
            .take_if(|due_at| now >= *due_at)
            .is_some()
    }

    /// Drops a message above the size limit, which only a faulty splitter can cause.
    pub fn send_message(&mut self, now: Time, message: &MemberMessage) {
        let message = encode_message(message);
        if let Some(stream) = &mut self.stream
            && message.len() <= ControlStream::MAX_MESSAGE_SIZE
        {
            stream.push_message(
                now,
                &message,
                Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT),
            );
        }
    }

    /// Returns the notices that `segment` completes, or `None` if it is of another stream. That stream
    /// replaces the current one if it starts with a takeover that satisfies `accepts_takeover`.
    pub fn handle_segment(
        &mut self,
        now: Time,
        segment: Segment,
        accepts_takeover: impl FnOnce(&Takeover) -> bool,
    ) -> Option<Vec<Notice>> {
        let id = segment.acknowledgement.stream_id;
        if let Some(stream) = self.stream.as_mut().filter(|stream| stream.id() == id) {
            return Some(receive_notices(now, stream, segment));
        }
        let mut stream = ControlStream::new(
            id,
            self.key.filter(|_| !self.left_stream_ids.contains(&id))?,
        );
        if segment.offset > 0 {
            if self.early_segments.len() == MAX_EARLY_SEGMENT_COUNT {
                self.early_segments.remove(0);
            }
            self.early_segments.push(segment);
            return None;
        }
        let mut notices = receive_notices(now, &mut stream, segment);
        if !matches!(notices.first()?, Notice::Takeover(takeover) if accepts_takeover(takeover)) {
            return None;
        }
        for segment in std::mem::take(&mut self.early_segments) {
            notices.extend(receive_notices(now, &mut stream, segment));
        }
        self.close_stream();
        (self.stream, self.roster_state_due_at) = (Some(stream), Some(now));
        Some(notices)
    }

    pub fn poll_segment(&mut self, now: Time, queue_delay: std::time::Duration) -> Option<Segment> {
        let stream = self.stream.as_mut()?;
        stream.set_queue_delay(queue_delay);
        stream.poll_segment(now)
    }

    pub fn has_pending_work(&self) -> bool {
        self.roster_state_due_at.is_some()
            || self
                .stream
                .as_ref()
                .is_some_and(|stream| stream.poll_timeout().is_some())
    }
}

fn receive_notices(now: Time, stream: &mut ControlStream, segment: Segment) -> Vec<Notice> {
    let messages = stream.handle_segment(now, segment);
    messages
        .iter()
        .filter_map(|message| decode_message(message).ok())
        .collect()
}
