//! Starts the shards' tasks, and exchanges messages with them.

use proofcast_server::Server;
use proofcast_splitter::{Shard, ShardInput, SplitterConfig};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::shard_driver::{OutputBatch, ShardDriver};
use crate::Clock;
use crate::network::{DatagramPump, DatagramSocket};

/// The output batches that may wait for the coordinator, for each shard: about 30 ms of a busy one.
const QUEUED_BATCHES_PER_SHARD: usize = 32;

/// Dropping it stops the shards.
pub struct ShardPool {
    inputs: Vec<mpsc::UnboundedSender<Vec<ShardInput>>>,
    outputs: mpsc::Receiver<OutputBatch>,
    tasks: JoinSet<()>,
}

impl ShardPool {
    /// Runs one shard for each of `sockets`, on the runtime with the same index.
    pub fn spawn(
        config: &SplitterConfig,
        clock: Clock,
        sockets: Vec<impl DatagramSocket>,
        runtimes: &[Handle],
    ) -> Self {
        let count = sockets.len();
        let (output_sender, outputs) = mpsc::channel(QUEUED_BATCHES_PER_SHARD * count);
        let mut tasks = JoinSet::new();
        let senders = (sockets.into_iter().enumerate()).map(|(index, socket)| {
            let (sender, inputs) = mpsc::unbounded_channel();
            let driver = ShardDriver {
                index,
                shard: Shard::new(clock.now(), config, (index, count), rand::random()),
                pump: DatagramPump::new(socket),
                clock,
                inputs,
                outputs: output_sender.clone(),
            };
            tasks.spawn_on(driver.run(), &runtimes[index]);
            sender
        });
        Self {
            inputs: senders.collect(),
            outputs,
            tasks,
        }
    }

    /// Sends each shard what `server` has queued for it, as one batch.
    pub fn send_inputs(&self, server: &mut Server) {
        let mut batches = Vec::from_iter(self.inputs.iter().map(|_| Vec::new()));
        while let Some((index, input)) = server.poll_shard_input() {
            batches[index].push(input);
        }
        for (sender, batch) in
            (self.inputs.iter().zip(batches)).filter(|(_, batch)| !batch.is_empty())
        {
            // `receive_outputs` reports a shard that has stopped.
            let _ = sender.send(batch);
        }
    }

    pub fn take_outputs(&mut self) -> Vec<OutputBatch> {
        Vec::from_iter((0..self.outputs.len()).map_while(|_| self.outputs.try_recv().ok()))
    }

    /// Returns `None` if a shard has panicked. It is cancel-safe.
    pub async fn receive_outputs(&mut self) -> Option<OutputBatch> {
        tokio::select! {
            biased;
            _ = self.tasks.join_next() => None,
            batch = self.outputs.recv() => batch,
        }
    }
}
