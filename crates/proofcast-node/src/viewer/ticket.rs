//! Renews the ticket of a running viewer.

use proofcast_proto::wire::MAX_TICKET_SIZE;
use tokio::sync::watch;

use crate::text_file::strip_byte_order_mark;

/// Passes new tickets to a [`super::Playback`], from any thread.
#[derive(Clone)]
pub struct TicketRenewer(pub(super) watch::Sender<String>);

/// A ticket that is empty or does not fit a join message.
#[derive(Debug, thiserror::Error)]
#[error("the ticket has {0} bytes, expected 1 to {MAX_TICKET_SIZE}")]
pub struct TicketSizeError(usize);

impl TicketRenewer {
    /// Replaces the ticket for every later join. It does not interrupt playback.
    pub fn renew_ticket(&self, ticket: &str) -> Result<(), TicketSizeError> {
        self.0.send_replace(parse_ticket(ticket)?);
        Ok(())
    }
}

/// Returns `text` without a byte order mark or surrounding whitespace, if it fits a join message.
pub fn parse_ticket(text: &str) -> Result<String, TicketSizeError> {
    let ticket = strip_byte_order_mark(text).trim();
    match ticket.len() {
        1..=MAX_TICKET_SIZE => Ok(ticket.to_owned()),
        size => Err(TicketSizeError(size)),
    }
}
