//! Pull repair: asks teammates, and last the splitter, for what the bursts did not bring.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::{Recipient, Viewer};
use crate::id::iterate_mask;
use crate::time::millis;
use crate::wire::{RepairRequest, Signal};
use crate::{BlockId, ChunkNumber, ContentKind, Slot, Time};

/// Repair starts when this share of a block's bursts has usually arrived. An earlier start fetches
/// chunks that are still on their way.
const ARRIVAL_QUANTILE: f64 = 0.98;
const ARRIVAL_STEP: Duration = millis(3);
const INITIAL_ARRIVAL_DELAY: Duration = millis(250);
const MIN_ARRIVAL_DELAY: Duration = millis(30);

/// Later arrivals do not move the estimate, so relays that delay on purpose cannot postpone repair.
const MAX_ARRIVAL_EXCESS: Duration = millis(150);

/// Small requests spread the load and limit what one silent member can cost.
const CHUNKS_PER_REQUEST: usize = 5;

/// The requests of one round trip add up to this rate, which fills a 12 Mb/s downlink, or to a
/// multiple of the stream's rate, so that a viewer that has fallen behind catches up.
const MIN_CHUNKS_PER_SECOND: f64 = 1_000.0;
const CATCH_UP_FACTOR: f64 = 2.5;

/// A reply that arrives in part indicates an overflowing downlink, which silence does not. The
/// request rate then falls by the factor, and each chunk that arrives raises it by the increase.
const WINDOW_DECREASE_FACTOR: f64 = 0.85;
const WINDOW_INCREASE: f64 = 0.003;
const MIN_WINDOW_RATIO: f64 = 0.1;

/// What a teammate's access link and send queue add to the round trip to the splitter.
const PEER_DELAY: Duration = millis(70);

/// A larger deficit is neither requested twice nor, as a whole, from the splitter.
const MAX_SMALL_DEFICIT: usize = 8;

/// A viewer that few bursts reach asks for a direct feed when a block is far from complete after
/// this part of the play deadline, and tries its teammates again after the duration.
const DIRECT_FEED_DEADLINE_RATIO: f64 = 0.4;
const DIRECT_FEED_DURATION: Duration = millis(10_000);

/// After repeated failures the same deficit is requested from this many sets of members at once.
const MAX_REDUNDANCY: usize = 3;

const INITIAL_RESPONSE_TIME: Duration = millis(120);
const MIN_TIMEOUT: Duration = millis(80);

/// The longest timeout exceeds the path's round trip by this much.
const MAX_TIMEOUT_MARGIN: Duration = millis(600);

/// The splitter is asked when no more than this many timeouts remain before the deadline.
const LAST_RESORT_TIMEOUT_COUNT: u32 = 3;

pub(super) struct Repair {
    pub direct_feed_until: Time,
    /// To a typical teammate, without queues.
    round_trip: Duration,
    requests: Vec<PendingRequest>,
    /// The share of the full request rate that the downlink is believed to carry.
    window_ratio: f64,
    next_id: u8,
    /// The time from sealing to the arrival of a late but ordinary burst.
    arrival_delay: Duration,
    response_time: Duration,
    response_deviation: Duration,
}

struct PendingRequest {
    /// `None` for the splitter.
    source: Option<Slot>,
    request: RepairRequest,
    remaining_count: usize,
    has_reply: bool,
    sent_at: Time,
    /// An expired request stays for a while, so that a late reply still lengthens the timeout.
    is_expired: bool,
}

impl Repair {
    pub fn new() -> Self {
        Self {
            direct_feed_until: Time::MIN,
            round_trip: PEER_DELAY,
            requests: Vec::new(),
            window_ratio: 1.0,
            next_id: 0,
            arrival_delay: INITIAL_ARRIVAL_DELAY,
            response_time: INITIAL_RESPONSE_TIME,
            response_deviation: INITIAL_RESPONSE_TIME / 3,
        }
    }

