//! Seeded schedules in virtual time: viewers without peers or working UDP get the stream within the
//! splitter's limits, at every bitrate and block size, and again after a fault.

use std::num::NonZeroUsize;

use proofcast_lab::plan::Plan;
use proofcast_lab::report::Report;
use proofcast_lab::scenario::{Metric, Scenario};
use proofcast_lab::sim::run_scenario;

// The lengths are coprime, so consecutive seeds cover the combinations evenly.
const BITRATES_KBPS: [u32; 5] = [20_000, 3_000, 12_000, 500, 6_000];
const BLOCK_CHUNK_COUNTS: [u32; 7] = [48, 4, 48, 16, 56, 8, 32];
const DELAYS_MS: [u32; 3] = [15, 60, 1];

const FAULT_AT_S: f64 = 6.0;

struct Schedule {
    seed: usize,
    bitrate_kbps: u32,
    nat: &'static str,
    /// The fields of the link class that set its delay and loss.
    path: String,
    /// The fields of a fault at `FAULT_AT_S`.
    fault: Option<String>,
    standby_count: usize,
    duration_s: f64,
    /// From then on, every viewer must get 99% of the chunks on time.
    recovered_at_s: f64,
}

#[test]
fn viewer_without_udp_joins_and_plays_every_stream_without_a_gap() {
    for seed in 0..10 {
        let report = Schedule::new(seed, "udp_blocked").run_checked();
        assert_eq!(
            get_counter(&report, "viewer.skipped_chunk_count"),
            0,
            "seed {seed}"
        );
    }
}

/// The seed selects the time since the last keyframe, and about four in ten fail. See journal/bugs/joins-of-fast-streams.md.
#[test]
#[should_panic(expected = "MISS-17")]
fn viewer_without_udp_on_a_long_path_joins_a_fast_stream_without_a_gap() {
    for seed in [16, 0, 14, 15, 36] {
        let report = Schedule {
            bitrate_kbps: 20_000,
            path: "delay_ms = 100".to_owned(),
            recovered_at_s: 8.0,
            ..Schedule::new(seed, "udp_blocked")
        }
        .run_checked();
        let skipped_count = get_counter(&report, "viewer.skipped_chunk_count");
        assert_eq!(skipped_count, 0, "MISS-17: the join skips chunks");
    }
}

#[test]
fn viewer_without_udp_plays_on_a_lossy_link() {
    let path = "delay_ms = 30\njitter_ms = 30\nloss_ratio = 0.015\n\
                burst_loss_interval_s = 10\nburst_loss_duration_ms = 150";
    for seed in [0, 7, 14] {
        Schedule {
            bitrate_kbps: 3_000,
            path: path.to_owned(),
            duration_s: 40.0,
            ..Schedule::new(seed, "udp_blocked")
        }
        .run_checked();
    }
}

#[test]
fn viewer_without_udp_recovers_from_a_stall() {
    let kinds = [
        "splitter_pause",
        "link_outage",
        "viewer_pause",
        "splitter_crash",
    ];
    for seed in 10..22 {
        let (kind, duration_s) = (kinds[seed % kinds.len()], 0.5 + (seed % 11) as f64 / 4.0);
        Schedule {
            fault: Some(format!("kind = '{kind}', duration_s = {duration_s}")),
            standby_count: usize::from(kind == "splitter_crash"),
            duration_s: FAULT_AT_S + duration_s + 10.0,
            recovered_at_s: FAULT_AT_S + duration_s + 4.0,
            ..Schedule::new(seed, "udp_blocked")
        }
        .run_checked();
    }
}

#[test]
fn viewer_with_throttled_udp_takes_the_rest_over_tls() {
    for seed in 0..8 {
        let schedule = Schedule::new(seed, "port_restricted");
        let rate_kbps = f64::from(schedule.bitrate_kbps) * [0.25, 0.05, 0.9, 0.6][seed % 4];
        Schedule {
            fault: Some(format!("kind = 'udp_throttle', rate_kbps = {rate_kbps}")),
            duration_s: 16.0,
            recovered_at_s: FAULT_AT_S + 3.0,
            ..schedule
        }
        .run_checked();
    }
}

