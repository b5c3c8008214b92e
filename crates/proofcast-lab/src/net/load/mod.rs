//! Load test of a splitter, with one light viewer for each descriptor that the process may open.

mod identities;
mod measurements;
mod member;
mod network;
mod receipts;
mod report;
mod roster;
mod viewer;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use proofcast_node::Clock;
use proofcast_node::tls::TlsClient;
use proofcast_proto::wire::Join;
use proofcast_proto::{StreamId, StreamLink, Time};

use tokio::sync::mpsc;
use tokio::time::sleep;

pub use report::{Failover, LoadCounts, LoadReport, Percentiles};

use super::system::{Workers, reserve_descriptors, resolve_link};
use super::{Placement, TicketIssuer, usage};
use crate::sync::lock_mutex;
use identities::IdentityPool;
use measurements::Measurements;

use viewer::{LoadViewer, ViewerOptions};

/// A full team has room for a replacement once the splitter has seen the departure.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(500);

/// Churn ends this long before the test, so a join that is incomplete at the end has failed.
const SETTLING_DURATION: Duration = Duration::from_secs(3);

/// As in the reference scenario.
const CRASH_RATIO: f64 = 0.5;

pub struct LoadOptions {
    pub link: StreamLink,
    pub viewer_count: usize,
    pub joins_per_second: f64,
    pub churn_ratio_per_minute: f64,
    pub max_peer_count: Option<u16>,
    /// How long the test goes on after the last viewer has started.
    pub peak_duration: Duration,
    /// The viewers are spread evenly over its teams.
    pub placement: Placement,
    /// A team that is left to real viewers.
    pub excluded_team_index: Option<usize>,
    /// The number of the first viewer. The processes of one test need disjoint ranges, to fill the teams evenly.
    pub first_viewer_number: usize,
    pub ticket_issuer: Option<TicketIssuer>,
    pub thread_count: usize,
}

struct LoadTest {
    clock: Clock,
    stream: StreamId,
    splitters: Vec<SocketAddr>,
    identities: Mutex<IdentityPool>,
    ticket_issuer: Option<TicketIssuer>,
    team_indices: Vec<usize>,
    churn_ratio_per_minute: f64,
    churn_ends_at: Time,
    max_peer_count: Option<u16>,
    measurements: Arc<Measurements>,
}

/// Runs the test and calls `report_progress` once a second.
pub async fn run_load(
    options: LoadOptions,
    mut report_progress: impl FnMut(Duration, &LoadCounts),
) -> anyhow::Result<LoadReport> {
    let LoadOptions {
        viewer_count,
        joins_per_second,
        thread_count,
        first_viewer_number,
        ..
    } = options;
    // A UDP socket each, and a connection for those that are joining.
    reserve_descriptors(viewer_count * 9 / 8)?;
    options
        .placement
        .check_team_index(options.excluded_team_index.unwrap_or(0))?;
    let team_count = options.placement.team_count;
    let team_indices: Vec<_> = (0..team_count)
        .filter(|index| Some(*index) != options.excluded_team_index)
        .collect();
    ensure!(
        !team_indices.is_empty(),
        "the only team is excluded; raise min_team_count and max_team_count"
    );
    let get_start_time =
        move |index: usize| Time::ZERO + Duration::from_secs_f64(index as f64 / joins_per_second);
    let ends_at = get_start_time(viewer_count) + options.peak_duration;
    let test = Arc::new(LoadTest {
        stream: options.link.stream,
        splitters: resolve_link(&options.link).await?,
        clock: Clock::default(),
        identities: Mutex::new(IdentityPool::new(options.placement)),
        ticket_issuer: options.ticket_issuer,
        team_indices,
        churn_ratio_per_minute: options.churn_ratio_per_minute,
        churn_ends_at: ends_at - SETTLING_DURATION,
        max_peer_count: options.max_peer_count,
        measurements: Arc::new(Measurements::new(team_count)),
    });

    let workers = Workers::spawn(thread_count, Duration::from_millis(1))?;
    let (sender, mut lags_and_errors) = mpsc::unbounded_channel();
    for (thread_index, runtime) in workers.runtimes.iter().enumerate() {
        let (test, sender, lag_sender) = (test.clone(), sender.clone(), sender.clone());
        runtime.spawn(async move {
            while lag_sender
                .send(Ok(usage::measure_scheduling_lag().await))
                .is_ok()
            {}
        });
        runtime.spawn(async move {
            for index in (thread_index..viewer_count).step_by(thread_count) {
                let delay = get_start_time(index) - test.clock.now();
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let (test, sender) = (test.clone(), sender.clone());
                tokio::spawn(async move {
                    let Err(error) = test
                        .run_viewer_with_churn(first_viewer_number + index)
                        .await;
                    let _ = sender.send(Err(error));
                });
            }
        });
    }

    let mut lags = Vec::new();
    while test.clock.now() < ends_at {
        sleep(Duration::from_secs(1).min(ends_at - test.clock.now())).await;
        while let Ok(lag) = lags_and_errors.try_recv() {
            lags.push(lag?);
        }
        report_progress(
            test.clock.now() - Time::ZERO,
            &test.measurements.get_counts(),
        );
    }
    let now = test.clock.now();
    Ok(LoadReport {
        scheduling_lag: Percentiles::new(lags),
        load_cpu_cores: usage::get_cpu_time().div_duration_f64(now - Time::ZERO),
        load_memory_mib: usage::read_peak_memory_mib().context("cannot read /proc/self/status")?,
        ..test.measurements.create_report(now)
    })
}

