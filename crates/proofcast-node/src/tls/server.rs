//! A splitter's ends of its TLS connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use proofcast_proto::{Certificate, PeerId, PublicKey, SecretKey, SessionId, StreamId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, SignatureScheme};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, server};

use super::{
    HandshakeRefusal, SESSION_ALPN_PREFIX, TlsClient, VIEWER_ALPN, Verifier, create_provider,
    create_signer, format_alpn, parse_subject,
};
use crate::trust::TrustStore;

/// It has the protocol version, so that splitters of two versions never exchange a message.
const SPLITTER_ALPN: &str = "proofcast-splitter-4";
const GATEWAY_ALPN: &str = "proofcast-gateway";

/// The label of the exported keying material (RFC 8446, section 7.5).
const CHALLENGE_LABEL: &[u8] = b"EXPORTER-proofcast-join";

/// Accepts viewers and other splitters on one port.
#[derive(Clone)]
pub struct TlsServer {
    config: Arc<rustls::ServerConfig>,
    pub(super) verifier: Arc<Verifier>,
}

/// A connection whose ClientHello has been read. It has cost no public-key operation yet.
pub struct PendingHandshake<S> {
    start: StartHandshake<S>,
    claim: ClientClaim,
}

/// Who a ClientHello says that its sender is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientClaim {
    /// A viewer or a browser's gateway, with the session that it continues.
    Viewer(Option<SessionId>),
    /// Such a handshake yields [`ClientIdentity::Splitter`] or fails.
    Splitter,
}

/// Who a client has proven to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientIdentity {
    /// The holder of this identity key, which is the canonical encoding of a point of prime order.
    Viewer(PeerId),
    /// The holder of this key, which is certified as a splitter of the stream.
    Splitter(PublicKey),
    /// A gateway, which proves nothing. Its browser has to sign this challenge.
    Gateway([u8; 32]),
}

impl TlsClient {
    /// Creates the client with which a gateway connects for its browsers. Any `key` will do.
    pub fn for_gateway(stream: StreamId, key: &SecretKey) -> Self {
        Self::new(
            stream,
            create_signer(key, key.public_key().0.to_vec()),
            GATEWAY_ALPN,
        )
    }

    /// Creates the client with which a splitter connects to the other splitters of `stream`.
    pub fn for_splitter(stream: StreamId, key: &SecretKey, certificate: &Certificate) -> Self {
        Self::new(
            stream,
            create_signer(key, certificate.to_bytes()),
            SPLITTER_ALPN,
        )
    }
}

impl TlsServer {
    /// Creates a server that presents `certificate`, and checks those of other splitters against `trust`.
    pub fn new(
        stream: StreamId,
        key: &SecretKey,
        certificate: &Certificate,
        trust: TrustStore,
    ) -> Self {
        let verifier = Arc::new(Verifier::new(stream, trust));
        let mut config = rustls::ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(create_signer(key, certificate.to_bytes()));
        config.alpn_protocols = [VIEWER_ALPN, SPLITTER_ALPN, GATEWAY_ALPN]
            .map(|alpn| format_alpn(alpn, stream))
            .into();
        config.send_tls13_tickets = 0;
        Self {
            config: Arc::new(config),
            verifier,
        }
    }

    /// Reads the ClientHello on `stream`. It fails if the client has given up already. The caller applies the timeout.
    pub async fn read_hello<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<PendingHandshake<S>> {
        let mut start = LazyConfigAcceptor::new(Default::default(), stream).await?;
        // A client sends nothing more before the ServerHello, so only the end of the stream can be ready.
        if start.io.read(&mut [0]).now_or_never().is_some() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let hello = start.client_hello();
        let protocols = Vec::from_iter(hello.alpn().into_iter().flatten());
        let claim = if protocols == [format_alpn(SPLITTER_ALPN, self.verifier.stream)] {
            ClientClaim::Splitter
        } else {
            ClientClaim::Viewer(protocols.iter().find_map(|protocol| {
                let bytes = protocol
                    .strip_prefix(SESSION_ALPN_PREFIX)?
                    .try_into()
                    .ok()?;
                Some(SessionId(u64::from_be_bytes(bytes)))
            }))
        };
        Ok(PendingHandshake { start, claim })
    }

    /// Runs a whole handshake on `stream`.
    #[cfg(test)]
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<(server::TlsStream<S>, ClientIdentity)> {
        self.complete_handshake(self.read_hello(stream).await?)
            .await
    }

    /// Completes the handshake. The caller applies the timeout.
    pub async fn complete_handshake<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        pending: PendingHandshake<S>,
    ) -> io::Result<(server::TlsStream<S>, ClientIdentity)> {
        let stream = pending.start.into_stream(self.config.clone()).await?;
        let session = stream.get_ref().1;
        let has_alpn =
            |alpn| session.alpn_protocol() == Some(&format_alpn(alpn, self.verifier.stream));
        let identity = match session.peer_certificates() {
            Some([entry]) if has_alpn(VIEWER_ALPN) => {
                parse_subject(entry).and_then(|peer_id| match peer_id.is_valid() {
                    true => Ok(ClientIdentity::Viewer(peer_id)),
                    false => Err(rustls::CertificateError::BadEncoding.into()),
                })
            }
            Some([entry]) if has_alpn(SPLITTER_ALPN) => self
                .verifier
                .verify_splitter(entry)
                .map(ClientIdentity::Splitter),
            _ if has_alpn(GATEWAY_ALPN) => Ok(ClientIdentity::Gateway(export_challenge(session))),
            _ => Err(rustls::Error::NoApplicationProtocol),
        };
        Ok((stream, identity.map_err(io::Error::other)?))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> PendingHandshake<S> {
    /// Returns what the client says of itself.
    pub fn claim(&self) -> ClientClaim {
        self.claim
    }

    /// Tells the client to connect again after `retry_after`, and closes the connection.
    pub async fn refuse(mut self, retry_after: Duration) -> io::Result<()> {
        let record = HandshakeRefusal { retry_after }.encode_record();
        self.start.io.write_all(&record).await
    }
}

/// Returns bytes that both ends of `connection` derive, and those of no other connection.
pub(crate) fn export_challenge<Data>(connection: &rustls::ConnectionCommon<Data>) -> [u8; 32] {
    (connection.export_keying_material([0; 32], CHALLENGE_LABEL, None))
        .expect("the handshake is complete")
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    /// Any key may connect. [`TlsServer::accept`] checks the certificate of a splitter.
    fn verify_client_cert(
        &self,
        entry: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_subject(entry).map(|_| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        entry: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        ServerCertVerifier::verify_tls12_signature(self, message, entry, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        entry: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        ServerCertVerifier::verify_tls13_signature(self, message, entry, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ServerCertVerifier::supported_verify_schemes(self)
    }
}
