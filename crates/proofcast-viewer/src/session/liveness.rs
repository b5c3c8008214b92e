//! Pings the splitters, takes their pongs and offers, and searches for another when they fall silent.

use super::paths::ProbeResult;
use super::{PingReport, SessionEvent, SplitterPaths, SplitterSession};
use crate::api::{ServiceState, ViewerEvent};
use crate::egress::Train;
use crate::messages::{PingUrgency, Recipient, StreamUpdate};
use proofcast_proto::wire::{PlaybackLabel, Pong, Refusal, Signal};
use proofcast_proto::{DatagramOutcome, Time};
use std::net::SocketAddr;

impl SplitterSession {
    /// Sends the pings that are due, and searches for another splitter if the active one is silent.
    pub fn handle_tick(&mut self, now: Time, report: PingReport) {
        let Some(paths) = &mut self.paths else { return };
        paths.set_acknowledgement(self.channel.get_acknowledgement());
        let mut pings = paths.poll_pings(now, report);
        pings.extend((self.prober).poll_probes(now, paths, self.connector.link_addresses()));
        let active = Recipient::SplitterAt(paths.active_address());
        if !paths.is_tunneled()
            && self.connector.current_id().is_none()
            && pings.iter().any(|(recipient, _)| *recipient == active)
        {
            self.channel.record_ping();
        }
        let needs_admission =
            (self.team_move).needs_new_admission(now, paths, self.connector.link_addresses());
        let is_healthy = paths.is_healthy(now) && !needs_admission;
        let lacks_standby = paths.is_stalled_without_standby(now);
        if is_healthy && !lacks_standby {
            self.connector.cancel_optional_search(now);
            if paths.is_tunneled() && self.uses_udp {
                self.connector.handle_udp_blocked(now);
            }
        } else {
            let addresses = paths.list_addresses().rev().collect();
            self.connector.start_search(now, addresses, true);
        }
        if needs_admission {
            (self.connector).include_all_groups(now, paths.list_addresses());
        }
        self.connector
            .widen_search(now, paths.find_last_sign_of_group(), paths.list_addresses());
        let has_connection = self.connector.current_id().is_some();
        if lacks_standby || (paths.is_tunneled() && !(is_healthy && has_connection)) {
            self.connector.mark_search_urgent();
        }
        for (recipient, ping) in pings {
            self.send_signal(recipient, ping);
        }
        self.advance_move(now, report.first_missing_block);
    }

    pub fn request_ping(&mut self, urgency: PingUrgency) {
        if let Some(paths) = &mut self.paths {
            paths.request_ping(urgency);
        }
    }

    pub fn handle_address_change(&mut self) {
        self.connector.skip_retry_delay();
        self.paths
            .iter_mut()
            .for_each(SplitterPaths::ping_all_paths);
    }

    pub fn record_manifest(&mut self, now: Time, block_size: usize) {
        if let Some(paths) = &mut self.paths
            && paths.record_manifest(now, block_size)
        {
            self.connector.cancel_trial_search();
        }
    }

    /// Records an authenticated datagram of any sender that has arrived by UDP.
    pub fn record_datagram(&mut self, now: Time, content_size: usize) {
        if let Some(paths) = &mut self.paths {
            paths.record_datagram(now, content_size);
        }
    }

    pub fn record_tunneled_datagram(&mut self, now: Time) {
        if let Some(paths) = &mut self.paths {
            paths.record_tunneled_datagram(now);
        }
    }

    /// Returns whether receipts are due, and if so restarts their timer.
    pub fn poll_receipt_timer(&mut self, now: Time) -> bool {
        (self.paths.as_mut()).is_some_and(|paths| paths.poll_receipt_timer(now))
    }

    pub fn create_train_ping(&mut self, now: Time, train: Train) -> Option<Signal> {
        Some(self.paths.as_mut()?.create_train_ping(now, train))
    }

    pub(super) fn handle_pong(
        &mut self,
        now: Time,
        is_tunneled: bool,
        pong: &Pong,
    ) -> DatagramOutcome {
        let Some(paths) = &mut self.paths else {
            return DatagramOutcome::Ignored;
        };
        if let Some(result) = self.prober.handle_pong(now, paths, pong) {
            self.push_events(
                (result == ProbeResult::ActiveMoved).then_some(SessionEvent::AddressChanged),
            );
            return DatagramOutcome::Accepted;
        }
        let Some(result) = paths.handle_pong(now, is_tunneled, pong) else {
            return DatagramOutcome::Ignored;
        };
        if pong.generation.is_some() && result.address != paths.active_address() {
            self.push_event(SessionEvent::RivalHeard);
        }
        if result.is_path_complete {
            self.connector.close_current();
        }
        if result.has_route_grown {
            self.push_event(SessionEvent::RouteGrown);
        }
        if let Some(sequence) = pong.acknowledged_report {
            self.update_stream(StreamUpdate::PlaybackReportAcknowledged { sequence });
        }
        if let Some(block) = pong
            .next_block
            .filter(|_| result.is_from_active && !self.is_ahead_of_session())
            && self.check_rendition(pong.rendition, result.ping_sent_at)
        {
            let epoch = self.epochs().current().map(|epoch| epoch.number());
            if epoch == Some(block.epoch()) {
                let (has_started, unsealed_at) = (pong.has_stream_started, result.ping_sent_at);
                self.update_stream(StreamUpdate::StreamState { has_started });
                self.update_stream(StreamUpdate::PlaybackLabel(PlaybackLabel {
                    group: pong.group,
                    rendition: pong.rendition,
                }));
                let event = (self.follower).handle_pong(now, &result, pong.sealer_time, block);
                self.push_events(event);
                self.update_stream(StreamUpdate::BlockUnsealed { block, unsealed_at });
            } else if let Some(notice) = self.follower.create_superseded_notice(block.epoch()) {
                // The viewer has come from a splitter with another sealer.
                self.send_signal(Recipient::SplitterAt(result.address), notice);
            }
        }
        self.push_events(result.downlink_delay.map(SessionEvent::DownlinkSample));
        if result.is_from_active {
            if is_tunneled && pong.is_fallback_refused && !self.service.is_fallback_refused {
                self.notify_driver(ViewerEvent::Refused(Refusal::FallbackExhausted));
            }
            if pong.is_fallback_refused {
                self.media_connections.record_refusal(now);
            }
            self.service = ServiceState {
                has_stream_started: pong.has_stream_started,
                is_fallback_refused: pong.is_fallback_refused,
            };
        }
        if result.has_address_changed {
            self.push_event(SessionEvent::AddressChanged);
        } else if let Some(sample) = result.uplink_sample {
            self.push_event(SessionEvent::UplinkSample(sample));
        }
        DatagramOutcome::Accepted
    }

    pub(super) fn handle_offer(&mut self, source: Option<SocketAddr>) -> DatagramOutcome {
        let (Some(source), Some(paths)) = (source, &mut self.paths) else {
            return DatagramOutcome::Ignored;
        };
        paths.handle_offer(source);
        DatagramOutcome::Accepted
    }
}
