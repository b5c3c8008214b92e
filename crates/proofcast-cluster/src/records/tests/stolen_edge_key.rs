//! Each message about records, as the thief of an edge's key can send it.

use super::*;

const GROUP_NAMES: [&str; 5] = ["main", "main", "edge", "edge", "edge2"];
const THIEF: usize = 2;
const VICTIM: PeerId = PublicKey([4; 32]);

/// Returns the thief's versions of every kind of body. A new kind fails to compile here.
fn list_bodies() -> Vec<RecordBody> {
    let framed = Ban {
        key: BanKey {
            peer_id: VICTIM,
            ..create_account_ban().key
        },
        ..create_account_ban()
    };
    let pardon = BanKey {
        is_pardon: true,
        ..framed.key
    };
    let own_epoch_proof = create_proof(
        1,
        &create_node_key(THIEF),
        &create_config(&GROUP_NAMES, THIEF),
    );
    let mut records = list_records()[1..].to_vec();
    records.push(DurableRecord::Ban(framed.clone()));
    records.push(DurableRecord::Command(DatedCommand {
        unix_ms: 1,
        effect: CommandEffect::Drain {
            group_hash: hash_name("main"),
            is_draining: true,
        },
    }));
    records.push(DurableRecord::SealKey(SealKey {
        splitter_key: create_node_key(THIEF).public_key(),
        seal_key: AccountSealKey::new(&create_node_key(THIEF)),
    }));
    let bodies = vec![
        RecordBody::Heartbeat(Heartbeat {
            request_id: 7,
            log_position: LogPosition {
                log_id: 1,
                index: usize::MAX,
            },
            is_current: true,
            store_idle_time: Some(Duration::MAX),
        }),
        RecordBody::PendingBan(framed.clone()),
        RecordBody::Records {
            records,
            offered_proofs: vec![VICTIM],
        },
        RecordBody::ProofRequest(vec![VICTIM]),
        RecordBody::Spooled(vec![VICTIM, create_ban(7, None).key.peer_id]),
        RecordBody::Submission(framed.clone(), create_ticket(ACCOUNT_NAME)),
        RecordBody::Submission(framed.key.into(), None),
        RecordBody::Submission(pardon.into(), create_ticket(ACCOUNT_NAME)),
        RecordBody::Submission(
            Ban {
                proof: own_epoch_proof.to_bytes().into(),
                ..create_ban(1, None)
            },
            None,
        ),
        RecordBody::Figures(vec![1].into()),
        RecordBody::PendingKeys(vec![framed.key]),
        RecordBody::Declined(create_ban(7, None).key),
        RecordBody::Confirmed {
            start: Some(LogPosition::default()),
            keys: vec![framed.key, create_ban(7, None).key],
        },
    ];
    let kinds = BTreeSet::from_iter(bodies.iter().map(|body| match body {
        RecordBody::Heartbeat(_) => 0,
        RecordBody::PendingBan(_) => 1,
        RecordBody::Records { .. } => 2,
        RecordBody::ProofRequest(_) => 3,
        RecordBody::Spooled(_) => 4,
        RecordBody::Submission(..) => 5,
        RecordBody::Declined(_) => 6,
        RecordBody::Confirmed { .. } => 7,
        RecordBody::Figures(_) => 8,
        RecordBody::PendingKeys(_) => 9,
    }));
    assert_eq!(kinds.len(), 10);
    bodies
}

#[test]
fn no_message_of_an_edge_adds_a_record_without_a_valid_proof_or_confirms_a_ban() {
    for body in list_bodies() {
        for receiver_index in [0, 3, 4] {
            let mut site = Site::start(&GROUP_NAMES);
            site.isolate_node(1);
            site.report_ban(receiver_index, &create_ban(7, None), None);
            site.run_for(1_000);
            site.outputs.iter_mut().for_each(Vec::clear);
            site.inject_body(THIEF, receiver_index, body.clone());
            site.run_for(300);
            let mut outputs = site.outputs.iter().flatten();
            assert!(
                outputs.all(|output| matches!(output, RecordOutput::StoreFigures(..))),
                "{body:?}"
            );
            assert_eq!(site.count_bans(), [1, 0, 1, 1, 1]);
        }
    }
}

