//! Draws one scenario in which the last holder of a ban stays silent while other hosts return.

use rand::Rng;

use super::outage::limit_recovery;
use super::{choose_item, create_fault, create_outage_scenario};
use crate::random::create_generator;
use crate::scenario::{Direction, FaultKind, Scenario};

/// The group writes its records back within this time after the last fault.
const TAIL_S: f64 = 5.0;

/// Returns [`create_outage_scenario`] for an even `seed`, and a long outage for an odd one.
pub fn create_mixed_outage_scenario(seed: u64) -> Scenario {
    match seed.is_multiple_of(2) {
        true => create_outage_scenario(seed),
        false => create_disk_outage_scenario(seed),
    }
}

/// Adds full disks to a long outage, and may stop its active splitter with SIGTERM instead of a crash.
fn create_disk_outage_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "disk outage schedule", 0);
    let mut scenario = create_long_outage_scenario(seed);
    let end_s = scenario.duration_s - TAIL_S;
    for fault in &mut scenario.faults {
        if fault.kind == (FaultKind::SplitterCrash {}) && random.random_bool(0.3) {
            fault.kind = FaultKind::SplitterTerminate {};
        }
    }
    for host_index in 0..=scenario.deployment.standby_host_count {
        if random.random_bool(0.4) {
            let at_s = random.random_range(0.0..6.0);
            let duration_s = Some(random.random_range(0.5..end_s - at_s));
            let kind = FaultKind::HostDiskFull { host_index };
            scenario.faults.push(create_fault(at_s, duration_s, kind));
        }
    }
    scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario
}

/// The store is down or full, the standbys crash, and then the active splitter does, for up to 14 s.
/// Disks may be slow, and the store is restored at any moment. The active host keeps its disk.
fn create_long_outage_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "long outage schedule", 0);
    let mut scenario = create_outage_scenario(seed);
    let outage_s = random.random_range(3.0..5.0);
    let failure_s = outage_s + random.random_range(2.0..5.0);
    let silence_s = random.random_range(0.3..14.0);
    let end_s = failure_s + f64::max(silence_s, 4.0);
    let store_fault = match random.random_bool(0.7) {
        true => FaultKind::StoreOutage {},
        false => FaultKind::StoreFull {},
    };
    let outage_duration_s = failure_s - outage_s + random.random_range(0.5..2.5);
    let mut faults = vec![
        create_fault(outage_s, Some(outage_duration_s), store_fault),
        create_fault(failure_s, Some(silence_s), FaultKind::SplitterCrash {}),
    ];
    for _ in 0..scenario.deployment.standby_host_count {
        let at_s = outage_s + random.random_range(-1.0..1.5);
        let duration_s = failure_s - at_s + random.random_range(0.5..4.0);
        faults.push(create_fault(
            at_s,
            Some(duration_s),
            FaultKind::StandbyCrash {},
        ));
    }
    let has_replacement = random.random_bool(0.4);
    if has_replacement {
        faults.push(create_fault(
            failure_s - 0.1,
            None,
            FaultKind::StandbyReplacement {},
        ));
    }
    for _ in 0..random.random_range(0..=2) {
        let at_s = random.random_range(1.0..end_s);
        // An empty disk with a store from before the group's first start is the same input as a new site.
        let max_age_s = if has_replacement { at_s } else { 20.0 };
        let backup_age_s = random.random_range(0.5..max_age_s);
        faults.push(create_fault(
            at_s,
            None,
            FaultKind::StoreRestore { backup_age_s },
        ));
    }
    if random.random_bool(0.3) {
        let sync_latency_ms = choose_item(random, &[100.0, 500.0, 1_500.0]);
        faults.push(create_fault(
            1.0,
            Some(failure_s),
            FaultKind::SplitterDiskLatency { sync_latency_ms },
        ));
    }
    if random.random_bool(0.7) {
        faults.push(create_fault(
            failure_s,
            None,
            FaultKind::LinkOutage {
                direction: Direction::Both,
            },
        ));
    }
    let forgery_times = [1.0, outage_s + random.random_range(-0.5..1.5)];
    for (group, start_s) in scenario.attacker_groups.iter_mut().zip(forgery_times) {
        group.behaviors[0].start_s = start_s;
    }
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario.faults = faults;
    scenario.duration_s = (end_s + TAIL_S).ceil();
    limit_recovery(&mut scenario);
    scenario
}

#[cfg(test)]
mod tests {
    #[test]
    fn full_disks_and_clean_stops_lose_no_ban() {
        let thread_count = std::thread::available_parallelism().unwrap();
        let summary = crate::campaign::run_campaign(
            super::create_disk_outage_scenario,
            21..29,
            thread_count,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }

    #[test]
    fn long_silences_and_restores_lose_no_ban() {
        let thread_count = std::thread::available_parallelism().unwrap();
        // In seed 39, a start with only a timeout admits the forger.
        for seeds in [1..21, 39..40] {
            let summary = crate::campaign::run_campaign(
                super::create_long_outage_scenario,
                seeds,
                thread_count,
                |_| {},
            );
            assert_eq!(summary.failures, []);
        }
    }
}
