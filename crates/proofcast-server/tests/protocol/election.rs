//! Which core node seals.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};

use proofcast_cluster::Channel;
use proofcast_proto::wire::{Message, Notice, Signal};
use proofcast_proto::{BlockId, Epoch, EpochCertificate, Time, millis};
use proofcast_splitter::{Command, SplitterEvent, SplitterRole, StoreEvent};
use proofcast_viewer::lab::ViewerHooks;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::{Network, TEAM_SIZE};

#[test]
fn viewers_miss_nothing_when_the_sealer_fails_or_shuts_down() {
    for is_shutdown in [false, true] {
        let mut network = start_site(&[("core", 2, true), ("edge", 1, false)], &[2, TEAM_SIZE]);
        assert_eq!(list_sealers(&network), [0]);
        let epoch = get_epoch(&network, 0);
        if is_shutdown {
            network.splitters[0].handle_command(network.now, Command::Shutdown);
            network.run_for(100);
            assert!(network.splitters[0].is_shutdown_complete(network.now));
        }
        network.stopped_indices.insert(0);
        network.run_for(if is_shutdown { 100 } else { 500 });
        assert_eq!(list_sealers(&network), [1]);
        assert!(get_epoch(&network, 0) > epoch);
        network.run_for(2_000);
        assert_all_playback(&network);
    }
}

/// Returns a site whose sealer, node 0, has just begun to get and send its messages in late bursts.
/// Each of its links stalls independently for up to 2.5 s at a time, until `duration_ms` has passed.
fn start_site_with_late_sealer(core_count: usize, seed: u64, duration_ms: u64) -> Network {
    let groups = [
        ("core", core_count, true),
        ("east", 1, false),
        ("west", 2, false),
    ];
    let mut network = start_site(&groups, &[2, 4, 4]);
    let late_period = network.now + millis(2_000)..network.now + millis(2_000 + duration_ms);
    let mut random = StdRng::seed_from_u64(seed);
    let mut burst_times = [[Time::ZERO; 6]; 6];
    network.get_envelope_delay = Box::new(move |now, sender, receiver| {
        let burst_at = &mut burst_times[sender][receiver];
        if *burst_at < now && late_period.contains(&now) && sender.min(receiver) == 0 {
            let max_stall_ms = [300, 900, 2_500][now.as_micros() as usize / 1_000_000 % 3];
            *burst_at = now + millis(random.random_range(50..max_stall_ms));
        }
        (*burst_at - now) + millis(20)
    });
    network.run_for(2_000);
    assert_eq!(list_sealers(&network), [0]);
    network
}

#[test]
fn core_node_with_late_links_costs_one_failover() {
    for (core_count, seed) in [(3, 1), (3, 5), (2, 2), (2, 4)] {
        let mut network = start_site_with_late_sealer(core_count, seed, 30_000);
        let (mut epochs, mut sealer_indices) = (BTreeSet::new(), vec![0]);
        for step in 0..700 {
            network.paused_index = (step < 600 && step % 40 >= 35).then_some(0);
            network.run_for(50);
            let status = network.splitters[core_count].get_status(network.now);
            epochs.insert(status.epoch);
            let mut sealers = list_sealers(&network).into_iter();
            sealer_indices.extend(sealers.find(|index| {
                network.splitters[*index].get_status(network.now).epoch == status.epoch
            }));
            sealer_indices.dedup();
        }
        let context = format!("{core_count} core nodes, seed {seed}: {sealer_indices:?}");
        assert_eq!(sealer_indices, [0, 1], "{context}");
        // The first epoch, the successor's, and one for the viewers of the former sealer.
        assert!(epochs.len() <= 3, "{context}, {epochs:?}");
        assert_eq!(list_sealers(&network), [1], "{context}");
    }
}

