//! The active splitter's epoch: its signing key, its place in the feed and its recent blocks.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::SplitterConfig;
use super::alignment::Anchor;
use super::feed::Feed;
use crate::rate_limit::compute_send_duration;
use crate::time::millis;
use crate::wire::EpochStart;
use crate::{
    BlockHeader, BlockId, CHUNK_SIZE, DeliveryConfig, Epoch, EpochCertificate, SealedBlock,
    SecretKey, Time, VerifiedEpoch,
};

/// A backlog is sealed at this multiple of the stream rate, within limits that keep it from flooding
/// the relays. The upper one is also the highest supported stream rate.
const CATCH_UP_FACTOR: f64 = 3.0;
const MIN_SEAL_RATE_KBPS: f64 = 8_000.0;
const MAX_SEAL_RATE_KBPS: f64 = 20_000.0;

/// A stream near the upper limit may exceed it by this factor, or its peaks would accumulate.
const PEAK_MARGIN_FACTOR: f64 = 1.4;

/// A larger backlog is sealed just fast enough that no byte waits for more than this part of the
/// play deadline. A higher rate would overflow narrow downlinks.
const MAX_BACKLOG_DEADLINE_RATIO: f64 = 0.6;

const BLOCK_RETENTION: Duration = millis(4_500);

/// Viewers keep blocks long enough to serve a start point of this age.
const MAX_START_POINT_AGE: Duration = millis(2_500);

/// How far back a viewer from another group starts, to find the bytes that it played last.
const MOVE_OVERLAP: Duration = millis(1_200);

/// A block sealed this long ago no longer needs its splitter: viewers have noticed what they lack,
/// and redispatch or repair has answered.
pub(super) const DELIVERY_TIME: Duration = millis(450);

/// The same for a block that was reported short. Resending more would overload a team that is short
/// of uplink.
const SHORT_BLOCK_DELIVERY_TIME: Duration = millis(750);

/// A viewer ignores turns of an epoch whose announcement has not reached it.
const ANNOUNCEMENT_LEAD: Duration = millis(30);

/// Control connections that a splitter accepts per millisecond after a takeover, beside its media.
const RECONNECTS_PER_MILLISECOND: usize = 8;
const MIN_RECONNECT_WINDOW_MS: usize = 1_000;
const MAX_RECONNECT_WINDOW_MS: usize = 20_000;

pub(super) struct Tenure {
    pub epoch: VerifiedEpoch,
    pub resume_point: ResumePoint,
    pub next_block: BlockId,
    pub anchor: Option<Anchor>,
    pub started_at: Time,
    pub next_announcement_at: Time,
    /// When any member was last heard.
    pub heard_at: Time,
    key: SecretKey,
    first_block: BlockId,
    first_position: u64,
    blocks: VecDeque<Arc<SealedBlock>>,
    sealed_at: Time,
    earliest_seal_at: Time,
    has_backlog: bool,
}

/// Where in the feed and the timeline the next block starts.
#[derive(Clone, Copy)]
pub(super) struct ResumePoint {
    pub timeline: Epoch,
    pub feed_position: u64,
    /// Added (wrapping) to a feed position, it gives the position in the timeline.
    pub offset: u64,
}

impl ResumePoint {
    fn get_timeline_position(&self) -> u64 {
        self.feed_position.wrapping_add(self.offset)
    }
}

impl Tenure {
    pub fn new(
        now: Time,
        config: &SplitterConfig,
        key: SecretKey,
        epoch: Epoch,
        lineage: Epoch,
        resume_point: ResumePoint,
    ) -> Self {
        let certificate = EpochCertificate::issue(
            config.stream,
            &config.key,
            config.certificate.clone(),
            epoch,
            lineage,
            key.public_key(),
        );
        let first_block = BlockId::new(
            epoch,
            if epoch == lineage {
                config.first_block_sequence
            } else {
                0
            },
        );
        Self {
            epoch: certificate
                .verify(config.stream)
                .expect("the splitter certificate was validated at start"),
            resume_point,
            next_block: first_block,
            anchor: None,
            started_at: now,
            next_announcement_at: now,
            heard_at: now,
            key,
            first_block,
            first_position: resume_point.get_timeline_position(),
            blocks: VecDeque::new(),
            sealed_at: Time::MIN,
            has_backlog: false,
            earliest_seal_at: now + ANNOUNCEMENT_LEAD,
        }
    }

    pub fn create_start(&self, now: Time, address: SocketAddr, viewer_count: usize) -> EpochStart {
        EpochStart {
            certificate: self.epoch.certificate().clone(),
            address,
            timeline: self.resume_point.timeline,
            first_block: self.first_block,
            first_position: self.first_position,
            sent_at: now,
            reconnect_window_ms: (viewer_count / RECONNECTS_PER_MILLISECOND)
                .clamp(MIN_RECONNECT_WINDOW_MS, MAX_RECONNECT_WINDOW_MS)
                as u16,
        }
    }

    /// Returns whether the epoch's block numbers are used up.
    pub fn is_exhausted(&self) -> bool {
        self.next_block.sequence() == BlockId::MAX_SEQUENCE
    }

