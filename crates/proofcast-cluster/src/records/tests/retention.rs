//! An announced ban keeps its account, time and proof.

use proofcast_proto::wire::Refusal;

use super::super::pending_bans::EXPULSION_TIMEOUT;
use super::*;

#[test]
fn slow_spool_delays_the_announcement_without_a_limit_and_the_expulsion_within_one() {
    let (mut set, ban) = (create_set(0), create_account_ban());
    let BanKey {
        peer_id, account, ..
    } = ban.key;
    let list_refusals = |set: &RecordSet| {
        [peer_id, PublicKey([8; 32])].map(|id| set.bans().check_viewer(id, account).unwrap_err())
    };
    apply_input(&mut set, Time::ZERO, RecordInput::Proven(ban.clone(), None));
    let now = Time::ZERO + EXPULSION_TIMEOUT;
    assert_eq!(set.poll_output(now - millis(1)), None);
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
    let [mut first, mut restarted] = [0, 0].map(create_set);
    let ban = Ban {
        banned_at_unix_ms: Some(7),
        proof: vec![1; 1_400].into(),
        ..create_account_ban().key.into()
    };
    let input = create_input(create_core_sender(1), RecordBody::PendingBan(ban.clone()));
    let Some(RecordOutput::SpoolQuarantine(bytes)) =
        apply_input(&mut first, Time::ZERO, input).pop()
    else {
        panic!("the ban is not quarantined")
    };
    restarted.handle_input(Time::ZERO, RecordInput::QuarantineRecovered(bytes));
    let expected = RecordOutput::Merge(DurableRecord::Ban(ban));
    assert!(apply_input(&mut restarted, Time::ZERO, LOADED).contains(&expected));
}

/// Returns a process that has read the store and caught up.
fn create_serving_set() -> RecordSet {
    let mut config = create_config(&["main"; 3], 1);
    config.catch_up_timeout = Duration::ZERO;
    let mut set = RecordSet::new(config, 1);
    apply_input(&mut set, Time::ZERO, LOADED);
    set
}

#[test]
fn woken_splitter_that_is_cut_off_admits_nobody_for_8_s_and_expels_when_the_store_returns() {
    let (mut set, key) = (create_serving_set(), create_account_ban().key);
    assert!(!set.is_stale(Time::ZERO));
    set.handle_input(Time::ZERO, RecordInput::Paused);
    let now = Time::ZERO + millis(8_000);
    assert!(set.is_stale(now - millis(1)) && !set.is_stale(now));
    let input = RecordInput::BansStored {
        keys: vec![key],
        has_members: true,
    };
    assert!(apply_input(&mut set, now, input).contains(&RecordOutput::Apply(key.into())));
}

/// See journal/limits-of-a-cut-off-process.md.
#[test]
#[should_panic(expected = "LOSS-5: a woken splitter admits viewers on its old bans")]
fn woken_splitter_admits_nobody_until_it_has_the_bans_of_its_pause() {
    let mut set = create_serving_set();
    set.handle_input(Time::ZERO, RecordInput::Paused);
    assert!(
        set.is_stale(Time::ZERO + millis(60_000)),
        "LOSS-5: a woken splitter admits viewers on its old bans"
    );
}

/// Returns the bans that a starting process stores, if it gets one of process 0 before `stored_records`.
fn list_stored_keys(stored_records: Vec<DurableRecord>) -> Vec<BanKey> {
    let mut set = create_set(1);
    let message = create_input(
        create_core_sender(0),
        RecordBody::PendingBan(create_account_ban()),
    );
    let inputs = [message]
        .into_iter()
        .chain(stored_records.into_iter().map(RecordInput::Record));
    let outputs =
        (inputs.chain([LOADED])).flat_map(|input| apply_input(&mut set, Time::ZERO, input));
    Vec::from_iter(outputs.filter_map(|output| match output {
        RecordOutput::Commit(ban) | RecordOutput::Merge(DurableRecord::Ban(ban)) => Some(ban.key),
        _ => None,
    }))
}

/// See journal/limits-of-a-cut-off-process.md.
#[test]
#[should_panic(expected = "SEC-10: a proof under a revoked key bans a peer")]
fn proof_under_a_key_that_only_the_store_lists_as_revoked_bans_nobody() {
    let keys = list_stored_keys(vec![create_revocation(0)]);
    assert_eq!(keys, [], "SEC-10: a proof under a revoked key bans a peer");
}

/// See journal/bugs/peer-listed-twice.md.
#[test]
#[should_panic(expected = "WRONG-16: one forgery has two log entries")]
fn uncommitted_ban_that_arrives_before_the_first_read_of_the_store_has_one_log_entry() {
    let expected = [create_account_ban().key];
    assert_eq!(
        list_stored_keys(Vec::new()),
        expected,
        "WRONG-16: one forgery has two log entries"
    );
}
