//! A file played in real time, or a pipe.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use proofcast_media::{FormatError, Framer, Pacer, split_packets};

use super::sink::PacketSink;
use super::{InputError, Source, paced};

pub(super) fn open_source(path: PathBuf, is_looping: bool) -> Result<Source, InputError> {
    let metadata = path.metadata().map_err(describe_error(&path))?;
    if !metadata.is_file() && !metadata.is_dir() {
        return Ok(Box::new(move |sink| forward_pipe(&path, is_looping, sink)));
    }
    let file = File::open(&path).map_err(describe_error(&path))?;
    probe_and_rewind(&file, &path)?;
    Ok(Box::new(move |sink| {
        let mut pacer = Pacer::new(Duration::ZERO);
        loop {
            paced::forward_stream(&file, &mut pacer, sink)?;
            if !is_looping || sink.is_closed() {
                return Ok(());
            }
            // A file that was overwritten since the last pass could otherwise repeat unpaced.
            probe_and_rewind(&file, &path)?;
        }
    }))
}

/// Opening a named pipe blocks until it has a writer, so looping waits for the next writer.
fn forward_pipe(path: &Path, is_looping: bool, sink: &mut PacketSink) -> Result<(), InputError> {
    while !sink.is_closed() {
        match paced::forward_live(File::open(path).map_err(describe_error(path))?, sink) {
            Err(InputError::Format(FormatError::Empty)) if is_looping => {}
            result => result?,
        }
        if !is_looping {
            break;
        }
        sink.wait_before_reconnect("the writer closed the pipe");
    }
    Ok(())
}

/// Checks that the file is MPEG-TS with a clock, without which it would be sent all at once.
fn probe_and_rewind(mut file: &File, path: &Path) -> Result<(), InputError> {
    let (mut framer, mut pacer, now) = (
        Framer::default(),
        Pacer::new(Duration::ZERO),
        Instant::now(),
    );
    let mut buffer = [0; paced::READ_SIZE];
    file.rewind().map_err(describe_error(path))?;
    while !pacer.is_clock_missing()
        && let size @ 1.. = file.read(&mut buffer).map_err(describe_error(path))?
    {
        let packets = framer.push(&buffer[..size])?;
        if split_packets(&packets).any(|packet| !pacer.schedule_packet(packet, now).is_zero()) {
            return file.rewind().map_err(describe_error(path));
        }
    }
    framer.finish()?;
    Err(InputError::MissingClock(path.into()))
}

fn describe_error(path: &Path) -> impl Fn(io::Error) -> InputError {
    move |cause| InputError::ReadFile {
        path: path.into(),
        cause,
    }
}
