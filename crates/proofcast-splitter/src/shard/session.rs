//! The authenticated channels between this process and one member.

use proofcast_proto::ControlKey;
use proofcast_proto::wire::{MemberMessage, ReportHalf, decode_message, encode_message};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use proofcast_proto::rate_limit::{FairBudget, TokenBucket, Usage};
use proofcast_proto::wire::{Datagram, Link, MAX_SIGNALLING_SIZE, Message, Notice, Origin, Signal};
use proofcast_proto::{
    Acknowledgement, ConnectionId, ControlStream, ControlStreamId, DatagramOutcome, PeerId,
    Segment, StreamId, Time, Urgency, millis,
};

use super::egress::Path;
use super::follower_counter::FollowerLease;
use super::takeover::PingSummary;
use crate::record::{Location, MemberRecord, MemberState};

/// Several times what an honest viewer sends, apart from its requests for media.
const MESSAGES_PER_SECOND: f64 = 100.0;

/// An honest viewer sends at most 80. The budget is separate, so that no request displaces a ping or a report.
const REQUESTS_PER_SECOND: f64 = 100.0;

/// The requests of several seconds arrive at once after a stall of the process or of a connection.
const REQUEST_BURST: f64 = 400.0;

/// A padded ping draws a padded pong, so it takes more of the member's message budget.
const PADDED_SIGNAL_COST: f64 = 10.0;

/// A data channel takes about 600 bytes from each end, so a member can open 50 at once, and then one a second.
const SIGNALLING_BYTES_PER_SECOND: f64 = 600.0;
const SIGNALLING_BURST_SIZE: f64 = 30_000.0;
/// What a forwarded message costs beside its payload.
const SIGNALLING_OVERHEAD: usize = 80;

/// The requests for another rendition. An honest viewer sends about one for each keyframe.
const SWITCHES_PER_SECOND: f64 = 1.0;
const SWITCH_BURST: f64 = 4.0;

/// In datagrams. An honest viewer probes once in 8 s while its link stays too slow, and three times at its start.
const PADDING_PER_SECOND: f64 = 25.0;
const PADDING_BURST: f64 = 500.0;

/// A dozen pongs a second, and two padded ones at once. An honest viewer that is tunneled draws eight.
const PONG_BYTES_PER_SECOND: f64 = 1_000.0;
const PONG_BURST_SIZE: f64 = 3_500.0;

/// One segment can complete thousands of messages, so each postpones the member's next data by this
/// long, once they have used up [`STREAM_BURST_DURATION`].
const STREAM_MESSAGE_INTERVAL: Duration = millis(10);
const STREAM_BURST_DURATION: Duration = millis(3_000);

pub struct Session {
    peer_id: PeerId,
    placement_hash: u64,
    prefix: Option<IpAddr>,
    location: Location,
    link: Link,
    control_key: ControlKey,

    message_budget: TokenBucket,
    request_budget: TokenBucket,
    signalling_budget: TokenBucket,
    pong_budget: TokenBucket,
    switch_budget: TokenBucket,
    padding_budget: TokenBucket,
    /// Until then, the member's segments are dropped.
    stream_blocked_until: Time,
    certificate_usage: Usage,
    /// The address that this process has proven. Behind a symmetric NAT it differs from the roster's.
    own_path: Option<SocketAddr>,
    connection: Option<ConnectionId>,
    /// The period of the block keys that were last sent on `stream`. Those of period 0 come with the epoch.
    block_key_period: u32,
    /// Awaits its other half.
    report_half: Option<Box<ReportHalf>>,
    /// Only the active splitter has one.
    stream: Option<ControlStream>,
    /// Whether the member may have used `stream`, so that it cannot open it again.
    is_stream_used: bool,
    /// Whether [`super::SessionTable`] polls `stream` on its next tick.
    pub is_scheduled: bool,
    /// The segments that wait for the uplink. Until they have left, nothing is retransmitted and changes accumulate.
    pub queued_segment_count: usize,
    /// Whether a roster delta waits for that.
    pub has_held_delta: bool,
    /// Whether the next segments have a new generation or epoch.
    pub has_announcement: bool,
    pub follower_lease: Option<FollowerLease>,
    pub last_ping: Option<PingSummary>,
}

