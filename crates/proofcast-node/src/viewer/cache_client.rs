//! GET requests to a stream's HTTP cache.

use std::error::Error;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::header::{ACCEPT_ENCODING, RANGE, USER_AGENT};
use hyper::{Request, StatusCode};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};

use crate::proxy_variables::find_https_proxy;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use proofcast_proto::cache::{CdnUrl, MAX_BODY_SIZE};
use rustls::{ClientConfig, RootCertStore};

/// Covers the name lookup, the handshakes, the origin's wait and the body.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Below nginx's default `keepalive_timeout` of 75 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// As many as the viewer's parallel requests, so that none pays for a handshake.
const MAX_IDLE_CONNECTION_COUNT: usize = 8;

/// Clones share their connections.
///
/// It follows no redirect. A cache is untrusted, so it must not send a request into the viewer's own network.
#[derive(Clone)]
pub(super) struct CacheClient {
    transport: Transport,
    base_url: CdnUrl,
}

#[derive(Clone)]
enum Transport {
    Direct(Client<HttpsConnector<HttpConnector>, Empty<Bytes>>),
    Proxied(Client<HttpsConnector<Tunnel<HttpConnector>>, Empty<Bytes>>),
}

#[derive(Debug, thiserror::Error)]
pub(super) enum FetchError {
    #[error("{}", find_root_cause(.0.as_ref()))]
    Transport(Box<dyn Error + Send + Sync>),
    #[error("the response has status {0}")]
    Status(StatusCode),
    #[error("the response took more than {REQUEST_TIMEOUT:?}")]
    Timeout,
}

impl CacheClient {
    /// Fails if `base_url` is HTTPS and the platform has no root certificates.
    /// A proxy variable, which must be valid, applies only to an HTTPS cache on another host.
    pub(super) fn new(
        base_url: CdnUrl,
        read_variable: impl Fn(&str) -> Option<String>,
    ) -> io::Result<Self> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(REQUEST_TIMEOUT));
        let tls_config = create_tls_config(&base_url).map_err(io::Error::other)?;
        let uri = base_url.to_string().parse().map_err(io::Error::other)?;
        let proxy = match base_url.is_https() && !base_url.is_loopback() {
            true => find_https_proxy(&uri, read_variable)?,
            false => None,
        };
        let transport = match proxy {
            None => Transport::Direct(create_client((connector, tls_config).into())),
            Some(proxy) => {
                let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
                if let Some(credentials) = proxy.basic_auth() {
                    tunnel = tunnel.with_auth(credentials.clone());
                }
                Transport::Proxied(create_client((tunnel, tls_config).into()))
            }
        };
        Ok(Self {
            transport,
            base_url,
        })
    }

    /// Dropping the future cancels the request.
    pub(super) async fn fetch_body(
        &self,
        path: &str,
        range: Option<Range<usize>>,
    ) -> Result<Bytes, FetchError> {
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(path, range)).await;
        match result
            .map_err(|_| FetchError::Timeout)?
            .map_err(FetchError::Transport)?
        {
            (StatusCode::OK | StatusCode::PARTIAL_CONTENT, body) => Ok(body),
            (status, _) => Err(FetchError::Status(status)),
        }
    }

    /// Reads the body of an error too, so that the connection can be used again.
    async fn send_request(
        &self,
        path: &str,
        range: Option<Range<usize>>,
    ) -> Result<(StatusCode, Bytes), Box<dyn Error + Send + Sync>> {
        // Without Accept-Encoding, a server may choose any coding.
        let mut request = Request::get(format!("{}/{path}", self.base_url))
            .header(ACCEPT_ENCODING, "identity")
            .header(USER_AGENT, concat!("proofcast/", env!("CARGO_PKG_VERSION")));
        if let Some(range) = range {
            request = request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        let request = request.body(Empty::new())?;
        let response = match &self.transport {
            Transport::Direct(client) => client.request(request),
            Transport::Proxied(client) => client.request(request),
        };
        let (head, body) = response.await?.into_parts();
        Ok((
            head.status,
            Limited::new(body, MAX_BODY_SIZE)
                .collect()
                .await?
                .to_bytes(),
        ))
    }
}

fn create_client<C: Connect + Clone>(connector: C) -> Client<C, Empty<Bytes>> {
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
        .build(connector)
}

fn create_tls_config(base_url: &CdnUrl) -> Result<ClientConfig, rustls::Error> {
    #[allow(
        deprecated,
        reason = "rustls deprecates ring for its lack of post-quantum algorithms"
    )]
    let provider = rustls::crypto::ring::default_provider();
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?;
    let builder = match base_url.is_https() {
        #[cfg(not(target_os = "android"))]
        true => rustls_platform_verifier::BuilderVerifierExt::with_platform_verifier(builder)?,
        // Android's verifier panics unless the app has initialized it through JNI. Mozilla's roots
        // are enough, because the viewer verifies what a cache sends.
        #[cfg(target_os = "android")]
        true => builder.with_root_certificates(RootCertStore {
            roots: webpki_roots::TLS_SERVER_ROOTS.to_vec(),
        }),
        false => builder.with_root_certificates(RootCertStore::empty()),
    };
    Ok(builder.with_no_client_auth())
}

fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, find_root_cause)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn one_connection_carries_all_requests_without_redirects_or_oversized_bodies() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/base", listener.local_addr().unwrap());
        let client = CacheClient::new(url.parse().unwrap(), |_| None).unwrap();
        let server = tokio::spawn(async move {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            for (status, size) in [(206, MAX_BODY_SIZE), (302, 1), (200, MAX_BODY_SIZE + 1)] {
                let mut head = String::new();
                while stream.read_line(&mut head).await.unwrap() > 2 {}
                assert!(
                    head.starts_with("GET /base/block ") && head.contains("range: bytes=2-4\r")
                );
                assert!(head.contains("accept-encoding: identity"));
                let body = "x".repeat(size);
                let response = format!(
                    "HTTP/1.1 {status} \r\nLocation: /other\r\nContent-Length: {size}\r\n\r\n{body}"
                );
                stream.write_all(response.as_bytes()).await.unwrap();
            }
        });
        assert_eq!(
            client.fetch_body("block", Some(2..5)).await.unwrap().len(),
            MAX_BODY_SIZE
        );
        for expected in ["status 302", "length limit exceeded"] {
            let error = client.fetch_body("block", Some(2..5)).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        server.await.unwrap();
    }

    #[tokio::test]
    async fn only_https_to_another_host_goes_through_the_proxy() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_url = format!("http://user:secret@{}", listener.local_addr().unwrap());
        let read_variable = |name: &str| (name == "ALL_PROXY").then(|| proxy_url.clone());
        let create_client =
            |url: &str| CacheClient::new(url.parse().unwrap(), read_variable).unwrap();
        for url in ["http://cdn.invalid", "https://127.0.0.1"] {
            assert!(matches!(create_client(url).transport, Transport::Direct(_)));
        }
        let client = create_client("https://cdn.invalid");
        assert!(matches!(client.transport, Transport::Proxied(_)));
        tokio::spawn(async move { client.fetch_body("block", None).await });
        let (mut stream, mut head) = (
            BufReader::new(listener.accept().await.unwrap().0),
            String::new(),
        );
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        assert!(
            head.starts_with("CONNECT cdn.invalid:443 ") && head.contains("Basic "),
            "{head}"
        );
    }
}
