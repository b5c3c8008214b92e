//! Ends a match or a session.

use super::{SplitterSession, StopReason};
use crate::api::ViewerEvent;
use crate::messages::StreamUpdate;
use proofcast_proto::wire::{MatchTimes, Refusal, Signal};
use proofcast_proto::{MatchEnd, Signed, Time};

impl SplitterSession {
    pub fn leave(&mut self) {
        self.end_admission();
        self.stop_session(StopReason::Left);
    }

    /// Leaves, and reports the end of the match to the driver.
    pub fn finish_match(&mut self, now: Time) {
        self.leave();
        self.handle_refusal(now, Refusal::MatchEnded);
    }

    pub(super) fn handle_match_times(&mut self, now: Time, times: MatchTimes) {
        // The media that the viewer still holds may be that of the match which has ended.
        if let (None, Some((number, _))) = (self.played_match.number(), times.running_match) {
            self.follower
                .record_ended_match(proofcast_proto::MatchNumber(number.0.saturating_sub(1)));
            self.check_cached_stream(now);
        }
        if self.played_match.handle_times(times) {
            self.restart_join(now);
        }
    }

    /// A viewer that a stale group has served between two matches waits for the next like a new one.
    pub(super) fn await_corrected_match(&mut self) {
        if self.played_match.may_be_unstarted() {
            self.update_stream(StreamUpdate::MatchAwaited);
        }
    }

    /// Returns whether the splitter lists the session under an earlier match than the viewer plays.
    fn is_session_misnumbered(&self) -> bool {
        (self.paths()).is_some_and(|paths| self.played_match.follows(paths.match_number()))
    }

    /// Returns whether the end that the session's splitter has announced is signed, and is that of the played match.
    fn is_own_match_end(&self) -> bool {
        self.played_match.is_end_signed()
            && !self.played_match.is_earlier_end()
            && !self.is_session_misnumbered()
    }

    pub(super) fn handle_match_end(
        &mut self,
        now: Time,
        end: &Signed<MatchEnd>,
        times: MatchTimes,
    ) {
        let epoch = (self.paths()).and_then(|paths| self.epochs().get_trusted_epoch(paths.epoch()));
        let Some(&MatchEnd { number, position }) = epoch.and_then(|epoch| end.verify(epoch)) else {
            return;
        };
        self.played_match.record_end_times(times);
        self.handle_match_times(now, times);
        self.played_match.record_signed_end(number);
        if !self.played_match.follows(number) && self.is_own_match_end() {
            self.end_match(position);
        }
    }

    pub(super) fn end_match(&mut self, position: Option<u64>) {
        self.played_match.mark_ended();
        self.update_stream(StreamUpdate::MatchEnd { position });
    }

    /// Ends the match at once, because any further media may be that of the next.
    pub(super) fn end_playback(&mut self) {
        self.end_match(Some(0));
    }

    /// Tells the splitter that the session ends. If that is lost, the viewer counts as crashed.
    pub(super) fn end_admission(&mut self) {
        self.send_last_signal(Signal::Leave);
        self.paths = None;
    }

    pub(super) fn handle_removal(&mut self, now: Time, refusal: Option<Refusal>) {
        self.channel.close_stream();
        self.connector.close_current();
        self.reconnect_control(now);
        let has_replaced_itself =
            refusal == Some(Refusal::Replaced) && self.connector.may_replace_itself(now);
        let is_other_match = refusal == Some(Refusal::MatchEnded) && !self.is_own_match_end();
        if let Some(refusal) = refusal.filter(|_| !has_replaced_itself && !is_other_match) {
            self.handle_refusal(now, refusal);
        }
    }

    pub(super) fn handle_refusal(&mut self, now: Time, refusal: Refusal) {
        if refusal == Refusal::MatchEnded {
            self.stop_session(StopReason::MatchEnded);
        } else if !self.ticket_renewal.handle_refusal(now, refusal) && refusal.is_permanent() {
            self.stop_session(StopReason::Refused);
        }
        self.notify_driver(ViewerEvent::Refused(refusal));
    }

    fn stop_session(&mut self, reason: StopReason) {
        self.connector.close_all();
        self.paths = None;
        if self.stop_reason != Some(StopReason::MatchEnded) {
            self.stop_reason = Some(reason);
        }
    }
}
