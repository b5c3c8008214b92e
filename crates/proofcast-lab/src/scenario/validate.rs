//! Range and cross-reference checks that the scenario's types cannot express.

use std::ops::RangeInclusive;

use proofcast_proto::MAX_RENDITION_COUNT;

use super::*;

/// One day: longer than any match, and small enough for 32-bit packet indexes.
const INSTANT_S: RangeInclusive<f64> = 0.0..=86_400.0;
/// A repetition interval; zero would repeat forever within one instant.
const INTERVAL_S: RangeInclusive<f64> = 0.001..=86_400.0;
const DELAY_MS: RangeInclusive<f64> = 0.0..=600_000.0;
const RATIO: RangeInclusive<f64> = 0.0..=1.0;
const LINK_RATE_KBPS: RangeInclusive<f64> = 1.0..=1e9;
pub(super) const MIN_SPLITTER_UPLINK_KBPS: f64 = 1000.0;
const STREAM_RATE_KBPS: RangeInclusive<f64> = 0.0..=64_000.0;
/// About a century in each direction.
const CLOCK_OFFSET_S: RangeInclusive<f64> = -3.2e9..=3.2e9;
const CPU_BUDGET_CORES: RangeInclusive<f64> = 1e-4..=1024.0;
/// A multiple of a measured load.
const LOAD_RATIO: RangeInclusive<f64> = 0.01..=1000.0;
/// The emulated address range has room for this many peers.
const MAX_PEER_COUNT: f64 = 1e6;
/// Shares such as thirds cannot be written exactly.
const SHARE_TOLERANCE: f64 = 0.011;

type Outcome = Result<(), ScenarioError>;

impl Scenario {
    /// Checks every value and reference, and names the first offending field.
    pub fn validate(&self) -> Outcome {
        let root = Table(String::new());
        root.require(
            "schema_version",
            self.schema_version == 1,
            format!(
                "is {}, but only version 1 is supported",
                self.schema_version
            ),
        )?;
        root.check_range("duration_s", self.duration_s, INTERVAL_S)?;
        root.check_range("warmup_s", self.warmup_s, 0.0..=self.duration_s)?;
        self.protocol
            .create_delivery_config()
            .validate()
            .or_else(|error| {
                root.require("protocol", false, format!("has invalid fields: {error}"))
            })?;
        root.check_range(
            "authentication.batch_size",
            self.authentication.batch_size as f64,
            1.0..=1024.0,
        )?;
        self.validate_stream()?;
        self.validate_deployment()?;
        self.validate_host_limits()?;
        self.validate_link_classes()?;
        self.validate_regions()?;
        self.validate_population()?;
        for (table, group) in enumerate_tables("attacker_groups", &self.attacker_groups) {
            self.validate_attacker_group(&table, group)?;
        }
        for (table, fault) in enumerate_tables("faults", &self.faults) {
            self.validate_fault(&table, fault)?;
        }
        enumerate_tables("criteria.required", &self.criteria.required)
            .chain(enumerate_tables(
                "criteria.advisory",
                &self.criteria.advisory,
            ))
            .try_for_each(|(table, criterion)| self.validate_criterion(&table, criterion))
    }

    fn validate_stream(&self) -> Outcome {
        let (table, stream) = (Table("stream.".into()), &self.stream);
        table.check_range(
            "chunk_size_bytes",
            stream.chunk_size_bytes as f64,
            188.0..=65_536.0,
        )?;
        table.require(
            "chunk_size_bytes",
            stream.chunk_size_bytes.is_multiple_of(188),
            format!(
                "is {}, but must be a multiple of 188",
                stream.chunk_size_bytes
            ),
        )?;
        table.check_range(
            "play_deadline_ms",
            stream.play_deadline_ms as f64,
            200.0..=10_000.0,
        )?;
        if stream.pacing == Pacing::FrameBurst {
            table.check_range("frame_rate_hz", stream.frame_rate_hz, 1.0..=1000.0)?;
        }
        table.check_range("frame_rate_hz", stream.frame_rate_hz, 0.0..=1000.0)?;
        table.check_range("keyframe_interval_s", stream.keyframe_interval_s, INSTANT_S)?;
        table.check_range(
            "keyframe_size_ratio",
            stream.keyframe_size_ratio,
            0.0..=1000.0,
        )?;
        table.require(
            "bitrate_steps",
            stream
                .bitrate_steps
                .first()
                .is_some_and(|step| step.at_s == 0.0)
                && stream.bitrate_steps.is_sorted_by(|a, b| a.at_s < b.at_s),
            "must start with `at_s = 0` and increase in `at_s`",
        )?;
        let ratios = &stream.rendition_ratios;
        table.require(
            "rendition_ratios",
            ratios.last() == Some(&1.0) && ratios[0] > 0.0 && ratios.is_sorted_by(|a, b| a < b),
            format!("is {ratios:?}, but must ascend from above 0 to 1"),
        )?;
        table.require(
            "rendition_ratios",
            ratios.len() <= MAX_RENDITION_COUNT,
            format!(
                "has {} values, but a ladder has at most {MAX_RENDITION_COUNT}",
                ratios.len()
            ),
        )?;
        for (table, step) in enumerate_tables("stream.bitrate_steps", &stream.bitrate_steps) {
            table.check_range("bitrate_kbps", step.bitrate_kbps, STREAM_RATE_KBPS)?;
        }
        Ok(())
    }

