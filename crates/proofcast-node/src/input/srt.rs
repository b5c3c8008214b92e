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
use super::srt_listener::SrtListener;
use super::{InputError, Source, resolve_input_address};
use crate::host_port::HostPort;
use crate::text_file::read_text_file;

/// A connection that is silent for this long yields to a waiting caller. A restarted encoder
/// would otherwise wait for libsrt's 5 s idle timeout.
const ACTIVITY_WINDOW: Duration = Duration::from_millis(500);

/// A message in live mode fits one Ethernet frame.
const MAX_MESSAGE_SIZE: usize = 1500;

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
            while let Err(error) = endpoint.connect_and_forward(sink) {
                sink.wait_before_reconnect(error);
            }
            Ok(())
        }));
    }
    let address = resolve_input_address(&endpoint.options.address)?;
    let is_protected = endpoint.passphrase.is_some() || !endpoint.options.allow_list.is_empty();
    if !is_protected && !address.ip().is_loopback() {
        return Err(InputError::UnprotectedListener(address));
    }
    let mut listener = endpoint
        .create_socket()
        .and_then(|socket| SrtListener::bind(socket, address, endpoint.options.clone()))
        .map_err(|cause| InputError::Bind { address, cause })?;
    Ok(Box::new(move |sink| {
        serve_callers(&endpoint, &mut listener, sink);
        Ok(())
    }))
}

/// Forwards one caller at a time. A second caller replaces the first if that falls silent, and
/// is disconnected once the first delivers data that it sent after the second connected.
fn serve_callers(endpoint: &Endpoint, listener: &mut SrtListener, sink: &mut PacketSink) {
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
            .map(|connection| (connection.forward_window(sink), connection.latency))
        {
            Some((Ok(1..), latency)) => {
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

struct Endpoint {
    library: &'static Libsrt,
    options: SrtOptions,
    passphrase: Option<String>,
}

impl Endpoint {
    /// Runs one connection. Returns `Ok` only when the sink has closed.
    fn connect_and_forward(&self, sink: &mut PacketSink) -> io::Result<()> {
        if sink.is_closed() {
            return Ok(());
        }
        let socket = self.create_socket()?;
        let address = self.options.address.resolve()?;
        socket.start_connect(address)?;
        while !socket.poll_connect()? {
            if sink.is_closed() {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
        let mut connection = Connection::new(self, socket, address)?;
        sink.log_connection();
        while !sink.is_closed() {
            connection.forward_window(sink)?;
        }
        Ok(())
    }

    /// Creates a non-blocking socket. Accepted sockets inherit a listener's options.
    fn create_socket(&self) -> io::Result<SrtSocket> {
        let socket = self.library.create_socket()?;
        socket.set_integer_option(SocketOption::ReceiveBlocking, 0)?;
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
}

impl Connection {
    /// Fails if `endpoint` has a passphrase and `socket` is not secured. libsrt completes some
    /// handshakes that contain no key.
    fn new(endpoint: &Endpoint, socket: SrtSocket, peer_address: SocketAddr) -> io::Result<Self> {
        if endpoint.passphrase.is_some() && !socket.is_secured()? {
            let cause = "the connection is not secured by the passphrase";
            return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
        }
        socket.set_integer_option(SocketOption::ReceiveBlocking, 1)?;
        socket.set_integer_option(
            SocketOption::ReceiveTimeoutMs,
            POLL_INTERVAL.as_millis() as i32,
        )?;
        Ok(Self {
            latency: socket.query_latency()?,
            start_time: Instant::now(),
            socket,
            peer_address,
            framer: DatagramFramer::default(),
        })
    }

    /// Forwards messages for one [`ACTIVITY_WINDOW`] and returns their count.
    fn forward_window(&mut self, sink: &mut PacketSink) -> io::Result<usize> {
        let deadline = Instant::now() + ACTIVITY_WINDOW;
        let mut buffer = [0; MAX_MESSAGE_SIZE];
        let mut message_count = 0;
        while Instant::now() < deadline && !sink.is_closed() {
            match self.socket.receive(&mut buffer) {
                Ok(0) => return Err(ErrorKind::ConnectionAborted.into()),
                Ok(size) => {
                    message_count += 1;
                    sink.send_datagram(Some(&buffer[..size]), &mut self.framer);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    sink.send_datagram(None, &mut self.framer);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(message_count)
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
