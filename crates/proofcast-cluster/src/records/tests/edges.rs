//! An honest edge gets every record from the core, and loses no ban of its own.

use proofcast_proto::wire::Refusal;

use super::*;

const GROUP_NAMES: [&str; 5] = ["main", "main", "edge", "edge", "edge2"];

#[test]
fn edge_admits_nobody_before_it_has_every_ban_of_a_core_node_that_has_caught_up() {
    let mut site = Site::new(&["main", "edge"]);
    site.store_keys(0, create_keys(50_000));
    site.run_for(20_000);
    assert!(site.sets[1].is_stale(site.now));

    site.apply_input(0, LOADED);
    site.restart_node(1, false);
    while site.sets[1].is_stale(site.now) {
        assert!(site.now < Time::ZERO + millis(20_300));
        site.run_for(10);
    }
    assert_eq!(site.count_bans(), [50_000; 2]);
    assert_eq!(site.list_spooled(1), []);
}

#[test]
fn records_reach_an_edge_at_once_after_a_cut_and_after_a_restart() {
    for fault in ["none", "cut", "core restart", "edge restart"] {
        let mut site = Site::start(&["main", "edge"]);
        if fault != "none" {
            site.isolate_node(1);
        }
        for record in list_records() {
            site.apply_input(0, RecordInput::Record(record));
        }
        match fault {
            "core restart" => site.restart_node(0, true),
            "edge restart" => site.restart_node(1, false),
            _ => {}
        }
        site.broken_links.clear();
        site.run_for(if fault == "none" { 10 } else { 300 });
        for record in list_records() {
            let expected = match record {
                DurableRecord::Epoch(_) => continue,
                DurableRecord::Ban(ban) => ban.key.into(),
                record => record,
            };
            assert!(site.outputs[1].contains(&Apply(expected)), "{fault}");
        }
        assert_eq!(site.list_spooled(1), [create_revocation(9)]);
    }
}

#[test]
fn ban_of_an_edge_binds_every_node_without_the_store() {
    let (mut site, ban) = (Site::start(&GROUP_NAMES), create_account_ban());
    site.report_ban(2, &ban, create_pass(ACCOUNT_NAME));
    assert!(site.is_confirmed(2));
    for (index, set) in site.sets.iter().enumerate() {
        assert_eq!(site.list_spooled(index), [DurableRecord::Ban(ban.clone())]);
        assert_eq!(
            set.bans().check_viewer(ban.key.peer_id, None),
            Err(Refusal::Banned)
        );
        assert_eq!(
            site.outputs[index].contains(&RecordOutput::ReleaseSpool),
            !set.is_core()
        );
    }
    assert_eq!(site.list_account_bans(ACCOUNT_NAME), [true; 5]);
}

#[test]
fn cut_off_edge_enforces_a_ban_at_once_and_submits_it_after_a_restart() {
    let (mut site, ban) = (Site::start(&GROUP_NAMES), create_account_ban());
    site.isolate_node(2);
    site.report_ban(2, &ban, create_pass(ACCOUNT_NAME));
    assert!(
        site.sets[2]
            .bans()
            .check_viewer(ban.key.peer_id, None)
            .is_err()
    );
    site.run_for(800);
    assert!(site.outputs[2].contains(&Apply(ban.key.into())));
    assert!(!site.is_confirmed(2) && !site.outputs[2].contains(&RecordOutput::ReleaseSpool));

    site.restart_node(2, true);
    site.broken_links.clear();
    site.run_for(300);
    assert_eq!(site.list_account_bans(ACCOUNT_NAME), [true; 5]);
    assert_eq!(site.list_spooled(0), [DurableRecord::Ban(ban)]);
    assert_eq!(site.sets[2].pending_ban_count(), 0);
}

