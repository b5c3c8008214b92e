//! Builds what a splitter says about itself: the status, heartbeats and welcomes. It changes nothing.

use proofcast_proto::Route;
use std::time::Duration;

use proofcast_proto::wire::{SplitterMessage, Welcome, WelcomeSignature};
use proofcast_proto::{Time, millis};

use super::audience_totals::{AudienceNames, AudienceTotals};
use super::seal_statistics::SealStatistics;
use super::served_stream::ServedStream;
use crate::admission::{AcceptedJoin, Admission, Service};
use crate::block_archive::StartRule;
use crate::cluster::{Cluster, LocalState};
use crate::config::SplitterConfig;
use crate::message::ShardStatus;
use crate::server_message::Heartbeat;
use crate::status::{
    GroupStatus, ProcessState, ProcessStatus, Readiness, RenditionStatus, SplitterCounters,
    SplitterRole, SplitterStatus, TeamStatus,
};
use proofcast_cluster::{CandidateStatus, FeedState, FeedStatus, MAX_STREAM_KBPS};

/// A feed at exactly [`MAX_STREAM_KBPS`] measures up to this much more, because it arrives in bursts.
const FEED_RATE_TOLERANCE_KBPS: u32 = MAX_STREAM_KBPS / 20;

/// A ban that reached neither the store nor a standby survives only in its reporters. After a
/// takeover they get this long to resubmit it before any new session is admitted. After a restart,
/// the timeline needs as long to show where a returning viewer stopped.
const REPORT_WINDOW: Duration = millis(600);

/// A viewer that a standby redirects connects to a reachable splitter within this time.
const CONNECT_TIMEOUT: Duration = millis(1_000);

/// A new member is fetching its own start point for this long.
const STARTUP_DURATION: Duration = millis(2_000);

/// The splitter serves this many start points of a team by itself.
const MIN_CONCURRENT_STARTS: usize = 7;

#[derive(Clone, Copy)]
pub struct CoordinatorView<'a> {
    pub now: Time,
    pub config: &'a SplitterConfig,
    pub sealer: Option<&'a CandidateStatus>,
    pub statistics: &'a SealStatistics,
    pub audience_totals: &'a AudienceTotals,
    pub cluster: &'a Cluster,
    pub served: &'a ServedStream,
    pub admission: &'a Admission,
    /// Of all shards.
    pub shard: &'a ShardStatus,
    /// The bytes that the coordinator itself has sent to viewers.
    pub control_byte_count: u64,
}

pub fn create_local_state<'a>(admission: &'a Admission, shard: &ShardStatus) -> LocalState<'a> {
    let trust = admission.trust();
    LocalState {
        has_bans: admission.records().is_loaded(),
        is_certificate_expired: trust
            .get_certificate_remaining_s()
            .is_some_and(i64::is_negative),
        member_count: admission.members().member_count(),
        follower_count: shard.follower_count,
        member_heard_at: shard.member_heard_at,
        revocations: trust.revocations(),
    }
}

/// Returns whether a standby's own sealer could continue the stream. An edge has none, and needs none.
fn get_sealer_readiness(sealer: Option<&CandidateStatus>) -> Readiness {
    match sealer.map(|status| (status.has_next_epoch, status.feed.state)) {
        Some((false, _)) => Readiness::NoEpoch,
        Some((_, FeedState::Dead)) => Readiness::NoFeed,
        Some((_, FeedState::Aligning)) => Readiness::AligningFeed,
        _ => Readiness::Ready,
    }
}

