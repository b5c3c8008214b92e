//! A local broadcast of live ffmpeg output, with the assertions that the tests share.

use std::io::Read;
use std::ops::{Deref, DerefMut};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use proofcast_local::{LocalAttacker, LocalBroadcast, Process, wait_until};
use proofcast_proto::CHUNK_SIZE;

/// Enough for a team that relays: smaller ones are fed directly.
pub const TEAM_SIZE: usize = 9;

const PACKETS_PER_SECOND: usize = 2_000;

/// About 3 Mb/s of H.264 and AAC. Noise fills the bitrate at a small, cheap resolution, and keeps
/// the stream from repeating.
const ENCODER_ARGUMENTS: &str = "-nostdin -v error -re -f lavfi -i testsrc2=size=256x144:rate=25,noise=alls=40:allf=t \
    -re -f lavfi -i sine -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -g 25 \
    -b:v 2800k -maxrate 2800k -bufsize 500k -c:a aac -b:a 64k -flush_packets 1 -f mpegts -";

pub struct Harness {
    pub encoder: Process,
    broadcast: LocalBroadcast,
}

pub fn create_broadcast(splitter_count: usize) -> Result<LocalBroadcast> {
    LocalBroadcast::new(env!("CARGO_BIN_EXE_proofcast").into(), splitter_count)
}

pub fn edit_config(broadcast: &LocalBroadcast, pattern: &str, replacement: &str) -> Result<()> {
    let path = broadcast.get_path("splitter.toml");
    let text = std::fs::read_to_string(&path)?;
    assert!(text.contains(pattern), "the config lacks {pattern:?}");
    Ok(std::fs::write(path, text.replace(pattern, replacement))?)
}

pub fn send_signal(process: &Process, signal: Signal) -> Result<()> {
    Ok(kill(Pid::from_raw(process.child.id().try_into()?), signal)?)
}

/// Asserts that `proofcast arguments` exits 1 with one error line that contains `expected`.
pub fn assert_failure(
    broadcast: &mut LocalBroadcast,
    arguments: &str,
    expected: &str,
) -> Result<()> {
    let mut process = broadcast.spawn_command(&format!("{arguments} --log-level error"))?;
    let (exit_code, log) = (process.wait_for_exit()?, process.read_log());
    assert_eq!(
        (exit_code, log.lines().count()),
        (Some(1), 1),
        "{arguments}: {log}"
    );
    assert!(
        log.contains(expected),
        "{arguments}: expected {expected:?} in {log}"
    );
    Ok(())
}

fn start_encoder(broadcast: &LocalBroadcast) -> Result<Process> {
    let mut command = Command::new("ffmpeg");
    command
        .args(ENCODER_ARGUMENTS.split_whitespace())
        .stdout(Stdio::piped());
    let mut encoder = Process::spawn(&mut command, broadcast.get_path("000.log"))?;
    let (feed, mut output) = (broadcast.feed.clone(), encoder.child.stdout.take().unwrap());
    std::thread::spawn(move || {
        let mut packets = [0; CHUNK_SIZE];
        while output.read_exact(&mut packets).is_ok() {
            feed.send_packets(&packets);
        }
    });
    Ok(encoder)
}

impl Harness {
    /// Starts only the encoder.
    pub fn new(splitter_count: usize) -> Result<Self> {
        let broadcast = create_broadcast(splitter_count)?;
        let encoder = start_encoder(&broadcast)?;
        wait_until("the encoder runs", || {
            broadcast.feed.count_packets() > PACKETS_PER_SECOND
        })?;
        Ok(Self { encoder, broadcast })
    }

    pub fn restart_encoder(&mut self) -> Result<()> {
        self.encoder = start_encoder(self)?;
        Ok(())
    }

    /// Returns a playing team with the default config.
    pub fn start(splitter_count: usize) -> Result<Self> {
        let mut harness = Self::new(splitter_count)?;
        harness.start_nodes(TEAM_SIZE)?;
        Ok(harness)
    }

