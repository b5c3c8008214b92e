//! The asynchronous work beside the demo's blocking steps.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;

use anyhow::Result;
use proofcast_local::Feed;
use proofcast_node::input::Input;
use tokio::sync::oneshot;

use crate::runtime::block_on;

/// Runs `task` on a thread of its own, and sends its error to `stop_sender`.
pub fn spawn_task(
    stop_sender: Sender<anyhow::Error>,
    task: impl Future<Output = Result<()>> + Send + 'static,
) -> thread::JoinHandle<()> {
    thread::spawn(move || {
        if let Err(error) = block_on(task) {
            let _ = stop_sender.send(error);
        }
    })
}

pub async fn forward_input(
    mut input: Input,
    feed: Arc<Feed>,
    stop: oneshot::Receiver<()>,
) -> Result<()> {
    let forward = async {
        while let Some(segment) = input.receive().await? {
            feed.send_packets(&segment.packets);
        }
        Ok(())
    };
    tokio::select! {
        result = forward => result,
        _ = stop => Ok(()),
    }
}
