//! A viewer with its own thread and HTTP server, for an app that only needs a URL for its player.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::thread::{self, JoinHandle};

use futures_util::FutureExt;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};

use super::{
    Playback, PlaybackController, TicketRenewer, TicketSizeError, ViewerConfig, ViewerError,
    ViewerState, ViewerStatus,
};
use crate::output::{HLS_PATH, HttpEndpoint, serve_viewer_http};

/// A running viewer that serves its stream on a free loopback port. It needs no async runtime.
///
/// Dropping it leaves the team and closes the port, which can block for a second.
pub struct BackgroundViewer {
    url: String,
    status: watch::Receiver<ViewerStatus>,
    controller: PlaybackController,
    ticket_renewer: TicketRenewer,
    /// The thread stops when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl BackgroundViewer {
    /// Returns without waiting for the network. [`Self::get_status`] shows the progress.
    pub fn start(config: ViewerConfig) -> Result<Self, ViewerError> {
        let mut playback = Playback::new(config)?;
        let (runtime, listener, address) = create_runtime().map_err(ViewerError::Start)?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let mut viewer = Self {
            url: format!("http://{address}{HLS_PATH}"),
            status: playback.subscribe_status(),
            controller: playback.create_controller(),
            ticket_renewer: playback.create_ticket_renewer(),
            thread: None,
        };
        let thread = thread::Builder::new().name("proofcast".into()).spawn(|| {
            block_broken_pipe_signal();
            runtime.block_on(run_viewer(playback, listener, stop_receiver));
            // A name lookup cannot be cancelled, and must not delay the stop.
            runtime.shutdown_background();
        });
        viewer.thread = Some((stop_sender, thread.map_err(ViewerError::Start)?));
        Ok(viewer)
    }

    /// Returns the URL of the HLS playlist. The same server has `/stream.ts` and `/api/status`.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the content of `/api/status`. After a permanent refusal, `problem` has its reason.
    pub fn get_status(&self) -> ViewerStatus {
        let has_exited = self.status.has_changed().is_err();
        let mut status = self.status.borrow().clone();
        if has_exited && !matches!(status.state, ViewerState::Ended | ViewerState::Stopped) {
            status.state = ViewerState::Stopped;
            status.problem = Some("the viewer's thread has panicked".to_owned());
        }
        status
    }

    /// See [`TicketRenewer::renew_ticket`].
    pub fn renew_ticket(&self, ticket: &str) -> Result<(), TicketSizeError> {
        self.ticket_renewer.renew_ticket(ticket)
    }

    /// Returns the handle that changes the upload cap and reports a change of network.
    pub fn controller(&self) -> &PlaybackController {
        &self.controller
    }
}

impl Drop for BackgroundViewer {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

fn create_runtime() -> io::Result<(Runtime, TcpListener, SocketAddr)> {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    Ok((runtime, listener, address))
}

/// After the end of a match, players can still read the rest of the stream.
async fn run_viewer(playback: Playback, listener: TcpListener, stop: oneshot::Receiver<()>) {
    let status = playback.subscribe_status();
    let get_status = move || status.borrow().clone();
    let endpoint = HttpEndpoint {
        controller: Some(playback.create_controller()),
        ..listener.into()
    };
    let http_server = tokio::spawn(serve_viewer_http(endpoint, playback.media(), get_status));
    let stop = stop.map(drop).shared();
    // The status holds the reason for a refusal.
    let _ = playback.run(stop.clone()).await;
    futures_util::future::select(pin!(stop), http_server).await;
}

/// A write to a player that has disconnected raises `SIGPIPE`, which ends a C program by default.
fn block_broken_pipe_signal() {
    #[cfg(unix)]
    {
        use nix::sys::signal::{SigSet, Signal};

        let result = SigSet::from(Signal::SIGPIPE).thread_block();
        result.expect("SIGPIPE is a valid signal");
    }
}
