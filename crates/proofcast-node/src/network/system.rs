//! The operating system's sockets.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, RwLock};

use proofcast_proto::Time;
use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Origin};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

#[cfg(any(target_os = "linux", target_os = "android"))]
use super::batched_calls::{enable_local_addresses, receive_datagrams, send_datagrams};
use super::buffers::SocketBuffer;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
use super::portable_calls::{enable_local_addresses, receive_datagrams, send_datagrams};
use super::source_addresses::{Path, SourceAddresses};
use super::{BATCH_SIZE, DatagramSocket, Network, StreamListener, Transmit, canonicalize_address};

/// Holds every viewer of a failed splitter at once. The kernel caps it at `somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;

/// The TCP payload that fits the minimum MTU of 1,280 bytes after the IPv6 and TCP headers.
#[cfg(unix)]
const MAX_SEGMENT_SIZE: u32 = 1_280 - 40 - 20;

/// More than the limit, so that an oversized datagram is not truncated to a valid size. The excess
/// fits the header of the lab's emulated network.
pub(super) type ReceiveBuffer = [u8; MAX_DATAGRAM_SIZE + 80];

/// Real sockets. `[::]` binds both address families, or only IPv4 on a host without IPv6.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemNetwork;

/// The UDP socket of [`SystemNetwork`].
pub struct SystemSocket {
    socket: UdpSocket,
    is_ipv6: bool,
    /// A duplicate of `socket` in the runtime's poller. While it exists, every arriving datagram
    /// wakes the thread, even if no task waits for it.
    registration: Option<tokio::net::UdpSocket>,
    buffers: Vec<ReceiveBuffer>,
    arrivals: Vec<Arrival>,
    /// Shared by the sockets of one address, and never locked during a system call.
    source_addresses: Arc<RwLock<SourceAddresses>>,
}

pub(super) struct Arrival {
    pub source: SocketAddr,
    /// Known only on a wildcard socket.
    pub local_ip: Option<IpAddr>,
    pub length: usize,
}

impl Network for SystemNetwork {
    type Socket = SystemSocket;
    type Stream = TcpStream;
    type Listener = TcpListener;

    fn bind_socket(&self, address: SocketAddr, buffer_size: usize) -> io::Result<SystemSocket> {
        SystemSocket::bind(address, buffer_size, |_| Ok(()))
    }

    #[cfg(target_os = "linux")]
    fn bind_routed_sockets(
        &self,
        address: SocketAddr,
        buffer_size: usize,
        count: usize,
    ) -> io::Result<Vec<SystemSocket>> {
        // This fails if another process has the port, which SO_REUSEPORT alone would share with it.
        let address = self.bind_socket(address, buffer_size)?.local_addr()?;
        let source_addresses = Arc::default();
        let sockets = (0..count).map(|_| {
            let socket =
                SystemSocket::bind(address, buffer_size, |socket| socket.set_reuse_port(true))?;
            Ok(SystemSocket {
                source_addresses: Arc::clone(&source_addresses),
                ..socket
            })
        });
        let sockets: Vec<_> = sockets.collect::<io::Result<_>>()?;
        super::batched_calls::steer_by_route(&sockets[0].socket, count)?;
        Ok(sockets)
    }

    fn bind_listener(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let (socket, address) = create_socket(address, Type::STREAM)?;
        // On Windows this option would let another process take over the port.
        socket.set_reuse_address(cfg!(unix))?;
        clamp_segment_size(&socket);
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        TcpListener::from_std(socket.into())
    }

    async fn connect_stream(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        clamp_segment_size(&SockRef::from(&socket));
        configure_stream(socket.connect(address).await?)
    }
}

impl StreamListener for TcpListener {
    type Stream = TcpStream;

    async fn accept_stream(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let (stream, address) = self.accept().await?;
        Ok((configure_stream(stream)?, canonicalize_address(address)))
    }
}

impl SystemSocket {
    fn bind(
        address: SocketAddr,
        buffer_size: usize,
        configure: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (socket, address) = create_socket(address, Type::DGRAM)?;
        SocketBuffer::Receive.request_size(&socket, buffer_size)?;
        SocketBuffer::Send.request_size(&socket, buffer_size)?;
        configure(&socket)?;
        socket.bind(&address.into())?;
        let socket = socket.into();
        if address.ip().is_unspecified() {
            enable_local_addresses(&socket)?;
        }
        Ok(Self {
            socket,
            is_ipv6: address.is_ipv6(),
            registration: None,
            buffers: vec![[0; _]; BATCH_SIZE],
            arrivals: Vec::new(),
            source_addresses: Arc::default(),
        })
    }

    /// Returns the bound address, with the port that the kernel selected.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Converts `ip` to the socket's address family.
    fn map_ip(&self, ip: IpAddr) -> IpAddr {
        match ip {
            IpAddr::V4(ipv4) if self.is_ipv6 => ipv4.to_ipv6_mapped().into(),
            _ => ip,
        }
    }

