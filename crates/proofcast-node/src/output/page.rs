//! The files of the player page, and the media in the form that it plays.

use std::convert::Infallible;

use axum::Router;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use proofcast_remux::PlayerRemuxer;
use tokio::sync::OwnedSemaphorePermit;

use super::MediaReader;

/// Returns the entry of [`ASSETS`] for a JavaScript module of the player page.
macro_rules! include_module {
    ($path:literal) => {
        (
            $path,
            JAVASCRIPT,
            include_str!(concat!("../../assets/player", $path)),
        )
    };
}

/// The path, content type and content of each file of the player page.
const ASSETS: &[(&str, &str, &str)] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../assets/player/index.html"),
    ),
    (
        "/player.css",
        "text/css; charset=utf-8",
        include_str!("../../assets/player/player.css"),
    ),
    include_module!("/audio-menu.js"),
    include_module!("/delay-controller.js"),
    include_module!("/dom.js"),
    include_module!("/h264.js"),
    include_module!("/main.js"),
    include_module!("/overlay.js"),
    include_module!("/player.js"),
    include_module!("/records.js"),
    include_module!("/recovery.js"),
    include_module!("/rendition-menu.js"),
    include_module!("/session.js"),
    include_module!("/status.js"),
    include_module!("/timeout.js"),
    include_module!("/track-buffer.js"),
    include_module!("/tracks.js"),
];
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

pub(super) fn create_file_router() -> Router {
    (ASSETS.iter()).fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}

/// Streams the records of a [`PlayerRemuxer`]. After a decode error the page asks for `start=next`, because the latest start point
/// precedes the frame that has failed.
pub(super) fn create_record_response(
    mut reader: MediaReader,
    permit: OwnedSemaphorePermit,
    query: Option<&str>,
) -> Response {
    if query == Some("start=next") {
        reader.skip_to_next_start();
    }
    let state = (reader, PlayerRemuxer::default(), permit);
    let stream = futures_util::stream::unfold(state, |(mut reader, mut remuxer, permit)| async {
        let (packets, boundary) = reader.read_run().await?;
        remuxer.mark_boundary(boundary);
        Some((
            Ok::<_, Infallible>(remuxer.push(&packets)),
            (reader, remuxer, permit),
        ))
    });
    let headers = [(header::CONTENT_TYPE, "application/octet-stream")];
    (headers, Body::from_stream(stream)).into_response()
}
