//! The one match that a viewer plays, whether from a session or from a cache.

use proofcast_proto::MatchNumber;
use proofcast_proto::wire::MatchTimes;

#[derive(Default)]
pub(super) struct PlayedMatch {
    /// `None` until a splitter admits the viewer, or the media of its cache is released.
    number: Option<MatchNumber>,
    /// A wall time of a splitter at which `number` was not set yet.
    unassigned_at_unix_ms: Option<u64>,
    has_ended: bool,
    /// The latest match whose end a sealer has signed.
    signed_end: Option<MatchNumber>,
    /// Whether `number` is a correction, and no new session or live document has shown that match to run.
    may_be_unstarted: bool,
    /// The match after the one to which the latest `MatchEnd` notice refers, if a notice has named it.
    announced_next_match: Option<MatchNumber>,
}

impl PlayedMatch {
    pub fn number(&self) -> Option<MatchNumber> {
        self.number
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Returns whether `other` is a later match, which shows that the played one has ended.
    pub fn precedes(&self, other: MatchNumber) -> bool {
        self.number.is_some_and(|number| number < other)
    }

    /// Returns whether `other` is an earlier match, whose end does not concern the viewer.
    pub fn follows(&self, other: MatchNumber) -> bool {
        self.number > Some(other)
    }

    /// Has no effect once a number is set.
    pub fn assign_number(&mut self, number: Option<MatchNumber>) {
        self.number = self.number.or(number);
    }

    pub fn may_be_unstarted(&self) -> bool {
        self.may_be_unstarted
    }

    pub fn record_running_match(&mut self, number: MatchNumber) {
        self.may_be_unstarted &= self.follows(number);
    }

    /// Takes the times of a `MatchEnd` notice.
    pub fn record_end_times(&mut self, times: MatchTimes) {
        self.announced_next_match = times.running_match.map(|(number, _)| number);
    }

    /// Returns whether the announced end is that of the match which a correction has replaced.
    pub fn is_earlier_end(&self) -> bool {
        self.may_be_unstarted
            && (self.announced_next_match).is_some_and(|number| Some(number) <= self.number)
    }

    pub fn record_signed_end(&mut self, number: MatchNumber) {
        self.signed_end = self.signed_end.max(Some(number));
    }

    /// Returns whether a sealer has signed that the played match has ended. A splitter's word is not enough.
    pub fn is_end_signed(&self) -> bool {
        self.number.is_some() && self.number <= self.signed_end
    }

    pub fn mark_ended(&mut self) {
        self.has_ended = true;
    }

    /// Returns whether the number has changed, because it was that of a match which had ended before
    /// the viewer got it.
    pub fn handle_times(&mut self, times: MatchTimes) -> bool {
        if self.number.is_none() {
            self.unassigned_at_unix_ms =
                self.unassigned_at_unix_ms.max(times.unconfirmed_at_unix_ms);
        }
        let corrected = times
            .running_match
            .filter(|&(number, previous_end_unix_ms)| {
                !self.has_ended
                    && self.precedes(number)
                    && self.unassigned_at_unix_ms > Some(previous_end_unix_ms)
            });
        self.number = corrected.map(|(number, _)| number).or(self.number);
        self.may_be_unstarted |= corrected.is_some();
        corrected.is_some()
    }
}
