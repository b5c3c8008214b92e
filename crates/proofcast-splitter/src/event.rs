//! What a driver gives to a splitter and gets from it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofcast_cluster::NodeEntry;
pub use proofcast_cluster::records::{Ban, BanKey, DurableRecord};
use proofcast_proto::wire::Refusal;
use proofcast_proto::{
    BlockId, ConnectionId, Epoch, EpochCertificate, PeerId, PublicKey, RenditionIndex, SealedBlock,
    Time, Verdict,
};

use crate::match_tracker::MatchState;

/// From a viewer's control connection.
#[derive(Clone, Copy, Debug)]
pub enum ConnectionEvent<'a> {
    /// The remote end has proven that it holds the key `peer_id`, which passes [`PeerId::is_valid`].
    /// That check costs more than the rest of a join, so it belongs to the handshake. `queue_delay` is
    /// how long the connection has waited for the splitter's threads since its handshake was granted.
    Opened {
        address: SocketAddr,
        peer_id: PeerId,
        queue_delay: Duration,
    },
    /// Follows `Opened` for a browser, which reaches the splitters in the family of this address.
    GatewayAddress(SocketAddr),
    Message(&'a [u8]),
    Closed,
}

/// From the link to the process at an index of the [`proofcast_cluster::NodeTable`].
#[derive(Clone, Debug)]
pub enum ServerEvent<'a> {
    /// A node that the config lacks has dialed this process, and has the next index.
    Added(NodeEntry),
    /// The link on which this process sends to the node is up. Messages were dropped while it was down.
    Opened,
    /// The sender has proven that it holds the certified key `key`, which for a core node is no edge's key.
    /// A driver passes the whole envelope, and the coordinator gets the message of its channel.
    Message { key: PublicKey, bytes: &'a [u8] },
    /// The process's name now resolves to these addresses.
    Resolved(Vec<SocketAddr>),
    /// Its host refused a connection, so nothing need wait for that process.
    Refused,
}

/// From the store.
#[derive(Clone, Debug)]
pub enum StoreEvent {
    /// The first epoch of the range that [`SplitterEvent::ReserveEpochs`] asked for.
    EpochsReserved(Epoch),
    /// The answer in place of a range, while a crash loop has run the epochs far ahead of the clock.
    SingleEpochReserved(Epoch),
    /// A record from the spool, which the driver has queued for the store again. Pass it before any
    /// other input.
    RecordRecovered(DurableRecord),
    /// The bytes of an earlier process's last [`SplitterEvent::SpoolQuarantine`]. Pass them at the start too.
    QuarantineRecovered(Bytes),
    /// A stored record other than a ban.
    RecordStored(DurableRecord),
    /// The stored times of the bans in the next [`Self::BansStored`], in Unix milliseconds.
    BanTimesStored(Vec<(BanKey, u64)>),
    /// The spool has synced the bans of these peers to the disk.
    BansSpooled(Vec<PeerId>),
    /// Bans that are durable, whichever process stored them.
    BansStored(Vec<BanKey>),
    /// The proof of a stored ban, for other processes that cannot reach the store.
    ProofStored { peer_id: PeerId, proof: Bytes },
    /// Every record that was stored at `read_at` has been passed in. The splitter admits
    /// nobody before the first such event, and waits for another after a pause, so send one after each poll.
    BansLoaded { read_at: Time },
    /// One record of the directory, as published by [`SplitterEvent::PublishGroup`].
    GroupRecord(Bytes),
}

/// From the operator or the host.
#[derive(Clone, Debug)]
pub enum Command {
    /// Offers the teams to a standby. The splitter serves until [`crate::Coordinator::is_shutdown_complete`].
    Shutdown,
    /// While draining, the group sends its viewers to the other groups that have vacancies.
    SetDraining(bool),
    /// On an edge: becomes [`SplitterEvent::StoreFigures`] at the core nodes.
    SubmitFigures(Bytes),
    /// Starts [`SplitterEvent::Publish`], for a process with an HTTP origin.
    EnablePublications,
    /// A cache has just asked that origin for the stream.
    RecordOriginRequest,
    /// Sets the wall time against which certificates expire.
    SetUnixTime { seconds: u64 },
    /// Sets the clock that dates bans, commands and live documents. Without it, the driver dates the
    /// bans, and [`Self::SetUnixTime`] the others.
    SetWallClock { unix_ms: u64 },
}

