//! Outputs that need no request: stdout and UDP.

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, thread};

use bytes::Bytes;
use proofcast_media::PACKET_SIZE;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;

use super::{MediaReader, OutputError};
use crate::host_port::HostPort;

/// Seven packets, the customary size because it is the most that fits an Ethernet frame.
const DATAGRAM_SIZE: usize = 7 * PACKET_SIZE;

/// A burst fills at most a quarter of a receiver's default socket buffer on Linux.
const BURST_SIZE: usize = 24 * DATAGRAM_SIZE;

/// Limits the cached GOP, and any other backlog, to 50 Mb/s.
const BURST_INTERVAL: Duration = Duration::from_millis(5);

/// A destination for the stream: `-` for stdout, or `udp://HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputUrl(Destination);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Destination {
    Stdout,
    Udp(HostPort),
}

impl FromStr for OutputUrl {
    type Err = OutputError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let destination = match text {
            "-" => Some(Destination::Stdout),
            _ => text
                .strip_prefix("udp://")
                .and_then(HostPort::parse)
                .map(Destination::Udp),
        };
        destination
            .map(Self)
            .ok_or_else(|| OutputError::InvalidUrl(text.into()))
    }
}

impl fmt::Display for OutputUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Destination::Stdout => formatter.write_str("stdout"),
            Destination::Udp(address) => write!(formatter, "udp://{address}"),
        }
    }
}

/// Copies `reader` to `output` until the stream ends or the consumer of stdout exits.
pub async fn write_output(output: OutputUrl, reader: MediaReader) -> Result<(), OutputError> {
    let result = match &output.0 {
        Destination::Stdout if io::stdout().is_terminal() => {
            return Err(OutputError::StdoutIsTerminal);
        }
        Destination::Stdout => write_stdout(reader).await,
        Destination::Udp(address) => send_datagrams(address.clone(), reader).await,
    };
    match result {
        Err(cause) if cause.kind() != ErrorKind::BrokenPipe => {
            Err(OutputError::Write { output, cause })
        }
        _ => Ok(()),
    }
}

/// Writes on a detached thread. With `tokio::io::stdout`, a write that a paused player blocks
/// would also block the runtime's shutdown.
async fn write_stdout(mut reader: MediaReader) -> io::Result<()> {
    let (packet_sender, mut packet_receiver) = mpsc::channel::<Bytes>(1);
    let (result_sender, result_receiver) = oneshot::channel();
    thread::Builder::new()
        .name("stdout".into())
        .spawn(move || {
            let mut stdout = io::stdout();
            let result = std::iter::from_fn(|| packet_receiver.blocking_recv())
                .try_for_each(|packets| stdout.write_all(&packets).and_then(|()| stdout.flush()));
            let _ = result_sender.send(result);
        })?;
    while let Some(packets) = reader.read().await {
        if packet_sender.send(packets).await.is_err() {
            break;
        }
    }
    drop(packet_sender);
    result_receiver.await.map_err(io::Error::other)?
}

async fn send_datagrams(address: HostPort, mut reader: MediaReader) -> io::Result<()> {
    let destination = tokio::task::spawn_blocking(move || address.resolve()).await??;
    let local_ip: IpAddr = match destination.ip() {
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    // The socket stays unconnected, so a player that has not started yet causes no error.
    let socket = UdpSocket::bind((local_ip, 0)).await?;
    let mut burst_timer = tokio::time::interval(BURST_INTERVAL);
    burst_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_failing = false;
    while let Some(packets) = reader.read().await {
        for burst in packets.chunks(BURST_SIZE) {
            burst_timer.tick().await;
            for datagram in burst.chunks(DATAGRAM_SIZE) {
                // A send fails while the network is down, which must not end the output.
                let result = socket.send_to(datagram, destination).await;
                if !is_failing && let Err(error) = &result {
                    tracing::warn!("cannot send to udp://{destination}: {error}");
                }
                is_failing = result.is_err();
            }
        }
    }
    Ok(())
}
