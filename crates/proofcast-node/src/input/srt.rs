//! An SRT listener or caller.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use proofcast_media::DatagramFramer;

use super::allow_list::AllowList;
use super::libsrt::{Libsrt, SocketOption, SrtSocket};
use super::sink::{POLL_INTERVAL, PacketSink};
use super::srt_listener::{SrtListener, SrtListenerSet};
use super::{InputError, Source, resolve_input_address};
use crate::host_port::HostPort;
use crate::text_file::read_text_file;

/// A connection that is silent for this long yields to a waiting caller. A restarted encoder
/// would otherwise wait for libsrt's 5 s idle timeout.
const ACTIVITY_WINDOW: Duration = Duration::from_millis(500);

/// A message in live mode fits one Ethernet frame.
const MAX_MESSAGE_SIZE: usize = 1500;

/// The wait of a connection without a due message. A blocking receive would discard a message if
/// the peer closed meanwhile.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(2);

/// The time beyond the latency for which a packet may stay in the receive buffer.
const LATENCY_MARGIN: Duration = Duration::from_secs(1);

/// The packets per second of 20 Mb/s in messages of 188 bytes.
const MAX_PACKET_RATE: f64 = 13_300.0;

/// The limits of the receive buffer in packets: 34 s and 138 s of full messages at 20 Mb/s. The
/// minimum allows for a latency that the encoder requests. An unused entry takes 32 bytes.
const MIN_BUFFER_CAPACITY: i32 = 65_536;
const MAX_BUFFER_CAPACITY: i32 = 262_144;

/// The bytes that `SRTO_RCVBUF` counts for each packet.
const BUFFER_ENTRY_SIZE: i32 = 1_472;

