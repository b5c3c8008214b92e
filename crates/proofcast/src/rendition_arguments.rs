//! The feeds of `proofcast splitter`: one `--input`, or a ladder of `--rendition`s.

use anyhow::{Context, ensure};
use proofcast_node::input::InputUrl;
use proofcast_proto::{Ladder, StreamName};

use crate::arguments::parse_rendition_name;

#[derive(clap::Args)]
pub struct FeedArguments {
    /// The MPEG-TS feed: udp://, rtp://, srt://, http(s)://, a file, or - for stdin. An edge has none
    #[arg(long, value_name = "URL")]
    input: Option<InputUrl>,
    /// One feed of a ladder, in place of --input. Give up to six, from the lowest bitrate to the highest
    #[arg(long = "rendition", value_name = "NAME=URL", value_parser = parse_rendition, conflicts_with = "input")]
    renditions: Vec<(StreamName, InputUrl)>,
}

impl FeedArguments {
    pub fn create_ladder(&self) -> anyhow::Result<Ladder> {
        for (index, (name, url)) in self.renditions.iter().enumerate() {
            ensure!(
                self.renditions[..index]
                    .iter()
                    .all(|(_, other)| other != url),
                "--rendition {name} has the URL of an earlier one"
            );
        }
        if self.renditions.is_empty() {
            return Ok(Ladder::default());
        }
        Ladder::new(Vec::from_iter(
            self.renditions.iter().map(|(name, _)| *name),
        ))
        .context("invalid --rendition")
    }

    /// Returns the URLs from the lowest rendition to the highest.
    pub fn list_urls(&self) -> Vec<&InputUrl> {
        Vec::from_iter(
            self.input
                .iter()
                .chain(self.renditions.iter().map(|(_, url)| url)),
        )
    }
}

fn parse_rendition(text: &str) -> anyhow::Result<(StreamName, InputUrl)> {
    let (name, url) = (text
        .split_once('=')
        .filter(|(name, _)| !name.contains("://")))
    .context("expected NAME=URL, as in 720p=udp://127.0.0.1:5000")?;
    Ok((parse_rendition_name(name)?, url.parse()?))
}
