//! The SRT listeners of one input: one for each local address that the input's address covers.
//!
//! On a wildcard socket, libsrt 1.5.1 answers from the address that the route selects, and a caller that
//! has dialed another one discards the answer. A socket for each address answers from the right one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use super::SrtListener;
use crate::input::libsrt::SrtSocket;
use crate::input::sink::PacketSink;

/// The time within which an address that the host gains, such as a floating one, accepts callers.
const SCAN_INTERVAL: Duration = Duration::from_millis(500);

pub(in crate::input) struct SrtListenerSet {
    address: SocketAddr,
    bind_listener: Box<dyn Fn(SocketAddr) -> io::Result<SrtListener> + Send>,
    listeners: BTreeMap<SocketAddr, SrtListener>,
    scanned_at: Instant,
}

impl SrtListenerSet {
    pub(in crate::input) fn bind(
        address: SocketAddr,
        bind_listener: impl Fn(SocketAddr) -> io::Result<SrtListener> + Send + 'static,
    ) -> io::Result<Self> {
        // This reports a port that another process holds on any of the addresses.
        UdpSocket::bind(address)?;
        let mut set = Self {
            address,
            bind_listener: Box::new(bind_listener),
            listeners: BTreeMap::new(),
            scanned_at: Instant::now(),
        };
        set.update_listeners()?;
        Ok(set)
    }

    /// Returns the next connected caller of any listener, if there is one.
    pub(in crate::input) fn accept_caller(
        &mut self,
        sink: &mut PacketSink,
    ) -> Option<(SrtSocket, SocketAddr)> {
        if self.scanned_at.elapsed() >= SCAN_INTERVAL
            && let Err(error) = self.update_listeners()
        {
            sink.log_warning(format_args!(
                "cannot listen on a new local address: {error}"
            ));
        }
        (self.listeners.values_mut()).find_map(|listener| listener.accept_caller(sink))
    }

    pub(in crate::input) fn log_rejections(&mut self, sink: &mut PacketSink) {
        (self.listeners.values_mut()).for_each(|listener| listener.log_rejections(sink));
    }

    /// An accepted connection outlives its listener.
    fn update_listeners(&mut self) -> io::Result<()> {
        self.scanned_at = Instant::now();
        let addresses = list_covered_addresses(self.address)?;
        self.listeners
            .retain(|address, _| addresses.contains(address));
        for address in addresses {
            // An IPv6 address cannot be bound until duplicate address detection has ended.
            if !self.listeners.contains_key(&address) && UdpSocket::bind(address).is_ok() {
                self.listeners
                    .insert(address, (self.bind_listener)(address)?);
            }
        }
        Ok(())
    }
}

/// The IPv6 wildcard covers both families. Only Unix lists its interfaces.
fn list_covered_addresses(address: SocketAddr) -> io::Result<BTreeSet<SocketAddr>> {
    #[cfg(unix)]
    if address.ip().is_unspecified() {
        let local_addresses = (nix::ifaddrs::getifaddrs()?)
            .filter(|entry| entry.flags.contains(nix::net::if_::InterfaceFlags::IFF_UP))
            .filter_map(|entry| {
                let storage = entry.address?;
                let ipv6 = storage.as_sockaddr_in6().filter(|_| address.is_ipv6());
                let mut local_address =
                    (storage.as_sockaddr_in().map(|&ipv4| SocketAddr::from(ipv4)))
                        .or(ipv6.map(|&ipv6| SocketAddr::from(ipv6)))?;
                local_address.set_port(address.port());
                Some(local_address)
            });
        return Ok(local_addresses.collect());
    }
    Ok([address].into())
}
