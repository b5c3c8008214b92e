//! `proofcast bans`

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use proofcast_node::admin::BanSummary;
use proofcast_node::config::ConfigFile;
use proofcast_proto::PeerId;
use proofcast_store::{BAN_PAGE_SIZE, BanCursor, Store};

/// The end of the year 9999, the last time that RFC 3339 can represent.
const MAX_UNIX_MS: u64 = 253_402_300_799_999;

/// A pipe's capacity. With smaller writes, waking the reader costs as much as listing the bans.
const OUTPUT_BUFFER_SIZE: usize = 64 * 1024;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print every ban, oldest first: time, peer ID and account
    List {
        /// The splitter.toml that names the store
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Export the proof against a banned peer
    Proof {
        /// A peer ID from `proofcast bans list`
        peer_id: PeerId,
        /// The splitter.toml that names the store
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file to write the proof to
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::List { config, json } => list_bans(open_store(&config)?.as_mut(), json),
        Command::Proof {
            peer_id,
            config,
            output,
        } => {
            let proof = open_store(&config)?
                .get_proof(&peer_id.0)?
                .with_context(|| format!("the store has no proof against peer {peer_id}"))?;
            std::fs::write(&output, proof)
                .with_context(|| format!("cannot write {}", output.display()))
        }
    }
}

fn open_store(config_path: &Path) -> anyhow::Result<Box<dyn Store>> {
    Ok(ConfigFile::load(config_path)?.open_store()?)
}

fn list_bans(store: &mut dyn Store, is_json: bool) -> anyhow::Result<()> {
    let mut output = BufWriter::with_capacity(OUTPUT_BUFFER_SIZE, io::stdout().lock());
    let write_bans = if is_json { write_json } else { write_text };
    let result = write_bans(store, &mut output).and_then(|()| Ok(output.flush()?));
    result.or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        // A reader such as `head` has read all that it needs.
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// A store error leaves the array unclosed, so a partial list never parses as a complete one.
fn write_json(store: &mut dyn Store, output: &mut impl Write) -> anyhow::Result<()> {
    let mut is_empty = true;
    visit_bans(store, |ban| {
        output.write_all(if is_empty { b"[\n" } else { b",\n" })?;
        is_empty = false;
        Ok(serde_json::to_writer(&mut *output, &ban)?)
    })?;
    Ok(output.write_all(if is_empty { b"[]\n" } else { b"\n]\n" })?)
}

fn write_text(store: &mut dyn Store, output: &mut impl Write) -> anyhow::Result<()> {
    visit_bans(store, |ban| {
        let time = UNIX_EPOCH + Duration::from_millis(ban.banned_at_unix_ms.min(MAX_UNIX_MS));
        let time = humantime::format_rfc3339_millis(time);
        let account = ban.account.as_deref().unwrap_or("-");
        writeln!(output, "{time} {} {account}", ban.peer_id)
    })
}

/// Holds one page in memory at a time.
fn visit_bans(
    store: &mut dyn Store,
    mut visit: impl FnMut(BanSummary) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut cursor = BanCursor::default();
    loop {
        let entries = store.read_bans(&mut cursor, BAN_PAGE_SIZE)?;
        entries
            .iter()
            .try_for_each(|entry| visit(entry.key.into()))?;
        if entries.len() < BAN_PAGE_SIZE {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_store::{BanRecord, MemoryStore};
    use serde_json::Value;

    use super::*;

    fn build_store(ban_count: usize) -> MemoryStore {
        let build_ban = |number: u64| BanRecord {
            peer_id: number.to_be_bytes().repeat(4).try_into().unwrap(),
            account: None,
            proof: Vec::new(),
            banned_at_unix_ms: number.wrapping_neg(),
        };
        let mut store = MemoryStore::new();
        store
            .insert_bans(&Vec::from_iter((0..ban_count as u64).map(build_ban)))
            .unwrap();
        store
    }

    #[test]
    fn json_lists_every_ban_across_page_boundaries() {
        for ban_count in [0, 1, BAN_PAGE_SIZE, BAN_PAGE_SIZE + 1] {
            let mut output = Vec::new();
            write_json(&mut build_store(ban_count), &mut output).unwrap();
            let bans: Vec<Value> = serde_json::from_slice(&output).unwrap();
            assert_eq!(bans.len(), ban_count);
            for (index, ban) in bans.iter().enumerate() {
                assert_eq!(ban["peer_id"], format!("{index:016x}").repeat(4));
            }
        }
    }

    #[test]
    fn text_has_one_line_per_ban_for_any_timestamp() {
        let mut output = Vec::new();
        write_text(&mut build_store(2), &mut output).unwrap();
        let expected_text = format!(
            "1970-01-01T00:00:00.000Z {} -\n9999-12-31T23:59:59.999Z {} -\n",
            "0".repeat(64),
            "0000000000000001".repeat(4)
        );
        assert_eq!(String::from_utf8(output).unwrap(), expected_text);
    }
}
