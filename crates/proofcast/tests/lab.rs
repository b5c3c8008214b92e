//! The lab on real sockets. Timing criteria are asserted only if the machine had the CPU.
#![cfg(target_os = "linux")]

use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_proofcast");
const SCENARIO: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../scenarios/net_smoke.toml"
);
const SCALE_TEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/scale-test.sh");

/// One `lab run --mode net`, which is killed when it is dropped.
struct NetRun {
    process: Child,
    directory: TempDir,
}

#[test]
fn net_run_keeps_the_promises() {
    let report = NetRun::start(&[]).wait_for_report();
    assert_promises(&report);
    assert!(report["metrics"]["viewer_cpu_p95_cores"].as_f64() > Some(0.0));
    assert!(report["metrics"]["viewer_memory_max_mib"].as_f64() > Some(1.0));
}

#[test]
fn spooled_ban_survives_a_restart_during_a_store_outage() {
    let scenario_path = SCENARIO.replace("net_smoke", "small/restart_in_store_outage");
    assert_promises(&NetRun::start_scenario(&scenario_path, &[]).wait_for_report());
}

#[test]
fn failovers_keep_the_promises_with_a_clock_step_a_slow_store_and_replayed_epochs() {
    let run = NetRun::start(&[
        "faults=[
            { kind = 'splitter_clock_step', at_s = 5, offset_s = -3600 },
            { kind = 'splitter_disk_latency', at_s = 5, duration_s = 4, sync_latency_ms = 500 },
            { kind = 'splitter_crash', at_s = 8, duration_s = 2 },
            { kind = 'splitter_crash', at_s = 13, duration_s = 2 },
        ]",
        "attacker_groups.1.behaviors=[
            { kind = 'replay', rate_per_s = 100, min_age_s = 3, modes = ['chunks', 'splitter_control'] },
        ]",
    ]);
    assert_promises(&run.wait_for_report());
}

#[test]
fn hosts_fail_between_a_proof_its_commit_and_the_confirmation() {
    // Without a timeout, only its trigger can start each fault.
    let run = NetRun::start(&[
        "faults=[
            { kind = 'splitter_crash', at_s = 5, duration_s = 2, trigger = 'first_ban' },
            { kind = 'splitter_power_loss', at_s = 11, trigger = 'first_commit' },
        ]",
        "attacker_groups.0.after_expulsion=rejoin_new_identity",
    ]);
    let report = run.wait_for_report();
    assert_promises(&report);
    let events = report["diagnostics"]["events"].as_array().unwrap();
    assert_eq!(
        events
            .iter()
            .filter(|event| event["is_fault"] == true)
            .count(),
        2
    );
}

#[test]
fn unscheduled_stall_makes_the_run_partial_and_unscheduled_exit_fails_it() {
    for (signal, verdict, exit_count) in [("CONT", "partial", 0.0), ("KILL", "fail", 1.0)] {
        let run = NetRun::start(&["duration_s=8", "attacker_groups=[]", "faults=[]"]);
        wait_until(|| run.list_children().len() > 10);
        let host_id = run.list_children().remove(0);
        send_signal(&host_id, "STOP");
        std::thread::sleep(Duration::from_secs(1));
        send_signal(&host_id, signal);
        let report = run.wait_for_report();
        assert_eq!(report["verdict"], verdict);
        assert_eq!(report["metrics"]["unscheduled_exit_count"], exit_count);
    }
}

#[test]
fn no_child_outlives_the_run_even_if_it_is_stopped() {
    for signal in ["INT", "KILL"] {
        let run = NetRun::start(&["faults=[{ kind = 'splitter_power_loss', at_s = 2 }]"]);
        wait_until(|| {
            run.list_children()
                .iter()
                .any(|id| read_process_state(id) == Some('T'))
        });
        let children = run.list_children();
        send_signal(&run.process.id().to_string(), signal);
        wait_until(|| {
            children
                .iter()
                .all(|id| matches!(read_process_state(id), None | Some('Z')))
        });
    }
}

