//! `proofcast gateway`

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use axum::Router;
use axum::body::Bytes;
use axum::http::header;
use axum::routing::get;
use ipnet::IpNet;
use proofcast_node::gateway::serve_gateway;
use proofcast_node::network::raise_descriptor_limit;
use proofcast_proto::StreamLink;
use tokio::net::TcpListener;

use crate::arguments::{load_link, parse_listen_address};
use crate::runtime::listen_for_shutdown;

/// The files of the browser package that make up its page, with their content types.
pub const PAGE_FILES: [(&str, &str); 6] = [
    ("index.html", "text/html; charset=utf-8"),
    ("player.css", "text/css"),
    ("main.js", "text/javascript"),
    ("proofcast.js", "text/javascript"),
    ("proofcast-worker.js", "text/javascript"),
    ("proofcast.wasm", "application/wasm"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The link of a stream for browsers, or a file that holds it
    link: String,
    /// The local HTTP address; browsers connect to its path /gateway
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// The networks of the reverse proxies whose X-Forwarded-For names a browser's address
    #[arg(
        long = "proxy",
        value_name = "CIDR",
        value_delimiter = ',',
        default_value = "127.0.0.0/8,::1/128"
    )]
    proxy_networks: Vec<IpNet>,
    /// Also serve the player page from this directory of the browser package
    #[arg(long = "page", value_name = "DIRECTORY")]
    page_directory: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let link = load_link(&arguments.link)?;
    ensure!(
        !link.gateway_urls.is_empty(),
        "the link names no gateway; add [browsers] to the stream's splitter.toml, and run `proofcast link`"
    );
    let page_routes = match &arguments.page_directory {
        Some(directory) => load_page(directory, &link)?,
        None => Router::new(),
    };
    raise_descriptor_limit();
    tokio::runtime::Runtime::new()?.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let listener = (TcpListener::bind(arguments.listen).await)
            .with_context(|| format!("cannot listen on {}", arguments.listen))?;
        tracing::info!("serving browsers on {}", listener.local_addr()?);
        let routes = page_routes.route("/healthz", get("ok\n"));
        tokio::select! {
            () = serve_gateway(listener, &link, arguments.proxy_networks, routes) => {}
            () = shutdown => {}
        }
        Ok(())
    })
}

fn load_page(directory: &Path, link: &StreamLink) -> anyhow::Result<Router> {
    let mut router = Router::new().route("/stream.link", get(link.to_string()));
    for (name, content_type) in PAGE_FILES {
        let path = directory.join(name);
        let content = std::fs::read(&path)
            .with_context(|| format!("cannot read {} of the browser package", path.display()))?;
        let response = ([(header::CONTENT_TYPE, content_type)], Bytes::from(content));
        router = router.route(
            &format!("/{}", name.trim_start_matches("index.html")),
            get(response),
        );
    }
    Ok(router)
}
