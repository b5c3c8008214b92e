//! Each test alters one passing history so that it breaks a promise.

use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::time::Duration;

use proofcast_proto::{BlockId, ChunkNumber, Epoch, Generation, PeerId};
use proofcast_viewer::ViewerEvent;

use super::*;
use crate::history::{Latency, ObservedWelcome, ViewerRecorder};
use crate::plan::Node;
use crate::scenario::Metric::*;
use crate::scenario::Scenario;
use crate::sim::simulate_plan;
use crate::time::{SECOND, convert_to_seconds};

const VIEWER_INDEX: usize = 1;
const VIEWER: Node = Node::Peer(VIEWER_INDEX);
const STANDBY: Node = Node::Host(1);
/// Generations are random, so the later one may be the lower.
const FIRST_GENERATION: Generation = Generation(7);
const SECOND_GENERATION: Generation = Generation(3);

/// A forger is expelled at 3 s, and the active host loses power at 10 s.
static RUN: LazyLock<Run> = LazyLock::new(|| {
    let text = include_str!("../../../../scenarios/small/team_of_10.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.stream.bitrate_steps[0].bitrate_kbps = 500.0;
    let lost_bans = toml::from_str("metric = 'lost_ban_count'\nmax = 0").unwrap();
    scenario.criteria.required.push(lost_bans);
    let plan = Plan::new(scenario);
    let source = Source::new(&plan.scenario, plan.end_at);
    let records = simulate_plan(&plan, &source, NonZeroUsize::MIN, None, |_| {});
    Run {
        plan,
        source,
        records,
    }
});

struct Run {
    plan: Plan,
    source: Source,
    records: Vec<Record>,
}

#[test]
fn passes_unaltered_history() {
    let report = check_records(RUN.records.clone());
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
}

#[test]
fn promise_1_fails_on_altered_repeated_or_reordered_output() {
    let [first, second] = [0..7, 7..14].map(|packets| RUN.source.create_bytes(packets));
    let mut altered = second.clone();
    altered[100] ^= 1;
    let record_output = |chunks: [&Vec<u8>; 2]| {
        let mut recorder = ViewerRecorder::new(&RUN.plan, &RUN.source, VIEWER_INDEX);
        for (number, chunk) in (0..).map(ChunkNumber).zip(chunks) {
            let bytes = chunk.clone().into();
            recorder.handle_event(
                Time::ZERO,
                &ViewerEvent::Play {
                    number,
                    bytes,
                    follows_gap: false,
                },
            );
        }
        [RUN.records.clone(), recorder.take_records(Time::ZERO)].concat()
    };
    assert_eq!(
        check_records(record_output([&first, &second])).verdict,
        Verdict::Pass
    );
    for chunks in [[&first, &altered], [&first, &first], [&second, &first]] {
        assert_eq!(
            get_failed_value(record_output(chunks), InvalidPlayedChunkCount),
            1.0
        );
    }
}

#[test]
fn promise_2_fails_if_one_member_keeps_the_forger() {
    let removal = Event::RosterChanged {
        peer_id: get_forger(),
        is_member: false,
    };
    let mut records = RUN.records.clone();
    for record in &mut records {
        if record.node == VIEWER && record.event == removal {
            record.at = record.at + SECOND * 5;
        }
    }
    assert!((5000.0..6000.0).contains(&get_failed_value(records, ExpulsionLatencyMaxMs)));
}

#[test]
fn promise_2_fails_without_a_ban() {
    let mut records = RUN.records.clone();
    records.retain(|record| {
        !matches!(
            record.event,
            Event::Banned { .. } | Event::BanConfirmed { .. }
        )
    });
    assert_eq!(get_failed_value(records, MissedExpulsionCount), 1.0);
}

#[test]
fn unpunished_forgery_counts_unless_the_viewer_held_the_chunk() {
    let held = BlockId::new(get_first_epoch(), 5);
    for (block_offset, expected) in [(0, 0.0), (1, 1.0), (10_000, 1.0), (1 << 20, 1.0)] {
        let mut recorder = ViewerRecorder::new(&RUN.plan, &RUN.source, VIEWER_INDEX);
        let number = held.get_chunk_number(0);
        recorder.handle_event(Time::ZERO, &ViewerEvent::ChunkVerified { number });
        let number = BlockId(held.0 + block_offset).get_chunk_number(0);
        recorder.handle_forgery(Time::ZERO, get_forger(), number);
        let mut records = RUN.records.clone();
        records.retain(|record| {
            matches!(
                record.event,
                Event::Started { .. } | Event::BlockSealed { .. }
            )
        });
        records.extend(recorder.take_records(Time::ZERO));
        assert_eq!(
            check_records(records).metrics[&MissedExpulsionCount],
            expected
        );
    }
}

#[test]
fn promise_2_fails_if_a_standby_admits_the_forger() {
    let records = append_event(
        STANDBY,
        Event::Admitted {
            peer_id: get_forger(),
            team_index: 0,
        },
    );
    assert_eq!(get_failed_value(records, BannedAdmissionCount), 1.0);
}

#[test]
fn welcome_counts_only_if_its_join_was_sent_after_the_ban() {
    let banned_at = get_ban_time();
    let records = append_welcome(banned_at - Duration::from_micros(1), FIRST_GENERATION);
    assert_eq!(check_records(records).verdict, Verdict::Pass);
    let records = append_welcome(banned_at + Duration::from_micros(1), FIRST_GENERATION);
    assert_eq!(get_failed_value(records, BannedAdmissionCount), 1.0);
}

#[test]
fn unconfirmed_ban_binds_the_welcomes_of_the_process_that_served_alone() {
    let count_admissions = |other_welcomes, generation| {
        check_unconfirmed_ban(other_welcomes, generation).metrics[&BannedAdmissionCount]
    };
    // No takeover, or one after the ban.
    assert_eq!(count_admissions(&[], FIRST_GENERATION), 1.0);
    assert_eq!(count_admissions(&[], SECOND_GENERATION), 0.0);
    assert_eq!(
        count_admissions(&[(0.5, SECOND_GENERATION)], FIRST_GENERATION),
        1.0
    );
    // A takeover before the ban.
    assert_eq!(
        count_admissions(&[(-0.5, SECOND_GENERATION)], SECOND_GENERATION),
        1.0
    );
    assert_eq!(
        count_admissions(&[(-0.5, SECOND_GENERATION)], FIRST_GENERATION),
        0.0
    );
    // The second process has handed its members back before the ban.
    let welcomes = [(-0.9, SECOND_GENERATION), (-0.5, FIRST_GENERATION)];
    assert_eq!(count_admissions(&welcomes, FIRST_GENERATION), 1.0);
}

#[test]
fn unconfirmed_ban_binds_a_successor_without_a_welcome_once_its_epoch_has_begun() {
    let epoch = get_first_epoch();
    for (epoch_offset, expected) in [(0, 1.0), (1, 0.0)] {
        let mut records = create_unconfirmed_history(&[], SECOND_GENERATION);
        for record in &mut records {
            if let Event::Welcomed { welcome, .. } = &mut record.event {
                let is_successor = welcome.generation == SECOND_GENERATION;
                welcome.epoch = Epoch(epoch.0 + epoch_offset + u32::from(is_successor) - 1);
            }
        }
        assert_eq!(
            check_records(records).metrics[&BannedAdmissionCount],
            expected
        );
    }
}

/// Both processes pass on the same epoch, and either may have submitted the proof.
#[test]
fn ban_binds_two_active_splitters_from_its_confirmation() {
    let welcomes = [
        (-0.9, SECOND_GENERATION),
        (-0.5, FIRST_GENERATION),
        (0.5, SECOND_GENERATION),
        (0.6, FIRST_GENERATION),
    ];
    for generation in [FIRST_GENERATION, SECOND_GENERATION] {
        let report = check_unconfirmed_ban(&welcomes, generation);
        assert_eq!(report.metrics[&BannedAdmissionCount], 0.0);
        assert!(report.to_string().contains("(not counted)"), "{report}");

        let mut records = create_unconfirmed_history(&welcomes, generation);
        records.push(Record {
            at: get_ban_time() + SECOND - Duration::from_micros(1),
            node: VIEWER,
            event: Event::BanConfirmed {
                peer_id: get_forger(),
            },
        });
        assert_eq!(get_failed_value(records, BannedAdmissionCount), 1.0);
    }
}

#[test]
fn report_lists_a_banned_admission_with_its_host_and_times() {
    let (peer_id, banned_at) = (get_forger(), get_ban_time());
    let mut records = create_unconfirmed_history(&[], FIRST_GENERATION);
    records.push(Record {
        at: banned_at + 2 * SECOND,
        node: VIEWER,
        event: Event::BanConfirmed { peer_id },
    });
    let (report, ban_s) = (check_records(records), convert_to_seconds(banned_at));
    let expected = format!(
        "{:.3} s  banned admission: {} sends a join as {peer_id}, and has a welcome from 192.0.2.1:7000 (generation 7) at {:.3} s; banned at {ban_s:.3} s, confirmed at {:.3} s",
        ban_s + 1.0,
        get_forger_node(),
        ban_s + 1.05,
        ban_s + 2.0,
    );
    assert!(
        report.to_string().contains(&expected),
        "{expected} is not in {report}"
    );
}

#[test]
fn promise_2_fails_if_a_join_before_the_ban_restores_the_membership() {
    let banned_at = get_ban_time();
    let mut records = append_welcome(banned_at - Duration::from_millis(24), FIRST_GENERATION);
    records.push(Record {
        at: banned_at + SECOND,
        node: VIEWER,
        event: Event::RosterChanged {
            peer_id: get_forger(),
            is_member: true,
        },
    });
    assert!(get_failed_value(records, ExpulsionLatencyMaxMs) > 5000.0);
}

#[test]
fn promise_2_fails_if_the_store_loses_a_confirmed_ban() {
    let records = append_event(
        STANDBY,
        Event::StoreListed {
            banned_peers: Vec::new(),
        },
    );
    assert_eq!(get_failed_value(records, LostBanCount), 1.0);
}

#[test]
fn promise_3_fails_on_an_expulsion_without_a_proof() {
    let peer_id = RUN.plan.create_identity(VIEWER_INDEX, 0).public_key();
    for event in [Event::Expelled { peer_id }, Event::BanConfirmed { peer_id }] {
        assert_eq!(
            get_failed_value(append_event(STANDBY, event), WrongfulExpulsionCount),
            1.0
        );
    }
}

#[test]
fn promise_3_fails_on_a_proof_that_does_not_verify() {
    let mut records = RUN.records.clone();
    for record in &mut records {
        if let Event::Banned { proof, .. } = &mut record.event {
            let mut bytes = proof.to_vec();
            bytes[proof.len() - 10] ^= 1;
            *proof = bytes.into();
        }
    }
    assert_eq!(get_failed_value(records, WrongfulExpulsionCount), 1.0);
}

#[test]
fn promise_4_fails_one_millisecond_after_the_deadline() {
    let delay_chunks = |verified_ms| {
        replace_latencies(
            5.0..6.0,
            Latency {
                verified_ms,
                played_ms: verified_ms,
            },
        )
    };
    assert_eq!(check_records(delay_chunks(2000)).verdict, Verdict::Pass);
    assert!(check_records(delay_chunks(2001)).metrics[&OnTimeRatio] < 0.9);
    assert!(get_failed_value(delay_chunks(2001), ErrorFreeSecondRatio) < 0.9);
}

#[test]
fn promise_4_fails_if_one_viewer_plays_nothing() {
    let mut records = RUN.records.clone();
    records.retain(|record| record.node != VIEWER);
    assert_eq!(
        check_records(records.clone()).metrics[&ViewerOnTimeRatioMin],
        0.0
    );
    assert!(get_failed_value(records, ErrorFreeSecondRatio) < 0.95);
}

#[test]
fn promise_4_fails_if_a_viewer_crashes() {
    let records = append_event(
        VIEWER,
        Event::UnscheduledExit {
            reason: "panic".into(),
        },
    );
    assert_eq!(get_failed_value(records, UnscheduledExitCount), 1.0);
}

#[test]
fn promise_5_fails_on_a_slow_takeover() {
    let records = replace_latencies(10.0..13.1, Latency::MISSING);
    assert!(get_failed_value(records.clone(), FailoverMissedChunkCount) > 0.0);
    assert!((3100.0..3600.0).contains(&get_failed_value(records, FailoverLatencyMaxMs)));
}

#[test]
fn promise_5_fails_on_a_second_manifest_for_one_block() {
    let sealed = RUN.records.iter().find_map(|record| match record.event {
        Event::BlockSealed { block, .. } => Some(block),
        _ => None,
    });
    let event = Event::BlockSealed {
        rendition: Default::default(),
        block: sealed.unwrap(),
        chunk_count: 1,
        manifest_hash: [0; 32],
    };
    assert_eq!(
        get_failed_value(append_event(STANDBY, event), ReusedChunkNumberCount),
        1.0
    );
}

#[test]
fn run_without_the_expected_forgery_is_partial() {
    let mut records = RUN.records.clone();
    records.retain(|record| {
        !matches!(
            record.event,
            Event::ForgeryReceived { .. } | Event::ForgeryRejected { .. }
        )
    });
    assert_eq!(check_records(records).verdict, Verdict::Partial);
}

#[test]
fn only_power_loss_pause_and_partition_exclude_missed_chunks() {
    for (kind, is_excluded) in [
        ("splitter_power_loss", true),
        ("splitter_pause", true),
        ("splitter_partition", true),
        ("splitter_crash", false),
        ("splitter_terminate", false),
        ("splitter_feed_loss", false),
    ] {
        let records = replace_latencies(10.0..12.0, Latency::MISSING);
        let report = check_altered_scenario(records, |scenario| {
            scenario.faults[0].kind = toml::from_str(&format!("kind = '{kind}'")).unwrap();
        });
        assert_eq!(report.metrics[&OnTimeRatio] > 0.99, is_excluded, "{kind}");
        assert!(report.metrics[&FailoverMissedChunkCount] > 0.0, "{kind}");
    }
}

#[test]
fn member_delays_an_expulsion_unless_it_is_unreachable_when_the_others_finish() {
    let banned_at = get_ban_time();
    let removal = Event::RosterChanged {
        peer_id: get_forger(),
        is_member: false,
    };
    let mut records = RUN.records.clone();
    records.retain(|record| record.node != VIEWER || record.event != removal);
    for (end_offset_s, is_delayed) in [(0.0, true), (2.0, false)] {
        let report = check_altered_scenario(records.clone(), |scenario| {
            let at_s = convert_to_seconds(banned_at) - 0.5;
            let duration_s = 0.5 + end_offset_s;
            let text = format!("kind = 'link_outage'\nat_s = {at_s}\nduration_s = {duration_s}");
            scenario.faults.push(toml::from_str(&text).unwrap());
        });
        assert_eq!(
            report.metrics[&ExpulsionLatencyMaxMs] > 5000.0,
            is_delayed,
            "{report}"
        );
    }
}

#[test]
fn criterion_without_a_measurement_is_never_shown_as_ok() {
    let mut records = RUN.records.clone();
    records.retain(|record| {
        !matches!(
            record.event,
            Event::ForgeryRejected { .. } | Event::FaultStarted { .. }
        )
    });
    for (metric, has_faults, expected) in [
        (
            "viewer_cpu_p95_cores",
            false,
            (Outcome::NotApplicable, false, Verdict::Pass),
        ),
        (
            "expulsion_latency_max_ms",
            false,
            (Outcome::NotMeasured, false, Verdict::Partial),
        ),
        (
            "failover_latency_max_ms",
            true,
            (Outcome::NotMeasured, false, Verdict::Partial),
        ),
        (
            "failover_latency_max_ms",
            false,
            (Outcome::NoEvents, true, Verdict::Pass),
        ),
    ] {
        let report = check_altered_scenario(records.clone(), |scenario| {
            let text = format!("metric = '{metric}'\nmax = 5000");
            scenario.criteria.required = vec![toml::from_str(&text).unwrap()];
            scenario.faults.retain(|_| has_faults);
        });
        let result = &report.criteria[0];
        assert_eq!(
            (result.outcome, result.passed, report.verdict),
            expected,
            "{report}"
        );
        assert!(result.value.is_none() && result.to_string().starts_with("n/a"));
    }
}

#[test]
fn html_report_keeps_the_scenario_name_as_text() {
    let mut report = check_records(RUN.records.clone());
    report.scenario = "</script><h6>".into();
    let html = report.render_html().unwrap();
    assert!(html.contains(r"\u003c/script>\u003ch6>") && !html.contains("<h6>"));
}

fn check_records(records: Vec<Record>) -> Report {
    check_history(&RUN.plan, &RUN.source, records, Mode::Sim)
}

fn check_altered_scenario(records: Vec<Record>, alter: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = RUN.plan.scenario.clone();
    alter(&mut scenario);
    check_history(&Plan::new(scenario), &RUN.source, records, Mode::Sim)
}

/// Asserts that the criterion on `metric` fails the run, and returns the metric's value.
fn get_failed_value(records: Vec<Record>, metric: Metric) -> f64 {
    let report = check_records(records);
    let has_failed = |result: &CriterionResult| result.criterion.metric == metric && !result.passed;
    assert!(report.criteria.iter().any(has_failed), "{report}");
    assert_eq!(report.verdict, Verdict::Fail);
    report.metrics[&metric]
}

fn get_forger() -> PeerId {
    let peer_index = RUN
        .plan
        .peers
        .iter()
        .position(|peer| peer.attacker_group == Some(0));
    RUN.plan
        .create_identity(peer_index.unwrap(), 0)
        .public_key()
}

fn get_forger_node() -> Node {
    let event = Event::Started {
        peer_id: get_forger(),
    };
    let start = RUN.records.iter().find(|record| record.event == event);
    start.unwrap().node
}

fn get_first_epoch() -> Epoch {
    let epochs = RUN.records.iter().filter_map(|record| match record.event {
        Event::BlockSealed { block, .. } => Some(block.epoch()),
        _ => None,
    });
    epochs.min().unwrap()
}

fn get_ban_time() -> Time {
    let times = RUN
        .records
        .iter()
        .filter_map(|record| matches!(record.event, Event::Banned { .. }).then_some(record.at));
    times.min().unwrap()
}

/// Returns a peer's own record of a join that it sent `at`, and that `generation` welcomed 50 ms later.
fn create_welcome(at: Time, (node, peer_id): (Node, PeerId), generation: Generation) -> Record {
    let welcome = Box::new(ObservedWelcome {
        splitter_address: ([192, 0, 2, 1], 7000).into(),
        generation,
        epoch: get_first_epoch(),
        received_at: at + Duration::from_millis(50),
    });
    let event = Event::Welcomed { peer_id, welcome };
    Record { at, node, event }
}

/// Adds the forger's first welcome, and one from `generation` for a join that it sent `at`.
fn append_welcome(at: Time, generation: Generation) -> Vec<Record> {
    let forger = (get_forger_node(), get_forger());
    let welcomes = [(Time::ZERO, FIRST_GENERATION), (at, generation)]
        .map(|(at, generation)| create_welcome(at, forger, generation));
    [RUN.records.clone(), welcomes.into()].concat()
}

/// The ban is neither confirmed nor acted on, and `generation` welcomes the forger 1 s after it.
/// An honest viewer gets `other_welcomes`, each with its join's offset from the ban in seconds.
fn create_unconfirmed_history(
    other_welcomes: &[(f64, Generation)],
    generation: Generation,
) -> Vec<Record> {
    let banned_at = get_ban_time();
    let mut records = append_welcome(banned_at + SECOND, generation);
    records.retain(|record| {
        !matches!(
            record.event,
            Event::BanConfirmed { .. } | Event::Expelled { .. }
        )
    });
    let viewer = (
        VIEWER,
        RUN.plan.create_identity(VIEWER_INDEX, 0).public_key(),
    );
    records.extend(other_welcomes.iter().map(|(offset_s, generation)| {
        let at = convert_to_time(convert_to_seconds(banned_at) + offset_s);
        create_welcome(at, viewer, *generation)
    }));
    records
}

fn check_unconfirmed_ban(other_welcomes: &[(f64, Generation)], generation: Generation) -> Report {
    check_records(create_unconfirmed_history(other_welcomes, generation))
}

fn append_event(node: Node, event: Event) -> Vec<Record> {
    let at = RUN.plan.end_at;
    [RUN.records.clone(), vec![Record { at, node, event }]].concat()
}

/// Gives every viewer `replacement` for the chunks that are produced during `interval_s`.
fn replace_latencies(interval_s: Range<f64>, replacement: Latency) -> Vec<Record> {
    let interval = convert_to_time(interval_s.start)..convert_to_time(interval_s.end);
    let chunks = RUN.source.get_top_feed().find_chunks(&interval);
    let mut records = RUN.records.clone();
    for record in &mut records {
        if let Event::Played {
            first_chunk,
            latencies,
            ..
        } = &mut record.event
        {
            (*first_chunk as usize..)
                .zip(latencies)
                .filter(|(chunk, _)| chunks.contains(chunk))
                .for_each(|(_, latency)| *latency = replacement);
        }
    }
    records
}
