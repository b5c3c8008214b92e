//! Compares one honest viewer's output with the source, and condenses its events into records.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;

use proofcast_proto::{
    BlockId, ChunkNumber, MAX_BLOCK_CHUNKS, PACKET_SIZE, PeerId, RenditionIndex, Time,
};
use proofcast_viewer::ViewerEvent;
use proofcast_viewer::lab::WorkingSet;

use super::{Event, Latency, Record};
use crate::plan::{Node, Plan};
use crate::source::Source;
use crate::time::SECOND;

/// Records one process of an honest viewer. A rejoin needs a new recorder.
pub struct ViewerRecorder<'a> {
    plan: &'a Plan,
    source: &'a Source,
    node: Node,
    records: Vec<Record>,
    /// Oldest first.
    blocks: VecDeque<BlockTimes>,
    max_rendition: RenditionIndex,
    /// Of the last played packet.
    rendition: RenditionIndex,
    /// Within `rendition`, the output may continue with this packet or a later one.
    next_packet: u32,
    /// The source chunk of the last played packet.
    chunk: Option<PartialChunk>,
    /// The consecutive chunks that are not in `records` yet.
    first_chunk: u32,
    latencies: Vec<Latency>,
    first_block: Option<BlockId>,
    received_forgers: HashSet<PeerId>,
    rejected_forgers: HashSet<PeerId>,
}

struct PartialChunk {
    index: usize,
    packets: Range<u32>,
    played_count: usize,
    /// The latest of the played packets.
    verified_at: Time,
}

struct BlockTimes {
    block: BlockId,
    expires_at: Time,
    /// [`Time::MAX`] for a chunk that is not verified.
    verified_at: Box<[Time; MAX_BLOCK_CHUNKS]>,
}

impl<'a> ViewerRecorder<'a> {
    pub fn new(plan: &'a Plan, source: &'a Source, peer_index: usize) -> Self {
        Self {
            plan,
            source,
            node: Node::Peer(peer_index),
            records: Vec::new(),
            blocks: VecDeque::new(),
            max_rendition: plan.get_max_rendition(peer_index),
            rendition: RenditionIndex::LOWEST,
            next_packet: 0,
            chunk: None,
            first_chunk: 0,
            latencies: Vec::new(),
            first_block: None,
            received_forgers: HashSet::new(),
            rejected_forgers: HashSet::new(),
        }
    }

    /// `now` is the runner's time, counted from the start of the stream.
    pub fn handle_event(&mut self, now: Time, event: &ViewerEvent) {
        let event = match *event {
            ViewerEvent::ChunkVerified { number } => return self.handle_verification(now, number),
            ViewerEvent::Play {
                number, ref bytes, ..
            } => return self.handle_play(now, number, bytes),
            ViewerEvent::ForgeryRejected { peer_id, .. }
                if self.rejected_forgers.insert(peer_id) =>
            {
                Event::ForgeryRejected { peer_id }
            }
            ViewerEvent::PeerAdded { peer_id } if !self.plan.is_honest(&peer_id) => {
                Event::RosterChanged {
                    peer_id,
                    is_member: true,
                }
            }
            ViewerEvent::PeerRemoved { peer_id } if !self.plan.is_honest(&peer_id) => {
                Event::RosterChanged {
                    peer_id,
                    is_member: false,
                }
            }
            ViewerEvent::RenditionChanged => {
                self.first_block = None;
                return self.blocks.clear();
            }
            ViewerEvent::BanConfirmed { peer_id } => Event::BanConfirmed { peer_id },
            _ => return,
        };
        self.push_record(now, event);
    }

    /// Notes that a datagram in which the attacker `peer_id` forged `number` reached the viewer.
    pub fn handle_forgery(&mut self, now: Time, peer_id: PeerId, number: ChunkNumber) {
        // The verification times of expired blocks are gone, so their chunks count as held.
        let is_expired = (self.first_block.zip(self.blocks.front()))
            .is_some_and(|(first, oldest)| (first..oldest.block).contains(&number.block()));
        if !is_expired
            && self.get_verification_time(number) > now
            && self.received_forgers.insert(peer_id)
        {
            self.push_record(
                now,
                Event::ForgeryReceived {
                    peer_id,
                    block: number.block(),
                },
            );
        }
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        for times in self.blocks.iter().rev().take(3) {
            set.add_value(times);
            set.add_value(&*times.verified_at);
        }
        (self.latencies.last().into_iter()).for_each(|latency| set.add_value(latency));
    }

    /// Returns the records since the last call.
    pub fn take_records(&mut self, now: Time) -> Vec<Record> {
        self.flush_latencies(now);
        std::mem::take(&mut self.records)
    }

