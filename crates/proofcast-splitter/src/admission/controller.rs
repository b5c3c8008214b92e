//! Decides whether a viewer may join: bans, credentials, the choice of group, and rate limits.

use std::collections::HashMap;
use std::net::SocketAddr;

use proofcast_cluster::records::BanSet;
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{GroupKey, Join, Refusal, WaitingPass};
use proofcast_proto::{
    AccountId, MatchNumber, PeerId, RegionName, RenditionIndex, RevocationList, Role, SessionId,
    StreamId, Time, millis,
};

use super::account_checker::AccountChecker;
use super::bans::{Backoff, BanDebts};
use super::connection_table::Connection;
use super::directory::{Directory, HomeFilter};
use super::join_limiter::JoinLimiter;
use super::member_table::{MemberTable, RelaySource};
use super::placement::{compute_placement_hash, get_group_key};
use super::shard_lags::ShardLags;
use super::source_address::{SourceAddress, get_address_prefix};
use crate::config::SplitterConfig;
use crate::group_addresses::GroupAddresses;
use crate::match_tracker::MatchState;
use crate::record::Joiner;
use crate::region_table::RegionTable;

/// Each join costs a roster, and a key agreement at every teammate.
const REJOINS_PER_SECOND: f64 = 0.2;
const REJOIN_BURST: f64 = 10.0;

/// The joins at once from one address of a throttled prefix. A carrier NAT's /24 still admits 8,192.
const THROTTLED_ADDRESS_BURST: f64 = 32.0;

pub struct AdmissionController {
    stream: StreamId,
    placement_secret: [u8; 32],
    pub accounts: AccountChecker,
    regions: RegionTable,
    prefix_fairness: bool,
    new_identity_limiter: JoinLimiter,
    /// Without it, a prefix could keep any number of identities known, to have them banned at once.
    returning_identity_limiter: JoinLimiter,
    throttled_budgets: HashMap<SourceAddress, TokenBucket>,
    /// By placement hash.
    rejoin_budgets: HashMap<u64, TokenBucket>,
}

pub struct JoinRequest {
    pub connection: Connection,
    pub join: Join,
    /// The result of the checks that a deferred join need not repeat.
    pub applicant: Option<Applicant>,
}

/// A viewer whose credentials and prefix limit have been checked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Applicant {
    pub peer_id: PeerId,
    pub account: Option<AccountId>,
    pub placement_hash: u64,
    pub region: Option<RegionName>,
    /// `None` if the limits on prefixes do not apply to the viewer.
    pub source: Option<SourceAddress>,
    pub is_monitor: bool,
    pub is_receive_only: bool,
    pub max_peer_count: Option<u16>,
    /// The teams' layout selects it after the checks. The viewer gets another if this has no room.
    pub rendition: RenditionIndex,
    pub max_rendition: RenditionIndex,
    /// When the viewer last played, by its own account.
    pub played_at: Option<Time>,
}

/// The state of the group on which a decision depends.
#[derive(Clone, Copy)]
pub struct JoinConditions<'a> {
    pub now: Time,
    pub unix_time_s: u64,
    pub service: Service,
    pub match_state: MatchState,
    pub signed_match_end: Option<&'a proofcast_proto::CertifiedMatchEnd>,
    pub late_report_match: Option<MatchNumber>,
    /// False while the group is full, or sends its viewers to the others.
    pub has_vacancy: bool,
    /// Whether this process would host a team of a lost group, given an unused index.
    pub can_host: bool,
    pub offers_media: bool,
    pub shard_lags: &'a ShardLags,
    pub bans: &'a BanSet,
    pub ban_debts: &'a BanDebts,
    pub revocations: &'a RevocationList,
    pub addresses: &'a GroupAddresses,
    pub directory: &'a Directory,
}

/// Which joins this process can decide now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// None. `active_index` is the active process, if its heartbeats arrive.
    Standby {
        active_index: Option<usize>,
    },
    /// Only members that resume their sessions.
    Members,
    /// Those, and viewers that have not played yet.
    MembersAndNewViewers,
    Everyone,
}

