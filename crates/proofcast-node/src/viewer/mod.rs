//! Runs a viewer on sockets. Applications use [`BackgroundViewer`], or [`Playback`] on their own
//! runtime. The lab uses [`ViewerDriver`] directly.
//!
//! The types that [`Playback`] takes and returns are re-exported here.

mod background;
mod cache_client;
mod controller;
mod driver;
mod fetcher;
mod link_resolver;
mod problem;
mod ticket;
mod wakeups;

use std::io;
use std::time::Duration;

pub use proofcast_proto::wire::{DatagramCounts, Refusal, TicketError};
pub use proofcast_proto::{
    Certificate, Epoch, PeerId, SecretKey, StreamId, StreamLink, StreamLinkError, StreamName,
};
pub use proofcast_viewer::{
    ControlEvent, MediaPath, PeerTransport, RenditionReason, RenditionStatus, Viewer, ViewerConfig,
    ViewerCounters, ViewerEvent, ViewerProtocol, ViewerState, ViewerStatus,
};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

pub use self::background::BackgroundViewer;
use self::controller::Command;
pub use self::controller::PlaybackController;
pub use self::driver::{DriverOptions, ViewerDriver};
use self::link_resolver::LinkResolver;
use self::problem::{NetworkFailures, ProblemReporter};
pub use self::ticket::{TicketRenewer, TicketSizeError, parse_ticket};
use crate::Clock;
use crate::network::SystemNetwork;
use crate::network::names::resolve_names;
use crate::output::MediaHub;

/// Longer than a block interval, so while media flows the status costs no wakeup of its own.
const MAX_STATUS_AGE: Duration = Duration::from_millis(250);

/// One viewer that joins a broadcast, relays it, and yields its verified packets.
///
/// ```no_run
#[doc = include_str!("../../examples/embed.rs")]
/// ```
pub struct Playback {
    driver: ViewerDriver<Viewer, SystemNetwork>,
    link_resolver: LinkResolver,
    media: MediaHub,
    status: watch::Sender<ViewerStatus>,
    problems: ProblemReporter,
    /// Set until a name of the link has resolved.
    lacks_addresses: bool,
    ticket_renewer: TicketRenewer,
    renewed_tickets: watch::Receiver<String>,
    controller: PlaybackController,
    commands: mpsc::UnboundedReceiver<Command>,
}

/// Why a viewer cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ViewerError {
    /// No splitter of the link has an address.
    #[error("cannot resolve splitter {address}: {cause}")]
    Resolve {
        /// The link's last `HOST:PORT`.
        address: String,
        /// The resolver's error for `address`.
        cause: io::Error,
    },
    /// The UDP socket cannot be opened or bound to [`DriverOptions::bind_address`].
    #[error("cannot open a UDP socket: {0}")]
    Bind(io::Error),
    /// The thread, the runtime or the HTTP port of a [`BackgroundViewer`] cannot be created.
    #[error("cannot start the viewer's thread and HTTP server: {0}")]
    Start(io::Error),
    /// A refusal that no retry can change, such as a ban.
    #[error(transparent)]
    Refused(Refusal),
}

/// Returns the default configuration for watching `link`. One splitter that resolves is enough.
pub async fn resolve_link(
    link: &StreamLink,
    identity: SecretKey,
) -> Result<ViewerConfig, ViewerError> {
    let lookups = resolve_names(&SystemNetwork, &link.splitters, |results| {
        results.iter().any(Result::is_ok)
    })
    .await;
    let (mut splitters, mut error) = (Vec::new(), None);
    for (address, lookup) in link.splitters.iter().cloned().zip(lookups) {
        match lookup {
            Ok(addresses) => splitters.extend(addresses),
            Err(cause) => error = Some(ViewerError::Resolve { address, cause }),
        }
    }
    if let Some(error) = error.filter(|_| splitters.is_empty()) {
        return Err(error);
    }
    let mut config = create_config(link, identity);
    config.splitters = splitters;
    Ok(config)
}

/// As [`resolve_link`], but leaves the lookups to [`Playback::run`], which repeats them until one succeeds.
pub fn create_config(link: &StreamLink, identity: SecretKey) -> ViewerConfig {
    let mut config = ViewerConfig::new(link.stream, Vec::new(), identity);
    config.probes_before_join = true;
    config.splitter_names = link.splitters.clone();
    config.cdn_url = link.cdn_url.clone();
    config.has_cache = link.cdn_url.is_some();
    config
}

