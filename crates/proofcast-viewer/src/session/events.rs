//! The inputs and outputs of a splitter session.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use proofcast_proto::PeerId;
use proofcast_proto::wire::{MeshNotice, PlaybackReport, PlayedPosition, RosterUpdate};

use crate::api::ViewerEvent;
use crate::egress::UplinkSample;
use crate::messages::{OutgoingSignal, StreamUpdate};

/// An output of the session, for the driver or for another part.
#[derive(Debug, PartialEq)]
pub(crate) enum SessionEvent {
    Driver(ViewerEvent),
    Signal(OutgoingSignal),
    Stream(StreamUpdate),
    /// A sealed datagram, for a splitter whose session has ended.
    Datagram(Vec<u8>, SocketAddr),
    /// The next change of the roster.
    Roster(RosterUpdate),
    Mesh(MeshNotice),
    /// The splitter has expelled these proven forgers.
    Expelled(Vec<PeerId>),
    Signalling(proofcast_proto::Slot, Bytes),
    /// A splitter admitted the viewer or resumed its session.
    Admitted,
    /// A splitter has said what it knows against the cache's stream, or none is reachable.
    CacheCheckFinished,
    /// What the viewer has taken from its cache before its admission must not be played.
    CachedStreamRejected,

    /// The updates that follow are of another rendition.
    RenditionEntered,
    /// Another splitter of the group has become active.
    SplitterChanged,
    /// Another splitter of the group than the viewer's is active too.
    RivalHeard,
    /// The NAT has given the viewer another public address.
    AddressChanged,
    /// The route to the splitter has become longer, and the last samples took that for queues.
    RouteGrown,
    UplinkSample(UplinkSample),
    /// How long a pong waited in the downlink's queue.
    DownlinkSample(Duration),
    /// A datagram from a connection, not authenticated yet.
    TunneledDatagram(proofcast_proto::ConnectionId, Bytes),
    /// It has arrived from this address before the welcome.
    EarlyDatagram(std::net::SocketAddr, Bytes),
    /// The splitter has attested an accusation, and the ban is not durable yet.
    BanPending {
        accused: PeerId,
        proof: Bytes,
    },
    BanConfirmed(PeerId),
}

/// The state of other parts that a join reports in order to resume a session.
#[derive(Default)]
pub(crate) struct ResumeState {
    /// See [`proofcast_proto::wire::Join::max_bitrate_kbps`].
    pub max_bitrate_kbps: Option<u32>,
    pub playback_reports: Vec<PlaybackReport>,
    pub played: Option<PlayedPosition>,
}
