//! Answers an origin's requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::HttpBody;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use proofcast_proto::cache::CachePath;
use proofcast_proto::{MAX_RENDITION_COUNT, PerRendition, RenditionIndex, StreamId};
use proofcast_splitter::Publication;
use tokio::sync::{Semaphore, watch};

use super::catalog::{Catalog, Lookup};
use super::{OriginCounters, response};

/// Covers the catalog's lookahead. It is below `proxy_read_timeout` in deploy/nginx/proofcast.conf.
const MAX_WAIT: Duration = Duration::from_millis(900);

/// Half of the listener's connections, so that requests for sealed blocks always find one.
pub(super) const MAX_WAITER_COUNT: usize = 512;

pub(super) struct OriginService {
    stream: StreamId,
    catalogs: PerRendition<watch::Sender<Catalog>>,
    waiter_permits: Semaphore,
    counters: Arc<OriginCounters>,
}

impl OriginService {
    pub(super) fn new(stream: StreamId, has_tickets: bool) -> Self {
        Self {
            stream,
            catalogs: PerRendition::from_fn(MAX_RENDITION_COUNT, |_| {
                watch::Sender::new(Catalog::new(has_tickets))
            }),
            waiter_permits: Semaphore::new(MAX_WAITER_COUNT),
            counters: Arc::default(),
        }
    }

    pub(super) fn counters(&self) -> &Arc<OriginCounters> {
        &self.counters
    }

    pub(super) fn insert_publication(&self, publication: Publication) {
        self.catalogs[publication.get_rendition()]
            .send_modify(|catalog| catalog.insert_publication(Instant::now(), publication));
    }

    pub(super) async fn handle_request(&self, request: &Parts) -> Response {
        let response = match request.method {
            Method::GET | Method::HEAD => self.get_resource(request).await,
            Method::OPTIONS => Ok(response::create_preflight_response()),
            _ => Err(StatusCode::METHOD_NOT_ALLOWED),
        }
        .unwrap_or_else(response::create_error_response);
        let body_size = match request.method {
            Method::HEAD => 0,
            _ => response.body().size_hint().lower(),
        };
        self.counters.record_response(response.status(), body_size);
        response::add_cors_headers(response)
    }

    /// Another stream's path gets status 404, so a cache tries its next upstream.
    async fn get_resource(&self, request: &Parts) -> Result<Response, StatusCode> {
        let path = request
            .uri
            .path()
            .strip_prefix('/')
            .ok_or(StatusCode::NOT_FOUND)?;
        let (rendition, path) =
            CachePath::parse_any_rendition(self.stream, path).ok_or(StatusCode::NOT_FOUND)?;
        self.counters.record_stream_request();
        let body = self.wait_for_body(rendition, path).await?;
        Ok(response::create_body_response(path, body, &request.headers))
    }

    async fn wait_for_body(
        &self,
        rendition: RenditionIndex,
        path: CachePath,
    ) -> Result<Bytes, StatusCode> {
        let mut catalog = self.catalogs[rendition].subscribe();
        let find_body = |catalog: &Catalog| catalog.find_body(Instant::now(), path);
        if let Ok(_permit) = self.waiter_permits.try_acquire() {
            let publication = catalog.wait_for(|catalog| find_body(catalog) != Lookup::Pending);
            drop(tokio::time::timeout(MAX_WAIT, publication).await);
        }
        match find_body(&catalog.borrow()) {
            Lookup::Found(body) => Ok(body),
            Lookup::Pending => Err(StatusCode::SERVICE_UNAVAILABLE),
            Lookup::Gone => Err(StatusCode::GONE),
            Lookup::Missing => Err(StatusCode::NOT_FOUND),
        }
    }
}
