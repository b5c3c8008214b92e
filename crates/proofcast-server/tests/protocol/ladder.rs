//! Three renditions of one broadcast: their teams, their proofs, and the switch between them.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use proofcast_proto::wire::{Message, Notice, Purpose};
use proofcast_proto::*;
use proofcast_server::FeedEvent;
use proofcast_splitter::{
    Command, DurableRecord, MatchState, SplitterConfig, SplitterEvent, StoreEvent,
};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{RenditionReason, ViewerEvent, ViewerProtocol, ViewerState};

use crate::bulletins::{count_holders_of, has_roster_change};
use crate::network::*;

const NAMES: [&str; 3] = ["low", "mid", "high"];
const FRAME_INTERVAL_MS: u64 = 40;
const FRAMES_PER_KEYFRAME: u32 = 50;
const CORE: (&str, usize, bool) = ("main", 2, true);

/// A frame of the rendition at index `n` has `n + 1` chunks. The viewer at index `n` has the limit `NAMES[n % 3]`.
struct LadderNetwork {
    network: Network,
    frame_count: u32,
    /// By core process, the renditions whose feeds arrive.
    has_feed: [[bool; 3]; 2],
}

/// Consecutive frames of one rendition in a viewer's output.
#[derive(Debug, PartialEq)]
struct Run {
    rendition: usize,
    frames: std::ops::Range<u32>,
}

#[test]
fn each_viewer_plays_its_limit_in_a_team_of_that_rendition() {
    let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |_| {});
    network.run_for(3_000);
    for (index, node) in network.viewers.iter().enumerate() {
        assert_eq!(network.list_gapless_renditions(index), [index % 3]);
        let status = node.viewer.get_status();
        assert_eq!(status.rendition.as_deref(), Some(NAMES[index % 3]));
        assert_eq!(
            status.rendition_reason,
            (index % 3 < 2).then_some(RenditionReason::Limit)
        );
        assert!(
            status.renditions.iter().all(|entry| entry.bitrate_kbps > 0),
            "{status:?}"
        );
        assert!(
            status.team_size == TEAM_SIZE && status.counters.peer_byte_count > 0,
            "{status:?}"
        );
    }
    for rendition in network.splitters[0].get_status(network.now).renditions {
        assert_eq!(
            (
                rendition.viewer_count,
                rendition.team_count,
                rendition.fault
            ),
            (TEAM_SIZE, 1, None)
        );
    }
}

#[test]
fn viewer_plays_the_highest_without_a_limit_and_the_lowest_with_an_unknown_one() {
    let mut network = LadderNetwork::start(&[CORE], 0, |_| {});
    network.configure_viewer =
        |index, config| config.max_rendition = (index == 1).then(|| "other".parse().unwrap());
    network.add_viewers(2);
    network.run_for(2_000);
    assert_eq!(
        [0, 1].map(|index| network.list_gapless_renditions(index)),
        [[2], [0]]
    );
    assert_eq!(
        network.viewers[1].viewer.get_status().rendition_reason,
        Some(RenditionReason::UnknownLimit)
    );
}

#[test]
fn switch_in_either_direction_skips_and_repeats_no_frame() {
    for (has_tickets, has_loss) in [(false, false), (true, false), (false, true)] {
        let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |config| {
            config.ticket_verifier =
                has_tickets.then(|| Arc::new(|name: &str, _| Ok(AccountId::from_name(name))) as _);
        });
        if has_loss {
            network.is_dropped = |datagram| datagram.bytes.last() < Some(&8);
        }
        let session = network.viewers[2].viewer.get_session_id();
        for rendition in [0, 1, 2, 1] {
            network.set_limit(2, rendition);
            network.run_for(3_000);
        }
        assert_eq!(network.list_gapless_renditions(2), [2, 0, 1, 2, 1]);
        let (node, status) = (&network.viewers[2], network.viewers[2].viewer.get_status());
        assert_eq!(
            (node.viewer.get_session_id(), status.team_size),
            (session, TEAM_SIZE + 1)
        );
        assert_eq!(
            (
                status.errored_second_count,
                status.counters.forged_chunk_count
            ),
            (0, 0)
        );
        assert_eq!(
            node.events
                .iter()
                .filter(|event| **event == ViewerEvent::RenditionChanged)
                .count(),
            4
        );
        assert_eq!(network.list_banned_peers(), []);
    }
}

