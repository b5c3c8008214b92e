//! Decides whether the viewer has lost its splitter, and tells the group's other splitters while it has.
//!
//! Manifests alone prove nothing. Teammates can withhold them from a viewer whose splitter lives, and a
//! cache or a successor can supply them after it has failed. So only an unanswered ping makes it silent.

use std::time::Duration;

use proofcast_proto::wire::Acceptance;
use proofcast_proto::{BlockId, Time, millis};

use super::{
    MAX_TAKEOVER_DELAY, PING_RETRY_INTERVAL, STALL_THRESHOLD, STANDBY_PING_INTERVAL, SplitterPaths,
};

/// A pong arrives within this time after the shortest round trip, unless it is lost or queued.
const PONG_JITTER: Duration = millis(50);

/// After a stall, a distant viewer waits no longer for a pong. That can still arrive before a takeover.
const MAX_STALLED_PONG_DELAY: Duration = millis(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ActiveState {
    Serving,
    /// It answers, but has had no media for [`Acceptance::MEDIA_TIMEOUT`], or three empty blocks in a row.
    Starved,
    /// It has ignored three pings in a row, or one after an offer or during a stall.
    Silent,
}

impl SplitterPaths {
    pub fn is_active_silent(&self, now: Time) -> bool {
        self.get_active_state(now) == ActiveState::Silent
    }

    /// Returns when the viewer last had a sign that its group works. While every splitter of the group ignores its
    /// pings, manifests are none: they may come from a cache, or from teammates that have moved without it.
    pub fn find_last_sign_of_group(&self) -> Time {
        let is_group_silent = !self.is_tunneled() && self.are_all_pings_ignored();
        (self.pong_awaited_since.filter(|_| is_group_silent))
            .map_or(self.manifest_received_at, |since| {
                since.min(self.manifest_received_at)
            })
    }

    /// Returns for how long the active splitter has not answered, if no other splitter of the group does.
    pub fn get_group_silence(&self, now: Time) -> Option<Duration> {
        let is_silent = self.are_all_pings_ignored() && !self.pauses.lacks_cpu();
        is_silent.then(|| match self.is_tunneled() {
            true => now - self.last_received_at,
            false => self.get_pong_delay(now),
        })
    }

    fn are_all_pings_ignored(&self) -> bool {
        !self.is_splitter_busy() && self.paths.iter().all(|path| path.unanswered_count > 1)
    }

    /// Returns whether to follow a splitter that takes over without the active one's consent.
    pub fn accepts_takeover(&self, now: Time) -> bool {
        self.is_active_quiet(now) || self.get_active_state(now) != ActiveState::Serving
    }

    /// Checks the active splitter, which the one at `address` cannot hear, and answers that one.
    pub fn handle_offer(&mut self, address: std::net::SocketAddr) {
        self.has_offer = true;
        for (index, path) in self.paths.iter_mut().enumerate() {
            if path.unanswered_count == 0 && (index == 0 || path.address == address) {
                path.advance_ping(PONG_JITTER);
            }
        }
    }

    /// Sets the acceptance of the next pings, and makes those due that decide or carry it.
    pub(super) fn update_acceptance(&mut self, now: Time, first_missing_block: BlockId) {
        let stalled_at = self.manifest_received_at + STALL_THRESHOLD;
        if now >= stalled_at
            && self.plain_pong_awaited_since.is_none()
            && self.paths[0].pinged_at < stalled_at
            && self.is_active_quiet(now)
            && !self.is_splitter_busy()
        {
            self.paths[0].advance_ping(Duration::ZERO);
        }
        let state = self.get_active_state(now);
        self.accepting_since =
            (state != ActiveState::Serving).then(|| self.accepting_since.unwrap_or(now));
        let previous = self.report.acceptance.take();
        let Some(duration) = self.accepting_since.map(|since| now - since) else {
            return;
        };
        let is_splitter_silent = self.is_active_silent(now);
        self.report.acceptance = Some(Acceptance {
            is_splitter_silent,
            duration_ms: u16::try_from(duration.as_millis()).unwrap_or(u16::MAX),
            first_missing_block,
        });
        let interval = match previous {
            None => Duration::ZERO,
            _ if is_splitter_silent && duration < MAX_TAKEOVER_DELAY => Acceptance::REPEAT_INTERVAL,
            _ => (duration / 2).clamp(Acceptance::REPEAT_INTERVAL, STANDBY_PING_INTERVAL),
        };
        // An active splitter that answers but is silent has begun another generation.
        let first_index = usize::from(!is_splitter_silent || self.paths[0].unanswered_count > 0);
        (self.paths[first_index..].iter_mut()).for_each(|path| path.advance_ping(interval));
    }

    fn get_active_state(&self, now: Time) -> ActiveState {
        let pong_delay = self.round_trip.unwrap_or_default() + PONG_JITTER;
        let timeout = match self.is_active_quiet(now) {
            true => pong_delay.min(MAX_STALLED_PONG_DELAY),
            false if self.has_offer => pong_delay + PONG_JITTER,
            false => pong_delay + PING_RETRY_INTERVAL * 2,
        };
        // The pongs of a viewer that lacks CPU wait in its own socket, so earlier ones count for longer.
        let is_behind = self.pauses.lacks_cpu()
            && now - self.manifest_received_at.max(self.last_received_at) < super::PONG_TIMEOUT;
        if self.is_tunneled() || !self.is_address_proven || is_behind {
            ActiveState::Serving
        } else if (self.plain_pong_awaited_since)
            .is_some_and(|since| now - since >= timeout + self.get_queue_delay() * 2)
        {
            ActiveState::Silent
        } else if Acceptance::is_starved(
            now,
            self.media_received_at.max(self.selected_at),
            Some(self.manifest_received_at).filter(|_| !self.is_stream_slow),
        ) {
            ActiveState::Starved
        } else {
            ActiveState::Serving
        }
    }

    /// Returns whether neither a manifest nor a pong of the active splitter has arrived lately.
    fn is_active_quiet(&self, now: Time) -> bool {
        now - self.manifest_received_at.max(self.last_received_at) >= STALL_THRESHOLD
    }
}
