//! The load viewers' UDP sockets.
//!
//! Toward a loopback splitter, many viewers share one and differ in their addresses. With a socket
//! each, the splitter's threads would spend a tenth of their time in the receivers' lookups and wakeups.

use std::collections::HashMap;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use proofcast_proto::wire::MAX_DATAGRAM_SIZE;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::UnboundedSender;

use super::viewer::Input;
use crate::sync::lock_mutex;

/// The turns of one block for this many viewers fit Linux's default receive buffer.
pub const VIEWERS_PER_LOOPBACK_SOCKET: usize = 128;

pub struct ViewerSocket {
    socket: UdpSocket,
    /// By the viewer's source address.
    inboxes: Mutex<HashMap<IpAddr, UnboundedSender<Input>>>,
    /// The key of a datagram whose local address the kernel does not report.
    wildcard_ip: IpAddr,
}

impl ViewerSocket {
    /// Binds a socket for viewers with addresses like `source_ip`, and starts the task that reads it.
    pub fn spawn(source_ip: IpAddr) -> io::Result<Arc<Self>> {
        let wildcard_ip = if source_ip.is_loopback() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            source_ip
        };
        let socket = std::net::UdpSocket::bind((wildcard_ip, 0))?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &(1 << 20))?;
        if source_ip.is_loopback() {
            setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        }
        let socket = Arc::new(Self {
            socket: UdpSocket::from_std(socket)?,
            inboxes: Mutex::default(),
            wildcard_ip,
        });
        tokio::spawn(socket.clone().receive_datagrams());
        Ok(socket)
    }

    /// Replaces the inbox of the viewer at `source_ip`.
    pub fn register_inbox(&self, source_ip: IpAddr, inbox: UnboundedSender<Input>) {
        lock_mutex(&self.inboxes).insert(source_ip, inbox);
    }

    /// An error is a lost datagram.
    pub fn send_datagram(&self, source_ip: IpAddr, destination: SocketAddr, datagram: &[u8]) {
        let info = match source_ip {
            IpAddr::V4(ip) => Some(in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: in_addr {
                    s_addr: ip.to_bits().to_be(),
                },
                ipi_addr: in_addr { s_addr: 0 },
            }),
            IpAddr::V6(_) => None,
        };
        let (control, destination) = (
            info.as_ref().map(ControlMessage::Ipv4PacketInfo),
            SockaddrStorage::from(destination),
        );
        let _ = sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(datagram)],
            control.as_slice(),
            MsgFlags::empty(),
            Some(&destination),
        );
    }

    async fn receive_datagrams(self: Arc<Self>) {
        loop {
            let _ = (self.socket)
                .async_io(Interest::READABLE, || self.receive_datagram())
                .await;
        }
    }

    fn receive_datagram(&self) -> io::Result<()> {
        let (mut buffer, mut control) = ([0; MAX_DATAGRAM_SIZE + 1], nix::cmsg_space!(in_pktinfo));
        let mut slices = [IoSliceMut::new(&mut buffer)];
        let message = recvmsg::<SockaddrStorage>(
            self.socket.as_raw_fd(),
            &mut slices,
            Some(&mut control),
            MsgFlags::empty(),
        )?;
        let local_ip = match message.cmsgs()?.next() {
            Some(ControlMessageOwned::Ipv4PacketInfo(info)) => {
                info.ipi_addr.s_addr.to_ne_bytes().into()
            }
            _ => self.wildcard_ip,
        };
        let (length, source) = (message.bytes, message.address);
        let source = source.and_then(|source| {
            (source
                .as_sockaddr_in()
                .map(|source| SocketAddr::from(*source)))
            .or(source
                .as_sockaddr_in6()
                .map(|source| SocketAddr::from(*source)))
        });
        if let (Some(source), Some(inbox)) = (source, lock_mutex(&self.inboxes).get(&local_ip)) {
            // The viewer may have left.
            let _ = inbox.send(Input::Datagram(source, buffer[..length].into()));
        }
        Ok(())
    }
}
