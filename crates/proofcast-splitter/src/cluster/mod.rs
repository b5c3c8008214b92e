//! The processes of one group: which is active, and what it replicates to the others.
//!
//! The role knows no sealer, no epoch and no store, and needs no agreement. Each viewer decides whether
//! it has lost its splitter, and two active splitters merge once they hear each other.

mod acceptances;
mod active;
mod media_monitor;
mod observation;
mod replication;
mod replicator;
mod role;
mod server_table;
mod standby;

use std::time::Duration;

use bytes::Bytes;
use proofcast_cluster::Replica;
use proofcast_proto::wire::Acceptance;
use proofcast_proto::{
    Generation, GenerationCertificate, PublicKey, RevocationList, SessionId, Time, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::acceptances::{AcceptanceCounts, AcceptanceTable};
use self::active::ActiveSplitter;
use self::media_monitor::MediaMonitor;
use self::observation::TAKEOVER_TIMEOUT;
use self::replicator::Replicator;
pub use self::role::{Role, Scope, Transition};
pub use self::server_table::ServerTable;
use self::standby::Standby;
use crate::admission::decode_group_status;
use crate::beacon::{BeaconReceiver, BeaconSender};
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::record::Joiner;
use crate::server_message::{ActiveState, Heartbeat, StandbyState};
use crate::status::{ProcessState, Readiness};

/// A standby can be healthy this long before its heartbeat says so here.
const READINESS_DELAY: Duration = millis(300);

/// A member joins a standby only after its own splitter has been silent for this long.
const MEMBER_JOIN_DELAY: Duration = millis(400);

/// Returns for how long the announcements and the media of a takeover need the whole uplink.
pub fn estimate_takeover_duration(member_count: usize) -> Duration {
    millis(member_count.min(600) as u64)
}

pub struct Cluster {
    config: SplitterConfig,
    random: StdRng,
    role: Role,
    servers: ServerTable,
    beacons: BeaconSender,
    media: MediaMonitor,
    acceptances: AcceptanceTable,
    /// As of the last tick.
    acceptance_counts: AcceptanceCounts,
    demand_since: Option<Time>,
    /// The group's record in the store, and when that last changed.
    stored_record: Option<(Bytes, Time)>,
    /// When a cache last asked this process's origin for the stream.
    origin_requested_at: Time,
    started_at: Time,
    /// When this process last became active, or could not hear the others.
    resumed_at: Time,
    shutdown: Option<Shutdown>,
    takeover_count: u64,
}

/// The rest of this process, as far as it decides the role.
#[derive(Clone, Copy)]
pub struct LocalState<'a> {
    pub has_bans: bool,
    pub is_certificate_expired: bool,
    pub member_count: usize,
    /// The members whose current pings name this process's generation.
    pub follower_count: usize,
    /// When a member's ping last reached this process.
    pub member_heard_at: Option<Time>,
    pub revocations: &'a RevocationList,
}

struct Shutdown {
    started_at: Time,
    has_reported_no_successor: bool,
}

impl Cluster {
    pub fn new(now: Time, config: SplitterConfig, seed: [u8; 32]) -> Self {
        Self {
            config,
            random: StdRng::from_seed(seed),
            role: Role::Starting,
            servers: ServerTable::default(),
            beacons: BeaconSender::default(),
            media: MediaMonitor::new(now),
            acceptances: AcceptanceTable::default(),
            acceptance_counts: AcceptanceCounts::default(),
            demand_since: None,
            stored_record: None,
            origin_requested_at: Time::MIN,
            started_at: now,
            resumed_at: now,
            shutdown: None,
            takeover_count: 0,
        }
    }

    pub fn role(&self) -> &Role {
        &self.role
    }

    /// Returns `None` unless this process is active.
    pub fn get_generation(&self) -> Option<Generation> {
        Some(self.role.as_active()?.certificate.generation)
    }

    pub fn servers(&self) -> &ServerTable {
        &self.servers
    }

    pub fn resumed_at(&self) -> Time {
        self.resumed_at
    }

    pub fn takeover_count(&self) -> u64 {
        self.takeover_count
    }

    pub fn is_shutting_down(&self) -> bool {
        self.shutdown.is_some()
    }

