//! `proofcast revoke`, which needs only the root key, and `proofcast publish-revocation`, which
//! needs only the store.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use proofcast_node::config::ConfigFile;
use proofcast_node::key_file::{
    KeyKind, load_certificate, load_key, load_revocation, write_revocation,
};
use proofcast_node::records::write_record;
use proofcast_proto::{Proof, PublicKey, Revocation, StreamId};
use proofcast_splitter::{DurableRecord, decode_group_status};
use proofcast_store::{BAN_PAGE_SIZE, BanCursor, Store};

use crate::matches::{GROUP_SILENCE_TIMEOUT, POLL_INTERVAL};

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The splitter's or monitor's certificate file, or its public key in hexadecimal
    #[arg(value_name = "CERTIFICATE_OR_KEY")]
    subject: String,
    /// The broadcaster's root.key
    #[arg(long, value_name = "FILE")]
    root_key: PathBuf,
    /// The revocation file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct PublishArguments {
    /// A file from `proofcast revoke`
    file: PathBuf,
    /// The splitter.toml that names the store
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Publish it even if the config or a running splitter uses the key; such splitters stop
    #[arg(long)]
    force: bool,
}

pub fn revoke_key(arguments: RevokeArguments) -> anyhow::Result<()> {
    let root = load_key(&arguments.root_key, KeyKind::Root)?;
    let subject = load_subject(&arguments.subject, root.public_key())?;
    ensure!(
        subject != root.public_key(),
        "the root key cannot be revoked; run `proofcast init` in a new directory"
    );
    write_revocation(&arguments.output, &Revocation::issue(&root, subject))?;
    eprintln!(
        "Wrote {}. It takes effect with `proofcast publish-revocation`.",
        arguments.output.display()
    );
    println!("{subject}");
    Ok(())
}

pub fn publish_revocation(arguments: PublishArguments) -> anyhow::Result<()> {
    let config = ConfigFile::load(&arguments.config)?;
    let revocation = load_revocation(&arguments.file)?;
    let subject = revocation.subject;
    (revocation.verify(config.stream.root_key())).with_context(|| {
        format!(
            "{} is not signed by the config's root key",
            arguments.file.display()
        )
    })?;
    // An operator's machine may have the config without the certificate.
    let is_in_use = load_certificate(&config.certificate_file)
        .is_ok_and(|certificate| certificate.subject == subject);
    ensure!(
        arguments.force || !is_in_use,
        "{} still uses key {subject}; first restart its splitters with a new key, or pass --force to stop them",
        arguments.config.display()
    );
    let mut store = config.open_existing_store()?;
    if !arguments.force {
        ensure_key_is_unused(&mut *store, subject)?;
    }
    write_record(&mut *store, DurableRecord::Revocation(revocation))?;
    eprintln!(
        "Key {subject} is revoked. Any peer listed below stays banned on a proof under that key."
    );
    print_dependent_bans(&mut *store, subject)
        .context("the revocation is stored, but the bans could not be listed")
}

/// The directory also keeps the records of stopped groups, so only one that changes counts.
fn ensure_key_is_unused(store: &mut dyn Store, key: PublicKey) -> anyhow::Result<()> {
    let (started_at, key) = (Instant::now(), key.to_string());
    let mut unchanged_groups = store.list_all_groups()?;
    // A directory that is new or was lost has no record until a running group publishes one.
    let is_directory_empty = unchanged_groups.is_empty();
    while (is_directory_empty || !unchanged_groups.is_empty())
        && started_at.elapsed() < GROUP_SILENCE_TIMEOUT
    {
        std::thread::sleep(POLL_INTERVAL);
        let running_groups: Vec<_>;
        (unchanged_groups, running_groups) = (store.list_all_groups()?.into_iter())
            .partition(|group| unchanged_groups.contains(group));
        let addresses = Vec::from_iter(
            (running_groups.iter())
                .filter_map(|group| decode_group_status(&group.record))
                .flat_map(|status| status.splitters)
                .filter(|splitter| (splitter.state.as_ref()).is_some_and(|state| state.key == key))
                .map(|splitter| splitter.address),
        );
        ensure!(
            addresses.is_empty(),
            "key {key} is in use by the splitters at {}; first restart them with a new key, or pass --force to stop them",
            addresses.join(", ")
        );
    }
    Ok(())
}

fn load_subject(argument: &str, root_key: PublicKey) -> anyhow::Result<PublicKey> {
    if let Ok(key) = argument.parse::<PublicKey>() {
        ensure!(
            key.is_valid(),
            "the 64 hexadecimal digits are not a valid public key"
        );
        return Ok(key);
    }
    let certificate = load_certificate(Path::new(argument))?;
    (certificate.verify(StreamId::from_root_key(root_key), certificate.role))
        .with_context(|| format!("{argument} was not issued by this root key"))?;
    Ok(certificate.subject)
}

/// Prints each banned peer whose proof has an epoch that `splitter_key` certified.
fn print_dependent_bans(store: &mut dyn Store, splitter_key: PublicKey) -> anyhow::Result<()> {
    let mut cursor = BanCursor::default();
    let mut printed_peers = std::collections::HashSet::new();
    loop {
        let entries = store.read_bans(&mut cursor, BAN_PAGE_SIZE)?;
        let peer_ids = Vec::from_iter(entries.iter().map(|entry| entry.key.peer_id));
        for bytes in store.get_proofs(&peer_ids)?.iter().flatten() {
            if let Ok(proof) = Proof::from_bytes(bytes)
                && proof.epoch.splitter.subject == splitter_key
                && printed_peers.insert(proof.accused)
            {
                println!("{}", proof.accused);
            }
        }
        if entries.len() < BAN_PAGE_SIZE {
            return Ok(());
        }
    }
}
