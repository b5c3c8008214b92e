//! Checks tickets: JSON Web Tokens from the broadcaster's login service.

use std::path::PathBuf;
use std::sync::Arc;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use proofcast_proto::AccountId;
use proofcast_proto::wire::TicketError;
use proofcast_splitter::TicketVerifier;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::ticket_keys::{parse_ed25519_key, parse_p256_key, parse_pem_keys, parse_rsa_key};
use crate::text_file::read_text_file;

/// RFC 7518, section 3.2. Every viewer holds a ticket against which to guess a shorter secret.
const MIN_SECRET_LENGTH: usize = 32;

/// The `[tickets]` table.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TicketConfig {
    /// The only algorithm accepted, whatever a ticket's header says.
    pub algorithm: TicketAlgorithm,
    #[serde(default)]
    pub public_key_files: Vec<PathBuf>,
    pub secret: Option<String>,
    pub issuer: Option<String>,
    pub audience: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub enum TicketAlgorithm {
    RS256,
    ES256,
    EdDSA,
    HS256,
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    /// Binds the ticket to one identity, so that it is of no use to whoever sees it.
    proofcast_peer_id: Option<String>,
    /// Typed here because the library skips its check of a malformed `nbf` or `aud`.
    #[serde(rename = "nbf")]
    not_before: Option<f64>,
    #[serde(rename = "aud")]
    _audience: Option<Audience>,
}

#[derive(Deserialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the type is checked")]
enum Audience {
    Single(String),
    Multiple(Vec<String>),
}

/// What the library's header type lacks, or fails to parse.
#[derive(Deserialize)]
struct HeaderExtensions {
    alg: String,
    crit: Option<IgnoredAny>,
}

impl TicketConfig {
    /// Loads the keys.
    pub fn create_verifier(&self) -> Result<TicketVerifier, String> {
        let keys = self.load_keys()?;
        let mut validation = Validation::new(self.algorithm.into());
        validation.validate_nbf = true;
        // RFC 7519, section 4.1.3: a ticket that names any audience is rejected if none is configured.
        validation.validate_aud = true;
        if let Some(issuer) = &self.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".to_owned());
        }
        if let Some(audience) = &self.audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".to_owned());
        }
        let mut validation_without_expiry = validation.clone();
        validation_without_expiry.validate_exp = false;
        Ok(Arc::new(move |ticket, ticket_use| {
            check_header(ticket)?;
            let validation = match ticket_use.allows_expired {
                true => &validation_without_expiry,
                false => &validation,
            };
            let token = (keys.iter())
                .map(|key| {
                    jsonwebtoken::decode::<Claims>(ticket, key, validation).map_err(classify_error)
                })
                .find(|result| !matches!(result, Err(TicketError::InvalidSignature)))
                .unwrap_or(Err(TicketError::InvalidSignature))?;
            // The library takes a value beyond `u64` for a malformed one.
            if token.claims.not_before >= Some(u64::MAX as f64) {
                return Err(TicketError::NotYetValid);
            }
            if (token.claims.proofcast_peer_id).map_or(ticket_use.requires_binding, |id| {
                id.parse() != Ok(ticket_use.peer_id)
            }) {
                return Err(TicketError::WrongIdentity);
            }
            match token.claims.sub.as_str() {
                "" => Err(TicketError::InvalidClaims),
                name => Ok(AccountId::from_name(name)),
            }
        }))
    }

    /// The thief of an edge host must not be able to issue tickets.
    pub(super) fn check_for_edge(&self) -> Result<(), String> {
        match (self.algorithm, &self.secret) {
            (TicketAlgorithm::HS256, _) | (_, Some(_)) => Err(
                "an edge with its own key must hold no HS256 secret, which also issues tickets; use ES256, RS256 or EdDSA, \
                 and remove `secret` and PROOFCAST_TICKET_SECRET from this host"
                    .to_owned(),
            ),
            _ => Ok(()),
        }
    }

    fn load_keys(&self) -> Result<Vec<DecodingKey>, String> {
        let algorithm = self.algorithm;
        let parse_key = match algorithm {
            TicketAlgorithm::RS256 => parse_rsa_key,
            TicketAlgorithm::ES256 => parse_p256_key,
            TicketAlgorithm::EdDSA => parse_ed25519_key,
            TicketAlgorithm::HS256 => return Ok(vec![self.get_secret_key()?]),
        };
        if self.public_key_files.is_empty() {
            return Err(format!(
                "ticket algorithm {algorithm:?} needs public_key_files"
            ));
        }
        let mut keys = Vec::new();
        for path in &self.public_key_files {
            let text = read_text_file(path)
                .map_err(|cause| format!("cannot read ticket key {}: {cause}", path.display()))?;
            keys.extend(parse_pem_keys(&text, parse_key).map_err(|cause| {
                format!(
                    "{} is not a PEM public key for {algorithm:?}: {cause}",
                    path.display()
                )
            })?);
        }
        Ok(keys)
    }

    fn get_secret_key(&self) -> Result<DecodingKey, String> {
        let secret = self
            .secret
            .as_ref()
            .filter(|secret| secret.len() >= MIN_SECRET_LENGTH);
        secret.map(|secret| DecodingKey::from_secret(secret.as_bytes())).ok_or(format!(
            "ticket algorithm HS256 needs at least {MIN_SECRET_LENGTH} bytes in `secret` or PROOFCAST_TICKET_SECRET"
        ))
    }
}

