//! Blocking reads and writes on a standard stream that may have `O_NONBLOCK`.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

/// A pipe of 64 KiB carries 100 Mb/s at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Waits where the wrapped stream returns [`ErrorKind::WouldBlock`].
///
/// Clearing the flag instead would also clear it for each process that shares the stream.
#[derive(Debug)]
pub struct BlockingIo<T>(pub T);

impl<T: Read> Read for BlockingIo<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        retry_operation(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for BlockingIo<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        retry_operation(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        retry_operation(|| self.0.flush())
    }
}

fn retry_operation<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match operation() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(RETRY_INTERVAL)
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
