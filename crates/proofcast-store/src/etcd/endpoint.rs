//! HTTP calls to the JSON gateway of one etcd member: TLS and authentication.

use std::fmt::Display;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use data_encoding::BASE64;
use rustls::crypto::ring::sign::any_supported_type;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::StatusCode;
use ureq::http::uri::Authority;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::transport::DefaultConnector;

use super::key_provider::OpaqueKeyProvider;
use super::topology::{ClusterIdentity, Membership};
use crate::{StoreConfig, StoreError};

/// Longer than a leader election at etcd's defaults, and short enough that a ban still reaches all
/// groups within 5 s when one member hangs.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Far above a page of the ban log. It only bounds what a faulty server can make a process allocate.
const MAX_RESPONSE_SIZE: u64 = 256 << 20;

pub(super) struct Endpoint {
    agent: Agent,
    base_url: String,
    /// The body of an authentication request.
    credentials: Option<Value>,
    token: Mutex<Option<String>>,
}

#[derive(Deserialize)]
struct AuthenticateResponse {
    token: String,
}

#[derive(Deserialize)]
struct ErrorResponse {
    message: String,
}

#[derive(Deserialize)]
struct AnyResponse {
    header: ResponseHeader,
}

/// The gateway writes 64-bit integers as strings.
#[derive(Deserialize)]
struct ResponseHeader {
    member_id: String,
    #[serde(flatten)]
    term: ClusterTerm,
}

/// It changes when a member enters another cluster, and at each election.
#[derive(Debug, PartialEq, Deserialize)]
pub(super) struct ClusterTerm {
    cluster_id: String,
    #[serde(default)]
    raft_term: String,
}

#[derive(Deserialize)]
struct MemberListResponse {
    header: ResponseHeader,
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "ID")]
    id: String,
}

#[derive(Deserialize)]
struct CountResponse {
    /// Absent if it is 0.
    count: Option<String>,
}

/// Whether a member without a leader may answer.
#[derive(Clone, Copy, PartialEq)]
enum Consistency {
    Linearizable,
    Local,
}

impl Endpoint {
    /// Returns one endpoint for each of `authorities`.
    pub fn create_all(
        config: &StoreConfig,
        authorities: &[Authority],
    ) -> Result<Vec<Self>, StoreError> {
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
        let credentials =
            password.map(|password| json!({ "name": config.user, "password": password }));
        let agent = Agent::with_parts(
            agent_config,
            DefaultConnector::new(),
            super::resolver::EndpointResolver,
        );
        let endpoints = authorities.iter().map(|authority| Self {
            agent: agent.clone(),
            base_url: format!("{scheme}://{authority}"),
            credentials: credentials.clone(),
            token: Mutex::default(),
        });
        Ok(endpoints.collect())
    }

    pub fn base_url(&self) -> &str {
        &self.base_url
    }

