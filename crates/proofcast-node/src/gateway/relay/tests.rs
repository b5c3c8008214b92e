use std::net::Ipv4Addr;

use proofcast_proto::wire::IdentityProof;
use proofcast_proto::{Certificate, Role, SecretKey, StreamId};
use tokio::net::TcpListener;

use super::*;
use crate::gateway::SplitterNames;
use crate::network::names::tests::ScriptedResolver;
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

fn take_batch(relay: &mut BrowserRelay) -> Vec<GatewayMessage> {
    let (batch, _) = relay
        .outbox
        .poll_transmit(relay.gateway.clock.now())
        .unwrap();
    decode_message(&batch).unwrap()
}

/// Sends `messages` on an open connection. Returns the keys for the browser, and the splitter's frames.
async fn relay_messages(
    messages: &[BrowserMessage],
) -> (Vec<(ConnectionId, PublicKey)>, Vec<Bytes>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, key) = (listener.local_addr().unwrap(), create_key());
    let link = format!("proofcast://{address}/{}", key.public_key());
    let mut tasks = JoinSet::new();
    let gateway = Gateway::new(&link.parse().unwrap(), Vec::new(), &mut tasks);
    let mut relay = BrowserRelay::new(gateway.into(), BROWSER_ADDRESS).unwrap();
    relay.open_connection(ID, address, None);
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
    let keys = take_batch(&mut relay)
        .into_iter()
        .filter_map(|message| match message {
            GatewayMessage::Challenge {
                id, splitter_key, ..
            } => Some((id, splitter_key)),
            _ => None,
        });
    (keys.collect(), frames)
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

/// Returns a relay whose link has one name, for which each lookup gives the next of `answers`.
async fn create_relay(answers: Vec<Vec<SocketAddr>>, tasks: &mut JoinSet<()>) -> BrowserRelay {
    let resolver = ScriptedResolver::new(answers.into_iter().map(Some).collect());
    let link = format!("proofcast://127.0.0.1:1/{}", create_key().public_key());
    let gateway = Gateway {
        splitter_names: SplitterNames::new(resolver, &["splitter:7".to_owned()], tasks),
        ..Gateway::new(&link.parse().unwrap(), Vec::new(), tasks)
    };
    while gateway.splitter_names.list_addresses().count() == 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    BrowserRelay::new(gateway.into(), BROWSER_ADDRESS).unwrap()
}

#[tokio::test]
async fn datagrams_pass_in_both_address_families() {
    let mut splitters = vec![UdpSocket::bind("127.0.0.1:0").await.unwrap()];
    // A host without IPv6 checks the other family only.
    splitters.extend(UdpSocket::bind("[::1]:0").await);
    let addresses = Vec::from_iter(splitters.iter().map(|socket| socket.local_addr().unwrap()));
    let mut tasks = JoinSet::new();
    let mut relay = create_relay(vec![addresses.clone()], &mut tasks).await;
    for (splitter, address) in splitters.iter().zip(addresses) {
        assert!(relay.is_splitter(address));
        relay.send_datagram(address, b"ping").await;
        let (_, source) = splitter.recv_from(&mut [0; 4]).await.unwrap();
        splitter.send_to(b"pong", source).await.unwrap();
        relay.socket.readable().await.unwrap();
        relay.receive_datagrams();
        let expected = GatewayMessage::Datagram(address, "pong".into());
        assert_eq!(take_batch(&mut relay).last(), Some(&expected));
    }
}

#[tokio::test]
async fn ipv6_is_offered_only_while_ipv4_fails() {
    let [ipv4, ipv6] = ["127.0.0.1:7", "[::1]:7"].map(|text| text.parse().unwrap());
    let mut tasks = JoinSet::new();
    let relay = create_relay(vec![vec![ipv6, ipv4]], &mut tasks).await;
    let (names, now) = (&relay.gateway.splitter_names, relay.gateway.clock.now());
    names.record_attempt(now, ipv4);
    assert_eq!(names.list_join_addresses(now), [ipv4]);
    let later = now + Duration::from_secs(1);
    assert_eq!(names.list_join_addresses(later), [ipv4, ipv6]);
    names.record_success(ipv4);
    assert_eq!(names.list_join_addresses(later), [ipv4]);
}

#[tokio::test]
async fn moved_name_is_followed_on_demand_and_its_old_address_stays_usable() {
    let [old, new, other] = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 7)));
    let mut tasks = JoinSet::new();
    let mut relay = create_relay(vec![vec![old], vec![new]], &mut tasks).await;
    let lookup = async {
        while !relay.is_splitter(new) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    // Half of the interval between lookups that nobody has requested.
    timeout(Duration::from_secs(5), lookup).await.unwrap();
    assert!(relay.is_splitter(old));
    let batch = encode_message(&vec![BrowserMessage::Connect(ID, other)]);
    relay.handle_batch(Message::Binary(batch)).await.unwrap();
    let expected = [
        GatewayMessage::Closed(ID),
        GatewayMessage::Splitters(vec![new]),
    ];
    assert_eq!(take_batch(&mut relay)[1..], expected);
}

#[tokio::test]
async fn session_reaches_the_splitter_and_its_refusal_the_browser() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, key) = (listener.local_addr().unwrap(), create_key());
    let link = format!("proofcast://{address}/{}", key.public_key());
    let mut tasks = JoinSet::new();
    let gateway = Gateway::new(&link.parse().unwrap(), Vec::new(), &mut tasks);
    let mut relay = BrowserRelay::new(gateway.into(), BROWSER_ADDRESS).unwrap();
    let batch = vec![BrowserMessage::ConnectAsMember(ID, address, SessionId(7))];
    (relay
        .handle_batch(Message::Binary(encode_message(&batch)))
        .await)
        .unwrap();
    let certificate = Certificate::issue(&key, Role::Splitter, key.public_key());
    let server = TlsServer::new(get_stream(), &key, &certificate, Default::default());
    let pending = (server.read_hello(listener.accept().await.unwrap().0).await).unwrap();
    assert_eq!(
        pending.claim(),
        crate::tls::ClientClaim::Viewer(Some(SessionId(7)))
    );
    pending.refuse(Duration::from_millis(400)).await.unwrap();
    let (id, update) = relay.updates.recv().await.unwrap();
    relay.handle_update(id, update);
    let retry_after_ms = 400;
    assert!(take_batch(&mut relay).contains(&GatewayMessage::Refused { id, retry_after_ms }));
}
