use std::collections::BTreeSet;
use std::path::Path;

use super::*;
use crate::campaign::{create_scenario, run_campaign};
use crate::report::Verdict;
use crate::scenario::{Metric, Scenario};
use crate::time::convert_to_time;

#[test]
fn seed_gives_one_history_for_any_thread_count() {
    let overrides = [
        "duration_s=4".into(),
        "faults.0.at_s=2.5".into(),
        "stream.bitrate_steps.0.bitrate_kbps=300".into(),
        format!(
            "population.initial_honest_count={}",
            3 * MIN_PEERS_PER_THREAD
        ),
    ];
    let plan = load_plan("small/home_networks", &overrides);
    let source = Source::new(&plan.scenario, plan.end_at);
    let histories = [1, 2, 3].map(|count| {
        simulate_plan(
            &plan,
            &source,
            NonZeroUsize::new(count).unwrap(),
            None,
            |_| {},
        )
    });
    assert!(
        histories[0]
            .iter()
            .any(|record| matches!(record.event, Event::Played { .. }))
    );
    assert!(histories[0] == histories[1] && histories[0] == histories[2]);
}

#[test]
fn forgers_of_unissued_numbers_and_behind_unsigned_garbage_are_expelled() {
    for behaviors in [
        "{ kind = 'forge', start_s = 3, channel = 'unsolicited', modes = ['far_future_number'], max_message_count = 1 }",
        "{ kind = 'forge', start_s = 3, channel = 'unsolicited', sender_auth = 'invalid', rate_per_s = 3000 },
         { kind = 'forge', start_s = 5, max_message_count = 1 }",
    ] {
        let overrides = [
            format!("attacker_groups.0.behaviors=[{behaviors}]"),
            "link_classes.0.uplink_kbps=200000".into(),
            "stream.bitrate_steps.0.bitrate_kbps=500".into(),
        ];
        let report = run_scenario(&load_plan("small/team_of_10", &overrides), NonZeroUsize::MIN, |_| {});
        assert_eq!(report.verdict, Verdict::Pass, "{report:#}");
    }
}

#[test]
fn home_networks_pass() {
    run_passing_scenario("small/home_networks");
}

#[test]
fn rejected_authentication_schemes_deliver_on_every_path() {
    for (scheme, counter) in [
        ("signature", "single_signature"),
        ("signature_batch", "batched_signature"),
        ("merkle_path", "merkle_path"),
    ] {
        let overrides = [
            format!("authentication.scheme={scheme}"),
            "stream.bitrate_steps.0.bitrate_kbps=400".into(),
        ];
        let report = run_scenario(
            &load_plan("small/home_networks", &overrides),
            NonZeroUsize::MIN,
            |_| {},
        );
        assert_eq!(report.verdict, Verdict::Pass, "{report:#}");
        let counters = &report.diagnostics.counters;
        assert!(
            counters[&format!("authentication.{counter}_count")]
                > counters["viewer.verified_chunk_count"] / 2,
            "{report:#}"
        );
    }
}

#[test]
fn teams_split_and_merge_without_a_missed_chunk() {
    let records = run_passing_scenario("small/team_split_and_merge");
    let list_destinations = |is_merge: bool| -> BTreeSet<_> {
        (records.iter())
            .filter(|record| (record.at > convert_to_time(14.0)) == is_merge)
            .filter_map(|record| match record.event {
                Event::Moved { team_index, .. } => Some(team_index),
                _ => None,
            })
            .collect()
    };
    assert!(list_destinations(false).is_superset(&[1, 2].into()));
    assert!(list_destinations(true).contains(&0));
}

#[test]
fn team_selectors_use_a_new_key_for_each_join() {
    let plan = load_plan("attacks/team_selection", &[]);
    let mut attacker_keys = BTreeSet::new();
    for record in run_passing_scenario("attacks/team_selection") {
        if let Event::Started { peer_id } = record.event
            && !plan.is_honest(&peer_id)
        {
            assert!(attacker_keys.insert(peer_id));
        }
    }
    assert!(attacker_keys.len() > 50, "{} keys", attacker_keys.len());
}

#[test]
fn group_drains_without_a_missed_chunk() {
    let plan = load_plan("small/group_drain", &[]);
    let mut admitted = [BTreeSet::new(), BTreeSet::new()];
    for record in run_passing_scenario("small/group_drain") {
        if let Event::Admitted {
            peer_id,
            team_index,
        } = record.event
            && plan.is_honest(&peer_id)
        {
            admitted[team_index].insert(peer_id);
        }
    }
    assert!(!admitted[1].is_empty() && admitted[1].is_subset(&admitted[0]));
}

