//! HTTP calls to etcd's JSON gateway: TLS, authentication and failover between members.

use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use rustls::crypto::ring::sign::any_supported_type;
use rustls::sign::CertifiedKey;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::StatusCode;
use ureq::http::uri::Authority;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

use crate::{StoreConfig, StoreError};

/// Longer than a leader election at etcd's defaults, and short enough that a ban still reaches all
/// groups within 5 s when one member hangs.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Far above a page of the ban log. It only bounds what a faulty server can make a process allocate.
const MAX_RESPONSE_SIZE: u64 = 256 << 20;

pub(super) struct Gateway {
    agent: Agent,
    /// The first is the member in use.
    base_urls: Vec<String>,
    /// The body of an authentication request.
    credentials: Option<Value>,
    token: Option<String>,
}

#[derive(Deserialize)]
struct AuthenticateResponse {
    token: String,
}

#[derive(Deserialize)]
struct ErrorResponse {
    message: String,
}

impl Gateway {
    pub fn new(config: &StoreConfig, endpoints: &[Authority]) -> Result<Self, StoreError> {
        let agent_config = Agent::config_builder()
            .timeout_global(Some(REQUEST_TIMEOUT))
            .http_status_as_error(false)
            // Credentials go to the configured endpoints and nowhere else.
            .proxy(None)
            .max_redirects(0)
            .tls_config(load_tls_config(config)?)
            .build();
        let scheme = if config.ca_file.is_some() {
            "https"
        } else {
            "http"
        };
        let password = config
            .password_file
            .as_deref()
            .map(read_password)
            .transpose()?;
        Ok(Self {
            agent: agent_config.into(),
            base_urls: endpoints
                .iter()
                .map(|endpoint| format!("{scheme}://{endpoint}"))
                .collect(),
            credentials: password
                .map(|password| json!({ "name": config.user, "password": password })),
            token: None,
        })
    }

    /// Tries each member once until one answers. A member that timed out may still apply the
    /// request, so `body` must be safe to apply more than once.
    pub fn send_request<T: DeserializeOwned>(
        &mut self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        let mut causes = Vec::new();
        for _ in 0..self.base_urls.len() {
            match self.post_authenticated(path, body) {
                Err(StoreError::Unavailable(cause)) => {
                    causes.push(format!("{}: {cause}", self.base_urls[0]))
                }
                result => return result,
            }
            self.base_urls.rotate_left(1);
        }
        Err(StoreError::Unavailable(causes.join("; ")))
    }

    fn post_authenticated<T: DeserializeOwned>(
        &mut self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        if self.token.is_some() {
            match self.post_json(path, body) {
                // An expired token and one that predates a change of roles get different status
                // codes, so any rejection is retried once with a new token.
                Err(StoreError::Rejected(_)) => self.token = None,
                result => return result,
            }
        }
        if let Some(credentials) = &self.credentials {
            let response: AuthenticateResponse =
                self.post_json("auth/authenticate", credentials)?;
            self.token = Some(response.token);
        }
        self.post_json(path, body)
    }

    fn post_json<T: DeserializeOwned>(&self, path: &str, body: &Value) -> Result<T, StoreError> {
        let mut request = self
            .agent
            .post(format!("{}/v3/{path}", self.base_urls[0]))
            .content_type("application/json")
            // A member without a leader then fails at once instead of using up the timeout.
            .header("Grpc-Metadata-hasleader", "true");
        if let Some(token) = &self.token {
            request = request.header("Authorization", token);
        }
        let convert_error = |error: ureq::Error| StoreError::Unavailable(error.to_string());
        let mut response = request.send(body.to_string()).map_err(convert_error)?;
        let reader = response.body_mut().with_config().limit(MAX_RESPONSE_SIZE);
        let bytes = reader.read_to_vec().map_err(convert_error)?;
        if !response.status().is_success() {
            return Err(classify_error(response.status(), &bytes));
        }
        serde_json::from_slice(&bytes)
            .map_err(|error| StoreError::Unavailable(format!("not an etcd response: {error}")))
    }
}

fn classify_error(status: StatusCode, body: &[u8]) -> StoreError {
    let Ok(ErrorResponse { message }) = serde_json::from_slice(body) else {
        let excerpt: String = String::from_utf8_lossy(body)
            .trim()
            .chars()
            .take(200)
            .collect();
        return StoreError::Unavailable(format!("HTTP status {status}: {excerpt:?}"));
    };
    if message.contains("database space exceeded") {
        return StoreError::Full(format!(
            "{message}; compact and defragment etcd, then run `etcdctl alarm disarm`"
        ));
    }
    match status {
        StatusCode::BAD_REQUEST
        | StatusCode::UNAUTHORIZED
        | StatusCode::FORBIDDEN
        | StatusCode::PRECONDITION_FAILED => StoreError::Rejected(message),
        _ => StoreError::Unavailable(message),
    }
}

fn load_tls_config(config: &StoreConfig) -> Result<TlsConfig, StoreError> {
    #[allow(
        deprecated,
        reason = "rustls deprecates ring for its lack of post-quantum algorithms"
    )]
    let provider = rustls::crypto::ring::default_provider();
    let mut builder = TlsConfig::builder().unversioned_rustls_crypto_provider(provider.into());
    if let Some(path) = &config.ca_file {
        builder = builder.root_certs(RootCerts::new_with_certs(&read_certificates(path)?));
    }
    if let (Some(certificate_path), Some(key_path)) = (&config.certificate_file, &config.key_file) {
        let chain = read_certificates(certificate_path)?;
        let key = read_private_key(key_path, &chain[0])?;
        builder = builder.client_cert(Some(ClientCert::new_with_certs(&chain, key)));
    }
    Ok(builder.build())
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate<'static>>, StoreError> {
    let mut certificates = Vec::new();
    for item in parse_pem(read_text(path)?.as_bytes()) {
        if let PemItem::Certificate(certificate) =
            item.map_err(|error| build_file_error(path, error))?
        {
            certificates.push(certificate);
        }
    }
    if certificates.is_empty() {
        return Err(build_file_error(path, "no PEM certificate found"));
    }
    Ok(certificates)
}

fn read_private_key(
    path: &Path,
    certificate: &Certificate,
) -> Result<PrivateKey<'static>, StoreError> {
    let key = PrivateKey::from_pem(read_text(path)?.as_bytes())
        .map_err(|error| build_file_error(path, error))?;
    // ureq panics on its first connection if rustls refuses the pair, so ask rustls now.
    let key_der = key
        .der()
        .to_vec()
        .try_into()
        .map_err(|error| build_file_error(path, error))?;
    let chain = vec![certificate.der().to_vec().into()];
    any_supported_type(&key_der)
        .and_then(|signer| CertifiedKey::new(chain, signer).keys_match())
        .map_err(|error| {
            build_file_error(
                path,
                format!("not a usable key for certificate_file: {error}"),
            )
        })?;
    Ok(key)
}

fn read_password(path: &Path) -> Result<String, StoreError> {
    match read_text(path)?.lines().next() {
        None | Some("") => Err(build_file_error(path, "the first line holds no password")),
        Some(password) => Ok(password.to_owned()),
    }
}

fn read_text(path: &Path) -> Result<String, StoreError> {
    let text = std::fs::read_to_string(path).map_err(|error| build_file_error(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn build_file_error(path: &Path, cause: impl Display) -> StoreError {
    StoreError::InvalidConfig(format!("{}: {cause}", path.display()))
}
