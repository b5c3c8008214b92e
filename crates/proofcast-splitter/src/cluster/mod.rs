//! The processes of one group: which is active, how a standby detects its failure, and what it replicates.
//!
//! No decision here needs agreement. Two active processes never share an epoch, and viewers move only
//! to a higher one. Once the two learn of each other, the one that more viewers follow stays active.

mod active_epoch;
mod beacon;
mod epoch_allocator;
mod epoch_conflict;
mod epoch_statements;
mod failure_detector;
mod feed_outage;
mod generation;
mod handover;
mod leader_lag;
mod leader_progress;
mod reachability;
mod replicator;
mod role;
mod server_table;
mod standby;
#[cfg(test)]
mod tests;

use std::time::Duration;

use proofcast_proto::{
    Epoch, EpochCertificate, PublicKey, RevocationList, SealedBlock, SecretKey, SessionId, Time,
    VerifiedEpoch, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::active_epoch::ActiveEpoch;
use self::beacon::BeaconSender;
pub use self::beacon::{Beacon, BeaconReceiver};
use self::epoch_allocator::EpochAllocator;
pub use self::epoch_conflict::RivalEvidence;
use self::epoch_conflict::{EpochConflict, OwnService, Resolution};
pub use self::epoch_statements::EpochStatements;
use self::failure_detector::SILENCE_TIMEOUT;
use self::feed_outage::{FeedOutageTimer, REDIRECTED_MEMBER_COUNT};
pub use self::generation::{certify_generation, create_takeover};
use self::handover::{Handover, has_running_server};
use self::reachability::{ReachabilityMonitor, ServiceReport};
use self::replicator::{Replica, Replicator};
pub use self::role::Role;
pub use self::server_table::ServerTable;
use self::server_table::Successor;
pub use self::standby::Standby;
use crate::admission::{Joiner, MemberTable, OwnRecord};
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::group_addresses::GroupAddresses;
use crate::message::{MemberInput, ShardInput};
use crate::outbox::Outbox;
use crate::server_message::{
    ActiveState, Candidacy, ContactReport, EdgeReport, Heartbeat, MediaMessage, MessageId,
    ServerMessage, TakeoverRank, TeamUpdate, Update,
};
use crate::status::Readiness;
use proofcast_sealer::ingest::{FEED_TIMEOUT, FeedState, Ingest, Timeline};

/// A starting process listens this long for an active one that it cannot rule out.
const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// A starting process waits this long for an older one to become active.
const ELECTION_TIMEOUT: Duration = millis(5_000);

/// A takeover, with the first pings of its members, is complete within this time.
const TAKEOVER_TIMEOUT: Duration = millis(3_000);

/// Each standby leaves this long to every standby of a better rank.
const RANK_DELAY: Duration = millis(150);

/// This many members cannot all be silent for [`SILENCE_TIMEOUT`] by chance. Fewer get three times as long.
const LARGE_AUDIENCE_SIZE: usize = 32;

pub struct Cluster {
    config: SplitterConfig,
    random: StdRng,
    role: Role,
    epochs: EpochAllocator,
    servers: ServerTable,

    started_at: Time,
    /// When this process last became active, or could not hear the others.
    resumed_at: Time,
    /// When this process last became active. A renewal of its epoch does not count.
    activated_at: Time,
    /// Set once the process shuts down.
    handover: Option<Handover>,
    beacons: BeaconSender,
    /// Set only while this process is active.
    conflict: Option<EpochConflict>,
    /// Whether this process became active for viewers that may be a minority of the group's.
    serves_minority: bool,
    feed_outage: FeedOutageTimer,
    reachability: ReachabilityMonitor,
    /// When a viewer last completed a handshake with this process, or this process became active.
    viewer_connected_at: Time,
    media_sealed_at: Option<Time>,
    takeover_count: u64,
}

/// Tells members of the active splitter to try other processes of its group.
pub struct GroupRedirect {
    pub server_indices: Vec<usize>,
    /// `None` for all members.
    pub member_count: Option<usize>,
}

/// The rest of this process, as far as it decides the role.
#[derive(Clone, Copy)]
pub struct LocalState<'a> {
    pub has_bans: bool,
    pub is_certificate_expired: bool,
    pub member_count: usize,
    /// The members whose current pings name this process's epoch.
    pub follower_count: usize,
    /// When a ping last reached this process as the active splitter.
    pub member_heard_at: Option<Time>,
    pub ingest: &'a Ingest,
    pub revocations: &'a RevocationList,
}

