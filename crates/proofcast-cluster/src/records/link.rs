//! The exchange of records with one other node: detects lost messages, and asks for a snapshot then.

use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{Time, millis};

use super::message::{LogPosition, RecordBody, RecordMessage};

/// Also the minimum interval between two snapshots for one node.
pub const HEARTBEAT_INTERVAL: Duration = millis(100);

/// Anyone can make keys and sign forgeries with them, so this bounds the signature checks and the
/// growth of the store that a stolen edge key causes. A burst covers 20% attackers in ten teams.
const SUBMISSIONS_PER_SECOND: f64 = 200.0;
const SUBMISSION_BURST: f64 = 1_000.0;

/// An edge that starts reads a million bans at once. One that keeps asking for them gets 0.7 MB/s.
const LOG_ENTRIES_PER_SECOND: f64 = 20_000.0;
const LOG_ENTRY_BURST: f64 = 1_000_000.0;

/// Twice what an edge sends.
const FIGURES_PER_SECOND: f64 = 2.0;

pub struct Link {
    pub is_core: bool,
    /// On an edge, how far it has read the other node's log. On a core node, how far the edge has read.
    pub read_position: LogPosition,
    /// The count of log entries that the edge has or has been sent.
    pub sent_log_count: usize,
    /// Whether the other node's latest requested snapshot has arrived whole.
    pub has_snapshot: bool,
    request_id: u32,
    next_sequence: u64,
    /// The other node's latest request, and the latest that was answered.
    peer_request_id: Option<u32>,
    snapshot_id: Option<u32>,
    sent_count: u64,
    heard_at: Time,
    heartbeat_at: Time,
    snapshot_sent_at: Time,
    submission_budget: TokenBucket,
    figure_budget: TokenBucket,
    log_budget: TokenBucket,
}

impl Link {
    /// `request_id` must differ from those of the process's predecessors.
    pub fn new(is_core: bool, request_id: u32) -> Self {
        Self {
            is_core,
            read_position: LogPosition::default(),
            sent_log_count: 0,
            has_snapshot: false,
            request_id,
            next_sequence: 0,
            peer_request_id: None,
            snapshot_id: None,
            sent_count: 0,
            heard_at: Time::MIN,
            heartbeat_at: Time::MIN,
            snapshot_sent_at: Time::MIN,
            submission_budget: TokenBucket::new(SUBMISSIONS_PER_SECOND, SUBMISSION_BURST),
            log_budget: TokenBucket::new(LOG_ENTRIES_PER_SECOND, LOG_ENTRY_BURST),
            figure_budget: TokenBucket::new(FIGURES_PER_SECOND, FIGURES_PER_SECOND),
        }
    }

    pub fn is_heard(&self, now: Time) -> bool {
        now < self.heard_at + 4 * HEARTBEAT_INTERVAL
    }

    pub fn has_sent_snapshot(&self) -> bool {
        self.snapshot_id.is_some()
    }

    /// Returns whether everything up to `message` has arrived since the latest request.
    pub fn record_message(&mut self, now: Time, message: &RecordMessage) -> bool {
        self.heard_at = now;
        if let RecordBody::Heartbeat(heartbeat) = &message.body {
            self.peer_request_id = Some(heartbeat.request_id);
        }
        if message.snapshot_id != Some(self.request_id) {
            return false;
        }
        let is_next = message.sequence == self.next_sequence;
        match is_next {
            true => self.next_sequence += 1,
            false => self.request_snapshot(),
        }
        self.has_snapshot |= is_next && matches!(message.body, RecordBody::Heartbeat(_));
        is_next
    }

    /// A submission that exceeds the budget counts as lost, so the edge repeats it.
    pub fn take_submission_token(&mut self, now: Time) -> bool {
        let has_token = self.submission_budget.try_take(now, 1.0);
        if !has_token && self.snapshot_id.is_some() {
            self.request_snapshot();
        }
        has_token
    }

    pub fn take_figure_token(&mut self, now: Time) -> bool {
        self.figure_budget.try_take(now, 1.0)
    }

    pub fn take_log_tokens(&mut self, now: Time, entry_count: usize) -> bool {
        self.log_budget.try_take(now, entry_count as f64)
    }

    pub fn request_snapshot(&mut self) {
        (self.request_id, self.next_sequence) = (self.request_id.wrapping_add(1), 0);
        self.has_snapshot = false;
        self.schedule_heartbeat();
    }

    pub fn schedule_heartbeat(&mut self) {
        self.heartbeat_at = Time::MIN;
    }

    /// Returns whether to send a snapshot now. A heartbeat then follows it, and so marks its end.
    pub fn poll_snapshot(&mut self, now: Time) -> bool {
        let is_due = self.peer_request_id != self.snapshot_id
            && now >= self.snapshot_sent_at + HEARTBEAT_INTERVAL;
        if is_due {
            (self.snapshot_id, self.sent_count) = (self.peer_request_id, 0);
            self.snapshot_sent_at = now;
            self.schedule_heartbeat();
        }
        is_due
    }

    pub fn is_heartbeat_due(&self, now: Time) -> bool {
        now >= self.heartbeat_at
    }

    /// Returns the request ID for a heartbeat that is due.
    pub fn poll_heartbeat(&mut self, now: Time) -> Option<u32> {
        self.is_heartbeat_due(now).then(|| {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.request_id
        })
    }

    pub fn create_message(&mut self, body: RecordBody) -> RecordMessage {
        self.sent_count += 1;
        RecordMessage {
            snapshot_id: self.snapshot_id,
            sequence: self.sent_count - 1,
            body,
        }
    }
}