    fn validate_deployment(&self) -> Outcome {
        let deployment = &self.deployment;
        let capacity = deployment.team_capacity as f64;
        let table = Table("deployment.".into());
        let has_cache = deployment.cdn_delay_ms.is_some();
        table.require(
            "cdn_egress_kbps",
            has_cache || deployment.cdn_egress_kbps.is_none(),
            "needs `cdn_delay_ms`",
        )?;
        table.check_ranges([
            (
                "cdn_egress_kbps",
                deployment.cdn_egress_kbps.unwrap_or(1.0),
                LINK_RATE_KBPS,
            ),
            (
                "max_team_count",
                deployment.max_team_count as f64,
                1.0..=1000.0,
            ),
            ("team_capacity", capacity, 1.0..=1000.0),
            (
                "monitors_per_team",
                deployment.monitors_per_team as f64,
                0.0..=capacity,
            ),
            (
                "splitter_host_count",
                deployment.splitter_host_count as f64,
                1.0..=64.0,
            ),
            (
                "core_group_count",
                deployment.core_group_count.unwrap_or(1) as f64,
                1.0..=64.0,
            ),
            (
                "standby_host_count",
                deployment.standby_host_count as f64,
                0.0..=128.0,
            ),
            (
                "splitter_uplink_kbps",
                deployment.splitter_uplink_kbps,
                MIN_SPLITTER_UPLINK_KBPS..=1e9,
            ),
            ("splitter_delay_ms", deployment.splitter_delay_ms, DELAY_MS),
            (
                "cdn_delay_ms",
                deployment.cdn_delay_ms.unwrap_or(0.0),
                DELAY_MS,
            ),
            (
                "preloaded_ban_count",
                deployment.preloaded_ban_count as f64,
                0.0..=1e7,
            ),
        ])
    }

    fn validate_host_limits(&self) -> Outcome {
        let Some(limits) = &self.deployment.host_limits else {
            return Ok(());
        };
        let table = Table("deployment.host_limits.".into());
        let capacities = [
            ("packets_per_s", limits.packets_per_s, 1.0..=1e9),
            ("downlink_kbps", limits.downlink_kbps, LINK_RATE_KBPS),
            (
                "cpu_budget_cores",
                limits.cpu_budget_cores,
                CPU_BUDGET_CORES,
            ),
        ];
        let headrooms = [
            ("packet_headroom", limits.packet_headroom),
            ("downlink_headroom", limits.downlink_headroom),
            ("cpu_headroom", limits.cpu_headroom),
        ];
        for ((key, capacity, range), (headroom_key, headroom)) in
            capacities.into_iter().zip(headrooms)
        {
            table.check_range(key, capacity.unwrap_or(1.0), range)?;
            table.check_range(headroom_key, headroom.unwrap_or(1.0), LOAD_RATIO)?;
            let is_exclusive = capacity.is_none() || headroom.is_none();
            table.require(key, is_exclusive, format!("excludes `{headroom_key}`"))?;
        }
        table.require(
            "start_s",
            !limits.has_headroom() || limits.start_s >= self.warmup_s + 1.0,
            "must be at least 1 s after `warmup_s`, because a headroom needs a measured load",
        )?;
        table.check_ranges([
            ("start_s", limits.start_s, 0.0..=self.duration_s),
            ("queue_ms", limits.queue_ms, DELAY_MS),
            ("socket_capacity", limits.socket_capacity as f64, 1.0..=1e7),
        ])
    }