impl Cluster {
    pub fn new(now: Time, config: SplitterConfig, seed: [u8; 32]) -> Self {
        let random = StdRng::from_seed(seed);
        Self {
            role: Role::Starting,
            epochs: EpochAllocator::new(config.server_index, config.servers.len()),
            servers: ServerTable::default(),

            started_at: now,
            resumed_at: now,
            activated_at: now,
            handover: None,
            beacons: BeaconSender::default(),
            conflict: None,
            serves_minority: false,
            feed_outage: FeedOutageTimer::new(now),
            reachability: ReachabilityMonitor::default(),
            viewer_connected_at: now,
            media_sealed_at: None,
            takeover_count: 0,
            config,
            random,
        }
    }

    pub fn role(&self) -> &Role {
        &self.role
    }

    pub fn servers(&self) -> &ServerTable {
        &self.servers
    }

    pub fn resumed_at(&self) -> Time {
        self.resumed_at
    }

    pub fn activated_at(&self) -> Time {
        self.activated_at
    }

    /// Returns whether a new epoch only replaces one whose block numbers ran out, with no rival to outrank.
    pub fn can_keep_generation(&self) -> bool {
        self.role.is_active() && self.conflict.is_none()
    }

    pub fn takeover_count(&self) -> u64 {
        self.takeover_count
    }

    pub fn is_shutting_down(&self) -> bool {
        self.handover.is_some()
    }

    /// The standby that is to take over from this process.
    pub fn successor_index(&self) -> Option<usize> {
        self.handover.as_ref()?.successor_index()
    }

    pub fn is_shutdown_complete(&self, now: Time, has_pending_bans: bool) -> bool {
        self.handover.as_ref().is_some_and(|handover| {
            (!self.may_hand_over(now) && !has_pending_bans) || handover.is_expired(now)
        })
    }

    pub fn get_readiness(&self, now: Time, local: LocalState) -> Readiness {
        match (&self.role, self.get_takeover_rank(now, local)) {
            _ if self.is_shutting_down() => Readiness::ShuttingDown,
            _ if !local.has_bans => Readiness::LoadingBans,
            _ if local.is_certificate_expired => Readiness::CertificateExpired,
            (Role::Active { .. }, _) => Readiness::Ready,
            _ if self.get_usable_epoch(local).is_none() => Readiness::NoEpoch,
            (_, None) => Readiness::Starting,
            (_, Some(TakeoverRank::NoMembers | TakeoverRank::StaleMembers)) => Readiness::NoMembers,
            (_, Some(TakeoverRank::NoFeed)) => Readiness::NoFeed,
            (_, Some(TakeoverRank::UnalignedFeed)) => Readiness::AligningFeed,
            (
                _,
                Some(
                    TakeoverRank::Seamless | TakeoverRank::LaggingFeed | TakeoverRank::SeparateFeed,
                ),
            ) => Readiness::Ready,
        }
    }

    /// Returns this type's part of a heartbeat.
    pub fn create_candidacy(&self, now: Time, local: LocalState) -> Candidacy {
        let standby = self.role.as_standby();
        Candidacy {
            uptime: now - self.started_at,
            epoch_range: self.epochs.range(),
            leader_epoch: standby.map(|standby| standby.epoch().number()),
            needs_snapshot: standby
                .is_some_and(|standby| standby.replica() == Replica::NeedsSnapshot),
            has_stream_copy: !self.is_shutting_down()
                && local.ingest.skew().is_some()
                && local.ingest.get_feed_state(now) == FeedState::Usable,
            takeover_rank: self.get_takeover_rank(now, local),
        }
    }

