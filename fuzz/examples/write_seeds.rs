//! Writes each target's seeds to `corpus/TARGET`, from the test fixtures and a recorded broadcast.
//! They are generated so that they follow the wire format.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

// Defines the coverage callbacks of the instrumented crates.
use libfuzzer_sys as _;
use proofcast_fuzz::network::{Network, get_viewer_address};
use proofcast_fuzz::{ATTESTED_PROOF, LINK, PROOF, RECORD_SEPARATOR, route};
use proofcast_media::{DEMO_CLIP, PACKET_SIZE, PesHeader, split_packets};
use proofcast_proto::cache::{BlockObject, CachePath, LiveDocument};
use proofcast_proto::wire::{Message, encode_message};
use proofcast_proto::{
    ChunkNumber, ContentKind, EpochCertificate, Evidence, Manifest, Proof, SealedBlock, SecretKey,
};
use proofcast_splitter::SplitterEvent;
use proofcast_viewer::ViewerEvent;

/// The start of the clip: its service table, PAT, PMT and first keyframe.
const CLIP_PREFIX: &[u8] = DEMO_CLIP.split_at(12 * PACKET_SIZE).0;

/// The PIDs of the clip's PAT and PMT.
const TABLE_PIDS: [u16; 2] = [0, 0x1000];

const URLS: [&str; 9] = [
    "udp://192.0.2.7@232.0.0.1?localaddr=10.0.0.1&fifo_size=1",
    "udp://@239.0.0.1:5000?pkt_size=1316&ttl=4&broadcast=0",
    "srt://example.com:9000?latency=200000&pbkeylen=32&transtype=live",
    "udp://127.0.0.1:5000",
    "rtp://@232.0.0.1:5000?allow=192.0.2.7,10.0.0.0/8&interface=10.0.0.1&pkt_size=1316",
    "srt://[::]:9000?mode=listener&passphrase=0123456789&streamid=a&latency_ms=120",
    "https://user:password@example.com/live.ts?token=secret",
    "file:///srv/match.ts?loop=true",
    "match.ts?loop",
];

fn main() -> io::Result<()> {
    write_fixture_seeds()?;
    write_media_seeds()?;
    write_broadcast_seeds(&record_broadcast())
}

fn write_fixture_seeds() -> io::Result<()> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates");
    let read_fixture =
        |name| fs::read(crates.join("proofcast/tests/fixtures/version-1").join(name));
    let proof = Proof::from_bytes(PROOF).expect("the fixture is a valid proof");
    let Evidence::Manifest(manifest) = &proof.evidence else {
        unreachable!("a version 1 proof holds a manifest")
    };
    write_seeds("proof", [PROOF, ATTESTED_PROOF, manifest])?;
    write_cache_seeds(&proof.epoch, manifest)?;
    write_seeds("certificate", [proof.epoch.splitter.to_bytes()])?;
    write_seeds(
        "stream_link",
        [
            LINK.to_string(),
            format!("{}#cdn=https://cdn.example.com:8443/live", *LINK),
        ],
    )?;
    write_seeds("spool_line", ["01".repeat(90)])?;
    write_seeds("input_url", URLS)?;
    write_seeds("etcd_segment", [[&[2; 49][..], &[3; 81]].concat()])?;
    write_seeds(
        "key_file",
        [read_fixture("identity.key")?, read_fixture("monitor.cert")?],
    )?;
    let ticket = fs::read(crates.join("proofcast-node/fixtures/tickets/EdDSA.jwt"))?;
    write_seeds("ticket", [ticket.trim_ascii()])?;
    let commented_config = format!(
        include_str!("../../crates/proofcast-node/src/config/splitter.toml"),
        stream = format_args!("'{}'", LINK.stream.root_key()),
        stream_name = "'final'",
        cdn_url_line = "cdn_url = 'https://cdn.example.com'",
        splitters = "['splitter1.example.com:7000']",
        store = "'etcd://192.0.2.1:2379,[2001:db8::1]:2379'",
    );
    write_seeds(
        "config_file",
        [read_fixture("splitter.toml")?, commented_config.into()],
    )
}

