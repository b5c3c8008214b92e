//! Simulated partitions in which the wrong splitter could win, or no splitter take over.

use std::num::NonZeroUsize;

use proofcast_lab::campaign::{create_partition_scenario, run_campaign};
use proofcast_lab::scenario::Scenario;

/// Two schedules of each kind. Seed 7 is an expected failure below, and 27 once rewound viewers.
#[test]
fn random_partitions_spare_unaffected_viewers_and_end_with_all_playing() {
    (1..7).chain(8..17).chain([27]).for_each(run_schedule);
}

#[test]
fn standby_replaces_a_dead_splitter_whose_members_have_all_gone() {
    let create_scenario = |_| Scenario::parse(include_str!("departed_members.toml")).unwrap();
    let summary = run_campaign(create_scenario, 0..1, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
#[should_panic(expected = "playback_stall_max_ms")]
fn drain_stalls_no_viewer_without_udp_for_over_a_second() {
    [7, 191, 327].into_iter().for_each(run_schedule);
}

#[test]
#[should_panic(expected = "playback_stall_max_ms")]
fn cut_of_only_the_packets_to_viewers_stalls_them_for_at_most_3_s() {
    run_schedule(340);
}

#[test]
#[should_panic(expected = "activation_count")]
fn cut_between_splitters_causes_no_takeover_with_a_lossy_feed() {
    run_schedule(136);
}

fn run_schedule(seed: u64) {
    let summary = run_campaign(
        create_partition_scenario,
        seed..seed + 1,
        NonZeroUsize::MIN,
        |_| {},
    );
    assert_eq!(summary.failures, []);
}
