//! Starts the nodes through the public command line and observes them through their HTTP ports.

use std::io::{BufReader, Read};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofcast_node::key_file::{KeyKind, load_or_create_key};
use proofcast_proto::splitter::SplitterRole;
use proofcast_proto::{PeerId, SplitterStatus, ViewerStatus};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use crate::feed::lock_mutex;
use crate::{Feed, OutputCheck, Process, allocate_address, wait_until};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

static HTTP_AGENT: LazyLock<ureq::Agent> =
    LazyLock::new(|| ureq::Agent::config_builder().proxy(None).build().into());

/// Dropping it kills its splitters and viewers and removes its temporary directory.
pub struct LocalBroadcast {
    pub viewers: Vec<LocalViewer>,
    pub splitters: Vec<LocalSplitter>,
    pub feed: Arc<Feed>,
    program: PathBuf,
    process_count: usize,
    directory: TempDir,
}

pub struct LocalSplitter {
    /// `None` while the splitter is not running.
    pub process: Option<Process>,
    pub listen_address: SocketAddr,
    pub admin_address: SocketAddr,
    pub input_address: SocketAddr,
}

pub struct LocalViewer {
    pub process: Process,
    pub http_address: SocketAddr,
    output_check: Arc<Mutex<OutputCheck>>,
}

pub struct LocalAttacker {
    pub process: Process,
    pub peer_id: PeerId,
    pub identity_file_name: String,
}

impl LocalBroadcast {
    /// Runs `init` for `splitter_count` splitters, and starts none of them.
    pub fn new(program: PathBuf, splitter_count: usize) -> Result<Self> {
        let broadcast = Self {
            viewers: Vec::new(),
            splitters: (0..splitter_count)
                .map(|_| LocalSplitter::new())
                .collect::<Result<_>>()?,
            feed: Arc::new(Feed::new()?),
            program,
            process_count: 0,
            directory: TempDir::with_prefix("proofcast-")?,
        };
        let splitter_arguments = Vec::from_iter(
            broadcast
                .splitters
                .iter()
                .map(|splitter| format!("--splitter {}", splitter.listen_address)),
        );
        broadcast.run_command(&format!("init . {}", splitter_arguments.join(" ")))?;
        Ok(broadcast)
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Prepares `proofcast` in the broadcast's directory. `arguments` are split at whitespace.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .current_dir(&self.directory)
            .args(arguments.split_whitespace());
        for (name, _) in std::env::vars_os()
            .filter(|(name, _)| name.as_encoded_bytes().starts_with(b"PROOFCAST_"))
        {
            command.env_remove(name);
        }
        // Ctrl+C then reaches only this process, which stops the children itself.
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        command
    }

