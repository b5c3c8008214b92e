//! One member, as its team sees it.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{
    AccountSeal, MAX_NEIGHBOR_COUNT, MeshRole, NatBehavior, Ping, RosterEntry,
};
use proofcast_proto::{BlockId, PeerId, SessionId, Slot, Time, millis};
use rand::Rng;

use super::block_plan::{RelayProfile, compute_burst_duration};
use super::liveness::Liveness;
use super::neighbor_graph::NodeProfile;
use super::relay_score::{RelayScore, TurnResult};
use crate::record::{MemberRecord, MemberState, RelayState};

/// A member relays this long after it enters a team, when its teammates know it.
pub const SETTLING_TIME: Duration = millis(800);

/// A redirected member gets no turns for this long. It exceeds the 3 s for which it tries the other group.
pub const MOVE_TIMEOUT: Duration = millis(4_000);

/// A burst may take this much longer than its member's measured uplink predicts.
pub const BURST_ALLOWANCE: Duration = millis(120);

/// A relay drops turns that have waited longer than this.
const MAX_RELAY_BACKLOG: Duration = millis(1_500);

/// New keys are free, so a member waits this long for its first probe unless the team needs it.
const FIRST_PROBE_DELAY: Duration = millis(4_000);

/// Minimum interval between two probes of one member; exceeds the time until a turn is evaluated.
const PROBE_INTERVAL: Duration = millis(1_000);

/// A member stays in or out of the sample of reporters for this long.
const SAMPLE_PERIOD: Duration = millis(3_000);

pub struct Member {
    session: SessionId,
    peer_id: PeerId,
    account_seal: Option<AccountSeal>,
    is_monitor: bool,
    is_receive_only: bool,
    /// `None` for a member that holds the whole mesh.
    max_peer_count: Option<u16>,
    team_hash: u64,
    nonce: u32,
    entered_team_at: Time,
    revision: u32,
    claims: Claims,
    is_offline: bool,
    /// The member's own claim. A longer one gives its bursts more time and makes it a worse relay.
    round_trip: Duration,
    liveness: Liveness,
    score: RelayScore,
    redirected_at: Option<Time>,

    is_sampled: bool,
    sample_expires_at: Time,
    /// When its last receipts arrived, since it last entered the sample.
    reported_at: Option<Time>,
    /// When the turns assigned so far should have left the member's uplink.
    busy_until: Time,
    /// The newest block of which it has delivered a turn.
    delivered_block: Option<BlockId>,
}

/// The fields of [`MemberState`] that pings set.
#[derive(Clone, Copy, Default)]
struct Claims {
    address: Option<SocketAddr>,
    needs_small_datagrams: bool,
    mesh_role: MeshRole,
    nat: NatBehavior,
    uplink_kbps: Option<u32>,
}

/// A change in what the splitter knows of a member's presence.
#[derive(Clone, Copy)]
pub enum Presence {
    Connected,
    /// This process has just become active, so it could not hear the member before.
    Presumed,
    /// The member has probably crashed.
    Silent,
    Redirected,
    PingRequested,
}

impl Member {
    pub fn new(now: Time, record: &MemberRecord, team_capacity: usize) -> Self {
        let mut member = Self {
            session: record.session,
            peer_id: record.peer_id,
            account_seal: None,
            is_monitor: record.is_monitor,
            is_receive_only: record.is_receive_only,
            max_peer_count: record
                .max_peer_count
                .filter(|count| usize::from(*count) + 1 < team_capacity),
            team_hash: record.get_team_hash(),
            nonce: 0,
            entered_team_at: now,
            revision: 0,
            claims: Claims::default(),
            is_offline: false,
            round_trip: Duration::ZERO,
            liveness: Liveness::new(now),
            score: RelayScore::new(now),
            redirected_at: None,

            is_sampled: false,
            sample_expires_at: now,
            reported_at: None,
            busy_until: now,
            delivered_block: None,
        };
        member.apply_record(now, record);
        member
    }

