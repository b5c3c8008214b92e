//! Load test of a splitter: light viewers, 200,000 and more in one process.

mod bulletins;
mod identities;
mod join;
mod measurements;
mod member;
mod network;
mod receipts;
mod report;
mod roster;
mod socket;
mod viewer;

use socket::{VIEWERS_PER_LOOPBACK_SOCKET, ViewerSocket};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use proofcast_node::Clock;

use proofcast_proto::wire::Join;
use proofcast_proto::{StreamId, StreamLink, Time};

use tokio::sync::mpsc;
use tokio::time::sleep;

pub use report::{Failover, LoadCounts, LoadReport, Percentiles};

use super::system::{Workers, reserve_descriptors, resolve_splitters};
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
    let splitters = resolve_splitters(&options.link.splitters).await?;
    let viewers_per_socket = match select_source_ip(&splitters, 0).is_loopback() {
        true => VIEWERS_PER_LOOPBACK_SOCKET,
        false => 1,
    };
    // One second of joins may hold connections.
    reserve_descriptors(
        viewer_count / viewers_per_socket + viewer_count.min(joins_per_second as usize),
    )?;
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
        splitters,
        identities: Mutex::new(IdentityPool::new(options.placement, viewer_count)),
        // It starts after the keys are generated.
        clock: Clock::default(),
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
            let numbers = (thread_index..viewer_count)
                .step_by(thread_count)
                .map(|index| (index, first_viewer_number + index));
            let numbers = Vec::from_iter(numbers);
            for group in numbers.chunks(viewers_per_socket) {
                let socket = ViewerSocket::spawn(select_source_ip(&test.splitters, 0));
                let socket = match socket.context("cannot open a load viewer's socket") {
                    Ok(socket) => socket,
                    Err(error) => return drop(sender.send(Err(error))),
                };
                for &(index, number) in group {
                    let delay = get_start_time(index) - test.clock.now();
                    if !delay.is_zero() {
                        sleep(delay).await;
                    }
                    let (test, sender, socket) = (test.clone(), sender.clone(), socket.clone());
                    tokio::spawn(async move {
                        let Err(error) = test.run_viewer_with_churn(number, socket).await;
                        let _ = sender.send(Err(error));
                    });
                }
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
        socket: Arc<ViewerSocket>,
    ) -> anyhow::Result<std::convert::Infallible> {
        let team_index = self.team_indices[index % self.team_indices.len()];
        let source_ip = select_source_ip(&self.splitters, index);
        loop {
            let mut viewer = self.create_viewer(source_ip, socket.clone(), team_index);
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

    fn create_viewer(
        &self,
        source_ip: IpAddr,
        socket: Arc<ViewerSocket>,
        team_index: usize,
    ) -> LoadViewer {
        let identity = lock_mutex(&self.identities).take_identity(team_index);
        let ticket =
            (self.ticket_issuer.as_ref()).map(|issuer| issuer.issue_ticket(identity.public_key()));
        LoadViewer::new(ViewerOptions {
            clock: self.clock,
            stream: self.stream,
            splitters: self.splitters.clone(),
            source_ip,
            socket,
            identity: Box::new(identity),
            join: Box::new(Join {
                ticket,
                max_peer_count: self.max_peer_count,
                ..Join::default()
            }),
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
