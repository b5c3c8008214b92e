use proofcast_proto::{AccountId, MatchNumber, Revocation};

use super::RecordOutput::{Apply, Commit, Confirm, Merge, SendToGroup, SendToServer};
use super::*;
use crate::test_support::{create_config, create_proof, create_root_key};

/// Three processes with a key each, and what each has passed to its driver.
struct Group {
    sets: [RecordSet; 3],
    spools: [Vec<DurableRecord>; 3],
    /// The pairs of a sender and a receiver whose messages are lost.
    broken_links: Vec<(usize, usize)>,
}

impl Group {
    fn new(loaded_indices: &[usize]) -> Self {
        let mut group = Self {
            sets: [0, 1, 2].map(create_set),
            spools: Default::default(),
            broken_links: Vec::new(),
        };
        loaded_indices
            .iter()
            .for_each(|index| group.load_store(*index));
        group
    }

    fn load_store(&mut self, index: usize) {
        self.apply_input(
            index,
            RecordInput::Loaded {
                read_at: Time::ZERO,
            },
        );
    }

    /// Delivers messages until none is left.
    fn apply_input(&mut self, index: usize, input: RecordInput) {
        let mut inputs = VecDeque::from([(index, input)]);
        while let Some((index, input)) = inputs.pop_front() {
            for output in apply_input(&mut self.sets[index], Time::ZERO, input) {
                let (receivers, message) = match output {
                    SendToGroup(message) => (vec![(index + 1) % 3, (index + 2) % 3], message),
                    SendToServer(receiver, message) => (vec![receiver], message),
                    Commit(ban) => {
                        self.spools[index].push(DurableRecord::Ban(ban));
                        continue;
                    }
                    Merge(record) => {
                        self.spools[index].push(record);
                        continue;
                    }
                    _ => continue,
                };
                for receiver in receivers {
                    if !self.broken_links.contains(&(index, receiver)) {
                        inputs.push_back((
                            receiver,
                            create_input(&self.sets[index], index, message.clone()),
                        ));
                    }
                }
            }
        }
    }
}

pub(super) fn create_set(server_index: usize) -> RecordSet {
    RecordSet::new(&create_config(server_index))
}

pub(super) fn create_input(
    sender: &RecordSet,
    server_index: usize,
    message: RecordMessage,
) -> RecordInput {
    RecordInput::Message {
        server_index,
        sender: sender.own_key,
        message,
    }
}

pub(super) fn apply_input(set: &mut RecordSet, now: Time, input: RecordInput) -> Vec<RecordOutput> {
    set.handle_input(now, input);
    std::iter::from_fn(|| set.poll_output(now)).collect()
}

fn create_ban(account: Option<AccountId>) -> Ban {
    let proof = create_proof(1);
    Ban {
        key: BanKey {
            peer_id: proof.accused,
            account,
            is_pardon: false,
        },
        proof: proof.to_bytes().into(),
        banned_at_unix_ms: None,
    }
}

pub(super) fn create_account_ban() -> Ban {
    create_ban(Some(AccountId([2; 32])))
}

fn create_revocation(key: PublicKey) -> DurableRecord {
    DurableRecord::Revocation(Revocation::issue(&create_root_key(), key))
}

/// Returns one record of each kind. The revocation is first.
fn list_records() -> [DurableRecord; 5] {
    let pardon = BanKey {
        peer_id: PublicKey([3; 32]),
        account: Some(AccountId([3; 32])),
        is_pardon: true,
    };
    [
        create_revocation(PublicKey([9; 32])),
        DurableRecord::Ban(create_account_ban()),
        pardon.into(),
        DurableRecord::Match(MatchState {
            number: MatchNumber(2),
            has_ended: true,
        }),
        DurableRecord::Epoch(Epoch(700)),
    ]
}

#[test]
fn every_kind_of_record_reaches_every_spool_around_a_broken_link() {
    for record in list_records() {
        let mut group = Group::new(&[0, 1, 2]);
        group.broken_links = vec![(0, 2), (2, 0)];
        group.apply_input(0, RecordInput::Record(record.clone()));
        assert!(
            group.spools.iter().all(|spool| spool.contains(&record)),
            "{record:?}"
        );
    }
}

