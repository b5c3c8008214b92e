//! Simulated partitions in which the wrong splitter could win, or no splitter take over.

use std::num::NonZeroUsize;

use proofcast_lab::campaign::{
    create_feed_partition_scenario, create_kickoff_scenario, create_partition_scenario,
    run_campaign,
};
use proofcast_lab::scenario::{Criterion, Metric, Scenario};

/// Two schedules of each kind. Seed 27 once rewound viewers, and the others once stalled those without UDP.
#[test]
fn random_partitions_spare_unaffected_viewers_and_end_with_all_playing() {
    (1..17)
        .chain([27, 191, 327, 463, 71_239])
        .for_each(run_schedule);
}

#[test]
fn standby_replaces_a_dead_splitter_whose_members_have_all_gone() {
    let create_scenario = |_| Scenario::parse(include_str!("departed_members.toml")).unwrap();
    let summary = run_campaign(create_scenario, 0..1, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn cut_of_only_the_packets_to_viewers_stalls_them_for_at_most_3_s() {
    [340, 836].into_iter().for_each(run_schedule);
}

/// In seeds 35, 90, 283 and 493 a site's viewers return at a heal. In 71030 the group restarts on a lagging feed.
#[test]
fn viewers_neither_freeze_nor_rewind_on_other_positions() {
    [35, 90, 283, 493, 71030].into_iter().for_each(run_schedule);
}

#[test]
fn viewers_move_to_the_splitter_that_has_the_feed() {
    let summary = run_campaign(
        create_feed_partition_scenario,
        1..13,
        NonZeroUsize::MIN,
        |_| {},
    );
    assert_eq!(summary.failures, []);
}

#[test]
fn viewers_leave_a_splitter_whose_feed_has_never_run() {
    let summary = run_campaign(create_kickoff_scenario, 1..9, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn cut_between_splitters_causes_no_takeover_with_a_lossy_feed() {
    run_schedule(136);
}

/// A standby that restarts during the cut hears no leader, and becomes active without members.
#[test]
#[should_panic(expected = "activation_count")]
fn cut_between_splitters_causes_no_second_takeover_with_a_lossy_feed() {
    run_schedule(480);
}

/// The lags are 0.6 to 1.9 s.
#[test]
fn cut_from_a_standby_has_no_effect_if_the_active_feed_lags_by_under_2_s() {
    [48, 144, 641].into_iter().for_each(run_schedule);
}

/// See journal/bugs/lagging-active-feed.md.
#[test]
#[should_panic(expected = "playback_stall_max_ms")]
fn isolated_standby_stalls_no_viewer_with_a_lagging_active_feed() {
    run_scenario(
        |seed| create_with_limit(seed, Metric::PlaybackStallMaxMs, 1_000.0),
        441,
    );
}

/// The group has no members yet, and the store shows its standby that the leader runs.
#[test]
fn cut_between_splitters_causes_no_takeover_with_a_lagging_feed() {
    run_scenario(
        |seed| create_with_limit(seed, Metric::ActivationCount, 0.0),
        688,
    );
}

#[test]
fn every_viewer_plays_7_s_after_the_isolation_of_most_viewers() {
    run_schedule(491);
}

#[test]
fn every_viewer_leaves_a_successor_without_a_feed_within_3_s() {
    run_scenario(create_feed_partition_scenario, 49);
}

/// Adds a limit that holds from the start of the fault.
fn create_with_limit(seed: u64, metric: Metric, max: f64) -> Scenario {
    let mut scenario = create_partition_scenario(seed);
    let criteria = &mut scenario.criteria.required;
    let template = (criteria.iter()).find(|limit| limit.metric == Metric::ReadmissionCount);
    criteria.push(Criterion {
        metric,
        max: Some(max),
        ..template.unwrap().clone()
    });
    scenario
}

fn run_scenario(create_scenario: fn(u64) -> Scenario, seed: u64) {
    let summary = run_campaign(create_scenario, seed..seed + 1, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}

fn run_schedule(seed: u64) {
    run_scenario(create_partition_scenario, seed);
}