#[test]
fn viewer_without_udp_switches_too() {
    let mut network = LadderNetwork::start(&[CORE], 0, |_| {});
    network.configure_viewer =
        |_, config| config.peer_transport = proofcast_viewer::PeerTransport::None;
    network.add_viewers(1);
    for rendition in [2, 0, 2] {
        network.set_limit(0, rendition);
        network.run_for(3_000);
    }
    assert_eq!(network.list_gapless_renditions(0), [2, 0, 2]);
}

#[test]
fn viewers_of_a_stopped_feed_move_down_and_return_without_a_gap() {
    // The limit on teams leaves no room for them, unless the stopped team does not count.
    let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |config| {
        (config.limits.team_capacity, config.limits.max_team_count) = (16, 3)
    });
    network.has_feed = [[true, true, false]; 2];
    network.run_for(4_000);
    let status = network.viewers[2].viewer.get_status();
    assert_eq!(status.rendition_reason, Some(RenditionReason::FeedStopped));
    network.has_feed = [[true; 3]; 2];
    network.run_for(16_000);
    for index in 0..network.viewers.len() {
        if index % 3 < 2 {
            assert_eq!(network.list_gapless_renditions(index), [index % 3]);
            continue;
        }
        let runs = network.list_runs(index);
        assert_eq!(
            Vec::from_iter(runs.iter().map(|run| run.rendition)),
            [2, 1, 2],
            "viewer {index}"
        );
        assert_eq!(
            runs[1].frames.start,
            runs[0].frames.end.next_multiple_of(FRAMES_PER_KEYFRAME)
        );
        assert_eq!(runs[2].frames.start, runs[1].frames.end);
    }
}

#[test]
fn no_viewer_moves_while_another_core_node_has_the_feed() {
    let mut network = LadderNetwork::start(&[CORE], 3, |_| {});
    network.has_feed[0][2] = false;
    network.run_for(8_000);
    for index in 0..3 {
        assert_eq!(network.list_gapless_renditions(index), [index]);
    }
}

#[test]
fn core_node_with_another_ladder_says_so_and_supplies_no_feed() {
    let mut network = LadderNetwork::start(&[CORE], 3, |config| {
        if config.server_index == 1 {
            let names = ["other", NAMES[1], NAMES[2]].map(|name| name.parse().unwrap());
            config.ladder = Ladder::new(names.into()).unwrap();
        }
    });
    network.has_feed[0][2] = false;
    network.run_for(8_000);
    let [sealer, other] = [0, 1].map(|index| network.splitters[index].get_status(network.now));
    assert!(sealer.is_sealer && !sealer.subscription.has_ladder_mismatch);
    assert!(!other.is_sealer && other.subscription.has_ladder_mismatch);
    assert_eq!(sealer.group.counters.repaired_feed_byte_count, 0);
    assert_eq!(network.list_runs(2).last().unwrap().rendition, 1);
}

#[test]
fn switch_without_room_leaves_playback_intact() {
    let mut network = LadderNetwork::start(&[CORE], 0, |config| config.limits.max_team_count = 1);
    network.configure_viewer = |_, _| {};
    network.add_viewers(2);
    network.run_for(2_000);
    network.set_limit(0, 0);
    network.run_for(7_000);
    assert_eq!(network.list_gapless_renditions(0), [2]);
    let status = network.viewers[0].viewer.get_status();
    assert_eq!(
        (status.rendition_reason, status.errored_second_count),
        (Some(RenditionReason::SwitchPending), 0)
    );
    assert!(
        (network.datagrams.iter())
            .any(|datagram| datagram.notices.contains(&Notice::RenditionKept))
    );
}

