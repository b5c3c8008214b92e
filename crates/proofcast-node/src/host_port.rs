//! The `HOST:PORT` part of a media URL.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{fmt, io};

use url::Host;

/// A host name or IP address with a port, not yet resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HostPort {
    host: Host,
    port: u16,
}

impl HostPort {
    /// Parses `HOST:PORT`, with an IPv6 address in brackets. Port 0 is invalid.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (host, port) = text.trim_end_matches('/').rsplit_once(':')?;
        Some(Self {
            host: Host::parse(host).ok()?,
            port: port.parse().ok().filter(|&port| port != 0)?,
        })
    }

    /// Prefers IPv4, which is what encoders and players mean by `localhost`. Blocks on DNS.
    pub(crate) fn resolve(&self) -> io::Result<SocketAddr> {
        let addresses = self.to_string().to_socket_addrs()?;
        addresses
            .min_by_key(SocketAddr::is_ipv6)
            .ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}
