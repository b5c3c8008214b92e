//! A gateway can alter, replay and omit every message between a tab and a splitter, and has the session key.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::{
    ConnectionEvent, DurableRecord, Limits, ServerEvent, SplitterEvent, StoreEvent,
};
use proofcast_viewer::{ControlEvent, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol};

use crate::network::*;

const CONNECTION: ConnectionId = ConnectionId(1);
const UNIX_TIME_S: u64 = 1_800_000_000;
const ROOT_SEED: u8 = 1;
const STOLEN_SEED: u8 = 2;

/// A tab that has sent `join` on [`CONNECTION`].
struct Tab {
    viewer: Viewer,
    join: Bytes,
}

impl Tab {
    fn new(network: &Network, seed: u8) -> Self {
        let addresses = vec![get_splitter_address(0)];
        let config = ViewerConfig::new(network.stream, addresses, create_identity(0));
        let mut viewer = Viewer::new(Time::ZERO, config, [seed; 32]);
        viewer.require_signed_welcomes();
        viewer.set_unix_time(UNIX_TIME_S);
        viewer.handle_timeout(Time::ZERO);
        viewer.handle_control(Time::ZERO, CONNECTION, ControlEvent::Opened);
        let join = std::iter::from_fn(|| viewer.poll_event()).find_map(|event| match event {
            ViewerEvent::SendControl { message, .. } => Some(message),
            _ => None,
        });
        Self {
            viewer,
            join: join.unwrap(),
        }
    }

    /// Returns whether the tab has taken anything from the welcome in `replies`.
    fn accepts_replies(&mut self, replies: &[SplitterMessage]) -> bool {
        for bytes in replies.iter().map(encode_message) {
            (self.viewer).handle_control(Time::ZERO, CONNECTION, ControlEvent::Message(&bytes));
        }
        self.has_followed_epoch()
    }

    fn accepts_takeover(&mut self, session_key: &[u8; 32], epoch: &VerifiedEpoch) -> bool {
        let message =
            create_takeover_segment(session_key, &create_key(STOLEN_SEED), epoch, Time::ZERO);
        let mut bytes = Vec::new();
        Link::to_viewer(session_key).seal(Origin::Splitter, &message, &mut bytes);
        // By then the gateway has kept the tab's own splitter silent for long enough.
        let now = Time::ZERO + std::time::Duration::from_millis(300);
        (self.viewer).handle_datagram(now, get_splitter_address(0), &bytes);
        self.has_followed_epoch()
    }

    fn has_followed_epoch(&mut self) -> bool {
        use ViewerEvent::{EpochChanged, Joined, StartupHeader};
        let events = Vec::from_iter(std::iter::from_fn(|| self.viewer.poll_event()));
        (events.iter()).any(|event| {
            matches!(
                event,
                Joined { .. } | EpochChanged { .. } | StartupHeader(_)
            )
        })
    }
}

#[test]
fn tabs_join_and_follow_a_takeover() {
    let mut network = create_network();
    // The second tab's join waits for the end of the takeover.
    for index in 0..2 {
        network.active_index = index;
        network.add_viewers(1);
        network.viewers[index].viewer.require_signed_welcomes();
        network.viewers[index].viewer.set_unix_time(UNIX_TIME_S);
        network.run_for(5_000);
    }
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        assert!(
            !(node.events.iter()).any(|event| matches!(event, ViewerEvent::WelcomeRejected(_)))
        );
    }
}

#[test]
fn tab_rejects_a_welcome_with_any_altered_byte() {
    let mut network = create_network();
    let mut tab = Tab::new(&network, 1);
    let mut replies = send_join(&mut network, &tab.join);
    assert!(tab.accepts_replies(&replies));
    let genuine = replies.pop().unwrap();
    for index in 0..encode_message(&genuine).len() {
        let mut bytes = encode_message(&genuine).to_vec();
        bytes[index] ^= 1;
        // Fills the fields that follow an altered length.
        bytes.extend([0; 16]);
        if let Ok(altered) = decode_message::<SplitterMessage>(&bytes) {
            let replies = [&replies[..], &[altered]].concat();
            assert!(
                !Tab::new(&network, 1).accepts_replies(&replies),
                "byte {index}"
            );
        }
    }
}

