//! The time from the launch of a viewer to its first decodable picture.

use std::io::Read;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use proofcast_media::{PACKET_SIZE, split_packets};

use crate::broadcast::{Broadcast, TeamArguments, WARMUP_DURATION};
use crate::source::count_frames;

const PICTURE_TIMEOUT: Duration = Duration::from_secs(5);

/// A random pause of up to this long spreads the launches over the GOP.
const MAX_PAUSE: Duration = Duration::from_millis(600);

#[derive(clap::Args)]
pub struct Arguments {
    /// How many viewers join the running team, one after another
    #[arg(long = "launches", default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=400))]
    launch_count: u32,
    #[command(flatten)]
    team: TeamArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut broadcast =
        Broadcast::start(&arguments.team, PICTURE_TIMEOUT * arguments.launch_count)?;
    let mut viewers = broadcast.launch_team()?;
    sleep(WARMUP_DURATION);
    let mut delays = Vec::new();
    for _ in 0..arguments.launch_count {
        sleep(MAX_PAUSE.mul_f64(rand::random()));
        let launched_at = Instant::now();
        let viewer = broadcast.launch_viewer("")?;
        let stream = viewer.open_stream()?;
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || sender.send(read_first_frame(stream)));
        let output = receiver
            .recv_timeout(PICTURE_TIMEOUT)
            .with_context(|| format!("no picture within {PICTURE_TIMEOUT:?}"))??;
        delays.push(launched_at.elapsed());
        broadcast.source.verify_output(&output)?;
        ensure!(
            split_packets(&output)
                .any(|packet| packet.is_random_access() && count_frames(packet.as_bytes()) == 1),
            "a player's output does not start with a keyframe"
        );
        viewers.push(viewer);
    }
    println!("launch to first picture: {}", format_percentiles(delays));
    Ok(())
}

pub fn format_percentiles(mut delays: Vec<Duration>) -> String {
    if delays.is_empty() {
        return "not measured".into();
    }
    delays.sort();
    let [median, p95, maximum] =
        [50, 95, 100].map(|percent| delays[(delays.len() * percent).div_ceil(100) - 1].as_millis());
    format!("p50 {median} ms, p95 {p95} ms, max {maximum} ms")
}

/// Returns the packets that precede the second video frame.
fn read_first_frame(mut stream: impl Read) -> Result<Vec<u8>> {
    let (mut output, mut packet, mut frame_count) = (Vec::new(), [0; PACKET_SIZE], 0);
    loop {
        stream.read_exact(&mut packet)?;
        frame_count += count_frames(&packet);
        if frame_count == 2 {
            return Ok(output);
        }
        output.extend(packet);
    }
}
