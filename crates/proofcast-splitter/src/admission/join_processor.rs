//! Takes each join from its connection to an admission, a deferral, a redirect or a refusal.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{
    Join, JoinDigest, MAX_FAILED_ADDRESS_COUNT, PlayedPosition, ProbeReply, ProbeRequest,
    ProbeVerdict, ProbedPath, Refusal, Resume, SplitterMessage, ViewerMessage, decode_message,
};
use proofcast_proto::{PROTOCOL_VERSION, PeerId, SessionId, Time};

use super::address_cookies::AddressCookies;
use super::connection_table::Connection;
use super::controller::{
    AdmissionController, Applicant, Decision, JoinConditions, JoinRequest, Service,
};
use super::deferred_joins::{DeferredJoins, select_checked_teams};
use super::directory::FailureCounts;
use super::handshake_gate::{HandshakeDecision, HandshakeGate, HandshakeRequest, JoinLoad};
use super::member_table::MemberTable;
use super::membership::{Membership, MovePath};
use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::expiring_map::ExpiringMap;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::record::{Joiner, MemberRecord};

pub struct JoinProcessor {
    gate: HandshakeGate,
    cookies: AddressCookies,
    lost_sessions: ExpiringMap<SessionId, PeerId>,
    controller: AdmissionController,
    deferred_joins: DeferredJoins,
    admission_count: u64,
    /// By [`Refusal::get_label`].
    refusal_counts: BTreeMap<String, u64>,
    failure_counts: FailureCounts,
}

/// The result of a join on which the coordinator has to act.
pub enum JoinOutcome {
    /// The viewer is to be sent its welcome.
    Accepted(AcceptedJoin),
    /// A viewer came to this process, which is not active. `None` if it lacks valid credentials.
    NotActive(Option<Joiner>),
}

pub struct AcceptedJoin {
    pub connection: Connection,
    pub session: SessionId,
    pub resume: Option<Box<Resume>>,
    pub played: Option<Box<PlayedPosition>>,
    /// Set if its proof is valid.
    pub probed_path: Option<Box<ProbedPath>>,
    /// Set if the welcome needs a signature.
    pub digest: Option<JoinDigest>,
}

impl JoinProcessor {
    pub fn new(now: Time, config: &SplitterConfig, seed: &[u8; 32]) -> Self {
        Self {
            cookies: AddressCookies::new(seed),
            gate: HandshakeGate::new(now, config.limits.uplink_kbps),
            lost_sessions: ExpiringMap::default(),
            controller: AdmissionController::new(config),
            deferred_joins: DeferredJoins::default(),
            admission_count: 0,
            refusal_counts: BTreeMap::new(),
            failure_counts: FailureCounts::new(),
        }
    }

    pub fn admission_count(&self) -> u64 {
        self.admission_count
    }

    pub fn refusal_counts(&self) -> &BTreeMap<String, u64> {
        &self.refusal_counts
    }

    pub fn failure_counts(&self) -> &FailureCounts {
        &self.failure_counts
    }

    pub fn request_handshake(
        &mut self,
        now: Time,
        request: HandshakeRequest,
        members: &MemberTable,
    ) -> HandshakeDecision {
        let owner = request.session.and_then(|session| {
            (members.get_record(session).map(|record| record.peer_id))
                .or_else(|| self.lost_sessions.remove(&session))
        });
        (self.gate.request_handshake(now, request, owner))
            .inspect_err(|_| self.count_refusal(Refusal::Overloaded))
    }

