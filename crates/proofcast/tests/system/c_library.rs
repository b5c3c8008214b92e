//! The C example, linked with libproofcast.so, as a viewer of a real broadcast.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use proofcast_local::{Process, wait_until};
use proofcast_node::viewer::{ViewerCounters, ViewerState, ViewerStatus};

use crate::admission::{create_ticket, start_ticketed_stream};
use crate::harness::{Harness, TEAM_SIZE};

/// What a viewer receives in about 2 s.
const WINDOW_CHUNK_COUNT: u64 = 570;

#[test]
fn example_plays_in_a_stock_player_through_a_change_of_network() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_splitter(0)?;
    let mut example = Example::start(&harness, "")?;
    example.assert_player_decodes();
    example.send_command("network")?;
    example.assert_player_decodes();

    // A write to a player that has gone must not end the program by SIGPIPE.
    for _ in 0..3 {
        drop(ureq::get(example.url.replace("live.m3u8", "stream.ts")).call()?);
    }
    example.measure_window()?;
    assert_eq!(example.read_status().counters.skipped_chunk_count, 0);

    harness.run_command("match end --config splitter.toml")?;
    example.wait_for_state(ViewerState::Ended)?;
    drop(example.process.child.stdin.take());
    assert_eq!(example.process.wait_for_exit()?, Some(0));
    Ok(())
}

#[test]
fn upload_cap_changes_the_upload_and_the_turns_of_a_running_viewer() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(TEAM_SIZE)?;
    let mut example = Example::start(&harness, "")?;
    wait_until("the example relays", || {
        example.read_status().counters.relay_turn_count > 0
    })?;

    example.send_command("upload 0")?;
    example.measure_window()?;
    let repair_count = count_repairs(&harness);
    let (upload_kbps, turn_count) = example.measure_window()?;
    assert!(upload_kbps < 100.0 && turn_count == 0, "{upload_kbps} kb/s");
    // Each turn that the example still got and ignored would be repaired by every teammate.
    let ignored_turn_count = (count_repairs(&harness) - repair_count) / TEAM_SIZE as u64;
    assert!(ignored_turn_count < WINDOW_CHUNK_COUNT / 30);

    example.send_command("upload unlimited")?;
    wait_until("the example relays its share again", || {
        example.measure_window().unwrap().0 > 1_000.0
    })?;

    example.send_command("upload 800")?;
    example.measure_window()?;
    let (upload_kbps, _) = example.measure_window()?;
    assert!(upload_kbps < 900.0, "{upload_kbps} kb/s");
    assert_eq!(example.read_status().counters.skipped_chunk_count, 0);
    harness.assert_identical_output(1)
}

#[test]
fn renewed_ticket_is_presented_and_a_refusal_is_explained() -> Result<()> {
    let mut harness = start_ticketed_stream()?;
    let mut example = Example::start(&harness, &create_ticket("app", 3_600))?;
    example.wait_for_state(ViewerState::Watching)?;
    example.send_command("ticket ")?;
    example.process.wait_for_log("`ticket` is invalid")?;
    example.send_command("ticket not-a-token")?;
    example.measure_window()?;
    // A restart forces a new join.
    harness.start_splitter(0)?;
    example.wait_for_state(ViewerState::Stopped)?;
    let problem = example.read_status().problem.unwrap();
    assert!(problem.contains("not a JSON Web Token"), "{problem}");
    Ok(())
}

struct Example {
    process: Process,
    output: BufReader<ChildStdout>,
    url: String,
}

impl Example {
    fn start(harness: &Harness, ticket: &str) -> Result<Self> {
        let (program, test_path) = (harness.get_path("watch"), std::env::current_exe()?);
        let library_directory = test_path.parent().unwrap();
        let compiler = Command::new("cc")
            .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
            .args("-std=c99 -pedantic -Wall -Wextra -Werror -I include".split(' '))
            .args(["crates/proofcast-c/examples/watch.c", "-lproofcast", "-L"])
            .args([library_directory, "-o".as_ref(), &program])
            .output()?;
        assert!(compiler.status.success(), "{compiler:?}");

        let mut command = Command::new(program);
        command
            .arg(std::fs::read_to_string(harness.get_path("stream.link"))?)
            .arg(ticket)
            .env("LD_LIBRARY_PATH", library_directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut process = Process::spawn(&mut command, harness.get_path("example.log"))?;
        let mut output = BufReader::new(process.child.stdout.take().unwrap());
        let mut url = String::new();
        output.read_line(&mut url)?;
        let url = url.trim().to_owned();
        Ok(Self {
            process,
            output,
            url,
        })
    }

    fn send_command(&mut self, line: &str) -> Result<()> {
        Ok(writeln!(
            self.process.child.stdin.as_mut().unwrap(),
            "{line}"
        )?)
    }

    fn read_status(&mut self) -> ViewerStatus {
        self.send_command("status").unwrap();
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }

    fn wait_for_state(&mut self, state: ViewerState) -> Result<()> {
        wait_until(&format!("the example's state is {state:?}"), || {
            self.read_status().state == state
        })
    }

    /// Returns the upload in kb/s and the count of relayed turns, while about 2 s of media arrive.
    fn measure_window(&mut self) -> Result<(f64, u64)> {
        let (start, started_at) = (self.read_status().counters, std::time::Instant::now());
        let mut end = ViewerCounters::default();
        wait_until("the example plays on", || {
            end = self.read_status().counters;
            end.verified_chunk_count >= start.verified_chunk_count + WINDOW_CHUNK_COUNT
        })?;
        let bit_count = 8.0 * (end.uploaded_byte_count - start.uploaded_byte_count) as f64;
        let millis = (started_at.elapsed()).div_duration_f64(Duration::from_millis(1));
        Ok((
            bit_count / millis,
            end.relay_turn_count - start.relay_turn_count,
        ))
    }

    fn assert_player_decodes(&self) {
        let player = Command::new("ffmpeg")
            .args("-nostdin -v error -xerror -rw_timeout 30000000 -i".split(' '))
            .arg(&self.url)
            .args("-an -frames:v 100 -f framecrc -".split(' '))
            .output()
            .unwrap();
        assert!(player.status.success(), "{player:?}");
        let lines = player.stdout.lines().map_while(Result::ok);
        assert_eq!(lines.filter(|line| !line.starts_with('#')).count(), 100);
    }
}

fn count_repairs(harness: &Harness) -> u64 {
    let counters = (harness.viewers.iter()).map(|viewer| viewer.get_status().unwrap().counters);
    counters
        .map(|counters| counters.repaired_chunk_count + counters.decoded_chunk_count)
        .sum()
}
