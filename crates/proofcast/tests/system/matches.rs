//! One match over several groups, to its end and its report.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalSplitter, wait_until};
use serde_json::Value;

use crate::etcd_cluster::EtcdCluster;
use crate::harness::{Harness, assert_failure, edit_config};

const VIEWER_COUNT: usize = 3;

#[test]
fn monitors_spread_viewers_leave_a_dead_group_and_the_end_survives_a_failover() -> Result<()> {
    let mut harness = Harness::new(1)?;
    let cluster = EtcdCluster::start(1, "");
    edit_config(
        &harness,
        "sqlite://store.sqlite",
        &cluster.build_config(0).url,
    )?;
    assert_failure(
        &mut harness,
        "match end --config splitter.toml",
        "no splitter has served",
    )?;
    assert_failure(
        &mut harness,
        "report --config splitter.toml",
        "no figures of match 1",
    )?;
    harness.start_nodes(VIEWER_COUNT)?;
    assert_failure(
        &mut harness,
        "match start --config splitter.toml --stream misspelled",
        "no splitter has served",
    )?;
    for name in ["first", "second"] {
        harness.run_command(&format!(
            "issue-monitor --root-key root.key --identity {name}.key --output {name}.cert"
        ))?;
        harness.start_viewer(&format!(
            "--identity {name}.key --monitor-credential {name}.cert"
        ))?;
    }

    // The link does not list this group.
    harness
        .splitters
        .extend([LocalSplitter::new()?, LocalSplitter::new()?]);
    let addresses = [1, 2].map(|index| harness.splitters[index].listen_address.to_string());
    edit_config(
        &harness,
        "\n[groups]",
        &format!("\n[groups]\n'</script>' = {addresses:?}"),
    )?;
    (1..3).try_for_each(|index| harness.start_splitter(index))?;
    for splitter in &harness.splitters {
        splitter.wait_for_status("each group has one monitor", |status| {
            status.group.monitor_count == 1 && status.other_groups.len() == 1
        })?;
    }
    harness.assert_identical_output(1)?;

    harness.signal_splitter(0, Signal::SIGKILL)?;
    let killed_at = std::time::Instant::now();
    harness.splitters[1].wait_for_status("every viewer has moved", |status| {
        status.viewer_count == VIEWER_COUNT + 2
    })?;
    println!("move latency: {:.1?}", killed_at.elapsed());
    harness.wait_for_playback(2)?;
    harness.splitters[1].wait_for_standbys(1)?;

    let end_position = harness.feed.count_packets();
    let mut command = harness.spawn_command("match end --config splitter.toml")?;
    harness.splitters[1].wait_for_status("the end is known", |status| {
        status.group.match_state.has_ended
    })?;
    harness.signal_splitter(1, Signal::SIGKILL)?;
    assert_eq!(command.wait_for_exit()?, Some(0));
    for viewer in &mut harness.viewers {
        assert_eq!(viewer.process.wait_for_exit()?, Some(0));
        wait_until("the output reaches the end", || {
            viewer.get_output_check().get_position() >= end_position
        })?;
        let check = viewer.get_output_check();
        assert!(
            check.foreign_packet_count == 0 && check.discontinuity_count <= 1,
            "{check:?}"
        );
    }

    let report: Value = serde_json::from_str(
        &harness.run_command("report --config splitter.toml --html report.html")?,
    )?;
    assert_eq!(report["totals"]["failover_count"], 1, "{report}");
    for name in ["main", "</script>"] {
        assert!(report["groups"][name]["sent_byte_count"].as_u64() > Some(0));
    }
    let page = std::fs::read_to_string(harness.get_path("report.html"))?;
    assert_eq!(page.matches("</script>").count(), 1);
    Ok(())
}
