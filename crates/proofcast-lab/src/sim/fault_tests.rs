//! Single faults on small audiences. journal/unconfirmed-leads.md describes the expected failures.

use std::num::NonZeroUsize;

use super::run_scenario;
use super::tests::load_plan;
use crate::plan::Plan;
use crate::report::Report;
use crate::scenario::Metric;

#[test]
fn clock_step_makes_a_viewer_without_a_splitter_reject_its_cache() {
    let [usual, stepped] = [0, 3600].map(|offset_s| {
        let faults = format!(
            "faults=[
                {{ at_s = 0, kind = 'host_partition', host_index = 0, link_classes = ['cable', 'office'] }},
                {{ at_s = 0, kind = 'host_partition', host_index = 1, link_classes = ['cable', 'office'] }},
                {{ at_s = 2.01, kind = 'clock_step', offset_s = {offset_s} }},
            ]"
        );
        let audience = "population={ events = [{ at_s = 2, action = 'join', count = 1 }] }";
        let report = run_at_low_bitrate("small/http_cache", &[&faults, audience]);
        report.metrics[&Metric::ViewerOnTimeRatioMin]
    });
    assert!(usual > 0.5 && stepped == 0.0, "{usual}, {stepped}");
}

/// HANG-12 and TEST-3: CI's other scaled copies have at least 8 streams of uplink.
#[test]
fn small_team_plays_through_a_flash_join_on_under_4_streams_of_uplink() {
    let ratio = measure_on_short_uplink("independent/flash_join");
    assert!(ratio >= 0.99, "{ratio}");
}

/// TEST-3. The promise requires 8 streams (MISS-10).
#[test]
#[should_panic(expected = "TEST-3")]
fn small_team_plays_through_a_partition_on_under_4_streams_of_uplink() {
    let ratio = measure_on_short_uplink("independent/partitioned_full_team");
    assert!(ratio >= 0.99, "TEST-3: a viewer gets {ratio}");
}

/// A standby that viewers turn to 650 ms after the failure is too late. See journal/yielding-after-a-trial.md.
#[test]
#[should_panic(expected = "viewers resume after")]
fn viewers_resume_within_800_ms_from_distant_splitters() {
    let latencies_ms = measure_distant_resumptions();
    assert!(
        latencies_ms.iter().all(|ms| *ms <= 800.0),
        "viewers resume after {latencies_ms:?} ms"
    );
}

#[test]
fn election_lets_viewers_resume_within_800_ms_from_a_distant_standby_that_serves_in_time() {
    let latencies_ms = measure_distant_resumptions();
    assert!(
        latencies_ms.iter().any(|ms| *ms <= 800.0),
        "{latencies_ms:?}"
    );
}

#[test]
fn viewers_resume_within_800_ms_from_two_failures() {
    let faults = "faults=[
        { at_s = 10, kind = 'splitter_power_loss' },
        { at_s = 10.35, kind = 'splitter_power_loss' },
    ]";
    let latency_ms = measure_resumption(&["deployment.standby_host_count=2", faults]);
    assert!(latency_ms <= 800.0, "viewers resume after {latency_ms} ms");
}

fn measure_distant_resumptions() -> Vec<f64> {
    Vec::from_iter((1..=10).map(|seed| {
        measure_resumption(&[
            &format!("seed={seed}"),
            "deployment.splitter_delay_ms=135",
            "faults=[{ at_s = 10, kind = 'splitter_power_loss' }]",
        ])
    }))
}

fn measure_resumption(overrides: &[&str]) -> f64 {
    let audience = ["duration_s=20", "population.initial_honest_count=12"];
    let report = run_at_low_bitrate("small/team_of_1", &[overrides, &audience].concat());
    report.metrics[&Metric::FailoverLatencyP99Ms]
}

#[test]
#[should_panic(expected = "MISS-11")]
fn standby_whose_feed_lags_by_5_s_resumes_within_3_s() {
    let faults = "faults=[
        { at_s = 0, kind = 'feed_impairment', host_index = 1, lag_s = 5, loss_ratio = 0 },
        { at_s = 10, kind = 'splitter_power_loss' },
    ]";
    let report = run_at_low_bitrate("small/team_of_1", &[faults, "duration_s=20"]);
    let stall_ms = report.metrics[&Metric::PlaybackStallMaxMs];
    assert!(stall_ms <= 3_000.0, "MISS-11: a stall of {stall_ms} ms");
}

