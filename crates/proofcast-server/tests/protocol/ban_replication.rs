//! Every ban that a process learns goes to the store, with its proof if any process has it.

use std::collections::BTreeMap;

use proofcast_cluster::Channel;
use proofcast_proto::*;
use proofcast_splitter::{Ban, BanKey, DurableRecord, Limits, SplitterEvent, StoreEvent};

use crate::network::*;

#[test]
fn standby_passes_replicated_bans_and_their_proofs_to_the_store_once() {
    let mut network = Network::create(1, 1, 0, &Limits::default());
    // More proofs than one reply holds, and one ban whose proof no process has.
    let mut bans = Vec::from_iter((0..100).map(create_ban));
    bans[50].proof.clear();
    for ban in &bans {
        network.splitters[0].handle_store(network.now, StoreEvent::BansStored(vec![ban.key]));
        network.splitters[0].handle_store(
            network.now,
            StoreEvent::ProofStored {
                peer_id: ban.key.peer_id,
                proof: ban.proof.clone(),
            },
        );
    }
    let merged_bans = reconnect_servers(&mut network).into_iter();
    let last_by_peer = BTreeMap::from_iter(merged_bans.map(|ban| (ban.key.peer_id, ban)));
    assert_eq!(Vec::from_iter(last_by_peer.into_values()), bans);
    assert_eq!(reconnect_servers(&mut network), []);
}

#[test]
fn account_and_proof_are_added_to_a_known_ban() {
    let mut network = Network::create(1, 1, 0, &Limits::default());
    let ban = create_ban(1);
    network.splitters[0].handle_store(
        network.now,
        StoreEvent::RecordRecovered(DurableRecord::Ban(ban.clone())),
    );
    let key_without_account = BanKey {
        account: None,
        ..ban.key
    };
    for splitter in &mut network.splitters {
        splitter.handle_store(
            network.now,
            StoreEvent::BansStored(vec![key_without_account]),
        );
    }
    assert_eq!(reconnect_servers(&mut network), std::slice::from_ref(&ban));

    let (now, splitter) = (network.now, &mut network.splitters[0]);
    assert_eq!(splitter.get_status(now).group.pending_ban_count, 1);
    splitter.handle_store(now, StoreEvent::BansStored(vec![ban.key]));
    assert_eq!(splitter.get_status(now).group.pending_ban_count, 0);
}

#[test]
fn pardon_reaches_a_standby_without_the_store_at_once_or_after_a_partition() {
    for is_partitioned in [false, true] {
        let mut network = Network::create(1, 1, 0, &Limits::default());
        let pardon = BanKey {
            is_pardon: true,
            ..create_ban(1).key
        };
        network.splitters[0].handle_store(network.now, StoreEvent::BansStored(vec![pardon]));
        let merged_bans = match is_partitioned {
            true => reconnect_servers(&mut network),
            false => collect_merged_bans(&mut network),
        };
        assert_eq!(merged_bans, [pardon.into()]);
        assert_eq!(reconnect_servers(&mut network), []);
    }
}

fn create_ban(number: u8) -> Ban {
    Ban {
        key: BanKey {
            peer_id: PublicKey([number; 32]),
            account: Some(AccountId([number; 32])),
            is_pardon: false,
        },
        proof: vec![number; 1_400].into(),
        banned_at_unix_ms: None,
    }
}

/// Interrupts the heartbeats, and returns the bans that either process merges after they resume.
fn reconnect_servers(network: &mut Network) -> Vec<Ban> {
    network.drops_server_messages = true;
    network.run_for(250);
    network.drops_server_messages = false;
    collect_merged_bans(network)
}

fn collect_merged_bans(network: &mut Network) -> Vec<Ban> {
    network.run_for(200);
    let events = network.splitter_events.drain(..);
    let bans = events.filter_map(|event| match event {
        SplitterEvent::MergeRecord(DurableRecord::Ban(ban)) => Some(ban),
        _ => None,
    });
    bans.collect()
}

#[test]
fn core_nodes_that_resume_together_send_a_few_record_messages_per_link() {
    use std::sync::atomic::{AtomicUsize, Ordering};
    static MESSAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let names = Vec::from_iter((0..12).map(|index| format!("group-{index:02}")));
    let groups = Vec::from_iter(names.iter().map(|name| (name.as_str(), 2, true)));
    let mut network = Network::create_site(&groups);
    network.run_for(500);
    network.is_envelope_dropped = |envelope| {
        if let Some((Channel::Records, _)) = Channel::split_envelope(envelope) {
            MESSAGE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        false
    };
    network.now = network.now + proofcast_proto::millis(2_000);
    network.run_for(200);
    let message_count = MESSAGE_COUNT.load(Ordering::Relaxed);
    assert!(message_count <= 24 * 23 * 15, "{message_count}");
}
