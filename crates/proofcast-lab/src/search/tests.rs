use std::collections::BTreeSet;

use super::render::render_scenario;
use super::score::measure_score;
use super::*;
use crate::attack::Mode;
use crate::scenario::{Behavior, BehaviorKind};

/// 12 honest members and 3 attackers.
const SCENARIO: &str = r#"
schema_version = 1
name = "tiny"
duration_s = 8
warmup_s = 2
stream.bitrate_steps = [{ at_s = 0, bitrate_kbps = 300 }]
deployment.standby_host_count = 1
population = { initial_honest_count = 11, victim_count = 2 }
link_classes = [
  { name = "fiber", share = 0.5, uplink_kbps = 3000, downlink_kbps = 10000, delay_ms = 6 },
  { name = "dsl", share = 0.5, uplink_kbps = 500, downlink_kbps = 3000, delay_ms = 20, nat = "port_restricted" },
  { name = "hosting", uplink_kbps = 100000, downlink_kbps = 100000, delay_ms = 3 },
]
attacker_groups = [{ name = "withholders", count = 3, link_class = "hosting", behaviors = [{ kind = "withhold" }] }]
"#;

#[test]
fn mutants_are_valid_inside_the_envelope_and_survive_rendering() {
    let base = Base::new(create_scenario()).unwrap();
    let mut features = BTreeSet::new();
    let mut donor = base.get_scenario().clone();
    for seed in 0..12 {
        let random = &mut create_generator(seed, "test", 0);
        let mut scenario = base.get_scenario().clone();
        for _ in 0..100 {
            scenario = mutate_scenario(&scenario, &donor, 1, random);
            let parsed = Scenario::parse(&render_scenario(&scenario).unwrap()).unwrap();
            assert_eq!(format!("{parsed:?}"), format!("{scenario:?}"));
            assert_eq!(check_envelope(&parsed), Ok(()));
            features.extend(features::list_features(&scenario));
        }
        donor = scenario;
    }
    let expected = "forge withhold delay accuse misreport:direct_feed replay flood:subscription stop_reading \
        reconnect select_team honest:udp_blocked honest:symmetric splitter_power_loss cross_traffic bitrate_steps";
    for feature in expected.split_whitespace() {
        assert!(features.contains(feature), "no mutant has {feature}");
    }
}

#[test]
fn base_loses_excess_attackers_but_no_other_violation() {
    let mut scenario = create_scenario();
    scenario.attacker_groups[0].count = 10;
    let base = Base::new(scenario.clone()).unwrap();
    assert_eq!(base.get_scenario().attacker_groups[0].count, 3);
    scenario.link_classes[1].downlink_kbps = 300.0;
    assert!(matches!(
        Base::new(scenario),
        Err(EnvelopeError::Bandwidth { .. })
    ));
}

#[test]
fn severity_ranks_latency_below_errors_and_errors_below_violations() {
    let scores = [
        Score::PERFECT,
        Score {
            delivery_latency_p99_ms: 1999.0,
            ..Score::PERFECT
        },
        Score {
            error_free_second_ratio: 0.9999,
            ..Score::PERFECT
        },
        Score {
            error_free_second_ratio: 0.9999,
            worst_class_error_free_ratio: 0.99,
            ..Score::PERFECT
        },
        Score {
            violations: Vec::new(),
            error_free_second_ratio: 0.0,
            worst_class_error_free_ratio: 0.0,
            viewer_on_time_ratio_min: 0.0,
            delivery_latency_p99_ms: crate::report::INFINITE,
        },
        Score {
            violations: vec!["lost_ban_count".into()],
            ..Score::PERFECT
        },
    ];
    assert!(scores.is_sorted_by(|a, b| a.compute_severity() < b.compute_severity()));
}

#[test]
fn violation_that_needs_no_attacker_is_reported_without_attackers() {
    let mut scenario = create_scenario();
    scenario.deployment.standby_host_count = 0;
    scenario
        .faults
        .push(toml::from_str("kind = 'splitter_power_loss'\nat_s = 3").unwrap());
    let scenario = Base::new(scenario).unwrap().get_scenario().clone();
    let finding = Evaluator::default().evaluate_candidate(scenario);
    assert_eq!(finding.score.violations, ["failover_latency_max_ms"]);
    assert!(finding.scenario.attacker_groups.is_empty());
}

