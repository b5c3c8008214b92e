//! Addresses the coordinator's messages to the shards, and carries members between them.
//!
//! The shard of a team is its index modulo the count of shards. Messages to one shard stay in order,
//! but each shard may lag by any time, so nothing here waits for one.

use crate::record::SessionMap;
use std::collections::{HashMap, VecDeque};

use proofcast_proto::{SessionId, Time};

use crate::expiring_map::ExpiringMap;
use crate::message::{MemberInput, ShardInput, TeamEntry};
use crate::record::Location;
use crate::shard::MemberTransfer;
use crate::team::RelayScore;

pub struct ShardRouter {
    shard_count: usize,
    team_count: usize,
    /// Each member's shard index and placement hash.
    members: SessionMap<(usize, u64)>,
    /// The members that their previous shards have not given up yet.
    transfers: SessionMap<PendingTransfer>,
    /// Of the members that have left, by placement hash, so that a rejoin clears no demotion.
    penalties: ExpiringMap<u64, Box<RelayScore>>,
    /// By placement hash: the removals that a shard has not answered, each with the session that has replaced it.
    pending_removals: HashMap<u64, Option<SessionId>>,
    charge_count: usize,
    inputs: VecDeque<(usize, ShardInput)>,
}

struct PendingTransfer {
    entry: TeamEntry,
    deferred_inputs: Vec<MemberInput>,
}