    pub fn create_contact_report(&self, now: Time, local: LocalState) -> ContactReport {
        ContactReport {
            follower_count: local.follower_count,
            viewer_connected_at: self.viewer_connected_at,
            leader_silence: self.get_leader_silence(now),
        }
    }

    /// Returns the member count, or 0 if so many members cannot all have been silent by chance.
    pub fn count_heard_viewers(&self, now: Time, local: LocalState) -> usize {
        let timeout = SILENCE_TIMEOUT
            * if local.member_count >= LARGE_AUDIENCE_SIZE {
                1
            } else {
                3
            };
        let heard_at = (self.role.as_active())
            .and_then(|active| local.member_heard_at.max(Some(active.started_at())));
        heard_at
            .filter(|heard_at| now - *heard_at < timeout)
            .map_or(0, |_| local.member_count)
    }

    /// Returns whether `certificate`, if it is genuine, is of a later epoch of this process's lineage.
    pub fn is_superseded_by(&self, certificate: &EpochCertificate) -> bool {
        (self.role.epoch().map(VerifiedEpoch::certificate))
            .is_some_and(|own| certificate.lineage == own.lineage && certificate.epoch > own.epoch)
    }

    pub fn handle_epochs_reserved(&mut self, first_epoch: Epoch) {
        self.epochs.handle_reservation(first_epoch);
    }

    pub fn handle_single_epoch(&mut self, now: Time, epoch: Epoch) {
        self.epochs.handle_single_epoch(now, epoch);
    }

    /// Notes that this process could not hear the others until `now`, so their silence proves nothing.
    pub fn handle_interruption(&mut self, now: Time) {
        self.resumed_at = now;
    }

    pub fn handle_server_refused(&mut self, server_index: usize) {
        if let Some(state) =
            (self.servers.record_refusal(server_index)).and_then(|last| last.active)
            && let Role::Standby(standby) = &mut self.role
            && state.certificate == *standby.epoch().certificate()
        {
            standby.mark_leader_stopped();
        }
    }

    /// Returns whether `id` is later than every message that came from its sender.
    pub fn record_message(&mut self, server_index: usize, key: PublicKey, id: MessageId) -> bool {
        self.beacons.record_server_key(server_index, key);
        self.servers.record_message(server_index, id)
    }

    /// Like a heartbeat, a beacon shows that the active splitter lives only while it hears its viewers.
    pub fn send_beacons(
        &mut self,
        now: Time,
        local: LocalState,
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        if let Role::Active { epoch, .. } = &self.role
            && self.count_heard_viewers(now, local) > 0
        {
            let (key, certificate) = (&self.config.key, epoch.epoch().certificate());
            for (datagram, address) in self
                .beacons
                .create_beacons(now, key, certificate, addresses)
            {
                outbox.send_to_shard(ShardInput::SendBeacon(datagram, address));
            }
        }
    }

    /// Takes a new beacon that a shard has verified under the key of `epoch`.
    pub fn handle_beacon(&mut self, now: Time, epoch: Epoch) {
        if let Role::Standby(standby) = &mut self.role
            && standby.epoch().number() == epoch
        {
            standby.handle_beacon(now);
        }
    }

    /// Offers the teams to a standby.
    pub fn begin_shutdown(&mut self, now: Time, outbox: &mut Outbox) {
        self.handover.get_or_insert(Handover::new(now));
        self.update_handover(now, outbox);
    }