    pub fn is_shutdown_complete(&self, now: Time, has_pending_work: bool) -> bool {
        let may_hand_over = self.role.is_active() && self.servers.has_running_server(now);
        self.shutdown.as_ref().is_some_and(|shutdown| {
            !(may_hand_over || has_pending_work) || now - shutdown.started_at >= TAKEOVER_TIMEOUT
        })
    }

    /// Returns whether viewers wait for this process's media, so that it needs a sealer.
    pub fn needs_stream(&self, now: Time, local: LocalState) -> bool {
        let has_cache_viewers = self.origin_requested_at > now - TAKEOVER_TIMEOUT;
        match self.role {
            Role::Starting | Role::Following(_) => false,
            // They cannot accept an offer, and the store shows a failure too late for their deadline.
            Role::Offering(..) if has_cache_viewers && local.member_count == 0 => true,
            Role::Offering(..) if self.is_leader_recorded(now) => {
                self.acceptance_counts.member_count > 0
            }
            // Where every member has gone, the viewers of a cache may remain.
            Role::Offering(..) => {
                !self.acceptances.is_empty() || self.is_offer_unanswered(now, local)
            }
            Role::Active(_) | Role::Yielding(..) => true,
        }
    }

    /// Notes that this process could not hear the others until `now`, so their silence proves nothing.
    pub fn handle_interruption(&mut self, now: Time) {
        self.resumed_at = now;
    }

    /// Takes the record of any group from the store. Only an active splitter writes one.
    pub fn handle_stored_record(&mut self, now: Time, record: &Bytes) {
        if (self.stored_record.as_ref()).is_none_or(|(known, _)| known != record)
            && decode_group_status(record).is_some_and(|group| group.name == self.config.group_name)
        {
            // The first may be left over from an earlier broadcast.
            let changed_at = self.stored_record.as_ref().map_or(Time::MIN, |_| now);
            self.stored_record = Some((record.clone(), changed_at));
        }
    }

    pub fn handle_server_refused(&mut self, server_index: usize) {
        self.servers.record_refusal(server_index);
    }

    /// Notes the key with which the process at `server_index` has authenticated.
    pub fn record_server_key(&mut self, server_index: usize, key: PublicKey) {
        self.beacons.record_server_key(server_index, key);
    }

    /// See [`MediaMonitor::set_slow_stream`].
    pub fn set_slow_stream(&mut self, is_slow: bool) -> bool {
        self.media.set_slow_stream(is_slow)
    }

    pub fn record_origin_request(&mut self, now: Time) {
        self.origin_requested_at = now;
    }

    pub fn record_newcomer(&mut self) {
        self.media.record_newcomer();
    }

    pub fn has_steady_media(&self, now: Time) -> bool {
        self.media.is_steady(now)
    }

    pub fn record_block(&mut self, now: Time, has_media: bool) {
        self.media.record_block(now, has_media);
    }

    pub fn begin_shutdown(&mut self, now: Time) {
        self.shutdown.get_or_insert(Shutdown {
            started_at: now,
            has_reported_no_successor: false,
        });
    }

    /// Returns the sender's state if it is this standby's leader.
    pub fn handle_heartbeat(
        &mut self,
        now: Time,
        server_index: usize,
        heartbeat: Heartbeat,
    ) -> Option<&ActiveState> {
        self.servers.record_heartbeat(now, server_index, heartbeat);
        let leader_index = self.role.as_standby()?.leader_index;
        let state = (self.get_leader_state(now)).filter(|_| server_index == leader_index)?;
        let own_sequence = (state.next_sequences.iter()).find_map(|(index, sequence)| {
            (*index == self.config.server_index).then_some(*sequence)
        });
        // Newcomers that return while others connect have a fault of their own.
        if state.has_recent_connection {
            self.acceptances.clear_newcomers();
        }
        let standby = self.role.as_standby_mut()?;
        standby.heard_at = now;
        if let Replica::Loading { next_sequence } | Replica::Current { next_sequence } =
            standby.replica
            && own_sequence != Some(next_sequence)
        {
            standby.replica = Replica::NeedsSnapshot;
        }
        self.get_leader_state(now)
    }