#[test]
fn edge_ends_no_wait_of_a_starting_node() {
    let mut site = Site::start(&GROUP_NAMES);
    site.restart_node(0, false);
    site.restart_node(3, false);
    site.isolate_node(1);
    site.apply_input(0, LOADED);
    site.run_for(4_000);
    assert!(
        [0, 3]
            .iter()
            .all(|index| site.sets[*index].is_stale(site.now))
    );
}

#[test]
fn thief_that_forges_with_a_key_of_its_own_gets_no_other_account_banned() {
    let ban = create_ban(1, Some("victim"));
    let own_seal = AccountSealKey::new(&create_node_key(THIEF))
        .seal_account(ban.key.peer_id, AccountId::from_name("victim"));
    let victim_seal = AccountSealKey::new(&create_node_key(0))
        .seal_account(VICTIM, AccountId::from_name("victim"));
    for evidence in [
        None,
        Some(AccountEvidence::Seal(own_seal)),
        Some(AccountEvidence::Seal(victim_seal)),
        Some(AccountEvidence::Ticket("forged:victim".into())),
        create_ticket(&format!("victim:{VICTIM}")),
        create_ticket("thief"),
        create_ticket("victim"),
        issue_pass(&create_config(&GROUP_NAMES, 0), 0, VICTIM, "victim"),
        issue_pass(
            &create_config(&GROUP_NAMES, THIEF),
            THIEF,
            ban.key.peer_id,
            "victim",
        ),
    ] {
        let mut site = Site::start(&GROUP_NAMES);
        for _ in 0..2 {
            site.inject_body(
                THIEF,
                0,
                RecordBody::Submission(ban.clone(), evidence.clone()),
            );
        }
        assert_eq!(site.count_bans(), [1; 5]);
        assert_eq!(site.list_account_bans("victim"), [false; 5]);
        // The thief can also report as a viewer, to any honest node.
        for index in [0, 3, 4] {
            let account = (evidence.as_ref()).and_then(|evidence| {
                site.sets[index].verify_account(ban.key.peer_id, evidence, EvidenceOrigin::OwnGroup)
            });
            assert_ne!(account, ban.key.account);
        }
    }
}

#[test]
fn thief_that_has_seen_an_unbound_ticket_gets_no_account_banned() {
    let mut site = Site::start(&GROUP_NAMES);
    let body = RecordBody::Submission(create_ban(1, Some("victim")), create_ticket("victim"));
    site.inject_body(THIEF, 0, body);
    assert_eq!(site.list_account_bans("victim"), [false; 5]);
}

#[test]
fn submissions_of_one_edge_are_limited_and_the_excess_is_repeated() {
    let mut site = Site::start(&["main", "edge"]);
    let invalid_ban = Ban::from(create_ban(2, None).key);
    for _ in 0..1_000 {
        site.inject_body(1, 0, RecordBody::Submission(invalid_ban.clone(), None));
    }
    site.report_ban(1, &create_ban(1, None), None);
    assert_eq!(site.count_bans(), [0, 1]);
    site.run_for(200);
    assert_eq!(site.count_bans(), [1, 1]);
    assert!(site.is_confirmed(1));
}

#[test]
fn edge_that_keeps_asking_for_the_log_gets_it_at_a_bounded_rate() {
    let mut site = Site::start(&["main", "edge"]);
    site.store_keys(0, create_keys(100_000));
    site.isolate_node(1);
    site.sent_sizes.clear();
    for request_id in 0..100 {
        site.run_for(100);
        for index in (0..100_000).step_by(16_384) {
            let heartbeat = Heartbeat {
                request_id,
                log_position: LogPosition { log_id: 1, index },
                is_current: true,
                store_idle_time: None,
            };
            site.inject_body(1, 0, RecordBody::Heartbeat(heartbeat));
        }
    }
    let copy_count = site.sum_sent_sizes(0, 1) / (100_000 * 34);
    assert!((5..=12).contains(&copy_count), "{copy_count}");
}

#[test]
fn revoked_edge_is_ignored() {
    let mut site = Site::start(&GROUP_NAMES);
    site.apply_input(0, RecordInput::Record(create_revocation(THIEF)));
    site.inject_body(THIEF, 1, RecordBody::Submission(create_ban(1, None), None));
    assert_eq!(site.count_bans(), [0; 5]);
}
