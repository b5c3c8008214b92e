//! Mutually authenticated TLS 1.3 with Proofcast's keys in place of X.509.
//!
//! Each end's one certificate entry is a viewer's 32-byte public key or a splitter's encoded
//! [`Certificate`]. rustls checks the handshake signature under the key that the entry names.

mod refusal;
#[cfg(feature = "splitter")]
mod server;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use proofcast_proto::{Certificate, PublicKey, SecretKey, SessionId, StreamId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{AlertDescription, CertificateError, DigitallySignedStruct, SignatureScheme};
use tokio_rustls::{TlsConnector, client};

pub use self::refusal::HandshakeRefusal;
#[cfg(feature = "splitter")]
pub(crate) use self::server::export_challenge;
#[cfg(feature = "splitter")]
pub use self::server::{ClientClaim, ClientIdentity, PendingHandshake, TlsServer};
use crate::network::Network;
use crate::trust::TrustStore;

const VIEWER_ALPN: &str = "proofcast";

/// A member also offers this protocol ID, followed by its session ID in big-endian order. No splitter selects it.
const SESSION_ALPN_PREFIX: &[u8] = b"proofcast-session/";

/// The DER that precedes the 32 key bytes of an Ed25519 private or public key (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Connects to the splitters of one stream.
#[derive(Clone)]
pub struct TlsClient {
    connector: TlsConnector,
    session: Option<SessionId>,
    trust: TrustStore,
}

impl TlsClient {
    /// Creates a client that authenticates as the viewer `identity`.
    pub fn for_viewer(stream: StreamId, identity: &SecretKey) -> Self {
        Self::new(
            stream,
            create_signer(identity, identity.public_key().0.to_vec()),
            VIEWER_ALPN,
        )
    }

    /// Returns a client that names `session`, so that an overloaded splitter prefers it to newcomers.
    pub fn with_session(self, session: Option<SessionId>) -> Self {
        Self { session, ..self }
    }

    /// Returns the store against which each handshake checks the splitter's certificate.
    pub fn trust(&self) -> &TrustStore {
        &self.trust
    }

    /// Returns a stream, and the trusted splitter key that its remote end holds.
    pub async fn connect<N: Network>(
        &self,
        network: &N,
        address: SocketAddr,
    ) -> io::Result<(client::TlsStream<N::Stream>, PublicKey)> {
        let stream = network.connect_stream(address).await?;
        let mut protocols = self.connector.config().alpn_protocols.clone();
        let claim = |session: SessionId| [SESSION_ALPN_PREFIX, &session.0.to_be_bytes()].concat();
        protocols.extend(self.session.map(claim));
        let result = (self.connector.with_alpn(protocols))
            .connect(ServerName::from(address.ip()), stream)
            .await;
        let stream = result.map_err(|error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(CertificateError::Other(cause))) => {
                io::Error::new(io::ErrorKind::PermissionDenied, cause.to_string())
            }
            Some(rustls::Error::InvalidCertificate(_)) => io::Error::new(
                error.kind(),
                "it is not certified for this stream's key; check that the stream link is current",
            ),
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => io::Error::new(
                error.kind(),
                "it serves another stream or protocol version; check the stream name and the release",
            ),
            Some(rustls::Error::AlertReceived(description)) => {
                HandshakeRefusal::from_alert(*description).map_or(error, io::Error::other)
            }
            _ => error,
        })?;
        let entry = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let key =
            parse_subject(entry.ok_or(io::ErrorKind::InvalidData)?).map_err(io::Error::other)?;
        Ok((stream, key))
    }

    fn new(stream: StreamId, signer: Arc<SingleCertAndKey>, alpn: &str) -> Self {
        let trust = TrustStore::default();
        let mut config = rustls::ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier::new(stream, trust.clone())))
            .with_client_cert_resolver(signer);
        config.alpn_protocols = vec![format_alpn(alpn, stream)];
        config.resumption = rustls::client::Resumption::disabled();
        Self {
            connector: Arc::new(config).into(),
            session: None,
            trust,
        }
    }
}

#[derive(Debug)]
struct Verifier {
    stream: StreamId,
    trust: TrustStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn new(stream: StreamId, trust: TrustStore) -> Self {
        Self {
            stream,
            trust,
            algorithms: create_provider().signature_verification_algorithms,
        }
    }

