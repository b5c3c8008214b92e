//! Restores of the store while no splitter runs.

use std::fs;

use anyhow::Result;
use proofcast_local::wait_until;

use crate::harness::{Harness, assert_failure, edit_config};
use crate::store_faults::list_spool_files;

#[test]
fn ban_keeps_its_time_and_proof_when_the_store_is_wiped_while_no_splitter_runs() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(2)?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.verify_ban(forgers[0].peer_id)?;
    let list_command = "bans list --config splitter.toml";
    let expected_list = harness.run_command(list_command)?;
    stop_after_release(&mut harness)?;
    remove_store(&harness)?;
    assert_failure(&mut harness, list_command, "does not exist")?;

    harness.start_splitter(0)?;
    harness.assert_banned(&forgers)?;
    assert_eq!(harness.run_command(list_command)?, expected_list);
    Ok(())
}

#[test]
fn uncommitted_ban_reaches_its_store_after_a_process_of_another_store_has_read_the_spool()
-> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(2)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, "")?;
    wait_until("the ban is spooled", || {
        list_spool_files(&harness, "bans1").count() > 0
    })?;
    harness.viewers.clear();
    harness.splitters[0].process = None;
    drop(lock);
    assert_eq!(harness.list_bans()?, []);

    edit_config(&harness, "sqlite://store.sqlite", "sqlite://other.sqlite")?;
    harness.start_splitter(0)?;
    stop_after_release(&mut harness)?;
    edit_config(&harness, "sqlite://other.sqlite", "sqlite://store.sqlite")?;
    harness.start_splitter(0)?;
    harness.assert_banned(&forgers)
}

#[test]
fn backup_of_the_main_sqlite_file_has_the_report_of_an_ended_match() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(1)?;
    harness.wait_for_playback(2)?;
    harness.run_command("match end --config splitter.toml")?;
    let config = fs::read_to_string(harness.get_path("splitter.toml"))?;
    fs::write(
        harness.get_path("backup.toml"),
        config.replace("store.sqlite", "backup.sqlite"),
    )?;
    let is_backup_complete = || -> Result<bool> {
        let backup_path = harness.get_path("backup.sqlite");
        fs::write(&backup_path, "")?;
        rusqlite::Connection::open(harness.get_path("store.sqlite"))?
            .execute("VACUUM INTO ?", [backup_path.to_str()])?;
        Ok(harness.run_command("report --config backup.toml")?
            == harness.run_command("report --config splitter.toml")?)
    };
    wait_until("a backup has the whole report", || {
        is_backup_complete().unwrap_or(false)
    })?;
    // The backup has no directory, and a repeated start checks that the stream exists.
    harness.run_command("match start --config backup.toml")?;
    harness.run_command("match start --config backup.toml")?;
    Ok(())
}

fn stop_after_release(harness: &mut Harness) -> Result<()> {
    wait_until("the spool has released the ban", || {
        list_spool_files(harness, "bans1").count() == 0
    })?;
    harness.viewers.clear();
    harness.splitters[0].process = None;
    Ok(())
}

fn remove_store(harness: &Harness) -> Result<()> {
    for entry in fs::read_dir(harness.get_path(""))? {
        let entry = entry?;
        if (entry.file_name().to_string_lossy()).starts_with("store.sqlite") {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