    /// Returns the source address and the index in `transmits` of each datagram to send.
    fn select_sources(&self, transmits: &[Transmit]) -> Vec<(Option<IpAddr>, usize)> {
        let table = self.source_addresses.read().expect("no writer panics");
        let mut datagrams = Vec::with_capacity(transmits.len());
        for (index, transmit) in transmits.iter().enumerate() {
            let sources = table.list_sources(transmit.destination);
            datagrams.extend(sources.map(|source| (source.map(|ip| self.map_ip(ip)), index)));
        }
        datagrams
    }
}

impl DatagramSocket for SystemSocket {
    fn receive_batch(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize {
        self.arrivals.clear();
        skip_receive_errors(|| {
            receive_datagrams(
                &self.socket,
                &mut self.buffers[self.arrivals.len()..],
                &mut self.arrivals,
            )
        });
        for (arrival, buffer) in self.arrivals.iter().zip(&self.buffers) {
            handle_datagram(
                canonicalize_address(arrival.source),
                &buffer[..arrival.length],
            );
        }
        self.arrivals.len()
    }

    fn record_keepalive(&mut self, now: Time, batch_index: usize, origin: Origin) {
        let arrival = &self.arrivals[batch_index];
        if let Some(local_ip) = arrival.local_ip {
            let path = Path {
                remote_address: canonicalize_address(arrival.source),
                local_ip: local_ip.to_canonical(),
            };
            let mut table = self.source_addresses.write().expect("no writer panics");
            table.record_path(now, origin, path);
        }
    }

    fn send_batch(&mut self, transmits: &[Transmit]) -> usize {
        let datagrams = self.select_sources(transmits);
        for mut run in datagrams.chunk_by(|left, right| left.0 == right.0) {
            while let Some(&(source, first_index)) = run.first() {
                let datagrams = run.iter().map(|(_, index)| {
                    let mut destination = transmits[*index].destination;
                    destination.set_ip(self.map_ip(destination.ip()));
                    (destination, &transmits[*index].payload[..])
                });
                let consumed_count = match send_datagrams(&self.socket, source, datagrams) {
                    Ok(sent_count) => sent_count,
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return first_index,
                    // An unreachable destination must not hold up the others.
                    Err(_) => 1,
                };
                run = &run[consumed_count..];
            }
        }
        transmits.len()
    }

    async fn wait_readable(&mut self) {
        if self.registration.is_none() {
            self.registration = self
                .socket
                .try_clone()
                .and_then(tokio::net::UdpSocket::from_std)
                .ok();
        }
        match &self.registration {
            Some(registration) if registration.readable().await.is_ok() => {
                // Clears the readiness, because the caller empties the queue through `socket`.
                let _ = registration.try_io(Interest::READABLE, || {
                    Err::<(), _>(ErrorKind::WouldBlock.into())
                });
            }
            // The process is out of descriptors. The caller's timer still empties the queue.
            _ => std::future::pending().await,
        }
    }

    fn disable_wakeups(&mut self) {
        self.registration = None;
    }
}

/// Raises the process's limit on open files as far as allowed, and returns it if there is one.
pub fn raise_descriptor_limit() -> Option<u64> {
    #[cfg(unix)]
    {
        use nix::sys::resource::{Resource, getrlimit, setrlimit};

        let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE).ok()?;
        Some(
            setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)
                .map_or(soft_limit, |()| hard_limit),
        )
    }
    #[cfg(not(unix))]
    None
}

