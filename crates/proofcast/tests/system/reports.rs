//! The figures that reach the operator.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::wait_until;
use serde_json::Value;

use crate::edges::write_link;
use crate::harness::{Harness, send_signal};

const VIEWER_COUNT: u64 = 3;

#[test]
fn outage_of_a_lost_group_reaches_the_report_as_that_groups_errored_seconds() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.add_edge_group("east", 1)?;
    (0..2).try_for_each(|index| harness.start_splitter(index))?;
    harness.splitters[0].drain_group()?;
    write_link(&harness, &[1])?;
    (0..VIEWER_COUNT).try_for_each(|_| harness.start_viewer(""))?;
    harness.assert_identical_output(5)?;
    harness.splitters[0].undrain_group()?;
    harness.wait_for_playback(1)?;

    // The viewers cannot move in time, so they miss media that only the lost group owed them.
    let signal_viewers = |harness: &Harness, signal| {
        (harness.viewers.iter()).try_for_each(|viewer| send_signal(&viewer.process, signal))
    };
    signal_viewers(&harness, Signal::SIGSTOP)?;
    harness.signal_splitter(1, Signal::SIGKILL)?;
    std::thread::sleep(std::time::Duration::from_secs(6));
    signal_viewers(&harness, Signal::SIGCONT)?;
    harness.wait_for_playback(4)?;

    let statuses = harness.viewers.iter().map(|viewer| viewer.get_status());
    let expected: u64 =
        (statuses.map(|status| Ok(status?.errored_second_count))).sum::<Result<_>>()?;
    assert!(expected >= 3 * VIEWER_COUNT, "{expected}");
    let mut report = Value::Null;
    wait_until("the report has the viewers' errored seconds", || {
        let output = harness
            .run_command("report --config splitter.toml")
            .unwrap();
        report = serde_json::from_str(&output).unwrap();
        report["totals"]["errored_second_count"] == expected
            && report["groups"]["main"]["viewer_second_count"] != 0
    })?;
    let counts = ["east", "main"].map(|name| &report["groups"][name]["errored_second_count"]);
    assert_eq!(counts, [expected, 0], "{report}");
    let metrics = harness.splitters[0].fetch_metrics()?;
    for line in [
        "\nproofcast_errored_viewer_seconds_total 0\n",
        &format!("\nproofcast_errored_viewer_seconds_total{{former_group=\"east\"}} {expected}\n"),
    ] {
        assert!(metrics.contains(line), "no {line} in {metrics}");
    }
    Ok(())
}
