use std::net::SocketAddr;
use std::time::Duration;

use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use proofcast_node::output::MediaHub;
use proofcast_viewer::ViewerStatus;
use tokio::time::{sleep, timeout};

use crate::support::*;

const PLAYLIST_PATH: &str = "/hls/0/media.m3u8";

#[tokio::test]
async fn first_playlist_has_the_buffered_media_and_marks_a_reported_gap() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    // No packet is missing, so only the report can explain the discontinuity.
    let (head, tail) = DEMO_CLIP.split_at(DEMO_CLIP.len() / PACKET_SIZE * 3 / 8 * PACKET_SIZE);
    hub.push([head.into()]);
    hub.mark_gap();
    hub.push([tail.into()]);
    let text = fetch_text(address, PLAYLIST_PATH).await;
    assert_eq!(text.matches("#EXTINF").count(), 3, "{text}");
    assert_eq!(text.matches("#EXT-X-DISCONTINUITY\n").count(), 1, "{text}");
}

#[tokio::test]
async fn player_waits_for_the_start_and_reads_the_end() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    let multivariant = tokio::spawn(fetch_text(address, "/live.m3u8"));
    sleep(Duration::from_millis(100)).await;
    hub.push([DEMO_CLIP.into()]);
    assert!(multivariant.await.unwrap().contains("hls/1/media.m3u8"));
    drop(hub);
    // Without an HLS player, the server stops after 1.5 s.
    sleep(Duration::from_secs(2)).await;
    let text = fetch_text(address, PLAYLIST_PATH).await;
    assert!(text.ends_with("segment3.m4s\n#EXT-X-ENDLIST\n"), "{text}");
}

#[tokio::test]
async fn immediate_reload_waits_for_the_next_segment() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    hub.push([DEMO_CLIP.into()]);
    assert!(
        !fetch_text(address, PLAYLIST_PATH)
            .await
            .contains("segment3")
    );
    let mut reload = tokio::spawn(fetch_text(address, PLAYLIST_PATH));
    assert!(
        timeout(Duration::from_millis(300), &mut reload)
            .await
            .is_err()
    );
    hub.push([DEMO_CLIP.into()]);
    assert!(reload.await.unwrap().contains("segment3"));
}

#[tokio::test]
async fn reload_after_the_timeout_of_hls_js_does_not_wait() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    hub.push([DEMO_CLIP.into()]);
    fetch_text(address, PLAYLIST_PATH).await;
    sleep(Duration::from_millis(1_600)).await;
    let reload = fetch_text(address, PLAYLIST_PATH);
    timeout(Duration::from_millis(2_500), reload).await.unwrap();
}

#[tokio::test]
async fn new_player_with_the_same_user_agent_does_not_wait() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    hub.push([DEMO_CLIP.into()]);
    fetch_text(address, PLAYLIST_PATH).await;
    fetch_text(address, "/live.m3u8").await;
    // An early reload would wait for 3 s.
    let first_load = timeout(
        Duration::from_millis(2_500),
        fetch_text(address, PLAYLIST_PATH),
    );
    first_load.await.unwrap();
}

#[tokio::test]
async fn idle_packager_frees_its_segments_and_never_repeats_them() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    hub.push([DEMO_CLIP.into()]);
    fetch_text(address, PLAYLIST_PATH).await;
    tokio::time::pause();
    sleep(Duration::from_secs(40)).await;
    tokio::time::resume();
    let response = send_request(address, "GET /hls/0/segment0.m4s HTTP/1.0").await;
    assert_eq!(response.status_code(), 404);
    hub.push([DEMO_CLIP.into()]);
    let text = fetch_text(address, PLAYLIST_PATH).await;
    assert!(text.contains("MEDIA-SEQUENCE:4\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
    assert_eq!(text.matches("#EXTINF").count(), 3, "{text}");
}

#[tokio::test]
async fn only_a_local_page_may_read_the_stream_by_default() {
    let hub = MediaHub::new();
    let address = start_server(&hub, ViewerStatus::default()).await;
    hub.push([DEMO_CLIP.into()]);
    for (origin, is_allowed) in [
        ("http://localhost:3000", true),
        ("https://example.com", false),
    ] {
        let request = format!("GET /live.m3u8 HTTP/1.0\r\nOrigin: {origin}");
        let head = send_request(address, &request).await.head;
        assert_eq!(head.contains("access-control-allow-origin"), is_allowed);
    }
}

async fn fetch_text(address: SocketAddr, path: &str) -> String {
    let mut response = send_request(address, &format!("GET {path} HTTP/1.0")).await;
    assert_eq!(response.status_code(), 200);
    String::from_utf8(response.read_body(usize::MAX).await).unwrap()
}
