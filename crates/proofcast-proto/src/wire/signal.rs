//! Datagram messages that carry no media.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::PlaybackReport;
use crate::cache::BlockKeyPair;
use crate::{
    Accusation, Acknowledgement, BlockId, Epoch, EpochCertificate, Revocation, Segment, Time,
};

/// About one block. A multiple of the viewer's tick.
pub const RECEIPT_INTERVAL: Duration = Duration::from_millis(160);

/// Detects a crashed relay in a small team, or a NAT rebinding, within the play deadline.
pub const MIN_PING_INTERVAL: Duration = Duration::from_millis(800);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Signal {
    /// Between members: opens and refreshes NAT mappings.
    Hello(Hello),
    /// Between members: asks for proof that the sender receives at an address outside the roster.
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    /// Between members: filler for measuring the sender's uplink.
    Padding,
    /// To a member or the splitter.
    RepairRequest(RepairRequest),
    /// Answers a request that is `missing_count` contents short of what it asked for.
    Unavailable {
        request_id: u8,
        missing_count: u8,
    },
    /// Between members: asks for the data chunks in `chunk_mask` of every block for a short lease.
    Subscribe {
        chunk_mask: u64,
        includes_manifests: bool,
    },
    /// From a viewer to a splitter.
    Ping(Ping),
    Pong(Pong),
    /// From a sampled viewer to the splitter, for the latest blocks.
    Receipts(Vec<Receipt>),
    /// From a standby that misses heartbeats: asks for the newest manifest of `epoch`.
    LivenessProbe {
        epoch: Epoch,
        sent_at: Time,
    },
    LivenessReply {
        probe_sent_at: Time,
        manifest: Option<Bytes>,
    },
    /// From a viewer to a splitter that still serves or probes an older epoch.
    Superseded(Box<EpochCertificate>),
    /// From the splitter: asks for a ping now, to learn whether the viewer has crashed.
    PingRequest,
    /// Part of the [`crate::ControlStream`] between a viewer and the active splitter. It carries
    /// [`super::Notice`]s to the viewer, and encoded proofs to the splitter.
    Segment(Segment),
    /// From a viewer: a relay signature on a number that the splitter has not issued.
    Accusation(Box<Accusation>),
    /// From any splitter of the group.
    Revocation(Box<Revocation>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub needs_reply: bool,
    /// False while the sender is fed by subscriptions.
    pub accepts_bursts: bool,
    /// Whether the sender's uplink is fit for answering repair requests.
    pub serves_repair: bool,
}

/// Asks for any `count` of the chunks in `chunk_mask`, lowest index first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub id: u8,
    pub block: BlockId,
    pub chunk_mask: u64,
    pub count: u8,
    pub includes_manifest: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ping {
    pub id: u16,
    /// The cookie of this splitter's last pong, which proves the viewer's address. All splitters
    /// compute the same cookie for the same session and address.
    pub cookie: [u8; 8],
    pub epoch: Epoch,
    /// Confirms the last roster from the control connection, after which deltas may follow.
    pub roster_version: u32,
    /// Of the viewer's control stream.
    pub acknowledgement: Option<Acknowledgement>,
    /// The shortest round trip to a splitter.
    pub round_trip_ms: u16,
    /// The measured uplink: `None` until measured, 0 if the viewer does not relay.
    pub uplink_kbps: Option<u32>,
    pub needs_small_datagrams: bool,
    /// Set while the teammates that the viewer reaches do not supply the stream.
    pub needs_direct_feed: bool,
    /// Set while an HTTP cache works for the viewer, which then needs no direct feed even without UDP.
    pub has_cache: bool,
    /// Set if the viewer's link names a cache.
    pub needs_block_keys: bool,
    pub is_padded: bool,
    pub needs_padded_reply: bool,
    pub playback_report: Option<PlaybackReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pong {
    pub ping_id: u16,
    pub cookie: [u8; 8],
    /// When the ping arrived, on the splitter's clock.
    pub received_at: Time,
    /// The next block to be sealed. A standby sends `None`.
    pub next_block: Option<BlockId>,
    /// How long after a block is sealed its bursts are late.
    pub max_burst_delay_ms: u16,
    /// When the splitter expects the next ping.
    pub ping_interval_ms: u16,
    /// Whether the viewer is to send receipts.
    pub is_sampled: bool,
    /// Wrapping count of the roster updates sent on the control connection, if there is one.
    pub roster_update_count: Option<u8>,
    pub is_fed_directly: bool,
    /// The sequence of the ping's playback report, if that has been counted.
    pub acknowledged_report: Option<u16>,
    /// Whether this splitter has sealed any media.
    pub has_stream_started: bool,
    /// On a ticketed stream, from the active splitter to a proven address of a member with a cache.
    pub block_keys: Option<BlockKeyPair>,
    pub is_padded: bool,
}

/// Which bursts of a block have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub block: BlockId,
    pub chunk_mask: u64,
    pub manifest_mask: u8,
    /// Whether the viewer still lacks data of the block.
    pub is_incomplete: bool,
}

impl Signal {
    /// Returns whether the datagram is padded to the size of a relayed chunk.
    pub fn is_padded(&self) -> bool {
        matches!(
            self,
            Self::Padding
                | Self::Ping(Ping {
                    is_padded: true,
                    ..
                })
                | Self::Pong(Pong {
                    is_padded: true,
                    ..
                })
        )
    }
}

impl Ping {
    /// Returns whether the claimed uplink is within an eighth of `uplink_kbps`.
    pub fn has_similar_uplink(&self, uplink_kbps: Option<u32>) -> bool {
        match (self.uplink_kbps, uplink_kbps) {
            (Some(claimed), Some(known)) => claimed.abs_diff(known) <= known / 8,
            (claimed, known) => claimed == known,
        }
    }
}

impl RepairRequest {
    /// Yields what to send given the chunks in `available_mask`: `None` for the manifest, then indices.
    pub fn select_contents(
        &self,
        available_mask: u64,
    ) -> impl Iterator<Item = Option<usize>> + use<> {
        let indices =
            crate::id::iterate_mask(self.chunk_mask & available_mask).take(self.count.into());
        self.includes_manifest
            .then_some(None)
            .into_iter()
            .chain(indices.map(Some))
    }

    /// Returns the signal that completes a reply of `sent_count` contents, if it is short.
    pub fn create_shortfall_signal(&self, sent_count: u8) -> Option<Signal> {
        let missing_count = self.count.saturating_add(self.includes_manifest.into()) - sent_count;
        (missing_count > 0).then_some(Signal::Unavailable {
            request_id: self.id,
            missing_count,
        })
    }
}
