//! A UDP listener, unicast or multicast, for plain or RTP-wrapped MPEG-TS.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use super::allow_list::AllowList;
use super::sender_filter::ReceivedDatagram;
use super::sink::{POLL_INTERVAL, PacketSink};
use super::udp_feed::{FeedEvent, UdpFeed};
use super::{InputError, Source, resolve_input_address};
use crate::host_port::HostPort;
use crate::network::buffers::SocketBuffer;

/// Holds the burst that an encoder flushes after a stall of 20 s at 3 Mb/s.
const REQUESTED_BUFFER_SIZE: usize = 7 * 1024 * 1024;

/// The silence after which a multicast group is joined again.
const REJOIN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq)]
pub(super) struct UdpOptions {
    pub(super) address: HostPort,
    pub(super) allow_list: AllowList,
    /// The interface that joins an IPv4 group. If unspecified, the routing table selects it.
    pub(super) interface_address: Ipv4Addr,
    /// The interface that joins an IPv6 group. If 0, the routing table selects it.
    pub(super) interface_index: u32,
}

pub(super) fn open_source(options: UdpOptions) -> Result<Source, InputError> {
    let address = resolve_input_address(&options.address)?;
    if !address.ip().is_loopback() && options.allow_list.is_empty() {
        return Err(InputError::UnprotectedListener(address));
    }
    let socket =
        bind_socket(address, &options).map_err(|cause| InputError::Bind { address, cause })?;
    Ok(Box::new(move |sink| {
        forward_datagrams(&socket, address, &options, sink)
    }))
}

fn forward_datagrams(
    socket: &UdpSocket,
    address: SocketAddr,
    options: &UdpOptions,
    sink: &mut PacketSink,
) -> Result<(), InputError> {
    let mut feed = UdpFeed::default();
    let mut buffer = vec![0; usize::from(u16::MAX)];
    let (mut _membership, mut rejoin_time) = (None, Instant::now() + REJOIN_INTERVAL);
    while !sink.is_closed() {
        let datagram = match socket.recv_from(&mut buffer) {
            Ok((size, sender)) if options.allow_list.is_allowed(sender.ip()) => {
                Some(ReceivedDatagram {
                    sender,
                    received_at: Instant::now(),
                    bytes: buffer[..size].to_vec(),
                })
            }
            Ok((_, sender)) => {
                sink.log_warning(format_args!(
                    "ignored a datagram from {sender}, which is not in `allow`"
                ));
                None
            }
            Err(error) if is_transient(&error) => None,
            Err(error) => return Err(InputError::Io(error)),
        };
        let now = Instant::now();
        if datagram.is_some() {
            rejoin_time = now + REJOIN_INTERVAL;
        } else if address.ip().is_multicast() && now >= rejoin_time {
            rejoin_time = now + REJOIN_INTERVAL;
            match create_membership(address, options) {
                Ok(socket) => _membership = Some(socket),
                Err(error) => sink.log_warning(format_args!(
                    "cannot join the multicast group again: {error}; retrying"
                )),
            }
        }
        for event in feed.handle_datagram(datagram, now) {
            match event {
                FeedEvent::Framed(result) => sink.send_framed(result, &mut feed.framer),
                FeedEvent::Rejected {
                    sender,
                    current_sender,
                } => sink.log_warning(format_args!(
                    "ignored a datagram from {sender}, because {current_sender} is sending the feed"
                )),
                FeedEvent::SenderChanged {
                    sender,
                    previous_sender,
                } => sink.log_warning(format_args!(
                    "the feed now comes from {sender}, because {previous_sender} is silent"
                )),
            }
        }
    }
    Ok(())
}

fn is_transient(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionReset, Interrupted, TimedOut, WouldBlock};
    matches!(
        error.kind(),
        WouldBlock | TimedOut | Interrupted | ConnectionReset
    )
}

fn bind_socket(mut address: SocketAddr, options: &UdpOptions) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    SocketBuffer::Receive.request_size(&socket, REQUESTED_BUFFER_SIZE)?;
    let group = Some(address.ip()).filter(IpAddr::is_multicast);
    // A splitter and its standby on one host can then receive the same group.
    socket.set_reuse_address(group.is_some())?;
    // Binding to the group filters out other groups on the same port, but Windows forbids it.
    match group {
        Some(IpAddr::V4(_)) if cfg!(windows) => address.set_ip(Ipv4Addr::UNSPECIFIED.into()),
        Some(IpAddr::V6(_)) if cfg!(windows) => address.set_ip(Ipv6Addr::UNSPECIFIED.into()),
        _ => {}
    }
    if let SocketAddr::V6(address) = &mut address {
        address.set_scope_id(options.interface_index);
    }
    socket.bind(&address.into())?;
    if let Some(group) = group {
        join_group(&socket, group, options)?;
    }
    Ok(socket.into())
}

/// Returns a socket that only keeps this host in the group at `address`.
///
/// A membership ends with its interface, but still counts toward its socket's limit of 20. Linux
/// delivers a group to every socket that is bound to it, so the receiving socket need not be replaced.
fn create_membership(address: SocketAddr, options: &UdpOptions) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    join_group(&socket, address.ip(), options)?;
    Ok(socket)
}

fn join_group(socket: &Socket, group: IpAddr, options: &UdpOptions) -> io::Result<()> {
    match group {
        IpAddr::V4(group) => join_ipv4_group(socket, group, options),
        IpAddr::V6(group) => socket.join_multicast_v6(&group, options.interface_index),
    }
}

fn join_ipv4_group(socket: &Socket, group: Ipv4Addr, options: &UdpOptions) -> io::Result<()> {
    // Routers forward a group in 232.0.0.0/8 only from the sources that a join names (RFC 4607).
    if group.octets()[0] != 232 {
        return socket.join_multicast_v4(&group, &options.interface_address);
    }
    let sources = options.allow_list.list_ipv4_hosts();
    if sources.is_empty() {
        return Err(io::Error::other(
            "a source-specific group needs the sender's exact address in `allow`",
        ));
    }
    sources
        .iter()
        .try_for_each(|source| socket.join_ssm_v4(source, &group, &options.interface_address))
}