#[test]
fn tab_rejects_a_welcome_without_its_signature() {
    let mut network = create_network();
    let mut tab = Tab::new(&network, 1);
    let welcome = send_join(&mut network, &tab.join).pop().unwrap();
    assert!(!tab.accepts_replies(&[welcome]));
}

#[test]
fn tab_rejects_the_recorded_welcome_of_an_earlier_join() {
    let mut network = create_network();
    let [earlier, mut later] = [1, 2].map(|seed| Tab::new(&network, seed));
    assert!(!later.accepts_replies(&send_join(&mut network, &earlier.join)));
}

#[test]
fn tab_rejects_the_welcome_of_an_altered_join() {
    let mut network = create_network();
    let mut tab = Tab::new(&network, 1);
    let Ok(ViewerMessage::Join(mut join)) = decode_message(&tab.join) else {
        panic!("the tab's first message is no join");
    };

    join.max_peer_count = Some(8);
    let altered = encode_message(&ViewerMessage::Join(join));
    assert!(!tab.accepts_replies(&send_join(&mut network, &altered)));
}

#[test]
fn tab_rejects_a_welcome_whose_revocations_are_withheld() {
    let mut network = create_network();
    revoke_stolen_key(&mut network);
    let mut tab = Tab::new(&network, 1);
    let mut replies = send_join(&mut network, &tab.join);
    assert!(tab.accepts_replies(&replies));
    replies.retain(|reply| !matches!(reply, SplitterMessage::Revocation(_)));
    assert!(!Tab::new(&network, 1).accepts_replies(&replies));
}

#[test]
fn expired_key_can_neither_welcome_a_tab_nor_take_it_over() {
    for (expiry_s, expected) in [(UNIX_TIME_S + 1, true), (UNIX_TIME_S - 1, false)] {
        let mut network = create_network();
        let mut tab = Tab::new(&network, 1);
        let replies = send_join(&mut network, &tab.join);
        let welcome = forge_welcome(&network, &replies, expiry_s);
        assert_eq!(accepts_forged_welcome(&network, &welcome), expected);
        assert!(tab.accepts_replies(&replies));
        assert_eq!(
            tab.accepts_takeover(
                &welcome.session_key,
                &welcome.epoch.certificate.verify(network.stream).unwrap()
            ),
            expected
        );
    }
}

/// Known issue: a viewer learns revocations only from the splitters that it reaches.
#[test]
#[should_panic(expected = "a new tab follows a revoked key")]
fn revoked_key_cannot_welcome_a_tab_that_reaches_no_honest_splitter() {
    let mut network = create_network();
    revoke_stolen_key(&mut network);
    let join = Tab::new(&network, 1).join;
    let replies = send_join(&mut network, &join);
    let welcome = forge_welcome(&network, &replies, u64::MAX);
    assert!(
        !accepts_forged_welcome(&network, &welcome),
        "a new tab follows a revoked key"
    );
}

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes(&[seed; 32])
}

fn create_network() -> Network {
    let mut network = Network::create(ROOT_SEED, 1, 0, &Limits::default());
    network.run_for(3_000);
    network
}

fn revoke_stolen_key(network: &mut Network) {
    let revocation =
        Revocation::issue(&create_key(ROOT_SEED), create_key(STOLEN_SEED).public_key());
    let event = StoreEvent::RecordStored(DurableRecord::Revocation(revocation));
    network.splitters[0].handle_store(network.now, event);
    network.run_for(100);
}

/// Returns the active splitter's replies to `join`, up to its welcome.
fn send_join(network: &mut Network, join: &[u8]) -> Vec<SplitterMessage> {
    send_join_through(network, get_viewer_address(1), join)
}

