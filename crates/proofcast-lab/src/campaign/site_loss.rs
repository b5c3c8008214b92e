//! Draws one scenario in which a region loses all its servers.

use rand::Rng;

use super::schedule::MIN_FORGERY_DURATION_S;
use super::{choose_item, create_fault, list_promise_criteria};
use crate::random::create_generator;
use crate::scenario::{Criterion, Fault, FaultKind, Metric, Region, Scenario};

const REGION_NAMES: [&str; 2] = ["west", "east"];

/// The groups alternate between the regions. The first two are core groups, and the third is one of edges.
const GROUP_COUNT: usize = 3;

/// Each group has room for the teams of all the others.
const TEAMS_PER_GROUP: usize = 4;

/// The moved teams have assembled by then, and a further fault is a separate one.
const SETTLING_S: f64 = 4.0;

/// Returns two regions with forgers, of which one loses every host. The store may be down meanwhile,
/// and an active splitter of the other region may crash before or after the loss.
pub fn create_site_loss_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "site loss schedule", 0);
    let mut scenario =
        Scenario::parse(include_str!("base.toml")).expect("the base scenario is valid");
    add_regions(&mut scenario, || random.random_range(5.0..40.0));

    let (lost_index, loss_s) = (random.random_range(0..2), random.random_range(7.0..9.0));
    let mut faults = vec![Fault {
        region: Some(REGION_NAMES[lost_index].to_owned()),
        ..create_fault(loss_s, None, FaultKind::SplitterPowerLoss {})
    }];
    if random.random_bool(0.5) {
        let at_s = loss_s + choose_item(random, &[-SETTLING_S, SETTLING_S]);
        let kind = choose_item(
            random,
            &[FaultKind::SplitterCrash {}, FaultKind::SplitterTerminate {}],
        );
        faults.push(Fault {
            team_index: 1 - lost_index,
            ..create_fault(at_s, Some(random.random_range(0.2..1.0)), kind)
        });
    }
    if random.random_bool(0.4) {
        let (at_s, duration_s) = (
            loss_s + random.random_range(-0.5..1.0),
            random.random_range(0.5..6.0),
        );
        faults.push(create_fault(
            at_s,
            Some(duration_s),
            FaultKind::StoreOutage {},
        ));
    }
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    (scenario.name, scenario.seed) = ("random_site_loss".to_owned(), seed);
    scenario.duration_s = (loss_s + MIN_FORGERY_DURATION_S).ceil();
    scenario.faults = faults;
    let criteria = &mut scenario.criteria;
    // A splitter that stops takes its last turns with it, and a host fills them in only if it is in time.
    criteria.advisory.append(&mut criteria.required);
    criteria.required = list_promise_criteria();
    criteria.required.push(Criterion {
        min: Some(0.9),
        ..Criterion::new(Metric::LocalPeerTrafficRatio)
    });
    scenario
}

/// Doubles the audience, and gives each region half of it. The attackers are in the second, whose one team
/// is too large to be fed directly, so that they get turns.
fn add_regions(scenario: &mut Scenario, mut draw_delay_ms: impl FnMut() -> f64) {
    scenario.regions = Vec::from_iter(REGION_NAMES.map(|name| Region {
        name: name.to_owned(),
        delay_ms: draw_delay_ms(),
        transit_kbps: 1_000_000.0,
    }));
    scenario.population.initial_honest_count *= 2;
    let classes = std::mem::take(&mut scenario.link_classes);
    for (index, region) in REGION_NAMES.into_iter().enumerate() {
        for mut class in classes.clone() {
            (class.region, class.share) = (Some(region.to_owned()), class.share / 2.0);
            if index == 0 {
                class.name = format!("{region}_{}", class.name);
            }
            scenario.link_classes.push(class);
        }
    }
    let deployment = &mut scenario.deployment;
    deployment.max_team_count = GROUP_COUNT * TEAMS_PER_GROUP;
    (
        deployment.splitter_host_count,
        deployment.standby_host_count,
    ) = (GROUP_COUNT, GROUP_COUNT);
    deployment.core_group_count = Some(2);
    deployment.monitors_per_team = 0;
    deployment.host_regions = Vec::from_iter(
        (0..2 * GROUP_COUNT).map(|index| REGION_NAMES[index % GROUP_COUNT % 2].to_owned()),
    );
}

#[cfg(test)]
mod tests {
    #[test]
    fn loss_of_a_site_breaks_no_promise_and_keeps_teams_in_their_regions() {
        let thread_count = std::thread::available_parallelism().unwrap();
        let summary = crate::campaign::run_campaign(
            super::create_site_loss_scenario,
            1..7,
            thread_count,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }
}