fn write_cache_seeds(certificate: &EpochCertificate, manifest: &[u8]) -> io::Result<()> {
    let manifest = Manifest::parse(manifest.to_vec().into()).expect("the fixture is well-formed");
    let header = *manifest.header();
    let key = SecretKey::from_bytes(&[0xab; 32]);
    let block = SealedBlock::seal(LINK.stream, &key, header, CLIP_PREFIX.into(), 0);
    let document = LiveDocument {
        history: Default::default(),

        match_times: Default::default(),
        certificate: certificate.clone(),
        match_number: Default::default(),
        issued_at_unix_s: 0,
        issued_at: header.sealed_at,
        delivery: Default::default(),
        first_block: header.block,
        first_position: 0,
        start_block: header.block,
        start_block_sealed_at: header.sealed_at,
        startup_header: Default::default(),
        next_block: header.block,
        end_position: None,
    };
    write_seeds(
        "cache_body",
        [
            CachePath::Block(header.block).to_path(LINK.stream).into(),
            BlockObject::encode(certificate, &block),
            document.sign(LINK.stream, &key),
        ],
    )
}

fn write_media_seeds() -> io::Result<()> {
    write_seeds("mpeg_ts", [CLIP_PREFIX])?;
    // The first packet of each frame or group of audio frames, 100 ms after the previous one.
    let frames = split_packets(DEMO_CLIP).filter_map(|packet| {
        let header_size = PesHeader::parse_bytes(packet.payload())?.size();
        Some(
            [
                &[packet.pid() as u8, 5],
                packet.payload().get(header_size..)?,
            ]
            .concat(),
        )
    });
    let frames = Vec::from_iter(frames.skip(50).take(80)).join(RECORD_SEPARATOR);
    write_seeds(
        "remux",
        [&frames[..], b"/hls/0/media.m3u8?_HLS_msn=1&_HLS_part=0"],
    )?;
    write_seeds(
        "response_overlap",
        [[b"A\x01QB\x02\x31".as_slice(), b"QB\x02\x31\x03RC"].join(RECORD_SEPARATOR)],
    )?;
    // For each codec, the units before a keyframe's slice, and that slice.
    let keyframes: [(&[u8], &[u8]); 3] = [
        (
            b"\0\0\x01\x67\x64\0\x1f\xac\0\0\x01\x68\xee\0\0\x01\x06\x06\x01\xc4\x80",
            b"\0\0\x01\x65\x88",
        ),
        (
            b"\0\0\x01\x40\x01\x0c\0\0\x01\x42\x01\x01profilelevel\xa0\0\0\x01\x44\x01\xc1",
            b"\0\0\x01\x26\x01\x80",
        ),
        (
            b"\0\0\x01\xb3\x2d\x02\x40\0\0\x01\xb5\x14\x8a",
            b"\0\0\x01\xb8\0\x08\0\0\x01\0\0\x0f",
        ),
    ];
    write_seeds(
        "video_units",
        keyframes.map(|(prefix, slice)| [prefix, slice, RECORD_SEPARATOR, slice].concat()),
    )?;
    let datagrams = (0..)
        .zip(CLIP_PREFIX.chunks(PACKET_SIZE))
        .map(|(sequence, packet)| {
            [&[0x80, 33, 0, sequence, 0, 0, 0, 0, 0, 0, 0, 1], packet].concat()
        });
    let mut history = proofcast_proto::SourceHistory::default();
    split_packets(CLIP_PREFIX)
        .for_each(|packet| history.record_packet(history.end_index(), packet));
    write_seeds("source_history", [encode_message(&history).to_vec()])?;
    write_seeds("rtp", [Vec::from_iter(datagrams).join(RECORD_SEPARATOR)])?;
    let records = split_packets(CLIP_PREFIX).map(|packet| {
        let bytes = packet.as_bytes();
        if TABLE_PIDS.contains(&packet.pid()) {
            // Byte 7 is the size of the rest of the section, including its 4-byte CRC.
            &bytes[1..4 + usize::from(bytes[7])]
        } else {
            &bytes[1..64]
        }
    });
    write_seeds(
        "program_tables",
        [Vec::from_iter(records).join(RECORD_SEPARATOR)],
    )
}

