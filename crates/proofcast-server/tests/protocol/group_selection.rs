//! While any splitter in its link or directory can serve it, a viewer plays.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use proofcast_proto::wire::{Refusal, TicketError};
use proofcast_proto::{AccountId, CHUNK_SIZE, MatchNumber};
use proofcast_splitter::{
    Command, DurableRecord, Limits, MatchState, Readiness, SplitterConfig, SplitterEvent,
    SplitterStatus, StoreEvent, decode_group_status,
};
use proofcast_viewer::ViewerEvent;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::*;

const STORE_POLL_INTERVAL_MS: u64 = 250;

/// Every viewer plays this long after a fault of one group began.
const RECOVERY_TIMEOUT_MS: u64 = 10_000;

/// Two core groups of one splitter each, and the records in their store.
struct Groups {
    network: Network,
    records: BTreeMap<String, Bytes>,
    has_store: [bool; 2],
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Unreachable,
    NoFeed,
    NoStore,
    /// The link between the two groups is cut.
    Cut,
    Drain,
    /// The other group is drained into this one.
    InboundDrain,
}

impl Groups {
    fn start(seed: u64, configure: impl Fn(usize, &mut SplitterConfig)) -> Self {
        Self::start_on_store(seed, BTreeMap::new(), configure)
    }

    fn start_on_store(
        seed: u64,
        records: BTreeMap<String, Bytes>,
        configure: impl Fn(usize, &mut SplitterConfig),
    ) -> Self {
        let groups = [("0", 1, true), ("1", 1, true)];
        let network = Network::create_configured_site(seed, &groups, |config| {
            configure(config.group_name.parse().unwrap(), config)
        });
        let mut groups = Self {
            network,
            records,
            has_store: [true; 2],
        };
        groups.run_for(3_000);
        groups
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STORE_POLL_INTERVAL_MS {
            let network = &mut self.network;
            for index in (0..2).filter(|index| self.has_store[*index]) {
                for record in self.records.values().cloned() {
                    network.splitters[index]
                        .handle_store(network.now, StoreEvent::GroupRecord(record));
                }
                let read_at = network.now;
                network.splitters[index].handle_store(read_at, StoreEvent::BansLoaded { read_at });
            }
            network.run_for(STORE_POLL_INTERVAL_MS);
            network.datagrams.clear();
            for event in network.splitter_events.drain(..) {
                if let SplitterEvent::PublishGroup { name, record } = event
                    && self.has_store[name.parse::<usize>().unwrap()]
                {
                    self.records.insert(name, record);
                }
            }
        }
    }

    fn get_status(&self, index: usize) -> SplitterStatus {
        self.network.splitters[index].get_status(self.network.now)
    }

    fn count_members(&self) -> [usize; 2] {
        [0, 1].map(|index| self.get_status(index).viewer_count)
    }

    fn send_command(&mut self, index: usize, command: Command) {
        self.network.splitters[index].handle_command(self.network.now, command);
    }

    fn set_match(&mut self, index: usize, number: u32, has_ended: bool) {
        let record = DurableRecord::Match(MatchState {
            number: MatchNumber(number),
            has_ended,
        });
        self.network.splitters[index]
            .handle_store(self.network.now, StoreEvent::RecordStored(record));
    }

    fn set_fault(&mut self, index: usize, fault: Fault, is_present: bool) {
        match fault {
            Fault::Unreachable => self.network.unreachable_index = is_present.then_some(index),
            Fault::NoFeed => self.network.feed_lags[index] = (!is_present).then_some(0),
            Fault::NoStore => self.has_store[index] = !is_present,
            Fault::Cut => self.network.drops_server_messages = is_present,
            Fault::Drain => self.send_command(index, Command::SetDraining(is_present)),
            Fault::InboundDrain => self.set_fault(1 - index, Fault::Drain, is_present),
        }
    }

    /// Puts `count` viewers in group 0.
    fn fill_first_group(&mut self, count: usize) {
        for is_draining in [true, false] {
            self.set_fault(1, Fault::Drain, is_draining);
            self.run_for(500);
            self.network.add_viewers(count * usize::from(is_draining));
            self.run_for(5_000);
        }
        assert_eq!(self.count_members(), [count, 0]);
    }

