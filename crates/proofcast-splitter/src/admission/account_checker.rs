//! Finds the account of a joining viewer, from its ticket or from the pass that a core node has issued for that.

use proofcast_cluster::records::{TicketUse, TicketVerifier};
use proofcast_proto::wire::{AccountEvidence, AccountPass, Join, TicketError};
use proofcast_proto::{AccountId, Certificate, PeerId, SecretKey, StreamId};

use super::controller::{JoinConditions, JoinRequest};
use crate::config::SplitterConfig;

pub struct AccountChecker {
    stream: StreamId,
    placement_secret: [u8; 32],
    ticket_verifier: Option<TicketVerifier>,
    key: SecretKey,
    certificate: Certificate,
    is_core: bool,
}

impl AccountChecker {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            stream: config.stream,
            placement_secret: config.placement_secret,
            ticket_verifier: config.ticket_verifier.clone(),
            key: config.key.clone(),
            certificate: config.certificate.clone(),
            is_core: config.is_core,
        }
    }

    /// Returns `None` on a stream without tickets.
    pub fn find_account(
        &self,
        request: &JoinRequest,
        conditions: JoinConditions,
    ) -> Result<Option<AccountId>, TicketError> {
        let Some(verify_ticket) = &self.ticket_verifier else {
            return Ok(None);
        };
        let (join, peer_id) = (&request.join, request.connection.peer_id);
        let verify = |allows_expired: bool| match (&join.ticket, &join.account_pass) {
            (Some(ticket), _) => {
                // An account that an edge's key had admitted by another ticket could not be banned.
                let requires_binding = self.certificate.role.is_edge();
                verify_ticket(
                    ticket,
                    TicketUse {
                        peer_id,
                        allows_expired,
                        requires_binding,
                    },
                )
            }
            (None, Some(pass))
                if (allows_expired || !pass.is_expired(conditions.unix_time_s))
                    && !pass.certificate().is_expired(conditions.unix_time_s)
                    && !(conditions.revocations).contains_key(pass.certificate().subject) =>
            {
                pass.verify(self.stream, peer_id)
                    .ok_or(TicketError::Missing)
            }
            (None, _) => Err(TicketError::Missing),
        };
        // An edge can issue a waiting pass, so that does not name the account.
        let account = verify(false).or_else(|error| {
            let match_number = conditions.match_state.into_started().number;
            (join.waiting_pass.as_ref())
                .and_then(|pass| {
                    pass.verify(
                        self.stream,
                        &self.placement_secret,
                        peer_id,
                        match_number,
                        conditions.unix_time_s,
                    )
                })
                .filter(|account| verify(true) == Ok(*account))
                .ok_or(error)
        })?;
        Ok(Some(account))
    }

    /// Returns whether only a core node can judge the ticket of `join`, which has failed here with `error`.
    pub fn needs_core(&self, join: &Join, error: TicketError) -> bool {
        self.certificate.role.is_edge()
            && (error == TicketError::WrongIdentity
                || (error == TicketError::Missing && join.withholds_ticket))
    }

    /// Returns the pass for a viewer of `account` that this core node does not admit, if there are edges.
    pub fn issue_pass(
        &self,
        request: &JoinRequest,
        account: Option<AccountId>,
        conditions: JoinConditions,
    ) -> Option<AccountPass> {
        // A pass that renewed itself would never expire.
        let is_needed = self.is_core
            && request.join.ticket.is_some()
            && conditions.directory.exchange.has_edges();
        Some(self.sign_pass(
            request.connection.peer_id,
            account.filter(|_| is_needed)?,
            conditions,
        ))
    }

    /// Returns what shows the core the account of a viewer that this edge admits. A core node's seal does that.
    pub fn create_evidence(
        &self,
        request: &JoinRequest,
        account: Option<AccountId>,
        conditions: JoinConditions,
    ) -> Option<AccountEvidence> {
        let (join, account) = (&request.join, account.filter(|_| !self.is_core)?);
        Some(match &join.ticket {
            None => AccountEvidence::Pass(join.account_pass.clone()?),
            Some(ticket) if self.certificate.role.is_edge() => {
                AccountEvidence::Ticket(ticket.clone().into())
            }
            Some(_) => AccountEvidence::Pass(
                self.sign_pass(request.connection.peer_id, account, conditions)
                    .into(),
            ),
        })
    }

    fn sign_pass(
        &self,
        peer_id: PeerId,
        account: AccountId,
        conditions: JoinConditions,
    ) -> AccountPass {
        let issuer = (&self.key, &self.certificate);
        AccountPass::issue(
            self.stream,
            issuer,
            peer_id,
            account,
            conditions.unix_time_s,
        )
    }
}