/// Each link of a core node stalls for up to 500 ms at a time while that node seals. After the first takeover
/// both nodes seal and both are impaired, and their merge is deferred until a trial passes. Meanwhile a node
/// that lacks the higher epoch's blocks for `BLOCK_TIMEOUT` counts as stuck on it, so the other sealer renews
/// its epoch for `Challenge::UnusableEpoch`, and the roles reverse. `is_outage_confirmed` overrides the
/// impairment whenever most nodes with a current message lack blocks. `FlapDamper` does not limit renewals.
#[test]
#[should_panic(expected = "epoch changes in 30 s")]
fn epoch_changes_at_most_twice_when_the_links_of_every_sealer_are_late() {
    let groups = [
        ("a", 1, true),
        ("b", 1, true),
        ("east", 1, false),
        ("west", 1, false),
    ];
    let mut network = start_site(&groups, &[2, 2, 3, 3]);
    let late_indices = Rc::new(RefCell::new(Vec::new()));
    let mut random = StdRng::seed_from_u64(1);
    let mut burst_times = [[Time::ZERO; 4]; 4];
    network.get_envelope_delay = Box::new({
        let late_indices = Rc::clone(&late_indices);
        move |now, sender, receiver| {
            let is_late = |index| late_indices.borrow().contains(&index);
            let burst_at = &mut burst_times[sender][receiver];
            if *burst_at < now && (is_late(sender) || is_late(receiver)) {
                *burst_at = now + millis(random.random_range(50..500));
            }
            (*burst_at - now) + millis(50)
        }
    });
    network.run_for(2_000);
    assert_eq!(list_sealers(&network), [0]);
    let mut epochs = BTreeSet::new();
    for _ in 0..600 {
        let sealer_indices = list_sealers(&network);
        let get_sealer_epoch =
            |index: &usize| network.splitters[*index].get_status(network.now).epoch;
        epochs.extend(sealer_indices.iter().map(get_sealer_epoch));
        late_indices.replace(sealer_indices);
        network.run_for(50);
    }
    let change_count = epochs.len() - 1;
    assert!(change_count <= 2, "{change_count} epoch changes in 30 s");
}

#[test]
fn core_node_whose_links_were_late_replaces_a_failed_sealer_as_fast_as_another() {
    let mut network = start_site_with_late_sealer(2, 1, 5_000);
    network.run_for(8_000);
    assert_eq!(list_sealers(&network), [1]);
    network.stopped_indices.insert(1);
    network.run_for(500);
    assert_eq!(list_sealers(&network), [0]);
}

#[test]
fn cut_between_core_nodes_elects_nobody_while_every_viewer_has_the_stream() {
    let mut network = start_site(&[("core", 2, true), ("edge", 1, false)], &[3, 3]);
    let epoch = get_epoch(&network, 0);
    network.cut_link(0, 1);
    network.run_for(5_000);
    assert_eq!(list_sealers(&network), [0]);
    network.cut_links.clear();
    network.run_for(2_000);
    assert_eq!(list_epochs(&network), [epoch].into());
    assert_all_playback(&network);
}

/// The viewers of a cache have no session, so they cannot tell a standby that its leader has failed.
#[test]
fn standby_with_cache_viewers_seals_within_400_ms_whenever_its_leader_last_wrote_to_the_store() {
    for failed_at_ms in (4_000..5_000).step_by(200) {
        let mut network = start_empty_group();
        run_with_store(&mut network, failed_at_ms);
        network.splitters[1].handle_command(network.now, Command::RecordOriginRequest);
        network.active_index = 1;
        run_with_store(&mut network, 400);
        assert_eq!(list_sealers(&network), [1], "failed_at_ms={failed_at_ms}");
    }
}

#[test]
fn cut_in_an_empty_group_with_a_store_activates_nobody_and_seals_only_for_cache_viewers() {
    for (request_age_ms, expected_sealers) in [(3_000, &[0][..]), (0, &[0, 1])] {
        let mut network = start_empty_group();
        run_with_store(&mut network, 4_000);
        network.splitters[1].handle_command(network.now, Command::RecordOriginRequest);
        run_with_store(&mut network, request_age_ms);
        network.cut_link(0, 1);
        run_with_store(&mut network, 3_000);
        network.add_viewers(8);
        run_with_store(&mut network, 5_000);
        assert_eq!(list_sealers(&network), expected_sealers);
        let standby_role = network.splitters[1].get_status(network.now).role;
        assert_eq!(standby_role, SplitterRole::Standby);
        network.cut_links.clear();
        run_with_store(&mut network, 12_000);
        assert_eq!(list_sealers(&network), [0]);
        assert_all_playback(&network);
    }
}

#[test]
fn each_side_of_a_partition_seals_and_the_one_with_fewer_viewers_stops() {
    for (viewer_counts, expected) in [([4, 2], 0), ([2, 4], 1)] {
        let mut network = start_site(&[("a", 1, true), ("b", 1, true)], &viewer_counts);
        network.cut_link(0, 1);
        network.run_for(4_000);
        assert_eq!(list_sealers(&network), [0, 1]);
        network.cut_links.clear();
        network.run_for(3_000);
        assert_eq!(list_sealers(&network), [expected]);
        assert_eq!(list_epochs(&network).len(), 1);
        assert_all_playback(&network);
    }
}

