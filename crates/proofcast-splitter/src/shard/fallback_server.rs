//! Answers the members' requests for media from the splitter's spare uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::wire::{BlockSignal, Message};
use proofcast_proto::{ContentSet, RenditionIndex, SealedBlock, SessionId, StreamId, Time, millis};

use super::egress::{Class, EgressScheduler, Path};
use crate::block_archive::BlockArchive;
use crate::config::SplitterConfig;
use crate::fallback_budget::{FallbackBudget, Requester};
use crate::load_budget::LoadBudget;

/// For this long a new member fetches its start point, and gets only what the others leave of the load budget.
const NEWCOMER_DURATION: Duration = millis(3_000);

pub struct FallbackServer {
    stream: StreamId,
    budget: FallbackBudget,
    max_rate_kbps: u32,
    /// A request for an older block is the last that can be answered in time.
    urgent_age: Duration,
    play_deadline: Duration,
    block_interval: Duration,
    /// The path of each refused member's last request.
    refused_paths: BTreeMap<SessionId, Option<Path>>,
}

/// The parts of a shard that one request reads or charges.
pub struct RequestContext<'a> {
    /// That of the requester's team, and of `blocks`.
    pub rendition: RenditionIndex,
    pub blocks: &'a BlockArchive,
    pub egress: &'a mut EgressScheduler,
    pub load_budget: &'a mut LoadBudget,
}

impl FallbackServer {
    pub fn new(now: Time, config: &SplitterConfig) -> Self {
        Self {
            stream: config.stream,
            budget: FallbackBudget::new(now, config.limits.uplink_kbps),
            max_rate_kbps: config.limits.fallback_kbps.unwrap_or(u32::MAX),
            urgent_age: config.delivery.parameters().play_deadline() * 7 / 10,
            play_deadline: config.delivery.parameters().play_deadline(),
            block_interval: config.delivery.parameters().block_interval(),
            refused_paths: BTreeMap::new(),
        }
    }

    pub fn budget(&self) -> &FallbackBudget {
        &self.budget
    }

    /// Returns the uplink that the turns must leave, or a reservation would end.
    pub fn get_reserved_kbps(&self, now: Time, egress: &EgressScheduler) -> f64 {
        let control_kbps = egress.get_control_kbps(now);
        (self.budget.get_reserved_kbps())
            .map_or(0.0, |reserved_kbps| reserved_kbps + f64::from(control_kbps))
    }

    pub fn record_takeover(&mut self, members: Vec<Requester>) {
        self.budget.record_takeover(members);
    }

    pub fn record_standing_request(&mut self, now: Time, requester: Requester, is_paused: bool) {
        self.budget
            .record_standing_request(now, requester, is_paused);
    }

    pub fn remove_member(&mut self, session: SessionId) {
        self.budget.remove_member(session);
    }

    /// Sets what members may be sent beside their established reservations.
    pub fn set_load_budget(&mut self, load_budget: &LoadBudget) {
        (self.budget).set_packet_rate(load_budget.get_packet_rate(), load_budget.has_met_queue());
    }

    /// Yields the members that are refused, each with the path on which it would be served.
    pub fn list_refused_members(&self) -> impl Iterator<Item = (SessionId, Option<Path>)> {
        (self.refused_paths.iter()).map(|(session, path)| (*session, *path))
    }

    /// Decides who is served from what `egress` has to spare. `share` is the shard's part of the configured
    /// limit, and `turn_kbps` what its teams' turns may come to need.
    pub fn allocate_rate(
        &mut self,
        now: Time,
        block: &SealedBlock,
        egress: &mut EgressScheduler,
        share: f64,
        stream_kbps: f64,
        turn_kbps: u32,
    ) {
        let rate_kbps =
            (egress.get_fallback_kbps(now)).min((f64::from(self.max_rate_kbps) * share) as u32);
        let unused_kbps = turn_kbps.saturating_sub(egress.rate_kbps() - egress.get_spare_kbps(now));
        let assured_kbps = egress.get_fallback_kbps(now).saturating_sub(unused_kbps);
        let headroom_kbps = rate_kbps.saturating_sub(assured_kbps);
        (self.budget).set_load(stream_kbps, self.block_interval, headroom_kbps);
        (self.budget).set_rate_unconfirmed(egress.is_limit_unconfirmed());
        (self.budget).allocate_rate(now, block.data_count() + 1, rate_kbps);
        if egress.is_fallback_congested() {
            egress.retain_fallback(|session| !self.budget.is_refused(session));
        }
        (self.refused_paths).retain(|session, _| self.budget.is_refused(*session));
    }

