use std::time::Duration;

use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use tokio::io::AsyncWriteExt;

use crate::ffmpeg::{SECOND_SIZE, remux_clip, spawn_forwarder, spawn_sender};
use crate::support::*;

const PASSPHRASE: &str = "passphrase=correct-horse";

/// Keeps libsrt from dropping late packets on a loaded machine.
const LATENCY: &str = "latency_ms=1000";

async fn assert_sender_fails(url: &str) {
    assert!(
        !await_with_timeout(spawn_sender("mpegts", url).wait())
            .await
            .unwrap()
            .success()
    );
}

#[tokio::test]
async fn listener_refuses_a_wrong_passphrase_and_survives_an_encoder_restart() {
    let expected = &remux_clip().await[..SECOND_SIZE];
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{feff}correct-horse\r\n\r\n").unwrap();
    let path = file.path().display();
    let (mut input, port) = open_listener(&format!(
        "srt://127.0.0.1:PORT?mode=listener&{LATENCY}&passphrase_file={path}"
    ));
    assert_sender_fails(&format!("srt://127.0.0.1:{port}")).await;
    assert_sender_fails(&format!(
        "srt://127.0.0.1:{port}?passphrase=incorrect-horse"
    ))
    .await;

    let url = format!("srt://127.0.0.1:{port}?{PASSPHRASE}");
    let mut sender = spawn_sender("mpegts", &url);
    assert_receives(&mut input, expected).await;
    sender.kill().await.unwrap();
    let _sender = spawn_sender("mpegts", &url);
    receive_until_match(&mut input, expected).await;
}

#[tokio::test]
async fn second_caller_does_not_disturb_the_first() {
    let expected = remux_clip().await;
    let (mut input, port) = open_listener(&format!("srt://127.0.0.1:PORT?mode=listener&{LATENCY}"));
    let url = format!("srt://127.0.0.1:{port}");
    let _sender = spawn_sender("mpegts", &url);
    let received_size = receive_bytes(&mut input, 1).await.len();
    assert_sender_fails(&url).await;
    assert_receives(&mut input, &expected[received_size..5 * SECOND_SIZE]).await;
}

#[tokio::test]
async fn caller_outside_the_allow_list_is_disconnected() {
    let (mut input, port) = open_listener("srt://127.0.0.1:PORT?mode=listener&allow=127.0.0.2");
    let url = format!("srt://127.0.0.1:{port}");
    tokio::select! {
        biased;
        result = input.receive() => panic!("received {result:?}"),
        () = assert_sender_fails(&url) => {}
    }
}

#[tokio::test]
async fn caller_connects_whenever_the_encoder_listens() {
    let expected = &remux_clip().await[..SECOND_SIZE];
    let url = format!("srt://127.0.0.1:{}?{PASSPHRASE}", find_free_udp_port());
    let mut input = open_url(&format!("{url}&{LATENCY}")).unwrap();
    for _ in 0..2 {
        let mut sender = spawn_sender("mpegts", &format!("{url}&mode=listener"));
        receive_until_match(&mut input, expected).await;
        sender.kill().await.unwrap();
    }
}

async fn send_and_close(port: u16, packets: &[u8]) {
    send_to_url_and_close(&format!("srt://127.0.0.1:{port}?linger=30"), packets).await;
}

/// Sends up to 4,000 packets a second, and closes the connection 1 s after the last.
async fn send_to_url_and_close(url: &str, packets: &[u8]) {
    let mut sender = spawn_forwarder(url);
    let mut stdin = sender.stdin.take().unwrap();
    for bytes in packets.chunks(20 * PACKET_SIZE) {
        await_with_timeout(stdin.write_all(bytes)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(stdin);
    assert!(await_with_timeout(sender.wait()).await.unwrap().success());
}

#[tokio::test]
async fn packets_that_are_buffered_at_a_close_precede_those_of_the_next_caller() {
    let (mut input, port) = open_listener("srt://127.0.0.1:PORT?mode=listener&latency_ms=4000");
    let expected = &DEMO_CLIP[..4 * SECOND_SIZE];
    for packets in expected.chunks(2 * SECOND_SIZE) {
        send_and_close(port, packets).await;
    }
    assert_receives(&mut input, expected).await;
}

#[tokio::test]
async fn latency_may_span_more_packets_than_the_default_buffer_of_libsrt() {
    let (mut input, port) = open_listener("srt://127.0.0.1:PORT?mode=listener&latency_ms=8000");
    let expected = &DEMO_CLIP.repeat(3)[..12_000 * PACKET_SIZE];
    tokio::join!(
        send_and_close(port, expected),
        assert_receives(&mut input, expected)
    );
}

#[tokio::test]
async fn caller_reconnects_while_it_drains_the_previous_connection() {
    let port = find_free_udp_port();
    let mut input = open_url(&format!("srt://127.0.0.1:{port}?latency_ms=8000")).unwrap();
    let url = format!("srt://127.0.0.1:{port}?mode=listener&linger=30");
    // Each part exceeds a pipe's buffer, so it is written only once the caller has connected.
    let expected = &DEMO_CLIP[..4 * SECOND_SIZE];
    let (first_part, second_part) = expected.split_at(2 * SECOND_SIZE);
    send_to_url_and_close(&url, first_part).await;
    let closed_at = std::time::Instant::now();
    send_to_url_and_close(&url, second_part).await;
    assert!(
        closed_at.elapsed() < Duration::from_secs(7),
        "the second part took {:?}",
        closed_at.elapsed()
    );
    assert_receives(&mut input, expected).await;
}