#[derive(Debug, PartialEq)]
pub enum Decision {
    Resume(SessionId),
    /// Pass the applicant to [`AdmissionController::record_admission`] once it has a slot.
    Admit(Applicant),
    /// To another group, with the viewer's account.
    Redirect(Vec<SocketAddr>, Option<AccountId>),
}

impl AdmissionController {
    pub fn new(config: &SplitterConfig) -> Self {
        let limits = &config.limits;
        Self {
            stream: config.stream,
            placement_secret: config.placement_secret,
            accounts: AccountChecker::new(config),
            regions: config.regions.clone(),
            prefix_fairness: limits.prefix_fairness,
            new_identity_limiter: JoinLimiter::new(limits),
            returning_identity_limiter: JoinLimiter::default(),
            throttled_budgets: HashMap::new(),
            rejoin_budgets: HashMap::new(),
        }
    }

    pub fn decide_join(
        &mut self,
        request: &JoinRequest,
        conditions: JoinConditions,
        members: &MemberTable,
    ) -> Result<Decision, Refusal> {
        let (peer_id, join) = (request.connection.peer_id, &request.join);
        let JoinConditions {
            service,
            match_state,
            bans,
            now,
            ..
        } = conditions;
        bans.check_viewer(peer_id, None)?;
        let is_revoked =
            join.monitor_credential.is_some() && conditions.revocations.contains_key(peer_id);
        check_condition(!is_revoked, Refusal::InvalidCredential)?;
        check_condition(
            !matches!(service, Service::Standby { .. }),
            Refusal::NotActive,
        )?;
        if let Some(resume) = &join.resume {
            let location = (members.find_record(peer_id))
                .filter(|record| record.session == resume.session)
                .and_then(|record| members.get_location(record.session));
            // A member of a stalled shard gets a session in another team, if it can be admitted anew.
            if let Some(location) = location
                && !(conditions.shard_lags.is_stalled(location.team_index)
                    && service == Service::Everyone
                    && self.check_credentials(request, conditions).is_ok())
            {
                check_condition(
                    !conditions.shard_lags.is_overloaded(location.team_index),
                    Refusal::Overloaded,
                )?;
                let placement_hash = compute_placement_hash(&self.placement_secret, peer_id, None);
                check_condition(
                    self.get_rejoin_budget(placement_hash).try_take(now, 1.0),
                    Refusal::RateLimited,
                )?;
                return Ok(Decision::Resume(resume.session));
            }
            check_condition(
                !match_state.has_match_ended(resume.match_number),
                Refusal::MatchEnded,
            )?;
        }
        check_condition(!match_state.has_ended, Refusal::NoMatch)?;
        let is_served = service == Service::Everyone
            || (service == Service::MembersAndNewViewers
                && join.resume.is_none()
                && join.played.is_none());
        check_condition(is_served, Refusal::NotActive)?;

        let applicant = match request.applicant {
            Some(applicant) => applicant,
            None => {
                let mut applicant = self.check_credentials(request, conditions)?;
                let JoinConditions {
                    directory,
                    has_vacancy,
                    ..
                } = conditions;
                if !(applicant.is_monitor && has_vacancy)
                    && let Some(addresses) = directory.select_other_group(
                        now,
                        (
                            applicant.region,
                            get_group_key(peer_id, applicant.account, applicant.placement_hash),
                        ),
                        match applicant.source {
                            None if !applicant.is_monitor => {
                                HomeFilter::Hash(applicant.placement_hash)
                            }
                            _ => HomeFilter::None,
                        },
                        has_vacancy,
                        &request.join.failed_addresses,
                    )
                {
                    return Ok(Decision::Redirect(addresses, applicant.account));
                }
                // A viewer that has played gains nothing here, and may still have a session elsewhere.
                check_condition(
                    !(directory.is_isolated() && join.played.is_some()),
                    Refusal::NotActive,
                )?;
                if let Some(record) = members
                    .find_record(peer_id)
                    .filter(|record| record.source == applicant.source)
                {
                    applicant.is_receive_only = record.is_receive_only;
                } else if !applicant.is_monitor && applicant.account.is_none() {
                    self.apply_backoff(&mut applicant, conditions, members);
                    self.take_prefix_token(now, request.connection, members)?;
                }
                applicant
            }
        };
        bans.check_viewer(peer_id, applicant.account)?;
        // The token is taken at admission, so that retries at a full group use none.
        let mut budget = self.rejoin_budgets.get(&applicant.placement_hash).cloned();
        check_condition(
            budget
                .as_mut()
                .is_none_or(|budget| budget.try_take(now, 1.0)),
            Refusal::RateLimited,
        )?;
        Ok(Decision::Admit(applicant))
    }

