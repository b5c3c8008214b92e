//! `proofcast revoke`, which needs only the root key, and `proofcast publish-revocation`, which
//! needs only the store.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use proofcast_node::config::ConfigFile;
use proofcast_node::key_file::{
    KeyKind, load_certificate, load_key, load_revocation, write_revocation,
};
use proofcast_node::records::write_record;
use proofcast_proto::{Proof, PublicKey, Revocation, StreamId};
use proofcast_splitter::DurableRecord;
use proofcast_store::{BAN_PAGE_SIZE, BanCursor, Store};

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
    /// Publish it even if the config still uses the key, which stops the splitters that do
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
    let mut store = config.open_store()?;
    write_record(&mut *store, DurableRecord::Revocation(revocation))?;
    eprintln!(
        "Key {subject} is revoked. Any peer listed below stays banned on a proof under that key."
    );
    print_dependent_bans(&mut *store, subject)
        .context("the revocation is stored, but the bans could not be listed")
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
                writeln!(std::io::stdout(), "{}", proof.accused)?;
            }
        }
        if entries.len() < BAN_PAGE_SIZE {
            return Ok(());
        }
    }
}
