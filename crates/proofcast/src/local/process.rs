//! Child processes, their ports, and waiting for them.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};

/// Below the ephemeral ports, which start at 16,384 on some hosts, so that no outgoing connection
/// takes a restarting node's port. Above 10,080, the highest port that browsers refuse.
const PORT_RANGE: Range<u16> = 10_081..16_384;

/// Far above any promised time, so that reaching it means a failure and not a busy machine.
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A child process that is killed on drop.
pub struct Process {
    pub child: Child,
    log_path: PathBuf,
}

impl Process {
    /// Writes the child's stderr to `log_path`.
    pub fn spawn(command: &mut Command, log_path: PathBuf) -> anyhow::Result<Self> {
        let child = command.stderr(File::create(&log_path)?).spawn();
        let child =
            child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        Ok(Self { child, log_path })
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    pub(crate) fn get_last_log_time(&self) -> std::io::Result<SystemTime> {
        self.log_path.metadata()?.modified()
    }

    pub fn wait_for_log(&self, text: &str) -> anyhow::Result<()> {
        wait_until(&format!("the log contains {text:?}"), || {
            self.read_log().contains(text)
        })
        .with_context(|| self.read_log())
    }

    /// Returns the exit code, or `None` if a signal ended the process.
    pub fn wait_for_exit(&mut self) -> anyhow::Result<Option<i32>> {
        wait_until("the process exits", || {
            !matches!(self.child.try_wait(), Ok(None))
        })
        .with_context(|| self.read_log())?;
        Ok(self.child.wait()?.code())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns a loopback address whose port is free for TCP and UDP, and that no earlier call returned.
pub fn allocate_address() -> anyhow::Result<SocketAddr> {
    static NEXT_OFFSET: LazyLock<AtomicUsize> =
        LazyLock::new(|| rand::random_range(0..PORT_RANGE.len()).into());
    PORT_RANGE
        .map(|_| NEXT_OFFSET.fetch_add(1, Ordering::Relaxed) % PORT_RANGE.len())
        .map(|offset| SocketAddr::from((Ipv4Addr::LOCALHOST, PORT_RANGE.start + offset as u16)))
        .find(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
        .context("no loopback port is free")
}

pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) -> anyhow::Result<()> {
    let started_at = Instant::now();
    while !is_satisfied() {
        ensure!(
            started_at.elapsed() < WAIT_TIMEOUT,
            "timed out after {WAIT_TIMEOUT:?} waiting until {description}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
