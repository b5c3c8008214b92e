//! A [`Network`] that applies one node's access link to real sockets.

mod access_link;
mod cache_proxy;
mod delay_queue;
mod direct;
mod loopback;
mod packet;
mod payload;
mod socket;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;

use proofcast_node::network::Network;
use proofcast_proto::Time;
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpStream};

use super::clock::StreamClock;

pub use access_link::{AccessLink, Annotation, ExternalServers};
pub use cache_proxy::{Cache, CacheProxy};
use delay_queue::DelayQueue;
pub use direct::DirectTransport;
pub use loopback::{LoopbackTransport, PortReservation};
use packet::{Packet, PacketHeader, create_packet, recycle_packets};

#[derive(Clone)]
pub struct ShapedNetwork<T> {
    pub link: AccessLink,
    pub transport: T,
}

/// What lies between the sender's uplink and the receiver's downlink.
pub trait Transport: Clone + Send + Sync + 'static {
    type Socket: PacketSocket;

    fn bind_socket(&self, buffer_size: usize) -> io::Result<Self::Socket>;

    fn bind_listener(&self) -> io::Result<TcpListener>;

    fn connect_stream(
        &self,
        address: SocketAddr,
    ) -> impl Future<Output = io::Result<TcpStream>> + Send;

    /// Returns the address under which a client appears, or `None` if it is not a node of the run.
    fn translate_client_address(&self, real_address: SocketAddr) -> Option<SocketAddr>;
}

pub trait PacketSocket: Send + 'static {
    fn send_packets(&mut self, packets: Vec<Packet>);

    /// Passes on some of the packets that have arrived. Returns whether more may be waiting.
    fn receive_packets(&mut self, handle_packet: impl FnMut(Packet)) -> bool;

    /// As [`proofcast_node::network::DatagramSocket::wait_readable`].
    fn wait_readable(&mut self) -> impl Future<Output = ()> + Send;

    fn disable_wakeups(&mut self) {}
}

impl<T: Transport> Network for ShapedNetwork<T> {
    type Socket = socket::ShapedSocket<T::Socket>;
    type Stream = DuplexStream;
    type Listener = stream::ShapedListener<T>;

    fn bind_socket(&self, _address: SocketAddr, buffer_size: usize) -> io::Result<Self::Socket> {
        Ok(socket::ShapedSocket::new(
            self.link.clone(),
            self.transport.bind_socket(buffer_size)?,
        ))
    }

    fn bind_listener(&self, _address: SocketAddr) -> io::Result<Self::Listener> {
        Ok(stream::ShapedListener {
            listener: self.transport.bind_listener()?,
            network: self.clone(),
        })
    }

    async fn connect_stream(&self, address: SocketAddr) -> io::Result<DuplexStream> {
        stream::connect_stream(self, address).await
    }
}

/// Without a `deadline`, never returns.
async fn wait_until(clock: StreamClock, deadline: Option<Time>) {
    match deadline {
        Some(deadline) => clock.sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
