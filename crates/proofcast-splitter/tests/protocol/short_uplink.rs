//! Seeded schedules in which more viewers without UDP join than the splitter's uplink carries.
//!
//! `PROOFCAST_SEEDS=FIRST..END` replaces the seeds.

use std::collections::HashMap;
use std::ops::Range;

use proofcast_proto::wire::Refusal;
use proofcast_proto::{CHUNK_SIZE, PACKET_SIZE, millis};
use proofcast_splitter::Limits;
use proofcast_viewer::{PeerTransport, ViewerEvent, ViewerProtocol};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::{Network, ShapedLink};

/// Promise 4.
const MIN_PLAYED_RATIO: f64 = 0.99;

/// On a configured uplink, this seed is an expected failure.
const OVERFULL_SUCCESSOR_SEED: u64 = 4;

#[derive(Debug)]
struct Schedule {
    seed: u64,
    chunks_per_second: u64,
    uplink_stream_count: f64,
    /// The queue of a link that is narrower than the configured uplink.
    narrow_link_queue_ms: Option<u64>,
    udp_count: usize,
    late_udp_count: usize,
    newcomer_count: usize,
    join_interval_ms: u64,
    has_takeover: bool,
    /// Whether the link widens at the end. Otherwise viewers leave.
    widens_link: bool,
    /// Whether served viewers may lose packets until a short queue is noticed, and for 6 s after a takeover.
    excuses_known_losses: bool,
}

#[test]
fn viewers_are_served_in_full_or_refused_on_a_configured_uplink() {
    run_schedules(0..8, false);
}

#[test]
fn viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink() {
    run_schedules(0..8, true);
}

/// HANG-2: a queue of less than a block interval overflows before any delay stands on it.
#[test]
#[should_panic(expected = "a served viewer lost")]
fn first_congestion_of_a_link_with_a_short_queue_costs_no_chunk() {
    run_schedule(&create_schedule(3, true)).unwrap();
}

/// A successor admits one viewer too many, which then gets nothing and is not told so for seconds.
#[test]
#[should_panic(expected = "neither served nor refused")]
fn every_viewer_is_served_or_refused_6_s_after_a_takeover() {
    run_schedule(&create_schedule(OVERFULL_SUCCESSOR_SEED, false)).unwrap();
}

#[test]
fn takeover_on_a_full_uplink_costs_served_viewers_at_most_3_s() {
    run_schedule(&create_schedule(5, false)).unwrap();
}

#[test]
fn wave_of_joins_at_a_low_bitrate_costs_served_viewers_nothing() {
    for seed in [37, 31] {
        run_schedule(&create_schedule(seed, false)).unwrap();
    }
}

#[test]
fn longer_route_and_random_loss_cost_no_chunk() {
    for (path_delay_ms, loss_ratio) in [(200, 0.0), (0, 0.05)] {
        let mut run = Run::new(1, 50, &Limits::default());
        run.network.link = Some(ShapedLink::new(1_000_000, millis(100)));
        run.add_viewers(4, true);
        run.add_viewers(4, false);
        run.advance_time(5_000);
        let link = run.network.link.as_mut().unwrap();
        (link.path_delay, link.loss_ratio) = (millis(path_delay_ms), loss_ratio);
        let packets = run.measure_interval(10_000);
        assert_eq!(run.compute_played_ratios(packets), [1.0; 8]);
    }
}