/// SRT 1.3.0. With an older peer, libsrt connects and delivers media before it compares passphrases.
const MIN_SECURE_PEER_VERSION: i32 = 0x01_03_00;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct SrtOptions {
    pub(super) address: HostPort,
    pub(super) is_listener: bool,
    pub(super) allow_list: AllowList,
    pub(super) passphrase: Option<Passphrase>,
    /// The AES key size in bytes.
    pub(super) key_size: Option<u8>,
    /// What a caller sends, or what a listener requires.
    pub(super) stream_id: Option<String>,
    pub(super) latency_ms: Option<u16>,
    pub(super) packet_filter: Option<String>,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Passphrase {
    Inline(String),
    File(PathBuf),
}

pub(super) fn open_source(options: SrtOptions) -> Result<Source, InputError> {
    let endpoint = Endpoint {
        passphrase: options
            .passphrase
            .as_ref()
            .map(read_passphrase)
            .transpose()?,
        library: Libsrt::load().ok_or(InputError::MissingLibsrt)?,
        options,
    };
    if let Some(latency_ms) = endpoint.options.latency_ms {
        tracing::info!("the SRT latency is {latency_ms} ms, unless the encoder requests more");
    }
    if !endpoint.options.is_listener {
        return Ok(Box::new(move |sink| {
            call_encoder(&endpoint, sink);
            Ok(())
        }));
    }
    let address = resolve_input_address(&endpoint.options.address)?;
    let is_protected = endpoint.passphrase.is_some() || !endpoint.options.allow_list.is_empty();
    if !is_protected && !address.ip().is_loopback() {
        return Err(InputError::UnprotectedListener(address));
    }
    let template = endpoint.clone();
    let bind_listener = move |address| {
        SrtListener::bind(template.create_socket()?, address, template.options.clone())
    };
    let mut listener = SrtListenerSet::bind(address, bind_listener)
        .map_err(|cause| InputError::Bind { address, cause })?;
    Ok(Box::new(move |sink| {
        serve_callers(&endpoint, &mut listener, sink);
        Ok(())
    }))
}

/// Connects again while an ended connection drains. Each holds its media for the latency, so the next
/// connection's would otherwise be due that much later.
fn call_encoder(endpoint: &Endpoint, sink: &mut PacketSink) {
    let mut next = endpoint.retry_connect(sink);
    while let Some(mut connection) = next {
        sink.log_connection();
        let mut result = Ok(0);
        while result.is_ok() && connection.drain_deadline.is_none() && !sink.is_closed() {
            result = connection.forward_window(sink);
        }
        next = thread::scope(|scope| {
            let mut drain_sink = sink.clone();
            if result.is_ok() {
                scope.spawn(move || {
                    while !drain_sink.is_closed()
                        && connection.forward_window(&mut drain_sink).is_ok()
                    {}
                });
            }
            sink.wait_before_reconnect("the connection has ended");
            endpoint.retry_connect(sink)
        });
    }
}

/// Forwards one caller at a time. A second caller replaces the first if that falls silent, and
/// is disconnected once the first delivers data that it sent after the second connected.
fn serve_callers(endpoint: &Endpoint, listener: &mut SrtListenerSet, sink: &mut PacketSink) {
    let mut current: Option<Connection> = None;
    let mut waiting: Option<Connection> = None;
    while !sink.is_closed() {
        waiting = waiting.or_else(|| {
            let (socket, address) = listener.accept_caller(sink)?;
            Connection::new(endpoint, socket, address)
                .inspect_err(|error| sink.log_rejection(address, &error.to_string()))
                .ok()
        });
        listener.log_rejections(sink);
        let window_start = Instant::now();
        match current
            .as_mut()
            .map(|connection| (connection.forward_window(sink), &*connection))
        {
            Some((Ok(_), connection)) if connection.drain_deadline.is_some() => continue,
            Some((Ok(0), connection)) if connection.buffered_count > 0 => continue,
            Some((Ok(1..), &Connection { latency, .. })) => {
                // libsrt delivers a dead encoder's buffered data for another `latency`.
                if let Some(caller) =
                    waiting.take_if(|caller| window_start > caller.start_time + latency)
                {
                    sink.log_rejection(caller.peer_address, "another caller is sending");
                }
                continue;
            }
            Some((Err(error), _)) => {
                sink.log_warning(format_args!("{error}; waiting for the next caller"));
                current = None;
            }
            None if waiting.is_none() => thread::sleep(POLL_INTERVAL),
            Some((Ok(0), _)) | None => {}
        }
        if waiting.is_some() {
            sink.log_connection();
            current = waiting.take();
        }
    }
}

#[derive(Clone)]
struct Endpoint {
    library: &'static Libsrt,
    options: SrtOptions,
    passphrase: Option<String>,
}

impl Endpoint {
    /// Returns `None` once the sink has closed.
    fn retry_connect(&self, sink: &mut PacketSink) -> Option<Connection> {
        while !sink.is_closed() {
            match self.open_connection(sink) {
                Ok(connection) => return Some(connection),
                Err(error) => sink.wait_before_reconnect(error),
            }
        }
        None
    }

    fn open_connection(&self, sink: &PacketSink) -> io::Result<Connection> {
        let socket = self.create_socket()?;
        let address = self.options.address.resolve()?;
        socket.start_connect(address)?;
        while !socket.poll_connect()? {
            if sink.is_closed() {
                return Err(ErrorKind::Interrupted.into());
            }
            thread::sleep(POLL_INTERVAL);
        }
        Connection::new(self, socket, address)
    }

    /// Returns the size of the receive buffer in packets. It holds each packet for the whole latency.
    fn compute_buffer_capacity(&self) -> i32 {
        let latency = Duration::from_millis(self.options.latency_ms.unwrap_or(0).into());
        let packet_count = (latency + LATENCY_MARGIN).as_secs_f64() * MAX_PACKET_RATE;
        (packet_count as i32).clamp(MIN_BUFFER_CAPACITY, MAX_BUFFER_CAPACITY)
    }

    /// Creates a non-blocking socket. Accepted sockets inherit a listener's options.
    fn create_socket(&self) -> io::Result<SrtSocket> {
        let socket = self.library.create_socket()?;
        socket.set_integer_option(SocketOption::ReceiveBlocking, 0)?;
        // libsrt limits the buffer to the flow window, so that is set first.
        let capacity = self.compute_buffer_capacity();
        socket.set_integer_option(SocketOption::FlowWindowPacketCount, capacity)?;
        socket.set_integer_option(
            SocketOption::ReceiveBufferSize,
            capacity * BUFFER_ENTRY_SIZE,
        )?;
        if let Some(passphrase) = &self.passphrase {
            socket.set_string_option(SocketOption::Passphrase, passphrase)?;
            socket.set_integer_option(SocketOption::MinPeerVersion, MIN_SECURE_PEER_VERSION)?;
        }
        if let Some(stream_id) = &self.options.stream_id {
            socket.set_string_option(SocketOption::StreamId, stream_id)?;
        }
        if let Some(key_size) = self.options.key_size {
            socket.set_integer_option(SocketOption::KeySize, key_size.into())?;
        }
        if let Some(packet_filter) = &self.options.packet_filter {
            socket.set_string_option(SocketOption::PacketFilter, packet_filter)?;
        }
        if let Some(latency_ms) = self.options.latency_ms {
            socket.set_integer_option(SocketOption::LatencyMs, latency_ms.into())?;
        }
        Ok(socket)
    }
}

struct Connection {
    socket: SrtSocket,
    peer_address: SocketAddr,
    framer: DatagramFramer,
    latency: Duration,
    start_time: Instant,
    buffer_capacity: i32,
    /// The packets that are known to wait for their delivery time.
    buffered_count: i32,
    last_sequence_number: Option<i32>,
    /// Set once the connection has ended. Every buffered packet is due before this time.
    drain_deadline: Option<Instant>,
}

impl Connection {
    /// Fails if `endpoint` has a passphrase and `socket` is not secured. libsrt completes some
    /// handshakes that contain no key.
    fn new(endpoint: &Endpoint, socket: SrtSocket, peer_address: SocketAddr) -> io::Result<Self> {
        if endpoint.passphrase.is_some() && !socket.is_secured()? {
            let cause = "the connection is not secured by the passphrase";
            return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
        }
        Ok(Self {
            latency: socket.query_latency()?,
            start_time: Instant::now(),
            buffer_capacity: endpoint.compute_buffer_capacity(),
            buffered_count: 0,
            last_sequence_number: None,
            drain_deadline: None,
            socket,
            peer_address,
            framer: DatagramFramer::default(),
        })
    }

    /// Forwards messages for one [`ACTIVITY_WINDOW`] or until the drain begins, and returns their count.
    /// Fails once the connection has ended and its buffered messages have been forwarded.
    fn forward_window(&mut self, sink: &mut PacketSink) -> io::Result<usize> {
        let deadline = Instant::now() + ACTIVITY_WINDOW;
        let mut buffer = [0; MAX_MESSAGE_SIZE];
        let mut message_count = 0;
        let drain_deadline = self.drain_deadline;
        while Instant::now() < deadline
            && self.drain_deadline == drain_deadline
            && !sink.is_closed()
        {
            match self.socket.receive(&mut buffer) {
                Ok((0, _)) => self.wait_for_message(ErrorKind::ConnectionAborted.into(), sink)?,
                Ok((size, sequence_number)) => {
                    message_count += 1;
                    self.record_message(sequence_number, sink);
                    let result = self.framer.push(&buffer[..size], Instant::now());
                    sink.send_framed(result, &mut self.framer);
                }
                Err(error) => self.wait_for_message(error, sink)?,
            }
        }
        Ok(message_count)
    }

    fn record_message(&mut self, sequence_number: i32, sink: &mut PacketSink) {
        self.buffered_count = (self.buffered_count - 1).max(0);
        if let Some(previous) = self.last_sequence_number.replace(sequence_number)
            && let step @ 2.. = sequence_number.wrapping_sub(previous) & i32::MAX
        {
            sink.log_warning(format_args!("{} SRT packets were lost or late", step - 1));
        }
    }

    /// Handles the `error` of a receive, and returns it if no message can follow. libsrt reports the
    /// end of a connection whenever no message is due, but still delivers each buffered one on time.
    fn wait_for_message(&mut self, error: io::Error, sink: &mut PacketSink) -> io::Result<()> {
        let now = Instant::now();
        let buffered_count = self.socket.count_buffered_packets().ok();
        self.buffered_count = buffered_count.unwrap_or(self.buffered_count);
        if self.buffered_count > self.buffer_capacity / 16 * 15 {
            sink.log_warning(format_args!(
                "the SRT receive buffer of {} packets is too small for the latency of {:?}; \
                 lower the latency, or set it as `latency_ms` of this input",
                self.buffer_capacity, self.latency
            ));
        }
        if error.kind() != ErrorKind::WouldBlock {
            let deadline = *self
                .drain_deadline
                .get_or_insert(now + self.latency + LATENCY_MARGIN);
            if buffered_count.unwrap_or(0) == 0 || now >= deadline {
                // No datagram can follow, so each of the framer's timeouts may expire.
                sink.send_framed(
                    self.framer.handle_timeout(now + LATENCY_MARGIN),
                    &mut self.framer,
                );
                if let count @ 1.. = self.buffered_count {
                    sink.log_warning(format_args!("libsrt discarded the last {count} packets"));
                }
                return Err(error);
            }
        }
        sink.send_framed(self.framer.handle_timeout(now), &mut self.framer);
        thread::sleep(RECEIVE_INTERVAL);
        Ok(())
    }
}

fn read_passphrase(passphrase: &Passphrase) -> Result<String, InputError> {
    let text = match passphrase {
        Passphrase::Inline(text) => text.clone(),
        Passphrase::File(path) => read_text_file(path)
            .map_err(|cause| InputError::ReadFile {
                path: path.clone(),
                cause,
            })?
            .trim_end_matches(['\r', '\n'])
            .to_owned(),
    };
    // libsrt would take an empty passphrase as a request for no encryption.
    match text.len() {
        10..=79 => Ok(text),
        length => Err(InputError::PassphraseLength(length)),
    }
}
