//! No sequence of messages from an edge panics a core node, ends its match, or adds a record other than
//! the ban of an identity with a valid proof.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use proofcast_fuzz::network::Network;
use proofcast_fuzz::split_records;
use proofcast_node::report::FigureReceiver;
use proofcast_proto::{Epoch, Proof, PublicKey, Time};
use proofcast_server::Splitter;
use proofcast_splitter::{DurableRecord, ServerEvent, SplitterConfig, SplitterEvent, StoreEvent};

/// Below the gap that a splitter takes for a pause of its own process.
const STEP: Duration = Duration::from_millis(100);

/// Has the root key of the recorded broadcast, so that the seeds' certificates verify.
static CONFIG: LazyLock<SplitterConfig> = LazyLock::new(|| {
    let mut network = Network::create_site(&[("main", 1, true), ("edge", 1, false)]);
    network.splitter_configs.remove(0)
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut now, mut datagram) = (Time::ZERO, Vec::new());
    let mut core = Splitter::new(now, CONFIG.clone(), [0; 32]).expect("the config is valid");
    core.handle_store(now, StoreEvent::BansLoaded { read_at: now });
    core.handle_store(now, StoreEvent::EpochsReserved(Epoch(1)));
    for bytes in split_records(bytes) {
        let key = PublicKey([9; 32]);
        core.handle_server(now, 1, ServerEvent::Message { key, bytes });
        FigureReceiver::default().accept_message("edge", bytes);
        core.handle_timeout(now);
        while core.poll_transmit(now, &mut datagram).is_some() {}
        while let Some(event) = core.poll_event() {
            match event {
                SplitterEvent::CommitBan(ban)
                | SplitterEvent::MergeRecord(DurableRecord::Ban(ban)) => {
                    let proof = Proof::from_bytes(&ban.proof).expect("the ban has a proof");
                    let verdict = proof.verify(CONFIG.stream).expect("the proof is valid");
                    assert_eq!(
                        (verdict.guilty_peer, None),
                        (ban.key.peer_id, ban.key.account)
                    );
                }
                SplitterEvent::MergeRecord(record) => {
                    assert!(matches!(record, DurableRecord::BanHolder(_)), "{record:?}")
                }
                _ => {}
            }
        }
        assert!(!core.get_status(now).group.match_state.has_ended);
        now = now + STEP;
    }
});
