//! Why a splitter refuses a viewer.

use serde::{Deserialize, Serialize};

use crate::PeerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
pub enum Refusal {
    /// Stays first, so that a viewer of any version decodes it.
    #[error("the splitter speaks protocol version {0}; install a matching release")]
    IncompatibleVersion(u8),
    #[error("this identity is banned from the stream")]
    Banned,
    #[error(transparent)]
    InvalidTicket(TicketError),
    #[error(
        "the identity key is invalid, or the monitor credential is revoked or was not issued for it"
    )]
    InvalidCredential,
    #[error("another viewer joined with the same identity")]
    Replaced,
    #[error("the broadcast is at capacity")]
    AtCapacity,
    #[error("too many viewers are joining from this network or account")]
    RateLimited,
    #[error(
        "this account is banned because its peer {guilty_peer} relayed a forgery; give that peer ID to the broadcaster"
    )]
    AccountBanned { guilty_peer: PeerId },
    #[error("the splitter is overloaded with joins")]
    Overloaded,
    #[error("the splitter is not active")]
    NotActive,
    /// Only for a viewer that was admitted to that match.
    #[error("the match has ended")]
    MatchEnded,
    #[error("the last match has ended, and the next has not started")]
    NoMatch,
    /// Not an answer to a join: the viewer stays a member, and plays once the splitter has the uplink.
    #[error(
        "no other viewer supplies this one, as when sharing is off or UDP is blocked, and the splitter has no uplink left for it"
    )]
    FallbackExhausted,
    #[error("this stream is for browsers; open the broadcaster's page, or use the link for apps")]
    BrowsersOnly,
    #[error("the gateway's address is not in browsers.gateway_networks of the splitter's config")]
    UnknownGateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
pub enum TicketError {
    #[error("the stream needs a ticket, and the viewer has none")]
    Missing,
    #[error("the ticket is not a JSON Web Token")]
    Malformed,
    #[error("the ticket is signed with an algorithm that the stream does not accept")]
    WrongAlgorithm,
    #[error("the ticket is not signed by the broadcaster's login service")]
    InvalidSignature,
    #[error("the sub, exp or nbf claim of the ticket is missing or malformed")]
    InvalidClaims,
    #[error("the ticket has expired; log in again")]
    Expired,
    #[error("the ticket is not valid yet")]
    NotYetValid,
    #[error("the iss claim of the ticket does not name the stream's issuer")]
    WrongIssuer,
    #[error("the aud claim of the ticket does not name the stream's audience")]
    WrongAudience,
    #[error("the proofcast_peer_id claim of the ticket names another identity")]
    WrongIdentity,
}

impl Refusal {
    /// Returns the value of the `reason` label in metrics and logs.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::IncompatibleVersion(_) => "incompatible_version",
            Self::Banned => "banned",
            Self::InvalidTicket(TicketError::Missing) => "ticket_missing",
            Self::InvalidTicket(TicketError::Malformed) => "ticket_malformed",
            Self::InvalidTicket(TicketError::WrongAlgorithm) => "ticket_wrong_algorithm",
            Self::InvalidTicket(TicketError::InvalidSignature) => "ticket_invalid_signature",
            Self::InvalidTicket(TicketError::InvalidClaims) => "ticket_invalid_claims",
            Self::InvalidTicket(TicketError::Expired) => "ticket_expired",
            Self::InvalidTicket(TicketError::NotYetValid) => "ticket_not_yet_valid",
            Self::InvalidTicket(TicketError::WrongIssuer) => "ticket_wrong_issuer",
            Self::InvalidTicket(TicketError::WrongAudience) => "ticket_wrong_audience",
            Self::InvalidTicket(TicketError::WrongIdentity) => "ticket_wrong_identity",
            Self::InvalidCredential => "invalid_credential",
            Self::Replaced => "replaced",
            Self::AtCapacity => "at_capacity",
            Self::RateLimited => "rate_limited",
            Self::AccountBanned { .. } => "account_banned",
            Self::Overloaded => "overloaded",
            Self::NotActive => "not_active",
            Self::MatchEnded => "match_ended",
            Self::NoMatch => "no_match",
            Self::FallbackExhausted => "fallback_exhausted",
            Self::BrowsersOnly => "browsers_only",
            Self::UnknownGateway => "unknown_gateway",
        }
    }

    /// Returns whether retrying cannot help.
    pub fn is_permanent(self) -> bool {
        !matches!(
            self,
            Self::AtCapacity
                | Self::Overloaded
                | Self::RateLimited
                | Self::NotActive
                | Self::NoMatch
                | Self::FallbackExhausted
                | Self::UnknownGateway
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{SplitterMessage, encode_message};

    #[test]
    fn incompatible_version_keeps_the_encoding_of_version_1() {
        let message = SplitterMessage::Refusal(Refusal::IncompatibleVersion(2));
        assert_eq!(encode_message(&message)[..], [0, 0, 2]);
    }
}