    /// Starts every splitter and `viewer_count` viewers, and waits until they play.
    pub fn start_nodes(&mut self, viewer_count: usize) -> Result<()> {
        (0..self.splitters.len()).try_for_each(|index| self.start_splitter(index))?;
        (0..viewer_count).try_for_each(|_| self.start_viewer(""))?;
        self.splitters[0].wait_for_standbys(self.splitters.len() - 1)?;
        self.assert_identical_output(2)
    }

    /// Waits until every viewer has played the next `second_count` seconds of the source, and
    /// asserts that its whole output is byte-identical to the source.
    pub fn assert_identical_output(&self, second_count: usize) -> Result<()> {
        self.wait_for_playback(second_count)?;
        for viewer in &self.viewers {
            let check = viewer.get_output_check();
            assert!(check.is_identical(), "{check:?} {:?}", viewer.get_status());
        }
        Ok(())
    }

    pub fn wait_for_playback(&self, second_count: usize) -> Result<()> {
        let position = self.feed.count_packets() + second_count * PACKETS_PER_SECOND;
        wait_until("every viewer plays on", || {
            self.viewers
                .iter()
                .all(|viewer| viewer.get_output_check().get_position() >= position)
        })
    }

    /// Asserts that the splitter at `index` is active within the promised time from now.
    pub fn assert_takeover(&self, index: usize) -> Result<()> {
        let started_at = Instant::now();
        self.splitters[index].wait_until_active()?;
        let latency = started_at.elapsed();
        println!("takeover latency: {latency:.0?}");
        assert!(latency <= Duration::from_secs(3));
        Ok(())
    }

    /// Starts forgers, and asserts that each is expelled within the promised time.
    pub fn expel_forgers(&mut self, count: usize, arguments: &str) -> Result<Vec<LocalAttacker>> {
        let forgers = (0..count)
            .map(|_| self.start_attacker(&format!("forge {arguments}")))
            .collect::<Result<Vec<_>>>()?;
        for forger in &forgers {
            let latency = forger.wait_for_expulsion()?;
            println!("expulsion latency: {latency:.0?}");
            assert!(latency <= Duration::from_secs(5));
        }
        Ok(forgers)
    }

    /// Asserts that each ban is durable, has a valid proof and is enforced.
    pub fn assert_banned(&mut self, forgers: &[LocalAttacker]) -> Result<()> {
        forgers.iter().try_for_each(|forger| {
            self.verify_ban(forger.peer_id)?;
            self.assert_refused(
                &format!("--identity {}", forger.identity_file_name),
                "banned",
            )
        })
    }

    pub fn assert_refused(&mut self, watch_arguments: &str, expected: &str) -> Result<()> {
        assert_failure(
            self,
            &format!("watch stream.link --http 127.0.0.1:0 {watch_arguments}"),
            expected,
        )
    }

    /// Blocks every access to the SQLite store's bans until the result is dropped.
    pub fn lock_store(&self) -> Result<rusqlite::Connection> {
        let connection = rusqlite::Connection::open(self.get_path("store.sqlite"))?;
        connection.execute_batch("BEGIN EXCLUSIVE")?;
        Ok(connection)
    }

    pub fn get_splitter_process(&mut self, index: usize) -> &mut Process {
        self.splitters[index].process.as_mut().unwrap()
    }

    pub fn signal_splitter(&mut self, index: usize, signal: Signal) -> Result<()> {
        send_signal(self.get_splitter_process(index), signal)
    }
}

/// Prints every log. The test runner shows that output only for a failed test.
impl Drop for Harness {
    fn drop(&mut self) {
        let mut paths = Vec::from_iter(
            self.get_path("")
                .read_dir()
                .into_iter()
                .flatten()
                .flatten()
                .map(|entry| entry.path()),
        );
        paths.retain(|path| path.extension() == Some("log".as_ref()));
        paths.sort();
        for path in paths {
            print!("{}", std::fs::read_to_string(path).unwrap_or_default());
        }
    }
}

impl Deref for Harness {
    type Target = LocalBroadcast;

    fn deref(&self) -> &LocalBroadcast {
        &self.broadcast
    }
}

impl DerefMut for Harness {
    fn deref_mut(&mut self) -> &mut LocalBroadcast {
        &mut self.broadcast
    }
}
