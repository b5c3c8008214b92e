//! `proofcast certify-splitter` and `proofcast issue-monitor`

use std::path::{Path, PathBuf};
use std::time::Duration;

use proofcast_node::key_file::{KeyKind, load_key, load_or_create_key, write_certificate};
use proofcast_node::trust::{DEFAULT_VALIDITY, issue_splitter_certificate};
use proofcast_proto::{Certificate, EdgeScope, PublicKey, Role, SecretKey};

#[derive(clap::Args)]
pub struct SplitterArguments {
    /// The splitter's key file, which is created if absent
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Certify the key for an edge node: it can serve viewers, but cannot sign media or certify epochs
    #[arg(long)]
    edge: bool,
    /// Limit the edge's key to this group, so that its thief cannot pose as a stopped edge of another
    #[arg(long, value_name = "NAME", requires = "edge")]
    group: Option<String>,
    /// The time until the certificate expires, such as 90d or 12h [default: 400d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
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
    /// The broadcaster's root.key
    #[arg(long, value_name = "FILE")]
    root_key: PathBuf,
    /// The certificate file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn certify_splitter(arguments: SplitterArguments) -> anyhow::Result<()> {
    let validity = arguments.valid_for.unwrap_or(DEFAULT_VALIDITY);
    anyhow::ensure!(validity.as_secs() > 0, "--valid-for must be at least 1s");
    let role = if arguments.edge {
        Role::Edge((arguments.group.as_deref()).map_or(EdgeScope::AnyGroup, EdgeScope::for_group))
    } else {
        Role::Splitter
    };
    let issue = |root: &_, subject| issue_splitter_certificate(root, role, subject, validity);
    arguments
        .issuer
        .issue_certificate(issue, &arguments.key, KeyKind::Splitter)
}

pub fn issue_monitor(arguments: MonitorArguments) -> anyhow::Result<()> {
    let issue = |root: &_, subject| Certificate::issue(root, Role::Monitor, subject);
    arguments
        .issuer
        .issue_certificate(issue, &arguments.identity, KeyKind::Identity)
}

impl IssuerArguments {
    fn issue_certificate(
        &self,
        issue: impl FnOnce(&SecretKey, PublicKey) -> Certificate,
        key_path: &Path,
        key_kind: KeyKind,
    ) -> anyhow::Result<()> {
        let root_key = load_key(&self.root_key, KeyKind::Root)?;
        let subject = load_or_create_key(key_path, key_kind)?.public_key();
        write_certificate(&self.output, &issue(&root_key, subject))?;
        println!("{subject}");
        Ok(())
    }
}