#[test]
fn viewer_returns_to_udp_after_a_throttle_or_a_block() {
    for rate_kbps in [0, 100] {
        let report = Schedule {
            fault: Some(format!(
                "kind = 'udp_throttle', rate_kbps = {rate_kbps}, duration_s = 8"
            )),
            duration_s: 40.0,
            recovered_at_s: FAULT_AT_S + 3.0,
            ..Schedule::new(3, "port_restricted")
        }
        .run_checked();
        assert_eq!(get_counter(&report, "viewer.final_path.direct"), 1);
    }
}

#[test]
fn udp_that_is_blocked_in_mid_session_stalls_a_viewer_for_less_than_the_play_deadline() {
    for seed in 0..6 {
        let report = Schedule {
            fault: Some("kind = 'udp_throttle', rate_kbps = 0".to_owned()),
            standby_count: seed % 2,
            duration_s: 14.0,
            recovered_at_s: FAULT_AT_S + 2.0,
            ..Schedule::new(seed, "port_restricted")
        }
        .run_checked();
        let stall_ms = report.metrics[&Metric::PlaybackStallMaxMs];
        assert!(stall_ms < 2_000.0, "seed {seed} stalls for {stall_ms} ms");
    }
}

/// See journal/bugs/throttled-udp.md.
#[test]
#[should_panic(expected = "on_time_ratio=")]
fn udp_that_is_blocked_on_a_long_path_costs_no_chunk() {
    Schedule {
        fault: Some("kind = 'udp_throttle', rate_kbps = 0".to_owned()),
        path: "delay_ms = 100".to_owned(),
        duration_s: 14.0,
        ..Schedule::new(14, "port_restricted")
    }
    .run_checked();
}

impl Schedule {
    fn new(seed: usize, nat: &'static str) -> Self {
        Self {
            seed,
            bitrate_kbps: BITRATES_KBPS[seed % BITRATES_KBPS.len()],
            nat,
            path: format!(
                "delay_ms = {}\njitter_ms = 3\nloss_ratio = 0.0001",
                DELAYS_MS[seed % DELAYS_MS.len()]
            ),
            fault: None,
            standby_count: 0,
            duration_s: 12.0,
            recovered_at_s: 1.0,
        }
    }

    /// Asserts that the viewer recovers in time, and that the splitter drops none of its signals for their rate.
    fn run_checked(self) -> Report {
        let text = self.create_scenario();
        let plan = Plan::new(Scenario::parse(&text).unwrap());
        let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
        let on_time_ratio = report.criteria[0].value;
        let dropped_count = get_counter(&report, "splitter.datagrams.rate_limited");
        assert!(
            on_time_ratio >= Some(0.99) && dropped_count == 0,
            "on_time_ratio={on_time_ratio:?} dropped_count={dropped_count} in\n{text}"
        );
        report
    }

    fn create_scenario(&self) -> String {
        let Self {
            seed,
            bitrate_kbps,
            nat,
            path,
            standby_count,
            duration_s,
            recovered_at_s,
            ..
        } = self;
        let fault = (self.fault.as_ref()).map_or(String::new(), |fields| {
            format!("{{ at_s = {FAULT_AT_S}, {fields} }}")
        });
        let block_chunk_count = BLOCK_CHUNK_COUNTS[seed % BLOCK_CHUNK_COUNTS.len()];
        let join_at_s = 1.0 + (seed % 13) as f64 * 0.15;
        format!(
            "schema_version = 1
            name = 'viewer_limits'
            seed = {seed}
            duration_s = {duration_s}
            warmup_s = 1
            faults = [{fault}]
            stream.pacing = 'frame_burst'
            stream.bitrate_steps = [{{ at_s = 0, bitrate_kbps = {bitrate_kbps} }}]
            protocol.block_chunk_count = {block_chunk_count}
            deployment = {{ monitors_per_team = 0, standby_host_count = {standby_count} }}
            population.events = [{{ at_s = {join_at_s}, action = 'join', count = 1 }}]
            criteria.required = [{{ metric = 'on_time_ratio', min = 0.99, start_s = {recovered_at_s} }}]
            [[link_classes]]
            name = 'home'
            share = 1
            uplink_kbps = 20000
            downlink_kbps = 100000
            {path}
            nat = '{nat}'"
        )
    }
}

fn get_counter(report: &Report, name: &str) -> u64 {
    report.diagnostics.counters.get(name).copied().unwrap_or(0)
}
