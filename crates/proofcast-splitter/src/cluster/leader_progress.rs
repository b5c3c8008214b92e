//! How far the active splitter has sealed and delivered, as a standby knows it from heartbeats,
//! replicated manifests, and the manifests that viewers show.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::block_archive::INCOMPLETE_BLOCK_DELIVERY_TIME;
use crate::server_message::ActiveState;
use proofcast_cluster::RETENTION;
use proofcast_proto::{
    BlockId, ClockOffset, Manifest, Time, VerifiedEpoch, VerifiedManifest, millis,
};

/// One and a half of the longest block interval.
const MAX_BLOCK_SPAN: Duration = millis(300);

#[derive(Default)]
pub struct LeaderProgress {
    clock: ClockOffset,
    blocks: BTreeMap<BlockId, KnownBlock>,
    /// From the last heartbeat, with the local time at which that was sent.
    delivered: Option<(u64, Time)>,
    media_sealed_at: Option<Time>,
}

pub struct KnownBlock {
    pub manifest: VerifiedManifest,
    /// In local time.
    pub sealed_at: Time,
}

impl LeaderProgress {
    /// `media_idle` is the time from the leader's last media to the sending of the heartbeat, which
    /// can precede `now` by seconds after a partition.
    pub fn apply_heartbeat(
        &mut self,
        now: Time,
        state: &ActiveState,
        media_idle: Option<Duration>,
    ) {
        self.clock.add_sample(state.sent_at, now);
        let sent_at = self.convert_time(state.sent_at);
        self.delivered = Some((state.delivered_position, sent_at));
        self.media_sealed_at = (self.media_sealed_at).max(media_idle.map(|idle| sent_at - idle));
    }

    /// Returns the local seal time if `bytes` are a genuine manifest of `epoch`.
    pub fn record_manifest(
        &mut self,
        now: Time,
        epoch: &VerifiedEpoch,
        bytes: Bytes,
    ) -> Option<Time> {
        let header = *Manifest::parse(bytes.clone()).ok()?.header();
        if let Some(known) = self.blocks.get(&header.block) {
            return (*known.manifest.as_bytes() == bytes).then_some(known.sealed_at);
        }
        let manifest = VerifiedManifest::verify(epoch, header.block, bytes)?;
        self.clock.add_sample(header.sealed_at, now);
        let sealed_at = self.convert_time(header.sealed_at);
        if manifest.length() > 0 {
            self.media_sealed_at = self.media_sealed_at.max(Some(sealed_at));
        }
        // The newest block with media locates the end of the timeline for as long as it is the newest.
        let newest_at = self.media_sealed_at.unwrap_or(sealed_at);
        self.blocks
            .retain(|_, block| match block.manifest.length() {
                0 => sealed_at - block.sealed_at < INCOMPLETE_BLOCK_DELIVERY_TIME,
                _ => newest_at - block.sealed_at < RETENTION,
            });
        self.blocks.insert(
            header.block,
            KnownBlock {
                manifest,
                sealed_at,
            },
        );
        Some(sealed_at)
    }

    /// Converts a time on the leader's clock.
    pub fn convert_time(&self, time: Time) -> Time {
        self.clock.convert_time(time)
    }

    /// Returns a time by which the last media that the leader sealed was due.
    pub fn get_media_end_time(&self) -> Option<Time> {
        let sealed_at = self.media_sealed_at?;
        let block = self.list_blocks().find(|block| block.manifest.length() > 0);
        Some(
            sealed_at
                - block.map_or(Duration::ZERO, |block| {
                    block.sealed_at - (block.get_start_time() + MAX_BLOCK_SPAN)
                }),
        )
    }

    /// Returns the time of the leader's latest heartbeat or block. What it did after that is unknown.
    pub fn get_observation_time(&self) -> Option<Time> {
        let sealed_at = self.list_blocks().next().map(|block| block.sealed_at);
        sealed_at.max(self.delivered.map(|(_, sent_at)| sent_at))
    }

    /// Yields the known blocks, newest first.
    pub fn list_blocks(&self) -> impl Iterator<Item = &KnownBlock> {
        self.blocks.values().rev()
    }

    /// Returns the position from which a successor must send again, if anything is known of it.
    pub fn get_resume_position(&self) -> Option<u64> {
        // Viewers compare the repeated media with what they have played, so empty blocks do not count.
        let newest = self.list_blocks().find(|block| block.manifest.length() > 0);
        let newest_at = newest.map(|block| block.sealed_at);
        // A leader that is cut off serves on after its last heartbeat.
        let newest_delivered = (self.list_blocks())
            .find(|block| Some(block.sealed_at + INCOMPLETE_BLOCK_DELIVERY_TIME) <= newest_at);
        let oldest = self.list_blocks().last();
        (self.delivered.map(|(position, _)| position))
            .max(newest_delivered.map(|block| block.get_end_position()))
            .or(oldest.map(|block| block.manifest.header().position))
    }

    /// Returns a position that the leader had reached, and when.
    pub fn find_last_position(&self) -> Option<(u64, Time)> {
        let newest =
            (self.list_blocks().next()).map(|block| (block.get_end_position(), block.sealed_at));
        newest.or((self.delivered)
            .map(|(position, sent_at)| (position, sent_at - INCOMPLETE_BLOCK_DELIVERY_TIME)))
    }
}

impl KnownBlock {
    fn get_end_position(&self) -> u64 {
        self.manifest.header().position + self.manifest.length() as u64
    }

    /// Returns when the block's first packet was due.
    fn get_start_time(&self) -> Time {
        self.sealed_at - millis(self.manifest.header().age_ms.into())
    }
}
