//! Draws one scenario of a long partition, pause, restart or drain from a seed.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{choose_item, create_fault};
use crate::random::create_generator;
use crate::scenario::{
    Criterion, Direction, FaultKind, HostPartition, Metric, PopulationAction, PopulationEvent,
    Scenario, Selector,
};

/// A viewer that no fault affects plays a block at least this often.
const MAX_USUAL_STALL_S: f64 = 1.0;

/// Up to this lag of the active splitter's feed, a cut from its standby must not affect viewers.
const MAX_HARMLESS_LAG_S: f64 = 2.0;

/// Promise 5.
const MAX_FAILOVER_STALL_S: f64 = 3.0;

/// Every viewer plays again this long after the last fault's end, plus the skew between the feeds.
const RECOVERY_S: f64 = 7.0;

/// A splitter without a feed sends members to the silent processes every 8 s, and a failover follows.
const KICKOFF_RECOVERY_S: f64 = 8.0 + MAX_FAILOVER_STALL_S;

/// The run continues this long after the recovery. The checker leaves out its last 2 s.
const TAIL_S: f64 = 6.0;

const MAIN_CLASSES: [&str; 2] = ["main_udp", "main_tcp"];
const REMOTE_CLASSES: [&str; 2] = ["remote_udp", "remote_tcp"];

/// Consecutive seeds take these in turn.
const FAULT_GENERATORS: [fn(&mut ScheduleBuilder); 8] = [
    ScheduleBuilder::cut_link,
    ScheduleBuilder::isolate_standby,
    ScheduleBuilder::isolate_minority_site,
    ScheduleBuilder::isolate_majority_site,
    ScheduleBuilder::cut_viewer_paths,
    ScheduleBuilder::suspend_host,
    ScheduleBuilder::restart_group,
    ScheduleBuilder::move_between_groups,
];

/// As [`FAULT_GENERATORS`], for [`create_feed_partition_scenario`].
const FEED_FAULT_GENERATORS: [fn(&mut ScheduleBuilder); 4] = [
    ScheduleBuilder::cut_active_from_feed,
    ScheduleBuilder::cut_successor_from_feed,
    ScheduleBuilder::cut_group_from_feed,
    ScheduleBuilder::heal_minority_site,
];

/// Returns up to 20 viewers, with and without UDP, around one fault of up to a minute.
pub fn create_partition_scenario(seed: u64) -> Scenario {
    let mut builder = ScheduleBuilder::new(seed);
    builder.impair_feed();
    FAULT_GENERATORS[seed as usize % FAULT_GENERATORS.len()](&mut builder);
    builder.build_scenario()
}

/// Returns up to 20 viewers of splitters that are cut off from each other, and differ in their feeds.
pub fn create_feed_partition_scenario(seed: u64) -> Scenario {
    let mut builder = ScheduleBuilder::new(seed);
    builder.has_initial_viewers = true;
    builder.end_s = builder.start_s + builder.random.random_range(14.0..20.0);
    FEED_FAULT_GENERATORS[seed as usize % FEED_FAULT_GENERATORS.len()](&mut builder);
    builder.build_scenario()
}

/// Returns up to 20 viewers of a splitter that never gets a feed, and is cut off from those that do.
pub fn create_kickoff_scenario(seed: u64) -> Scenario {
    let mut builder = ScheduleBuilder::new(seed);
    builder.has_initial_viewers = true;
    builder.cut_around_kickoff();
    builder.build_scenario()
}

/// Host 0 is active when the fault starts.
struct ScheduleBuilder {
    scenario: Scenario,
    random: SmallRng,
    host_count: usize,
    start_s: f64,
    end_s: f64,
    feed_skew_s: f64,
    /// With a lagging feed, host 0 seals a standby's copy, so a cut from that standby stalls it.
    active_lag_s: f64,
    /// The share of the viewers in [`REMOTE_CLASSES`].
    remote_share: f64,
    /// Whether the fault separates two sites that both keep their feeds.
    has_two_fed_sites: bool,
    /// Whether viewers must have joined before the fault.
    has_initial_viewers: bool,
    /// Whether a standby must not take over, if it has members.
    forbids_activation: bool,
}

