//! Sockets without buffers of their own, because a load viewer receives two datagrams a second.

use std::io;
use std::net::{IpAddr, SocketAddr};

use proofcast_node::network::{BATCH_SIZE, DatagramSocket, Network, SystemNetwork, Transmit};
use proofcast_proto::wire::MAX_DATAGRAM_SIZE;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};

/// Binds every socket to `source_ip`.
#[derive(Clone, Copy)]
pub struct LightNetwork {
    pub source_ip: IpAddr,
}

pub struct LightSocket(UdpSocket);

impl Network for LightNetwork {
    type Socket = LightSocket;
    type Stream = TcpStream;
    type Listener = TcpListener;

    fn bind_socket(&self, _address: SocketAddr, _buffer_size: usize) -> io::Result<LightSocket> {
        let socket = std::net::UdpSocket::bind((self.source_ip, 0))?;
        socket.set_nonblocking(true)?;
        UdpSocket::from_std(socket).map(LightSocket)
    }

    fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        SystemNetwork.bind_listener(address)
    }

    async fn connect_stream(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if self.source_ip.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_nodelay(true)?;
        socket.bind((self.source_ip, 0).into())?;
        socket.connect(address).await
    }
}

impl DatagramSocket for LightSocket {
    fn receive_batch(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize {
        let mut buffer = [0; MAX_DATAGRAM_SIZE + 1];
        for count in 0..BATCH_SIZE {
            let Ok((length, source)) = self.0.try_recv_from(&mut buffer) else {
                return count;
            };
            handle_datagram(source, &buffer[..length]);
        }
        BATCH_SIZE
    }

    fn send_batch(&mut self, transmits: &[Transmit]) -> usize {
        for transmit in transmits {
            // `try_send_to` would refuse until the runtime has polled the new socket.
            let _ = SockRef::from(&self.0).send_to(&transmit.payload, &transmit.destination.into());
        }
        transmits.len()
    }

    async fn wait_readable(&mut self) {
        let _ = self.0.readable().await;
    }
}
