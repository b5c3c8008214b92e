//! Connects browsers to splitters. A gateway holds no key, and no state beyond its open sockets.

mod outbox;
mod relay;
mod send_window;
mod splitter_names;
mod table;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::extract::{ConnectInfo, State, WebSocketUpgrade};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ipnet::IpNet;
use proofcast_proto::wire::MAX_VIEWER_MESSAGE_SIZE;
use proofcast_proto::{StreamId, StreamLink};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use self::relay::BrowserRelay;
use self::splitter_names::SplitterNames;
use self::table::BrowserTable;
use crate::Clock;
use crate::address_prefix::contains_address;
use crate::http_server::serve_public_http;
use crate::key_file::generate_key;
use crate::network::SystemNetwork;
use crate::tls::TlsClient;

/// A browser sends little, so the library's 128 KiB would be most of a connection's memory.
const READ_BUFFER_SIZE: usize = 2_048;

struct Gateway {
    stream: StreamId,
    clock: Clock,
    tls: TlsClient,
    splitter_names: SplitterNames,
    proxy_networks: Vec<IpNet>,
    browsers: BrowserTable,
}

/// Serves the browsers of `link` at `/gateway`, beside `other_routes`, until the future is dropped.
/// A connection from `proxy_networks` names the browser's address in `X-Forwarded-For`.
pub async fn serve_gateway(
    listener: TcpListener,
    link: &StreamLink,
    proxy_networks: Vec<IpNet>,
    other_routes: Router,
) {
    let mut tasks = JoinSet::new();
    let gateway = Arc::new(Gateway::new(link, proxy_networks, &mut tasks));
    serve_public_http(
        listener,
        other_routes.route("/gateway", get(accept_browser).with_state(gateway)),
    )
    .await
}

impl Gateway {
    /// Adds the lookups of the names in `link` to `tasks`.
    fn new(link: &StreamLink, proxy_networks: Vec<IpNet>, tasks: &mut JoinSet<()>) -> Self {
        Self {
            stream: link.stream,
            clock: Clock::default(),
            tls: TlsClient::for_gateway(link.stream, &generate_key()),
            splitter_names: SplitterNames::new(SystemNetwork, &link.splitters, tasks),
            proxy_networks,
            browsers: BrowserTable::default(),
        }
    }
}

async fn accept_browser(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(remote_address): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let address = find_browser_address(remote_address.ip(), &headers, &gateway.proxy_networks);
    let relay = match BrowserRelay::new(gateway, SocketAddr::new(address, remote_address.port())) {
        Ok(relay) => relay,
        Err(error) => return (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    };
    upgrade
        .read_buffer_size(READ_BUFFER_SIZE)
        .write_buffer_size(0)
        .max_frame_size(4 * MAX_VIEWER_MESSAGE_SIZE)
        .max_message_size(4 * MAX_VIEWER_MESSAGE_SIZE)
        .on_upgrade(|socket| relay.run(socket))
}

/// Each proxy appends its client to the header, so only the entries that trusted proxies added count.
fn find_browser_address(
    remote_address: IpAddr,
    headers: &HeaderMap,
    proxy_networks: &[IpNet],
) -> IpAddr {
    let mut entries = (headers.get_all("x-forwarded-for").iter())
        .flat_map(|value| value.as_bytes().split(|byte| *byte == b','))
        .map(|entry| str::from_utf8(entry).ok()?.trim().parse::<IpAddr>().ok());
    let mut address = remote_address.to_canonical();
    while contains_address(proxy_networks, address)
        && let Some(Some(client)) = entries.next_back()
    {
        address = client.to_canonical();
    }
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn browser_cannot_choose_its_address() {
        let proxy_networks = ["10.0.0.0/8".parse().unwrap()];
        for (remote_address, header, expected) in [
            ("192.0.2.1", "198.51.100.1", "192.0.2.1"),
            ("10.0.0.1", "198.51.100.1, 192.0.2.1", "192.0.2.1"),
            (
                "::ffff:10.0.0.1",
                "127.0.0.1,192.0.2.1, 10.0.0.2",
                "192.0.2.1",
            ),
            ("10.0.0.1", "198.51.100.1, unknown", "10.0.0.1"),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", header.parse().unwrap());
            let address =
                find_browser_address(remote_address.parse().unwrap(), &headers, &proxy_networks);
            assert_eq!(address.to_string(), expected, "{header}");
        }
    }
}