#[test]
fn every_kind_of_recovered_record_reaches_a_process_that_connects_later_once() {
    for record in list_records() {
        let mut group = Group::new(&[1]);
        group.apply_input(0, RecordInput::Recovered(record.clone()));
        for expected in [Some(&record), None] {
            group.spools[1].clear();
            group.apply_input(0, RecordInput::ServerConnected(1));
            assert_eq!(group.spools[1].last(), expected);
        }
    }
}

#[test]
fn only_self_proving_records_are_accepted_until_the_store_clears_their_sender() {
    for is_sender_revoked in [false, true] {
        let (mut group, records) = (Group::new(&[0]), list_records());
        group.broken_links = vec![(0, 2), (1, 2), (1, 0)];
        let mut framed = create_ban(None);
        framed.key.peer_id = PublicKey([4; 32]);
        group.apply_input(0, RecordInput::Proven(framed.clone()));
        for record in &records {
            group.apply_input(0, RecordInput::Record(record.clone()));
        }
        assert_eq!(
            group.spools[1],
            [DurableRecord::Ban(create_ban(None)), records[0].clone()]
        );

        if is_sender_revoked {
            group.apply_input(
                1,
                RecordInput::Record(create_revocation(group.sets[0].own_key)),
            );
        }
        group.spools[1].clear();
        group.load_store(1);
        let held_bans = [framed.key.into(), create_account_ban().key.into()];
        let expected = match is_sender_revoked {
            true => Vec::new(),
            false => [&held_bans, &records[2..]].concat(),
        };
        assert_eq!(group.spools[1], expected);
    }
}

#[test]
fn quarantine_outlasts_a_restart_in_its_stored_format() {
    let [mut first, sender, mut restarted] = [0, 1, 0].map(create_set);
    let records = list_records()[2..].to_vec();
    let pardon = [&[0][..], &[3; 32], &[1], &[3; 32], &[1, 0]].concat();
    let match_and_epoch = [2, 2, 1, 3, 0xbc, 5];
    let snapshot =
        Bytes::from([&[1][..], &sender.own_key.0, &[3], &pardon, &match_and_epoch].concat());
    let input = create_input(&sender, 1, create_offer(records.clone()));
    assert_eq!(
        apply_input(&mut first, Time::ZERO, input),
        [RecordOutput::SpoolQuarantine(snapshot.clone())]
    );

    restarted.handle_input(Time::ZERO, RecordInput::QuarantineRecovered(snapshot));
    let outputs = apply_input(
        &mut restarted,
        Time::ZERO,
        RecordInput::Loaded {
            read_at: Time::ZERO,
        },
    );
    assert!(
        records
            .into_iter()
            .all(|record| outputs.contains(&Merge(record)))
    );
    assert_eq!(
        outputs.last(),
        Some(&RecordOutput::SpoolQuarantine(Bytes::new()))
    );
}

#[test]
fn proof_under_a_key_that_the_spool_lists_as_revoked_bans_nobody() {
    let mut group = Group::new(&[]);
    group.apply_input(
        1,
        RecordInput::Recovered(create_revocation(group.sets[0].own_key)),
    );
    group.apply_input(2, RecordInput::Proven(create_ban(None)));
    assert_eq!(group.sets.map(|set| set.bans().count_peers()), [1, 0, 1]);
}

#[test]
fn slow_store_delays_the_confirmation_but_not_the_expulsion() {
    assert_expulsion_precedes_confirmation(true, 200);
    // No input at all follows the proof.
    assert_expulsion_precedes_confirmation(false, 800);
}