    /// Runs `proofcast` to its successful end and returns its stdout.
    pub fn run_command(&self, arguments: &str) -> Result<String> {
        let output = self.build_command(arguments).output()?;
        ensure!(
            output.status.success(),
            "`proofcast {arguments}` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Starts `proofcast` so that it cannot outlive this process.
    pub fn spawn_command(&mut self, arguments: &str) -> Result<Process> {
        self.process_count += 1;
        let mut command = self.build_command(arguments);
        command.arg("--exit-on-stdin-close").stdin(Stdio::piped());
        Process::spawn(
            &mut command,
            self.get_path(&format!("{:03}.log", self.process_count)),
        )
    }

    /// Starts or restarts a splitter on the feed, and waits until it has its role.
    pub fn start_splitter(&mut self, index: usize) -> Result<()> {
        self.splitters[index].process = None;
        let LocalSplitter {
            listen_address,
            admin_address,
            input_address,
            ..
        } = self.splitters[index];
        let process = self.spawn_command(&format!(
            "splitter --config splitter.toml --listen {listen_address} --admin {admin_address} --input udp://{input_address}"
        ))?;
        self.feed.add_destination(input_address);
        wait_until("the splitter is healthy", || {
            send_request(admin_address, "/healthz").is_ok()
        })
        .with_context(|| process.read_log())?;
        self.splitters[index].process = Some(process);
        Ok(())
    }

    /// Starts a viewer, and a thread that checks its `/stream.ts` against the feed.
    pub fn start_viewer(&mut self, arguments: &str) -> Result<()> {
        let http_address = allocate_address()?;
        let process = self.spawn_command(&format!(
            "watch stream.link --http {http_address} {arguments}"
        ))?;
        let viewer = LocalViewer {
            process,
            http_address,
            output_check: Arc::default(),
        };
        wait_until("the viewer serves HTTP", || viewer.get_status().is_ok())
            .with_context(|| viewer.process.read_log())?;
        let mut output = viewer.open_output()?;
        let (feed, output_check) = (self.feed.clone(), viewer.output_check.clone());
        std::thread::spawn(move || {
            let mut packet = [0; _];
            while output.read_exact(&mut packet).is_ok() {
                lock_mutex(&output_check).check_packet(&packet, &lock_mutex(&feed.history));
            }
        });
        self.viewers.push(viewer);
        Ok(())
    }

    /// `behavior` is the value of `--behavior`, and any further arguments.
    pub fn start_attacker(&mut self, behavior: &str) -> Result<LocalAttacker> {
        let identity_file_name = format!("attacker{}.key", self.process_count);
        let peer_id = load_or_create_key(&self.get_path(&identity_file_name), KeyKind::Identity)?
            .public_key();
        let process = self.spawn_command(&format!(
            "lab attack stream.link --identity {identity_file_name} --behavior {behavior}"
        ))?;
        Ok(LocalAttacker {
            process,
            peer_id,
            identity_file_name,
        })
    }

    /// Returns the durable bans.
    pub fn list_bans(&self) -> Result<Vec<PeerId>> {
        let bans: Vec<serde_json::Value> =
            serde_json::from_str(&self.run_command("bans list --config splitter.toml --json")?)?;
        bans.iter()
            .map(|ban| {
                Ok(ban["peer_id"]
                    .as_str()
                    .context("a ban has no peer_id")?
                    .parse()?)
            })
            .collect()
    }

    /// Waits until the ban of `peer_id` is durable, exports its proof and returns the verdict on it.
    pub fn verify_ban(&self, peer_id: PeerId) -> Result<String> {
        wait_until("the ban is durable", || {
            self.list_bans().is_ok_and(|bans| bans.contains(&peer_id))
        })?;
        let file_name = format!("{}.proof", rand::random::<u64>());
        self.run_command(&format!(
            "bans proof {peer_id} --config splitter.toml --output {file_name}"
        ))?;
        let verdict = self.run_command(&format!("verify-proof {file_name} --link stream.link"))?;
        ensure!(
            verdict.contains(&peer_id.to_string()),
            "the verdict does not name peer {peer_id}: {verdict}"
        );
        Ok(verdict)
    }
}

impl LocalSplitter {
    pub fn new() -> Result<Self> {
        Ok(Self {
            process: None,
            listen_address: allocate_address()?,
            admin_address: allocate_address()?,
            input_address: allocate_address()?,
        })
    }

    pub fn get_status(&self) -> Result<SplitterStatus> {
        fetch_status(self.admin_address)
    }

    pub fn wait_for_status(
        &self,
        description: &str,
        is_satisfied: impl Fn(SplitterStatus) -> bool,
    ) -> Result<()> {
        wait_until(description, || self.get_status().is_ok_and(&is_satisfied))
    }

    pub fn wait_until_active(&self) -> Result<()> {
        self.wait_for_status("the splitter is active", |status| {
            status.role == SplitterRole::Active
        })
    }

    pub fn wait_for_standbys(&self, standby_count: usize) -> Result<()> {
        self.wait_for_status("the standby count is as expected", |status| {
            status.group.standby_count == standby_count
        })
    }
}

impl LocalViewer {
    pub fn get_status(&self) -> Result<ViewerStatus> {
        fetch_status(self.http_address)
    }

    /// Connects to `/stream.ts` as a player does.
    pub fn open_output(&self) -> Result<impl Read + Send + use<>> {
        let url = format!("http://{}/stream.ts", self.http_address);
        let response = HTTP_AGENT.get(url).call()?;
        Ok(BufReader::new(response.into_body().into_reader()))
    }

    pub fn get_output_check(&self) -> OutputCheck {
        lock_mutex(&self.output_check).clone()
    }
}

impl LocalAttacker {
    /// Waits for the expulsion and returns its time since the join, by the attacker's own log.
    /// The join precedes the first detection, so this is an upper bound of the expulsion latency.
    pub fn wait_for_expulsion(&self) -> Result<Duration> {
        self.process.wait_for_log("banned")?;
        let log = self.process.read_log();
        let join_line = log.lines().find(|line| line.contains("joined at"));
        let timestamp = join_line
            .and_then(|line| line.split_whitespace().next())
            .context("the attacker never joined")?;
        Ok(self
            .process
            .get_last_log_time()?
            .duration_since(humantime::parse_rfc3339(timestamp)?)
            .unwrap_or_default())
    }
}

fn fetch_status<T: DeserializeOwned>(address: SocketAddr) -> Result<T> {
    Ok(send_request(address, "/api/status")?.read_json()?)
}

fn send_request(address: SocketAddr, path: &str) -> Result<ureq::Body> {
    let request = HTTP_AGENT.get(format!("http://{address}{path}"));
    Ok(request
        .config()
        .timeout_global(Some(STATUS_TIMEOUT))
        .build()
        .call()?
        .into_body())
}
