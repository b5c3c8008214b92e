//! From a viewer's report to a durable ban and an expulsion. Only a verified proof, the store and
//! the core nodes can add a ban, and only verified evidence adds its account.

mod ban_debts;
mod expulsion_queue;
mod move_log;
mod report_queue;

use proofcast_cluster::records::{EvidenceOrigin, RecordInput, RecordSet};
use proofcast_cluster::{PendingRequests, RequestId, SubscriberMessage};
use proofcast_proto::rate_limit::FairBudget;
use proofcast_proto::wire::{AccountEvidence, AccountSeal, Notice};
use proofcast_proto::{AccountId, BlockId, PeerId, PerRendition, Proof, SessionId, Time};

use self::ban_debts::Debtor;
pub use self::ban_debts::{Backoff, BanDebts, DebtRecord};
use self::expulsion_queue::{ExpulsionQueue, MAX_RETAINED_COUNT};
pub use self::move_log::MoveLog;
use self::report_queue::{QueuedReport, ReportPriority, ReportQueue, ReporterId};
use super::member_table::{MemberTable, RelaySource};
use super::membership::Membership;
use crate::event::{Ban, BanKey, SplitterEvent};
use crate::message::{Report, ShardInput};
use crate::outbox::Outbox;
use crate::record::AccountLink;
use crate::server_message::ServerMessage;

/// At half a core, this exposes 10,000 first-time liars within the 5 s of promise 2.
const PROOF_CHECKS_PER_TICK: usize = 24;

/// A low-priority report counts as this many checks, so a lasting flood takes a twentieth of a core.
const LOW_PRIORITY_CHECK_COST: usize = 8;

/// Anyone can make keys and sign forgeries with them offline, so bans of identities that this
/// group never admitted are rate-limited. Real ones follow a restart that forgot the rosters.
const UNKNOWN_PEER_BANS_PER_SECOND: f64 = 1.0;
const UNKNOWN_PEER_BAN_BURST: f64 = 1_000.0;

/// A record takes less than 50 bytes, so a message stays within `MAX_SERVER_MESSAGE_SIZE`.
const DEBTS_PER_MESSAGE: usize = 16_384;

pub struct BanEnforcer {
    debts: BanDebts,
    reports: ReportQueue,
    /// The accusations that await the sealer's attestation. Their reporters' later reports wait too.
    accusations: PendingRequests<OpenReport>,
    /// The part of this tick's share that is used.
    check_count: usize,
    expulsions: ExpulsionQueue,
    /// The banned identities that members have named since the last announcement, with those members' team indices.
    listed_forgers: Vec<(usize, PeerId)>,
    unknown_peer_ban_limiter: FairBudget,
    rejected_report_count: u64,
    expulsion_count: u64,
}

/// A report that has left the queue.
#[derive(Clone, Copy)]
struct OpenReport {
    reporter: ReporterId,
    priority: ReportPriority,
    accused: PeerId,
    seal: Option<AccountSeal>,
    /// From `seal`, if this process can open it.
    account: Option<AccountId>,
    is_accusation: bool,
}

/// The state of the group on which the check of a report depends.
#[derive(Clone, Copy)]
pub struct ReportConditions<'a> {
    pub membership: &'a Membership,
    /// The first block of each rendition that the sealer has not sent.
    pub next_blocks: &'a PerRendition<Option<BlockId>>,
}

impl BanEnforcer {
    pub fn new() -> Self {
        Self {
            debts: BanDebts::default(),
            reports: ReportQueue::default(),
            accusations: PendingRequests::default(),
            check_count: 0,
            expulsions: ExpulsionQueue::default(),
            listed_forgers: Vec::new(),
            unknown_peer_ban_limiter: FairBudget::new(
                UNKNOWN_PEER_BANS_PER_SECOND,
                UNKNOWN_PEER_BAN_BURST,
            ),
            rejected_report_count: 0,
            expulsion_count: 0,
        }
    }

    pub fn debts(&self) -> &BanDebts {
        &self.debts
    }

    pub fn rejected_report_count(&self) -> u64 {
        self.rejected_report_count
    }

    pub fn expulsion_count(&self) -> u64 {
        self.expulsion_count
    }

    pub fn merge_debts(&mut self, now: Time, debts: Vec<DebtRecord>) {
        for debt in debts {
            self.debts.merge_record(now, debt);
        }
    }

    pub fn send_debts(&self, now: Time, server_index: usize, outbox: &mut Outbox) {
        for debts in self.debts.list_records(now).chunks(DEBTS_PER_MESSAGE) {
            outbox.send_to_servers([server_index], &ServerMessage::Debts(debts.to_vec()));
        }
    }

