//! What a driver gives to a viewer and gets from it.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use proofcast_media::StartupHeader;
use serde::{Deserialize, Serialize};

use proofcast_proto::cache::CdnUrl;
pub use proofcast_proto::wire::MediaPath;
use proofcast_proto::wire::{DatagramCounts, Refusal, WelcomeError};
use proofcast_proto::{
    Certificate, ChunkNumber, ConnectionId, DatagramOutcome, Epoch, PeerId, SecretKey, SessionId,
    StreamId, StreamName, Time,
};

/// The interface through which drivers run a viewer. The crate documentation gives the call order.
pub trait ViewerProtocol: Send {
    /// Handles one datagram. A driver may leave datagrams in the socket until the next timeout.
    fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        datagram: &[u8],
    ) -> DatagramOutcome;

    /// Handles an event of a connection that [`ViewerEvent::Connect`] requested.
    fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent);

    /// Answers a [`ViewerEvent::Fetch`]. `body` is `None` after any failure. `unix_time_s` is the
    /// wall time, which bounds the age of a live document.
    fn handle_fetch(&mut self, now: Time, request: FetchId, body: Option<Bytes>, unix_time_s: u64);

    /// Sets the wall time against which certificates expire, and by which an edge's stream must be live.
    fn set_unix_time(&mut self, _unix_time_s: u64) {}

    /// Runs the timers that have expired at `now`.
    fn handle_timeout(&mut self, now: Time);

    /// Sends `Leave` to the splitter. The driver then carries out the remaining events and stops.
    fn leave(&mut self, now: Time);

    /// Returns when to call `handle_timeout` and `poll_transmit` again, or `None` once stopped.
    fn poll_timeout(&self) -> Option<Time>;

    /// Returns a time until which a driver may ignore `poll_timeout`, if each datagram wakes it.
    fn poll_idle_timeout(&mut self) -> Option<Time> {
        None
    }

    /// Replaces `datagram` with the next datagram and returns its destination.
    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr>;

    /// Returns the next event. The driver must carry out events in order.
    fn poll_event(&mut self) -> Option<ViewerEvent>;

    /// Returns the session that a new connection names, so that an overloaded splitter prefers it.
    fn get_session_id(&self) -> Option<SessionId> {
        None
    }

    /// Returns a snapshot of the state and the counters.
    fn get_status(&self) -> ViewerStatus;

    /// While this is false, the driver leaves control messages unread, as the `stop_reading`
    /// attack requires.
    #[cfg(feature = "lab")]
    fn is_reading_control(&self, _now: Time) -> bool {
        true
    }
}

/// The settings of one viewer. Start from [`ViewerConfig::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ViewerConfig {
    /// The stream to watch. It contains the root key that all content must lead to.
    pub stream: StreamId,
    /// The resolved addresses of the stream link.
    pub splitters: Vec<SocketAddr>,
    /// The link's `HOST:PORT` entries, from which a driver refreshes `splitters`. May be empty.
    pub splitter_names: Vec<String>,
    /// The key that signs relayed content. Its public key is the peer ID.
    pub identity: SecretKey,
    /// A monitor certificate for `identity`. A monitor checks the relay signature of every burst.
    pub monitor_credential: Option<Certificate>,
    /// The JSON Web Token from the broadcaster's login service, if the stream requires one.
    pub ticket: Option<String>,
    /// Caps the upload rate. With 0 the viewer only watches.
    pub max_upload_kbps: Option<u32>,
    /// Caps the teammates that the viewer talks to and that learn its address, as for a router with a
    /// small NAT table. The viewer then holds only its neighbors, at most 32, and relays to them.
    pub max_peer_count: Option<usize>,
    /// The name of the highest rendition to play. With `None` the viewer plays the highest of all, and with a
    /// name that the stream lacks, the lowest.
    pub max_rendition: Option<StreamName>,
    /// How the viewer reaches its teammates.
    pub peer_transport: PeerTransport,
    /// Whether the driver answers [`ViewerEvent::Fetch`] from an HTTP cache.
    pub has_cache: bool,
    /// Whether a [`proofcast_proto::wire::JoinProbe`] precedes the first connection. It costs a round trip,
    /// and spares an overloaded splitter five packets. It needs a driver that has UDP before its first join.
    pub probes_before_join: bool,
    /// The base URL of that cache, from the link. Only the driver reads it.
    pub cdn_url: Option<CdnUrl>,
    /// Whether the viewer requests the chunks that it lacks. Only the lab turns it off.
    pub(crate) is_repair_enabled: bool,
}

