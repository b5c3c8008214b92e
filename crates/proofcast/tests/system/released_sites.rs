//! The files that a site of each release left after a crash. `../fixtures/README.md` describes them.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use proofcast_local::{LocalBroadcast, Process, allocate_address, wait_until};
use serde_json::{Value, json};

use crate::etcd_cluster::EtcdCluster;
use crate::harness::create_broadcast;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

struct Site {
    broadcast: LocalBroadcast,
    etcd: Option<EtcdCluster>,
}

#[test]
fn sqlite_site_of_0_2_0_opens_whole() -> Result<()> {
    verify_site("0.2.0-sqlite")
}

#[test]
fn etcd_site_of_0_2_0_opens_whole() -> Result<()> {
    verify_site("0.2.0-etcd")
}

#[test]
fn sqlite_site_of_0_3_0_opens_whole() -> Result<()> {
    verify_site("0.3.0-sqlite")
}

#[test]
fn etcd_site_of_0_3_0_opens_whole() -> Result<()> {
    verify_site("0.3.0-etcd")
}

fn verify_site(name: &str) -> Result<()> {
    verify_store_and_uncommitted_ban(name)?;
    verify_recovery_from_spools(name)
}

/// Only the spool of `east` keeps the uncommitted ban. Since 0.3.0 that is an edge, whose evidence of
/// the account needs the store's seal keys.
fn verify_store_and_uncommitted_ban(name: &str) -> Result<()> {
    let mut site = Site::extract_archive(name)?;
    site.load_etcd_keys()?;
    site.verify_stored_records(3)?;
    fs::remove_dir_all(site.broadcast.get_path("main-spool"))?;
    let _splitters = site.start_splitters()?;
    site.wait_for_records()
}

fn verify_recovery_from_spools(name: &str) -> Result<()> {
    let mut site = Site::extract_archive(name)?;
    if site.etcd.is_none() {
        for suffix in ["", ".groups", ".reports"] {
            fs::remove_file(site.broadcast.get_path(&format!("store.sqlite{suffix}")))?;
        }
    }
    let _splitters = site.start_splitters()?;
    site.wait_for_records()
}

impl Site {
    /// Gives the configs this test's addresses. An etcd store is empty afterward.
    fn extract_archive(name: &str) -> Result<Self> {
        let broadcast = create_broadcast(2)?;
        let archive = format!("{FIXTURES}/site-{name}.tar.gz");
        let status = (Command::new("tar").args(["-xf", &archive]))
            .current_dir(broadcast.get_path(""))
            .status()?;
        ensure!(status.success(), "cannot extract {archive}");
        let etcd = (broadcast.get_path("etcd.json").exists()).then(|| EtcdCluster::start(1, ""));
        let mut addresses = vec![
            (7000, broadcast.splitters[0].listen_address),
            (7001, allocate_address()?),
            (7002, broadcast.splitters[1].listen_address),
        ];
        addresses.extend(etcd.as_ref().map(|etcd| (2379, etcd.get_address(0))));
        for path in ["main.toml", "east.toml"].map(|name| broadcast.get_path(name)) {
            let mut config = fs::read_to_string(&path)?;
            for (port, address) in &addresses {
                config = config.replace(&format!("127.0.0.1:{port}\""), &format!("{address}\""));
            }
            fs::write(path, config)?;
        }
        Ok(Self { broadcast, etcd })
    }

    fn load_etcd_keys(&self) -> Result<()> {
        let Some(etcd) = &self.etcd else {
            return Ok(());
        };
        for pair in self.read_json("etcd.json")?["kvs"].as_array().unwrap() {
            let request = ureq::post(format!("http://{}/v3/kv/put", etcd.get_address(0)));
            let body = json!({ "key": pair["key"], "value": pair["value"] });
            request.config().proxy(None).build().send_json(body)?;
        }
        Ok(())
    }

    fn start_splitters(&mut self) -> Result<Vec<Process>> {
        let has_edge = self.broadcast.get_path("edge.cert").exists();
        Result::from_iter(["main", "east"].iter().enumerate().map(|(index, group)| {
            let splitter = &self.broadcast.splitters[index];
            let mut arguments = format!(
                "splitter --config {group}.toml --listen {} --admin {}",
                splitter.listen_address, splitter.admin_address
            );
            if index == 0 || !has_edge {
                arguments += &format!(" --input udp://{}", splitter.input_address);
            }
            self.broadcast.spawn_command(&arguments)
        }))
    }

    fn wait_for_records(&self) -> Result<()> {
        let verify_records = || self.verify_stored_records(4);
        // After the timeout, one more attempt names the record that is missing.
        wait_until("the store has every record", || verify_records().is_ok())
            .or_else(|_| verify_records())?;
        for splitter in &self.broadcast.splitters {
            splitter.wait_for_status("the splitter has the revocation", |status| {
                (status.group.splitters[status.splitter_index].state.as_ref())
                    .is_some_and(|state| state.revoked_key_count == 1)
            })?;
        }
        Ok(())
    }

    /// Compares the bans, proofs and report with those that the release itself printed.
    fn verify_stored_records(&self, expected_ban_count: usize) -> Result<()> {
        let run_command = |arguments: &str| {
            (self.broadcast).run_command(&format!("{arguments} --config main.toml"))
        };
        let bans: Vec<Value> = serde_json::from_str(&run_command("bans list --json")?)?;
        ensure!(
            bans.len() == expected_ban_count && bans.iter().all(|ban| ban["account"].is_string()),
            "expected {expected_ban_count} bans and pardons of accounts, found {bans:?}"
        );
        for expected in self.read_json("bans.json")?.as_array().unwrap() {
            let is_listed = bans.iter().any(|ban| has_all_fields(ban, expected));
            ensure!(is_listed, "{expected} is not in {bans:?}");
        }
        for peer_id in bans.iter().map(|ban| ban["peer_id"].as_str().unwrap()) {
            run_command(&format!("bans proof {peer_id} --output exported.proof"))?;
            (self.broadcast).run_command("verify-proof exported.proof --link stream.link")?;
            let read_file = |name: &str| fs::read(self.broadcast.get_path(name));
            // The release exported no proof of the uncommitted ban.
            if let Ok(expected) = read_file(&format!("{}.proof", &peer_id[..8])) {
                let is_identical = read_file("exported.proof")? == expected;
                ensure!(is_identical, "the proof against {peer_id} has changed");
            }
            fs::remove_file(self.broadcast.get_path("exported.proof"))?;
        }
        let report = serde_json::from_str(&run_command("report --match 1")?)?;
        ensure!(
            has_all_fields(&report, &self.read_json("report.json")?),
            "{report} differs from report.json"
        );
        Ok(())
    }

    fn read_json(&self, name: &str) -> Result<Value> {
        let bytes = fs::read(self.broadcast.get_path(name))?;
        Ok(serde_json::from_slice(&bytes)?)
    }
}

/// A later release may add fields to an object, and change nothing else.
fn has_all_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected.iter().all(|(name, field)| {
            (actual.get(name)).is_some_and(|actual| has_all_fields(actual, field))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && (actual.iter().zip(expected)).all(|pair| has_all_fields(pair.0, pair.1))
        }
        _ => actual == expected,
    }
}