/// Returns a non-blocking socket and the address to bind it to.
pub(crate) fn create_socket(address: SocketAddr, kind: Type) -> io::Result<(Socket, SocketAddr)> {
    let socket = match Socket::new(Domain::for_address(address), kind, None) {
        Err(_) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            return create_socket((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind);
        }
        result => result?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok((socket, address))
}

/// Keeps a connection working on a path that drops large packets without an ICMP error, where the
/// kernel would retransmit a full-size segment forever. See journal/control-connection-mtu.md.
///
/// It must precede `connect` or `listen`. The SYN then announces the limit, so either end's clamp
/// covers both directions, and a kernel that rejects the option relies on the other end.
#[cfg(unix)]
fn clamp_segment_size(socket: &Socket) {
    let _ = socket.set_tcp_mss(MAX_SEGMENT_SIZE);
}

#[cfg(not(unix))]
fn clamp_segment_size(_socket: &Socket) {}

fn configure_stream(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    // Without this limit the kernel queues megabytes for each member that stops reading.
    // Sandboxed kernels may lack the option.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&stream).set_tcp_notsent_lowat(16 * 1024);
    Ok(stream)
}

/// Repeats `receive` after an error that concerns one datagram. Windows reports a send to a closed
/// port as `ConnectionReset` on a later receive, and an oversized datagram as an error too.
fn skip_receive_errors(mut receive: impl FnMut() -> io::Result<()>) {
    /// Bounds the loop if the error is permanent.
    const MAX_ATTEMPT_COUNT: usize = 1_024;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if !receive().is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_equal_datagrams_arrive_separately_and_in_order() {
        let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
        let destination = receiver.local_addr().unwrap();
        let sizes = [10, 1_300, 1_300, 1_300, 1_300, 20, 20, 900, 900, 900];
        let transmits = Vec::from_iter((0..).zip(sizes).map(|(index, size)| Transmit {
            destination,
            payload: vec![index; size],
        }));
        assert_eq!(sender.send_batch(&transmits), sizes.len());
        let mut payloads = Vec::new();
        receiver.receive_batch(|_, datagram| payloads.push(datagram.to_vec()));
        assert!(
            payloads
                .iter()
                .eq(transmits.iter().map(|transmit| &transmit.payload))
        );
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn datagram_arrives_at_the_socket_of_its_route_and_the_port_stays_exclusive() -> io::Result<()>
    {
        let mut sockets =
            SystemNetwork.bind_routed_sockets(([127, 0, 0, 1], 0).into(), 65_536, 4)?;
        let (address, sender) = (sockets[0].local_addr()?, UdpSocket::bind("127.0.0.1:0")?);
        for route in 0..8 {
            sender.send_to(&[0x2a, route], address)?;
        }
        for (index, socket) in (0..).zip(&mut sockets) {
            let mut routes = Vec::new();
            socket.receive_batch(|_, datagram| routes.push(datagram[1]));
            assert_eq!(routes, [index, index + 4]);
        }
        assert!(
            SystemNetwork
                .bind_routed_sockets(address, 65_536, 4)
                .is_err()
        );
        Ok(())
    }

    #[test]
    fn receiving_continues_after_connection_reset() {
        let mut errors = vec![ErrorKind::WouldBlock, ErrorKind::ConnectionReset];
        skip_receive_errors(|| Err(errors.pop().unwrap().into()));
        assert_eq!(errors, []);
    }

    #[tokio::test]
    async fn failed_send_does_not_block_the_batch_and_sources_are_canonical() {
        let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("[::]:0"));
        let destination = (Ipv4Addr::LOCALHOST, receiver.local_addr().unwrap().port()).into();
        let transmits = [1, 70_000, 3].map(|length| Transmit {
            destination,
            payload: vec![7; length],
        });
        assert_eq!(sender.send_batch(&transmits), 3);
        let mut arrivals = Vec::new();
        while arrivals.len() < 2 {
            receiver.wait_readable().await;
            receiver.receive_batch(|source, payload| arrivals.push((source, payload.len())));
        }
        let source = sender.local_addr().unwrap();
        assert_eq!(arrivals, [(source, 1), (source, 3)]);
    }

    #[cfg(target_os = "linux")]
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn wildcard_sockets_of_one_port_send_from_the_dialled_address() {
        for wildcard in ["0.0.0.0:0", "[::]:0"] {
            let sockets = SystemNetwork
                .bind_routed_sockets(wildcard.parse().unwrap(), 65_536, 2)
                .unwrap();
            // The test's datagrams are too short for a route, so they reach the first socket.
            let (mut client, Ok([mut server, mut sender])) =
                (bind_socket("127.0.0.1:0"), <[_; 2]>::try_from(sockets))
            else {
                unreachable!()
            };
            let port = server.local_addr().unwrap().port();
            let [routed, dialled] = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], port)));
            let remote = transfer_datagram(&mut client, dialled, &mut server).await;
            assert_eq!(
                transfer_datagram(&mut sender, remote, &mut client).await,
                routed
            );
            server.record_keepalive(Time::ZERO, 0, Origin::Peer(proofcast_proto::Slot(0)));
            assert_eq!(
                transfer_datagram(&mut sender, remote, &mut client).await,
                dialled
            );
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn either_end_alone_clamps_the_segment_size_of_both_directions() {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let clamped_listener = SystemNetwork.bind_listener(any_port).unwrap();
        let default_listener = TcpListener::bind(any_port).await.unwrap();
        let default_client = TcpStream::connect(clamped_listener.local_addr().unwrap());
        let clamped_client = SystemNetwork.connect_stream(default_listener.local_addr().unwrap());
        for (client, listener) in [
            (default_client.await.unwrap(), clamped_listener),
            (clamped_client.await.unwrap(), default_listener),
        ] {
            for stream in [client, listener.accept().await.unwrap().0] {
                let segment_size = SockRef::from(&stream).tcp_mss().unwrap();
                assert!(segment_size <= MAX_SEGMENT_SIZE, "MSS {segment_size}");
            }
        }
    }

    fn bind_socket(address: &str) -> SystemSocket {
        SystemNetwork
            .bind_socket(address.parse().unwrap(), 1 << 20)
            .unwrap()
    }

    /// Returns the source address that `receiver` sees.
    #[cfg(target_os = "linux")]
    async fn transfer_datagram(
        sender: &mut SystemSocket,
        destination: SocketAddr,
        receiver: &mut SystemSocket,
    ) -> SocketAddr {
        sender.send_batch(&[Transmit {
            destination,
            payload: vec![7],
        }]);
        let mut sources = Vec::new();
        while receiver.receive_batch(|source, _| sources.push(source)) == 0 {
            receiver.wait_readable().await;
        }
        sources[0]
    }
}
