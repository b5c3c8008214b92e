//! Seeded schedules in which more viewers without UDP join than the splitter's uplink carries, and in
//! which the viewers' own paths imitate a narrow uplink.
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

use crate::network::{Downlink, Network, ShapedLink};

/// Promise 4.
const MIN_PLAYED_RATIO: f64 = 0.99;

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
    /// Whether served viewers may lose packets until a short queue is noticed.
    excuses_known_losses: bool,
}

#[test]
fn viewers_are_served_in_full_or_refused_on_a_configured_uplink() {
    run_schedules(0..8, false);
}

#[test]
fn viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink() {
    run_schedules(0..3, true);
    run_schedules(4..8, true);
}

/// Viewers without UDP fill a link with a queue of 100 ms. The outcome depends on timing (HANG-2).
#[test]
fn lasting_congestion_of_a_link_with_a_short_queue_spares_the_served_viewers() {
    run_schedules(3..4, true);
}

/// HANG-2: another schedule of that kind, which fails.
#[test]
#[should_panic(expected = "seed 22:")]
fn viewers_are_served_in_full_or_refused_on_a_link_with_a_short_queue() {
    run_schedules(22..23, true);
}

/// HANG-2: a queue of less than a block interval overflows before any delay stands on it.
#[test]
#[should_panic(expected = "a served viewer lost")]
fn first_congestion_of_a_link_with_a_short_queue_costs_no_chunk() {
    run_schedule(&create_schedule(3, true)).unwrap();
}

#[test]
fn every_viewer_is_served_or_refused_6_s_after_a_takeover() {
    run_schedule(&create_schedule(47, false)).unwrap();
}

/// At 200 kb/s, the connections of a dozen refused viewers compete with the replies for the uplink.
#[test]
fn joins_and_takeovers_at_the_lowest_bitrate_cost_served_viewers_nothing() {
    for seed in [70, 78, 82] {
        run_schedule(&create_schedule(seed, false)).unwrap();
    }
}

/// A successor can still leave one viewer without media or a refusal for over 6 s.
#[test]
#[should_panic(expected = "neither served nor refused")]
fn successor_serves_or_refuses_every_viewer_in_every_schedule() {
    run_schedule(&create_schedule(72, false)).unwrap();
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

#[test]
fn takeover_on_a_nearly_full_uplink_costs_the_served_ones_nothing() {
    run_takeovers(18..19);
}

#[test]
fn slow_downlinks_cost_a_healthy_viewer_nothing() {
    run_path_faults(0..4, PathFault::SlowDownlinks);
}

/// The round trip of the only healthy viewer exceeds the others' queues, and its claims could be a liar's.
#[test]
#[should_panic(expected = "a viewer is refused")]
fn slow_downlinks_beside_one_distant_viewer_refuse_nobody() {
    run_path_faults(94..95, PathFault::SlowDownlinks);
}

#[test]
fn random_loss_on_all_downlinks_refuses_nobody() {
    run_path_faults(0..4, PathFault::RandomLoss);
}

#[test]
fn short_outages_of_all_downlinks_refuse_nobody() {
    run_path_faults(0..2, PathFault::ShortOutages);
}

#[test]
fn takeover_beside_refused_viewers_costs_the_served_ones_nothing() {
    run_takeovers(0..3);
}

fn run_takeovers(seeds: Range<u64>) {
    check_seeds(seeds, |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let chunks_per_second = *[38, 60, 95].choose(random).unwrap();
        let stream_kbps = (chunks_per_second * CHUNK_SIZE as u64) as f64 / 125.0;
        let limits = Limits {
            uplink_kbps: (stream_kbps * random.random_range(5.0..8.0)) as u32,
            ..Limits::default()
        };
        let mut run = Run::new(seed, chunks_per_second, &limits);
        run.add_viewers(2, false);
        run.advance_time(4_000);
        for _ in 0..random.random_range(8..=14) {
            run.add_viewers(1, false);
            run.advance_time(100);
        }
        run.advance_time(5_000);
        let first_packet = run.count_packets();
        run.advance_time(random.random_range(1_000..2_000));
        run.network.active_index = 1;
        let end_packet = run.measure_interval(6_000).end;
        let ratios = run.compute_played_ratios(first_packet..end_packet);
        match ratios[..2] == [1.0; 2] {
            true => Ok(()),
            false => Err(format!(
                "{chunks_per_second} chunks/s, uplink_kbps={}: {ratios:.3?}",
                limits.uplink_kbps
            )),
        }
    });
}

