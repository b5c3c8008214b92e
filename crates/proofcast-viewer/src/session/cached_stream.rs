//! Follows the live documents of a cache while no splitter tells the viewer of its stream.

use super::{SessionEvent, SplitterSession, paths};
use proofcast_proto::cache::VerifiedLiveDocument;
use proofcast_proto::{Time, millis};

/// A member follows its cache's live document once its splitter has been silent for this long. Most
/// takeovers are announced sooner.
const CACHE_FALLBACK_DELAY: std::time::Duration = millis(1_200);

/// A group has at least this long to answer a member after the first live document of a silence.
const MIN_ANSWER_WAIT: std::time::Duration = millis(1_000);

impl SplitterSession {
    /// Stops waiting for a splitter's word on the cache's stream.
    pub fn finish_cache_check(&mut self) {
        if !std::mem::replace(&mut self.is_cache_check_finished, true) {
            (self.played_match).assign_number(self.follower.get_cached_match());
            self.push_event(SessionEvent::CacheCheckFinished);
        }
    }

    /// Returns whether no splitter tells the viewer of the epochs and the end of its stream.
    pub fn needs_live_document(&self, now: Time) -> bool {
        self.is_ahead_of_session()
            || (self.paths())
                .is_none_or(|paths| paths.get_silence(now) >= Some(CACHE_FALLBACK_DELAY))
    }

    /// Returns whether the cache has led the viewer to another epoch than that of its session.
    pub(super) fn is_ahead_of_session(&self) -> bool {
        let epoch = self.epochs().current().map(|epoch| epoch.number());
        (self.paths()).is_some_and(|paths| Some(paths.epoch()) != epoch)
    }

    /// Notes a live document. After an outage of its own, a member first gives its group time to answer.
    /// A document within the time of a takeover rules a long outage out.
    fn has_lineage_stalled(&mut self, now: Time) -> bool {
        self.paths.as_ref().is_none_or(|paths| {
            let received_at = paths.manifest_received_at();
            (self.idle_cache_since).take_if(|since| *since < received_at);
            let since = match now - received_at < paths::MAX_TAKEOVER_DELAY {
                true => received_at.max(now + MIN_ANSWER_WAIT - paths::MAX_TAKEOVER_DELAY),
                false => now,
            };
            now - *self.idle_cache_since.get_or_insert(since) >= paths::MAX_TAKEOVER_DELAY
        })
    }

    /// Starts, follows or ends the stream, if [`Self::needs_live_document`]. Returns whether it follows `live`.
    pub fn handle_live_document(
        &mut self,
        now: Time,
        unix_time_s: u64,
        live: &VerifiedLiveDocument,
        accepts_any_lineage: bool,
    ) -> bool {
        // A splitter's answer rules out a replay, where a clock that is behind cannot.
        if !self.needs_live_document(now)
            || live.epoch().stream() != self.stream()
            || (live.is_postdated(unix_time_s) && !self.has_join_answer)
        {
            return false;
        }
        self.handle_match_times(now, live.match_times);
        if self.played_match.precedes(live.match_number) {
            self.end_playback();
            return false;
        }
        let is_last = live.end_position.is_some();
        if self.played_match.follows(live.match_number) {
            if is_last {
                self.await_corrected_match();
            }
            return false;
        }
        self.played_match.record_running_match(live.match_number);
        if is_last
            && self.played_match.number().is_some()
            && !self.follower.is_current_lineage(&live.certificate)
        {
            self.end_match(None);
        }
        let may_change_lineage =
            self.has_lineage_stalled(now) && accepts_any_lineage && !self.played_match.has_ended();
        let events = (self.follower).continue_from_live_document(now, live, may_change_lineage);
        if self.is_ahead_of_session() {
            // A pong of the previous epoch must not end the search.
            self.reconnect_control(now);
        }
        let is_followed = !events.is_empty();
        if is_followed && is_last {
            self.played_match.mark_ended();
        }
        if self.is_cache_check_finished {
            (self.played_match).assign_number(self.follower.get_cached_match());
        }
        self.push_events(events);
        is_followed
    }

    pub(super) fn check_cached_stream(&mut self, now: Time) {
        if self.follower.is_cached_stream_invalid() {
            self.reject_cached_stream(now);
        }
    }

    /// The holder of a revoked key may have named any match.
    pub(super) fn reject_cached_stream(&mut self, now: Time) {
        if let Some(event) = self.follower.reject_cached_stream() {
            self.push_event(event);
            if std::mem::take(&mut self.played_match).number().is_some() {
                self.restart_join(now);
            }
        }
    }
}