impl Session {
    pub fn new(record: &MemberRecord, location: Location) -> Self {
        Self {
            peer_id: record.peer_id,
            placement_hash: record.placement_hash,
            prefix: record.get_prefix(),
            location,
            link: Link::to_viewer(&record.session_key),

            message_budget: TokenBucket::new(MESSAGES_PER_SECOND, MESSAGES_PER_SECOND),
            request_budget: TokenBucket::new(REQUESTS_PER_SECOND, REQUEST_BURST),
            signalling_budget: TokenBucket::new(SIGNALLING_BYTES_PER_SECOND, SIGNALLING_BURST_SIZE),
            pong_budget: TokenBucket::new(PONG_BYTES_PER_SECOND, PONG_BURST_SIZE),
            switch_budget: TokenBucket::new(SWITCHES_PER_SECOND, SWITCH_BURST),
            padding_budget: TokenBucket::new(PADDING_PER_SECOND, PADDING_BURST),
            stream_blocked_until: Time::MIN,
            certificate_usage: Usage::default(),
            own_path: None,
            connection: None,
            block_key_period: 0,
            control_key: ControlKey::to_viewer(&record.session_key),
            report_half: None,
            stream: None,
            is_stream_used: false,
            is_scheduled: false,
            queued_segment_count: 0,
            has_held_delta: false,
            has_announcement: false,
            follower_lease: None,
            last_ping: None,
        }
    }

    pub fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub fn placement_hash(&self) -> u64 {
        self.placement_hash
    }

    pub fn prefix(&self) -> Option<IpAddr> {
        self.prefix
    }

    pub fn location(&self) -> Location {
        self.location
    }

    pub fn connection(&self) -> Option<ConnectionId> {
        self.connection
    }

    pub fn stream(&self) -> Option<&ControlStream> {
        self.stream.as_ref()
    }

    pub fn is_stream_used(&self) -> bool {
        self.is_stream_used
    }

    pub fn set_location(&mut self, location: Location) {
        self.location = location;
    }

    pub fn set_connection(&mut self, connection: Option<ConnectionId>) {
        self.connection = connection;
    }

    /// Returns whether a ping has proven the member's UDP address to this process.
    pub fn has_proven_ping(&self) -> bool {
        self.own_path.is_some()
    }

    pub fn set_own_path(&mut self, address: Option<SocketAddr>) {
        self.own_path = address;
    }

    /// Replaces the control stream, or removes it if `id` is `None`.
    pub fn reset_stream(&mut self, id: Option<ControlStreamId>) {
        self.stream = id.map(|id| ControlStream::new(id, self.control_key));
        (self.is_stream_used, self.block_key_period) = (false, 0);
        self.queued_segment_count = 0;
    }

    /// Returns the stream that a member that joins with `claimed_id` has to open, if any. A takeover's
    /// stream is kept, because the member may have adopted it since it sent the join.
    pub fn select_stream(
        &mut self,
        claimed_id: Option<ControlStreamId>,
        new_id: ControlStreamId,
    ) -> Option<ControlStreamId> {
        let current_id = self.stream().map(ControlStream::id);
        if current_id.is_none() || (self.is_stream_used && current_id != claimed_id) {
            self.reset_stream(Some(new_id));
        }
        self.is_stream_used = true;
        self.stream()
            .map(ControlStream::id)
            .filter(|id| Some(*id) != claimed_id)
    }

    /// Returns whether the member has yet to be sent the block keys of `period`.
    pub fn update_block_key_period(&mut self, period: u32) -> bool {
        std::mem::replace(&mut self.block_key_period, period) != period
    }

    /// Returns whether the member may send one more message.
    fn take_message_token(&mut self, now: Time) -> bool {
        self.message_budget.try_take(now, 1.0)
    }

    /// Returns whether the member may have `size` more bytes of signalling forwarded.
    pub fn take_signalling_tokens(&mut self, now: Time, size: usize) -> bool {
        size <= MAX_SIGNALLING_SIZE
            && self
                .signalling_budget
                .try_take(now, (size + SIGNALLING_OVERHEAD) as f64)
    }

    pub fn take_switch_token(&mut self, now: Time) -> bool {
        self.switch_budget.try_take(now, 1.0)
    }

    /// Takes `count` datagrams of padding, if that leaves `reserve_ratio` of the member's budget.
    pub fn take_padding_tokens(&mut self, now: Time, count: u16, reserve_ratio: f64) -> bool {
        (self.padding_budget).try_take_above(now, count.into(), reserve_ratio)
    }

    /// Returns whether a ping may draw `reply` although the uplink is busy.
    pub fn take_pong_tokens(&mut self, now: Time, reply: &Message) -> bool {
        (self.pong_budget).try_take(now, reply.estimate_wire_size() as f64)
    }

    /// Takes a token of `budget` within the member's fair share.
    pub fn take_certificate_token(&mut self, now: Time, budget: &mut FairBudget) -> bool {
        budget.try_take(now, &mut self.certificate_usage)
    }

    /// Authenticates `datagram`, and charges it to the member's budget of messages or of requests.
    pub fn open_signal(
        &mut self,
        now: Time,
        stream: StreamId,
        datagram: Datagram,
    ) -> Result<Signal, DatagramOutcome> {
        let Message::Signal(signal) = self.link.open(stream, datagram)? else {
            return Err(DatagramOutcome::Ignored);
        };
        let (budget, cost) = match signal {
            Signal::Block(_) => (&mut self.request_budget, 1.0),
            _ if signal.is_padded() => (&mut self.message_budget, PADDED_SIGNAL_COST),
            _ => (&mut self.message_budget, 1.0),
        };
        (budget.try_take(now, cost).then_some(signal)).ok_or(DatagramOutcome::RateLimited)
    }