    /// Returns the epoch of `heartbeat` if this process is to become its standby.
    pub fn find_new_leader(
        &mut self,
        now: Time,
        heartbeat: &Heartbeat,
        local: LocalState,
    ) -> Option<VerifiedEpoch> {
        let state = heartbeat.active.as_ref()?;
        let verify_epoch = || local.revocations.verify_epoch(&state.certificate).ok();
        let (follower_count, own_count) = (heartbeat.contact.follower_count, local.follower_count);
        let is_superseded = self.is_superseded_by(&state.certificate);
        let lineage = state.certificate.lineage;
        let is_outranked = match &self.role {
            Role::Starting => true,
            Role::Standby(_) if is_superseded => true,
            // A standby that holds more sessions than the sender serves first tries its own takeover.
            Role::Standby(standby) => {
                self.get_leader_silence(now) >= Some(TAKEOVER_TIMEOUT)
                    || (standby.epoch().certificate().lineage != lineage
                        && standby.detector().is_suspected(now)
                        && follower_count >= local.member_count)
            }
            Role::Active { .. } if is_superseded => {
                self.epochs.merge_range(heartbeat.candidacy.epoch_range);
                let evidence = RivalEvidence::Heartbeat { follower_count };
                return self.handle_later_epoch(now, verify_epoch()?, evidence, local);
            }
            // Two processes that started apart: the one that more viewers follow stays.
            Role::Active { epoch, .. } => {
                let is_count_incomplete =
                    now - self.resumed_at < TAKEOVER_TIMEOUT && local.member_count > follower_count;
                epoch.lineage() != lineage
                    && !is_count_incomplete
                    && (follower_count, epoch.lineage()) > (own_count, lineage)
            }
        };
        is_outranked.then(verify_epoch)?
    }

    /// Takes a later `epoch` of this process's lineage, and returns the one to become a standby of.
    pub fn handle_later_epoch(
        &mut self,
        now: Time,
        epoch: VerifiedEpoch,
        evidence: RivalEvidence,
        local: LocalState,
    ) -> Option<VerifiedEpoch> {
        if let Some(standby) = self.role.as_standby() {
            // A live leader resolves the conflict itself.
            return standby.detector().is_suspected(now).then_some(epoch);
        }
        let number = epoch.number();
        self.epochs.record_use(number);
        (self.conflict).take_if(|conflict| conflict.rival().number() < number);
        let conflict = (self.conflict).get_or_insert_with(|| EpochConflict::new(now, epoch));
        if conflict.rival().number() == number {
            conflict.add_evidence(evidence);
        }
        self.poll_new_leader(now, local)
    }

    /// Returns the rival's epoch if this process has lost a conflict, and is to become its standby.
    pub fn poll_new_leader(&mut self, now: Time, local: LocalState) -> Option<VerifiedEpoch> {
        (self.conflict).take_if(|conflict| local.revocations.contains_epoch(conflict.rival()));
        let rival = self.conflict.as_ref()?.rival();
        (self.resolve_conflict(now, local)? == Resolution::StepDown).then(|| rival.clone())
    }

    /// Runs once per tick while this process is active.
    pub fn poll_redirect(&mut self, now: Time, local: LocalState) -> Option<GroupRedirect> {
        let epoch = self.role.epoch().map(VerifiedEpoch::number);
        // A standby that has this process's members announces its takeover to them.
        self.serves_minority &= (self.servers.list_heartbeats(now))
            .all(|(_, heartbeat)| heartbeat.candidacy.leader_epoch != epoch);
        if self.resolve_conflict(now, local) == Some(Resolution::RedirectMembers) {
            let rival_index = self.servers.find_active_index(now)?;
            return self
                .conflict
                .as_mut()?
                .poll_redirect()
                .then(|| GroupRedirect {
                    server_indices: vec![rival_index],
                    member_count: None,
                });
        }
        if local.ingest.has_steady_feed(now) || self.has_media(now) {
            self.feed_outage.record_feed(now);
            return None;
        }
        // The joins of more members would show a standby a failure.
        let member_count = match self.serves_minority {
            true => REDIRECTED_MEMBER_COUNT,
            false => (local.member_count / 3).clamp(1, REDIRECTED_MEMBER_COUNT),
        };
        let server_indices = Vec::from_iter(
            (self.config.list_other_servers())
                .filter(|index| self.servers.get_heartbeat(now, *index).is_none()),
        );
        (now - self.resumed_at >= FEED_TIMEOUT
            && !server_indices.is_empty()
            && self.feed_outage.poll_attempt(now))
        .then_some(GroupRedirect {
            server_indices,
            member_count: Some(member_count),
        })
    }

