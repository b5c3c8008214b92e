//! Applies one behavior to the honest viewer's messages, and generates its own.

use std::time::Duration;

use proofcast_proto::wire::{Message, Purpose, Signal};
use proofcast_proto::{BlockId, Content, ContentKind, PACKET_SIZE};
use proofcast_viewer::lab::{Recipient, ViewerHooks};

use super::activity::Activity;
use super::context::{Context, Transmit};
use super::flood::Flooder;
use super::forge::Forger;
use super::replay::Archive;
use super::{Behavior, BehaviorKind, Channel, ChunkFilter, Mode, accuse, flood, misreport};

/// The rate of a behavior that generates messages and has no `rate_per_s`.
const DEFAULT_RATE_PER_S: f64 = 10.0;

/// An expelled forger gets no turns. It continues at about an average relay's rate at 3 Mb/s.
const EXPELLED_FORGER_RATE_PER_S: f64 = 285.0;

/// While the newest chunk's age is in this range, an unsolicited forgery waits for the next block,
/// so that it races the genuine chunk.
const BLOCK_GAP: std::ops::Range<Duration> = Duration::from_millis(5)..Duration::from_millis(200);

pub(super) struct Strategy {
    pub activity: Activity,
    /// Set for `replay`.
    pub archive: Option<Archive>,
    forger: Forger,
    /// Least recently used first. A mode concerns only some signals, so each signal takes the first that fits.
    misreport_modes: Vec<Mode>,
    /// The newest block that [`Self::handle_new_blocks`] has acted on.
    newest_block: BlockId,
}

impl Strategy {
    pub fn new(behavior: Behavior) -> Self {
        let archive = (behavior.kind == BehaviorKind::Replay).then(|| Archive::new(&behavior));
        let activity = Activity::new(behavior);
        Self {
            archive,
            misreport_modes: activity.behavior.modes.clone(),
            activity,
            forger: Forger::default(),
            newest_block: BlockId::default(),
        }
    }

    pub fn kind(&self) -> BehaviorKind {
        self.activity.behavior.kind
    }

    /// Returns what to send now in place of `transmit`.
    pub fn alter_transmit(
        &mut self,
        context: &mut Context,
        transmit: Transmit,
    ) -> Option<Transmit> {
        let time_s = context.convert_time(context.now);
        let (Transmit::Message(recipient, message)
        | Transmit::Forgery {
            recipient, message, ..
        }) = &transmit
        else {
            return Some(transmit);
        };
        if !self.activity.is_active(time_s) {
            return Some(transmit);
        }
        if let (BehaviorKind::Misreport, Message::Signal(signal)) = (self.kind(), message)
            && (!matches!(signal, Signal::Routes(_))
                || context.is_target_recipient(&self.activity.behavior, *recipient))
            && let Some((index, signal)) = self.select_misreport(context, signal)
            && self.activity.draw_message(&mut context.random)
        {
            self.misreport_modes[index..].rotate_left(1);
            return Some(Transmit::Message(*recipient, Message::Signal(signal)));
        }
        if let Message::Signal(Signal::Routes(routes)) = message
            && self.activity.behavior.modes.contains(&Mode::Subscription)
            && context.is_target_recipient(&self.activity.behavior, *recipient)
        {
            return Some(Transmit::Message(
                *recipient,
                flood::subscribe_to_all_stripes(routes),
            ));
        }
        let is_affected = self.is_affected(context, *recipient, message)
            && self.activity.take_rate_token(time_s, f64::INFINITY)
            && self.activity.draw_message(&mut context.random);
        let behavior = &self.activity.behavior;
        match (behavior.kind, message) {
            _ if !is_affected => Some(transmit),
            (
                BehaviorKind::Forge,
                Message::Relay {
                    content, purpose, ..
                },
            ) => {
                let variant = (self.activity.get_mode()?, behavior.sender_auth);
                self.forger
                    .forge_content(context, variant, *recipient, content, *purpose)
            }
            (BehaviorKind::Delay, _) => {
                context.queue_transmit(
                    Duration::from_secs_f64(behavior.delay_ms? / 1_000.0),
                    transmit,
                );
                None
            }
            _ => None,
        }
    }

    /// Queues the messages that are due at the behavior's rate.
    pub fn generate_messages(
        &mut self,
        context: &mut Context,
        flooder: &mut Flooder,
        is_expelled: bool,
    ) {
        use BehaviorKind::{Accuse, Flood, Forge, Misreport, Replay};
        self.handle_new_blocks(context);
        let newest_chunk = context.captures.newest_chunk.as_ref();
        let default_rate_per_s = match (self.kind(), self.activity.behavior.channel) {
            (Forge, _)
                if newest_chunk.is_none_or(|(_, received_at)| {
                    BLOCK_GAP.contains(&(context.now - *received_at))
                }) =>
            {
                return;
            }
            (Forge, Some(Channel::Unsolicited)) | (Accuse | Replay | Flood, _) => {
                DEFAULT_RATE_PER_S
            }
            (Forge, _) if is_expelled => EXPELLED_FORGER_RATE_PER_S,
            (Misreport, _) => 0.0,
            _ => return,
        };
        let time_s = context.convert_time(context.now);
        while self.activity.is_active(time_s)
            && self.activity.take_rate_token(time_s, default_rate_per_s)
        {
            if self.activity.draw_message(&mut context.random)
                && self.generate_message(context, flooder).is_none()
            {
                self.activity.cancel_message();
            }
        }
    }