fn send_join_through(
    network: &mut Network,
    gateway: SocketAddr,
    join: &[u8],
) -> Vec<SplitterMessage> {
    let opened = ConnectionEvent::Opened {
        address: get_viewer_address(0),
        peer_id: create_identity(0).public_key(),
        queue_delay: Duration::ZERO,
    };
    let (splitter, mut replies) = (&mut network.splitters[0], Vec::new());
    for event in [
        opened,
        ConnectionEvent::GatewayAddress(gateway),
        ConnectionEvent::Message(join),
    ] {
        splitter.handle_connection(network.now, CONNECTION, event);
    }
    while !matches!(replies.last(), Some(SplitterMessage::Welcome(_))) {
        let event = splitter.poll_event().expect("the splitter sends a welcome");
        if let SplitterEvent::SendControl { message, .. } = event {
            replies.push(decode_message(&message).unwrap());
        }
    }
    replies
}

/// Returns the welcome in `replies` with the next epoch, certified by a stolen key that expires at `expiry_s`.
fn forge_welcome(network: &Network, replies: &[SplitterMessage], expiry_s: u64) -> Welcome {
    let Some(SplitterMessage::Welcome(mut welcome)) = replies.last().cloned() else {
        panic!("the last reply is no welcome");
    };
    let (root, key) = (create_key(ROOT_SEED), create_key(STOLEN_SEED));
    let (subject, genuine) = (key.public_key(), &welcome.epoch.certificate);
    let splitter =
        Certificate::issue_with_expiry(&root, Role::Splitter, subject, NonZeroU64::new(expiry_s));
    let (epoch, lineage) = (Epoch(genuine.epoch.0 + 1), genuine.lineage);
    let stream = network.stream;
    welcome.generation =
        GenerationCertificate::issue(stream, &key, splitter.clone(), Generation(epoch.0));
    let certificate = EpochCertificate::issue(stream, &key, splitter, epoch, lineage, subject);
    welcome.epoch = EpochStart::sign(
        Time::ZERO,
        &certificate.verify(stream).unwrap(),
        &key,
        BlockId::new(epoch, 0),
        0,
    );
    welcome.startup_header = Signed::sign(Default::default(), stream, &key);
    *welcome
}

fn accepts_forged_welcome(network: &Network, welcome: &Welcome) -> bool {
    let (mut tab, key) = (Tab::new(network, 1), create_key(STOLEN_SEED));
    let revocations = RevocationList::new(network.stream);
    let Ok(ViewerMessage::Join(join)) = decode_message(&tab.join) else {
        panic!("the tab's first message is no join");
    };
    let digest = JoinDigest::from_join(&join).unwrap();
    let signature = WelcomeSignature::sign(network.stream, &key, digest, welcome, &revocations);
    tab.accepts_replies(&[
        SplitterMessage::WelcomeSignature(signature),
        SplitterMessage::Welcome(welcome.clone().into()),
    ])
}

#[test]
fn tab_that_rejects_a_welcome_is_not_counted() {
    let mut network = create_network();
    let mut tab = Tab::new(&network, 1);
    let welcome = encode_message(send_join(&mut network, &tab.join).last().unwrap());
    let (splitter, now) = (&mut network.splitters[0], network.now);
    assert_eq!(splitter.get_status(now).viewer_count, 1);
    (tab.viewer).handle_control(Time::ZERO, CONNECTION, ControlEvent::Message(&welcome));
    while let Some(event) = tab.viewer.poll_event() {
        if let ViewerEvent::SendControl { message, .. } = event {
            splitter.handle_connection(now, CONNECTION, ConnectionEvent::Message(&message));
        }
    }
    while splitter.poll_event().is_some() {}
    assert_eq!(splitter.get_status(now).viewer_count, 0);
}

#[test]
fn standbys_have_the_address_family_of_the_gateway() {
    let mut network = create_network();
    let tab = Tab::new(&network, 1);
    let [standby, gateway] =
        ["[2001:db8::1]:7", "[2001:db8::2]:7"].map(|text| text.parse().unwrap());
    let addresses = vec![get_splitter_address(1), standby];
    network.splitters[0].handle_server(network.now, 1, ServerEvent::Resolved(addresses));
    let replies = send_join_through(&mut network, gateway, &tab.join);
    let Some(SplitterMessage::Welcome(welcome)) = replies.last() else {
        panic!("the last reply is no welcome");
    };
    assert_eq!(welcome.standbys, [standby]);
}
