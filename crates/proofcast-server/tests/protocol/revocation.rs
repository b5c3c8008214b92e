//! What the holder of a stolen splitter key can no longer do.

use std::num::NonZeroU64;

use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::{
    Certificate, DatagramOutcome, Epoch, EpochCertificate, Revocation, Role, SecretKey,
    VerifiedEpoch,
};
use proofcast_splitter::{Command, DurableRecord, SplitterRole, StoreEvent};
use proofcast_viewer::ViewerEvent;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::{Network, TEAM_SIZE, create_identity, create_takeover_segment};
use crate::streams::create_proof;

const ROOT: u8 = 1;
const STOLEN: u8 = 2;

#[test]
fn viewers_leave_an_active_splitter_that_ignores_its_revocation() {
    let mut network = Network::start();
    let key = get_epoch(&network, 0).certificate().splitter.subject;
    network.drops_server_messages = true;
    network.splitters[1].handle_store(
        network.now,
        create_store_event(Revocation::issue(&create_key(ROOT), key)),
    );
    network.run_for(2_000);
    network.active_index = 1;
    network.add_viewers(1);
    network.run_for(2_000);
    for index in 0..=TEAM_SIZE {
        assert!(
            network.viewers[index]
                .events
                .contains(&ViewerEvent::KeyRevoked(key))
        );
        assert_ne!(
            get_epoch(&network, index).certificate().splitter.subject,
            key
        );
        network.assert_playback(index);
    }
    assert_eq!(network.list_banned_peers(), []);
}

#[test]
fn standby_replaces_a_live_leader_whose_key_is_revoked() {
    let mut network = Network::start();
    let revocation = Revocation::issue(&create_key(ROOT), network.splitter_keys[0]);
    network.splitters[1].handle_store(network.now, create_store_event(revocation));
    network.run_for(100);
    assert_eq!(
        network.splitters[1].get_status(network.now).role,
        SplitterRole::Active
    );
}

#[test]
fn viewer_plays_no_later_block_of_a_key_that_the_root_key_revoked() {
    let mut network = Network::start();
    let key = get_epoch(&network, 0).certificate().splitter.subject;
    let last_block = network.list_blocks()[0].0;
    for (index, issuer) in [ROOT, STOLEN].into_iter().enumerate() {
        let revocation = Box::new(Revocation::issue(&create_key(issuer), key));
        network.send_as_splitter(index, &Message::Signal(Signal::Revocation(revocation)));
    }
    network.run_for(3_000);
    assert!(!network.viewers[0].events.iter().any(
        |event| matches!(event, ViewerEvent::Play { number, .. } if number.block() > last_block)
    ));
    network.assert_playback(1);
}

#[test]
fn viewer_returns_from_the_highest_epoch_of_a_revoked_key_and_never_follows_it_again() {
    let mut network = Network::start();
    // Otherwise the viewer would make the splitters follow the stolen key too.
    network.is_dropped =
        |datagram| matches!(datagram.message, Message::Signal(Signal::Superseded(_)));
    let honest_epoch = get_epoch(&network, 0).number();
    let certificate = create_stolen_epoch(&network, None).certificate().clone();
    let (session_key, epoch) = (
        network.viewers[0].session_key,
        certificate.verify(network.stream).unwrap(),
    );
    // The thief first silences the viewer's splitter.
    let is_dropped = std::mem::replace(&mut network.is_dropped, |datagram| {
        datagram.destination == crate::network::get_viewer_address(0)
    });
    network.run_for(300);
    network.is_dropped = is_dropped;
    let takeover = create_takeover_segment(&session_key, &create_key(STOLEN), &epoch, network.now);
    assert_eq!(
        network.send_as_splitter(0, &takeover),
        DatagramOutcome::Accepted
    );
    network.run_for(20);
    assert_ne!(get_epoch(&network, 0).number(), honest_epoch);

    revoke_stolen_key(&mut network);
    network.run_for(4_000);
    assert_eq!(
        network.send_as_splitter(0, &takeover),
        DatagramOutcome::Ignored
    );
    let notice = Message::Signal(Signal::Superseded(Box::new(certificate)));
    assert_eq!(
        network.send_to_splitter(1, 0, &notice),
        DatagramOutcome::Accepted
    );
    let status = network.splitters[0].get_status(network.now);
    assert_eq!(
        (status.role, status.epoch),
        (SplitterRole::Active, honest_epoch)
    );
    assert_eq!(get_epoch(&network, 0).number(), honest_epoch);
    network.assert_playback(0);
}

#[test]
fn shown_epoch_is_exceeded_only_until_its_certificate_expires() {
    for (seconds, expected) in [(999, true), (1_001, false)] {
        let mut network = Network::start();
        network.splitters[0].handle_command(network.now, Command::SetUnixTime { seconds });
        let signal = Signal::Superseded(Box::new(create_next_epoch(
            &network,
            NonZeroU64::new(1_000),
        )));
        network.send_to_splitter(0, 0, &Message::Signal(signal));
        assert_eq!(changes_epoch(&mut network), expected);
    }
}

