//! Promises 2 and 3: forgers are expelled in time and stay banned, and nobody else is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{PeerId, Proof, Time};

use super::audience::RECOVERY_TIME;
use super::generations::GenerationLog;
use crate::history::{Event, ObservedWelcome, Record};
use crate::plan::{Node, PeerPlan, Plan};
use crate::scenario::{ExpectedOutcome, FaultKind};
use crate::time::convert_to_time;

/// A forgery this long before the end leaves time for its detection and the expulsion.
const EXPOSURE_MARGIN: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Expulsions {
    /// For each rejected identity of an `expelled` group.
    pub timings: Vec<ExpulsionTiming>,
    pub missed_count: u64,
    pub wrongful_count: u64,
    /// The admissions of identities that some host had banned.
    pub admissions: Vec<AdmissionAfterBan>,
    /// `None` if the history does not list the store.
    pub lost_ban_count: Option<u64>,
    pub has_exposed_forger: bool,
}

/// The steps of one expulsion. A step that never happened has the time at which the run ended.
#[derive(Clone, Copy)]
pub(super) struct ExpulsionTiming {
    pub rejected_at: Time,
    pub first_detector: Node,
    pub banned_at: Time,
    pub excluded_at: Time,
    /// The honest member that dropped the identity last, if that was after the splitter.
    pub last_member: Option<Node>,
}

/// The admission of an identity that some host had banned, with the steps of that ban.
pub(super) struct AdmissionAfterBan {
    pub peer_id: PeerId,
    /// The admitting host, or the peer if that recorded a `welcome`.
    pub node: Node,
    /// With a `welcome`, the time of its join.
    pub at: Time,
    pub welcome: Option<ObservedWelcome>,
    /// False if the ban may not have reached the admitting process yet.
    pub is_violation: bool,
    pub banned_at: Option<Time>,
    pub confirmed_at: Option<Time>,
    pub expelled_at: Option<Time>,
}

/// What happened to one key.
#[derive(Default)]
struct Identity {
    peer_index: Option<usize>,
    exposed_at: Option<Time>,
    first_rejection: Option<(Time, Node)>,
    /// The hosts whose current process has banned it.
    banning_hosts: BTreeSet<Node>,
    banned_at: Option<Time>,
    expelled_at: Option<Time>,
    confirmed_at: Option<Time>,
    has_valid_proof: bool,
    has_invalid_proof: bool,
    /// When it was on each honest peer's roster.
    memberships: BTreeMap<usize, Vec<Range<Time>>>,
}

impl Expulsions {
    /// `records` must be in time order.
    pub fn new(plan: &Plan, records: &[Record]) -> Self {
        let mut result = Self::default();
        let mut identities = BTreeMap::<PeerId, Identity>::new();
        let (mut stored_bans, generations) = (None, GenerationLog::new(records));
        for record in records {
            match &record.event {
                Event::StoreListed { banned_peers } => {
                    stored_bans = Some(BTreeSet::from_iter(banned_peers))
                }
                Event::FaultStarted { fault_index }
                    if plan.scenario.faults[*fault_index].kind.ends_process() =>
                {
                    identities.values_mut().for_each(|identity| {
                        identity.banning_hosts.retain(|host| *host != record.node)
                    });
                }
                Event::Admitted { peer_id, .. } | Event::Welcomed { peer_id, .. } => {
                    let identity = identities.get(peer_id);
                    (result.admissions).extend(identity.and_then(|identity| {
                        identity.judge_admission(*peer_id, record, &generations)
                    }));
                }
                Event::Started { peer_id }
                | Event::ForgeryReceived { peer_id, .. }
                | Event::ForgeryRejected { peer_id }
                | Event::RosterChanged { peer_id, .. }
                | Event::Banned { peer_id, .. }
                | Event::BanConfirmed { peer_id }
                | Event::Expelled { peer_id } => identities
                    .entry(*peer_id)
                    .or_default()
                    .apply_record(plan, record),
                _ => {}
            }
        }
        for admission in &mut result.admissions {
            let identity = &identities[&admission.peer_id];
            admission.banned_at = identity.banned_at;
            admission.confirmed_at = identity.confirmed_at;
            admission.expelled_at = identity.expelled_at;
        }
        result.lost_ban_count = stored_bans.map(|stored| {
            identities
                .iter()
                .filter(|(peer_id, identity)| {
                    identity.confirmed_at.is_some() && !stored.contains(peer_id)
                })
                .count() as u64
        });
        identities
            .iter()
            .for_each(|(peer_id, identity)| result.judge_identity(plan, peer_id, identity));
        result
    }

    pub fn count_banned_admissions(&self) -> usize {
        (self.admissions.iter())
            .filter(|admission| admission.is_violation)
            .count()
    }

