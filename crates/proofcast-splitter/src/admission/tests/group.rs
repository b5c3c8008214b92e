//! Drives one group's [`Admission`] in virtual time, without a shard or media.

use std::net::IpAddr;
use std::time::Duration;

use proofcast_cluster::records::RecordInput;
use proofcast_proto::wire::{
    EpochStart, Join, ViewerMessage, Welcome, decode_message, encode_message,
};
use proofcast_proto::{
    BlockId, ConnectionId, Epoch, EpochCertificate, PeerId, PublicKey, SessionId, Time,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::admission::bans::ReportConditions;
use crate::admission::{Admission, AdmissionInput, JoinOutcome, MemberTable, Service};
use crate::config::{Limits, SplitterConfig};
use crate::event::{BanKey, ConnectionEvent, SplitterEvent};

use crate::outbox::Outbox;
use crate::server_message::ServerMessage;
use crate::test_support::create_config;
use crate::tick::TICK_INTERVAL;
use proofcast_cluster::MessageId;

pub const TICKS_PER_SECOND: usize = 100;
pub const ATTACKER_PREFIX_COUNT: usize = 16;

/// Few enough that most honest viewers share their prefix with another.
const HONEST_PREFIX_COUNT: u16 = 10_000;

pub struct Group {
    config: SplitterConfig,
    admission: Admission,
    outbox: Outbox,
    welcome: Welcome,
    random: StdRng,
    now: Time,
    active_since: Time,
    connection_count: u64,
    move_count: usize,
    honest_peers: Vec<PeerId>,
}

impl Group {
    pub fn new(prefix_fairness: bool) -> Self {
        Self::with_limits(Limits {
            prefix_fairness,
            max_team_count: 40,
            ..Limits::default()
        })
    }

    pub fn with_limits(limits: Limits) -> Self {
        Self::with_config(SplitterConfig {
            limits,
            ..create_config(0)
        })
    }

    pub fn with_config(config: SplitterConfig) -> Self {
        let mut group = Self {
            admission: Admission::new(Time::ZERO, &config, [0; 32]),
            outbox: Outbox::new(&config, 0),
            welcome: create_welcome(&config),
            config,
            random: StdRng::seed_from_u64(1),
            now: Time::ZERO,
            active_since: Time::ZERO,
            connection_count: 0,
            move_count: 0,
            honest_peers: Vec::new(),
        };
        group.handle_input(AdmissionInput::RoleChanged { is_active: true });
        group
    }

    pub fn members(&self) -> &MemberTable {
        self.admission.members()
    }

    pub fn move_count(&self) -> usize {
        self.move_count
    }

    pub fn count_bans(&self) -> usize {
        self.admission.records().bans().count_peers()
    }

    pub fn find_team(&self, peer_id: PeerId) -> Option<usize> {
        let session = self.members().find_record(peer_id)?.session;
        Some(self.members().get_location(session)?.team_index)
    }

    pub fn create_identity(&mut self) -> PeerId {
        PublicKey(self.random.random())
    }

    /// Returns the new identity if it was admitted at once.
    pub fn join_viewer(&mut self, address: IpAddr) -> Option<PeerId> {
        let peer_id = self.create_identity();
        self.join_identity(peer_id, address).then_some(peer_id)
    }

    /// Returns the new identity if it may relay. One that is admitted as receive-only leaves again,
    /// and a proof against it then counts as one against a stranger.
    pub fn join_relay(&mut self, address: IpAddr) -> Option<PeerId> {
        let peer_id = self.join_viewer(address)?;
        if self.members().find_record(peer_id)?.is_receive_only {
            self.remove_viewer(peer_id);
            assert!(
                self.members()
                    .find_relay_source(self.now, peer_id)
                    .is_none()
            );
            return None;
        }
        Some(peer_id)
    }

    pub fn join_identity(&mut self, peer_id: PeerId, address: IpAddr) -> bool {
        let is_admitted = self.send_join(peer_id, address);
        if !is_admitted {
            self.handle_connection(ConnectionId(self.connection_count), ConnectionEvent::Closed);
        }
        is_admitted
    }

    /// Joins `count` viewers from random prefixes, which wait if they are deferred. Returns the count that was admitted.
    pub fn join_waiting_viewers(&mut self, count: usize) -> usize {
        let peers = Vec::from_iter((0..count).map(|_| {
            let (peer_id, address) = (self.create_identity(), self.select_honest_address());
            self.send_join(peer_id, address);
            peer_id
        }));
        self.run_ticks(TICKS_PER_SECOND);
        peers
            .into_iter()
            .filter_map(|peer_id| self.find_team(peer_id))
            .count()
    }

    /// Returns whether the viewer was admitted at once.
    pub fn send_join(&mut self, peer_id: PeerId, address: IpAddr) -> bool {
        self.connection_count += 1;
        let id = ConnectionId(self.connection_count);
        let opened = ConnectionEvent::Opened {
            address: (address, 1).into(),
            peer_id,
            queue_delay: Duration::ZERO,
        };
        let join = encode_message(&ViewerMessage::Join(Join {
            ticket: (self.config.ticket_verifier.as_ref()).map(|_| peer_id.to_string()),
            ..Join::default()
        }));
        self.handle_connection(id, opened);
        self.handle_connection(id, ConnectionEvent::Message(&join))
            .is_some_and(|outcome| self.send_welcome(outcome))
    }

    fn select_honest_address(&mut self) -> IpAddr {
        let [high, low] = self
            .random
            .random_range(0..HONEST_PREFIX_COUNT)
            .to_be_bytes();
        [10, high, low, 1].into()
    }

    /// Returns whether `outcome` is an admission.
    fn send_welcome(&mut self, outcome: JoinOutcome) -> bool {
        let JoinOutcome::Accepted(join) = outcome else {
            return false;
        };
        let welcome = Welcome {
            session: join.session,
            ..self.welcome.clone()
        };
        self.admission.send_welcome(join, welcome, &mut self.outbox);
        true
    }

    /// Joins `count` viewers from random prefixes at once. Returns the count that was admitted.
    pub fn join_honest_viewers(&mut self, count: usize) -> usize {
        let previous_count = self.honest_peers.len();
        for _ in 0..count {
            let address = self.select_honest_address();
            let peer_id = self.join_viewer(address);
            self.honest_peers.extend(peer_id);
        }
        self.honest_peers.len() - previous_count
    }

    /// Joins 2,000 viewers a second, then waits for the moves to end.
    pub fn populate_teams(&mut self, viewer_count: usize) {
        for _ in 0..viewer_count / 20 {
            assert_eq!(self.join_honest_viewers(20), 20);
            self.run_ticks(1);
        }
        self.run_ticks(10 * TICKS_PER_SECOND);
    }

    pub fn remove_honest_viewers(&mut self, count: usize) {
        for _ in 0..count {
            let index = self.random.random_range(0..self.honest_peers.len());
            let peer_id = self.honest_peers.swap_remove(index);
            self.remove_viewer(peer_id);
        }
    }

    pub fn remove_viewer(&mut self, peer_id: PeerId) {
        if let Some(record) = self.members().find_record(peer_id) {
            self.handle_input(AdmissionInput::MemberLost(record.session));
        }
    }

    pub fn close_connection(&mut self, peer_id: PeerId) {
        let session = self.members().find_record(peer_id).unwrap().session;
        let connection = self
            .admission
            .membership
            .connections()
            .find_member_connection(session);
        self.handle_connection(connection.unwrap(), ConnectionEvent::Closed);
    }

    /// Acts on a verified proof against `forger`, and commits the ban. Returns whether it is banned.
    pub fn report_forger(&mut self, reporter: PeerId, forger: PeerId) -> bool {
        let Admission {
            enforcer,
            membership,
            ..
        } = &mut self.admission;
        let reporter = membership.members().find_record(reporter).unwrap().into();
        let conditions = ReportConditions {
            membership,
            next_blocks: &Default::default(),
        };
        let priority =
            enforcer.authorize_ban(self.now, reporter, forger, conditions, &mut self.outbox);
        if priority.is_none() {
            return false;
        }
        let key = BanKey {
            peer_id: forger,
            account: None,
            is_pardon: false,
        };
        self.handle_input(AdmissionInput::Record(RecordInput::Proven(
            key.into(),
            None,
        )));
        self.handle_input(AdmissionInput::Record(RecordInput::BansStored {
            keys: vec![key],
            has_members: true,
        }));
        true
    }

    pub fn run_ticks(&mut self, count: usize) {
        (0..count).for_each(|_| self.advance_time(TICK_INTERVAL));
    }

    /// Runs one tick after `duration`.
    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        let Self {
            now, active_since, ..
        } = *self;
        for outcome in self.admission.handle_tick(
            now,
            Service::Everyone,
            &Default::default(),
            &mut self.outbox,
        ) {
            self.send_welcome(outcome);
        }

        self.admission
            .maintain_teams(now, active_since, &mut self.outbox);
        self.admission.take_updates();
        while self.outbox.poll_shard_input().is_some() {}
        while let Some(event) = self.outbox.poll_event() {
            self.move_count += usize::from(matches!(event, SplitterEvent::Moved { .. }));
        }
    }

    /// Replaces the process with one that knows only what replication has told it.
    pub fn fail_over(&mut self) {
        self.run_ticks(1);
        let mut inputs = vec![AdmissionInput::OpenTeams(
            self.admission.open_teams().clone(),
        )];
        inputs.extend(self.members().create_snapshot(0).map(|update| {
            AdmissionInput::TeamUpdate(decode_message(&encode_message(&update)).unwrap())
        }));
        self.handle_input(AdmissionInput::ServerConnected(1));
        while let Some(event) = self.outbox.poll_event() {
            if let SplitterEvent::SendServer { message, .. } = event
                && let Ok((ServerMessage::Debts(debts), MessageId { .. })) =
                    decode_message(&message[1..])
            {
                inputs.push(AdmissionInput::Debts(debts));
            }
        }
        inputs.push(AdmissionInput::RoleChanged { is_active: true });
        self.admission = Admission::new(self.now, &self.config, self.random.random());
        self.active_since = self.now;
        inputs
            .into_iter()
            .for_each(|input| self.handle_input(input));
    }

    pub fn handle_input(&mut self, input: AdmissionInput) {
        self.admission
            .handle_input(self.now, input, &mut self.outbox);
    }

    fn handle_connection(
        &mut self,
        id: ConnectionId,
        event: ConnectionEvent,
    ) -> Option<JoinOutcome> {
        self.admission
            .handle_connection(self.now, id, event, Service::Everyone, &mut self.outbox)
    }
}

