use std::collections::BTreeMap;

use super::*;
use crate::test_support::*;

/// The neighbors have the slots below this, and the viewer has this one.
const NEIGHBOR_COUNT: u16 = 20;
const SLOT_COUNT: u16 = 201;
const DISTANT_COUNT: usize = (SLOT_COUNT - NEIGHBOR_COUNT - 1) as usize;

struct Harness {
    router: PushRouter,
    fixture: Fixture,
    /// The last signal to each neighbor.
    signals: BTreeMap<Slot, RouteSignal>,
    relay_count: u16,
    declines_media: bool,
}

impl Harness {
    /// Every neighbor offers every stripe, at the distance that `get_distance` returns for its slot.
    fn new(get_distance: fn(u16) -> u8) -> Self {
        let mut harness = Self {
            router: PushRouter::new(),
            fixture: Fixture::new(NEIGHBOR_COUNT),
            signals: BTreeMap::new(),
            relay_count: 150,
            declines_media: false,
        };
        for index in 0..NEIGHBOR_COUNT {
            let offer = StripeOffer {
                percent: 100,
                distances: (0..SLOT_COUNT).map(|_| Some(get_distance(index))).collect(),
            };
            let signal = RouteSignal {
                offer: Some(offer),
                ..RouteSignal::default()
            };
            (harness.router).handle_signal(Time::ZERO, Slot(index), signal);
        }
        harness.poll_signals(0);
        harness
    }

    fn poll_signals(&mut self, time_ms: u64) -> usize {
        let signals = self.router.poll_signals(RouteView {
            now: get_time(time_ms),
            peers: &self.fixture.peers,
            team: TeamSize {
                slot_count: SLOT_COUNT,
                relay_count: self.relay_count,
            },
            uplink_kbps: 20_000,
            round_trip: millis(40),
            content_rate: 300.0,
            content_count: 0,
            lacks_cpu: false,
            declines_media: self.declines_media,
            is_reliable: &|_| true,
        });
        for signal in &signals {
            let (Recipient::Peer(slot), Signal::Routes(signal)) = signal else {
                panic!("unexpected signal {signal:?}")
            };
            self.signals.insert(*slot, signal.clone());
        }
        signals.len()
    }

    fn count_subscriptions(&self, indices: std::ops::Range<u16>) -> usize {
        let signals = indices.map(|index| &self.signals[&Slot(index)]);
        signals
            .flat_map(|signal| signal.subscriptions.iter())
            .count()
    }

    fn subscribe_neighbor(&mut self, slot: Slot, stripes: impl Iterator<Item = u16>) {
        let signal = RouteSignal {
            subscriptions: stripes.map(Slot).collect(),
            ..RouteSignal::default()
        };
        self.router.handle_signal(Time::ZERO, slot, signal);
    }
}

#[test]
fn each_stripe_of_a_distant_relay_has_one_supplier_and_is_offered_one_hop_farther() {
    let harness = Harness::new(|_| 2);
    for stripe in (0..SLOT_COUNT).map(Slot) {
        let signals = harness.signals.values();
        let supplier_count =
            (signals.filter(|signal| signal.subscriptions.contains(stripe))).count();
        let offer = harness.signals[&Slot(0)].offer.as_ref().unwrap();
        let expected = match stripe.0 {
            0..NEIGHBOR_COUNT => (0, Some(1)),
            NEIGHBOR_COUNT => (0, None),
            _ => (1, Some(3)),
        };
        assert_eq!(
            (supplier_count, offer.distances.get_distance(stripe)),
            expected
        );
    }
    assert!(harness.router.is_subscribed());
}

#[test]
fn fifth_of_the_neighbors_gets_under_a_third_of_the_stripes_by_claiming_shorter_routes() {
    let harness = Harness::new(|index| if index < 4 { 1 } else { 2 });
    let share = harness.count_subscriptions(0..4) as f64 / f64::from(SLOT_COUNT);
    assert!((0.25..0.334).contains(&share), "{share}");
}

#[test]
fn silent_supplier_loses_its_stripes_and_the_others_keep_theirs() {
    let mut harness = Harness::new(|_| 1);
    let previous = harness.signals.clone();
    for time_ms in (0..1_500).step_by(3) {
        let sender = Slot(time_ms as u16 / 3 % NEIGHBOR_COUNT);
        (harness.router).record_chunk(get_time(time_ms), Some(sender).filter(|slot| slot.0 > 0));
        harness.poll_signals(time_ms);
    }
    assert_eq!(harness.count_subscriptions(0..1), 0);
    assert_eq!(
        harness.count_subscriptions(1..NEIGHBOR_COUNT),
        DISTANT_COUNT
    );
    for (slot, signal) in previous.iter().skip(1) {
        let current = &harness.signals[slot].subscriptions;
        assert!(
            signal
                .subscriptions
                .iter()
                .all(|stripe| current.contains(stripe))
        );
    }
}