    /// A block is sealed at every interval even if it is empty, so silence always means failure.
    pub fn get_seal_time(&self, end_position: u64, delivery: &DeliveryConfig) -> Time {
        let pending_size = end_position.saturating_sub(self.resume_point.feed_position);
        if self.is_exhausted() {
            Time::MAX
        } else if self.has_backlog
            || pending_size >= u64::from(delivery.block_chunk_count) * CHUNK_SIZE as u64
        {
            self.earliest_seal_at
        } else {
            self.earliest_seal_at
                .max(self.sealed_at + millis(delivery.block_interval_ms.into()))
        }
    }

    /// Seals the next block, from the bytes of `feed` before `end_position`.
    /// `count_parity` maps its data chunk count to its parity chunk count.
    pub fn seal_block(
        &mut self,
        now: Time,
        feed: &mut Feed,
        end_position: u64,
        delivery: &DeliveryConfig,
        count_parity: impl FnOnce(usize) -> usize,
    ) -> Arc<SealedBlock> {
        let point = &mut self.resume_point;
        point.feed_position = point
            .feed_position
            .max(feed.find_position(now - millis(delivery.play_deadline_ms.into())));
        // After a takeover, a feed that lags may not have reached the resume point yet.
        let start = point.feed_position.min(end_position);
        let first_arrival = feed.find_arrival(point.feed_position).unwrap_or(now);
        // A block is skipped at the deadline of its first byte, so a backlog is cut into short ones.
        let max_span = millis(delivery.block_interval_ms.into()) * 3 / 2;
        let cut_position = feed
            .find_position(first_arrival + max_span)
            .clamp(start, end_position);
        self.has_backlog = cut_position < end_position;
        let max_length = delivery.block_chunk_count as usize * CHUNK_SIZE;
        let media = feed.copy_bytes(start, max_length.min((cut_position - start) as usize));
        let age = now - first_arrival;
        let header = BlockHeader {
            block: self.next_block,
            position: point.get_timeline_position(),
            sealed_at: now,
            age_ms: age.as_millis() as u16,
        };
        point.feed_position += media.len() as u64;
        self.next_block = self.next_block.get_next();
        self.sealed_at = now;
        let seal_rate_kbps = select_seal_rate(now, feed, point.feed_position, delivery);
        self.earliest_seal_at = now + compute_send_duration(media.len(), seal_rate_kbps);
        self.anchor = Anchor::new(header.position, &media).or(self.anchor);

        let parity_count = count_parity(media.len().div_ceil(CHUNK_SIZE));
        let block = Arc::new(SealedBlock::seal(
            self.epoch.stream(),
            &self.key,
            header,
            media.into(),
            parity_count,
        ));
        feed.share_bytes(start, &block.media);
        while self
            .blocks
            .pop_front_if(|oldest| now - oldest.header.sealed_at > BLOCK_RETENTION)
            .is_some()
        {}
        self.blocks.push_back(block.clone());
        block
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Arc<SealedBlock>> {
        self.blocks
            .get(usize::try_from(id.0.checked_sub(self.blocks.front()?.header.block.0)?).ok()?)
    }

    /// Returns the timeline position from which a successor must send again. `short_block` is the oldest
    /// one that a team may still lack.
    pub fn get_delivered_position(&self, now: Time, short_block: Option<BlockId>) -> u64 {
        let first_undelivered = self.blocks.iter().find(|block| {
            let is_short = short_block.is_some_and(|id| id <= block.header.block);
            now - block.header.sealed_at
                < if is_short {
                    SHORT_BLOCK_DELIVERY_TIME
                } else {
                    DELIVERY_TIME
                }
        });
        first_undelivered.map_or(self.resume_point.get_timeline_position(), |block| {
            block.header.position
        })
    }

    /// Returns the block at which a joining viewer starts, and when it was sealed.
    pub fn select_start_block(
        &self,
        now: Time,
        start_position: Option<u64>,
        is_moving: bool,
    ) -> (BlockId, Time) {
        let start_position =
            start_position.map(|position| position.wrapping_add(self.resume_point.offset));
        let block = self.blocks.iter().find(|block| {
            let BlockHeader {
                position,
                sealed_at,
                ..
            } = block.header;
            let has_start_point = start_position.is_some_and(|start| {
                (position..position + block.media.len() as u64).contains(&start)
            });
            if is_moving {
                now - sealed_at <= MOVE_OVERLAP
            } else {
                has_start_point && now - sealed_at <= MAX_START_POINT_AGE
            }
        });
        block.map_or((self.next_block, now), |block| {
            (block.header.block, block.header.sealed_at)
        })
    }
}

/// Returns the rate in kb/s at which the bytes of `feed` from `position` are sealed.
fn select_seal_rate(now: Time, feed: &Feed, position: u64, delivery: &DeliveryConfig) -> u32 {
    let stream_kbps = feed.get_sustained_rate_kbps(now);
    let max_age = millis(delivery.play_deadline_ms.into()).mul_f64(MAX_BACKLOG_DEADLINE_RATIO);
    (stream_kbps * CATCH_UP_FACTOR)
        .clamp(MIN_SEAL_RATE_KBPS, MAX_SEAL_RATE_KBPS)
        .max(stream_kbps * PEAK_MARGIN_FACTOR)
        .max(
            feed.get_required_rate_kbps(now, position, max_age)
                .min(feed.rate_kbps() * CATCH_UP_FACTOR),
        )
        .min(MAX_SEAL_RATE_KBPS * PEAK_MARGIN_FACTOR) as u32
}