    fn verify_splitter(&self, entry: &[u8]) -> Result<PublicKey, rustls::Error> {
        let certificate = Certificate::from_bytes(entry).or(Err(CertificateError::BadEncoding))?;
        certificate
            .verify_server(self.stream)
            .or(Err(CertificateError::UnknownIssuer))?;
        (self
            .trust
            .check_certificate(&certificate, SystemTime::now()))
        .map_err(|cause| CertificateError::Other(rustls::OtherError(Arc::new(cause))))?;
        Ok(certificate.subject)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        entry: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_splitter(entry)
            .map(|_| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        entry: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = [PUBLIC_KEY_PREFIX, &parse_subject(entry)?.0].concat();
        rustls::crypto::verify_tls13_signature_with_raw_key(
            message,
            &key.into(),
            signature,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

/// Returns the certificate of a remote splitter, which the handshake has verified.
pub(crate) fn get_certificate(
    connection: &rustls::CommonState,
) -> Option<proofcast_proto::Certificate> {
    proofcast_proto::Certificate::from_bytes(connection.peer_certificates()?.first()?).ok()
}

/// Returns whether the remote end has a key that may certify epochs.
pub(crate) fn has_core_key(connection: &rustls::CommonState) -> bool {
    get_certificate(connection)
        .is_some_and(|certificate| certificate.role == proofcast_proto::Role::Splitter)
}

/// The protocol ID ends with the stream name, so no handshake succeeds between two streams.
fn format_alpn(alpn: &str, stream: StreamId) -> Vec<u8> {
    stream.name().append_to(alpn).into_bytes()
}

fn parse_subject(entry: &[u8]) -> Result<PublicKey, rustls::Error> {
    entry
        .try_into()
        .map(PublicKey)
        .or_else(|_| Certificate::from_bytes(entry).map(|certificate| certificate.subject))
        .or(Err(CertificateError::BadEncoding.into()))
}

/// A post-quantum key share would add 2 KB to each handshake, for secrets that expire with the match.
#[allow(
    deprecated,
    reason = "rustls deprecates ring for its lack of post-quantum algorithms"
)]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}

fn create_signer(key: &SecretKey, entry: Vec<u8>) -> Arc<SingleCertAndKey> {
    let key = ring::sign::any_eddsa_type(&[PRIVATE_KEY_PREFIX, &key.to_bytes()].concat().into())
        .expect("any 32 bytes are an Ed25519 seed");
    Arc::new(CertifiedKey::new(vec![entry.into()], key).into())
}

#[cfg(all(test, feature = "splitter"))]
mod tests {
    use super::*;
    use crate::network::SystemNetwork;
    use proofcast_proto::Role;

    const ROOT: u8 = 1;
    const SPLITTER: u8 = 2;
    const VIEWER: u8 = 3;
    const STRANGER: u8 = 4;

    fn create_key(seed: u8) -> SecretKey {
        SecretKey::from_bytes(&[seed; 32])
    }

    fn get_stream() -> StreamId {
        StreamId::from_root_key(create_key(ROOT).public_key())
    }

    fn issue_certificate(issuer: u8, role: Role) -> Certificate {
        Certificate::issue(&create_key(issuer), role, create_key(SPLITTER).public_key())
    }

    fn create_server() -> TlsServer {
        TlsServer::new(
            get_stream(),
            &create_key(SPLITTER),
            &issue_certificate(ROOT, Role::Splitter),
            TrustStore::default(),
        )
    }

    /// Returns whether the client accepted the server, and whom the server accepted.
    async fn run_handshake(client: TlsClient, server: TlsServer) -> (bool, Option<ClientIdentity>) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (connected, accepted) = tokio::join!(
            client.connect(&SystemNetwork, listener.local_addr().unwrap()),
            async { server.accept(listener.accept().await?.0).await },
        );
        (
            connected.is_ok(),
            accepted.ok().map(|(_, identity)| identity),
        )
    }

    #[tokio::test]
    async fn server_identifies_viewers_and_splitters() {
        let viewer = TlsClient::for_viewer(get_stream(), &create_key(VIEWER));
        let expected = ClientIdentity::Viewer(create_key(VIEWER).public_key());
        assert_eq!(
            run_handshake(viewer, create_server()).await,
            (true, Some(expected))
        );
        let splitter = TlsClient::for_splitter(
            get_stream(),
            &create_key(SPLITTER),
            &issue_certificate(ROOT, Role::Splitter),
        );
        assert_eq!(
            run_handshake(splitter, create_server()).await,
            (
                true,
                Some(ClientIdentity::Splitter(create_key(SPLITTER).public_key()))
            )
        );
    }