    /// Returns where the newcomer at `source` would be redirected after its handshake, as far as its probe shows that.
    /// With tickets the account selects the group, so this only spreads the first handshakes over the region.
    pub fn redirect_probe(
        &self,
        key: GroupKey,
        source: SocketAddr,
        conditions: JoinConditions,
    ) -> Option<Vec<SocketAddr>> {
        let viewer = (self.regions.find_region(source.ip()), key.0.into());
        let JoinConditions {
            now,
            has_vacancy,
            directory,
            ..
        } = conditions;
        if let Some(addresses) =
            directory.select_other_group(now, viewer, HomeFilter::Local, has_vacancy, &[])
        {
            return Some(addresses);
        }
        let Service::Standby { active_index } = conditions.service else {
            return None;
        };
        Some(vec![
            (conditions.addresses).select_address(active_index?, Some(source))?,
        ])
    }

    /// Returns `None` for a viewer that is no member and lacks valid credentials.
    pub fn identify_joiner(
        &self,
        request: &JoinRequest,
        conditions: JoinConditions,
        members: &MemberTable,
    ) -> Option<Joiner> {
        if let Some(record) = members.find_record(request.connection.peer_id) {
            return Some(Joiner::Member(record.session));
        }
        let Applicant {
            source,
            placement_hash,
            ..
        } = self.check_credentials(request, conditions).ok()?;
        Some(source.map_or(Joiner::Other { placement_hash }, |source| {
            Joiner::Prefix(source.prefix())
        }))
    }

    /// Checks the credentials of a viewer that waits for a match, and returns its account and its pass if it has a ticket.
    pub fn issue_waiting_pass(
        &self,
        request: &JoinRequest,
        conditions: JoinConditions,
    ) -> Result<Option<(AccountId, WaitingPass)>, Refusal> {
        let Applicant {
            peer_id, account, ..
        } = self.check_credentials(request, conditions)?;
        conditions.bans.check_viewer(peer_id, account)?;
        Ok(account.map(|account| {
            let pass = WaitingPass::issue(
                self.stream,
                &self.placement_secret,
                peer_id,
                account,
                conditions.match_state.into_started().number,
                conditions.unix_time_s,
            );
            (account, pass)
        }))
    }

    /// Returns whether the reports of a viewer that missed the end count. It needs what an admission needs.
    pub fn accepts_late_reports(
        &mut self,
        request: &JoinRequest,
        conditions: JoinConditions,
        members: &MemberTable,
    ) -> bool {
        (request.join.resume.as_ref())
            .is_some_and(|resume| Some(resume.match_number) == conditions.late_report_match)
            && self
                .take_prefix_token(conditions.now, request.connection, members)
                .is_ok()
            && self.check_credentials(request, conditions).is_ok()
    }

    pub fn record_admission(&mut self, now: Time, applicant: Applicant) {
        self.get_rejoin_budget(applicant.placement_hash)
            .try_take(now, 1.0);
    }