    fn validate_link_classes(&self) -> Outcome {
        let tables = enumerate_tables("link_classes", &self.link_classes);
        for (index, (table, class)) in tables.enumerate() {
            table.require(
                "name",
                self.find_link_class(&class.name) == Some(index),
                format!("repeats the name `{}`", class.name),
            )?;
            table.check_ranges([
                ("share", class.share, RATIO),
                ("uplink_kbps", class.uplink_kbps, LINK_RATE_KBPS),
                ("downlink_kbps", class.downlink_kbps, LINK_RATE_KBPS),
                ("delay_ms", class.delay_ms, DELAY_MS),
                ("jitter_ms", class.jitter_ms, DELAY_MS),
                ("loss_ratio", class.loss_ratio, RATIO),
                (
                    "burst_loss_interval_s",
                    class.burst_loss_interval_s,
                    INSTANT_S,
                ),
                (
                    "burst_loss_duration_ms",
                    class.burst_loss_duration_ms,
                    DELAY_MS,
                ),
                ("queue_ms", class.queue_ms, DELAY_MS),
                ("mtu_bytes", class.mtu_bytes as f64, 576.0..=65_536.0),
                (
                    "peers_per_address",
                    class.peers_per_address as f64,
                    1.0..=4096.0,
                ),
                (
                    "cpu_limit_cores",
                    class.cpu_limit_cores.unwrap_or(1.0),
                    0.0..=1024.0,
                ),
                (
                    "cpu_budget_cores",
                    class.cpu_budget_cores.unwrap_or(1.0),
                    CPU_BUDGET_CORES,
                ),
                (
                    "max_rendition_index",
                    class.max_rendition_index.unwrap_or(0) as f64,
                    0.0..=self.stream.rendition_ratios.len() as f64 - 1.0,
                ),
            ])?;
            for (table, step) in
                enumerate_tables(&format!("{}rate_cycle", table.0), &class.rate_cycle)
            {
                table.check_range("duration_s", step.duration_s, INTERVAL_S)?;
                table.check_range("ratio", step.ratio, 1e-6..=1.0)?;
            }
        }
        let total: f64 = self.link_classes.iter().map(|class| class.share).sum();
        Table(String::new()).require(
            "link_classes",
            (total - 1.0).abs() < SHARE_TOLERANCE,
            format!(
                "has shares that sum to {:.3}, but they must sum to 1",
                total.abs()
            ),
        )
    }

    fn validate_regions(&self) -> Outcome {
        let root = Table(String::new());
        let region_count = self.regions.len();
        let problem = format!("has {region_count} entries, but the limit is {MAX_REGION_COUNT}");
        root.require("regions", region_count <= MAX_REGION_COUNT, problem)?;
        for (index, (table, region)) in enumerate_tables("regions", &self.regions).enumerate() {
            let is_unique = self.find_region(&region.name) == Some(index);
            table.require(
                "name",
                is_unique,
                format!("repeats the name `{}`", region.name),
            )?;
            table.check_range("delay_ms", region.delay_ms, DELAY_MS)?;
            table.check_range("transit_kbps", region.transit_kbps, LINK_RATE_KBPS)?;
        }
        for (table, class) in enumerate_tables("link_classes", &self.link_classes) {
            match &class.region {
                Some(name) => self.check_region(&table, "region", name)?,
                None => table.require("region", region_count == 0, "is required with `regions`")?,
            }
        }
        let (key, deployment) = ("deployment.host_regions", &self.deployment);
        (deployment.host_regions.iter())
            .try_for_each(|name| self.check_region(&root, key, name))?;
        let host_count = deployment.splitter_host_count + deployment.standby_host_count;
        let name_count = deployment.host_regions.len();
        let problem = format!("has {name_count} entries, but there are {host_count} hosts");
        root.require(key, region_count == 0 || name_count == host_count, problem)
    }

