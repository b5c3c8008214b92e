//! Observes admissions from the viewer's side, where the splitters keep no history.

use std::collections::HashMap;
use std::net::SocketAddr;

use proofcast_proto::wire::{SplitterMessage, ViewerMessage, decode_message};
use proofcast_proto::{ConnectionId, Time};
use proofcast_viewer::{ControlEvent, ViewerEvent};

use crate::history::ObservedWelcome;

/// The address of each open connection, and when its unanswered join was sent.
///
/// A splitter admits at some time between the join and the reading of its welcome. Only a ban before
/// the join is certain to precede that time, so an admission is dated by its join.
#[derive(Default)]
pub struct PendingJoins(HashMap<ConnectionId, (SocketAddr, Option<Time>)>);

impl PendingJoins {
    pub fn handle_event(&mut self, now: Time, event: &ViewerEvent) {
        match event {
            ViewerEvent::Connect {
                connection,
                address,
            } => {
                self.0.insert(*connection, (*address, None));
            }
            ViewerEvent::SendControl {
                connection,
                message,
            } if matches!(decode_message(message), Ok(ViewerMessage::Join(_))) => {
                (self.0.entry(*connection)).and_modify(|(_, sent_at)| *sent_at = Some(now));
            }
            ViewerEvent::Disconnect { connection } => _ = self.0.remove(connection),
            _ => {}
        }
    }

    /// If `event` is a welcome, returns it with the send time of its join.
    pub fn handle_control(
        &mut self,
        connection: ConnectionId,
        event: &ControlEvent,
        read_clock: impl FnOnce() -> Time,
    ) -> Option<(Time, ObservedWelcome)> {
        let message = match event {
            ControlEvent::Message(message) => message,
            ControlEvent::EdgeKey | ControlEvent::Opened | ControlEvent::Authenticated(_) => {
                return None;
            }
            _ => {
                self.0.remove(&connection);
                return None;
            }
        };
        let (address, sent_at) = (self.0.get_mut(&connection)).filter(|(_, at)| at.is_some())?;
        let welcome = match decode_message(message) {
            Ok(SplitterMessage::Welcome(welcome)) => Some(ObservedWelcome {
                splitter_address: *address,
                generation: welcome.generation.generation,
                epoch: welcome.epoch.certificate.epoch,
                received_at: read_clock(),
            }),
            Ok(SplitterMessage::Refusal(_) | SplitterMessage::Redirect(_)) => None,
            // Such as the match status, which precedes the answer.
            _ => return None,
        };
        sent_at.take().zip(welcome)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proofcast_proto::wire::{EpochStart, Join, Refusal, Welcome, encode_message};
    use proofcast_proto::*;
    use proofcast_viewer::ViewerEvent;

    use super::PendingJoins;
    use super::{ControlEvent, ObservedWelcome, SocketAddr, SplitterMessage, ViewerMessage};
    use crate::time::convert_to_time;

    const EPOCH: Epoch = Epoch(7);

    #[test]
    fn welcome_is_dated_by_the_join_of_its_own_connection() {
        let mut joins = PendingJoins::default();
        let read_clock = || convert_to_time(9.0);
        let [first, second, refused] = [1, 2, 3].map(|number| send_join(&mut joins, number));
        let (refusal, welcome) = (SplitterMessage::Refusal(Refusal::Banned), encode_welcome());
        let refusal = encode_message(&refusal);
        assert_eq!(
            joins.handle_control(refused.0, &ControlEvent::Message(&refusal), read_clock),
            None
        );
        let status = encode_message(&SplitterMessage::MatchStatus {
            last_ended_match: None,
            times: Default::default(),
        });
        assert_eq!(
            joins.handle_control(first.0, &ControlEvent::Message(&status), read_clock),
            None
        );
        assert_eq!(
            joins.handle_control(
                second.0,
                &ControlEvent::Authenticated(PublicKey([1; 32])),
                read_clock
            ),
            None
        );
        for (connection, sent_at) in [first, send_join(&mut joins, 4), second] {
            assert_eq!(
                joins.handle_control(connection, &ControlEvent::Message(&welcome), read_clock),
                Some((
                    sent_at,
                    ObservedWelcome {
                        splitter_address: get_address(connection),
                        generation: Generation(1),
                        epoch: EPOCH,
                        received_at: read_clock()
                    }
                ))
            );
        }
        assert!(joins.0.values().all(|(_, sent_at)| sent_at.is_none()));
        for connection in (1..=4).map(ConnectionId) {
            joins.handle_event(read_clock(), &ViewerEvent::Disconnect { connection });
        }
        assert!(joins.0.is_empty());
    }

    fn get_address(connection: ConnectionId) -> SocketAddr {
        SocketAddr::from(([192, 0, 2, connection.0 as u8], 7000))
    }

    /// Sends a join on connection `number`, at `number` seconds.
    fn send_join(joins: &mut PendingJoins, number: u8) -> (ConnectionId, Time) {
        let (connection, now) = (ConnectionId(number.into()), convert_to_time(number.into()));
        let address = get_address(connection);
        joins.handle_event(
            now,
            &ViewerEvent::Connect {
                connection,
                address,
            },
        );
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
