//! Simulated partitions in which the wrong splitter could win, or no splitter take over.

use std::num::NonZeroUsize;

use proofcast_lab::campaign::{create_partition_scenario, run_campaign};
use proofcast_lab::scenario::Scenario;

/// Two schedules of each kind.
#[test]
fn random_partitions_spare_unaffected_viewers_and_end_with_all_playing() {
    let summary = run_campaign(create_partition_scenario, 1..17, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn standby_replaces_a_dead_splitter_whose_members_have_all_gone() {
    let create_scenario = |_| Scenario::parse(include_str!("departed_members.toml")).unwrap();
    let summary = run_campaign(create_scenario, 0..1, NonZeroUsize::MIN, |_| {});
    assert_eq!(summary.failures, []);
}
