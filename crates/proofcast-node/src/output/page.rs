//! The files of the player page.

use axum::Router;
use axum::http::header;
use axum::routing::get;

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
    include_module!("/codecs.js"),
    include_module!("/dom.js"),
    include_module!("/h264.js"),
    include_module!("/loader.js"),
    include_module!("/main.js"),
    include_module!("/overlay.js"),
    include_module!("/packet.js"),
    include_module!("/player.js"),
    include_module!("/recovery.js"),
    include_module!("/session.js"),
    include_module!("/silence.js"),
    include_module!("/status.js"),
    include_module!("/timeline.js"),
    (
        "/mpegts.js",
        JAVASCRIPT,
        include_str!("../../vendor/mpegts.js/mpegts.js"),
    ),
];
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

pub(super) fn create_file_router() -> Router {
    (ASSETS.iter()).fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}
