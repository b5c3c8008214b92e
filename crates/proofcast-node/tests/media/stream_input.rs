//! Files, pipes and HTTP. A named pipe shares its code path with stdin.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use proofcast_node::input::{Input, InputUrl, open_input};
use tempfile::TempDir;

use crate::ffmpeg::{SECOND_SIZE, run_ffmpeg};
use crate::support::*;

fn write_file(directory: &TempDir, name: &str, content: &[u8]) -> PathBuf {
    let path = directory.path().join(name);
    std::fs::write(&path, content).unwrap();
    path
}

fn create_pipe(directory: &TempDir) -> PathBuf {
    let path = directory.path().join("pipe");
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    path
}

fn open_pipe(directory: &TempDir, content: Vec<u8>) -> Input {
    let path = create_pipe(directory);
    let input = open_input(&InputUrl::from_path(&path, false)).unwrap();
    std::thread::spawn(move || std::fs::write(path, content));
    input
}

async fn generate_mp4() -> Vec<u8> {
    run_ffmpeg(
        "-i - -an -c copy -movflags frag_keyframe -f mp4 -",
        DEMO_CLIP,
    )
    .await
}

#[tokio::test]
async fn concatenated_recordings_are_paced_through_a_pipe() {
    let directory = TempDir::new().unwrap();
    let content = DEMO_CLIP[..SECOND_SIZE].repeat(3);
    let start = Instant::now();
    let mut input = open_pipe(&directory, content.clone());
    assert!(receive_bytes(&mut input, usize::MAX).await == content);
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn file_ends_unless_it_loops() {
    let directory = TempDir::new().unwrap();
    let packets = &DEMO_CLIP[..SECOND_SIZE];
    // A recording that was interrupted ends in a partial packet.
    let path = write_file(&directory, "first half?.ts", &DEMO_CLIP[..SECOND_SIZE + 50]);
    let start = Instant::now();
    let mut single = open_url(&path.display().to_string()).unwrap();
    let mut looping = open_url(&format!("{}?loop", path.display())).unwrap();
    assert!(receive_bytes(&mut single, usize::MAX).await == packets);
    assert_receives(&mut looping, &packets.repeat(3)).await;
    assert!(start.elapsed() > Duration::from_millis(2500));
}

#[tokio::test]
async fn piped_mp4_fails_with_its_cause_and_fix() {
    let directory = TempDir::new().unwrap();
    let mut input = open_pipe(&directory, generate_mp4().await);
    let message = await_with_timeout(input.receive())
        .await
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("MP4, not MPEG-TS") && message.contains("-f mpegts"),
        "{message}"
    );
}

#[tokio::test]
async fn unusable_file_is_refused_when_opened() {
    let directory = TempDir::new().unwrap();
    for (path, expected) in [
        (
            write_file(&directory, "match.mp4", &generate_mp4().await),
            "MP4",
        ),
        (write_file(&directory, "zero.ts", b""), "empty"),
        (
            write_file(&directory, "tables.ts", &DEMO_CLIP[..3 * PACKET_SIZE]),
            "PCR",
        ),
        (
            directory.path().join("missing.ts"),
            "missing.ts: No such file",
        ),
        (directory.path().to_owned(), "directory"),
    ] {
        let message = open_input(&InputUrl::from_path(path, true))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn looping_pipe_outlasts_a_first_writer_without_data() {
    let directory = TempDir::new().unwrap();
    let (path, packets) = (create_pipe(&directory), &DEMO_CLIP[..20 * PACKET_SIZE]);
    let mut input = open_input(&InputUrl::from_path(&path, true)).unwrap();
    std::fs::write(&path, b"").unwrap();
    let result = tokio::time::timeout(Duration::from_secs(1), input.receive()).await;
    assert!(result.is_err(), "{result:?}");
    std::thread::spawn(move || std::fs::write(path, packets));
    assert_receives(&mut input, packets).await;
}

#[tokio::test]
async fn damaged_packet_at_the_end_of_a_file_read_is_dropped() {
    let directory = TempDir::new().unwrap();
    let (head, tail) = DEMO_CLIP[..200 * PACKET_SIZE].split_at(31 * PACKET_SIZE);
    let path = write_file(
        &directory,
        "damaged.ts",
        &[head, &tail[..99], &tail[100..]].concat(),
    );
    let mut input = open_input(&InputUrl::from_path(path, false)).unwrap();
    assert!(receive_bytes(&mut input, usize::MAX).await == [head, &tail[PACKET_SIZE..]].concat());
}