#[test]
fn node_that_hears_the_sealer_but_cannot_subscribe_seals_itself() {
    let mut network = start_site(&[("a", 1, true), ("b", 1, true)], &[4, 2]);
    network.cut_links.insert((1, 0));
    network.run_for(5_000);
    assert_eq!(list_sealers(&network), [0, 1]);
    let epochs = list_epochs(&network);
    network.run_for(3_000);
    assert_eq!(list_epochs(&network), epochs);
    network.cut_links.clear();
    network.run_for(2_000);
    assert_eq!(list_sealers(&network), [0]);
}

#[test]
fn sealers_that_hear_each_other_but_get_no_blocks_rarely_change_the_epoch() {
    let mut network = start_site(&[("a", 1, true), ("b", 1, true)], &[4, 2]);
    network.is_envelope_dropped = |envelope| {
        matches!(
            Channel::split_envelope(envelope),
            Some((Channel::Subscription, _))
        )
    };
    network.splitter_events.clear();
    network.run_for(40_000);
    let epochs = network
        .splitter_events
        .iter()
        .filter_map(|event| match event {
            SplitterEvent::BlockSealed { block, .. } => Some(block.epoch()),
            _ => None,
        });
    // The first epoch, and two for each attempt after 0, 4, 8 and 16 s.
    let epochs = BTreeSet::from_iter(epochs);
    assert!((2..=9).contains(&epochs.len()), "{epochs:?}");
    assert_eq!(list_sealers(&network), [0, 1]);
}

#[test]
fn traffic_of_many_candidates_is_linear_and_one_of_them_takes_over() {
    static MESSAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
    static BYTE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let group_count = 12;
    let names = Vec::from_iter((0..group_count).map(|index| format!("group-{index:02}")));
    let groups = Vec::from_iter(names.iter().map(|name| (name.as_str(), 2, true)));
    let mut network = Network::create_site(&groups);
    network.run_for(3_000);
    assert_eq!(list_sealers(&network), [0]);
    network.is_envelope_dropped = |envelope| {
        if let Some((Channel::Candidate, _)) = Channel::split_envelope(envelope) {
            MESSAGE_COUNT.fetch_add(1, Ordering::Relaxed);
            BYTE_COUNT.fetch_add(envelope.len(), Ordering::Relaxed);
        }
        false
    };
    network.run_for(1_000);
    let [message_count, byte_count] =
        [&MESSAGE_COUNT, &BYTE_COUNT].map(|count| count.load(Ordering::Relaxed));
    println!("{message_count} messages and {byte_count} bytes in 1 s");
    // The sealer, three reporters and the successor each send 25 heartbeats to every other candidate.
    assert!(message_count <= group_count * 2 * 135, "{message_count}");
    network.stopped_indices.insert(0);
    network.run_for(1_000);
    assert_eq!(list_sealers(&network), [1]);
}

#[test]
fn two_sealers_that_started_apart_merge_into_one_lineage() {
    for (viewer_counts, expected) in [([4, 2], 0), ([2, 4], 1)] {
        let mut network = create_site(&[("a", 1, true), ("b", 1, true)], &viewer_counts);
        network.cut_link(0, 1);
        add_viewers(&mut network, &viewer_counts);
        assert_eq!(list_sealers(&network), [0, 1]);
        network.cut_links.clear();
        network.run_for(4_000);
        assert_eq!(list_sealers(&network), [expected]);
        assert_all_playback(&network);
    }
}

#[test]
fn sealer_without_media_yields_to_one_with_fewer_viewers() {
    let mut network = start_site(&[("a", 1, true), ("b", 1, true)], &[4, 2]);
    network.cut_link(0, 1);
    network.feed_lags[0] = None;
    network.run_for(2_000);
    network.cut_links.clear();
    network.run_for(1_000);
    assert_eq!(list_sealers(&network), [1]);
}

#[test]
fn edge_that_has_followed_a_dead_sealer_gets_a_higher_epoch() {
    let groups = [("a", 1, true), ("b", 1, true), ("edge", 1, false)];
    let mut network = start_site(&groups, &[4, 2, 2]);
    network.cut_link(0, 1);
    network.cut_link(0, 2);
    network.run_for(2_000);
    let get_epochs = |network: &Network| {
        [0, 2].map(|index| network.splitters[index].get_status(network.now).epoch)
    };
    let [own_epoch, edge_epoch] = get_epochs(&network);
    assert!(edge_epoch > own_epoch);
    network.stopped_indices.insert(1);
    network.cut_links.clear();
    network.run_for(2_000);
    let [own_epoch, new_edge_epoch] = get_epochs(&network);
    assert!(own_epoch > edge_epoch && new_edge_epoch == own_epoch);
}

