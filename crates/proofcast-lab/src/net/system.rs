//! Threads, descriptors and name resolution for commands that run many viewers in one process.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use proofcast_node::network::{Network, SystemNetwork, raise_descriptor_limit};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

/// For the runtimes, the standard streams and the output files.
const SPARE_DESCRIPTOR_COUNT: usize = 256;

/// One runtime a thread, because a shared one passes every timer and readiness event through one
/// poller. Dropping it stops the threads.
pub struct Workers {
    pub runtimes: Vec<Handle>,
    _stop_signal: watch::Sender<()>,
}

impl Workers {
    /// An idle thread sleeps for `idle_delay` before it waits for its sockets. On loopback a sender
    /// pays for waking the receiver, which it does not across a network.
    pub fn spawn(thread_count: usize, idle_delay: Duration) -> io::Result<Self> {
        let stop_signal = watch::Sender::new(());
        let mut runtimes = Vec::new();
        for _ in 0..thread_count {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(move || std::thread::sleep(idle_delay))
                .build()?;
            runtimes.push(runtime.handle().clone());
            let mut stop_signal = stop_signal.subscribe();
            std::thread::Builder::new().spawn(move || runtime.block_on(stop_signal.changed()))?;
        }
        Ok(Self {
            runtimes,
            _stop_signal: stop_signal,
        })
    }
}

/// Raises the soft limit on open files, and fails unless `socket_count` sockets fit.
pub fn reserve_descriptors(socket_count: usize) -> anyhow::Result<()> {
    let needed_count = (socket_count + SPARE_DESCRIPTOR_COUNT) as u64;
    let limit = raise_descriptor_limit().unwrap_or(u64::MAX);
    ensure!(
        needed_count <= limit,
        "the run needs {needed_count} open files, but the hard limit (`ulimit -Hn`) is {limit}"
    );
    Ok(())
}

pub async fn resolve_splitters(splitters: &[String]) -> anyhow::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::new();
    for splitter in splitters {
        addresses.extend(
            SystemNetwork
                .resolve_address(splitter)
                .await
                .with_context(|| format!("cannot resolve splitter {splitter}"))?,
        );
    }
    Ok(addresses)
}
