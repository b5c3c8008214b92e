//! `replay`: captured messages, sent again later.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::Time;
use proofcast_proto::viewer::Recipient;
use proofcast_proto::wire::{Datagram, Message, Signal, ViewerMessage};
use rand::Rng;

use super::context::Context;
use super::{Behavior, Mode, accuse};

/// The datagrams kept per category. They are spaced so that they span twice `min_age_s`.
const CAPACITY: usize = 1_024;

/// The datagrams that one `replay` behavior has captured, oldest first.
pub(super) struct Archive {
    min_age: Duration,
    categories: [VecDeque<ArchivedDatagram>; 4],
    proof: Option<(Bytes, Time)>,
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    ReceivedFrom(SocketAddr),
    SentTo(Recipient),
}

#[derive(Clone, Copy)]
enum Category {
    Content,
    PeerSignal,
    SplitterSignal,
    /// Expulsions and takeovers, which are too rare to compete with pings for space.
    Announcement,
}

#[derive(Clone)]
struct ArchivedDatagram {
    captured_at: Time,
    direction: Direction,
    bytes: Bytes,
}

impl Archive {
    pub fn new(behavior: &Behavior) -> Self {
        Self {
            min_age: Duration::from_secs_f64(behavior.min_age_s.unwrap_or(0.0)),
            categories: Default::default(),
            proof: None,
        }
    }

    pub fn record_datagram(
        &mut self,
        now: Time,
        direction: Direction,
        is_between_peers: bool,
        message: &Message,
        bytes: &[u8],
    ) {
        let category = match (message, is_between_peers) {
            (Message::Signal(Signal::Expel { .. } | Signal::Takeover(_)), _) => {
                Category::Announcement
            }
            (Message::Signal(_), true) => Category::PeerSignal,
            (Message::Signal(_), _) => Category::SplitterSignal,
            _ => Category::Content,
        };
        let entries = &mut self.categories[category as usize];
        if entries
            .back()
            .is_none_or(|last| now - last.captured_at >= self.min_age * 2 / CAPACITY as u32)
        {
            if entries.len() == CAPACITY {
                entries.pop_front();
            }
            entries.push_back(ArchivedDatagram {
                captured_at: now,
                direction,
                bytes: Bytes::copy_from_slice(bytes),
            });
        }
    }

    pub fn replay_message(
        &mut self,
        context: &mut Context,
        behavior: &Behavior,
        mode: Mode,
    ) -> Option<()> {
        use Category::{Announcement, Content, PeerSignal, SplitterSignal};
        let categories: &[Category] = match mode {
            Mode::Proofs => return self.replay_proof(context),
            Mode::Chunks => &[Content],
            Mode::PeerControl => &[PeerSignal],
            Mode::SplitterControl => &[SplitterSignal, Announcement],
            // All teams get the same blocks, so another team's datagram differs only in its link key.
            _ => &[Content, PeerSignal, SplitterSignal, Announcement],
        };
        let first_index = context.random.random_range(0..categories.len());
        let entry = categories
            .iter()
            .cycle()
            .skip(first_index)
            .take(categories.len())
            .find_map(|category| {
                let entries = &self.categories[*category as usize];
                let old_count = entries
                    .partition_point(|entry| context.now - entry.captured_at >= self.min_age);
                (old_count > 0).then(|| entries[context.random.random_range(0..old_count)].clone())
            })?;
        let recipient = context.select_recipient(behavior)?;
        match entry.direction {
            // Only the original recipient holds the key of the MAC.
            Direction::SentTo(original) if context.is_target_recipient(behavior, original) => {
                context.send_datagram(original, entry.bytes, None)
            }
            Direction::ReceivedFrom(source) if context.random.random() => {
                context.send_datagram(recipient, entry.bytes, Some(source))
            }
            _ => {
                let message = Datagram::parse(context.config.stream, &entry.bytes)
                    .ok()?
                    .message;
                context.send_message(recipient, message);
                Some(())
            }
        }
    }

    /// Others' proofs travel only inside TLS, so the attacker submits a valid one and replays that.
    fn replay_proof(&mut self, context: &mut Context) -> Option<()> {
        let proof = match &self.proof {
            Some((_, sent_at)) if context.now - *sent_at < self.min_age => return None,
            Some((proof, _)) => proof,
            None => {
                &self
                    .proof
                    .insert((accuse::create_unknown_peer_proof(context)?, context.now))
                    .0
            }
        };
        context.send_control(&ViewerMessage::Report(proof.clone()))
    }
}
