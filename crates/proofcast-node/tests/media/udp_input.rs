use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use proofcast_node::input::InputError;

use crate::ffmpeg::{SECOND_SIZE, decode_frames, remux_clip, spawn_sender};
use crate::support::*;

fn send_datagrams(source_ip: &str, port: u16, bytes: &[u8]) {
    let socket = UdpSocket::bind((source_ip, 0)).unwrap();
    for datagram in bytes.chunks(DATAGRAM_SIZE) {
        socket.send_to(datagram, ("127.0.0.1", port)).unwrap();
    }
}

fn build_synthetic_datagram(index: u8) -> Vec<u8> {
    [&[0x47, 0x01, 0x00, 0x10][..], &[index; 184]]
        .concat()
        .repeat(7)
}

#[tokio::test]
async fn unaligned_and_short_datagrams_yield_the_source_bytes() {
    let expected = remux_clip().await;
    for query in ["", "?pkt_size=1316"] {
        let (mut input, port) =
            open_listener("udp://127.0.0.1:PORT?fifo_size=50000&overrun_nonfatal=1");
        let _sender = spawn_sender("mpegts", &format!("udp://127.0.0.1:{port}{query}"));
        assert_receives(&mut input, &expected[..SECOND_SIZE]).await;
    }
}

#[tokio::test]
async fn rtp_plays_through_both_schemes() {
    let expected = decode_frames("-i - -frames:v 15", DEMO_CLIP).await;
    for scheme in ["rtp", "udp"] {
        let (mut input, port) = open_listener(&format!("{scheme}://127.0.0.1:PORT"));
        // RTCP shares the port (RFC 5761), which also keeps it from reaching another test.
        let _sender = spawn_sender(
            "rtp_mpegts",
            &format!("rtp://127.0.0.1:{port}?rtcpport={port}"),
        );
        let received = receive_bytes(&mut input, SECOND_SIZE).await;
        assert_eq!(
            decode_frames("-threads 1 -i - -frames:v 15", &received).await,
            expected
        );
    }
}

#[tokio::test]
async fn each_synthetic_datagram_passes_before_the_next_is_sent() {
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT");
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    for datagram in (0..100).map(build_synthetic_datagram) {
        sender.send_to(&datagram, ("127.0.0.1", port)).unwrap();
        assert_eq!(receive_bytes(&mut input, DATAGRAM_SIZE).await, datagram);
    }
}

#[tokio::test]
async fn second_sender_is_not_interleaved_with_the_first() {
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT");
    let senders = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    for (datagram, sender) in (0..21)
        .map(build_synthetic_datagram)
        .zip(senders.iter().cycle())
    {
        sender.send_to(&datagram, ("127.0.0.1", port)).unwrap();
    }
    let expected = Vec::from_iter((0..21).step_by(2).flat_map(build_synthetic_datagram));
    assert_receives(&mut input, &expected).await;
}

#[tokio::test]
async fn burst_is_not_lost_while_the_consumer_is_busy() {
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT");
    let burst = &DEMO_CLIP[..300 * DATAGRAM_SIZE];
    send_datagrams("127.0.0.1", port, burst);
    assert_receives(&mut input, burst).await;
}

#[tokio::test]
async fn feed_recovers_from_foreign_data_and_a_deleted_byte() {
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT");
    let (head, tail) = DEMO_CLIP[..100 * PACKET_SIZE].split_at(50 * PACKET_SIZE);
    send_datagrams("127.0.0.1", port, &[0; 70_000]);
    send_datagrams(
        "127.0.0.1",
        port,
        &[head, &tail[..99], &tail[100..]].concat(),
    );
    assert_receives(&mut input, &[head, &tail[PACKET_SIZE..]].concat()).await;
}

#[tokio::test]
async fn stalled_encoder_resumes_without_loss() {
    let expected = remux_clip().await;
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT");
    let sender = spawn_sender("mpegts", &format!("udp://127.0.0.1:{port}"));
    let pid = Pid::from_raw(sender.id().unwrap().cast_signed());
    let received_size = receive_bytes(&mut input, 1).await.len();
    kill(pid, Signal::SIGSTOP).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    kill(pid, Signal::SIGCONT).unwrap();
    assert_receives(&mut input, &expected[received_size..4 * SECOND_SIZE]).await;
}

/// Only Linux assigns all of 127.0.0.0/8 to the loopback interface.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn sender_outside_the_allow_list_is_ignored() {
    let (mut input, port) = open_listener("udp://127.0.0.1:PORT?allow=127.0.0.2/31");
    send_datagrams("127.0.0.1", port, &build_synthetic_datagram(1));
    send_datagrams("127.0.0.3", port, &build_synthetic_datagram(2));
    assert_receives(&mut input, &build_synthetic_datagram(2)).await;
}

#[tokio::test]
async fn two_inputs_receive_one_multicast_group() {
    for group in ["239.255.77.1", "232.255.77.1"] {
        let template = format!("udp://@{group}:PORT?interface=127.0.0.1&allow=127.0.0.1");
        let (mut active, port) = open_listener(&template);
        let mut standby = open_url(&template.replace("PORT", &port.to_string())).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&sender)
            .set_multicast_if_v4(&Ipv4Addr::LOCALHOST)
            .unwrap();
        let datagram = build_synthetic_datagram(1);
        sender.send_to(&datagram, (group, port)).unwrap();
        assert_receives(&mut active, &datagram).await;
        assert_receives(&mut standby, &datagram).await;
    }
}

#[test]
fn port_is_reported_as_in_use_until_the_input_is_dropped() {
    for template in ["udp://127.0.0.1:PORT", "srt://127.0.0.1:PORT?mode=listener"] {
        let (input, port) = open_listener(template);
        let url = template.replace("PORT", &port.to_string());
        let error = open_url(&url).unwrap_err();
        assert!(
            matches!(error, InputError::Bind { .. }) && error.to_string().contains("in use"),
            "{error}"
        );
        drop(input);
        // A child that another test is spawning holds a copy of the socket until it calls exec.
        let is_reopened = (0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            open_url(&url).is_ok()
        });
        assert!(is_reopened);
    }
}