    /// Runs for a second, and returns the viewers that played nothing in it.
    fn list_idle_viewers(&mut self) -> Vec<usize> {
        (self.network.viewers.iter_mut()).for_each(|node| node.events.clear());
        self.run_for(1_000);
        let is_play = |event: &ViewerEvent| matches!(event, ViewerEvent::Play { .. });
        (0..self.network.viewers.len())
            .filter(|index| !self.network.viewers[*index].events.iter().any(is_play))
            .collect()
    }
}

#[test]
fn every_viewer_plays_under_random_faults_of_one_group() {
    use Fault::*;
    let combinations: [&[Fault]; 13] = [
        &[Cut],
        &[Unreachable, Cut],
        &[NoFeed, NoStore],
        &[Unreachable],
        &[NoFeed],
        &[NoStore],
        &[Drain],
        &[Unreachable, NoFeed],
        &[Unreachable, NoStore],
        &[Unreachable, InboundDrain],
        &[NoFeed, Drain],
        &[NoFeed, InboundDrain],
        &[NoStore, InboundDrain],
    ];
    let seed_count = std::env::var("PROOFCAST_SEED_COUNT").map_or(6, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let mut groups = Groups::start(seed, |_, _| {});
        for _ in 0..3 {
            let (index, faults) = (
                random.random_range(0..2),
                *combinations.choose(&mut random).unwrap(),
            );
            for is_present in [true, false] {
                for fault in faults.choose_multiple(&mut random, faults.len()) {
                    groups.run_for(random.random_range(0..3_000));
                    groups.set_fault(index, *fault, is_present);
                    groups.network.add_viewers(random.random_range(0..4));
                }
                groups.run_for(RECOVERY_TIMEOUT_MS);
                assert_eq!(
                    groups.list_idle_viewers(),
                    [0; 0],
                    "seed {seed}, group {index}, {faults:?} present: {is_present}"
                );
            }
        }
    }
}

#[test]
fn viewers_of_a_group_whose_feed_stops_or_lags_stay_there_and_play_at_the_live_edge() {
    // The percentages of the stream's rate that the two feeds deliver, after the first has lagged by `lag_ms`.
    for (rates, lag_ms) in [
        ([0, 100], 0),
        ([10, 100], 0),
        ([80, 100], 0),
        ([30, 60], 0),
        ([30, 30], 0),
        ([100, 100], 2_000),
        ([100, 100], 5_000),
        ([100, 100], 20_000),
    ] {
        for index in 0..2 {
            let mut groups = Groups::start(1, |_, _| {});
            groups.network.add_viewers(8);
            groups.run_for(3_000);
            let expected_counts = groups.count_members();
            groups.network.feed_rates[index] = 0;
            groups.run_for(lag_ms);
            groups.network.feed_rates = [rates[index], rates[1 - index]];
            groups.run_for(15_000);
            let case = format!("group {index}, rates {rates:?}, lag {lag_ms}");
            assert_eq!(groups.count_members(), expected_counts, "{case}");
            let network = &groups.network;
            let best_lag = network.feed_lags.into_iter().flatten().min().unwrap();
            for node in &network.viewers {
                let played = Vec::from_iter(node.events.iter().flat_map(|event| match event {
                    ViewerEvent::Play { bytes, .. } => bytes.to_vec(),
                    _ => Vec::new(),
                }));
                let mut chunks = network.source.chunks(CHUNK_SIZE);
                let start = chunks.position(|chunk| played.starts_with(chunk)).unwrap();
                let expected = &network.source[start * CHUNK_SIZE..];
                assert!(expected.starts_with(&played), "{case}");
                let lag = (expected.len() - played.len()) / CHUNK_SIZE - best_lag;
                // The timeline stays within 1 s of the best feed, and delivery takes under 0.5 s.
                assert!(lag as u64 * CHUNK_INTERVAL_MS <= 1_500, "{case}: {lag}");
            }
        }
    }
}

#[test]
fn core_group_without_a_feed_sends_its_viewers_away_once_it_is_cut_off() {
    let mut groups = Groups::start(1, |_, _| {});
    groups.fill_first_group(8);
    for (fault, duration_ms) in [(Fault::NoFeed, 3_000), (Fault::Cut, 1_500)] {
        groups.set_fault(0, fault, true);
        groups.run_for(duration_ms);
    }
    assert_eq!(groups.list_idle_viewers(), [0; 0]);
    assert_eq!(groups.count_members()[1], 8);
}

