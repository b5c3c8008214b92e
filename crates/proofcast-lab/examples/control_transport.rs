//! Compares a splitter's cost for one member on QUIC and on [`ControlStream`]. See journal/one-control-path.md.
//!
//! `cargo run --release -p proofcast-lab --features variants --example control_transport`

use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofcast_proto::wire::{Link, Message, Origin, Signal};
use proofcast_proto::{ControlKey, ControlStream, ControlStreamId, Time, Urgency};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, Connection, DatagramEvent, Dir, Endpoint, ServerConfig, StreamId, TransportConfig,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{DigitallySignedStruct, SignatureScheme};

const MEMBER_COUNT: usize = 2_000;
const MESSAGE_COUNT: usize = 20;
/// A roster change of one entry.
const MESSAGE: [u8; 56] = [7; 56];
const PKCS8_ED25519_PREFIX: [u8; 16] = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];

struct QuicEnd {
    endpoint: Endpoint,
    connection: Option<Connection>,
    busy_time: Duration,
    sent_datagram_count: usize,
}

/// Only the server's cost is measured, so the client checks nothing.
#[derive(Debug)]
struct AcceptAnyServer;

fn main() {
    let (mut servers, mut handshake_time, mut message_time, mut datagram_count) =
        (Vec::new(), Duration::ZERO, Duration::ZERO, 0);
    let (server_config, client_config) = create_quic_configs();
    let heap = allocation_counter::measure(|| {
        for _ in 0..MEMBER_COUNT {
            let (mut now, mut server, mut client) = (
                Instant::now(),
                QuicEnd::new(Some(server_config.clone())),
                QuicEnd::new(None),
            );
            client.connection = Some(
                client
                    .endpoint
                    .connect(now, client_config.clone(), get_address(), "splitter")
                    .unwrap()
                    .1,
            );
            exchange_datagrams(&mut now, &mut client, &mut server);
            handshake_time += std::mem::take(&mut server.busy_time);
            let stream = server
                .connection
                .as_mut()
                .unwrap()
                .streams()
                .open(Dir::Uni)
                .unwrap();
            let handshake_count = server.sent_datagram_count + client.sent_datagram_count;
            for _ in 0..MESSAGE_COUNT {
                server.write_message(stream);
                exchange_datagrams(&mut now, &mut client, &mut server);
            }
            message_time += server.busy_time;
            datagram_count +=
                server.sent_datagram_count + client.sent_datagram_count - handshake_count;
            servers.push(Box::new(server.connection.unwrap()));
        }
    });
    print_row(
        "QUIC",
        heap.bytes_current,
        handshake_time,
        message_time,
        datagram_count,
    );

    let (mut members, mut setup_time, mut message_time, mut datagram) =
        (Vec::new(), Duration::ZERO, Duration::ZERO, Vec::new());
    let heap = allocation_counter::measure(|| {
        for _ in 0..MEMBER_COUNT {
            let started_at = Instant::now();
            let (mut link, mut stream) = (
                Link::to_viewer(&[1; 32]),
                ControlStream::new(ControlStreamId([1; 6]), ControlKey::to_viewer(&[1; 32])),
            );
            setup_time += started_at.elapsed();
            let started_at = Instant::now();
            for _ in 0..MESSAGE_COUNT {
                stream.push_message(Time::ZERO, &MESSAGE, Urgency::Routine);
                let segment = stream.poll_segment(Time::ZERO).unwrap();
                // The next ping would carry it.
                let mut acknowledgement = segment.acknowledgement;
                acknowledgement.offset = segment.offset + segment.bytes.len() as u64;
                link.seal(
                    Origin::Splitter,
                    &Message::Signal(Signal::Segment(segment)),
                    black_box(&mut datagram),
                );
                stream.handle_acknowledgement(Time::ZERO, Some(acknowledgement));
            }
            message_time += started_at.elapsed();
            members.push(Box::new((link, stream)));
        }
    });
    print_row(
        "ControlStream",
        heap.bytes_current,
        setup_time,
        message_time,
        MEMBER_COUNT * MESSAGE_COUNT,
    );
}

impl QuicEnd {
    fn new(config: Option<Arc<ServerConfig>>) -> Self {
        Self {
            endpoint: Endpoint::new(Arc::default(), config, false, None),
            connection: None,
            busy_time: Duration::ZERO,
            sent_datagram_count: 0,
        }
    }

    fn write_message(&mut self, stream: StreamId) {
        let started_at = Instant::now();
        self.connection
            .as_mut()
            .unwrap()
            .send_stream(stream)
            .write(&MESSAGE)
            .unwrap();
        self.busy_time += started_at.elapsed();
    }

    /// Handles `datagrams` and the timers, and returns the datagrams to send.
    fn advance_connection(&mut self, now: Instant, datagrams: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let (started_at, mut buffer, mut outputs) = (Instant::now(), Vec::new(), Vec::new());
        for datagram in datagrams {
            match self.endpoint.handle(
                now,
                get_address(),
                None,
                None,
                datagram[..].into(),
                &mut buffer,
            ) {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    self.connection = Some(
                        self.endpoint
                            .accept(incoming, now, &mut buffer, None)
                            .unwrap()
                            .1,
                    )
                }
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    self.connection.as_mut().unwrap().handle_event(event)
                }
                _ => {}
            }
        }
        if let Some(connection) = &mut self.connection {
            connection.handle_timeout(now);
            while connection.poll().is_some() {}
            while connection.poll_transmit(now, 1, &mut buffer).is_some() {
                outputs.push(std::mem::take(&mut buffer));
            }
        }
        self.busy_time += started_at.elapsed();
        self.sent_datagram_count += outputs.len();
        outputs
    }
}

impl ServerCertVerifier for AcceptAnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

/// The server authenticates no client, which favors QUIC.
#[allow(deprecated, reason = "the splitter uses the same provider")]
fn create_quic_configs() -> (Arc<ServerConfig>, ClientConfig) {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let key = rustls::crypto::ring::sign::any_eddsa_type(
        &[&PKCS8_ED25519_PREFIX[..], &[1; 32]].concat().into(),
    )
    .unwrap();
    let certificate = SingleCertAndKey::from(CertifiedKey::new(vec![vec![0; 97].into()], key));
    let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(certificate));
    server.send_tls13_tickets = 0;
    let client = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AcceptAnyServer))
        .with_no_client_auth();
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(1u8.into());
    let mut server =
        ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server).unwrap()));
    server.transport_config(Arc::new(transport));
    (
        Arc::new(server),
        ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).unwrap())),
    )
}

/// Runs both ends for four round trips of 30 ms, which covers a handshake and a delayed acknowledgement.
fn exchange_datagrams(now: &mut Instant, client: &mut QuicEnd, server: &mut QuicEnd) {
    let mut datagrams = Vec::new();
    for _ in 0..4 {
        datagrams = server.advance_connection(*now, client.advance_connection(*now, datagrams));
        *now += Duration::from_millis(30);
    }
}

fn get_address() -> SocketAddr {
    ([192, 0, 2, 1], 1).into()
}

fn print_row(
    name: &str,
    heap_size: i64,
    setup_time: Duration,
    message_time: Duration,
    datagram_count: usize,
) {
    let message_count = MEMBER_COUNT * MESSAGE_COUNT;
    println!(
        "{name}: {} bytes a member, {:?} at a takeover, {:?} and {:.1} datagrams a message",
        heap_size / MEMBER_COUNT as i64,
        setup_time / MEMBER_COUNT as u32,
        message_time / message_count as u32,
        datagram_count as f64 / message_count as f64
    );
}
