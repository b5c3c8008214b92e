//! Moves a batch of datagrams with one system call.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};

use super::system::ReceiveBuffer;

/// Fills a prefix of `buffers`, and appends the source and length of each datagram to `arrivals`.
pub fn receive_datagrams(
    socket: &UdpSocket,
    buffers: &mut [ReceiveBuffer],
    arrivals: &mut Vec<(SocketAddr, usize)>,
) -> io::Result<()> {
    let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(buffers.len(), None);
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
        Some((ipv4.or(ipv6)?, message.bytes))
    }));
    Ok(())
}

/// Sends a prefix of `datagrams` and returns its length. An error concerns the first datagram.
pub fn send_datagrams<'a>(
    socket: &UdpSocket,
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
    let mut headers = MultiHeaders::preallocate(slices.len(), None);
    Ok(sendmmsg(
        socket.as_raw_fd(),
        &mut headers,
        &slices,
        &destinations,
        [],
        MsgFlags::empty(),
    )?
    .count())
}
