//! `proofcast demo`: a local broadcast with attackers and a failover, checked against the promises.

mod browsers;
mod checks;
mod ladder;
mod tasks;

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use proofcast_local::{Feed, LocalAttacker, LocalBroadcast, LocalViewer};
use proofcast_node::input::{InputUrl, open_input};
use proofcast_proto::PACKET_SIZE;
use proofcast_splitter::SplitterRole;
use tokio::sync::oneshot;

use self::browsers::BrowserDemo;
use self::tasks::{forward_input, spawn_task};
use crate::runtime::listen_for_shutdown;

/// Attackers take these behaviors in turn.
const BEHAVIORS: [&str; 4] = ["forge", "accuse", "forge", "withhold"];

/// Indices of the splitters. The first process of each group is killed, and the second takes over.
const SEALER: usize = 0;
const NEXT_SEALER: usize = 1;
const ACTIVE_EDGE: usize = 2;
const STANDBY_EDGE: usize = 3;

/// When the attack and the failover happen, as fractions of the duration.
const ATTACK_FRACTION: f64 = 0.2;
const FAILOVER_FRACTION: f64 = 0.55;

/// The promised figures.
const MAX_EXPULSION_LATENCY: Duration = Duration::from_secs(5);
const MAX_TAKEOVER_LATENCY: Duration = Duration::from_secs(3);

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const INPUT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Honest viewers
    #[arg(long = "viewers", value_name = "N", default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..=400))]
    viewer_count: u16,
    /// Hostile viewers in addition, which in turn forge, accuse, forge and withhold
    #[arg(long = "attackers", value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(..=100))]
    attacker_count: u16,
    /// How long to play, such as 30s or 10m
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// A feed as for `proofcast splitter` [default: a bundled clip]
    #[arg(long, value_name = "URL")]
    input: Option<InputUrl>,
}

struct Demo {
    attackers: Vec<(&'static str, LocalAttacker)>,
    cache_only_viewer: Option<LocalViewer>,
    /// Only the bundled clip has a ladder.
    switching_viewer: Option<LocalViewer>,
    browsers: Option<BrowserDemo>,
    broadcast: LocalBroadcast,
    /// The false accusations that the killed splitter had rejected.
    earlier_accusation_count: u64,
    /// Receives [`Interrupted`] or the failure of the input.
    stop_reasons: Receiver<anyhow::Error>,
    started_at: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
struct Interrupted;

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (stop_sender, stop_reasons) = mpsc::channel();
    spawn_task(stop_sender.clone(), async {
        listen_for_shutdown()?.await;
        Err(Interrupted.into())
    });
    let mut broadcast = LocalBroadcast::new(std::env::current_exe()?, 2)?;
    broadcast.add_edge_group("edge", 2)?;
    let _cache = broadcast.start_cache(|_, _| {})?;
    let clip_path = broadcast.get_path("demo.ts");
    std::fs::write(&clip_path, proofcast_media::DEMO_CLIP)?;
    if arguments.input.is_none() {
        broadcast.low_feed = Some(Feed::new()?.into());
    }
    let mut demo = Demo {
        attackers: Vec::new(),
        cache_only_viewer: None,
        switching_viewer: None,
        browsers: None,
        broadcast,
        earlier_accusation_count: 0,
        stop_reasons,
        started_at: Instant::now(),
    };
    let input_url = arguments
        .input
        .clone()
        .unwrap_or_else(|| InputUrl::from_path(clip_path, true));
    match demo.run_steps(&arguments, &input_url, stop_sender) {
        Err(error) if error.is::<Interrupted>() => demo.check_authenticity(),
        result => result,
    }
}

impl Demo {
    fn run_steps(
        &mut self,
        arguments: &Arguments,
        input_url: &InputUrl,
        stop_sender: Sender<anyhow::Error>,
    ) -> Result<()> {
        self.start_nodes(arguments.viewer_count)?;
        let low_feed_guard = self.start_low_feed(stop_sender.clone())?;
        let (feed_guard, feed_stop) = oneshot::channel();
        let feed_thread = spawn_task(
            stop_sender,
            forward_input(
                open_input(input_url)?,
                self.broadcast.feed.clone(),
                feed_stop,
            ),
        );
        if arguments.input.is_some() {
            println!("Waiting for MPEG-TS from {input_url}");
        }
        while self.broadcast.feed.count_packets() == 0 {
            self.sleep_unless_stopped(INPUT_POLL_INTERVAL)?;
        }
        self.started_at = Instant::now();
        self.play_until(arguments.duration.mul_f64(ATTACK_FRACTION))?;
        self.run_attack(arguments.attacker_count)?;
        self.run_switch("low")?;
        self.play_until(arguments.duration.mul_f64(FAILOVER_FRACTION))?;
        self.run_failover().context("promise 5 is broken")?;
        self.run_switch("high")?;
        self.play_until(arguments.duration)?;
        self.print_cache_result();
        drop((feed_guard, low_feed_guard));
        ensure!(feed_thread.join().is_ok(), "the feed thread panicked");
        println!();
        self.check_authenticity()?;
        self.check_bans()?;
        self.check_delivery().context("promise 4 is broken")?;
        println!("All five promises held.");
        Ok(())
    }