    /// Runs the modes that act once on each block.
    fn handle_new_blocks(&mut self, context: &mut Context) {
        while let Some((&block, _)) = context
            .captures
            .manifests
            .range(self.newest_block.get_next()..)
            .next()
        {
            self.newest_block = block;
            let (behavior, is_active) = (
                &self.activity.behavior,
                self.activity.is_active(context.convert_time(context.now)),
            );
            for mode in behavior.modes.iter().filter(|_| is_active) {
                match mode {
                    Mode::DirectFeed => misreport::request_direct_feed(context, block),
                    Mode::FalseAnnouncement => misreport::announce_blocks(context, behavior, block),
                    Mode::PacedRequest => _ = flood::request_quotas(context, behavior),
                    _ => {}
                }
            }
        }
    }

    /// Returns the index of the next mode that concerns `signal`, and the false signal.
    fn select_misreport(&self, context: &Context, signal: &Signal) -> Option<(usize, Signal)> {
        self.misreport_modes
            .iter()
            .enumerate()
            .find_map(|(index, mode)| {
                Some((
                    index,
                    misreport::falsify_signal(context, &self.activity.behavior, *mode, signal)?,
                ))
            })
    }

    /// Returns `None` if the message lacks a target or its material.
    fn generate_message(&mut self, context: &mut Context, flooder: &mut Flooder) -> Option<()> {
        let (behavior, mode) = (&self.activity.behavior, self.activity.get_mode()?);
        match behavior.kind {
            BehaviorKind::Forge => self.forger.send_unsolicited(context, behavior, mode),
            BehaviorKind::Accuse => accuse::send_accusation(context, behavior, mode),
            BehaviorKind::Misreport => misreport::send_unsolicited(context, mode),
            BehaviorKind::Flood => flooder.send_message(context, behavior, mode),
            _ => self
                .archive
                .as_mut()?
                .replay_message(context, behavior, mode),
        }
    }

    /// Returns whether this is a `forge`, `withhold` or `delay` that covers the message.
    fn is_affected(&self, context: &Context, recipient: Recipient, message: &Message) -> bool {
        use BehaviorKind::{Delay, Forge, Withhold};
        let behavior = &self.activity.behavior;
        let is_covered = match (behavior.kind, message) {
            (
                Forge | Withhold | Delay,
                Message::Relay {
                    content, purpose, ..
                },
            ) => {
                let is_chunk = content.kind() == ContentKind::Chunk;
                let is_in_channel = match behavior.channel {
                    None if behavior.kind != Forge => true,
                    None | Some(Channel::Relay) => *purpose != Purpose::Reply,
                    Some(Channel::Push) => {
                        matches!(purpose, Purpose::Stripe(stripe) if Some(*stripe) != context.viewer.own_slot())
                    }
                    Some(Channel::Repair) => {
                        *purpose == Purpose::Reply
                            || (behavior.kind == Forge
                                && is_chunk
                                && context.captures.is_parity(content.number()))
                    }
                    Some(Channel::Unsolicited) => false,
                };
                is_in_channel
                    && behavior
                        .block_period
                        .is_none_or(|period| content.number().block().sequence() % period == 0)
                    && match behavior.chunks {
                        ChunkFilter::All => is_chunk || behavior.kind != Forge,
                        ChunkFilter::Keyframes => is_chunk && has_keyframe_data(content),
                        ChunkFilter::Manifests => !is_chunk,
                    }
            }
            (Withhold | Delay, Message::Signal(Signal::Bulletin(_))) => {
                behavior.channel != Some(Channel::Repair)
            }
            // Silence costs the requester a timeout, where a refusal would cost one round trip.
            (Withhold | Delay, Message::Signal(Signal::Block(signal))) => {
                !signal.refused.is_empty()
                    && !matches!(behavior.channel, Some(Channel::Relay | Channel::Push))
            }
            _ => false,
        };
        is_covered && context.is_target_recipient(behavior, recipient)
    }
}

/// Returns whether a packet has `random_access_indicator` set, or `transport_priority`, with which
/// the lab's source marks every packet of a keyframe.
fn has_keyframe_data(content: &Content) -> bool {
    content.payload().chunks_exact(PACKET_SIZE).any(|packet| {
        let is_random_access = packet[3] & 0x20 != 0 && packet[4] > 0 && packet[5] & 0x40 != 0;
        packet[0] == 0x47 && (is_random_access || packet[1] & 0x20 != 0)
    })
}
