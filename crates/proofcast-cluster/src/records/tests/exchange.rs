//! The exchange between core nodes.

use super::super::core_exchange::create_offer;
use super::*;

#[test]
fn every_kind_of_record_reaches_every_spool_around_a_broken_link() {
    for group_names in [["main"; 3], ["main", "second", "third"]] {
        for record in list_records() {
            let mut site = Site::start(&group_names);
            site.broken_links = [(0, 2), (2, 0)].into();
            site.apply_input(0, RecordInput::Record(record.clone()));
            assert!(
                (0..3).all(|index| site.list_spooled(index).contains(&record)),
                "{record:?}"
            );
        }
    }
}

#[test]
fn every_kind_of_recovered_record_reaches_a_process_that_connects_later_once() {
    for record in list_records() {
        let mut site = Site::create_group(&[1]);
        site.isolate_node(0);
        site.apply_input(0, RecordInput::Recovered(record.clone()));
        for expected in [Some(&record), None] {
            site.isolate_node(0);
            site.run_for(200);
            site.broken_links.clear();
            site.outputs[1].clear();
            site.run_for(200);
            assert_eq!(site.list_spooled(1).last(), expected);
        }
    }
}

#[test]
fn one_lost_message_is_repeated_without_any_event_of_the_link() {
    for record in list_records() {
        let mut site = Site::start(&["main"; 2]);
        site.broken_links = [(0, 1)].into();
        site.apply_input(0, RecordInput::Record(record.clone()));
        site.broken_links.clear();
        site.run_for(110);
        assert_eq!(site.list_spooled(1).last(), Some(&record));
    }
}

#[test]
fn only_self_proving_records_are_accepted_until_the_store_clears_their_sender() {
    for is_sender_revoked in [false, true] {
        let (mut site, records) = (Site::create_group(&[0]), list_records());
        site.broken_links = [(0, 2), (1, 2), (1, 0)].into();
        let mut framed = create_ban(1, None);
        framed.key.peer_id = PublicKey([4; 32]);
        site.apply_input(0, RecordInput::Proven(framed.clone(), None));
        for record in &records {
            site.apply_input(0, RecordInput::Record(record.clone()));
        }
        assert_eq!(
            site.list_spooled(1),
            [DurableRecord::Ban(create_ban(1, None)), records[0].clone()]
        );

        if is_sender_revoked {
            site.apply_input(1, RecordInput::Record(create_revocation(0)));
        }
        site.outputs[1].clear();
        site.apply_input(1, LOADED);
        let held_bans = [framed.key.into(), create_account_ban().key.into()];
        let expected = match is_sender_revoked {
            true => Vec::new(),
            false => [&held_bans, &records[2..]].concat(),
        };
        assert_eq!(site.list_spooled(1), expected);
    }
}

#[test]
fn quarantine_outlasts_a_restart_in_its_stored_format() {
    let ([mut first, mut restarted], sender) = ([0, 0].map(create_set), create_core_sender(1));
    let records = list_records()[2..5].to_vec();
    let pardon = [&[0][..], &[3; 32], &[1], &[3; 32], &[1, 0]].concat();
    let match_and_epoch = [2, 2, 1, 3, 0xbc, 5];
    let snapshot = Bytes::from([&[1][..], &sender.key.0, &[3], &pardon, &match_and_epoch].concat());
    let input = create_input(sender, create_offer(records.clone()));
    let mut outputs = apply_input(&mut first, Time::ZERO, input);
    outputs.retain(|output| !matches!(output, RecordOutput::Send(..)));
    assert_eq!(outputs, [RecordOutput::SpoolQuarantine(snapshot.clone())]);

    restarted.handle_input(Time::ZERO, RecordInput::QuarantineRecovered(snapshot));
    let outputs = apply_input(&mut restarted, Time::ZERO, LOADED);
    assert!((records.into_iter()).all(|record| outputs.contains(&Merge(record))));
    assert_eq!(
        outputs.last(),
        Some(&RecordOutput::SpoolQuarantine(Bytes::new()))
    );
}