    fn validate_population(&self) -> Outcome {
        let (table, population) = (Table("population.".into()), &self.population);
        let honest_count = population.initial_honest_count as f64;
        table.check_ranges([
            ("initial_honest_count", honest_count, 0.0..=MAX_PEER_COUNT),
            (
                "churn_ratio_per_minute",
                population.churn_ratio_per_minute,
                0.0..=60.0,
            ),
            ("crash_ratio", population.crash_ratio, RATIO),
            (
                "victim_count",
                population.victim_count as f64,
                0.0..=honest_count,
            ),
        ])?;
        if population.victim_class != "any" {
            self.check_class(&table, "victim_class", &population.victim_class)?;
        }
        for (table, event) in enumerate_tables("population.events", &population.events) {
            table.check_ranges([
                ("at_s", event.at_s, INSTANT_S),
                ("duration_s", event.duration_s, INSTANT_S),
                ("crash_ratio", event.crash_ratio.unwrap_or(0.0), RATIO),
            ])?;
        }
        let churn_ratio = population.churn_ratio_per_minute * self.duration_s / 60.0;
        let event_counts = population.events.iter().map(|event| event.count as f64);
        let attacker_counts = self.attacker_groups.iter().map(|group| group.count as f64);
        let peer_count =
            honest_count * (1.0 + churn_ratio) + event_counts.chain(attacker_counts).sum::<f64>();
        Table(String::new()).require(
            "population",
            peer_count <= MAX_PEER_COUNT,
            format!("needs {peer_count:.0} peers with churn, events and attackers, but the limit is {MAX_PEER_COUNT}"),
        )
    }

    fn validate_attacker_group(&self, table: &Table, group: &AttackerGroup) -> Outcome {
        self.check_class(table, "link_class", &group.link_class)?;
        table.check_range("join_at_s", group.join_at_s, INSTANT_S)?;
        table.check_range(
            "leave_at_s",
            group.leave_at_s,
            group.join_at_s..=f64::INFINITY,
        )?;
        enumerate_tables(&format!("{}behaviors", table.0), &group.behaviors)
            .try_for_each(|(table, behavior)| self.validate_behavior(&table, behavior))
    }

    fn validate_behavior(&self, table: &Table, behavior: &Behavior) -> Outcome {
        self.check_selector(table, "targets", &behavior.targets)?;
        self.check_team_index(table, behavior.team_index.unwrap_or(0))?;
        behavior
            .validate()
            .or_else(|error| table.require("kind", false, format!("has invalid fields: {error}")))
    }

    fn validate_fault(&self, table: &Table, fault: &Fault) -> Outcome {
        self.check_selector(table, "viewers", &fault.viewers)?;
        self.check_team_index(table, fault.team_index)?;
        table.check_ranges([
            ("at_s", fault.at_s, 0.0..=self.duration_s),
            ("duration_s", fault.duration_s.unwrap_or(0.0), INSTANT_S),
            (
                "trigger_timeout_s",
                fault.trigger_timeout_s.unwrap_or(0.0),
                INSTANT_S,
            ),
            ("fraction", fault.fraction, RATIO),
        ])?;
        let inapplicable = format!("does not apply to `{}`", fault.kind.get_name());
        let is_trigger_valid = fault.trigger.is_none() || fault.kind.is_failover_fault();
        table.require("trigger", is_trigger_valid, &inapplicable)?;
        if let Some(name) = &fault.region {
            table.require(
                "region",
                fault.kind == FaultKind::SplitterPowerLoss {},
                &inapplicable,
            )?;
            let is_exclusive = fault.team_index == 0 && fault.trigger.is_none();
            table.require(
                "region",
                is_exclusive,
                "excludes `team_index` and `trigger`",
            )?;
            self.check_region(table, "region", name)?;
        }
        let is_selector_valid = fault.viewers == Selector::All || fault.kind.is_viewer_fault();
        table.require("viewers", is_selector_valid, &inapplicable)?;
        let host_count = self.deployment.splitter_host_count + self.deployment.standby_host_count;
        let check_host =
            |key, index: usize| table.check_range(key, index as f64, 0.0..=host_count as f64 - 1.0);
        check_host("host_index", fault.kind.get_host_index().unwrap_or(0))?;
        match fault.kind {
            FaultKind::HostPartition(ref partition) => {
                (partition.hosts.iter()).try_for_each(|index| check_host("hosts", *index))?;
                (partition.link_classes.iter())
                    .try_for_each(|name| self.check_class(table, "link_classes", name))
            }
            FaultKind::FeedImpairment {
                lag_s, loss_ratio, ..
            } => {
                table.check_range("lag_s", lag_s, INSTANT_S)?;
                table.check_range("loss_ratio", loss_ratio, RATIO)
            }
            FaultKind::SplitterClockStep { offset_s } | FaultKind::ClockStep { offset_s } => {
                table.check_range("offset_s", offset_s, CLOCK_OFFSET_S)
            }
            FaultKind::SplitterDiskLatency { sync_latency_ms } => {
                table.check_range("sync_latency_ms", sync_latency_ms, DELAY_MS)
            }
            FaultKind::StoreRestore { backup_age_s } => {
                table.check_range("backup_age_s", backup_age_s, INSTANT_S)
            }
            FaultKind::SourceStall { flush_rate_ratio } => {
                table.check_range("flush_rate_ratio", flush_rate_ratio, 1.0..=1e6)
            }
            FaultKind::PeerPartition { ref other_viewers } => {
                self.check_selector(table, "other_viewers", other_viewers)
            }
            FaultKind::CrossTraffic { uplink_utilization } => {
                table.check_range("uplink_utilization", uplink_utilization, RATIO)
            }
            FaultKind::CpuShortage {
                cpu_ratio,
                period_ms,
            } => table.check_ranges([
                ("cpu_ratio", cpu_ratio, LOAD_RATIO),
                ("period_ms", period_ms, 1.0..=10_000.0),
            ]),
            FaultKind::UdpThrottle { rate_kbps, .. } => {
                table.check_range("rate_kbps", rate_kbps, 0.0..=1e6)
            }
            FaultKind::PacketCorruption {
                corruption_ratio,
                duplication_ratio,
            } => {
                table.check_range("corruption_ratio", corruption_ratio, RATIO)?;
                table.check_range("duplication_ratio", duplication_ratio, RATIO)
            }
            _ => Ok(()),
        }
    }

