//! `proofcast init`

use std::path::PathBuf;

use proofcast_node::config::{CONFIG_FILE_NAME, ROOT_KEY_FILE_NAME, initialize_directory};
use proofcast_proto::StreamName;
use proofcast_proto::cache::CdnUrl;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for the keys, splitter.toml and stream.link
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// An address at which viewers reach a splitter; repeat it for each standby
    #[arg(long = "splitter", value_name = "HOST:PORT", required = true)]
    splitters: Vec<String>,
    /// sqlite://PATH (relative to DIR) or etcd://HOST:PORT,... [default: SQLite in DIR]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// The name of the first match [default: the unnamed default stream]
    #[arg(long, value_name = "NAME")]
    stream: Option<StreamName>,
    /// The base URL of an HTTP cache in front of the splitters' --origin addresses
    #[arg(long, value_name = "URL")]
    cdn_url: Option<CdnUrl>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        directory,
        splitters,
        store,
        stream,
        cdn_url,
    } = arguments;
    let link = initialize_directory(
        &directory,
        stream.unwrap_or_default(),
        &splitters,
        store.as_deref(),
        cdn_url.as_ref(),
    )?;
    eprintln!(
        "Wrote {}. Keep {} offline: no splitter needs it. Give viewers this link:",
        directory.join(CONFIG_FILE_NAME).display(),
        directory.join(ROOT_KEY_FILE_NAME).display()
    );
    println!("{link}");
    Ok(())
}
