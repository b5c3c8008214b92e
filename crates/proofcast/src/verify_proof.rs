//! `proofcast verify-proof`

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::Context;
use proofcast_proto::{ContentKind, Evidence, Proof, RenditionIndex};

use crate::arguments::load_link;

#[derive(clap::Args)]
pub struct Arguments {
    /// A proof from `proofcast bans proof` or from the dashboard
    file: PathBuf,
    /// The link of any stream of the broadcaster, or a file that holds it
    #[arg(long)]
    link: String,
}

pub fn run_command(Arguments { file, link }: Arguments) -> anyhow::Result<()> {
    let stream = load_link(&link)?.stream;
    // One byte past the limit is enough for the parser to refuse a file of any size.
    let mut bytes = Vec::new();
    File::open(&file)
        .and_then(|file| {
            file.take(Proof::MAX_SIZE as u64 + 1)
                .read_to_end(&mut bytes)
        })
        .with_context(|| format!("cannot read {}", file.display()))?;
    let (verdict, proof) = Proof::from_bytes(&bytes)
        .and_then(|proof| Ok((proof.verify(stream)?, proof)))
        .with_context(|| format!("{} is invalid", file.display()))?;
    let content = match verdict.kind {
        ContentKind::Chunk => "chunk",
        ContentKind::Manifest => "the manifest of chunk",
    };
    println!(
        "valid proof: peer {} signed a forgery of {content} {} in epoch {}",
        verdict.guilty_peer,
        verdict.number,
        verdict.number.epoch()
    );
    if let Evidence::Attestation(_) = proof.evidence {
        println!("the splitter held that signature before it issued the number");
    }
    let stream_name = proof.epoch.stream_name;
    println!(
        "the epoch belongs to stream {} and splitter key {}",
        stream_name.get_broadcast(),
        proof.epoch.splitter.subject
    );
    let rendition = stream_name.get_rendition();
    if rendition != RenditionIndex::LOWEST {
        let number = rendition.0 + 1;
        println!("the chunk is of rendition {number}, counted from the lowest");
    }
    Ok(())
}