#[test]
fn single_group_seals_at_its_active_splitter() {
    let mut network = Network::start();
    network.unreachable_index = Some(0);
    network.run_for(5_000);
    assert_eq!(
        network.splitters[1].get_status(network.now).role,
        SplitterRole::Active
    );
    assert_eq!(list_sealers(&network), [1]);
}

#[test]
fn successor_uses_the_announced_key_and_the_announcement_forces_no_epoch() {
    // The first announcement precedes the joins, and is repeated under the second epoch.
    let mut network = Network::start_with(1, 1, BlockId::MAX_SEQUENCE - 5);
    let announced = find_announced_epoch(&network);
    let epoch = get_epoch(&network, 0);
    let signal = Signal::Superseded(Box::new(announced.clone()));
    network.send_to_splitter(0, 0, &Message::Signal(signal));
    network.run_for(500);
    assert_eq!(get_epoch(&network, 0), epoch);

    network.splitter_events.clear();
    network.active_index = 1;
    network.run_for(2_000);
    let certificate = network.viewers[0].viewer.epoch().unwrap().certificate();
    assert_eq!(
        (certificate.epoch, certificate.key),
        (announced.epoch, announced.key)
    );
    let is_store_request = |event| matches!(event, &SplitterEvent::ReserveEpochs { .. });
    assert!(!network.splitter_events.iter().any(is_store_request));
    assert_all_playback(&network);
}

/// `viewer_counts` has one count for each of `groups`.
fn start_site(groups: &[(&str, usize, bool)], viewer_counts: &[usize]) -> Network {
    let mut network = create_site(groups, viewer_counts);
    (0..network.splitters.len()).for_each(|index| network.open_links(index));
    add_viewers(&mut network, viewer_counts);
    network
}

/// Each group has room for exactly its count of viewers.
fn create_site(groups: &[(&str, usize, bool)], viewer_counts: &[usize]) -> Network {
    let mut network = Network::create_groups(1, 1, groups, |config| {
        let index = groups.iter().position(|group| group.0 == config.group_name);
        config.limits.team_capacity = viewer_counts[index.unwrap()] as _;
        (
            config.limits.max_team_count,
            config.limits.prefix_join_burst,
        ) = (1, Some(100));
    });
    (network.feed_lags, network.has_timestamps) = ([Some(0); 2], true);
    network
}

fn add_viewers(network: &mut Network, viewer_counts: &[usize]) {
    network.run_for(6_000);
    network.add_viewers(viewer_counts.iter().sum());
    // A viewer that finds a group full tries the others.
    network.run_for(12_000);
    let counts = (network.splitters.iter())
        .map(|splitter| splitter.get_status(network.now))
        .filter(|status| status.role == SplitterRole::Active)
        .map(|status| status.viewer_count);
    assert_eq!(Vec::from_iter(counts), viewer_counts);
}

fn start_empty_group() -> Network {
    let mut network = Network::create(1, 1, 0, &Default::default());
    for splitter in &mut network.splitters {
        splitter.handle_command(network.now, Command::EnablePublications);
    }
    network
}

/// Gives the standby, splitter 1, the group's newest record every 200 ms.
fn run_with_store(network: &mut Network, duration_ms: u64) {
    for _ in 0..duration_ms / 200 {
        network.run_for(200);
        let record = (network.splitter_events.iter().rev()).find_map(|event| match event {
            SplitterEvent::PublishGroup { record, .. } => Some(record.clone()),
            _ => None,
        });
        if let Some(record) = record {
            network.splitters[1].handle_store(network.now, StoreEvent::GroupRecord(record));
        }
    }
}

fn list_epochs(network: &Network) -> BTreeSet<Epoch> {
    (0..network.viewers.len())
        .map(|index| get_epoch(network, index))
        .collect()
}

fn list_sealers(network: &Network) -> Vec<usize> {
    (0..network.splitters.len())
        .filter(|index| network.is_running(*index))
        .filter(|index| network.splitters[*index].get_status(network.now).is_sealer)
        .collect()
}

fn get_epoch(network: &Network, viewer_index: usize) -> Epoch {
    network.viewers[viewer_index]
        .viewer
        .epoch()
        .unwrap()
        .number()
}

fn find_announced_epoch(network: &Network) -> EpochCertificate {
    let mut notices = network
        .datagrams
        .iter()
        .flat_map(|datagram| &datagram.notices);
    let certificate = notices.rfind(|notice| matches!(notice, Notice::NextEpoch(_)));
    match certificate {
        Some(Notice::NextEpoch(certificate)) => (**certificate).clone(),
        _ => panic!("no epoch was announced"),
    }
}

fn assert_all_playback(network: &Network) {
    (0..network.viewers.len()).for_each(|index| network.assert_playback(index));
}