impl ShardRouter {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_count,
            team_count: 0,
            members: SessionMap::default(),
            transfers: SessionMap::default(),
            penalties: ExpiringMap::default(),
            pending_removals: HashMap::new(),
            charge_count: 0,
            inputs: VecDeque::new(),
        }
    }

    /// The shards from this index on have no teams.
    pub fn used_shard_count(&self) -> usize {
        self.team_count.clamp(1, self.shard_count)
    }

    pub fn poll_input(&mut self) -> Option<(usize, ShardInput)> {
        self.inputs.pop_front()
    }

    pub fn route_input(&mut self, input: ShardInput) {
        let used_count = self.used_shard_count();
        match input {
            ShardInput::Member(session, input) => self.route_member_input(session, input),
            ShardInput::InsertMember {
                location,
                ref record,
            } => {
                let (session, hash) = (record.session, record.placement_hash);
                let index = location.team_index % self.shard_count;
                self.transfers.remove(&session);
                let previous = self.members.insert(session, (index, hash));
                // A standby's member has no stream, so its record is all that has to move.
                if let Some((previous_index, _)) = previous.filter(|(other, _)| *other != index) {
                    self.inputs.push_back((
                        previous_index,
                        ShardInput::Member(session, MemberInput::Transfer),
                    ));
                }
                self.inputs.push_back((index, input));
                if previous.is_none() {
                    self.restore_penalty(session, hash);
                }
            }
            ShardInput::AcceptTransfer {
                entry:
                    TeamEntry {
                        location: Location { team_index, .. },
                        ..
                    },
                ..
            }
            | ShardInput::AnnounceExpulsions { team_index, .. }
            | ShardInput::AnnounceProof { team_index, .. }
            | ShardInput::CheckLiveness { team_index } => self
                .inputs
                .push_back((team_index % self.shard_count, input)),
            ShardInput::CountLateReports { ref resume, .. } => self
                .inputs
                .push_back((usize::from(resume.route.0) % self.shard_count, input)),
            ShardInput::SendDatagram(..) | ShardInput::ChargeUplink(_) => {
                // In turn, so that a stalled shard loses only some beacons.
                self.charge_count += 1;
                self.inputs
                    .push_back((self.charge_count % used_count, input));
            }
            ShardInput::SetTeamCount(count) => {
                self.team_count = count;
                self.broadcast_input(self.shard_count, || ShardInput::SetTeamCount(count));
            }
            ShardInput::BecomeActive(activation) => self.broadcast_input(self.shard_count, || {
                ShardInput::BecomeActive(activation.clone())
            }),
            ShardInput::BeginEpoch(start) => {
                self.broadcast_input(self.shard_count, || ShardInput::BeginEpoch(start.clone()))
            }
            ShardInput::BecomeStandby(beacons) => self.broadcast_input(self.shard_count, || {
                ShardInput::BecomeStandby(beacons.clone())
            }),
            ShardInput::SendOffers => self.broadcast_input(used_count, || ShardInput::SendOffers),
            ShardInput::KeyRevoked(revocation) => self.broadcast_input(self.shard_count, || {
                ShardInput::KeyRevoked(revocation.clone())
            }),
            ShardInput::SetHeardGroups(groups) => self.broadcast_input(self.shard_count, || {
                ShardInput::SetHeardGroups(groups.clone())
            }),
            ShardInput::SetUplinkLoans(loans) => self.broadcast_input(self.shard_count, || {
                ShardInput::SetUplinkLoans(loans.clone())
            }),
            ShardInput::MatchStarted => {
                self.broadcast_input(self.shard_count, || ShardInput::MatchStarted)
            }
            // A shard without teams needs the blocks too, for the start points of its first members.
            ShardInput::DispatchBlock {
                rendition,
                block,
                stream_kbps,
            } => self.broadcast_input(self.shard_count, || ShardInput::DispatchBlock {
                rendition,
                block: block.clone(),
                stream_kbps,
            }),
            ShardInput::SlowStream(is_slow) => {
                self.broadcast_input(self.shard_count, || ShardInput::SlowStream(is_slow))
            }
            ShardInput::BlockKeys(rendition, keys) => self
                .broadcast_input(self.shard_count, || {
                    ShardInput::BlockKeys(rendition, keys.clone())
                }),
        }
    }

    /// Passes `transfer` on, unless its member has been removed or replicated again since.
    pub fn handle_transfer(&mut self, transfer: Box<MemberTransfer>) {
        let session = transfer.session_id();
        let Some(PendingTransfer {
            entry,
            deferred_inputs,
        }) = self.transfers.remove(&session)
        else {
            return;
        };
        if let Some((index, _)) = self.members.get_mut(&session) {
            *index = entry.location.team_index % self.shard_count;
        }
        self.route_input(ShardInput::AcceptTransfer { entry, transfer });
        for input in deferred_inputs {
            self.route_member_input(session, input);
        }
    }

    pub fn handle_removal(
        &mut self,
        now: Time,
        placement_hash: u64,
        penalty: Option<Box<RelayScore>>,
    ) {
        let successor = self.pending_removals.remove(&placement_hash).flatten();
        match (
            penalty,
            successor.filter(|session| self.members.contains_key(session)),
        ) {
            (Some(score), Some(session)) => {
                self.route_member_input(session, MemberInput::RestorePenalty(score))
            }
            (Some(score), None) => self.penalties.insert(now, placement_hash, score),
            (None, _) => {}
        }
    }

    fn restore_penalty(&mut self, session: SessionId, placement_hash: u64) {
        if let Some(score) = self.penalties.remove(&placement_hash) {
            self.route_member_input(session, MemberInput::RestorePenalty(score));
        } else if let Some(successor) = self.pending_removals.get_mut(&placement_hash) {
            *successor = Some(session);
        }
    }

    fn route_member_input(&mut self, session: SessionId, input: MemberInput) {
        let Some(&(index, placement_hash)) = self.members.get(&session) else {
            return;
        };
        let input = match (input, self.transfers.get_mut(&session)) {
            (input @ MemberInput::Removed { .. }, _) => {
                self.members.remove(&session);
                // The coordinator may give the slot away at once, so the transfer must not arrive.
                if self.transfers.remove(&session).is_some() {
                    return;
                }
                self.pending_removals.insert(placement_hash, None);
                input
            }
            // A switch of renditions must not overtake the notice that announces it.
            (MemberInput::Moved(entry), Some(transfer))
                if transfer
                    .deferred_inputs
                    .iter()
                    .all(|input| !matches!(input, MemberInput::Moved(_)))
                    && entry.rendition == transfer.entry.rendition =>
            {
                return transfer.entry = entry;
            }
            (input, Some(transfer)) => return transfer.deferred_inputs.push(input),
            (MemberInput::Moved(entry), None)
                if entry.location.team_index % self.shard_count != index =>
            {
                self.transfers.insert(
                    session,
                    PendingTransfer {
                        entry,
                        deferred_inputs: Vec::new(),
                    },
                );
                MemberInput::Transfer
            }
            (input, None) => input,
        };
        self.inputs
            .push_back((index, ShardInput::Member(session, input)));
    }

    fn broadcast_input(&mut self, shard_count: usize, create_input: impl Fn() -> ShardInput) {
        self.inputs
            .extend((0..shard_count).map(|index| (index, create_input())));
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::Slot;

    use super::*;
    use crate::message::ShardOutput;
    use crate::record::MemberRecord;
    use crate::shard::Shard;
    use crate::test_support::create_config;

    const SESSION: SessionId = SessionId(1);

    /// A router with two shards of one team each, which handle their inputs only in `run_shards`.
    struct Fixture(ShardRouter, [Shard; 2]);

    impl Fixture {
        fn new() -> Self {
            let config = &create_config(0);
            let shards = [0, 1].map(|index| Shard::new(Time::ZERO, config, (index, 2), [0; 32]));
            let mut fixture = Self(ShardRouter::new(2), shards);
            fixture.0.route_input(ShardInput::SetTeamCount(2));
            fixture.insert_member(MemberRecord::create_numbered(1), 0);
            fixture
        }

        fn insert_member(&mut self, record: MemberRecord, team_index: usize) {
            let (location, record) = (
                Location {
                    team_index,
                    slot: Slot(0),
                },
                Box::new(record),
            );
            self.0
                .route_input(ShardInput::InsertMember { location, record });
        }

        fn move_member(&mut self, team_index: usize) {
            let location = Location {
                team_index,
                slot: Slot(0),
            };
            self.0.route_member_input(
                SESSION,
                MemberInput::Moved(TeamEntry {
                    location,
                    nonce: 0,
                    rendition: Default::default(),
                }),
            );
        }

        /// Returns the member count of each shard.
        fn run_shards(&mut self) -> [usize; 2] {
            while let Some((index, input)) = self.0.poll_input() {
                self.1[index].handle_input(Time::ZERO, input);
                while let Some(output) = self.1[index].poll_output() {
                    if let ShardOutput::Transfer(transfer) = output {
                        self.0.handle_transfer(transfer);
                    }
                }
            }
            self.1.each_ref().map(Shard::member_count)
        }
    }

    #[test]
    fn member_in_transfer_ends_where_the_last_decision_puts_it() {
        for (team_indices, expected) in
            [(&[1][..], [0, 1]), (&[1, 0], [1, 0]), (&[1, 0, 1], [0, 1])]
        {
            let mut fixture = Fixture::new();
            team_indices
                .iter()
                .for_each(|index| fixture.move_member(*index));
            assert_eq!(fixture.run_shards(), expected);
        }
    }

    #[test]
    fn member_that_is_removed_in_transfer_does_not_take_the_slot_of_its_successor() {
        let mut fixture = Fixture::new();
        fixture.move_member(1);
        fixture
            .0
            .route_member_input(SESSION, MemberInput::Removed { refusal: None });
        fixture.insert_member(MemberRecord::create_numbered(2), 1);
        assert_eq!(fixture.run_shards(), [0, 1]);
    }

    #[test]
    fn penalty_follows_a_rejoin_to_another_shard_however_late_it_is_reported() {
        for is_late in [false, true] {
            let mut fixture = Fixture::new();
            let record = MemberRecord {
                session: SessionId(2),
                ..MemberRecord::create_numbered(1)
            };
            fixture
                .0
                .route_member_input(SESSION, MemberInput::Removed { refusal: None });
            for is_report in [!is_late, is_late] {
                match is_report {
                    true => fixture.0.handle_removal(
                        Time::ZERO,
                        record.placement_hash,
                        Some(Box::new(RelayScore::new(Time::ZERO))),
                    ),
                    false => fixture.insert_member(record.clone(), 1),
                }
            }
            assert!(matches!(
                fixture.0.inputs.back(),
                Some((
                    1,
                    ShardInput::Member(SessionId(2), MemberInput::RestorePenalty(_))
                ))
            ));
        }
    }
}
