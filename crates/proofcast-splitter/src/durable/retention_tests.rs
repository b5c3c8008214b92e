//! An announced ban keeps its account, time and proof, and binds every process that starts later.

use super::expulsion_timer::{COMMIT_TIMEOUT, EXPULSION_TIMEOUT};
use super::tests::{apply_input, create_account_ban, create_input, create_set};
use super::*;
use crate::event::BanHolders;
use crate::test_support::create_config;
use proofcast_proto::wire::Refusal;

const LOADED: RecordInput = RecordInput::Loaded {
    read_at: Time::ZERO,
};
const DAY: Duration = Duration::from_secs(86_400);

/// Starts process 0 with the records of its spool and of the store.
fn start_process(
    server_count: usize,
    spooled: Option<BanHolders>,
    stored: Option<BanHolders>,
) -> RecordSet {
    let mut config = create_config(0);
    config.servers.truncate(server_count);
    let mut set = RecordSet::new(&config);
    let [spooled, stored] = [spooled, stored].map(|record| record.map(DurableRecord::BanHolders));
    let inputs = [
        spooled.map(RecordInput::Recovered),
        stored.map(RecordInput::Record),
        Some(LOADED),
    ];
    for input in inputs.into_iter().flatten() {
        apply_input(&mut set, Time::ZERO, input);
    }
    set
}

/// Returns the record that `set` writes a day after its start.
fn observe_group(
    set: &mut RecordSet,
    heard_indices: &[usize],
    is_active: bool,
) -> Option<BanHolders> {
    let input = RecordInput::GroupObserved {
        heard_indices: heard_indices.to_vec(),
        is_active,
    };
    (apply_input(set, Time::ZERO + DAY, input).into_iter()).find_map(|output| match output {
        RecordOutput::Merge(DurableRecord::BanHolders(record)) => Some(record),
        _ => None,
    })
}

/// Returns the records of process 0 after it has served with process 1, and then alone.
fn create_holder_records() -> [Option<BanHolders>; 2] {
    let mut set = start_process(3, None, None);
    [&[1][..], &[]].map(|heard_indices| observe_group(&mut set, heard_indices, true))
}

#[test]
fn start_waits_without_a_timeout_for_exactly_the_hosts_that_may_hold_a_ban() {
    let [pair, alone] = create_holder_records();
    let other_alone = alone.map(|record| BanHolders {
        server_mask: 0b10,
        ..record
    });
    for (spooled, stored, expected) in [
        (None, None, &[][..]),
        (alone, alone, &[]),
        (pair, pair, &[1]),
        (alone, pair, &[1]),
        (pair, alone, &[1]),
        (alone, other_alone, &[1]),
        (other_alone, other_alone, &[]),
        (None, alone, &[1, 2]),
        (alone, None, &[1, 2]),
    ] {
        let mut set = start_process(3, spooled, stored);
        assert_eq!(set.list_awaited_servers(), expected);
        let record = observe_group(&mut set, &[], true);
        let mut restarted = start_process(3, record, record);
        for index in expected {
            assert!(restarted.is_stale(Time::ZERO + DAY));
            let message = RecordMessage::SnapshotEnd { is_current: false };
            restarted.handle_input(
                Time::ZERO,
                create_input(&create_set(*index), *index, message),
            );
        }
        assert!(!restarted.is_stale(Time::ZERO + DAY));
    }
}

#[test]
fn removal_of_a_host_from_the_config_ends_the_wait_and_another_group_does_not() {
    let [pair, _] = create_holder_records();
    assert!(!start_process(1, pair, pair).is_stale(Time::ZERO));
    let mut set = start_process(3, pair, pair);
    let message = RecordMessage::SnapshotEnd { is_current: true };
    set.handle_input(Time::ZERO, create_input(&create_set(1), 3, message));
    assert!(set.is_stale(Time::ZERO + DAY));
}

#[test]
fn standby_that_reaches_only_the_store_adds_itself_again_once() {
    let (mut active, mut standby) = (start_process(3, None, None), create_set(1));
    let create_input =
        |record: Option<_>| RecordInput::Record(DurableRecord::BanHolders(record.unwrap()));
    let alone = observe_group(&mut active, &[], true);
    standby.handle_input(Time::ZERO, LOADED);
    standby.handle_input(Time::ZERO, create_input(alone));
    let pair = observe_group(&mut standby, &[], false);
    active.handle_input(Time::ZERO, create_input(pair));
    assert_eq!(observe_group(&mut active, &[], true), pair);
    assert_eq!(observe_group(&mut active, &[], true), None);
    assert_eq!(start_process(3, pair, pair).list_awaited_servers(), [1]);
}

/// See journal/ban-lapses-after-reboot.md: these inputs are those of a new site's first start.
#[test]
#[should_panic(expected = "known issue: an empty disk and an empty store hide a silent host's ban")]
fn replaced_host_with_a_wiped_store_waits_for_the_host_that_holds_a_ban() {
    assert!(
        start_process(2, None, None).is_stale(Time::ZERO + DAY),
        "known issue: an empty disk and an empty store hide a silent host's ban"
    );
}

#[test]
fn slow_spool_delays_the_announcement_without_a_limit_and_the_expulsion_within_one() {
    let (mut set, ban) = (create_set(0), create_account_ban());
    let BanKey {
        peer_id, account, ..
    } = ban.key;
    let list_refusals = |set: &RecordSet| {
        [peer_id, PublicKey([8; 32])].map(|id| set.bans().check_viewer(id, account).unwrap_err())
    };
    apply_input(&mut set, Time::ZERO, RecordInput::Proven(ban.clone()));
    assert_eq!(set.poll_output(Time::ZERO + COMMIT_TIMEOUT), None);
    let now = Time::ZERO + EXPULSION_TIMEOUT;
    assert_eq!(
        set.poll_output(now),
        Some(RecordOutput::Apply(ban.key.into()))
    );
    assert_eq!(list_refusals(&set), [Refusal::NotActive; 2]);
    set.handle_input(now, RecordInput::BansSpooled(vec![peer_id]));
    assert_eq!(
        list_refusals(&set),
        [
            Refusal::Banned,
            Refusal::AccountBanned {
                guilty_peer: peer_id
            }
        ]
    );
}

#[test]
fn quarantined_ban_keeps_its_time_and_an_unaccepted_proof_across_a_restart() {
    let [mut first, sender, mut restarted] = [0, 1, 0].map(create_set);
    let ban = Ban {
        banned_at_unix_ms: Some(7),
        proof: vec![1; 1_400].into(),
        ..create_account_ban().key.into()
    };
    let input = create_input(&sender, 1, create_ban_message(&ban));
    let Some(RecordOutput::SpoolQuarantine(bytes)) =
        apply_input(&mut first, Time::ZERO, input).pop()
    else {
        panic!("the ban is not quarantined")
    };
    restarted.handle_input(Time::ZERO, RecordInput::QuarantineRecovered(bytes));
    let expected = RecordOutput::Merge(DurableRecord::Ban(ban));
    assert!(apply_input(&mut restarted, Time::ZERO, LOADED).contains(&expected));
}