    fn handle_verification(&mut self, now: Time, number: ChunkNumber) {
        let block = number.block();
        self.first_block.get_or_insert(block);
        let index = self
            .blocks
            .iter()
            .rposition(|times| times.block == block)
            .unwrap_or_else(|| {
                while self
                    .blocks
                    .pop_front_if(|times| now >= times.expires_at)
                    .is_some()
                {}
                // A chunk that is played after this counts as verified when it is played.
                let retention =
                    SECOND * (self.plan.scenario.stream.play_deadline_ms as u32 / 1000 + 3);
                self.blocks.push_back(BlockTimes {
                    block,
                    expires_at: now + retention,
                    verified_at: Box::new([Time::MAX; MAX_BLOCK_CHUNKS]),
                });
                self.blocks.len() - 1
            });
        let verified_at = &mut self.blocks[index].verified_at[number.index()];
        *verified_at = now.min(*verified_at);
    }

    fn get_verification_time(&self, number: ChunkNumber) -> Time {
        let times = self
            .blocks
            .iter()
            .rfind(|times| times.block == number.block());
        times.map_or(Time::MAX, |times| times.verified_at[number.index()])
    }

    fn handle_play(&mut self, now: Time, number: ChunkNumber, bytes: &[u8]) {
        let verified_at = self.get_verification_time(number).min(now);
        let mut is_valid = true;
        for packet in bytes.chunks(PACKET_SIZE) {
            match self.source.identify_packet(packet) {
                Some((rendition, index)) if self.can_continue_with(rendition, index) => {
                    self.accept_packet(now, rendition, index, verified_at)
                }
                _ => is_valid = false,
            }
        }
        if !is_valid {
            self.push_record(now, Event::InvalidPlay { number });
        }
    }

    fn can_continue_with(&self, rendition: RenditionIndex, packet_index: u32) -> bool {
        let find_interval = |rendition: RenditionIndex, packet_index| {
            let feed = &self.source.feeds()[rendition];
            let time = (feed.find_chunk(packet_index))
                .map_or(self.plan.end_at, |(index, _)| feed.chunk_times()[index]);
            self.source.find_interval(time)
        };
        rendition <= self.max_rendition
            && match self.next_packet.checked_sub(1) {
                None => true,
                Some(last_index) if rendition == self.rendition => packet_index > last_index,
                Some(last_index) => {
                    find_interval(rendition, packet_index)
                        > find_interval(self.rendition, last_index)
                }
            }
    }

    /// Wire chunks need not align with source chunks, so a source chunk counts with its last packet.
    fn accept_packet(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        index: u32,
        verified_at: Time,
    ) {
        if rendition != self.rendition {
            self.flush_latencies(now);
        }
        (self.rendition, self.next_packet) = (rendition, index.saturating_add(1));
        let feed = &self.source.feeds()[rendition];
        if !(self.chunk.as_ref()).is_some_and(|chunk| chunk.packets.contains(&index)) {
            self.chunk = (feed.find_chunk(index)).map(|(index, packets)| PartialChunk {
                index,
                packets,
                played_count: 0,
                verified_at,
            });
        }
        let Some(partial) = &mut self.chunk else {
            return;
        };
        partial.played_count += 1;
        partial.verified_at = partial.verified_at.max(verified_at);
        if partial.played_count == partial.packets.len() {
            let (chunk, verified_at) = (partial.index as u32, partial.verified_at);
            let produced_at = feed.chunk_times()[partial.index];
            if chunk != self.first_chunk + self.latencies.len() as u32 {
                self.flush_latencies(now);
                self.first_chunk = chunk;
            }
            let measure_ms = |time: Time| {
                let micros = time
                    .as_micros()
                    .saturating_sub(produced_at.as_micros())
                    .max(0) as u64;
                micros.div_ceil(1000).min(u64::from(u16::MAX - 1)) as u16
            };
            self.latencies.push(Latency {
                verified_ms: measure_ms(verified_at),
                played_ms: measure_ms(now),
            });
        }
    }

    fn flush_latencies(&mut self, now: Time) {
        if !self.latencies.is_empty() {
            let first_chunk = self.first_chunk;
            self.first_chunk += self.latencies.len() as u32;
            let latencies = std::mem::take(&mut self.latencies);
            self.push_record(
                now,
                Event::Played {
                    rendition: self.rendition,
                    first_chunk,
                    latencies,
                },
            );
        }
    }

    fn push_record(&mut self, at: Time, event: Event) {
        self.records.push(Record {
            at,
            node: self.node,
            event,
        });
    }
}
