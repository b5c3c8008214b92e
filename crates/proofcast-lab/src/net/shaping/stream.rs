//! A TCP connection behind an access link.
//!
//! The kernel's connection loses nothing, so each end holds every segment for as long as it would
//! take to cross that end's link, retransmissions included.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_node::network::StreamListener;
use proofcast_proto::Time;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpListener, TcpStream};

use super::{AccessLink, ShapedNetwork, Transport};
use crate::link::TCP_HEADER_SIZE;
use crate::scenario::Direction;

/// Linux's minimum retransmission timeout. It doubles with each loss of the same segment.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// A fixed window of about 64 KiB stands in for congestion control.
const WINDOW_SEGMENT_COUNT: usize = 45;

/// The unsent bytes that the production sockets accept.
const BUFFER_SIZE: usize = 16 * 1024;

pub struct ShapedListener<T> {
    pub(super) listener: TcpListener,
    pub(super) network: ShapedNetwork<T>,
}

/// This node's end of one connection.
struct Path {
    link: AccessLink,
    remote: SocketAddr,
    opened_at: Time,
}

/// An empty segment is a SYN or a FIN.
struct Segment {
    bytes: Vec<u8>,
    /// When it leaves the link, or if `is_lost`, when it is sent again.
    due_at: Time,
    is_lost: bool,
    timeout: Duration,
}

pub async fn connect_stream<T: Transport>(
    network: &ShapedNetwork<T>,
    remote: SocketAddr,
) -> io::Result<DuplexStream> {
    let path = Path::new(&network.link, remote);
    path.wait_for_handshake_segment(Direction::Uplink).await;
    let stream = network.transport.connect_stream(remote).await;
    path.wait_for_handshake_segment(Direction::Downlink).await;
    let (driver_end, link_end) = tokio::io::duplex(BUFFER_SIZE);
    tokio::spawn(path.forward_connection(link_end, stream?));
    Ok(driver_end)
}

impl<T: Transport> StreamListener for ShapedListener<T> {
    type Stream = DuplexStream;

    async fn accept_stream(&mut self) -> io::Result<(DuplexStream, SocketAddr)> {
        loop {
            let (stream, real_address) = self.listener.accept_stream().await?;
            let Some(remote) = self
                .network
                .transport
                .translate_client_address(real_address)
            else {
                continue;
            };
            let path = Path::new(&self.network.link, remote);
            let (driver_end, link_end) = tokio::io::duplex(BUFFER_SIZE);
            tokio::spawn(async move {
                // This link's share of the handshake delays the client's first bytes.
                let _ = stream.readable().await;
                path.wait_for_handshake_segment(Direction::Downlink).await;
                path.wait_for_handshake_segment(Direction::Uplink).await;
                path.forward_connection(link_end, stream).await;
            });
            return Ok((driver_end, remote));
        }
    }
}

impl Path {
    fn new(link: &AccessLink, remote: SocketAddr) -> Self {
        Self {
            link: link.clone(),
            remote,
            opened_at: link.clock.now(),
        }
    }

    async fn wait_for_handshake_segment(&self, direction: Direction) {
        let mut segment = Segment::new(Vec::new());
        while segment.is_lost {
            self.transmit_segment(direction, &mut segment);
            self.link.clock.sleep_until(segment.due_at).await;
        }
    }

    async fn forward_connection(self, link_end: DuplexStream, mut stream: TcpStream) {
        let (driver_output, driver_input) = tokio::io::split(link_end);
        let (remote_output, remote_input) = stream.split();
        // A failed write ends one direction. The other still delivers what is in flight.
        let _ = tokio::join!(
            self.forward_segments(Direction::Uplink, driver_output, remote_input),
            self.forward_segments(Direction::Downlink, remote_output, driver_input),
        );
    }

    async fn forward_segments(
        &self,
        direction: Direction,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let clock = self.link.clock;
        let mut buffer = vec![0; self.link.mtu_bytes - TCP_HEADER_SIZE];
        let mut window = VecDeque::<Segment>::new();
        loop {
            let now = clock.now();
            for segment in window
                .iter_mut()
                .filter(|segment| segment.is_lost && segment.due_at <= now)
            {
                self.transmit_segment(direction, segment);
            }
            while let Some(segment) =
                window.pop_front_if(|segment| !segment.is_lost && segment.due_at <= now)
            {
                if segment.bytes.is_empty() {
                    return output.shutdown().await;
                }
                output.write_all(&segment.bytes).await?;
            }
            let timers = window
                .iter()
                .filter(|segment| segment.is_lost)
                .chain(window.front());
            let due_at = timers.map(|segment| segment.due_at).min();
            let can_read = window.len() < WINDOW_SEGMENT_COUNT
                && window
                    .back()
                    .is_none_or(|segment| !segment.bytes.is_empty());
            tokio::select! {
                () = clock.sleep_until(due_at.unwrap_or(Time::MAX)) => {}
                length = input.read(&mut buffer), if can_read => {
                    window.push_back(Segment::new(buffer[..length.unwrap_or(0)].to_vec()));
                }
            }
        }
    }

    fn transmit_segment(&self, direction: Direction, segment: &mut Segment) {
        let (now, mut link) = (self.link.clock.now(), self.link.lock_state());
        if link
            .connection_loss_times
            .iter()
            .any(|time| (self.opened_at..=now).contains(time))
        {
            segment.due_at = Time::MAX;
            return;
        }
        let leaves_at = link.transmit_segment(
            now,
            direction,
            self.remote,
            segment.bytes.len() + TCP_HEADER_SIZE,
        );
        segment.is_lost = leaves_at.is_none();
        segment.due_at = leaves_at.unwrap_or(now + segment.timeout);
        segment.timeout *= 2;
        if !segment.is_lost && !segment.bytes.is_empty() {
            // The acknowledgment takes capacity, but its loss has no effect.
            let opposite = if direction == Direction::Uplink {
                Direction::Downlink
            } else {
                Direction::Uplink
            };
            link.transmit_segment(now, opposite, self.remote, TCP_HEADER_SIZE);
        }
    }
}

impl Segment {
    fn new(bytes: Vec<u8>) -> Self {
        Self {
            bytes,
            due_at: Time::MIN,
            is_lost: true,
            timeout: RETRANSMISSION_TIMEOUT,
        }
    }
}
