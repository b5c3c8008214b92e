//! Measures real `proofcast` processes on loopback. Needs Linux, for `/proc`.
//!
//! `cargo build --release --bins --examples && target/release/examples/benchmark cpu`

mod broadcast;
mod commands;
mod cpu;
mod feed;
mod forwarder;
mod latency;
mod process;
mod source;
mod startup;

use clap::Parser;

#[derive(Parser)]
enum Benchmark {
    /// CPU and memory of a team of viewers, beside a team of bare UDP forwarders
    Cpu(cpu::Arguments),
    /// Time from the launch of a viewer until its player has the first whole keyframe
    Startup(startup::Arguments),
    /// Delay from the splitter's input to each output, and the time to its first byte
    Latency(latency::Arguments),
    /// Time of each operator command and dashboard request, with many stored bans
    Commands(commands::Arguments),
    /// One bare forwarder, as a child of `cpu`
    #[command(hide = true)]
    Forward,
}

fn main() -> anyhow::Result<()> {
    match Benchmark::parse() {
        Benchmark::Cpu(arguments) => cpu::run_benchmark(&arguments),
        Benchmark::Startup(arguments) => startup::run_benchmark(&arguments),
        Benchmark::Latency(arguments) => latency::run_benchmark(&arguments),
        Benchmark::Commands(arguments) => commands::run_benchmark(&arguments),
        Benchmark::Forward => forwarder::run_forwarder(),
    }
}