#[test]
fn edges_restore_an_unconfirmed_ban_that_the_core_has_lost() {
    let (mut site, ban) = (Site::start(&GROUP_NAMES), create_ban(1, None));
    site.isolate_node(1);
    site.report_ban(0, &ban, None);
    site.restart_node(0, false);
    site.run_for(300);
    assert_eq!(site.list_spooled(0), [DurableRecord::Ban(ban)]);
}

#[test]
fn edge_adds_the_account_to_the_ban_of_another_group() {
    for is_confirmed in [true, false] {
        let (mut site, key) = (Site::start(&GROUP_NAMES), create_account_ban().key);
        if !is_confirmed {
            site.isolate_node(1);
        }
        site.report_ban(4, &create_ban(1, None), None);
        site.apply_input(
            2,
            RecordInput::Proven(key.into(), create_pass(ACCOUNT_NAME)),
        );
        assert_eq!(site.is_confirmed(4), is_confirmed);
        let expected = [true, is_confirmed, true, true, true];
        assert_eq!(site.list_account_bans(ACCOUNT_NAME), expected);

        site.broken_links.clear();
        site.run_for(300);
        assert_eq!(site.list_account_bans(ACCOUNT_NAME), [true; 5]);
        assert!(
            site.sets[2..]
                .iter()
                .all(|set| set.pending_ban_count() == 0)
        );
    }
}

#[test]
fn core_opens_its_own_seal_that_a_reporter_has_brought_to_an_edge() {
    let (mut site, ban) = (Site::start(&GROUP_NAMES), create_ban(1, None));
    let account = AccountId::from_name(ACCOUNT_NAME);
    let seal = site.configs[1]
        .seal_key
        .seal_account(ban.key.peer_id, account);
    site.isolate_node(1);
    site.report_ban(2, &ban, Some(AccountEvidence::Seal(seal)));
    assert_eq!(
        site.list_account_bans(ACCOUNT_NAME),
        [true, false, true, true, true]
    );
}

#[test]
fn declined_submission_leaves_the_spool_and_is_confirmed_only_as_far_as_it_was_proven() {
    for (is_proof_revoked, expected_ban_count) in [(false, 1), (true, 0)] {
        let mut site = Site::start(&["other", "main", "edge"]);
        site.isolate_node(2);
        site.report_ban(2, &create_account_ban(), None);
        if is_proof_revoked {
            site.isolate_node(0);
            site.apply_input(1, RecordInput::Record(create_revocation(0)));
        }
        site.broken_links.clear();
        site.run_for(300);
        assert_eq!(site.count_bans()[1], expected_ban_count);
        assert_eq!(site.is_confirmed(2), !is_proof_revoked);
        assert!(!site.list_account_bans(ACCOUNT_NAME)[1]);
        assert!(site.outputs[2].contains(&RecordOutput::ReleaseSpool));
    }
}

#[test]
fn drain_of_an_edge_group_reaches_only_its_processes_and_their_spools() {
    let mut site = Site::start(&GROUP_NAMES);
    site.isolate_node(3);
    let (is_draining, unix_ms) = (true, 5);
    site.apply_input(
        2,
        RecordInput::Drain {
            is_draining,
            unix_ms,
        },
    );
    site.broken_links.clear();
    site.run_for(300);
    let record_counts = [0, 1, 2, 3, 4].map(|index| site.list_spooled(index).len());
    assert_eq!(record_counts, [0, 0, 1, 1, 0]);
}

#[test]
fn paused_edge_admits_nobody_until_a_core_node_has_answered() {
    let mut site = Site::start(&["main", "edge"]);
    site.isolate_node(1);
    site.apply_input(1, RecordInput::Paused);
    site.run_for(20_000);
    assert!(site.sets[1].is_stale(site.now));
    site.broken_links.clear();
    site.run_for(200);
    assert!(!site.sets[1].is_stale(site.now));
    let idle_times = [0, 1].map(|index| site.sets[index].get_store_idle_time(site.now));
    assert_eq!(idle_times, [Some(site.now - Time::ZERO); 2]);
}