    /// Returns the sender's state if it is this standby's leader.
    pub fn handle_heartbeat(
        &mut self,
        now: Time,
        server_index: usize,
        heartbeat: Heartbeat,
    ) -> Option<&ActiveState> {
        self.servers.record_heartbeat(now, server_index, heartbeat);
        let heartbeat = self.servers.get_heartbeat(now, server_index)?;
        self.epochs.merge_range(heartbeat.candidacy.epoch_range);
        self.epochs
            .record_use(heartbeat.candidacy.leader_epoch.unwrap_or_default());
        let state = heartbeat.active.as_ref()?;
        self.epochs.record_use(state.certificate.epoch);
        match &mut self.role {
            Role::Standby(standby) if *standby.epoch().certificate() == state.certificate => {
                let media_idle = heartbeat.state.sealed_idle_ms.map(millis);
                standby.handle_heartbeat(now, self.config.server_index, state, media_idle);
                standby
                    .set_leader_expired(heartbeat.state.readiness == Readiness::CertificateExpired);

                let progress = standby.progress();
                self.reachability.handle_report(ServiceReport {
                    issued_at: progress.convert_time(state.sent_at),
                    viewer_connected_at: progress
                        .convert_time(heartbeat.contact.viewer_connected_at),
                    viewer_count: heartbeat.contact.follower_count,
                });
                Some(state)
            }
            _ => None,
        }
    }

    /// Takes an update of the leader, and returns it if the timeline or the members are to apply it.
    pub fn handle_update(
        &mut self,
        now: Time,
        epoch: Epoch,
        sequence: u64,
        update: Update,
    ) -> Option<Update> {
        match &mut self.role {
            Role::Standby(standby) if standby.epoch().number() == epoch => {
                standby.handle_update(now, sequence, update)
            }
            _ => None,
        }
    }

    pub fn handle_liveness_reply(
        &mut self,
        now: Time,
        session: SessionId,
        probe_sent_at: Time,
        manifest: Option<bytes::Bytes>,
    ) {
        if let Role::Standby(standby) = &mut self.role {
            standby.handle_liveness_reply(now, session, probe_sent_at, manifest);
        }
    }

    /// Takes a join that this process cannot answer because it is not active. Without heartbeats, it
    /// confirms the leader's silence where no member answers a probe.
    pub fn handle_join_attempt(&mut self, now: Time, joiner: Option<Joiner>) {
        if (self.role.as_standby()).is_some_and(Standby::are_joins_futile) {
            return;
        }
        if let Some(joiner) = joiner {
            self.reachability.handle_join(now, joiner);
        }
        if !self.has_leader_heartbeat(now)
            && let Role::Standby(standby) = &mut self.role
        {
            standby.handle_join_attempt(now);
        }
    }

    pub fn handle_viewer_connection(&mut self, now: Time) {
        self.viewer_connected_at = now;
    }

    /// See [`ReachabilityMonitor::handle_record`].
    pub fn handle_group_record(&mut self, now: Time, record: OwnRecord) {
        if let Some(report) =
            (self.reachability).handle_record(now, record.status, record.changed_at)
            && !self.has_leader_heartbeat(now)
        {
            self.reachability.handle_report(report);
            if let Role::Standby(standby) = &mut self.role {
                standby.handle_edge(EdgeReport {
                    sent_at: record.published_at,
                    edge: record.edge.clone(),
                    is_repairing: false,
                });
            }
        }
    }