    fn validate_criterion(&self, table: &Table, criterion: &Criterion) -> Outcome {
        let has_bound = criterion.min.is_some() || criterion.max.is_some();
        table.require("min", has_bound, "or `max` is required")?;
        let start_s = criterion.start_s.unwrap_or(0.0);
        table.check_ranges([
            ("promise", criterion.promise.unwrap_or(1).into(), 1.0..=5.0),
            ("start_s", start_s, 0.0..=self.duration_s),
            (
                "end_s",
                criterion.end_s.unwrap_or(start_s),
                start_s..=*INSTANT_S.end(),
            ),
        ])?;
        self.check_selector(table, "viewers", &criterion.viewers)?;
        criterion
            .exclude_classes
            .iter()
            .try_for_each(|name| self.check_class(table, "exclude_classes", name))
    }

    fn check_team_index(&self, table: &Table, team_index: usize) -> Outcome {
        let last_index = self.deployment.max_team_count as f64 - 1.0;
        table.check_range("team_index", team_index as f64, 0.0..=last_index)
    }

    fn check_selector(&self, table: &Table, key: &str, selector: &Selector) -> Outcome {
        match selector {
            Selector::Class(name) => self.check_class(table, key, name),
            _ => Ok(()),
        }
    }

    fn check_region(&self, table: &Table, key: &str, name: &str) -> Outcome {
        let problem = format!("names the region `{name}`, which `regions` lacks");
        table.require(key, self.find_region(name).is_some(), problem)
    }

    fn check_class(&self, table: &Table, key: &str, name: &str) -> Outcome {
        let problem = format!("names the link class `{name}`, which `link_classes` lacks");
        table.require(key, self.find_link_class(name).is_some(), problem)
    }
}

/// The key prefix of the TOML table under validation.
struct Table(String);

impl Table {
    fn require(&self, key: &str, condition: bool, problem: impl Into<String>) -> Outcome {
        if condition {
            return Ok(());
        }
        Err(ScenarioError::Invalid {
            field: format!("{}{key}", self.0),
            problem: problem.into(),
        })
    }

    fn check_range(&self, key: &str, value: f64, range: RangeInclusive<f64>) -> Outcome {
        let problem = format!(
            "is {value}, but must be from {} to {}",
            range.start(),
            range.end()
        );
        self.require(key, range.contains(&value), problem)
    }

    fn check_ranges<const N: usize>(
        &self,
        fields: [(&str, f64, RangeInclusive<f64>); N],
    ) -> Outcome {
        fields
            .into_iter()
            .try_for_each(|(key, value, range)| self.check_range(key, value, range))
    }
}

fn enumerate_tables<'a, T>(key: &'a str, items: &'a [T]) -> impl Iterator<Item = (Table, &'a T)> {
    items
        .iter()
        .enumerate()
        .map(move |(index, item)| (Table(format!("{key}[{index}].")), item))
}
