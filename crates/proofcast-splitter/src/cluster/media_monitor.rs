//! Whether this process receives media, from whichever sealer.

use std::time::Duration;

use proofcast_proto::wire::Acceptance;
use proofcast_proto::{Time, millis};

/// Each redirect doubles the interval until the next, up to this, because the encoder may have stopped for all.
const MAX_REDIRECT_INTERVAL: Duration = millis(8_000);

pub struct MediaMonitor {
    /// The first and the last arrival of the latest run without an outage.
    run: Option<(Time, Time)>,
    /// When the last block arrived, with or without media.
    block_at: Time,
    /// A slow stream counts as no media.
    is_slow: bool,
    redirected_at: Time,
    /// Whether a viewer has joined since then.
    has_newcomer: bool,
}

impl MediaMonitor {
    pub fn new(now: Time) -> Self {
        Self {
            run: None,
            block_at: now,
            is_slow: false,
            redirected_at: now,
            has_newcomer: false,
        }
    }

    /// Returns whether that is a change.
    pub fn set_slow_stream(&mut self, is_slow: bool) -> bool {
        std::mem::replace(&mut self.is_slow, is_slow) != is_slow
    }

    pub fn record_newcomer(&mut self) {
        self.has_newcomer = true;
    }

    pub fn record_block(&mut self, now: Time, has_media: bool) {
        self.block_at = now;
        if self.is_slow || !has_media {
            return;
        }
        let run = (self.run).filter(|_| self.has_media(now));
        self.run = Some((run.map_or(now, |(first_at, _)| first_at), now));
    }

    /// Returns false while the media has just begun or just stopped, which the viewers of another process
    /// may not have seen yet.
    pub fn is_steady(&self, now: Time) -> bool {
        self.run.is_some_and(|(first_at, last_at)| {
            last_at - first_at >= Acceptance::MEDIA_TIMEOUT
                && now - last_at < Acceptance::MEDIA_TIMEOUT / 2
        })
    }

    /// Returns whether members should try the group's other processes now, because this one has no media.
    /// Empty blocks hasten that only without `has_other_feed`, because another feed can still fill the gap.
    pub fn poll_redirect(&mut self, now: Time, has_other_feed: bool) -> bool {
        let interval = (self.run).map_or(MAX_REDIRECT_INTERVAL, |(_, last_at)| {
            (self.redirected_at - last_at).min(MAX_REDIRECT_INTERVAL)
        });
        let interval = if self.has_newcomer {
            interval.min(Acceptance::MEDIA_TIMEOUT)
        } else {
            interval
        };
        let is_starved = (self.run).is_none_or(|(_, last_at)| {
            let block_at = Some(self.block_at).filter(|_| !self.is_slow && !has_other_feed);
            Acceptance::is_starved(now, last_at, block_at)
        });
        let is_due = is_starved && now - self.redirected_at >= interval;
        if is_due {
            (self.redirected_at, self.has_newcomer) = (now, false);
        }
        is_due
    }

    pub fn has_media(&self, now: Time) -> bool {
        (self.run).is_some_and(|(_, last_at)| now - last_at < Acceptance::MEDIA_TIMEOUT)
    }
}
