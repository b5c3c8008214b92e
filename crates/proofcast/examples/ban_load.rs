//! Submits valid proofs to the core nodes of a test site, as 16 edges would. `scripts/core_load.py` runs it.
//!
//! Usage: ban_load DIRECTORY BANS_PER_SECOND SECONDS CORE_ADDRESS...

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use proofcast_cluster::Channel;
use proofcast_cluster::records::{RecordBody, RecordMessage};
use proofcast_node::key_file::{KeyKind, load_certificate, load_key};
use proofcast_node::network::SystemNetwork;
use proofcast_node::tls::TlsClient;
use proofcast_node::write_frame;
use proofcast_proto::wire::encode_message;
use proofcast_proto::{
    Accusation, BlockId, Content, ContentKind, Epoch, EpochCertificate, Evidence, RelayStatement,
    SecretKey, StreamId, VerifiedEpoch,
};
use proofcast_splitter::{Ban, BanKey, Lane, NodeEntry};

const EDGE_COUNT: usize = 16;
const LINK_TIMEOUT: Duration = Duration::from_secs(4);

/// It makes a proof about as large as one with a real manifest.
static FORGERY: [u8; 1_200] = [0x47; 1_200];

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let ([directory, rate, seconds], addresses) = (arguments.split_first_chunk())
        .context("expected DIRECTORY BANS_PER_SECOND SECONDS CORE_ADDRESS...")?;
    let (directory, rate, seconds) = (
        Path::new(directory),
        rate.parse::<u32>()?,
        seconds.parse::<u32>()?,
    );
    let key = load_key(&directory.join("splitter.key"), KeyKind::Splitter)?;
    let certificate = load_certificate(&directory.join("splitter.cert"))?;
    let root_key = load_key(&directory.join("root.key"), KeyKind::Root)?;
    let stream = StreamId::from_root_key(root_key.public_key());
    let tls = TlsClient::for_splitter(stream, &key, &certificate);
    let epoch = EpochCertificate::issue(
        stream,
        &key,
        certificate,
        Epoch(1),
        Epoch(1),
        key.public_key(),
    )
    .verify(stream)?;
    let bodies = Vec::from_iter((0..rate * seconds).map(|_| create_submission(&epoch)));

    let mut writers = Vec::new();
    for edge_index in 0..EDGE_COUNT {
        for address in addresses {
            let (link, _) = tls
                .connect(&SystemNetwork, address.parse::<SocketAddr>()?)
                .await?;
            let (mut reader, mut writer) = tokio::io::split(link);
            let entry = NodeEntry {
                group_name: format!("load{edge_index}"),
                server_index: 0,
                name: String::new(),
                is_core: false,
            };
            write_frame(
                &mut writer,
                &encode_message(&(entry, Lane::Control, LINK_TIMEOUT)),
            )
            .await?;
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
            writers.push(writer);
        }
    }
    println!("started");
    let (mut interval, writer_count) = (
        tokio::time::interval(Duration::from_secs(1) / rate),
        writers.len(),
    );
    // As under an attack, each proof goes to one core node.
    for (index, body) in bodies.into_iter().enumerate() {
        interval.tick().await;
        let message = RecordMessage {
            snapshot_id: None,
            sequence: 0,
            body,
        };
        write_frame(
            &mut writers[index % writer_count],
            &Channel::Records.encode(&message),
        )
        .await?;
    }
    Ok(())
}

fn create_submission(epoch: &VerifiedEpoch) -> RecordBody {
    let identity = SecretKey::from_bytes(&rand::random());
    let number = BlockId::new(epoch.number(), 0).get_chunk_number(0);
    let content = Content::new(
        epoch.stream(),
        ContentKind::Manifest,
        number,
        FORGERY[..].into(),
    );
    let statement = RelayStatement::new(&content);
    let accusation = Accusation {
        accused: identity.public_key(),
        statement,
        signature: statement.sign(epoch, &identity),
    };
    let proof = accusation.into_proof(epoch, Evidence::Manifest(FORGERY[..].into()));
    let ban = Ban {
        key: BanKey {
            peer_id: proof.accused,
            account: None,
            is_pardon: false,
        },
        proof: proof.to_bytes().into(),
        banned_at_unix_ms: None,
    };
    RecordBody::Submission(ban, None)
}
