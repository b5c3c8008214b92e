//! Authentication of admin requests, and their protection from other sites in an operator's browser.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, AsHeaderName, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use data_encoding::BASE64;
use subtle::ConstantTimeEq;

use super::AdminError;

/// Requests are not rate-limited, so the token must be too long to guess.
pub(super) const MIN_TOKEN_LENGTH: usize = 16;

#[derive(Clone)]
pub(super) enum AccessPolicy {
    Loopback,
    Token(Arc<str>),
}

impl AccessPolicy {
    pub fn new(address: SocketAddr, token: Option<String>) -> Result<Self, AdminError> {
        match token.as_deref().map(str::trim) {
            Some(token) if is_valid_token(token) => Ok(Self::Token(token.into())),
            Some(_) => Err(AdminError::InvalidToken),
            None if address.ip().to_canonical().is_loopback() => Ok(Self::Loopback),
            None => Err(AdminError::TokenRequired(address)),
        }
    }
}

pub(super) async fn check_request(
    State(policy): State<AccessPolicy>,
    request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    match policy {
        AccessPolicy::Token(token) if !has_token(headers, &token) => {
            let challenge = [(WWW_AUTHENTICATE, "Basic realm=\"Proofcast admin\"")];
            let message = "send the admin token as a bearer token or as the password\n";
            (StatusCode::UNAUTHORIZED, challenge, message).into_response()
        }
        _ if !request.method().is_safe() && is_cross_origin(headers) => {
            (StatusCode::FORBIDDEN, "cross-origin requests are refused\n").into_response()
        }
        _ => next.run(request).await,
    }
}

fn is_valid_token(token: &str) -> bool {
    token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic())
}

fn has_token(headers: &HeaderMap, expected_token: &str) -> bool {
    extract_token(headers).is_some_and(|token| token.ct_eq(expected_token.as_bytes()).into())
}

/// Programs send a bearer token. Browsers send it as the password of any user name.
fn extract_token(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, credentials) = get_header(headers, AUTHORIZATION)?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.into()),
        "basic" => {
            let decoded = BASE64.decode(credentials.as_bytes()).ok()?;
            decoded
                .splitn(2, |byte| *byte == b':')
                .nth(1)
                .map(Vec::from)
        }
        _ => None,
    }
}

/// Browsers send `Sec-Fetch-Site` only to HTTPS and loopback, but `Origin` with every POST. A
/// request with neither does not come from a web page.
fn is_cross_origin(headers: &HeaderMap) -> bool {
    match (
        get_header(headers, "sec-fetch-site"),
        get_header(headers, ORIGIN),
    ) {
        (Some(site), _) => !matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => origin
            .split_once("://")
            .is_none_or(|(_, host)| Some(host) != get_header(headers, HOST)),
        (None, None) => false,
    }
}

fn get_header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}