    /// Drops the budgets that have refilled.
    pub fn prune_budgets(&mut self, now: Time) {
        self.new_identity_limiter.prune_budgets(now);
        self.returning_identity_limiter.prune_budgets(now);
        self.throttled_budgets
            .retain(|_, budget| !budget.is_full(now));
        self.rejoin_budgets.retain(|_, budget| !budget.is_full(now));
    }

    fn check_credentials(
        &self,
        request: &JoinRequest,
        conditions: JoinConditions,
    ) -> Result<Applicant, Refusal> {
        let JoinRequest {
            connection, join, ..
        } = request;
        let (peer_id, is_monitor) = (connection.peer_id, join.monitor_credential.is_some());

        let account = match &join.monitor_credential {
            Some(credential) => {
                let is_valid = credential.subject == peer_id
                    && credential.verify(self.stream, Role::Monitor).is_ok();
                check_condition(is_valid, Refusal::InvalidCredential)?;
                None
            }
            None => {
                (self.accounts.find_account(request, conditions)).map_err(Refusal::InvalidTicket)?
            }
        };
        Ok(Applicant {
            rendition: RenditionIndex::LOWEST,
            max_rendition: RenditionIndex::LOWEST,
            peer_id,
            account,
            placement_hash: compute_placement_hash(&self.placement_secret, peer_id, account),
            region: self.regions.find_region(connection.address.ip()),
            source: SourceAddress::new(connection.address.ip())
                .filter(|_| self.prefix_fairness && account.is_none() && !is_monitor),
            is_monitor,
            is_receive_only: false,
            max_peer_count: join.max_peer_count,
            played_at: (join.played.as_ref())
                .map(|played| conditions.now - millis(played.age_ms.into())),
        })
    }

    fn get_rejoin_budget(&mut self, placement_hash: u64) -> &mut TokenBucket {
        (self.rejoin_budgets.entry(placement_hash))
            .or_insert(TokenBucket::new(REJOINS_PER_SECOND, REJOIN_BURST))
    }

    /// Bans at an address never refuse another identity. They only keep it from relaying, so that it
    /// can cause no further ban.
    fn apply_backoff(
        &mut self,
        applicant: &mut Applicant,
        conditions: JoinConditions,
        members: &MemberTable,
    ) {
        let Some(source) = applicant.source else {
            return;
        };
        let JoinConditions { now, ban_debts, .. } = conditions;
        let member_count = members.prefixes().count_members(source.prefix());
        let is_allowed = match ban_debts.get_backoff(now, source, member_count) {
            Backoff::Unrestricted => true,
            Backoff::Throttled => (self.throttled_budgets.entry(source))
                .or_insert(TokenBucket::new(
                    REJOINS_PER_SECOND,
                    THROTTLED_ADDRESS_BURST,
                ))
                .try_take(now, 1.0),
            Backoff::Blocked => false,
        };
        if !is_allowed {
            // An identity that has just relayed stays accountable to the address that it did so from.
            match members.find_relay_source(now, applicant.peer_id) {
                Some(RelaySource {
                    source,
                    is_recent: true,
                }) => applicant.source = source,
                _ => applicant.is_receive_only = true,
            }
        }
    }

    fn take_prefix_token(
        &mut self,
        now: Time,
        connection: Connection,
        members: &MemberTable,
    ) -> Result<(), Refusal> {
        let prefix = get_address_prefix(connection.address.ip());
        let limiter = match members.is_known(connection.peer_id) {
            true if !self.prefix_fairness => return Ok(()),
            true => &mut self.returning_identity_limiter,
            false => &mut self.new_identity_limiter,
        };
        // Without fairness no member is counted under its prefix, so any growth of the group counts as its own.
        let member_count = match self.prefix_fairness {
            true => members.prefixes().count_members(prefix),
            false => members.member_count(),
        };
        check_condition(
            limiter.take_token(now, prefix, member_count),
            Refusal::RateLimited,
        )
    }
}

fn check_condition(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

#[cfg(test)]
mod tests;
