use std::num::NonZeroU64;

use bytes::Bytes;

use super::*;
use crate::*;

const ISSUED_AT_UNIX_S: u64 = 1_800_000_000;
const EPOCH: Epoch = Epoch(7);

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes(&[seed; 32])
}

/// Keys 1, 2 and 3 are the root, splitter and epoch keys.
fn create_epoch(expires_at_unix_s: u64) -> VerifiedEpoch {
    let [root, splitter, key] = [1, 2, 3].map(create_key);
    let stream = StreamId::from_root_key(root.public_key());
    let expiry = NonZeroU64::new(expires_at_unix_s);
    let certificate =
        Certificate::issue_with_expiry(&root, Role::Splitter, splitter.public_key(), expiry);
    EpochCertificate::issue(
        stream,
        &splitter,
        certificate,
        EPOCH,
        EPOCH,
        key.public_key(),
    )
    .verify(stream)
    .unwrap()
}

fn seal_block(epoch: &VerifiedEpoch, media_size: usize, is_encrypted: bool) -> SealedBlock {
    let header = BlockHeader {
        block: BlockId::new(EPOCH, 5),
        position: 0,
        has_discontinuity: false,
        sealed_at: Time::ZERO,
        age_ms: 0,
    };
    let media = vec![0x47; media_size].into();
    let key = BlockKeySchedule::new(&[9; 32], epoch.stream())
        .derive_key(epoch.certificate().key, header.block);
    let key = is_encrypted.then_some(&key);
    SealedBlock::seal_with_key(epoch.stream(), &create_key(3), key, header, media, 2)
}

fn sign_document(epoch: &VerifiedEpoch) -> Bytes {
    let document = LiveDocument {
        history: Default::default(),

        match_times: Default::default(),
        certificate: epoch.certificate().clone(),
        match_number: MatchNumber(1),
        issued_at_unix_s: ISSUED_AT_UNIX_S,
        issued_at: Time::ZERO,
        delivery: DeliveryParameters::default(),
        first_block: BlockId::new(EPOCH, 0),
        first_position: 0,
        start_block: BlockId::new(EPOCH, 3),
        start_block_sealed_at: Time::ZERO,
        startup_header: Default::default(),
        next_block: BlockId::new(EPOCH, 6),
        end_position: Some(1),
    };
    document.sign(epoch.stream(), &create_key(3))
}

fn flip_last_bit(body: &[u8]) -> Bytes {
    let mut body = body.to_vec();
    *body.last_mut().unwrap() ^= 1;
    body.into()
}

#[test]
fn only_canonical_paths_and_their_aliases_parse() {
    let stream = create_epoch(0).stream();
    let block = CachePath::Block(BlockId::new(EPOCH, 5));
    for path in [block, CachePath::Live, CachePath::LiveOfLineage(EPOCH)] {
        assert_eq!(CachePath::parse(stream, &path.to_path(stream)), Some(path));
        let alias = path.to_retry_path(stream, Some(u32::MAX));
        for text in [&alias, alias.strip_suffix(".bin").unwrap()] {
            assert_eq!(CachePath::parse(stream, text), Some(path));
        }
        let other_stream = stream.with_name("final".parse().unwrap());
        assert_eq!(CachePath::parse(other_stream, &path.to_path(stream)), None);
    }
    for name in [
        "7/05.block",
        "7/+5.block",
        "7/67108864.block",
        "7/5-01.block",
        "7/5.ts",
        "7/5",
        "07.live",
    ] {
        let path = format!("{}/{name}", CachePath::format_prefix(stream));
        assert_eq!(CachePath::parse(stream, &path), None, "{name}");
    }
}

#[test]
fn every_range_decodes_from_a_partial_and_from_a_whole_body() {
    let epoch = create_epoch(u64::MAX);
    let certificate = EpochCertificate {
        stream_name: "x".repeat(64).parse().unwrap(),
        epoch: Epoch(u32::MAX),
        lineage: Epoch(u32::MAX),
        ..epoch.certificate().clone()
    };
    for media_size in [
        0,
        2 * CHUNK_SIZE + PACKET_SIZE,
        MAX_BLOCK_CHUNKS * CHUNK_SIZE,
    ] {
        for is_encrypted in [false, true] {
            let (block, stream) = (seal_block(&epoch, media_size, is_encrypted), epoch.stream());
            let (body, count) = (
                BlockObject::encode(&certificate, &block),
                block.data_count(),
            );
            let has_plaintext = body.windows(8).any(|window| window == [0x47; 8]);
            assert_eq!(has_plaintext, media_size > 0 && !is_encrypted);
            assert_eq!(body[7], 2 + u8::from(is_encrypted && media_size > 0));
            assert!(body.len() <= MAX_BODY_SIZE);
            assert_eq!(
                BlockObject::parse(&body).unwrap().certificate(),
                &certificate
            );
            let mut fetch = BlockFetch::for_whole_block(block.header.block);
            let contents = fetch.decode_response(stream, &body, false).unwrap();
            assert_eq!(contents[0], block.create_manifest_content(stream, 0));
            assert_eq!(contents[1..], block.chunks[..count]);
            for chunks in (0..count).flat_map(|index| [index..index + 1, index..count]) {
                fetch.chunks = Some(chunks.clone());
                let range = fetch.get_byte_range(is_encrypted).unwrap();
                for response in [&body.slice(range.start..range.end.min(body.len())), &body] {
                    let contents = fetch
                        .decode_response(stream, response, is_encrypted)
                        .unwrap();
                    assert_eq!(contents, block.chunks[chunks.clone()]);
                }
            }
        }
    }
}