impl ScheduleBuilder {
    fn new(seed: u64) -> Self {
        let mut random = create_generator(seed, "partition schedule", 0);
        let mut scenario = Scenario::parse(include_str!("partition.toml"))
            .expect("partition.toml is a valid scenario");
        scenario.seed = seed;
        // By then a feed that lags by 8 s has matched the others.
        let start_s = random.random_range(11.0..13.0);
        let max_duration_s = choose_item(&mut random, &[4.0, 15.0, 60.0]);
        Self {
            scenario,
            host_count: random.random_range(2..=3),
            start_s,
            end_s: start_s + random.random_range(0.5..max_duration_s),
            feed_skew_s: 0.0,
            active_lag_s: 0.0,
            remote_share: 0.2,
            has_two_fed_sites: false,
            has_initial_viewers: false,
            forbids_activation: false,
            random,
        }
    }

    fn impair_feed(&mut self) {
        let (lag_s, loss_ratio) = match self.random.random_range(0..6) {
            0 => (self.random.random_range(0.1..7.5), 0.0),
            1 => (0.0, 0.01),
            _ => return,
        };
        self.feed_skew_s = lag_s;
        let host_index = self.random.random_range(0..2);
        if host_index == 0 && lag_s > MAX_HARMLESS_LAG_S {
            self.active_lag_s = lag_s;
        }
        let kind = FaultKind::FeedImpairment {
            host_index,
            lag_s,
            loss_ratio,
        };
        self.scenario.faults.push(create_fault(0.0, None, kind));
    }

    fn cut_link(&mut self) {
        let direction = self.draw_direction();
        self.add_fault(FaultKind::HostPartition(HostPartition {
            host_index: 1,
            hosts: vec![0],
            direction,
            ..HostPartition::default()
        }));
        if self.random.random_bool(0.5) {
            self.restart_standby();
        }
        self.forbids_activation = self.active_lag_s == 0.0;
        self.require_no_effect(&[]);
    }

    fn isolate_standby(&mut self) {
        self.isolate_host(1, &[MAIN_CLASSES, REMOTE_CLASSES].concat());
        if self.random.random_bool(0.3) {
            self.restart_standby();
        }
        self.require_no_effect(&[]);
    }

    fn isolate_minority_site(&mut self) {
        self.isolate_site();
        self.require_no_effect(&REMOTE_CLASSES);
    }

    /// The main site's viewers may have to move to the successor, which more viewers follow.
    fn isolate_majority_site(&mut self) {
        self.remote_share = self.random.random_range(0.5..0.9);
        self.isolate_site();
    }

    fn isolate_site(&mut self) {
        self.isolate_host(1, &MAIN_CLASSES);
        for host_index in (0..self.host_count).filter(|index| *index != 1) {
            self.cut_classes(host_index, &REMOTE_CLASSES, Direction::Both);
        }
        for (main, remote) in MAIN_CLASSES.into_iter().zip(REMOTE_CLASSES) {
            let other_viewers = Selector::Class(remote.into());
            let kind = FaultKind::PeerPartition { other_viewers };
            let mut fault = create_fault(self.start_s, Some(self.end_s - self.start_s), kind);
            fault.viewers = Selector::Class(main.into());
            self.scenario.faults.push(fault);
        }
        let is_feed_cut = self.scenario.faults.iter().any(|fault| {
            matches!(&fault.kind, FaultKind::HostPartition(partition) if partition.cuts_feed)
        });
        self.has_two_fed_sites = !is_feed_cut;
        if self.random.random_bool(0.4) {
            // Only the viewers of the remote site outlast it and know its epoch.
            let kind = FaultKind::HostCrash { host_index: 1 };
            self.scenario
                .faults
                .push(create_fault(self.end_s - 0.1, Some(1.0), kind));
        }
    }

    fn cut_viewer_paths(&mut self) {
        let direction = self.draw_direction();
        self.cut_classes(0, &[MAIN_CLASSES, REMOTE_CLASSES].concat(), direction);
        self.require_failover();
    }