#[test]
fn viewers_leave_an_unreachable_group_which_reports_itself_as_not_ready() {
    for member_count in [0, 6] {
        let mut groups = Groups::start(1, |_, _| {});
        groups.network.add_viewers(member_count);
        groups.run_for(3_000);
        groups.set_fault(0, Fault::Unreachable, true);
        groups.network.add_viewers(6);
        groups.run_for(4_000);
        assert_eq!(groups.list_idle_viewers(), [0; 0]);
        groups.run_for(1_000);
        assert_eq!(
            [0, 1].map(|index| groups.get_status(index).is_ready),
            [false, true]
        );

        groups.set_fault(0, Fault::Unreachable, false);
        groups.network.add_viewers(1);
        groups.run_for(500);
        assert!(groups.get_status(0).is_ready);
    }
}

#[test]
fn refusal_of_a_group_without_the_store_hides_no_other_group() {
    for is_full in [false, true] {
        let mut groups = Groups::start(1, |index, config| {
            config.limits.max_team_count = 1;
            config.limits.team_capacity = if is_full && index == 0 { 2 } else { 20 };
        });
        groups.set_fault(0, Fault::NoStore, true);
        if !is_full {
            groups.set_match(0, 1, true);
            groups.set_match(1, 2, false);
        }
        groups.run_for(4_000);
        groups.network.add_viewers(8);
        groups.run_for(2_000);
        assert_eq!(groups.list_idle_viewers(), [0; 0]);
    }
}

#[test]
fn viewers_that_waited_for_a_match_enter_the_groups_that_their_hashes_select() {
    let counts = [0, 20_000].map(|wait_ms| {
        let mut groups = Groups::start(1, |_, _| {});
        (0..2).for_each(|index| groups.set_match(index, 1, true));
        groups.network.add_viewers(12);
        groups.run_for(wait_ms);
        (0..2).for_each(|index| groups.set_match(index, 2, false));
        groups.run_for(5_000);
        groups.count_members()
    });
    assert_eq!(counts[0], counts[1]);
    assert_eq!(counts[0].iter().sum::<usize>(), 12);
}

#[test]
fn group_that_is_catching_up_is_listed_as_such_and_gets_no_redirect() {
    // Each waits for a standby that has never started, so neither can complete the other's records.
    let mut groups = Groups::start(1, |index, config| {
        config.servers.push(vec![get_splitter_address(2 + index)]);
        config.limits.catch_up_timeout_s = 10;
    });
    groups.network.configure_viewer = |_, config| config.splitters.truncate(1);
    groups.network.add_viewers(8);
    groups.run_for(250);
    assert!((groups.network.connections.iter()).all(|(_, _, index)| *index == 0));
    let [other_status, own_status] = [0, 1].map(|index| groups.get_status(index));
    for group in [&own_status.group, &other_status.other_groups[0]] {
        let state = group.splitters[0].state.as_ref().unwrap();
        assert_eq!(state.readiness, Readiness::CatchingUp);
    }
    // An earlier release decodes only this part, and lacks that variant.
    let stored = decode_group_status(&groups.records["1"]).unwrap();
    let state = stored.splitters[0].state.as_ref().unwrap();
    assert_eq!(state.readiness, Readiness::Ready);
}

#[test]
fn drain_outlasts_a_restart_of_the_group_until_an_undrain() {
    let mut groups = Groups::start(1, |_, _| {});
    for is_draining in [true, false] {
        groups.set_fault(0, Fault::Drain, is_draining);
        groups.run_for(500);
        groups = Groups::start_on_store(2, groups.records, |_, _| {});
        groups.network.add_viewers(8);
        groups.run_for(500);
        assert_eq!(groups.get_status(0).group.is_draining, is_draining);
        assert_eq!(groups.count_members() == [0, 8], is_draining);
    }
}

