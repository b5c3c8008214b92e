//! Draws the parameters of one behavior.

use std::num::NonZeroU32;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::draw_instant;
use crate::attack::{Behavior, BehaviorKind, Channel, ChunkFilter, Selector, SenderAuth};
use crate::campaign::choose_item;
use crate::scenario::Scenario;

/// Each kind with its relative frequency, which grows with the number of mechanisms that it reaches.
const KINDS: [(u32, BehaviorKind); 10] = [
    (4, BehaviorKind::Forge),
    (4, BehaviorKind::Withhold),
    (3, BehaviorKind::Delay),
    (1, BehaviorKind::Accuse),
    (6, BehaviorKind::Misreport),
    (2, BehaviorKind::Replay),
    (6, BehaviorKind::Flood),
    (1, BehaviorKind::StopReading),
    (2, BehaviorKind::Reconnect),
    (1, BehaviorKind::SelectTeam),
];

/// The probability that a new behavior sets each optional parameter. Most of them weaken it.
const OPTIONAL_PARAMETER_RATIO: f64 = 0.3;

/// A field, or fields that are drawn together.
#[derive(Clone, Copy)]
enum Parameter {
    Start,
    End,
    DutyCycle,
    Targets,
    Fraction,
    Modes,
    Rate,
    Probability,
    MessageLimit,
    DataChannel,
    Chunks,
    Signature,
    Latency,
    MinAge,
    Sessions,
    Team,
}

pub(super) fn draw_behavior(scenario: &Scenario, random: &mut SmallRng) -> Behavior {
    let (_, kind) = *KINDS
        .choose_weighted(random, |(weight, _)| *weight)
        .expect("the weights are positive");
    let mut behavior = Behavior::new(kind, &[]);
    for parameter in list_required_parameters(kind) {
        draw_parameter(&mut behavior, *parameter, scenario, random);
    }
    for parameter in list_optional_parameters(kind) {
        if random.random_bool(OPTIONAL_PARAMETER_RATIO) {
            draw_parameter(&mut behavior, *parameter, scenario, random);
        }
    }
    behavior
}

/// Redraws one of the parameters that apply to the behavior's kind.
pub(super) fn mutate_parameter(
    behavior: &mut Behavior,
    scenario: &Scenario,
    random: &mut SmallRng,
) {
    let parameters = [
        list_required_parameters(behavior.kind),
        list_optional_parameters(behavior.kind),
    ]
    .concat();
    draw_parameter(behavior, choose_item(random, &parameters), scenario, random);
}

fn list_required_parameters(kind: BehaviorKind) -> &'static [Parameter] {
    use {BehaviorKind::*, Parameter::*};
    match kind {
        Forge => &[Start, Targets, Modes, DataChannel, Signature],
        Withhold => &[Start, Targets, Fraction],
        Delay => &[Start, Targets, Latency],
        Misreport => &[Start, Modes],
        Accuse | Flood => &[Start, Targets, Modes, Rate],
        Replay => &[Start, Targets, Modes, Rate, MinAge],
        StopReading => &[Start],
        Reconnect => &[Start, Sessions],
        SelectTeam => &[Team],
    }
}

fn list_optional_parameters(kind: BehaviorKind) -> &'static [Parameter] {
    use {BehaviorKind::*, Parameter::*};
    match kind {
        Forge => &[
            End,
            DutyCycle,
            Fraction,
            Probability,
            Rate,
            MessageLimit,
            Chunks,
        ],
        Withhold => &[End, DutyCycle, Probability, DataChannel, Chunks],
        Delay => &[End, DutyCycle, Fraction, Probability, DataChannel, Chunks],
        Misreport => &[End, DutyCycle, Targets, Fraction, Probability, Rate],
        Accuse | Flood | Replay => &[End, DutyCycle, Fraction],
        StopReading => &[End, DutyCycle],
        Reconnect | SelectTeam => &[End],
    }
}

