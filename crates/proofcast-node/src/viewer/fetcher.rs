//! Runs the state machine's requests to the HTTP cache.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::StatusCode;
use proofcast_proto::cache::CdnUrl;
use proofcast_viewer::FetchId;
use tokio::task::JoinSet;

use super::cache_client::{CacheClient, FetchError};

/// A failing cache is retried many times a minute, but logged only this often.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// A single status 404 is normal, as for the block after an epoch's last, and so are those of a takeover.
const NOT_FOUND_TIMEOUT: Duration = Duration::from_secs(3);

/// Dropping it cancels its requests.
pub(super) struct Fetcher {
    cdn_url: Option<CdnUrl>,
    /// Without one, every request fails at once with the reason.
    client: Result<CacheClient, String>,
    tasks: JoinSet<(FetchId, Result<Bytes, FetchError>)>,
    failure_logged_at: Option<Instant>,
    /// `None` once a later request has succeeded.
    last_error: Option<String>,
    /// The times of the first and the last response since the last success that had status 404.
    not_found_times: Option<Range<Instant>>,
}

impl Fetcher {
    pub(super) fn new(cdn_url: Option<CdnUrl>) -> Self {
        Self {
            client: create_client(cdn_url.as_ref()),
            cdn_url,
            tasks: JoinSet::new(),
            failure_logged_at: None,
            last_error: None,
            not_found_times: None,
        }
    }

    /// Later requests open new connections.
    pub(super) fn replace_client(&mut self) {
        self.client = create_client(self.cdn_url.as_ref());
    }

    pub(super) fn last_error(&self) -> Option<&str> {
        self.last_error.as_deref()
    }

    /// Returns whether the cache has lacked every requested body for [`NOT_FOUND_TIMEOUT`].
    pub(super) fn lacks_stream(&self) -> bool {
        (self.not_found_times.as_ref())
            .is_some_and(|times| times.end - times.start >= NOT_FOUND_TIMEOUT)
    }

    pub(super) fn start_fetch(
        &mut self,
        request: FetchId,
        path: String,
        range: Option<Range<usize>>,
    ) {
        let client = self.client.clone();
        self.tasks.spawn(async move {
            let result = match client {
                Ok(client) => client.fetch_body(&path, range).await,
                Err(reason) => Err(FetchError::Transport(reason.into())),
            };
            (request, result)
        });
    }

    pub(super) fn cancel_fetches(&mut self) {
        self.tasks.abort_all();
    }

    /// Waits for a request to end, and returns its body, or `None` for a failure. It is cancel-safe.
    pub(super) async fn receive_response(&mut self) -> (FetchId, Option<Bytes>) {
        while let Some(outcome) = self.tasks.join_next().await {
            if let Ok((request, result)) = outcome {
                self.last_error = None;
                self.not_found_times.take_if(|_| result.is_ok());
                return (
                    request,
                    result.inspect_err(|error| self.record_failure(error)).ok(),
                );
            }
        }
        std::future::pending().await
    }

    fn record_failure(&mut self, error: &FetchError) {
        if matches!(error, FetchError::Status(StatusCode::NOT_FOUND)) {
            let now = Instant::now();
            self.not_found_times.get_or_insert(now..now).end = now;
            return;
        }
        self.last_error = Some(error.to_string());
        if (self.failure_logged_at).is_none_or(|time| time.elapsed() >= FAILURE_LOG_INTERVAL) {
            self.failure_logged_at = Some(Instant::now());
            tracing::warn!("a request to the HTTP cache failed: {error}");
        }
    }
}

fn create_client(cdn_url: Option<&CdnUrl>) -> Result<CacheClient, String> {
    let url = cdn_url.ok_or("the viewer has no cdn_url")?;
    CacheClient::new(url.clone(), |name| std::env::var(name).ok())
        .inspect_err(|error| tracing::warn!("cannot use the HTTP cache: {error}"))
        .map_err(|error| error.to_string())
}
