use proofcast_proto::Revocation;

use super::*;
use crate::status::ProcessState;
use crate::test_support::{create_config, create_root_key};

/// Three processes without viewers or media. A lower index has started earlier.
struct Group {
    now: Time,
    clusters: [Cluster; 3],
    ingest: Ingest,
    revocations: RevocationList,
}

impl Group {
    fn start() -> Self {
        let clusters = [0, 1, 2].map(|index| {
            let mut cluster = Cluster::new(
                Time::ZERO + millis(index as u64),
                create_config(index),
                [index as u8; 32],
            );
            cluster.handle_epochs_reserved(Epoch(100));
            cluster
        });
        Self {
            now: Time::ZERO,
            clusters,
            ingest: Ingest::new(),
            revocations: RevocationList::new(create_config(0).stream),
        }
    }

    /// Runs for 3 s in which only processes with equal `sides` hear each other, and returns the active ones.
    fn run_partitioned(&mut self, sides: [u8; 3], has_bans: bool) -> Vec<usize> {
        let mut outbox = Outbox::new(&create_config(0), 0);
        let local = LocalState {
            has_bans,
            is_certificate_expired: false,
            member_count: 0,
            member_heard_at: None,
            ingest: &self.ingest,
            revocations: &self.revocations,
        };
        for sender in (0..900).map(|step| step % 3) {
            self.now = self.now + millis(if sender == 0 { 10 } else { 0 });
            let (now, cluster) = (self.now, &mut self.clusters[sender]);
            if let Some(epoch) = cluster.handle_tick(now, local, std::iter::empty(), &mut outbox) {
                cluster.become_active(now, epoch, self.ingest.timeline(), &mut outbox);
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

    fn list_epochs(&self) -> [u32; 3] {
        self.clusters
            .each_ref()
            .map(|cluster| cluster.role().epoch().unwrap().number().0)
    }
}

fn create_heartbeat(now: Time, cluster: &Cluster, local: LocalState) -> Heartbeat {
    Heartbeat {
        candidacy: cluster.create_candidacy(now, local),
        state: ProcessState::default(),
        active: cluster.role().as_active().map(|active| ActiveState {
            certificate: active.epoch().certificate().clone(),
            sent_at: now,
            delivered_position: 0,
            heard_servers: Vec::new(),
            open_team_count: 1,
            heard_viewer_count: 0,
            is_shutting_down: false,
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