#[test]
fn team_keeps_its_relays_while_a_drain_fails_and_its_members_after_an_undrain() {
    for is_full in [false, true] {
        let mut groups = Groups::start(1, |index, config| {
            config.limits.max_team_count = 1;
            config.limits.team_capacity = if is_full && index == 1 { 2 } else { 20 };
        });
        groups.fill_first_group(16);
        groups.set_fault(1, Fault::Unreachable, !is_full);
        groups.set_fault(0, Fault::Drain, true);
        for _ in 0..20 {
            groups.run_for(1_000);
            let team = &groups.get_status(0).teams[0];
            assert!(team.relay_count * 3 >= team.viewer_count * 2, "{team:?}");
        }
        groups.set_fault(0, Fault::Drain, false);
        groups.run_for(6_000);
        let counts = groups.count_members();
        groups.set_fault(1, Fault::Unreachable, false);
        groups.run_for(10_000);
        assert_eq!(groups.count_members(), counts);
        (0..16).for_each(|index| groups.network.assert_playback(index));
    }
}

#[test]
fn viewers_join_and_play_in_the_other_teams_while_a_shard_is_stalled() {
    let limits = Limits {
        min_team_count: 2,
        ..Limits::default()
    };
    let mut groups = Groups::start(1, |_, config| config.limits = limits.clone());
    groups.set_fault(1, Fault::Drain, true);
    groups.run_for(500);
    groups.network.add_viewers(10);
    groups.run_for(3_000);
    groups.set_fault(1, Fault::Unreachable, true);
    groups.network.splitters[0].set_stalled_shard(groups.network.now, Some(1));
    groups.run_for(500);
    groups.network.add_viewers(6);
    groups.run_for(250);
    assert!(groups.count_members()[0] > 10);
    groups.run_for(5_000);
    assert_eq!(groups.list_idle_viewers(), [0; 0]);

    groups.network.splitters[0].set_stalled_shard(groups.network.now, None);
    groups.run_for(5_000);
    assert_eq!(groups.list_idle_viewers(), [0; 0]);
    assert!((groups.get_status(0).teams.iter()).all(|team| team.viewer_count > 0));
}

#[test]
fn drained_group_keeps_redirecting_in_an_outage_of_the_store() {
    let mut groups = Groups::start(1, |_, _| {});
    for fault in [Fault::Drain, Fault::NoFeed, Fault::NoStore] {
        groups.set_fault(0, fault, true);
        groups.run_for(5_000);
    }
    groups.network.configure_viewer = |_, config| config.splitters.truncate(1);
    groups.network.add_viewers(4);
    assert_eq!(groups.list_idle_viewers(), [0; 0]);
}

#[test]
fn ticket_refusal_of_another_group_does_not_end_a_session() {
    for fault in [Fault::Unreachable, Fault::Drain] {
        let mut groups = Groups::start(1, |index, config| {
            config.ticket_verifier = Some(Arc::new(move |_, _| match index {
                0 => Ok(AccountId([1; 32])),
                _ => Err(TicketError::Expired),
            }));
        });
        groups.network.configure_viewer = |_, config| config.ticket = Some("expired".to_owned());
        groups.fill_first_group(4);
        for is_present in [true, false] {
            groups.set_fault(0, fault, is_present);
            groups.run_for(5_000);
        }
        let expected = ViewerEvent::Refused(Refusal::InvalidTicket(TicketError::Expired));
        assert!((groups.network.viewers.iter()).any(|node| node.events.contains(&expected)));
        assert_eq!(groups.list_idle_viewers(), [0; 0]);
    }
}

#[test]
fn group_that_failed_a_viewer_once_admits_it_when_the_other_is_full() {
    let mut groups = Groups::start(1, |_, config| {
        (config.limits.max_team_count, config.limits.team_capacity) = (1, 2)
    });
    groups.network.configure_viewer = |_, config| config.splitters.truncate(1);
    groups.fill_first_group(2);
    groups.network.add_viewers(1);
    for is_present in [true, false] {
        groups.set_fault(1, Fault::Unreachable, is_present);
        groups.run_for(5_000);
    }
    assert_eq!(groups.count_members(), [2, 1]);
}

#[test]
fn refusal_of_an_account_sends_no_viewer_to_another_group() {
    let mut groups = Groups::start(1, |_, config| {
        config.ticket_verifier = Some(Arc::new(|_, _| Ok(AccountId([1; 32]))))
    });
    groups.network.configure_viewer = |_, config| config.ticket = Some("valid".to_owned());
    groups.network.add_viewers(8);
    groups.run_for(15_000);
    assert_eq!(groups.count_members().iter().sum::<usize>(), 4);
}

