//! The delay from the splitter's input to each of a viewer's outputs.

use std::io::{self, Read};
use std::net::UdpSocket;
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use proofcast_media::PACKET_SIZE;

use crate::broadcast::{Broadcast, TeamArguments, WARMUP_DURATION};
use crate::source::Source;
use crate::startup::format_percentiles;

/// A new viewer starts at a past keyframe, and has reached the live edge by this time.
const CATCH_UP_DURATION: Duration = Duration::from_secs(4);

/// An output that is silent for this long has ended.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds a GOP, so that a scheduling delay of the benchmark loses no datagram.
const UDP_BUFFER_SIZE: usize = 4 * 1024 * 1024;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to measure, after 27 s of warm-up
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    team: TeamArguments,
}

#[derive(Default)]
struct Recording {
    bytes: Vec<u8>,
    /// When each whole packet of `bytes` was read.
    arrival_times: Vec<Instant>,
}

/// One more viewer joins the running team for each output.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut broadcast = Broadcast::start(&arguments.team, arguments.duration)?;
    let mut viewers = broadcast.launch_team()?;
    sleep(WARMUP_DURATION);
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.set_read_timeout(Some(SILENCE_TIMEOUT))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(UDP_BUFFER_SIZE)?;
    let mut players = Vec::new();
    for name in ["http", "stdout", "udp"] {
        let launched_at = Instant::now();
        let (viewer, player) = match name {
            "http" => {
                let viewer = broadcast.launch_viewer("")?;
                let mut stream = viewer.open_stream()?;
                (viewer, spawn_player(move |buffer| stream.read(buffer)))
            }
            "stdout" => {
                let mut viewer = broadcast.launch_viewer("--output -")?;
                let mut pipe = viewer.process.0.stdout.take().expect("stdout is piped");
                (viewer, spawn_player(move |buffer| pipe.read(buffer)))
            }
            _ => {
                let socket = socket.try_clone()?;
                let option = format!("--output udp://{}", socket.local_addr()?);
                (
                    broadcast.launch_viewer(&option)?,
                    spawn_player(move |buffer| socket.recv(buffer)),
                )
            }
        };
        sleep(CATCH_UP_DURATION);
        let skipped_count = viewer.get_status()?.counters.skipped_chunk_count;
        println!("{name}: {skipped_count} chunks skipped while catching up");
        viewers.push(viewer);
        players.push((name, launched_at, player));
    }
    let started_at = Instant::now();
    sleep(arguments.duration);
    drop(viewers);
    for (name, launched_at, player) in players {
        let recording = player.join().expect("a player does not panic");
        ensure!(
            recording
                .arrival_times
                .last()
                .is_some_and(|last| *last + SILENCE_TIMEOUT > started_at + arguments.duration),
            "the {name} output ended early"
        );
        let delays = recording
            .list_delays(&broadcast.source, started_at)
            .with_context(|| format!("the {name} output is wrong"))?;
        println!(
            "{:?} to {name}: first byte {} ms after launch, delay {}",
            arguments.team.input,
            (recording.arrival_times[0] - launched_at).as_millis(),
            format_percentiles(delays),
        );
    }
    Ok(())
}

impl Recording {
    /// Returns the delay of each packet that arrived after `started_at`. A file has no send times.
    fn list_delays(&self, source: &Source, started_at: Instant) -> Result<Vec<Duration>> {
        let first_index = self
            .arrival_times
            .partition_point(|arrived_at| *arrived_at < started_at);
        let packets =
            &self.bytes[first_index * PACKET_SIZE..self.arrival_times.len() * PACKET_SIZE];
        let offsets = (source.verify_output(packets)?..).step_by(PACKET_SIZE);
        Ok(self.arrival_times[first_index..]
            .iter()
            .zip(offsets)
            .filter_map(|(arrived_at, offset)| Some(*arrived_at - source.get_send_time(offset)?))
            .collect())
    }
}

fn spawn_player(
    mut read: impl FnMut(&mut [u8]) -> io::Result<usize> + Send + 'static,
) -> JoinHandle<Recording> {
    thread::spawn(move || {
        let (mut recording, mut buffer) = (Recording::default(), vec![0; 1 << 16]);
        while let Ok(size @ 1..) = read(&mut buffer) {
            let now = Instant::now();
            recording.bytes.extend_from_slice(&buffer[..size]);
            recording
                .arrival_times
                .resize(recording.bytes.len() / PACKET_SIZE, now);
        }
        recording
    })
}
