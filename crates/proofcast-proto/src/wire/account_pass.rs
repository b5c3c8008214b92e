//! What a viewer shows an edge in place of its ticket. Whoever sees an ordinary ticket can join with it, forge,
//! and so have its account banned. A pass is of use only to the identity that it names.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::{AccountId, Certificate, PeerId, Role, SecretKey, Signature, StreamId};

/// The word of a key that is trusted like a core node's, that one identity has shown a valid ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPass {
    certificate: Certificate,
    account: AccountId,
    expires_at_unix_s: u64,
    signature: Signature,
}

impl AccountPass {
    /// Covers a join, and the skew between two hosts' clocks. A later join gets another pass.
    pub const LIFETIME_S: u64 = 300;

    pub fn issue(
        stream: StreamId,
        (key, certificate): (&SecretKey, &Certificate),
        peer_id: PeerId,
        account: AccountId,
        unix_time_s: u64,
    ) -> Self {
        let expires_at_unix_s = unix_time_s + Self::LIFETIME_S;
        Self {
            certificate: certificate.clone(),
            account,
            expires_at_unix_s,
            signature: key.sign(&encode_statement(
                stream,
                peer_id,
                account,
                expires_at_unix_s,
            )),
        }
    }

    /// The issuer's. The caller checks that it is not revoked.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    pub fn is_expired(&self, unix_time_s: u64) -> bool {
        unix_time_s > self.expires_at_unix_s
    }

    /// Returns the account if the pass was issued to `peer_id` for `stream`, even if it has expired.
    pub fn verify(&self, stream: StreamId, peer_id: PeerId) -> Option<AccountId> {
        self.certificate.verify(stream, Role::Splitter).ok()?;
        let statement = encode_statement(stream, peer_id, self.account, self.expires_at_unix_s);
        (self.certificate.subject.verify(&statement, &self.signature)).ok()?;
        Some(self.account)
    }
}

/// Returns whether the claim `proofcast_peer_id` of `ticket` names `peer_id`, so that it needs no pass.
pub fn is_ticket_bound(ticket: &str, peer_id: PeerId) -> bool {
    let claims =
        (ticket.split('.').nth(1)).and_then(|text| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
    claims.is_some_and(|mut claims| {
        claims.retain(|byte| !byte.is_ascii_whitespace());
        let claim = format!("\"proofcast_peer_id\":\"{peer_id}\"");
        (claims.windows(claim.len())).any(|window| window == claim.as_bytes())
    })
}

fn encode_statement(
    stream: StreamId,
    peer_id: PeerId,
    account: AccountId,
    expires_at_unix_s: u64,
) -> Vec<u8> {
    Domain::AccountPass.encode_statement(
        stream,
        &[&peer_id.0, &account.0, &expires_at_unix_s.to_be_bytes()],
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EdgeScope;

    #[test]
    fn pass_holds_only_for_its_identity_and_stream_and_never_under_an_edge_key() {
        let [root, key, viewer] = [1, 2, 3].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let stream = StreamId::from_root_key(root.public_key());
        let (peer_id, account) = (viewer.public_key(), AccountId::from_name("a"));
        let issue_pass = |role| {
            let certificate = Certificate::issue(&root, role, key.public_key());
            AccountPass::issue(stream, (&key, &certificate), peer_id, account, 1_000)
        };
        let pass = issue_pass(Role::Splitter);
        assert_eq!(pass.verify(stream, peer_id), Some(account));
        assert!(!pass.is_expired(1_300) && pass.is_expired(1_301));
        assert_eq!(pass.verify(stream, key.public_key()), None);
        assert_eq!(
            pass.verify(stream.with_name("b".parse().unwrap()), peer_id),
            None
        );
        let account = AccountId::from_name("b");
        assert_eq!(
            AccountPass { account, ..pass }.verify(stream, peer_id),
            None
        );
        assert_eq!(
            issue_pass(Role::Edge(EdgeScope::AnyGroup)).verify(stream, peer_id),
            None
        );
    }

    #[test]
    fn only_the_claim_with_the_own_identity_binds_a_ticket() {
        let [own, other] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]).public_key());
        for (claims, expected) in [
            (
                format!(r#"{{"sub": "a", "proofcast_peer_id" : "{own}"}}"#),
                true,
            ),
            (format!(r#"{{"proofcast_peer_id":"{other}"}}"#), false),
            (
                format!(r#"{{"sub":"{own}","proofcast_peer_id":null}}"#),
                false,
            ),
            (
                format!(r#"{{"sub":"\"proofcast_peer_id\":\"{own}\""}}"#),
                false,
            ),
        ] {
            let ticket = format!("e30.{}.AA", BASE64_URL_SAFE_NO_PAD.encode(&claims));
            assert_eq!(is_ticket_bound(&ticket, own), expected, "{claims}");
        }
        assert!(!is_ticket_bound("opaque", own));
    }
}
