use proofcast_cluster::CandidateStatus;
use proofcast_proto::wire::EpochStart;
use proofcast_proto::{BlockId, Epoch, EpochCertificate, Revocation};

use super::*;
use crate::admission::MemberTable;
use crate::group_addresses::GroupAddresses;
use crate::server_message::Update;
use crate::status::ProcessState;
use crate::test_support::{create_config, create_root_key};

/// Three processes without viewers or media. A lower index has started earlier.
struct Group {
    now: Time,
    clusters: [Cluster; 3],
    /// Of every process. It has an epoch and the timeline.
    sealer: SealerMonitor,
    revocations: RevocationList,
    /// Whether beacons cross the partitions, as they do a link that is only too full for TCP.
    delivers_beacons: bool,
}

impl Group {
    fn start() -> Self {
        let clusters = [0, 1, 2].map(|index| {
            Cluster::new(
                Time::ZERO - millis(20 * (2 - index as u64)),
                create_config(index),
                [index as u8; 32],
            )
        });
        let mut sealer = SealerMonitor::default();
        sealer.handle_status(CandidateStatus {
            max_epoch: Some(Epoch(u32::MAX)),
            has_current_timeline: true,
            ..CandidateStatus::default()
        });
        Self {
            now: Time::ZERO,
            clusters,
            sealer,
            delivers_beacons: false,
            revocations: RevocationList::new(create_config(0).stream),
        }
    }

    /// Runs for 3 s in which only processes with equal `sides` hear each other, and returns the active ones.
    fn run_partitioned(&mut self, sides: [u8; 3], has_bans: bool) -> Vec<usize> {
        self.run_ticks(300, sides, has_bans)
    }

    fn run_ticks(&mut self, tick_count: usize, sides: [u8; 3], has_bans: bool) -> Vec<usize> {
        let mut outbox = Outbox::new(&create_config(0), 0);
        let local = LocalState {
            has_bans,
            is_certificate_expired: false,
            member_count: 0,
            follower_count: 0,
            member_heard_at: None,
            sealer: &self.sealer,
            revocations: &self.revocations,
        };
        for sender in (0..tick_count).flat_map(|_| 0..3) {
            self.now = self.now + millis(if sender == 0 { 10 } else { 0 });
            let now = self.now;
            // All processes decide before any hears of another's decision.
            for cluster in self.clusters.iter_mut().filter(|_| sender == 0) {
                if cluster.handle_tick(now, local, &MemberTable::default(), &mut outbox) {
                    cluster.become_active(now, start_epoch(now, cluster), &mut outbox);
                }
            }
            if self.delivers_beacons {
                deliver_beacons(now, &mut self.clusters, sender, local);
            }
            for receiver in
                (0..3).filter(|index| *index != sender && sides[*index] == sides[sender])
            {
                let heartbeat = create_heartbeat(now, &self.clusters[sender], local);
                let cluster = &mut self.clusters[receiver];
                if let Some(epoch) = cluster.find_new_leader(now, &heartbeat, local) {
                    cluster.become_standby(now, epoch, &mut outbox);
                }
                cluster.handle_heartbeat(now, sender, heartbeat);
            }
        }
        (0..3)
            .filter(|index| self.clusters[*index].role().is_active())
            .collect()
    }

    fn list_takeover_counts(&self) -> [u64; 3] {
        self.clusters.each_ref().map(Cluster::takeover_count)
    }

    fn list_epochs(&self) -> [u32; 3] {
        self.clusters
            .each_ref()
            .map(|cluster| cluster.role().epoch().unwrap().number().0)
    }
}

/// Returns the epoch that the sealer of `cluster` would start: the next from 100 on with its residue.
fn start_epoch(now: Time, cluster: &Cluster) -> ServedEpoch {
    let (config, previous) = (
        &cluster.config,
        cluster.role().epoch().map(VerifiedEpoch::certificate),
    );
    let highest = previous
        .map(|certificate| certificate.epoch)
        .max(cluster.rival_epoch());
    let number = ((100 + config.server_index as u32..).step_by(3).map(Epoch))
        .find(|epoch| Some(*epoch) > highest)
        .unwrap();
    let certificate = EpochCertificate::issue(
        config.stream,
        &config.key,
        config.certificate.clone(),
        number,
        previous.map_or(number, |certificate| certificate.lineage),
        config.key.public_key(),
    );
    let epoch = certificate.verify(config.stream).unwrap();
    let start = EpochStart::sign(now, &epoch, &config.key, BlockId::new(number, 0), 0);
    ServedEpoch::new(
        now,
        start.certificate.verify(config.stream).unwrap(),
        start,
        Default::default(),
    )
}

fn deliver_beacons(now: Time, clusters: &mut [Cluster], sender: usize, local: LocalState) {
    let local = LocalState {
        member_count: 1,
        member_heard_at: Some(now),
        ..local
    };
    let servers = clusters[sender].config.servers.clone();
    let mut outbox = Outbox::new(&clusters[sender].config, 0);
    clusters[sender].send_beacons(
        now,
        local,
        &GroupAddresses::new(servers, sender),
        &mut outbox,
    );
    for index in clusters[sender].config.list_other_servers() {
        let key = clusters[index].config.key.public_key();
        clusters[sender].beacons.record_server_key(index, key);
    }
    while let Some(ShardInput::SendBeacon(..)) = outbox.poll_shard_input() {
        let epoch = clusters[sender].role().epoch().unwrap().number();
        for cluster in &mut *clusters {
            cluster.handle_beacon(now, epoch);
        }
    }
}