    /// Takes a new beacon that a shard has verified for `generation`.
    pub fn handle_beacon(&mut self, now: Time, generation: Generation) {
        if let Some(standby) = self.role.as_standby_mut()
            && standby.leader.generation == generation
        {
            standby.heard_at = now;
        }
    }

    /// Takes the ping of a member that follows another splitter, and has lost it or its media.
    /// `has_feed` says whether this process could get media although no blocks reach it.
    pub fn handle_acceptance(
        &mut self,
        now: Time,
        session: SessionId,
        acceptance: Acceptance,
        has_feed: bool,
    ) {
        let offers_media = (has_feed || self.media.is_steady(now)) && !self.is_in_contact(now);
        if acceptance.is_splitter_silent || offers_media {
            self.acceptances.record_ping(now, session, acceptance);
        }
    }

    /// Takes a join that this process cannot answer because it is not active, on its arrival and on
    /// each tick while it is held.
    pub fn handle_join_attempt(&mut self, now: Time, joiner: Joiner, has_feed: bool) {
        // A member's join may be a trial, for which it waits no longer than a takeover takes.
        let lost_at = match joiner {
            Joiner::Member(_) if has_feed || self.media.has_media(now) => now - MEMBER_JOIN_DELAY,
            Joiner::Member(_) => now + TAKEOVER_TIMEOUT,
            _ => now,
        };
        self.acceptances.record_join(now, joiner, lost_at);
    }

    /// Runs once per tick. The result is to be passed to [`Self::apply_transition`].
    pub fn poll_transition(
        &mut self,
        now: Time,
        local: LocalState,
        is_member: impl Fn(SessionId) -> bool,
    ) -> Option<Transition> {
        self.acceptances.remove_expired(now, is_member);
        self.acceptance_counts = self.acceptances.count_acceptances();
        let observation = self.observe_group(now, local);
        self.role.decide_transition(observation)
    }

    pub fn apply_transition(&mut self, now: Time, transition: Transition, outbox: &mut Outbox) {
        self.role = match (
            std::mem::replace(&mut self.role, Role::Starting),
            transition,
        ) {
            (_, Transition::Follow(server_index)) => {
                self.follow_splitter(now, server_index, outbox)
            }
            (Role::Following(standby), Transition::Offer) => {
                // Older ones may concern the leader's predecessor.
                self.acceptances.remove_members_before(standby.heard_at);
                outbox.send_to_shard(ShardInput::SendOffers);
                Role::Offering(standby, now)
            }
            (Role::Offering(mut standby, _), Transition::Withdraw) => {
                standby.following_since = now;
                Role::Following(standby)
            }
            (Role::Active(active), Transition::Yield(index)) => Role::Yielding(active, index),
            (Role::Yielding(active, _), Transition::Resume) => Role::Active(active),
            (role, Transition::Serve(scope)) => {
                if scope != Scope::Acceptors {
                    self.acceptances.clear_members();
                }
                match role.is_active() {
                    true => role,
                    false => self.begin_generation(now, role.as_standby()),
                }
            }
            (role, _) => role,
        };
    }

    /// Returns the members that this active splitter is to take over one by one.
    pub fn take_stranded_members(&mut self) -> Vec<SessionId> {
        match self.role {
            Role::Active(_) => self.acceptances.take_stranded_members(),
            _ => Vec::new(),
        }
    }

    /// Returns the processes that this active splitter's members should try now. It has no
    /// media, and those processes may have some, but cannot tell it, nor members without UDP or unknown to them.
    pub fn poll_redirect(&mut self, now: Time) -> Option<Vec<usize>> {
        let is_silent = |index: &usize| {
            self.servers.get_heartbeat(now, *index).is_none() && !self.servers.has_refused(*index)
        };
        let server_indices = Vec::from_iter(self.config.list_other_servers().filter(is_silent));
        let has_served = now - self.resumed_at >= Acceptance::MEDIA_TIMEOUT;
        let has_other_feed = (self.servers.list_heartbeats(now))
            .any(|(_, heartbeat)| heartbeat.state.readiness == Readiness::Ready);
        (has_served && !server_indices.is_empty() && self.media.poll_redirect(now, has_other_feed))
            .then_some(server_indices)
    }