    pub fn answer_probe(
        &mut self,
        request: ProbeRequest,
        source: SocketAddr,
        conditions: JoinConditions,
        membership: &Membership,
    ) -> ProbeReply {
        let now = conditions.now;
        let verdict = request.group_key.map_or(ProbeVerdict::Connect, |key| {
            if let Some(mut addresses) = self.controller.redirect_probe(key, source, conditions) {
                addresses.truncate(ProbeVerdict::MAX_ADDRESS_COUNT);
                return ProbeVerdict::Redirect(addresses);
            }
            let prefix = super::get_address_prefix(source.ip());
            let has_slot = conditions.has_vacancy
                || (membership
                    .placement()
                    .select_evicted_member(membership.members(), Some(prefix)))
                .is_some();
            (self.gate.answer_probe(now, source.ip(), has_slot)).map_or(
                ProbeVerdict::Connect,
                |delay| {
                    self.count_refusal(Refusal::Overloaded);
                    ProbeVerdict::Retry {
                        after_ms: u16::try_from(delay.as_millis()).unwrap_or(u16::MAX),
                    }
                },
            )
        });
        // The check for crashed members then runs during the handshake.
        if request.group_key.is_some()
            && !matches!(verdict, ProbeVerdict::Redirect(_))
            && !conditions.has_vacancy
        {
            let teams = membership.members().teams();
            let first_index = request.nonce as usize % teams.len().max(1);
            let choices = ((first_index..teams.len()).chain(0..first_index))
                .map(|index| (index, teams[index].member_count()));
            (self.deferred_joins).request_check(select_checked_teams(choices));
        }
        ProbeReply {
            nonce: request.nonce,
            proof: self.cookies.issue_proof(now, source),
            verdict,
        }
    }

    /// A member that has timed out, as in an outage of its network, has priority for one more connection.
    pub fn record_lost_member(&mut self, now: Time, record: &MemberRecord) {
        self.lost_sessions
            .insert(now, record.session, record.peer_id);
    }

    pub fn list_takeover_connections(&self) -> impl Iterator<Item = proofcast_proto::ConnectionId> {
        self.deferred_joins.list_takeover_connections()
    }

    pub fn record_queue_delay(&mut self, queue_delay: Duration) {
        self.gate.record_queue_delay(queue_delay);
    }

    /// Runs once per tick.
    pub fn update_load(&mut self, now: Time, load: JoinLoad) {
        self.gate.handle_tick(now, load);
    }

    /// Handles a message on a connection that has no session yet.
    pub fn handle_message(
        &mut self,
        connection: Connection,
        bytes: &[u8],
        conditions: JoinConditions,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) -> Option<JoinOutcome> {
        let now = conditions.now;
        match decode_message(bytes) {
            Ok(ViewerMessage::Tunnel(datagram)) => {
                membership.handle_media_request(now, connection, datagram, outbox)
            }
            _ if Join::read_version(bytes).is_some_and(|version| version != PROTOCOL_VERSION) => {
                let refusal = Refusal::IncompatibleVersion(PROTOCOL_VERSION);
                self.reject_join(connection, refusal.into(), membership, outbox);
            }
            Ok(ViewerMessage::Join(mut join))
                if !self.deferred_joins.contains_connection(connection.id) =>
            {
                if (join.is_trial && !conditions.offers_media)
                    || (!host_member(connection, &join, conditions, membership, outbox)
                        && join.is_move_only)
                {
                    outbox.send_control(connection.id, Refusal::NotActive.into());
                    membership.close_connection(connection.id, outbox);
                    return None;
                }
                join.failed_addresses.truncate(MAX_FAILED_ADDRESS_COUNT);
                (conditions.directory)
                    .count_failures(&join.failed_addresses, &mut self.failure_counts);
                let request = JoinRequest {
                    connection,
                    join,
                    applicant: None,
                };
                return self.answer_join(
                    request,
                    !self.deferred_joins.is_full(),
                    conditions,
                    membership,
                    outbox,
                );
            }

            _ => membership.close_connection(connection.id, outbox),
        }
        None
    }

    /// Starts the liveness checks and answers the deferred joins that are due.
    pub fn handle_tick(
        &mut self,
        conditions: JoinConditions,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) -> Vec<JoinOutcome> {
        let JoinConditions { now, service, .. } = conditions;
        for team_index in self.deferred_joins.poll_checks(now) {
            if !matches!(service, Service::Standby { .. })
                && team_index < membership.members().teams().len()
            {
                outbox.send_to_shard(ShardInput::CheckLiveness { team_index });
            }
        }
        let has_active = service != Service::Standby { active_index: None };
        let mut requests = self.deferred_joins.take_due_joins(now, has_active);
        if requests.is_empty() && conditions.has_vacancy {
            requests.extend(self.deferred_joins.take_waiting_join());
        }
        Vec::from_iter(requests.into_iter().filter_map(|request| {
            membership
                .connections()
                .get_connection(request.connection.id)?;
            self.answer_join(request, false, conditions, membership, outbox)
        }))
    }

