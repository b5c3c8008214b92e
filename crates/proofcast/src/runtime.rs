//! Process-level setup that the commands share.

#[cfg(feature = "full")]
mod allocator;

use std::io;

use proofcast_node::blocking_io::BlockingIo;

/// Runs `future` on a single-threaded runtime. It does not wait for blocking calls that are still
/// in progress afterwards, such as a write to a full pipe.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Installs the signal handlers and returns a future that completes on SIGINT or SIGTERM.
#[cfg(unix)]
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};

    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Installs the handler and returns a future that completes on Ctrl+C.
#[cfg(windows)]
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = tokio::signal::windows::ctrl_c()?;
    Ok(async move {
        interrupt.recv().await;
    })
}

/// Ends the process when its stdin closes, which happens however the parent process ends.
pub fn exit_on_stdin_close() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut BlockingIo(io::stdin()), &mut io::sink());
        crate::logging::finish_log(None);
        std::process::exit(1);
    });
}
