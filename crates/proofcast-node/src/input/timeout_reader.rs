//! A read timeout for pipes, which have none of their own.

use std::io::{self, Cursor, ErrorKind, Read};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;

use super::paced::READ_SIZE;
use super::sink::POLL_INTERVAL;
use crate::blocking_io::BlockingIo;

/// Reads on a thread of its own, and returns [`ErrorKind::TimedOut`] after a silent [`POLL_INTERVAL`].
pub(super) struct TimeoutReader {
    receiver: Receiver<io::Result<Vec<u8>>>,
    pending: Cursor<Vec<u8>>,
}

impl TimeoutReader {
    pub(super) fn start(reader: impl Read + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let forward_reads = move || {
            let (mut reader, mut buffer) = (BlockingIo(reader), [0; READ_SIZE]);
            loop {
                let result = reader.read(&mut buffer);
                let has_ended = !matches!(result, Ok(1..));
                if sender
                    .send(result.map(|size| buffer[..size].to_vec()))
                    .is_err()
                    || has_ended
                {
                    break;
                }
            }
        };
        thread::Builder::new()
            .name("input reader".into())
            .spawn(forward_reads)?;
        Ok(Self {
            receiver,
            pending: Cursor::default(),
        })
    }
}

impl Read for TimeoutReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.pending.position() == self.pending.get_ref().len() as u64 {
            self.pending = match self.receiver.recv_timeout(POLL_INTERVAL) {
                Ok(result) => Cursor::new(result?),
                Err(RecvTimeoutError::Timeout) => return Err(ErrorKind::TimedOut.into()),
                Err(RecvTimeoutError::Disconnected) => return Ok(0),
            };
        }
        self.pending.read(buffer)
    }
}
