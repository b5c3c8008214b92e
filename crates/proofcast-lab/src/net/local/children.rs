//! The processes of a run, as their parent sees them.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use proofcast_node::write_frame;
use proofcast_proto::Time;
use proofcast_proto::wire::encode_message;
use tokio::io::BufReader;
use tokio::sync::mpsc;

use super::node::{Instruction, RunSettings};
use crate::history::{Event, Record};
use crate::net::history_file::{Entry, read_entry};
use crate::plan::{Node, Plan};

/// Dropping it kills every child.
pub struct Children<'a> {
    plan: &'a Plan,
    settings: RunSettings,
    create_command: &'a dyn Fn() -> Command,
    scheduled_starts: BTreeSet<(Time, Node)>,
    running: HashMap<Node, Child>,
    /// The node whose output has ended and whose exit status has not been read.
    exiting_node: Option<Node>,
    outputs: mpsc::UnboundedReceiver<Output>,
    output_sender: mpsc::UnboundedSender<Output>,
}

struct Child {
    process: tokio::process::Child,
    instructions: mpsc::UnboundedSender<Instruction>,
    is_exit_scheduled: bool,
}

/// `None` is the end of the node's output.
type Output = (Node, anyhow::Result<Option<Entry>>);

impl<'a> Children<'a> {
    pub fn new(
        plan: &'a Plan,
        settings: RunSettings,
        create_command: &'a dyn Fn() -> Command,
    ) -> Self {
        let (output_sender, outputs) = mpsc::unbounded_channel();
        Self {
            plan,
            settings,
            create_command,
            scheduled_starts: BTreeSet::new(),
            running: HashMap::new(),
            exiting_node: None,
            outputs,
            output_sender,
        }
    }

    /// If the node's previous process is still running at `start_at`, the start waits for its exit.
    pub fn schedule_start(&mut self, start_at: Time, node: Node) {
        self.scheduled_starts.insert((start_at, node));
    }

    pub fn cancel_start(&mut self, node: Node) {
        self.scheduled_starts
            .retain(|(_, scheduled)| *scheduled != node);
    }

    pub fn poll_timeout(&self) -> Time {
        self.find_next_start()
            .map_or(Time::MAX, |(start_at, _)| start_at)
    }

    pub fn start_due_nodes(&mut self, now: Time) -> anyhow::Result<()> {
        while let Some((start_at, node)) = self
            .find_next_start()
            .filter(|(start_at, _)| *start_at <= now)
        {
            self.scheduled_starts.remove(&(start_at, node));
            self.start_node(node)
                .with_context(|| format!("cannot start the process of {node:?}"))?;
        }
        Ok(())
    }

    pub fn has_running_node(&self) -> bool {
        !self.running.is_empty()
    }

    /// Returns whether the node has a process that no fault has ended.
    pub fn is_alive(&self, node: Node) -> bool {
        self.running
            .get(&node)
            .is_some_and(|child| !child.is_exit_scheduled)
    }

    pub fn expect_exit(&mut self, node: Node) {
        self.running
            .entry(node)
            .and_modify(|child| child.is_exit_scheduled = true);
    }

    pub fn send_instruction(&self, node: Node, instruction: Instruction) {
        if let Some(child) = self.running.get(&node) {
            let _ = child.instructions.send(instruction);
        }
    }

    pub fn send_signal(&self, node: Node, signal: Signal) {
        // A child has an id only until it is reaped, so the id is never another process's.
        if let Some(id) = self.running.get(&node).and_then(|child| child.process.id()) {
            let _ = kill(Pid::from_raw(id as i32), signal);
        }
    }

    /// Returns a child's next entry, or `None` after a scheduled exit. It is cancel-safe.
    pub async fn receive_entry(&mut self) -> anyhow::Result<Option<Entry>> {
        let node = match self.exiting_node {
            Some(node) => node,
            None => match self
                .outputs
                .recv()
                .await
                .expect("`output_sender` keeps the channel open")
            {
                (node, Ok(None)) => *self.exiting_node.insert(node),
                (node, entry) => {
                    return entry.with_context(|| format!("cannot read the history of {node:?}"));
                }
            },
        };
        let child = self
            .running
            .get_mut(&node)
            .expect("a child is removed only after its output has ended");
        let status = child.process.wait().await?;
        let is_scheduled = status.success() || child.is_exit_scheduled;
        self.running.remove(&node);
        self.exiting_node = None;
        if is_scheduled {
            return Ok(None);
        }
        anyhow::ensure!(
            !matches!(node, Node::Peer(index) if !self.plan.peers[index].is_honest()),
            "the attacker {node:?} failed with {status}"
        );
        let event = Event::UnscheduledExit {
            reason: status.to_string(),
        };
        Ok(Some(Entry::Record(Record {
            at: self.settings.clock.now(),
            node,
            event,
        })))
    }

    fn find_next_start(&self) -> Option<(Time, Node)> {
        self.scheduled_starts
            .iter()
            .copied()
            .find(|(_, node)| !self.running.contains_key(node))
    }

    fn start_node(&mut self, node: Node) -> anyhow::Result<()> {
        let mut command = (self.create_command)();
        // In a process group of its own, a child does not get the terminal's Ctrl+C.
        command
            .arg(serde_json::to_string(&(node, &self.settings))?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0);
        let mut process = tokio::process::Command::from(command)
            .kill_on_drop(true)
            .spawn()?;
        let (mut stdin, stdout) = process
            .stdin
            .take()
            .zip(process.stdout.take())
            .expect("both streams are piped");

        let (instructions, mut pending_instructions) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(instruction) = pending_instructions.recv().await
                && write_frame(&mut stdin, &encode_message(&instruction))
                    .await
                    .is_ok()
            {}
        });
        let outputs = self.output_sender.clone();
        tokio::spawn(async move {
            let mut stdout = BufReader::new(stdout);
            loop {
                let entry = read_entry(&mut stdout).await;
                let is_last = !matches!(entry, Ok(Some(_)));
                if outputs.send((node, entry)).is_err() || is_last {
                    return;
                }
            }
        });
        self.running.insert(
            node,
            Child {
                process,
                instructions,
                is_exit_scheduled: false,
            },
        );
        Ok(())
    }
}