impl CoordinatorView<'_> {
    pub fn get_readiness(self) -> Readiness {
        let local = create_local_state(self.admission, self.shard);
        match self.cluster.get_readiness(local) {
            Readiness::Ready if !self.cluster.role().is_active() => {
                get_sealer_readiness(self.sealer)
            }
            Readiness::Ready if self.served.epoch().is_none() => Readiness::NoEpoch,
            readiness => readiness,
        }
    }

    pub fn get_service(self) -> Service {
        let (Some(active), Some(_)) = (self.cluster.role().as_active(), self.served.epoch()) else {
            return Service::Standby {
                active_index: self.cluster.servers().find_active_index(self.now),
            };
        };
        match self.now - active.activated_at < REPORT_WINDOW {
            _ if self.admission.records().is_stale(self.now) => Service::Members,
            true if active.predecessor.is_some() => Service::Members,
            true => Service::MembersAndNewViewers,
            false => Service::Everyone,
        }
    }

    /// Returns `None` if the member has been removed since it was accepted.
    pub fn create_welcome(self, join: &AcceptedJoin) -> Option<Welcome> {
        let (now, members, addresses) = (
            self.now,
            self.admission.members(),
            self.admission.addresses(),
        );
        let record = members.get_record(join.session)?;
        let current = self.served.get_epoch(record.rendition)?;
        let revocations = self.admission.trust().revocations();
        // A viewer that has played another rendition continues at a keyframe, like a new one.
        let played = (join.played.as_deref()).filter(|played| played.rendition == record.rendition);
        let active = (played.filter(|played| played.lineage == current.lineage()))
            .and_then(|played| {
                (self
                    .served
                    .list_recent_epochs(record.rendition, revocations))
                .find(|served| served.epoch().number() > played.epoch)
            })
            .unwrap_or(current);
        let team_index = members.get_location(join.session)?.team_index;
        let team = &members.teams()[team_index];
        // A newcomer fetches its start point from teammates that have finished fetching theirs.
        let can_serve_start_point = |_: &u64| {
            team.count_entered_after(now - STARTUP_DURATION)
                <= (team.member_count() / 2).max(MIN_CONCURRENT_STARTS)
        };
        let start_rule = match played {
            Some(played) if played.lineage == active.lineage() => {
                StartRule::Continuation(played.position)
            }
            Some(played) => StartRule::After(now - millis(played.age_ms.into())),
            None => (active.start_position().filter(can_serve_start_point))
                .map_or(StartRule::LiveEdge, StartRule::StartPoint),
        };
        let (start_block, start_block_sealed_at) = (self.served.blocks[record.rendition]
            .find_start_block(now, active.epoch().number(), start_rule))
        .map_or((active.next_block(), now), |block| {
            (block.header.block, block.header.sealed_at)
        });

        Some(Welcome {
            match_number: record.match_number,
            session: record.session,
            session_key: record.session_key,
            route: Route::from_team_index(team_index),
            generation: self.cluster.role().as_active()?.certificate.clone(),
            epoch: active.create_start(now),
            standbys: addresses.list_standbys(join.connection.transport_address),
            delivery: self.config.delivery.parameters(),
            start_block,
            start_block_sealed_at: active.clock().to_sealer_time(start_block_sealed_at),
            seal_time: active.find_seal_time(start_block),
            startup_header: active.header()?.clone(),
            is_continuation: matches!(start_rule, StartRule::Continuation(_)),
            next_block: active.next_block(),
            region: record.region,
        })
    }

    /// Returns the message that precedes `welcome`, if `join` has asked for a signature.
    pub fn sign_welcome(self, join: &AcceptedJoin, welcome: &Welcome) -> Option<SplitterMessage> {
        Some(SplitterMessage::WelcomeSignature(WelcomeSignature::sign(
            self.config.stream,
            &self.config.key,
            join.digest?,
            welcome,
            self.admission.trust().revocations(),
        )))
    }

    pub fn create_heartbeat(self) -> Heartbeat {
        let (now, admission) = (self.now, self.admission);
        let local = create_local_state(admission, self.shard);
        let mut heartbeat = (self.cluster).create_heartbeat(now, local, self.get_process_state());
        heartbeat.is_catching_up = admission.records().is_catching_up(now);
        if let Some(state) = &mut heartbeat.active {
            state.has_recent_connection =
                admission.viewer_connected_at() > Some(now - CONNECT_TIMEOUT);
            state.open_teams = admission.open_teams().clone();
            state.is_draining = admission.directory().is_draining();
        }
        heartbeat
    }

    pub fn get_status(self) -> SplitterStatus {
        let (state, members, directory) = (
            self.get_process_state(),
            self.admission.members(),
            self.admission.directory(),
        );
        let teams = members
            .teams()
            .iter()
            .zip(&self.shard.teams)
            .map(|(team, summary)| TeamStatus {
                rendition_index: team.rendition().as_usize(),
                region: team.pool().region,
                viewer_count: team.member_count(),
                monitor_count: team.monitor_count(),
                ..summary.status.clone()
            });
        let is_unreachable = (self.admission).is_unreachable(self.now, self.shard.member_heard_at);
        let records = self.admission.records();
        let is_catching_up = records.is_catching_up(self.now);
        let readiness = state.clone().with_catch_up(is_catching_up).readiness;
        SplitterStatus {
            stream_name: self.config.stream.name().as_str().to_owned(),
            region: directory.own_region(),
            group_regions: directory.list_group_regions(),
            // `Server` has these.
            is_core: false,
            is_sealer: false,
            subscription: Default::default(),
            role: state.role,
            readiness,
            is_catching_up,
            is_catch_up_overdue: records.is_catch_up_overdue(self.now),
            store_idle_ms: (records.get_store_idle_time(self.now))
                .map(|time| time.as_millis() as u64),
            awaited_splitter_indices: (records.list_awaited_nodes().map(|(index, _)| index))
                .filter(|index| *index < self.config.servers.len())
                .collect(),
            store_error: None,
            awaited_hosts: records.list_awaited_nodes().map(|(_, name)| name).collect(),
            splitter_index: self.config.server_index,
            is_ready: readiness == Readiness::Ready && !is_unreachable,
            epoch: self
                .served
                .epoch()
                .map(|served| served.epoch().number())
                .unwrap_or_default(),
            viewer_count: members.member_count(),
            feed_idle_ms: state.feed_idle_ms,
            feed_kbps: state.feed_kbps,
            feed_lag_ms: self.get_feed().lag_ms,
            teams: teams.collect(),
            renditions: self.list_renditions(),
            group: self.get_group_status(),
            other_groups: directory.list_live_groups(self.now),
            stale_groups: self.admission.list_stale_groups(self.now),
            is_directory_current: directory.is_current(self.now),
            is_unreachable,
            silent_viewer_count: members.member_count() - self.count_audience(),
            previous_match_viewer_count: members
                .count_members_before(self.admission.match_state().number),
        }
    }

    /// Counts the members, without those that may have crashed or moved to another group.
    pub fn count_audience(self) -> usize {
        let member_count = self.admission.members().member_count();
        match self.cluster.role().is_active() {
            true => member_count.min(self.shard.follower_count),
            false => member_count,
        }
    }

    pub fn get_group_status(self) -> GroupStatus {
        let Self {
            now,
            config,
            admission,
            ..
        } = self;
        let (own_state, servers, members) = (
            self.get_process_state(),
            self.cluster.servers(),
            admission.members(),
        );
        let get_state = |index| match index == config.server_index {
            true => {
                Some((own_state.clone()).with_catch_up(admission.records().is_catching_up(now)))
            }
            false => servers.get_heartbeat(now, index).map(|heartbeat| {
                heartbeat
                    .state
                    .clone()
                    .with_catch_up(heartbeat.is_catching_up)
            }),
        };
        let active_state = match own_state.role {
            SplitterRole::Active => own_state.clone(),
            SplitterRole::Standby => servers
                .find_active_index(now)
                .and_then(get_state)
                .unwrap_or_default(),
        };
        let splitters = (0..config.servers.len()).map(|index| ProcessStatus {
            address: (admission.addresses().select_address(index, None))
                .map_or(String::new(), |address| address.to_string()),
            state: get_state(index),
        });
        let names = AudienceNames {
            now,
            admission,
            served: self.served,
        };
        let mut totals = self.audience_totals.clone();
        totals.add_deliveries(names, &self.shard.deliveries);
        GroupStatus {
            name: config.group_name.clone(),
            is_draining: admission.directory().is_draining(),
            viewer_count: members.member_count(),
            viewer_capacity: config.limits.get_viewer_capacity(),
            team_count: members.teams().len(),
            short_team_count: self
                .shard
                .teams
                .iter()
                .filter(|team| team.has_capacity_deficit)
                .count(),
            standby_count: (servers.list_heartbeats(now))
                .filter(|(_, heartbeat)| heartbeat.state.is_ready_standby())
                .count(),
            ban_count: admission.records().bans().count_peers(),
            pending_ban_count: admission.records().pending_ban_count(),
            stream_kbps: active_state.sealed_kbps,
            counters: totals.add_counters(self.get_counters()),
            stream_idle_ms: active_state.sealed_idle_ms,
            splitters: splitters.collect(),
            monitor_count: members.count_monitors(),
            match_state: admission.match_state(),
            breakdown: Some(totals.into_breakdown(names)),
        }
    }

    fn get_process_state(self) -> ProcessState {
        let (now, trust) = (self.now, self.admission.trust());
        let (feed, stream) = (self.get_feed(), self.statistics.stream_meter());
        let feed_kbps = feed.rate_kbps;
        ProcessState {
            // Without an epoch it can serve nobody yet.
            role: match self.cluster.role().is_active() && self.served.epoch().is_some() {
                true => SplitterRole::Active,
                false => SplitterRole::Standby,
            },
            readiness: self.get_readiness(),
            feed_idle_ms: feed.arrived_at.map(|time| (now - time).as_millis() as u64),
            feed_kbps,
            is_feed_above_limit: feed_kbps > MAX_STREAM_KBPS + FEED_RATE_TOLERANCE_KBPS,
            sealed_idle_ms: stream.get_idle_ms(now),
            sealed_kbps: stream.get_rate_kbps(now),
            certificate_remaining_s: trust.get_certificate_remaining_s(),
            revoked_key_count: trust.revocations().list_revocations().len(),
            key: self.config.certificate.subject.to_string(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
        }
    }

    fn list_renditions(self) -> Vec<RenditionStatus> {
        let members = self.admission.members();
        let entries =
            (self.served.catalog().into_iter()).flat_map(|catalog| catalog.renditions.iter());
        Vec::from_iter(entries.map(|(index, entry)| {
            let arrived_at =
                (self.sealer).and_then(|status| status.feed_arrivals[index.as_usize()]);
            let teams = members
                .teams()
                .iter()
                .filter(|team| team.member_count() > 0);
            RenditionStatus {
                name: entry.name.to_string(),
                bitrate_kbps: entry.bitrate_kbps,
                fault: entry.fault,
                problem: (entry.fault).map(|fault| format!("rendition {}: {fault}", entry.name)),
                feed_idle_ms: arrived_at.map(|time| (self.now - time).as_millis() as u64),
                viewer_count: members.count_rendition_members(index),
                team_count: teams.filter(|team| team.rendition() == index).count(),
            }
        }))
    }

    fn get_feed(self) -> FeedStatus {
        self.sealer.map(|status| status.feed).unwrap_or_default()
    }

    fn get_counters(self) -> SplitterCounters {
        let shard = self.shard.counters;
        SplitterCounters {
            takeover_count: self.cluster.takeover_count(),
            ingested_byte_count: self.get_feed().byte_count,
            repaired_feed_byte_count: self.sealer.map_or(0, |status| status.repaired_byte_count),
            demotion_count: shard.demotion_count,
            redispatched_chunk_count: shard.redispatched_chunk_count,

            repair_chunk_count: shard.repair_chunk_count,
            fallback_chunk_count: shard.fallback_chunk_count,
            dropped_fallback_chunk_count: shard.dropped_fallback_chunk_count,
            sent_datagram_byte_count: shard.sent_datagram_byte_count,
            sent_control_byte_count: shard.sent_control_byte_count + self.control_byte_count,
            datagrams: shard.datagrams,
            ..self.statistics.add_counters(self.admission.get_counters())
        }
    }
}
