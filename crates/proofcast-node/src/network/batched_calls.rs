//! Moves a batch of datagrams with one system call.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::cmsg_space;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg,
    sendmmsg, setsockopt, sockopt,
};

use super::system::{Arrival, ReceiveBuffer};

/// A shorter run saves less than its own system call costs.
const MIN_SEGMENT_COUNT: usize = 3;

/// Makes [`receive_datagrams`] report the local address of each datagram.
pub fn enable_local_addresses(socket: &UdpSocket) -> io::Result<()> {
    Ok(match socket.local_addr()? {
        SocketAddr::V4(_) => setsockopt(socket, sockopt::Ipv4PacketInfo, &true),
        // It covers IPv4 datagrams too, with mapped addresses.
        SocketAddr::V6(_) => setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &true),
    }?)
}

/// Makes the kernel select among the `count` sockets that share the address of `socket` by a datagram's route.
#[cfg(target_os = "linux")]
pub fn steer_by_route(socket: &UdpSocket, count: usize) -> io::Result<()> {
    use nix::libc::{
        BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_LD, BPF_MOD, BPF_RET, sock_filter, sock_fprog,
    };

    let mut program = [
        (
            BPF_LD | BPF_B | BPF_ABS,
            proofcast_proto::Route::DATAGRAM_OFFSET,
        ),
        (BPF_ALU | BPF_MOD, count),
        (BPF_RET | BPF_A, 0),
    ]
    .map(|(code, operand)| sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: operand as u32,
    });
    let program = sock_fprog {
        len: program.len() as u16,
        filter: program.as_mut_ptr(),
    };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// Fills a prefix of `buffers`, and appends an entry for each datagram to `arrivals`.
pub fn receive_datagrams(
    socket: &UdpSocket,
    buffers: &mut [ReceiveBuffer],
    arrivals: &mut Vec<Arrival>,
) -> io::Result<()> {
    let control_buffer = Some(cmsg_space!(in6_pktinfo));
    let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(buffers.len(), control_buffer);
    let mut slices: Vec<_> = buffers
        .iter_mut()
        .map(|buffer| [IoSliceMut::new(buffer)])
        .collect();
    let messages = recvmmsg(
        socket.as_raw_fd(),
        &mut headers,
        &mut slices,
        MsgFlags::empty(),
        None,
    )?;
    arrivals.extend(messages.map_while(|message| {
        let source = message.address?;
        let ipv4 = source
            .as_sockaddr_in()
            .map(|source| SocketAddr::from(*source));
        let ipv6 = source
            .as_sockaddr_in6()
            .map(|source| SocketAddr::from(*source));
        Some(Arrival {
            source: ipv4.or(ipv6)?,
            local_ip: message
                .cmsgs()
                .into_iter()
                .flatten()
                .find_map(parse_local_ip),
            length: message.bytes,
        })
    }));
    Ok(())
}

/// Sends a prefix of `datagrams` and returns its length. An error concerns the first datagram.
/// A run of one size for one destination passes the kernel as one packet, which the device splits.
///
/// `source` and the destinations are in the socket's address family.
pub fn send_datagrams<'a>(
    socket: &UdpSocket,
    source: Option<IpAddr>,
    datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>,
) -> io::Result<usize> {
    let (destinations, slices): (Vec<_>, Vec<_>) = datagrams
        .map(|(destination, payload)| {
            (
                Some(SockaddrStorage::from(destination)),
                [IoSlice::new(payload)],
            )
        })
        .unzip();
    let control = match source {
        Some(IpAddr::V4(ip)) => Some((
            ControlMessage::Ipv4PacketInfo(&in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: in_addr {
                    s_addr: ip.to_bits().to_be(),
                },
                ipi_addr: in_addr { s_addr: 0 },
            }),
            cmsg_space!(in_pktinfo),
        )),
        Some(IpAddr::V6(ip)) => Some((
            ControlMessage::Ipv6PacketInfo(&in6_pktinfo {
                ipi6_addr: in6_addr {
                    s6_addr: ip.octets(),
                },
                ipi6_ifindex: 0,
            }),
            cmsg_space!(in6_pktinfo),
        )),
        None => None,
    };
    let (control_message, control_buffer) = control.unzip();
    let find_run_end = |start: usize| {
        let is_in_run = |index: &usize| {
            destinations[*index] == destinations[start]
                && slices[*index][0].len() == slices[start][0].len()
        };
        (start..slices.len()).take_while(is_in_run).count() + start
    };
    let mut count = (0..slices.len())
        .find(|start| find_run_end(*start) - start >= MIN_SEGMENT_COUNT)
        .unwrap_or(slices.len());
    if count == 0 {
        count = find_run_end(0);
        #[cfg(target_os = "linux")]
        {
            let segment_size = slices[0][0].len() as u16;
            let controls = Vec::from_iter(
                control_message
                    .into_iter()
                    .chain([ControlMessage::UdpGsoSegments(&segment_size)]),
            );
            // It fails on a device without checksum offload, and on a path with a smaller MTU.
            if nix::sys::socket::sendmsg(
                socket.as_raw_fd(),
                slices[..count].as_flattened(),
                &controls,
                MsgFlags::empty(),
                destinations[0].as_ref(),
            )
            .is_ok()
            {
                return Ok(count);
            }
        }
    }
    let (slices, destinations) = (&slices[..count], &destinations[..count]);
    let mut headers = MultiHeaders::preallocate(slices.len(), control_buffer);
    Ok(sendmmsg(
        socket.as_raw_fd(),
        &mut headers,
        slices,
        destinations,
        control_message.as_slice(),
        MsgFlags::empty(),
    )?
    .count())
}

fn parse_local_ip(message: ControlMessageOwned) -> Option<IpAddr> {
    match message {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(info.ipi_addr.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    }
}
