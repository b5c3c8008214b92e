//! Moves datagrams with one system call each, where the system has no batched calls.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use super::system::{Arrival, ReceiveBuffer};

/// These calls report no local address, so the route selects every source address.
pub fn enable_local_addresses(_socket: &UdpSocket) -> io::Result<()> {
    Ok(())
}

/// Fills a prefix of `buffers`, and appends an entry for each datagram to `arrivals`.
pub fn receive_datagrams(
    socket: &UdpSocket,
    buffers: &mut [ReceiveBuffer],
    arrivals: &mut Vec<Arrival>,
) -> io::Result<()> {
    for buffer in buffers {
        let (length, source) = socket.recv_from(buffer)?;
        arrivals.push(Arrival {
            source,
            local_ip: None,
            length,
        });
    }
    Ok(())
}

/// Sends a prefix of `datagrams` and returns its length. An error concerns the first datagram.
pub fn send_datagrams<'a>(
    socket: &UdpSocket,
    _source: Option<IpAddr>,
    mut datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>,
) -> io::Result<usize> {
    datagrams.next().map_or(Ok(0), |(destination, payload)| {
        socket.send_to(payload, destination).map(|_| 1)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagram_arrives_with_its_source_and_length() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        enable_local_addresses(&socket).unwrap();
        let address = socket.local_addr().unwrap();
        let datagrams = [(address, &b"chunk"[..])];
        assert_eq!(
            send_datagrams(&socket, None, datagrams.into_iter()).unwrap(),
            1
        );
        let (mut buffers, mut arrivals) = ([[0; _]], Vec::new());
        receive_datagrams(&socket, &mut buffers, &mut arrivals).unwrap();
        assert_eq!((arrivals[0].source, arrivals[0].length), (address, 5));
        assert!(buffers[0].starts_with(b"chunk"));
    }
}
