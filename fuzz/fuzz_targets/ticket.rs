//! No input other than the fixture is a valid ticket under the fixture's key.

#![no_main]

use std::sync::LazyLock;

use proofcast_fuzz::create_temporary_file;
use proofcast_node::config::{TicketAlgorithm, TicketConfig};
use proofcast_splitter::{TicketUse, TicketVerifier};

const TICKET: &str = include_str!("../../crates/proofcast-node/fixtures/tickets/EdDSA.jwt");
const PUBLIC_KEY: &[u8] = include_bytes!("../../crates/proofcast-node/fixtures/tickets/EdDSA.pem");

static VERIFIER: LazyLock<TicketVerifier> = LazyLock::new(|| {
    let key_file = create_temporary_file(PUBLIC_KEY);
    let config = TicketConfig {
        algorithm: TicketAlgorithm::EdDSA,
        public_key_files: vec![key_file.path().to_owned()],
        secret: None,
        issuer: None,
        audience: None,
    };
    config
        .create_verifier()
        .expect("the fixture is a valid key")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let ticket = String::from_utf8_lossy(bytes);
    let ticket_use = TicketUse {
        requires_binding: false,
        peer_id: proofcast_proto::PublicKey([0; 32]),
        allows_expired: true,
    };
    assert_eq!(
        VERIFIER(&ticket, ticket_use).is_ok(),
        ticket == TICKET.trim()
    );
});