    pub fn queue_report(
        &mut self,
        (session, report): (SessionId, Report),
        records: &RecordSet,
        membership: &Membership,
    ) {
        let members = membership.members();
        let Some(reporter) = members.get_record(session) else {
            return;
        };
        let report = match report {
            Report::FormerExpulsions(peer_ids) => {
                let peer_ids = peer_ids.into_iter().take(MAX_RETAINED_COUNT);
                return self.record_listed_forgers(session, peer_ids, members, records);
            }
            Report::Accusation(accusation, seal) => {
                QueuedReport::Accusation(accusation, seal, reporter.rendition)
            }
            Report::Proof(bytes, seal) => match Proof::from_bytes(&bytes) {
                Ok(proof) => QueuedReport::Proof(Box::new(proof), seal),
                Err(_) => return self.rejected_report_count += 1,
            },
        };
        self.reports
            .push_report(reporter.into(), reporter.is_monitor, report);
    }

    /// Checks one tick's share of the queued reports.
    pub fn check_reports(
        &mut self,
        now: Time,
        conditions: ReportConditions,
        records: &mut RecordSet,
        outbox: &mut Outbox,
    ) {
        self.check_count = 0;
        self.continue_checks(now, conditions, records, outbox);
    }

    /// Takes the sealer's answer to an accusation: an encoded proof, unless the number was issued.
    pub fn handle_attestation(
        &mut self,
        now: Time,
        (request, proof): (RequestId, Option<bytes::Bytes>),
        conditions: ReportConditions,
        records: &mut RecordSet,
        outbox: &mut Outbox,
    ) {
        if let Some(report) = self.accusations.take_request(request) {
            let proof = proof.and_then(|bytes| Proof::from_bytes(&bytes).ok());
            self.finish_report(now, (report, proof), conditions, records, outbox);
            self.continue_checks(now, conditions, records, outbox);
        }
    }

    fn continue_checks(
        &mut self,
        now: Time,
        conditions: ReportConditions,
        records: &mut RecordSet,
        outbox: &mut Outbox,
    ) {
        while self.check_count < PROOF_CHECKS_PER_TICK
            && let Some((reporter, priority, queued)) = self.reports.pop_report()
        {
            let (accused, seal) = (queued.accused(), queued.seal());
            let report = OpenReport {
                reporter,
                priority,
                accused,
                seal,
                account: seal.and_then(|seal| {
                    records.verify_account(
                        accused,
                        &AccountEvidence::Seal(seal),
                        EvidenceOrigin::Untrusted,
                    )
                }),
                is_accusation: matches!(queued, QueuedReport::Accusation(..)),
            };
            let cost = match priority {
                ReportPriority::Low => LOW_PRIORITY_CHECK_COST,
                _ => 1,
            };
            let proof = match queued {
                _ if records.bans().contains_ban(report.accused, report.account) => None,
                QueuedReport::Proof(proof, _) => {
                    self.check_count += cost;
                    Some(*proof)
                }
                QueuedReport::Accusation(accusation, _, rendition)
                    if (conditions.next_blocks.get(rendition).copied().flatten())
                        .is_some_and(|next| accusation.is_unissued(next)) =>
                {
                    self.check_count += cost;
                    let request = self.accusations.insert_request(report);
                    outbox.send_to_sealer(
                        rendition,
                        SubscriberMessage::Accusation(request, accusation),
                    );
                    continue;
                }
                QueuedReport::Accusation(..) => None,
            };
            self.finish_report(now, (report, proof), conditions, records, outbox);
        }
    }

    fn finish_report(
        &mut self,
        now: Time,
        (report, proof): (OpenReport, Option<Proof>),
        conditions: ReportConditions,
        records: &mut RecordSet,
        outbox: &mut Outbox,
    ) {
        let OpenReport {
            reporter,
            mut priority,
            accused,
            seal,
            account,
            is_accusation,
        } = report;
        match proof {
            _ if records.bans().contains_ban(accused, account) => {}
            Some(proof) => {
                priority =
                    self.check_proof(now, reporter, (&proof, seal), conditions, records, outbox)
            }
            // The reporter keeps its priority: the number may have been issued in transit.
            None => self.rejected_report_count += 1,
        }
        let session = reporter.session;
        self.reports.finish_report(session, priority);
        self.record_listed_forgers(session, [accused], conditions.membership.members(), records);
        if let Some(proof) = (records.add_reporter(accused, session)).filter(|_| is_accusation) {
            outbox.send_notice(session, Notice::PendingBan { accused, proof });
        }
    }