impl Playback {
    /// Binds the UDP socket. Nothing is sent before [`Self::run`].
    pub fn new(config: ViewerConfig) -> Result<Self, ViewerError> {
        let options = DriverOptions::new(Clock::default(), &config);
        Self::with_options(config, options)
    }

    /// As [`Self::new`], with `options` that were created for the same `config`.
    pub fn with_options(config: ViewerConfig, options: DriverOptions) -> Result<Self, ViewerError> {
        let link_resolver =
            LinkResolver::new(config.splitter_names.clone(), config.splitters.clone());
        let lacks_addresses = config.splitters.is_empty();
        let (ticket_sender, renewed_tickets) = watch::channel(String::new());
        let (command_sender, commands) = mpsc::unbounded_channel();
        let viewer = Viewer::new(options.clock.now(), config, rand::random());
        Ok(Self {
            status: watch::Sender::new(viewer.get_status()),
            driver: ViewerDriver::new(viewer, SystemNetwork, options).map_err(ViewerError::Bind)?,
            link_resolver,
            media: MediaHub::new(),
            problems: ProblemReporter::default(),
            lacks_addresses,
            ticket_renewer: TicketRenewer(ticket_sender),
            renewed_tickets,
            controller: PlaybackController(command_sender),
            commands,
        })
    }

    /// Sleeps between blocks instead of ticking. It saves about a third of a small team's wakeups,
    /// and is off because that is only 6% of the CPU and each timer needs a second definition. Turn it
    /// on where wakeups cost battery. See journal/viewer-cpu.md.
    pub fn set_idle_tick_skipping(&mut self, is_enabled: bool) {
        self.driver.skips_idle_ticks = is_enabled;
    }

    /// The verified MPEG-TS packets. Its readers end after [`Self::run`] has returned.
    pub fn media(&self) -> &MediaHub {
        &self.media
    }

    /// Returns the handle that replaces the ticket during [`Self::run`]. After this call, a viewer
    /// that has to join again with an expired ticket waits up to 60 s for a new one.
    pub fn create_ticket_renewer(&mut self) -> TicketRenewer {
        self.driver.protocol_mut().enable_ticket_renewal();
        self.ticket_renewer.clone()
    }

    /// Returns the handle that changes the limits and reports a change of network during [`Self::run`].
    pub fn create_controller(&self) -> PlaybackController {
        self.controller.clone()
    }

    /// Returns a channel with the content of `/api/status`. [`Self::run`] updates it at least every 250 ms.
    pub fn subscribe_status(&self) -> watch::Receiver<ViewerStatus> {
        self.status.subscribe()
    }

    /// Watches and relays until the match ends or `shutdown` completes, through any failover, outage
    /// or temporary refusal. It needs a Tokio runtime, and one thread is enough.
    pub async fn run(mut self, shutdown: impl Future<Output = ()>) -> Result<(), ViewerError> {
        tokio::select! {
            refusal = self.play_until_refused() => if refusal != Refusal::MatchEnded {
                return Err(ViewerError::Refused(refusal));
            },
            () = shutdown => {}
        }
        self.driver.leave().await;
        Ok(())
    }

    /// Handles all events of one wakeup together, so they share one notification of the players.
    async fn play_until_refused(&mut self) -> Refusal {
        let mut chunks = Vec::new();
        if self.lacks_addresses {
            self.refresh_link_addresses();
        }
        loop {
            self.apply_renewed_ticket();
            let is_searching = self.driver.protocol().is_searching();
            let mut next_event = tokio::select! {
                biased;
                Some(command) = self.commands.recv() => {
                    self.apply_command(command);
                    None
                }
                () = self.link_resolver.wait_for_change(), if is_searching => None,
                result = timeout(MAX_STATUS_AGE, self.driver.receive_event()) => result.ok(),
            };
            while let Some(event) = next_event {
                self.problems
                    .handle_event(&event, self.driver.protocol().is_stopped());
                match event {
                    ViewerEvent::Play {
                        bytes, follows_gap, ..
                    } => {
                        if follows_gap {
                            self.media.push(chunks.drain(..));
                            self.media.mark_gap();
                        }
                        chunks.push(bytes);
                    }
                    ViewerEvent::RenditionChanged => {
                        self.media.push(chunks.drain(..));
                        self.media.mark_switch();
                    }
                    ViewerEvent::StartupHeader(header) => self.media.apply_startup_header(&header),
                    ViewerEvent::Refused(refusal)
                        if refusal.is_permanent() && self.driver.protocol().is_stopped() =>
                    {
                        self.media.push(chunks);
                        self.publish_status();
                        return refusal;
                    }
                    event => log_event(&event),
                }
                next_event = self.driver.poll_application_event();
            }
            self.refresh_link_addresses();
            if !chunks.is_empty() {
                self.media.push(chunks.drain(..));
            }
            self.publish_status();
        }
    }

