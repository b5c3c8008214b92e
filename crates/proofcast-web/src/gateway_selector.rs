//! Decides when the tab opens a WebSocket, and to which gateway.
//!
//! A tab stays with a gateway only while the active splitter answers through it. The current
//! WebSocket remains in use until another has opened.

use std::time::Duration;

use proofcast_proto::wire::Refusal;
use proofcast_proto::{Time, millis};
use proofcast_viewer::ViewerEvent;

/// A splitter answers most messages, so the gateway is probed only after this long without a reply.
const PROBE_DELAY: Duration = millis(250);

/// A WebSocket has failed if a probe is unanswered for this long plus one round trip.
const PROBE_TIMEOUT: Duration = millis(400);

/// A gateway through which no active splitter answers for this long may be cut off. It exceeds a takeover.
const SPLITTER_TIMEOUT: Duration = millis(3_000);

/// Added to `SPLITTER_TIMEOUT`: two for each connection of a join that is redirected twice.
const JOIN_ROUND_TRIP_COUNT: u32 = 6;

/// A host without power answers nothing, so the next gateway is tried in parallel after this long.
const ATTEMPT_INTERVAL: Duration = millis(250);

/// The next two delays are a quarter of the outage so far, and at least this long.
const MIN_DELAY: Duration = millis(250);

/// Between two attempts at one gateway.
const MAX_RETRY_DELAY: Duration = millis(1_000);

/// From the opening of a WebSocket that works to the attempt that would replace it.
const MAX_REPLACEMENT_DELAY: Duration = millis(3_000);

pub struct GatewaySelector {
    /// In the order of the link.
    gateways: Vec<Gateway>,
    last_attempt_index: usize,
    socket: Option<Socket>,
    /// The time of the first attempt since an active splitter last answered.
    outage_started_at: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Gateway {
    attempted_at: Option<Time>,
    is_pending: bool,
    /// In the current outage.
    failure: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    NoConnection,
    NoActiveSplitter,
}

struct Socket {
    gateway_index: usize,
    opened_at: Time,
    /// The duration of the handshake, until the first probe has measured less.
    round_trip: Duration,
    has_sent_probe: bool,
    /// When the first message was sent that nothing has followed from the gateway.
    awaited_since: Option<Time>,
    probed_at: Option<Time>,
    /// Since when the viewer has waited on this socket for an answer of an active splitter.
    splitter_awaited_since: Option<Time>,
    is_refused: bool,
}

impl GatewaySelector {
    /// `gateway_count` must not be 0. `random_number` selects the first gateway.
    pub fn new(gateway_count: usize, random_number: usize) -> Self {
        Self {
            gateways: vec![Gateway::default(); gateway_count],
            last_attempt_index: random_number % gateway_count,
            socket: None,
            outage_started_at: None,
        }
    }

    /// Returns the index of a gateway to which to open a WebSocket now.
    pub fn poll_attempt(&mut self, now: Time) -> Option<usize> {
        let outage_duration = now - self.outage_started_at.unwrap_or(now);
        let delay = (outage_duration / 4).max(MIN_DELAY);
        let has_elapsed = |since: Option<Time>, delay| since.is_none_or(|time| now - time >= delay);
        if let Some(socket) = &self.socket {
            let failure = socket.find_failure(now)?;
            self.gateways[socket.gateway_index].failure = Some(failure);
            if failure == Failure::NoActiveSplitter
                && !has_elapsed(Some(socket.opened_at), delay.min(MAX_REPLACEMENT_DELAY))
            {
                return None;
            }
        }
        let last = self.gateways[self.last_attempt_index];
        if last.is_pending && !has_elapsed(last.attempted_at, ATTEMPT_INTERVAL) {
            return None;
        }
        let count = self.gateways.len();
        let mut indices = (1..=count).map(|offset| (self.last_attempt_index + offset) % count);
        let index = indices.find(|index| {
            let gateway = self.gateways[*index];
            !gateway.is_pending && has_elapsed(gateway.attempted_at, delay.min(MAX_RETRY_DELAY))
        })?;
        let gateway = &mut self.gateways[index];
        (gateway.attempted_at, gateway.is_pending) = (Some(now), true);
        self.last_attempt_index = index;
        self.outage_started_at.get_or_insert(now);
        Some(index)
    }

