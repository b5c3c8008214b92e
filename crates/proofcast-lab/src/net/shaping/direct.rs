//! Real addresses and unmodified datagrams, for viewers of a broadcast that the lab does not run.
//!
//! Each viewer has a real socket. A datagram to the socket of another viewer of this process passes
//! in memory, with the time at which it leaves the uplink. For all others, a task holds each outbound
//! datagram until that time, and stamps each inbound one on arrival.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::task::{Poll, Waker};

use arrayvec::ArrayVec;
use foldhash::HashMap;
use proofcast_node::network::{
    BATCH_SIZE, DatagramSocket, Network, SystemNetwork, SystemSocket, Transmit,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::{DelayQueue, Packet, PacketHeader, PacketSocket, Transport, create_packet, wait_until};
use crate::net::clock::StreamClock;
use crate::net::prefetch::prefetch_for_write;
use crate::sync::lock_mutex;

/// As many as a viewer's socket buffer holds.
const MAX_UNREAD_PACKET_COUNT: usize = 1_024;

/// Clones share the table of the process's sockets.
#[derive(Clone)]
pub struct DirectTransport(Arc<SharedState>);

struct SharedState {
    clock: StreamClock,
    bind_ip: Ipv4Addr,
    /// The addresses under which the splitters see this machine, unless a NAT translates them.
    own_ips: Vec<IpAddr>,
    /// By port.
    mailboxes: RwLock<HashMap<u16, Arc<Mailbox>>>,
    memory_datagram_count: AtomicU64,
    socket_datagram_count: AtomicU64,
}

pub struct DirectSocket {
    shared: Arc<SharedState>,
    port: u16,
    /// Bounded by the uplink's queue, which every packet has passed.
    outbound: mpsc::UnboundedSender<Vec<Packet>>,
    mailbox: Arc<Mailbox>,
    /// The real port stands for the NAT's latest mapping, so the NAT filters but does not translate.
    mapped_address: Option<SocketAddr>,
}

/// A sender prefetches all of it.
#[derive(Default)]
#[repr(align(64))]
struct Mailbox(Mutex<MailboxState>);

#[derive(Default)]
struct MailboxState {
    /// Most ticks have no more packets, and a list on the heap would cost each sender another cache miss.
    packets: ArrayVec<Packet, 17>,
    later_packets: Vec<Packet>,
    /// Set while the reader waits for a packet.
    waker: Option<Waker>,
}

impl DirectTransport {
    /// `splitters` must be IPv4 addresses.
    pub fn new(clock: StreamClock, splitters: &[SocketAddr]) -> Self {
        let bind_ip = match splitters.iter().all(|address| address.ip().is_loopback()) {
            true => Ipv4Addr::LOCALHOST,
            false => Ipv4Addr::UNSPECIFIED,
        };
        // Connecting a UDP socket sends nothing. It only selects the route's source address.
        let find_own_ip = |splitter: &SocketAddr| {
            let socket = UdpSocket::bind((bind_ip, 0)).ok()?;
            socket.connect(splitter).ok()?;
            Some(socket.local_addr().ok()?.ip())
        };
        Self(Arc::new(SharedState {
            clock,
            bind_ip,
            own_ips: splitters.iter().filter_map(find_own_ip).collect(),
            mailboxes: RwLock::default(),
            memory_datagram_count: AtomicU64::new(0),
            socket_datagram_count: AtomicU64::new(0),
        }))
    }

    /// Returns how many datagrams have left an uplink: in memory, and through a socket.
    pub fn count_datagrams(&self) -> [u64; 2] {
        [&self.0.memory_datagram_count, &self.0.socket_datagram_count]
            .map(|count| count.load(Ordering::Relaxed))
    }
}

impl Transport for DirectTransport {
    type Socket = DirectSocket;

    fn bind_socket(&self, buffer_size: usize) -> io::Result<DirectSocket> {
        let socket = SystemNetwork.bind_socket((self.0.bind_ip, 0).into(), buffer_size)?;
        let (port, mailbox) = (socket.local_addr()?.port(), Arc::<Mailbox>::default());
        let (outbound, outbound_receiver) = mpsc::unbounded_channel();
        (self
            .0
            .mailboxes
            .write()
            .expect("no holder of the lock panics"))
        .insert(port, mailbox.clone());
        tokio::spawn(exchange_packets(
            self.0.clock,
            socket,
            outbound_receiver,
            mailbox.clone(),
        ));
        Ok(DirectSocket {
            shared: self.0.clone(),
            port,
            outbound,
            mailbox,
            mapped_address: None,
        })
    }

    fn bind_listener(&self) -> io::Result<TcpListener> {
        SystemNetwork.bind_listener((self.0.bind_ip, 0).into())
    }

    async fn connect_stream(&self, address: SocketAddr) -> io::Result<TcpStream> {
        SystemNetwork.connect_stream(address).await
    }

    fn translate_client_address(&self, real_address: SocketAddr) -> Option<SocketAddr> {
        Some(real_address)
    }
}

impl PacketSocket for DirectSocket {
    fn send_packets(&mut self, packets: Vec<Packet>) {
        let (shared, packet_count, mut remote_packets) = (&self.shared, packets.len(), Vec::new());
        let mailboxes = shared
            .mailboxes
            .read()
            .expect("no holder of the lock panics");
        let recipients = Vec::from_iter(packets.iter().map(|packet| {
            let destination = packet.header.destination;
            (mailboxes.get(&destination.port()))
                .filter(|_| shared.own_ips.contains(&destination.ip()))
                .inspect(|mailbox| prefetch_for_write(&***mailbox))
        }));
        for (mut packet, recipient) in packets.into_iter().zip(recipients) {
            self.mapped_address = Some(packet.header.source);
            let destination = packet.header.destination;
            if let Some(mailbox) = recipient {
                // The kernel too sends to a local address from that address.
                packet.header.source = (destination.ip(), self.port).into();
                mailbox.push_packet(packet);
            } else {
                remote_packets.push(packet);
            }
        }
        let memory_count = (packet_count - remote_packets.len()) as u64;
        (shared.memory_datagram_count).fetch_add(memory_count, Ordering::Relaxed);
        if !remote_packets.is_empty() {
            (shared.socket_datagram_count)
                .fetch_add(remote_packets.len() as u64, Ordering::Relaxed);
            // The task ends only with this socket.
            let _ = self.outbound.send(remote_packets);
        }
    }

    fn receive_packets(&mut self, mut handle_packet: impl FnMut(Packet)) -> bool {
        prefetch_for_write(&*self.mailbox);
        let (packets, later_packets) = {
            let mut state = lock_mutex(&self.mailbox.0);
            (
                state.packets.take(),
                std::mem::take(&mut state.later_packets),
            )
        };
        (packets.iter().chain(&later_packets)).for_each(|packet| prefetch_for_write(&**packet));
        for mut packet in packets.into_iter().chain(later_packets) {
            if let Some(address) = self.mapped_address {
                packet.header.destination = address;
                handle_packet(packet);
            }
        }
        false
    }

    async fn wait_readable(&mut self) {
        std::future::poll_fn(|context| {
            let mut state = lock_mutex(&self.mailbox.0);
            if !state.packets.is_empty() {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }
}

impl Drop for DirectSocket {
    /// The task closes the real socket afterwards, so no other viewer can have the port yet.
    fn drop(&mut self) {
        (self
            .shared
            .mailboxes
            .write()
            .expect("no holder of the lock panics"))
        .remove(&self.port);
    }
}

impl Mailbox {
    fn push_packet(&self, packet: Packet) {
        let mut state = lock_mutex(&self.0);
        if let Err(error) = state.packets.try_push(packet)
            && state.packets.len() + state.later_packets.len() < MAX_UNREAD_PACKET_COUNT
        {
            state.later_packets.push(error.element());
        }
        if let Some(waker) = state.waker.take() {
            drop(state);
            waker.wake();
        }
    }
}

async fn exchange_packets(
    clock: StreamClock,
    mut socket: SystemSocket,
    mut outbound: mpsc::UnboundedReceiver<Vec<Packet>>,
    mailbox: Arc<Mailbox>,
) {
    let mut in_uplink = DelayQueue::new();
    let mut has_unread = false;
    loop {
        tokio::select! {
            packets = outbound.recv() => {
                let Some(packets) = packets else { return };
                for packet in packets {
                    in_uplink.insert_item(packet.header.transit_at, packet);
                }
            }
            () = wait_until(clock, in_uplink.get_due_time()) => {}
            () = socket.wait_readable(), if !has_unread => has_unread = true,
            () = tokio::task::yield_now(), if has_unread => {}
        }
        let now = clock.now();
        let transmits = Vec::from_iter(std::iter::from_fn(|| {
            let (_, packet) = in_uplink.pop_due_item(now)?;
            Some(Transmit {
                destination: packet.header.destination,
                payload: packet.payload.to_vec(),
            })
        }));
        socket.send_batch(&transmits);
        if has_unread {
            let count = socket.receive_batch(|source, payload| {
                let header = PacketHeader {
                    transit_at: now,
                    source,
                    // The reader replaces it.
                    destination: source,
                    forgery: None,
                };
                mailbox.push_packet(create_packet(header, payload));
            });
            has_unread = count == BATCH_SIZE;
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::{Time, millis};

    use super::*;

    #[tokio::test]
    async fn datagram_passes_in_memory_only_within_one_transport_and_looks_the_same() {
        let clock = StreamClock::new(Time::ZERO);
        let get_address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let mapped_address = SocketAddr::from(([10, 0, 0, 1], 1024));
        let [own, other] = [(); 2].map(|()| DirectTransport::new(clock, &[get_address(1)]));
        let mut sender = own.bind_socket(1 << 16).unwrap();
        for (transport, expected_counts) in [(&own, [1, 0]), (&other, [1, 1])] {
            let mut receiver = transport.bind_socket(1 << 16).unwrap();
            receiver.mapped_address = Some(mapped_address);
            let transit_at = clock.now() + millis(50);
            let header = PacketHeader {
                transit_at,
                source: ([10, 0, 1, 1], 1024).into(),
                destination: get_address(receiver.port),
                forgery: None,
            };
            sender.send_packets(vec![create_packet(header, &[7; 100])]);
            receiver.wait_readable().await;
            let mut packets = Vec::new();
            receiver.receive_packets(|packet| packets.push(packet));
            let [packet] = &packets[..] else {
                panic!("{} packets arrived, expected 1", packets.len());
            };
            let (header, payload) = (&packet.header, packet.payload.to_vec());
            assert_eq!(
                (header.source, header.destination),
                (get_address(sender.port), mapped_address)
            );
            assert!(header.transit_at >= transit_at && payload == [7; 100]);
            assert_eq!(own.count_datagrams(), expected_counts);
        }
        assert_eq!(own.0.mailboxes.read().unwrap().len(), 1);
    }
}
