//! While attackers churn the teams, members move between shards several times a second.

use std::process::Command;

const SCENARIO_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../scenarios/attacks/team_selection.toml"
);

/// About one seed in five loses the segment with a member's new route.
#[test]
fn every_viewer_keeps_playing_during_team_selection() {
    for seed in ["5", "37", "38", "51", "8"] {
        let output = Command::new(env!("CARGO_BIN_EXE_proofcast"))
            .args(["lab", "run", SCENARIO_PATH, "--seed", seed])
            .output()
            .unwrap();
        assert!(
            !String::from_utf8_lossy(&output.stdout).contains("FAIL viewer_on_time_ratio_min"),
            "a viewer misses over 1% of its chunks during team selection, seed {seed}"
        );
        assert!(output.status.success(), "{output:?}");
    }
}
