//! Draws one scenario in which edges restart while the store and the core hosts fail.

use rand::Rng;

use super::outage::limit_recovery;
use super::{choose_item, create_fault, create_mixed_outage_scenario};
use crate::random::create_generator;
use crate::scenario::{Fault, FaultKind, Scenario};

/// Every edge has returned this long before the end of the run.
const TAIL_S: f64 = 5.0;

/// Returns [`create_mixed_outage_scenario`] with an edge group as large as the core group, which
/// serves half of the viewers. Up to two edge processes crash or stop at any moment.
pub fn create_edge_outage_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "edge outage schedule", 0);
    let mut scenario = create_mixed_outage_scenario(seed);
    let deployment = &mut scenario.deployment;
    deployment.max_team_count = 2;
    deployment.splitter_host_count = 2;
    deployment.standby_host_count *= 2;
    deployment.core_group_count = Some(1);
    for fault in &mut scenario.faults {
        // The hosts of the two groups alternate.
        if let FaultKind::HostDiskFull { host_index } = &mut fault.kind {
            *host_index *= 2;
        }
    }
    let kinds = [
        FaultKind::SplitterCrash {},
        FaultKind::SplitterTerminate {},
        FaultKind::StandbyCrash {},
    ];
    for _ in 0..random.random_range(0..=2) {
        let duration_s = random.random_range(0.2..3.0);
        let at_s = random.random_range(2.0..scenario.duration_s - TAIL_S - duration_s);
        scenario.faults.push(Fault {
            team_index: 1,
            ..create_fault(at_s, Some(duration_s), choose_item(random, &kinds))
        });
    }
    scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario.name = "random_store_outage_with_edges".to_owned();
    limit_recovery(&mut scenario);
    scenario
}

#[cfg(test)]
mod tests {
    #[test]
    fn outages_of_the_core_lose_no_ban_of_an_edge() {
        let thread_count = std::thread::available_parallelism().unwrap();
        let summary = crate::campaign::run_campaign(
            super::create_edge_outage_scenario,
            1..13,
            thread_count,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }
}
