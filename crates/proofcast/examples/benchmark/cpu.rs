//! CPU and memory of viewers that relay and serve one player each.

use std::io::Read;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::broadcast::{Broadcast, TeamArguments, Viewer, WARMUP_DURATION};
use crate::forwarder::ForwarderTeam;
use crate::process::Process;

/// The viewers' datagram rate over this time becomes the forwarders' rate.
const CALIBRATION_DURATION: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to measure, after 20 s of warm-up
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The time between the forwarders' batches of chunks: a splitter's block interval, or 1ms for
    /// arrivals that are spread evenly
    #[arg(long, default_value = "170ms", value_parser = humantime::parse_duration)]
    forwarder_interval: Duration,
    #[command(flatten)]
    team: TeamArguments,
}

/// Cumulative counters, each the mean over its processes.
struct Sample {
    taken_at: Instant,
    viewer_skipped_chunk_count: f64,
    viewer_cpu_seconds: f64,
    viewer_wakeup_count: f64,
    viewer_datagram_count: f64,
    viewer_uploaded_megabits: f64,
    forwarder_cpu_seconds: f64,
    forwarder_wakeup_count: f64,
    splitter_cpu_seconds: f64,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut broadcast = Broadcast::start(&arguments.team, arguments.duration)?;
    let viewers = broadcast.launch_team()?;
    sleep(WARMUP_DURATION);
    let mut players = Vec::new();
    for viewer in &viewers {
        let mut stream = viewer.open_stream()?;
        players.push(thread::spawn(move || {
            let mut output = Vec::new();
            // Killing the viewer ends the stream with an error. An earlier end fails the size check.
            _ = stream.read_to_end(&mut output);
            output
        }));
    }
    let forwarders = ForwarderTeam::start(viewers.len())?;
    let take_sample = || Sample::take(&broadcast.splitter, &viewers, &forwarders.processes);
    let calibration = take_sample()?;
    println!(
        "warm-up: {:.1} chunks skipped per viewer",
        calibration.viewer_skipped_chunk_count
    );
    sleep(CALIBRATION_DURATION);
    let first = take_sample()?;
    let datagram_rate = first.compute_rate(&calibration, |sample| sample.viewer_datagram_count);
    forwarders.send_chunks(
        datagram_rate,
        arguments.forwarder_interval,
        arguments.duration,
    )?;
    let last = take_sample()?;
    let forwarder_datagram_rate =
        forwarders.stop()? / viewers.len() as f64 / (last.taken_at - first.taken_at).as_secs_f64();
    let mut viewer_memory_mib = 0.0;
    for viewer in viewers {
        viewer_memory_mib = viewer
            .process
            .read_peak_memory_mib()?
            .max(viewer_memory_mib);
    }

    // The time left out allows for the delivery latency and the uneven rate.
    let played_seconds = (CALIBRATION_DURATION / 2 + arguments.duration).as_secs_f64();
    let min_size = (played_seconds * f64::from(arguments.team.bitrate_kbps) * 125.0) as usize;
    for player in players {
        let output = player.join().expect("a player does not panic");
        broadcast.source.verify_output(&output)?;
        let size = output.len();
        ensure!(
            size >= min_size,
            "a player got {size} bytes, expected at least {min_size}"
        );
    }

    let compute_rate = |get_counter| last.compute_rate(&first, get_counter);
    let viewer_cores = compute_rate(|sample| sample.viewer_cpu_seconds);
    let forwarder_cores = compute_rate(|sample| sample.forwarder_cpu_seconds);
    println!(
        "{} outputs are identical to the source",
        arguments.team.viewer_count
    );
    println!(
        "viewer:    {viewer_cores:.5} core, {:.0} wakeups/s, {:.0} datagrams/s received, \
         {:.2} Mb/s sent, at most {viewer_memory_mib:.1} MiB",
        compute_rate(|sample| sample.viewer_wakeup_count),
        compute_rate(|sample| sample.viewer_datagram_count),
        compute_rate(|sample| sample.viewer_uploaded_megabits),
    );
    println!(
        "forwarder: {forwarder_cores:.5} core, {:.0} wakeups/s, \
         {forwarder_datagram_rate:.0} datagrams/s received",
        compute_rate(|sample| sample.forwarder_wakeup_count),
    );
    println!(
        "splitter:  {:.5} core, {:.1} MiB",
        compute_rate(|sample| sample.splitter_cpu_seconds),
        broadcast.splitter.read_peak_memory_mib()?,
    );
    println!("viewer / forwarder: {:.2}", viewer_cores / forwarder_cores);
    Ok(())
}

impl Sample {
    fn take(splitter: &Process, viewers: &[Viewer], forwarders: &[Process]) -> Result<Self> {
        let counters = viewers
            .iter()
            .map(|viewer| Ok(viewer.get_status()?.counters));
        let counters = counters.collect::<Result<Vec<_>>>()?;
        Ok(Self {
            taken_at: Instant::now(),
            viewer_skipped_chunk_count: compute_mean(&counters, |counters| {
                Ok(counters.skipped_chunk_count as f64)
            })?,
            viewer_cpu_seconds: compute_mean(viewers, |viewer| viewer.process.read_cpu_seconds())?,
            viewer_wakeup_count: compute_mean(viewers, |viewer| {
                viewer.process.read_wakeup_count()
            })?,
            viewer_datagram_count: compute_mean(&counters, |counters| {
                Ok((counters.datagrams.accepted + counters.datagrams.duplicate) as f64)
            })?,
            viewer_uploaded_megabits: compute_mean(&counters, |counters| {
                Ok(counters.uploaded_byte_count as f64 * 8e-6)
            })?,
            forwarder_cpu_seconds: compute_mean(forwarders, Process::read_cpu_seconds)?,
            forwarder_wakeup_count: compute_mean(forwarders, Process::read_wakeup_count)?,
            splitter_cpu_seconds: splitter.read_cpu_seconds()?,
        })
    }

    /// Returns a counter's increase per second since `earlier`.
    fn compute_rate(&self, earlier: &Self, get_counter: fn(&Self) -> f64) -> f64 {
        (get_counter(self) - get_counter(earlier))
            / (self.taken_at - earlier.taken_at).as_secs_f64()
    }
}

fn compute_mean<T>(items: &[T], read_value: impl Fn(&T) -> Result<f64>) -> Result<f64> {
    Ok(items.iter().map(read_value).sum::<Result<f64>>()? / items.len() as f64)
}