    pub fn with_account_seal(self, account_seal: Option<AccountSeal>) -> Self {
        Self {
            account_seal,
            ..self
        }
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    pub fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub fn nonce(&self) -> u32 {
        self.nonce
    }

    pub fn entered_team_at(&self) -> Time {
        self.entered_team_at
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn busy_until(&self) -> Time {
        self.busy_until
    }

    pub fn liveness(&self) -> &Liveness {
        &self.liveness
    }

    pub fn reported_at(&self) -> Option<Time> {
        self.reported_at
    }

    pub fn record_receipts(&mut self, now: Time) {
        self.reported_at = Some(now);
    }

    pub fn is_sampled(&self) -> bool {
        self.is_sampled
    }

    /// [`super::Team::get_member_state`] adds what only the team knows.
    pub fn state(&self) -> MemberState {
        MemberState {
            revision: self.revision,
            address: self.claims.address,
            needs_small_datagrams: self.claims.needs_small_datagrams,
            mesh_role: self.claims.mesh_role,
            nat: self.claims.nat,
            is_offline: self.is_offline,
            uplink_kbps: self.claims.uplink_kbps,
            relay_state: self.score.state(),
            demotion_level: self.score.demotion_level(),
            waits_for_mesh: false,
        }
    }

    /// Returns `None` for a member without a proven address, which no roster lists.
    pub fn create_roster_entry(&self) -> Option<RosterEntry> {
        Some(RosterEntry {
            peer_id: self.peer_id,
            nonce: self.nonce,
            revision: self.revision,
            address: self.claims.address?,
            is_offline: self.is_offline,
            needs_small_datagrams: self.claims.needs_small_datagrams,
            is_bounded: self.is_bounded(),
            is_receive_only: self.is_receive_only,
            quotas: None,
            account_seal: self.account_seal,
        })
    }

    pub fn create_node_profile(&self, now: Time) -> NodeProfile {
        NodeProfile {
            rank_hash: self.team_hash,
            is_bounded: self.is_bounded(),
            nonce: self.nonce,
            max_degree: self.max_peer_count.map_or(MAX_NEIGHBOR_COUNT, |count| {
                MAX_NEIGHBOR_COUNT.min(count.into())
            }),
            uplink_kbps: self.claims.uplink_kbps,
            nat: self.claims.nat,
            is_ipv6: self.claims.address.map(|address| address.is_ipv6()),
            is_silent: self.liveness.is_silent(now),
            is_demoted: self.score.state() == RelayState::Demoted,
        }
    }

    pub fn create_profile(
        &self,
        now: Time,
        slot: Slot,
        neighbor_count: usize,
        is_roster_lagging: bool,
    ) -> RelayProfile {
        RelayProfile {
            slot,
            uplink_kbps: self.claims.uplink_kbps,
            round_trip: self.round_trip,
            state: self.score.state(),
            miss_rate: self.score.miss_rate(),
            is_reachable: self.is_reachable(now),
            is_in_mesh: self.is_reachable(now)
                && !is_roster_lagging
                && !self.is_bounded()
                && self.claims.mesh_role != MeshRole::Partial,
            accepts_bursts: self.accepts_bursts(),
            neighbor_count,
            is_redirected: (self.redirected_at).is_some_and(|time| now - time < MOVE_TIMEOUT),
            is_in_grace_period: self.is_in_grace_period(now),
            age: now - self.entered_team_at,
            awaits_probe: self.score.awaits_probe(now),
            is_probe_due: self.score.awaits_probe(now)
                && now - self.entered_team_at >= FIRST_PROBE_DELAY
                && now - self.busy_until >= PROBE_INTERVAL,
        }
    }

    /// Returns whether the member's bursts may fail because its teammates do not know it yet.
    pub fn is_in_grace_period(&self, now: Time) -> bool {
        self.claims.uplink_kbps.is_none() || now - self.entered_team_at < SETTLING_TIME
    }

    /// Returns whether the member holds only its neighbors.
    pub fn is_bounded(&self) -> bool {
        self.max_peer_count.is_some()
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.claims.address.is_some() && !self.liveness.is_silent(now)
    }

    pub fn accepts_bursts(&self) -> bool {
        !self.is_bounded() && self.claims.mesh_role != MeshRole::SendOnly
    }

    pub fn has_delivered_since(&self, block: BlockId) -> bool {
        self.delivered_block >= Some(block)
    }

    /// Takes over the active splitter's newer record.
    pub fn apply_record(&mut self, now: Time, record: &MemberRecord) {
        let state = record.state;
        (self.nonce, self.revision, self.is_offline) =
            (record.nonce, state.revision, state.is_offline);
        self.claims = Claims {
            address: state.address,
            needs_small_datagrams: state.needs_small_datagrams,
            mesh_role: state.mesh_role,
            nat: state.nat,
            uplink_kbps: state.uplink_kbps,
        };
        self.score
            .replicate_state(now, state.relay_state, state.demotion_level);
    }

    /// Returns the score to keep for a rejoin, unless it is no worse than a new member's.
    pub fn get_penalty(&self) -> Option<RelayScore> {
        self.score.clone().into_penalty()
    }

    pub fn score(&self) -> &RelayScore {
        &self.score
    }

    pub fn set_score(&mut self, score: RelayScore) {
        self.score = score;
    }

    pub fn discount_silence(&mut self, now: Time, duration: Duration) {
        self.liveness.discount_silence(now, duration);
    }

    pub fn restore_penalty(&mut self, score: RelayScore) {
        self.score.merge_penalty(score);
    }

    pub fn enter_team(&mut self, now: Time, nonce: u32, random: &mut impl Rng) {
        (self.entered_team_at, self.nonce) = (now, nonce);
        self.renew_revision(random);
    }

    pub fn backdate_entry(&mut self, now: Time) {
        self.entered_team_at = now - FIRST_PROBE_DELAY;
    }

    /// Revisions are random, so that those of two splitters never match. This range takes four bytes.
    pub fn renew_revision(&mut self, random: &mut impl Rng) {
        self.revision = random.random_range(1..1 << 28);
    }

    pub fn record_presence(&mut self, now: Time, presence: Presence) {
        match presence {
            Presence::Connected => {
                self.redirected_at = None;
                self.liveness.record_contact(now);
            }
            Presence::Presumed => self.liveness.record_contact(now),
            Presence::Silent => self.liveness.mark_silent(now),
            Presence::Redirected => self.redirected_at = Some(now),
            Presence::PingRequested => self.liveness.record_ping_request(now),
        }
    }

    /// `address` is proven, or `None` for a ping on the control connection.
    pub fn handle_ping(&mut self, now: Time, address: Option<SocketAddr>, ping: &Ping) {
        self.liveness.record_contact(now);
        self.round_trip = millis(ping.round_trip_ms.into());
        self.is_offline = false;
        // Each splitter sees a symmetric NAT at another port, and teammates can use none of them. A new
        // entry would invalidate the edges that its neighbors claim after a takeover.
        let is_same_host = |known: &SocketAddr| {
            ping.nat == NatBehavior::Symmetric
                && address.is_some_and(|address| address.ip() == known.ip())
        };
        self.claims = Claims {
            address: self.claims.address.filter(is_same_host).or(address),
            needs_small_datagrams: ping.needs_small_datagrams,
            mesh_role: ping.mesh_role,
            nat: ping.nat,

            // Each change goes to the standbys, so small ones are ignored.
            uplink_kbps: if self.is_receive_only {
                Some(0)
            } else if ping.has_similar_uplink(self.claims.uplink_kbps) {
                self.claims.uplink_kbps
            } else {
                ping.uplink_kbps
            },
        };
    }

    /// Draws whether the member sends receipts, if the last draw has expired.
    pub fn update_sample(&mut self, now: Time, probability: f64, random: &mut impl Rng) {
        if now >= self.sample_expires_at {
            // A pong reveals the draw, so a draw at join would let a liar rejoin until it is sampled.
            let is_eligible = probability >= 1.0 || now - self.entered_team_at >= SAMPLE_PERIOD;
            self.sample_expires_at = if is_eligible {
                now
            } else {
                self.entered_team_at
            } + SAMPLE_PERIOD;
            self.is_sampled = self.is_monitor || (is_eligible && random.random_bool(probability));
            self.reported_at.take_if(|_| !self.is_sampled);
        }
    }

    pub fn set_ping_interval(&mut self, ping_interval: Duration) {
        self.liveness.set_ping_interval(ping_interval);
    }

    pub fn mark_offline(&mut self) {
        self.is_offline = true;
    }

    /// Adds a burst to `burst_size` members, and returns when it should have left the member's link.
    /// The member's claim of its round trip counts up to `max_round_trip`.
    pub fn schedule_burst(
        &mut self,
        now: Time,
        burst_size: usize,
        max_round_trip: Duration,
    ) -> Time {
        self.busy_until = self.busy_until.clamp(now, now + MAX_RELAY_BACKLOG)
            + compute_burst_duration(burst_size, self.claims.uplink_kbps);
        // Replies may take a third of the uplink during the burst.
        self.busy_until
            + (self.busy_until - now) / 2
            + self.round_trip.min(max_round_trip)
            + BURST_ALLOWANCE
    }

    /// Records one turn of `block`, which `miss_ratio` of the reporters missed.
    pub fn record_turn(&mut self, block: BlockId, was_delivered: bool, miss_ratio: Option<f64>) {
        self.delivered_block = self.delivered_block.max(was_delivered.then_some(block));
        if let Some(miss_ratio) = miss_ratio {
            self.score.record_miss_ratio(miss_ratio);
        }
    }

    /// Returns whether `result` demotes the member.
    pub fn record_result(&mut self, now: Time, result: TurnResult) -> bool {
        self.score.record_result(now, result)
    }
}
