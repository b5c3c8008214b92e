//! A child process: it reads instructions on stdin and writes its history to stdout.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::Signal;
use proofcast_node::read_frame;
use proofcast_proto::wire::decode_message;
use serde::{Deserialize, Serialize};
use tokio::net::unix::pipe;
use tokio::sync::mpsc;

use super::host::run_host;
use crate::attack::AttackerNotice;
use crate::history::Event;
use crate::net::clock::StreamClock;
use crate::net::history_file::HistoryWriter;
use crate::net::peer::PeerContext;
use crate::net::shaping::LoopbackTransport;
use crate::net::usage;
use crate::plan::{Node, Plan};
use crate::scenario::Scenario;
use crate::time::SECOND;

const SCENARIO_FILE_NAME: &str = "scenario.toml";

/// Far above a proof, which is the largest instruction.
const MAX_INSTRUCTION_SIZE: usize = 64 * 1024;

/// A departed peer's process keeps its silent connections open until the splitter has timed them out.
const LINGER_DURATION: Duration = Duration::from_secs(12);

#[derive(Serialize, Deserialize)]
pub struct RunSettings {
    pub directory: PathBuf,
    pub port: u16,
    pub clock: StreamClock,
}

#[derive(Serialize, Deserialize)]
pub enum Instruction {
    /// To a host: apply this entry of the scenario's `faults`, and record that.
    StartFault {
        fault_index: usize,
    },
    SetDraining {
        is_draining: bool,
    },
    /// To a host: start each of these deferred faults at its trigger.
    ArmFaults {
        fault_indices: Vec<usize>,
    },
    NotifyAttacker(AttackerNotice),
}

pub struct Instructions(pipe::Receiver);

/// Runs the node that `argument` from [`super::run_scenario`] names.
pub async fn run_node(argument: &str) -> anyhow::Result<()> {
    // This ends even a stopped process. If the parent has already died, the closed stdin shows it.
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    let (node, settings): (Node, RunSettings) =
        serde_json::from_str(argument).context("invalid node settings")?;
    let plan = Arc::new(Plan::new(Scenario::load(
        &settings.directory.join(SCENARIO_FILE_NAME),
    )?));
    let instructions = Instructions(pipe::Receiver::from_owned_fd(
        std::io::stdin().as_fd().try_clone_to_owned()?,
    )?);
    // `Stdout` would split each write at its last newline byte.
    let history = HistoryWriter::new(std::fs::File::from(
        std::io::stdout().as_fd().try_clone_to_owned()?,
    ));
    let transport = LoopbackTransport {
        plan: plan.clone(),
        node,
        port: settings.port,
    };
    match node {
        Node::Host(index) => run_host(&settings, index, transport, instructions, &history).await?,
        Node::Peer(index) => {
            let context = PeerContext::new(plan, settings.clock, history.clone(), None);
            run_peer_process(Arc::new(context), index, transport, instructions).await?;
        }
    }
    history.check_output()
}

impl RunSettings {
    /// Writes `scenario`, with its overrides applied, into `directory` for the children.
    pub fn create(
        directory: &Path,
        scenario: &Scenario,
        port: u16,
        clock: StreamClock,
    ) -> anyhow::Result<Self> {
        std::fs::write(
            directory.join(SCENARIO_FILE_NAME),
            toml::to_string(scenario)?,
        )?;
        Ok(Self {
            directory: directory.to_owned(),
            port,
            clock,
        })
    }
}

impl Instructions {
    /// It is not cancel-safe.
    pub async fn receive_instruction(&mut self) -> anyhow::Result<Instruction> {
        let frame = read_frame(&mut self.0, MAX_INSTRUCTION_SIZE)
            .await
            .context("the parent process has ended")?;
        Ok(decode_message(&frame)?)
    }
}

async fn run_peer_process(
    context: Arc<PeerContext>,
    index: usize,
    transport: LoopbackTransport,
    mut instructions: Instructions,
) -> anyhow::Result<()> {
    let (clock, peer) = (context.clock, &context.plan.peers[index]);
    if peer.is_honest() {
        tokio::spawn(record_usage(context.clone(), index));
    } else {
        context.share_replacement_identities();
    }
    let (notice_sender, notices) = mpsc::unbounded_channel();
    let forward_instructions = async {
        loop {
            if let Instruction::NotifyAttacker(notice) = instructions.receive_instruction().await? {
                let _ = notice_sender.send(notice);
            }
        }
    };
    let run_sessions = async {
        let join_at = peer.sessions[0].interval.start.min(context.plan.end_at);
        context.history.wait_for_start(clock, join_at).await;
        let lag_probe = tokio::spawn(context.history.clone().record_lags());
        context.run_peer(index, transport, notices).await?;
        lag_probe.abort();
        clock
            .sleep_until(context.plan.end_at.min(clock.now() + LINGER_DURATION))
            .await;
        Ok(())
    };
    tokio::select! {
        result = forward_instructions => result,
        result = run_sessions => result,
    }
}

/// The figures cover the whole process, so they include the link model and the recorder.
async fn record_usage(context: Arc<PeerContext>, index: usize) -> Infallible {
    let (clock, peer) = (context.clock, &context.plan.peers[index]);
    loop {
        let (started_at, cpu_time) = (clock.now(), usage::get_cpu_time());
        tokio::time::sleep(SECOND).await;
        let cpu_cores =
            (usage::get_cpu_time() - cpu_time).div_duration_f64(clock.now() - started_at);
        if peer.is_online(started_at)
            && peer.is_online(clock.now())
            && let Some(memory_mib) = usage::read_peak_memory_mib()
        {
            context.history.write_event(
                started_at,
                Node::Peer(index),
                Event::ResourceUsage {
                    cpu_cores,
                    memory_mib,
                },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_reads_the_same_scenario_as_its_parent() {
        let files =
            std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
        let paths: Vec<_> = files
            .map(|file| file.unwrap().path())
            .filter(|path| path.extension() == Some("toml".as_ref()))
            .collect();
        assert!(!paths.is_empty());
        for path in paths {
            let scenario = Scenario {
                seed: u64::MAX,
                ..Scenario::load(&path).unwrap()
            };
            let copy = Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap();
            assert_eq!(format!("{copy:?}"), format!("{scenario:?}"));
        }
    }
}
