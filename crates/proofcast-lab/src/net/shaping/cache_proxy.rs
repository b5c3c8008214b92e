//! A viewer's HTTP client opens its own sockets, so a loopback proxy puts them behind the access link.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Context;
use proofcast_node::network::{Network, StreamListener, SystemNetwork};
use proofcast_proto::cache::CdnUrl;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::{ShapedNetwork, Transport};

/// As many as a viewer keeps. Further ones wait for the end of those that it has abandoned, which
/// would otherwise use up the descriptors of a swarm that lacks CPU.
const MAX_CONNECTION_COUNT: usize = 8;

/// An HTTP cache that the lab does not run.
pub struct Cache {
    pub address: SocketAddr,
    /// The path of the base URL, without its leading slash.
    base_path: String,
}

/// Forwards TCP connections to a [`Cache`]. Dropping it closes them.
pub struct CacheProxy {
    /// Replaces the stream link's `cdn_url`.
    pub url: CdnUrl,
    _task: JoinSet<()>,
}

impl Cache {
    /// The proxy's listener, and three sockets for each of a viewer's connections.
    pub const DESCRIPTORS_PER_VIEWER: usize = 1 + 3 * MAX_CONNECTION_COUNT;

    /// Fails for an HTTPS `url`, whose certificate would not match the proxy's address.
    pub async fn resolve_url(url: &CdnUrl) -> anyhow::Result<Self> {
        let text = url.to_string();
        let remainder = (text.strip_prefix("http://"))
            .with_context(|| format!("cdn_url is {url}, expected an http:// URL"))?;
        let (authority, base_path) = remainder.split_once('/').unwrap_or((remainder, ""));
        let default_port = if authority.contains(':') { "" } else { ":80" };
        let addresses = SystemNetwork
            .resolve_address(&format!("{authority}{default_port}"))
            .await
            .with_context(|| format!("cannot resolve the host of cdn_url {url}"))?;
        Ok(Self {
            address: (addresses.into_iter().find(SocketAddr::is_ipv4))
                .with_context(|| format!("cdn_url {url} has no IPv4 address"))?,
            base_path: base_path.to_owned(),
        })
    }

    pub fn start_proxy(&self, network: ShapedNetwork<impl Transport>) -> io::Result<CacheProxy> {
        let listener = SystemNetwork.bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let url = format!("http://{}/{}", listener.local_addr()?, self.base_path);
        let mut task = JoinSet::new();
        task.spawn(accept_connections(listener, network, self.address));
        Ok(CacheProxy {
            url: url.parse().map_err(io::Error::other)?,
            _task: task,
        })
    }
}

/// An accept error closes `listener`, and the viewer then counts its requests as failed.
async fn accept_connections(
    mut listener: TcpListener,
    network: ShapedNetwork<impl Transport>,
    cache_address: SocketAddr,
) {
    let mut connections = JoinSet::new();
    while let Ok((client, _)) = listener.accept_stream().await {
        while connections.try_join_next().is_some() {}
        connections.spawn(forward_connection(client, network.clone(), cache_address));
        if connections.len() == MAX_CONNECTION_COUNT {
            connections.join_next().await;
        }
    }
}

async fn forward_connection(
    mut client: TcpStream,
    network: ShapedNetwork<impl Transport>,
    cache_address: SocketAddr,
) -> io::Result<(u64, u64)> {
    let mut server = network.connect_stream(cache_address).await?;
    tokio::io::copy_bidirectional(&mut client, &mut server).await
}
