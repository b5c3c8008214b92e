//! Serves the stream as HLS, and packages it only while a player asks for it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use proofcast_hls::{self as hls, MULTIVARIANT_PATH, Packager, RequestError};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::origin::is_origin_allowed;
use super::{MediaHub, MediaReader, WebOrigin};

/// Without a request for this long, packaging stops and its memory is freed. It exceeds the
/// longest time for which a request is pending, three target durations of 10 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(35);

/// After the end of the stream, players have this long between two requests for its last segments.
const END_TIMEOUT: Duration = Duration::from_secs(6);

/// Eight low-latency players, each with a playlist and a part pending for two tracks. It leaves
/// connections free for the page and the status.
const MAX_PENDING_REQUEST_COUNT: usize = 32;

struct Service {
    packager: watch::Receiver<Packager>,
    last_request_time: watch::Sender<Instant>,
    /// The latest loads of media playlists without directives, oldest first.
    plain_loads: Mutex<Vec<PlainLoad>>,
    /// Wakes the pending requests, because a playlist can wait for the load of a part.
    response_signal: Notify,
    permits: Semaphore,
    allowed_origins: Vec<WebOrigin>,
}

/// The headers that tell a player from others.
#[derive(PartialEq)]
struct Player {
    user_agent: Option<HeaderValue>,
    /// Whether it is Chromium's own player. A script's player in that browser has the same `user_agent`.
    is_chromium: bool,
}

type PlayerRequest = (hls::Request, Player);

struct PlainLoad {
    request: PlayerRequest,
    time: Instant,
    /// Whether the response was a pinned start, whose reload always needs the next segment.
    is_start: bool,
    /// Awaits the first segment that the response lacked.
    blocking_reload: hls::Request,
}

/// Returns the routes, and the task that feeds them. The task completes when the stream has ended
/// and the players have stopped asking for it.
pub(super) fn create_hls_service(
    hub: &MediaHub,
    allowed_origins: Vec<WebOrigin>,
) -> (Router, impl Future<Output = ()> + Send + use<>) {
    let (packager_sender, packager) = watch::channel(Packager::default());
    let (last_request_time, request_times) = watch::channel(Instant::now());
    let service = Service {
        packager,
        last_request_time,
        plain_loads: Mutex::default(),
        response_signal: Notify::new(),
        permits: Semaphore::new(MAX_PENDING_REQUEST_COUNT),
        allowed_origins,
    };
    let router = Router::new()
        .route(MULTIVARIANT_PATH, get(serve_file))
        .route("/hls/{*path}", get(serve_file))
        .with_state(Arc::new(service));
    let task = package_on_demand(hub.subscribe(), packager_sender, request_times);
    (router, task)
}

async fn package_on_demand(
    mut reader: MediaReader,
    packager: watch::Sender<Packager>,
    mut request_times: watch::Receiver<Instant>,
) {
    loop {
        tokio::select! {
            biased;
            Ok(()) = request_times.changed() => {}
            () = reader.resubscribe().wait_for_end() => return finish_stream(&packager),
        }
        // What the hub has buffered gives a new player its first segments at once.
        reader.seek_earliest_start();
        tokio::select! {
            () = wait_until_idle(&mut request_times, IDLE_TIMEOUT) => {}
            () = package_stream(&mut reader, &packager) => break,
        }
        packager.send_modify(Packager::clear);
    }
    finish_stream(&packager);
    wait_until_idle(&mut request_times, END_TIMEOUT).await;
}

async fn package_stream(reader: &mut MediaReader, packager: &watch::Sender<Packager>) {
    while let Some(run) = reader.read_run().await {
        packager.send_modify(|packager| {
            for (packets, boundary) in std::iter::successors(Some(run), |_| reader.poll_run()) {
                packager.mark_boundary(boundary);
                packager.push(&packets);
            }
            packager.handle_time(read_unix_time_ms());
        });
    }
}

fn finish_stream(packager: &watch::Sender<Packager>) {
    packager.send_modify(|packager| packager.finish(read_unix_time_ms()));
}

fn read_unix_time_ms() -> i64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_millis() as i64
}

async fn wait_until_idle(request_times: &mut watch::Receiver<Instant>, duration: Duration) {
    loop {
        let deadline = *request_times.borrow_and_update() + duration;
        if Instant::now() >= deadline {
            return;
        }
        sleep_until(deadline).await;
    }
}

async fn serve_file(State(service): State<Arc<Service>>, uri: Uri, headers: HeaderMap) -> Response {
    let result = service.create_response(&uri, Player::new(&headers)).await;
    let mut response = result.unwrap_or_else(|error| {
        let status = StatusCode::from_u16(error.get_status_code()).expect("the code is valid");
        (status, format!("{error}\n")).into_response()
    });
    if let Some(origin) = headers.get(header::ORIGIN)
        && (origin.to_str()).is_ok_and(|text| is_origin_allowed(text, &service.allowed_origins))
    {
        (response.headers_mut()).insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
    }
    response
}