    fn suspend_host(&mut self) {
        if self.random.random_bool(0.5) {
            self.add_fault(FaultKind::SplitterPause {});
        } else {
            self.isolate_host(0, &[MAIN_CLASSES, REMOTE_CLASSES].concat());
        }
        self.require_failover();
    }

    fn restart_group(&mut self) {
        (0..self.host_count)
            .for_each(|host_index| self.add_fault(FaultKind::HostCrash { host_index }));
    }

    /// Hosts 0 and 2 are the first group.
    fn move_between_groups(&mut self) {
        let deployment = &mut self.scenario.deployment;
        (deployment.splitter_host_count, deployment.max_team_count) = (2, 2);
        self.host_count = 4;
        match self.random.random_range(0..3) {
            0 => {
                self.add_fault(FaultKind::GroupDrain {});
                self.limit_stalls(MAX_USUAL_STALL_S + self.feed_skew_s, self.start_s, &[]);
            }
            1 => {
                for host_index in [0, 2] {
                    self.add_fault(FaultKind::HostCrash { host_index });
                }
            }
            _ => {
                for host_index in [0, 2] {
                    self.cut_classes(
                        host_index,
                        &[MAIN_CLASSES, REMOTE_CLASSES].concat(),
                        Direction::Both,
                    );
                }
            }
        }
    }

    /// Viewers reach every host, so they all move to a standby.
    fn cut_active_from_feed(&mut self) {
        self.cut_host_links(0);
        let delay_s = choose_item(&mut self.random, &[0.0, 0.3, 4.0]);
        self.cut_feed(0, self.start_s + delay_s);
        if self.random.random_bool(0.5) {
            // The feed returns during the cut, when the splitter has no reason to become active again.
            let duration_s = self.random.random_range(1.5..4.0);
            (self
                .scenario
                .faults
                .last_mut()
                .expect("a fault has just been added"))
            .duration_s = Some(duration_s);
            if self.host_count == 2 {
                self.add_limit(Metric::ActivationCount, 1.0, self.start_s, &[])
                    .end_s = Some(self.end_s);
            }
        }
        self.require_failover();
    }

    /// The remote viewers lose host 0 for a while and move to host 1, which then loses its feed.
    fn cut_successor_from_feed(&mut self) {
        self.host_count = 2;
        self.cut_host_links(1);
        self.cut_classes(1, &MAIN_CLASSES, Direction::Both);
        let end_s = self.end_s;
        self.end_s = self.start_s + self.random.random_range(3.5..7.0);
        self.cut_classes(0, &REMOTE_CLASSES, Direction::Both);
        let feed_lost_at_s = self.end_s + self.random.random_range(0.0..3.0);
        self.end_s = end_s;
        self.cut_feed(1, feed_lost_at_s);
        self.limit_stalls(MAX_FAILOVER_STALL_S, feed_lost_at_s, &[]);
        self.require_no_effect(&REMOTE_CLASSES);
    }

    /// No splitter can serve the viewers, so they have no reason to move.
    fn cut_group_from_feed(&mut self) {
        self.add_fault(FaultKind::HostPartition(HostPartition {
            hosts: (1..self.host_count).collect(),
            ..HostPartition::default()
        }));
        for host_index in 0..self.host_count {
            self.cut_feed(host_index, self.start_s + 2.0);
        }
        self.add_limit(Metric::ReadmissionCount, 0.0, self.start_s, &[]);
        self.add_limit(Metric::ActivationCount, 0.0, self.start_s, &[])
            .end_s = Some(self.end_s);
    }

    fn cut_around_kickoff(&mut self) {
        let kickoff_s = self.start_s + self.random.random_range(-4.0..14.0);
        self.end_s = kickoff_s;
        (1..self.host_count).for_each(|host_index| self.cut_feed(host_index, 0.0));
        let fault_start_s = kickoff_s.max(self.start_s);
        self.end_s = fault_start_s + KICKOFF_RECOVERY_S + TAIL_S;
        self.cut_feed(0, 0.0);
        self.add_fault(FaultKind::HostPartition(HostPartition {
            hosts: (1..self.host_count).collect(),
            ..HostPartition::default()
        }));
        if kickoff_s > self.start_s {
            for metric in [Metric::ActivationCount, Metric::ReadmissionCount] {
                self.add_limit(metric, 0.0, self.start_s, &[]).end_s = Some(kickoff_s);
            }
        }
        self.limit_stalls(MAX_USUAL_STALL_S, fault_start_s + KICKOFF_RECOVERY_S, &[]);
    }