#[test]
fn loss_of_a_whole_group_costs_its_viewers_no_chunk() {
    let faults = "faults=[{ at_s = 8, kind = 'host_crash', host_index = 0, duration_s = 30 }]";
    let overrides = [
        faults,
        "population.initial_honest_count=8",
        "deployment.core_group_count=2",
    ];
    let report = run_at_low_bitrate("small/group_drain", &overrides);
    assert_eq!(report.metrics[&Metric::OnTimeRatio], 1.0);
}

#[test]
fn drain_into_a_group_that_loses_its_feed_stalls_the_moved_viewers_for_at_most_3_s() {
    let faults = "faults=[
        { at_s = 5, kind = 'group_drain' },
        { at_s = 5.3, kind = 'host_partition', host_index = 1, cuts_feed = true },
    ]";
    let stall_ms = run_two_groups(faults).metrics[&Metric::PlaybackStallMaxMs];
    assert!(
        stall_ms <= 3_000.0,
        "a group without a feed stalls viewers for {stall_ms} ms"
    );
}

#[test]
#[should_panic(expected = "SEC-1")]
fn sender_of_unsigned_garbage_is_expelled() {
    let behaviors = "attacker_groups.0.behaviors=[
        { kind = 'forge', start_s = 3, channel = 'unsolicited', sender_auth = 'invalid', rate_per_s = 100 },
    ]";
    let report = run_at_low_bitrate("small/team_of_10", &[behaviors]);
    let missed_count = report.metrics[&Metric::MissedExpulsionCount];
    assert!(missed_count == 0.0, "SEC-1: {missed_count} senders stay");
}

/// Returns the worst viewer's share of chunks on time in a team of 20.
fn measure_on_short_uplink(name: &str) -> f64 {
    let mut scenario = load_plan(name, &[]).scenario;
    scenario.limit_team_size(NonZeroUsize::new(20).unwrap());
    scenario.deployment.splitter_uplink_kbps = 10_600.0;
    let report = run_scenario(&crate::plan::Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    report.metrics[&Metric::ViewerOnTimeRatioMin]
}

fn run_two_groups(faults: &str) -> Report {
    let audience = "population.initial_honest_count=8";
    run_at_low_bitrate("small/group_drain", &[faults, audience])
}

fn run_at_low_bitrate(name: &str, overrides: &[&str]) -> Report {
    let overrides = (overrides.iter()).chain(&["stream.bitrate_steps.0.bitrate_kbps=300"]);
    let plan = load_plan(name, &Vec::from_iter(overrides.map(ToString::to_string)));
    run_scenario(&plan, NonZeroUsize::MIN, |_| {})
}

/// The feed of a cut-off sealer loses 112 packets, which its continuity counter does not show.
#[test]
fn gap_without_a_sign_is_not_filled_after_the_heal() {
    let scenario = crate::campaign::create_partition_scenario(4_400_003);
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    assert_eq!(report.metrics[&Metric::InvalidPlayedChunkCount], 0.0);
}

/// See journal/rewinds-on-lagging-feeds.md.
#[test]
fn sealer_that_started_apart_is_not_repeated_by_a_lagging_feed_without_timestamps() {
    let scenario = crate::campaign::create_partition_scenario(4_500_130);
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    let invalid_count = report.metrics[&Metric::InvalidPlayedChunkCount];
    assert!(invalid_count == 0.0, "{invalid_count} invalid chunks");
}

/// The first sealer's feed lags by 6.6 s, a partition makes both hosts seal, and the heal causes three epoch
/// changes in 4 s. See journal/rewinds-on-lagging-feeds.md.
#[test]
fn heal_between_sealers_with_a_long_feed_lag_repeats_no_chunk() {
    let scenario = crate::campaign::create_partition_scenario(4_000_058);
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    assert_eq!(report.metrics[&Metric::InvalidPlayedChunkCount], 0.0);
}
