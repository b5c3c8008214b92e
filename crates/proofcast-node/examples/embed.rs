//! Embeds a viewer: `cargo run --example embed -- proofcast://HOST:PORT/KEY | mpv -`

use proofcast_node::key_file::generate_key;
use proofcast_node::viewer::{Playback, resolve_link};
use tokio::io::AsyncWriteExt;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let link = std::env::args().nth(1).ok_or("usage: embed LINK")?;
    let mut config = resolve_link(&link.parse()?, generate_key()).await?;
    config.max_upload_kbps = Some(5_000);

    let playback = Playback::new(config)?;
    let mut reader = playback.media().subscribe();
    let relay = tokio::spawn(playback.run(async { drop(tokio::signal::ctrl_c().await) }));

    // Whole, verified MPEG-TS packets from a keyframe on. A slow reader never delays the relay.
    let mut player = tokio::io::stdout();
    while let Some(packets) = reader.read().await {
        player.write_all(&packets).await?;
        player.flush().await?;
    }
    Ok(relay.await??)
}
