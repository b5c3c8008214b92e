//! The viewer's HTTP interface: the stream, HLS, the player page and the status.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use proofcast_viewer::ViewerStatus;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::hls::create_hls_service;
use super::page::{create_file_router, create_record_response};
use super::{MediaHub, MediaReader, WebOrigin};
use crate::http_server::serve_http_until;
use crate::viewer::PlaybackController;

/// Enough for a household. It leaves connections free for the page and the status.
const MAX_PLAYER_COUNT: usize = 32;

/// Lets the player page read the final status.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(1_500);

/// Media Source Extensions attach to a video element through a `blob:` URL.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; media-src blob:; img-src data:";

/// Where a viewer serves HTTP, and to which web pages.
#[derive(Debug)]
pub struct HttpEndpoint {
    /// The bound socket.
    pub listener: TcpListener,
    /// The pages that may read HLS, besides those that are served from a loopback address.
    pub allowed_origins: Vec<WebOrigin>,
    /// Lets the player page limit the rendition.
    pub controller: Option<PlaybackController>,
}

impl From<TcpListener> for HttpEndpoint {
    fn from(listener: TcpListener) -> Self {
        Self {
            listener,
            allowed_origins: Vec::new(),
            controller: None,
        }
    }
}

/// Serves `/stream.ts`, `/live.m3u8`, `/api/status` and the player page until the stream has ended
/// and every player has received all of it.
pub fn serve_viewer_http<E, F>(
    endpoint: E,
    hub: &MediaHub,
    get_status: F,
) -> impl Future<Output = ()> + Send + use<E, F>
where
    E: Into<HttpEndpoint>,
    F: Fn() -> ViewerStatus + Send + Sync + 'static,
{
    let get_status = Arc::new(get_status);
    let HttpEndpoint {
        listener,
        allowed_origins,
        controller,
    } = endpoint.into();
    let players = Arc::new(Players {
        reader: hub.subscribe(),
        permits: Arc::new(Semaphore::new(MAX_PLAYER_COUNT)),
    });
    let (hls_router, hls_packaging) = create_hls_service(hub, allowed_origins);
    let router = create_file_router()
        .merge(hls_router)
        .route("/stream.ts", get(serve_stream).with_state(players.clone()))
        .route("/player.records", get(serve_records).with_state(players))
        .route(
            "/api/max-rendition",
            put(set_max_rendition).with_state(controller),
        )
        .route(
            "/api/status",
            get(move || std::future::ready(Json(get_status()))),
        );
    let reader = hub.subscribe();
    let shutdown = async {
        let page_delay = async {
            reader.wait_for_end().await;
            tokio::time::sleep(SHUTDOWN_DELAY).await;
        };
        tokio::join!(page_delay, hls_packaging);
    };
    serve_http_until(
        listener,
        router.layer(map_response(add_common_headers)),
        shutdown,
    )
}

struct Players {
    /// Only resubscribed. Unlike a clone of the hub, it does not keep the stream from ending.
    reader: MediaReader,
    permits: Arc<Semaphore>,
}

impl Players {
    /// Returns a reader, which counts toward the limit until its permit is dropped.
    fn add_player(&self) -> Result<(MediaReader, OwnedSemaphorePermit), (StatusCode, String)> {
        let permit = Arc::clone(&self.permits).try_acquire_owned().map_err(|_| {
            let message = format!("the limit of {MAX_PLAYER_COUNT} players is reached\n");
            (StatusCode::SERVICE_UNAVAILABLE, message)
        })?;
        Ok((self.reader.resubscribe(), permit))
    }
}

/// A live stream has no length and no byte offsets, so `Range` is ignored (RFC 9110, section 14.2).
async fn serve_stream(State(players): State<Arc<Players>>) -> impl IntoResponse {
    players.add_player().map(|player| {
        let stream = futures_util::stream::unfold(player, |(mut reader, permit)| async {
            Some((Ok::<_, Infallible>(reader.read().await?), (reader, permit)))
        });
        let headers = [
            (header::CONTENT_TYPE, "video/mp2t"),
            (header::ACCEPT_RANGES, "none"),
        ];
        (headers, Body::from_stream(stream))
    })
}

async fn serve_records(
    State(players): State<Arc<Players>>,
    RawQuery(query): RawQuery,
) -> impl IntoResponse {
    (players.add_player())
        .map(|(reader, permit)| create_record_response(reader, permit, query.as_deref()))
}

/// The body is the name of a rendition, or empty for no limit. A page of another origin cannot send a PUT,
/// because no preflight is answered.
async fn set_max_rendition(
    State(controller): State<Option<PlaybackController>>,
    body: String,
) -> Result<StatusCode, (StatusCode, String)> {
    let controller = controller.ok_or((StatusCode::NOT_FOUND, String::new()))?;
    let name = Some(body.trim()).filter(|name| !name.is_empty());
    let name = (name.map(str::parse).transpose()).map_err(|error| {
        (
            StatusCode::BAD_REQUEST,
            format!("the body is not a rendition's name: {error}\n"),
        )
    })?;
    controller.set_max_rendition(name);
    Ok(StatusCode::NO_CONTENT)
}

async fn add_common_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    response
}
