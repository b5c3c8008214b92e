//! An HTTP/1.1 server with bounded connections and memory.

use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::map_request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Further connections wait in the listen backlog, where they cost this process nothing.
const MAX_CONNECTION_COUNT: usize = 64;

/// The same for a public listener. Each cache host needs a few connections.
const MAX_PUBLIC_CONNECTION_COUNT: usize = 1_024;

/// Closes a connection that sends no request, including an idle keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds each connection's request head and its queued response data.
const MAX_BUFFER_SIZE: usize = 32 * 1024;

/// Serves `router` until the future is dropped, which also closes every connection.
///
/// On a loopback listener, requests for any other host name are refused. Otherwise a web page could
/// read the responses by pointing its own name at 127.0.0.1 (DNS rebinding).
pub async fn serve_http(listener: TcpListener, router: Router) {
    serve_http_until(listener, router, std::future::pending()).await
}

/// As [`serve_http`]. After `shutdown` it completes the responses in progress, and returns.
pub async fn serve_http_until(
    listener: TcpListener,
    mut router: Router,
    shutdown: impl Future<Output = ()>,
) {
    if listener
        .local_addr()
        .is_ok_and(|address| address.ip().to_canonical().is_loopback())
    {
        router = router.layer(map_request(require_local_host));
    }
    accept_connections(listener, router, MAX_CONNECTION_COUNT, shutdown).await
}

/// As [`serve_http`], for content that any web page may read: it accepts every host name, and more connections.
pub async fn serve_public_http(listener: TcpListener, router: Router) {
    accept_connections(
        listener,
        router,
        MAX_PUBLIC_CONNECTION_COUNT,
        std::future::pending(),
    )
    .await
}

async fn accept_connections(
    mut listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    shutdown: impl Future<Output = ()>,
) {
    let mut connections = JoinSet::new();
    let (stop_sender, stop_receiver) = watch::channel(());
    let mut shutdown = pin!(shutdown);
    loop {
        tokio::select! {
            // This `accept` retries after errors such as descriptor exhaustion.
            (stream, address) = axum::serve::Listener::accept(&mut listener),
                if connections.len() < max_connection_count =>
            {
                connections.spawn(serve_connection(stream, address, router.clone(), stop_receiver.clone()));
            }
            Some(_) = connections.join_next() => {}
            () = &mut shutdown => break,
        }
    }
    drop((listener, stop_sender));
    while connections.join_next().await.is_some() {}
}

async fn serve_connection(
    stream: TcpStream,
    address: SocketAddr,
    router: Router,
    mut stop_receiver: watch::Receiver<()>,
) {
    // This fails only if the client is already gone, which the first read reports.
    let _ = stream.set_nodelay(true);
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(ConnectInfo(address));
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_SIZE)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let mut connection = pin!(connection);
    let result = tokio::select! {
        result = &mut connection => result,
        _ = stop_receiver.changed() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "HTTP connection ended");
    }
}

async fn require_local_host(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    // Only a browser can be misled into a request, and a browser always sends `Host`.
    match request.headers().get(header::HOST) {
        Some(host) if !is_local_host(host.as_bytes()) => Err((
            StatusCode::FORBIDDEN,
            "the Host header must be localhost or an IP address\n",
        )),
        _ => Ok(request),
    }
}

/// Rebinding needs a DNS name, so every IP address passes, including that of a forwarded port.
fn is_local_host(header_value: &[u8]) -> bool {
    Authority::try_from(header_value).is_ok_and(|authority| {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