    /// Runs failure detection, and returns the epoch under which this process is to become active now.
    pub fn handle_tick(
        &mut self,
        now: Time,
        local: LocalState,
        members: &MemberTable,
        outbox: &mut Outbox,
    ) -> Option<Epoch> {
        if let Some((minimum, count)) = self.epochs.poll_request(now) {
            outbox.push_event(SplitterEvent::ReserveEpochs { minimum, count });
        }
        self.update_handover(now, outbox);
        self.reachability
            .prune_joins(now, local.member_count, |session| {
                members.get_location(session).is_some()
            });
        let (has_heartbeats, rank) = (
            self.has_leader_heartbeat(now),
            self.get_takeover_rank(now, local),
        );
        let needs_renewal = self.resolve_conflict(now, local) == Some(Resolution::RenewEpoch);
        let is_due = match &mut self.role {
            Role::Starting => self.is_first_process(now, local),
            Role::Active { epoch, .. } => epoch.is_exhausted() || needs_renewal,
            Role::Standby(standby) if standby.is_successor() => rank.is_some(),
            Role::Standby(standby) => {
                if local.revocations.contains_epoch(standby.epoch()) {
                    standby.mark_leader_revoked();
                }
                let alive_at = if has_heartbeats && local.member_count == 0 {
                    now
                } else {
                    self.resumed_at
                };
                let udp_members = (members.list_records())
                    .filter_map(|record| record.state.address.map(|_| record.session));
                for session in standby.poll_probes(now, alive_at, udp_members, &mut self.random) {
                    outbox.update_member(session, MemberInput::Probe(standby.epoch().number()));
                }
                (standby.handle_timeout(now, has_heartbeats, local, &self.reachability))
                    .zip(rank.and_then(|rank| self.get_takeover_delay(now, rank)))
                    .is_some_and(|(since, delay)| now >= since + delay)
            }
        };
        self.get_usable_epoch(local).filter(|_| is_due)
    }

