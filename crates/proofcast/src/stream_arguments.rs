//! `--config` and `--stream`

use std::path::PathBuf;

use proofcast_node::config::ConfigFile;
use proofcast_proto::StreamName;

/// Selects one stream of a broadcaster.
#[derive(clap::Args)]
pub struct StreamArguments {
    /// The splitter.toml that `proofcast init` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of the match [default: stream_name in the config]
    #[arg(long, value_name = "NAME", env = "PROOFCAST_STREAM")]
    stream: Option<StreamName>,
}

impl StreamArguments {
    pub fn load_config(&self) -> anyhow::Result<ConfigFile> {
        let mut config = ConfigFile::load(&self.config)?;
        if let Some(name) = self.stream {
            config.stream = config.stream.with_name(name);
        }
        Ok(config)
    }
}