#[test]
fn full_group_keeps_a_team_for_down_switches_and_loses_no_capacity() {
    let mut network = LadderNetwork::start(&[CORE], 0, |config| {
        (config.limits.team_capacity, config.limits.max_team_count) = (4, 4)
    });
    network.configure_viewer = |_, _| {};
    network.add_viewers(14);
    network.run_for(2_000);
    network.set_limit(0, 0);
    network.run_for(4_000);
    assert_eq!(network.list_gapless_renditions(0), [2, 0]);
    network.add_viewers(2);
    network.run_for(2_000);
    assert_eq!(
        network.splitters[0].get_status(network.now).viewer_count,
        16
    );
}

#[test]
fn empty_team_of_the_highest_rendition_keeps_no_viewer_out() {
    let network = LadderNetwork::start(&[CORE], 2, |config| {
        (config.limits.min_team_count, config.limits.max_team_count) = (2, 2)
    });
    assert_eq!(
        [0, 1].map(|index| network.list_gapless_renditions(index)),
        [[0], [1]]
    );
}

#[test]
fn failover_keeps_each_rendition_and_its_numbers_unique() {
    let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |_| {});
    network.active_index = 1;
    network.run_for(5_000);
    for index in 0..network.viewers.len() {
        assert_eq!(network.list_gapless_renditions(index), [index % 3]);
    }
    let mut numbers = std::collections::BTreeSet::new();
    for event in &network.splitter_events {
        if let SplitterEvent::BlockSealed {
            rendition, block, ..
        } = event
        {
            assert!(numbers.insert((*rendition, *block)));
        }
    }
}

#[test]
fn failover_at_any_point_of_a_switch_repeats_no_frame() {
    for (delay_ms, is_standby_informed) in
        (0..=8).flat_map(|step| [(step * 40, true), (step * 40, false)])
    {
        let mut network = LadderNetwork::start(&[CORE], 6, |_| {});
        network.set_limit(2, 0);
        let frame_count = FRAMES_PER_KEYFRAME - network.frame_count % FRAMES_PER_KEYFRAME;
        network.run_for(u64::from(frame_count) * FRAME_INTERVAL_MS);
        network.drops_server_messages = !is_standby_informed;
        network.run_for(delay_ms);
        network.active_index = 1;
        network.run_for(8_000);
        assert_eq!(
            network.list_gapless_renditions(2),
            [2, 0],
            "{delay_ms} ms, {is_standby_informed}"
        );
    }
}

#[test]
fn failover_or_loss_of_a_group_in_a_wave_of_switches_skips_and_repeats_no_frame() {
    for (delay_ms, is_group_lost) in [0, 160, 240, 400]
        .into_iter()
        .flat_map(|ms| [(ms, false), (ms, true)])
    {
        let groups = [CORE, ("edge", 1, false)];
        let mut network = LadderNetwork::start(&groups[..=usize::from(is_group_lost)], 0, |_| {});
        for is_draining in [is_group_lost, false] {
            let now = network.now;
            network.splitters[0].handle_command(now, Command::SetDraining(is_draining));
            network.run_for(520);
            let count = 2 * TEAM_SIZE - network.viewers.len();
            network.add_viewers(count);
            network.run_for(3_000);
        }
        let get_target = |index: usize| (index + 2) % 3;
        let frame_count = FRAMES_PER_KEYFRAME - network.frame_count % FRAMES_PER_KEYFRAME;
        (0..2 * TEAM_SIZE).for_each(|index| network.set_limit(index, get_target(index)));
        network.run_for(u64::from(frame_count) * FRAME_INTERVAL_MS + delay_ms);
        match is_group_lost {
            true => _ = network.stopped_indices.insert(2),
            false => network.active_index = 1,
        }
        network.run_for(10_000);
        for index in 0..2 * TEAM_SIZE {
            let renditions = network.list_gapless_renditions(index);
            assert_eq!(
                (renditions.first(), renditions.last()),
                (Some(&(index % 3)), Some(&get_target(index))),
                "viewer {index}, {delay_ms} ms, {is_group_lost}"
            );
        }
        assert_eq!(network.list_banned_peers(), []);
    }
}