    /// `epoch` must come from [`Self::handle_tick`].
    pub fn become_active(
        &mut self,
        now: Time,
        epoch: Epoch,
        timeline: &Timeline,
        outbox: &mut Outbox,
    ) {
        if !self.role.is_active() {
            self.activated_at = now;
        }
        if let Some(standby) = self.role.as_standby() {
            self.serves_minority = standby.get_announcement_duration().is_some();
            self.feed_outage = FeedOutageTimer::new(now);
        }
        let predecessor = match &self.role {
            Role::Starting => None,
            Role::Standby(standby) => Some((
                standby.epoch().certificate().lineage,
                standby.get_resume_position(timeline),
            )),
            Role::Active { epoch, .. } => Some((epoch.lineage(), epoch.next_position())),
        };
        let key = SecretKey::from_bytes(&self.random.random());
        let mut active = ActiveEpoch::new(now, &self.config, key, epoch, predecessor, timeline);
        if matches!(&self.role, Role::Standby(standby) if !standby.has_leader_viewers()) {
            active.extend_backlog_deadline();
        }
        self.role = Role::Active {
            epoch: Box::new(active),
            replicator: Replicator::new(epoch),
        };
        self.epochs.record_use(epoch);
        (self.resumed_at, self.viewer_connected_at, self.conflict) = (now, now, None);
        self.takeover_count += u64::from(predecessor.is_some());
        outbox.push_event(SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        });
    }

    pub fn become_standby(&mut self, now: Time, leader_epoch: VerifiedEpoch, outbox: &mut Outbox) {
        let epoch = leader_epoch.number();
        self.epochs.record_use(epoch);
        self.conflict = None;
        self.reachability.handle_leader_change(now);
        let beacons = BeaconReceiver::new(&self.config.key, leader_epoch.certificate());
        self.role = Role::Standby(Box::new(Standby::new(
            now,
            leader_epoch,
            self.role.is_active(),
            self.config.create_key_schedule(),
        )));
        outbox.send_to_shard(ShardInput::BecomeStandby { epoch, beacons });
        outbox.push_event(SplitterEvent::RoleChanged {
            is_active: false,
            epoch,
        });
    }

    /// See [`ActiveEpoch::seal_block`]. Returns `None` unless this process is active and has a block number.
    pub fn seal_block(&mut self, now: Time, timeline: &Timeline) -> Option<(SealedBlock, u64)> {
        match &mut self.role {
            Role::Active { epoch, replicator } if !epoch.is_exhausted() => {
                let (block, dropped_byte_count) =
                    epoch.seal_block(now, timeline, &self.config.delivery);
                replicator.send_update(|| Update::Manifest(block.manifest.clone()));
                if !block.media.is_empty() {
                    self.media_sealed_at = Some(now);
                }
                Some((block, dropped_byte_count))
            }
            _ => None,
        }
    }

    pub fn replicate_edge(&mut self, report: EdgeReport) {
        if let Role::Active { replicator, .. } = &mut self.role {
            replicator.send_update(|| Update::Edge(report.clone()));
        }
    }

    /// Queues `updates` for the standbys, and a snapshot for each that needs one. Returns the latter.
    pub fn replicate_members<
        Snapshot: Iterator<Item = Update>,
        Teams: Iterator<Item = TeamUpdate>,
    >(
        &mut self,
        now: Time,
        updates: Vec<TeamUpdate>,
        start_snapshot: impl Fn(Epoch) -> Snapshot,
        list_teams_from: impl Fn(usize) -> Teams,
    ) -> Vec<usize> {
        let Role::Active { epoch, replicator } = &mut self.role else {
            return Vec::new();
        };
        for update in updates {
            replicator.send_update(|| Update::Team(update.clone()));
        }
        let epoch = epoch.epoch().number();
        let servers = self
            .servers
            .list_heartbeats(now)
            .filter(|(index, heartbeat)| {
                heartbeat.candidacy.needs_snapshot
                    && heartbeat.candidacy.leader_epoch == Some(epoch)
                    && replicator.send_snapshot(now, *index, start_snapshot(epoch))
            });
        let indices = servers.map(|(index, _)| index).collect();
        replicator.continue_snapshots(list_teams_from);
        indices
    }

    /// Sends the standbys the queued updates and the timeline's new packets.
    pub fn send_updates(&mut self, timeline: &Timeline, outbox: &mut Outbox) {
        if let Role::Active { replicator, .. } = &mut self.role {
            replicator.send_timeline(timeline);
            for (server_index, message) in replicator.take_messages() {
                outbox.send_to_servers([server_index], &message);
            }
        }
    }

    /// Sends the leader the next report of a standby's own feed.
    pub fn send_feed_report(&mut self, now: Time, ingest: &Ingest, outbox: &mut Outbox) {
        if let Role::Standby(standby) = &mut self.role
            && let Some(active_index) = self.servers.find_active_index(now)
            && let Some(report) = standby.poll_feed_report(now, ingest)
        {
            outbox.send_to_servers(
                [active_index],
                &ServerMessage::Media(MediaMessage::FeedReport(report)),
            );
        }
    }

    /// Returns `None` unless this process is a standby that can become active.
    fn get_takeover_rank(&self, now: Time, local: LocalState) -> Option<TakeoverRank> {
        let is_current = self.role.as_standby()?.replica().is_current();
        self.get_usable_epoch(local)
            .filter(|_| !local.is_certificate_expired)?;
        let lag = local.ingest.skew().unwrap_or_default().lag();
        Some(match local.ingest.get_feed_state(now) {
            _ if !is_current && local.member_count == 0 => TakeoverRank::NoMembers,
            _ if !is_current => TakeoverRank::StaleMembers,
            FeedState::Dead => TakeoverRank::NoFeed,
            FeedState::Aligning => TakeoverRank::UnalignedFeed,
            FeedState::Separate => TakeoverRank::SeparateFeed,
            FeedState::Usable if lag >= FEED_TIMEOUT => TakeoverRank::LaggingFeed,
            FeedState::Usable => TakeoverRank::Seamless,
        })
    }

    fn get_usable_epoch(&self, local: LocalState) -> Option<Epoch> {
        self.epochs
            .get_next_epoch()
            .filter(|_| local.has_bans && !self.is_shutting_down())
    }

    fn may_hand_over(&self, now: Time) -> bool {
        self.role.is_active() && has_running_server(now, &self.servers)
    }

    fn update_handover(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(handover) = self.handover.as_mut().filter(|_| self.role.is_active()) {
            handover.select_successor(now, &self.servers);
            if handover.poll_missing_successor(now, &self.servers) {
                outbox.push_event(SplitterEvent::NoSuccessor);
            }
        }
    }

    fn is_first_process(&self, now: Time, local: LocalState) -> bool {
        let (uptime, reachability) = (now - self.started_at, &self.reachability);
        let can_serve_others = !local.is_certificate_expired
            && (reachability.is_writer_expired()
                || (reachability.has_stranded_viewer(now) && local.ingest.has_steady_feed(now)));
        let is_other_active = reachability.is_record_live(now)
            && !reachability.is_active_unreachable(None)
            && !can_serve_others;
        let listening_since = (self.reachability.record_first_read_at())
            .map_or(self.resumed_at, |time| time.max(self.resumed_at));
        self.config
            .list_other_servers()
            .all(|index| match self.servers.get_heartbeat(now, index) {
                Some(Heartbeat {
                    candidacy, contact, ..
                }) => {
                    (candidacy.leader_epoch.is_none() && candidacy.uptime < uptime)
                        || uptime.min(contact.leader_silence.unwrap_or(uptime)) >= ELECTION_TIMEOUT
                }
                None => {
                    self.servers.has_refused(index)
                        || (now - listening_since >= DISCOVERY_TIMEOUT && !is_other_active)
                }
            })
    }

    /// Returns how long a standby of `rank` leaves to better ones, or `None` if it must not take over.
    fn get_takeover_delay(&self, now: Time, rank: TakeoverRank) -> Option<Duration> {
        // A standby without the members can neither ask nor serve them, so it defers to one that may.
        // No viewer would tell it of that one's takeover, and its own would drop every member.
        let unheard_count = self.count_undiscovered_standbys(now);
        if rank == TakeoverRank::NoMembers
            && (unheard_count > 0
                || (self.servers.list_successors(now)).any(|other| other.rank < rank))
        {
            return None;
        }
        let own = Successor::new(rank, now - self.started_at, self.config.server_index);
        let better_count = (self.servers.list_successors(now))
            .filter(|other| *other < own)
            .count();
        Some(RANK_DELAY * (better_count + unheard_count) as u32)
    }

    /// Counts the standbys that may be running, but have not dialed this process since its start.
    fn count_undiscovered_standbys(&self, now: Time) -> usize {
        if now - self.started_at >= DISCOVERY_TIMEOUT {
            return 0;
        }
        let heard_count = (self.servers.list_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.active.is_none())
            .count();
        self.config.servers.len().saturating_sub(2 + heard_count)
    }

    fn has_leader_heartbeat(&self, now: Time) -> bool {
        self.role.as_standby().is_some_and(|standby| {
            (self.servers.list_heartbeats(now))
                .filter_map(|(_, heartbeat)| heartbeat.active.as_ref())
                .any(|state| state.certificate == *standby.epoch().certificate())
        })
    }

    /// Returns for how long a standby has had no sign of its leader.
    fn get_leader_silence(&self, now: Time) -> Option<Duration> {
        let alive_at = self.role.as_standby()?.detector().alive_at();
        Some(match self.has_leader_heartbeat(now) {
            true => Duration::ZERO,
            false => now - alive_at,
        })
    }

    fn has_media(&self, now: Time) -> bool {
        self.media_sealed_at > Some(now - FEED_TIMEOUT)
    }

    fn resolve_conflict(&self, now: Time, local: LocalState) -> Option<Resolution> {
        let conflict = self.conflict.as_ref()?;
        if self.get_usable_epoch(local).is_none() || local.is_certificate_expired {
            return Some(Resolution::StepDown);
        }
        let own = OwnService {
            follower_count: local.follower_count,
            member_count: local.member_count,
            hears_viewers: self.count_heard_viewers(now, local) > 0,
            has_media: self.has_media(now),
            serves_minority: self.serves_minority,
        };
        conflict.get_resolution(now, own)
    }
}
