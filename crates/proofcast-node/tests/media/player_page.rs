use std::time::Duration;

use proofcast_node::output::{MediaHub, serve_viewer_http};
use proofcast_proto::Epoch;
use proofcast_viewer::{ViewerState, ViewerStatus};
use tokio::net::TcpListener;

use crate::browser::Browser;
use crate::ffmpeg::run_ffmpeg;
use crate::support::{broadcast_clip, start_server};

const VIDEO: &str = "document.querySelector('video')";

fn get_status() -> ViewerStatus {
    let mut status = ViewerStatus::default();
    status.peer_id = "<b>peer</b>".into();
    status.state = ViewerState::Watching;
    status.epoch = Some(Epoch(7));
    status.team_size = 500;
    status.uplink_kbps = Some(18_400);
    status.counters.verified_chunk_count = 171_204;
    status.counters.repaired_chunk_count = 312;
    status.counters.forged_chunk_count = 41;
    status.counters.expelled_peer_count = 6;
    status.counters.uploaded_byte_count = 270_000_000;
    status.counters.downloaded_byte_count = 1_260_000_000;
    status
}

async fn open_player(hub: &MediaHub) -> Browser {
    let address = start_server(hub, get_status()).await;
    Browser::open_page(&format!("http://{address}/")).await
}

async fn wait_for_text(browser: &mut Browser, id: &str, expected: &str) {
    browser
        .wait_until(&format!(
            "document.getElementById('{id}').textContent == '{expected}'"
        ))
        .await;
}

async fn assert_condition(browser: &mut Browser, condition: &str) {
    assert_eq!(
        browser.evaluate_expression(condition).await,
        true,
        "{condition}"
    );
}

#[tokio::test]
async fn page_plays_shows_the_status_and_reconnects() {
    let hub = MediaHub::new();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let spawn_server = || {
        let listener = TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
        tokio::spawn(serve_viewer_http(listener, &hub, get_status))
    };
    let server = spawn_server();
    tokio::spawn(broadcast_clip(hub.clone()));
    let mut browser =
        Browser::open_page(&format!("http://{}/", listener.local_addr().unwrap())).await;

    // A restart of the player would reset both figures, so they show playback across two loops.
    browser
        .wait_until(&format!(
            "{VIDEO}.currentTime > 17 && {VIDEO}.getVideoPlaybackQuality().totalVideoFrames > 400"
        ))
        .await;
    browser
        .wait_until(&format!(
            "{VIDEO}.videoWidth == 640 && {VIDEO}.webkitAudioDecodedByteCount > 0"
        ))
        .await;
    for (id, expected) in [
        ("state", "watching"),
        ("notice", ""),
        ("peer_id", "<b>peer</b>"),
        ("epoch", "7"),
        ("path", "Peer mesh"),
        ("verified_chunk_count", "171,204"),
        ("expelled_peer_count", "6"),
        ("uplink_kbps", "18.4 Mb/s"),
        ("downloaded_byte_count", "0.0 Mb/s · 1.26 GB"),
    ] {
        wait_for_text(&mut browser, id, expected).await;
    }
    browser.save_screenshot("player.png", 1280, 720).await;

    server.abort();
    for (id, expected) in [
        ("state", "offline"),
        (
            "notice",
            "Nothing is playing: the viewer has stopped. This page continues when you start it again.",
        ),
        ("downloaded_byte_count", "–"),
    ] {
        wait_for_text(&mut browser, id, expected).await;
    }
    browser
        .evaluate_expression(&format!(
            "{VIDEO}.onemptied = () => window.hasRestarted = true"
        ))
        .await;
    spawn_server();
    browser
        .wait_until(&format!(
            "window.hasRestarted && {VIDEO}.currentTime > 1 && !{VIDEO}.paused"
        ))
        .await;
}

#[tokio::test]
async fn page_plays_to_the_end_of_a_match_and_keeps_its_notice_until_the_next() {
    let (hub, status) = (
        MediaHub::new(),
        tokio::sync::watch::Sender::new(get_status()),
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, receiver) = (listener.local_addr().unwrap(), status.subscribe());
    let server = tokio::spawn(serve_viewer_http(listener, &hub, move || {
        receiver.borrow().clone()
    }));
    let encoder = tokio::spawn(broadcast_clip(hub));
    let mut browser = Browser::open_page(&format!("http://{address}/")).await;
    wait_for_text(&mut browser, "delay", "Live").await;
    status.send_modify(|status| status.state = ViewerState::Ended);
    encoder.abort();
    browser.wait_until(&format!("{VIDEO}.ended")).await;
    server.await.unwrap();
    // Longer than the page's poll and restart intervals.
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    wait_for_text(&mut browser, "notice", "The match has ended.").await;
    wait_for_text(&mut browser, "state", "ended").await;
    assert_condition(&mut browser, &format!("{VIDEO}.ended")).await;
    browser.save_screenshot("player-ended.png", 1280, 720).await;

    status.send_modify(|status| {
        status.state = ViewerState::Connecting;
        status.problem = Some("<b>no match</b>".into());
    });
    let (hub, receiver) = (MediaHub::new(), status.subscribe());
    let listener = TcpListener::bind(address).await.unwrap();
    tokio::spawn(serve_viewer_http(listener, &hub, move || {
        receiver.borrow().clone()
    }));
    wait_for_text(
        &mut browser,
        "notice",
        "Nothing is playing: <b>no match</b>.",
    )
    .await;
    status.send_replace(get_status());
    tokio::spawn(broadcast_clip(hub));
    wait_for_text(&mut browser, "delay", "Live").await;
}