/// Returns the data chunks of a stored body, each verified against the root key of `stream`.
fn verify_stored_body(stream: StreamId, body: &'static [u8]) -> Vec<Content> {
    let body = Bytes::from_static(body);
    let object = BlockObject::parse(&body).unwrap();
    let epoch = object.certificate().verify(stream).unwrap();
    let block = object.manifest().header().block;
    let manifest_bytes = object.manifest().as_bytes().clone();
    let manifest = VerifiedManifest::verify(&epoch, block, manifest_bytes).unwrap();
    let fetch = BlockFetch::for_whole_block(block);
    let chunks = (fetch.decode_response(stream, &body, false).unwrap()).split_off(1);
    for chunk in &chunks {
        manifest.verify_chunk(chunk.clone()).unwrap();
    }
    chunks
}

#[test]
fn block_that_release_0_2_0_served_verifies() {
    let root_key = "04bad5dc01a7eb960314b9694cfcb7b5ad11d73530010f707b748f2d5c619e9a";
    let stream = StreamId::from_root_key(root_key.parse().unwrap());
    let body = include_bytes!("../../tests/fixtures/version_2.block");
    assert_eq!(verify_stored_body(stream, body).len(), 2);
}

#[test]
fn encrypted_block_of_release_0_3_0_verifies_and_decrypts() {
    let epoch = create_epoch(u64::MAX);
    let body = include_bytes!("../../tests/fixtures/version_3.block");
    let key = BlockKeySchedule::new(&[9; 32], epoch.stream())
        .derive_key(epoch.certificate().key, BlockId::new(EPOCH, 5));
    let media = (verify_stored_body(epoch.stream(), body).into_iter())
        .flat_map(|chunk| key.decrypt_chunk(chunk.number(), chunk.payload()).unwrap());
    assert_eq!(Vec::from_iter(media), [0x47; CHUNK_SIZE + PACKET_SIZE]);
}

#[test]
fn stale_and_truncated_blocks_are_rejected() {
    let epoch = create_epoch(0);
    let body = BlockObject::encode(
        epoch.certificate(),
        &seal_block(&epoch, 2 * CHUNK_SIZE, false),
    );
    let get_error = |length, sequence| {
        let fetch = BlockFetch::for_whole_block(BlockId::new(EPOCH, sequence));
        (fetch.decode_response(epoch.stream(), &body.slice(..length), false)).err()
    };
    assert_eq!(get_error(body.len(), 6), Some(BodyError::WrongBlock));
    assert!((0..body.len()).all(|length| get_error(length, 5).is_some()));
}

#[test]
fn live_document_must_be_recent_and_from_a_trusted_key() {
    let epoch = create_epoch(ISSUED_AT_UNIX_S + 20);
    let (body, mut revocations) = (sign_document(&epoch), RevocationList::new(epoch.stream()));
    let get_error = |body: &[u8], revocations: &RevocationList, age_s: u64| {
        VerifiedLiveDocument::verify(body, revocations, ISSUED_AT_UNIX_S + age_s).err()
    };
    assert_eq!(get_error(&body, &revocations, 20), None);
    assert_eq!(
        get_error(&body, &revocations, 21),
        Some(BodyError::ExpiredCertificate)
    );
    assert_eq!(
        get_error(&body, &revocations, 31),
        Some(BodyError::Stale { age_s: 31 })
    );
    // The two empty fields of `match_times` follow `end_position`.
    let altered = [&flip_last_bit(&body[..body.len() - 2])[..], &[0, 0]].concat();
    let error = get_error(&altered, &revocations, 0);
    assert_eq!(error, Some(KeyError::InvalidSignature.into()));
    let other_stream = RevocationList::new(epoch.stream().with_name("final".parse().unwrap()));
    assert_eq!(
        get_error(&body, &other_stream, 0),
        Some(KeyError::WrongStream.into())
    );
    revocations.insert_revocation(Revocation::issue(
        &create_key(1),
        create_key(2).public_key(),
    ));
    assert_eq!(
        get_error(&body, &revocations, 0),
        Some(KeyError::Revoked.into())
    );
}

#[test]
fn link_carries_only_a_valid_cdn_url() {
    let key = create_key(1).public_key();
    for (url, is_loopback) in [
        ("https://cdn.example.com/live/final", Some(false)),
        ("http://cdn.example.com:8080", Some(false)),
        ("http://127.0.0.1.example.com", Some(false)),
        ("http://[::1]", Some(true)),
        ("http://127.0.0.1:8080", Some(true)),
        ("https://user:secret@cdn.example.com", None),
        ("https://cdn.example.com/live?token=1", None),
        ("https://cdn.example.com:0", None),
        ("ftp://cdn.example.com", None),
        ("", None),
    ] {
        let text = format!("proofcast://example.com:7000/{key}/final#cdn={url}");
        let link = text.parse::<StreamLink>().ok();
        assert!(link.iter().all(|link| link.to_string() == text));
        let actual = link.map(|link| link.cdn_url.unwrap().is_loopback());
        assert_eq!(actual, is_loopback, "{url}");
    }
}
