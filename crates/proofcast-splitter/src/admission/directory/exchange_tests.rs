//! Each message of the directory, as the thief of an edge's key can send it to a core node.

use proofcast_cluster::TICK_INTERVAL;
use proofcast_proto::AccountId;

use super::*;
use crate::event::SplitterEvent;
use crate::test_support::create_config;

const GROUP_NAMES: [&str; 3] = ["core", "thief", "victim"];
const THIEF: usize = 1;
const VICTIM: usize = 2;

fn get_group(node_index: usize) -> GroupId {
    GroupId::from_name(GROUP_NAMES[node_index])
}

/// Calls `send` on each tick of 10 s, and returns the size of each message that the victim is sent.
fn run_core(mut send: impl FnMut(&mut Exchange, Time, &mut Outbox)) -> Vec<usize> {
    let entries = GROUP_NAMES.map(|name| NodeEntry {
        group_name: name.to_owned(),
        server_index: 0,
        name: String::new(),
        is_core: name == "core",
    });
    let mut exchange = Exchange::new(&NodeTable::new(entries.to_vec(), 0));
    let mut outbox = Outbox::new(&create_config(0), 0);
    for now in (0..1_000).map(|index| Time::ZERO + TICK_INTERVAL * index) {
        send(&mut exchange, now, &mut outbox);
        exchange.send_reports(now, &mut outbox);
    }
    let sizes = std::iter::from_fn(|| outbox.poll_event()).filter_map(|event| match event {
        SplitterEvent::SendServer {
            server_index: VICTIM,
            message,
        } => Some(message.len()),
        _ => None,
    });
    sizes.collect()
}

fn create_report(node_index: usize, record_size: usize) -> GroupReport {
    GroupReport {
        group: get_group(node_index),
        silence: Duration::ZERO,
        is_leaving: true,
        record: RecordUpdate::Whole(vec![0; record_size].into()),
    }
}

#[test]
fn edge_speaks_only_for_its_own_group() {
    run_core(|exchange, now, outbox| {
        let reports = vec![create_report(0, 1), create_report(VICTIM, 1)];
        assert!(exchange.handle_reports(now, THIEF, reports).is_empty());
        let (route, message) = (
            (get_group(VICTIM), None, true),
            AccountMessage::Answers(Vec::new()),
        );
        assert!(!exchange.route_account_message(now, THIEF, route, &message, outbox));
        // Only such a node's `DirectoryMessage::Queries` are read.
        assert!(!exchange.is_core_node(THIEF));
    });
}

#[test]
fn flood_of_reports_is_forwarded_at_the_usual_rate_and_within_the_budget_for_records() {
    for record_size in [20_000, 500_000] {
        let sizes = run_core(|exchange, now, _| {
            exchange.handle_reports(now, THIEF, vec![create_report(THIEF, record_size); 3]);
        });
        assert!(sizes.len() <= 101, "{}", sizes.len());
        assert!(sizes.iter().sum::<usize>() < 12 * MAX_EDGE_RECORD_SIZE);
    }
}

#[test]
fn floods_of_queries_and_answers_are_forwarded_within_their_budget() {
    let query = AccountQuery {
        account: AccountId([1; 32]),
        session: None,
    };
    let queries = AccountMessage::Queries(vec![query; 1_000]);
    let answers = AccountMessage::Answers(vec![(query, Vec::new()); 1_000]);
    for (target, message) in [(None, queries), (Some(get_group(VICTIM)), answers)] {
        let sizes = run_core(|exchange, now, outbox| {
            exchange.route_account_message(
                now,
                THIEF,
                (get_group(THIEF), target, true),
                &message,
                outbox,
            );
        });
        let entry_count = sizes.iter().sum::<usize>() / 33;
        assert!((90_000..120_000).contains(&entry_count), "{entry_count}");
        assert!(sizes.len() < 220, "{}", sizes.len());
    }
}
