//! Regions, shared links, varying links and the fields of a ladder.

use std::num::NonZeroUsize;

use super::tests::load_plan;
use super::{MIN_PEERS_PER_THREAD, run_scenario, simulate_plan};
use crate::plan::{Node, Plan};
use crate::report::{GroupDiagnostics, Report, Verdict};
use crate::scenario::Metric;
use crate::source::Source;

#[test]
fn congested_shared_links_give_one_history_for_any_thread_count() {
    let audience = format!(
        "population.initial_honest_count={}",
        3 * MIN_PEERS_PER_THREAD
    );
    let plan = create_plan(&[
        &audience,
        "duration_s=4",
        "regions.1.transit_kbps=2000",
        "deployment.cdn_egress_kbps=500",
    ]);
    let source = Source::new(&plan.scenario, plan.end_at);
    let [first, second] = [1, 3].map(|count| {
        simulate_plan(
            &plan,
            &source,
            NonZeroUsize::new(count).unwrap(),
            None,
            |_| {},
        )
    });
    assert!(first == second);
}

#[test]
fn path_between_regions_has_both_transit_delays_and_one_within_a_region_has_none() {
    let measure_latency = |regions: &str| {
        let report = run_plan(&[
            "population.initial_honest_count=1",
            "deployment.monitors_per_team=0",
            regions,
        ]);
        report.metrics[&Metric::PlayoutLatencyP50Ms]
    };
    let local_ms = measure_latency("deployment.host_regions=['west', 'west']");
    let remote_ms = measure_latency("deployment.host_regions=['east', 'east']");
    assert!(
        (50.0..75.0).contains(&(remote_ms - local_ms)),
        "{local_ms}, {remote_ms}"
    );
}

#[test]
fn narrow_transit_link_starves_only_the_region_behind_it() {
    let report = run_plan(&[
        "regions.1.transit_kbps=100",
        "deployment.host_regions=['west', 'west']",
    ]);
    assert!(
        get_class(&report, "west_cable").on_time_ratio > 0.99,
        "{report}"
    );
    assert!(
        get_class(&report, "east_cable").on_time_ratio < 0.5,
        "{report}"
    );
    assert!(report.diagnostics.counters["transit_drops.east.from_core"] > 0);
}

#[test]
fn cache_egress_bounds_what_viewers_without_a_splitter_get() {
    let faults = "faults=[
        { at_s = 0, kind = 'host_partition', host_index = 0, link_classes = ['east_cable'] },
        { at_s = 0, kind = 'host_partition', host_index = 1, link_classes = ['east_cable'] },
    ]";
    let [narrow, wide] = [300, 100_000].map(|rate_kbps| {
        let report = run_plan(&[
            faults,
            "duration_s=14",
            "warmup_s=8",
            &format!("deployment.cdn_egress_kbps={rate_kbps}"),
        ]);
        get_class(&report, "east_cable").download_ratio
    });
    assert!(narrow < 0.25 && wide > 0.9, "{narrow}, {wide}");
}

#[test]
fn local_traffic_ratio_is_1_only_without_peers_in_another_region() {
    let ratio = run_plan(&[]).metrics[&Metric::LocalPeerTrafficRatio];
    assert!(ratio > 0.0 && ratio < 1.0, "{ratio}");
    let report = run_plan(&[
        "link_classes.1.region='west'",
        "link_classes.2.region='west'",
    ]);
    assert_eq!(report.metrics[&Metric::LocalPeerTrafficRatio], 1.0);
}

#[test]
fn class_without_upload_sends_no_media_and_a_deep_rate_cycle_costs_it_chunks() {
    let report = run_plan(&["link_classes.1.max_upload_kbps=0"]);
    let [limited, unlimited] = ["east_cable", "west_cable"].map(|name| get_class(&report, name));
    assert!(
        limited.upload_ratio < 0.25 && unlimited.upload_ratio > 1.0,
        "{report}"
    );
    assert!(
        get_class(&report, "east_phone").on_time_ratio > 0.99,
        "{report}"
    );
    let report = run_plan(&["link_classes.2.rate_cycle.1.ratio=0.005", "duration_s=16"]);
    let ratio = get_class(&report, "east_phone").on_time_ratio;
    assert!((0.2..0.95).contains(&ratio), "{ratio}");
}

#[test]
fn power_loss_takes_every_host_of_its_region_and_excuses_only_the_viewers_that_they_served() {
    let run_loss = |host_regions: &str| {
        let faults = "faults=[{ at_s = 6, kind = 'splitter_power_loss', region = 'east' }]";
        run_plan(&[
            faults,
            "duration_s=14",
            &format!("deployment.host_regions={host_regions}"),
        ])
    };
    let standby_loss = run_loss("['west', 'east']");
    assert_eq!(standby_loss.metrics[&Metric::FailoverLatencyMaxMs], 0.0);
    assert!(run_loss("['east', 'west']").metrics[&Metric::OnTimeRatio] > 0.99);
    assert_eq!(
        run_loss("['east', 'east']").metrics[&Metric::OnTimeRatio],
        0.0
    );
}

#[test]
fn each_region_has_its_own_address_prefix() {
    let plan = create_plan(&["population.initial_honest_count=5000"]);
    for node in (0..plan.peers.len()).map(Node::Peer) {
        let range = plan.get_addresses(node);
        assert_eq!(
            plan.find_region(node),
            Some(usize::from(range.ip.octets()[1] / 16))
        );
        assert_eq!(plan.find_node(range.get_address(0)), Some(node));
    }
}

