//! A minimal HTTP cache in front of the splitters' origins, in place of a CDN.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::IntoResponse;
use proofcast_node::http_server::serve_public_http;
use proofcast_node::origin::{add_cors_headers, create_block_response};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::feed::lock_mutex;
use crate::nodes::send_request;

/// About 20 s of blocks.
const MAX_ENTRY_COUNT: usize = 128;

const BLOCK_SUFFIX: &str = ".block.bin";

/// Dropping it closes its port.
pub struct LocalCache {
    _runtime: Runtime,
}

/// Its lock is held during the origin request, so concurrent requests for a block share one.
type Entry = Arc<Mutex<Option<Vec<u8>>>>;

struct BodyStore {
    origins: Vec<SocketAddr>,
    entries: Mutex<VecDeque<(String, Entry)>>,
}

impl LocalCache {
    /// `filter_body` gets the path and the body of each response, and may alter the body.
    pub(crate) fn start(
        address: SocketAddr,
        origins: Vec<SocketAddr>,
        filter_body: impl Fn(&str, &mut Vec<u8>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let listener = runtime.block_on(TcpListener::bind(address))?;
        let store = BodyStore {
            origins,
            entries: Mutex::default(),
        };
        let get_body = Arc::new(move |path: &str| {
            let mut body = store.get_body(path)?;
            filter_body(path, &mut body);
            Some(body)
        });
        let router = Router::new().fallback(|uri: Uri, headers: HeaderMap| async move {
            let is_block = uri.path().ends_with(BLOCK_SUFFIX);
            let result = tokio::task::spawn_blocking(move || get_body(uri.path())).await;
            add_cors_headers(match result.ok().flatten() {
                Some(body) if is_block => create_block_response(body.into(), &headers),
                Some(body) => body.into_response(),
                None => StatusCode::NOT_FOUND.into_response(),
            })
        });
        runtime.spawn(serve_public_http(listener, router));
        Ok(Self { _runtime: runtime })
    }
}

impl BodyStore {
    fn get_body(&self, path: &str) -> Option<Vec<u8>> {
        let fetch_body = |origin: &SocketAddr| send_request(*origin, path).ok()?.read_to_vec().ok();
        let entry = match path.ends_with(BLOCK_SUFFIX) {
            true => self.get_entry(path),
            false => Entry::default(),
        };
        let mut body = lock_mutex(&entry);
        if body.is_none() {
            *body = self.origins.iter().find_map(fetch_body);
        }
        body.clone()
    }

    fn get_entry(&self, path: &str) -> Entry {
        let mut entries = lock_mutex(&self.entries);
        if let Some((_, entry)) = entries.iter().find(|(key, _)| key == path) {
            return entry.clone();
        }
        let entry = Entry::default();
        entries.push_front((path.to_owned(), entry.clone()));
        entries.truncate(MAX_ENTRY_COUNT);
        entry
    }
}
