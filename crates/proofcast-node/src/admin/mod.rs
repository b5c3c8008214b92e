//! A splitter's admin HTTP server: status, metrics, bans, draining and the dashboard.

mod access;
mod bans;
mod metrics;
mod report;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router, middleware};
use proofcast_splitter::{Readiness, SplitterRole, SplitterStatus, decode_group_status};
use proofcast_store::Store;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};

use self::access::{AccessPolicy, MIN_TOKEN_LENGTH};
pub use self::bans::BanSummary;
use self::bans::{SharedStore, query_store};
use crate::http_server::serve_http;
use crate::origin::OriginCounters;

/// A drain is answered once the store has it, or after this long, by when the spool has.
const DRAIN_WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A bound admin port. Binding is separate from serving so that a splitter fails before it starts.
pub struct AdminServer {
    listener: TcpListener,
    local_address: SocketAddr,
    policy: AccessPolicy,
}

/// The server's links to its splitter. No request can block the media path through them.
pub struct AdminContext {
    pub stream: proofcast_proto::StreamId,
    pub status: watch::Receiver<SplitterStatus>,
    /// Receives `true` on a drain request and `false` on an undrain request.
    pub is_draining: watch::Sender<bool>,
    /// A handle of the server's own, or `None` on an edge.
    pub store: Option<Box<dyn Store>>,
    /// `None` for a process without an origin.
    pub origin_counters: Option<Arc<OriginCounters>>,
}

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(
        "the admin address {0} is not a loopback address, so it needs a token; set PROOFCAST_ADMIN_TOKEN"
    )]
    TokenRequired(SocketAddr),
    #[error("the admin token must be at least {MIN_TOKEN_LENGTH} visible ASCII characters")]
    InvalidToken,
    #[error("cannot listen on the admin address {address}: {cause}")]
    Bind {
        address: SocketAddr,
        cause: io::Error,
    },
}

type StatusState = State<watch::Receiver<SplitterStatus>>;