fn run_scale_test(extra_arguments: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    let arguments = format!(
        "--output run --teams 3 --team-size 30 --join-rate 60 --peak 4 --recovery 8 --bans 100 --port {} {extra_arguments}",
        find_free_ports(4)
    );
    let output = Command::new(SCALE_TEST)
        .args(["--program", PROGRAM, "--scenario", SCENARIO])
        .args(arguments.split_whitespace())
        .current_dir(&directory)
        .output()
        .unwrap();
    println!(
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    let run_directory = directory.path().join("run");
    let team_report = read_json(&run_directory.join("team.json"));
    assert_promises(&team_report);
    // The splitter sends each chunk at least once, to a team of fewer than 20.
    let offload_ratio = team_report["metrics"]["offload_ratio"].as_f64().unwrap();
    assert!(offload_ratio < 0.95, "offload_ratio is {offload_ratio}");
    assert_eq!(team_report["shares_signature_checks"], true);
    let swarm = &team_report["machines"][1]["swarm"];
    assert_eq!(swarm["chosen_team_index"], 0);
    for key in ["memory_datagram_count", "socket_datagram_count"] {
        assert!(swarm[key].as_u64().unwrap() > 100, "{swarm}");
    }
    let load = read_json(&run_directory.join("load1.json"));
    assert_eq!(load["peak_viewer_count"], 60);
    assert_eq!(load["served_team_count"], 2);
    assert_eq!(
        load["failovers"].as_array().unwrap().last().unwrap()["stalled_team_count"],
        0
    );

    directory
}

#[test]
fn scale_test_runs_on_a_ticketed_stream() {
    run_scale_test("--tickets yes");
}

#[test]
fn scale_test_checks_a_real_team_beside_load_viewers() {
    let directory = run_scale_test("--shards 4");
    let run_directory = directory.path().join("run");
    let history = std::fs::read(run_directory.join("swarm.history")).unwrap();
    std::fs::write(
        run_directory.join("truncated.history"),
        &history[..history.len() / 2],
    )
    .unwrap();
    for (arguments, expected) in [
        ("swarm.history", "the source's history is missing"),
        (
            "swarm.history source.history",
            "`criteria.required.wrongful_expulsion_count` was ignored",
        ),
        (
            "swarm.history source.history",
            "faults[0] (`splitter_crash`) never started",
        ),
        ("truncated.history", "ends before its run did"),
        ("source.history", "no history is from `lab swarm`"),
        ("swarm.history swarm.history", "shard 0/1 is given twice"),
        ("swarm.history --seed 2", "recorded with another scenario"),
        ("swarm.history --fault 0=5", "faults[0] is declared at"),
        ("team.json", "not a history"),
    ] {
        let output = Command::new(PROGRAM)
            .args([
                "lab",
                "check",
                SCENARIO,
                "--set=warmup_s=16",
                "--set=duration_s=29",
                "--set=faults=[{ kind = 'splitter_crash', at_s = 21 }]",
            ])
            .args(arguments.split(' '))
            .current_dir(&run_directory)
            .output()
            .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(1) && text.contains(expected),
            "{arguments}: {text}"
        );
    }
}

impl NetRun {
    fn start(overrides: &[&str]) -> Self {
        Self::start_scenario(SCENARIO, overrides)
    }

    fn start_scenario(scenario_path: &str, overrides: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let process = Command::new(PROGRAM)
            .args([
                "lab",
                "run",
                scenario_path,
                "--mode",
                "net",
                "--report",
                "report.json",
            ])
            .args(
                overrides
                    .iter()
                    .flat_map(|assignment| ["--set", assignment]),
            )
            .current_dir(&directory)
            .env("TMPDIR", directory.path())
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        Self { process, directory }
    }

    /// Returns their process ids, oldest first.
    fn list_children(&self) -> Vec<String> {
        let text =
            std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.process.id()))
                .unwrap();
        text.split_whitespace().map(str::to_owned).collect()
    }

    fn wait_for_report(mut self) -> Value {
        let status = self.process.wait().unwrap();
        let report = read_json(&self.directory.path().join("report.json"));
        assert_eq!(status.success(), report["verdict"] == "pass");
        report
    }
}

impl Drop for NetRun {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn assert_promises(report: &Value) {
    let (metrics, reasons) = (&report["metrics"], &report["partial_reasons"]);
    for name in [
        "invalid_played_chunk_count",
        "banned_admission_count",
        "lost_ban_count",
        "wrongful_expulsion_count",
        "unscheduled_exit_count",
        "reused_chunk_number_count",
    ] {
        assert_eq!(metrics[name], 0.0, "{name}");
    }
    assert!(metrics["on_time_ratio"].as_f64() > Some(0.0), "{metrics:#}");
    assert_eq!(report["unsupported"], serde_json::json!([]));
    let has_lacked_cpu = reasons.to_string().contains("lacked the CPU");
    assert_eq!(
        report["verdict"],
        if has_lacked_cpu { "partial" } else { "pass" },
        "{metrics:#} {reasons}"
    );
}

/// Returns the first of `count` consecutive ports, below the range that the kernel assigns.
fn find_free_ports(count: u16) -> u16 {
    let is_free = |port| {
        TcpListener::bind(("127.0.0.1", port)).is_ok()
            && UdpSocket::bind(("127.0.0.1", port)).is_ok()
    };
    let first_candidate = 5_000 + (std::process::id() % 1_000) as u16 * count;
    (first_candidate..32_000)
        .find(|first| (*first..first + count).all(is_free))
        .unwrap()
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn read_process_state(process_id: &str) -> Option<char> {
    std::fs::read_to_string(format!("/proc/{process_id}/stat"))
        .ok()?
        .rsplit_once(") ")?
        .1
        .chars()
        .next()
}

fn send_signal(process_id: &str, signal: &str) {
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -{signal} {process_id}")])
            .status()
            .unwrap()
            .success()
    );
}

#[track_caller]
fn wait_until(is_satisfied: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out");
        std::thread::sleep(Duration::from_millis(20));
    }
}
