use super::*;

const REFERENCE: &str = include_str!("../../../../scenarios/match_night.toml");

#[test]
fn parses_reference_scenario() {
    let scenario = Scenario::parse(REFERENCE).unwrap();
    assert_eq!(scenario.link_classes.len(), 6);
    assert_eq!(
        scenario.attacker_groups[0].behaviors[0].probability,
        Some(0.5)
    );
    assert_eq!(
        scenario.attacker_groups[2].behaviors[0].active_s,
        Some(15.0)
    );
    assert_eq!(scenario.faults[0].kind, FaultKind::SplitterPowerLoss {});
    assert_eq!(
        scenario.criteria.advisory[2].metric,
        Metric::DeliveryLatencyP99Ms
    );
}

#[test]
fn parses_byte_order_mark_and_crlf() {
    let text = format!("\u{feff}{}\r\n\r\n", REFERENCE.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&text).unwrap().name, "match_night");
}

#[test]
fn errors_in_regions_cycles_ladders_and_host_limits_name_the_field() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/small/two_regions.toml"
    );
    for (setting, expected) in [
        ("regions.1.name='west'", "`regions[1].name` repeats"),
        ("regions.0.transit_kbps=0", "`regions[0].transit_kbps` is 0"),
        (
            "regions=[]",
            "`link_classes[0].region` names the region `west`",
        ),
        (
            "deployment.host_regions=['west']",
            "has 1 entries, but there are 2 hosts",
        ),
        (
            "deployment.host_regions=['west', 'north']",
            "names the region `north`",
        ),
        (
            "deployment={ cdn_egress_kbps = 1000 }",
            "needs `cdn_delay_ms`",
        ),
        (
            "faults.0.kind='splitter_pause'",
            "`faults[0].region` does not apply",
        ),
        (
            "faults.0.trigger='first_ban'",
            "excludes `team_index` and `trigger`",
        ),
        (
            "link_classes.2.rate_cycle.1.ratio=0",
            "`link_classes[2].rate_cycle[1].ratio` is 0",
        ),
        (
            "link_classes.0.max_rendition_index=1",
            "`link_classes[0].max_rendition_index` is 1",
        ),
        (
            "stream.rendition_ratios=[]",
            "must ascend from above 0 to 1",
        ),
        (
            "stream.rendition_ratios=[0.5, 0.25, 1.0]",
            "must ascend from above 0 to 1",
        ),
        (
            "deployment.host_limits={ cpu_headroom = 2 }",
            "at least 1 s after `warmup_s`",
        ),
        (
            "deployment.host_limits={ packets_per_s = 9, packet_headroom = 2 }",
            "excludes `packet_headroom`",
        ),
    ] {
        let error = Scenario::load_with_overrides(path.as_ref(), &[setting.into()]).unwrap_err();
        assert!(error.to_string().contains(expected), "{setting}: {error}");
    }
}

#[test]
fn errors_name_the_cause() {
    for (original, replacement, expected) in [
        ("seed = 1", "sed = 1", "unknown field `sed`"),
        (
            "probability = 0.5",
            "probabilty = 0.5",
            "unknown field `probabilty`",
        ),
        ("team_index = 0", "team = 0", "unknown field `team`"),
        (
            "team_index = 0",
            "team_index = 1",
            "`faults[0].team_index` is 1",
        ),
        ("schema_version = 1", "schema_version = 2", "only version 1"),
        ("share = 0.22", "share = 0.5", "must sum to 1"),
        (
            "loss_ratio = 0.004",
            "loss_ratio = nan",
            "`link_classes[1].loss_ratio` is NaN",
        ),
        (
            "viewers = \"victims\"",
            "viewers = \"class:lte\"",
            "link class `lte`",
        ),
        (
            "viewers = \"victims\"",
            "viewers = \"some\"",
            "unknown selector \"some\"",
        ),
        (
            "\"offload_ratio\", min = 0.99",
            "\"offload_ratio\"",
            "or `max` is required",
        ),
        (
            "\"offload_ratio\"",
            "\"offload\"",
            "unknown variant `offload`",
        ),
        (
            "modes = [\"random_payload\"]",
            "modes = [\"proofs\"]",
            "`attacker_groups[1].behaviors[0].kind`",
        ),
        ("count = 35", "count = 35000000", "the limit is 1000000"),
    ] {
        let error = Scenario::parse(&REFERENCE.replace(original, replacement)).unwrap_err();
        assert!(
            error.to_string().contains(expected),
            "{replacement}: {error}"
        );
    }
}

#[test]
fn team_size_limit_keeps_proportions_and_every_group() {
    let mut scenario = Scenario::parse(REFERENCE).unwrap();
    scenario.limit_team_size(20.try_into().unwrap());
    let attacker_counts: Vec<_> = scenario
        .attacker_groups
        .iter()
        .map(|group| group.count)
        .collect();
    assert_eq!(attacker_counts, [1, 1, 1, 1]);
    assert_eq!(scenario.population.initial_honest_count, 16);
    assert_eq!(scenario.population.victim_count, 2);
    assert_eq!(scenario.deployment.monitors_per_team, 1);
    assert_eq!(scenario.deployment.team_capacity, 21, "the team stays full");
    assert!(scenario.deployment.splitter_uplink_kbps < 16.0 * 3000.0);
}

#[test]
fn duration_limit_compresses_only_late_instants() {
    let mut scenario = Scenario::parse(REFERENCE).unwrap();
    scenario.faults[0].at_s = 75.0;
    scenario.limit_duration(60.try_into().unwrap());
    assert_eq!(
        (
            scenario.warmup_s,
            scenario.faults[0].at_s,
            scenario.duration_s
        ),
        (16.0, 45.0, 60.0)
    );
}

#[test]
fn limits_leave_a_smaller_scenario_unchanged() {
    let mut scenario = Scenario::parse(REFERENCE).unwrap();
    let expected = scenario.to_toml().unwrap();
    scenario.limit_team_size(500.try_into().unwrap());
    scenario.limit_duration(120.try_into().unwrap());
    assert_eq!(scenario.to_toml().unwrap(), expected);
}
