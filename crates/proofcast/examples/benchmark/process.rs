//! A child process and the resources that it has used.

use std::fs;
use std::process::{Child, Command};

use anyhow::{Context, Result};

/// Killed on drop.
pub struct Process(pub Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.spawn();
        Ok(Self(
            child.with_context(|| format!("cannot start {command:?}"))?,
        ))
    }

    /// Returns the user and system time of the live threads. `stat` counts in 10 ms ticks, which
    /// is too coarse, so this reads the scheduler's nanoseconds.
    pub fn read_cpu_seconds(&self) -> Result<f64> {
        let mut nanoseconds = 0.0;
        for task in fs::read_dir(format!("/proc/{}/task", self.0.id()))? {
            nanoseconds +=
                parse_first_number(&fs::read_to_string(task?.path().join("schedstat"))?)?;
        }
        Ok(nanoseconds / 1e9)
    }

    /// Returns the peak resident set size, including the pages shared with other processes.
    pub fn read_peak_memory_mib(&self) -> Result<f64> {
        Ok(self.read_status_field("VmHWM")? / 1024.0)
    }

    /// Returns how often the main thread has blocked.
    pub fn read_wakeup_count(&self) -> Result<f64> {
        self.read_status_field("voluntary_ctxt_switches")
    }

    fn read_status_field(&self, name: &str) -> Result<f64> {
        let path = format!("/proc/{}/status", self.0.id());
        let status = fs::read_to_string(&path)?;
        let field = status.split_once(&format!("\n{name}:"));
        parse_first_number(field.with_context(|| format!("{path} has no {name}"))?.1)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn parse_first_number(text: &str) -> Result<f64> {
    Ok(text.split_whitespace().next().unwrap_or("").parse()?)
}
