//! The event loop of one shard and its UDP socket.

use std::time::Duration;

use proofcast_proto::Time;
use proofcast_splitter::{Shard, ShardInput, ShardOutput};
use tokio::sync::mpsc;

use crate::Clock;
use crate::network::{DatagramPump, DatagramSocket};

/// From this many members on, datagrams are read on a timer, because each would cost a wakeup.
/// A member sends 1 to 7 a second, and the timer fires about 350 times.
const MIN_POLLED_MEMBER_COUNT: usize = 250;
/// Small against the 15 ms of queueing delay that viewers measure from their pings' arrival times.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The outputs of one iteration, after the shard's index.
pub type OutputBatch = (usize, Vec<ShardOutput>);

pub struct ShardDriver<S> {
    pub index: usize,
    pub shard: Shard,
    pub pump: DatagramPump<S>,
    pub clock: Clock,
    pub inputs: mpsc::UnboundedReceiver<Vec<ShardInput>>,
    pub outputs: mpsc::Sender<OutputBatch>,
}

impl<S: DatagramSocket> ShardDriver<S> {
    /// Runs until the task is aborted.
    pub async fn run(mut self) {
        loop {
            let has_sent_outputs = self.advance_protocol();
            let now = self.clock.now();
            let mut deadline =
                (self.pump).limit_deadline(now, self.shard.poll_timeout().unwrap_or(Time::MAX));
            let is_polled =
                self.shard.member_count() >= MIN_POLLED_MEMBER_COUNT || !has_sent_outputs;
            if is_polled {
                deadline = deadline.min(now + POLL_INTERVAL);
                self.pump.socket.disable_wakeups();
            }
            tokio::select! {
                () = self.clock.sleep_until(deadline) => {}
                () = self.pump.socket.wait_readable(), if deadline > now && !is_polled => {}
                Some(inputs) = self.inputs.recv(), if !is_polled => self.handle_inputs(inputs),
            }
        }
    }

    /// Returns false if the coordinator's queue is full. The shard then keeps its outputs.
    fn advance_protocol(&mut self) -> bool {
        // A member's first datagram may be waiting already, so its admission goes first.
        for _ in 0..self.inputs.len() {
            if let Ok(inputs) = self.inputs.try_recv() {
                self.handle_inputs(inputs);
            }
        }
        let shard = &mut self.shard;
        (self.pump).receive_datagrams(self.clock, |now, source, datagram| {
            shard.handle_datagram(now, source, datagram)
        });
        shard.handle_timeout(self.clock.now());
        let now = self.clock.now();
        (self.pump).send_datagrams(now, |datagram| shard.poll_transmit(now, datagram));
        let Ok(permit) = self.outputs.try_reserve() else {
            return false;
        };
        let outputs = Vec::from_iter(std::iter::from_fn(|| shard.poll_output()));
        if !outputs.is_empty() {
            permit.send((self.index, outputs));
        }
        true
    }

    fn handle_inputs(&mut self, inputs: Vec<ShardInput>) {
        for input in inputs {
            self.shard.handle_input(self.clock.now(), input);
        }
    }
}
