//! The ladder of docs/deployment.md, with its ffmpeg command and real processes.

use std::io::Read;
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use proofcast_local::{LocalBroadcast, Process, allocate_address, wait_until};
use proofcast_media::{PACKET_SIZE, RenditionFault};

use crate::harness::create_broadcast;

const GUIDE: &str = include_str!("../../../../docs/deployment.md");
const HEIGHTS: [u32; 3] = [360, 540, 720];

/// A low frame rate keeps the three encoders cheap.
const CREATE_MATCH: &str = "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=5 -f lavfi -i sine -t 120 \
    -map 0 -map 1 -map 1 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -c:v libx264 -preset ultrafast match.ts";

/// Records one rendition on its way from the encoder to the splitter.
#[derive(Default)]
struct FeedRelay {
    bytes: Mutex<Vec<u8>>,
    is_stopped: AtomicBool,
}

#[test]
fn documented_ladder_plays_each_rendition_and_survives_a_stopped_feed() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    run_shell(&broadcast, CREATE_MATCH)?;
    let command = GUIDE
        .split("\nffmpeg -nostdin -v warning")
        .nth(1)
        .and_then(|rest| rest.split(" &\n```").next());
    let mut command = format!(
        "exec ffmpeg -nostdin -v error{}",
        command.context("the guide has no ffmpeg command")?
    );
    let splitter = &broadcast.splitters[0];
    let mut arguments = format!(
        "splitter --config splitter.toml --listen {} --admin {}",
        splitter.listen_address, splitter.admin_address
    );
    let mut relays = Vec::new();
    for (index, height) in HEIGHTS.into_iter().enumerate() {
        let (socket, input_address) = (UdpSocket::bind("127.0.0.1:0")?, allocate_address()?);
        command = command.replace(
            &format!("127.0.0.1:500{index}?"),
            &format!("{}?", socket.local_addr()?),
        );
        arguments += &format!(" --rendition {height}p=udp://{input_address}");
        relays.push(FeedRelay::spawn(socket, input_address));
    }
    let splitter = broadcast.spawn_command(&arguments)?;
    splitter.wait_for_log("dashboard:")?;
    let _encoder = Process::spawn(
        &mut create_shell(&broadcast, &command),
        broadcast.get_path("encoder.log"),
    )?;
    broadcast.splitters[0].wait_for_status("the bitrates are measured", |status| {
        status.renditions.len() == 3 && status.renditions.iter().all(|entry| entry.bitrate_kbps > 0)
    })?;

    for arguments in [
        "--max-rendition 360p",
        "--max-rendition 540p",
        "",
        "--max-rendition 4k",
    ] {
        broadcast.start_viewer(arguments)?;
    }
    broadcast.viewers[3]
        .process
        .wait_for_log("(360p, 540p, 720p)")?;
    for ((viewer, relay), height) in broadcast.viewers.iter().zip(&relays).zip(HEIGHTS) {
        // A viewer starts low. A new player begins at the last keyframe, which then is of the new rendition.
        wait_until("the viewer has risen to its limit", || {
            (viewer.get_status()).is_ok_and(|status| status.rendition == Some(format!("{height}p")))
        })?;
        std::thread::sleep(std::time::Duration::from_secs(1));
        let mut output = vec![0; 300 * PACKET_SIZE];
        viewer.open_output()?.read_exact(&mut output)?;
        // The first packets can be repeated tables.
        let (output, source) = (
            &output[10 * PACKET_SIZE..],
            relay.bytes.lock().unwrap().clone(),
        );
        assert!(
            (0..source.len())
                .step_by(PACKET_SIZE)
                .any(|offset| source[offset..].starts_with(output)),
            "{height}p"
        );
        assert_eq!(viewer.get_status()?.rendition, Some(format!("{height}p")));
        for path in ["stream.ts", "live.m3u8"] {
            let url = format!("http://{}/{path}", viewer.http_address);
            let script = format!(
                "ffprobe -v error -analyzeduration 1M -show_entries stream=height:stream_tags=language {url}"
            );
            // ffprobe begins some segments back, which can be before the switch.
            let expected = [&format!("height={height}"), "language=en", "language=de"];
            wait_until(&format!("{url} has {expected:?}"), || {
                run_shell(&broadcast, &script)
                    .is_ok_and(|report| expected.iter().all(|text| report.contains(text)))
            })?;
        }
    }
    let renditions = broadcast.splitters[0].get_status()?.renditions;
    assert_eq!(
        Vec::from_iter(
            renditions
                .iter()
                .map(|entry| (entry.viewer_count, entry.fault))
        ),
        [(2, None), (1, None), (1, None)]
    );

    for (is_stopped, name) in [(true, "540p"), (false, "720p")] {
        relays[2].is_stopped.store(is_stopped, Ordering::Relaxed);
        wait_until("the viewer has switched", || {
            (broadcast.viewers[2].get_status())
                .is_ok_and(|status| status.rendition.as_deref() == Some(name))
        })?;
        // The viewer can switch by its own decision, before the splitter's status shows the fault.
        broadcast.splitters[0].wait_for_status("the fault follows the feed", |status| {
            status.renditions[2].fault == is_stopped.then_some(RenditionFault::FeedStopped)
        })?;
    }
    splitter.wait_for_log("rendition 720p: its feed has stopped")
}

impl FeedRelay {
    fn spawn(socket: UdpSocket, destination: SocketAddr) -> Arc<Self> {
        // At 5 frames a second, one keyframe exceeds the default buffer.
        (socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20))
            .expect("a socket takes any size, up to the system's limit");
        let relay = Arc::new(Self::default());
        let (shared, mut datagram) = (relay.clone(), [0; 2_000]);
        std::thread::spawn(move || {
            while let Ok(size) = socket.recv(&mut datagram) {
                if !shared.is_stopped.load(Ordering::Relaxed) {
                    shared.bytes.lock().unwrap().extend(&datagram[..size]);
                    _ = socket.send_to(&datagram[..size], destination);
                }
            }
        });
        relay
    }
}

fn create_shell(broadcast: &LocalBroadcast, script: &str) -> Command {
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .current_dir(broadcast.get_path(""));
    command
}

fn run_shell(broadcast: &LocalBroadcast, script: &str) -> Result<String> {
    let output = create_shell(broadcast, script).output()?;
    anyhow::ensure!(output.status.success(), "{script}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}
