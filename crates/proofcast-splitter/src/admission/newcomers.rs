//! The recent sessions of accounts' devices that were not playing when they joined.
//!
//! A device that waits for a session of its account can get one while a playing device moves between
//! groups, or has lost its own. It must then yield to that device.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use proofcast_proto::{SessionId, Time, millis};

use super::remote_sessions::AccountQuery;

/// A device that has played within this time counts as playing. It covers the restart of a group.
const RETURN_WINDOW: Duration = millis(30_000);

/// Exceeds the round trip in which the other groups' answers end a surplus session.
const CONFIRMATION_DELAY: Duration = millis(1_000);

#[derive(Default)]
pub struct Newcomers {
    admission_times: HashMap<SessionId, Time>,
    /// Oldest first.
    admissions: VecDeque<(Time, SessionId)>,
    /// The queries to repeat for the sessions that an answer has omitted, each with its due time.
    deferred_queries: BTreeMap<SessionId, (Time, AccountQuery)>,
}

impl Newcomers {
    /// `played_at` is when the device last played, by its own account.
    pub fn record_admission(&mut self, now: Time, session: SessionId, played_at: Option<Time>) {
        if !is_playing(now, played_at) {
            self.admission_times.insert(session, now);
            self.admissions.push_back((now, session));
        }
    }

    /// Returns the latest of `sessions` that began after a playing device last played at `played_at`.
    pub fn select_displaced(
        &self,
        now: Time,
        sessions: &[SessionId],
        played_at: Option<Time>,
    ) -> Option<SessionId> {
        let (admitted_at, session) = (sessions.iter())
            .filter_map(|session| Some((*self.admission_times.get(session)?, *session)))
            .max()?;
        (is_playing(now, played_at) && Some(admitted_at) > played_at).then_some(session)
    }

    /// Returns whether the session of `query` is too new to count against one in another group. It is
    /// then queried again when it does, so that the limit still holds.
    pub fn defer_query(&mut self, now: Time, query: AccountQuery) -> bool {
        let deferred = query.session.and_then(|session| {
            let due_at = *self.admission_times.get(&session)? + CONFIRMATION_DELAY;
            (now < due_at).then_some((session, (due_at, query)))
        });
        self.deferred_queries.extend(deferred);
        deferred.is_some()
    }

    /// Forgets old admissions, and returns the deferred queries that are due.
    pub fn poll_queries(&mut self, now: Time) -> Vec<AccountQuery> {
        while let Some((_, session)) =
            (self.admissions).pop_front_if(|(admitted_at, _)| now - *admitted_at > RETURN_WINDOW)
        {
            self.admission_times.remove(&session);
        }
        let due = (self.deferred_queries).extract_if(.., |_, (due_at, _)| now >= *due_at);
        due.map(|(_, (_, query))| query).collect()
    }
}

fn is_playing(now: Time, played_at: Option<Time>) -> bool {
    played_at.is_some_and(|time| now - time <= RETURN_WINDOW)
}