    fn publish_status(&mut self) {
        let mut status = self.driver.protocol().get_status();
        let failures = NetworkFailures {
            lacks_addresses: self.lacks_addresses,
            ..self.driver.get_failures()
        };
        (self.problems).update_status(self.driver.clock.now(), &mut status, failures);
        log_state_change(self.status.borrow().state, &status);
        log_rendition_change(&self.status.borrow(), &status);
        self.status.send_replace(status);
    }

    fn apply_command(&mut self, command: Command) {
        let now = self.driver.clock.now();
        let viewer = self.driver.protocol_mut();
        match command {
            Command::SetMaxUpload(max_upload_kbps) => viewer.set_max_upload(now, max_upload_kbps),
            Command::SetMaxRendition(max_rendition) => viewer.set_max_rendition(max_rendition),
            Command::HandleNetworkChange => {
                viewer.reset_uplink(now);
                self.driver.close_connections();
                self.driver.protocol_mut().handle_address_change();
            }
        }
    }

    fn apply_renewed_ticket(&mut self) {
        let ticket = self.renewed_tickets.borrow_and_update();
        if ticket.has_changed() {
            self.driver.protocol_mut().set_ticket(ticket.clone());
        }
    }

    fn refresh_link_addresses(&mut self) {
        if self.driver.protocol().is_searching()
            && let Some(addresses) = self.link_resolver.poll_addresses()
        {
            let now = self.driver.clock.now();
            self.lacks_addresses = addresses.is_empty();
            self.driver
                .protocol_mut()
                .handle_link_resolved(now, addresses);
        }
    }
}

fn log_event(event: &ViewerEvent) {
    match *event {
        ViewerEvent::Joined { splitter } => {
            tracing::info!("joined at splitter {splitter}");
        }
        ViewerEvent::EpochChanged { epoch } => tracing::info!("following epoch {epoch}"),
        ViewerEvent::KeyRevoked(key) => tracing::info!("the broadcaster has revoked key {key}"),
        ViewerEvent::BanConfirmed { peer_id } => {
            tracing::info!("peer {peer_id} was expelled for a forgery")
        }
        _ => {}
    }
}

fn log_rendition_change(previous: &ViewerStatus, status: &ViewerStatus) {
    let Some(name) = &status.rendition else {
        return;
    };
    let reason = status.rendition_reason;
    if reason == Some(RenditionReason::UnknownLimit) && previous.rendition_reason != reason {
        let names = Vec::from_iter(status.renditions.iter().map(|entry| entry.name.as_str()));
        tracing::warn!(
            "the rendition limit is none of the stream's renditions ({}), so the lowest plays",
            names.join(", ")
        );
    } else if previous.rendition != status.rendition && status.renditions.len() > 1 {
        match reason {
            Some(RenditionReason::FeedStopped) => tracing::warn!(
                "playing rendition {name}, because the feed of a higher one has stopped"
            ),
            _ => tracing::info!("playing rendition {name}"),
        }
    }
}

fn log_state_change(previous_state: ViewerState, status: &ViewerStatus) {
    match (previous_state, status.state) {
        (previous_state, state) if previous_state == state => {}
        (_, ViewerState::Reconnecting) => {
            tracing::warn!("no media arrives and no splitter answers; reconnecting");
        }
        (ViewerState::Watching, ViewerState::Waiting) => {
            tracing::warn!("no media arrives, although the splitter answers");
        }
        (_, ViewerState::Watching) if status.errored_second_count > 0 => tracing::info!(
            "media is playing; {} s of the stream had errors so far",
            status.errored_second_count
        ),
        _ => {}
    }
}
