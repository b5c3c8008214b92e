use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use proofcast_node::input::Input;
use sha2::{Digest, Sha256};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::ffmpeg::SECOND_SIZE;
use crate::support::*;

const BODY: &[u8] = DEMO_CLIP.split_at(200 * PACKET_SIZE).0;

async fn open_origin(credentials: &str) -> (TcpListener, Input) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let input = open_url(&format!(
        "http://{credentials}{}/live",
        listener.local_addr().unwrap()
    ))
    .unwrap();
    (listener, input)
}

async fn accept_request(listener: &TcpListener) -> HttpMessage {
    let (stream, _) = await_with_timeout(listener.accept()).await.unwrap();
    HttpMessage::read_head(stream).await
}

async fn send_response(request: &mut HttpMessage, head: &str, body: &[u8]) {
    let head = format!("HTTP/1.1 {head}\r\nConnection: close\r\n\r\n");
    request
        .stream
        .write_all(&[head.as_bytes(), body].concat())
        .await
        .unwrap();
}

async fn answer_request(listener: &TcpListener, head: &str, body: &[u8]) -> HttpMessage {
    let mut request = accept_request(listener).await;
    send_response(&mut request, head, body).await;
    request
}

#[tokio::test]
async fn http_input_reconnects_until_a_recording_completes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut input = open_url(&format!(
        "http://user:secret@{}/live?key=1",
        listener.local_addr().unwrap()
    ))
    .unwrap();
    let size = 20 * PACKET_SIZE;

    answer_request(&listener, "401 Unauthorized", b"").await;
    let head = answer_request(&listener, "503 Service Unavailable", b"")
        .await
        .head;
    assert!(
        head.starts_with("get /live?key=1 ") && head.contains("authorization: basic "),
        "{head}"
    );
    answer_request(&listener, "200 OK", &DEMO_CLIP[..size + 50]).await;
    answer_request(&listener, "200 OK\r\nContent-Length: 6", b"<html>").await;
    let _silent_connection = answer_request(&listener, "200 OK", &DEMO_CLIP[size..2 * size]).await;
    answer_request(
        &listener,
        &format!("200 OK\r\nContent-Length: {size}"),
        &DEMO_CLIP[2 * size..3 * size],
    )
    .await;

    assert!(receive_bytes(&mut input, usize::MAX).await == DEMO_CLIP[..3 * size]);
}

#[tokio::test]
async fn origin_may_respond_later_than_the_idle_timeout() {
    let (listener, mut input) = open_origin("").await;
    let mut request = accept_request(&listener).await;
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    send_response(&mut request, "200 OK", BODY).await;
    assert_receives(&mut input, BODY).await;
}

#[tokio::test]
async fn paused_response_continues_although_another_was_requested() {
    let (listener, mut input) = open_origin("").await;
    let (first_part, second_part) = BODY.split_at(BODY.len() / 2 + 50);
    let mut first = answer_request(&listener, "200 OK", first_part).await;
    let mut second = answer_request(&listener, "200 OK", first_part).await;
    first.stream.write_all(second_part).await.unwrap();
    assert_receives(&mut input, BODY).await;
    let result = await_with_timeout(tokio::io::AsyncReadExt::read_u8(&mut second.stream)).await;
    assert!(result.is_err(), "the second connection is still open");
}

