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

/// 340, 836: a cut of only the active splitter's packets to viewers stalls them for over 3 s.
/// 136, 480: a link's cut causes a takeover if the active splitter's feed is lossy.
/// 35, 27: viewers freeze or rewind after most of them followed a successor without a feed.
#[test]
#[should_panic(expected = "known bug")]
fn known_bugs_of_one_way_cuts_lossy_feeds_and_successors_without_feeds() {
    for seed in [340, 836, 136, 480, 35, 27] {
        let summary = run_campaign(
            create_partition_scenario,
            seed..seed + 1,
            NonZeroUsize::MIN,
            |_| {},
        );
        assert_eq!(summary.failures, [], "known bug");
    }
}