fn draw_parameter(
    behavior: &mut Behavior,
    parameter: Parameter,
    scenario: &Scenario,
    random: &mut SmallRng,
) {
    const PERIODS_S: [f64; 7] = [0.2, 0.5, 1.0, 2.0, 3.0, 5.0, 8.0];
    match parameter {
        Parameter::Start => {
            let instant_s = draw_instant(scenario, random);
            behavior.start_s = choose_item(random, &[0.0, scenario.warmup_s, instant_s]);
        }
        Parameter::End => {
            let instant_s = draw_instant(scenario, random).max(behavior.start_s)
                + choose_item(random, &PERIODS_S);
            behavior.end_s = choose_item(
                random,
                &[instant_s, Behavior::new(behavior.kind, &[]).end_s],
            );
        }
        Parameter::DutyCycle => {
            behavior.block_period = NonZeroU32::new(choose_item(random, &[0, 0, 0, 3, 6, 12]));
            behavior.active_s = choose_optional_item(random, &PERIODS_S);
            behavior.inactive_s = behavior.active_s.map(|_| choose_item(random, &PERIODS_S));
        }
        Parameter::Targets => behavior.targets = draw_targets(behavior.kind, scenario, random),
        Parameter::Fraction => {
            behavior.fraction =
                choose_optional_item(random, &[0.1, 0.2, 0.3, 0.4, 0.45, 0.5, 0.6, 0.8])
        }
        Parameter::Modes => {
            let mode_count = choose_item(random, &[1, 1, 1, 2, 3]);
            behavior.modes = behavior
                .kind
                .list_modes()
                .choose_multiple(random, mode_count)
                .copied()
                .collect();
        }
        Parameter::Rate => {
            behavior.rate_per_s =
                choose_optional_item(random, &[1.0, 5.0, 20.0, 50.0, 100.0, 200.0, 500.0])
        }
        Parameter::Probability => {
            behavior.probability = choose_optional_item(random, &[0.05, 0.2, 0.35, 0.5, 0.7, 0.9])
        }
        Parameter::MessageLimit => {
            behavior.max_message_count = choose_optional_item(random, &[1, 3, 30])
        }
        Parameter::DataChannel if behavior.kind == BehaviorKind::Forge => {
            behavior.channel = Some(choose_item(
                random,
                &[Channel::Relay, Channel::Repair, Channel::Unsolicited],
            ));
        }
        Parameter::DataChannel => {
            behavior.channel =
                choose_optional_item(random, &[Channel::Relay, Channel::Push, Channel::Repair])
        }
        Parameter::Chunks => {
            behavior.chunks = choose_item(
                random,
                &[
                    ChunkFilter::All,
                    ChunkFilter::Keyframes,
                    ChunkFilter::Manifests,
                ],
            )
        }
        Parameter::Signature => {
            use SenderAuth::*;
            behavior.sender_auth =
                choose_item(random, &[Valid, Valid, Invalid, Impersonated, Noncanonical]);
        }
        Parameter::Latency => {
            behavior.delay_ms = Some(choose_item(
                random,
                &[
                    50.0, 100.0, 200.0, 300.0, 500.0, 800.0, 1200.0, 1800.0, 3000.0,
                ],
            ))
        }
        Parameter::MinAge => behavior.min_age_s = choose_optional_item(random, &PERIODS_S),
        Parameter::Sessions => {
            behavior.online_s = Some(choose_item(random, &PERIODS_S));
            behavior.offline_s = Some(choose_item(random, &[0.0, 0.1, 0.5, 2.0]));
        }
        Parameter::Team => {
            behavior.team_index = Some(random.random_range(0..scenario.deployment.max_team_count));
            behavior.retry_interval_s = Some(choose_item(random, &PERIODS_S));
        }
    }
}

fn draw_targets(kind: BehaviorKind, scenario: &Scenario, random: &mut SmallRng) -> Selector {
    let mut selectors = vec![
        Selector::All,
        Selector::NonMonitors,
        Selector::Victims,
        Selector::NewViewers,
    ];
    let class = scenario
        .link_classes
        .iter()
        .filter(|class| class.share > 0.0)
        .choose(random);
    selectors.extend(class.map(|class| Selector::Class(class.name.clone())));
    if matches!(kind, BehaviorKind::Flood | BehaviorKind::Replay) {
        selectors.extend([Selector::Splitter, Selector::Splitter]);
    }
    selectors.swap_remove(random.random_range(0..selectors.len()))
}

/// Returns `None`, which selects the field's default, in a quarter of the draws.
fn choose_optional_item<T: Copy>(random: &mut SmallRng, items: &[T]) -> Option<T> {
    random.random_bool(0.75).then(|| choose_item(random, items))
}
