//! What the fuzz targets and the writer of their seeds share.

pub mod media;
#[path = "../../crates/proofcast-server/tests/protocol/network.rs"]
pub mod network;

use std::io::Write;
use std::sync::LazyLock;

use proofcast_proto::StreamLink;
use tempfile::NamedTempFile;

pub const PROOF: &[u8] =
    include_bytes!("../../crates/proofcast-proto/tests/fixtures/version_1.proof");

pub const ATTESTED_PROOF: &[u8] =
    include_bytes!("../../crates/proofcast-proto/tests/fixtures/version_2.proof");

/// The link under which [`PROOF`] and [`ATTESTED_PROOF`] verify.
pub static LINK: LazyLock<StreamLink> = LazyLock::new(|| {
    include_str!("../../crates/proofcast-proto/tests/fixtures/version_1.link")
        .parse()
        .expect("the fixture is a valid link")
});

/// Unlike a length prefix, a separator stays valid when a mutation resizes a record.
pub const RECORD_SEPARATOR: &[u8] = b"<|>";

/// The first byte of a record of the `member_messages` target. The rest is the message.
pub mod route {
    pub const TO_TEAMMATE: u8 = 0;
    pub const TO_SPLITTER: u8 = 1;
    pub const TO_STANDBY: u8 = 2;
    pub const ON_OWN_STREAM: u8 = 3;
    pub const ON_NEW_CONNECTION: u8 = 4;
    /// Carries no message: the active splitter loses power.
    pub const FAILOVER: u8 = 5;
}

/// Splits an input that is a sequence of messages.
pub fn split_records(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut remainder = Some(bytes);
    std::iter::from_fn(move || {
        let bytes = remainder?;
        let end = bytes
            .windows(RECORD_SEPARATOR.len())
            .position(|window| window == RECORD_SEPARATOR);
        remainder = end.map(|end| &bytes[end + RECORD_SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}

pub fn create_temporary_file(bytes: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().expect("the temporary directory is writable");
    file.write_all(bytes).expect("the disk has space");
    file
}
