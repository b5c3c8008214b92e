//! Takes the move requests of other groups' members, and starts each hosted team once most of it has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::wire::{Datagram, Link, Message, MoveTokenKey, Signal};
use proofcast_proto::{BlockId, DatagramOutcome, SessionId, Time, millis};

use super::{Shard, push_report};
use crate::config::SplitterConfig;
use crate::message::{Activation, MoveArrival, ShardOutput};
use crate::move_claim::{GroupId, MoveClaim};
use crate::record::Location;

/// A team starts once this share of it has arrived, or else after [`MAX_ASSEMBLY_DURATION`]. Its first plan
/// then has the mode that it had, and its first reporters are not just those who came first.
const MIN_ARRIVED_RATIO: f64 = 0.75;

/// The members' requests spread over one block interval, since each counts from its last manifest.
const MAX_ASSEMBLY_DURATION: Duration = millis(200);

/// The coordinator gets one request of a session within this time, which is below a viewer's interval.
const MIN_REQUEST_INTERVAL: Duration = millis(80);

pub struct Hosting {
    key: MoveTokenKey,
    /// No request of their members concerns the coordinator.
    pub heard_groups: Vec<GroupId>,
    /// The sessions whose requests were passed on since this time.
    requests: (Time, BTreeSet<SessionId>),
    /// By team index.
    assemblies: BTreeMap<usize, Assembly>,
}

/// A hosted team that gets no turns yet.
struct Assembly {
    started_at: Time,
    team_size: usize,
    /// The first block that each member lacks.
    next_blocks: Vec<BlockId>,
    takeovers: Vec<(SessionId, Arc<Activation>)>,
}

impl Hosting {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            key: MoveTokenKey::new(&config.placement_secret, config.stream),
            heard_groups: Vec::new(),
            requests: (Time::MIN, BTreeSet::new()),
            assemblies: BTreeMap::new(),
        }
    }

    pub fn is_assembling(&self, team_index: usize) -> bool {
        self.assemblies.contains_key(&team_index)
    }
}

impl Shard {
    /// Takes a datagram that asks to move the session `id` here.
    pub(super) fn handle_move_request(
        &mut self,
        now: Time,
        (id, source): (SessionId, SocketAddr),
        datagram: Datagram,
    ) -> Result<(), DatagramOutcome> {
        let hosting = &mut self.hosting;
        let Message::Signal(Signal::Move(request)) = &datagram.message else {
            return Err(DatagramOutcome::Unauthenticated);
        };
        if !self.epoch.is_active() {
            return Err(DatagramOutcome::Ignored);
        }
        let next_block = request.next_block;
        let claim = (hosting.key.open_token::<MoveClaim>(&request.token))
            .filter(|claim| claim.record.session == id)
            .ok_or(DatagramOutcome::Unauthenticated)?;
        Link::to_viewer(&claim.record.session_key).open(self.stream, datagram)?;
        if now - hosting.requests.0 >= MIN_REQUEST_INTERVAL {
            hosting.requests = (now, BTreeSet::new());
        }
        if hosting.heard_groups.contains(&claim.team.group) {
            return Err(DatagramOutcome::Ignored);
        }
        if !hosting.requests.1.insert(id) {
            return Err(DatagramOutcome::RateLimited);
        }
        let output = ShardOutput::MoveRequest(Box::new((claim, next_block)), source);
        push_report(&mut self.outputs, output);
        Ok(())
    }

    /// Takes a member that has just been inserted into a hosted team.
    pub(super) fn handle_arrival(&mut self, now: Time, id: SessionId, arrival: MoveArrival) {
        let Some(session) = self.members.sessions.get_session(id) else {
            return;
        };
        let Location { team_index, slot } = session.location();
        let team = &mut self.members.teams[team_index];
        team.settle_member(now, slot);
        // A symmetric NAT shows each splitter another port. Any other source is not proven.
        let address = team.members()[slot].state().address;
        session.set_own_path(
            (arrival.source)
                .filter(|source| address.is_some_and(|known| known.ip() == source.ip())),
        );
        if team.members().len() == 1 {
            let assembly = Assembly {
                started_at: now,
                team_size: arrival.team_size,
                next_blocks: Vec::new(),
                takeovers: Vec::new(),
            };
            self.hosting.assemblies.insert(team_index, assembly);
        }
        if let Some(assembly) = self.hosting.assemblies.get_mut(&team_index) {
            assembly.next_blocks.push(arrival.next_block);
        }
    }

    /// Announces this process to the hosted member `id`, once its team has assembled.
    pub(super) fn announce_host(
        &mut self,
        now: Time,
        (id, team_index): (SessionId, usize),
        activation: Arc<Activation>,
    ) {
        match self.hosting.assemblies.get_mut(&team_index) {
            Some(assembly) => assembly.takeovers.push((id, activation)),
            None => self.open_stream(now, id, &activation),
        }
    }

    /// Runs once per tick.
    pub(super) fn start_hosted_teams(&mut self, now: Time) {
        let assembled = self.hosting.assemblies.extract_if(.., |_, assembly| {
            now - assembly.started_at >= MAX_ASSEMBLY_DURATION
                || assembly.next_blocks.len() as f64
                    >= assembly.team_size as f64 * MIN_ARRIVED_RATIO
        });
        let mut starts = Vec::new();
        for (team_index, mut assembly) in Vec::from_iter(assembled) {
            for (id, activation) in assembly.takeovers {
                self.open_stream(now, id, &activation);
            }
            // A minority of liars cannot move the median far.
            assembly.next_blocks.sort_unstable();
            let next_block = assembly.next_blocks[assembly.next_blocks.len() / 2];
            let exists = (self.members.teams.list_indices()).any(|index| index == team_index);
            starts.extend(exists.then_some((team_index, next_block)));
        }
        if !starts.is_empty() {
            (self.transmitter).push_segments(now, &mut self.members.sessions);
            self.resend_blocks(now, &starts);
        }
    }

    fn open_stream(&mut self, now: Time, id: SessionId, activation: &Activation) {
        self.members.send_takeover(now, id, activation);
        self.outputs.push_back(ShardOutput::MemberResumed(id));
    }
}
