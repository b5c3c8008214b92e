//! Dispatches each rendition's blocks to its teams, which share the uplink in proportion to their bitrates.

use std::sync::Arc;

use proofcast_proto::wire::RenditionRequest;
use proofcast_proto::{RenditionIndex, SealedBlock, SessionId, Time};

use super::egress::Class;
use super::{Shard, push_report};
use crate::block_archive::BlockArchive;
use crate::config::SplitterConfig;
use crate::message::ShardOutput;
use crate::team::{Team, TeamLoad};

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
        let is_round = rendition == self.find_largest_rendition();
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
        self.pushed_chunk_count += self.direct_chunk_count - direct_chunk_count;
        if is_round {
            let pushed_count = std::mem::take(&mut self.pushed_chunk_count);
            self.allocate_fallback(now, block, self.media[rendition].stream_kbps, pushed_count);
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
