//! Runs ffmpeg as an encoder and as a decoder.

use std::process::Stdio;

use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use crate::support::{CLIP_PATH, await_with_timeout};

/// About one second of the demo clip, in whole packets.
pub const SECOND_SIZE: usize = 570 * proofcast_media::PACKET_SIZE;

/// Sends the demo clip to `url` in real time until the handle is dropped.
pub fn spawn_sender(format: &str, url: &str) -> Child {
    let arguments = [
        "-re",
        "-stream_loop",
        "-1",
        "-i",
        CLIP_PATH,
        "-c",
        "copy",
        "-f",
        format,
        url,
    ];
    create_command().args(arguments).spawn().unwrap()
}

/// Sends its stdin to `url` unchanged, in messages of one packet.
pub fn spawn_forwarder(url: &str) -> Child {
    let arguments =
        "-f data -raw_packet_size 188 -probesize 32 -i - -map 0 -c copy -flush_packets 1 -f data";
    create_command()
        .args(arguments.split(' '))
        .arg(url)
        .spawn()
        .unwrap()
}

/// Returns the bytes with which a sender of format `mpegts` begins.
pub async fn remux_clip() -> Vec<u8> {
    run_ffmpeg("-i - -c copy -f mpegts -", proofcast_media::DEMO_CLIP).await
}

/// Decodes the video that `arguments` select and returns a checksum for each frame.
pub async fn decode_frames(arguments: &str, stdin: &[u8]) -> Vec<String> {
    let report = run_ffmpeg(
        &format!("{arguments} -an -vsync passthrough -f framecrc -"),
        stdin,
    )
    .await;
    let report = String::from_utf8(report).unwrap();
    let frames = report.lines().filter(|line| !line.starts_with('#'));
    frames
        .map(|line| line.split(',').nth(5).unwrap().to_owned())
        .collect()
}

/// Runs ffmpeg and returns its stdout. Any logged error fails the test.
pub async fn run_ffmpeg(arguments: &str, stdin: &[u8]) -> Vec<u8> {
    let mut child = create_command()
        .args(arguments.split_whitespace())
        .spawn()
        .unwrap();
    let mut pipe = child.stdin.take().unwrap();
    // ffmpeg may exit before it has read everything.
    let write_stdin = async move { _ = pipe.write_all(stdin).await };
    let ((), output) = tokio::join!(write_stdin, await_with_timeout(child.wait_with_output()));
    let output = output.unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && errors.is_empty(),
        "ffmpeg {arguments}: {errors}"
    );
    output.stdout
}

fn create_command() -> Command {
    let mut command = Command::new("ffmpeg");
    command
        .args(["-nostdin", "-loglevel", "error"])
        .kill_on_drop(true);
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}