    pub fn record_arrival_delay(&mut self, delay: Duration) {
        if delay <= self.arrival_delay {
            self.arrival_delay = (self.arrival_delay
                - ARRIVAL_STEP.mul_f64(1.0 - ARRIVAL_QUANTILE))
            .max(MIN_ARRIVAL_DELAY);
        } else if delay <= self.arrival_delay + MAX_ARRIVAL_EXCESS {
            self.arrival_delay += ARRIVAL_STEP.mul_f64(ARRIVAL_QUANTILE);
        }
    }

    /// Returns whether the content answers a request.
    pub fn record_reply(
        &mut self,
        now: Time,
        source: Option<Slot>,
        kind: ContentKind,
        number: ChunkNumber,
    ) -> bool {
        let chunk_bit = if kind == ContentKind::Chunk {
            1 << number.index()
        } else {
            0
        };
        let Some(pending) = self.requests.iter_mut().rev().find(|pending| {
            (pending.source, pending.request.block) == (source, number.block())
                && pending.remaining_count > 0
                && (pending.request.chunk_mask & chunk_bit != 0
                    || (pending.request.includes_manifest && chunk_bit == 0))
        }) else {
            return false;
        };
        pending.request.chunk_mask &= !chunk_bit;
        pending.remaining_count -= 1;
        pending.has_reply = true;
        self.window_ratio = (self.window_ratio + WINDOW_INCREASE).min(1.0);
        let sample = (now - pending.sent_at).min(self.round_trip + MAX_TIMEOUT_MARGIN);
        self.response_deviation =
            (self.response_deviation * 15 + sample.abs_diff(self.response_time)) / 16;
        self.response_time = (self.response_time * 15 + sample) / 16;
        true
    }

    fn get_timeout(&self) -> Duration {
        (self.response_time + (self.response_deviation * 3).max(MIN_TIMEOUT / 2)).clamp(
            self.round_trip.max(MIN_TIMEOUT),
            self.round_trip + MAX_TIMEOUT_MARGIN,
        )
    }

    fn count_outstanding(&self, is_selected: impl Fn(&PendingRequest) -> bool) -> usize {
        self.requests
            .iter()
            .filter(|pending| !pending.is_expired && is_selected(pending))
            .map(|pending| pending.remaining_count)
            .sum()
    }
}

impl Viewer {
    pub(super) fn request_repairs(&mut self, now: Time) {
        self.expire_requests(now);
        let Some(session) = self.session.as_ref().filter(|_| self.delivery.pull_repair) else {
            return;
        };
        // Relays with graded delays could otherwise walk the estimate up step by step.
        let arrival_delay = self
            .repair
            .arrival_delay
            .min(session.max_burst_delay)
            .max(MIN_ARRIVAL_DELAY);
        self.repair.arrival_delay = arrival_delay;
        self.repair.round_trip = session.round_trip.unwrap_or_default() + PEER_DELAY;
        let mut due_blocks: Vec<_> = self
            .blocks
            .iterate_from(self.playout.current_block())
            .filter(|(_, block)| {
                // The first of a manifest's copies arrives well before the last chunk.
                let delay = if self.playout.precedes_bursts(block) {
                    Duration::ZERO
                } else if block.manifest.is_some() {
                    arrival_delay
                } else {
                    arrival_delay * 3 / 4
                };
                !block.is_complete() && now >= block.sealed_at + delay
            })
            .map(|(id, block)| (self.playout.is_backlog(id, block), id))
            .collect();
        due_blocks.sort_unstable();
        for (_, id) in due_blocks {
            self.request_block(now, id);
        }
    }

