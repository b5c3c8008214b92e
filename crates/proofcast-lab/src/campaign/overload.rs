//! Draws one scenario of a short trigger on hosts with little headroom from a seed.

use rand::Rng;
use rand::rngs::SmallRng;

use super::schedule::MIN_FORGERY_DURATION_S;
use super::{choose_item, create_fault, list_promise_criteria};
use crate::random::create_generator;
use crate::scenario::{
    Criterion, ExpectedOutcome, Fault, FaultKind, HostLimits, Metric, PopulationAction,
    PopulationEvent, Scenario, Selector,
};

/// The hosts' steady load is measured from the end of the warmup to this instant.
const LIMITS_START_S: f64 = 10.0;

const MAX_TRIGGER_DURATION_S: f64 = 10.0;

/// Every viewer that fits is error-free this long after the trigger's end.
const RECOVERY_S: f64 = 5.0;

/// The run continues this long after the recovery. The checker leaves out its last 2 s.
const TAIL_S: f64 = 6.0;

/// The bound on the viewers' packet rate to a host, as a multiple of the steady rate.
const MAX_LOAD_RATIO: f64 = 2.0;

/// A team's share of its splitter's uplink, as a multiple of the stream.
const UPLINK_STREAM_COUNT: f64 = 8.0;

/// The audience after a wave of joins still has this headroom, if the load is proportional to its size.
const MIN_FINAL_HEADROOM: f64 = 1.25;

/// In overload.toml.
const FORGER_GROUP_INDEX: usize = 0;
const WITHHOLDER_GROUP_INDEX: usize = 1;

type AddTrigger = fn(&mut ScheduleBuilder);

/// Consecutive seeds take these in turn, first with meshes and then with bounded teams.
const TRIGGERS: [(&str, AddTrigger); 6] = [
    ("slow_viewers", ScheduleBuilder::slow_viewers),
    ("peer_outage", ScheduleBuilder::cut_peer_paths),
    ("join_wave", ScheduleBuilder::add_join_wave),
    ("group_loss", ScheduleBuilder::lose_group),
    ("cache_outage", ScheduleBuilder::interrupt_cache),
    ("takeover", ScheduleBuilder::lose_active_host),
];

/// Returns about 50 members on hosts with 1.5 to 3 times their steady load, and one trigger.
pub fn create_overload_scenario(seed: u64) -> Scenario {
    let mut builder = ScheduleBuilder::new(seed);
    let (name, add_trigger) = TRIGGERS[seed as usize % TRIGGERS.len()];
    let is_bounded = seed as usize / TRIGGERS.len() % 2 == 1;
    builder.scenario.name = format!("{name}/{}", if is_bounded { "bounded" } else { "mesh" });
    if is_bounded {
        let max_peer_count = choose_item(&mut builder.random, &[16, 24, 32]);
        for class in &mut builder.scenario.link_classes {
            class.max_peer_count = Some(max_peer_count);
        }
    }
    add_trigger(&mut builder);
    builder.build_scenario()
}

/// Returns the scenario of [`create_overload_scenario`] without its trigger and its forgeries.
pub fn create_overload_control_scenario(seed: u64) -> Scenario {
    let mut scenario = create_overload_scenario(seed);
    scenario.faults.clear();
    scenario.population.events.clear();
    let forgers = &mut scenario.attacker_groups[FORGER_GROUP_INDEX];
    (forgers.behaviors, forgers.expected_outcome) = (Vec::new(), ExpectedOutcome::NotExpelled);
    scenario
        .criteria
        .required
        .push(require_no_errors(LIMITS_START_S, false));
    scenario
}

struct ScheduleBuilder {
    scenario: Scenario,
    random: SmallRng,
    start_s: f64,
    duration_s: f64,
    /// The lowest of the hosts' headrooms.
    min_headroom: f64,
    /// The forger starts this long before the trigger.
    forgery_lead_s: f64,
    has_unaffected_viewers: bool,
    /// False if the teams lack room for some of the affected viewers.
    has_room_for_all: bool,
}

impl ScheduleBuilder {
    fn new(seed: u64) -> Self {
        let mut random = create_generator(seed, "overload schedule", 0);
        let mut scenario = Scenario::parse(include_str!("overload.toml"))
            .expect("overload.toml is a valid scenario");
        scenario.seed = seed;
        let honest_count = random.random_range(36..=48);
        scenario.population.initial_honest_count = honest_count;
        scenario.attacker_groups[WITHHOLDER_GROUP_INDEX].count =
            random.random_range(0..honest_count / 4);
        let mut draw_headroom =
            |probability| (random.random_bool(probability)).then(|| random.random_range(1.5..3.0));
        let headrooms = [1.0, 0.3, 0.3].map(&mut draw_headroom);
        let has_private_network = random.random_bool(0.5);
        scenario.deployment.host_limits = Some(HostLimits {
            start_s: LIMITS_START_S,
            packet_headroom: headrooms[0],
            downlink_headroom: headrooms[1],
            cpu_headroom: headrooms[2],
            queue_ms: choose_item(&mut random, &[100.0, 600.0, 1000.0, 2000.0]),
            // About a second of this audience's datagrams.
            socket_capacity: 500,
            // Without the feed, the downlink's load is too small and too uneven to have a steady rate.
            has_feed_on_link: !has_private_network || headrooms[1].is_some(),
            has_private_network,
            ..HostLimits::default()
        });
        scenario.deployment.splitter_uplink_kbps =
            UPLINK_STREAM_COUNT * scenario.stream.bitrate_steps[0].bitrate_kbps;
        Self {
            scenario,
            start_s: LIMITS_START_S + random.random_range(1.0..3.0),
            duration_s: random.random_range(1.0..=MAX_TRIGGER_DURATION_S),
            min_headroom: headrooms.into_iter().flatten().fold(f64::MAX, f64::min),
            forgery_lead_s: 0.0,
            has_unaffected_viewers: true,
            has_room_for_all: true,
            random,
        }
    }

