use proofcast_proto::wire::{Link, Origin};
use proofcast_proto::{CHUNK_SIZE, ChunkNumber, ConnectionId, Content, SecretKey};

use super::*;

const DURATION_MS: u64 = 20_000;
const BLOCK_INTERVAL_MS: u64 = 160;

/// Both in milliseconds.
type RoundTripByTime = fn(u64) -> u64;

fn get_time(time_ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(time_ms)
}

fn get_stream() -> StreamId {
    StreamId::from_root_key(SecretKey::from_bytes(&[1; 32]).public_key())
}

/// The content's number is `time_ms`.
fn create_datagram(kind: ContentKind, time_ms: u64) -> Bytes {
    let payload = vec![0; CHUNK_SIZE].into();
    let content = Content::new(get_stream(), kind, ChunkNumber(time_ms), payload);
    let (message, mut datagram) = (Message::Direct { content }, Vec::new());
    Link::to_viewer(&[0; 32]).seal(Origin::Splitter, &message, &mut datagram);
    datagram.into()
}

fn create_media(kind: ContentKind, time_ms: u64) -> GatewayMessage {
    GatewayMessage::Datagram(([192, 0, 2, 1], 1).into(), create_datagram(kind, time_ms))
}

fn decode_batch(batch: &[u8]) -> Vec<GatewayMessage> {
    decode_message(batch).unwrap()
}

/// The times at which messages were pushed, each with its delay.
#[derive(Default)]
struct Deliveries {
    control: Vec<(u64, u64)>,
    manifests: Vec<(u64, u64)>,
    chunks: Vec<(u64, u64)>,
}

/// Pushes a block and a control message every 160 ms, into a path with an unbounded buffer.
fn simulate_path(
    stream_kbps: u64,
    path_kbps: u64,
    get_round_trip_ms: RoundTripByTime,
) -> Deliveries {
    let (mut outbox, mut deliveries) = (Outbox::new(get_stream()), Deliveries::default());
    let (mut path_idle_us, mut pongs) = (0, VecDeque::<(u64, Bytes)>::new());
    for time_ms in 0..DURATION_MS {
        let now = get_time(time_ms);
        if time_ms % BLOCK_INTERVAL_MS == 0 {
            for _ in 0..count_block_chunks(stream_kbps) {
                outbox.push_message(now, create_media(ContentKind::Chunk, time_ms));
            }
            outbox.push_message(now, create_media(ContentKind::Manifest, time_ms));
            outbox.push_message(now, GatewayMessage::Closed(ConnectionId(time_ms)));
        }
        while let Some((_, payload)) = pongs.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            assert!(outbox.handle_pong(now, &payload));
        }
        while let Some((batch, ping)) = outbox.poll_transmit(now) {
            path_idle_us =
                path_idle_us.max(time_ms * 1_000) + batch.len() as u64 * 8_000 / path_kbps;
            let round_trip_ms = get_round_trip_ms(time_ms);
            let arrival_ms = path_idle_us / 1_000 + round_trip_ms / 2;
            pongs.extend(ping.map(|payload| (arrival_ms + round_trip_ms / 2, payload)));
            for message in decode_batch(&batch) {
                let (list, pushed_ms) = match message {
                    GatewayMessage::Closed(id) => (&mut deliveries.control, id.0),
                    GatewayMessage::Datagram(_, bytes) => {
                        let message = Datagram::parse(get_stream(), &bytes).unwrap().message;
                        let content = message.content().unwrap();
                        match content.kind() {
                            ContentKind::Chunk => (&mut deliveries.chunks, content.number().0),
                            _ => (&mut deliveries.manifests, content.number().0),
                        }
                    }
                    other => panic!("{other:?} was not pushed"),
                };
                list.push((pushed_ms, arrival_ms - pushed_ms));
            }
        }
    }
    deliveries
}

fn count_block_chunks(kbps: u64) -> u64 {
    kbps * BLOCK_INTERVAL_MS / 8 / CHUNK_SIZE as u64
}

fn find_max_delay_ms(deliveries: &[(u64, u64)]) -> u64 {
    deliveries.iter().map(|entry| entry.1).max().unwrap()
}

#[test]
fn narrow_path_stays_full_and_delivers_nothing_late() {
    for path_kbps in [1_000, 1_800, 2_800] {
        let deliveries = simulate_path(3_000, path_kbps, |_| 80);
        let block_count = (DURATION_MS / BLOCK_INTERVAL_MS) as usize;
        assert_eq!(deliveries.control.len(), block_count);
        assert_eq!(deliveries.manifests.len(), block_count);
        let delays_ms =
            [&deliveries.control, &deliveries.chunks].map(|list| find_max_delay_ms(list));
        // Half a round trip, a window of twice the minimum or of a round trip plus 150 ms, and one batch.
        let max_flight_ms =
            40 + (64 * 1024 * 8 / path_kbps).max(80 + 150) + 16 * 1024 * 8 / path_kbps;
        assert!(
            delays_ms[0] < max_flight_ms && delays_ms[1] < max_flight_ms + 400,
            "{path_kbps} kb/s: {delays_ms:?}"
        );
        let capacity = count_block_chunks(path_kbps) as usize * block_count;
        assert!(
            deliveries.chunks.len() > capacity * 85 / 100,
            "{path_kbps} kb/s"
        );
    }
}

#[test]
fn wide_path_drops_nothing_once_the_window_has_grown() {
    let paths: [(u64, u64, RoundTripByTime); 5] = [
        (20_000, 0, |_| 0),
        (3_000, 0, |_| 80),
        (8_000, 1_000, |_| 80),
        (3_000, 3_000, |_| 300),
        // The route becomes longer.
        (
            3_000,
            9_000,
            |time_ms| if time_ms < 5_000 { 10 } else { 300 },
        ),
    ];
    for (index, (stream_kbps, start_ms, get_round_trip_ms)) in paths.into_iter().enumerate() {
        let period_ms = start_ms..DURATION_MS - 1_000;
        let block_count = (period_ms.clone())
            .filter(|time_ms| time_ms % BLOCK_INTERVAL_MS == 0)
            .count();
        let chunks = simulate_path(stream_kbps, 50_000, get_round_trip_ms).chunks;
        let chunk_count = chunks
            .iter()
            .filter(|entry| period_ms.contains(&entry.0))
            .count();
        assert_eq!(
            chunk_count,
            block_count * count_block_chunks(stream_kbps) as usize,
            "path {index}"
        );
    }
}

#[test]
fn control_messages_overtake_tunneled_media_without_any_pong() {
    let (mut outbox, id) = (Outbox::new(get_stream()), ConnectionId(1));
    let create_message = |message| GatewayMessage::Control(id, encode_message(&message));
    for _ in 0..100 {
        let tunnel = SplitterMessage::Tunnel(create_datagram(ContentKind::Chunk, 0));
        outbox.push_message(Time::ZERO, create_message(tunnel));
    }
    let batches = std::iter::from_fn(|| outbox.poll_transmit(Time::ZERO));
    assert!((20..30).contains(&batches.flat_map(|(batch, _)| decode_batch(&batch)).count()));
    let redirect = create_message(SplitterMessage::Redirect(Vec::new()));
    outbox.push_message(Time::ZERO, redirect.clone());
    let (batch, _) = outbox.poll_transmit(get_time(60_000)).unwrap();
    assert_eq!(decode_batch(&batch), [redirect]);
    assert!(!outbox.handle_pong(Time::ZERO, b"unsolicited"));
}
