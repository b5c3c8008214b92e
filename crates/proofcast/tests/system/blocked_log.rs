//! A blocked stderr stops neither a service nor its exit.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use proofcast_local::{LocalBroadcast, allocate_address, wait_until};

use crate::harness::{Harness, create_broadcast};

/// A process whose stderr is full from its start. It exits when this is dropped.
struct BlockedProcess {
    child: Child,
    log_reader: UnixStream,
}

impl BlockedProcess {
    fn spawn(broadcast: &LocalBroadcast, arguments: &str) -> Result<Self> {
        Self::spawn_in_mode(broadcast, arguments, false)
    }

    fn spawn_in_mode(
        broadcast: &LocalBroadcast,
        arguments: &str,
        is_nonblocking: bool,
    ) -> Result<Self> {
        let (log_reader, mut writer) = UnixStream::pair()?;
        writer.set_nonblocking(true)?;
        while writer.write(&[b'\n'; 1_024]).is_ok() {}
        writer.set_nonblocking(is_nonblocking)?;
        let mut command = broadcast.build_command(&format!("{arguments} --exit-on-stdin-close"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let child = command.stderr(OwnedFd::from(writer)).spawn()?;
        Ok(Self { child, log_reader })
    }

    fn assert_shutdown(mut self) -> Result<()> {
        kill(Pid::from_raw(self.child.id().try_into()?), Signal::SIGTERM)?;
        wait_until("the process exits", || {
            !matches!(self.child.try_wait(), Ok(None))
        })?;
        assert!(self.child.wait()?.success());
        Ok(())
    }
}

#[test]
fn splitter_and_viewer_play_expel_and_exit_with_blocked_outputs() -> Result<()> {
    let mut harness = Harness::new(1)?;
    let addresses = &harness.splitters[0];
    harness.feed.add_destination(addresses.input_address);
    let arguments = format!(
        "splitter --config splitter.toml --listen {} --admin {} --input udp://{}",
        addresses.listen_address, addresses.admin_address, addresses.input_address
    );
    let splitter = BlockedProcess::spawn(&harness, &arguments)?;
    harness.splitters[0].wait_until_healthy()?;
    let viewer =
        BlockedProcess::spawn(&harness, "watch stream.link --http 127.0.0.1:0 --output -")?;
    harness.start_viewer("")?;
    harness.splitters[0].wait_for_status("both viewers have joined", |status| {
        status.viewer_count == 2
    })?;
    harness.expel_forgers(1, "")?;
    harness.assert_identical_output(1)?;
    viewer.assert_shutdown()?;
    splitter.assert_shutdown()
}

#[test]
fn gateway_starts_and_exits_with_a_blocked_log() -> Result<()> {
    let (broadcast, address) = (create_broadcast(1)?, allocate_address()?);
    let link = std::fs::read_to_string(broadcast.get_path("stream.link"))?;
    let arguments = format!(
        "gateway {}#gateways=ws://{address}/gateway --listen {address}",
        link.trim()
    );
    let gateway = BlockedProcess::spawn(&broadcast, &arguments)?;
    wait_until("the gateway listens", || {
        TcpStream::connect(address).is_ok()
    })?;
    gateway.assert_shutdown()
}

#[test]
fn error_of_an_exit_is_written_once_the_log_is_read() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let mut viewer = BlockedProcess::spawn(&broadcast, "watch absent.link")?;
    std::thread::sleep(std::time::Duration::from_millis(200));
    let mut log = String::new();
    viewer.log_reader.read_to_string(&mut log)?;
    assert!(log.trim().starts_with("error: "), "{}", log.trim());
    assert_eq!(viewer.child.wait()?.code(), Some(1));
    Ok(())
}

#[test]
fn full_nonblocking_log_loses_no_line() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let mut viewer = BlockedProcess::spawn_in_mode(&broadcast, "watch absent.link", true)?;
    std::thread::sleep(std::time::Duration::from_millis(500));
    let mut log = String::new();
    viewer.log_reader.read_to_string(&mut log)?;
    assert!(log.trim().starts_with("error: "), "{}", log.trim());
    Ok(())
}
