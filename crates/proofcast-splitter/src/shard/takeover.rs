//! Which members follow this process, and how it takes the others over.

use std::time::Duration;

use proofcast_proto::wire::{Ping, Signal};
use proofcast_proto::{BlockId, ControlStream, Epoch, Generation, SessionId, Time, millis};

use super::Shard;
use super::epoch_state::ShardRole;
use crate::load_budget::LoadBudget;
use crate::message::{Activation, ShardOutput};
use crate::record::Location;
use crate::team::{Member, Presence, compute_ping_interval};

/// The member of another splitter keeps its session here for this long after a ping, so that it can
/// still be taken over. It exceeds two of the intervals at which a viewer pings a standby.
const FOREIGN_PING_TIMEOUT: Duration = millis(20_000);

/// Exceeds the round trip of a distant member.
const ANSWER_DELAY: Duration = millis(500);

/// What a member's latest ping has said of its splitter and its stream.
#[derive(Clone, Copy)]
pub struct PingSummary {
    id: u16,
    received_at: Time,
    generation: Generation,
    pub epoch: Epoch,
    /// Set if it has accepted an offer.
    first_missing_block: Option<BlockId>,
}

impl Shard {
    pub(super) fn send_offers(&mut self) {
        for team in self.members.teams.iter() {
            for member in
                (team.members().values()).filter(|member| member.state().address.is_some())
            {
                (self.transmitter.egress).push_signal(member.session(), Signal::Offer);
            }
        }
    }

    pub(super) fn track_follower(&mut self, now: Time, id: SessionId, ping: &Ping) {
        let Some(session) = self.members.sessions.get_session(id) else {
            return;
        };
        let is_overtaken = |last: PingSummary| {
            (ping.id.wrapping_sub(last.id) as i16) < 0
                && now - last.received_at < self.max_queue_time
        };
        if session.last_ping.is_some_and(is_overtaken) {
            return;
        }
        self.member_heard_at = Some(now);
        session.last_ping = Some(PingSummary {
            id: ping.id,
            received_at: now,
            generation: ping.generation,
            epoch: ping.epoch,
            first_missing_block: (ping.acceptance).map(|acceptance| acceptance.first_missing_block),
        });
        self.followers.release_lease(session.follower_lease.take());
        let Location { team_index, slot } = session.location();
        let (team, generation) = (&mut self.members.teams[team_index], self.epoch.generation());
        let is_announced = session.stream().is_some() && !session.is_stream_used();
        let announced_at = (session.stream().and_then(ControlStream::waiting_since))
            .map_or(self.resumed_at, |since| since.max(self.resumed_at));
        match (generation == Some(ping.generation), ping.acceptance) {
            // This process's datagrams do not reach it.
            (true, Some(acceptance)) if acceptance.is_splitter_silent => {}
            (true, _) => {
                let interval = compute_ping_interval(team.members().len());
                session.follower_lease = Some(self.followers.acquire_lease(now, interval));
            }
            // It may have answered the offer before the announcement reached it.
            (false, None) if is_announced && now - announced_at < ANSWER_DELAY => {}
            (false, None) => {
                // It may have opened that stream and left it, and never opens one again.
                if is_announced {
                    session.reset_stream(None);
                }
                team.handle_presence(now, slot, Presence::Silent)
            }
            // The announcement is retransmitted at once.
            (false, Some(_)) if is_announced => session.handle_acknowledgement(now, None),
            (false, Some(acceptance)) => self.outputs.push_back(ShardOutput::Acceptance {
                session: id,
                acceptance,
                generation,
            }),
        }
    }

    pub(super) fn follows_other_splitter(&mut self, now: Time, id: SessionId) -> bool {
        let ping = (self.members.sessions.get_session(id)).and_then(|session| session.last_ping);
        ping.is_some_and(|ping| {
            Some(ping.generation) != self.epoch.generation()
                && now - ping.received_at < FOREIGN_PING_TIMEOUT
        })
    }

    pub(super) fn become_active(&mut self, now: Time, activation: &Activation) {
        let members = (self.members.teams.iter()).flat_map(|team| team.members().values());
        let ids = Vec::from_iter(members.map(Member::session));
        if !self.epoch.is_active() {
            let requesters = ids.iter().filter_map(|id| self.create_requester(*id));
            let requesters = requesters.collect();
            self.fallback.record_takeover(requesters);
            self.budget = LoadBudget::default();
            (self.members.teams.iter_mut()).for_each(|team| team.start_delivery(now));
            (self.epoch).set_role(ShardRole::Active(
                activation.takeover.certificate.generation,
            ));
        }
        self.resumed_at = now;
        let Some(resend_since) = activation.resend_since else {
            return;
        };
        for id in ids {
            let is_follower = self
                .members
                .sessions
                .get_session(id)
                .is_some_and(|session| {
                    session.stream().is_some()
                        && (session.follower_lease.as_ref())
                            .is_some_and(|lease| lease.is_valid(now))
                });
            if !is_follower {
                self.members.send_takeover(now, id, activation);
            }
        }
        (self.transmitter).push_segments(now, &mut self.members.sessions);
        let starts = Vec::from_iter(self.members.teams.list_indices().filter_map(|team_index| {
            let blocks = &self.media[self.members.teams[team_index].rendition()].blocks;
            let default_block =
                (blocks.list_blocks_since(resend_since).next()).map(|block| block.header.block);
            Some((
                team_index,
                self.find_first_missing_block(now, team_index)
                    .or(default_block)?,
            ))
        }));
        self.resend_blocks(now, &starts);
    }

    /// Dispatches the archived blocks again to each team index of `starts`, from its block on.
    pub(super) fn resend_blocks(&mut self, now: Time, starts: &[(usize, BlockId)]) {
        let since = self.get_oldest_dispatch_time(now);
        let mut blocks = Vec::from_iter(self.media.iter().flat_map(|(rendition, media)| {
            (media.blocks.list_blocks_since(since).enumerate())
                .map(move |(index, block)| (index, rendition, block.clone()))
        }));
        // The oldest block of every rendition has the earliest deadline.
        blocks.sort_by_key(|(index, ..)| *index);
        for (_, rendition, block) in blocks {
            let team_indices = Vec::from_iter(starts.iter().filter_map(|(index, first)| {
                (self.members.teams[*index].rendition() == rendition
                    && *first <= block.header.block)
                    .then_some(*index)
            }));
            if !team_indices.is_empty() {
                self.dispatch_block(now, rendition, &block, team_indices.into_iter());
            }
        }
    }

    /// A block that was sealed before the result cannot arrive within its play deadline.
    pub(super) fn get_oldest_dispatch_time(&self, now: Time) -> Time {
        now - self.max_queue_time * 7 / 4
    }

    /// Returns the median of the members' recent acceptances, which a minority of liars cannot move far.
    fn find_first_missing_block(&mut self, now: Time, team_index: usize) -> Option<BlockId> {
        let members = self.members.teams[team_index].members().values();
        let mut blocks = Vec::from_iter(members.filter_map(|member| {
            let ping = self
                .members
                .sessions
                .get_session(member.session())?
                .last_ping?;
            (ping.first_missing_block).filter(|_| now - ping.received_at < self.max_queue_time)
        }));
        blocks.sort_unstable();
        blocks.get(blocks.len() / 2).copied()
    }
}