#[test]
fn each_link_class_plays_its_rendition_through_a_failover() {
    let report = run_plan(&[
        "stream.rendition_ratios=[0.5, 1.0]",
        "link_classes.2.max_rendition_index=0",
        "deployment.max_team_count=2",
        "duration_s=18",
        "faults=[{ at_s = 6, kind = 'splitter_power_loss', region = 'west' }]",
        "criteria.required=[{ metric = 'played_bitrate_ratio', min = 1 }, { metric = 'on_time_ratio', min = 0.99 }, \
         { metric = 'invalid_played_chunk_count', max = 0 }, { metric = 'reused_chunk_number_count', max = 0 }, \
         { metric = 'failover_missed_chunk_count', max = 0 }]",
    ]);
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
}

/// Heartbeats cross the link and the stream does not, so each core group must seal for itself.
#[test]
fn congested_link_between_core_groups_rarely_changes_the_epoch() {
    for transit_kbps in [8000, 3000] {
        let report = run_plan(&[
            "stream.bitrate_steps.0.bitrate_kbps=1000",
            "duration_s=20",
            "deployment.splitter_host_count=2",
            "deployment.standby_host_count=0",
            "deployment.max_team_count=2",
            &format!("regions.1.transit_kbps={transit_kbps}"),
        ]);
        let change_count = report.to_string().matches("is active in epoch").count();
        assert!(change_count <= 6, "the sealers alternate: {change_count}");
    }
}

/// A member that joins just before the loss has no usable move token. See journal/cost-of-a-move.md.
#[test]
fn newest_member_drops_a_forger_within_5_s_at_the_loss_of_its_site() {
    let scenario = toml::from_str(include_str!("joins_at_site_loss.toml")).unwrap();
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    let latency_ms = report.metrics[&Metric::ExpulsionLatencyMaxMs];
    assert!(
        latency_ms <= 5_000.0,
        "a member that cannot move keeps a forger for {latency_ms} ms"
    );
}

#[test]
fn member_without_a_move_token_drops_a_forger_soon_after_the_loss_of_its_site() {
    let overrides = [
        "population.events=[{ at_s = 5.6, action = 'join', count = 12, duration_s = 0.4 }]",
        "duration_s=15",
    ];
    assert_expulsions_at_site_loss(&overrides, [2, 5, 7]);
}

#[test]
fn member_whose_move_token_lacks_its_address_drops_a_forger_soon_after_the_loss_of_its_site() {
    let overrides = [
        "population.events=[{ at_s = 5.0, action = 'join', count = 24, duration_s = 1.0 }]",
        "duration_s=14",
        "link_classes.0.delay_ms=25",
        "link_classes.1.delay_ms=25",
        "link_classes.0.jitter_ms=10",
        "link_classes.1.jitter_ms=10",
    ];
    assert_expulsions_at_site_loss(&overrides, [2, 5, 6]);
}

/// Forgers start 300 ms before the loss at 6 s. A member that first waits 3 s for a takeover exceeds the limit.
fn assert_expulsions_at_site_loss(overrides: &[&str], seeds: [u64; 3]) {
    let forgers = "
        name = 'forgers'
        count = 3
        link_class = 'east_cable'
        expected_outcome = 'expelled'
        behaviors = [{ kind = 'forge', start_s = 5.7, channel = 'relay', sender_auth = 'valid' }]";
    for seed in seeds {
        let seed_override = format!("seed={seed}");
        let defaults = [
            &seed_override,
            "deployment={ splitter_host_count = 2, standby_host_count = 2, core_group_count = 1, max_team_count = 8, \
             monitors_per_team = 0, host_regions = ['west', 'east', 'west', 'east'], splitter_uplink_kbps = 20000 }",
            "regions.1.delay_ms=80",
            "link_classes.0.region='east'",
            "link_classes.1.share=0.5",
            "link_classes.2.share=0",
            "population.initial_honest_count=12",
            "faults=[{ at_s = 6, kind = 'splitter_power_loss', region = 'east' }]",
        ];
        let mut scenario = create_plan(&[&defaults, overrides].concat()).scenario;
        scenario.attacker_groups = vec![toml::from_str(forgers).unwrap()];
        let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
        assert_eq!(report.metrics[&Metric::MissedExpulsionCount], 0.0);
        let latency_ms = report.metrics[&Metric::ExpulsionLatencyMaxMs];
        assert!(
            latency_ms > 0.0 && latency_ms <= 3_500.0,
            "seed {seed}: {latency_ms} ms"
        );
    }
}

fn create_plan(overrides: &[&str]) -> Plan {
    let defaults = [
        "stream.bitrate_steps.0.bitrate_kbps=300",
        "duration_s=10",
        "faults=[]",
    ];
    let overrides = defaults.iter().chain(overrides).map(ToString::to_string);
    load_plan("small/two_regions", &Vec::from_iter(overrides))
}

fn run_plan(overrides: &[&str]) -> Report {
    run_scenario(&create_plan(overrides), NonZeroUsize::MIN, |_| {})
}

fn get_class<'a>(report: &'a Report, name: &str) -> &'a GroupDiagnostics {
    let mut groups = report.diagnostics.groups.iter();
    (groups.find(|group| group.name == format!("class:{name}"))).unwrap()
}
