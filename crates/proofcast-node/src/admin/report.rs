//! The report of the latest match. Unlike a process's counters, it spans takeovers and restarts.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};

use super::bans::{HttpError, SharedStore, query_store};
use crate::records::read_match_state;
use crate::report::MatchReport;

pub(super) fn build_router<S>(store: SharedStore) -> Router<S> {
    Router::new()
        .route("/api/report", get(get_report))
        .with_state(store)
}

/// The body is `null` until the match has figures.
async fn get_report(
    State(store): State<SharedStore>,
) -> Result<Json<Option<MatchReport>>, HttpError> {
    let report = query_store(store, |store| {
        let number = read_match_state(store)?.number;
        Ok(MatchReport::read(store, number)?)
    });
    Ok(Json(report.await?))
}
