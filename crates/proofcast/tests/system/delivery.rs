//! Real video through honest teams.

use std::fs::File;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{Process, wait_until};
use proofcast_media::DEMO_CLIP;
use proofcast_proto::PACKET_SIZE;

use crate::harness::{Harness, TEAM_SIZE, create_broadcast, send_signal};

/// About 5 s, so that decoding the first 3 s does not reach the truncated last frame.
const RECORDING_SIZE: u64 = 10_000 * PACKET_SIZE as u64;

#[test]
fn thirty_viewers_play_the_source_byte_for_byte_and_it_decodes() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(30)?;
    let recorders = Vec::from_iter(harness.viewers.iter().map(|viewer| {
        let output = viewer.open_output();
        let path = harness.get_path(&format!("{}.ts", viewer.http_address.port()));
        std::thread::spawn(move || {
            std::io::copy(&mut output?.take(RECORDING_SIZE), &mut File::create(&path)?)?;
            anyhow::Ok(path)
        })
    }));
    let recording_paths = recorders
        .into_iter()
        .map(|recorder| recorder.join().unwrap())
        .collect::<Result<Vec<_>>>()?;
    harness.assert_identical_output(2)?;
    for viewer in &harness.viewers {
        wait_until("every viewer has relayed", || {
            viewer
                .get_status()
                .is_ok_and(|status| status.counters.relay_turn_count > 0)
        })?;
    }

    harness.viewers.clear();
    for path in recording_paths {
        let output = Command::new("ffmpeg")
            .args("-nostdin -v error -xerror -i".split(' '))
            .arg(path)
            .args("-map 0:v -map 0:a -t 3 -f null -".split(' '))
            .output()?;
        assert!(
            output.status.success() && output.stderr.is_empty(),
            "{output:?}"
        );
    }
    Ok(())
}

#[test]
fn viewers_join_leave_and_crash_without_affecting_the_others() -> Result<()> {
    let mut harness = Harness::start(1)?;
    for arguments in [
        "--max-upload 0",
        "--max-upload 800k",
        "--max-peers 8",
        "--wake-per-datagram",
    ] {
        harness.start_viewer(arguments)?;
    }
    harness.assert_identical_output(2)?;
    let mut leaver = harness.viewers.remove(0);
    send_signal(&leaver.process, Signal::SIGINT)?;
    assert_eq!(leaver.process.wait_for_exit()?, Some(0));
    harness.splitters[0].wait_for_status("the viewer has left", |status| {
        status.viewer_count == TEAM_SIZE + 3
    })?;
    harness.viewers.drain(..2);
    harness.assert_identical_output(3)
}

#[test]
fn malformed_datagram_is_dropped_and_counted() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    broadcast.start_splitter(0)?;
    UdpSocket::bind("127.0.0.1:0")?.send_to(&[0xff; 3], broadcast.splitters[0].listen_address)?;
    broadcast.splitters[0].wait_for_status("the datagram is counted", |status| {
        status.group.counters.datagrams.malformed == 1
    })
}

#[test]
fn finite_input_reaches_the_viewer_to_its_last_byte_and_the_splitter_exits() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    std::fs::remove_file(broadcast.get_path("root.key"))?;
    let address = broadcast.splitters[0].listen_address;
    let mut command = broadcast.build_command(&format!(
        "splitter --config splitter.toml --listen {address} --input -"
    ));
    let mut splitter = Process::spawn(
        command.stdin(Stdio::piped()),
        broadcast.get_path("splitter.log"),
    )?;
    let output_path = broadcast.get_path("output.ts");
    let mut command = broadcast.build_command("watch stream.link --http 127.0.0.1:0 --output -");
    let viewer = Process::spawn(
        command.stdout(File::create(&output_path)?),
        broadcast.get_path("viewer.log"),
    )?;
    viewer.wait_for_log("joined")?;
    splitter.wait_for_log("dashboard: http://127.0.0.1:")?;

    let source = &DEMO_CLIP[..1_500 * PACKET_SIZE];
    splitter.child.stdin.take().unwrap().write_all(source)?;
    assert_eq!(splitter.wait_for_exit()?, Some(0));
    let output = std::fs::read(output_path)?;
    // The output starts at the PAT, which follows one packet of service description.
    assert!(
        output.len() >= source.len() - PACKET_SIZE && source.ends_with(&output),
        "the output has {} bytes",
        output.len()
    );
    Ok(())
}

#[test]
fn demo_keeps_every_promise() -> Result<()> {
    let output =
        create_broadcast(1)?.run_command("demo --viewers 8 --attackers 2 --duration 8s")?;
    for expected in [
        "Player:",
        "Dashboard:",
        "EXPELLED",
        "PROOF",
        "IGNORED",
        "TAKEOVER",
        "CACHE",
        "changed to rendition low",
        "changed to rendition high",
        "8 of 8 viewers",
        "All five promises held.",
    ] {
        assert!(
            output.contains(expected),
            "expected {expected:?} in {output}"
        );
    }
    Ok(())
}

#[test]
fn demo_leaves_no_child_after_any_signal() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    for (signal, expected_exit_code) in [(Signal::SIGINT, Some(0)), (Signal::SIGKILL, None)] {
        let mut command = broadcast.build_command("demo --viewers 2 --duration 1h");
        command
            .env("TMPDIR", broadcast.get_path(""))
            .stdout(Stdio::piped());
        let mut demo = Process::spawn(&mut command, broadcast.get_path("demo.log"))?;
        let mut lines =
            std::io::BufRead::lines(std::io::BufReader::new(demo.child.stdout.take().unwrap()))
                .map_while(Result::ok);
        assert!(
            lines.any(|line| line.contains("MB played")),
            "{}",
            demo.read_log()
        );
        send_signal(&demo, signal)?;
        assert_eq!(demo.wait_for_exit()?, expected_exit_code);
        // Every child inherits the pipe, so it ends only when all of them have exited.
        let reader = std::thread::spawn(|| lines.count());
        wait_until("every child has exited", || reader.is_finished())?;
    }
    Ok(())
}

#[test]
fn viewer_without_peers_plays_and_is_counted_but_in_no_roster() -> Result<()> {
    let mut harness = Harness::start(2)?;
    harness.start_viewer("--no-peers")?;
    harness.assert_identical_output(2)?;
    assert_eq!(
        harness.splitters[0].get_status()?.viewer_count,
        TEAM_SIZE + 1
    );
    harness.splitters[0].process = None;
    harness.assert_takeover(1)?;
    harness.assert_identical_output(2)?;
    for viewer in &harness.viewers[..TEAM_SIZE] {
        assert_eq!(viewer.get_status()?.team_size, TEAM_SIZE);
    }
    assert_eq!(
        harness.viewers[TEAM_SIZE]
            .get_status()?
            .counters
            .peer_byte_count,
        0
    );
    Ok(())
}
