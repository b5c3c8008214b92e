//! At a high rate of bans, an edge gets only their keys, in batches.

use super::*;

const GROUP_NAMES: [&str; 6] = ["main", "main", "main", "edge1", "edge2", "edge3"];
const BAN_COUNT: usize = 200;
const BYSTANDER: usize = 5;

/// Proves 200 bans a second at two edges, and returns whether each was confirmed at most 500 ms later.
fn report_bans(site: &mut Site) -> bool {
    site.sent_sizes.clear();
    for seed in 0..BAN_COUNT {
        site.report_ban(3 + seed % 2, &create_ban(seed as u8, None), None);
        site.run_for(10 * (seed as u64 % 2));
    }
    site.run_for(500);
    let outputs = site.outputs.iter().flatten();
    outputs
        .filter(|output| matches!(output, Confirm { .. }))
        .count()
        == BAN_COUNT
}

#[test]
fn uninvolved_edge_gets_few_messages_and_each_proof_is_submitted_about_once() {
    let mut site = Site::start(&GROUP_NAMES);
    assert!(report_bans(&mut site));
    assert_eq!(site.count_bans(), [BAN_COUNT; 6]);
    let count_messages = |is_counted: &dyn Fn(&&(usize, usize, usize)) -> bool| {
        site.sent_sizes.iter().filter(is_counted).count()
    };
    let message_count = count_messages(&|entry| (entry.0, entry.1) == (0, BYSTANDER));
    assert!(message_count < BAN_COUNT / 2, "{message_count}");
    let proof_size = create_ban(0, None).proof.len();
    let submission_count = count_messages(&|entry| entry.0 > 2 && entry.2 > proof_size);
    assert!(submission_count < BAN_COUNT * 3 / 2, "{submission_count}");
}

#[test]
fn bans_that_went_to_a_failed_core_node_are_confirmed_by_the_others() {
    let mut site = Site::start(&GROUP_NAMES);
    site.isolate_node(1);
    assert!(report_bans(&mut site));
    assert_eq!(site.count_bans()[BYSTANDER], BAN_COUNT);
}

#[test]
fn bans_that_cannot_be_confirmed_bind_every_edge_and_stop_no_admission() {
    let mut site = Site::start(&GROUP_NAMES);
    site.syncing_indices.clear();
    assert!(!report_bans(&mut site));
    assert_eq!(site.count_bans(), [BAN_COUNT; 6]);
    assert!(site.sets.iter().all(|set| !set.is_stale(site.now)));

    site.restart_node(BYSTANDER, false);
    site.sent_sizes.clear();
    site.run_for(300);
    assert_eq!(site.count_bans()[BYSTANDER], BAN_COUNT);
    assert!(!site.sets[BYSTANDER].is_stale(site.now));
    assert!(site.sum_sent_sizes(0, BYSTANDER) < BAN_COUNT * create_ban(0, None).proof.len() / 2);
}

#[test]
fn snapshot_of_a_long_backlog_fits_the_limits_of_a_link() {
    let (mut site, proof) = (Site::start(&["main"; 2]), Bytes::from(vec![0; 1_600]));
    site.isolate_node(1);
    for key in create_keys(50_000) {
        let ban = Ban {
            proof: proof.clone(),
            ..key.into()
        };
        site.apply_input(0, RecordInput::Proven(ban, None));
    }
    site.broken_links.clear();
    site.sent_sizes.clear();
    site.run_for(300);
    assert_eq!(site.count_bans(), [50_000; 2]);
    assert!(site.sets[0].pending.list_bans().all(|ban| ban.is_confirmed));
    assert!(site.sum_sent_sizes(0, 1) < 40 << 20);
    assert!(site.sent_sizes.iter().all(|(.., size)| *size < 1 << 20));
}
