//! Gives the members of a lost group's team their slots in one team here.

use std::net::SocketAddr;

use proofcast_proto::wire::MoveRequest;

use super::Membership;
use crate::admission::arrivals::TOKEN_LIFETIME;
use crate::admission::controller::JoinConditions;
use crate::event::SplitterEvent;
use crate::message::{MemberInput, MoveArrival};
use crate::move_claim::MoveClaim;
use crate::outbox::Outbox;
use crate::record::{Location, MemberRecord};

/// How the member that asks for a move has reached this process.
#[derive(Clone, Copy)]
pub enum MovePath {
    Datagram(SocketAddr),
    /// By a join from this address, which then resumes the session.
    Connection(SocketAddr),
}

impl Membership {
    pub fn open_claim(&self, request: &MoveRequest) -> Option<MoveClaim> {
        self.token_key.open_token(&request.token)
    }

    /// Returns whether the member of `claim` has got its slot now. It lacks the blocks from `next_block` on.
    pub fn host_member(
        &mut self,
        (claim, next_block): (MoveClaim, proofcast_proto::BlockId),
        path: MovePath,
        conditions: JoinConditions,
        outbox: &mut Outbox,
    ) -> bool {
        let now = conditions.now;
        let Some(location) = self.locate_claim(&claim, conditions) else {
            return false;
        };
        let former = self.members.find_record(claim.record.peer_id);
        let conflicts = [self.members.get_record_at(location), former];
        for session in Vec::from_iter(conflicts.into_iter().flatten().map(|other| other.session)) {
            self.remove_member(now, session, None, outbox);
        }
        if (self.placement.arrivals.find_team_index(claim.team)).is_none() {
            self.placement.layout.close_team(location.team_index);
            (self.placement.homes).retain_teams(|index| index != location.team_index);
        }
        self.placement.homes.insert_team(location.team_index, || {
            (conditions.directory).create_home_team(&claim)
        });
        (self.placement.arrivals).record_claim(now, &claim, location.team_index);
        self.moves.record_arrival(now, location.team_index);
        self.allocate_teams(
            self.members.teams().len().max(location.team_index + 1),
            outbox,
        );
        let mut record = MemberRecord {
            is_hosted: true,
            ordinal: self.select_ordinal(&claim.record),
            ..claim.record
        };
        if let Some(link) = &mut record.account_link {
            link.is_from_token = true;
        }
        let (session, peer_id) = (record.session, record.peer_id);
        self.insert_member(now, location, record, outbox);
        let (MovePath::Datagram(address) | MovePath::Connection(address)) = path;
        self.notices.insert_arrival(session, address);
        let arrival = MoveArrival {
            source: matches!(path, MovePath::Datagram(_)).then_some(address),
            next_block,
            team_size: claim.team_size,
        };
        outbox.update_member(session, MemberInput::Hosted(arrival));
        outbox.push_event(SplitterEvent::Admitted {
            peer_id,
            team_index: location.team_index,
        });
        true
    }

    /// Returns where the member of `claim` belongs, if this group is to host it.
    fn locate_claim(&self, claim: &MoveClaim, conditions: JoinConditions) -> Option<Location> {
        let (now, directory, record) = (conditions.now, conditions.directory, &claim.record);
        let arrivals = &self.placement.arrivals;
        let age_s = (conditions.unix_time_s).saturating_sub(claim.issued_at_unix_s);
        // This group may have been paused, and still hold a member that has moved away since.
        let is_outdated = |known: &MemberRecord| {
            let location = self.members.get_location(known.session);
            let entered_at = location.and_then(|location| self.members.get_entry_time(location));
            entered_at.is_some_and(|time| (now - time).as_secs() > age_s)
                && location.is_some_and(|location| !arrivals.contains_index(location.team_index))
        };
        let is_admissible = conditions.can_host
            && age_s <= TOKEN_LIFETIME.as_secs()
            && !conditions.match_state.has_ended
            && !conditions.match_state.has_match_ended(record.match_number)
            && (conditions.bans.check_viewer(record.peer_id, record.account)).is_ok()
            && !(record.is_monitor && conditions.revocations.contains_key(record.peer_id))
            && (self.members.find_record(record.peer_id)).is_none_or(is_outdated)
            && (self.members.get_record(record.session))
                .is_none_or(|known| known.peer_id == record.peer_id)
            && !self.is_account_full(now, record.account, record.peer_id);
        if !is_admissible {
            return None;
        }
        let team_index = arrivals.find_team_index(claim.team).or_else(|| {
            (self
                .placement
                .find_unused_team(&self.members, claim.team_size))
            .filter(|_| directory.should_host(now, claim))
        })?;
        let location = Location {
            team_index,
            slot: claim.slot,
        };
        (self.members.get_record_at(location).is_none() || arrivals.supersedes_occupant(claim))
            .then_some(location)
    }
}
