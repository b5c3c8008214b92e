//! Promises 2 and 3: forgers are expelled in time and stay banned, and nobody else is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{Epoch, PeerId, Proof, Time};

use super::audience::RECOVERY_TIME;
use crate::history::{Event, Record};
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
    pub banned_admission_count: u64,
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

/// What happened to one key.
#[derive(Default)]
struct Identity {
    peer_index: Option<usize>,
    exposed_at: Option<Time>,
    first_rejection: Option<(Time, Node)>,
    /// The hosts whose current process has banned it.
    banning_hosts: BTreeSet<Node>,
    banned_at: Option<Time>,
    /// The highest epoch that had sealed a block by `banned_at`.
    banning_epoch: Option<Epoch>,
    expelled_at: Option<Time>,
    is_confirmed: bool,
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
        let (mut stored_bans, mut highest_epoch) = (None, None);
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
                Event::Admitted { peer_id, .. } => {
                    let is_banned = identities
                        .get(peer_id)
                        .is_some_and(|identity| identity.is_banned_at(record.node));
                    result.banned_admission_count += u64::from(is_banned);
                }
                Event::Welcomed { peer_id, epoch } => {
                    // The host is unknown, but each epoch belongs to one process.
                    let is_banned = identities.get(peer_id).is_some_and(|identity| {
                        identity.is_banned_at(record.node) || identity.banning_epoch == Some(*epoch)
                    });
                    result.banned_admission_count += u64::from(is_banned);
                }
                Event::BlockSealed { block, .. } => {
                    highest_epoch = highest_epoch.max(Some(block.epoch()))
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
                    .apply_record(plan, record, highest_epoch),
                _ => {}
            }
        }
        result.lost_ban_count = stored_bans.map(|stored| {
            identities
                .iter()
                .filter(|(peer_id, identity)| identity.is_confirmed && !stored.contains(peer_id))
                .count() as u64
        });
        identities
            .iter()
            .for_each(|(peer_id, identity)| result.judge_identity(plan, peer_id, identity));
        result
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
        let is_banned = identity.banned_at.is_some() || identity.is_confirmed;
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
    fn apply_record(&mut self, plan: &Plan, record: &Record, highest_epoch: Option<Epoch>) {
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
                self.banning_epoch = self.banning_epoch.or(highest_epoch);
                self.banning_hosts.insert(host);
                let verdict = Proof::from_bytes(proof).and_then(|proof| proof.verify(plan.stream));
                let is_valid = verdict.is_ok_and(|verdict| verdict.guilty_peer == *peer_id);
                self.has_valid_proof |= is_valid;
                // A core node sends an edge only the key of a ban that another node has proven.
                self.has_invalid_proof |= !is_valid && !proof.is_empty();
            }
            (_, Event::BanConfirmed { .. }) => self.is_confirmed = true,
            (_, Event::Expelled { .. }) => keep_first(&mut self.expelled_at),
            _ => {}
        }
    }

    /// A ban binds the host that holds it at once, and every host once it is durable or acted on.
    fn is_banned_at(&self, host: Node) -> bool {
        self.is_confirmed || self.expelled_at.is_some() || self.banning_hosts.contains(&host)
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