    /// Fails if `expected_term` is set and the response has another one.
    pub fn send_request<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
        expected_term: Option<&ClusterTerm>,
    ) -> Result<T, StoreError> {
        let bytes = self.post_authenticated(path, body, Consistency::Linearizable)?;
        if let Some(expected_term) = expected_term {
            let term = self.parse_response::<AnyResponse>(&bytes)?.header.term;
            if term != *expected_term {
                return Err(self.build_error(format!("got {term:?}, expected {expected_term:?}")));
            }
        }
        self.parse_response(&bytes)
    }

    pub fn fetch_membership(&self) -> Result<(Membership, ClusterTerm), StoreError> {
        let MemberListResponse { header, members } =
            self.read_local_state("cluster/member/list", &json!({}))?;
        let membership = Membership {
            identity: ClusterIdentity {
                cluster_id: header.term.cluster_id.clone(),
                member_ids: members.into_iter().map(|member| member.id).collect(),
            },
            member_id: header.member_id,
        };
        Ok((membership, header.term))
    }

    /// Returns whether the member's own copy of the data has `key`.
    pub fn has_key(&self, key: &str) -> Result<bool, StoreError> {
        let body = json!({ "key": BASE64.encode(key.as_bytes()), "serializable": true, "count_only": true });
        let CountResponse { count } = self.read_local_state("kv/range", &body)?;
        Ok(count.is_some_and(|count| count != "0"))
    }

    /// Authenticates only on demand: that needs a leader, and a new cluster refuses credentials.
    fn read_local_state<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        let bytes = match self.post_json(path, body, Consistency::Local, None) {
            Err(StoreError::Rejected(_)) => self.post_authenticated(path, body, Consistency::Local),
            result => result,
        }?;
        self.parse_response(&bytes)
    }

    fn post_authenticated(
        &self,
        path: &str,
        body: &Value,
        consistency: Consistency,
    ) -> Result<Vec<u8>, StoreError> {
        let lock_token = || self.token.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(credentials) = &self.credentials else {
            return self.post_json(path, body, consistency, None);
        };
        let known_token = lock_token().clone();
        if let Some(token) = known_token {
            match self.post_json(path, body, consistency, Some(&token)) {
                // An expired token and one that predates a change of roles get different status
                // codes, so any rejection is retried once with a new token.
                Err(StoreError::Rejected(_)) => *lock_token() = None,
                // A restored member does not reject an earlier token. It waits for the Raft index
                // in that token, so the request times out.
                Err(error @ StoreError::Unavailable(_)) => {
                    *lock_token() = None;
                    return Err(error);
                }
                result => return result,
            }
        }
        let bytes = self.post_json(
            "auth/authenticate",
            credentials,
            Consistency::Linearizable,
            None,
        )?;
        let AuthenticateResponse { token } = self.parse_response(&bytes)?;
        *lock_token() = Some(token.clone());
        self.post_json(path, body, consistency, Some(&token))
    }

    fn post_json(
        &self,
        path: &str,
        body: &Value,
        consistency: Consistency,
        token: Option<&str>,
    ) -> Result<Vec<u8>, StoreError> {
        let mut request = self
            .agent
            .post(format!("{}/v3/{path}", self.base_url))
            .content_type("application/json");
        if consistency == Consistency::Linearizable {
            // A member without a leader then fails at once instead of using up the timeout.
            request = request.header("Grpc-Metadata-hasleader", "true");
        }
        if let Some(token) = token {
            request = request.header("Authorization", token);
        }
        let convert_error = |error: ureq::Error| self.build_error(error);
        let mut response = request.send(body.to_string()).map_err(convert_error)?;
        let reader = response.body_mut().with_config().limit(MAX_RESPONSE_SIZE);
        let bytes = reader.read_to_vec().map_err(convert_error)?;
        if response.status().is_success() {
            return Ok(bytes);
        }
        Err(match classify_error(response.status(), &bytes) {
            StoreError::Unavailable(cause) => self.build_error(cause),
            error => error,
        })
    }

    fn parse_response<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        serde_json::from_slice(bytes)
            .map_err(|error| self.build_error(format!("not an etcd response: {error}")))
    }

    fn build_error(&self, cause: impl Display) -> StoreError {
        StoreError::Unavailable(format!("{}: {cause}", self.base_url))
    }
}

fn classify_error(status: StatusCode, body: &[u8]) -> StoreError {
    let Ok(ErrorResponse { message }) = serde_json::from_slice(body) else {
        if status == StatusCode::NOT_FOUND {
            return StoreError::Unavailable(format!(
                "HTTP status {status}; expected etcd 3.4 or later with `enable-grpc-gateway` set to true"
            ));
        }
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
    let mut provider = rustls::crypto::ring::default_provider();
    provider.key_provider = &OpaqueKeyProvider;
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
    // ureq panics on its first connection if rustls refuses the key, so ask rustls now.
    let key_der = key
        .der()
        .to_vec()
        .try_into()
        .map_err(|error| build_file_error(path, error))?;
    let build_key_error = |cause: &dyn Display| {
        build_file_error(
            path,
            format!("not a usable key for certificate_file: {cause}"),
        )
    };
    let signer = any_supported_type(&key_der).map_err(|error| build_key_error(&error))?;
    // DER has one encoding of a public key, in a certificate of any version.
    if let Some(public_key) = signer.public_key()
        && !(certificate.der().windows(public_key.len())).any(|bytes| bytes == &public_key[..])
    {
        return Err(build_key_error(&"the certificate has another public key"));
    }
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