#[test]
fn spool_survives_a_crash_but_not_a_power_loss() {
    let name = "small/restart_in_store_outage";
    run_passing_scenario(name);
    let faults = "faults=[
        { at_s = 2, duration_s = 7, kind = 'store_outage' },
        { at_s = 7, kind = 'splitter_power_loss' },
        { at_s = 8, kind = 'standby_replacement' },
    ]";
    let report = run_scenario(
        &load_plan(name, &[faults.into()]),
        NonZeroUsize::MIN,
        |_| {},
    );
    assert!(
        report.metrics[&Metric::BannedAdmissionCount] > 0.0,
        "{report}"
    );
}

#[test]
fn symmetric_nat_quarter_passes() {
    run_passing_scenario("independent/symmetric_nat_quarter");
}

#[test]
fn fast_class_outage_passes() {
    run_passing_scenario("independent/fast_class_outage");
}

/// Single seeds fall on either side of promise 4: journal/mesh-changes-to-stripes.md.
#[test]
fn outage_of_the_fast_classes_costs_the_others_few_chunks() {
    let reports = run_seeds("independent/fast_class_outage", 1..=4, &[]);
    let ratio = compute_mean(&reports, Metric::OnTimeRatio);
    assert!(ratio >= 0.994, "the mean on_time_ratio is {ratio}");
}

#[test]
fn random_fault_schedules_pass() {
    let summary = run_campaign(
        create_scenario,
        1..41,
        std::thread::available_parallelism().unwrap(),
        |_| {},
    );
    assert!(
        summary.schedule_count == 40 && summary.failures.is_empty(),
        "{summary}"
    );
}

/// journal/random-fault-schedules.md describes what each of these seeds exposed.
#[test]
fn regression_schedules_pass_with_fast_expulsions() {
    for seed in [15, 18, 67, 162] {
        let latency_ms = run_regression_schedule(seed);
        assert!(latency_ms <= 1000.0, "seed {seed}: {latency_ms} ms");
    }
}

/// Without the store and the standbys, an expulsion waits 800 ms.
#[test]
fn unconfirmed_expulsion_reaches_every_member_within_1_s() {
    let mut scenario = create_scenario(15);
    scenario.population.churn_ratio_per_minute = 0.0;
    for report in crate::campaign::run_with_seeds(&scenario, 1..=24) {
        let latency_ms = report.metrics[&Metric::ExpulsionLatencyMaxMs];
        assert!(latency_ms <= 1000.0, "the expulsion takes {latency_ms} ms");
    }
}

/// An active splitter loses its feed, and is then cut off from its standby while the store is full.
/// Only the reporters can tell it of its successor's bans.
#[test]
fn splitter_that_is_cut_off_from_its_successor_admits_no_banned_identity() {
    for report in crate::campaign::run_with_seeds(&create_scenario(900_504), 1..=24) {
        let count = report.metrics[&Metric::BannedAdmissionCount];
        assert!(count == 0.0, "a banned identity is admitted {count} times");
    }
}

/// Asserts that the schedule passes, and returns its longest expulsion latency in milliseconds.
fn run_regression_schedule(seed: u64) -> f64 {
    let mut scenario = create_scenario(seed);
    // The seeds exposed their faults without churn.
    scenario.population.churn_ratio_per_minute = 0.0;
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
    report.metrics[&Metric::ExpulsionLatencyMaxMs]
}

/// The same journal entry describes these.
#[test]
fn schedules_with_a_second_fault_in_a_takeover_miss_no_chunk() {
    for seed in [228, 319, 381, 847, 2355] {
        let report = run_scenario(&Plan::new(create_scenario(seed)), NonZeroUsize::MIN, |_| {});
        assert_eq!(report.verdict, Verdict::Pass, "{report}");
    }
}

/// In three a standby exits while it supplies the feed, and in seeds 2534 and 5491 a partition has just ended.
#[test]
fn schedules_with_a_second_fault_miss_no_chunk() {
    for seed in [1020, 2534, 4978, 5491, 5512] {
        let report = run_scenario(&Plan::new(create_scenario(seed)), NonZeroUsize::MIN, |_| {});
        assert_eq!(report.verdict, Verdict::Pass, "{report}");
    }
}

/// The forger's turn belongs to an epoch that is announced, and has not started at the forger.
#[test]
fn forger_is_expelled_within_5_s_while_servers_and_the_store_fail_in_turn() {
    let plan = Plan::new(create_scenario(700_110));
    let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
}

/// journal/compound-server-faults.md describes what each of these seeds exposed.
#[test]
fn takeover_among_other_server_faults_misses_no_chunk() {
    for seed in [700_749, 700_411, 700_255, 700_335, 700_483, 820_133] {
        let report = run_scenario(&Plan::new(create_scenario(seed)), NonZeroUsize::MIN, |_| {});
        assert_eq!(report.verdict, Verdict::Pass, "{report}");
    }
}

