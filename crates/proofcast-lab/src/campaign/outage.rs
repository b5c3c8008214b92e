//! Draws one scenario in which hosts restart and fail during an outage of the store.

use proofcast_splitter::Limits;
use rand::Rng;
use rand::rngs::SmallRng;

use super::{choose_item, create_fault};
use crate::random::create_generator;
use crate::scenario::{Criterion, Direction, ExpectedOutcome, Fault, FaultKind, Metric, Scenario};

/// A process needs this long beside another one, or with the store, to learn its records.
const EXCHANGE_S: f64 = 1.0;

/// Once a process has read the store and waited for its group, it becomes active and the banned forger
/// tries to join within this time.
const TAIL_S: f64 = 6.0;

/// Every viewer plays again this long after the last fault's end.
const RECOVERY_S: f64 = 7.0;

/// Returns a small team with forgers and an operator's commands, and then an outage in which every
/// standby restarts and the active host fails. The store may return with old contents, or none.
///
/// Some process or disk holds each record at all times. No host can serve for a while, so the
/// criteria cover what must never happen, and that viewers play once every fault has ended.
pub fn create_outage_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "outage schedule", 0);
    let mut scenario =
        Scenario::parse(include_str!("base.toml")).expect("the base scenario is valid");
    let host_count = random.random_range(2..=3);
    let outage_s = random.random_range(3.0..6.0);
    let is_key_in_use = host_count == 3 && random.random_bool(0.3);
    let mut faults = draw_operator_commands(random, outage_s - EXCHANGE_S, is_key_in_use);
    let standby_count = host_count - 1 - usize::from(is_key_in_use);
    let (restarts, returned_at_s) = draw_standby_restarts(random, outage_s, standby_count);
    faults.extend(restarts);

    let failure_s = returned_at_s + EXCHANGE_S + random.random_range(0.0..3.0);
    let store_return_s = failure_s + random.random_range(0.5..2.5);
    faults.extend(draw_active_failure(random, failure_s));
    let restarts_all_hosts = random.random_bool(0.4);
    if restarts_all_hosts {
        let fault = create_fault(
            failure_s + 0.2,
            Some(random.random_range(0.1..2.0)),
            FaultKind::StandbyCrash {},
        );
        faults.extend(vec![fault; standby_count]);
    }
    faults.push(create_fault(
        outage_s,
        Some(store_return_s - outage_s),
        FaultKind::StoreOutage {},
    ));
    if random.random_bool(0.7) {
        let backup_age_s = random.random_range(0.5..20.0);
        faults.push(create_fault(
            outage_s + 0.1,
            None,
            FaultKind::StoreRestore { backup_age_s },
        ));
    }

    // A committed ban leaves the spool, so it outlasts a restore only in a running process.
    let first_forgery_s = if restarts_all_hosts { outage_s } else { 1.0 };
    let mut forgery_times = [first_forgery_s, returned_at_s];
    forgery_times.rotate_left(random.random_range(0..2));
    scenario.attacker_groups.truncate(forgery_times.len());
    for (group, start_s) in scenario.attacker_groups.iter_mut().zip(forgery_times) {
        group.behaviors[0].start_s = start_s;
        group.expected_outcome = ExpectedOutcome::Unspecified;
    }
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario.name = "random_store_outage".to_owned();
    scenario.seed = seed;
    let catch_up_timeout_s = f64::from(Limits::default().catch_up_timeout_s);
    scenario.duration_s = (store_return_s + catch_up_timeout_s + TAIL_S).ceil();
    scenario.deployment.standby_host_count = host_count - 1;
    scenario.faults = faults;
    scenario.criteria =
        toml::from_str(include_str!("outage.toml")).expect("outage.toml is a valid criteria table");
    limit_recovery(&mut scenario);
    scenario
}

/// Sets the limit on stalls after the recovery, if the run gets that far with a match and all hosts.
pub(super) fn limit_recovery(scenario: &mut Scenario) {
    let (faults, criteria) = (&scenario.faults, &mut scenario.criteria.required);
    criteria.retain(|criterion| criterion.metric != Metric::PlaybackStallMaxMs);
    let find_last = |kind: FaultKind| faults.iter().rposition(|fault| fault.kind == kind);
    // A start waits for a revoked host if a restore has removed the record of its stop.
    let awaits_revoked_host = find_last(FaultKind::KeyRevocation {
        is_key_in_use: true,
    })
    .is_some()
        && (faults.iter()).any(|fault| matches!(fault.kind, FaultKind::StoreRestore { .. }));
    let is_permanent = awaits_revoked_host
        || find_last(FaultKind::MatchEnd {}).is_some()
        || find_last(FaultKind::SplitterPowerLoss {}) > find_last(FaultKind::StandbyReplacement {})
        || (faults.iter()).any(|fault| matches!(fault.kind, FaultKind::LinkOutage { .. }));
    let end_times = (faults.iter()).map(|fault| fault.at_s + fault.duration_s.unwrap_or(0.0));
    let start_s = end_times.fold(0.0, f64::max) + RECOVERY_S;
    let is_reached = !is_permanent && start_s + 2.0 < scenario.duration_s;
    criteria.extend(is_reached.then_some(Criterion {
        max: Some(1_000.0),
        start_s: Some(start_s),
        ..Criterion::new(Metric::PlaybackStallMaxMs)
    }));
}