fn run_schedules(seeds: Range<u64>, has_narrow_link: bool) {
    let seeds = std::env::var("PROOFCAST_SEEDS").map_or(seeds, |text| {
        let (first, end) = text
            .split_once("..")
            .expect("PROOFCAST_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let seeds = seeds.filter(|seed| has_narrow_link || *seed != OVERFULL_SUCCESSOR_SEED);
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        let mut schedule = create_schedule(seed, has_narrow_link);
        schedule.excuses_known_losses = true;
        run_schedule(&schedule)
            .err()
            .map(|error| format!("{schedule:?}: {error}"))
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn create_schedule(seed: u64, has_narrow_link: bool) -> Schedule {
    let random = &mut StdRng::seed_from_u64(seed);
    Schedule {
        seed,
        excuses_known_losses: false,
        // 200 kb/s to 3 Mb/s.
        chunks_per_second: *[19, 30, 38, 43, 60, 95, 150, 285].choose(random).unwrap(),
        uplink_stream_count: random.random_range(8.0..12.0),
        udp_count: random.random_range(0..=10),
        late_udp_count: *[0, 0, 2, 5].choose(random).unwrap(),
        newcomer_count: random.random_range(8..=16),
        join_interval_ms: *[0, 50, 500].choose(random).unwrap(),
        has_takeover: !has_narrow_link && random.random_bool(0.3),
        widens_link: has_narrow_link && random.random_bool(0.5),
        narrow_link_queue_ms: has_narrow_link.then(|| *[100, 250, 1_000].choose(random).unwrap()),
    }
}

fn run_schedule(schedule: &Schedule) -> Result<(), String> {
    let stream_kbps = (schedule.chunks_per_second * CHUNK_SIZE as u64) as f64 / 125.0;
    let uplink_kbps = (stream_kbps * schedule.uplink_stream_count) as u32;
    let mut limits = Limits::default();
    if schedule.narrow_link_queue_ms.is_none() {
        limits.uplink_kbps = uplink_kbps;
    }
    let mut run = Run::new(schedule.seed, schedule.chunks_per_second, &limits);
    run.network.link = (schedule.narrow_link_queue_ms)
        .map(|queue_ms| ShapedLink::new(uplink_kbps, millis(queue_ms)));
    run.add_viewers(1, false);
    run.advance_time(2_000);
    run.add_viewers(schedule.udp_count, true);
    run.advance_time(6_000);

    let (served, mut first_packet) = (0..run.network.viewers.len(), run.count_packets());
    for _ in 0..schedule.newcomer_count {
        run.add_viewers(1, false);
        run.advance_time(schedule.join_interval_ms);
    }
    let newcomers = served.end..run.network.viewers.len();
    run.advance_time(5_000);
    run.add_viewers(schedule.late_udp_count, true);
    run.advance_time(7_000);
    if schedule.excuses_known_losses && schedule.narrow_link_queue_ms == Some(100) {
        first_packet = run.count_packets();
    }
    let mut served_intervals = vec![];
    if schedule.has_takeover {
        // Promise 5 allows a gap of 3 s.
        served_intervals.push(first_packet..run.measure_interval(0).end);
        run.network.active_index = 1;
        run.advance_time(3_000);
        first_packet = run.count_packets();
        run.advance_time(3_000);
        if schedule.excuses_known_losses {
            first_packet = run.count_packets();
        }
    }
    if let Some(link) = &mut run.network.link {
        (link.dropped_count, link.datagram_count) = (0, 0);
    }
    let were_refused = Vec::from_iter(newcomers.clone().map(|index| run.is_refused(index)));
    let packets = run.measure_interval(10_000);

    served_intervals.push(first_packet..packets.end);
    for interval in served_intervals {
        let ratios = run.compute_played_ratios(interval.clone());
        if ratios[served.clone()]
            .iter()
            .any(|ratio| *ratio < MIN_PLAYED_RATIO)
        {
            return Err(format!(
                "a served viewer lost packets {interval:?} to newcomers: {ratios:.3?}"
            ));
        }
    }
    // A refusal may end, but not begin.
    let ratios = run.compute_played_ratios(packets);
    for (index, was_refused) in newcomers.clone().zip(were_refused) {
        let is_consistent = match (was_refused, run.is_refused(index)) {
            (false, false) => ratios[index] >= MIN_PLAYED_RATIO,
            (true, true) => ratios[index] == 0.0,
            (was_refused, _) => was_refused,
        };
        if !is_consistent {
            let status = run.network.viewers[index].viewer.get_status();
            return Err(format!(
                "newcomer {index} is neither served nor refused, and is {:?} (refused before: {was_refused}): {ratios:.3?}",
                status.state
            ));
        }
    }
    // The feed and the heartbeats would share the fate of the datagrams.
    if let Some(link) = &run.network.link
        && link.dropped_count * 100 > link.datagram_count
    {
        return Err(format!(
            "the link dropped {} of {}",
            link.dropped_count, link.datagram_count
        ));
    }

    let remaining = if let Some(link) = run.network.link.as_mut().filter(|_| schedule.widens_link) {
        link.rate_kbps *= 10;
        run.advance_time(20_000);
        newcomers
    } else {
        for index in [0].into_iter().chain(newcomers.start..newcomers.end - 1) {
            run.network.viewers[index].viewer.leave(run.network.now);
        }
        run.advance_time(4_000);
        newcomers.end - 1..newcomers.end
    };
    let packets = run.measure_interval(3_000);
    let ratios = run.compute_played_ratios(packets);
    match ratios[remaining]
        .iter()
        .all(|ratio| *ratio >= MIN_PLAYED_RATIO)
    {
        true => Ok(()),
        false => Err(format!("a refused viewer did not recover: {ratios:.3?}")),
    }
}

/// A network, and the source's packets that each viewer has played. A viewer skips the late ones.
struct Run {
    network: Network,
    /// By the first bytes of their random payloads.
    packet_indices: HashMap<[u8; 8], usize>,
    played_packets: Vec<Vec<usize>>,
}

impl Run {
    fn new(seed: u64, chunks_per_second: u64, limits: &Limits) -> Self {
        let mut network = Network::create(1, seed, 0, limits);
        network.chunks_per_second = chunks_per_second;
        network.run_for(3_000);
        Self {
            network,
            packet_indices: HashMap::new(),
            played_packets: Vec::new(),
        }
    }

    fn add_viewers(&mut self, count: usize, has_udp: bool) {
        self.network.configure_viewer = match has_udp {
            true => |_, _| {},
            false => |_, config| config.peer_transport = PeerTransport::None,
        };
        self.network.add_viewers(count);
        (self.played_packets).resize(self.network.viewers.len(), Vec::new());
    }

    fn count_packets(&self) -> usize {
        self.network.source.len() / PACKET_SIZE
    }

    fn is_refused(&self, index: usize) -> bool {
        let status = self.network.viewers[index].viewer.get_status();
        status.describe_problem(None, None) == Some(Refusal::FallbackExhausted.to_string())
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let network = &mut self.network;
        network.run_for(duration_ms);
        network.datagrams.clear();
        network.splitter_events.clear();
        let get_key = |packet: &[u8]| -> [u8; 8] { packet[4..12].try_into().unwrap() };
        let packets = network.source.chunks(PACKET_SIZE).map(get_key).zip(0..);
        (self.packet_indices).extend(packets.skip(self.packet_indices.len()));
        for (node, played) in network.viewers.iter_mut().zip(&mut self.played_packets) {
            for event in node.events.drain(..) {
                if let ViewerEvent::Play { bytes, .. } = event {
                    played.extend(
                        bytes
                            .chunks(PACKET_SIZE)
                            .map(|packet| self.packet_indices[&get_key(packet)]),
                    );
                }
            }
        }
    }

    /// Returns the packets of the next `duration_ms`, once they have passed their deadline.
    fn measure_interval(&mut self, duration_ms: u64) -> Range<usize> {
        let start = self.count_packets();
        self.advance_time(duration_ms);
        let packets = start..self.count_packets();
        self.advance_time(2_100);
        packets
    }

    fn compute_played_ratios(&self, packets: Range<usize>) -> Vec<f64> {
        Vec::from_iter(self.played_packets.iter().map(|played| {
            played
                .iter()
                .filter(|index| packets.contains(index))
                .count() as f64
                / packets.len() as f64
        }))
    }
}