    /// Notes that the team of `reporter` may list those of `peer_ids` that are banned, and are no members here.
    fn record_listed_forgers(
        &mut self,
        reporter: SessionId,
        peer_ids: impl IntoIterator<Item = PeerId>,
        members: &MemberTable,
        records: &RecordSet,
    ) {
        let Some(location) = members.get_location(reporter) else {
            return;
        };
        let forgers = (peer_ids.into_iter()).filter(|peer_id| {
            records.bans().contains_peer(peer_id)
                && (members.find_record(*peer_id))
                    .and_then(|record| members.get_location(record.session))
                    .is_none_or(|own| own.team_index != location.team_index)
        });
        (self.listed_forgers).extend(forgers.map(|peer_id| (location.team_index, peer_id)));
    }

    /// Decides whether to store a ban of the proven forger `peer_id`, and charges it to the address
    /// that caused it. Returns the reporter's new priority if so.
    pub fn authorize_ban(
        &mut self,
        now: Time,
        reporter: ReporterId,
        peer_id: PeerId,
        conditions: ReportConditions,
        outbox: &mut Outbox,
    ) -> Option<ReportPriority> {
        let members = conditions.membership.members();
        if self.authorize_member_ban(now, peer_id, members, outbox) {
            return Some(ReportPriority::High);
        }
        let ReporterId { session, prefix } = reporter;
        let is_allowed = prefix.is_none_or(|prefix| self.debts.accepts_reporter(now, prefix))
            && (self.reports).take_ban_token(now, session, &mut self.unknown_peer_ban_limiter);
        if is_allowed && let Some(prefix) = prefix {
            self.charge_ban(now, &[Debtor::ReporterPrefix(prefix)], outbox);
        }
        is_allowed.then_some(ReportPriority::Low)
    }

    pub fn prune_debts(&mut self, now: Time) {
        self.debts.prune_debts(now);
    }

    /// Forgets the reporters that have left and have no queued report.
    pub fn prune_reporters(&mut self, is_member: impl Fn(SessionId) -> bool) {
        self.reports.prune_reporters(is_member);
    }

    /// Tells the operator and the teams of the expulsions that are due.
    pub fn announce_expulsions(
        &mut self,
        now: Time,
        is_active: bool,
        records: &RecordSet,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) {
        let member_count = membership.members().member_count();
        let batch = (self.expulsions).poll_batch(now, is_active, records.bans(), member_count);
        let moves = membership.moves_mut();
        for (team_index, peer_ids) in &batch.forgers_by_team {
            moves.record_announcement(*team_index, peer_ids);
        }
        for (team_index, peer_id) in self.listed_forgers.drain(..) {
            moves.record_listed_forger(team_index, peer_id);
        }
        let former_members = moves.poll_forgers(now, records.bans());
        let members = membership.members();
        for peer_id in batch.expelled_peers {
            outbox.push_event(SplitterEvent::Expelled { peer_id });
        }
        for (team_index, peer_ids) in (batch.forgers_by_team.into_iter())
            .chain(former_members.into_iter().filter(|_| is_active))
        {
            if team_index < members.teams().len() {
                outbox.send_to_shard(ShardInput::AnnounceExpulsions {
                    team_index,
                    peer_ids,
                });
            }
        }
    }

    /// Tells a hosted member, whose stream has just opened, what its team has been told since the move.
    pub fn repeat_expulsions(session: SessionId, membership: &Membership, outbox: &mut Outbox) {
        if let Some(location) = membership.members().get_location(session)
            && let Some(peer_ids) = membership
                .moves()
                .list_announced_forgers(location.team_index)
        {
            outbox.send_notice(session, Notice::Expel(peer_ids));
        }
    }

    /// Returns the reporter's new priority.
    fn check_proof(
        &mut self,
        now: Time,
        reporter: ReporterId,
        (proof, seal): (&Proof, Option<AccountSeal>),
        conditions: ReportConditions,
        records: &mut RecordSet,
        outbox: &mut Outbox,
    ) -> ReportPriority {
        let Some(verdict) = records.trust().verify_proof(proof) else {
            self.rejected_report_count += 1;
            return ReportPriority::Low;
        };
        let Some(priority) =
            self.authorize_ban(now, reporter, verdict.guilty_peer, conditions, outbox)
        else {
            return ReportPriority::Low;
        };
        outbox.push_event(SplitterEvent::ForgeryProven(verdict));
        let members = conditions.membership.members();
        let (key, evidence) = find_ban_key(verdict.guilty_peer, seal, members, records);
        let ban = Ban {
            proof: proof.to_bytes().into(),
            ..key.into()
        };
        records.handle_input(now, RecordInput::Proven(ban, evidence));
        if let Some(record) = members.find_record(key.peer_id)
            && let Some(location) = members.get_location(record.session)
        {
            outbox.send_to_shard(ShardInput::AnnounceProof {
                team_index: location.team_index,
                peer_id: key.peer_id,
            });
        }
        priority
    }