    /// The remote viewers return to a splitter whose feed leads.
    fn heal_minority_site(&mut self) {
        self.host_count = 2;
        self.feed_skew_s = self.random.random_range(0.0..1.4);
        let kind = FaultKind::FeedImpairment {
            host_index: 1,
            lag_s: self.feed_skew_s,
            loss_ratio: 0.0,
        };
        self.scenario.faults.push(create_fault(0.0, None, kind));
        self.cut_host_links(1);
        self.cut_classes(0, &REMOTE_CLASSES, Direction::Both);
        self.cut_classes(1, &MAIN_CLASSES, Direction::Both);
        self.limit_stalls(MAX_USUAL_STALL_S, self.end_s, &[]);
        self.require_no_effect(&REMOTE_CLASSES);
    }

    /// Cuts the host off from the other hosts, and perhaps from the store.
    fn cut_host_links(&mut self, host_index: usize) {
        let partition = HostPartition {
            host_index,
            hosts: Vec::from_iter((0..self.host_count).filter(|index| *index != host_index)),
            cuts_store: self.random.random_bool(0.3),
            ..HostPartition::default()
        };
        self.add_fault(FaultKind::HostPartition(partition));
    }

    fn cut_feed(&mut self, host_index: usize, at_s: f64) {
        let kind = FaultKind::HostPartition(HostPartition {
            host_index,
            cuts_feed: true,
            ..HostPartition::default()
        });
        (self.scenario.faults).push(create_fault(at_s, Some(self.end_s - at_s), kind));
    }

    fn build_scenario(mut self) -> Scenario {
        self.add_viewers();
        // A standby without members takes over from a silent splitter, which moves nobody.
        if self.forbids_activation && self.scenario.population.initial_honest_count > 0 {
            self.add_limit(Metric::ActivationCount, 0.0, self.start_s, &[]);
        }
        if self.has_two_fed_sites && self.scenario.population.initial_honest_count > 0 {
            // Each site's splitter serves its viewers, however few they are.
            let max_ms = (MAX_FAILOVER_STALL_S + self.feed_skew_s) * 1e3;
            self.add_limit(Metric::PlaybackStallMaxMs, max_ms, self.start_s, &[])
                .end_s = Some(self.end_s);
        }
        let recovered_at_s = self.end_s + RECOVERY_S + self.feed_skew_s;
        self.limit_stalls(MAX_USUAL_STALL_S, recovered_at_s, &[]);
        let mut scenario = self.scenario;
        scenario.duration_s = (recovered_at_s + TAIL_S).ceil();
        scenario.deployment.standby_host_count =
            self.host_count - scenario.deployment.splitter_host_count;
        scenario.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        scenario
    }

    /// Viewers join before the fault, during it, or both.
    fn add_viewers(&mut self) {
        let random = &mut self.random;
        let udp_share = choose_item(random, &[0.0, 0.3, 0.8, 1.0]);
        let shares = [1.0 - self.remote_share, self.remote_share]
            .map(|share| [share * udp_share, share * (1.0 - udp_share)]);
        for (class, share) in self.scenario.link_classes.iter_mut().zip(shares.concat()) {
            class.share = share;
        }
        let counts = &[(0, 10), (10, 0), (10, 10)][usize::from(self.has_initial_viewers)..];
        let (initial_count, count) = choose_item(random, counts);
        let at_s = random.random_range(self.start_s..self.end_s);
        self.scenario.population.initial_honest_count = initial_count;
        self.scenario.population.events.push(PopulationEvent {
            at_s,
            action: PopulationAction::Join,
            count,
            duration_s: (self.end_s - at_s).min(2.0),
            crash_ratio: None,
        });
    }

