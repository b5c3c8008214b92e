//! Records and the match state go through the core.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use nix::sys::signal::Signal;
use proofcast_local::{LocalSplitter, wait_until};
use serde_json::{Value, json};

use crate::edges::write_link;
use crate::etcd_cluster::EtcdCluster;
use crate::harness::{Harness, edit_config};

const VIEWER_COUNT: usize = 3;

/// Returns a drained core node and an edge group of two, at which new viewers join.
fn start_edge_site(configure: impl FnOnce(&Harness) -> Result<()>) -> Result<Harness> {
    let mut harness = Harness::new(1)?;
    harness.add_edge_group("edge", 2)?;
    configure(&harness)?;
    (0..3).try_for_each(|index| harness.start_splitter(index))?;
    harness.splitters[0].drain_group()?;
    write_link(&harness, &[1, 2])?;
    Ok(harness)
}

fn enable_tickets(harness: &Harness) -> Result<()> {
    for arguments in [
        "genpkey -algorithm ed25519 -out login.key",
        "pkey -in login.key -pubout -out login.pem",
    ] {
        let mut command = Command::new("openssl");
        command.args(arguments.split(' '));
        ensure!(
            command
                .current_dir(harness.get_path(""))
                .status()?
                .success()
        );
    }
    let table = "[tickets]\nalgorithm = 'EdDSA'\npublic_key_files = ['login.pem']";
    edit_config(harness, "# [tickets]", table)
}

fn format_ticket_argument(harness: &Harness, account: &str) -> Result<String> {
    let key = EncodingKey::from_ed_pem(&std::fs::read(harness.get_path("login.key"))?)?;
    let claims = json!({"sub": account, "exp": get_current_timestamp() + 3_600});
    let ticket = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key)?;
    Ok(format!("--ticket {ticket}"))
}

#[test]
fn account_ban_of_an_edge_outlasts_its_group_during_a_store_outage_until_the_pardon() -> Result<()>
{
    let mut harness = start_edge_site(enable_tickets)?;
    let ticket = format_ticket_argument(&harness, "forger")?;
    let honest_ticket = format_ticket_argument(&harness, "honest")?;
    harness.start_viewer(&honest_ticket)?;
    harness.wait_for_playback(0)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, &ticket)?;
    harness.splitters[1].wait_for_status("the core has confirmed the ban", |status| {
        status.group.pending_ban_count == 0
    })?;
    harness.viewers.clear();
    (1..3).for_each(|index| harness.splitters[index].process = None);
    std::fs::remove_dir_all(harness.get_path("spool/edge"))?;
    (1..3).try_for_each(|index| harness.start_splitter(index))?;
    harness.assert_refused(&ticket, "account is banned")?;

    drop(lock);
    harness.assert_banned(&forgers)?;
    harness.run_command("bans pardon forger --config splitter.toml")?;
    harness.start_viewer(&ticket)?;
    harness.wait_for_playback(0)
}

#[test]
fn match_ends_and_starts_at_an_edge_group_and_the_report_covers_it() -> Result<()> {
    let mut harness = start_edge_site(|_| Ok(()))?;
    (0..VIEWER_COUNT).try_for_each(|_| harness.start_viewer(""))?;
    harness.assert_identical_output(4)?;
    harness.splitters[1].wait_for_standbys(1)?;
    harness.signal_splitter(1, Signal::SIGKILL)?;
    harness.assert_identical_output(2)?;

    let output = harness.run_command("match end --config splitter.toml")?;
    assert!(
        output.contains("group \"edge\": all viewers have left"),
        "{output}"
    );
    for viewer in &mut harness.viewers {
        assert_eq!(viewer.process.wait_for_exit()?, Some(0));
    }
    let report: Value =
        serde_json::from_str(&harness.run_command("report --config splitter.toml")?)?;
    let figures = &report["groups"]["edge"];
    assert_eq!(figures["failover_count"], 1, "{report}");
    assert!(
        figures["viewer_second_count"].as_u64() > Some(0),
        "{report}"
    );
    assert_eq!(
        report["totals"]["viewer_second_count"],
        figures["viewer_second_count"]
    );

    harness.viewers.clear();
    harness.start_viewer("")?;
    harness.run_command("match start --config splitter.toml")?;
    harness.wait_for_playback(0)
}

