//! Draws one scenario of server faults from a seed.

use rand::Rng;
use rand::rngs::SmallRng;

use crate::random::create_generator;
use crate::scenario::{Direction, Fault, FaultKind, Scenario, Selector, Trigger};

/// A returning host needs this long with a working store to load the bans, reserve an epoch and
/// copy the rosters.
const RECOVERY_S: f64 = 2.5;

/// Longer than the time from a forger's first forgery to its expulsion.
const TRIGGER_TIMEOUT_S: f64 = 1.5;

/// The run continues this long after the last host returns, so that the checker sees the result.
const TAIL_S: f64 = 4.5;

/// The checker needs a forgery at least 8 s before the end of the run, and a forger may wait several
/// seconds for its first relay turn.
pub(super) const MIN_FORGERY_DURATION_S: f64 = 14.0;

/// Returns a small team with forgers, one to three host faults, up to three store and clock faults,
/// and at most one viewer fault.
///
/// Every host fault leaves one host able to serve: without a standby, promise 5 does not apply.
pub fn create_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "fault schedule", 0);
    let mut scenario =
        Scenario::parse(include_str!("base.toml")).expect("the base scenario is valid");
    scenario
        .criteria
        .required
        .splice(..0, super::list_promise_criteria());
    let first_fault_s = random.random_range(3.0..5.0);
    let host_count = random.random_range(2..=3);
    let mut faults = draw_store_faults(random, first_fault_s);
    let (host_faults, returned_at_s) = draw_host_faults(random, first_fault_s, host_count, &faults);
    if random.random_bool(0.3) {
        // Half of the restores coincide with a host fault.
        let delay_s = random.random_range(-3.0..3.0_f64).max(0.0);
        let backup_age_s = random.random_range(0.5..12.0);
        let at_s = choose_item(random, &host_faults).at_s + delay_s;
        faults.push(create_fault(
            at_s,
            None,
            FaultKind::StoreRestore { backup_age_s },
        ));
    }
    if random.random_bool(0.3) {
        let offset_s = choose_item(random, &[-1.7e9, -86_400.0, -30.0, 30.0, 86_400.0]);
        let at_s = random.random_range(0.0..returned_at_s);
        faults.push(create_fault(
            at_s,
            None,
            FaultKind::SplitterClockStep { offset_s },
        ));
    }
    faults.extend(host_faults);

    // One ban precedes the first host fault, and the other is in progress during it.
    let mut forgery_times = [first_fault_s - 2.0, first_fault_s];
    forgery_times.rotate_left(random.random_range(0..2));
    for (group, start_s) in scenario.attacker_groups.iter_mut().zip(forgery_times) {
        group.behaviors[0].start_s = start_s;
    }

    faults.extend(draw_viewer_fault(random, first_fault_s));
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    scenario.seed = seed;
    scenario.duration_s = (returned_at_s + TAIL_S)
        .max(first_fault_s + MIN_FORGERY_DURATION_S)
        .ceil();
    scenario.deployment.standby_host_count = host_count - 1;
    scenario.faults = faults;
    scenario
}

/// Returns a fault of some viewers within a second of the first host fault, for a third of the seeds.
fn draw_viewer_fault(random: &mut SmallRng, first_fault_s: f64) -> Option<Fault> {
    let duration_s = Some(random.random_range(0.2..3.0));
    let direction = choose_item(random, &[Direction::Both, Direction::Uplink]);
    let (kind, duration_s) = match random.random_range(0..9) {
        0 => (FaultKind::NatRebinding {}, None),
        1 => (FaultKind::ViewerPause {}, duration_s),
        2 => (FaultKind::LinkOutage { direction }, duration_s),
        _ => return None,
    };
    let at_s = first_fault_s + random.random_range(-1.0..1.0);
    Some(Fault {
        fraction: 0.2,
        ..create_fault(at_s, duration_s, kind)
    })
}

/// Returns at most one fault of the store. A third of them start together with the first host fault.
fn draw_store_faults(random: &mut SmallRng, first_fault_s: f64) -> Vec<Fault> {
    let kind = match random.random_range(0..5) {
        0 => FaultKind::StoreOutage {},
        1 => FaultKind::StoreFull {},
        2 => FaultKind::SplitterDiskLatency {
            sync_latency_ms: random.random_range(50.0..1500.0),
        },
        _ => return Vec::new(),
    };
    let at_s = first_fault_s - random.random_range(-1.25..2.5_f64).max(0.0);
    vec![create_fault(
        at_s,
        Some(random.random_range(1.0..8.0)),
        kind,
    )]
}

/// Returns the faults of the active hosts, and when the last host returns.
fn draw_host_faults(
    random: &mut SmallRng,
    mut at_s: f64,
    host_count: usize,
    store_faults: &[Fault],
) -> (Vec<Fault>, f64) {
    let store_ready_at_s = store_faults
        .iter()
        .map(|fault| fault.at_s + fault.duration_s.unwrap_or(0.0))
        .fold(0.0, f64::max);
    // When each standby can take over, in ascending order.
    let mut ready_times = vec![0.0; host_count - 1];
    let (mut faults, mut returned_at_s) = (Vec::new(), at_s);
    for _ in 0..random.random_range(1..=3) {
        at_s = at_s.max(ready_times[0]);
        let duration_s = random.random_range(0.1..4.0);
        let mut fault = create_fault(at_s, Some(duration_s), draw_host_fault_kind(random));
        if random.random_bool(0.5) {
            use Trigger::*;
            let triggers = [FirstRejection, FirstBan, FirstCommit, FirstExpulsion];
            fault.trigger = Some(choose_item(random, &triggers));
            fault.trigger_timeout_s = Some(TRIGGER_TIMEOUT_S);
            at_s += TRIGGER_TIMEOUT_S;
        }
        let end_s = at_s + duration_s;
        if fault.kind == (FaultKind::SplitterPowerLoss {}) {
            fault.duration_s = None;
            faults.push(create_fault(end_s, None, FaultKind::StandbyReplacement {}));
        }
        faults.push(fault);
        returned_at_s = returned_at_s.max(end_s);
        ready_times[0] = end_s.max(store_ready_at_s) + RECOVERY_S;
        ready_times.sort_by(f64::total_cmp);
        at_s += random.random_range(0.2..2.5);
    }
    (faults, returned_at_s)
}

fn draw_host_fault_kind(random: &mut SmallRng) -> FaultKind {
    let directions = [Direction::Both, Direction::Uplink, Direction::Downlink];
    let kinds = [
        FaultKind::SplitterPowerLoss {},
        FaultKind::SplitterCrash {},
        FaultKind::SplitterPause {},
        FaultKind::SplitterTerminate {},
        FaultKind::SplitterFeedLoss {},
        FaultKind::SplitterPartition {
            direction: choose_item(random, &directions),
        },
    ];
    choose_item(random, &kinds)
}

pub(crate) fn choose_item<T: Clone>(random: &mut SmallRng, items: &[T]) -> T {
    items[random.random_range(0..items.len())].clone()
}

pub(crate) fn create_fault(at_s: f64, duration_s: Option<f64>, kind: FaultKind) -> Fault {
    Fault {
        at_s,
        duration_s,
        team_index: 0,
        region: None,
        trigger: None,
        trigger_timeout_s: None,
        viewers: Selector::All,
        fraction: 1.0,
        kind,
    }
}