/// Even prefixes are IPv4 and odd ones IPv6, where every `address_index` gives another /64.
pub fn get_attacker_address(prefix_index: usize, address_index: usize) -> IpAddr {
    let prefix_index = prefix_index % ATTACKER_PREFIX_COUNT;
    let subnet = (address_index as u16).swap_bytes();
    match prefix_index % 2 {
        0 => [198, 18, prefix_index as u8, address_index as u8].into(),
        _ => [0x2001, 0xdb8, prefix_index as u16, subnet, 0, 0, 0, 1].into(),
    }
}

pub fn get_carrier_address(address_index: usize) -> IpAddr {
    [203, 0, 113, address_index as u8].into()
}

fn create_welcome(config: &SplitterConfig) -> Welcome {
    let (key, epoch) = (&config.key, Epoch(1));
    let (stream, block) = (config.stream, BlockId::new(epoch, 0));
    let certificate = EpochCertificate::issue(
        stream,
        key,
        config.certificate.clone(),
        epoch,
        epoch,
        key.public_key(),
    );
    Welcome {
        match_number: Default::default(),
        session: SessionId(0),
        session_key: [0; 32],
        route: Default::default(),
        generation: proofcast_proto::GenerationCertificate::issue(
            config.stream,
            &config.key,
            config.certificate.clone(),
            proofcast_proto::Generation(1),
        ),
        epoch: EpochStart::sign(
            Time::ZERO,
            &certificate.verify(stream).unwrap(),
            key,
            block,
            0,
        ),
        standbys: Vec::new(),
        delivery: Default::default(),
        start_block: block,
        is_continuation: false,
        region: None,
        start_block_sealed_at: Time::ZERO,
        seal_time: None,
        startup_header: proofcast_proto::Signed::sign(Default::default(), stream, key),
        next_block: block,
    }
}