/// How a viewer exchanges datagrams with its teammates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum PeerTransport {
    /// At the addresses in the roster.
    Udp,
    /// At [`get_channel_address`]. The driver opens a channel for each [`ViewerEvent::PeerAdded`].
    DataChannels,
    /// The viewer sends no datagram at all, so no roster lists it. It plays from the cache or the splitter.
    None,
}

/// Returns the address that stands for the data channel to `peer_id`. Its port is 0, which no socket has.
pub fn get_channel_address(peer_id: PeerId) -> SocketAddr {
    (
        std::array::from_fn::<u8, 16, _>(|index| peer_id.0[index]),
        0,
    )
        .into()
}

/// What happened on a control connection.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub enum ControlEvent<'a> {
    /// Must precede `Opened` if the remote end's key is an edge's, which is shown no ticket that it could use.
    EdgeKey,
    /// The handshake is complete: the remote end holds a splitter key certified for the stream.
    Opened,
    /// Follows `Opened` with that key. A driver that cannot see it needs [`crate::Viewer::require_signed_welcomes`].
    Authenticated(proofcast_proto::PublicKey),
    /// One whole message arrived.
    Message(&'a [u8]),
    /// The connection ended or could not be made.
    Closed,
    /// An overloaded splitter has closed the connection before the handshake. Nothing authenticates this.
    Refused {
        /// When that splitter expects to have room.
        retry_after: std::time::Duration,
    },
}

/// An output of the viewer: a command for its driver, or a notification for the application.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum ViewerEvent {
    /// Open a control connection that is authenticated with the identity key.
    Connect {
        /// Identifies the connection in [`ViewerProtocol::handle_control`] and in events.
        connection: ConnectionId,
        /// The splitter's TCP address.
        address: SocketAddr,
    },
    /// Send one message on a control connection.
    SendControl {
        /// Identifies the connection in [`ViewerProtocol::handle_control`] and in events.
        connection: ConnectionId,
        /// The encoded message, without framing.
        message: Bytes,
    },
    /// Send what is queued on the connection, then close it.
    Disconnect {
        /// Identifies the connection in [`ViewerProtocol::handle_control`] and in events.
        connection: ConnectionId,
    },
    /// Fetch a resource from the cache. Every request must get its `handle_fetch`, at the latest
    /// after a timeout of a few seconds.
    Fetch {
        /// Identifies the response.
        request: FetchId,
        /// Relative to the cache's base URL.
        path: String,
        /// The bytes for a `Range` header. The whole body is an acceptable answer too.
        range: Option<Range<usize>>,
    },
    /// A data chunk passed verification. Chunks are verified in any order.
    ChunkVerified {
        /// The chunk's number.
        number: ChunkNumber,
    },
    /// The next whole packets of the stream, all from the verified chunk `number`.
    Play {
        /// The chunk's number.
        number: ChunkNumber,
        /// MPEG-TS packets of 188 bytes each.
        bytes: Bytes,
        /// Whether media is missing, or the source changes, before these packets. A gap in the feed
        /// is reported at the start of the block that contains it.
        follows_gap: bool,
    },
    /// The tables and parameter sets that preceded the packets still to be played.
    StartupHeader(Box<StartupHeader>),
    /// A splitter admitted the viewer or resumed its session.
    Joined {
        /// The address of the splitter's control connection.
        splitter: SocketAddr,
    },
    /// The viewer now follows another epoch.
    EpochChanged {
        /// The new epoch.
        epoch: Epoch,
    },
    /// The packets that follow are of another rendition, and begin with a keyframe. It has its own chunk numbers.
    RenditionChanged,
    /// Close the control connections to the holder of this key, and open no new ones.
    KeyRevoked(proofcast_proto::PublicKey),
    /// The viewer retries by itself unless the refusal is permanent.
    Refused(Refusal),
    /// The viewer retries. After [`crate::Viewer::require_signed_welcomes`], best through another gateway.
    WelcomeRejected(WelcomeError),
    /// A teammate was added to the roster.
    PeerAdded {
        /// The peer's public key.
        peer_id: PeerId,
    },
    /// A teammate left the roster or was expelled.
    PeerRemoved {
        /// The peer's public key.
        peer_id: PeerId,
    },
    /// A neighbor has called [`crate::Viewer::send_signalling`]. The payload is untrusted.
    Signalling {
        /// The peer's public key.
        peer_id: PeerId,
        /// What the neighbor sent.
        payload: Bytes,
    },
    /// `peer_id` sent content that the splitter did not sign.
    ForgeryRejected {
        /// The peer's public key.
        peer_id: PeerId,
        /// The chunk's number.
        number: ChunkNumber,
    },
    /// The ban of a peer that this viewer reported is durable.
    BanConfirmed {
        /// The peer's public key.
        peer_id: PeerId,
    },
}

