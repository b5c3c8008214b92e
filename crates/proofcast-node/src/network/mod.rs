//! The sockets that the drivers use. The lab wraps them to emulate home links.

#[cfg(any(target_os = "linux", target_os = "android"))]
mod batched_calls;
pub(crate) mod buffers;
pub(crate) mod names;

#[cfg(any(test, not(any(target_os = "linux", target_os = "android"))))]
mod portable_calls;
mod pump;
mod source_addresses;
mod system;

use std::io;
use std::net::SocketAddr;

use proofcast_proto::Time;
use proofcast_proto::wire::Origin;
use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use pump::DatagramPump;
#[cfg(feature = "splitter")]
pub(crate) use system::create_socket;
pub use system::{SystemNetwork, SystemSocket, raise_descriptor_limit};

/// The most datagrams that one system call sends or receives.
pub const BATCH_SIZE: usize = 32;

/// Opens every socket of a viewer or splitter driver.
pub trait Network: Clone + Send + Sync + 'static {
    /// A UDP socket.
    type Socket: DatagramSocket;
    /// A TCP connection.
    type Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static;
    /// A listening TCP socket.
    type Listener: StreamListener<Stream = Self::Stream>;

    /// Opens a UDP socket. `buffer_size` is the requested size of each kernel buffer, in bytes.
    fn bind_socket(&self, address: SocketAddr, buffer_size: usize) -> io::Result<Self::Socket>;

    /// Opens `count` UDP sockets at one address. A datagram arrives at the one whose index is its
    /// [`proofcast_proto::Route`] modulo `count`. Only a splitter calls it.
    fn bind_routed_sockets(
        &self,
        address: SocketAddr,
        buffer_size: usize,
        count: usize,
    ) -> io::Result<Vec<Self::Socket>> {
        match count {
            1 => Ok(vec![self.bind_socket(address, buffer_size)?]),
            _ => Err(io::Error::other(format!(
                "shard_count is {count}, but this network supports only 1"
            ))),
        }
    }

    /// Listens for TCP connections at `address`. Only a splitter calls it.
    fn bind_listener(&self, address: SocketAddr) -> io::Result<Self::Listener>;

    /// Opens a TCP connection to `address`. The caller applies the timeout.
    fn connect_stream(
        &self,
        address: SocketAddr,
    ) -> impl Future<Output = io::Result<Self::Stream>> + Send;

    /// Resolves `HOST:PORT`. A literal IP address causes no lookup.
    fn resolve_address(
        &self,
        address: &str,
    ) -> impl Future<Output = io::Result<Vec<SocketAddr>>> + Send {
        async move {
            let addresses = tokio::net::lookup_host(address).await?;
            Ok(addresses.map(canonicalize_address).collect())
        }
    }
}

/// A UDP socket that never blocks and never fails: an error is a lost datagram.
pub trait DatagramSocket: Send + 'static {
    /// Passes up to [`BATCH_SIZE`] queued datagrams to `handle_datagram` and returns their count.
    /// A smaller count means that the queue is empty.
    fn receive_batch(&mut self, handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize;

    /// Notes that the datagram at `batch_index` of the last batch was an authenticated keepalive of
    /// `origin`. A wildcard socket then sends to its source from the address at which it arrived.
    fn record_keepalive(&mut self, _now: Time, _batch_index: usize, _origin: Origin) {}

    /// Returns how many of `transmits` were sent or lost. The rest did not fit the send buffer.
    fn send_batch(&mut self, transmits: &[Transmit]) -> usize;

    /// Waits for a datagram to arrive in a queue that the caller has emptied. It is cancel-safe
    /// and may complete spuriously.
    fn wait_readable(&mut self) -> impl Future<Output = ()> + Send;

    /// Keeps arriving datagrams from waking the thread, until the next `wait_readable`.
    fn disable_wakeups(&mut self) {}
}

/// A listening TCP socket.
pub trait StreamListener: Send + 'static {
    /// An accepted connection.
    type Stream;

    /// Returns the next connection and its remote address. It is cancel-safe.
    fn accept_stream(
        &mut self,
    ) -> impl Future<Output = io::Result<(Self::Stream, SocketAddr)>> + Send;
}

/// One outgoing datagram.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The remote address. An IPv4 address is never in its IPv4-mapped form.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub payload: Vec<u8>,
}

/// Replaces an IPv4-mapped IPv6 address with its IPv4 form, so that each endpoint has one address.
pub fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