impl Player {
    fn new(headers: &HeaderMap) -> Self {
        let read_header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        Self {
            user_agent: headers.get(header::USER_AGENT).cloned(),
            is_chromium: matches!(read_header("sec-fetch-dest"), Some("video" | "audio"))
                && read_header("user-agent").is_some_and(|text| text.contains("Chrome/")),
        }
    }
}

impl Service {
    async fn create_response(&self, uri: &Uri, player: Player) -> Result<Response, RequestError> {
        let request = hls::Request::parse(uri.path(), uri.query().unwrap_or_default())?;
        let Ok(_permit) = self.permits.try_acquire() else {
            let message = format!("{MAX_PENDING_REQUEST_COUNT} requests are pending already\n");
            return Ok((StatusCode::SERVICE_UNAVAILABLE, message).into_response());
        };
        if uri.path() == MULTIVARIANT_PATH {
            // A new player's first loads are no reloads, even if another has its `User-Agent`.
            (self.lock_plain_loads()).retain(|load| load.request.1 != player);
        }
        let player_request = (request, player);
        let is_reload = (self.lock_plain_loads().iter()).any(|load| load.request == player_request);
        let request = match is_reload {
            true => request.into_reload(),
            false if player_request.1.is_chromium => request.pin_start(),
            false => request,
        };
        self.delay_early_reload(&player_request).await;
        let mut content = pin!(self.wait_for_content(request));
        loop {
            self.last_request_time.send_replace(Instant::now());
            let target_duration = self.packager.borrow().get_target_duration();
            match timeout(3 * target_duration, &mut content).await {
                Ok(result) => {
                    self.record_plain_load(player_request, request);
                    return result;
                }
                // A player may be started before the match, as with `/stream.ts`.
                Err(_) if uri.path() == MULTIVARIANT_PATH => {}
                Err(_) => {
                    let message = "no new media has arrived\n";
                    return Ok((StatusCode::SERVICE_UNAVAILABLE, message).into_response());
                }
            }
        }
    }

    /// Holds a reload within 0.75 target durations of the last until there is a new segment. Chromium's
    /// own player makes one if it has fetched all segments before it starts, and fails without a new one.
    ///
    /// In an outage hls.js reloads after a timeout of 0.8 target durations. It stops at the third timeout
    /// of any track without a video playlist in between, so those reloads must not be held.
    async fn delay_early_reload(&self, request: &PlayerRequest) {
        let target_duration = self.packager.borrow().get_target_duration();
        let blocking_reload = (self.lock_plain_loads().iter())
            .find(|load| load.request == *request)
            .filter(|load| load.is_start || load.time.elapsed() < target_duration * 3 / 4)
            .map(|load| load.blocking_reload);
        if let Some(reload) = blocking_reload {
            let _ = timeout(target_duration * 3 / 2, self.wait_for_content(reload)).await;
        }
    }

    fn record_plain_load(&self, request: PlayerRequest, answered: hls::Request) {
        if let Some(blocking_reload) = self.packager.borrow().create_blocking_reload(answered) {
            let mut loads = self.lock_plain_loads();
            loads.retain(|load| load.request != request);
            if loads.len() == MAX_PENDING_REQUEST_COUNT {
                loads.remove(0);
            }
            loads.push(PlainLoad {
                request,
                time: Instant::now(),
                is_start: answered != answered.into_reload(),
                blocking_reload,
            });
        }
    }

    fn lock_plain_loads(&self) -> MutexGuard<'_, Vec<PlainLoad>> {
        self.plain_loads
            .lock()
            .expect("no holder of the lock panics")
    }

    async fn wait_for_content(&self, request: hls::Request) -> Result<Response, RequestError> {
        let mut packager = self.packager.clone();
        loop {
            let next_response = self.response_signal.notified();
            let response = packager.borrow_and_update().create_response(request)?;
            if let hls::Response::Content {
                content_type,
                pieces,
            } = response
            {
                self.response_signal.notify_waiters();
                let size: usize = pieces.iter().map(Bytes::len).sum();
                let headers = [
                    (header::CONTENT_TYPE, content_type.to_owned()),
                    (header::CONTENT_LENGTH, size.to_string()),
                ];
                let stream =
                    futures_util::stream::iter(pieces.into_iter().map(Ok::<_, Infallible>));
                return Ok((headers, Body::from_stream(stream)).into_response());
            }
            tokio::select! {
                result = packager.changed() => result.map_err(|_| RequestError::NotFound)?,
                () = next_response => {}
            }
        }
    }
}