    /// Returns whether `peer_id` is or recently was allowed to relay. No limit applies to such a ban.
    fn authorize_member_ban(
        &mut self,
        now: Time,
        peer_id: PeerId,
        members: &MemberTable,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(RelaySource { source, is_recent }) = members.find_relay_source(now, peer_id)
        else {
            return false;
        };
        if let Some(source) = source {
            let member_count = members.prefixes().count_members(source.prefix());
            if !is_recent && self.debts.get_backoff(now, source, member_count) == Backoff::Blocked {
                return false;
            }
            let debtors = [Debtor::Address(source), Debtor::Prefix(source.prefix())];
            self.charge_ban(now, &debtors, outbox);
        }
        true
    }

    /// Adds one ban to the debt of each of `debtors`, here and at the other processes.
    fn charge_ban(&mut self, now: Time, debtors: &[Debtor], outbox: &mut Outbox) {
        let debts = (debtors.iter()).map(|debtor| self.debts.add_ban(now, *debtor));
        outbox.send_to_group(&ServerMessage::Debts(debts.collect()));
    }

    /// Removes the members that `key` bans. The ban may come from a group that never saw the
    /// forger's ticket, so it is extended to the account that this group knows.
    pub fn expel_members(
        &mut self,
        now: Time,
        key: BanKey,
        is_active: bool,
        records: &mut RecordSet,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) {
        let members = membership.members();
        if !records.bans().has_account(&key.peer_id)
            && let (known_key, evidence) = find_ban_key(key.peer_id, None, members, records)
            && known_key.account.is_some()
        {
            records.handle_input(now, RecordInput::Proven(known_key.into(), evidence));
        }
        let mut sessions = members.list_account_sessions(key.account).to_vec();
        sessions.extend(
            members
                .find_record(key.peer_id)
                .map(|record| record.session),
        );
        if !key.is_pardon {
            membership.moves_mut().record_ban(key.peer_id);
        }
        for session in sessions {
            if let Some(location) = membership.members().get_location(session)
                && let Some(record) = membership.members().get_record_at(location)
                && let Err(refusal) = records.bans().check_viewer(record.peer_id, record.account)
            {
                self.expulsion_count += u64::from(is_active);
                self.expulsions
                    .record_expulsion(now, location.team_index, record.peer_id);
                membership.remove_member(now, session, Some(refusal), outbox);
            }
        }
    }
}

/// Returns the ban of `peer_id`, with the evidence of its account. `reported_seal` is from the time of the
/// forgery, so it overrides the member table, which may have lost that session or have a later one.
fn find_ban_key(
    peer_id: PeerId,
    reported_seal: Option<AccountSeal>,
    members: &MemberTable,
    records: &RecordSet,
) -> (BanKey, Option<AccountEvidence>) {
    let links = members.list_account_links(peer_id);
    let reported_link = (links.iter()).find(|(_, link)| Some(link.seal) == reported_seal);
    let only_link =
        (links.first()).filter(|(first, _)| links.iter().all(|(other, _)| other == first));
    let convert_link = |(_, link): &(_, &AccountLink)| {
        let origin = match link.is_from_token {
            true => EvidenceOrigin::Untrusted,
            false => EvidenceOrigin::OwnGroup,
        };
        (link.get_evidence(), origin)
    };
    let candidates = [
        reported_link.map(convert_link),
        reported_seal.map(|seal| (AccountEvidence::Seal(seal), EvidenceOrigin::Untrusted)),
        only_link.map(convert_link),
    ];
    let mut candidates = candidates.into_iter().flatten();
    let verified = candidates.clone().find_map(|(evidence, origin)| {
        Some((
            records.verify_account(peer_id, &evidence, origin)?,
            evidence,
        ))
    });
    let (account, evidence) = verified.unzip();
    let key = BanKey {
        peer_id,
        account,
        is_pardon: false,
    };
    // The core may open a seal that this edge cannot.
    (key, evidence.or_else(|| Some(candidates.next()?.0)))
}