impl From<TicketAlgorithm> for Algorithm {
    fn from(algorithm: TicketAlgorithm) -> Self {
        match algorithm {
            TicketAlgorithm::RS256 => Self::RS256,
            TicketAlgorithm::ES256 => Self::ES256,
            TicketAlgorithm::EdDSA => Self::EdDSA,
            TicketAlgorithm::HS256 => Self::HS256,
        }
    }
}

/// RFC 7515, section 4.1.11: `crit` lists extensions that a verifier must implement, and this one has none.
fn check_header(ticket: &str) -> Result<(), TicketError> {
    let extensions = parse_header_extensions(ticket)
        .filter(|extensions| extensions.crit.is_none())
        .ok_or(TicketError::Malformed)?;
    (extensions.alg.parse::<Algorithm>()).or(Err(TicketError::WrongAlgorithm))?;
    (jsonwebtoken::decode_header(ticket).map(drop)).or(Err(TicketError::Malformed))
}

fn parse_header_extensions(ticket: &str) -> Option<HeaderExtensions> {
    let json = data_encoding::BASE64URL_NOPAD
        .decode(ticket.split('.').next()?.as_bytes())
        .ok()?;
    serde_json::from_slice(&json).ok()
}

/// The ticket's header has been parsed, so a JSON error is in its claims.
fn classify_error(error: jsonwebtoken::errors::Error) -> TicketError {
    match error.kind() {
        ErrorKind::InvalidAlgorithm => TicketError::WrongAlgorithm,
        ErrorKind::InvalidSignature => TicketError::InvalidSignature,
        ErrorKind::ExpiredSignature => TicketError::Expired,
        ErrorKind::ImmatureSignature => TicketError::NotYetValid,
        ErrorKind::InvalidIssuer => TicketError::WrongIssuer,
        ErrorKind::InvalidAudience => TicketError::WrongAudience,
        ErrorKind::MissingRequiredClaim(name) if name == "iss" => TicketError::WrongIssuer,
        ErrorKind::MissingRequiredClaim(name) if name == "aud" => TicketError::WrongAudience,
        ErrorKind::MissingRequiredClaim(_) | ErrorKind::Json(_) => TicketError::InvalidClaims,
        _ => TicketError::Malformed,
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use jsonwebtoken::{EncodingKey, Header};
    use proofcast_proto::PublicKey;
    use proofcast_splitter::TicketUse;
    use serde_json::{Value, json};

    use super::TicketError::*;
    use super::*;

    const SECRET: &str = "0123456789abcdef0123456789abcdef";
    const FAR_FUTURE: u64 = 9_000_000_000;

    const PEER_ID: PublicKey = PublicKey([7; 32]);

    fn create_join_verifier(
        config: &TicketConfig,
    ) -> impl Fn(&str) -> Result<AccountId, TicketError> + use<> {
        let verify_ticket = config.create_verifier().unwrap();
        let ticket_use = TicketUse {
            peer_id: PEER_ID,
            allows_expired: false,
            requires_binding: false,
        };
        move |ticket| verify_ticket(ticket, ticket_use)
    }

    #[test]
    fn bound_ticket_is_valid_only_for_its_identity_also_after_its_expiry() {
        let config = format!("algorithm = 'HS256'\nsecret = '{SECRET}'");
        let config: TicketConfig = toml::from_str(&config).unwrap();
        let verify_ticket = config.create_verifier().unwrap();
        let claims = json!({"sub": "account", "exp": 1, "proofcast_peer_id": PEER_ID.to_string()});
        let ticket = sign_ticket(Algorithm::HS256, SECRET, &claims);
        for (peer_id, allows_expired, expected) in [
            (PEER_ID, true, Ok(AccountId::from_name("account"))),
            (PEER_ID, false, Err(Expired)),
            (PublicKey([8; 32]), true, Err(WrongIdentity)),
        ] {
            let ticket_use = TicketUse {
                requires_binding: true,
                peer_id,
                allows_expired,
            };
            assert_eq!(verify_ticket(&ticket, ticket_use), expected);
        }
        assert!(config.check_for_edge().unwrap_err().contains("HS256"));
    }

    fn sign_ticket(algorithm: Algorithm, secret: &str, claims: &Value) -> String {
        jsonwebtoken::encode(
            &Header::new(algorithm),
            claims,
            &EncodingKey::from_secret(secret.as_bytes()),
        )
        .unwrap()
    }

    #[test]
    fn every_configured_claim_is_required_and_checked() {
        let config = format!(
            "algorithm = 'HS256'\nsecret = '{SECRET}'\nissuer = 'login'\naudience = 'match'"
        );
        let verify_ticket = create_join_verifier(&toml::from_str(&config).unwrap());
        let claims =
            json!({"sub": "account", "exp": FAR_FUTURE, "iss": "login", "aud": ["match", "shop"]});
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
            Ok(AccountId::from_name("account"))
        );
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS256, "other", &claims)),
            Err(InvalidSignature)
        );
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS384, SECRET, &claims)),
            Err(WrongAlgorithm)
        );
        assert_eq!(verify_ticket("a.b.c"), Err(Malformed));
        for algorithm in ["ES512", "ES256K", "Ed25519", "none"] {
            let header = json!({"alg": algorithm}).to_string();
            let header = data_encoding::BASE64URL_NOPAD.encode(header.as_bytes());
            assert_eq!(
                verify_ticket(&format!("{header}.e30.")),
                Err(WrongAlgorithm)
            );
        }
        let message = [
            &json!({"alg": "HS256", "crit": ["region"], "region": "eu"}),
            &claims,
        ]
        .map(|part| data_encoding::BASE64URL_NOPAD.encode(part.to_string().as_bytes()))
        .join(".");
        let key = EncodingKey::from_secret(SECRET.as_bytes());
        let signature =
            jsonwebtoken::crypto::sign(message.as_bytes(), &key, Algorithm::HS256).unwrap();
        assert_eq!(
            verify_ticket(&format!("{message}.{signature}")),
            Err(Malformed)
        );
        for (name, expected_error) in [
            ("sub", InvalidClaims),
            ("exp", InvalidClaims),
            ("iss", WrongIssuer),
            ("aud", WrongAudience),
        ] {
            let mut claims = claims.clone();
            claims.as_object_mut().unwrap().remove(name);
            assert_eq!(
                verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
                Err(expected_error),
                "{claims}"
            );
        }
        for (name, value, expected_error) in [
            ("sub", json!(""), InvalidClaims),
            ("exp", json!(1), Expired),
            ("exp", json!("never"), InvalidClaims),
            ("nbf", json!(FAR_FUTURE), NotYetValid),
            ("nbf", json!(1e30), NotYetValid),
            ("aud", json!([1, "match"]), InvalidClaims),
            ("nbf", json!("later"), InvalidClaims),
            ("iss", json!("other"), WrongIssuer),
            ("aud", json!("shop"), WrongAudience),
        ] {
            let mut claims = claims.clone();
            claims[name] = value;
            assert_eq!(
                verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
                Err(expected_error),
                "{claims}"
            );
        }
    }

    #[test]
    fn ticket_for_any_audience_is_rejected_if_none_is_configured() {
        let config = format!("algorithm = 'HS256'\nsecret = '{SECRET}'");
        let config: TicketConfig = toml::from_str(&config).unwrap();
        let verify_ticket = create_join_verifier(&config);
        for audience in [json!("shop"), json!(["shop", "forum"])] {
            let claims = json!({"sub": "account", "exp": FAR_FUTURE, "aud": audience});
            let ticket = sign_ticket(Algorithm::HS256, SECRET, &claims);
            assert_eq!(verify_ticket(&ticket), Err(WrongAudience));
        }
    }

    /// The fixtures were signed with the `openssl` command.
    #[test]
    fn public_key_verifies_its_tickets_and_is_no_hmac_secret() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/tickets");
        for algorithm in ["RS256", "ES256", "EdDSA"] {
            let key_path = directory.join(algorithm).with_extension("pem");
            let mut config: TicketConfig =
                toml::from_str(&format!("algorithm = '{algorithm}'")).unwrap();
            config.public_key_files.push(key_path.clone());
            let verify_ticket = create_join_verifier(&config);
            let ticket = read_text_file(&key_path.with_extension("jwt")).unwrap();
            assert_eq!(
                verify_ticket(ticket.trim()),
                Ok(AccountId::from_name("account")),
                "{algorithm}"
            );
            let claims = json!({"sub": "account", "exp": FAR_FUTURE});
            assert_eq!(
                verify_ticket(&sign_ticket(
                    Algorithm::HS256,
                    &read_text_file(&key_path).unwrap(),
                    &claims
                )),
                Err(WrongAlgorithm)
            );
        }
    }
}