#[test]
fn highest_epoch_that_a_viewer_shows_prevents_no_election() {
    let mut network = Network::start();
    let certificate = create_stolen_epoch(&network, None).certificate().clone();
    network.send_to_splitter(
        0,
        0,
        &Message::Signal(Signal::Superseded(Box::new(certificate))),
    );
    network.run_for(1_000);
    network.active_index = 1;
    network.run_for(2_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn forged_certificates_share_one_budget_and_do_not_displace_a_genuine_one() {
    let mut network = Network::start();
    let genuine = create_next_epoch(&network, None);
    let forged = EpochCertificate {
        epoch: Epoch(u32::MAX - 1),
        ..genuine.clone()
    };
    let [genuine, forged] = [genuine, forged]
        .map(|certificate| Message::Signal(Signal::Superseded(Box::new(certificate))));
    let mut verified_count = 0;
    // Each member stays within its own message budget.
    for _ in 0..100 {
        network.run_for(20);
        for sender in 1..TEAM_SIZE {
            let outcome = network.send_to_splitter(sender, 0, &forged);
            verified_count += usize::from(outcome == DatagramOutcome::Accepted);
        }
    }
    assert!(
        verified_count <= 250,
        "{verified_count} certificates in 2 s"
    );
    network.send_to_splitter(0, 0, &genuine);
    assert!(changes_epoch(&mut network));
}

#[test]
fn proof_under_a_revoked_or_expired_key_verifies_but_bans_nobody() {
    let mut network = Network::start();
    let epoch = create_stolen_epoch(&network, NonZeroU64::new(1_000));
    for (accused_index, unix_time_s, is_revoked) in
        [(1, 999, false), (2, 1_001, false), (3, 999, true)]
    {
        network.splitters[0].handle_command(
            network.now,
            Command::SetUnixTime {
                seconds: unix_time_s,
            },
        );
        if is_revoked {
            revoke_stolen_key(&mut network);
        }
        let proof = create_proof(&epoch, accused_index);
        assert!(proof.verify(network.stream).is_ok());
        assert!((network.viewers[0].viewer).send_report(network.now, proof.to_bytes().into()));
        network.run_for(300);
        assert_eq!(
            network.list_banned_peers(),
            [create_identity(1).public_key()]
        );
    }
}

#[test]
fn revocation_of_an_ordinary_viewer_does_not_expel_it() {
    let mut network = Network::start();
    let revocation = Revocation::issue(&create_key(ROOT), create_identity(0).public_key());
    network.splitters[0].handle_store(network.now, create_store_event(revocation));
    network.run_for(2_000);
    network.assert_playback(0);
}

fn create_store_event(revocation: Revocation) -> StoreEvent {
    StoreEvent::RecordStored(DurableRecord::Revocation(revocation))
}

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes(&[seed; 32])
}

fn get_epoch(network: &Network, viewer_index: usize) -> &VerifiedEpoch {
    network.viewers[viewer_index].viewer.epoch().unwrap()
}

/// Returns the last possible epoch of the network's lineage.
fn create_stolen_epoch(network: &Network, expiry: Option<NonZeroU64>) -> VerifiedEpoch {
    let key = create_key(STOLEN);
    let splitter =
        Certificate::issue_with_expiry(&create_key(ROOT), Role::Splitter, key.public_key(), expiry);
    let lineage = get_epoch(network, 0).certificate().lineage;
    EpochCertificate::issue(
        network.stream,
        &key,
        splitter,
        Epoch(u32::MAX),
        lineage,
        key.public_key(),
    )
    .verify(network.stream)
    .unwrap()
}

/// Returns the genuine certificate of an epoch above the current one, which the sealer can exceed.
fn create_next_epoch(network: &Network, expiry: Option<NonZeroU64>) -> EpochCertificate {
    let (key, stolen) = (create_key(STOLEN), create_stolen_epoch(network, expiry));
    let EpochCertificate {
        splitter, lineage, ..
    } = stolen.certificate().clone();
    let epoch = Epoch(get_epoch(network, 0).number().0 + 10);
    EpochCertificate::issue(
        network.stream,
        &key,
        splitter,
        epoch,
        lineage,
        key.public_key(),
    )
}

fn changes_epoch(network: &mut Network) -> bool {
    let epoch = network.splitters[0].get_status(network.now).epoch;
    network.run_for(2_000);
    network.splitters[0].get_status(network.now).epoch.0 > epoch.0 + 10
}

fn revoke_stolen_key(network: &mut Network) {
    let revocation = Revocation::issue(&create_key(ROOT), create_key(STOLEN).public_key());
    for splitter in &mut network.splitters {
        splitter.handle_store(network.now, create_store_event(revocation));
    }
}