    fn slow_viewers(&mut self) {
        let kind = FaultKind::CpuShortage {
            cpu_ratio: self.random.random_range(0.2..0.9),
            period_ms: choose_item(&mut self.random, &[100.0, 250.0, 500.0]),
        };
        self.add_viewer_fault(kind);
    }

    fn cut_peer_paths(&mut self) {
        let other_viewers = Selector::All;
        self.add_viewer_fault(FaultKind::PeerPartition { other_viewers });
    }

    /// The wave fits the hosts, or else it is three times the audience and the team fills up.
    fn add_join_wave(&mut self) {
        let member_count = self.count_members();
        let max_growth_ratio = (self.min_headroom / MIN_FINAL_HEADROOM - 1.0).min(1.0);
        let mut count = (member_count as f64 * max_growth_ratio) as usize;
        if self.random.random_bool(0.3) {
            self.scenario.deployment.team_capacity = member_count + count;
            (count, self.has_room_for_all) = (3 * member_count, false);
        }
        // Most waves are short, because a long one of this size is no load.
        self.duration_s *= self.random.random::<f64>();
        self.scenario.population.events.push(PopulationEvent {
            at_s: self.start_s,
            action: PopulationAction::Join,
            count,
            duration_s: self.duration_s,
            crash_ratio: None,
        });
    }

    /// Each of two groups is one host with the uplink for two teams. The first fails for good.
    fn lose_group(&mut self) {
        let deployment = &mut self.scenario.deployment;
        (
            deployment.splitter_host_count,
            deployment.standby_host_count,
        ) = (2, 0);
        (deployment.max_team_count, deployment.monitors_per_team) = (4, 0);
        deployment.splitter_uplink_kbps *= 2.0;
        self.scenario.population.initial_honest_count += 20;
        // A forger in the lost group may get no further turn, and then promise 2 would go untested.
        self.forgery_lead_s = 1.0;
        self.add_power_loss();
    }

    /// Up to a third of the viewers have no UDP, and so depend on the cache.
    fn interrupt_cache(&mut self) {
        let office_share = self.random.random_range(0.1..0.33);
        for class in &mut self.scenario.link_classes {
            class.share *= 1.0 - office_share;
            if class.name == "office" {
                class.share = office_share;
            }
        }
        self.scenario.deployment.cdn_delay_ms = Some(10.0);
        let kind = FaultKind::CacheOutage {};
        (self.scenario.faults).push(create_fault(self.start_s, Some(self.duration_s), kind));
    }

    fn lose_active_host(&mut self) {
        self.has_unaffected_viewers = false;
        self.add_power_loss();
    }

    /// Half of the faults act on every viewer, and the others on a fifth to a half of them.
    fn add_viewer_fault(&mut self, kind: FaultKind) {
        self.has_unaffected_viewers = self.random.random_bool(0.5);
        self.scenario.faults.push(Fault {
            fraction: match self.has_unaffected_viewers {
                true => self.random.random_range(0.2..0.5),
                false => 1.0,
            },
            ..create_fault(self.start_s, Some(self.duration_s), kind)
        });
    }

    fn add_power_loss(&mut self) {
        self.duration_s = 0.0;
        let kind = FaultKind::SplitterPowerLoss {};
        (self.scenario.faults).push(create_fault(self.start_s, None, kind));
    }

    fn count_members(&self) -> usize {
        let attacker_counts = self
            .scenario
            .attacker_groups
            .iter()
            .map(|group| group.count);
        self.scenario.population.initial_honest_count
            + self.scenario.deployment.monitors_per_team
            + attacker_counts.sum::<usize>()
    }

    fn build_scenario(mut self) -> Scenario {
        let recovered_at_s = self.start_s + self.duration_s + RECOVERY_S;
        let has_standby = self.scenario.deployment.standby_host_count > 0;
        let mut criteria = list_promise_criteria();
        // The trigger is outside the envelope of promise 4, and promise 5 needs a standby.
        criteria.retain(|criterion| match criterion.metric {
            Metric::OnTimeRatio => false,
            Metric::FailoverLatencyMaxMs => has_standby,
            _ => true,
        });
        criteria.extend((self.has_room_for_all).then(|| require_no_errors(recovered_at_s, false)));
        criteria
            .extend((self.has_unaffected_viewers).then(|| require_no_errors(LIMITS_START_S, true)));
        criteria.push(Criterion {
            max: Some(MAX_LOAD_RATIO),
            start_s: Some(LIMITS_START_S),
            ..Criterion::new(Metric::SplitterLoadRatioMax)
        });
        self.scenario.criteria.required = criteria;
        self.scenario.duration_s = (recovered_at_s + TAIL_S)
            .max(self.start_s + MIN_FORGERY_DURATION_S)
            .ceil();
        self.scenario.attacker_groups[FORGER_GROUP_INDEX].behaviors[0].start_s =
            self.start_s - self.forgery_lead_s;
        self.scenario
    }
}

fn require_no_errors(start_s: f64, is_unaffected: bool) -> Criterion {
    Criterion {
        min: Some(1.0),
        start_s: Some(start_s),
        is_unaffected,
        ..Criterion::new(Metric::ErrorFreeSecondRatio)
    }
}