    /// Cuts the host off from the other hosts and `link_classes`, and perhaps from the store and the feed.
    fn isolate_host(&mut self, host_index: usize, link_classes: &[&str]) {
        let partition = HostPartition {
            host_index,
            hosts: (0..self.host_count)
                .filter(|index| *index != host_index)
                .collect(),
            link_classes: convert_names(link_classes),
            cuts_store: self.random.random_bool(0.7),
            cuts_feed: self.random.random_bool(0.5),
            direction: Direction::Both,
        };
        self.add_fault(FaultKind::HostPartition(partition));
    }

    fn cut_classes(&mut self, host_index: usize, link_classes: &[&str], direction: Direction) {
        self.add_fault(FaultKind::HostPartition(HostPartition {
            host_index,
            link_classes: convert_names(link_classes),
            direction,
            ..HostPartition::default()
        }));
    }

    fn restart_standby(&mut self) {
        let at_s = self.random.random_range(self.start_s..self.end_s);
        let kind = FaultKind::HostCrash { host_index: 1 };
        self.scenario
            .faults
            .push(create_fault(at_s, Some(0.2), kind));
    }

    fn draw_direction(&mut self) -> Direction {
        use Direction::*;
        choose_item(&mut self.random, &[Both, Both, Uplink, Downlink])
    }

    fn add_fault(&mut self, kind: FaultKind) {
        let fault = create_fault(self.start_s, Some(self.end_s - self.start_s), kind);
        self.scenario.faults.push(fault);
    }

    /// Viewers outside `exclude_classes` keep their sessions, and neither stall nor miss a chunk.
    fn require_no_effect(&mut self, exclude_classes: &[&str]) {
        self.limit_stalls(
            MAX_USUAL_STALL_S + self.active_lag_s,
            self.start_s,
            exclude_classes,
        );
        self.add_limit(Metric::ReadmissionCount, 0.0, self.start_s, exclude_classes);
        let has_impaired_feed = (self.scenario.faults.iter())
            .any(|fault| matches!(fault.kind, FaultKind::FeedImpairment { host_index: 0, .. }));
        if !has_impaired_feed {
            self.add_limit(Metric::OnTimeRatio, 1.0, self.start_s, exclude_classes)
                .min = Some(1.0);
        }
    }

    fn require_failover(&mut self) {
        self.limit_stalls(MAX_FAILOVER_STALL_S + self.feed_skew_s, self.start_s, &[]);
    }

    fn limit_stalls(&mut self, max_s: f64, start_s: f64, exclude_classes: &[&str]) {
        self.add_limit(
            Metric::PlaybackStallMaxMs,
            max_s * 1e3,
            start_s,
            exclude_classes,
        );
    }

    fn add_limit(
        &mut self,
        metric: Metric,
        max: f64,
        start_s: f64,
        exclude_classes: &[&str],
    ) -> &mut Criterion {
        let criteria = &mut self.scenario.criteria.required;
        criteria.push(Criterion {
            max: Some(max),
            start_s: Some(start_s),
            exclude_classes: convert_names(exclude_classes),
            ..Criterion::new(metric)
        });
        criteria
            .last_mut()
            .expect("a criterion has just been added")
    }
}

fn convert_names(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| (*name).to_owned()).collect()
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use crate::campaign::run_campaign;

    /// Viewers join just after an outage of their sealer's feed, and then move to a copy that lags by 2.2 s.
    #[test]
    fn new_viewer_repeats_nothing_from_an_outage_before_its_join() {
        let summary = run_campaign(
            super::create_partition_scenario,
            810_021..810_022,
            NonZeroUsize::MIN,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }

    /// Only the store shows the restarted process that its leader runs.
    #[test]
    fn standby_that_restarts_during_a_cut_does_not_become_active() {
        for seed in [4_200_040, 4_200_104, 4_200_112] {
            let summary = run_campaign(
                super::create_partition_scenario,
                seed..seed + 1,
                NonZeroUsize::MIN,
                |_| {},
            );
            assert_eq!(summary.failures, []);
        }
    }

    /// A minority returns to its group's sealer at a heal.
    #[test]
    fn sealers_of_one_group_merge_without_a_stall() {
        let summary = run_campaign(
            super::create_feed_partition_scenario,
            3..4,
            NonZeroUsize::MIN,
            |_| {},
        );
        assert_eq!(summary.failures, []);
    }
}