    pub(super) fn handle_unavailable(
        &mut self,
        now: Time,
        source: Option<Slot>,
        request_id: u8,
        missing_count: u8,
    ) {
        let Some(pending) = self.repair.requests.iter_mut().find(|pending| {
            (pending.source, pending.request.id) == (source, request_id) && !pending.is_expired
        }) else {
            return;
        };
        // A block that may not exist yet is asked for again only after the timeout.
        if self.blocks.is_sealed(pending.request.block) {
            let failed_count = pending.remaining_count.min(missing_count.into());
            pending.remaining_count -= failed_count;
            let block = pending.request.block;
            self.record_failure(now, source, block, failed_count);
        }
    }

    fn expire_requests(&mut self, now: Time) {
        let timeout = self.repair.get_timeout();
        for index in 0..self.repair.requests.len() {
            let pending = &mut self.repair.requests[index];
            if !pending.is_expired
                && pending.remaining_count > 0
                && now - pending.sent_at >= timeout
            {
                pending.is_expired = true;
                if pending.has_reply {
                    self.repair.window_ratio =
                        (self.repair.window_ratio * WINDOW_DECREASE_FACTOR).max(MIN_WINDOW_RATIO);
                }
                let (source, block, failed_count) = (
                    pending.source,
                    pending.request.block,
                    pending.remaining_count,
                );
                self.record_failure(now, source, block, failed_count);
            }
        }
        let retention = (self.repair.round_trip + MAX_TIMEOUT_MARGIN) * 2;
        self.repair
            .requests
            .retain(|pending| pending.remaining_count > 0 && now - pending.sent_at < retention);
    }

    fn record_failure(
        &mut self,
        now: Time,
        source: Option<Slot>,
        id: BlockId,
        failed_count: usize,
    ) {
        if !self.blocks.is_sealed(id) {
            return;
        }
        self.counters.failed_repair_request_count += 1;
        if let Some(block) = self.blocks.get_block_mut(id) {
            block.failed_count += failed_count;
        }
        if let Some(peer) = source.and_then(|slot| self.roster.get_peer_mut(slot)) {
            peer.record_failure(now);
        }
    }

    fn request_block(&mut self, now: Time, id: BlockId) {
        let is_sealed = self.blocks.is_sealed(id);
        let chunks_per_second = (self.blocks.count_recent_chunks(now) as f64 * CATCH_UP_FACTOR)
            .max(MIN_CHUNKS_PER_SECOND)
            * self.repair.window_ratio;
        let Some(block) = self.blocks.get_block_mut(id) else {
            return;
        };
        // Without a manifest the mask is empty, and the one missing content is the manifest.
        let (deficit, missing_mask) = (block.get_deficit().unwrap_or(1), block.get_missing_mask());
        let timeout = self.repair.get_timeout();
        let play_deadline = millis(self.delivery.play_deadline_ms.into());
        let deadline = self.playout.get_deadline(block, play_deadline);
        if deadline - now < self.repair.round_trip - PEER_DELAY {
            return;
        }
        let failed_round_count = block.failed_count / deficit;
        let is_late = now - block.sealed_at >= play_deadline.mul_f64(DIRECT_FEED_DEADLINE_RATIO);
        let lacks_bursts = !self.roster.is_in_mesh(now)
            || block.burst_chunk_mask.count_ones() as usize * 3 < block.chunks.len();
        if is_late
            && lacks_bursts
            && is_sealed
            && deficit > MAX_SMALL_DEFICIT
            && self.roster.is_settled(block.sealed_at)
        {
            self.repair.direct_feed_until = now + DIRECT_FEED_DURATION;
        }
        let window = ((chunks_per_second * self.repair.round_trip.as_secs_f64()) as usize)
            .saturating_sub(self.repair.count_outstanding(|_| true));
        // A small deficit in a live block does not wait behind the fetch of a start point.
        let window = if deficit <= CHUNKS_PER_REQUEST {
            usize::MAX
        } else {
            window
        };

        let is_fed_directly = self
            .session
            .as_ref()
            .is_some_and(|session| session.is_fed_directly);
        // Without a manifest there are no receipts, and so no redispatch.
        let max_round_count = if missing_mask == 0 { 1 } else { MAX_REDUNDANCY };
        let is_last_resort = failed_round_count > max_round_count
            || (block.failed_count > 0 && deadline - now < timeout * LAST_RESORT_TIMEOUT_COUNT);
        let splitter_count = if is_fed_directly {
            deficit
        } else {
            deficit.min(MAX_SMALL_DEFICIT)
        };
        if is_sealed
            && (is_fed_directly || is_last_resort)
            && window >= splitter_count
            && block
                .splitter_asked_at
                .is_none_or(|asked_at| now - asked_at >= timeout)
        {
            block.splitter_asked_at = Some(now);
            // Where the whole team is short, different viewers get different chunks to pass on.
            let indices =
                iterate_mask(missing_mask).choose_multiple(&mut self.random, splitter_count);
            self.send_request(
                now,
                None,
                id,
                indices.iter().map(|index| 1 << index).sum(),
                splitter_count,
            );
        }
        if !is_fed_directly
            || (failed_round_count > 0
                && self.repair.count_outstanding(|pending| {
                    pending.request.block == id && pending.source.is_none()
                }) <= MAX_SMALL_DEFICIT)
        {
            let is_last_round = deadline - now < self.repair.round_trip * 3;
            let target_count = if deficit <= MAX_SMALL_DEFICIT {
                deficit
                    * (1 + failed_round_count / 2 + usize::from(is_last_round)).min(MAX_REDUNDANCY)
            } else if is_last_round {
                deficit + CHUNKS_PER_REQUEST
            } else {
                deficit
            };
            let outstanding_count = self.repair.count_outstanding(|pending| {
                pending.request.block == id && pending.source.is_some()
            });
            let count = target_count
                .saturating_sub(outstanding_count)
                .min(window)
                .min(deficit);
            self.request_from_peers(now, id, missing_mask, count);
        }
    }

