//! Remembers why the tab's joins fail, for `problem` in its status.

use std::time::Duration;

use proofcast_proto::wire::{Refusal, WelcomeError};
use proofcast_proto::{Time, millis};
use proofcast_viewer::{ViewerEvent, ViewerState, ViewerStatus};

use crate::gateway_selector::Failure;

/// Two of the longest intervals between joins. A failure that has not recurred in it is outdated.
const FAILURE_LIFETIME: Duration = millis(10_000);

#[derive(Default)]
pub struct JoinOutcome(Option<(Time, JoinFailure)>);

#[derive(Clone, Copy)]
enum JoinFailure {
    Refusal(Refusal),
    InvalidWelcome(WelcomeError),
}

impl JoinOutcome {
    pub fn handle_event(&mut self, now: Time, event: &ViewerEvent) {
        let failure = match (event, self.get_failure(now)) {
            (ViewerEvent::Joined { .. }, _) => None,
            (ViewerEvent::WelcomeRejected(error), _) => Some(JoinFailure::InvalidWelcome(*error)),
            // Each rejected welcome was an admission, so the tab itself has used up its join budget.
            (
                ViewerEvent::Refused(Refusal::RateLimited),
                previous @ Some(JoinFailure::InvalidWelcome(_)),
            ) => previous,
            (ViewerEvent::Refused(Refusal::NotActive), Some(_))
            | (ViewerEvent::Refused(Refusal::FallbackExhausted), _) => return,
            (ViewerEvent::Refused(refusal), _) => Some(JoinFailure::Refusal(*refusal)),
            _ => return,
        };
        self.0 = failure.map(|failure| (now, failure));
    }

    /// Returns whether the last join might have succeeded with another ticket.
    pub fn is_ticket_refused(&self) -> bool {
        use Refusal::{AccountBanned, InvalidTicket};
        matches!(
            self.0,
            Some((
                _,
                JoinFailure::Refusal(InvalidTicket(_) | AccountBanned { .. })
            ))
        )
    }

    /// `gateway_failure` is set if every gateway has failed.
    pub fn describe_problem(
        &self,
        now: Time,
        status: &ViewerStatus,
        gateway_failure: Option<Failure>,
    ) -> Option<String> {
        let error = match (self.get_failure(now), gateway_failure) {
            _ if status.state == ViewerState::Stopped => self.0?.1.describe_cause(),
            (_, Some(Failure::NoConnection)) => "no gateway is reachable".to_owned(),
            (Some(failure), _) => failure.describe_cause(),
            (None, Some(_)) => "no gateway reaches an active splitter".to_owned(),
            (None, None) => return status.describe_problem(None, None),
        };
        status.describe_problem(Some(&error), None)
    }

    fn get_failure(&self, now: Time) -> Option<JoinFailure> {
        let (failed_at, failure) = self.0?;
        (now - failed_at < FAILURE_LIFETIME).then_some(failure)
    }
}

impl JoinFailure {
    fn describe_cause(self) -> String {
        match self {
            Self::Refusal(refusal) => refusal.to_string(),
            Self::InvalidWelcome(error) => error.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn problem_names_the_current_cause() {
        use {Failure::*, ViewerEvent::Refused, ViewerState::*};
        let expired = || ViewerEvent::WelcomeRejected(WelcomeError::ExpiredCertificate);
        let no_match = || Refused(Refusal::NoMatch);
        #[rustfmt::skip]
        let cases = [
            (vec![], 0, Connecting, None, "no splitter has answered yet"),
            (vec![expired(), Refused(Refusal::RateLimited)], 5, Connecting, Some(NoActiveSplitter), "clock"),
            (vec![expired(), no_match()], 0, Connecting, None, "the last match"),
            (vec![no_match(), Refused(Refusal::NotActive)], 0, Connecting, None, "the last match"),
            (vec![no_match()], 0, Connecting, Some(NoConnection), "no gateway is reachable"),
            (vec![expired()], 10, Connecting, Some(NoActiveSplitter), "an active splitter"),
            (vec![Refused(Refusal::Banned)], 60, Stopped, Some(NoConnection), "banned"),
        ];
        for (events, age_s, state, gateway_failure, expected) in cases {
            let (mut outcome, mut status) = (JoinOutcome::default(), ViewerStatus::default());
            (events.iter()).for_each(|event| outcome.handle_event(Time::ZERO, event));
            status.state = state;
            let now = Time::ZERO + Duration::from_secs(age_s);
            let problem = outcome.describe_problem(now, &status, gateway_failure);
            assert!(problem.as_ref().unwrap().contains(expected), "{problem:?}");
        }
    }
}
