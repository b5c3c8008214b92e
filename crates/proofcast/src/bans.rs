//! `proofcast bans`

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use proofcast_node::admin::BanSummary;
use proofcast_node::ban_log::{
    AccountHistory, AccountSelector, BanFilter, LookupError, verify_stored_proof,
};
use proofcast_node::config::ConfigFile;
use proofcast_proto::PeerId;
use proofcast_store::Store;

/// The end of the year 9999, the last time that RFC 3339 can represent.
const MAX_UNIX_MS: u64 = 253_402_300_799_999;

/// A pipe's capacity. With smaller writes, waking the reader costs as much as listing the bans.
const OUTPUT_BUFFER_SIZE: usize = 64 * 1024;

/// Four of the splitters' polls of the store, after which their archives have a pardon.
const PARDON_REPLICATION_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print every ban and pardon, oldest first: time, peer ID and account
    List {
        /// The splitter.toml that names the store
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Print only this account: the `sub` claim of its tickets, or its hash
        #[arg(long)]
        account: Option<AccountSelector>,
        /// Print only this peer
        #[arg(long)]
        peer_id: Option<PeerId>,
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Export the proof against a banned peer or account
    Proof {
        /// A peer ID, or an account: the `sub` claim of its tickets, or its hash
        #[arg(value_name = "PEER_ID|ACCOUNT")]
        subject: String,
        /// The splitter.toml that names the store
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file to write the proof to
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Lift the ban of an account. The keys that forged stay banned
    Pardon {
        /// The `sub` claim of the account's tickets, or its hash from `proofcast bans list`
        account: AccountSelector,
        /// The splitter.toml that names the store
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::List {
            config,
            account,
            peer_id,
            json,
        } => {
            let filter = BanFilter { peer_id, account };
            list_bans(open_store(&config)?.as_mut(), &filter, json)
        }
        Command::Pardon { account, config } => {
            pardon_account(open_store(&config)?.as_mut(), account)
        }
        Command::Proof {
            subject,
            config,
            output,
        } => {
            let config = ConfigFile::load(&config)?;
            let (peer_id, proof) = read_proof(config.open_existing_store()?.as_mut(), subject)?;
            verify_stored_proof(config.stream, peer_id, &proof)?;
            std::fs::write(&output, proof)
                .with_context(|| format!("cannot write {}", output.display()))
        }
    }
}

fn open_store(config_path: &Path) -> anyhow::Result<Box<dyn Store>> {
    Ok(ConfigFile::load(config_path)?.open_existing_store()?)
}

fn read_proof(store: &mut dyn Store, subject: String) -> anyhow::Result<(PeerId, Vec<u8>)> {
    let peer_id = subject.parse::<PeerId>().ok();
    if let Some(peer_id) = peer_id
        && let Some(proof) = store.get_proof(&peer_id.0)?
    {
        return Ok((peer_id, proof));
    }
    match (AccountHistory::load(store, subject.into()), peer_id) {
        (Err(LookupError::UnknownAccount(_)), Some(peer_id)) => {
            anyhow::bail!("the store has no proof against peer or account {peer_id}")
        }
        (history, _) => Ok(history?.read_proof(store)?),
    }
}

fn pardon_account(store: &mut dyn Store, account: AccountSelector) -> anyhow::Result<()> {
    let now_unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let guilty_peers = AccountHistory::load(store, account)?.pardon_bans(store, now_unix_ms)?;
    if guilty_peers.is_empty() {
        println!("The account is already pardoned.");
    } else {
        wait_for_replication(store)?;
    }
    for peer_id in guilty_peers {
        println!("Pardoned the account. Peer {peer_id} stays banned.");
    }
    Ok(())
}

/// Fails if a restore has removed the newest log entry before the splitters could read it.
fn wait_for_replication(store: &mut dyn Store) -> anyhow::Result<()> {
    let index = store.count_bans()?.saturating_sub(1);
    let entries = store.read_log(index, 1)?;
    std::thread::sleep(PARDON_REPLICATION_DELAY);
    anyhow::ensure!(
        store.read_log(index, 1)? == entries,
        "the store was restored during this command; run it again"
    );
    Ok(())
}

fn list_bans(store: &mut dyn Store, filter: &BanFilter, is_json: bool) -> anyhow::Result<()> {
    let mut output = BufWriter::with_capacity(OUTPUT_BUFFER_SIZE, io::stdout().lock());
    let write_bans = if is_json { write_json } else { write_text };
    let result = write_bans(store, filter, &mut output).and_then(|()| Ok(output.flush()?));
    result.or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        // A reader such as `head` has read all that it needs.
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// A store error leaves the array unclosed, so a partial list never parses as a complete one.
fn write_json(
    store: &mut dyn Store,
    filter: &BanFilter,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let mut is_empty = true;
    filter.visit_entries::<anyhow::Error>(store, |key| {
        let ban = BanSummary::from(key);
        output.write_all(if is_empty { b"[\n" } else { b",\n" })?;
        is_empty = false;
        Ok(serde_json::to_writer(&mut *output, &ban).map_err(io::Error::from)?)
    })?;
    Ok(output.write_all(if is_empty { b"[]\n" } else { b"\n]\n" })?)
}

fn write_text(
    store: &mut dyn Store,
    filter: &BanFilter,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    filter.visit_entries(store, |key| {
        let ban = BanSummary::from(key);
        let time = UNIX_EPOCH + Duration::from_millis(ban.banned_at_unix_ms.min(MAX_UNIX_MS));
        let time = humantime::format_rfc3339_millis(time);
        let account = ban.account.as_deref().unwrap_or("-");
        let suffix = if ban.is_pardon { " pardon" } else { "" };
        Ok(writeln!(
            output,
            "{time} {} {account}{suffix}",
            ban.peer_id
        )?)
    })
}

#[cfg(test)]
mod tests {
    use proofcast_store::{BAN_PAGE_SIZE, BanRecord, MemoryStore};
    use serde_json::Value;

    use super::*;

    fn build_store(ban_count: usize) -> MemoryStore {
        let build_ban = |number: u64| BanRecord {
            peer_id: number.to_be_bytes().repeat(4).try_into().unwrap(),
            account: None,
            proof: Vec::new(),
            banned_at_unix_ms: number.wrapping_neg(),
            is_pardon: false,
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
            write_json(
                &mut build_store(ban_count),
                &BanFilter::default(),
                &mut output,
            )
            .unwrap();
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
        write_text(&mut build_store(2), &BanFilter::default(), &mut output).unwrap();
        let expected_text = format!(
            "1970-01-01T00:00:00.000Z {} -\n9999-12-31T23:59:59.999Z {} -\n",
            "0".repeat(64),
            "0000000000000001".repeat(4)
        );
        assert_eq!(String::from_utf8(output).unwrap(), expected_text);
    }
}
