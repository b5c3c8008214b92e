//! Carries emulated addresses between the processes of one machine.
//!
//! Each node listens on its own address in 127.0.0.0/8, and all on the run's port. A datagram is
//! sent at once, behind a header that says when it leaves the uplink. An emulated address that is
//! not in the plan has no real one, so nothing leaves the run.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use proofcast_node::network::{
    BATCH_SIZE, DatagramSocket, Network, SystemNetwork, SystemSocket, Transmit,
};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::{Packet, PacketSocket, Transport, create_packet};
use crate::plan::{Node, Plan};

const FIRST_HOST_IP: u32 = Ipv4Addr::new(127, 64, 0, 1).to_bits();
const FIRST_PEER_IP: u32 = Ipv4Addr::new(127, 128, 0, 1).to_bits();

/// Holds the run's port on 127.0.0.1, which keeps other runs and wildcard sockets off it.
pub struct PortReservation {
    pub port: u16,
    _sockets: (std::net::TcpListener, std::net::UdpSocket),
}

#[derive(Clone)]
pub struct LoopbackTransport {
    pub plan: Arc<Plan>,
    pub node: Node,
    pub port: u16,
}

pub struct LoopbackSocket {
    transport: LoopbackTransport,
    socket: SystemSocket,
}

impl PortReservation {
    pub fn new() -> io::Result<Self> {
        loop {
            let udp = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            let address = udp.local_addr()?;
            match std::net::TcpListener::bind(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                tcp => {
                    return Ok(Self {
                        port: address.port(),
                        _sockets: (tcp?, udp),
                    });
                }
            }
        }
    }
}

impl LoopbackTransport {
    fn get_real_address(&self, node: Node) -> SocketAddr {
        let bits = match node {
            Node::Host(index) => FIRST_HOST_IP + index as u32,
            Node::Peer(index) => FIRST_PEER_IP + index as u32,
        };
        (Ipv4Addr::from_bits(bits), self.port).into()
    }
}

impl Transport for LoopbackTransport {
    type Socket = LoopbackSocket;

    fn bind_socket(&self, buffer_size: usize) -> io::Result<LoopbackSocket> {
        let socket = SystemNetwork.bind_socket(self.get_real_address(self.node), buffer_size)?;
        Ok(LoopbackSocket {
            transport: self.clone(),
            socket,
        })
    }

    fn bind_listener(&self) -> io::Result<TcpListener> {
        SystemNetwork.bind_listener(self.get_real_address(self.node))
    }

    async fn connect_stream(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let node = self
            .plan
            .find_node(address)
            .ok_or(ErrorKind::HostUnreachable)?;
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind((self.get_real_address(self.node).ip(), 0).into())?;
        socket.connect(self.get_real_address(node)).await
    }

    fn translate_client_address(&self, real_address: SocketAddr) -> Option<SocketAddr> {
        let SocketAddr::V4(real_address) = real_address else {
            return None;
        };
        let find_index = |first_ip, count| {
            Some(real_address.ip().to_bits().checked_sub(first_ip)? as usize)
                .filter(|index| *index < count)
        };
        let node = find_index(FIRST_PEER_IP, self.plan.peers.len())
            .map(Node::Peer)
            .or(find_index(FIRST_HOST_IP, self.plan.hosts.len()).map(Node::Host))?;
        Some(
            self.plan
                .get_addresses(node)
                .get_address(real_address.port().into()),
        )
    }
}

impl PacketSocket for LoopbackSocket {
    fn send_packets(&mut self, packets: Vec<Packet>) {
        let encapsulate = |packet: Packet| {
            let node = self.transport.plan.find_node(packet.header.destination)?;
            let buffer = Vec::with_capacity(size_of_val(&*packet) + packet.payload.length());
            let mut payload = postcard::to_extend(&packet.header, buffer).ok()?;
            packet.payload.append_to(&mut payload);
            Some(Transmit {
                destination: self.transport.get_real_address(node),
                payload,
            })
        };
        let transmits: Vec<_> = packets.into_iter().filter_map(encapsulate).collect();
        // Loopback hands a datagram over during the call, so the send buffer never fills.
        self.socket.send_batch(&transmits);
    }

    fn receive_packets(&mut self, mut handle_packet: impl FnMut(Packet)) -> bool {
        let count = self.socket.receive_batch(|real_source, bytes| {
            if real_source.port() == self.transport.port
                && let Ok((header, payload)) = postcard::take_from_bytes(bytes)
            {
                handle_packet(create_packet(header, payload));
            }
        });
        count == BATCH_SIZE
    }

    async fn wait_readable(&mut self) {
        self.socket.wait_readable().await;
    }

    fn disable_wakeups(&mut self) {
        self.socket.disable_wakeups();
    }
}
