//! Connections from a given source address.

use std::io;
use std::net::{IpAddr, SocketAddr};

use proofcast_node::network::{Network, SystemNetwork, SystemSocket};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

#[derive(Clone, Copy)]
pub struct BoundNetwork {
    pub source_ip: IpAddr,
}

impl Network for BoundNetwork {
    type Socket = SystemSocket;
    type Stream = TcpStream;
    type Listener = TcpListener;

    fn bind_socket(&self, address: SocketAddr, buffer_size: usize) -> io::Result<SystemSocket> {
        SystemNetwork.bind_socket(address, buffer_size)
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