#[derive(Clone, Copy, PartialEq)]
enum PathFault {
    /// All downlinks but the youngest viewer's fall below the stream's rate.
    SlowDownlinks,
    RandomLoss,
    ShortOutages,
}

/// The splitter's link is never congested, so it must refuse nobody.
fn run_path_faults(seeds: Range<u64>, fault: PathFault) {
    check_seeds(seeds, |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let chunks_per_second = *[38, 60, 95].choose(random).unwrap();
        let stream_kbps = (chunks_per_second * CHUNK_SIZE as u64) as f64 / 125.0;
        let udp_count = *[0, 0, 2, 4].choose(random).unwrap();
        let viewer_count = udp_count + random.random_range(3..=6);
        let mut run = Run::new(seed, chunks_per_second, &Limits::default());
        run.network.link = Some(ShapedLink::new(1_000_000, millis(100)));
        for index in 0..viewer_count {
            let mut link =
                ShapedLink::new(100_000, millis(*[150, 300, 600].choose(random).unwrap()));
            link.path_delay = millis(*[0, 20, 80].choose(random).unwrap());
            run.network.downlinks.insert(index, Downlink::new(link));
            run.add_viewers(1, index < udp_count);
            run.advance_time(100);
        }
        run.advance_time(7_000);

        let (first_packet, loss_ratio) = (run.count_packets(), random.random_range(0.12..0.25));
        let outage_steps = random.random_range(2..=5);
        let period_steps = random.random_range(12..=45);
        for (_, downlink) in run.network.downlinks.range_mut(..viewer_count - 1) {
            if fault == PathFault::SlowDownlinks {
                downlink.link.rate_kbps = (stream_kbps * random.random_range(0.5..0.9)) as u32;
            }
        }
        let schedule = format!(
            "{chunks_per_second} chunks/s, {udp_count} of {viewer_count} with UDP, loss_ratio={loss_ratio:.2}, outages {outage_steps}/{period_steps}"
        );
        for step in 0..150 {
            for downlink in run.network.downlinks.values_mut() {
                downlink.loss_ratio = match fault {
                    PathFault::RandomLoss => loss_ratio,
                    PathFault::ShortOutages if step % period_steps < outage_steps => 1.0,
                    _ => 0.0,
                };
            }
            run.advance_time(100);
            if run.has_had_refusal {
                return Err(format!("{schedule}: a viewer is refused in step {step}"));
            }
        }
        if fault != PathFault::SlowDownlinks {
            return Ok(());
        }
        let end_packet = run.measure_interval(0).end;
        match run.compute_played_ratios(first_packet..end_packet)[viewer_count - 1] {
            1.0 => Ok(()),
            ratio => Err(format!("{schedule}: the healthy viewer played {ratio:.3}")),
        }
    });
}

fn check_seeds(seeds: Range<u64>, run_seed: impl Fn(u64) -> Result<(), String>) {
    let seeds = std::env::var("PROOFCAST_SEEDS").map_or(seeds, |text| {
        let (first, end) = text
            .split_once("..")
            .expect("PROOFCAST_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(
        seeds.filter_map(|seed| Some(format!("seed {seed}: {}", run_seed(seed).err()?))),
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn run_schedules(seeds: Range<u64>, has_narrow_link: bool) {
    check_seeds(seeds, |seed| {
        let mut schedule = create_schedule(seed, has_narrow_link);
        schedule.excuses_known_losses = true;
        run_schedule(&schedule).map_err(|error| format!("{schedule:?}: {error}"))
    });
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
    has_had_refusal: bool,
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
            has_had_refusal: false,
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
                self.has_had_refusal |=
                    matches!(event, ViewerEvent::Refused(Refusal::FallbackExhausted));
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
