//! The log on stderr. A service queues its lines for a thread, so that a blocked write stops nothing else.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use proofcast_node::blocking_io::BlockingIo;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};

/// Holds the lines of several thousand expulsions, in about 3 MiB when it is full.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

/// The longest delay of an exit while stderr is blocked.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// With `is_queued`, no thread waits for stderr to log or to panic. Call [`finish_log`] before an exit.
pub fn start_log(max_level: LevelFilter, is_queued: bool) {
    if is_queued {
        QUEUE.get_or_init(|| LogQueue::new(BlockingIo(io::stderr())));
        std::panic::set_hook(Box::new(|panic| {
            let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
            let mut text = format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>"));
            if backtrace.status() == BacktraceStatus::Captured {
                text = format!("{text}\n{backtrace}");
            }
            finish_log(Some(text));
        }));
    }
    tracing_subscriber::fmt()
        .with_writer(create_writer)
        .with_max_level(max_level)
        .with_target(false)
        // Its report of a closed stderr would panic.
        .log_internal_errors(false)
        .init();
}

/// Waits until the queued lines and `last_line` are written, for at most [`FLUSH_TIMEOUT`].
pub fn finish_log(last_line: Option<String>) {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    let flush_queue = || {
        QUEUE
            .get()
            .inspect(|queue| queue.wait_until_empty(deadline))
    };
    if let Some(line) = last_line {
        // A full queue would drop the line.
        flush_queue();
        let _ = create_writer().write_all((line + "\n").as_bytes());
    }
    flush_queue();
}

fn create_writer() -> Box<dyn Write> {
    match QUEUE.get() {
        Some(queue) => Box::new(queue.clone()),
        None => Box::new(BlockingIo(io::stderr())),
    }
}

/// Each write is one line. It never blocks, and drops the line if the queue is full.
#[derive(Clone)]
struct LogQueue {
    sender: NonBlocking,
    counts: Arc<LineCounts>,
}

#[derive(Default)]
struct LineCounts {
    submitted: AtomicUsize,
    /// The submitted lines that [`LogOutput`] has written or counted as dropped.
    finished: AtomicUsize,
    /// The submitted lines that found the queue full.
    overflowed: OnceLock<ErrorCounter>,
}

impl LogQueue {
    fn new(output: impl Write + Send + 'static) -> Self {
        let counts = Arc::<LineCounts>::default();
        let (sender, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
            .lossy(true)
            .thread_name("log")
            .finish(LogOutput {
                output,
                counts: counts.clone(),
                overflowed_count: 0,
                unreported_count: 0,
            });
        // If the queue is full, dropping the guard prints to stdout, which may carry video or be blocked.
        std::mem::forget(guard);
        counts.overflowed.get_or_init(|| sender.error_counter());
        Self { sender, counts }
    }

    fn wait_until_empty(&self, deadline: Instant) {
        let submitted_count = self.counts.submitted.load(Ordering::SeqCst);
        while self.counts.finished.load(Ordering::SeqCst) < submitted_count
            && Instant::now() < deadline
        {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.submitted.fetch_add(1, Ordering::SeqCst);
        self.sender.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The log thread's end of the queue. It reports the lines that were dropped or could not be written.
struct LogOutput<W> {
    output: W,
    counts: Arc<LineCounts>,
    /// [`LineCounts::overflowed`] as of the last line.
    overflowed_count: usize,
    unreported_count: usize,
}

impl<W: Write> LogOutput<W> {
    fn report_dropped_lines(&mut self) -> io::Result<()> {
        let (mut time, count) = (String::new(), self.unreported_count);
        (SystemTime.format_time(&mut Writer::new(&mut time))).map_err(io::Error::other)?;
        let line = format!(
            "{time}  WARN dropped {count} log lines, because stderr was blocked or failed\n"
        );
        self.output.write_all(line.as_bytes())
    }
}

impl<W: Write> Write for LogOutput<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let has_failed = self.output.write_all(line).is_err();
        let total_count = (self.counts.overflowed.get()).map_or(0, ErrorCounter::dropped_lines);
        let new_count = total_count - std::mem::replace(&mut self.overflowed_count, total_count);
        self.unreported_count += new_count + usize::from(has_failed);
        if self.unreported_count > 0 && self.report_dropped_lines().is_ok() {
            self.unreported_count = 0;
        }
        (self.counts.finished).fetch_add(new_count + 1, Ordering::SeqCst);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn every_line_for_a_blocked_output_is_written_or_reported() {
        let (reader, mut writer) = io::pipe().unwrap();
        let mut queue = LogQueue::new(writer.try_clone().unwrap());
        let (line, line_count) = (format!("{:100}\n", "line"), 3 * MAX_QUEUED_LINE_COUNT);
        for _ in 0..line_count {
            queue.write_all(line.as_bytes()).unwrap();
        }
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let reader = std::thread::spawn(|| Vec::from_iter(lines.take_while(|line| line != "exit")));
        queue.wait_until_empty(Instant::now() + Duration::from_secs(60));
        writer.write_all(b"exit\n").unwrap();
        let (mut written_count, mut dropped_count) = (0, 0);
        for line in reader.join().unwrap() {
            match line.split_whitespace().nth(3) {
                Some(count) => dropped_count += count.parse::<usize>().unwrap(),
                None => written_count += 1,
            }
        }
        assert!(written_count >= MAX_QUEUED_LINE_COUNT && dropped_count > 0);
        assert_eq!(written_count + dropped_count, line_count);
    }
}