impl AdminServer {
    /// With a `token`, every path except `/healthz` requires it. Off loopback it is mandatory.
    pub async fn bind(address: SocketAddr, token: Option<String>) -> Result<Self, AdminError> {
        let policy = AccessPolicy::new(address, token)?;
        let convert_error = |cause| AdminError::Bind { address, cause };
        let listener = TcpListener::bind(address).await.map_err(convert_error)?;
        let local_address = listener.local_addr().map_err(convert_error)?;
        Ok(Self {
            listener,
            local_address,
            policy,
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Accepts connections until the future is dropped.
    pub async fn run(self, context: AdminContext) {
        let store = context.store.map(|store| Arc::new(Mutex::new(store)));
        let router = Router::new()
            .route(
                "/",
                build_asset_route(
                    "text/html; charset=utf-8",
                    include_str!("assets/dashboard.html"),
                ),
            )
            .route(
                "/dashboard.css",
                build_asset_route("text/css", include_str!("assets/dashboard.css")),
            )
            .route(
                "/dashboard.js",
                build_asset_route("text/javascript", include_str!("assets/dashboard.js")),
            )
            .route(
                "/figures.js",
                build_asset_route("text/javascript", include_str!("assets/figures.js")),
            )
            .route(
                "/health.js",
                build_asset_route("text/javascript", include_str!("assets/health.js")),
            )
            .route(
                "/metrics",
                get(|status| get_metrics(status, context.origin_counters)),
            )
            .route("/api/status", get(get_status))
            .route(
                "/api/drain",
                build_drain_route(context.is_draining.clone(), store.clone(), true),
            )
            .route(
                "/api/undrain",
                build_drain_route(context.is_draining, store.clone(), false),
            )
            .merge(bans::build_router(store.clone(), context.stream))
            .merge(report::build_router(store, context.status.clone()))
            .layer(middleware::from_fn_with_state(
                self.policy,
                access::check_request,
            ))
            .route("/healthz", get(get_health))
            .layer(middleware::map_response(add_security_headers))
            .with_state(context.status);
        serve_http(self.listener, router).await;
    }
}

async fn get_status(State(status): StatusState) -> Json<SplitterStatus> {
    Json(status.borrow().clone())
}

async fn get_metrics(
    State(status): StatusState,
    origin_counters: Option<Arc<OriginCounters>>,
) -> impl IntoResponse {
    // The clone releases the channel's lock before the formatting.
    let status = status.borrow().clone();
    let mut text = metrics::render_metrics(&status);
    text.extend(
        origin_counters
            .as_deref()
            .map(metrics::render_origin_metrics),
    );
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text)
}

async fn get_health(State(status): StatusState) -> (StatusCode, String) {
    let wait_description = status.borrow().describe_awaited_splitters();
    let is_stopped = status.has_changed().is_err();
    let is_catch_up_overdue = status.borrow().is_catch_up_overdue;
    let is_unreachable = status.borrow().is_unreachable;
    let readiness = status.borrow().readiness;
    let reason = match readiness {
        _ if is_stopped => "the splitter has stopped\n",
        Readiness::Ready if is_unreachable => "viewers cannot reach the splitter\n",
        // Every host has the same renditions, so a fault of one is no reason to replace this host.
        Readiness::Ready => {
            let lines = String::from_iter(status.borrow().list_rendition_problems().flat_map(|problem| [problem, "\n"]));
            return (StatusCode::OK, if lines.is_empty() { "ok\n".to_owned() } else { lines });
        }
        Readiness::CatchingUp if is_catch_up_overdue => {
            &(wait_description.unwrap_or_else(|| {
                "the splitter admits no new viewer until its group answers or catch_up_timeout_s has passed".to_owned()
            }) + "\n")
        }
        // A deployment that starts the next host once this one is healthy would never start the awaited one.
        Readiness::CatchingUp => {
            return (
                StatusCode::OK,
                wait_description.unwrap_or("ok".to_owned()) + "\n",
            );
        }
        Readiness::LoadingBans => "the splitter is loading the bans from the store, or as an edge from a core node\n",
        Readiness::Starting => "the splitter is waiting for its role\n",
        Readiness::NoEpoch => "the splitter has no epoch; the store is down or full\n",
        Readiness::NoMembers => "the standby lacks the members of the active splitter\n",
        Readiness::NoFeed => "the standby has no feed\n",
        Readiness::AligningFeed => "the standby is aligning its feed with the stream\n",
        Readiness::ShuttingDown => "the splitter is shutting down\n",
        Readiness::CertificateExpired => "the splitter certificate has expired\n",
    };
    (StatusCode::SERVICE_UNAVAILABLE, reason.to_owned())
}

fn build_asset_route<S: Clone + Send + Sync + 'static>(
    content_type: &'static str,
    content: &'static str,
) -> MethodRouter<S> {
    get(([(header::CONTENT_TYPE, content_type)], content))
}

fn build_drain_route(
    sender: watch::Sender<bool>,
    store: SharedStore,
    is_draining: bool,
) -> MethodRouter<watch::Receiver<SplitterStatus>> {
    post(move |State(status): StatusState| async move {
        // A standby copies this setting from the active splitter, which would undo the request.
        if status.borrow().role != SplitterRole::Active {
            let message = "this process is a standby; send the request to the active splitter\n";
            return Err((StatusCode::CONFLICT, message));
        }
        sender.send_replace(is_draining);
        let group_name = status.borrow().group.name.clone();
        let write = wait_for_stored_drain(store, &group_name, is_draining);
        let _ = tokio::time::timeout(DRAIN_WRITE_TIMEOUT, write).await;
        Ok(Json(serde_json::json!({ "is_draining": is_draining })))
    })
}

async fn wait_for_stored_drain(store: SharedStore, group_name: &str, is_draining: bool) {
    loop {
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        let groups = query_store(store.clone(), |store| Ok(store.list_groups()?)).await;
        if (groups.iter().flatten())
            .filter_map(|group| decode_group_status(&group.record))
            .any(|status| status.name == group_name && status.is_draining == is_draining)
        {
            return;
        }
    }
}

async fn add_security_headers(response: Response) -> impl IntoResponse {
    let headers = [
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        ),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, response)
}
