//! No valid proof is lost between its report and the ban.

use std::sync::Arc;

use proofcast_cluster::records::RecordInput;
use proofcast_proto::{AccountId, PeerId};

use super::group::{Group, get_carrier_address};
use crate::admission::AdmissionInput;
use crate::config::SplitterConfig;
use crate::event::BanKey;
use crate::message::Report;
use crate::test_support::{create_config, create_proof};

/// Every ticket names one account.
fn create_ticketed_group() -> Group {
    Group::with_config(SplitterConfig {
        ticket_verifier: Some(Arc::new(|_, _| Ok(AccountId([1; 32])))),
        ..create_config(0)
    })
}

fn send_proof(group: &mut Group, reporter: PeerId, forger_seed: u8) {
    let session = group.members().find_record(reporter).unwrap().session;
    let report = Report::Proof(create_proof(forger_seed).to_bytes().into(), None);
    group.handle_input(AdmissionInput::Report(session, report));
}

#[test]
fn proof_against_a_member_of_another_ticketed_group_bans_it_and_its_account() {
    let [mut group, mut other_group] = [(); 2].map(|()| create_ticketed_group());
    let (forger, address) = (create_proof(1).accused, get_carrier_address(1));
    let reporter = group.join_viewer(address).unwrap();
    assert!(other_group.join_identity(forger, address));
    send_proof(&mut group, reporter, 1);
    group.run_ticks(1);
    assert_eq!(group.count_bans(), 1);

    let keys = vec![BanKey {
        peer_id: forger,
        account: None,
        is_pardon: false,
    }];
    assert!(other_group.join_viewer(address).is_some());
    other_group.handle_input(AdmissionInput::Record(RecordInput::BansStored {
        keys,
        has_members: true,
    }));
    assert_eq!(other_group.members().member_count(), 0);
    assert_eq!(other_group.join_viewer(address), None);
}

#[test]
fn queued_proofs_are_checked_after_their_reporter_has_left() {
    let mut group = Group::new(true);
    let reporter = group.join_viewer(get_carrier_address(1)).unwrap();
    // More than one tick checks, so some are still queued when the first tick prunes the reporters.
    (1..=40).for_each(|seed| send_proof(&mut group, reporter, seed));
    group.remove_viewer(reporter);
    group.run_ticks(20);
    assert_eq!(group.count_bans(), 40);
}
