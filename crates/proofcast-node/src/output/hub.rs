//! Distributes one stream to any number of readers.

use std::time::Duration;

use bytes::Bytes;
use proofcast_media::{Boundary, ReplayBuffer, StartGate, StartupHeader};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// Holds a 10 s GOP at 3 Mb/s. It is also how far a reader can lag before it skips ahead.
const REPLAY_CAPACITY: usize = 4 * 1024 * 1024;

/// The largest read: 63 kB, which is one full block.
const MAX_READ_PACKET_COUNT: usize = 48 * 7;

/// Packets that arrive within this time of a reader's last wakeup share its next one. That bounds
/// the cost of a player at 67 writes a second, however the driver divides its pushes. It is
/// shorter than the viewer's 20 ms tick, so the pushes of consecutive ticks need no timer.
const MIN_WAKEUP_INTERVAL: Duration = Duration::from_millis(15);

/// The last few seconds of verified media, in fixed memory.
///
/// Clones share one stream, which ends for its readers when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct MediaHub {
    buffer: watch::Sender<ReplayBuffer>,
}

impl MediaHub {
    /// Creates a hub without media.
    pub fn new() -> Self {
        Self {
            buffer: watch::Sender::new(ReplayBuffer::new(REPLAY_CAPACITY)),
        }
    }

    /// Appends `chunks` of whole MPEG-TS packets. It never waits for a slow reader.
    pub fn push(&self, chunks: impl IntoIterator<Item = Bytes>) {
        let now = Instant::now().into_std();
        self.buffer
            .send_modify(|buffer| chunks.into_iter().for_each(|chunk| buffer.push(chunk, now)));
    }

    /// Records that packets are missing before the next push.
    pub fn mark_gap(&self) {
        self.buffer
            .send_modify(|buffer| buffer.mark_boundary(Boundary::Gap));
    }

    /// Records that the next push is of another rendition.
    pub fn mark_switch(&self) {
        self.buffer
            .send_modify(|buffer| buffer.mark_boundary(Boundary::Switch));
    }

    /// Supplies the tables and parameter sets that the stream had before its next chunk.
    pub fn apply_startup_header(&self, header: &StartupHeader) {
        self.buffer
            .send_modify(|buffer| buffer.apply_startup_header(header));
    }

    /// Creates a reader that begins at the latest start point, or at the next if there is none.
    pub fn subscribe(&self) -> MediaReader {
        MediaReader::new(self.buffer.subscribe())
    }
}

impl Default for MediaHub {
    fn default() -> Self {
        Self::new()
    }
}

/// One player's position in a [`MediaHub`].
#[derive(Debug)]
pub struct MediaReader {
    buffer: watch::Receiver<ReplayBuffer>,
    gate: StartGate,
    earliest_wakeup: Instant,
}

impl MediaReader {
    /// Returns the next whole packets, or `None` once the stream has ended. Cancel-safe.
    ///
    /// A reader that falls more than 4 MiB behind continues at the latest start point.
    pub async fn read(&mut self) -> Option<Bytes> {
        Some(self.read_run().await?.0)
    }

    /// As [`Self::read`], and also returns what precedes the packets. The reader's start is a gap.
    pub async fn read_run(&mut self) -> Option<(Bytes, Boundary)> {
        loop {
            let run = self.poll_run();
            if run.is_some() {
                return run;
            }
            // It fails only if the stream has ended and its last push has been seen.
            self.buffer.changed().await.ok()?;
            // After the wait, not before it: a timer that finds no packets would waste a wakeup.
            if Instant::now() < self.earliest_wakeup {
                sleep_until(self.earliest_wakeup).await;
            }
            self.earliest_wakeup = Instant::now() + MIN_WAKEUP_INTERVAL;
        }
    }

    /// Completes when the stream has ended.
    pub async fn wait_for_end(mut self) {
        while self.buffer.changed().await.is_ok() {}
    }

    /// Creates another reader of the same hub, as [`MediaHub::subscribe`] does.
    pub fn resubscribe(&self) -> Self {
        Self::new(self.buffer.clone())
    }

    /// Skips the buffered packets, and continues at the next start point.
    pub fn skip_to_next_start(&mut self) {
        self.gate = self.buffer.borrow().create_next_start_gate();
    }

    /// As [`Self::read_run`], but returns `None` instead of waiting.
    pub(super) fn poll_run(&mut self) -> Option<(Bytes, Boundary)> {
        (self.buffer.borrow_and_update()).read_run(&mut self.gate, MAX_READ_PACKET_COUNT)
    }

    /// Continues at the earliest buffered start point that this reader has not passed.
    pub(super) fn seek_earliest_start(&mut self) {
        self.gate.seek_earliest_start();
    }

    fn new(buffer: watch::Receiver<ReplayBuffer>) -> Self {
        let gate = buffer.borrow().create_gate();
        Self {
            buffer,
            gate,
            earliest_wakeup: Instant::now(),
        }
    }
}