#[test]
fn every_team_with_relays_gets_a_monitor() {
    let mut network = LadderNetwork::start(&[CORE], 3 * 8, |_| {});
    network.configure_viewer = |_, config| {
        let (root_key, key) = (
            SecretKey::from_bytes(&[1; 32]),
            config.identity.public_key(),
        );
        config.monitor_credential = Some(Certificate::issue(&root_key, Role::Monitor, key));
    };
    network.add_viewers(4);
    network.run_for(14_000);
    let mut renditions =
        Vec::from_iter((24..28).map(|index| network.list_gapless_renditions(index)));
    renditions.sort();
    assert_eq!(renditions, [vec![2], vec![2], vec![2, 0], vec![2, 1]]);
}

#[test]
fn edge_serves_every_rendition_and_its_teams_keep_theirs_at_another_group() {
    let mut network = LadderNetwork::start(&[CORE, ("edge", 1, false)], 0, |_| {});
    for is_draining in [true, false] {
        let now = network.now;
        network.splitters[0].handle_command(now, Command::SetDraining(is_draining));
        network.run_for(520);
        network.add_viewers(9 * usize::from(is_draining));
        network.run_for(6_000);
    }
    network.set_limit(0, 1);
    network.run_for(4_000);
    assert_eq!(network.splitters[2].get_status(network.now).viewer_count, 9);
    network.stopped_indices.insert(2);
    network.run_for(5_000);
    assert_eq!(network.list_gapless_renditions(0), [0, 1]);
    for index in 1..9 {
        assert_eq!(network.list_gapless_renditions(index), [index % 3]);
    }
}

#[test]
fn genuine_chunk_of_another_rendition_is_proven_and_banned_in_all() {
    let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |_| {});
    let (forger, victim) = (2, 5);
    let is_low_burst = |datagram: &&SentDatagram| {
        datagram.is_burst() && get_node_index(datagram.source).is_multiple_of(3)
    };
    let contents = (network.datagrams.iter().rev().filter(is_low_burst))
        .filter_map(|datagram| datagram.message.content());
    let genuine = contents
        .filter(|content| content.kind() == ContentKind::Chunk && content.number().index() == 0)
        .nth(3 * TEAM_SIZE)
        .unwrap()
        .clone();
    let epoch = network.viewers[forger].viewer.epoch().unwrap().clone();
    let content = Content::new(
        epoch.stream(),
        ContentKind::Chunk,
        genuine.number(),
        genuine.payload().clone(),
    );
    let signature = RelayStatement::new(&content).sign(&epoch, &create_identity(forger));
    network.send_to_viewer(
        forger,
        victim,
        &Message::Relay {
            content,
            signature,
            purpose: Purpose::Burst,
        },
    );
    network.run_for(1_000);
    let proof = (network.splitter_events.iter()).find_map(|event| match event {
        SplitterEvent::CommitBan(ban) => Proof::from_bytes(&ban.proof).ok(),
        _ => None,
    });
    let verdict = proof
        .expect("the splitter commits a ban")
        .verify(network.stream)
        .unwrap();
    assert_eq!(verdict.guilty_peer, create_identity(forger).public_key());

    network.configure_viewer = |_, config| config.max_rendition = NAMES[0].parse().ok();
    network.restart_viewer(forger);
    network.run_for(1_000);
    assert!(
        network.viewers[forger]
            .events
            .contains(&ViewerEvent::Refused(wire::Refusal::Banned))
    );
    assert_eq!(network.list_gapless_renditions(victim), [2]);
}

