//! What a pong says of the path, of the splitter and of the viewer's own links.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{MIN_PING_INTERVAL, Pong};
use proofcast_proto::{Time, millis};

use super::{
    PING_RETRY_INTERVAL, PONG_TIMEOUT, PendingPing, STALL_THRESHOLD, STANDBY_PING_INTERVAL,
    SplitterPaths, Timer,
};
use crate::egress::UplinkSample;
use crate::session::path_delay::{MIN_ROUTE_STEP, PathDelayEstimator, PingTimes};

/// The first address proof waits this long for a standby's pong, which may reveal a symmetric NAT.
const STANDBY_PONG_DELAY: Duration = millis(40);

/// The result of matching a pong with its ping.
pub(crate) struct PongResult {
    pub address: SocketAddr,
    pub is_from_active: bool,
    pub ping_sent_at: Time,
    pub uplink_sample: Option<UplinkSample>,
    /// The pong's one-way delay in excess of that of an empty path.
    pub downlink_delay: Option<Duration>,
    pub has_address_changed: bool,
    /// Whether the delays of earlier samples have turned out to be a longer route.
    pub has_route_grown: bool,
    /// Whether the active splitter has proven the address and opened the control stream.
    pub is_path_complete: bool,
}

impl SplitterPaths {
    /// Returns `None` unless `pong` answers a pending ping, which makes a replay useless.
    pub fn handle_pong(&mut self, now: Time, is_tunneled: bool, pong: &Pong) -> Option<PongResult> {
        let ping = self.pending_pings.remove(
            self.pending_pings
                .iter()
                .position(|ping| ping.id == pong.ping_id)?,
        )?;
        let index = self
            .paths
            .iter()
            .position(|path| path.address == ping.address)?;
        self.pauses.record_activity(now);
        let is_queued = pong.queue_delay_ms > 0;
        if index == 0 {
            self.queue_report = Some((millis(pong.queue_delay_ms.into()), now));
            self.round_trip = (self.round_trip.into_iter().chain([now - ping.sent_at])).min();
        }
        let is_from_active = index == 0 && pong.generation == Some(self.report.generation);
        let mut result = PongResult {
            address: ping.address,
            is_from_active,
            ping_sent_at: ping.sent_at,
            uplink_sample: None,
            downlink_delay: None,
            has_address_changed: false,
            has_route_grown: false,
            is_path_complete: false,
        };
        if is_from_active {
            self.apply_active_state(now, pong);
        } else if index == 0
            && pong.next_block.is_none()
            // The announcement of a takeover can overtake the pongs that its sender queued as a standby.
            && ping.sent_at > self.selected_at
            && now - self.manifest_received_at >= STALL_THRESHOLD
        {
            // The splitter has become a standby, and its successor does not know the session.
            self.pong_awaited_since = Some(now - PONG_TIMEOUT);
            self.is_stream_unknown = true;
        }
        if is_tunneled {
            return Some(result);
        }
        let awaits_standby = self.paths[1..]
            .iter()
            .any(|path| !path.has_answered && path.unanswered_count == 1);
        let path = &mut self.paths[index];
        let previous_cookie = path.cookie.replace(pong.cookie);
        let interval = match index {
            0 if pong.is_stream_unknown => PING_RETRY_INTERVAL,
            0 => self.ping_interval,
            _ => STANDBY_PING_INTERVAL,
        };
        result.is_path_complete =
            is_from_active && ping.cookie == path.cookie && !pong.is_stream_unknown;
        // Behind a queue several pings are in flight, and each pong would release another.
        let pinged_at = if is_queued || self.pauses.lacks_cpu() {
            path.pinged_at
        } else {
            ping.sent_at
        };
        path.next_ping_at = if ping.cookie == path.cookie {
            pinged_at + interval
        } else {
            now + STANDBY_PONG_DELAY * u32::from(index == 0 && awaits_standby)
        };
        (path.unanswered_count, path.has_answered) = (0, true);

        if index == 0 {
            self.timers.stop_timer(Timer::UdpTimeout);
            self.timers.stop_timer(Timer::TunnelPing);
            self.ping_backoff.reset();
            self.measure_delays(now, &ping, pong, &mut result);
            result.has_address_changed =
                previous_cookie.is_some_and(|cookie| cookie != pong.cookie);
            if result.has_address_changed {
                self.delays = PathDelayEstimator::default();
                self.mtu.schedule_probe(now);
                // A standby that is down now must not report the same rebinding when it takes over.
                self.paths[1..]
                    .iter_mut()
                    .for_each(|path| path.cookie = None);
                self.paths
                    .iter_mut()
                    .for_each(|path| path.next_ping_at = now);
            } else if pong.is_padded || ping.proves_mtu {
                self.mtu.record_padded_pong();
            }
        }
        Some(result)
    }

    /// Sets the samples of `result`, as far as the delays of `pong` are those of the viewer's own links.
    fn measure_delays(
        &mut self,
        now: Time,
        ping: &PendingPing,
        pong: &Pong,
        result: &mut PongResult,
    ) {
        let sample = result.uplink_sample.insert(UplinkSample {
            queue_delay: Duration::ZERO,
            is_disturbed: true,
            train: ping.train,
            ping_interval: self.ping_interval,
        });
        if pong.queue_delay_ms > 0 {
            return;
        }
        let delays = self.delays.add_sample(PingTimes {
            ping_sent_at: ping.sent_at,
            ping_received_at: pong.received_at,
            pong_sent_at: pong.received_at + millis(pong.hold_time_ms.into()),
            pong_received_at: now,
            lost_ping_sent_at: (self.pending_pings.iter())
                .find(|other| other.address == ping.address && other.sent_at < ping.sent_at)
                .map(|other| other.sent_at),
        });
        let has_paused = self.pauses.has_paused_since(ping.sent_at);
        // Between its pauses such a viewer works off a backlog, behind which pings and pongs wait too.
        let lacks_cpu = self.pauses.lacks_cpu();
        self.round_trip = Some(delays.round_trip);
        sample.queue_delay = delays.uplink;
        // A pause delays the ping only if it has begun before that was sent.
        sample.is_disturbed =
            lacks_cpu || (has_paused && delays.uplink > delays.downlink.max(MIN_ROUTE_STEP));
        result.has_route_grown = delays.has_route_grown;
        result.downlink_delay = Some(delays.downlink).filter(|_| !has_paused && !lacks_cpu);
    }

    fn apply_active_state(&mut self, now: Time, pong: &Pong) {
        self.pong_awaited_since.take_if(|_| !pong.is_stream_unknown);
        (self.plain_pong_awaited_since, self.has_offer) = (None, false);
        (self.is_stream_unknown, self.is_refused) =
            (pong.is_stream_unknown, pong.is_fallback_refused);
        self.ping_interval =
            millis(pong.ping_interval_ms.into()).clamp(MIN_PING_INTERVAL, STANDBY_PING_INTERVAL);
        self.is_stream_slow = pong.is_stream_slow;
        if pong.is_stream_slow {
            self.media_received_at = Time::MIN;
        }
        self.last_received_at = now;
        self.mode = Some(pong.mode);
        self.is_sampled = pong.is_sampled;
        self.team_size.slot_count = pong.slot_count;
        self.team_size.relay_count = pong.relay_count;
        self.max_burst_delay = millis(pong.max_burst_delay_ms.into());
    }
}
