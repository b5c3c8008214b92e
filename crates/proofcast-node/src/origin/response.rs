//! The headers and byte ranges of an origin's responses.

use std::ops::Range;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use proofcast_proto::cache::CachePath;

pub(super) fn create_body_response(
    path: CachePath,
    body: Bytes,
    request_headers: &HeaderMap,
) -> Response {
    if !matches!(path, CachePath::Block(_)) {
        return ([(header::CACHE_CONTROL, "public, max-age=1")], body).into_response();
    }
    create_block_response(body, request_headers)
}

/// Answers with the part of a block's `body` that the `Range` header selects.
pub fn create_block_response(body: Bytes, request_headers: &HeaderMap) -> Response {
    let headers = [
        (header::CACHE_CONTROL, "public, max-age=60, immutable"),
        (header::ACCEPT_RANGES, "bytes"),
    ];
    let size = body.len();
    match parse_range(request_headers, size) {
        None => (headers, body).into_response(),
        Some(range) if range.is_empty() => (
            [(header::CONTENT_RANGE, format!("bytes */{size}"))],
            create_error_response(StatusCode::RANGE_NOT_SATISFIABLE),
        )
            .into_response(),
        Some(range) => (
            StatusCode::PARTIAL_CONTENT,
            headers,
            [(
                header::CONTENT_RANGE,
                format!("bytes {}-{}/{size}", range.start, range.end - 1),
            )],
            body.slice(range),
        )
            .into_response(),
    }
}

pub(super) fn create_preflight_response() -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "Range"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}

pub(super) fn create_error_response(status: StatusCode) -> Response {
    let detail = (status == StatusCode::METHOD_NOT_ALLOWED)
        .then_some([(header::ALLOW, "GET, HEAD, OPTIONS")]);
    (status, detail, [(header::CACHE_CONTROL, "no-store")]).into_response()
}

/// Lets a page of any origin read `response`.
pub fn add_cors_headers(response: Response) -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, "Content-Range"),
    ];
    (headers, response).into_response()
}

/// Returns the requested part of `size` bytes, which is empty if it is unsatisfiable. `None` selects
/// the whole body, as RFC 9110 allows for a malformed header or several ranges.
fn parse_range(headers: &HeaderMap, size: usize) -> Option<Range<usize>> {
    // No response has a validator, so no `If-Range` matches.
    let value = headers
        .get(header::RANGE)
        .filter(|_| !headers.contains_key(header::IF_RANGE))?;
    match value
        .to_str()
        .ok()?
        .strip_prefix("bytes=")?
        .split_once('-')?
    {
        ("", length) => Some(size.saturating_sub(length.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))
        }
    }
}
