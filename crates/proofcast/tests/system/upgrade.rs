//! The runbook's upgrade, with its encoder command.

use std::io::Write;
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::Process;
use proofcast_proto::CHUNK_SIZE;
use proofcast_splitter::Readiness;

use crate::harness::Harness;

const GUIDE: &str = include_str!("../../../../docs/deployment.md");
const NO_SUCCESSOR_WARNING: &str = "no standby is ready to take over";

#[test]
fn upgrade_behind_the_documented_srt_command_loses_no_byte() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let _distributor = start_distributor(&harness)?;
    (0..2).try_for_each(|index| start_srt_splitter(&mut harness, index))?;
    harness.start_viewer("")?;
    harness.assert_identical_output(2)?;
    for index in [1, 0] {
        harness.signal_splitter(index, Signal::SIGTERM)?;
        let process = harness.get_splitter_process(index);
        assert_eq!(process.wait_for_exit()?, Some(0));
        assert!(!process.read_log().contains(NO_SUCCESSOR_WARNING));
        start_srt_splitter(&mut harness, index)?;
    }
    harness.assert_identical_output(2)
}

#[test]
fn standby_without_a_feed_is_unhealthy_and_gets_the_sessions_after_a_warning() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.start_nodes(1)?;
    (harness.feed).remove_destination(harness.splitters[1].input_address);
    harness.splitters[0].wait_for_standbys(0)?;
    harness.splitters[1].wait_for_status("the standby is unhealthy", |status| {
        !status.is_ready && status.readiness == Readiness::NoFeed
    })?;
    harness.signal_splitter(0, Signal::SIGTERM)?;
    let process = harness.get_splitter_process(0);
    process.wait_for_exit()?;
    assert!(process.read_log().contains(NO_SUCCESSOR_WARNING));
    harness.assert_takeover(1)?;
    assert_eq!(harness.splitters[1].get_status()?.viewer_count, 1);
    Ok(())
}

/// Starts the guide's ffmpeg that copies a rendition to the core nodes, on the harness's feed.
fn start_distributor(harness: &Harness) -> Result<Process> {
    let (_, script) = GUIDE.split_once("\n  ffmpeg").unwrap();
    let script = format!("exec ffmpeg{}", script.split_once(" &\n").unwrap().0);
    let outputs = harness.splitters.iter().map(|splitter| {
        let address = splitter.input_address;
        format!("[f=data]srt://{address}?passphrase=test-passphrase|")
    });
    let mut command = Command::new("sh");
    command
        .args(["-c", &script])
        .env("input", "-")
        .env("outputs", outputs.collect::<String>())
        .stdin(Stdio::piped());
    let mut process = Process::spawn(&mut command, harness.get_path("distributor.log"))?;
    let (socket, mut input) = (
        UdpSocket::bind("127.0.0.1:0")?,
        process.child.stdin.take().unwrap(),
    );
    harness.feed.add_destination(socket.local_addr()?);
    std::thread::spawn(move || {
        let mut datagram = [0; CHUNK_SIZE];
        while (socket.recv(&mut datagram))
            .is_ok_and(|size| input.write_all(&datagram[..size]).is_ok())
        {}
    });
    Ok(process)
}

fn start_srt_splitter(harness: &mut Harness, index: usize) -> Result<()> {
    let address = harness.splitters[index].input_address;
    harness.spawn_splitter_with_input(
        index,
        &format!("srt://{address}?mode=listener&passphrase=test-passphrase"),
    )?;
    harness.splitters[index].wait_until_healthy()
}