    fn start_nodes(&mut self, viewer_count: u16) -> Result<()> {
        println!("Starting two core nodes, two edges and {viewer_count} viewers, one process each");
        for index in [SEALER, NEXT_SEALER, ACTIVE_EDGE, STANDBY_EDGE] {
            self.broadcast.start_splitter(index)?;
        }
        println!(
            "The core has the feed and signs the stream. The edges have neither, and serve all viewers."
        );
        self.broadcast.splitters[SEALER].drain_group()?;
        for _ in 0..viewer_count {
            self.broadcast.start_viewer("")?;
            self.sleep_unless_stopped(Duration::ZERO)?;
        }
        println!("Starting an HTTP cache, and one more viewer that can reach only that cache");
        self.cache_only_viewer = Some(self.broadcast.start_cache_only_viewer()?);
        self.start_switching_viewer()?;
        let LocalBroadcast {
            viewers, splitters, ..
        } = &self.broadcast;
        println!("  Player:            http://{}/", viewers[0].http_address);
        println!(
            "  For mpv or VLC:    http://{}/stream.ts",
            viewers[0].http_address
        );
        if let Some(viewer) = &self.switching_viewer {
            println!("  Switching player:  http://{}/", viewer.http_address);
        }
        for (label, index) in [
            ("Dashboard:", ACTIVE_EDGE),
            ("Standby dashboard:", STANDBY_EDGE),
            ("Core dashboard:", NEXT_SEALER),
        ] {
            println!("  {label:<18} http://{}/", splitters[index].admin_address);
        }
        self.browsers = BrowserDemo::start(&self.broadcast)?;
        println!();
        Ok(())
    }

    fn play_until(&self, elapsed: Duration) -> Result<()> {
        while let Some(remaining) = elapsed.checked_sub(self.started_at.elapsed()) {
            self.sleep_unless_stopped(remaining.min(PROGRESS_INTERVAL))?;
            let (mut packet_count, mut skipped_count, mut forged_count) = (0, 0, 0);
            for viewer in &self.broadcast.viewers {
                let counters = viewer
                    .get_status()
                    .context("a viewer has stopped")?
                    .counters;
                packet_count += viewer.get_output_check().packet_count;
                skipped_count += counters.skipped_chunk_count;
                forged_count += counters.forged_chunk_count;
            }
            let splitter = self.broadcast.splitters[ACTIVE_EDGE..]
                .iter()
                .find(|splitter| splitter.process.is_some());
            let status = splitter
                .and_then(|splitter| splitter.get_status().ok())
                .context("a splitter has stopped")?;
            self.print_event(&format!(
                "{} viewers, {:.1} MB played, {skipped_count} chunks skipped, {forged_count} forged chunks rejected, {} false accusations ignored",
                status.viewer_count,
                (packet_count * PACKET_SIZE) as f64 / 1e6,
                self.earlier_accusation_count + status.group.counters.rejected_report_count
            ));
        }
        Ok(())
    }

