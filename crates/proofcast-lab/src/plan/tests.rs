use super::*;

const REFERENCE: &str = include_str!("../../../../scenarios/match_night.toml");

#[test]
fn seed_alone_decides_the_peers() {
    assert_eq!(create_plan(1).peers, create_plan(1).peers);
    assert_ne!(create_plan(1).peers, create_plan(2).peers);
}

#[test]
fn churn_keeps_the_audience_and_the_class_shares() {
    let plan = create_plan(1);
    let expected_count = plan.scenario.population.initial_honest_count;
    for at_s in [plan.scenario.warmup_s / 2.0, plan.scenario.duration_s] {
        let online: Vec<_> = list_audience(&plan)
            .filter(|peer| peer.is_online(convert_to_time(at_s)))
            .collect();
        assert_eq!(online.len(), expected_count);
        for (index, class) in plan.scenario.link_classes.iter().enumerate() {
            let count = online
                .iter()
                .filter(|peer| peer.link_class == index)
                .count();
            assert!(
                (count as f64 - class.share * expected_count as f64).abs() <= 1.0,
                "{}: {count}",
                class.name
            );
        }
    }
}

#[test]
fn churn_matches_its_rate_and_spares_victims() {
    let (mut departure_count, mut expected_count) = (0.0, 0.0);
    for plan in (1..=10).map(create_plan) {
        for peer in list_audience(&plan).filter(|peer| !peer.is_online(plan.end_at)) {
            assert_eq!(peer.role, PeerRole::Viewer);
            departure_count += 1.0;
        }
        let population = &plan.scenario.population;
        let churn_ratio = population.churn_ratio_per_minute * plan.scenario.duration_s / 60.0;
        expected_count += population.initial_honest_count as f64 * churn_ratio;
    }
    assert!(
        (0.85..1.15).contains(&(departure_count / expected_count)),
        "{departure_count}"
    );
}

#[test]
fn every_address_maps_back_to_its_node() {
    let plan = create_plan(1);
    let hosts = (0..plan.hosts.len()).map(Node::Host);
    for node in hosts.chain((0..plan.peers.len()).map(Node::Peer)) {
        let range = plan.get_addresses(node);
        for index in [0, u32::from(range.port_count) - 1, u32::MAX] {
            assert_eq!(plan.find_node(range.get_address(index)), Some(node));
        }
    }
}

#[test]
fn viewer_fault_acts_on_its_fraction_of_the_selection() {
    let fault = "[[faults]]\nat_s = 30\nkind = 'link_outage'\nviewers = 'victims'\nfraction = 0.5";
    let plan = Plan::new(Scenario::parse(&format!("{REFERENCE}\n{fault}")).unwrap());
    let affected = plan.peers.iter().filter(|peer| !peer.faults.is_empty());
    let roles: Vec<_> = affected.map(|peer| peer.role).collect();
    assert_eq!(
        roles,
        vec![PeerRole::Victim; plan.scenario.population.victim_count.div_ceil(2)]
    );
}

fn create_plan(seed: u64) -> Plan {
    Plan::new(Scenario {
        seed,
        ..Scenario::parse(REFERENCE).unwrap()
    })
}

fn list_audience(plan: &Plan) -> impl Iterator<Item = &PeerPlan> {
    plan.peers
        .iter()
        .filter(|peer| matches!(peer.role, PeerRole::Viewer | PeerRole::Victim))
}
