//! A shard's sessions, and which of their control streams have work to do.

use crate::record::Location;
use crate::record::SessionMap;
use crate::team::{RosterDelta, Team};
use proofcast_proto::Route;
use proofcast_proto::wire::RosterState;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use proofcast_proto::wire::Notice;
use proofcast_proto::{ControlStream, Segment, SessionId, Time, Urgency, millis};

use super::session::Session;

/// A member that acknowledges nothing for this long is removed, which bounds its send buffer. It
/// exceeds every outage that a member's pings survive.
const STALL_TIMEOUT: Duration = millis(30_000);

#[derive(Default)]
pub struct SessionTable {
    sessions: SessionMap<Session>,
    /// The sessions whose streams may have a segment or a timer. Idle ones cost nothing per tick.
    scheduled: Vec<SessionId>,
    /// Of the queue that all members have in common.
    queue_delay: Duration,
    /// The bytes of roster deltas that may still be created in this tick. `None` before the first.
    delta_allowance: Option<usize>,
    /// The sessions whose deltas wait for an allowance, oldest first, and the same as a set.
    waiting_ids: VecDeque<SessionId>,
    waiting_set: BTreeSet<SessionId>,
}

impl SessionTable {
    pub fn get_session(&mut self, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&id)
    }

    pub fn session_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn insert_session(&mut self, id: SessionId, mut session: Session) {
        (session.is_scheduled, session.queued_segment_count) = (session.stream().is_some(), 0);
        self.scheduled.extend(session.is_scheduled.then_some(id));
        self.sessions.insert(id, session);
    }

    pub fn remove_session(&mut self, id: SessionId) -> Option<Session> {
        self.sessions.remove(&id)
    }

    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.queue_delay = queue_delay;
    }

    pub fn set_delta_allowance(&mut self, byte_count: usize) {
        self.delta_allowance = Some(byte_count);
    }

    /// Returns the session that has waited longest for [`Self::push_deltas`], while the allowance lasts.
    pub fn poll_waiting_session(&mut self) -> Option<SessionId> {
        let id = (self.waiting_ids).pop_front_if(|_| self.delta_allowance != Some(0))?;
        self.waiting_set.take(&id)
    }

    pub fn close_streams(&mut self) {
        self.sessions
            .values_mut()
            .for_each(|session| session.reset_stream(None));
    }

    /// Sends roster deltas while the member's stream has capacity and the allowance lasts, and returns their count.
    pub fn push_deltas(
        &mut self,
        now: Time,
        id: SessionId,
        mut poll_delta: impl FnMut() -> Option<RosterDelta>,
    ) -> usize {
        if let Some(session) = self
            .sessions
            .get_mut(&id)
            .filter(|session| session.queued_segment_count > 0)
        {
            session.has_held_delta = true;
            return 0;
        }
        let mut delta_count = 0;
        while let Some(stream) = self.get_stream(id).filter(|stream| stream.has_capacity()) {
            if self.delta_allowance == Some(0) {
                self.waiting_ids
                    .extend(self.waiting_set.insert(id).then_some(id));
                break;
            }
            let previous_size = stream.buffered_size();
            let Some((notices, urgency)) = poll_delta() else {
                break;
            };
            for notice in &notices {
                self.push_notice(now, id, notice, urgency);
            }
            let size = self.get_stream(id).map_or(0, ControlStream::buffered_size) - previous_size;
            self.delta_allowance = (self.delta_allowance).map(|rest| rest.saturating_sub(size));
            delta_count += 1;
        }
        delta_count
    }

    /// Returns the members that have not acknowledged for too long. Time before `resumed_at` does not
    /// count, because this process was not sending.
    pub fn list_stalled_sessions(
        &self,
        now: Time,
        resumed_at: Time,
    ) -> impl Iterator<Item = SessionId> {
        self.scheduled.iter().copied().filter(move |id| {
            (self.get_stream(*id).and_then(ControlStream::waiting_since))
                .is_some_and(|since| now - since.max(resumed_at) > STALL_TIMEOUT)
        })
    }

    pub fn push_notice(&mut self, now: Time, id: SessionId, notice: &Notice, urgency: Urgency) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.push_notice(now, notice, urgency);
            self.schedule_stream(id);
        }
    }

    /// Sends a notice of the coordinator.
    pub fn forward_notice(&mut self, now: Time, id: SessionId, notice: &Notice) {
        let urgency = match notice {
            // A member can cause these at will, and recovers if one is dropped.
            Notice::BanConfirmed(_)
            | Notice::PendingBan { .. }
            | Notice::Signalling(..)
            | Notice::RenditionKept
                if !self.get_stream(id).is_some_and(ControlStream::has_capacity) =>
            {
                return;
            }
            Notice::BanConfirmed(_)
            | Notice::Standbys(_)
            | Notice::OtherGroups(_)
            | Notice::MoveToken(_) => Urgency::Routine,
            _ => Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT),
        };
        self.push_notice(now, id, notice, urgency);
    }

    /// Sends the route and the roster of a member that has entered `team`, or the differences from `state`.
    pub fn push_roster(
        &mut self,
        now: Time,
        id: SessionId,
        team: &mut Team,
        state: Option<&RosterState>,
    ) {
        let Some(Location { team_index, slot }) = self.sessions.get(&id).map(Session::location)
        else {
            return;
        };
        if let Some(notices) = team.create_roster(now, slot, state) {
            self.push_notice(
                now,
                id,
                &Notice::Route(Route::from_team_index(team_index)),
                Urgency::Routine,
            );
            // Until the member has its route, its acknowledgements may reach another shard.
            if let Some(session) = self.sessions.get_mut(&id) {
                session.extend_retransmissions();
            }
            for notice in &notices {
                self.forward_notice(now, id, notice);
            }
            self.push_deltas(now, id, || team.poll_roster_delta(now, slot));
        }
    }

    /// Includes the session in the next [`Self::queue_segments`].
    pub fn schedule_stream(&mut self, id: SessionId) {
        if let Some(session) = self.sessions.get_mut(&id)
            && !std::mem::replace(&mut session.is_scheduled, true)
        {
            self.scheduled.push(id);
        }
    }

    /// Passes the segments that are due to `queue_segment`, with whether they are announcements. It returns
    /// false if it drops one.
    pub fn queue_segments(
        &mut self,
        now: Time,
        mut queue_segment: impl FnMut(SessionId, Segment, bool) -> bool,
    ) {
        self.scheduled.retain(|id| {
            self.sessions.get_mut(id).is_some_and(|session| {
                let is_announcement = std::mem::take(&mut session.has_announcement);
                if session.queued_segment_count > 0 && !is_announcement {
                    return true;
                }
                while let Some(segment) = session.poll_segment(now, self.queue_delay) {
                    session.queued_segment_count +=
                        usize::from(queue_segment(*id, segment, is_announcement));
                }
                session.is_scheduled = session
                    .stream()
                    .and_then(ControlStream::poll_timeout)
                    .is_some();
                session.is_scheduled
            })
        });
    }

    fn get_stream(&self, id: SessionId) -> Option<&ControlStream> {
        self.sessions.get(&id)?.stream()
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::{ControlStreamId, Slot};

    use super::*;
    use crate::record::{Location, MemberRecord};

    #[test]
    fn deltas_wait_in_order_for_an_allowance_and_an_expulsion_does_not() {
        let (mut table, now) = (SessionTable::default(), Time::ZERO);
        let delta = || (vec![Notice::Roster(Default::default())], Urgency::Routine);
        table.set_delta_allowance(1);
        for (number, expected_count) in [(0, 1), (2, 0), (1, 0)] {
            let (record, slot) = (MemberRecord::create_numbered(number), Slot(0));
            let team_index = 0;
            let mut session = Session::new(&record, Location { team_index, slot });
            session.reset_stream(Some(ControlStreamId([1; 6])));
            table.insert_session(record.session, session);
            let count = table.push_deltas(now, record.session, || Some(delta()));
            assert_eq!(count, expected_count);
        }
        table.forward_notice(now, SessionId(1), &Notice::Expel(Vec::new()));
        let mut recipients = BTreeSet::new();
        table.queue_segments(now, |id, _, _| recipients.insert(id.0));
        assert_eq!(recipients, [0, 1].into());

        assert_eq!(table.poll_waiting_session(), None);
        table.set_delta_allowance(1_000);
        let ids = std::iter::from_fn(|| table.poll_waiting_session());
        assert_eq!(Vec::from_iter(ids), [0, 2, 1].map(SessionId));
    }

    #[test]
    fn notice_is_repeated_only_to_the_member_that_does_not_acknowledge_it() {
        let (mut table, stream_id) = (SessionTable::default(), ControlStreamId([1; 6]));
        for record in [0, 1].map(MemberRecord::create_numbered) {
            let mut session = Session::new(
                &record,
                Location {
                    team_index: 0,
                    slot: Slot(0),
                },
            );
            session.reset_stream(Some(stream_id));
            table.insert_session(record.session, session);
            let urgency = Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT);
            table.push_notice(
                Time::ZERO,
                record.session,
                &Notice::Expel(Vec::new()),
                urgency,
            );
        }
        let key =
            proofcast_proto::ControlKey::to_splitter(&MemberRecord::create_numbered(0).session_key);
        let (mut viewer, mut copy_counts) = (ControlStream::new(stream_id, key), [0, 0]);
        for now in (0..5_000)
            .step_by(10)
            .map(|time_ms| Time::ZERO + millis(time_ms))
        {
            let mut segments = Vec::new();
            table.queue_segments(now, |id, segment, _| {
                segments.push((id, segment));
                true
            });
            for (id, segment) in segments {
                (table.get_session(id).unwrap()).record_transmission(now, &segment);
                copy_counts[id.0 as usize] += 1;
                if id == SessionId(0) {
                    viewer.handle_segment(now, segment);
                    table
                        .get_session(id)
                        .unwrap()
                        .handle_segment(now, viewer.poll_segment(now).unwrap());
                }
            }
        }
        assert_eq!(copy_counts, [1, 9]);
        assert_eq!(Vec::from_iter(&table.scheduled), [&SessionId(1)]);
        let now = Time::ZERO + STALL_TIMEOUT + millis(1);
        assert_eq!(
            Vec::from_iter(table.list_stalled_sessions(now, Time::ZERO)),
            [SessionId(1)]
        );
    }
}