#[test]
fn revocation_stops_an_edge_and_is_refused_while_the_edge_runs() -> Result<()> {
    let mut harness = start_edge_site(|_| Ok(()))?;
    harness.run_command("revoke edge.cert --root-key root.key --output edge.revocation")?;
    let command = "publish-revocation edge.revocation --config splitter.toml";
    crate::harness::assert_failure(&mut harness, command, "is in use")?;
    harness.run_command(&format!("{command} --force"))?;
    for index in 1..3 {
        assert_eq!(
            harness.get_splitter_process(index).wait_for_exit()?,
            Some(1)
        );
    }
    Ok(())
}

#[test]
fn starting_group_waits_for_the_ban_on_a_crashed_host_of_another_group() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.splitters.push(LocalSplitter::new()?);
    let address = harness.splitters[1].listen_address;
    edit_config(
        &harness,
        "\n[groups]",
        &format!("\n[groups]\nother = ['{address}']"),
    )?;
    let config = std::fs::read_to_string(harness.get_path("splitter.toml"))?;
    let start_host = |harness: &mut Harness, index| {
        let config = format!("spool_directory = 'spool{index}'\n{config}");
        std::fs::write(harness.get_path("splitter.toml"), config)?;
        harness.start_splitter(index)
    };
    (0..2).try_for_each(|index| start_host(&mut harness, index))?;
    harness.signal_splitter(1, Signal::SIGTERM)?;
    harness.get_splitter_process(1).wait_for_exit()?;
    harness.start_viewer("")?;
    harness.wait_for_playback(0)?;
    let lock = harness.lock_store()?;
    let forger = harness.expel_forgers(1, "")?.remove(0);
    harness.viewers.clear();
    harness.splitters[0].process = None;
    drop(lock);

    start_host(&mut harness, 1)?;
    write_link(&harness, &[1])?;
    let returning_forger = harness.spawn_command(&format!(
        "watch stream.link --http 127.0.0.1:0 --identity {}",
        forger.identity_file_name
    ))?;
    let awaited_host = harness.splitters[0].listen_address.to_string();
    harness.splitters[1].wait_for_status("the forger has tried to join", |status| {
        status.awaited_hosts == [awaited_host.clone()] && status.group.counters.refusal_count > 0
    })?;
    start_host(&mut harness, 0)?;
    returning_forger.wait_for_log("banned")?;
    assert!(!returning_forger.read_log().contains("joined at"));
    Ok(())
}

#[test]
fn site_with_edges_costs_etcd_under_10_transactions_a_second() -> Result<()> {
    let cluster = EtcdCluster::start(1, "");
    let url = cluster.build_config(0).url;
    let harness = start_edge_site(|harness| edit_config(harness, "sqlite://store.sqlite", &url))?;
    let count_requests = || -> Result<f64> {
        let request = ureq::get(format!("{}/metrics", url.replace("etcd:", "http:")));
        let mut response = request.config().proxy(None).build().call()?;
        let text = response.body_mut().read_to_string()?;
        let lines = (text.lines()).filter(|line| {
            line.starts_with("grpc_server_handled_total") && line.contains("etcdserverpb.KV")
        });
        Ok(lines
            .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
            .sum())
    };
    wait_until("the edge group is in the directory", || {
        (harness.splitters[0].get_status()).is_ok_and(|status| status.other_groups.len() == 1)
    })?;
    // The first records of a match take additional requests.
    std::thread::sleep(Duration::from_secs(2));
    let (started_at, first_count) = (Instant::now(), count_requests()?);
    std::thread::sleep(Duration::from_secs(5));
    let rate = (count_requests()? - first_count) / started_at.elapsed().as_secs_f64();
    assert!((1.0..10.0).contains(&rate), "{rate} transactions a second");
    Ok(())
}
