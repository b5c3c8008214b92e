//! Signs tickets for the lab's viewers, in place of the broadcaster's login service.

use std::path::Path;

use anyhow::{Context, ensure};
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use proofcast_node::config::{TicketAlgorithm, TicketConfig};
use proofcast_node::text_file::read_text_file;
use proofcast_proto::{PeerId, PublicKey};
use proofcast_splitter::TicketUse;
use serde::Serialize;

/// Longer than any run.
const TICKET_LIFETIME_SECONDS: u64 = 7 * 24 * 3_600;

/// Gives each identity an account of its own.
pub struct TicketIssuer {
    config: TicketConfig,
    key: EncodingKey,
}

#[derive(Serialize)]
struct Claims<'a> {
    sub: String,
    exp: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    iss: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    aud: Option<&'a str>,
}

impl TicketIssuer {
    /// Fails unless a splitter with `config` accepts the tickets. `key_path` names a PEM private key.
    pub fn load(config: TicketConfig, key_path: Option<&Path>) -> anyhow::Result<Self> {
        let verify_ticket = config.create_verifier().map_err(anyhow::Error::msg)?;
        let issuer = Self {
            key: load_signing_key(&config, key_path)?,
            config,
        };
        let ticket = issuer
            .sign_ticket(PublicKey([0; 32]))
            .context("--ticket-key cannot sign")?;
        let ticket_use = TicketUse {
            requires_binding: false,
            peer_id: PublicKey([0; 32]),
            allows_expired: false,
        };
        verify_ticket(&ticket, ticket_use)
            .context("--ticket-key matches none of public_key_files")?;
        Ok(issuer)
    }

    pub(super) fn issue_ticket(&self, peer_id: PeerId) -> String {
        self.sign_ticket(peer_id)
            .expect("the key signed a ticket when it was loaded")
    }

    fn sign_ticket(&self, peer_id: PeerId) -> jsonwebtoken::errors::Result<String> {
        let claims = Claims {
            sub: format_account_name(peer_id),
            exp: get_current_timestamp() + TICKET_LIFETIME_SECONDS,
            iss: self.config.issuer.as_deref(),
            aud: self.config.audience.as_deref(),
        };
        jsonwebtoken::encode(
            &Header::new(self.config.algorithm.into()),
            &claims,
            &self.key,
        )
    }
}

pub(super) fn format_account_name(peer_id: PeerId) -> String {
    format!("proofcast-lab-{peer_id}")
}

fn load_signing_key(config: &TicketConfig, path: Option<&Path>) -> anyhow::Result<EncodingKey> {
    let algorithm = config.algorithm;
    let parse_pem = match algorithm {
        TicketAlgorithm::RS256 => EncodingKey::from_rsa_pem,
        TicketAlgorithm::ES256 => EncodingKey::from_ec_pem,
        TicketAlgorithm::EdDSA => EncodingKey::from_ed_pem,
        TicketAlgorithm::HS256 => {
            ensure!(
                path.is_none(),
                "HS256 signs with the config's secret, not with --ticket-key"
            );
            let secret = config.secret.as_ref().context("HS256 needs a secret")?;
            return Ok(EncodingKey::from_secret(secret.as_bytes()));
        }
    };
    let path =
        path.with_context(|| format!("{algorithm:?} tickets need a private key in --ticket-key"))?;
    let text = read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_pem(text.as_bytes()).with_context(|| {
        format!(
            "{} is not a PKCS #8 PEM private key for {algorithm:?}",
            path.display()
        )
    })
}
