//! `replay`: captured messages, sent again later.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::Time;
use proofcast_proto::wire::{Datagram, Message, Signal};
use proofcast_viewer::lab::Recipient;
use rand::Rng;

use super::context::Context;
use super::{Behavior, Mode, SharedCapture, accuse};

/// The datagrams kept per category. They are spaced so that they span twice `min_age_s`.
const CAPACITY: usize = 1_024;

/// Messages with the time of their capture, oldest first.
type Log<T> = VecDeque<(Time, T)>;

/// The messages that one `replay` behavior has captured.
pub(super) struct Archive {
    min_age: Duration,
    categories: [Log<ArchivedDatagram>; 5],
    proofs: Log<Bytes>,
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
    OtherTeam,
}

#[derive(Clone)]
struct ArchivedDatagram {
    direction: Direction,
    bytes: Bytes,
}

impl Archive {
    pub fn new(behavior: &Behavior) -> Self {
        Self {
            min_age: Duration::from_secs_f64(behavior.min_age_s.unwrap_or(0.0)),
            categories: Default::default(),
            proofs: Log::new(),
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
            // Takeovers and expulsions are the urgent segments.
            (Message::Signal(Signal::Segment(segment)), _) if segment.needs_acknowledgement => {
                Category::Announcement
            }
            (Message::Signal(_), true) => Category::PeerSignal,
            (Message::Signal(_), _) => Category::SplitterSignal,
            _ => Category::Content,
        };
        push_entry(
            &mut self.categories[category as usize],
            now,
            self.min_age,
            || ArchivedDatagram {
                direction,
                bytes: Bytes::copy_from_slice(bytes),
            },
        );
    }

    pub fn record_capture(&mut self, now: Time, capture: SharedCapture) {
        match capture {
            SharedCapture::Proof(proof) => {
                push_entry(&mut self.proofs, now, self.min_age, || proof)
            }
            SharedCapture::Datagram { source, bytes, .. } => {
                let direction = Direction::ReceivedFrom(source);
                push_entry(
                    &mut self.categories[Category::OtherTeam as usize],
                    now,
                    self.min_age,
                    || ArchivedDatagram { direction, bytes },
                );
            }
        }
    }

    pub fn replay_message(
        &mut self,
        context: &mut Context,
        behavior: &Behavior,
        mode: Mode,
    ) -> Option<()> {
        use Category::{Announcement, Content, OtherTeam, PeerSignal, SplitterSignal};
        let categories: &[Category] = match mode {
            Mode::Proofs => return self.replay_proof(context),
            Mode::Chunks => &[Content],
            Mode::PeerControl => &[PeerSignal],
            Mode::SplitterControl => &[SplitterSignal, Announcement],
            _ if !self.categories[OtherTeam as usize].is_empty() => &[OtherTeam],
            // Without a colluder in another team, the own team's datagrams stand in.
            _ => &[Content, PeerSignal, SplitterSignal, Announcement],
        };
        let first_index = context.random.random_range(0..categories.len());
        let entry = categories
            .iter()
            .cycle()
            .skip(first_index)
            .take(categories.len())
            .find_map(|category| {
                draw_entry(&self.categories[*category as usize], context, self.min_age)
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
                let message = Datagram::parse(context.get_stream(), &entry.bytes)
                    .ok()?
                    .message;
                context.send_message(recipient, message);
                Some(())
            }
        }
    }

    /// Until a first ban, the attacker submits a valid proof of its own and replays that.
    fn replay_proof(&mut self, context: &mut Context) -> Option<()> {
        let proof = if self.proofs.is_empty() {
            let proof = accuse::create_unknown_peer_proof(context)?;
            self.proofs.push_back((context.now, proof.clone()));
            proof
        } else {
            draw_entry(&self.proofs, context, self.min_age)?
        };
        context.send_report(proof)
    }
}

fn push_entry<T>(log: &mut Log<T>, now: Time, min_age: Duration, create_entry: impl FnOnce() -> T) {
    if log
        .back()
        .is_none_or(|(captured_at, _)| now - *captured_at >= min_age * 2 / CAPACITY as u32)
    {
        if log.len() == CAPACITY {
            log.pop_front();
        }
        log.push_back((now, create_entry()));
    }
}

fn draw_entry<T: Clone>(log: &Log<T>, context: &mut Context, min_age: Duration) -> Option<T> {
    let old_count = log.partition_point(|(captured_at, _)| context.now - *captured_at >= min_age);
    (old_count > 0).then(|| log[context.random.random_range(0..old_count)].1.clone())
}