fn create_heartbeat(now: Time, cluster: &Cluster, local: LocalState) -> Heartbeat {
    Heartbeat {
        candidacy: cluster.create_candidacy(now, local),
        state: ProcessState::default(),
        contact: cluster.create_contact_report(now, local),
        is_catching_up: false,
        active: cluster.role().as_active().map(|active| ActiveState {
            certificate: active.epoch().certificate().clone(),
            sent_at: now,
            delivered_position: 0,
            heard_indices: Vec::new(),
            open_team_count: 1,
            heard_viewer_count: 0,
            successor_index: cluster.successor_index(),
            is_draining: false,
        }),
    }
}

#[test]
fn oldest_process_becomes_active_once_the_bans_are_loaded() {
    let mut group = Group::start();
    assert!(group.run_partitioned([0, 0, 0], false).is_empty());
    assert_eq!(group.run_partitioned([0, 0, 0], true), [0]);
    assert_eq!(group.list_epochs(), [100; 3]);
}

#[test]
fn partitioned_processes_never_share_an_epoch_and_the_highest_one_survives() {
    let mut group = Group::start();
    group.run_partitioned([0, 0, 0], true);
    assert_eq!(group.run_partitioned([0, 1, 1], true), [0, 1]);
    assert_eq!(group.run_partitioned([0, 1, 2], true), [0, 1, 2]);
    assert_eq!(group.list_epochs(), [100, 101, 102]);
    assert_eq!(group.run_partitioned([0, 0, 0], true), [2]);
    assert_eq!(group.list_epochs(), [102; 3]);
}

#[test]
fn standby_replaces_a_live_leader_whose_key_is_revoked() {
    let mut group = Group::start();
    group.run_partitioned([0, 0, 0], true);
    let revocation = Revocation::issue(&create_root_key(), create_config(0).key.public_key());
    group.revocations.insert_revocation(revocation);
    assert_eq!(group.run_partitioned([0, 0, 0], true), [1]);
}

#[test]
fn leader_whose_heartbeats_are_lost_is_replaced_only_once_its_beacons_stop() {
    let mut group = Group::start();
    group.delivers_beacons = true;
    group.run_partitioned([0, 0, 0], true);
    assert_eq!(group.run_partitioned([0, 1, 1], true), [0]);
    group.delivers_beacons = false;
    assert_eq!(group.run_ticks(45, [0, 1, 1], true), [0, 1]);
}

#[test]
fn new_standby_without_members_takes_over_only_after_the_discovery_timeout() {
    let mut group = Group::start();
    group.run_partitioned([0, 0, 0], true);
    group.clusters[2] = Cluster::new(group.now, create_config(2), [9; 32]);
    // Process 2 hears the leader for 100 ms, gets no snapshot, and never hears process 1.
    assert_eq!(group.run_ticks(10, [0, 1, 0], true), [0]);
    assert_eq!(group.run_ticks(130, [0, 1, 2], true), [0, 1]);
    assert_eq!(group.run_ticks(20, [0, 1, 2], true), [0, 1, 2]);
}

#[test]
fn only_the_older_standby_takes_over_just_after_the_other_has_restarted() {
    for is_handover in [true, false] {
        let mut group = Group::start();
        group.run_partitioned([0, 0, 0], true);
        group.clusters[1] = Cluster::new(group.now, create_config(1), [9; 32]);
        group.run_ticks(10, [0, 0, 0], true);
        for cluster in &mut group.clusters[1..] {
            let snapshot = [Update::TeamCount(0), Update::SnapshotEnd];
            for (sequence, update) in (0..).zip(snapshot) {
                cluster.handle_update(group.now, Epoch(100), sequence, update);
            }
        }
        if is_handover {
            group.clusters[0].begin_shutdown(group.now, &mut Outbox::new(&create_config(0), 0));
        }
        group.run_partitioned([u8::from(!is_handover), 0, 0], true);
        assert_eq!(group.list_takeover_counts(), [0, 0, 1], "{is_handover}");
    }
}

#[test]
fn larger_lineage_stays_active_between_two_rounds_of_pings() {
    let mut group = Group::start();
    assert_eq!(group.run_ticks(600, [0, 1, 1], true), [0, 1]);
    let now = group.now;
    let [large, small] = [(32, 400), (1, 0)].map(|(count, silence_ms)| LocalState {
        has_bans: true,
        is_certificate_expired: false,
        member_count: count,
        follower_count: count,
        member_heard_at: Some(now - millis(silence_ms)),
        sealer: &group.sealer,
        revocations: &group.revocations,
    });
    let steps_down = [(0, large, small), (1, small, large)].map(|(index, own, other)| {
        let sender = &group.clusters[1 - index];
        let mut heartbeat = create_heartbeat(now, sender, other);
        heartbeat.active.as_mut().unwrap().heard_viewer_count =
            sender.count_heard_viewers(now, other);
        group.clusters[index]
            .find_new_leader(now, &heartbeat, own)
            .is_some()
    });
    assert_eq!(steps_down, [false, true]);
}
