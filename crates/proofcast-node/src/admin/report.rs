//! The report of the latest match. Unlike a process's counters, it spans takeovers and restarts.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};

use proofcast_splitter::SplitterStatus;
use tokio::sync::watch;

use super::bans::{HttpError, SharedStore, query_store};
use crate::records::read_match_state;
use crate::report::MatchReport;

pub(super) fn build_router<S>(
    store: SharedStore,
    status: watch::Receiver<SplitterStatus>,
) -> Router<S> {
    Router::new()
        .route("/api/report", get(get_report))
        .with_state((store, status))
}

/// The body is `null` until the match has figures.
async fn get_report(
    State((store, status)): State<(SharedStore, watch::Receiver<SplitterStatus>)>,
) -> Result<Json<Option<MatchReport>>, HttpError> {
    let stream_name = status.borrow().stream_name.clone();
    let report = query_store(store, move |store| {
        let number = read_match_state(store)?.number;
        Ok(MatchReport::read(store, &stream_name, number)?)
    });
    Ok(Json(report.await?))
}
