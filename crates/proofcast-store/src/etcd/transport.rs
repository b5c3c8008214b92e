//! HTTP calls to the JSON gateway of one etcd member.

use std::fmt::Display;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::Agent;
use ureq::http::StatusCode;
use ureq::http::uri::Authority;
use ureq::unversioned::transport::DefaultConnector;

use super::credential_files::load_tls_config;
use super::resolver::EndpointResolver;
use crate::{StoreConfig, StoreError};

/// Longer than a leader election at etcd's defaults, and short enough that a ban still reaches all
/// groups within 5 s when one member hangs.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Far above a page of the ban log. It only bounds what a faulty server can make a process allocate.
const MAX_RESPONSE_SIZE: u64 = 256 << 20;

pub struct Transport {
    config: StoreConfig,
    base_url: String,
    /// Replaced after a failed connection, so that the next one uses renewed certificate files.
    agent: Mutex<Agent>,
}

/// Whether a member without a leader may answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Consistency {
    Linearizable,
    Local,
}

#[derive(Deserialize)]
struct ErrorResponse {
    message: String,
}

impl Transport {
    pub fn new(config: &StoreConfig, authority: &Authority) -> Result<Self, StoreError> {
        let scheme = if config.ca_file.is_some() {
            "https"
        } else {
            "http"
        };
        Ok(Self {
            config: config.clone(),
            base_url: format!("{scheme}://{authority}"),
            agent: Mutex::new(create_agent(config)?),
        })
    }

    pub fn base_url(&self) -> &str {
        &self.base_url
    }

    pub fn post_json(
        &self,
        path: &str,
        body: &Value,
        consistency: Consistency,
        token: Option<&str>,
    ) -> Result<Vec<u8>, StoreError> {
        self.post_json_with_timeout(path, body, consistency, token, REQUEST_TIMEOUT)
    }

    pub fn post_json_with_timeout(
        &self,
        path: &str,
        body: &Value,
        consistency: Consistency,
        token: Option<&str>,
        timeout: Duration,
    ) -> Result<Vec<u8>, StoreError> {
        let mut request = self
            .lock_agent()
            .post(format!("{}/v3/{path}", self.base_url))
            .config()
            .timeout_global(Some(timeout))
            .build()
            .content_type("application/json");
        if consistency == Consistency::Linearizable {
            // A member without a leader then fails at once instead of using up the timeout.
            request = request.header("Grpc-Metadata-hasleader", "true");
        }
        if let Some(token) = token {
            request = request.header("Authorization", token);
        }
        let convert_error = |error: ureq::Error| {
            // While a renewal has replaced only some of the files, the loaded ones stay in use.
            if let Ok(agent) = create_agent(&self.config) {
                *self.lock_agent() = agent;
            }
            self.build_error(error)
        };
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

    pub fn parse_response<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        serde_json::from_slice(bytes)
            .map_err(|error| self.build_error(format!("not an etcd response: {error}")))
    }

    pub fn build_error(&self, cause: impl Display) -> StoreError {
        StoreError::Unavailable(format!("{}: {cause}", self.base_url))
    }

    fn lock_agent(&self) -> MutexGuard<'_, Agent> {
        self.agent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create_agent(config: &StoreConfig) -> Result<Agent, StoreError> {
    let agent_config = Agent::config_builder()
        .http_status_as_error(false)
        // Credentials go to the configured endpoints and nowhere else.
        .proxy(None)
        .max_redirects(0)
        .tls_config(load_tls_config(config)?)
        .build();
    Ok(Agent::with_parts(
        agent_config,
        DefaultConnector::new(),
        EndpointResolver,
    ))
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