#[test]
fn fault_schedules_are_valid_files_and_cover_every_server_fault() {
    let (mut kinds, mut crash_triggers) = (BTreeSet::new(), BTreeSet::new());
    for scenario in (1..=200).map(create_scenario) {
        let text = scenario.to_toml().unwrap();
        assert_eq!(Scenario::parse(&text).unwrap().to_toml().unwrap(), text);
        for fault in &scenario.faults {
            kinds.insert(fault.kind.get_name());
            let trigger = fault.trigger.filter(|_| fault.kind.ends_process());
            crash_triggers.extend(trigger.map(|trigger| trigger as u8));
        }
    }
    assert_eq!((kinds.len(), crash_triggers.len()), (15, 4), "{kinds:?}");
}

#[test]
fn team_that_is_split_in_two_keeps_the_promises() {
    run_passing_scenario("independent/split_team");
}

#[test]
fn flushed_stall_fits_narrow_downlinks() {
    run_passing_scenario("independent/flushed_stall");
}

#[test]
fn flushed_stall_leaves_every_viewer_99_percent() {
    for seed in [7001, 2, 3] {
        let plan = load_plan("independent/flushed_stall", &[format!("seed={seed}")]);
        let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
        let ratio = report.metrics[&Metric::ViewerOnTimeRatioMin];
        assert!(ratio >= 0.99, "a viewer gets {ratio} with seed {seed}");
    }
}

#[test]
fn no_viewer_notices_cuts_between_servers_or_the_loss_of_the_sealer() {
    run_passing_scenario("small/edges");
}

#[test]
fn team_without_spare_uplink_recovers_from_a_defection() {
    run_passing_scenario("independent/weak_uplinks");
}

#[test]
fn symmetric_nats_get_the_stream_when_most_open_members_withhold() {
    run_passing_scenario("independent/few_open_nats");
}

#[test]
fn phones_with_slow_uplinks_get_the_stream_under_a_request_flood() {
    run_passing_scenario("independent/flooded_phones");
}

#[test]
fn satellite_links_get_a_stream_that_travels_in_stripes() {
    run_passing_scenario("independent/satellite_stripes");
}

#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_symmetric_nat_gets_the_stream_when_nearly_all_open_members_withhold() {
    let overrides = [
        "seed=1",
        "link_classes.0.share=0.04",
        "link_classes.1.share=0.41",
    ];
    assert_every_viewer_is_on_time("independent/few_open_nats", &overrides);
}

#[test]
fn newcomers_start_within_1500_ms_when_a_bounded_team_fills_in_3_s() {
    let report = run_scenario(&load_plan("limits/kickoff", &[]), NonZeroUsize::MIN, |_| {});
    let latency_ms = report.metrics[&Metric::StartupLatencyP95Ms];
    assert!(
        latency_ms <= 1_500.0,
        "startup_latency_p95_ms is {latency_ms}"
    );
}

/// The worst viewer misses 99% on most seeds: journal/mesh-changes-to-stripes.md.
#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_viewer_gets_the_stream_with_400_ms_of_link_delay() {
    for seed in ["seed=1", "seed=2", "seed=3", "seed=4"] {
        let overrides = [seed, "link_classes.3.delay_ms=400"];
        assert_every_viewer_is_on_time("independent/satellite_stripes", &overrides);
    }
}

#[test]
fn viewers_get_nearly_all_of_the_stream_with_400_ms_of_link_delay() {
    let reports = run_seeds(
        "independent/satellite_stripes",
        1..=8,
        &["link_classes.3.delay_ms=400"],
    );
    for (metric, min_mean) in [
        (Metric::ErrorFreeSecondRatio, 0.983),
        (Metric::ViewerOnTimeRatioMin, 0.96),
    ] {
        let mean = compute_mean(&reports, metric);
        assert!(mean >= min_mean, "the mean {} is {mean}", metric.get_name());
    }
}

/// MISS-2. It shows on about a third of the seeds, and any change to the requests moves them.
#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_viewer_gets_the_stream_on_a_flooded_downlink() {
    for seed in ["seed=1", "seed=5", "seed=6", "seed=8", "seed=9"] {
        assert_every_viewer_is_on_time("limits/flooded_downlink", &[seed]);
    }
}

#[test]
fn slowest_class_keeps_promise_4_while_attackers_drain_the_repair() {
    for seed in ["seed=1", "seed=3"] {
        let overrides = [seed, "deployment.splitter_uplink_kbps=100000"].map(String::from);
        let plan = load_plan("attacks/vdsl_starve_and_lie_100", &overrides);
        let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
        let misses_promise_4 = (report.criteria.iter())
            .any(|result| result.fails_run() && result.criterion.metric == Metric::OnTimeRatio);
        assert!(!misses_promise_4, "a class gets under 99%: {report}");
    }
}