    /// Reports once that this active splitter shuts down while no standby is healthy.
    pub fn report_missing_successor(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(shutdown) = self.shutdown.as_mut().filter(|_| self.role.is_active())
            && (now - shutdown.started_at >= READINESS_DELAY
                || !self.servers.has_running_server(now))
            && (self.servers.list_heartbeats(now))
                .all(|(_, heartbeat)| heartbeat.state.readiness != Readiness::Ready)
            && !std::mem::replace(&mut shutdown.has_reported_no_successor, true)
        {
            outbox.push_event(SplitterEvent::NoSuccessor);
        }
    }

    /// Returns the readiness as far as the role decides it.
    pub fn get_readiness(&self, local: LocalState) -> Readiness {
        match &self.role {
            _ if self.is_shutting_down() => Readiness::ShuttingDown,
            _ if !local.has_bans => Readiness::LoadingBans,
            _ if local.is_certificate_expired => Readiness::CertificateExpired,
            Role::Starting => Readiness::Starting,
            Role::Following(standby) | Role::Offering(standby, _)
                if !standby.replica.is_current() =>
            {
                Readiness::NoMembers
            }
            _ => Readiness::Ready,
        }
    }

    /// The caller sets the fields that admission decides.
    pub fn create_heartbeat(&self, now: Time, local: LocalState, state: ProcessState) -> Heartbeat {
        Heartbeat {
            state,
            is_catching_up: false,
            uptime: now - self.started_at,
            standby: self.role.as_standby().map(|standby| StandbyState {
                leader: standby.leader.generation,
                leader_silence: now - standby.heard_at,
                needs_snapshot: standby.replica == Replica::NeedsSnapshot,
                takeover_rank: self.get_takeover_rank(local),
            }),
            active: self.role.as_active().map(|active| ActiveState {
                certificate: active.certificate.clone(),
                predecessor: active.predecessor,
                member_count: local.member_count,
                audience_count: self.count_audience(local),
                heard_indices: (self.servers.list_heartbeats(now))
                    .map(|(index, _)| index)
                    .collect(),
                next_sequences: active.replicator.list_next_sequences(),
                successor_index: self.role.successor_index(),
                has_recent_connection: false,
                open_teams: Default::default(),
                is_draining: false,
            }),
        }
    }

    /// The newcomers for which this process has become active need some seconds to return.
    fn count_audience(&self, local: LocalState) -> usize {
        (local.follower_count).max(self.acceptance_counts.stranded_newcomer_count)
    }

    fn follow_splitter(&mut self, now: Time, leader_index: usize, outbox: &mut Outbox) -> Role {
        let state = (self.servers.get_heartbeat(now, leader_index))
            .and_then(|heartbeat| heartbeat.active.as_ref())
            .expect("`Transition::Follow` names an active splitter whose heartbeat is current");
        let leader = state.certificate.clone();
        self.acceptances = AcceptanceTable::default();
        let beacons = BeaconReceiver::new(&self.config.key, &leader);
        outbox.send_to_shard(ShardInput::BecomeStandby(beacons));
        Role::Following(Box::new(Standby {
            leader,
            leader_index,
            heard_at: now,
            following_since: now,
            handover: Vec::new(),
            replica: Replica::default(),
        }))
    }

    /// Generations are only compared for equality. A random number differs from that of any
    /// process that this one cannot hear, and from its own before a restart.
    fn begin_generation(&mut self, now: Time, standby: Option<&Standby>) -> Role {
        let (config, generation) = (
            &self.config,
            Generation(self.random.random_range(1..=u32::MAX)),
        );
        let splitter = config.certificate.clone();
        self.takeover_count += u64::from(standby.is_some());
        self.resumed_at = now;
        Role::Active(Box::new(ActiveSplitter {
            certificate: GenerationCertificate::issue(
                config.stream,
                &config.key,
                splitter,
                generation,
            ),
            predecessor: standby.map(|standby| standby.leader.generation),
            activated_at: now,
            rival_heard_since: None,
            replicator: Replicator::new(generation),
        }))
    }
}
