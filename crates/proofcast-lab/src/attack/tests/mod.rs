//! Each behavior's effect on the wire.

mod harness;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_viewer::{ViewerEvent, ViewerProtocol};

use super::SharedCapture;
use harness::*;

#[test]
fn signed_forgeries_yield_valid_proofs() {
    for mode in [
        "random_payload",
        "bit_flip",
        "ad_payload",
        "distinct_per_receiver",
        "renumbered",
        "other_stream",
        "next_number",
    ] {
        for channel in ["relay", "unsolicited"] {
            let results = Harness::run(&format!(
                "kind = 'forge', channel = '{channel}', modes = ['{mode}']"
            ))
            .verify_forgeries();
            assert!(
                results.len() >= 3 && results.iter().all(Result::is_ok),
                "{mode}, {channel}: {results:?}"
            );
        }
    }
}

#[test]
fn unsigned_forgeries_pass_the_link_check_and_yield_no_proof() {
    for sender_auth in ["invalid", "noncanonical"] {
        let results = Harness::run(&format!("kind = 'forge', sender_auth = '{sender_auth}'"))
            .verify_forgeries();
        assert_eq!(results.len(), 3 * BLOCK_COUNT);
        assert!(
            results
                .iter()
                .all(|result| *result == Err(ProofError::NotSignedByAccused))
        );
    }
}

#[test]
fn impersonation_uses_the_address_of_a_victim() {
    let harness = Harness::run("kind = 'forge', sender_auth = 'impersonated'");
    let output = harness
        .outputs
        .iter()
        .find(|output| output.recipient == VIEWER && output.message.is_err())
        .unwrap();
    assert_eq!(output.spoofed_source, Some(get_address(VICTIM)));
}

#[test]
fn max_message_count_limits_the_forgeries() {
    assert_eq!(
        Harness::run("kind = 'forge', max_message_count = 2")
            .verify_forgeries()
            .len(),
        2
    );
}

#[test]
fn withholding_follows_its_targets_schedule_and_filter() {
    for (fields, expected_counts) in [
        ("targets = 'all'", [0, 0, 0, 4]),
        ("targets = 'non_monitors'", [0, 0, 4, 4]),
        ("targets = 'victims'", [4, 0, 4, 4]),
        ("start_s = 0.1, end_s = 0.2", [3, 3, 3, 4]),
        ("active_s = 0.1, inactive_s = 0.19", [2, 2, 2, 4]),
        ("chunks = 'keyframes'", [3, 3, 3, 4]),
        ("channel = 'repair'", [4, 4, 4, 4]),
    ] {
        let harness = Harness::run(&format!("kind = 'withhold', {fields}"));
        let counts = [VIEWER, VICTIM, MONITOR, COLLUDER]
            .map(|recipient| harness.list_burst_times(recipient).len());
        assert_eq!(counts, expected_counts, "{fields}");
    }
}

#[test]
fn withholder_leaves_repair_requests_unanswered() {
    let count_replies = |fields| {
        Harness::run(fields).count_messages(|message| match message {
            Message::Signal(Signal::Block(signal)) => !signal.refused.is_empty(),
            Message::Relay { purpose, .. } => *purpose == Purpose::Reply,
            _ => false,
        })
    };
    assert_eq!(
        count_replies("kind = 'withhold', channel = 'relay'"),
        2 * BLOCK_COUNT
    );
    assert_eq!(count_replies("kind = 'withhold'"), 0);
}

#[test]
fn delay_applies_only_to_its_targets() {
    let harness = Harness::run("kind = 'delay', targets = 'victims', delay_ms = 100");
    let expected: Vec<_> = harness
        .list_burst_times(VIEWER)
        .iter()
        .map(|time_ms| time_ms + 100)
        .collect();
    assert_eq!(expected.len(), BLOCK_COUNT);
    assert_eq!(harness.list_burst_times(VICTIM), expected);
}

#[test]
fn accusations_name_a_target_and_fail_at_the_intended_check() {
    for (mode, expected) in [
        ("no_evidence", ProofError::NotSignedByAccused),
        ("genuine_chunk", ProofError::GenuineContent),
        ("tampered_payload", ProofError::NotSignedByAccused),
        ("tampered_number", ProofError::NotSignedByAccused),
        ("mixed_messages", ProofError::InvalidManifest),
    ] {
        let harness = Harness::run(&format!(
            "kind = 'accuse', targets = 'victims', modes = ['{mode}']"
        ));
        let proof = harness.list_reports().pop().unwrap();
        assert_eq!(proof.accused, create_key(VICTIM).public_key());
        assert_eq!(
            proof.verify(harness.epoch.stream()),
            Err(expected),
            "{mode}"
        );
    }
}

#[test]
fn misreport_alters_every_ping_with_the_mode_that_concerns_it() {
    let harness = Harness::run(
        "kind = 'misreport', modes = ['inflated_capacity', 'peer_departed', 'splitter_failed']",
    );
    let claims: Vec<_> = harness
        .outputs
        .iter()
        .filter_map(|output| match &output.message {
            Ok(Message::Signal(Signal::Ping(ping))) => {
                Some(ping.uplink_kbps > Some(1_000_000) || ping.acceptance.is_some())
            }
            _ => None,
        })
        .collect();

    assert!(claims.len() > 2);
    assert_eq!(claims, vec![true; claims.len()]);
}