/// MISS-7 and MISS-8.
#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_viewer_gets_the_stream_when_a_partition_isolates_a_tenth() {
    assert_every_viewer_is_on_time("independent/isolated_minority", &["seed=2"]);
}

/// MISS-5.
#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_symmetric_nat_gets_the_stream_under_a_request_flood_and_cross_traffic() {
    let overrides = [
        "seed=1",
        "duration_s=24",
        "population.initial_honest_count=20",
        "population.victim_count=2",
        "attacker_groups.0.count=5",
        "faults.0.duration_s=10",
        "faults.0.fraction=0.6",
        "link_classes.2.share=0.1",
        "link_classes.4.share=0.25",
        "link_classes.4.nat=symmetric",
    ];
    assert_every_viewer_is_on_time("attacks/vdsl_starve_and_lie_100", &overrides);
}

/// MISS-6.
#[test]
#[should_panic(expected = "a viewer gets under 99%")]
fn every_viewer_gets_the_stream_on_a_narrow_downlink() {
    for seed in 1..=3 {
        let overrides = create_narrow_team_overrides(seed);
        let overrides = Vec::from_iter(overrides.iter().map(String::as_str));
        assert_every_viewer_is_on_time("saturated_splitter", &overrides);
    }
}

/// MISS-13. About half of the seeds miss chunks.
#[test]
#[should_panic(expected = "a failover misses chunks")]
fn failover_misses_no_chunk_on_a_narrow_downlink() {
    for seed in 1..=16 {
        let mut overrides = create_narrow_team_overrides(seed);
        overrides.push("population.churn_ratio_per_minute=0".into());
        let plan = load_plan("saturated_splitter", &overrides);
        let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
        let count = report.metrics[&Metric::FailoverMissedChunkCount];
        assert!(count == 0.0, "a failover misses chunks: {count}");
    }
}

/// Reduces `saturated_splitter` to 16 honest viewers, 70% of them on downlinks of 1.5 to 1.8 streams.
fn create_narrow_team_overrides(seed: u64) -> Vec<String> {
    let shares = [0.1, 0.1, 0.1, 0.35, 0.35].into_iter().enumerate();
    let overrides = [
        "duration_s=18",
        "warmup_s=4",
        "faults.0.at_s=8",
        "attacker_groups=[]",
        "population.initial_honest_count=16",
        "population.victim_count=2",
        "population.churn_ratio_per_minute=2",
    ];
    (shares.map(|(index, share)| format!("link_classes.{index}.share={share}")))
        .chain(overrides.map(String::from))
        .chain([format!("seed={seed}")])
        .collect()
}

/// Runs each seed on its own thread.
fn run_seeds(name: &str, seeds: std::ops::RangeInclusive<u64>, overrides: &[&str]) -> Vec<Report> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(seeds.map(|seed| {
            let overrides = overrides.iter().map(ToString::to_string);
            let overrides = Vec::from_iter(overrides.chain([format!("seed={seed}")]));
            scope.spawn(move || {
                run_scenario(&load_plan(name, &overrides), NonZeroUsize::MIN, |_| {})
            })
        }));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    })
}

fn compute_mean(reports: &[Report], metric: Metric) -> f64 {
    reports
        .iter()
        .map(|report| report.metrics[&metric])
        .sum::<f64>()
        / reports.len() as f64
}

fn assert_every_viewer_is_on_time(name: &str, overrides: &[&str]) {
    let overrides = Vec::from_iter(overrides.iter().map(ToString::to_string));
    let report = run_scenario(&load_plan(name, &overrides), NonZeroUsize::MIN, |_| {});
    let ratio = report.metrics[&Metric::ViewerOnTimeRatioMin];
    assert!(ratio >= 0.99, "a viewer gets under 99%: {ratio}");
}

/// Asserts that the scenario passes, and returns its history.
fn run_passing_scenario(name: &str) -> Vec<Record> {
    let plan = load_plan(name, &[]);
    let source = Source::new(&plan.scenario, plan.end_at);
    let records = simulate_plan(&plan, &source, NonZeroUsize::MIN, None, |_| {});
    let report = check_history(&plan, &source, records.clone(), Mode::Sim);
    assert_eq!(report.verdict, Verdict::Pass, "{report:#}");
    records
}

pub(super) fn load_plan(name: &str, overrides: &[String]) -> Plan {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Plan::new(Scenario::load_with_overrides(&path, overrides).unwrap())
}
