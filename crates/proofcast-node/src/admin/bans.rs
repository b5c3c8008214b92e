//! The stored bans and their proofs.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use data_encoding::HEXLOWER;
use proofcast_proto::{PeerId, StreamId};
use proofcast_store::{BanKey, NewestBans, Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::ban_log::{
    AccountHistory, AccountSelector, BanFilter, LookupError, verify_stored_proof,
};

const DEFAULT_PAGE_SIZE: usize = 50;

/// Keeps one response below 200 kB.
const MAX_PAGE_SIZE: usize = 1_000;

/// Requests use the store one at a time. This keeps them from accumulating while it is down.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// The JSON form of a ban or a pardon, in the admin API and on the command line.
#[derive(Debug, Serialize)]
pub struct BanSummary {
    pub peer_id: String,
    pub account: Option<String>,
    pub banned_at_unix_ms: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_pardon: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    before: Option<u64>,
    limit: Option<usize>,
    peer_id: Option<String>,
    account: Option<AccountSelector>,
}

#[derive(Serialize)]
struct BanPage {
    total_count: u64,
    next_before: Option<u64>,
    bans: Vec<BanSummary>,
}

/// `None` on an edge.
pub(super) type SharedStore = Option<Arc<Mutex<Box<dyn Store>>>>;
pub(super) type HttpError = (StatusCode, String);

impl From<BanKey> for BanSummary {
    fn from(key: BanKey) -> Self {
        Self {
            peer_id: HEXLOWER.encode(&key.peer_id),
            account: key.account.map(|account| HEXLOWER.encode(&account)),
            banned_at_unix_ms: key.banned_at_unix_ms,
            is_pardon: key.is_pardon,
        }
    }
}

pub(super) fn build_router<S>(store: SharedStore, stream: StreamId) -> Router<S> {
    Router::new()
        .route("/api/bans", get(list_bans))
        .route("/api/bans/{peer_id}/proof", get(download_peer_proof))
        .route("/api/accounts/{account}/proof", get(download_account_proof))
        .layer(Extension(stream))
        .with_state(store)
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
    let filter = BanFilter {
        peer_id: query.peer_id.as_deref().map(parse_peer_id).transpose()?,
        account: query.account,
    };
    let page = query_store(store, move |store| {
        Ok(read_page(store, &filter, query.before, limit)?)
    })
    .await?;
    Ok(Json(BanPage {
        total_count: page.total_count,
        next_before: page.next_before_index,
        bans: page.bans.into_iter().map(BanSummary::from).collect(),
    }))
}

/// With a filter, the indices and the total count refer to the matching entries.
fn read_page(
    store: &mut dyn Store,
    filter: &BanFilter,
    before_index: Option<u64>,
    limit: usize,
) -> Result<NewestBans, StoreError> {
    if filter.peer_id.is_none() && filter.account.is_none() {
        return store.list_newest_bans(before_index, limit);
    }
    let mut keys = filter.list_entries(store)?;
    let total_count = keys.len() as u64;
    keys.truncate(before_index.unwrap_or(total_count) as usize);
    let start_index = keys.len().saturating_sub(limit);
    Ok(NewestBans {
        bans: keys.drain(start_index..).rev().collect(),
        total_count,
        next_before_index: (start_index > 0).then_some(start_index as u64),
    })
}

async fn download_peer_proof(
    State(store): State<SharedStore>,
    Extension(stream): Extension<StreamId>,
    Path(peer_id): Path<String>,
) -> Result<impl IntoResponse, HttpError> {
    let peer_id = parse_peer_id(&peer_id)?;
    let read_proof = move |store: &mut dyn Store| {
        store
            .get_proof(&peer_id.0)?
            .ok_or(LookupError::MissingProof(peer_id))
    };
    build_download(stream, peer_id, query_store(store, read_proof).await?)
}

async fn download_account_proof(
    State(store): State<SharedStore>,
    Extension(stream): Extension<StreamId>,
    Path(account): Path<String>,
) -> Result<impl IntoResponse, HttpError> {
    let read_proof =
        move |store: &mut dyn Store| AccountHistory::load(store, account.into())?.read_proof(store);
    let (peer_id, proof) = query_store(store, read_proof).await?;
    build_download(stream, peer_id, proof)
}

fn parse_peer_id(text: &str) -> Result<PeerId, HttpError> {
    text.parse().map_err(|error| {
        (
            StatusCode::BAD_REQUEST,
            format!("invalid peer_id: {error}\n"),
        )
    })
}

fn build_download(
    stream: StreamId,
    peer_id: PeerId,
    proof: Vec<u8>,
) -> Result<impl IntoResponse, HttpError> {
    verify_stored_proof(stream, peer_id, &proof).map_err(convert_error)?;
    let disposition = format!("attachment; filename=\"{peer_id}.proof\"");
    Ok(([(header::CONTENT_DISPOSITION, disposition)], proof))
}

pub(super) async fn query_store<T: Send + 'static>(
    store: SharedStore,
    query: impl FnOnce(&mut dyn Store) -> Result<T, LookupError> + Send + 'static,
) -> Result<T, HttpError> {
    let store = store.ok_or((
        StatusCode::NOT_FOUND,
        "this process is an edge, which has no store; send the request to a core node\n".to_owned(),
    ))?;
    let result = match tokio::time::timeout(QUEUE_TIMEOUT, store.lock_owned()).await {
        Ok(mut store) => tokio::task::spawn_blocking(move || query(store.as_mut()))
            .await
            .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")))?,
        Err(_) => Err(StoreError::Unavailable(format!(
            "earlier requests took more than {QUEUE_TIMEOUT:?}"
        ))
        .into()),
    };
    result.map_err(convert_error)
}

fn convert_error(error: LookupError) -> HttpError {
    let status = match error {
        LookupError::UnknownAccount(_) | LookupError::MissingProof(_) => StatusCode::NOT_FOUND,
        LookupError::AmbiguousAccount(_) => StatusCode::BAD_REQUEST,
        LookupError::DamagedProof(_) => StatusCode::INTERNAL_SERVER_ERROR,
        LookupError::Store(_) => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error}\n"))
}