    /// Replaces `datagram` with the authenticated `message`. Returns its path, which is the member's own
    /// unless `path` is set, and its second fragment. Returns `None` if the member has no path.
    pub fn seal_message(
        &mut self,
        message: &Message,
        state: MemberState,
        path: Option<Path>,
        datagram: &mut Vec<u8>,
    ) -> Option<(Path, Option<Vec<u8>>)> {
        let tunnel = self.connection.map(Path::Tunnel);
        // Before the first ping, a segment could overtake the welcome that has its key.
        let precedes_ping =
            !self.has_proven_ping() && matches!(message, Message::Signal(Signal::Segment(_)));
        let udp_path = (state.address)
            .filter(|_| !precedes_ping || tunnel.is_none())
            .map(|address| Path::Udp(self.own_path.unwrap_or(address)));
        let path = path.or(udp_path).or(tunnel)?;
        self.link.seal(Origin::Splitter, message, datagram);
        let needs_split = state.needs_small_datagrams
            && message.content().is_some()
            && matches!(path, Path::Udp(_));
        Some((
            path,
            needs_split
                .then(|| self.link.split_datagram(Origin::Splitter, datagram))
                .flatten(),
        ))
    }

    pub fn push_notice(&mut self, now: Time, notice: &Notice, urgency: Urgency) {
        self.has_announcement |= matches!(notice, Notice::Takeover(_) | Notice::EpochStart(_));
        if let Some(stream) = &mut self.stream {
            stream.push_message(now, &encode_message(notice), urgency);
        }
    }

    pub fn extend_retransmissions(&mut self) {
        self.stream
            .iter_mut()
            .for_each(ControlStream::extend_retransmissions);
    }

    /// Returns the messages that `segment` completes, as far as the message budget allows. It applies
    /// to reports: a roster state is not sent again, and signalling has a budget of its own.
    pub fn handle_segment(&mut self, now: Time, segment: Segment) -> Vec<MemberMessage> {
        self.is_stream_used |= self.has_stream(Some(segment.acknowledgement));
        let Some(stream) = (self.stream.as_mut()).filter(|_| now >= self.stream_blocked_until)
        else {
            return Vec::new();
        };
        let previous_count = stream.received_message_count();
        let messages = stream.handle_segment(now, segment);
        let message_count = (stream.received_message_count() - previous_count) as u32;
        self.stream_blocked_until = self.stream_blocked_until.max(now - STREAM_BURST_DURATION)
            + STREAM_MESSAGE_INTERVAL * message_count;
        (messages
            .iter()
            .filter_map(|bytes| decode_message(bytes).ok()))
        .filter(|message| {
            !matches!(message, MemberMessage::Report(..)) || self.take_message_token(now)
        })
        .collect()
    }

    /// Returns the message that `half` completes.
    pub fn handle_report_half(&mut self, half: ReportHalf) -> Option<MemberMessage> {
        let Some(other) = (self.report_half)
            .take_if(|other| other.sent_at == half.sent_at && other.is_first != half.is_first)
        else {
            self.report_half = Some(Box::new(half));
            return None;
        };
        let mut halves = [half.bytes, other.bytes];
        halves.rotate_left(other.is_first.into());
        decode_message(&halves.concat()).ok()
    }

    /// Returns whether `acknowledgement` is of this session's stream.
    pub fn has_stream(&self, acknowledgement: Option<Acknowledgement>) -> bool {
        acknowledgement.map(|other| other.stream_id) == self.stream().map(ControlStream::id)
    }

    pub fn handle_acknowledgement(&mut self, now: Time, acknowledgement: Option<Acknowledgement>) {
        self.is_stream_used |= self.has_stream(acknowledgement);
        if let Some(stream) = &mut self.stream {
            stream.handle_acknowledgement(now, acknowledgement);
        }
    }

    /// Records that `segment` has left the queue. Returns whether a roster delta has waited for that.
    pub fn record_transmission(&mut self, now: Time, segment: &Segment) -> bool {
        let stream = self.stream.as_mut();
        let Some(stream) = stream.filter(|stream| stream.id() == segment.acknowledgement.stream_id)
        else {
            return false;
        };
        if !segment.bytes.is_empty() {
            stream.record_transmission(now);
        }
        self.queued_segment_count = self.queued_segment_count.saturating_sub(1);
        self.queued_segment_count == 0 && std::mem::take(&mut self.has_held_delta)
    }

    pub fn poll_segment(&mut self, now: Time, queue_delay: Duration) -> Option<Segment> {
        let stream = self.stream.as_mut()?;
        stream.set_queue_delay(queue_delay);
        stream.poll_segment(now)
    }
}
