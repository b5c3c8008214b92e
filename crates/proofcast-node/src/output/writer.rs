//! Outputs that need no request: stdout and UDP.

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;

use super::url::{DEFAULT_DATAGRAM_SIZE, Destination, OutputUrl, UdpDestination};
use super::{MediaReader, OutputError};
use crate::blocking_io::BlockingIo;

/// A burst fills at most a quarter of a receiver's default socket buffer on Linux.
const BURST_SIZE: usize = 24 * DEFAULT_DATAGRAM_SIZE;

/// Limits the cached GOP, and any other backlog, to 50 Mb/s.
const BURST_INTERVAL: Duration = Duration::from_millis(5);

/// How long one write to stdout may block after the end of the stream.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// Copies `reader` to `output` until the stream ends or the consumer of stdout exits.
pub async fn write_output(output: OutputUrl, reader: MediaReader) -> Result<(), OutputError> {
    let result = match output.destination() {
        Destination::Stdout if io::stdout().is_terminal() => {
            return Err(OutputError::StdoutIsTerminal);
        }
        // The exit of the process flushes stdout unless it is locked, and could block in that.
        Destination::Stdout => write_stdout(reader, || io::stdout().lock(), DRAIN_TIMEOUT).await,
        Destination::Udp(options) => send_datagrams(options, reader).await,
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
async fn write_stdout<W: Write>(
    mut reader: MediaReader,
    lock_stdout: impl FnOnce() -> W + Send + 'static,
    drain_timeout: Duration,
) -> io::Result<()> {
    let (packet_sender, mut packet_receiver) = mpsc::channel::<Bytes>(1);
    let (result_sender, result_receiver) = oneshot::channel();
    thread::Builder::new()
        .name("stdout".into())
        .spawn(move || {
            let mut stdout = BlockingIo(lock_stdout());
            let result = std::iter::from_fn(|| packet_receiver.blocking_recv())
                .try_for_each(|packets| stdout.write_all(&packets).and_then(|()| stdout.flush()));
            let _ = result_sender.send(result);
        })?;
    while let Some(packets) = reader.read().await {
        tokio::select! {
            biased;
            result = packet_sender.send(packets) => if result.is_err() {
                break;
            },
            () = wait_for_drain_timeout(&reader, drain_timeout) => return Ok(()),
        }
    }
    drop(packet_sender);
    tokio::select! {
        result = result_receiver => result.map_err(io::Error::other)?,
        () = wait_for_drain_timeout(&reader, drain_timeout) => Ok(()),
    }
}

async fn wait_for_drain_timeout(reader: &MediaReader, timeout: Duration) {
    reader.resubscribe().wait_for_end().await;
    tokio::time::sleep(timeout).await;
    tracing::warn!("dropped the end of the stream, because stdout was blocked for {timeout:?}");
}

async fn send_datagrams(options: &UdpDestination, mut reader: MediaReader) -> io::Result<()> {
    let address = options.address.clone();
    let destination = tokio::task::spawn_blocking(move || address.resolve()).await??;
    let local_ip: IpAddr = match destination.ip() {
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    // The socket stays unconnected, so a player that has not started yet causes no error.
    let socket = UdpSocket::bind((options.local_address.unwrap_or(local_ip), 0)).await?;
    configure_socket(&SockRef::from(&socket), options, destination.ip())?;
    let mut burst_timer = tokio::time::interval(BURST_INTERVAL);
    burst_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_failing = false;
    while let Some(packets) = reader.read().await {
        for burst in packets.chunks(BURST_SIZE.next_multiple_of(options.datagram_size)) {
            burst_timer.tick().await;
            for datagram in burst.chunks(options.datagram_size) {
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

fn configure_socket(
    socket: &SockRef<'_>,
    options: &UdpDestination,
    destination: IpAddr,
) -> io::Result<()> {
    socket.set_broadcast(options.is_broadcast)?;
    if let Some(IpAddr::V4(interface)) = options.local_address {
        socket.set_multicast_if_v4(&interface)?;
    }
    match (options.multicast_ttl, destination) {
        (None, _) => Ok(()),
        (Some(ttl), IpAddr::V4(_)) => socket.set_multicast_ttl_v4(ttl.into()),
        (Some(ttl), IpAddr::V6(_)) => socket.set_multicast_hops_v6(ttl.into()),
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    use proofcast_media::{DEMO_CLIP, PACKET_SIZE};

    use super::*;
    use crate::output::MediaHub;

    async fn write_ended_stream(writer: UnixStream, drain_timeout: Duration) {
        let hub = MediaHub::new();
        let reader = hub.subscribe();
        hub.push([Bytes::from_static(DEMO_CLIP)]);
        drop(hub);
        SockRef::from(&writer).set_send_buffer_size(16_384).unwrap();
        let output = write_stdout(reader, || writer, drain_timeout);
        let result = tokio::time::timeout(Duration::from_secs(60), output).await;
        result.expect("the output did not end").unwrap();
    }

    #[tokio::test]
    async fn stalled_consumer_does_not_outlast_the_stream() {
        let (_consumer, writer) = UnixStream::pair().unwrap();
        write_ended_stream(writer, Duration::from_millis(50)).await;
    }

    #[tokio::test]
    async fn late_consumer_of_a_nonblocking_stdout_receives_every_byte() {
        let (mut consumer, writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        let consumer = thread::spawn(move || {
            thread::sleep(Duration::from_millis(200));
            let mut output = Vec::new();
            consumer.read_to_end(&mut output).unwrap();
            output
        });
        write_ended_stream(writer, DRAIN_TIMEOUT).await;
        assert!(consumer.join().unwrap() == DEMO_CLIP[PACKET_SIZE..]);
    }
}