#[test]
fn former_team_expels_a_forger_that_switched_just_before_its_ban() {
    let mut network = LadderNetwork::start(&[CORE], 3 * TEAM_SIZE, |_| {});
    let (forger, victim) = (3, 1);
    network.run_for(4_000);
    // The former team loses each routine delta and its retransmissions, unless an expulsion shares the segment.
    network.is_dropped = |datagram| {
        let index = get_node_index(datagram.destination);
        let has_expulsion =
            (datagram.notices.iter()).any(|notice| matches!(notice, Notice::Expel(_)));
        index.is_multiple_of(3) && index != 3 && has_roster_change(datagram) && !has_expulsion
    };
    network.set_limit(forger, 1);
    let has_switched = (0..150).any(|_| {
        network.run_for(FRAME_INTERVAL_MS);
        network.splitters[0].get_status(network.now).renditions[0].viewer_count < TEAM_SIZE
    });
    assert!(has_switched);
    network.run_for(480);
    let bursts = (network.datagrams.iter().rev()).filter(|datagram| {
        datagram.is_burst() && datagram.destination == get_viewer_address(victim)
    });
    let number = (bursts.filter_map(|datagram| datagram.message.content()))
        .filter(|content| content.kind() == ContentKind::Chunk && content.number().index() == 0)
        .nth(1)
        .unwrap()
        .number();
    let epoch = network.viewers[victim].viewer.epoch().unwrap();
    let content = Content::new(
        epoch.stream(),
        ContentKind::Chunk,
        number,
        b"forged"[..].into(),
    );
    let forgery = Message::Relay {
        signature: RelayStatement::new(&content).sign(epoch, &create_identity(forger)),
        content,
        purpose: Purpose::Burst,
    };
    let outcome = network.send_to_viewer(forger, victim, &forgery);
    assert_eq!(outcome, DatagramOutcome::Forged);
    assert!(count_holders_of(&network, forger) > TEAM_SIZE);
    network.run_for(800);
    assert_eq!(network.list_banned_peers().len(), 1);
    assert_eq!(count_holders_of(&network, forger), 0);
}

#[test]
fn match_ends_in_every_rendition() {
    let mut network = LadderNetwork::start(&[CORE], 3, |_| {});
    let (now, state) = (
        network.now,
        MatchState {
            number: MatchNumber(1),
            has_ended: true,
        },
    );
    network.splitters[0].handle_store(now, StoreEvent::RecordStored(DurableRecord::Match(state)));
    network.set_limit(2, 0);
    network.run_for(6_000);
    for node in &network.viewers {
        assert_eq!(node.viewer.get_status().state, ViewerState::Ended);
    }
}

impl LadderNetwork {
    fn start(
        groups: &[(&str, usize, bool)],
        viewer_count: usize,
        configure: impl Fn(&mut SplitterConfig),
    ) -> Self {
        let mut network = Network::create_groups(1, 1, groups, |config| {
            config.ladder =
                Ladder::new(Vec::from_iter(NAMES.map(|name| name.parse().unwrap()))).unwrap();
            config.limits.prefix_join_burst = Some(100);
            configure(config)
        });
        (0..network.splitters.len()).for_each(|index| network.open_links(index));
        network.configure_viewer = |index, config| {
            (config.max_rendition, config.ticket) =
                (NAMES[index % 3].parse().ok(), Some(index.to_string()))
        };
        let mut network = Self {
            network,
            frame_count: 0,
            has_feed: [[true; 3]; 2],
        };
        network.run_for(2_400);
        network.add_viewers(viewer_count);
        network.run_for(4_000);
        network
    }

    fn set_limit(&mut self, index: usize, rendition: usize) {
        (self.viewers[index].viewer).set_max_rendition(NAMES[rendition].parse().ok());
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / FRAME_INTERVAL_MS {
            for (index, rendition) in
                (0..2).flat_map(|index| (0..3).map(move |rendition| (index, rendition)))
            {
                if self.has_feed[index][rendition] && self.is_running(index) {
                    let event = FeedEvent::Media {
                        packets: create_frame(rendition, self.frame_count).into(),
                        is_start_point: self.frame_count.is_multiple_of(FRAMES_PER_KEYFRAME),
                    };
                    let now = self.now;
                    self.splitters[index].handle_rendition_feed(
                        now,
                        RenditionIndex(rendition as u8),
                        event,
                    );
                }
            }
            self.frame_count += 1;
            self.network.run_for(FRAME_INTERVAL_MS);
        }
    }

