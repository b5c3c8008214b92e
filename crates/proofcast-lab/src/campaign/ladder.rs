//! Draws one scenario in which viewers switch between renditions during server faults.

use rand::Rng;

use super::{create_scenario, create_site_loss_scenario, list_promise_criteria};
use crate::random::create_generator;
use crate::scenario::{Metric, RateStep, Scenario};

const TOP_KBPS: f64 = 1_500.0;
const RENDITION_RATIOS: [f64; 3] = [0.2, 0.5, 1.0];

/// Returns a takeover or a site's loss with a ladder. Three of four classes have downlinks that keep falling
/// below their rendition without warning. Chunks are then late, so only the promises of safety are required.
pub fn create_ladder_scenario(seed: u64) -> Scenario {
    let random = &mut create_generator(seed, "ladder schedule", 0);
    let mut scenario = match random.random_bool(0.5) {
        true => create_site_loss_scenario(seed),
        false => create_scenario(seed),
    };
    scenario.name = "random_ladder".to_owned();
    let stream = &mut scenario.stream;
    stream.rendition_ratios = RENDITION_RATIOS.to_vec();
    (stream.keyframe_interval_s, stream.keyframe_size_ratio) =
        (1.0, random.random_range(2.0..10.0));
    (stream.bitrate_steps.iter_mut()).for_each(|step| step.bitrate_kbps = TOP_KBPS);
    let deployment = &mut scenario.deployment;
    deployment.max_team_count *= RENDITION_RATIOS.len();
    deployment.splitter_uplink_kbps *= RENDITION_RATIOS.len() as f64;
    deployment.cdn_delay_ms = random.random_bool(0.5).then_some(10.0);
    for class in (scenario.link_classes.iter_mut()).filter(|class| class.share > 0.0) {
        if random.random_bool(0.75) {
            class.downlink_kbps = TOP_KBPS * 4.0;
            let steps = [(4.0..7.0, 1.0), (1.5..4.0, random.random_range(0.08..0.25))];
            class.rate_cycle = Vec::from_iter(steps.map(|(durations_s, ratio)| RateStep {
                duration_s: random.random_range(durations_s),
                ratio,
            }));
        }
    }
    let needs_delivery =
        |metric| matches!(metric, Metric::OnTimeRatio | Metric::FailoverLatencyMaxMs);
    (scenario.criteria.advisory, scenario.criteria.required) = (list_promise_criteria()
        .into_iter())
    .partition(|criterion| needs_delivery(criterion.metric));
    scenario
}

#[cfg(test)]
mod tests {
    #[test]
    fn switches_during_faults_play_nothing_twice() {
        let thread_count = std::thread::available_parallelism().unwrap();
        let summary = crate::campaign::run_campaign(
            super::create_ladder_scenario,
            1..7,
            thread_count,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }
}
