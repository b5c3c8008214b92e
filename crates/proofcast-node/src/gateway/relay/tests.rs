use proofcast_proto::wire::IdentityProof;
use proofcast_proto::{Certificate, Role, SecretKey, StreamId};
use tokio::net::TcpListener;

use super::*;
use crate::read_frame;
use crate::tls::TlsServer;

const ID: ConnectionId = ConnectionId(1);
const BROWSER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1);

fn create_key() -> SecretKey {
    SecretKey::from_bytes(&[1; 32])
}

fn get_stream() -> StreamId {
    StreamId::from_root_key(create_key().public_key())
}

fn create_proof() -> IdentityProof {
    IdentityProof::sign(get_stream(), &create_key(), &[0; 32])
}

fn encode_introduction(address: SocketAddr) -> Bytes {
    let proof = create_proof();
    encode_message(&Introduction { address, proof })
}

/// Sends `messages` on an open connection. Returns the keys for the browser, and the splitter's frames.
async fn relay_messages(messages: &[BrowserMessage]) -> (ConnectionKeys, Vec<Bytes>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, key) = (listener.local_addr().unwrap(), create_key());
    let link = format!("proofcast://{address}/{}", key.public_key());
    let mut tasks = JoinSet::new();
    let gateway = Gateway::new(&link.parse().unwrap(), Vec::new(), &mut tasks);
    let mut relay = BrowserRelay::new(gateway.into(), BROWSER_ADDRESS)
        .await
        .unwrap();
    relay.open_connection(ID, address);
    let certificate = Certificate::issue(&key, Role::Splitter, key.public_key());
    let server = TlsServer::new(get_stream(), &key, &certificate, Default::default());
    let (mut stream, _) = server
        .accept(listener.accept().await.unwrap().0)
        .await
        .unwrap();
    let (id, update) = relay.updates.recv().await.unwrap();
    relay.handle_update(id, update);

    relay
        .handle_batch(Message::Binary(encode_message(&messages)))
        .await
        .unwrap();
    relay.connections.clear();
    let mut frames = Vec::new();
    while let Ok(frame) = read_frame(&mut stream, MAX_QUEUED_SIZE).await {
        frames.push(frame.into());
    }
    (relay.outbox_keys.clone(), frames)
}

#[tokio::test]
async fn browser_cannot_write_the_introduction() {
    let forged = encode_introduction(([198, 51, 100, 1], 1).into());
    let messages = [
        BrowserMessage::Control(ID, forged),
        BrowserMessage::Identify(ID, create_proof()),
    ];
    assert_eq!(relay_messages(&messages).await.1, Vec::<Bytes>::new());
}

#[tokio::test]
async fn gateway_introduces_a_browser_once_and_names_the_splitter_key() {
    let (identify, join) = (
        BrowserMessage::Identify(ID, create_proof()),
        Bytes::from("join"),
    );
    let messages = [
        identify.clone(),
        BrowserMessage::Control(ID, join.clone()),
        identify,
    ];
    let (keys, frames) = relay_messages(&messages).await;
    assert_eq!(keys, [(ID, create_key().public_key())]);
    assert_eq!(frames, [encode_introduction(BROWSER_ADDRESS), join]);
}
