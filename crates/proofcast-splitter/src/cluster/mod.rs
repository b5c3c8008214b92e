//! The processes of one group: which is active, how a standby detects its failure, and what it replicates.
//!
//! No decision here needs agreement. Two active processes never share an epoch, and viewers move only
//! to a higher one. Once the two learn of each other, the one that more viewers follow stays active.

mod beacon;
mod election;
mod epoch_conflict;
mod failure_detector;
mod feed_outage;
mod generation;
mod handover;
mod leader_progress;
mod reachability;
mod replication;
mod replicator;
mod rivals;
mod role;
mod sealer_monitor;
mod server_table;
mod standby;
#[cfg(test)]
mod tests;

use std::time::Duration;

use proofcast_proto::{PublicKey, RevocationList, SessionId, Time, VerifiedEpoch, millis};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::beacon::BeaconSender;
pub use self::beacon::{Beacon, BeaconReceiver};
use self::epoch_conflict::EpochConflict;
pub use self::epoch_conflict::RivalEvidence;
use self::failure_detector::SILENCE_TIMEOUT;
use self::feed_outage::FeedOutageTimer;
pub use self::generation::{certify_generation, create_takeover};
use self::handover::{Handover, has_running_server};
use self::reachability::{ReachabilityMonitor, ServiceReport};
use self::replicator::Replicator;
pub use self::role::Role;
pub use self::sealer_monitor::SealerMonitor;
pub use self::server_table::ServerTable;
pub use self::standby::Standby;
use crate::admission::{Joiner, OwnRecord};
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::served_epoch::ServedEpoch;
use crate::server_message::{ActiveState, ContactReport, Heartbeat, MessageId};
use crate::status::Readiness;
use proofcast_cluster::{ControlInput, Predecessor};

/// A starting process listens this long for an active one that it cannot rule out.
const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// This many members cannot all be silent for [`SILENCE_TIMEOUT`] by chance. Fewer get three times as long.
const LARGE_AUDIENCE_SIZE: usize = 32;

pub struct Cluster {
    config: SplitterConfig,
    random: StdRng,
    role: Role,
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
    pub sealer: &'a SealerMonitor,
    pub revocations: &'a RevocationList,
}

impl Cluster {
    pub fn new(now: Time, config: SplitterConfig, seed: [u8; 32]) -> Self {
        let random = StdRng::from_seed(seed);
        Self {
            role: Role::Starting,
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

    pub fn served_epoch_mut(&mut self) -> Option<&mut ServedEpoch> {
        self.role.as_active_mut()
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

    /// Offers the teams to a standby.
    pub fn begin_shutdown(&mut self, now: Time, outbox: &mut Outbox) {
        self.handover.get_or_insert(Handover::new(now));
        self.update_handover(now, outbox);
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
        let state = heartbeat.active.as_ref()?;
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
    pub fn handle_group_record(&mut self, now: Time, record: OwnRecord, outbox: &mut Outbox) {
        if let Some(report) =
            (self.reachability).handle_record(now, record.status, record.changed_at)
            && !self.has_leader_heartbeat(now)
        {
            self.reachability.handle_report(report);
            outbox.control_sealer(ControlInput::StoredEdge {
                published_at: record.published_at,
                edge: record.edge.clone(),
            });
        }
    }

    /// Asks the own sealer for an epoch. [`Self::become_active`] takes its answer.
    pub fn request_epoch(&self, now: Time, outbox: &mut Outbox) {
        outbox.control_sealer(ControlInput::Lead(self.describe_leader(now)));
    }

    pub fn become_active(&mut self, now: Time, served: ServedEpoch, outbox: &mut Outbox) {
        let epoch = served.epoch().number();
        if !self.role.is_active() {
            self.activated_at = now;
        }
        if let Some(standby) = self.role.as_standby() {
            self.serves_minority = standby.get_announcement_duration().is_some();
            self.feed_outage = FeedOutageTimer::new(now);
        }
        self.takeover_count += u64::from(self.role.epoch().is_some());
        self.role = Role::Active {
            epoch: Box::new(served),
            replicator: Replicator::new(epoch),
        };
        (self.resumed_at, self.viewer_connected_at, self.conflict) = (now, now, None);
        outbox.push_event(SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        });
    }

    pub fn become_standby(&mut self, now: Time, leader_epoch: VerifiedEpoch, outbox: &mut Outbox) {
        let epoch = leader_epoch.number();
        let predecessor = self.describe_leader(now);
        outbox.control_sealer(ControlInput::Follow(
            Box::new(leader_epoch.clone()),
            predecessor,
        ));
        self.conflict = None;
        self.reachability.handle_leader_change(now);
        let beacons = BeaconReceiver::new(&self.config.key, leader_epoch.certificate());
        self.role = Role::Standby(Box::new(Standby::new(
            now,
            leader_epoch,
            self.role.is_active(),
        )));
        outbox.send_to_shard(ShardInput::BecomeStandby { epoch, beacons });
        outbox.push_event(SplitterEvent::RoleChanged {
            is_active: false,
            epoch,
        });
    }

    fn can_become_active(&self, local: LocalState) -> bool {
        local.sealer.status().max_epoch > self.rival_epoch()
            && local.has_bans
            && !self.is_shutting_down()
    }

    fn describe_leader(&self, now: Time) -> Option<Predecessor> {
        let is_leader_heard = self.servers.find_active_index(now).is_some();
        Some(
            self.role
                .as_standby()?
                .describe_leader(now, is_leader_heard),
        )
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
}