#[tokio::test]
async fn page_plays_from_a_keyframe_without_parameter_sets() {
    let mut feed = proofcast_media::DEMO_CLIP.repeat(2);
    crate::late_start::replace_repeated_units(&mut feed, &[0x67, 0x68], 0x1e);
    let (earlier_packets, later_packets) = feed.split_at(feed.len() / 2);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, later_packets).unwrap();
    let hub = MediaHub::new();
    hub.push([earlier_packets.to_vec().into()]);
    let address = crate::support::start_server(&hub, get_status()).await;
    tokio::spawn(crate::support::broadcast_file(
        hub,
        file.path().display().to_string(),
    ));
    let mut browser = Browser::open_page(&format!("http://{address}/")).await;
    browser
        .wait_until(&format!(
            "{VIDEO}.getVideoPlaybackQuality().totalVideoFrames > 75"
        ))
        .await;
}

#[tokio::test]
async fn notice_stays_through_an_outage_in_every_layout_and_nothing_is_replayed() {
    let hub = MediaHub::new();
    let encoder = tokio::spawn(broadcast_clip(hub.clone()));
    let mut browser = open_player(&hub).await;
    wait_for_text(&mut browser, "delay", "Live").await;
    encoder.abort();
    wait_for_text(&mut browser, "notice", "Waiting for the stream…").await;
    browser
        .evaluate_expression(&format!(
            "{VIDEO}.onemptied = () => window.hasRestarted = true"
        ))
        .await;
    // Longer than every timeout of the page.
    let outage = tokio::time::sleep(Duration::from_secs(9));

    let select_box =
        |selector| format!("document.querySelector('{selector}').getBoundingClientRect()");
    let [video, notice, unmute] = ["video", "#notice", "#unmute"].map(select_box);
    for (width, height) in [(360, 740), (740, 360), (1280, 720)] {
        browser
            .save_screenshot(&format!("player-outage-{width}.png"), width, height)
            .await;
        for condition in [
            "document.body.scrollWidth <= innerWidth".to_owned(),
            format!("{video}.bottom <= innerHeight"),
            format!("{unmute}.height > 0 && {unmute}.bottom <= {notice}.top"),
        ] {
            assert_condition(&mut browser, &condition).await;
        }
    }
    browser
        .evaluate_with_gesture("unmute.focus(); unmute.click()")
        .await;
    browser
        .wait_until(&format!(
            "unmute.hidden && !{VIDEO}.muted && document.activeElement == {VIDEO}"
        ))
        .await;
    browser
        .evaluate_with_gesture(&format!("{VIDEO}.requestFullscreen()"))
        .await;
    browser
        .wait_until("notice.matches(':popover-open *')")
        .await;

    outage.await;
    assert_condition(
        &mut browser,
        "!window.hasRestarted && notice.textContent != ''",
    )
    .await;
    wait_for_text(&mut browser, "state", "not playing").await;
    tokio::spawn(broadcast_clip(hub.clone()));
    wait_for_text(&mut browser, "notice", "").await;
    wait_for_text(&mut browser, "state", "watching").await;
}

#[tokio::test]
async fn pause_shows_the_delay_and_playback_returns_to_the_live_edge() {
    let hub = MediaHub::new();
    tokio::spawn(broadcast_clip(hub.clone()));
    let mut browser = open_player(&hub).await;
    wait_for_text(&mut browser, "delay", "Live").await;
    // After the longer pause the page has closed its connection.
    for (delay_pattern, action) in [
        (
            "/ behind live$/",
            "document.getElementById('go-live').click()".to_owned(),
        ),
        ("/^0:[1-5]. behind live$/", format!("{VIDEO}.play()")),
    ] {
        browser
            .evaluate_expression(&format!("{VIDEO}.pause()"))
            .await;
        browser.wait_until(&format!("{delay_pattern}.test(delay.textContent) && !document.getElementById('go-live').hidden")).await;
        browser.evaluate_with_gesture(&action).await;
        wait_for_text(&mut browser, "delay", "Live").await;
    }
}

#[tokio::test]
async fn unsupported_codecs_are_named() {
    let hub = MediaHub::new();
    let arguments = "-i - -t 3 -c:v mpeg2video -c:a ac3 -mpegts_flags system_b -f mpegts -";
    let clip = bytes::Bytes::from(run_ffmpeg(arguments, proofcast_media::DEMO_CLIP).await);
    let mut browser = open_player(&hub).await;
    tokio::spawn(async move {
        loop {
            hub.push([clip.clone()]);
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
    });
    browser
        .wait_until(
            "notice.textContent.startsWith('This browser cannot play MPEG-2 video or AC-3 audio.')",
        )
        .await;
}