    /// Asserts that the viewer's output consists of whole frames, byte for byte, and reaches the last second.
    fn list_runs(&self, index: usize) -> Vec<Run> {
        let mut output = Vec::new();
        for event in &self.viewers[index].events {
            if let ViewerEvent::Play { bytes, .. } = event {
                output.extend_from_slice(bytes);
            }
        }
        let (mut runs, mut rest) = (Vec::<Run>::new(), &output[..]);
        while let Some([.., rendition, a, b, c, d]) = rest.get(..PACKET_SIZE) {
            let (rendition, frame) = (
                usize::from(*rendition),
                u32::from_be_bytes([*a, *b, *c, *d]),
            );
            let expected = create_frame(rendition, frame);
            assert!(
                rest.starts_with(&expected) || expected.starts_with(rest),
                "viewer {index}, frame {frame}, after {runs:?}"
            );
            rest = rest.get(expected.len()..).unwrap_or_default();
            match runs.last_mut() {
                Some(run) if (run.rendition, run.frames.end) == (rendition, frame) => {
                    run.frames.end += 1
                }
                _ => runs.push(Run {
                    rendition,
                    frames: frame..frame + 1,
                }),
            }
        }
        assert!(
            runs.last()
                .is_some_and(|run| self.frame_count - run.frames.end < 25),
            "viewer {index}: {runs:?} of {}",
            self.frame_count
        );
        runs
    }

    /// Asserts that the viewer has played each frame once, and has changed renditions only at keyframes.
    fn list_gapless_renditions(&self, index: usize) -> Vec<usize> {
        let runs = self.list_runs(index);
        for [earlier, later] in runs.array_windows() {
            assert!(
                earlier.frames.end == later.frames.start
                    && later.frames.start.is_multiple_of(FRAMES_PER_KEYFRAME),
                "viewer {index}: {runs:?}"
            );
        }
        Vec::from_iter(runs.iter().map(|run| run.rendition))
    }
}

impl Deref for LadderNetwork {
    type Target = Network;

    fn deref(&self) -> &Network {
        &self.network
    }
}

impl DerefMut for LadderNetwork {
    fn deref_mut(&mut self) -> &mut Network {
        &mut self.network
    }
}

/// The codec is unknown, so `random_access_indicator` marks a keyframe. Each packet ends with its own
/// index, `rendition` and `frame`.
fn create_frame(rendition: usize, frame: u32) -> Vec<u8> {
    let (packet_count, mut bytes) = ((rendition + 1) * CHUNK_SIZE / PACKET_SIZE, Vec::new());
    for index in 0..packet_count {
        let counter = ((frame as usize * packet_count + index) % 16) as u8;
        if index == 0 {
            let (pts, is_keyframe) = (
                u64::from(frame) * FRAME_INTERVAL_MS * 90,
                frame.is_multiple_of(FRAMES_PER_KEYFRAME),
            );
            bytes.extend([0x47, 0x41, 0, 0x30 | counter, 1, u8::from(is_keyframe) << 6]);
            bytes.extend(b"\x00\x00\x01\xe0\x00\x00\x80\x80\x05");
            bytes.extend(
                [0x21, pts >> 22, pts >> 14 | 1, pts >> 7, pts << 1 | 1].map(|field| field as u8),
            );
        } else {
            bytes.extend([0x47, 0x01, 0, 0x10 | counter]);
        }
        bytes.resize((index + 1) * PACKET_SIZE - 6, 0xff);
        bytes.extend([index as u8, rendition as u8]);
        bytes.extend(frame.to_be_bytes());
    }
    bytes
}
