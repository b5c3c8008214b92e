//! Dispatches each rendition's blocks to its teams, which share the uplink in proportion to their bitrates.

use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::wire::{
    BlockSignal, DeliveryMode, Message, PaddingRequest, RenditionRequest,
    STANDING_REQUEST_LIFETIME, Signal,
};
use proofcast_proto::{
    ContentSet, DatagramOutcome, RenditionIndex, SealedBlock, SessionId, Time, millis,
};

use super::egress::Class;
use super::fallback_server::RequestContext;
use super::{Shard, push_report};
use crate::block_archive::BlockArchive;
use crate::config::SplitterConfig;
use crate::fallback_budget::Requester;
use crate::message::ShardOutput;
use crate::team::{Team, TeamLoad};

/// A viewer waits longer than this for the padding that it has requested.
const MAX_PADDING_BACKLOG: Duration = millis(150);

/// Most blocks then need no repair, which would take a round trip and twice the downlink's queue.
const CHUNKS_PER_PUSHED_PARITY: usize = 24;

/// What a shard holds of one rendition.
pub struct RenditionMedia {
    pub blocks: BlockArchive,
    pub stream_kbps: f64,
}

impl RenditionMedia {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            blocks: BlockArchive::new(config.delivery.parameters()),
            stream_kbps: 0.0,
        }
    }
}

impl Shard {
    pub(super) fn handle_block(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        block: Arc<SealedBlock>,
        stream_kbps: f64,
    ) {
        self.epoch.record_block(rendition, &block);
        let media = &mut self.media[rendition];
        media.stream_kbps = stream_kbps;
        media
            .blocks
            .insert_block(block.clone(), block.header.sealed_at);
        self.load.stream_kbps = self.compute_mean_kbps();
        if self.epoch.is_active() && block.header.sealed_at >= self.get_oldest_dispatch_time(now) {
            self.dispatch_block(now, rendition, &block, self.members.teams.list_indices());
        }
    }

    /// Dispatches `block` to those of `team_indices` that play `rendition`.
    pub(super) fn dispatch_block(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        block: &SealedBlock,
        team_indices: impl Iterator<Item = usize>,
    ) {
        self.plan_block(now, rendition);
        // The probes and the fallback need one round in each block interval, and it must fit every member.
        self.round_rendition = self.find_largest_rendition();
        let is_round = rendition == self.round_rendition;
        if is_round {
            self.probe_paths(now, block.data_count());
        }
        let direct_chunk_count = self.direct_chunk_count;
        for team_index in Vec::from_iter(team_indices.filter(|index| {
            self.members.teams[*index].rendition() == rendition
                && !self.hosting.is_assembling(*index)
        })) {
            self.members.teams[team_index].dispatch_block(now, block);
            self.drain_team(now, team_index);
        }
        self.serve_standing_requests(now, rendition, block);
        self.pushed_chunk_count += self.direct_chunk_count - direct_chunk_count;
        if is_round {
            let pushed_count = std::mem::take(&mut self.pushed_chunk_count);
            self.allocate_fallback(now, block, self.media[rendition].stream_kbps, pushed_count);
        }
    }

    pub(super) fn handle_standing_request(&mut self, now: Time, id: SessionId, is_paused: bool) {
        if let Some(requester) = self
            .create_requester(id)
            .filter(|requester| requester.has_udp)
        {
            self.fallback
                .record_standing_request(now, requester, is_paused);
        }
    }

    /// Returns the bitrate of the team at `team_index`, in those of the rendition that the fallback counts.
    pub(super) fn get_stream_ratio(&self, team_index: usize) -> f64 {
        let [own_kbps, largest_kbps] = [
            self.members.teams[team_index].rendition(),
            self.round_rendition,
        ]
        .map(|rendition| self.media[rendition].stream_kbps);
        if own_kbps < largest_kbps {
            own_kbps / largest_kbps
        } else {
            1.0
        }
    }

    /// Returns `None` unless the member has UDP, and its team gets no direct pushes already.
    fn create_pushed_requester(&mut self, id: SessionId) -> Option<Requester> {
        let location = self.members.sessions.get_session(id)?.location();
        let reply = self.members.teams[location.team_index].create_ping_reply(location.slot)?;
        (self.create_requester(id))
            .filter(|requester| requester.has_udp && reply.mode != DeliveryMode::Direct)
    }

