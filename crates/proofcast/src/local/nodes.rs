//! Observes running nodes through their HTTP ports and logs.

use std::io::{BufReader, Read};
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use proofcast_proto::PeerId;
use proofcast_splitter::{SplitterRole, SplitterStatus};
use proofcast_viewer::ViewerStatus;
use serde::de::DeserializeOwned;

use crate::feed::lock_mutex;
use crate::{Feed, OutputCheck, Process, allocate_address, wait_until};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

static HTTP_AGENT: LazyLock<ureq::Agent> =
    LazyLock::new(|| ureq::Agent::config_builder().proxy(None).build().into());

pub struct LocalSplitter {
    /// `None` while the splitter is not running.
    pub process: Option<Process>,
    pub listen_address: SocketAddr,
    pub admin_address: SocketAddr,
    pub input_address: SocketAddr,
    /// `None` for a broadcast without a cache.
    pub origin_address: Option<SocketAddr>,
    /// An edge has no feed, and starts with `edge.toml` and its own key.
    pub is_edge: bool,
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

impl LocalSplitter {
    pub fn new() -> Result<Self> {
        Ok(Self {
            process: None,
            listen_address: allocate_address()?,
            admin_address: allocate_address()?,
            input_address: allocate_address()?,
            origin_address: None,
            is_edge: false,
        })
    }

    pub fn get_status(&self) -> Result<SplitterStatus> {
        fetch_status(self.admin_address)
    }

    pub fn fetch_metrics(&self) -> Result<String> {
        Ok(send_request(self.admin_address, "/metrics")?.read_to_string()?)
    }

    pub fn wait_for_status(
        &self,
        description: &str,
        is_satisfied: impl Fn(SplitterStatus) -> bool,
    ) -> Result<()> {
        wait_until(description, || self.get_status().is_ok_and(&is_satisfied))
    }

    pub fn wait_until_healthy(&self) -> Result<()> {
        wait_until("the splitter is healthy", || {
            send_request(self.admin_address, "/healthz").is_ok()
        })
        .with_context(|| {
            self.process
                .as_ref()
                .map(Process::read_log)
                .unwrap_or_default()
        })
    }

    /// Drains the group, and waits until it is empty.
    pub fn drain_group(&self) -> Result<()> {
        (HTTP_AGENT.post(format!("http://{}/api/drain", self.admin_address))).send_empty()?;
        self.wait_for_status("the drained group is empty", |status| {
            status.group.is_draining && status.viewer_count == 0
        })
    }

    pub fn undrain_group(&self) -> Result<()> {
        (HTTP_AGENT.post(format!("http://{}/api/undrain", self.admin_address))).send_empty()?;
        Ok(())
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
    /// Waits for the viewer's HTTP port, and starts a thread that checks `/stream.ts` against `feeds`.
    pub(crate) fn attach(
        process: Process,
        http_address: SocketAddr,
        feeds: Vec<Arc<Feed>>,
    ) -> Result<Self> {
        let viewer = Self {
            process,
            http_address,
            output_check: Arc::default(),
        };
        wait_until("the viewer serves HTTP", || viewer.get_status().is_ok())
            .with_context(|| viewer.process.read_log())?;
        let mut output = viewer.open_output()?;
        let output_check = viewer.output_check.clone();
        std::thread::spawn(move || {
            let mut packet = [0; _];
            while output.read_exact(&mut packet).is_ok() {
                lock_mutex(&output_check).check_rendition_packet(&packet, &feeds);
            }
        });
        Ok(viewer)
    }

    pub fn get_status(&self) -> Result<ViewerStatus> {
        fetch_status(self.http_address)
    }

    /// Does what the player page's menu does. An empty `name` removes the limit.
    pub fn set_max_rendition(&self, name: &str) -> Result<()> {
        (HTTP_AGENT.put(format!("http://{}/api/max-rendition", self.http_address))).send(name)?;
        Ok(())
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

pub(crate) fn send_request(address: SocketAddr, path: &str) -> Result<ureq::Body> {
    let request = HTTP_AGENT.get(format!("http://{address}{path}"));
    Ok(request
        .config()
        .timeout_global(Some(STATUS_TIMEOUT))
        .build()
        .call()?
        .into_body())
}
