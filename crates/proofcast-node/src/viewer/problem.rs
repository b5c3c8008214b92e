//! Explains why a viewer plays nothing, in its status and its log.

use std::time::Duration;

use proofcast_proto::Time;
use proofcast_proto::wire::Refusal;
use proofcast_viewer::{ViewerEvent, ViewerState, ViewerStatus};

/// An ordinary start takes less, so it logs no warning.
const LOG_DELAY: Duration = Duration::from_secs(5);

/// A lasting problem is logged again this often.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ProblemReporter {
    /// The last answer to a join, unless that was a welcome.
    refusal: Option<Refusal>,
    /// `None` while media plays.
    next_log_at: Option<Time>,
}

/// What the driver knows of the network.
#[derive(Clone, Copy, Default)]
pub(super) struct NetworkFailures<'a> {
    pub lacks_addresses: bool,
    /// Of the last attempt to connect to a splitter, if none has succeeded recently.
    pub connection_error: Option<&'a str>,
    /// Of the last request to the HTTP cache.
    pub cache_error: Option<&'a str>,
    /// Whether the HTTP cache has lately answered only with status 404.
    pub cache_lacks_stream: bool,
}

impl ProblemReporter {
    pub fn handle_event(&mut self, event: &ViewerEvent, is_stopped: bool) {
        match *event {
            ViewerEvent::Joined { .. } => self.refusal = None,
            ViewerEvent::Refused(refusal) => {
                let previous = self.refusal.replace(refusal);
                if previous != Some(refusal) && !is_stopped {
                    tracing::warn!("not admitted, retrying: {refusal}");
                }
            }
            _ => {}
        }
    }

    /// Sets [`ViewerStatus::problem`], and logs it if it lasts.
    pub fn update_status(
        &mut self,
        now: Time,
        status: &mut ViewerStatus,
        failures: NetworkFailures,
    ) {
        status.problem = self.describe_problem(status, failures);
        let Some(problem) = &status.problem else {
            self.next_log_at = None;
            return;
        };
        if now >= *self.next_log_at.get_or_insert(now + LOG_DELAY) {
            self.next_log_at = Some(now + LOG_INTERVAL);
            tracing::warn!("nothing is playing: {problem}");
        }
    }

    fn describe_problem(&self, status: &ViewerStatus, failures: NetworkFailures) -> Option<String> {
        if let (ViewerState::Stopped, Some(refusal)) = (status.state, self.refusal) {
            return Some(refusal.to_string());
        }
        let lookup_error = (failures.lacks_addresses && self.refusal.is_none())
            .then_some("no splitter name in the link resolves");
        let cause =
            status.describe_problem(failures.connection_error.or(lookup_error), self.refusal)?;
        let counters = &status.counters;
        Some(match failures.cache_error {
            Some(error) => format!("{cause}; the HTTP cache fails: {error}"),
            // No origin publishes between matches, and a ticketed stream has no live document.
            None if failures.cache_lacks_stream
                && !matches!(
                    self.refusal,
                    Some(Refusal::NoMatch | Refusal::InvalidTicket(_))
                )
                && status.state == ViewerState::Connecting =>
            {
                format!("{cause}; the HTTP cache answers every request with status 404")
            }
            None if counters.cache_byte_count > 0 && counters.fetched_chunk_count == 0 => {
                format!(
                    "{cause}; the HTTP cache has sent nothing that is genuine and current by this computer's clock"
                )
            }
            None => cause,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_without_media_names_its_cause() {
        let (mut reporter, mut status) = (ProblemReporter::default(), ViewerStatus::default());
        let mut failures = NetworkFailures::default();
        let assert_problem =
            |reporter: &ProblemReporter, status: &ViewerStatus, failures, expected| {
                let problem = reporter.describe_problem(status, failures).unwrap();
                assert!(problem.contains(expected), "{problem}");
            };
        assert_problem(&reporter, &status, failures, "no splitter has answered");
        failures.lacks_addresses = true;
        assert_problem(&reporter, &status, failures, "resolves");
        reporter.handle_event(&ViewerEvent::Refused(Refusal::AtCapacity), false);
        assert_problem(&reporter, &status, failures, "at capacity");
        failures.connection_error = Some("timed out");
        assert_problem(&reporter, &status, failures, "timed out");
        status.counters.cache_byte_count = 1;
        assert_problem(&reporter, &status, failures, "nothing that is genuine");
        failures.cache_lacks_stream = true;
        assert_problem(&reporter, &status, failures, "status 404");
        status.state = ViewerState::Waiting;
        assert_problem(&reporter, &status, failures, "has not started");
        status.state = ViewerState::Watching;
        assert_eq!(reporter.describe_problem(&status, failures), None);
    }
}
