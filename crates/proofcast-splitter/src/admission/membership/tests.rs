use std::collections::BTreeMap;

use proofcast_proto::{AccountId, Slot};

use super::*;
use crate::config::Limits;
use crate::test_support::create_config;

/// A process's membership, with the slots that its shard would hold.
struct Process {
    membership: Membership,
    outbox: Outbox,
    shard_team_count: usize,
    shard_locations: BTreeMap<SessionId, Location>,
}

impl Process {
    fn new() -> Self {
        let mut config = create_config(0);
        config.limits = Limits {
            team_capacity: 10,
            max_team_count: 3,
            ..Limits::default()
        };
        Self {
            membership: Membership::new(&config, [0; 32]),
            outbox: Outbox::new(&config, 0),
            shard_team_count: 0,
            shard_locations: BTreeMap::new(),
        }
    }

    fn admit_viewer(
        &mut self,
        number: u16,
        account: Option<AccountId>,
    ) -> Result<SessionId, Refusal> {
        let MemberRecord {
            peer_id,
            placement_hash,
            ..
        } = MemberRecord::create_numbered(number);
        let applicant = Applicant {
            rendition: Default::default(),
            max_rendition: Default::default(),
            is_receive_only: false,
            max_peer_count: None,
            played_at: None,
            peer_id,
            account,
            placement_hash,
            region: None,
            source: None,
            is_monitor: false,
        };
        (self.membership).admit_member(
            Time::ZERO,
            (applicant, None),
            MatchNumber::default(),
            true,
            &mut self.outbox,
        )
    }

    fn list_records(&self) -> Vec<(usize, Slot, MemberRecord)> {
        let teams = self.membership.members().teams().iter().enumerate();
        Vec::from_iter(teams.flat_map(|(index, team)| {
            team.list_records()
                .map(move |(slot, record)| (index, slot, record.clone()))
        }))
    }

    /// Asserts that the shard is never told to use an occupied slot or a missing team, and ends up in step.
    fn check_shard_inputs(&mut self) {
        while let Some(input) = self.outbox.poll_shard_input() {
            match input {
                ShardInput::SetTeamCount(count) => self.shard_team_count = count,
                ShardInput::InsertMember { location, record } => {
                    self.shard_locations.remove(&record.session);
                    assert!(
                        !self
                            .shard_locations
                            .values()
                            .any(|other| *other == location)
                    );
                    self.shard_locations.insert(record.session, location);
                }
                ShardInput::Member(session, MemberInput::Removed { .. }) => {
                    _ = self.shard_locations.remove(&session)
                }
                _ => {}
            }
            assert!(
                self.shard_locations
                    .values()
                    .all(|location| location.team_index < self.shard_team_count)
            );
        }
        let expected = self
            .list_records()
            .into_iter()
            .map(|(team_index, slot, record)| (record.session, Location { team_index, slot }));
        assert_eq!(self.shard_locations, expected.collect());
    }
}

#[test]
fn identity_has_one_session_an_account_four_and_absent_members_free_their_capacity() {
    let (mut process, account) = (Process::new(), Some(AccountId([1; 32])));
    let results = [0, 0, 1, 2, 3, 4].map(|number| process.admit_viewer(number, account).err());
    assert_eq!(
        results,
        [None, None, None, None, None, Some(Refusal::RateLimited)]
    );
    assert!((4..30).all(|number| process.admit_viewer(number, None).is_ok()));
    assert_eq!(process.admit_viewer(30, None), Err(Refusal::AtCapacity));
    process.membership.set_absent_counts(vec![0, 1, 0]);
    assert_eq!(
        [30, 31].map(|number| process.admit_viewer(number, None).is_ok()),
        [true, false]
    );
    process.check_shard_inputs();
}

#[test]
fn standby_and_shards_follow_random_joins_leaves_and_lost_updates() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut active, mut standby) = (Process::new(), Process::new());
    for round in 0..200 {
        let join_probability = if round / 50 % 2 == 0 { 0.8 } else { 0.05 };
        for _ in 0..5 {
            let number = random.random_range(0..40);
            let peer_id = MemberRecord::create_numbered(number).peer_id;
            if random.random_bool(join_probability) {
                _ = active.admit_viewer(number, None);
            } else if let Some(record) = active.membership.members().find_record(peer_id) {
                (active.membership).remove_member(
                    Time::ZERO,
                    record.session,
                    None,
                    &mut active.outbox,
                );
            }
        }
        active.membership.resize_teams(&mut active.outbox);
        active.check_shard_inputs();
        let updates = match (round % 7, active.membership.take_updates()) {
            (0 | 1, _) => continue,
            (2, _) => active.membership.members().create_snapshot(0).collect(),
            (_, updates) => updates,
        };
        for update in updates {
            standby
                .membership
                .apply_update(Time::ZERO, update, &mut standby.outbox);
        }
        standby.check_shard_inputs();
        assert_eq!(
            standby.list_records(),
            active.list_records(),
            "round {round}"
        );
    }
}
