//! An IPv4-mapped address passes or fails each test as its IPv4 form does.

use axum::Router;
use axum::routing::get;
use proofcast_node::http_server::serve_http;
use tokio::net::TcpListener;

use crate::support::*;

#[tokio::test]
async fn listener_on_mapped_loopback_refuses_other_host_names() {
    let listener = TcpListener::bind("[::ffff:127.0.0.1]:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_http(listener, Router::new().route("/", get("ok"))));
    for (host, expected) in [("localhost", 200), ("example.test", 403)] {
        let response = send_request(address, &format!("GET / HTTP/1.1\r\nHost: {host}")).await;
        assert_eq!(response.status_code(), expected, "{host}");
    }
}

#[tokio::test]
async fn input_needs_protection_unless_its_mapped_address_is_loopback() {
    for (address, expected) in [("127.0.0.1", true), ("0.0.0.0", false)] {
        let url = format!("udp://[::ffff:{address}]:{}", find_free_udp_port());
        assert_eq!(open_url(&url).is_ok(), expected, "{url}");
    }
}
