use std::sync::Arc;
use std::time::Duration;

use proofcast_node::network::{DatagramSocket, StreamListener, Transmit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::*;
use crate::history::Event;
use crate::net::clock::StreamClock;
use crate::plan::{Node, Plan};
use crate::scenario::Scenario;

type TestNetwork = ShapedNetwork<LoopbackTransport>;

struct Fixture {
    host: TestNetwork,
    peers: [TestNetwork; 2],
    host_address: SocketAddr,
    _port: PortReservation,
}

fn create_fixture(link_fields: &str) -> Fixture {
    let text = format!(
        "schema_version = 1\nname = 'test'\nduration_s = 20\nwarmup_s = 2\n\
         population.initial_honest_count = 2\n\
         [[link_classes]]\nname = 'home'\nshare = 1.0\nuplink_kbps = 4000\ndownlink_kbps = 50000\n{link_fields}"
    );
    let plan = Arc::new(Plan::new(Scenario::parse(&text).unwrap()));
    let (clock, reservation) = (
        StreamClock::new(Time::ZERO),
        PortReservation::new().unwrap(),
    );
    let create_network = |node| ShapedNetwork {
        link: AccessLink::new(&plan, node, clock),
        transport: LoopbackTransport {
            plan: plan.clone(),
            node,
            port: reservation.port,
        },
    };
    Fixture {
        host: create_network(Node::Host(0)),
        peers: [Node::Peer(0), Node::Peer(1)].map(create_network),
        host_address: plan.hosts[0].address,
        _port: reservation,
    }
}

async fn receive_datagram(socket: &mut impl DatagramSocket) -> (SocketAddr, Vec<u8>) {
    loop {
        let mut first = None;
        socket.receive_batch(|source, payload| {
            first = first.take().or(Some((source, payload.to_vec())))
        });
        match first {
            Some(datagram) => return datagram,
            None => socket.wait_readable().await,
        }
    }
}

#[tokio::test]
async fn datagram_crosses_both_links_and_the_nat_drops_a_stranger() {
    let Fixture {
        host,
        peers,
        host_address,
        _port,
    } = create_fixture("delay_ms = 60\nnat = 'port_restricted'");
    let [mut server, mut client, mut stranger] = [&host, &peers[0], &peers[1]]
        .map(|network| network.bind_socket(host_address, 1 << 20).unwrap());
    let largest = vec![7; proofcast_proto::wire::MAX_DATAGRAM_SIZE];
    let forgery = Some((
        proofcast_proto::PublicKey([255; 32]),
        proofcast_proto::ChunkNumber(u64::MAX),
    ));
    peers[0]
        .link
        .lock_state()
        .annotations
        .push_back(Annotation {
            spoofed_source: None,
            forgery,
        });
    let sent_at = host.link.clock.now();
    client.send_batch(&[Transmit {
        destination: host_address,
        payload: largest.clone(),
    }]);
    let (destination, payload) = receive_datagram(&mut server).await;
    assert!(host.link.clock.now() - sent_at >= Duration::from_millis(60 + 5));
    assert_eq!(
        host.transport.plan.find_node(destination),
        Some(Node::Peer(0))
    );
    assert_eq!(
        (payload, host.link.lock_state().delivered_forgery),
        (largest, forgery)
    );

    stranger.send_batch(&[Transmit {
        destination,
        payload: vec![1],
    }]);
    tokio::time::sleep(Duration::from_millis(100)).await;
    server.send_batch(&[Transmit {
        destination,
        payload: vec![2],
    }]);
    assert_eq!(receive_datagram(&mut client).await, (host_address, vec![2]));
}

#[tokio::test]
async fn address_outside_the_plan_is_unreachable() {
    let fixture = create_fixture("");
    let outsider = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    outsider
        .set_read_timeout(Some(Duration::from_millis(100)))
        .unwrap();
    let destination = outsider.local_addr().unwrap();
    let mut socket = fixture.peers[0].bind_socket(destination, 1 << 20).unwrap();
    socket.send_batch(&[Transmit {
        destination,
        payload: vec![1],
    }]);
    assert!(outsider.recv(&mut [0; 200]).is_err());

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let error = fixture.peers[0]
        .connect_stream(listener.local_addr().unwrap())
        .await
        .unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::HostUnreachable);
}