#[tokio::test]
async fn overlap_of_chunked_responses_is_removed() {
    let (listener, mut input) = open_origin("").await;
    for range in [
        0..SECOND_SIZE + 50,
        PACKET_SIZE..SECOND_SIZE / 2,
        SECOND_SIZE / 2 + 9..2 * SECOND_SIZE,
    ] {
        let encode_chunk =
            |chunk: &[u8]| [format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat();
        let body = Vec::from_iter(DEMO_CLIP[range].chunks(1000).flat_map(encode_chunk));
        answer_request(&listener, "200 OK\r\nTransfer-Encoding: chunked", &body).await;
    }
    assert_receives(&mut input, &DEMO_CLIP[..2 * SECOND_SIZE]).await;
}

#[tokio::test]
async fn interrupted_recording_continues_with_a_range_request() {
    let (listener, mut input) = open_origin("").await;
    let size = BODY.len();
    let head = format!("200 OK\r\nAccept-Ranges: bytes\r\nContent-Length: {size}");
    answer_request(&listener, &head, &BODY[..5000]).await;
    let head = format!(
        "206 Partial Content\r\nContent-Range: bytes 5000-{}/{size}\r\nContent-Length: {}",
        size - 1,
        size - 5000
    );
    let request = answer_request(&listener, &head, &BODY[5000..]).await;
    assert!(
        request.head.contains("range: bytes=5000-\r\n"),
        "{}",
        request.head
    );
    assert!(receive_bytes(&mut input, usize::MAX).await == BODY);
}

#[tokio::test]
async fn digest_credentials_follow_a_redirect_only_within_their_origin() {
    let (listener, mut input) = open_origin("user:p%40ss@").await;
    let other_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let build_redirect = |target: &TcpListener| {
        format!(
            "302 Found\r\nLocation: http://{}/moved?a=1",
            target.local_addr().unwrap()
        )
    };
    let compute_hash = |text: &str| data_encoding::HEXLOWER.encode(&Sha256::digest(text));

    let challenge = "401 Unauthorized\r\nWWW-Authenticate: Negotiate\r\n\
                     WWW-Authenticate: Digest realm=\"origin\", nonce=\"abc\", qop=\"auth\", algorithm=SHA-256";
    for response in [build_redirect(&listener).as_str(), challenge] {
        let head = answer_request(&listener, response, b"").await.head;
        assert!(!head.contains("authorization"), "{head}");
    }
    let head = answer_request(&listener, &build_redirect(&other_listener), b"")
        .await
        .head;
    let client_nonce = head
        .split_once("cnonce=\"")
        .unwrap()
        .1
        .split_once('"')
        .unwrap()
        .0;
    let expected = compute_hash(&format!(
        "{}:abc:00000001:{client_nonce}:auth:{}",
        compute_hash("user:origin:p@ss"),
        compute_hash("GET:/moved?a=1")
    ));
    assert!(head.contains(&expected), "{head}");

    let head = answer_request(&other_listener, "200 OK", BODY).await.head;
    assert!(!head.contains("authorization"), "{head}");
    assert_receives(&mut input, BODY).await;
}

/// Padding has no anchor, so only the offset can show where such a recording continues.
fn build_padding(packet_count: u8) -> Vec<u8> {
    Vec::from_iter(
        (0..packet_count).flat_map(|index| [&[0x47, 0x1f, 0xff, 0x10][..], &[index; 184]].concat()),
    )
}

#[tokio::test]
async fn recording_keeps_its_offset_across_failed_requests_and_a_stall() {
    let (listener, mut input) = open_origin("").await;
    let (body, size) = (build_padding(60), 60 * PACKET_SIZE);
    let head = format!("200 OK\r\nAccept-Ranges: bytes\r\nContent-Length: {size}");
    answer_request(&listener, &head, &body[..5000]).await;
    accept_request(&listener).await;
    answer_request(&listener, "503 Service Unavailable", b"").await;
    answer_request(&listener, "200 OK\r\nContent-Length: 6", b"<html>").await;
    let mut open_requests = Vec::new();
    for (start, end) in [(5000, 8000), (8000, size)] {
        let head = format!(
            "206 Partial Content\r\nContent-Range: bytes {start}-{}/{size}\r\nContent-Length: {}",
            size - 1,
            size - start
        );
        let request = answer_request(&listener, &head, &body[start..end]).await;
        assert!(
            request.head.contains(&format!("range: bytes={start}-\r\n")),
            "{}",
            request.head
        );
        open_requests.push(request);
    }
    assert!(receive_bytes(&mut input, usize::MAX).await == body);
}

#[tokio::test]
async fn recording_without_ranges_continues_unless_it_has_changed() {
    let body = build_padding(61);
    let (original, changed) = (&body[..60 * PACKET_SIZE], &body[PACKET_SIZE..]);
    for (second_body, expected) in [
        (original, original),
        (changed, &[&original[..20 * PACKET_SIZE], changed].concat()),
    ] {
        let (listener, mut input) = open_origin("").await;
        let head = format!("200 OK\r\nContent-Length: {}", original.len());
        answer_request(&listener, &head, &original[..20 * PACKET_SIZE + 50]).await;
        answer_request(&listener, &head, second_body).await;
        assert!(receive_bytes(&mut input, usize::MAX).await == expected);
    }
}

const LIVE_HEAD: &str = "200 OK\r\nContent-Length: 99999999999";

/// Builds padding packets that differ from each other.
fn build_numbered_padding(indices: std::ops::Range<u32>) -> Vec<u8> {
    let build_packet = |index: u32| {
        [
            &[0x47, 0x1f, 0xff, 0x10][..],
            &index.to_be_bytes().repeat(46),
        ]
        .concat()
    };
    indices.flat_map(build_packet).collect()
}

#[tokio::test]
async fn live_origin_with_a_length_loses_nothing_after_a_repeated_introduction() {
    for introduction_count in [0, 3, 350, 7_000] {
        let (listener, mut input) = open_origin("").await;
        let introduction = build_numbered_padding(0..introduction_count);
        let [first, second] = [10_000..11_000, 11_000..11_020 + introduction_count / 10]
            .map(|indices| [introduction.clone(), build_numbered_padding(indices)].concat());
        answer_request(&listener, LIVE_HEAD, &first).await;
        let _open_request = answer_request(&listener, LIVE_HEAD, &second).await;
        assert_receives(&mut input, &[first, second].concat()).await;
    }
}

#[tokio::test]
async fn live_origin_that_refuses_ranges_is_requested_without_one() {
    for status in ["404 Not Found", "500 Cannot Seek", "503 Unavailable"] {
        let (listener, mut input) = open_origin("").await;
        let head = format!("{LIVE_HEAD}\r\nAccept-Ranges: bytes");
        answer_request(&listener, &head, &build_numbered_padding(0..20)).await;
        answer_request(&listener, status, b"").await;
        let request = answer_request(&listener, &head, &build_numbered_padding(20..40)).await;
        assert!(!request.head.contains("range:"), "{}", request.head);
        assert_receives(&mut input, &build_numbered_padding(0..40)).await;
    }
}

#[tokio::test]
async fn long_recording_is_not_read_again_after_one_failed_range_request() {
    let (listener, mut input) = open_origin("").await;
    let body = build_numbered_padding(0..9_000);
    let (offset, size) = (8_000 * PACKET_SIZE, body.len());
    let head = format!("200 OK\r\nAccept-Ranges: bytes\r\nContent-Length: {size}");
    answer_request(&listener, &head, &body[..offset]).await;
    answer_request(&listener, "503 Service Unavailable", b"").await;
    let mut request = answer_request(&listener, &head, b"").await;
    // The input closes this connection before the end of the data.
    let _ = request.stream.write_all(&body[..offset - 1_000]).await;
    let head = format!(
        "206 Partial Content\r\nContent-Range: bytes {offset}-{}/{size}\r\nContent-Length: {}",
        size - 1,
        size - offset
    );
    answer_request(&listener, &head, &body[offset..]).await;
    assert!(receive_bytes(&mut input, usize::MAX).await == body);
}

/// See journal/bugs/http-first-request-hangs.md.
#[tokio::test]
#[should_panic(expected = "HANG-9")]
async fn first_request_that_hangs_is_repeated_after_the_idle_timeout() {
    let (listener, _input) = open_origin("").await;
    let _request = accept_request(&listener).await;
    let second = tokio::time::timeout(std::time::Duration::from_secs(6), listener.accept());
    assert!(second.await.is_ok(), "HANG-9: no second request within 6 s");
}