/// Records repairs, an expulsion and a failover, continuing from the state that the targets start in.
fn record_broadcast() -> Network {
    let mut network = Network::start();
    network.is_dropped =
        |datagram| datagram.is_burst() && datagram.destination == get_viewer_address(1);
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let forgery = network.create_burst(0, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(0, 1, &forgery);
    let unissued_number = ChunkNumber(number.0 + (1 << 20));
    // Only viewer 0, the attacker of `member_messages`, forges. The keys are deterministic, so
    // another viewer's forgery in a seed would get that viewer banned in the target.
    let forgery = network.create_burst(0, ContentKind::Chunk, unissued_number, b"forged");
    network.send_to_viewer(0, 1, &forgery);
    network.run_for(500);
    network.active_index = 1;
    network.run_for(1_500);
    network
}

fn write_broadcast_seeds(network: &Network) -> io::Result<()> {
    // Each map keeps one message of each type.
    let (mut datagrams, mut requests) = (BTreeMap::new(), BTreeMap::new());
    let (mut replies, mut server_messages) = (BTreeMap::new(), BTreeMap::new());
    // The datagrams nearest to the targets' start name the blocks that are current there.
    let (earlier, later) = network.datagrams.split_at(Network::start().datagrams.len());
    for datagram in later.iter().rev().chain(earlier) {
        let signal_type = match &datagram.message {
            Message::Signal(signal) => Some(encode_message(signal)[0]),
            _ => None,
        };
        datagrams.insert((datagram.bytes[0], signal_type), &datagram.bytes[..]);
    }
    for event in network.viewers.iter().flat_map(|node| &node.events) {
        if let ViewerEvent::SendControl { message, .. } = event {
            requests.insert(message[0], &message[..]);
        }
    }
    for event in network.splitter_events.iter().rev() {
        match event {
            SplitterEvent::SendControl { message, .. } => replies.insert(message[0], &message[..]),
            // The size tells a standby's heartbeat from an active splitter's.
            SplitterEvent::SendServer { message, .. }
            | SplitterEvent::PublishGroup {
                record: message, ..
            } => {
                server_messages.insert((message[..2].to_vec(), message.len().ilog2()), &message[..])
            }
            _ => None,
        };
    }
    write_seeds("datagram", datagrams.values())?;
    write_seeds("control_message", requests.values().chain(replies.values()))?;
    // One input, because a standby accepts members only after a heartbeat.
    let server_input = Vec::from_iter(server_messages.into_values()).join(RECORD_SEPARATOR);
    write_seeds("edge_messages", [&server_input])?;
    write_seeds("server_messages", [server_input])?;
    let build_input = |routes: &[u8], message: &[u8]| {
        Vec::from_iter(routes.iter().map(|route| [&[*route], message].concat()))
            .join(RECORD_SEPARATOR)
    };
    let datagram_routes = [route::TO_TEAMMATE, route::TO_SPLITTER, route::TO_STANDBY];
    let request_routes = [
        route::ON_OWN_STREAM,
        route::ON_NEW_CONNECTION,
        route::FAILOVER,
    ];
    let datagram_inputs = datagrams
        .values()
        .map(|message| build_input(&datagram_routes, message));
    let request_inputs = requests
        .values()
        .map(|message| build_input(&request_routes, message));
    write_seeds("member_messages", datagram_inputs.chain(request_inputs))
}

fn write_seeds(target: &str, seeds: impl IntoIterator<Item: AsRef<[u8]>>) -> io::Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    fs::create_dir_all(&directory)?;
    seeds
        .into_iter()
        .enumerate()
        .try_for_each(|(index, seed)| fs::write(directory.join(format!("seed-{index}")), seed))
}