#[test]
fn account_has_four_sessions_in_all_groups_and_keeps_them_in_a_move() {
    let mut groups = Groups::start(1, |_, config| {
        config.ticket_verifier = Some(Arc::new(|_, _| Ok(AccountId([1; 32]))))
    });
    groups.network.configure_viewer = |index, config| {
        config.ticket = Some("valid".to_owned());
        config.splitters = vec![get_splitter_address(usize::from(index >= 3))];
    };
    // While the link is cut, each group admits every viewer that comes to it.
    groups.set_fault(0, Fault::Cut, true);
    groups.run_for(1_000);
    groups.network.add_viewers(4);
    for (added_count, expected) in [(0, [3, 1]), (3, [3, 1])] {
        groups.network.add_viewers(added_count);
        groups.run_for(4_000);
        assert_eq!(groups.count_members(), expected);
        groups.set_fault(0, Fault::Cut, false);
        groups.run_for(2_000);
    }
    groups.set_fault(0, Fault::Drain, true);
    for _ in 0..20 {
        assert_eq!(groups.list_idle_viewers(), [4, 5, 6]);
    }
    assert_eq!(groups.count_members(), [0, 4]);
}

#[test]
fn waiting_device_takes_no_session_of_a_playing_one() {
    let seed_count = std::env::var("PROOFCAST_SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let mut groups = Groups::start(seed, |_, config| {
            config.ticket_verifier = Some(Arc::new(|_, _| Ok(AccountId([1; 32]))))
        });
        groups.network.configure_viewer = |_, config| config.ticket = Some("valid".to_owned());
        for (count, duration_ms) in [(4, 5_000), (4, 250 * (seed % 16 + 1))] {
            groups.network.add_viewers(count);
            groups.run_for(duration_ms);
        }
        let index = usize::from(groups.count_members() == [0, 4]);
        let faults: &[Fault] = match seed % 3 {
            0 => &[Fault::Drain],
            1 => &[Fault::Unreachable],
            _ => &[Fault::Unreachable, Fault::NoStore],
        };
        groups.network.drops_server_messages = faults.len() > 1;
        (faults.iter()).for_each(|fault| groups.set_fault(index, *fault, true));
        groups.run_for(RECOVERY_TIMEOUT_MS);
        for _ in 0..8 {
            assert_eq!(groups.list_idle_viewers(), [4, 5, 6, 7], "seed {seed}");
        }
    }
}

#[test]
fn invalid_ticket_is_refused_between_matches() {
    let mut groups = Groups::start(1, |_, config| {
        config.ticket_verifier = Some(Arc::new(|_, _| Err(TicketError::Expired)))
    });
    (0..2).for_each(|index| groups.set_match(index, 1, true));
    groups.network.configure_viewer = |_, config| config.ticket = Some("expired".to_owned());
    groups.network.add_viewers(1);
    groups.run_for(500);
    let expected = ViewerEvent::Refused(Refusal::InvalidTicket(TicketError::Expired));
    assert!(groups.network.viewers[0].events.contains(&expected));
}

#[test]
fn pause_of_the_source_moves_no_member_between_groups_with_skewed_feeds() {
    let mut groups = Groups::start(1, |_, _| {});
    groups.network.add_viewers(6);
    groups.run_for(1_000);
    let expected = groups.count_members();
    for (index, is_present, duration_ms) in [
        (0, true, 2_000),
        (1, true, 16_000),
        (0, false, 2_000),
        (1, false, 16_000),
    ] {
        groups.set_fault(index, Fault::NoFeed, is_present);
        groups.run_for(duration_ms);
        assert_eq!(groups.count_members(), expected);
    }
}

#[test]
fn members_of_a_stalled_shard_keep_their_sessions_in_a_full_group() {
    let mut network = Network::create(
        1,
        1,
        0,
        &Limits {
            max_team_count: 2,
            team_capacity: 3,
            ..Limits::default()
        },
    );
    network.add_viewers(6);
    network.run_for(3_000);
    network.splitters[0].set_stalled_shard(network.now, Some(1));
    network.unreachable_index = Some(1);
    network.run_for(5_000);
    assert_eq!(network.splitters[0].get_status(network.now).viewer_count, 6);
}
