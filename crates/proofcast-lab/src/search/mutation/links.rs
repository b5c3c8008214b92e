//! Mutations of the link classes. Honest links stay within the range of home, mobile and office networks.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::campaign::choose_item;
use crate::scenario::{LinkClass, NatKind, Scenario};
use crate::search::envelope::{CAPACITY_FACTOR, find_peak_bitrate};

/// The name prefix of the classes that mutations create for attackers.
const ATTACKER_LINK_PREFIX: &str = "attacker_link";

/// More classes would leave a small team with one viewer in each.
const MAX_HONEST_CLASS_COUNT: usize = 7;

const NATS: [NatKind; 6] = [
    NatKind::None,
    NatKind::FullCone,
    NatKind::AddressRestricted,
    NatKind::PortRestricted,
    NatKind::Symmetric,
    NatKind::UdpBlocked,
];

/// Adds a data-center link that no honest viewer uses.
pub(super) fn add_attacker_link(scenario: &mut Scenario) -> &mut LinkClass {
    let name = create_class_name(scenario, ATTACKER_LINK_PREFIX);
    let table = toml::toml! {
        name = name
        uplink_kbps = 200_000
        downlink_kbps = 200_000
        delay_ms = 3
    };
    scenario.link_classes.push_mut(
        table
            .try_into()
            .expect("the table has every required field"),
    )
}

pub(super) fn remove_unused_attacker_links(scenario: &mut Scenario) {
    scenario.link_classes.retain(|class| {
        !class.name.starts_with(ATTACKER_LINK_PREFIX)
            || class.share > 0.0
            || (scenario.attacker_groups.iter()).any(|group| group.link_class == class.name)
    });
}

/// Gives one group a modified copy of its link, because others may share the original.
pub(super) fn mutate_attacker_link(scenario: &mut Scenario, random: &mut SmallRng) {
    let name = create_class_name(scenario, ATTACKER_LINK_PREFIX);
    let bitrate_kbps = find_peak_bitrate(scenario);
    if let Some(group) = scenario.attacker_groups.iter_mut().choose(random)
        && let Some(original) =
            (scenario.link_classes.iter()).find(|class| class.name == group.link_class)
    {
        let mut class = LinkClass {
            name: name.clone(),
            share: 0.0,
            ..original.clone()
        };
        mutate_link(&mut class, bitrate_kbps, random);
        scenario.link_classes.push(class);
        group.link_class = name;
    }
}

pub(super) fn mutate_honest_link(scenario: &mut Scenario, random: &mut SmallRng) {
    let bitrate_kbps = find_peak_bitrate(scenario);
    mutate_link(choose_honest_class(scenario, random), bitrate_kbps, random);
}

/// Moves some viewers of one class to a modified copy of it.
pub(super) fn split_class(scenario: &mut Scenario, random: &mut SmallRng) {
    if list_honest_classes(scenario).count() >= MAX_HONEST_CLASS_COUNT {
        return;
    }
    let name = create_class_name(scenario, "viewer_link");
    let original = choose_honest_class(scenario, random);
    let mut class = LinkClass {
        name,
        share: take_share(original, random),
        ..original.clone()
    };
    mutate_link(&mut class, find_peak_bitrate(scenario), random);
    if class.share > 0.0 {
        scenario.link_classes.push(class);
    }
}

pub(super) fn move_share(scenario: &mut Scenario, random: &mut SmallRng) {
    let share = take_share(choose_honest_class(scenario, random), random);
    let class = choose_honest_class(scenario, random);
    class.share = round_share(class.share + share);
}

pub(super) fn scale_uplinks(scenario: &mut Scenario, random: &mut SmallRng) {
    let factor = choose_item(random, &[0.3, 0.5, 0.7, 0.8, 0.9, 1.5]);
    for class in list_honest_classes(scenario) {
        class.uplink_kbps = (class.uplink_kbps * factor).ceil();
    }
}

fn mutate_link(class: &mut LinkClass, bitrate_kbps: f64, random: &mut SmallRng) {
    match random.random_range(0..14) {
        0..3 => class.nat = choose_item(random, &NATS),
        3..5 => {
            class.uplink_kbps = (bitrate_kbps
                * choose_item(random, &[0.3, 0.5, 1.0, 2.0, 3.0, 6.0, 15.0, 50.0]))
            .ceil()
            .max(256.0)
        }
        5..7 => {
            class.downlink_kbps = (bitrate_kbps
                * choose_item(random, &[CAPACITY_FACTOR, 1.7, 2.0, 3.0, 6.0, 30.0]))
            .ceil()
        }
        7 => {
            class.delay_ms = choose_item(random, &[2.0, 10.0, 25.0, 50.0, 100.0]);
            class.jitter_ms = choose_item(random, &[0.0, 5.0, 20.0, 40.0]);
        }
        8 => class.loss_ratio = choose_item(random, &[0.0, 0.002, 0.01, 0.02, 0.03]),
        9 => {
            (class.burst_loss_interval_s, class.burst_loss_duration_ms) = choose_item(
                random,
                &[(0.0, 0.0), (20.0, 100.0), (10.0, 150.0), (10.0, 300.0)],
            );
        }
        10 => class.queue_ms = choose_item(random, &[20.0, 50.0, 100.0, 300.0, 500.0, 1000.0]),
        11 => {
            (class.mtu_bytes, class.drops_fragments) = choose_item(
                random,
                &[(1500, false), (1400, false), (1400, true), (1280, true)],
            )
        }
        12 => class.max_peer_count = choose_item(random, &[None, Some(16), Some(32)]),
        _ => class.peers_per_address = choose_item(random, &[1, 4, 16]),
    }
}

/// Removes up to half of the share of `class`, in whole percent, and returns it.
fn take_share(class: &mut LinkClass, random: &mut SmallRng) -> f64 {
    let share = (class.share * choose_item(random, &[20.0, 35.0, 50.0])).floor() / 100.0;
    class.share = round_share(class.share - share);
    share
}

/// Removes the rounding error of a sum.
fn round_share(share: f64) -> f64 {
    (share * 1e6).round() / 1e6
}

fn list_honest_classes(scenario: &mut Scenario) -> impl Iterator<Item = &mut LinkClass> {
    scenario
        .link_classes
        .iter_mut()
        .filter(|class| class.share > 0.0)
}

fn choose_honest_class<'a>(scenario: &'a mut Scenario, random: &mut SmallRng) -> &'a mut LinkClass {
    list_honest_classes(scenario)
        .choose(random)
        .expect("the shares sum to 1")
}

fn create_class_name(scenario: &Scenario, prefix: &str) -> String {
    (1..=scenario.link_classes.len() + 1)
        .map(|number| format!("{prefix}_{number}"))
        .find(|name| scenario.find_link_class(name).is_none())
        .expect("there are more numbers than classes")
}
