//! What a shard sends a member that the coordinator has just welcomed.

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{BlockSignal, NatBehavior, Ping, SplitterMessage};
use proofcast_proto::{BlockId, ContentSet, ControlStreamId, SessionId, Time};
use rand::Rng;

use super::Shard;
use super::egress::Path;
use crate::load_budget::Cost;
use crate::message::WelcomedMember;
use crate::record::Location;
use crate::team::Presence;

/// Playback starts with a whole block, and one in five loses a chunk on a home link.
const START_PARITY_COUNT: usize = 2;

/// The start blocks that a shard sends for each team: a third of a stream, and twice the churn of a full team.
/// In a wave of joins, more would take the load budget of the joins themselves.
const START_BLOCKS_PER_SECOND: f64 = 2.0;
const START_BLOCK_BURST: f64 = 4.0;

pub fn create_start_budget() -> TokenBucket {
    TokenBucket::new(START_BLOCKS_PER_SECOND, START_BLOCK_BURST)
}

impl Shard {
    pub(super) fn connect_member(&mut self, now: Time, id: SessionId, member: WelcomedMember) {
        let Some(session) = self.members.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.members.teams[team_index];
        self.budget.record_spare_usage(Cost::JOIN.packet_count);
        session.set_connection(Some(member.connection));
        team.handle_presence(now, slot, Presence::Connected);
        let new_id = ControlStreamId(self.members.random.random());
        let Some(stream_id) = session.select_stream(member.claimed_stream, new_id) else {
            return;
        };
        // The stream of a takeover is retransmitted at once.
        session.handle_acknowledgement(now, None);
        team.reset_roster(slot);
        if !member.is_resumed {
            self.members.sessions.push_roster(now, id, team, None);
        }
        if let Some(path) = member.probed_path {
            // It draws the member's neighbors.
            let ping = Ping {
                nat: match path.has_symmetric_nat {
                    true => NatBehavior::Symmetric,
                    false => NatBehavior::Unknown,
                },
                ..Ping::default()
            };
            team.handle_ping(now, slot, Some(path.proof.address), &ping);
        }
        self.members.continue_stream(now, id, team_index, slot);
        let message = SplitterMessage::OpenStream {
            id: stream_id,
            needs_roster_state: member.is_resumed,
        };
        self.send_control(member.connection, &message);
        self.drain_team(now, team_index);
        if let Some(path) = member.probed_path {
            let path = Path::Udp(path.proof.address);
            self.push_start_block(now, (id, team_index), path, member.start_block);
        }
    }

    /// Serves `block` as if the member had requested it, two round trips before a neighbor could.
    fn push_start_block(
        &mut self,
        now: Time,
        (id, team_index): (SessionId, usize),
        path: Path,
        block: BlockId,
    ) {
        let rendition = self.members.teams[team_index].rendition();
        let cost = 1.0 / self.members.teams.team_count() as f64;
        let Some(sealed) = (self.media[rendition].blocks.get_block(block))
            .filter(|_| self.start_budget.try_take(now, cost))
        else {
            return;
        };
        let chunk_count = (sealed.data_count() + START_PARITY_COUNT).min(sealed.chunks.len());
        let request = BlockSignal {
            requested: ContentSet::from_block(chunk_count),
            // Without that, the reply would have no parity.
            ..BlockSignal::create_announcement(block, ContentSet::MANIFEST)
        };
        self.handle_request(now, id, path, &request);
    }
}