async fn open_connection(fixture: &Fixture) -> (DuplexStream, DuplexStream) {
    let mut listener = fixture.host.bind_listener(fixture.host_address).unwrap();
    let client = fixture.peers[0]
        .connect_stream(fixture.host_address)
        .await
        .unwrap();
    let (server, address) = listener.accept_stream().await.unwrap();
    assert_eq!(
        fixture.host.transport.plan.find_node(address),
        Some(Node::Peer(0))
    );
    (client, server)
}

#[tokio::test]
async fn connection_on_a_lossy_link_delivers_in_order_at_the_link_rate() {
    let fixture = create_fixture("delay_ms = 5\njitter_ms = 20\nloss_ratio = 0.05");
    let (mut client, mut server) = open_connection(&fixture).await;
    let expected: Vec<u8> = (0..200_000).map(|index| (index % 251) as u8).collect();
    let started_at = fixture.host.link.clock.now();
    let mut received = Vec::new();
    let send = async {
        client.write_all(&expected).await?;
        client.shutdown().await
    };
    tokio::try_join!(send, server.read_to_end(&mut received)).unwrap();
    assert!(received == expected);
    assert!(fixture.host.link.clock.now() - started_at >= Duration::from_millis(400));
}

#[tokio::test]
async fn power_loss_does_not_close_a_connection() {
    let fixture = create_fixture("");
    let (client, mut server) = open_connection(&fixture).await;
    let link = &fixture.peers[0].link;
    link.lock_state()
        .connection_loss_times
        .push(link.clock.now());
    drop(client);
    assert!(
        timeout(Duration::from_millis(300), server.read_u8())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn cache_proxy_applies_the_downlink_and_counts_the_cache_bytes() {
    const BODY_SIZE: usize = 20_000;
    let link = create_fixture("delay_ms = 60").peers[0].link.clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/base", listener.local_addr().unwrap());
    let cache = Cache::resolve_url(&url.parse().unwrap()).await.unwrap();
    link.lock_state().external_servers.cache = Some(cache.address);
    let network = ShapedNetwork {
        link: link.clone(),
        transport: DirectTransport::new(link.clock, &[]),
    };
    let proxy = cache.start_proxy(network).unwrap();
    let proxy_url = proxy.url.to_string();
    let proxy_address = proxy_url["http://".len()..].strip_suffix("/base").unwrap();

    let started_at = link.clock.now();
    let mut client = TcpStream::connect(proxy_address).await.unwrap();
    let (mut server, _) = listener.accept().await.unwrap();
    server.write_all(&[7; BODY_SIZE]).await.unwrap();
    client.read_exact(&mut [0; BODY_SIZE]).await.unwrap();
    // The handshake's round trip and one more downlink delay.
    assert!(link.clock.now() - started_at >= Duration::from_millis(3 * 60));
    let mut state = link.lock_state();
    assert_eq!(state.take_splitter_traffic(), None);
    let Event::Traffic(traffic) = state.take_traffic(link.clock.now()).event else {
        panic!("expected Event::Traffic");
    };
    assert!(traffic.cache_bytes > BODY_SIZE as u64);
}

#[test]
fn packets_of_an_external_splitter_count_as_host_traffic_even_if_lost() {
    let link = create_fixture("loss_ratio = 0.9").peers[0].link.clone();
    let [splitter, teammate] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let mut state = link.lock_state();
    state.external_servers.splitters = Arc::new([splitter].into_iter().collect());
    for source in [splitter, teammate] {
        state.receive_datagram(Time::ZERO, source, 1_000);
        state.transmit_segment(Time::ZERO, crate::scenario::Direction::Downlink, source, 50);
    }
    let record = state.take_splitter_traffic().unwrap();
    let expected = crate::history::Traffic {
        sent_datagram_bytes: 1_000,
        sent_control_bytes: 50,
        ..Default::default()
    };
    assert_eq!(
        (record.node, record.event),
        (Node::Host(0), Event::Traffic(expected))
    );
}
