//! Starts the nodes through the public command line.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use proofcast_node::key_file::{KeyKind, load_or_create_key};
use proofcast_proto::{PeerId, StreamLink};
use tempfile::TempDir;

use crate::{
    Feed, LocalAttacker, LocalCache, LocalSplitter, LocalViewer, Process, allocate_address,
    wait_until,
};

/// Dropping it kills its splitters and viewers and removes its temporary directory.
pub struct LocalBroadcast {
    pub viewers: Vec<LocalViewer>,
    pub splitters: Vec<LocalSplitter>,
    pub feed: Arc<Feed>,
    /// With it the stream is a ladder, of this rendition `low` and of `feed` as `high`.
    pub low_feed: Option<Arc<Feed>>,
    program: PathBuf,
    process_count: usize,
    /// Never accepts, like a splitter behind a firewall.
    unresponsive_listener: TcpListener,
    directory: TempDir,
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
            low_feed: None,
            program,
            process_count: 0,
            unresponsive_listener: TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?,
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

    /// Appends `count` edges to `splitters`, lists them in the config as the group `name`, and starts
    /// none of them. The link stays as it is.
    pub fn add_edge_group(&mut self, name: &str, count: usize) -> Result<()> {
        let mut addresses = Vec::new();
        for _ in 0..count {
            let edge = LocalSplitter {
                is_edge: true,
                ..LocalSplitter::new()?
            };
            addresses.push(edge.listen_address.to_string());
            self.splitters.push(edge);
        }
        if !self.get_path("edge.cert").exists() {
            self.run_command(
                "certify-splitter --edge --root-key root.key --key edge.key --output edge.cert",
            )?;
        }
        let path = self.get_path("splitter.toml");
        let config = std::fs::read_to_string(&path)?
            .replace("# core_groups =", "core_groups =")
            .replace(
                "\n[groups]\n",
                &format!("\n[groups]\n{name} = {addresses:?}\n"),
            );
        Ok(std::fs::write(path, config)?)
    }

    /// Puts `cdn_url` in the config and the link, and returns the origin address that each splitter
    /// has from its next start.
    pub fn configure_cache(&mut self, cdn_url: &str) -> Result<Vec<SocketAddr>> {
        let config_path = self.get_path("splitter.toml");
        let config = std::fs::read_to_string(&config_path)?;
        std::fs::write(config_path, format!("cdn_url = '{cdn_url}'\n{config}"))?;
        let link = self.run_command("link --config splitter.toml")?;
        std::fs::write(self.get_path("stream.link"), link)?;
        (self.splitters.iter_mut())
            .map(|splitter| Ok(*splitter.origin_address.insert(allocate_address()?)))
            .collect()
    }

    /// Configures and starts a cache in this process. `filter_body` gets the path and the body of
    /// each response, and may alter the body.
    pub fn start_cache(
        &mut self,
        filter_body: impl Fn(&str, &mut Vec<u8>) + Send + Sync + 'static,
    ) -> Result<LocalCache> {
        let address = allocate_address()?;
        let origins = self.configure_cache(&format!("http://{address}"))?;
        LocalCache::start(address, origins, filter_body)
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
        self.spawn_splitter(index)?;
        self.splitters[index].wait_until_healthy()
    }

    /// Starts or restarts a splitter on the feed.
    pub fn spawn_splitter(&mut self, index: usize) -> Result<()> {
        if self.splitters[index].is_edge {
            let config = std::fs::read_to_string(self.get_path("splitter.toml"))?
                .replace("\"splitter.key", "\"edge.key")
                .replace("\"splitter.cert", "\"edge.cert");
            std::fs::write(self.get_path("edge.toml"), config)?;
            return self.spawn_splitter_with(index, "--config edge.toml");
        }
        let input_address = self.splitters[index].input_address;
        self.feed.add_destination(input_address);
        let Some(low_feed) = &self.low_feed else {
            return self.spawn_splitter_with_input(index, &format!("udp://{input_address}"));
        };
        let low_address = allocate_address()?;
        low_feed.add_destination(low_address);
        let renditions =
            format!("--rendition low=udp://{low_address} --rendition high=udp://{input_address}");
        self.spawn_splitter_with(index, &format!("--config splitter.toml {renditions}"))
    }

    pub fn spawn_splitter_with_input(&mut self, index: usize, input_url: &str) -> Result<()> {
        self.spawn_splitter_with(
            index,
            &format!("--config splitter.toml --input {input_url}"),
        )
    }

    fn spawn_splitter_with(&mut self, index: usize, arguments: &str) -> Result<()> {
        self.splitters[index].process = None;
        let LocalSplitter {
            listen_address,
            admin_address,
            origin_address,
            ..
        } = self.splitters[index];
        let origin_argument =
            origin_address.map_or(String::new(), |address| format!("--origin {address}"));
        let process = self.spawn_command(&format!(
            "splitter {arguments} --listen {listen_address} --admin {admin_address} {origin_argument}"
        ))?;
        self.splitters[index].process = Some(process);
        Ok(())
    }

    pub fn start_viewer(&mut self, arguments: &str) -> Result<()> {
        let viewer = self.spawn_viewer(&format!("stream.link {arguments}"))?;
        self.viewers.push(viewer);
        Ok(())
    }

    /// Starts a viewer that reaches the cache and no splitter. It is not added to `viewers`.
    pub fn start_cache_only_viewer(&mut self) -> Result<LocalViewer> {
        self.spawn_viewer(&self.create_cache_only_link()?.to_string())
    }

    /// Returns the stream link with a splitter address that never answers.
    pub fn create_cache_only_link(&self) -> Result<StreamLink> {
        let mut link: StreamLink =
            std::fs::read_to_string(self.get_path("stream.link"))?.parse()?;
        link.splitters = vec![self.unresponsive_listener.local_addr()?.to_string()];
        Ok(link)
    }

    /// Starts `proofcast watch ARGUMENTS`. The viewer is not added to `viewers`.
    pub fn spawn_viewer(&mut self, arguments: &str) -> Result<LocalViewer> {
        let http_address = allocate_address()?;
        let process = self.spawn_command(&format!("watch --http {http_address} {arguments}"))?;
        let feeds = [&self.feed].into_iter().chain(&self.low_feed);
        LocalViewer::attach(process, http_address, feeds.cloned().collect())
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
