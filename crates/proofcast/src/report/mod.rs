//! `proofcast report`

use std::path::PathBuf;

use anyhow::Context;
use proofcast_lab::report::render_page;
use proofcast_node::records::read_match_state;
use proofcast_node::report::MatchReport;
use proofcast_proto::MatchNumber;

use crate::stream_arguments::StreamArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    stream: StreamArguments,
    /// The number that `proofcast match` printed [default: the latest match]
    #[arg(long = "match", value_name = "NUMBER")]
    match_number: Option<u32>,
    /// Also write the report as one self-contained page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.stream.load_config()?;
    let store = &mut *config.open_existing_store()?;
    let latest_number = read_match_state(store)?.number.0;
    let number = arguments.match_number.unwrap_or(latest_number);
    let report = MatchReport::read(store, config.stream.name().as_str(), MatchNumber(number))?.with_context(|| {
            format!("the store has no figures of match {number}; the stream's latest match is {latest_number}, and --match selects another")
        })?;
    if let Some(path) = arguments.html {
        let page = render_page("Proofcast match report", include_str!("page.js"), &report)?;
        std::fs::write(&path, page).with_context(|| format!("cannot write {}", path.display()))?;
    }
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(())
}
