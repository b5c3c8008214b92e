//! Keeps a viewer whose ticket has expired admissible: by a waiting pass, or by waiting for a new ticket.

use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::wire::{AccountPass, Refusal, TicketError, WaitingPass};
use proofcast_proto::{ConnectionId, Time, millis};

/// How long a viewer retries with an expired ticket; allows a login service to restart.
const RENEWAL_TIMEOUT: Duration = millis(60_000);

#[derive(Default)]
pub(super) struct TicketRenewal {
    is_enabled: bool,
    /// Whether the ticket may have been valid at the first join: that was admitted or told to retry.
    was_accepted: bool,
    waiting_pass: Option<Box<WaitingPass>>,
    pub account_pass: Option<Box<AccountPass>>,
    /// The connections to edges that have not reported their opening yet.
    pub edge_connections: LiteMap<ConnectionId, ()>,
    /// The time of the first refusal of an expired ticket since the last admission.
    refused_at: Option<Time>,
}

impl TicketRenewal {
    pub fn enable_renewal(&mut self) {
        self.is_enabled = true;
    }

    pub fn waiting_pass(&self) -> Option<Box<WaitingPass>> {
        self.waiting_pass.clone()
    }

    pub fn set_waiting_pass(&mut self, pass: WaitingPass) {
        self.waiting_pass = Some(pass.into());
    }

    pub fn handle_admission(&mut self) {
        (self.was_accepted, self.refused_at) = (true, None);
    }

    /// Returns whether the viewer retries in expectation of a new ticket.
    pub fn handle_refusal(&mut self, now: Time, refusal: Refusal) -> bool {
        self.was_accepted |= !refusal.is_permanent();
        self.is_enabled
            && self.was_accepted
            && refusal == Refusal::InvalidTicket(TicketError::Expired)
            && now - *self.refused_at.get_or_insert(now) < RENEWAL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPIRED: Refusal = Refusal::InvalidTicket(TicketError::Expired);

    #[test]
    fn ticket_that_expires_before_the_match_starts_can_be_renewed() {
        let mut renewal = TicketRenewal::default();
        renewal.enable_renewal();
        renewal.handle_refusal(Time::ZERO, Refusal::NoMatch);
        assert!(renewal.handle_refusal(Time::ZERO + RENEWAL_TIMEOUT * 9, EXPIRED));
    }

    #[test]
    fn only_an_admitted_viewer_with_a_ticket_source_waits_until_the_timeout() {
        let mut without_source = TicketRenewal::default();
        without_source.handle_admission();
        assert!(!without_source.handle_refusal(Time::ZERO, EXPIRED));

        let mut renewal = TicketRenewal::default();
        renewal.enable_renewal();
        assert!(!renewal.handle_refusal(Time::ZERO, EXPIRED));
        for now in [Time::ZERO, Time::ZERO + RENEWAL_TIMEOUT * 2] {
            renewal.handle_admission();
            assert!(!renewal.handle_refusal(now, Refusal::Banned));
            assert!(renewal.handle_refusal(now, EXPIRED));
            assert!(!renewal.handle_refusal(now + RENEWAL_TIMEOUT, EXPIRED));
        }
    }
}
