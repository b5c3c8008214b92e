//! Proves the address of a ping, counts its playback report, and answers it.

use std::time::Duration;

use proofcast_proto::BlockKey;
use proofcast_proto::wire::Notice;
use proofcast_proto::wire::{Message, Ping, Pong, Resume, Signal, compute_cookie};
use proofcast_proto::{ControlStream, RenditionIndex, Urgency};
use proofcast_proto::{PeerId, SessionId, Time, millis};

use super::egress::{Class, EgressScheduler, Path};
use super::epoch_state::EpochState;
use super::playback_ledger::{PlaybackLedger, ReportOutcome};
use super::session::Session;
use crate::config::SplitterConfig;
use crate::team::Team;

/// With a longer backlog, a member gets no replies beyond its budget.
const MAX_IDLE_BACKLOG: Duration = millis(20);

/// A viewer's request times out before a refusal that waits longer.
const MAX_REFUSAL_DELAY: Duration = millis(100);

pub struct PingResponder {
    cookie_secret: [u8; 32],
    playback_ledger: PlaybackLedger,
}

/// The parts of a shard that one ping reads or changes.
pub struct PingContext<'a> {
    pub epoch: &'a EpochState,
    pub session: &'a mut Session,
    pub team: &'a mut Team,
    pub egress: &'a mut EgressScheduler,
    pub is_fallback_refused: bool,
    /// Of the queue that all members have in common.
    pub queue_delay: Duration,
}

impl PingResponder {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            // A viewer reads a changed cookie as a NAT rebinding, so no restart may change it.
            cookie_secret: blake3::derive_key("proofcast 1 cookie", &config.placement_secret),
            playback_ledger: PlaybackLedger::new(&config.group_name),
        }
    }

    pub fn playback_ledger_mut(&mut self) -> &mut PlaybackLedger {
        &mut self.playback_ledger
    }

    /// On a ticketed stream, sends the member the next period's block key once a period has begun.
    fn send_block_keys(
        &self,
        now: Time,
        epoch: &EpochState,
        rendition: RenditionIndex,
        session: &mut Session,
    ) {
        if let Some(next_block) = epoch.get_next_block(rendition)
            && epoch.list_block_keys(rendition).next().is_some()
            && session.update_block_key_period(next_block.sequence() / BlockKey::PERIOD_BLOCK_COUNT)
        {
            let urgency = Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT);
            session.push_notice(
                now,
                &Notice::BlockKeys(epoch.list_block_keys(rendition).collect()),
                urgency,
            );
        }
    }

    pub fn playback_ledger(&self) -> &PlaybackLedger {
        &self.playback_ledger
    }

    /// Counts the reports of a viewer that has missed the end of the match.
    pub fn count_late_reports(&mut self, now: Time, peer_id: PeerId, resume: &Resume) {
        for report in &resume.playback_reports {
            self.playback_ledger
                .handle_report(now, peer_id, resume.session, None, *report);
        }
    }

    /// The address of `path` is not proven yet.
    pub fn handle_ping(
        &mut self,
        now: Time,
        context: PingContext,
        id: SessionId,
        path: Path,
        ping: &Ping,
    ) {
        let address = match path {
            Path::Udp(address) => Some(address),
            Path::Tunnel(_) => None,
        };
        let PingContext {
            epoch,
            session,
            team,
            egress,
            is_fallback_refused,
            queue_delay,
        } = context;
        let (location, rendition) = (session.location(), team.rendition());

        let cookie = address.map(|address| compute_cookie(&self.cookie_secret, id.0, address));
        let is_path_proven = cookie.is_none_or(|cookie| cookie == ping.cookie);
        let mut acknowledged_report = None;
        let is_uplink_idle = egress.get_backlog(Class::Fallback) <= MAX_IDLE_BACKLOG;
        // The refusals themselves no longer get through, and silence would pass for a loss on the member's path.
        let is_fallback_refused = is_fallback_refused
            || (address.is_some() && egress.get_backlog(Class::Reply) > MAX_REFUSAL_DELAY);
        // A reply costs double behind a queue, which the bursts of a hostile fifth would otherwise fill.
        let cost_factor = 1 + usize::from(egress.get_backlog(Class::Signal) > MAX_REFUSAL_DELAY);
        let mut send_reply = |session: &mut Session, signal| {
            let message = Message::Signal(signal);
            if (0..cost_factor).all(|_| session.take_pong_tokens(now, &message)) || is_uplink_idle {
                egress.push_message(id, message, Some(path));
            }
        };

        if is_path_proven {
            session.set_own_path(address);
            if let Some(revocation) = epoch.select_revocation(ping.epoch) {
                send_reply(session, Signal::Revocation(Box::new(revocation)));
            }
            if epoch.generation() == Some(ping.generation) {
                team.handle_ping(now, location.slot, address, ping);
                acknowledged_report = ping.playback_report.filter(|report| {
                    let outcome = self.playback_ledger.handle_report(
                        now,
                        session.peer_id(),
                        id,
                        Some((location.team_index, rendition)),
                        *report,
                    );
                    outcome != ReportOutcome::RateLimited
                });
                session.handle_acknowledgement(now, ping.acknowledgement);
                self.send_block_keys(now, epoch, rendition, session);
            }
        }
        let Some(reply) = team.create_ping_reply(location.slot) else {
            return;
        };
        let ping_interval = (team.roster().mesh()).limit_ping_interval(reply.ping_interval);
        let pong = Pong {
            ping_id: ping.id,
            cookie: cookie.unwrap_or_default(),
            received_at: now,
            sealer_time: epoch.get_clock(rendition).to_sealer_time(now),
            is_stream_slow: epoch.is_stream_slow(),
            generation: epoch.generation(),
            next_block: epoch.get_next_block(rendition),
            rendition,
            max_burst_delay_ms: reply.max_burst_delay.as_millis() as u16,
            slot_count: reply.slot_count,
            relay_count: reply.relay_count,
            ping_interval_ms: ping_interval.as_millis() as u16,
            is_sampled: reply.is_sampled,
            is_stream_unknown: epoch.is_active() && !session.has_stream(ping.acknowledgement),
            mode: reply.mode,
            is_fallback_refused,
            hold_time_ms: 0,
            queue_delay_ms: u16::try_from(queue_delay.as_millis()).unwrap_or(u16::MAX),
            acknowledged_report: acknowledged_report.map(|report| report.sequence),
            group: self.playback_ledger.own_group(),
            has_stream_started: epoch.has_stream_started(),

            // Only a proven address gets a large reply, so a spoofed ping amplifies nothing.
            is_padded: ping.needs_padded_reply && ping.is_padded && is_path_proven,
        };
        send_reply(session, Signal::Pong(pong));
    }
}