fn assert_expulsion_precedes_confirmation(is_spooled: bool, expected_delay_ms: u64) {
    let (mut set, reporter, ban) = (create_set(0), SessionId(5), create_account_ban());
    let (key, peer_id) = (ban.key, ban.key.peer_id);
    assert_eq!(
        apply_input(&mut set, Time::ZERO, RecordInput::Proven(ban.clone())),
        [
            SendToGroup(RecordMessage::PendingBan(ban.clone())),
            Commit(ban.clone())
        ]
    );
    assert_eq!(set.add_reporter(peer_id, reporter), Some(ban.proof));
    if is_spooled {
        set.handle_input(Time::ZERO, RecordInput::BansSpooled(vec![peer_id]));
    }
    assert!(set.bans().check_viewer(peer_id, None).is_err());
    let now = Time::ZERO + millis(expected_delay_ms);
    assert_eq!(set.poll_output(now - millis(1)), None);
    assert_eq!(set.poll_output(now), Some(Apply(key.into())));
    assert_eq!(set.poll_output(now), None);

    let mut store_key = |key| {
        let input = RecordInput::BansStored {
            keys: vec![key],
            has_members: true,
        };
        apply_input(&mut set, now, input)
    };
    let without_account = create_ban(None).key;
    assert_eq!(store_key(without_account), [Apply(without_account.into())]);
    assert_eq!(
        store_key(key),
        [Apply(key.into()), Confirm { reporter, peer_id }]
    );
}

#[test]
fn paused_process_is_stale_until_a_later_read_or_a_current_process_updates_it() {
    let now = Time::ZERO + millis(1_000);
    let [mut paused, mut other] = [0, 1].map(|server_index| {
        let mut config = create_config(server_index);
        config.limits.catch_up_timeout_s = 0;
        RecordSet::new(&config)
    });
    apply_input(&mut other, now, RecordInput::Proven(create_account_ban()));
    paused.handle_input(now, RecordInput::Paused);
    paused.handle_input(
        now,
        RecordInput::Loaded {
            read_at: Time::ZERO,
        },
    );
    for expected_stale in [true, false] {
        for output in apply_input(&mut other, now, RecordInput::ServerConnected(0)) {
            let SendToServer(0, message) = output else {
                panic!("{output:?}")
            };
            paused.handle_input(now, create_input(&other, 1, message));
        }
        assert_eq!(
            (paused.is_stale(now), paused.pending_ban_count()),
            (expected_stale, 1)
        );
        apply_input(&mut other, now, RecordInput::Loaded { read_at: now });
    }
}

#[test]
fn starting_process_is_stale_until_every_other_one_has_sent_its_records() {
    let (mut group, ban) = (Group::new(&[0]), create_account_ban());
    group.apply_input(2, RecordInput::Recovered(DurableRecord::Ban(ban.clone())));
    for (sender_index, expected_stale) in [(1, true), (1, true), (2, false)] {
        group.apply_input(sender_index, RecordInput::ServerConnected(0));
        assert_eq!(group.sets[0].is_stale(Time::ZERO), expected_stale);
    }
    assert!(group.sets[0].bans().contains_peer(&ban.key.peer_id));
}

#[test]
fn one_process_that_has_caught_up_suffices_unless_its_key_is_revoked() {
    for is_sender_revoked in [false, true] {
        let mut group = Group::new(&[0]);
        for sender_index in [1, 2] {
            group.apply_input(sender_index, RecordInput::ServerConnected(0));
        }
        assert!(group.sets[1].is_stale(Time::ZERO));
        if is_sender_revoked {
            let revocation = create_revocation(group.sets[0].own_key);
            group.apply_input(1, RecordInput::Record(revocation));
        }
        group.load_store(1);
        assert_eq!(group.sets[1].is_stale(Time::ZERO), is_sender_revoked);
    }
}

#[test]
fn wait_for_silent_processes_runs_from_the_first_read_of_the_store() {
    let get_time = |time_ms| Time::ZERO + millis(time_ms);
    for (server_count, timeout_s, expected_end_ms) in [(3, 5, 65_000), (2, 90, 150_000), (1, 5, 0)]
    {
        let mut config = create_config(0);
        config.servers.truncate(server_count);
        config.limits.catch_up_timeout_s = timeout_s;
        let mut set = RecordSet::new(&config);
        assert!(set.is_stale(get_time(60_000)));
        for read_at in [60_000, 64_000].map(get_time) {
            set.handle_input(read_at, RecordInput::Loaded { read_at });
        }
        for time_ms in [64_999, 65_000, 149_999, 150_000] {
            assert_eq!(set.is_stale(get_time(time_ms)), time_ms < expected_end_ms);
        }
    }
}
