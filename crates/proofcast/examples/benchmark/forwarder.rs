//! The reference: a team that only receives and sends, with blocking calls and no player.

use std::io::{BufRead, BufReader, Write, stdin};
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use proofcast_proto::CHUNK_SIZE;

use crate::process::Process;

pub struct ForwarderTeam {
    pub processes: Vec<Process>,
    addresses: Vec<SocketAddr>,
    splitter_socket: UdpSocket,
}

impl ForwarderTeam {
    pub fn start(member_count: usize) -> Result<Self> {
        let splitter_socket = UdpSocket::bind("127.0.0.1:0")?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("forward")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let (mut processes, mut addresses) = (Vec::new(), Vec::new());
        let mut roster = splitter_socket.local_addr()?.to_string();
        for _ in 0..member_count {
            let mut process = Process::spawn(&mut command)?;
            let address = read_line(&mut process)?;
            roster += &format!("\n{address}");
            addresses.push(address.parse()?);
            processes.push(process);
        }
        for process in &mut processes {
            let mut input = process.0.stdin.take().expect("stdin is piped");
            input.write_all(roster.as_bytes())?;
        }
        Ok(Self {
            processes,
            addresses,
            splitter_socket,
        })
    }

    /// Sends chunks in round-robin order for `duration`, one batch every `interval`.
    pub fn send_chunks(
        &self,
        chunks_per_second: f64,
        interval: Duration,
        duration: Duration,
    ) -> Result<()> {
        let started_at = Instant::now();
        let mut sent_count = 0;
        while started_at.elapsed() < duration {
            sleep(interval);
            while (sent_count as f64) < chunks_per_second * started_at.elapsed().as_secs_f64() {
                let relay = self.addresses[sent_count % self.addresses.len()];
                self.splitter_socket.send_to(&[0; CHUNK_SIZE], relay)?;
                sent_count += 1;
            }
        }
        Ok(())
    }

    /// Stops the team and returns how many datagrams its members received in all.
    pub fn stop(mut self) -> Result<f64> {
        let mut received_count = 0.0;
        for (process, address) in self.processes.iter_mut().zip(&self.addresses) {
            while process.0.try_wait()?.is_none() {
                self.splitter_socket.send_to(&[], address)?;
                sleep(Duration::from_millis(1));
            }
            received_count += read_line(process)?.parse::<f64>()?;
        }
        Ok(received_count)
    }
}

/// Prints its address, reads the splitter's and the members' from stdin, and relays the splitter's
/// datagrams. On an empty datagram it prints the count received and exits.
pub fn run_forwarder() -> Result<()> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let own_address = socket.local_addr()?;
    println!("{own_address}");
    let addresses = stdin().lines().map(|line| Ok(line?.parse()?));
    let mut addresses = addresses.collect::<Result<Vec<SocketAddr>>>()?;
    addresses.retain(|address| *address != own_address);
    let (splitter, teammates) = addresses.split_first().context("stdin has no addresses")?;
    let mut buffer = [0; CHUNK_SIZE];
    let mut received_count = 0u64;
    while let (size @ 1.., source) = socket.recv_from(&mut buffer)? {
        received_count += 1;
        if source == *splitter {
            for teammate in teammates {
                socket.send_to(&buffer[..size], teammate)?;
            }
        }
    }
    println!("{received_count}");
    Ok(())
}

fn read_line(process: &mut Process) -> Result<String> {
    let output = BufReader::new(process.0.stdout.as_mut().expect("stdout is piped"));
    Ok(output
        .lines()
        .next()
        .context("a forwarder exited early")??)
}