    fn judge_identity(&mut self, plan: &Plan, peer_id: &PeerId, identity: &Identity) {
        let expected = match identity
            .peer_index
            .and_then(|index| plan.get_attacker_group(index))
        {
            Some(group) => group.expected_outcome,
            None if plan.is_honest(peer_id) => ExpectedOutcome::NotExpelled,
            None => ExpectedOutcome::Unspecified,
        };
        let is_banned = identity.banned_at.is_some() || identity.confirmed_at.is_some();
        let is_wrongful = if is_banned {
            expected == ExpectedOutcome::NotExpelled
                || identity.has_invalid_proof
                || (identity.banned_at.is_some() && !identity.has_valid_proof)
        } else {
            identity.expelled_at.is_some()
        };
        self.wrongful_count += u64::from(is_wrongful);
        if expected == ExpectedOutcome::Expelled {
            let cutoff = convert_to_time(plan.scenario.duration_s) - EXPOSURE_MARGIN;
            let is_exposed = identity.exposed_at.is_some_and(|at| at <= cutoff);
            self.has_exposed_forger |= is_exposed;
            self.missed_count += u64::from(is_exposed && !is_banned);
            self.timings.extend(identity.measure_expulsion(plan));
        }
    }
}

impl Identity {
    fn apply_record(&mut self, plan: &Plan, record: &Record) {
        let keep_first = |time: &mut Option<Time>| *time = time.or(Some(record.at));
        match (record.node, &record.event) {
            (Node::Peer(index), Event::Started { .. }) => self.peer_index = Some(index),
            (_, Event::ForgeryReceived { .. }) => keep_first(&mut self.exposed_at),
            (_, Event::ForgeryRejected { .. }) => {
                keep_first(&mut self.exposed_at);
                self.first_rejection.get_or_insert((record.at, record.node));
            }
            (Node::Peer(index), Event::RosterChanged { is_member, .. }) => {
                let intervals = self.memberships.entry(index).or_default();
                if let Some(interval) = intervals.last_mut() {
                    interval.end = interval.end.min(record.at);
                }
                if *is_member && let Some(session) = plan.peers[index].find_session(record.at) {
                    intervals.push(record.at..session.interval.end.min(plan.end_at));
                }
            }
            (host, Event::Banned { peer_id, proof }) => {
                keep_first(&mut self.banned_at);
                self.banning_hosts.insert(host);
                let verdict = Proof::from_bytes(proof).and_then(|proof| proof.verify(plan.stream));
                let is_valid = verdict.is_ok_and(|verdict| verdict.guilty_peer == *peer_id);
                self.has_valid_proof |= is_valid;
                // A core node sends an edge only the key of a ban that another node has proven.
                self.has_invalid_proof |= !is_valid && !proof.is_empty();
            }
            (_, Event::BanConfirmed { .. }) => keep_first(&mut self.confirmed_at),
            (_, Event::Expelled { .. }) => keep_first(&mut self.expelled_at),
            _ => {}
        }
    }

    /// A ban binds the host that holds it at once, and every host once it is durable or acted on.
    /// Returns `None` if no host had banned the identity before `record`.
    fn judge_admission(
        &self,
        peer_id: PeerId,
        record: &Record,
        generations: &GenerationLog,
    ) -> Option<AdmissionAfterBan> {
        let binds_every_host = self.confirmed_at.or(self.expelled_at).is_some();
        let welcome = match &record.event {
            Event::Welcomed { welcome, .. } => Some(**welcome),
            _ => None,
        };
        let holds_ban = match welcome.zip(self.banned_at) {
            Some((welcome, at)) => generations.holds_ban(welcome.generation, at),
            None => self.banning_hosts.contains(&record.node),
        };
        (binds_every_host || self.banned_at.is_some()).then_some(AdmissionAfterBan {
            peer_id,
            node: record.node,
            at: record.at,
            welcome,
            is_violation: binds_every_host || holds_ban,
            banned_at: None,
            confirmed_at: None,
            expelled_at: None,
        })
    }

    /// Finds when the splitter and every reachable honest member had dropped the identity, or else
    /// the end of the run.
    fn measure_expulsion(&self, plan: &Plan) -> Option<ExpulsionTiming> {
        let (rejected_at, first_detector) = self.first_rejection?;
        let banned_at = self.banned_at.unwrap_or(plan.end_at);
        let mut timing = ExpulsionTiming {
            rejected_at,
            first_detector,
            banned_at,
            excluded_at: banned_at.max(self.expelled_at.unwrap_or(banned_at)),
            last_member: None,
        };
        while let Some((at, index)) = (self.memberships.iter())
            .filter_map(|(index, intervals)| {
                let unreachable_at = find_unreachable_time(&plan.peers[*index], timing.excluded_at);
                Some((intervals.last()?.end.min(unreachable_at), *index))
            })
            .filter(|(at, _)| *at > timing.excluded_at)
            .max()
        {
            (timing.excluded_at, timing.last_member) = (at, Some(Node::Peer(index)));
        }
        Some(timing)
    }
}

impl ExpulsionTiming {
    pub fn get_latency(&self) -> Duration {
        self.excluded_at - self.rejected_at
    }
}

/// Returns the first instant from `start` at which a fault makes `peer` unreachable.
fn find_unreachable_time(peer: &PeerPlan, start: Time) -> Time {
    (peer.faults.iter())
        .filter_map(|fault| match fault.kind {
            FaultKind::LinkOutage { .. }
            | FaultKind::ViewerPause {}
            | FaultKind::CpuShortage { .. } => Some(fault.interval.clone()),
            // The old address is dead, and the history does not show when the new one is proven.
            FaultKind::NatRebinding {} => {
                Some(fault.interval.start..fault.interval.end + RECOVERY_TIME)
            }
            _ => None,
        })
        .filter(|interval| interval.end > start)
        .map(|interval| interval.start.max(start))
        .fold(Time::MAX, Time::min)
}
