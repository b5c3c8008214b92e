//! MPEG-TS in the body of an HTTP response.

use std::time::Duration;

use proofcast_media::FormatError;
use ureq::tls::{RootCerts, TlsConfig};
use url::Url;

use super::sink::PacketSink;
use super::{InputError, Source, paced};

/// The time without data after which a connection counts as dead.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn open_source(url: Url) -> Source {
    Box::new(move |sink| forward_responses(&url, sink))
}

/// A complete response with a `Content-Length` is a recording, and ends the input. Any other
/// response is live, and is requested again.
fn forward_responses(url: &Url, sink: &mut PacketSink) -> Result<(), InputError> {
    let agent = create_agent();
    while !sink.is_closed() {
        let body = match agent.get(url.as_str()).call() {
            Ok(response) => response.into_body(),
            Err(error) => {
                sink.wait_before_reconnect(error);
                continue;
            }
        };
        sink.log_connection();
        let is_recording = body.content_length().is_some_and(|length| length > 0);
        let initial_byte_count = sink.sent_byte_count();
        match paced::forward_live(body.into_reader(), sink) {
            // An error page also has a length, but no packets.
            Ok(()) if is_recording && sink.sent_byte_count() > initial_byte_count => break,
            Ok(()) | Err(InputError::Format(FormatError::Empty)) => {
                sink.wait_before_reconnect("the server ended the response");
            }
            Err(InputError::Io(error)) => sink.wait_before_reconnect(error),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Trusts the system's certificate authorities, so an origin may use a private one.
fn create_agent() -> ureq::Agent {
    #[allow(
        deprecated,
        reason = "rustls deprecates ring for its lack of post-quantum algorithms"
    )]
    let provider = rustls::crypto::ring::default_provider();
    let tls_config = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(provider.into())
        .root_certs(RootCerts::PlatformVerifier);
    ureq::Agent::config_builder()
        .tls_config(tls_config.build())
        .timeout_connect(Some(IDLE_TIMEOUT))
        .timeout_per_read(Some(IDLE_TIMEOUT))
        .user_agent(concat!("proofcast/", env!("CARGO_PKG_VERSION")))
        .build()
        .new_agent()
}