    #[tokio::test]
    async fn server_reads_the_claim_and_its_refusal_reaches_the_client_rounded_and_bounded() {
        let viewer = TlsClient::for_viewer(get_stream(), &create_key(VIEWER));
        let certificate = issue_certificate(ROOT, Role::Splitter);
        let splitter = TlsClient::for_splitter(get_stream(), &create_key(SPLITTER), &certificate);
        let session = Some(SessionId(0x0102_0304_0506_0708));
        for (client, expected_claim, sent_ms, expected_ms) in [
            (viewer.clone(), ClientClaim::Viewer(None), 0, 100),
            (
                viewer.with_session(session),
                ClientClaim::Viewer(session),
                830,
                800,
            ),
            (splitter, ClientClaim::Splitter, u64::MAX, 21_526),
        ] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let refuse = async {
                let stream = listener.accept().await.unwrap().0;
                let pending = create_server().read_hello(stream).await.unwrap();
                assert_eq!(pending.claim(), expected_claim);
                (pending.refuse(proofcast_proto::millis(sent_ms)).await).unwrap();
            };
            let connect = client.connect(&SystemNetwork, listener.local_addr().unwrap());
            let error = tokio::join!(connect, refuse).0.unwrap_err();
            let refusal = HandshakeRefusal::from_error(&error).unwrap();
            assert_eq!(refusal.retry_after.as_millis(), expected_ms);
        }
    }

    #[tokio::test]
    async fn hello_of_a_client_that_has_closed_gets_no_handshake() {
        let client = TlsClient::for_viewer(get_stream(), &create_key(VIEWER));
        let (local, remote) = tokio::io::duplex(4_096);
        let name = ServerName::from(std::net::IpAddr::from([192, 0, 2, 1]));
        let connect = client.connector.connect(name, local);
        assert!(futures_util::FutureExt::now_or_never(connect).is_none());
        let result = create_server().read_hello(remote).await;
        assert_eq!(
            result.err().unwrap().kind(),
            io::ErrorKind::ConnectionAborted
        );
    }

    /// The neutral element as a key. With itself as `R` and 0 as `S`, it signs every message.
    #[derive(Debug)]
    struct SmallOrderKey;

    impl rustls::sign::SigningKey for SmallOrderKey {
        fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
            Some(Box::new(Self))
        }

        fn algorithm(&self) -> rustls::SignatureAlgorithm {
            rustls::SignatureAlgorithm::ED25519
        }
    }

    impl rustls::sign::Signer for SmallOrderKey {
        fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rustls::Error> {
            Ok([&[1][..], &[0; 63]].concat())
        }

        fn scheme(&self) -> SignatureScheme {
            SignatureScheme::ED25519
        }
    }

    #[tokio::test]
    async fn server_rejects_an_identity_of_small_order() {
        let key = CertifiedKey::new(
            vec![[&[1][..], &[0; 31]].concat().into()],
            Arc::new(SmallOrderKey),
        );
        let client = TlsClient::new(get_stream(), Arc::new(key.into()), VIEWER_ALPN);
        assert_eq!(run_handshake(client, create_server()).await.1, None);
    }

    #[tokio::test]
    async fn handshake_fails_between_streams_of_one_broadcaster() {
        let stream = get_stream().with_name("final".parse().unwrap());
        let certificate = issue_certificate(ROOT, Role::Splitter);
        for client in [
            TlsClient::for_viewer(stream, &create_key(VIEWER)),
            TlsClient::for_splitter(stream, &create_key(SPLITTER), &certificate),
        ] {
            assert_eq!(
                run_handshake(client.clone(), create_server()).await,
                (false, None)
            );
            let server = TlsServer::new(
                stream,
                &create_key(SPLITTER),
                &certificate,
                TrustStore::default(),
            );
            assert!(matches!(
                run_handshake(client, server).await,
                (true, Some(_))
            ));
        }
    }

    #[tokio::test]
    async fn revoked_or_expired_splitter_is_refused_as_server_and_as_client() {
        let key = create_key(STRANGER);
        for (expiry, is_revoked, expected) in [
            (u64::MAX, false, true),
            (u64::MAX, true, false),
            (1, false, false),
        ] {
            let certificate = Certificate::issue_with_expiry(
                &create_key(ROOT),
                Role::Splitter,
                key.public_key(),
                expiry.try_into().ok(),
            );
            let (viewer, honest_server) = (
                TlsClient::for_viewer(get_stream(), &create_key(VIEWER)),
                create_server(),
            );
            if is_revoked {
                viewer.trust().revoke_key(key.public_key());
                honest_server.verifier.trust.revoke_key(key.public_key());
            }
            let server = TlsServer::new(get_stream(), &key, &certificate, TrustStore::default());
            assert_eq!(run_handshake(viewer, server).await.0, expected);
            let client = TlsClient::for_splitter(get_stream(), &key, &certificate);
            assert_eq!(
                run_handshake(client, honest_server).await.1.is_some(),
                expected
            );
        }
    }

    #[tokio::test]
    async fn viewer_cannot_claim_another_identity() {
        let signer = create_signer(
            &create_key(STRANGER),
            create_key(VIEWER).public_key().0.to_vec(),
        );
        let client = TlsClient::new(get_stream(), signer, VIEWER_ALPN);
        assert_eq!(run_handshake(client, create_server()).await.1, None);
    }

    #[tokio::test]
    async fn splitter_needs_the_key_of_a_root_signed_splitter_certificate() {
        for (key, issuer, role) in [
            (STRANGER, ROOT, Role::Splitter),
            (SPLITTER, STRANGER, Role::Splitter),
            (SPLITTER, ROOT, Role::Monitor),
        ] {
            let (key, certificate) = (create_key(key), issue_certificate(issuer, role));
            let viewer = TlsClient::for_viewer(get_stream(), &create_key(VIEWER));
            assert!(
                !run_handshake(
                    viewer,
                    TlsServer::new(get_stream(), &key, &certificate, TrustStore::default())
                )
                .await
                .0
            );
            let client = TlsClient::for_splitter(get_stream(), &key, &certificate);
            assert_eq!(run_handshake(client, create_server()).await.1, None);
        }
    }
}