/// A snapshot of a viewer's state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct ViewerStatus {
    /// The viewer's public key in hexadecimal.
    pub peer_id: String,
    /// The state of the session and of playback.
    pub state: ViewerState,
    /// Why no media plays, for display to the user. A driver fills it in.
    #[serde(default)]
    pub problem: Option<String>,
    /// How media reaches the viewer.
    pub path: MediaPath,
    /// The current epoch, or `None` before the first admission.
    pub epoch: Option<Epoch>,
    /// The name of the rendition that the viewer receives, or `None` before the first admission.
    #[serde(default)]
    pub rendition: Option<String>,
    /// Why that is not the highest of `renditions`.
    #[serde(default)]
    pub rendition_reason: Option<RenditionReason>,
    /// The current [`ViewerConfig::max_rendition`].
    #[serde(default)]
    pub max_rendition: Option<String>,
    /// The stream's renditions, lowest first.
    #[serde(default)]
    pub renditions: Vec<RenditionStatus>,
    /// The region in which the splitter has located the viewer, if any.
    #[serde(default)]
    pub region: Option<String>,
    /// The last measured rate of the downlink. It is measured only as far as the choice of a rendition needs.
    #[serde(default)]
    pub downlink_kbps: Option<u32>,
    /// The number of members in the team, the viewer included.
    pub team_size: usize,
    /// The number of teammates from which datagrams arrive.
    pub reachable_peer_count: usize,
    /// The uplink rate that is available for relaying, or `None` until measured.
    pub uplink_kbps: Option<u32>,
    /// Whether the path drops full-size datagrams, so that they are sent in two fragments.
    pub needs_small_datagrams: bool,
    /// Seconds of the live stream in which every chunk met the play deadline.
    pub error_free_second_count: u64,
    /// Seconds of the live stream with media that missed the play deadline or never arrived.
    pub errored_second_count: u64,
    /// Totals since the viewer was created.
    #[serde(flatten)]
    pub counters: ViewerCounters,
    #[serde(skip)]
    pub(crate) service: ServiceState,
}

/// One rendition of the stream, as the sealer has described it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct RenditionStatus {
    /// A value for [`ViewerConfig::max_rendition`].
    pub name: String,
    /// 0 in the first seconds of a stream, and on a stream with one rendition.
    pub bitrate_kbps: u32,
}

/// Why a viewer does not play the highest rendition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum RenditionReason {
    /// It plays the one that [`ViewerConfig::max_rendition`] names.
    Limit,
    /// [`ViewerConfig::max_rendition`] names none of the stream's renditions, so it plays the lowest.
    UnknownLimit,
    /// The feeds of the higher ones within its limit have stopped.
    FeedStopped,
    /// Its downlink is too slow for the next higher one, or has not been measured yet.
    Downlink,
    /// Chunks of a higher one have missed their deadline, although its downlink showed no queue.
    Delivery,
    /// It waits for a keyframe, or for room in a team of another rendition.
    SwitchPending,
}

/// What the last pong of the active splitter has said.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ServiceState {
    pub has_stream_started: bool,
    pub is_fallback_refused: bool,
}

/// The state of the session and of playback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum ViewerState {
    /// No splitter has admitted the viewer yet.
    #[default]
    Connecting,
    /// Media is being played.
    Watching,
    /// The splitter answers, but no media arrives.
    Waiting,
    /// No media arrives, and the splitter does not answer.
    Reconnecting,
    /// The viewer left or was refused permanently.
    Stopped,
    /// The match has ended, and no further media follows.
    Ended,
}

