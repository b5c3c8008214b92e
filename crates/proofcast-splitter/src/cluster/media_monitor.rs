//! Whether this process receives media, from whichever sealer.

use std::time::Duration;

use proofcast_proto::wire::Acceptance;
use proofcast_proto::{Time, millis};

use crate::server_message::MediaState;

/// Each redirect doubles the interval until the next, up to this, because the encoder may have stopped for all.
const MAX_REDIRECT_INTERVAL: Duration = millis(8_000);

pub struct MediaMonitor {
    /// The first and the last arrival of the latest run without an outage.
    run: Option<(Time, Time)>,
    redirected_at: Time,
}

impl MediaMonitor {
    pub fn new(now: Time) -> Self {
        Self {
            run: None,
            redirected_at: now,
        }
    }

    pub fn record_media(&mut self, now: Time) {
        let run = (self.run).filter(|_| self.get_state(now) != MediaState::Absent);
        self.run = Some((run.map_or(now, |(first_at, _)| first_at), now));
    }

    pub fn get_state(&self, now: Time) -> MediaState {
        match self.run {
            Some((first_at, last_at)) if now - last_at < Acceptance::MEDIA_TIMEOUT => {
                let is_steady = last_at - first_at >= Acceptance::MEDIA_TIMEOUT
                    && now - last_at < Acceptance::MEDIA_TIMEOUT / 2;
                match is_steady {
                    true => MediaState::Steady,
                    false => MediaState::Recent,
                }
            }
            _ => MediaState::Absent,
        }
    }

    /// Returns whether members should try the group's other processes now, because this one has no media.
    pub fn poll_redirect(&mut self, now: Time) -> bool {
        let interval = (self.run).map_or(MAX_REDIRECT_INTERVAL, |(_, last_at)| {
            (self.redirected_at - last_at).min(MAX_REDIRECT_INTERVAL)
        });
        let is_due =
            self.get_state(now) == MediaState::Absent && now - self.redirected_at >= interval;
        if is_due {
            self.redirected_at = now;
        }
        is_due
    }
}