    pub fn prune_budgets(&mut self, now: Time) {
        self.gate.prune_budgets(now);
        self.controller.prune_budgets(now);
    }

    fn answer_join(
        &mut self,
        mut request: JoinRequest,
        may_defer: bool,
        conditions: JoinConditions,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) -> Option<JoinOutcome> {
        let (now, connection) = (conditions.now, request.connection);
        let result = match self
            .controller
            .decide_join(&request, conditions, membership.members())
        {
            Ok(Decision::Resume(session)) => Ok(session),
            Ok(Decision::Admit(mut applicant)) => {
                (applicant.rendition, applicant.max_rendition) = membership
                    .placement()
                    .layout
                    .select_rendition(&request.join);
                request.applicant = Some(applicant);
                let evidence = (self.controller.accounts).create_evidence(
                    &request,
                    applicant.account,
                    conditions,
                );
                // A crashed member's slot is used before a live member is evicted.
                let may_evict = !may_defer || list_checked_teams(applicant, membership).is_empty();
                membership
                    .admit_member(
                        now,
                        (applicant, evidence),
                        conditions.match_state.number,
                        may_evict,
                        outbox,
                    )
                    .inspect(|_| {
                        self.controller.record_admission(now, applicant);
                        self.admission_count += 1;
                    })
            }
            Ok(Decision::Redirect(addresses, account)) => {
                self.send_account_pass(&request, account, conditions, outbox);
                self.reject_join(
                    connection,
                    SplitterMessage::Redirect(addresses),
                    membership,
                    outbox,
                );
                return None;
            }
            Err(refusal) => Err(refusal),
        };
        let (reply, outcome) = match (result, conditions.service) {
            (Ok(session), _) => {
                let digest = JoinDigest::from_join(&request.join);
                let Join {
                    resume,
                    played,
                    probed_path,
                    ..
                } = request.join;
                // This process may have missed the start of the match that the viewer plays.
                if let Some(resume) = &resume {
                    membership.raise_match_number(session, resume.match_number);
                }
                (
                    None,
                    Some(JoinOutcome::Accepted(AcceptedJoin {
                        connection,
                        session,
                        resume,
                        played,
                        probed_path: probed_path
                            .filter(|path| self.cookies.is_valid(now, path.proof)),
                        digest,
                    })),
                )
            }
            (Err(Refusal::NotActive), Service::Standby { active_index }) => {
                let joiner =
                    (self.controller).identify_joiner(&request, conditions, membership.members());
                let address = active_index.and_then(|index| {
                    conditions
                        .addresses
                        .select_address(index, Some(connection.transport_address))
                });
                let reply = match address {
                    Some(address) => Some(SplitterMessage::Redirect(vec![address])),
                    None => {
                        let is_deferred =
                            may_defer && self.await_takeover(now, request, membership);
                        (!is_deferred).then_some(Refusal::NotActive.into())
                    }
                };
                (reply, Some(JoinOutcome::NotActive(joiner)))
            }
            (Err(Refusal::NoMatch), _) => {
                let result = self.controller.issue_waiting_pass(&request, conditions);
                if let Ok(Some((account, pass))) = result {
                    self.send_account_pass(&request, Some(account), conditions, outbox);
                    outbox.send_control(connection.id, SplitterMessage::WaitingPass(pass));
                }
                let refusal = result.err().unwrap_or(Refusal::NoMatch);
                (
                    Some(self.create_refusal(&request, refusal, conditions)),
                    None,
                )
            }
            (Err(Refusal::MatchEnded), _) => {
                if let Some(end) = conditions.signed_match_end {
                    outbox
                        .send_control(connection.id, SplitterMessage::MatchEnd(end.clone().into()));
                }
                if self
                    .controller
                    .accepts_late_reports(&request, conditions, membership.members())
                    && let Some(resume) = request.join.resume
                {
                    outbox.send_to_shard(ShardInput::CountLateReports {
                        peer_id: connection.peer_id,
                        resume,
                    });
                }
                (Some(Refusal::MatchEnded.into()), None)
            }
            (Err(refusal @ Refusal::InvalidTicket(_)), _) => (
                Some(self.create_refusal(&request, refusal, conditions)),
                None,
            ),
            (Err(refusal), _) => {
                let is_deferred = refusal == Refusal::AtCapacity
                    && may_defer
                    && self.await_vacancy(now, request, membership);
                ((!is_deferred).then_some(refusal.into()), None)
            }
        };
        if let Some(reply) = reply {
            self.reject_join(connection, reply, membership, outbox);
        }
        outcome
    }