/// What a driver is to carry out, or may log.
#[derive(Clone, Debug)]
pub enum SplitterEvent {
    SendControl {
        connection: ConnectionId,
        message: Bytes,
    },
    /// Send what is queued on the connection, then close it.
    Disconnect {
        connection: ConnectionId,
    },
    /// Send this envelope to the node with that index. While that link is down, drop the message.
    SendServer {
        server_index: usize,
        message: Bytes,
    },
    /// Reserve `count` consecutive epochs above `minimum` and above the Unix time in seconds, retrying
    /// until the store answers. Answer with [`StoreEvent::EpochsReserved`].
    ReserveEpochs {
        minimum: Epoch,
        count: u32,
    },
    /// The active splitter was asked to stop, and no standby is ready to take over.
    NoSuccessor,
    /// Spool the ban, and store it unless this is an edge, retrying until it is durable. Answer with [`StoreEvent::BansSpooled`]
    /// and [`StoreEvent::BansStored`].
    CommitBan(Ban),
    /// Spool the record, and write it to the store whenever that lacks it.
    MergeRecord(DurableRecord),
    /// Keep these bytes on disk in place of the previous and the recovered ones, but not in the store.
    /// They encode the records whose senders may be revoked, and are empty once none is left.
    SpoolQuarantine(Bytes),
    /// On an edge: discard the bans that the spool has so far, because the core has answered them.
    ReleaseSpool,
    /// An edge of `group_name` has sent these figures for the match's report.
    StoreFigures {
        group_name: String,
        figures: Bytes,
    },
    /// Replace this group's record in the store's directory.
    PublishGroup {
        name: String,
        record: Bytes,
    },
    /// A match has started or ended.
    MatchChanged(MatchState),
    /// The process became active under `epoch`, or a standby of it.
    RoleChanged {
        is_active: bool,
        epoch: Epoch,
    },
    BlockSealed {
        rendition: RenditionIndex,
        block: BlockId,
        manifest: Bytes,
    },
    /// Serve this at the HTTP origin.
    Publish(Publication),
    Admitted {
        peer_id: PeerId,
        team_index: usize,
    },
    JoinRefused {
        peer_id: PeerId,
        refusal: Refusal,
    },
    /// The member was moved to another team.
    Moved {
        peer_id: PeerId,
        team_index: usize,
    },
    Demoted {
        peer_id: PeerId,
    },
    /// A report proved a forgery. The identity is refused from now on.
    ForgeryProven(Verdict),
    /// Close the links to the processes that hold this key, and accept no new ones.
    KeyRevoked(PublicKey),
    /// A banned member was removed from its team.
    Expelled {
        peer_id: PeerId,
    },
    /// A team's uplinks have stopped, or have resumed, carrying the stream by themselves.
    CapacityChanged {
        team_index: usize,
        has_deficit: bool,
    },
}

#[derive(Clone, Debug)]
pub enum Publication {
    /// An own or a predecessor's block, with the certificate of its epoch.
    Block {
        certificate: Box<EpochCertificate>,
        block: Arc<SealedBlock>,
    },
    /// Replaces the previous one. `next_block` is `None` after the last block of a match.
    LiveDocument {
        rendition: RenditionIndex,
        lineage: Epoch,
        next_block: Option<BlockId>,
        /// Whether it also answers the viewers that ask for the document of any lineage.
        serves_any_lineage: bool,
        body: Bytes,
    },
}

impl Publication {
    pub fn get_rendition(&self) -> RenditionIndex {
        match self {
            Self::Block { certificate, .. } => certificate.rendition(),
            Self::LiveDocument { rendition, .. } => *rendition,
        }
    }
}