    /// Returns whether the WebSocket of this attempt replaces the current one.
    pub fn handle_attempt_opened(&mut self, now: Time, gateway_index: usize) -> bool {
        let gateway = &mut self.gateways[gateway_index];
        gateway.is_pending = false;
        let (attempted_at, previous_failure) = (gateway.attempted_at, gateway.failure);
        // Otherwise a near gateway that is cut off would win every race against a distant one.
        let is_better = |socket: &Socket| {
            self.gateways[socket.gateway_index].failure == Some(Failure::NoActiveSplitter)
                && previous_failure != Some(Failure::NoActiveSplitter)
        };
        let is_needed = (self.socket.as_ref())
            .is_none_or(|socket| socket.find_failure(now).is_some() || is_better(socket));
        if is_needed {
            let failure = &mut self.gateways[gateway_index].failure;
            failure.take_if(|failure| *failure == Failure::NoConnection);
            self.socket = Some(Socket {
                gateway_index,
                opened_at: now,
                round_trip: now - attempted_at.unwrap_or(now),
                has_sent_probe: false,
                awaited_since: None,
                probed_at: None,
                splitter_awaited_since: Some(now),
                is_refused: false,
            });
        }
        is_needed
    }

    pub fn handle_attempt_failed(&mut self, gateway_index: usize) {
        let gateway = &mut self.gateways[gateway_index];
        (gateway.is_pending, gateway.failure) = (false, Some(Failure::NoConnection));
    }

    pub fn handle_socket_closed(&mut self) {
        if let Some(socket) = self.socket.take() {
            (self.gateways[socket.gateway_index].failure).get_or_insert(Failure::NoConnection);
        }
    }

    /// Returns whether to send a probe now.
    pub fn poll_probe(&mut self, now: Time) -> bool {
        let Some(socket) = &mut self.socket else {
            return false;
        };
        let is_overdue = (socket.awaited_since).is_some_and(|time| now - time >= PROBE_DELAY);
        let is_due = !socket.has_sent_probe || (is_overdue && socket.probed_at.is_none());
        if is_due {
            (socket.has_sent_probe, socket.probed_at) = (true, Some(now));
        }
        is_due
    }

    pub fn record_transmit(&mut self, now: Time) {
        if let Some(socket) = &mut self.socket {
            socket.awaited_since.get_or_insert(now);
        }
    }

    pub fn record_reply(&mut self, now: Time, is_probe_reply: bool) {
        if let Some(socket) = &mut self.socket {
            (socket.awaited_since, socket.probed_at) = (None, None);
            if is_probe_reply {
                socket.round_trip = socket.round_trip.min(now - socket.opened_at);
            }
        }
    }

    /// `silence` is set if the viewer has a session whose splitter does not answer.
    pub fn handle_event(&mut self, now: Time, event: &ViewerEvent, silence: Option<Duration>) {
        let Some(socket) = &mut self.socket else {
            return;
        };
        match event {
            ViewerEvent::Connect { .. } => {
                let started_at = (now - silence.unwrap_or_default()).max(socket.opened_at);
                socket.splitter_awaited_since.get_or_insert(started_at);
            }
            ViewerEvent::WelcomeRejected(_) | ViewerEvent::Refused(Refusal::UnknownGateway) => {
                socket.is_refused = true
            }
            ViewerEvent::Refused(Refusal::NotActive) => {}
            // Another gateway may reach the splitter of the session. In a surge it would only add joins.
            ViewerEvent::Refused(refusal)
                if silence.is_none() || *refusal == Refusal::Overloaded =>
            {
                self.record_service()
            }
            _ => {}
        }
    }

    /// Notes that an active splitter answers. A standby's pongs and redirects do not count.
    pub fn record_service(&mut self) {
        // The viewer notices a silent socket later than a probe does.
        if let Some(socket) = (self.socket.as_mut()).filter(|socket| socket.probed_at.is_none()) {
            (socket.splitter_awaited_since, socket.is_refused) = (None, false);
            self.outage_started_at = None;
            (self.gateways.iter_mut()).for_each(|gateway| gateway.failure = None);
        }
    }

    /// Returns how far the best gateway has got, if every one has failed in the current outage.
    pub fn find_common_failure(&self) -> Option<Failure> {
        (self.gateways.iter()).try_fold(Failure::NoConnection, |best, gateway| {
            Some(best.max(gateway.failure?))
        })
    }
}

impl Socket {
    fn find_failure(&self, now: Time) -> Option<Failure> {
        let has_expired =
            |since: Option<Time>, timeout| since.is_some_and(|time| now - time >= timeout);
        if has_expired(self.probed_at, PROBE_TIMEOUT + self.round_trip) {
            return Some(Failure::NoConnection);
        }
        let timeout = SPLITTER_TIMEOUT + self.round_trip * JOIN_ROUND_TRIP_COUNT;
        (self.is_refused || has_expired(self.splitter_awaited_since, timeout))
            .then_some(Failure::NoActiveSplitter)
    }
}

#[cfg(test)]
mod tests;
