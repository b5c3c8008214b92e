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