    fn send_account_pass(
        &self,
        request: &JoinRequest,
        account: Option<proofcast_proto::AccountId>,
        conditions: JoinConditions,
        outbox: &mut Outbox,
    ) {
        if let Some(pass) = (self.controller.accounts).issue_pass(request, account, conditions) {
            outbox.send_control(
                request.connection.id,
                SplitterMessage::AccountPass(pass.into()),
            );
        }
    }

    /// A viewer that lacks only a pass is redirected to the core instead.
    fn create_refusal(
        &self,
        request: &JoinRequest,
        refusal: Refusal,
        conditions: JoinConditions,
    ) -> SplitterMessage {
        match refusal {
            Refusal::InvalidTicket(error)
                if self.controller.accounts.needs_core(&request.join, error) =>
            {
                let (seed, failed_addresses) = (
                    request.connection.peer_id.0[2].into(),
                    &request.join.failed_addresses,
                );
                (conditions
                    .directory
                    .select_core_group(conditions.now, seed, failed_addresses))
                .map_or(Refusal::NotActive.into(), SplitterMessage::Redirect)
            }
            refusal => refusal.into(),
        }
    }

    /// Defers a member without UDP, which cannot be told of a takeover. Returns whether it did.
    fn await_takeover(&mut self, now: Time, request: JoinRequest, membership: &Membership) -> bool {
        let record = membership.members().find_record(request.connection.peer_id);
        let lacks_udp = record.is_some_and(|record| record.state.address.is_none());
        if lacks_udp {
            self.deferred_joins.defer_until_takeover(now, request);
        }
        lacks_udp
    }

    /// Defers a viewer for which a liveness check may find a vacancy. Returns whether it did.
    fn await_vacancy(&mut self, now: Time, request: JoinRequest, membership: &Membership) -> bool {
        let team_indices = request.applicant.map_or(Vec::new(), |applicant| {
            list_checked_teams(applicant, membership)
        });
        let has_teams = !team_indices.is_empty();
        if has_teams {
            self.deferred_joins
                .defer_until_checked(now, request, team_indices);
        }
        has_teams
    }

    fn count_refusal(&mut self, refusal: Refusal) {
        *(self.refusal_counts.entry(refusal.get_label().to_owned())).or_default() += 1;
    }

    fn reject_join(
        &mut self,
        connection: Connection,
        reply: SplitterMessage,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) {
        if let SplitterMessage::Refusal(refusal) = reply {
            self.count_refusal(refusal);
            outbox.push_event(SplitterEvent::JoinRefused {
                peer_id: connection.peer_id,
                refusal,
            });
        }
        outbox.send_control(connection.id, reply);
        membership.close_connection(connection.id, outbox);
    }
}

/// Returns whether the session that `join` moves from another group is here, now or by an earlier request.
fn host_member(
    connection: Connection,
    join: &Join,
    conditions: JoinConditions,
    membership: &mut Membership,
    outbox: &mut Outbox,
) -> bool {
    let Some(request) = &join.move_request else {
        return false;
    };
    let path = MovePath::Connection(connection.transport_address);
    (membership.open_claim(request))
        .filter(|claim| claim.record.peer_id == connection.peer_id)
        .is_some_and(|claim| {
            (membership.members().get_location(claim.record.session)).is_some()
                || membership.host_member((claim, request.next_block), path, conditions, outbox)
        })
}

/// Returns the teams in which a liveness check may find a vacancy for `applicant`.
fn list_checked_teams(applicant: Applicant, membership: &Membership) -> Vec<usize> {
    let (placement, teams) = (membership.placement(), membership.members().teams());
    let pools = (placement.layout).list_pools(applicant.rendition, applicant.region);
    let choices =
        pools.flat_map(|pool| placement.list_team_choices(pool, applicant.placement_hash));
    select_checked_teams(choices.map(|index| (index, teams[index].member_count())))
}