#[test]
fn proof_under_a_key_that_the_spool_lists_as_revoked_bans_nobody() {
    let mut site = Site::create_group(&[]);
    site.broken_links = [(1, 0), (1, 2)].into();
    site.apply_input(1, RecordInput::Recovered(create_revocation(0)));
    site.apply_input(2, RecordInput::Proven(create_ban(1, None), None));
    assert_eq!(site.count_bans(), [1, 0, 1]);
}

#[test]
fn ban_is_confirmed_by_two_core_spools_or_by_the_only_one() {
    for (group_names, syncing_indices, expected) in [
        (&["main"][..], &[][..], false),
        (&["main"], &[0], true),
        (&["main", "main"], &[0], false),
        (&["main", "main"], &[1], false),
        (&["main", "main"], &[0, 1], true),
        (&["main", "other"], &[0], false),
        (&["main", "other"], &[0, 1], true),
        (&["main", "main", "other"], &[1, 2], true),
        (&["main", "edge"], &[1], false),
        (&["main", "main", "edge"], &[0, 2], false),
    ] {
        for reporting_index in 0..group_names.len() {
            let (mut site, ban) = (Site::start(group_names), create_ban(1, None));
            site.syncing_indices = syncing_indices.iter().copied().collect();
            site.report_ban(reporting_index, &ban, None);
            site.run_for(1_000);
            assert_eq!(
                site.is_confirmed(reporting_index),
                expected,
                "{group_names:?} {syncing_indices:?} {reporting_index}"
            );
            for index in (0..group_names.len()).filter(|index| group_names[*index] != "edge") {
                site.store_keys(index, vec![ban.key]);
            }
            site.run_for(10);
            assert!(site.is_confirmed(reporting_index));
        }
    }
}

#[test]
fn slow_store_delays_the_confirmation_but_not_the_expulsion() {
    for is_spooled in [false, true] {
        let (mut set, ban) = (create_set(0), create_account_ban());
        let (key, peer_id) = (ban.key, ban.key.peer_id);
        let outputs = apply_input(&mut set, Time::ZERO, RecordInput::Proven(ban.clone(), None));
        assert_eq!(outputs.last(), Some(&Commit(ban.clone())));
        assert_eq!(set.add_reporter(peer_id, REPORTER), Some(ban.proof));
        if is_spooled {
            apply_input(
                &mut set,
                Time::ZERO,
                RecordInput::BansSpooled(vec![peer_id]),
            );
        }
        assert!(set.bans().check_viewer(peer_id, None).is_err());
        let now = Time::ZERO + millis(800);
        assert_eq!(set.poll_output(now - millis(1)), None);
        assert_eq!(set.poll_output(now), Some(Apply(key.into())));
        assert_eq!(set.poll_output(now), None);

        let mut store_key = |key| {
            let input = RecordInput::BansStored {
                keys: vec![key],
                has_members: true,
            };
            let mut outputs = apply_input(&mut set, now, input);
            outputs.retain(|output| !matches!(output, RecordOutput::Send(..)));
            outputs
        };
        let without_account = create_ban(1, None).key;
        assert_eq!(store_key(without_account), [Apply(without_account.into())]);
        let reporter = REPORTER;
        assert_eq!(
            store_key(key),
            [Apply(key.into()), Confirm { reporter, peer_id }]
        );
    }
}

#[test]
fn second_spool_expels_at_once() {
    let (mut site, ban) = (Site::start(&["main"; 2]), create_account_ban());
    site.report_ban(0, &ban, None);
    assert!((site.outputs.iter()).all(|outputs| outputs.contains(&Apply(ban.key.into()))));
    assert_eq!(site.sets[0].pending_ban_count(), 1);
}

#[test]
fn paused_process_is_stale_until_a_later_read_or_a_current_process_updates_it() {
    let mut site = Site::start(&["main"; 2]);
    site.isolate_node(0);
    site.apply_input(1, RecordInput::Proven(create_account_ban(), None));
    for index in [0, 1] {
        site.apply_input(index, RecordInput::Paused);
        site.apply_input(index, LOADED);
    }
    site.broken_links.clear();
    for expected_stale in [true, false] {
        site.run_for(200);
        let paused = &site.sets[0];
        assert_eq!(
            (paused.is_stale(site.now), paused.pending_ban_count()),
            (expected_stale, 1)
        );
        site.apply_input(1, RecordInput::Loaded { read_at: site.now });
    }
}