#[test]
fn replay_resends_real_proofs_and_only_other_teams_datagrams() {
    let mut donor = Harness::run("kind = 'accuse'");
    let proof = donor.list_reports().pop().unwrap();
    let mut harness = Harness::join(parse_behavior("kind = 'replay', modes = ['proofs']"));
    harness
        .attacker
        .handle_capture(Time::ZERO, SharedCapture::Proof(proof.to_bytes().into()));
    let reports = harness.run_blocks().list_reports();
    assert!(reports.len() > 1 && reports.iter().all(|report| *report == proof));

    let Some(SharedCapture::Datagram { bytes, .. }) = donor.attacker.poll_capture() else {
        panic!("the donor shared no datagram");
    };
    for (captor_index, expected) in [(STRANGER, true), (COLLUDER, false)] {
        let mut harness = Harness::join(parse_behavior(
            "kind = 'replay', rate_per_s = 100, modes = ['other_team_messages']",
        ));
        let (captor, source) = (create_key(captor_index).public_key(), get_address(STRANGER));
        harness.attacker.handle_capture(
            Time::ZERO,
            SharedCapture::Datagram {
                captor,
                source,
                bytes: bytes.clone(),
            },
        );
        let outputs = harness.run_blocks().outputs;
        assert_eq!(
            outputs
                .iter()
                .any(|output| output.spoofed_source == Some(source)),
            expected
        );
    }
}

#[test]
fn replay_waits_for_min_age() {
    for mode in ["chunks", "peer_control", "other_team_messages"] {
        let harness = Harness::run(&format!(
            "kind = 'replay', rate_per_s = 500, min_age_s = 0.3, modes = ['{mode}']"
        ));
        let first = harness
            .outputs
            .iter()
            .find(|output| output.spoofed_source.is_some())
            .unwrap();
        assert!(first.time_ms >= 300, "{mode}");
    }
    let reports = Harness::run("kind = 'replay', modes = ['proofs']").list_reports();
    assert!(reports.len() > 1 && reports.iter().all(|proof| *proof == reports[0]));
}

#[test]
fn flood_divides_its_rate_among_the_modes() {
    let harness = Harness::run(
        "kind = 'flood', rate_per_s = 1000, modes = ['repair_request', 'idle_connection']",
    );
    let request_count = harness.count_messages(|message| {
        matches!(
            message,
            Message::Signal(Signal::Block(BlockSignal {
                requested: ContentSet::ALL,
                ..
            }))
        )
    });
    let connection_count = harness
        .events
        .iter()
        .filter(|event| matches!(event, ViewerEvent::Connect { .. }))
        .count();
    assert!((290..=300).contains(&request_count), "{request_count}");
    assert!(
        (290..=300).contains(&connection_count),
        "{connection_count}"
    );
}

#[test]
fn stop_reading_lasts_from_start_s_to_end_s() {
    let attacker = Harness::run("kind = 'stop_reading', start_s = 1, end_s = 2").attacker;
    assert_eq!(
        [999, 1_000, 2_000].map(|time_ms| attacker.is_reading_control(convert_time(time_ms))),
        [true, false, true]
    );
}

#[test]
fn same_seed_gives_the_same_output() {
    let fields = "kind = 'forge', channel = 'unsolicited', rate_per_s = 100, probability = 0.5";
    assert_eq!(Harness::run(fields).outputs, Harness::run(fields).outputs);
}

#[test]
fn validation_names_the_invalid_field() {
    for (fields, expected) in [
        ("kind = 'delay'", r#""delay" needs delay_ms"#),
        (
            "kind = 'flood', modes = ['bit_flip']",
            r#""bit_flip" is not a mode of "flood""#,
        ),
        (
            "kind = 'forge', probability = nan",
            r#"probability of "forge" is NaN, expected 0 to 1"#,
        ),
    ] {
        assert_eq!(parse_behavior(fields).validate().unwrap_err(), expected);
    }
}

#[test]
fn modes_that_follow_the_blocks_send_their_signals() {
    let count_signals = |fields, is_selected: fn(&BlockSignal) -> bool| {
        Harness::run(fields).count_messages(|message| matches!(message, Message::Signal(Signal::Block(signal)) if is_selected(signal)))
    };
    let assert_mode = |fields, is_selected| {
        assert!(
            count_signals(fields, is_selected) > count_signals("kind = 'accuse'", is_selected),
            "{fields}"
        );
    };
    assert_mode("kind = 'misreport', modes = ['direct_feed']", |signal| {
        signal.requested == ContentSet::ALL
    });
    assert_mode(
        "kind = 'misreport', modes = ['false_announcement']",
        |signal| signal.held == ContentSet::ALL,
    );
    assert_mode("kind = 'flood', modes = ['paced_request']", |signal| {
        !signal.requested.is_empty()
    });
}