    fn serve_standing_requests(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        block: &SealedBlock,
    ) {
        let chunk_count =
            block.data_count() + block.data_count().div_ceil(CHUNKS_PER_PUSHED_PARITY);
        let request = BlockSignal {
            requested: ContentSet::from_block(chunk_count.min(block.chunks.len())),
            ..BlockSignal::create_announcement(block.header.block, ContentSet::MANIFEST)
        };
        for (id, is_served) in Vec::from_iter(self.fallback.budget().list_pushed_members(now)) {
            let Some(requester) = (self.create_pushed_requester(id)).filter(|requester| {
                self.members.teams[requester.team_index].rendition() == rendition
            }) else {
                continue;
            };
            if !is_served {
                if let Some(signal) = request.create_refusal(request.requested, ContentSet::EMPTY) {
                    let message = (id, Message::Signal(signal), None);
                    (self.transmitter.egress).push_expiring(
                        now,
                        Class::Reply,
                        message,
                        STANDING_REQUEST_LIFETIME,
                    );
                }
                continue;
            }
            let context = RequestContext {
                rendition,
                blocks: &self.media[rendition].blocks,
                egress: &mut self.transmitter.egress,
                load_budget: &mut self.budget,
            };
            (self.fallback).serve_request(now, context, requester, None, &request);
        }
    }

    pub(super) fn forward_rendition_request(
        &mut self,
        now: Time,
        id: SessionId,
        request: RenditionRequest,
    ) {
        if (self.members.sessions.get_session(id))
            .is_some_and(|session| session.take_switch_token(now))
        {
            push_report(
                &mut self.outputs,
                ShardOutput::RenditionRequest(id, request),
            );
        }
    }

    /// Answers with the uplink that nothing else needs. The longer the backlog, the more of its budget a member
    /// must have left, so those that keep asking displace nobody else.
    pub(super) fn send_padding(
        &mut self,
        now: Time,
        id: SessionId,
        request: PaddingRequest,
    ) -> Result<(), DatagramOutcome> {
        let has_ladder = self
            .media
            .values()
            .skip(1)
            .any(|media| media.stream_kbps > 0.0);
        let egress = &mut self.transmitter.egress;
        let count = (request.datagram_count).min(PaddingRequest::MAX_DATAGRAM_COUNT);
        let reserve_ratio =
            (egress.get_backlog(Class::Padding)).div_duration_f64(MAX_PADDING_BACKLOG);
        let is_granted = has_ladder
            && self.budget.get_queue_delay().is_zero()
            && (self.members.sessions.get_session(id))
                .is_some_and(|session| session.take_padding_tokens(now, count, reserve_ratio));
        if !is_granted {
            return Err(DatagramOutcome::RateLimited);
        }
        let (sent_at, lifetime) = (now, MAX_PADDING_BACKLOG * 3);
        for _ in 0..count {
            let message = Message::Signal(Signal::RequestedPadding {
                id: request.id,
                sent_at,
            });
            egress.push_expiring(now, Class::Padding, (id, message, None), lifetime);
        }
        Ok(())
    }

    fn plan_block(&mut self, now: Time, rendition: RenditionIndex) {
        let team_count = self.members.teams.team_count().max(1) as f64;
        let egress = &self.transmitter.egress;
        self.load = TeamLoad {
            stream_kbps: self.load.stream_kbps,
            uplink_kbps: f64::from(egress.rate_kbps()) / team_count,
            reserved_kbps: self.fallback.get_reserved_kbps(now, egress) / team_count,
            turn_backlog: egress.get_backlog(Class::Turn),
            control_backlog: egress.get_backlog(Class::Reply),
            backlog: egress.get_backlog(Class::Fallback),
            spare_load: self.get_spare_load().scale_rates(1.0 / team_count),
        };
        let stream_kbps = self.media[rendition].stream_kbps;
        let weight = match self.load.stream_kbps > 0.0 {
            true => stream_kbps / self.load.stream_kbps,
            false => 1.0,
        };
        let load = TeamLoad {
            stream_kbps,
            uplink_kbps: self.load.uplink_kbps * weight,
            reserved_kbps: self.load.reserved_kbps * weight,
            ..self.load
        };
        for team in (self.members.teams.iter_mut()).filter(|team| team.rendition() == rendition) {
            team.plan_block(now, load);
        }
    }

    /// Returns the mean bitrate of the teams, or without any, that of the lowest rendition.
    fn compute_mean_kbps(&self) -> f64 {
        let teams = &self.members.teams;
        if teams.team_count() == 0 {
            return self.media[RenditionIndex::LOWEST].stream_kbps;
        }
        let weighted_rates = self.media.iter().map(|(rendition, media)| {
            let count = teams
                .iter()
                .filter(|team| team.rendition() == rendition)
                .count();
            media.stream_kbps * (count as f64 / teams.team_count() as f64)
        });
        weighted_rates.sum()
    }

    /// Returns the rendition with the highest bitrate among those of the teams.
    fn find_largest_rendition(&self) -> RenditionIndex {
        let get_kbps = |rendition: &RenditionIndex| self.media[*rendition].stream_kbps;
        (self.members.teams.iter().map(Team::rendition))
            .max_by(|a, b| get_kbps(a).total_cmp(&get_kbps(b)))
            .unwrap_or(RenditionIndex::LOWEST)
    }
}
