//! The stored bans and their proofs.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use data_encoding::HEXLOWER;
use proofcast_proto::PeerId;
use proofcast_store::{BanKey, Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

const DEFAULT_PAGE_SIZE: usize = 50;

/// Keeps one response below 200 kB.
const MAX_PAGE_SIZE: usize = 1_000;

/// Requests use the store one at a time. This keeps them from accumulating while it is down.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// The JSON form of a ban, in the admin API and on the command line.
#[derive(Debug, Serialize)]
pub struct BanSummary {
    pub peer_id: String,
    pub account: Option<String>,
    pub banned_at_unix_ms: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    before: Option<u64>,
    limit: Option<usize>,
}

#[derive(Serialize)]
struct BanPage {
    total_count: u64,
    next_before: Option<u64>,
    bans: Vec<BanSummary>,
}

type SharedStore = Arc<Mutex<Box<dyn Store>>>;
type HttpError = (StatusCode, String);

impl From<BanKey> for BanSummary {
    fn from(key: BanKey) -> Self {
        Self {
            peer_id: HEXLOWER.encode(&key.peer_id),
            account: key.account.map(|account| HEXLOWER.encode(&account)),
            banned_at_unix_ms: key.banned_at_unix_ms,
        }
    }
}

pub(super) fn build_router<S>(store: Box<dyn Store>) -> Router<S> {
    Router::new()
        .route("/api/bans", get(list_bans))
        .route("/api/bans/{peer_id}/proof", get(download_proof))
        .with_state(Arc::new(Mutex::new(store)))
}

async fn list_bans(
    State(store): State<SharedStore>,
    Query(query): Query<PageQuery>,
) -> Result<Json<BanPage>, HttpError> {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err((
            StatusCode::BAD_REQUEST,
            format!("limit is {limit}, expected 1 to {MAX_PAGE_SIZE}\n"),
        ));
    }
    let page = query_store(store, move |store| {
        store.list_newest_bans(query.before, limit)
    })
    .await?;
    Ok(Json(BanPage {
        total_count: page.total_count,
        next_before: page.next_before_index,
        bans: page.bans.into_iter().map(BanSummary::from).collect(),
    }))
}

async fn download_proof(
    State(store): State<SharedStore>,
    Path(peer_id): Path<String>,
) -> Result<impl IntoResponse, HttpError> {
    let peer_id: PeerId = peer_id.parse().map_err(|error| {
        (
            StatusCode::BAD_REQUEST,
            format!("invalid peer_id: {error}\n"),
        )
    })?;
    let proof = query_store(store, move |store| store.get_proof(&peer_id.0))
        .await?
        .ok_or_else(|| {
            (
                StatusCode::NOT_FOUND,
                format!("the store has no proof against peer {peer_id}\n"),
            )
        })?;
    let disposition = format!("attachment; filename=\"{peer_id}.proof\"");
    Ok(([(header::CONTENT_DISPOSITION, disposition)], proof))
}

async fn query_store<T: Send + 'static>(
    store: SharedStore,
    query: impl FnOnce(&mut dyn Store) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, HttpError> {
    let result = match tokio::time::timeout(QUEUE_TIMEOUT, store.lock_owned()).await {
        Ok(mut store) => tokio::task::spawn_blocking(move || query(store.as_mut()))
            .await
            .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")))?,
        Err(_) => Err(StoreError::Unavailable(format!(
            "earlier requests took more than {QUEUE_TIMEOUT:?}"
        ))),
    };
    result.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")))
}