#[test]
fn starting_process_is_stale_until_every_other_one_has_sent_its_records() {
    let (mut site, ban) = (Site::create_group(&[]), create_account_ban());
    site.isolate_node(2);
    site.apply_input(0, LOADED);
    site.apply_input(2, RecordInput::Recovered(DurableRecord::Ban(ban.clone())));
    for expected_stale in [true, false] {
        site.run_for(500);
        assert_eq!(site.sets[0].is_stale(site.now), expected_stale);
        site.broken_links.clear();
    }
    assert!(site.sets[0].bans().contains_peer(&ban.key.peer_id));
}

#[test]
fn one_process_that_has_caught_up_suffices_unless_its_key_is_revoked() {
    for is_sender_revoked in [false, true] {
        let mut site = Site::create_group(&[0]);
        site.broken_links = [(1, 2), (2, 1)].into();
        site.run_for(300);
        assert!(!site.sets[0].is_stale(site.now) && site.sets[1].is_stale(site.now));
        if is_sender_revoked {
            site.apply_input(1, RecordInput::Record(create_revocation(0)));
        }
        site.apply_input(1, LOADED);
        assert_eq!(site.sets[1].is_stale(site.now), is_sender_revoked);
    }
}

#[test]
fn wait_for_silent_processes_runs_from_the_first_read_of_the_store() {
    let get_time = |time_ms| Time::ZERO + millis(time_ms);
    for (group_names, timeout_s, expected_end_ms) in [
        (&["main"; 3][..], 5, 65_000),
        (&["main"; 2], 90, 150_000),
        (&["main"], 5, 0),
        (&["main", "other", "edge"], 5, 0),
    ] {
        let mut config = create_config(group_names, 0);
        config.catch_up_timeout = Duration::from_secs(timeout_s);
        let mut set = RecordSet::new(config, 1);
        assert!(set.is_stale(get_time(60_000)));
        for read_at in [60_000, 64_000].map(get_time) {
            set.handle_input(read_at, RecordInput::Loaded { read_at });
        }
        for time_ms in [64_999, 65_000, 149_999, 150_000] {
            assert_eq!(set.is_stale(get_time(time_ms)), time_ms < expected_end_ms);
        }
    }
}

#[test]
fn start_waits_for_a_crashed_core_host_of_another_group_and_for_no_edge() {
    let (mut site, ban) = (Site::new(&["main", "other", "edge"]), create_ban(1, None));
    site.isolate_node(0);
    site.apply_input(1, LOADED);
    site.run_for(300);
    site.apply_input(1, RecordInput::Proven(ban.clone(), None));
    for output in std::mem::take(&mut site.outputs[1]) {
        if let Merge(record @ DurableRecord::BanHolder(_)) = output {
            site.apply_input(0, RecordInput::Record(record));
        }
    }
    site.apply_input(0, LOADED);
    site.run_for(10_000);
    let awaited_nodes = Vec::from_iter(site.sets[0].list_awaited_nodes());
    assert_eq!(awaited_nodes, [(1, "other 0".to_owned())]);
    assert!(site.sets[0].is_stale(site.now));

    site.broken_links = [(0, 2), (2, 0)].into();
    site.run_for(300);
    assert!(!site.sets[0].is_stale(site.now));
    assert!(site.sets[0].bans().contains_peer(&ban.key.peer_id));
}

#[test]
fn core_node_opens_the_seals_of_another_until_its_key_is_revoked() {
    let (mut site, peer_id) = (Site::start(&["main", "other"]), PublicKey([4; 32]));
    let account = AccountId::from_name(ACCOUNT_NAME);
    let seal = AccountEvidence::Seal(site.configs[0].seal_key.seal_account(peer_id, account));
    assert_eq!(
        site.sets[1].verify_account(peer_id, &seal, EvidenceOrigin::Untrusted),
        Some(account)
    );
    site.apply_input(1, RecordInput::Record(create_revocation(0)));
    assert_eq!(
        site.sets[1].verify_account(peer_id, &seal, EvidenceOrigin::Untrusted),
        None
    );
}
