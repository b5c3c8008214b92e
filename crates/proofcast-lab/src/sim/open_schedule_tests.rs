//! Expected failures for the open schedules of journal/random-fault-schedules.md.

use std::num::NonZeroUsize;

use super::run_scenario;
use crate::campaign::{create_partition_scenario, create_scenario};
use crate::plan::Plan;
use crate::scenario::{Metric, Scenario};

/// It probably seals across a gap in its own feed.
#[test]
#[should_panic(expected = "FailoverMissedChunkCount fails")]
fn sealer_that_is_cut_off_from_other_feeds_loses_no_chunk() {
    assert_criterion(create_scenario(4_200_004), Metric::FailoverMissedChunkCount);
}

/// The search for the end of a gap probably fails on a stream without timestamps.
#[test]
#[should_panic(expected = "PlaybackStallMaxMs fails")]
fn healed_site_without_a_feed_stalls_no_viewer() {
    assert_criterion(
        create_partition_scenario(4_500_099),
        Metric::PlaybackStallMaxMs,
    );
}

#[test]
#[should_panic(expected = "ActivationCount fails")]
fn lossy_feed_during_a_one_way_cut_causes_no_takeover() {
    assert_criterion(
        create_partition_scenario(4_400_040),
        Metric::ActivationCount,
    );
}

/// Checks the required criteria on `metric`.
fn assert_criterion(scenario: Scenario, metric: Metric) {
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    let has_failed = (report.criteria.iter())
        .any(|result| result.required && !result.passed && result.criterion.metric == metric);
    assert!(!has_failed, "{metric:?} fails");
}
