//! While attackers churn the teams, members move between shards several times a second.

use std::process::{Child, Command, Stdio};

const SCENARIO_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../scenarios/attacks/team_selection.toml"
);

/// Leaves cores for the real-time tests that run beside this one.
const PROCESS_COUNT: usize = 4;

/// About one seed in five loses the segment with a member's new route, which costs 2 s of media
/// without a retransmission. The worst viewer is below 99% on 2 of 80 seeds at 434058d (one of
/// them here) and on 1 of 60 at 8e310ea6, and above 98% on all of them.
#[test]
fn every_viewer_keeps_playing_during_team_selection() {
    let seeds = Vec::from_iter((1..=20).chain([37, 38, 51]));
    let mut failed_seeds = Vec::new();
    for batch in seeds.chunks(PROCESS_COUNT) {
        let children = Vec::from_iter(batch.iter().copied().map(spawn_simulation));
        for (seed, child) in batch.iter().zip(children) {
            let output = child.wait_with_output().unwrap();
            if output.status.success() {
                continue;
            }
            let stdout = String::from_utf8_lossy(&output.stdout);
            let failures = Vec::from_iter(
                (stdout.lines())
                    .filter_map(|line| line.strip_prefix("  FAIL "))
                    .filter(|line| !line.contains("advisory"))
                    .map(|line| Vec::from_iter(line.split_whitespace().take(2))),
            );
            assert!(
                matches!(&failures[..], [fields] if fields[0] == "viewer_on_time_ratio_min"
                    && fields[1].parse::<f64>().unwrap() >= 0.98),
                "seed {seed}: {output:?}"
            );
            failed_seeds.push(seed);
        }
    }
    assert!(
        failed_seeds.len() <= 1,
        "a viewer misses over 1% of its chunks during team selection, seeds {failed_seeds:?}"
    );
}

fn spawn_simulation(seed: u64) -> Child {
    Command::new(env!("CARGO_BIN_EXE_proofcast"))
        .args(["lab", "run", SCENARIO_PATH, "--jobs", "1", "--seed"])
        .arg(seed.to_string())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}