    /// Queues all the requested contents that exist or none, and a refusal of the rest.
    pub fn serve_request(
        &mut self,
        now: Time,
        context: RequestContext,
        requester: Requester,
        path: Option<Path>,
        request: &BlockSignal,
    ) {
        let RequestContext {
            rendition,
            blocks,
            egress,
            load_budget,
        } = context;
        let (session, block) = (requester.session, blocks.get_block(request.block));
        // A viewer that guesses the size of a block would get its parity, which it has not asked for.
        let held = block.map_or(ContentSet::EMPTY, |block| {
            match request.held.has_manifest() {
                true => ContentSet::from_block(block.chunks.len()),
                false => ContentSet::from_block(block.data_count()),
            }
        });
        let available = request.requested & held;
        self.budget.restore_reservation(now, requester);
        let media_class = match self.budget.is_established(now, session, available.len()) {
            true => Class::Reserved,
            false => Class::Fallback,
        };
        let is_optional =
            matches!(media_class, Class::Fallback) && self.budget.is_packet_limited(requester);
        let is_newcomer = requester.has_udp && now - requester.entered_team_at < NEWCOMER_DURATION;
        let load_backlog = match load_budget.get_backlog(now) {
            _ if !is_optional => Duration::ZERO,
            backlog if is_newcomer && !backlog.is_zero() => self.play_deadline,
            backlog => backlog,
        };
        let backlog = egress.get_backlog(media_class).max(load_backlog);
        let is_refused = self.budget.is_refused(session);
        if is_refused {
            self.refused_paths.insert(session, path);
        }
        // After this time the viewer has repeated its request.
        let reply_lifetime = self.play_deadline.mul_f64(0.3);
        let mut push_message = |class, message, lifetime| {
            egress.push_expiring(now, class, (session, message, path), lifetime)
        };
        let mut served = ContentSet::EMPTY;
        if let Some(block) = block {
            let is_urgent =
                now - block.header.sealed_at + millis(block.header.age_ms.into()) > self.urgent_age;
            if (self.budget).take_reply(now, requester, available.len(), is_urgent, backlog) {
                served = available;
                load_budget.grant_packets(now, served.len() * usize::from(is_optional));
            }
            for index in served.iter() {
                let content = block.create_content(self.stream.with_rendition(rendition), index);
                push_message(media_class, Message::Direct { content }, reply_lifetime);
            }
        }
        if let Some(refusal) = request.create_refusal(held, served) {
            // A viewer without UDP also asks for what may not exist, so it is often refused something.
            let class = match media_class {
                // Until its refusal arrives, a member with UDP requests those contents from no neighbor.
                _ if requester.has_udp => Class::Reply,
                _ if is_refused => Class::Refusal,
                Class::Fallback if served != available => Class::Refusal,
                class => class,
            };
            push_message(class, Message::Signal(refusal), reply_lifetime);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofcast_proto::BlockId;

    use super::*;
    use crate::test_support::{create_block, create_config};

    const REQUEST_INTERVAL_MS: u64 = 40;
    const REQUESTS_PER_BLOCK: u32 = 4;

    /// Runs 12 s in which `member_count` members with UDP request each block `REQUESTS_PER_BLOCK` times.
    /// Returns the counts of the requests, the refusals and the contents of the last 4 s.
    fn run_request_flood(member_count: u16) -> [usize; 3] {
        let config = create_config(0);
        let mut server = FallbackServer::new(Time::ZERO, &config);
        let mut egress = EgressScheduler::new(10_000);
        let mut blocks = BlockArchive::new(config.delivery.parameters());
        let mut counts = [0; 3];
        for step in 0..300 {
            let now = Time::ZERO + millis(u64::from(step) * REQUEST_INTERVAL_MS);
            let sequence = step / REQUESTS_PER_BLOCK;
            if step % REQUESTS_PER_BLOCK == 0 {
                let block = Arc::new(create_block(sequence, 48, 0));
                server.allocate_rate(now, &block, &mut egress, 1.0, 3_000.0, 0);
                blocks.insert_block(block, now);
            }
            if step == 200 {
                counts = [0; 3];
            }
            let id = BlockId::new(proofcast_proto::Epoch(1), sequence);
            let request = BlockSignal {
                requested: ContentSet::from_block(48),
                ..BlockSignal::create_announcement(id, ContentSet::EMPTY)
            };
            for index in 0..member_count {
                let requester = Requester {
                    session: SessionId(index.into()),
                    team_index: 0,
                    prefix: None,
                    has_udp: true,
                    entered_team_at: Time::ZERO,
                    rendition: RenditionIndex::LOWEST,
                    stream_ratio: 1.0,
                };
                let context = RequestContext {
                    rendition: RenditionIndex::LOWEST,
                    blocks: &blocks,
                    egress: &mut egress,
                    load_budget: &mut LoadBudget::default(),
                };
                server.serve_request(now, context, requester, None, &request);
                counts[0] += 1;
            }
            while let Some((_, message, _)) = egress.poll_transmit(now) {
                counts[1 + usize::from(matches!(message, Message::Direct { .. }))] += 1;
            }
        }
        counts
    }

    #[test]
    fn member_with_udp_that_repeats_its_requests_is_refused_as_a_flood() {
        let [_, _, content_count] = run_request_flood(1);
        assert_eq!(content_count, 0);
    }

    #[test]
    fn every_refusal_to_a_member_with_udp_is_sent() {
        let [request_count, refusal_count, _] = run_request_flood(100);
        assert_eq!(refusal_count, request_count);
    }
}
