use rand::Rng;

use super::*;
use crate::random::create_generator;

#[test]
fn stream_delivers_messages_in_order_despite_loss() {
    let (mut sender, mut receiver) = (Stream::default(), Stream::default());
    let expected: Vec<Bytes> = (0..40)
        .map(|index| vec![index; usize::from(index) * 100].into())
        .collect();
    for message in &expected {
        sender.write_item(Item::Message(message.clone()));
    }
    exchange_segments(&mut sender, &mut receiver, 0.2);
    for expected_message in expected {
        assert!(
            matches!(receiver.read_item(), Some(Item::Message(message)) if message == expected_message)
        );
    }
    assert!(!receiver.is_readable());
    assert_eq!(sender.poll_timeout(), Time::MAX);
}

#[test]
fn receiver_that_does_not_read_blocks_the_sender() {
    let mut sender = Stream::default();
    (0..300).for_each(|_| sender.write_item(Item::Message(vec![0; 1000].into())));
    exchange_segments(&mut sender, &mut Stream::default(), 0.0);
    assert!(
        (1..200_000).contains(&sender.unsent_size),
        "{}",
        sender.unsent_size
    );
}

/// Runs both ends for 60 s with a round trip of 10 ms.
fn exchange_segments(sender: &mut Stream, receiver: &mut Stream, loss_ratio: f64) {
    let mut random = create_generator(1, "test", 0);
    for now in (0..6000).map(|step| Time::from_micros(step * 10_000)) {
        while let Some(acknowledgement) = receiver.poll_acknowledgement() {
            if !random.random_bool(loss_ratio) {
                sender.handle_acknowledgement(now, acknowledgement);
            }
        }
        while let Some(data) = sender.poll_data(now, 1448) {
            if !random.random_bool(loss_ratio) {
                receiver.handle_data(data);
            }
        }
    }
}
