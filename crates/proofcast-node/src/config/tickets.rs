//! Checks tickets: JSON Web Tokens from the broadcaster's login service.

use std::path::PathBuf;
use std::sync::Arc;

use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use proofcast_proto::AccountId;
use proofcast_proto::splitter::TicketVerifier;
use serde::Deserialize;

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
    /// Typed here because the library skips its check of a malformed `nbf`.
    #[serde(rename = "nbf")]
    _not_before: Option<f64>,
}

impl TicketConfig {
    /// Loads the keys.
    pub fn create_verifier(&self) -> Result<TicketVerifier, String> {
        let (algorithm, keys) = match self.algorithm {
            TicketAlgorithm::RS256 => (
                Algorithm::RS256,
                self.load_public_keys(DecodingKey::from_rsa_pem)?,
            ),
            TicketAlgorithm::ES256 => (
                Algorithm::ES256,
                self.load_public_keys(DecodingKey::from_ec_pem)?,
            ),
            TicketAlgorithm::EdDSA => (
                Algorithm::EdDSA,
                self.load_public_keys(DecodingKey::from_ed_pem)?,
            ),
            TicketAlgorithm::HS256 => (Algorithm::HS256, vec![self.get_secret_key()?]),
        };
        let mut validation = Validation::new(algorithm);
        validation.validate_nbf = true;
        validation.validate_aud = self.audience.is_some();
        if let Some(issuer) = &self.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".to_owned());
        }
        if let Some(audience) = &self.audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".to_owned());
        }
        Ok(Arc::new(move |ticket| {
            let token = keys
                .iter()
                .find_map(|key| jsonwebtoken::decode::<Claims>(ticket, key, &validation).ok())?;
            (!token.claims.sub.is_empty()).then(|| AccountId::from_name(&token.claims.sub))
        }))
    }

    fn load_public_keys(
        &self,
        parse_pem: fn(&[u8]) -> jsonwebtoken::errors::Result<DecodingKey>,
    ) -> Result<Vec<DecodingKey>, String> {
        let algorithm = self.algorithm;
        if self.public_key_files.is_empty() {
            return Err(format!(
                "ticket algorithm {algorithm:?} needs public_key_files"
            ));
        }
        let load_key = |path: &PathBuf| {
            let pem = read_text_file(path)
                .map_err(|cause| format!("cannot read ticket key {}: {cause}", path.display()))?;
            // The library also parses private keys, under which no ticket would verify.
            let key = parse_pem(pem.as_bytes())
                .ok()
                .filter(|_| !pem.contains("PRIVATE KEY"));
            key.ok_or_else(|| {
                format!(
                    "{} is not a PEM public key for {algorithm:?}",
                    path.display()
                )
            })
        };
        self.public_key_files.iter().map(load_key).collect()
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

#[cfg(test)]
mod tests {
    use std::path::Path;

    use jsonwebtoken::{EncodingKey, Header};
    use serde_json::{Value, json};

    use super::*;

    const SECRET: &str = "0123456789abcdef0123456789abcdef";
    const FAR_FUTURE: u64 = 9_000_000_000;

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
        let verify_ticket = toml::from_str::<TicketConfig>(&config)
            .unwrap()
            .create_verifier()
            .unwrap();
        let claims =
            json!({"sub": "account", "exp": FAR_FUTURE, "iss": "login", "aud": ["match", "shop"]});
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
            Some(AccountId::from_name("account"))
        );
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS256, "other", &claims)),
            None
        );
        assert_eq!(
            verify_ticket(&sign_ticket(Algorithm::HS384, SECRET, &claims)),
            None
        );
        for name in ["sub", "exp", "iss", "aud"] {
            let mut claims = claims.clone();
            claims.as_object_mut().unwrap().remove(name);
            assert_eq!(
                verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
                None,
                "{claims}"
            );
        }
        for (name, value) in [
            ("sub", json!("")),
            ("exp", json!(1)),
            ("exp", json!("never")),
            ("nbf", json!(FAR_FUTURE)),
            ("nbf", json!("later")),
            ("iss", json!("other")),
            ("aud", json!("shop")),
        ] {
            let mut claims = claims.clone();
            claims[name] = value;
            assert_eq!(
                verify_ticket(&sign_ticket(Algorithm::HS256, SECRET, &claims)),
                None,
                "{claims}"
            );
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
            let verify_ticket = config.create_verifier().unwrap();
            let ticket = read_text_file(&key_path.with_extension("jwt")).unwrap();
            assert_eq!(
                verify_ticket(ticket.trim()),
                Some(AccountId::from_name("account")),
                "{algorithm}"
            );
            let claims = json!({"sub": "account", "exp": FAR_FUTURE});
            assert_eq!(
                verify_ticket(&sign_ticket(
                    Algorithm::HS256,
                    &read_text_file(&key_path).unwrap(),
                    &claims
                )),
                None
            );
        }
    }
}
