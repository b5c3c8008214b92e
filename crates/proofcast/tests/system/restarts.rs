//! A host that starts alone serves unless an absent host may hold a ban, and is unhealthy otherwise.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalBroadcast, wait_until};
use proofcast_node::config::ConfigFile;
use proofcast_node::key_file::{KeyKind, generate_key, load_key};
use proofcast_proto::Revocation;

use crate::harness::{assert_failure, create_broadcast, edit_config, send_signal};

#[test]
fn host_serves_alone_after_a_clean_stop_of_its_group_and_beside_a_new_standby() -> Result<()> {
    let mut broadcast = create_broadcast(3)?;
    let new_entry = format!(", \"{}\"", broadcast.splitters[2].listen_address);
    restart_first_host(&mut broadcast, &new_entry, Signal::SIGTERM)?;
    broadcast.splitters[0].wait_for_status("the splitter is ready", |status| status.is_ready)
}

#[test]
fn host_that_waits_for_a_crashed_one_is_healthy_only_at_first() -> Result<()> {
    let mut broadcast = create_broadcast(2)?;
    restart_first_host(&mut broadcast, "", Signal::SIGKILL)?;
    let url = format!("http://{}/healthz", broadcast.splitters[0].admin_address);
    let awaited_address = broadcast.splitters[1].listen_address.to_string();
    wait_until("/healthz answers 503 and names the awaited host", || {
        let request = ureq::get(&url)
            .config()
            .proxy(None)
            .http_status_as_error(false);
        let mut response = request.build().call().unwrap();
        let text = response.body_mut().read_to_string().unwrap();
        response.status() == 503 && text.contains(&awaited_address)
    })?;
    broadcast.start_splitter(1)?;
    broadcast.splitters[0].wait_until_healthy()
}

#[test]
fn host_waits_for_a_crashed_one_under_a_new_stream_name() -> Result<()> {
    let mut broadcast = create_broadcast(2)?;
    restart_first_host(&mut broadcast, "", Signal::SIGKILL)?;
    edit_config(&broadcast, "\nstream_name =", "\nstream_name = 'final' #")?;
    broadcast.start_splitter(0)?;
    assert_eq!(
        broadcast.splitters[0]
            .get_status()?
            .awaited_splitter_indices,
        [1]
    );
    Ok(())
}

#[test]
fn revocation_is_not_published_to_an_absent_sqlite_file() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    broadcast.run_command("revoke splitter.cert --root-key root.key --output old.revocation")?;
    let command = "publish-revocation old.revocation --config splitter.toml --force";
    assert_failure(&mut broadcast, command, "does not exist")?;
    assert!(!broadcast.get_path("store.sqlite").exists());
    Ok(())
}

#[test]
fn viewer_joins_a_splitter_that_has_loaded_6000_revocations() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let root = load_key(&broadcast.get_path("root.key"), KeyKind::Root)?;
    let create_revocation = || Revocation::issue(&root, generate_key().public_key()).to_bytes();
    let mut store = ConfigFile::load(&broadcast.get_path("splitter.toml"))?.open_store()?;
    proofcast_store::Record::Revocation(create_revocation()).write_to(&mut *store)?;
    let mut connection = rusqlite::Connection::open(broadcast.get_path("store.sqlite"))?;
    let transaction = connection.transaction()?;
    for _ in 1..6_000 {
        let values = (root.public_key().0, create_revocation());
        transaction.execute(
            "INSERT INTO revocations VALUES (?, lower(hex(?)), x'')",
            values,
        )?;
    }
    transaction.commit()?;
    broadcast.start_splitter(0)?;
    let viewer = broadcast.spawn_command("watch stream.link --http 127.0.0.1:0")?;
    viewer.wait_for_log("joined")?;
    // The status is a snapshot that is up to 50 ms old.
    broadcast.splitters[0].wait_for_status("the status has the admission", |status| {
        status.group.counters.admission_count > 0
    })?;
    let status = broadcast.splitters[0].get_status()?;
    assert_eq!(status.get_own_state().revoked_key_count, 6_000);
    assert_eq!(status.group.counters.admission_count, 1);
    Ok(())
}

/// Runs two hosts with a spool each and a config that lacks `omitted_text`, stops both with `signal`,
/// and starts the first with the whole config.
fn restart_first_host(
    broadcast: &mut LocalBroadcast,
    omitted_text: &str,
    signal: Signal,
) -> Result<()> {
    let path = broadcast.get_path("splitter.toml");
    let config = std::fs::read_to_string(&path)?;
    assert!(config.contains(omitted_text));
    let write_config = |index, text: &str| {
        std::fs::write(&path, format!("spool_directory = \"spool{index}\"\n{text}"))
    };
    for index in 0..2 {
        write_config(index, &config.replace(omitted_text, ""))?;
        broadcast.start_splitter(index)?;
    }
    let connection = rusqlite::Connection::open(broadcast.get_path("store.sqlite"))?;
    wait_until("the store lists both hosts as running", || {
        let query = "SELECT count(*) FROM ban_holders WHERE CAST(value AS TEXT) GLOB '*_3_1'";
        connection.query_row(query, [], |row| row.get(0)) == Ok(2)
    })?;
    let mut processes = [0, 1].map(|index| broadcast.splitters[index].process.take().unwrap());
    for process in &mut processes {
        send_signal(process, signal)?;
        // After a crash, the survivor must get no time to record the silence.
        if signal == Signal::SIGTERM {
            assert_eq!(process.wait_for_exit()?, Some(0));
        }
    }
    drop(processes);
    write_config(0, &config)?;
    broadcast.start_splitter(0)
}