#[test]
fn simulator_panic_is_a_violation() {
    let mut scenario = create_scenario();
    scenario.attacker_groups[0].link_class = "undefined".into();
    assert_eq!(measure_score(&scenario).violations, ["simulator_panic"]);
}

#[test]
fn archive_prefers_a_different_attack_to_a_variant_of_the_worst() {
    use BehaviorKind::*;
    let mut archive = Archive::new(2.try_into().unwrap());
    for (kinds, ratio) in [
        (&[Withhold, Delay, Accuse][..], 0.49),
        (&[Withhold, Delay], 0.5),
        (&[Withhold, Delay], 0.6),
        (&[Withhold, Replay], 0.55),
        (&[Reconnect], 0.65),
    ] {
        archive.insert_finding(create_finding(kinds, ratio));
    }
    let ratios: Vec<_> = archive
        .list_findings()
        .iter()
        .map(|finding| finding.score.error_free_second_ratio)
        .collect();
    assert_eq!(ratios, [0.5, 0.65]);
}

#[test]
fn findings_without_attackers_or_behaviors_do_not_displace_an_attack() {
    let mut archive = Archive::new(3.try_into().unwrap());
    let mut control = create_finding(&[], 0.4);
    control.scenario.attacker_groups.clear();
    archive.insert_finding(Finding::new(control.scenario, control.score));
    archive.insert_finding(create_finding(&[], 0.5));
    archive.insert_finding(create_finding(&[BehaviorKind::Withhold], 0.99));
    assert_eq!(archive.list_findings().len(), 3);
}

#[test]
fn shrinking_keeps_the_necessary_mode_and_one_of_two_redundant_behaviors() {
    use BehaviorKind::*;
    let mut finding = create_finding(&[Withhold, Withhold, Accuse, Flood, Replay], 0.5);
    finding.scenario.attacker_groups[0].behaviors[3].modes =
        vec![Mode::RepairRequest, Mode::Subscription, Mode::ManifestCopy];
    let findings = shrink::shrink_findings(vec![finding], NonZeroUsize::MIN, |scenario| {
        let features = features::list_features(scenario);
        let is_effective = features.contains("withhold") && features.contains("flood:subscription");
        Score {
            error_free_second_ratio: if is_effective { 0.5 } else { 1.0 },
            ..Score::PERFECT
        }
    });
    assert_eq!(
        findings[0].scenario.attacker_groups[0].behaviors,
        [
            Behavior::new(Withhold, &[]),
            Behavior::new(Flood, &[Mode::Subscription])
        ]
    );
}

#[test]
fn files_reproduce_their_scores_and_do_not_depend_on_the_thread_count() {
    let documents = [1, 3].map(|thread_count| {
        let config = SearchConfig {
            seed: 1,
            run_count: 6,
            time_limit: None,
            window_size: 3.try_into().unwrap(),
            sample_ratio: 0.0,
            max_finding_count: NonZeroUsize::MIN,
            thread_count: NonZeroUsize::new(thread_count).unwrap(),
        };
        let directory = tempfile::tempdir().unwrap();
        let mut output = OutputDirectory::create(directory.path()).unwrap();
        let path = output.get_file_path(0);
        let bases = [Base::new(create_scenario()).unwrap()];
        let findings = run_search(&bases, &config, &mut output, |progress, _| {
            if progress == (Progress::Evaluated { run_count: 2 }) {
                Scenario::load(&path).expect("an interrupted search leaves a valid file");
            }
        });
        let score = measure_score(&Scenario::load(&path).unwrap());
        assert_eq!(score, findings.unwrap()[0].score);
        assert!(OutputDirectory::create(directory.path()).is_err());
        let document = std::fs::read_to_string(path).unwrap();
        assert!(document.contains(&format!("# Result: {score}\n")));
        document
    });
    assert_eq!(documents[0], documents[1]);
}

pub(super) fn create_scenario() -> Scenario {
    Scenario::parse(SCENARIO).unwrap()
}

fn create_finding(kinds: &[BehaviorKind], error_free_second_ratio: f64) -> Finding {
    let mut scenario = create_scenario();
    scenario.attacker_groups[0].behaviors =
        kinds.iter().map(|kind| Behavior::new(*kind, &[])).collect();
    Finding::new(
        scenario,
        Score {
            error_free_second_ratio,
            ..Score::PERFECT
        },
    )
}
