//! Packet-level model of one team in which each member has a bounded number of neighbors.
//!
//! Run: `cargo run --release --example neighbor_relay -- design=pull attack=pulse degree=16`.
//!
//! Modeled: link rates, queues, delay, jitter, random and burst loss, symmetric NATs, crashes, colluding attackers.
//! Not modeled: cryptography, CPU time, roster traffic, start-up, failover, TCP and SCTP. Members know their link rates.

mod bitmap;
mod block;
mod config;
mod event;
mod link;
mod member;
mod random;
mod simulation;

use std::collections::{BinaryHeap, HashMap, VecDeque};

use crate::block::create_blocks;
use crate::config::{Config, RING_SIZE};
use crate::event::Action;
use crate::link::get_population;
use crate::member::{Member, MemberBlock, connect_members};
use crate::random::Random;
use crate::simulation::Simulation;

fn main() {
    let mut options: HashMap<String, String> = std::env::args()
        .skip(1)
        .map(|argument| {
            argument
                .split_once('=')
                .map(|(key, value)| (key.into(), value.into()))
                .expect("expected KEY=VALUE")
        })
        .collect();
    let mut take_text = |key: &str, default: &str| options.remove(key).unwrap_or(default.into());
    let uses_parents = take_text("design", "pull") == "parents";
    let attacks = take_text("attack", "none")
        .split('+')
        .map(String::from)
        .collect();
    let links = get_population(&take_text("population", "match_night"));
    let mut take_number = |key: &str, default: f64| {
        take_text(key, &default.to_string())
            .parse::<f64>()
            .expect("expected a number")
    };
    let data_stripe_count = take_number("stripes", if uses_parents { 16. } else { 8. }) as usize;
    let config = Config {
        uses_parents,
        attacks,
        data_stripe_count,
        degree: take_number("degree", 32.) as usize,
        parity_stripe_count: take_number("parity", 2.) as usize,
        relays_per_stripe: take_number("relays", 2.) as usize,
        tick: take_number("tick", 10.),
        request_size: take_number("request_size", 12.) as u32,
        quota: take_number("quota", 4.),
        margin: take_number("margin", 2.),
        announces_everything: take_number("announce_all", 0.) > 0.,
        has_origin: take_number("origin", 0.) > 0.,
        fetches_whole_blocks: take_number("whole_blocks", 0.) > 0.,
        has_demotion: take_number("demotion", 1.) > 0.,
        has_redispatch: take_number("redispatch", 1.) > 0.,
        has_window: take_number("window", 1.) > 0.,
        duration: take_number("duration", 60.) * 1e3,
    };
    let mut random = Random((take_number("seed", 1.) as u64).wrapping_mul(0x2545f4914f6cdd1d));
    let member_count = take_number("members", 500.) as usize;
    assert!(options.is_empty(), "unknown options {options:?}");

    let blocks = create_blocks(&config);
    let parent_count = if uses_parents {
        blocks[1].stripes.len()
    } else {
        0
    };
    let mut members: Vec<Member> = random
        .next_permutation(member_count)
        .into_iter()
        .map(|rank| {
            let quantile = (rank as f64 + 0.5) / (0.8 * member_count as f64);
            let class = links
                .iter()
                .scan(0., |sum, link| {
                    *sum += link.share;
                    Some(*sum)
                })
                .position(|sum| quantile < sum)
                .unwrap_or(links.len() - 1);
            Member {
                class,
                link: links[class],
                is_attacker: quantile > 1.,
                is_victim: random.next_ratio() < 0.45,
                offline_until: 0.,
                crash_times: vec![],
                outage_at: [0, 1].map(|_| random.next_interval(links[class].outage_interval)),
                uplink_free_at: 0.,
                downlink_free_at: 0.,
                is_transmitting: false,
                bursts: VecDeque::new(),
                neighbors: vec![],
                blocks: (0..RING_SIZE).map(|_| MemberBlock::default()).collect(),
                completion_times: vec![f64::INFINITY; blocks.len()],
                demoted_until: 0.,
                demotion_duration: 8000.,
                parents: vec![None; parent_count],
                stripe_delays: vec![900.; parent_count],
                advertise_at: 0.,
                byte_counts: [0.; 2],
                control_count: 0.,
            }
        })
        .collect();
    connect_members(&mut members, config.degree, &mut random);

    let mut simulation = Simulation {
        config,
        random,
        now: 0.,
        events: BinaryHeap::new(),
        members,
        blocks,
        newest_block: 0,
        relay_cursor: 0,
        roots: HashMap::new(),
        origin_bytes: 0.,
    };
    for number in 1..simulation.blocks.len() {
        let sealed_at = simulation.blocks[number].sealed_at;
        simulation.schedule(sealed_at, Action::Seal(number));
        for delay in [400., 750., 1100.] {
            simulation.schedule(sealed_at + delay, Action::JudgeTurns(number));
        }
    }
    for index in 0..member_count {
        let time = simulation.random.next_ratio() * simulation.config.tick;
        simulation.schedule(time, Action::Tick(index));
    }
    simulation.schedule(1000., Action::Crash);
    simulation.run();
    simulation.print_report();
}
