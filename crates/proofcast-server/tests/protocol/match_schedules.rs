//! Every kind of viewer ends exactly when its match has ended, and the operator's latest command counts.

use std::collections::BTreeMap;

use bytes::Bytes;
use proofcast_proto::cache::{BlockObject, CachePath, VerifiedLiveDocument};
use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::*;
use proofcast_server::FeedEvent;
use proofcast_splitter::{
    Command, CommandEffect, DatedCommand, DurableRecord, MatchState, Publication, SplitterConfig,
    SplitterEvent, SplitterStatus, StoreEvent, decode_group_status,
};
use proofcast_viewer::{FetchId, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol, ViewerState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::*;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const POLL_INTERVAL_MS: u64 = 50;

/// A network with a store that each splitter can lose, and a cache in front of both origins.
struct Broadcast {
    network: Network,
    match_state: MatchState,
    stored_records: Vec<DurableRecord>,
    group_records: BTreeMap<String, Bytes>,
    has_store: [bool; 2],
    is_one_group: bool,
    blocks: BTreeMap<BlockId, Bytes>,
    /// By lineage: the latest publication of a live document, and its time.
    live_documents: BTreeMap<Epoch, (Publication, Time)>,
    /// Each with the index of its viewer.
    fetches: Vec<(usize, FetchId, CachePath)>,
    /// By viewer: the times of its first and its last media, on the clock of the seals.
    played_times: BTreeMap<usize, (Time, Time)>,
    seal_times: BTreeMap<BlockId, Time>,
    paused_viewers: BTreeMap<usize, Viewer>,
    /// The cache does not reach the origin of this lineage's first epoch.
    dead_lineage: Option<Epoch>,
}

impl Broadcast {
    /// Without `is_one_group`, each splitter is a group of its own, and they share only the store.
    fn start(seed: u64, is_one_group: bool) -> Self {
        Self::start_on(create_network(seed, is_one_group), is_one_group)
    }

    /// Each splitter is a core group of its own, and they reach each other.
    fn start_linked_groups() -> Self {
        let groups = [("0", 1, true), ("1", 1, true)];
        let mut network = Network::create_configured_site(1, &groups, |config| {
            (config.limits.max_team_count, config.limits.team_capacity) = (1, 4);
        });
        for splitter in &mut network.splitters {
            splitter.handle_command(network.now, Command::EnablePublications);
        }
        Self::start_on(network, false)
    }

    fn start_on(network: Network, is_one_group: bool) -> Self {
        let mut broadcast = Self {
            network,
            match_state: MatchState::default(),
            stored_records: Vec::new(),
            group_records: BTreeMap::new(),
            has_store: [true; 2],
            is_one_group,
            blocks: BTreeMap::new(),
            live_documents: BTreeMap::new(),
            fetches: Vec::new(),
            played_times: BTreeMap::new(),
            seal_times: BTreeMap::new(),
            paused_viewers: BTreeMap::new(),
            dead_lineage: None,
        };
        broadcast.run_for(3_000);
        broadcast
    }

    fn get_unix_ms(&self) -> u64 {
        START_UNIX_MS + self.network.now.as_micros() as u64 / 1_000
    }

    fn get_status(&self, index: usize) -> SplitterStatus {
        self.network.splitters[index].get_status(self.network.now)
    }

    fn get_viewer_state(&self, index: usize) -> ViewerState {
        self.network.viewers[index].viewer.get_status().state
    }

    /// Runs `match end` or `match start`, whichever changes the state.
    fn toggle_match(&mut self) {
        self.match_state = match self.match_state.has_ended {
            true => self.match_state.into_started(),
            false => self.match_state.into_ended(),
        };
        let records = create_match_records(self.match_state, self.get_unix_ms());
        self.stored_records.extend(records);
    }

    fn set_draining(&mut self, index: usize, is_draining: bool) {
        self.network.splitters[index]
            .handle_command(self.network.now, Command::SetDraining(is_draining));
    }

    /// Returns the index of the new viewer.
    fn add_viewer(&mut self, reaches_splitters: bool) -> usize {
        self.network.configure_viewer = match reaches_splitters {
            true => |_, config| config.has_cache = true,
            false => |_, config| {
                (config.has_cache, config.splitters) = (true, vec![get_splitter_address(7)])
            },
        };
        self.network.add_viewers(1);
        self.network.viewers.len() - 1
    }

    fn pause_viewer(&mut self, index: usize) {
        let Network { now, stream, .. } = self.network;
        let mut stopped = Viewer::new(
            now,
            ViewerConfig::new(stream, Vec::new(), create_identity(index)),
            [0; 32],
        );
        stopped.leave(now);
        let viewer = std::mem::replace(&mut self.network.viewers[index].viewer, stopped);
        self.paused_viewers.entry(index).or_insert(viewer);
    }

    fn resume_viewers(&mut self) {
        for (index, viewer) in std::mem::take(&mut self.paused_viewers) {
            self.network.viewers[index].viewer = viewer;
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / POLL_INTERVAL_MS {
            (0..2).for_each(|index| self.poll_store(index));
            self.network.run_for(POLL_INTERVAL_MS);
            self.network.datagrams.clear();
            for event in std::mem::take(&mut self.network.splitter_events) {
                self.handle_splitter_event(event);
            }
            for index in 0..self.network.viewers.len() {
                for event in std::mem::take(&mut self.network.viewers[index].events) {
                    self.handle_viewer_event(index, event);
                }
            }
            let (now, unix_time_s) = (self.network.now, self.get_unix_ms() / 1_000);
            for fetch @ (index, request, path) in std::mem::take(&mut self.fetches) {
                match self
                    .find_response(path)
                    .filter(|_| !self.paused_viewers.contains_key(&index))
                {
                    Some(body) => (self.network.viewers[index].viewer).handle_fetch(
                        now,
                        request,
                        body,
                        unix_time_s,
                    ),
                    None => self.fetches.push(fetch),
                }
            }
        }
    }

    fn poll_store(&mut self, index: usize) {
        let now = self.network.now - self.network.splitter_clock_lag;
        let seconds = self.get_unix_ms() / 1_000;
        let splitter = &mut self.network.splitters[index];
        splitter.handle_command(now, Command::SetUnixTime { seconds });
        let events = (self
            .stored_records
            .iter()
            .cloned()
            .map(StoreEvent::RecordStored))
        .chain([StoreEvent::BansLoaded { read_at: now }])
        .chain(
            self.group_records
                .values()
                .cloned()
                .map(StoreEvent::GroupRecord),
        );
        for event in events.filter(|_| self.has_store[index]) {
            splitter.handle_store(now, event);
        }
    }

    fn handle_splitter_event(&mut self, event: SplitterEvent) {
        match event {
            SplitterEvent::PublishGroup { name, record }
                if self.is_one_group || self.has_store[usize::from(name == "1")] =>
            {
                self.group_records.insert(name, record);
            }
            SplitterEvent::MergeRecord(record @ DurableRecord::Command(_))
                if !self.stored_records.contains(&record) =>
            {
                self.stored_records.push(record)
            }
            SplitterEvent::BlockSealed { block, .. } => {
                _ = self.seal_times.insert(block, self.network.now)
            }
            SplitterEvent::Publish(Publication::Block { certificate, block }) => {
                self.blocks.insert(
                    block.header.block,
                    BlockObject::encode(&certificate, &block),
                );
            }
            SplitterEvent::Publish(publication @ Publication::LiveDocument { lineage, .. }) => {
                self.live_documents
                    .insert(lineage, (publication, self.network.now));
            }
            _ => {}
        }
    }

    fn handle_viewer_event(&mut self, index: usize, event: ViewerEvent) {
        match event {
            ViewerEvent::Fetch { request, path, .. } => {
                let path = CachePath::parse(self.network.stream, &path).unwrap();
                self.fetches.push((index, request, path));
            }
            ViewerEvent::Play { number, .. } => {
                let sealed_at = self.seal_times[&number.block()];
                self.played_times
                    .entry(index)
                    .or_insert((sealed_at, sealed_at))
                    .1 = sealed_at;
            }
            _ => {}
        }
    }

    /// Returns `None` while an origin would hold the request.
    fn find_response(&self, path: CachePath) -> Option<Option<Bytes>> {
        for (publication, published_at) in self.live_documents.values() {
            let Publication::LiveDocument {
                lineage,
                next_block,
                serves_any_lineage,
                body,
                ..
            } = publication
            else {
                continue;
            };
            match path {
                _ if Some(*lineage) == self.dead_lineage => {}
                _ if self.network.now - *published_at
                    >= millis(next_block.map_or(5_000, |_| 1_000)) => {}
                CachePath::Block(block)
                    if next_block.is_some_and(|next| (next.0..next.0 + 4).contains(&block.0)) =>
                {
                    return None;
                }
                CachePath::Live if *serves_any_lineage => return Some(Some(body.clone())),
                _ if path == CachePath::LiveOfLineage(*lineage) => return Some(Some(body.clone())),
                _ => {}
            }
        }
        Some(match path {
            CachePath::Block(block) if Some(block.epoch()) != self.dead_lineage => {
                self.blocks.get(&block).cloned()
            }
            _ => None,
        })
    }
}

/// Each group admits 4 viewers, so that further ones play from the cache without a session.
fn create_network(seed: u64, is_one_group: bool) -> Network {
    let mut network = Network::create_configured(1, seed, |config| {
        (config.limits.max_team_count, config.limits.team_capacity) = (1, 4);
        if !is_one_group {
            config.group_name = config.server_index.to_string();
            config.servers = vec![vec![get_splitter_address(std::mem::take(
                &mut config.server_index,
            ))]];
        }
    });
    (network.feed_lags, network.drops_server_messages) = ([Some(0); 2], !is_one_group);
    for splitter in &mut network.splitters {
        splitter.handle_command(Time::ZERO, Command::EnablePublications);
    }
    network
}

fn start_team(configure: impl Fn(&mut SplitterConfig), viewer_count: usize) -> Network {
    let mut network = Network::create_configured(1, 1, configure);
    network.feed_lags = [Some(0); 2];
    network.add_viewers(viewer_count);
    network.run_for(5_000);
    network
}

fn create_match_records(state: MatchState, unix_ms: u64) -> [DurableRecord; 2] {
    let effect = CommandEffect::Match(state);
    [
        DurableRecord::Command(DatedCommand { unix_ms, effect }),
        DurableRecord::Match(state),
    ]
}

fn create_state((number, has_ended): (u32, bool)) -> MatchState {
    let number = MatchNumber(number);
    MatchState { number, has_ended }
}

fn run_schedule(seed: u64) {
    let (mut random, is_one_group) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(2));
    let (mut broadcast, has_outages) = (Broadcast::start(seed, is_one_group), seed % 4 >= 2);
    let (mut end_times, mut start_times) = (Vec::new(), Vec::new());
    for step in 0..24 {
        let now = broadcast.network.now;
        match if step < 5 {
            0
        } else {
            random.random_range(0..12)
        } {
            0..3 => {
                broadcast.add_viewer(random.random_bool(0.7));
                start_times.push(now);
            }
            3..7 => {
                broadcast.toggle_match();
                end_times.extend(broadcast.match_state.has_ended.then_some(now));
            }
            7 => {
                let index = random.random_range(0..start_times.len());
                if broadcast.played_times.contains_key(&index) {
                    broadcast.pause_viewer(index);
                }
            }
            8 => broadcast.resume_viewers(),
            9 => broadcast.network.active_index = 1,
            _ => broadcast.has_store = [(); 2].map(|()| !has_outages || random.random_bool(0.3)),
        }
        broadcast.run_for(random.random_range(POLL_INTERVAL_MS..2_500));
    }
    if broadcast.match_state.has_ended {
        broadcast.toggle_match();
    }
    broadcast.resume_viewers();
    broadcast.has_store = [true; 2];
    broadcast.run_for(16_000);
    for (index, started_at) in start_times.into_iter().enumerate() {
        let (state, played_times) = (
            broadcast.get_viewer_state(index),
            broadcast.played_times.get(&index),
        );
        let context = format!(
            "seed {seed}, viewer {index} from {started_at:?}, media {played_times:?}, ends {end_times:?}"
        );
        // A splitter notices the loss of the store after 1 s, and its clock has whole seconds.
        if end_times
            .iter()
            .all(|time| *time + millis(2_000) < started_at)
        {
            assert_eq!(state, ViewerState::Watching, "{context}");
        }
        assert!(
            [ViewerState::Watching, ViewerState::Ended].contains(&state),
            "{context}"
        );
        // A viewer holds the media of its cache for up to 3 s.
        if let Some((first_time, last_time)) = played_times
            && let Some(ended_at) = end_times
                .iter()
                .find(|time| **time > *first_time + millis(3_000) * u32::from(has_outages))
        {
            assert_eq!(state, ViewerState::Ended, "{context}");
            // A takeover can repeat the end after the gap of 4 s.
            let limit = millis(if broadcast.network.active_index == 1 {
                9_000
            } else {
                2_500
            });
            assert!(has_outages || *last_time - *ended_at < limit, "{context}");
        }
    }
}

#[test]
fn every_viewer_ends_with_its_match_under_random_faults() {
    let seed_count = std::env::var("PROOFCAST_SEED_COUNT").map_or(8, |text| text.parse().unwrap());
    let first_seed = std::env::var("PROOFCAST_FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    (first_seed..first_seed + seed_count).for_each(run_schedule);
}

/// See journal/bugs/stale-group-ends-next-match.md.
#[test]
fn member_that_slept_through_the_announcement_plays_nothing_after_the_end() {
    run_schedule(385);
}

#[test]
fn viewers_that_start_between_matches_wait_in_schedule_294() {
    run_schedule(294);
}

#[test]
fn group_that_missed_an_end_and_a_start_ends_only_the_viewers_of_the_earlier_match() {
    let mut broadcast = Broadcast::start(1, true);
    let earlier = [true, false].map(|reaches_splitters| broadcast.add_viewer(reaches_splitters));
    broadcast.has_store = [false; 2];
    for _ in 0..2 {
        broadcast.run_for(4_000);
        broadcast.toggle_match();
    }
    let later = [true, false].map(|reaches_splitters| broadcast.add_viewer(reaches_splitters));
    broadcast.run_for(4_000);
    broadcast.has_store = [true; 2];
    broadcast.run_for(3_000);
    assert_eq!(broadcast.get_status(0).previous_match_viewer_count, 1);
    broadcast.run_for(7_000);
    assert_eq!(
        earlier.map(|index| broadcast.get_viewer_state(index)),
        [ViewerState::Ended; 2]
    );
    assert_eq!(
        later.map(|index| broadcast.get_viewer_state(index)),
        [ViewerState::Watching; 2]
    );
    assert_eq!(broadcast.get_status(0).group.counters.admission_count, 2);
}

/// Returns the final state of a viewer that starts after an end, `delay_ms` before its group learns of that.
fn run_late_viewer(
    reaches_splitters: bool,
    has_next_match_started: bool,
    delay_ms: u64,
) -> ViewerState {
    let mut broadcast = Broadcast::start(1, true);
    broadcast.has_store = [false; 2];
    broadcast.toggle_match();
    broadcast.run_for(4_000);
    if has_next_match_started {
        broadcast.toggle_match();
    }
    let index = broadcast.add_viewer(reaches_splitters);
    broadcast.run_for(delay_ms);
    broadcast.has_store = [true; 2];
    broadcast.run_for(8_000);
    if !has_next_match_started {
        broadcast.toggle_match();
    }
    broadcast.run_for(6_000);
    broadcast.get_viewer_state(index)
}

#[test]
fn cache_viewer_discards_held_media_that_has_the_number_of_an_ended_match() {
    assert_eq!(run_late_viewer(false, true, 500), ViewerState::Watching);
}

#[test]
fn viewer_that_a_stale_group_admits_between_matches_plays_the_next() {
    for reaches_splitters in [true, false] {
        for (delay_ms, pause_ms) in [(2_000, 1_000), (5_000, 3_000), (5_000, 20_000)] {
            let mut broadcast = Broadcast::start(1, true);
            broadcast.has_store = [false; 2];
            broadcast.toggle_match();
            broadcast.run_for(4_000);
            let index = broadcast.add_viewer(reaches_splitters);
            broadcast.run_for(delay_ms);
            broadcast.has_store = [true; 2];
            broadcast.run_for(pause_ms);
            assert!(pause_ms < 8_000 || broadcast.get_status(0).viewer_count == 0);
            broadcast.toggle_match();
            broadcast.run_for(12_000);
            let status = broadcast.network.viewers[index].viewer.get_status();
            assert_eq!(
                (status.state, status.errored_second_count),
                (ViewerState::Watching, 0),
                "reaches_splitters {reaches_splitters}, pause_ms {pause_ms}"
            );
            broadcast.toggle_match();
            broadcast.run_for(8_000);
            assert_eq!(broadcast.get_viewer_state(index), ViewerState::Ended);
        }
    }
}

/// See journal/bugs/stale-group-ends-next-match.md.
#[test]
#[should_panic(expected = "the viewer exits instead of waiting")]
fn viewer_that_starts_just_after_an_end_and_the_loss_of_the_store_waits() {
    let mut broadcast = Broadcast::start(1, true);
    broadcast.has_store = [false; 2];
    broadcast.toggle_match();
    broadcast.run_for(500);
    let index = broadcast.add_viewer(true);
    broadcast.run_for(2_000);
    broadcast.has_store = [true; 2];
    broadcast.run_for(8_000);
    let state = broadcast.get_viewer_state(index);
    assert_ne!(
        state,
        ViewerState::Ended,
        "the viewer exits instead of waiting"
    );
}

#[test]
fn viewer_keeps_its_match_in_a_group_that_missed_the_start() {
    let mut broadcast = Broadcast::start(1, false);
    broadcast.has_store[1] = false;
    for _ in 0..2 {
        broadcast.toggle_match();
        broadcast.run_for(3_000);
    }
    let index = broadcast.add_viewer(true);
    broadcast.run_for(3_000);
    broadcast.network.active_index = 1;
    broadcast.run_for(6_000);
    broadcast.has_store[1] = true;
    broadcast.run_for(8_000);
    assert_eq!(broadcast.get_viewer_state(index), ViewerState::Watching);
}

#[test]
fn cache_viewer_ends_whenever_the_splitter_fails_during_the_end() {
    for failure_delay_ms in [0, 1_000, 2_200] {
        let mut broadcast = Broadcast::start(1, true);
        let index = broadcast.add_viewer(false);
        broadcast.run_for(4_000);
        broadcast.toggle_match();
        let ended_at = broadcast.network.now;
        broadcast.run_for(failure_delay_ms);
        broadcast.network.active_index = 1;
        let late_index = broadcast.add_viewer(false);
        broadcast.run_for(8_000);
        assert_eq!(broadcast.get_viewer_state(index), ViewerState::Ended);
        assert!(broadcast.played_times[&index].1 > ended_at);
        assert!(failure_delay_ms == 0 || !broadcast.played_times.contains_key(&late_index));
    }
}

#[test]
fn viewer_without_a_session_that_slept_through_the_end_ends_at_its_next_join() {
    let mut broadcast = Broadcast::start(1, true);
    let [.., index] = [(); 5].map(|()| {
        broadcast.run_for(500);
        broadcast.add_viewer(true)
    });
    broadcast.run_for(3_000);
    broadcast.pause_viewer(index);
    broadcast.toggle_match();
    broadcast.run_for(9_000);
    broadcast.resume_viewers();
    broadcast.run_for(4_000);
    assert_eq!(broadcast.get_viewer_state(index), ViewerState::Ended);
}

#[test]
fn cache_viewer_plays_on_when_a_group_is_drained_or_has_no_feed() {
    for (is_drained, has_feed) in [(true, true), (true, false), (false, false)] {
        let mut broadcast = Broadcast::start_linked_groups();
        let index = broadcast.add_viewer(false);
        broadcast.run_for(4_000);
        broadcast.set_draining(0, is_drained);
        broadcast.network.feed_lags[0] = has_feed.then_some(0);
        broadcast.run_for(4_000);
        assert!(broadcast.network.now - broadcast.played_times[&index].1 < millis(500));
        let status = broadcast.network.viewers[index].viewer.get_status();
        let counters = status.counters;
        assert_eq!(
            (
                status.errored_second_count,
                counters.skipped_chunk_count,
                counters.discontinuity_count
            ),
            (0, 0, 0)
        );
    }
}

#[test]
fn cache_viewer_plays_again_after_the_clock_of_the_splitter_has_stood_still() {
    for suspension_ms in [700, 2_000, 3_000, 20_000] {
        let mut broadcast = Broadcast::start(1, true);
        let index = broadcast.add_viewer(false);
        broadcast.run_for(4_000);
        broadcast.network.splitter_clock_lag = millis(suspension_ms);
        broadcast.network.now = broadcast.network.now + millis(suspension_ms);
        broadcast.run_for(5_000);
        let get_counters = |broadcast: &Broadcast| {
            let status = broadcast.network.viewers[index].viewer.get_status();
            status.counters
        };
        let before = get_counters(&broadcast);
        broadcast.run_for(4_000);
        let after = get_counters(&broadcast);
        assert!(broadcast.network.now - broadcast.played_times[&index].1 < millis(500));
        assert_eq!(after.skipped_chunk_count, before.skipped_chunk_count);
    }
}

#[test]
fn live_documents_follow_a_forward_step_of_the_clock() {
    let mut network = create_network(1, true);
    let seconds = START_UNIX_MS / 1_000;
    for command in [
        Command::SetUnixTime {
            seconds: seconds - 60,
        },
        Command::SetWallClock {
            unix_ms: START_UNIX_MS,
        },
    ] {
        network.splitters[0].handle_command(network.now, command);
    }
    network.run_for(3_000);
    let body = network
        .splitter_events
        .iter()
        .find_map(|event| match event {
            SplitterEvent::Publish(Publication::LiveDocument { body, .. }) => Some(body),
            _ => None,
        });
    VerifiedLiveDocument::verify(
        body.unwrap(),
        &RevocationList::new(network.stream),
        seconds + 3,
    )
    .unwrap();
}

#[test]
fn second_end_does_not_postpone_the_first() {
    let mut broadcast = Broadcast::start(1, true);
    let index = broadcast.add_viewer(true);
    broadcast.run_for(3_000);
    let ended_at = broadcast.network.now;
    for duration_ms in [500, 1_300, 8_000] {
        broadcast.toggle_match();
        broadcast.run_for(duration_ms);
    }
    assert!(broadcast.played_times[&index].1 - ended_at < millis(2_500));
}

#[test]
fn later_command_counts_whatever_match_a_restored_store_has_given_it() {
    for (spooled, stored, stored_unix_ms, expected) in [
        ((2, true), (2, false), 1, (2, true)),
        ((2, true), (2, false), 3, (3, false)),
        ((9, true), (2, false), 3, (10, false)),
        ((9, true), (2, true), 3, (9, true)),
        ((9, false), (2, true), 1, (9, false)),
        ((9, false), (2, true), 3, (9, true)),
    ] {
        let mut broadcast = Broadcast::start(1, true);
        for record in create_match_records(create_state(spooled), 2) {
            let now = broadcast.network.now;
            broadcast.network.splitters[0].handle_store(now, StoreEvent::RecordRecovered(record));
        }
        broadcast.stored_records =
            create_match_records(create_state(stored), stored_unix_ms).into();
        broadcast.run_for(500);
        let states = [0, 1].map(|index| broadcast.get_status(index).group.match_state);
        assert_eq!(states, [create_state(expected); 2]);
    }
}

#[test]
fn successor_follows_the_last_drain_command_that_it_missed() {
    for is_draining in [false, true] {
        let mut broadcast = Broadcast::start(1, true);
        broadcast.set_draining(0, !is_draining);
        broadcast.run_for(500);
        broadcast.network.drops_server_messages = true;
        broadcast.set_draining(0, is_draining);
        broadcast.run_for(100);
        broadcast.network.active_index = 1;
        broadcast.run_for(6_000);
        assert_eq!(broadcast.get_status(1).group.is_draining, is_draining);
    }
}

#[test]
fn drain_that_only_the_spool_has_outlasts_a_restart() {
    let mut broadcast = Broadcast::start(1, false);
    broadcast.has_store[0] = false;
    broadcast.set_draining(0, true);
    broadcast.run_for(100);
    broadcast.network = create_network(2, false);
    for record in std::mem::take(&mut broadcast.stored_records) {
        broadcast.network.splitters[0]
            .handle_store(Time::ZERO, StoreEvent::RecordRecovered(record));
    }
    broadcast.has_store[0] = true;
    broadcast.run_for(3_000);
    assert_eq!(
        [0, 1].map(|index| broadcast.get_status(index).group.is_draining),
        [true, false]
    );
}

#[test]
fn upgrade_keeps_the_drain_state_of_an_earlier_build() {
    for is_draining in [false, true] {
        let mut broadcast = Broadcast::start(1, false);
        broadcast.set_draining(0, is_draining);
        broadcast.run_for(500);
        // An earlier build stores no command, and its record has no extension.
        let record = &broadcast.group_records["0"];
        let size = (0..record.len()).find(|size| decode_group_status(&record[..*size]).is_some());
        let earlier_record = record.slice(..size.unwrap());
        broadcast.set_draining(0, !is_draining);
        broadcast.run_for(500);
        broadcast.group_records.insert("0".into(), earlier_record);
        for seed in [2, 3] {
            broadcast.network = create_network(seed, false);
            broadcast.run_for(3_000);
            assert_eq!(broadcast.get_status(0).group.is_draining, is_draining);
        }
    }
}

#[test]
fn member_of_a_dead_group_follows_its_cache_to_a_full_one_within_5_5_s() {
    assert_member_of_dead_group_plays_after(5_500);
}

/// See journal/bugs/cache-without-gateways.md.
#[test]
#[should_panic(expected = "idle for")]
fn member_of_a_dead_group_follows_its_cache_to_a_full_one_within_4_s() {
    assert_member_of_dead_group_plays_after(4_000);
}

fn assert_member_of_dead_group_plays_after(duration_ms: u64) {
    let mut broadcast = Broadcast::start(1, false);
    broadcast.network.add_viewers(7);
    broadcast.run_for(3_000);
    let index = broadcast.add_viewer(true);
    broadcast.run_for(5_000);
    let epoch = broadcast.network.viewers[index].viewer.get_status().epoch;
    let statuses = [0, 1].map(|index| broadcast.get_status(index));
    assert_eq!(
        statuses.each_ref().map(|status| status.viewer_count),
        [4, 4]
    );
    let group_index = usize::from(epoch == Some(statuses[1].epoch));
    broadcast.network.unreachable_index = Some(group_index);
    broadcast.dead_lineage = epoch;
    broadcast.run_for(duration_ms);
    let idle_duration = broadcast.network.now - broadcast.played_times[&index].1;
    // Media that was sealed within the play deadline is the other group's.
    assert!(idle_duration < millis(2_000), "idle for {idle_duration:?}");
}

#[test]
fn stopped_group_is_stale_unless_it_was_drained() {
    for is_drained in [false, true] {
        let mut broadcast = Broadcast::start(1, false);
        broadcast.network.add_viewers(8);
        broadcast.run_for(3_000);
        broadcast.set_draining(0, is_drained);
        broadcast.run_for(100);
        assert!(broadcast.get_status(0).viewer_count > 0);
        broadcast.network.active_index = 1;
        broadcast.run_for(5_000);
        assert_eq!(broadcast.get_status(1).stale_groups.is_empty(), is_drained);
    }
}

#[test]
fn restored_directory_does_not_revive_a_removed_group() {
    let mut broadcast = Broadcast::start(1, false);
    let restored_records = broadcast.group_records.clone();
    broadcast.set_draining(0, true);
    broadcast.run_for(1_000);
    broadcast.network.active_index = 1;
    broadcast.run_for(5_000);
    broadcast.group_records = restored_records;
    broadcast.run_for(500);
    let status = broadcast.get_status(1);
    assert_eq!((status.other_groups, status.stale_groups), (vec![], vec![]));
}

#[test]
fn viewers_that_leave_an_unreachable_group_count_in_one_audience() {
    let mut broadcast = Broadcast::start(1, false);
    broadcast.network.add_viewers(4);
    broadcast.run_for(3_000);
    let index = usize::from(broadcast.get_status(0).viewer_count == 0);
    broadcast.network.unreachable_index = Some(index);
    let audiences = Vec::from_iter((0..100).map(|_| {
        broadcast.run_for(100);
        let statuses = [0, 1].map(|index| broadcast.get_status(index));
        (statuses.iter())
            .map(|status| status.viewer_count - status.silent_viewer_count)
            .sum::<usize>()
    }));
    assert_eq!([audiences.iter().max(), audiences.last()], [Some(&4); 2]);
}

#[test]
fn viewers_know_a_ready_standby_whose_name_the_active_splitter_cannot_resolve() {
    let network = start_team(
        |config| {
            if config.server_index == 0 {
                config.servers[1].clear()
            }
        },
        1,
    );
    assert_eq!(
        network.splitters[0]
            .get_status(network.now)
            .group
            .standby_count,
        1
    );
    assert!((network.datagrams.iter()).any(|datagram| {
        (datagram.source, datagram.destination) == (get_viewer_address(0), get_splitter_address(1))
    }));
}

#[test]
fn blocks_are_repaired_throughout_a_long_play_deadline() {
    let mut network = start_team(|config| config.delivery.play_deadline_ms = 10_000, 1);
    network.is_dropped = |datagram| matches!(&datagram.message, Message::Direct { content } if content.kind() == ContentKind::Chunk);
    network.run_for(6_000);
    network.is_dropped = |_| false;
    network.run_for(8_000);
    network.assert_playback(0);
}

/// See journal/bugs/unverifiable-playback-reports.md.
#[test]
#[should_panic(expected = "WRONG-10")]
fn report_without_an_acknowledgement_counts_at_one_process() {
    let mut network = start_team(|_| {}, 4);
    network.is_dropped = |datagram| matches!(&datagram.message, Message::Signal(Signal::Pong(pong)) if pong.acknowledged_report.is_some());
    network.run_for(1_200);
    network.active_index = 1;
    network.is_dropped = |_| false;
    network.run_for(5_000);
    let excess_counts = (0..20).map(|_| {
        network.run_for(100);
        let counted_ms: u64 = (network.splitters.iter())
            .map(|splitter| {
                splitter
                    .get_status(network.now)
                    .group
                    .counters
                    .viewer_millisecond_count
            })
            .sum();
        let statuses = network.viewers.iter().map(|node| node.viewer.get_status());
        let second_count = statuses
            .map(|status| status.error_free_second_count + status.errored_second_count)
            .sum();
        (counted_ms / 1_000).saturating_sub(second_count)
    });
    assert_eq!(
        excess_counts.max(),
        Some(0),
        "WRONG-10: seconds count twice"
    );
}

/// See journal/bugs/unverifiable-playback-reports.md.
#[test]
#[should_panic(expected = "WRONG-10")]
fn viewer_that_exits_in_an_outage_has_its_errored_seconds_counted() {
    let mut network = start_team(|_| {}, 1);
    network.is_dropped = |_| true;
    network.drops_connection_attempts = true;
    network.run_for(8_000);
    let expected = network.viewers[0].viewer.get_status().errored_second_count;
    assert!(expected > 0);
    network.viewers[0].viewer.leave(network.now);
    network.run_for(2_000);
    let counted: u64 = (network.splitters.iter())
        .map(|splitter| {
            splitter
                .get_status(network.now)
                .group
                .counters
                .errored_viewer_second_count
        })
        .sum();
    assert_eq!(counted, expected, "WRONG-10: seconds are missing");
}

#[test]
fn takeover_without_members_drops_no_media_of_cache_viewers() {
    for (has_store, delay_ms) in [(true, 4_000), (true, 4_350), (true, 4_700), (false, 4_000)] {
        let mut broadcast = Broadcast::start(1, true);
        let index = broadcast.add_viewer(false);
        broadcast.has_store = [has_store; 2];
        broadcast.run_for(delay_ms);
        broadcast.network.active_index = 1;
        broadcast.run_for(6_000);
        let counters = broadcast.network.viewers[index]
            .viewer
            .get_status()
            .counters;
        let dropped_count = broadcast
            .get_status(1)
            .group
            .counters
            .dropped_feed_byte_count;
        assert_eq!(
            (counters.skipped_chunk_count, dropped_count),
            (0, 0),
            "has_store {has_store}, delay_ms {delay_ms}"
        );
    }
}

/// See journal/bugs/two-feeds-under-one-name.md.
#[test]
fn viewers_of_a_group_with_another_programme_play_that_of_the_sealer() {
    let mut broadcast = Broadcast::start_linked_groups();
    broadcast.network.feed_lags[1] = None;
    broadcast.network.configure_viewer = |_, config| config.splitters.truncate(1);
    let other_source = Broadcast::start(2, false).network.source;
    for (index, chunk) in other_source.chunks(CHUNK_SIZE).enumerate() {
        let event = FeedEvent::Media {
            packets: Bytes::copy_from_slice(chunk),
            is_start_point: false,
        };
        broadcast.network.splitters[1].handle_feed(broadcast.network.now, event);
        broadcast
            .network
            .add_viewers(if index == 100 { 8 } else { 0 });
        broadcast.run_for(POLL_INTERVAL_MS);
    }
    broadcast.run_for(5_000);
    assert_eq!(broadcast.get_status(1).viewer_count, 4);
    let expected = (Some(broadcast.get_status(0).epoch), 0);
    assert!(broadcast.get_status(0).is_sealer);
    for node in &broadcast.network.viewers {
        let status = node.viewer.get_status();
        assert_eq!(
            (status.epoch, status.counters.discontinuity_count),
            expected
        );
    }
}
