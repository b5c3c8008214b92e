//! Observes admissions from the viewer's side, where the splitters keep no history.

use std::collections::HashMap;

use proofcast_proto::wire::{SplitterMessage, ViewerMessage, decode_message};
use proofcast_proto::{ConnectionId, Epoch, Time};
use proofcast_viewer::{ControlEvent, ViewerEvent};

/// When each unanswered join was sent.
///
/// A splitter admits at some time between the join and the reading of its welcome. Only a ban before
/// the join is certain to precede that time, so an admission is dated by its join.
#[derive(Default)]
pub struct PendingJoins(HashMap<ConnectionId, Time>);

impl PendingJoins {
    pub fn handle_event(&mut self, now: Time, event: &ViewerEvent) {
        match event {
            ViewerEvent::SendControl {
                connection,
                message,
            } if matches!(decode_message(message), Ok(ViewerMessage::Join(_))) => {
                self.0.insert(*connection, now);
            }
            ViewerEvent::Disconnect { connection } => _ = self.0.remove(connection),
            _ => {}
        }
    }

    /// If `event` is a welcome, returns the send time of its join and the epoch that admitted it.
    pub fn handle_control(
        &mut self,
        connection: ConnectionId,
        event: &ControlEvent,
    ) -> Option<(Time, Epoch)> {
        let sent_at = *self.0.get(&connection)?;
        let epoch = match event {
            ControlEvent::Message(message) => match decode_message(message) {
                Ok(SplitterMessage::Welcome(welcome)) => Some(welcome.epoch.certificate.epoch),
                Ok(SplitterMessage::Refusal(_) | SplitterMessage::Redirect(_)) => None,
                // Such as the match status, which precedes the answer.
                _ => return None,
            },
            ControlEvent::EdgeKey | ControlEvent::Opened | ControlEvent::Authenticated(_) => {
                return None;
            }
            _ => None,
        };
        self.0.remove(&connection);
        Some((sent_at, epoch?))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proofcast_proto::wire::{EpochStart, Join, Refusal, Welcome, encode_message};
    use proofcast_proto::*;
    use proofcast_viewer::ViewerEvent;

    use super::PendingJoins;
    use super::{ControlEvent, SplitterMessage, ViewerMessage};
    use crate::time::convert_to_time;

    const EPOCH: Epoch = Epoch(7);

    #[test]
    fn welcome_is_dated_by_the_join_of_its_own_connection() {
        let mut joins = PendingJoins::default();
        let [first, second, refused] = [1, 2, 3].map(|number| send_join(&mut joins, number));
        let (refusal, welcome) = (SplitterMessage::Refusal(Refusal::Banned), encode_welcome());
        let refusal = encode_message(&refusal);
        assert_eq!(
            joins.handle_control(refused.0, &ControlEvent::Message(&refusal)),
            None
        );
        let status = encode_message(&SplitterMessage::MatchStatus {
            last_ended_match: None,
            times: Default::default(),
        });
        assert_eq!(
            joins.handle_control(first.0, &ControlEvent::Message(&status)),
            None
        );
        assert_eq!(
            joins.handle_control(second.0, &ControlEvent::Authenticated(PublicKey([1; 32]))),
            None
        );
        for (connection, sent_at) in [first, send_join(&mut joins, 4), second] {
            assert_eq!(
                joins.handle_control(connection, &ControlEvent::Message(&welcome)),
                Some((sent_at, EPOCH))
            );
        }
        assert!(joins.0.is_empty());
    }

    /// Sends a join on connection `number`, at `number` seconds.
    fn send_join(joins: &mut PendingJoins, number: u8) -> (ConnectionId, Time) {
        let (connection, now) = (ConnectionId(number.into()), convert_to_time(number.into()));
        let message = encode_message(&ViewerMessage::Join(Join::default()));
        joins.handle_event(
            now,
            &ViewerEvent::SendControl {
                connection,
                message,
            },
        );
        (connection, now)
    }

    fn encode_welcome() -> Bytes {
        let key = SecretKey::from_bytes(&[1; 32]);
        let (stream, block) = (
            StreamId::from_root_key(key.public_key()),
            BlockId::new(EPOCH, 0),
        );
        let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
        let certificate = EpochCertificate::issue(
            stream,
            &key,
            splitter.clone(),
            EPOCH,
            Epoch(1),
            key.public_key(),
        );
        encode_message(&SplitterMessage::Welcome(Box::new(Welcome {
            match_number: Default::default(),
            session: SessionId(0),
            session_key: [0; 32],
            route: Default::default(),
            generation: GenerationCertificate::issue(stream, &key, splitter, Generation(1)),
            epoch: EpochStart::sign(
                Time::ZERO,
                &certificate.verify(stream).unwrap(),
                &key,
                block,
                0,
            ),
            standbys: Vec::new(),
            delivery: DeliveryParameters::default(),
            start_block: block,
            is_continuation: false,
            region: None,
            start_block_sealed_at: Time::ZERO,
            seal_time: None,
            startup_header: Signed::sign(Default::default(), stream, &key),
            next_block: block,
        })))
    }
}
