use super::*;
use crate::test_support::get_time;

fn pop_full_size_message(_: MediaClass) -> Option<(Slot, Message)> {
    Some((Slot(0), Message::Signal(Signal::Padding)))
}

#[test]
fn media_is_paced_to_the_upload_limit_and_signals_are_not_delayed() {
    let mut egress = EgressScheduler::new(Time::ZERO, Some(1_000), 1);
    let mut byte_count = 0;
    for now in (0..=1_000).map(get_time) {
        while egress
            .poll_transmit(now, |_| None, true, pop_full_size_message)
            .is_some()
        {
            byte_count += CHUNK_WIRE_SIZE;
        }
    }
    assert!((123_000..129_000).contains(&byte_count), "{byte_count}");
    let now = get_time(1_000);
    assert!(egress.poll_timeout(true) > Some(now));
    egress.push_signals([(Recipient::Splitter, Signal::PingRequest)]);
    let transmit = egress.poll_transmit(now, |_| None, true, pop_full_size_message);
    assert!(matches!(
        transmit,
        Some(Transmit::Message(Recipient::Splitter, _))
    ));
}

#[test]
fn calibration_sends_padding_to_teammates_and_then_a_ping() {
    let mut egress = EgressScheduler::new(Time::ZERO, None, 1);
    egress.calibrate_uplink(Time::ZERO);
    let mut transmits: Vec<_> =
        std::iter::from_fn(|| egress.poll_transmit(Time::ZERO, |_| Some(Slot(3)), false, |_| None))
            .collect();
    assert!(matches!(transmits.pop(), Some(Transmit::TrainPing(_))));
    let expected = Transmit::Message(Recipient::Peer(Slot(3)), Message::Signal(Signal::Padding));
    assert!(transmits.iter().eq([&expected; 8]));
    assert_eq!(egress.poll_timeout(false), None);
}
