//! `proofcast certify-splitter` and `proofcast issue-monitor`: the two uses of the root key.

use std::path::{Path, PathBuf};

use proofcast_node::key_file::{KeyKind, load_key, load_or_create_key, write_certificate};
use proofcast_proto::{Certificate, Role};

#[derive(clap::Args)]
pub struct SplitterArguments {
    /// The splitter's key file, which is created if absent
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    issuer: IssuerArguments,
}

#[derive(clap::Args)]
pub struct MonitorArguments {
    /// The monitor's identity file, which is created if absent
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    #[command(flatten)]
    issuer: IssuerArguments,
}

#[derive(clap::Args)]
struct IssuerArguments {
    /// The stream's root.key
    #[arg(long, value_name = "FILE")]
    root_key: PathBuf,
    /// The certificate file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn certify_splitter(arguments: SplitterArguments) -> anyhow::Result<()> {
    arguments
        .issuer
        .issue_certificate(Role::Splitter, &arguments.key, KeyKind::Splitter)
}

pub fn issue_monitor(arguments: MonitorArguments) -> anyhow::Result<()> {
    arguments
        .issuer
        .issue_certificate(Role::Monitor, &arguments.identity, KeyKind::Identity)
}

impl IssuerArguments {
    fn issue_certificate(
        &self,
        role: Role,
        key_path: &Path,
        key_kind: KeyKind,
    ) -> anyhow::Result<()> {
        let root_key = load_key(&self.root_key, KeyKind::Root)?;
        let subject = load_or_create_key(key_path, key_kind)?.public_key();
        write_certificate(&self.output, &Certificate::issue(&root_key, role, subject))?;
        println!("{subject}");
        Ok(())
    }
}
