//! A splitter's ends of its TLS connections.

use std::io;
use std::sync::Arc;

use proofcast_proto::{Certificate, PeerId, PublicKey, SecretKey, StreamId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, server};

use super::{
    TlsClient, VIEWER_ALPN, Verifier, create_provider, create_signer, format_alpn, parse_subject,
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
    acceptor: TlsAcceptor,
    pub(super) verifier: Arc<Verifier>,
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
            acceptor: Arc::new(config).into(),
            verifier,
        }
    }

    /// Completes the handshake on `stream`. The caller applies the timeout.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<(server::TlsStream<S>, ClientIdentity)> {
        let stream = self.acceptor.accept(stream).await?;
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