/// Totals since a viewer was created.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct ViewerCounters {
    /// Data chunks that passed verification.
    pub verified_chunk_count: u64,
    /// Chunks that arrived on request.
    pub repaired_chunk_count: u64,
    /// Chunks rebuilt from parity.
    pub decoded_chunk_count: u64,
    /// Chunks that the HTTP cache supplied first.
    pub fetched_chunk_count: u64,
    /// Requests for a block that the cache failed, or answered with an invalid body.
    pub failed_fetch_count: u64,
    /// Chunks that were left out of the output because they missed the play deadline.
    pub skipped_chunk_count: u64,
    /// Played blocks in which the source itself has a gap: a loss on every feed, or a change of encoder.
    pub discontinuity_count: u64,
    /// Chunks and manifests from teammates that failed verification.
    pub forged_chunk_count: u64,
    /// Teammates that were removed by an `Expel` signal.
    pub expelled_peer_count: u64,
    /// Requests sent to teammates and to the splitter.
    pub repair_request_count: u64,
    /// Requests that were refused or timed out, in whole or in part.
    pub failed_repair_request_count: u64,
    /// Turns that the viewer relayed to its team.
    pub relay_turn_count: u64,
    /// Bytes of the datagrams sent, without UDP and IP headers.
    pub uploaded_byte_count: u64,
    /// Bytes of the datagrams received, without UDP and IP headers.
    pub downloaded_byte_count: u64,
    /// The part of `downloaded_byte_count` that came from teammates.
    #[serde(default)]
    pub peer_byte_count: u64,
    /// The part of `downloaded_byte_count` that came from splitters.
    #[serde(default)]
    pub splitter_byte_count: u64,
    /// Bytes of the bodies received from the HTTP cache.
    #[serde(default)]
    pub cache_byte_count: u64,
    /// The received datagrams by outcome.
    pub datagrams: DatagramCounts,
}

/// Identifies one [`ViewerEvent::Fetch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(pub u64);

impl ViewerStatus {
    /// Returns the text for [`Self::problem`], given why the driver reaches no splitter, and the
    /// last answer to a join unless that was a welcome.
    pub fn describe_problem(
        &self,
        connection_error: Option<&str>,
        refusal: Option<Refusal>,
    ) -> Option<String> {
        let has_only_splitter = self.path == MediaPath::Tls && self.reachable_peer_count == 0;
        Some(match (self.state, connection_error, refusal) {
            // It plays only what arrived before the refusal.
            (ViewerState::Watching, ..)
                if self.service.is_fallback_refused && has_only_splitter =>
            {
                Refusal::FallbackExhausted.to_string()
            }
            (ViewerState::Watching | ViewerState::Ended, ..) => return None,
            (ViewerState::Waiting, ..) if self.service.is_fallback_refused => {
                Refusal::FallbackExhausted.to_string()
            }
            (ViewerState::Waiting, ..)
                if self.errored_second_count == 0 && !self.service.has_stream_started =>
            {
                "the splitter answers, but the stream has not started".to_owned()
            }
            (ViewerState::Waiting, ..) => "the splitter answers, but no media arrives".to_owned(),
            (_, Some(error), _) => error.to_owned(),
            (_, _, Some(refusal)) if refusal != Refusal::FallbackExhausted => refusal.to_string(),
            _ => "no splitter has answered yet".to_owned(),
        })
    }
}

impl ViewerConfig {
    /// Returns the settings of a viewer without a ticket and without limits.
    pub fn new(stream: StreamId, splitters: Vec<SocketAddr>, identity: SecretKey) -> Self {
        Self {
            stream,
            splitters,
            splitter_names: Vec::new(),
            identity,
            monitor_credential: None,
            ticket: None,
            max_upload_kbps: None,
            max_peer_count: None,
            max_rendition: None,
            peer_transport: PeerTransport::Udp,
            has_cache: false,
            probes_before_join: false,
            cdn_url: None,
            is_repair_enabled: true,
        }
    }

    /// The broadcaster pays for a monitor's upload, so by default a monitor only watches.
    pub(crate) fn get_upload_limit_kbps(&self) -> Option<u32> {
        (self.max_upload_kbps).or(self.monitor_credential.as_ref().map(|_| 0))
    }
}
