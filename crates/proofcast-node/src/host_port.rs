//! The `HOST:PORT` part of a media URL.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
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
            host: match Host::parse(host).ok()? {
                Host::Ipv6(address) => convert_to_host(address.into()),
                host => host,
            },
            port: port.parse().ok().filter(|&port| port != 0)?,
        })
    }

    /// Whether the host stands for all local addresses.
    pub(crate) fn is_wildcard(&self) -> bool {
        match self.host {
            Host::Ipv4(address) => address.is_unspecified(),
            Host::Ipv6(address) => address.is_unspecified(),
            Host::Domain(_) => false,
        }
    }

    /// Narrows a wildcard host to `address`, and leaves any other host as it is.
    pub(crate) fn replace_wildcard(&mut self, address: IpAddr) {
        if self.is_wildcard() {
            self.host = convert_to_host(address);
        }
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

/// An IPv4-mapped `address` becomes IPv4, which is how a socket treats it.
fn convert_to_host(address: IpAddr) -> Host {
    match address.to_canonical() {
        IpAddr::V4(address) => Host::Ipv4(address),
        IpAddr::V6(address) => Host::Ipv6(address),
    }
}