    /// Deals the missing indices out to several members, so that no two send the same chunk.
    fn request_from_peers(&mut self, now: Time, id: BlockId, missing_mask: u64, count: usize) {
        let requested_mask = self
            .repair
            .requests
            .iter()
            .filter(|pending| {
                pending.request.block == id && !pending.is_expired && pending.remaining_count > 0
            })
            .fold(0, |mask, pending| mask | pending.request.chunk_mask);
        let unrequested_mask = missing_mask & !requested_mask;
        let mask = if unrequested_mask.count_ones() as usize >= count {
            unrequested_mask
        } else {
            missing_mask
        };
        let request_count = count.div_ceil(CHUNKS_PER_REQUEST);
        for request_index in 0..request_count {
            let is_busy = |slot| {
                self.repair
                    .count_outstanding(|pending| pending.source == Some(slot))
                    > 0
            };
            let Some(slot) = self.roster.select_source(now, &mut self.random, is_busy) else {
                return;
            };
            let chunk_mask = iterate_mask(mask)
                .skip(request_index)
                .step_by(request_count)
                .fold(0, |mask, index| mask | 1 << index);
            self.send_request(
                now,
                Some(slot),
                id,
                chunk_mask,
                (count - request_index).div_ceil(request_count),
            );
        }
    }

    fn send_request(
        &mut self,
        now: Time,
        source: Option<Slot>,
        block: BlockId,
        chunk_mask: u64,
        count: usize,
    ) {
        let includes_manifest = chunk_mask == 0;
        self.repair.next_id = self.repair.next_id.wrapping_add(1);
        let request = RepairRequest {
            id: self.repair.next_id,
            block,
            chunk_mask,
            count: if includes_manifest { 0 } else { count as u8 },
            includes_manifest,
        };
        self.repair.requests.push(PendingRequest {
            source,
            request,
            remaining_count: count,
            has_reply: false,
            sent_at: now,
            is_expired: false,
        });
        self.outbox.push_signal(
            source.map_or(Recipient::Splitter, Recipient::Peer),
            Signal::RepairRequest(request),
        );
        self.counters.repair_request_count += 1;
    }
}
