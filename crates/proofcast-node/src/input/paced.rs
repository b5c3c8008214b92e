//! Forwards a byte stream no faster than real time.

use std::io::{ErrorKind, Read};
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofcast_media::{Framer, PACKET_SIZE, Pacer, split_packets};

use super::InputError;
use super::sink::PacketSink;
use super::timeout_reader::TimeoutReader;

/// How far a pipe or an HTTP response may run ahead of real time. A live encoder stays within
/// this and is never delayed, while `cat FILE` is slowed to real time.
pub(super) const LIVE_MAX_LEAD: Duration = Duration::from_millis(500);

/// Packets due within this time are sent together, which bounds wakeups at 200 a second.
const MIN_SLEEP: Duration = Duration::from_millis(5);

/// The largest queue entry, which bounds the full queue at 47 MiB.
pub(super) const READ_SIZE: usize = 32 * PACKET_SIZE;

/// Forwards a stream that may be live or recorded.
pub(super) fn forward_live(
    reader: impl Read + Send + 'static,
    sink: &mut PacketSink,
) -> Result<(), InputError> {
    let reader = TimeoutReader::start(reader).map_err(InputError::Io)?;
    forward_stream(reader, &mut Pacer::new(LIVE_MAX_LEAD), sink)
}

/// Forwards `reader` to its end. Foreign data is an error only before the input's first packet.
pub(super) fn forward_stream(
    mut reader: impl Read,
    pacer: &mut Pacer,
    sink: &mut PacketSink,
) -> Result<(), InputError> {
    let mut framer = Framer::with_lookahead();
    let mut buffer = [0; READ_SIZE];
    while !sink.is_closed() {
        let result = reader.read(&mut buffer);
        if !matches!(result, Ok(1..)) {
            send_when_due(&framer.flush(), pacer, sink);
        }
        let size = match result {
            Ok(0) if sink.has_sent_packets() => break,
            Ok(0) => return Ok(framer.finish()?),
            Ok(size) => size,
            Err(error) if matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::TimedOut) => {
                continue;
            }
            Err(error) => return Err(InputError::Io(error)),
        };
        match framer.push(&buffer[..size]) {
            Ok(packets) => {
                sink.log_discarded_bytes(framer.take_discarded_byte_count());
                send_when_due(&packets, pacer, sink);
            }
            Err(error) if sink.has_sent_packets() => sink.log_warning(error),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

pub(super) fn send_when_due(packets: &Bytes, pacer: &mut Pacer, sink: &mut PacketSink) {
    let mut sent_size = 0;
    for (index, packet) in split_packets(packets).enumerate() {
        let delay = pacer.schedule_packet(packet, Instant::now());
        if delay >= MIN_SLEEP {
            sink.send_packets(packets.slice(sent_size..index * PACKET_SIZE));
            sent_size = index * PACKET_SIZE;
            std::thread::sleep(delay);
        }
    }
    sink.send_packets(packets.slice(sent_size..));
    if !packets.is_empty() && pacer.is_clock_missing() {
        sink.log_warning("the feed has no PCR, PTS or DTS that advances, so it cannot be paced");
    }
}