    fn run_attack(&mut self, attacker_count: u16) -> Result<()> {
        for behavior in BEHAVIORS.into_iter().cycle().take(attacker_count.into()) {
            let attacker = self.broadcast.start_attacker(behavior)?;
            self.print_event(&format!(
                "ATTACK    peer {:.8} joins to {behavior}",
                attacker.peer_id
            ));
            self.attackers.push((behavior, attacker));
        }
        for forger in self.list_attackers("forge") {
            let (peer_id, latency) = (
                forger.peer_id,
                forger.wait_for_expulsion().context("promise 2 is broken")?,
            );
            ensure!(
                latency <= MAX_EXPULSION_LATENCY,
                "promise 2 is broken: expelling peer {peer_id} took {latency:.1?}"
            );
            self.print_event(&format!(
                "EXPELLED  forger {peer_id:.8}, {} ms after it joined",
                latency.as_millis()
            ));
            let verdict = self
                .broadcast
                .verify_ban(peer_id)
                .context("promise 3 is broken")?;
            let summary = verdict.lines().next().unwrap_or_default();
            self.print_event(&format!("PROOF     {summary}"));
        }
        if self.list_attackers("accuse").next().is_some() {
            self.broadcast.splitters[ACTIVE_EDGE]
                .wait_for_status("an accusation is rejected", |status| {
                    status.group.counters.rejected_report_count > 0
                })?;
            self.print_event(
                "IGNORED   accusations of honest viewers, because their proofs are invalid",
            );
        }
        Ok(())
    }

    fn run_failover(&mut self) -> Result<()> {
        for index in [SEALER, ACTIVE_EDGE] {
            self.broadcast.splitters[index].wait_for_standbys(1)?;
        }
        let status = self.broadcast.splitters[ACTIVE_EDGE].get_status()?;
        self.earlier_accusation_count = status.group.counters.rejected_report_count;
        self.print_event("CRASH     killing the sealer and the active edge at once");
        self.browsers
            .iter_mut()
            .for_each(BrowserDemo::kill_active_splitter);
        let killed_at = Instant::now();
        for index in [SEALER, ACTIVE_EDGE] {
            self.broadcast.splitters[index].process = None;
        }
        let standby = &self.broadcast.splitters[STANDBY_EDGE];
        standby.wait_for_status("the standby edge serves a higher epoch", |new| {
            new.role == SplitterRole::Active && new.epoch > status.epoch
        })?;
        let latency = killed_at.elapsed();
        ensure!(
            latency <= MAX_TAKEOVER_LATENCY,
            "the takeover took {latency:.1?}"
        );
        self.print_event(&format!(
            "TAKEOVER  the other core node seals and the other edge serves after {} ms; dashboard: http://{}/",
            latency.as_millis(),
            standby.admin_address
        ));
        Ok(())
    }

    fn print_cache_result(&self) {
        if let Some(check) = self
            .cache_only_viewer
            .as_ref()
            .map(LocalViewer::get_output_check)
        {
            self.print_event(&format!(
                "CACHE     the viewer without a splitter verified and played {:.1} MB over HTTP, with {} gaps",
                (check.packet_count * PACKET_SIZE) as f64 / 1e6,
                check.discontinuity_count
            ));
        }
    }

    fn list_attackers(&self, selected_behavior: &str) -> impl Iterator<Item = &LocalAttacker> {
        self.attackers
            .iter()
            .filter_map(move |(behavior, attacker)| {
                (*behavior == selected_behavior).then_some(attacker)
            })
    }

    fn sleep_unless_stopped(&self, duration: Duration) -> Result<()> {
        self.stop_reasons.recv_timeout(duration).map_or(Ok(()), Err)
    }

    fn print_event(&self, text: &str) {
        println!("{:5.1} s  {text}", self.started_at.elapsed().as_secs_f64());
    }
}
