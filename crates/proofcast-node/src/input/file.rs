//! A file played in real time, or a pipe.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::Duration;

use proofcast_media::{Framer, Pacer, split_packets};

use super::sink::PacketSink;
use super::{InputError, Source, paced};

/// The prefix that must contain a PCR: 100 ms, the standard's longest interval, at 160 Mb/s.
const PROBE_SIZE: u64 = 2 * 1024 * 1024;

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
        paced::forward_live(File::open(path).map_err(describe_error(path))?, sink)?;
        if !is_looping {
            break;
        }
        sink.wait_before_reconnect("the writer closed the pipe");
    }
    Ok(())
}

fn probe_and_rewind(file: &File, path: &Path) -> Result<(), InputError> {
    let mut framer = Framer::default();
    let packets = framer.push(&read_prefix(file).map_err(describe_error(path))?)?;
    framer.finish()?;
    if split_packets(&packets).all(|packet| packet.pcr().is_none()) {
        return Err(InputError::MissingPcr(path.into()));
    }
    Ok(())
}

fn read_prefix(mut file: &File) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    file.rewind()?;
    file.take(PROBE_SIZE).read_to_end(&mut prefix)?;
    file.rewind()?;
    Ok(prefix)
}

fn describe_error(path: &Path) -> impl Fn(io::Error) -> InputError {
    move |cause| InputError::ReadFile {
        path: path.into(),
        cause,
    }
}
