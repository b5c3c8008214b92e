//! Limits the members that a drain has sent away and that have not left.
//!
//! Such a member gets no turns, and its move can fail. So the others must suffice as relays.

use std::collections::HashMap;
use std::time::Duration;

use proofcast_proto::{SessionId, Time, millis};

use super::member_table::MemberTable;
use crate::team::MOVE_TIMEOUT;

/// A member that has stayed is redirected again after this long. It exceeds the interval at which
/// a member may rejoin, which is how a failed move ends.
const RETRY_INTERVAL: Duration = millis(8_000);

/// A quarter of a team that is small enough to be fed directly.
const MIN_CONCURRENT_MOVES: usize = 2;

/// By team index: the members that were redirected within [`RETRY_INTERVAL`], and when.
#[derive(Default)]
pub struct RedirectLimiter(HashMap<usize, Vec<(SessionId, Time)>>);

impl RedirectLimiter {
    /// Returns whether the member `session` of `team_index` may be redirected now, and if so counts that.
    pub fn try_redirect(
        &mut self,
        now: Time,
        team_index: usize,
        session: SessionId,
        members: &MemberTable,
    ) -> bool {
        let redirects = self.0.entry(team_index).or_default();
        redirects.retain(|(session, sent_at)| {
            now - *sent_at < RETRY_INTERVAL && members.get_location(*session).is_some()
        });
        let moving_count = (redirects.iter())
            .filter(|(_, sent_at)| now - *sent_at < MOVE_TIMEOUT)
            .count();
        let limit = (members.teams()[team_index].member_count() / 4).max(MIN_CONCURRENT_MOVES);
        let is_allowed =
            moving_count < limit && redirects.iter().all(|(other, _)| *other != session);
        redirects.extend(is_allowed.then_some((session, now)));
        is_allowed
    }
}