impl LoadTest {
    /// Runs one viewer, and replaces it with a new identity of the same team whenever it departs.
    async fn run_viewer_with_churn(
        &self,
        index: usize,
    ) -> anyhow::Result<std::convert::Infallible> {
        let team_index = self.team_indices[index % self.team_indices.len()];
        let source_ip = select_source_ip(&self.splitters, index);
        loop {
            let mut viewer = self
                .create_viewer(source_ip, team_index)
                .context("cannot open a load viewer's socket")?;
            let lifetime = Duration::try_from_secs_f64(
                -rand::random::<f64>().ln() * 60.0 / self.churn_ratio_per_minute,
            )
            .ok()
            .filter(|lifetime| self.clock.now() + *lifetime < self.churn_ends_at);
            if let Ok(refusal) =
                tokio::time::timeout(lifetime.unwrap_or(Duration::MAX), viewer.run()).await
            {
                return Err(refusal).context("the splitter refused a load viewer");
            }
            if !rand::random_bool(CRASH_RATIO) {
                viewer.leave();
            }
            drop(viewer);
            sleep(REPLACEMENT_DELAY).await;
        }
    }

    fn create_viewer(&self, source_ip: IpAddr, team_index: usize) -> std::io::Result<LoadViewer> {
        let identity = lock_mutex(&self.identities).take_identity(team_index);
        let ticket =
            (self.ticket_issuer.as_ref()).map(|issuer| issuer.issue_ticket(identity.public_key()));
        LoadViewer::new(ViewerOptions {
            clock: self.clock,
            stream: self.stream,
            splitters: self.splitters.clone(),
            source_ip,
            tls: TlsClient::for_viewer(self.stream, &identity),
            join: Join {
                ticket,
                max_peer_count: self.max_peer_count,
                ..Join::default()
            },
            team_index,
            measurements: self.measurements.clone(),
        })
    }
}

/// Toward loopback each viewer gets its own address, and neighbors get different /24 prefixes.
/// One address has ports for only 28,000 viewers, and one prefix is rate-limited.
fn select_source_ip(splitters: &[SocketAddr], viewer_index: usize) -> IpAddr {
    if splitters.iter().all(|address| address.is_ipv6()) {
        Ipv6Addr::UNSPECIFIED.into()
    } else if splitters.iter().all(|address| address.ip().is_loopback()) {
        let [low, middle, high, ..] = viewer_index.to_le_bytes();
        Ipv4Addr::new(127, middle, low, high + 2).into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    }
}