#[test]
fn subscriber_is_served_only_about_its_offer_and_only_while_it_signals() {
    let mut harness = Harness::new(|_| 1);
    harness.subscribe_neighbor(Slot(0), 0..u16::MAX);
    let count_served = |harness: &Harness| {
        let stripes = (0..SLOT_COUNT).map(Slot);
        stripes
            .flat_map(|stripe| harness.router.list_subscribers(stripe))
            .count()
    };
    assert_eq!(
        harness.signals[&Slot(0)].offer.as_ref().unwrap().percent,
        15
    );
    assert_eq!(count_served(&harness), 46);
    harness.poll_signals(6_100);
    assert_eq!(count_served(&harness), 0);
}

#[test]
fn viewer_does_not_subscribe_at_its_own_subscriber() {
    let mut harness = Harness::new(|_| 1);
    let stripe = harness.signals[&Slot(0)]
        .subscriptions
        .iter()
        .next()
        .unwrap();
    harness.subscribe_neighbor(Slot(0), std::iter::once(stripe.0));
    harness.poll_signals(2_000);
    assert!(!harness.signals[&Slot(0)].subscriptions.contains(stripe));
    assert_eq!(
        harness.count_subscriptions(0..NEIGHBOR_COUNT),
        DISTANT_COUNT
    );
}

#[test]
fn only_the_relay_and_the_supplier_can_have_a_stripe_forwarded_and_only_up_to_its_share() {
    let mut harness = Harness::new(|_| 1);
    let stripe = harness.signals[&Slot(3)]
        .subscriptions
        .iter()
        .next()
        .unwrap();
    for (stripe, expected) in [(stripe, Slot(3)), (Slot(5), Slot(5))] {
        let senders = (0..NEIGHBOR_COUNT).map(Slot);
        let suppliers = senders.filter(|sender| harness.router.is_supplier(stripe, *sender));
        assert_eq!(Vec::from_iter(suppliers), [expected]);
    }
    // An average relay has 10 of these contents.
    let forwarded = (0..1_500).filter(|count| harness.router.take_stripe_token(stripe, *count));
    assert_eq!(
        forwarded.count() as u64,
        10 * MAX_STRIPE_SHARE_FACTOR + STRIPE_BURST
    );
}

#[test]
fn unchanged_routes_cost_one_signal_for_each_neighbor_and_round() {
    let mut harness = Harness::new(|_| 1);
    let counts = (20..=4_000)
        .step_by(20)
        .map(|time_ms| harness.poll_signals(time_ms));
    assert_eq!(counts.sum::<usize>(), 2 * usize::from(NEIGHBOR_COUNT));
}

#[test]
fn suppliers_of_idle_stripes_do_not_fail_where_few_members_relay() {
    let mut harness = Harness::new(|_| 1);
    harness.relay_count = 4;
    let stripes = Vec::from_iter(harness.signals[&Slot(0)].subscriptions.iter().take(4));
    for stripe in &stripes {
        harness.router.take_stripe_token(*stripe, 1);
    }
    harness.poll_signals(2_000);
    let previous = harness.signals.clone();
    let suppliers = Vec::from_iter(stripes.iter().map(|stripe| {
        let mut signals = previous.iter();
        *signals
            .find(|(_, signal)| signal.subscriptions.contains(*stripe))
            .unwrap()
            .0
    }));
    for time_ms in (2_001..3_500).step_by(3) {
        let sender = suppliers[time_ms as usize / 3 % suppliers.len()];
        (harness.router).record_chunk(get_time(time_ms), Some(sender));
        harness.poll_signals(time_ms);
    }
    assert_eq!(harness.signals, previous);
}

#[test]
fn viewer_that_declines_media_tells_every_neighbor_at_once_and_subscribes_again_afterwards() {
    let mut harness = Harness::new(|_| 1);
    for (time_ms, declines_media, expected) in [(100, true, 0), (200, false, DISTANT_COUNT)] {
        harness.declines_media = declines_media;
        assert_eq!(harness.poll_signals(time_ms), usize::from(NEIGHBOR_COUNT));
        assert_eq!(harness.count_subscriptions(0..NEIGHBOR_COUNT), expected);
        let signal = harness.signals[&Slot(0)].clone();
        (harness.router).handle_signal(
            get_time(time_ms),
            Slot(1),
            RouteSignal {
                offer: None,
                subscriptions: Default::default(),
                ..signal
            },
        );
        assert_eq!(harness.router.has_declined(Slot(1)), declines_media);
    }
}
