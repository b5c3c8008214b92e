//! Media ingest: turns an input URL into a sequence of [`MediaSegment`]s.
//!
//! Each source runs on its own thread, so a busy runtime cannot overflow a socket buffer. Sources
//! reconnect by themselves and log what a reconnect or a resynchronization can cure.

mod allow_list;
mod file;
mod http;
mod libsrt;
mod paced;
mod rtp_paths;
mod sender_filter;
mod sink;
mod srt;
mod srt_listener;
mod timeout_reader;
mod udp;
mod udp_feed;
mod url;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use bytes::Bytes;
pub use proofcast_media::MediaSegment;
use proofcast_media::{FeedFault, FormatError, Segmenter, StartupHeader};
use tokio::sync::mpsc;

use self::sink::PacketSink;
use self::url::InputKind;
pub use self::url::{InputUrl, InputUrlError};
use crate::host_port::HostPort;
use crate::redaction::redact_secrets;

/// Reads queued between a source and its consumer: 28 s of 1,316-byte datagrams at 3 Mb/s.
const QUEUE_CAPACITY: usize = 8192;

/// An open input. Dropping it stops the source.
#[derive(Debug)]
pub struct Input {
    receiver: mpsc::Receiver<Result<Bytes, InputError>>,
    segmenter: Segmenter,
    logged_fault: Option<FeedFault>,
    is_file: bool,
    /// The thread of a source that owns a port. It is joined on drop, so the port is then free.
    socket_thread: Option<JoinHandle<()>>,
}

/// An input failure that no retry can cure.
#[derive(Debug, thiserror::Error)]
pub enum InputError {
    #[error("cannot resolve input address {address}: {cause}")]
    Resolve { address: String, cause: io::Error },
    #[error("cannot listen for input on {address}: {cause}")]
    Bind {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "anyone who can reach {0} could feed this broadcast; name the encoder with \
         `?allow=ADDRESS[/PREFIX]`, use SRT with a passphrase, or listen on 127.0.0.1"
    )]
    UnprotectedListener(SocketAddr),
    #[error("cannot read {}: {cause}", redact_secrets(&path.to_string_lossy()))]
    ReadFile { path: PathBuf, cause: io::Error },
    #[error("{} has no PCR, PTS or DTS that advances, so it cannot be played in real time", .0.display())]
    MissingClock(PathBuf),
    #[error(
        "srt:// needs libsrt 1.5, which is not installed \
         (Debian and Ubuntu: `apt install libsrt1.5-gnutls`; macOS: `brew install srt`)"
    )]
    MissingLibsrt,
    #[error("the SRT passphrase has {0} bytes; it must have 10 to 79")]
    PassphraseLength(usize),
    #[error("{}", http::describe_invalid_proxy(.0))]
    InvalidProxy(&'static str),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("cannot read the input: {0}")]
    Io(io::Error),
}

/// The blocking loop of an opened source. It returns at the end of input or when the sink closes.
type Source = Box<dyn FnOnce(&mut PacketSink) -> Result<(), InputError> + Send>;

/// Opens `url` and starts reading it. An unusable port or file is reported at once.
pub fn open_input(url: &InputUrl) -> Result<Input, InputError> {
    if let names @ [_, ..] = url.ignored_parameters() {
        tracing::info!(input = %url, "these parameters have no effect here: {}", names.join(", "));
    }
    let (source, owns_port): (Source, _) = match url.kind().clone() {
        InputKind::Udp(options) => (udp::open_source(options)?, true),
        InputKind::Srt(options) => (srt::open_source(options)?, true),
        InputKind::Http(url) => (http::open_source(url)?, false),
        InputKind::File { path, is_looping } => (file::open_source(path, is_looping)?, false),
        InputKind::Stdin => (
            Box::new(|sink| paced::forward_live(io::stdin(), sink)),
            false,
        ),
    };
    let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
    let mut sink = PacketSink::new(url.to_string(), sender);
    let thread = thread::Builder::new()
        .name("input".into())
        .spawn(move || source(&mut sink).unwrap_or_else(|error| sink.send_error(error)))
        .map_err(InputError::Io)?;
    Ok(Input {
        receiver,
        segmenter: Segmenter::default(),
        logged_fault: None,
        is_file: matches!(url.kind(), InputKind::File { path, .. } if path.is_file()),
        socket_thread: owns_port.then_some(thread),
    })
}

impl Input {
    /// Returns the next segment, or `None` at the end of input. Cancel-safe.
    pub async fn receive(&mut self) -> Result<Option<MediaSegment>, InputError> {
        loop {
            if let Some(segment) = self.segmenter.poll_segment() {
                return Ok(Some(segment));
            }
            let received = match self.segmenter.poll_timeout() {
                Some(deadline) => {
                    tokio::time::timeout_at(deadline.into(), self.receiver.recv()).await
                }
                None => Ok(self.receiver.recv().await),
            };
            match received {
                Ok(Some(packets)) => {
                    self.segmenter.push(&packets?, Instant::now());
                    self.log_fault();
                }
                Ok(None) => {
                    self.segmenter.flush();
                    return Ok(self.segmenter.poll_segment());
                }
                Err(_elapsed) => self.segmenter.flush(),
            }
        }
    }

    /// Returns the feed's current tables and parameter sets, once after each start point.
    pub fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        self.segmenter.poll_startup_header()
    }

    /// Returns whether the input is a regular file, which cannot be a copy of a live feed.
    pub fn is_file(&self) -> bool {
        self.is_file
    }

    fn log_fault(&mut self) {
        let fault = self.segmenter.find_fault();
        if std::mem::replace(&mut self.logged_fault, fault) != fault
            && let Some(fault) = fault
        {
            tracing::warn!("{fault}");
        }
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        self.receiver.close();
        if let Some(thread) = self.socket_thread.take() {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

/// Resolves `HOST:PORT` for a source.
fn resolve_input_address(address: &HostPort) -> Result<SocketAddr, InputError> {
    address.resolve().map_err(|cause| InputError::Resolve {
        address: address.to_string(),
        cause,
    })
}
