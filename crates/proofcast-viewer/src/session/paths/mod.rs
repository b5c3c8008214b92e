//! The viewer's datagram paths to its splitters: pings, address proof, MTU probing, TLS fallback.

mod acceptance;
mod address_prober;
mod pause_detector;
mod pong;

use proofcast_proto::Route;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{
    Datagram, DeliveryMode, Link, MAX_RECEIPT_QUEUE_DELAY, MIN_PING_INTERVAL, MeshRole, Message,
    NatBehavior, Origin, Ping, PlaybackReport, RECEIPT_INTERVAL, Resume, Signal, Welcome,
};
use proofcast_proto::{
    Acknowledgement, Backoff, BlockId, ControlStreamId, DatagramOutcome, Epoch, Generation,
    MatchNumber, SessionId, StreamId, Time, TimerTable, millis,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub(crate) use self::address_prober::{AddressProber, ProbeResult};
use self::pause_detector::PauseDetector;
pub(crate) use self::pong::PongResult;
use super::events::ResumeState;
use super::mtu_probe::MtuProbe;
use super::path_delay::PathDelayEstimator;
use crate::egress::Train;
use crate::messages::{OutgoingSignal, PathStatus, PingUrgency, Recipient};
use crate::sealing::{SealedDatagram, seal_datagram};

/// The interval between the first unanswered pings; exceeds the round trip of most paths.
const PING_RETRY_INTERVAL: Duration = millis(200);

/// After this many, which outlast a burst of loss, the interval to the active splitter grows.
const MAX_STEADY_RETRY_COUNT: u32 = 2;

/// With its jitter, this delay between unanswered pings averages [`MIN_PING_INTERVAL`].
const MAX_PING_RETRY_DELAY: Duration = millis(640);

/// A queue at the splitter counts as standing for this long after a pong has reported it.
const QUEUE_REPORT_LIFETIME: Duration = millis(2_000);

/// Without a new manifest for this long, the splitter or the path to it may have failed.
const STALL_THRESHOLD: Duration = millis(300);

/// A standby takes over within this time. Until then, one that needs an address proof gets pings.
pub(super) const MAX_TAKEOVER_DELAY: Duration = millis(3_000);

/// Three pings fit in the 30 s after which a NAT drops an idle mapping.
const STANDBY_PING_INTERVAL: Duration = millis(8_000);

/// A path that has ignored this many pings is probed at the standby interval, unless it is in use.
const MAX_QUICK_RETRY_COUNT: u32 = 4;

/// The same for a path that has worked before the viewer began to tunnel. They take about 15 s.
const MAX_OUTAGE_PING_COUNT: u32 = 22;

/// UDP counts as blocked when a fresh control connection works and no pong came for this long.
const UDP_TIMEOUT: Duration = millis(700);

/// Without a pong for this long, the viewer searches for another splitter. While it gets media, or knows
/// of a queue at the splitter, a join would only add load, and it waits for [`MAX_TAKEOVER_DELAY`].
const PONG_TIMEOUT: Duration = millis(1_200);

/// If no datagram has followed a ping for this long plus a round trip, the standbys are pinged too.
/// Most takeovers are announced sooner.
const STANDBY_CHECK_DELAY: Duration = millis(400);

/// A tunnel has failed after two block intervals without a datagram. A tunneled viewer must detect
/// that itself, because takeovers are announced by UDP.
const TUNNEL_SILENCE_TIMEOUT: Duration = millis(400);

/// Less than `TUNNEL_SILENCE_TIMEOUT`, so that pongs keep a tunnel without media healthy.
const TUNNEL_PING_INTERVAL: Duration = millis(300);

/// The pong of an older ping than the last 32 is ignored.
const MAX_PENDING_PINGS: usize = 32;

/// The datagram state of one admission.
pub(crate) struct SplitterPaths {
    id: SessionId,
    route: Route,
    match_number: MatchNumber,
    link: Link,
    /// The viewer's state that every ping reports.
    report: Ping,
    mode: Option<DeliveryMode>,
    is_sampled: bool,
    timers: TimerTable<Timer>,
    max_burst_delay: Duration,
    team_size: crate::pushes::TeamSize,
    ping_interval: Duration,
    /// The round trip of an empty path to the active splitter.
    round_trip: Option<Duration>,
    /// When the newest manifest arrived.
    manifest_received_at: Time,
    /// The same for a block that is not empty.
    media_received_at: Time,
    /// Since when the viewer would follow another splitter of its group.
    accepting_since: Option<Time>,
    /// Whether an offer has arrived since the active splitter's last pong.
    has_offer: bool,
    /// The active splitter first, then its predecessors. A search for a successor starts at the end.
    paths: Vec<Path>,
    pending_pings: VecDeque<PendingPing>,
    delays: PathDelayEstimator,
    /// When the last tunneled datagram or pong of the active splitter arrived.
    last_received_at: Time,
    is_address_proven: bool,
    /// When the last datagram of any sender arrived by UDP.
    datagram_received_at: Option<Time>,
    /// Since when no splitter answers by UDP, and no teammate sends.
    silent_since: Option<Time>,
    /// When the oldest ping that the active splitter has not answered was sent.
    pong_awaited_since: Option<Time>,
    /// The same without padded pings, which a small MTU or a full uplink drops, and which are not repeated.
    plain_pong_awaited_since: Option<Time>,
    /// The report as the active splitter was last sent it.
    last_report: Ping,
    mtu: MtuProbe,
    ping_backoff: Backoff,
    /// For the jitter of `ping_backoff`.
    random: Box<StdRng>,
    /// The queue at the active splitter according to its last pong, and when that arrived.
    queue_report: Option<(Duration, Time)>,
    is_stream_unknown: bool,
    is_refused: bool,
    is_stream_slow: bool,
    selected_at: Time,
    pauses: PauseDetector,
}

/// The state of other parts that each ping reports.
#[derive(Clone, Copy, Default)]
pub(crate) struct PingReport {
    /// `None` until measured, 0 if the viewer does not relay.
    pub uplink_kbps: Option<u32>,
    pub mesh_role: MeshRole,
    pub mesh_position: Option<proofcast_proto::wire::MeshPosition>,
    pub nat: NatBehavior,
    pub playback_report: Option<PlaybackReport>,
    /// The block for which playback waits.
    pub first_missing_block: BlockId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// Runs from a welcome until a pong arrives by UDP. On expiry the viewer starts to tunnel.
    UdpTimeout,
    /// Runs exactly while the viewer is tunneled.
    TunnelPing,
    Receipt,
}

struct Path {
    address: SocketAddr,
    cookie: Option<[u8; 8]>,
    next_ping_at: Time,
    pinged_at: Time,
    has_answered: bool,
    unanswered_count: u32,
}

struct PendingPing {
    id: u16,
    sent_at: Time,
    address: SocketAddr,
    /// The path is proven once a ping has carried the cookie that its pong returns.
    cookie: Option<[u8; 8]>,
    train: Option<Train>,
    /// Whether any pong to it ends the probe of the MTU.
    proves_mtu: bool,
}

impl SplitterPaths {
    /// [`Self::handle_welcome`] must follow.
    pub fn new(now: Time, welcome: &Welcome) -> Self {
        let mut timers = TimerTable::default();
        timers.set_deadline(Timer::Receipt, now);
        Self {
            id: welcome.session,
            route: welcome.route,
            match_number: welcome.match_number,
            link: Link::to_splitter(&welcome.session_key),
            report: Ping::default(),
            mode: None,
            is_sampled: false,
            timers,
            max_burst_delay: millis(welcome.delivery.play_deadline_ms.into()) / 2,
            team_size: Default::default(),
            paths: Vec::new(),
            pending_pings: VecDeque::new(),
            delays: PathDelayEstimator::default(),
            last_received_at: now,
            is_address_proven: false,
            datagram_received_at: None,
            silent_since: None,
            pong_awaited_since: None,
            plain_pong_awaited_since: None,
            last_report: Ping::default(),
            ping_interval: MIN_PING_INTERVAL,
            round_trip: None,
            manifest_received_at: now,
            media_received_at: now,
            accepting_since: None,
            has_offer: false,
            mtu: MtuProbe::new(now),
            ping_backoff: Backoff::new(PING_RETRY_INTERVAL, MAX_PING_RETRY_DELAY),
            random: Box::new(StdRng::seed_from_u64(welcome.session.0)),
            queue_report: None,
            is_stream_unknown: false,
            is_refused: false,
            is_stream_slow: false,
            selected_at: now,
            pauses: PauseDetector::new(now),
        }
    }

    pub fn handle_welcome(&mut self, now: Time, address: SocketAddr, welcome: &Welcome) {
        self.select_active(now, address, welcome.generation.generation);
        self.set_epoch(welcome.epoch.certificate.epoch);
        self.replace_standbys(now, &welcome.standbys);
        if !self.is_tunneled() {
            self.timers
                .set_deadline(Timer::UdpTimeout, now + UDP_TIMEOUT);
        }
        (self.route, self.match_number) = (welcome.route, welcome.match_number);
    }

    /// Records that the join has proven the viewer's address, so that requests need not wait for a pong.
    pub fn record_address_proof(&mut self) {
        self.is_address_proven = true;
    }

    /// The match under which the splitter lists the session.
    pub fn match_number(&self) -> MatchNumber {
        self.match_number
    }

    /// A new standby is pinged at once, which opens the viewer's NAT for its offers and its takeover.
    pub fn replace_standbys(&mut self, now: Time, standbys: &[SocketAddr]) {
        let active_address = self.active_address();
        self.paths
            .retain(|path| path.address == active_address || standbys.contains(&path.address));
        for standby in standbys {
            self.add_path(now, *standby);
        }
    }

    pub fn select_active(&mut self, now: Time, address: SocketAddr, generation: Generation) {
        let index = self.add_path(now, address);
        if index != 0 {
            // The predecessor may be down during a rebinding, and must not report it on its return.
            self.paths[0].cookie = None;
            // If it runs, it learns that the viewer has left.
            self.paths[0].next_ping_at = now;
            self.paths[..=index].rotate_right(1);
            self.delays = PathDelayEstimator::default();
            (self.queue_report, self.is_refused, self.selected_at) = (None, false, now);
            self.paths[0].unanswered_count = 0;
        }
        self.ping_backoff.reset();
        self.paths[0].next_ping_at = now;
        self.report.generation = generation;
        self.last_received_at = now;
        (self.pong_awaited_since, self.plain_pong_awaited_since) = (None, None);
        self.has_offer = false;
    }

    pub fn active_address(&self) -> SocketAddr {
        self.paths[0].address
    }

    pub fn list_addresses(&self) -> impl DoubleEndedIterator<Item = SocketAddr> {
        self.paths.iter().map(|path| path.address)
    }

    pub fn contains_address(&self, address: SocketAddr) -> bool {
        self.paths.iter().any(|path| path.address == address)
    }

    pub fn session_id(&self) -> SessionId {
        self.id
    }

    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.report.epoch = epoch;
    }

    /// The epoch of the last welcome or epoch start.
    pub fn epoch(&self) -> Epoch {
        self.report.epoch
    }

    pub fn manifest_received_at(&self) -> Time {
        self.manifest_received_at
    }

    pub fn get_status(&self) -> PathStatus {
        PathStatus {
            round_trip: self.round_trip.unwrap_or_default(),
            max_burst_delay: self.max_burst_delay,
            team_size: self.team_size,
            is_tunneled: self.is_tunneled(),
            is_address_proven: self.is_address_proven,
            mode: self.mode,
            queue_delay: self.get_queue_delay(),
            is_refused: self.is_refused,
            unqueued_pong_at: (self.queue_report.filter(|_| !self.is_splitter_busy()))
                .map(|(_, received_at)| received_at),
            selected_at: Some(self.selected_at),
            moved_at: None,
            lacks_cpu: self.pauses.lacks_cpu(),
            last_pause: self.pauses.last_pause(),
        }
    }

    pub fn create_resume(
        &self,
        state: ResumeState,
        control_stream: Option<ControlStreamId>,
    ) -> Resume {
        Resume {
            match_number: self.match_number,
            session: self.id,
            control_stream,
            route: self.route,
            playback_reports: state.playback_reports,
        }
    }

    pub fn start_tunnel(&mut self, now: Time) {
        self.timers.set_deadline(Timer::TunnelPing, now);
        self.last_received_at = now;
    }

    pub fn ping_all_paths(&mut self) {
        (self.paths.iter_mut()).for_each(|path| path.advance_ping(Duration::ZERO));
    }

    pub fn is_tunneled(&self) -> bool {
        self.timers.get_deadline(Timer::TunnelPing).is_some()
    }

    /// Returns whether the viewer's network may have begun to block UDP. Media is then requested on
    /// connections, for as long as a rejoin takes to start the tunnel.
    pub fn is_udp_silent(&self, now: Time) -> bool {
        (self.silent_since).is_some_and(|since| now - since < MAX_TAKEOVER_DELAY)
    }

    pub fn is_mtu_known(&self) -> bool {
        self.mtu.is_small().is_some()
    }

    pub fn needs_small_datagrams(&self) -> bool {
        self.mtu.is_small() == Some(true)
    }

    /// Returns whether the active splitter answers, and knows the viewer's control stream.
    pub fn is_healthy(&self, now: Time) -> bool {
        if self.is_tunneled() {
            now - self.last_received_at
                < TUNNEL_SILENCE_TIMEOUT + PONG_TIMEOUT * u32::from(self.is_splitter_busy())
        } else {
            let is_alive = now - self.manifest_received_at < PONG_TIMEOUT / 2
                || !self.get_queue_delay().is_zero();
            self.get_pong_delay(now)
                < match is_alive && !self.is_stream_unknown {
                    true => MAX_TAKEOVER_DELAY,
                    false => PONG_TIMEOUT,
                }
        }
    }

    /// Returns whether the tunnel is silent, and no datagram shows that the splitter is merely slow.
    pub fn has_lost_tunnel(&self, now: Time) -> bool {
        self.is_tunneled()
            && !self.is_healthy(now)
            && self.datagram_received_at < Some(now - STANDBY_PING_INTERVAL)
    }

    /// Returns for how long the active splitter has not answered, unless [`Self::is_healthy`].
    pub fn get_silence(&self, now: Time) -> Option<Duration> {
        (!self.is_healthy(now)).then(|| match self.is_tunneled() {
            true => now - self.last_received_at,
            false => self.get_pong_delay(now),
        })
    }

    /// Returns whether the media has stalled while no standby could announce a takeover, as when the
    /// viewer joined during a partition between the splitters.
    pub fn is_stalled_without_standby(&self, now: Time) -> bool {
        self.paths.len() > 1
            && self.paths[0].has_answered
            && !self.is_tunneled()
            && !self.paths[1..].iter().any(|path| path.has_answered)
            && now - self.manifest_received_at >= STALL_THRESHOLD
            && self.get_pong_delay(now) >= PING_RETRY_INTERVAL + self.round_trip.unwrap_or_default()
    }

    pub fn open_datagram(
        &mut self,
        stream: StreamId,
        datagram: Datagram,
    ) -> Result<Message, DatagramOutcome> {
        self.link.open(stream, datagram)
    }

    /// Replaces `datagram` with `message` for `recipient`, which is a splitter.
    pub fn seal_message(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> SealedDatagram {
        let is_mtu_probe =
            matches!(message, Message::Signal(Signal::Ping(ping)) if ping.needs_padded_reply);
        let needs_split = self.needs_small_datagrams() && !is_mtu_probe;
        let destination = match recipient {
            Recipient::Splitter if !self.is_tunneled() => Some(self.active_address()),
            _ => recipient.get_address(),
        };
        let (link, origin) = (&mut self.link, Origin::Viewer(self.route, self.id));
        seal_datagram(link, origin, destination, needs_split, message, datagram)
    }

    /// Returns whether the block shows that the stream has media, and keeps up.
    pub fn record_manifest(&mut self, now: Time, block_size: usize) -> bool {
        self.manifest_received_at = now;
        let has_media = block_size > 0 && !self.is_stream_slow;
        if has_media {
            self.media_received_at = now;
        }
        self.mtu.record_block(now, block_size);
        has_media
    }

    pub fn record_datagram(&mut self, now: Time, content_size: usize) {
        (self.datagram_received_at, self.silent_since) = (Some(now), None);
        self.mtu.record_content(content_size);
    }

    pub fn take_probe_answer(&mut self, now: Time) -> Option<Time> {
        self.pauses.take_probe_answer(now)
    }

    pub fn record_idle_deadline(&mut self, deadline: Time) {
        self.pauses.record_idle_deadline(deadline);
    }

    pub fn record_tunneled_datagram(&mut self, now: Time) {
        self.last_received_at = now;
    }

    /// Sets what the next pings confirm.
    pub fn set_acknowledgement(&mut self, acknowledgement: Option<Acknowledgement>) {
        self.report.acknowledgement = acknowledgement;
    }

    pub fn set_route(&mut self, route: Route) {
        self.route = route;
    }

    pub fn request_ping(&mut self, urgency: PingUrgency) {
        let is_backing_off =
            self.ping_backoff.failure_count() > 0 || !self.get_queue_delay().is_zero();
        match urgency {
            PingUrgency::Retry if is_backing_off => {}
            PingUrgency::Retry => self.paths[0].advance_ping(PING_RETRY_INTERVAL),
            PingUrgency::Immediate if self.get_status().is_overloaded() => {
                self.paths[0].advance_ping(MIN_PING_INTERVAL)
            }
            PingUrgency::Immediate => self.paths[0].advance_ping(PING_RETRY_INTERVAL / 4),
        }
    }

    /// Returns the earliest time at which a ping can be due.
    pub fn get_next_ping_at(&self) -> Time {
        let timers = [Timer::UdpTimeout, Timer::TunnelPing];
        (timers.into_iter())
            .filter_map(|timer| self.timers.get_deadline(timer))
            .chain(self.mtu.next_probe_at())
            .chain(self.paths.iter().map(|path| path.next_ping_at))
            .fold(self.manifest_received_at + STALL_THRESHOLD, Time::min)
    }

    /// Returns the earliest time at which a ping or a receipt can be due.
    pub fn get_next_deadline(&self) -> Time {
        (self.timers.get_deadline(Timer::Receipt).into_iter())
            .filter(|_| self.is_sampled)
            .fold(self.get_next_ping_at(), Time::min)
    }

    /// Returns whether receipts are due, and if so restarts their timer.
    pub fn poll_receipt_timer(&mut self, now: Time) -> bool {
        let deadline = self.timers.get_deadline(Timer::Receipt);
        let Some(due_at) = deadline.filter(|due_at| self.is_sampled && now >= *due_at) else {
            return false;
        };
        let next_due_at = (due_at + RECEIPT_INTERVAL).max(now + RECEIPT_INTERVAL / 2);
        self.timers.set_deadline(Timer::Receipt, next_due_at);
        // Bursts that wait in the own socket would count against their relays, and be dispatched again.
        self.get_queue_delay() <= MAX_RECEIPT_QUEUE_DELAY && !self.pauses.lacks_cpu()
    }

    /// Returns the pings that are due. They and all later pings carry `report`.
    pub fn poll_pings(&mut self, now: Time, report: PingReport) -> Vec<OutgoingSignal> {
        self.pauses.record_activity(now);
        (self.queue_report).take_if(|(_, received_at)| now - *received_at > QUEUE_REPORT_LIFETIME);
        self.report.uplink_kbps = report.uplink_kbps;
        // Teammates seem silent to a viewer that lacks CPU, and a team that loses its mesh needs more of it.
        if !self.pauses.lacks_cpu() {
            self.report.mesh_role = report.mesh_role;
        }
        (self.report.nat, self.report.mesh_position) = (report.nat, report.mesh_position);
        if self.has_symmetric_nat() {
            self.report.nat = NatBehavior::Symmetric;
        }
        self.report.playback_report = report.playback_report;
        self.advance_pings(now);
        self.update_acceptance(now, report.first_missing_block);
        self.detect_silence(now);
        if self.timers.poll_expired(Timer::UdpTimeout, now) {
            self.start_tunnel(now);
        }
        let mut pings = Vec::new();
        let tunnel_interval = match self.is_splitter_busy() {
            true => MIN_PING_INTERVAL,
            false => TUNNEL_PING_INTERVAL,
        };
        if self
            .timers
            .poll_periodic(Timer::TunnelPing, now, tunnel_interval)
        {
            let ping = self.create_ping(now, 0, None);
            pings.push((Recipient::Splitter, Signal::Ping(ping)));
        }
        let queue_delay = self.get_queue_delay();
        for index in 0..self.paths.len() {
            let is_tunneled = self.is_tunneled();
            let path = &mut self.paths[index];
            let may_return = path.has_answered && path.unanswered_count < MAX_OUTAGE_PING_COUNT;
            let is_in_use = index == 0 && (!is_tunneled || may_return);
            if now >= path.next_ping_at {
                path.unanswered_count += 1;
                if index == 0 {
                    self.plain_pong_awaited_since.get_or_insert(now);
                }
                let is_steady =
                    path.unanswered_count <= MAX_STEADY_RETRY_COUNT && queue_delay.is_zero();
                let retry_after = (PING_RETRY_INTERVAL + queue_delay).min(MAX_PING_RETRY_DELAY);
                path.next_ping_at = now
                    + match is_in_use {
                        true if !is_steady => {
                            (self.ping_backoff).record_refusal(now, retry_after, &mut self.random)
                        }
                        false if path.unanswered_count > MAX_QUICK_RETRY_COUNT => {
                            STANDBY_PING_INTERVAL
                        }
                        _ => PING_RETRY_INTERVAL,
                    };
                pings.push((
                    Recipient::SplitterAt(path.address),
                    Signal::Ping(self.create_ping(now, index, None)),
                ));
            }
        }
        // An outage must not read as a small MTU, so probes wait while plain pings go unanswered.
        if self.mtu.is_probe_due(now)
            && self.paths[0].unanswered_count == 0
            && queue_delay.is_zero()
        {
            pings.push(self.create_mtu_probe(now));
        }
        pings
    }

    /// Returns the ping that follows `train` through the uplink's queue. It has full size, so that
    /// an overflowing queue drops it like a chunk.
    pub fn create_train_ping(&mut self, now: Time, train: Train) -> Signal {
        Signal::Ping(Ping {
            is_padded: true,
            ..self.create_ping(now, 0, Some(train))
        })
    }

    fn is_splitter_busy(&self) -> bool {
        self.is_refused || !self.get_queue_delay().is_zero()
    }

    /// Returns the queue that all members have in common at the splitter, or zero.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue_report.map_or(Duration::ZERO, |(delay, _)| delay)
    }

    /// Two splitters that see different addresses reveal the NAT before the first neighbors are drawn.
    fn has_symmetric_nat(&self) -> bool {
        let active = &self.paths[0];
        let is_same_family = |path: &&Path| path.address.is_ipv6() == active.address.is_ipv6();
        let mut cookies = (self.paths.iter().filter(is_same_family)).filter_map(|path| path.cookie);
        active
            .cookie
            .is_some_and(|own| cookies.any(|cookie| cookie != own))
    }

    /// Makes pings due before their interval ends if the media has stalled or the report has changed.
    fn advance_pings(&mut self, now: Time) {
        let stall_duration = now - self.manifest_received_at;
        let is_report_changed = !self.report.has_similar_uplink(self.last_report.uplink_kbps);
        if (self.report.mesh_role, self.report.nat)
            != (self.last_report.mesh_role, self.last_report.nat)
        {
            self.request_ping(PingUrgency::Immediate);
        }
        if (stall_duration >= STALL_THRESHOLD || is_report_changed)
            && self.get_queue_delay().is_zero()
        {
            self.paths[0].advance_ping(MIN_PING_INTERVAL);
        }
        if (STALL_THRESHOLD..MAX_TAKEOVER_DELAY).contains(&stall_duration) && !self.is_tunneled() {
            // Behind a symmetric NAT, a standby cannot use the address that the active splitter sees.
            let active_cookie = self.paths[0].cookie;
            (self.paths[1..]
                .iter_mut()
                .filter(|path| path.cookie != active_cookie))
            .for_each(|path| path.advance_ping(PING_RETRY_INTERVAL / 2));
        }
    }

    /// A standby's pong shows that the active splitter is at fault, which a takeover repairs.
    fn detect_silence(&mut self, now: Time) {
        let (Some(received_at), Some(awaited_since), None) = (
            self.datagram_received_at,
            self.pong_awaited_since,
            self.silent_since,
        ) else {
            return;
        };
        let round_trip = self.round_trip.unwrap_or_default();
        let check_at = received_at.max(awaited_since) + STANDBY_CHECK_DELAY + round_trip;
        if now < check_at || self.is_tunneled() {
            return;
        }
        (self.paths[1..].iter_mut())
            .filter(|path| path.unanswered_count == 0)
            .for_each(|path| path.advance_ping(Duration::ZERO));
        if now >= check_at + PING_RETRY_INTERVAL + round_trip {
            self.silent_since = Some(now);
        }
    }

    /// Returns the age of the oldest ping that the active splitter has not answered.
    fn get_pong_delay(&self, now: Time) -> Duration {
        now - self.pong_awaited_since.unwrap_or(now)
    }

    fn create_mtu_probe(&mut self, now: Time) -> OutgoingSignal {
        if self.mtu.record_probe(now, PING_RETRY_INTERVAL) {
            self.paths[0].next_ping_at = now;
        }
        let ping = Ping {
            is_padded: true,
            needs_padded_reply: self.mtu.needs_padded_reply(),
            ..self.create_ping(now, 0, None)
        };
        self.pending_pings[0].proves_mtu = !ping.needs_padded_reply;
        (
            Recipient::SplitterAt(self.active_address()),
            Signal::Ping(ping),
        )
    }

    fn create_ping(&mut self, now: Time, path_index: usize, train: Option<Train>) -> Ping {
        if path_index == 0 {
            self.pong_awaited_since.get_or_insert(now);
            self.last_report = self.report;
            self.is_address_proven |= self.paths[0].cookie.is_some();
        }
        let path = &mut self.paths[path_index];
        path.pinged_at = now;
        self.report.id = self.report.id.wrapping_add(1);
        self.pending_pings.truncate(MAX_PENDING_PINGS - 1);
        self.pending_pings.push_front(PendingPing {
            id: self.report.id,
            sent_at: now,
            address: path.address,
            cookie: path.cookie,
            train,
            proves_mtu: false,
        });
        Ping {
            cookie: path.cookie.unwrap_or_default(),
            round_trip_ms: self.round_trip.unwrap_or_default().as_millis() as u16,
            needs_small_datagrams: self.needs_small_datagrams(),
            ..self.report
        }
    }

    fn add_path(&mut self, now: Time, address: SocketAddr) -> usize {
        self.paths
            .iter()
            .position(|path| path.address == address)
            .unwrap_or_else(|| {
                self.paths.push(Path {
                    address,
                    cookie: None,
                    next_ping_at: now,
                    pinged_at: now,
                    has_answered: false,
                    unanswered_count: 0,
                });
                self.paths.len() - 1
            })
    }
}

impl Path {
    /// Makes the next ping due no later than `interval` after the last.
    fn advance_ping(&mut self, interval: Duration) {
        self.next_ping_at = self.next_ping_at.min(self.pinged_at + interval);
    }
}