/// Returns a revocation, and up to three commands that end and start matches, all before `end_s`.
fn draw_operator_commands(random: &mut SmallRng, end_s: f64, is_key_in_use: bool) -> Vec<Fault> {
    let command_count = choose_item(random, &[0, 0, 1, 2, 3]);
    let mut times = Vec::from_iter((0..command_count).map(|_| random.random_range(0.0..end_s)));
    times.sort_by(f64::total_cmp);
    let kinds = [FaultKind::MatchEnd {}, FaultKind::MatchStart {}];
    let revocation = (
        random.random_range(0.0..end_s),
        FaultKind::KeyRevocation { is_key_in_use },
    );
    (times.into_iter().zip(kinds.into_iter().cycle()))
        .chain([revocation])
        .map(|(at_s, kind)| create_fault(at_s, None, kind))
        .collect()
}

/// Returns one crash of all standbys, of which one may lose its disk, and when the last returns.
fn draw_standby_restarts(
    random: &mut SmallRng,
    outage_s: f64,
    standby_count: usize,
) -> (Vec<Fault>, f64) {
    let at_s = outage_s + random.random_range(0.0..1.0);
    let (mut faults, mut returned_at_s) = (Vec::new(), at_s);
    for _ in 0..standby_count {
        let duration_s = random.random_range(0.2..1.5);
        faults.push(create_fault(
            at_s,
            Some(duration_s),
            FaultKind::StandbyCrash {},
        ));
        returned_at_s = returned_at_s.max(at_s + duration_s);
    }
    if random.random_bool(0.5) {
        faults.push(create_fault(
            at_s + 0.1,
            None,
            FaultKind::StandbyReplacement {},
        ));
    }
    (faults, returned_at_s)
}

/// Half of the failures also cut the viewers off, so that no reporter can restore a ban.
fn draw_active_failure(random: &mut SmallRng, at_s: f64) -> Vec<Fault> {
    let duration_s = random.random_range(0.3..4.0);
    let mut faults = match random.random_range(0..3) {
        0 => vec![create_fault(
            at_s,
            Some(duration_s),
            FaultKind::SplitterCrash {},
        )],
        1 => vec![create_fault(at_s, None, FaultKind::SplitterPowerLoss {})],
        _ => vec![
            create_fault(at_s, None, FaultKind::SplitterPowerLoss {}),
            create_fault(at_s + duration_s, None, FaultKind::StandbyReplacement {}),
        ],
    };
    if random.random_bool(0.5) {
        faults.push(create_fault(
            at_s,
            None,
            FaultKind::LinkOutage {
                direction: Direction::Both,
            },
        ));
    }
    faults
}

#[cfg(test)]
mod tests {
    use crate::campaign::{assert_promises_hold, run_with_seeds};
    use crate::report::Verdict;

    #[test]
    fn random_outages_lose_no_record() {
        let thread_count = std::thread::available_parallelism().unwrap();
        let summary = crate::campaign::run_campaign(
            super::create_outage_scenario,
            1..21,
            thread_count,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }

    /// In each, a host starts with an empty disk before any host whose spool has the ban.
    #[test]
    fn empty_host_that_starts_first_admits_no_banned_forger() {
        for seed in [97, 253, 280, 567] {
            let reports = run_with_seeds(&super::create_outage_scenario(seed), [seed]);
            assert_promises_hold(&reports[0]);
        }
    }

    /// Of those schedules only 567 has a criterion beside the promises: the limit on stalls.
    /// It fails on 49 of 520 run seeds at 434058d and on 55 at 8e310ea6.
    /// The bound is the worst of 13 sets of 40 run seeds at 434058d.
    #[test]
    fn viewers_resume_on_most_run_seeds_after_an_empty_host_starts_first() {
        let reports = run_with_seeds(&super::create_outage_scenario(567), 1..=40);
        reports.iter().for_each(assert_promises_hold);
        let failed_seeds = Vec::from_iter(
            (reports.iter())
                .filter(|report| report.verdict != Verdict::Pass)
                .map(|report| report.seed),
        );
        assert!(
            failed_seeds.len() <= 8,
            "playback_stall_max_ms exceeds its limit on run seeds {failed_seeds:?}"
        );
    }
}
