//! Media outputs: a [`MediaHub`] distributes verified packets to players.

mod hls;
mod http;
mod hub;
mod origin;
mod page;
mod player;
mod url;
mod writer;

use std::io;

pub use bytes::Bytes;
pub use proofcast_hls::MULTIVARIANT_PATH as HLS_PATH;
pub use proofcast_media::{Boundary, StartupHeader};

pub use self::http::{HttpEndpoint, serve_viewer_http};
pub use self::hub::{MediaHub, MediaReader};
pub use self::origin::{WebOrigin, WebOriginError};
pub use self::player::launch_player;
pub use self::url::OutputUrl;
pub use self::writer::write_output;

/// An output that cannot be opened or written.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum OutputError {
    /// The text is not an [`OutputUrl`]. It is quoted without its secrets.
    #[error("unsupported output `{0}`; use udp://HOST:PORT, or - for stdout")]
    InvalidUrl(String),
    /// A query parameter has an unknown name or an invalid value.
    #[error(
        "output parameter number {number} is invalid; udp:// accepts pkt_size (188 to 65507), \
         ttl (0 to 255), localaddr (an IP address) and broadcast (0 or 1)"
    )]
    InvalidParameter {
        /// The parameter's position in the query, from 1.
        number: usize,
    },
    /// The output is stdout, and stdout is a terminal.
    #[error(
        "stdout is a terminal; pipe the stream to a player, as in `| mpv -`, or redirect it to a file"
    )]
    StdoutIsTerminal,
    /// Opening or writing the output failed.
    #[error("cannot write to {output}: {cause}")]
    Write {
        /// The output that failed.
        output: OutputUrl,
        /// The operating system's error.
        cause: io::Error,
    },
    /// None of the supported players is on `PATH`.
    #[error("no player found on PATH; install mpv, ffplay or vlc, or open {page_url} in a browser")]
    NoPlayer {
        /// The URL of the player page, which needs only a browser.
        page_url: String,
    },
    /// A player is installed, but its process could not be started.
    #[error("cannot launch {program}: {cause}")]
    Launch {
        /// The name of the player's executable.
        program: &'static str,
        /// The operating system's error.
        cause: io::Error,
    },
}
