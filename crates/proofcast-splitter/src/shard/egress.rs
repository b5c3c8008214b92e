//! Orders and paces every byte on the splitter's uplink.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::{Pacer, compute_send_duration};
use proofcast_proto::wire::{CHUNK_WIRE_SIZE, IP_AND_UDP_HEADER_SIZE, Message, Signal};
use proofcast_proto::{ConnectionId, Segment, SessionId, Time, millis};

use super::drain_meter::DrainMeter;
use super::link_estimator::LinkControl;
use proofcast_cluster::RateMeter;

/// The TLS, TCP and IP headers of one TCP segment, and its payload.
const TCP_OVERHEAD: usize = 80;
const TCP_SEGMENT_SIZE: usize = 1_200;

/// Each queue holds one second of the uplink, within these bounds. The upper one fits a takeover
/// announcement for each of 200,000 viewers.
const MIN_QUEUE_LENGTH: usize = 2_048;
const MAX_QUEUE_LENGTH: usize = 400_000;

/// The share of the uplink within which signals precede turns, so that a backlog of turns does not make
/// viewers take late pongs for a failure. Notices get at most as much, so that a wave of expulsions
/// does not make turns late.
const CONTROL_SHARE: f64 = 0.25;

/// Notices get half of what the turns and the unpaced traffic leave, but at least this share.
const MIN_NOTICE_SHARE: f64 = 0.1;

/// Roster deltas are created only while the notices wait less than this, so that an expulsion finds no
/// long queue, in which its stream would have earlier bytes.
const MAX_NOTICE_BACKLOG: Duration = millis(200);

/// Refusals beyond this share are dropped, or their retries would keep the link full.
const REFUSAL_SHARE: f64 = 0.05;

/// A class may spend this much of its share at once, except after an announcement.
const SHARE_BURST: Duration = millis(400);

/// Exceeds a block interval, because the padding of a block is queued at once.
const PADDING_LIFETIME: Duration = millis(250);

/// The pacer makes up for a pause of the process up to this long, the period of a control group's CPU quota.
const MAX_CATCH_UP: Duration = millis(100);

/// All members request a block at once. Their replies are spread over this time, or they would overflow a
/// short queue without ever showing as a delay.
const FALLBACK_SPREAD: Duration = millis(100);

/// The replies on one connection that leave together. They fill seven TCP segments.
const MAX_BATCH_COUNT: usize = 6;

/// After this time the viewer has repeated its ping.
const PONG_LIFETIME: Duration = millis(1_000);

/// Exceeds the backlog of replies that fit the uplink.
const CONGESTED_BACKLOG: Duration = millis(300);

/// Strict priority between classes, beyond the shares of signals and notices. Heartbeats, other messages between splitters and small control
/// messages precede them all: they are sent at once, and only charged.
pub struct EgressScheduler {
    /// Indexed by [`Class`].
    queues: [ClassQueue; Class::Padding as usize + 1],
    /// The first entries of [`Class::Notice`] that announce a generation or an epoch.
    announcement_count: usize,
    /// The queue and the connection of the last reply, and how many more may follow it without pacing.
    batch: Option<(usize, Path, usize)>,
    pacer: Pacer,
    drain: DrainMeter,
    /// Since when the queues have not been empty.
    backlogged_since: Option<Time>,
    /// Of the uplink, as of the last unpaced traffic.
    notice_share: f64,
    /// The shard's part of the configured uplink.
    uplink_kbps: u32,
    link: LinkControl,
    /// Holds the fallback to [`LinkControl::throttle_kbps`], or else to `spread_kbps`.
    throttle: Pacer,
    /// What sends the longest backlog since the queues were empty within [`FALLBACK_SPREAD`].
    spread_kbps: u32,
    min_spread_kbps: u32,
    /// What may be planned for.
    rate_kbps: u32,
    max_queue_length: usize,
    /// Of [`Class::Turn`] and the unpaced traffic.
    essential_meter: RateMeter,
    /// Of the pongs and the probes.
    signal_meter: RateMeter,
    /// Of the unpaced traffic.
    unpaced_meter: RateMeter,
    /// The TCP bytes that bypassed the queues since the last poll.
    uncharged_byte_count: usize,
    datagram_byte_count: u64,
    control_byte_count: u64,
    /// The segments that were sent since [`Self::take_notice_count`].
    notice_count: usize,
    /// Of all traffic, with its headers.
    wire_byte_count: u64,
}

/// A message with its recipient, and the path that overrides the recipient's own.
pub type Transmit = (SessionId, Message, Option<Path>);

/// How a datagram travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Udp(SocketAddr),
    Tunnel(ConnectionId),
}

#[derive(Default)]
struct ClassQueue {
    /// Each with the time from which it is of no use.
    entries: VecDeque<(Transmit, Time)>,
    byte_count: usize,
    /// When the entries that preceded the turns would have left at the rate of the class's share.
    share_used_until: Option<Time>,
}

/// Highest priority first. Per-member budgets bound what one member adds to a class.
#[derive(Clone, Copy)]
pub enum Class {
    /// Turns, and the pushes of the direct mode.
    Turn,
    /// Pongs and ping requests.
    Signal,
    /// The control streams: takeovers, expulsions and rosters.
    Notice,

    /// Refusals of single requests. Their recipients have timeouts.
    Reply,
    /// Media for the viewers whose reservations have outlasted their probation.
    Reserved,
    /// Other media for single viewers.
    Fallback,
    /// Refusals for a lack of uplink. Their count grows with the overload.
    Refusal,
    /// Probes a link that has been congested.
    Padding,
}

impl EgressScheduler {
    pub fn new(uplink_kbps: u32) -> Self {
        let chunks_per_second = uplink_kbps as usize * 125 / CHUNK_WIRE_SIZE;

        Self {
            queues: Default::default(),
            announcement_count: 0,
            batch: None,
            pacer: Pacer::new(),
            drain: DrainMeter::default(),
            backlogged_since: None,
            notice_share: CONTROL_SHARE,
            uplink_kbps,
            link: LinkControl::default(),
            throttle: Pacer::new(),
            spread_kbps: 0,
            min_spread_kbps: u32::MAX,
            rate_kbps: compute_paced_kbps(uplink_kbps),
            max_queue_length: chunks_per_second.clamp(MIN_QUEUE_LENGTH, MAX_QUEUE_LENGTH),
            essential_meter: RateMeter::default(),
            signal_meter: RateMeter::default(),
            unpaced_meter: RateMeter::default(),
            uncharged_byte_count: 0,
            datagram_byte_count: 0,
            control_byte_count: 0,
            notice_count: 0,
            wire_byte_count: 0,
        }
    }

    /// Replaces the uplink, which is the shard's part of the splitter's.
    pub fn set_uplink(&mut self, uplink_kbps: u32) {
        self.max_queue_length = Self::new(uplink_kbps).max_queue_length;
        self.uplink_kbps = uplink_kbps;
        self.set_link_control(self.link);
    }

    pub fn set_link_control(&mut self, link: LinkControl) {
        if link.throttle_kbps.is_none() && self.link.throttle_kbps.is_some() {
            self.throttle = Pacer::new();
        }
        self.link = link;
        self.rate_kbps =
            compute_paced_kbps(self.uplink_kbps.min(link.limit_kbps.unwrap_or(u32::MAX)));
    }

    /// Sets the rate that every link carries, up to which replies are not spread.
    pub fn set_min_spread_rate(&mut self, rate_kbps: u32) {
        self.min_spread_kbps = rate_kbps;
    }

    pub fn uplink_kbps(&self) -> u32 {
        self.uplink_kbps
    }

    pub fn wire_byte_count(&self) -> u64 {
        self.wire_byte_count
    }

    pub fn is_limit_unconfirmed(&self) -> bool {
        self.link.is_unconfirmed
    }

    pub fn is_probing(&self) -> bool {
        self.link.probe_kbps.is_some()
    }

    /// Returns whether the queued fallback has more to send than one block of all that fits the uplink.
    pub fn is_fallback_congested(&self) -> bool {
        self.link.throttle_kbps.is_some() || self.get_backlog(Class::Fallback) > CONGESTED_BACKLOG
    }

    /// Drops the queued fallback of the sessions that fail `is_retained`.
    pub fn retain_fallback(&mut self, is_retained: impl Fn(SessionId) -> bool) {
        for queue in &mut self.queues[Class::Reserved as usize..=Class::Fallback as usize] {
            queue
                .entries
                .retain(|((session, ..), _)| is_retained(*session));
            let messages = queue.entries.iter().map(|((_, message, _), _)| message);
            queue.byte_count = messages.map(Message::estimate_wire_size).sum();
        }
    }

    pub fn rate_kbps(&self) -> u32 {
        self.rate_kbps
    }

    pub fn datagram_byte_count(&self) -> u64 {
        self.datagram_byte_count
    }

    pub fn control_byte_count(&self) -> u64 {
        self.control_byte_count
    }

    /// Returns how many segments of control streams were sent since the last call.
    pub fn take_notice_count(&mut self) -> usize {
        std::mem::take(&mut self.notice_count)
    }

    /// Returns how long the queues of `class` and the higher ones take to send.
    pub fn get_backlog(&self, class: Class) -> Duration {
        let queues = self.queues[..=class as usize].iter();
        let datagram_count = queues.clone().map(|queue| queue.entries.len()).sum();
        compute_send_duration(queues.map(|queue| queue.byte_count).sum(), self.rate_kbps)
            .max(self.drain.estimate_backlog(datagram_count))
    }

    /// Returns how many more bytes of notices leave within [`MAX_NOTICE_BACKLOG`] at the rate of their share.
    pub fn get_notice_allowance(&self) -> usize {
        let queue = &self.queues[Class::Notice as usize];
        let share_size = f64::from(self.rate_kbps)
            * self.notice_share
            * 125.0
            * MAX_NOTICE_BACKLOG.as_secs_f64();
        match self.drain.estimate_backlog(queue.entries.len()) > MAX_NOTICE_BACKLOG {
            true => 0,
            false => (share_size as usize).saturating_sub(queue.byte_count),
        }
    }

    /// Returns for how long the driver has taken less than the pacer allows.
    pub fn get_driver_lag(&self) -> Duration {
        self.drain.get_lag()
    }

    /// Returns the rate that the turns and the unpaced traffic leave.
    pub fn get_spare_kbps(&self, now: Time) -> u32 {
        self.rate_kbps
            .saturating_sub(self.essential_meter.get_rate_kbps(now))
    }

    /// Returns what the signals leave of that.
    pub fn get_fallback_kbps(&self, now: Time) -> u32 {
        (self.get_spare_kbps(now)).saturating_sub(self.signal_meter.get_rate_kbps(now))
    }

    /// Returns the rate of the signals and the unpaced traffic, which no limit reduces.
    pub fn get_control_kbps(&self, now: Time) -> u32 {
        self.signal_meter.get_rate_kbps(now) + self.unpaced_meter.get_rate_kbps(now)
    }

    /// Drops `message` if its queue is full.
    pub fn push_message(&mut self, session: SessionId, message: Message, path: Option<Path>) {
        let class = match &message {
            Message::Signal(Signal::Segment(_)) => Class::Notice,
            Message::Signal(Signal::Block(_)) => Class::Reply,
            Message::Turn { .. } => Class::Turn,
            Message::Direct { .. } => Class::Fallback,
            _ => Class::Signal,
        };
        let expires_at = match &message {
            Message::Signal(Signal::Pong(pong)) => pong.received_at + PONG_LIFETIME,
            _ => Time::MAX,
        };
        self.push_entry(class, (session, message, path), expires_at);
    }

    /// Drops `transmit` if the queue of `class` is full, or if it has not left within `lifetime`.
    pub fn push_expiring(
        &mut self,
        now: Time,
        class: Class,
        transmit: Transmit,
        lifetime: Duration,
    ) {
        let share_kbps = (f64::from(self.rate_kbps) * REFUSAL_SHARE) as u32;
        if !matches!(class, Class::Refusal)
            || self.queues[class as usize].take_share(
                now,
                transmit.1.estimate_wire_size(),
                share_kbps,
            )
        {
            self.push_entry(class, transmit, now + lifetime);
        }
    }

    fn push_entry(&mut self, class: Class, transmit: Transmit, expires_at: Time) {
        let queue = &mut self.queues[class as usize];
        if queue.entries.len() < self.max_queue_length {
            queue.byte_count += transmit.1.estimate_wire_size();
            // Twenty small pongs take as long as one that probes the MTU, so they precede those.
            let index = match matches!(class, Class::Signal) && !is_padded(&transmit.1) {
                true => (queue.entries).partition_point(|((_, message, _), _)| !is_padded(message)),
                false => queue.entries.len(),
            };
            queue.entries.insert(index, (transmit, expires_at));
        }
    }

    /// Spreads over `members` the padding that fills a probe until the next block, at most `max_count` for each.
    pub fn push_padding(
        &mut self,
        now: Time,
        members: impl Iterator<Item = (SessionId, Option<Path>)>,
        max_count: usize,
    ) {
        let byte_count =
            f64::from(self.link.probe_kbps.unwrap_or(0)) * 125.0 * PADDING_LIFETIME.as_secs_f64();
        let members = Vec::from_iter(members);
        let count = (byte_count as usize / CHUNK_WIRE_SIZE).min(members.len() * max_count);
        for (session, path) in members.into_iter().cycle().take(count) {
            let transmit = (session, Message::Signal(Signal::Padding), path);
            self.push_expiring(now, Class::Padding, transmit, PADDING_LIFETIME);
        }
    }

    /// Returns false if the queue is full. An announcement precedes the turns, which are of no use without it.
    pub fn push_segment(
        &mut self,
        session: SessionId,
        segment: Segment,
        is_announcement: bool,
    ) -> bool {
        let has_room = self.queues[Class::Notice as usize].entries.len() < self.max_queue_length;
        self.push_signal(session, Signal::Segment(segment));
        let entries = &mut self.queues[Class::Notice as usize].entries;
        if let Some(entry) = entries.pop_back_if(|_| has_room && is_announcement) {
            entries.insert(self.announcement_count, entry);
            self.announcement_count += 1;
        }
        has_room
    }

    pub fn push_signal(&mut self, session: SessionId, signal: Signal) {
        self.push_message(session, Message::Signal(signal), None);
    }

    pub fn clear_queues(&mut self) {
        (self.queues, self.announcement_count) = Default::default();
    }

    /// Returns the next item that pacing allows. Record its bytes if it is sent.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        let transmit = self.select_transmit(now);
        (self.drain).record_poll(now, transmit.is_some());
        transmit
    }

    fn select_transmit(&mut self, now: Time) -> Option<Transmit> {
        if let byte_count @ 1.. = std::mem::take(&mut self.uncharged_byte_count) {
            // TCP yields to the datagrams during a longer burst, such as a standby's backlog after a cut.
            let byte_count =
                byte_count.min(self.rate_kbps as usize * MAX_CATCH_UP.as_millis() as usize / 8);
            self.essential_meter.record_bytes(now, byte_count);
            self.unpaced_meter.record_bytes(now, byte_count);
            // The spread rate is sized for the members' media, and subscribers can take many times that.
            let throttle = self.throttle.clone();
            self.record_wire_bytes(now, byte_count);
            if self.link.throttle_kbps.is_none() {
                self.throttle = throttle;
            }
            let spare_share = f64::from(self.get_spare_kbps(now)) / f64::from(self.rate_kbps);
            // A standby's copy of the stream and the handshakes can take half of a narrow uplink.
            let unpaced_share =
                f64::from(self.unpaced_meter.get_rate_kbps(now)) / f64::from(self.rate_kbps);
            self.notice_share = (spare_share / 2.0).clamp(MIN_NOTICE_SHARE, CONTROL_SHARE)
                * (1.0 - unpaced_share).max(CONTROL_SHARE);
        }
        for queue in &mut self.queues {
            while (queue.entries.front()).is_some_and(|(_, expires_at)| now >= *expires_at) {
                queue.pop_entry();
            }
        }
        self.backlogged_since =
            (self.find_first_queue()).map(|_| self.backlogged_since.unwrap_or(now));
        let queues = self.queues[..=Class::Fallback as usize].iter();
        let byte_count: usize = queues.map(|queue| queue.byte_count).sum();
        self.spread_kbps = ((byte_count * 8 / FALLBACK_SPREAD.as_millis() as usize) as u32)
            .max(self.spread_kbps * u32::from(byte_count > 0));
        // The spread applies within one backlog, so earlier traffic never holds a reply back.
        if byte_count == 0 && self.link.throttle_kbps.is_none() {
            self.throttle = Pacer::new();
        }
        if let Some(transmit) = self.continue_batch() {
            return Some(transmit);
        }
        if !self.pacer.can_send(now) {
            return None;
        }
        if self.announcement_count > 0 {
            self.announcement_count -= 1;
            // The backlog of turns follows, and a burst of pongs or notices would delay it.
            for class in [Class::Signal, Class::Notice] {
                self.queues[class as usize].share_used_until = Some(now + SHARE_BURST);
            }
            return self.queues[Class::Notice as usize].pop_entry();
        }
        // The driver's cost is per datagram, so while it is the limit, the shares are of datagrams.
        if let Some(index) = self.drain.get_cycle_index((1.0 / CONTROL_SHARE) as u32) {
            let class = [Class::Signal, Class::Notice].get(index as usize);
            return (class.and_then(|class| self.queues[*class as usize].pop_entry()))
                .or_else(|| self.pop_by_priority(now));
        }
        let rate_kbps = f64::from(self.rate_kbps);
        [
            (Class::Signal, CONTROL_SHARE),
            (Class::Notice, self.notice_share),
        ]
        .into_iter()
        .find_map(|(class, share)| {
            self.queues[class as usize].pop_within_share(now, (rate_kbps * share) as u32)
        })
        .or_else(|| self.pop_by_priority(now))
    }

    fn pop_by_priority(&mut self, now: Time) -> Option<Transmit> {
        let index = self.find_first_queue()?;
        if index >= Class::Reserved as usize && !self.throttle.can_send(now) {
            return None;
        }
        let transmit = self.queues[index].pop_entry()?;
        self.batch = (transmit.2)
            .filter(|path| index >= Class::Reserved as usize && matches!(path, Path::Tunnel(_)))
            .map(|path| (index, path, MAX_BATCH_COUNT - 1));
        if index == Class::Turn as usize && matches!(transmit.1, Message::Direct { .. }) {
            (self.essential_meter).record_bytes(now, transmit.1.estimate_wire_size());
        }
        Some(transmit)
    }

    /// A chunk that is written alone takes two TCP segments and draws an acknowledgement. In a batch it takes half of that.
    fn continue_batch(&mut self) -> Option<Transmit> {
        let (index, path, count) = self.batch.take()?;
        let ((.., next_path), _) = self.queues[index].entries.front()?;
        self.batch =
            Some((index, path, count.checked_sub(1)?)).filter(|_| *next_path == Some(path));
        self.batch.and_then(|_| self.queues[index].pop_entry())
    }

    fn find_first_queue(&self) -> Option<usize> {
        self.queues
            .iter()
            .position(|queue| !queue.entries.is_empty())
    }

    fn record_wire_bytes(&mut self, now: Time, byte_count: usize) {
        self.wire_byte_count += byte_count as u64;
        let rate_kbps = self.link.probe_kbps.map_or(self.rate_kbps, |probe_kbps| {
            compute_paced_kbps(probe_kbps.min(self.uplink_kbps))
        });
        // The throttle holds a backlog back on purpose.
        let ready_at = (self
            .backlogged_since
            .filter(|_| self.link.throttle_kbps.is_none()))
        .map_or(now, |since| since.max(now - MAX_CATCH_UP));
        (self.pacer).record_late_send(now, ready_at, byte_count, rate_kbps);
        // A link whose limit is known has its queue here already.
        let spread_kbps = match self.link.limit_kbps {
            Some(_) => u32::MAX,
            None => self.spread_kbps.max(self.min_spread_kbps),
        };
        let throttle_kbps = self.link.throttle_kbps.unwrap_or(spread_kbps);
        (self.throttle).record_late_send(now, ready_at, byte_count, throttle_kbps);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        Some(match self.find_first_queue()? >= Class::Reserved as usize {
            true => self.pacer.idle_at().max(self.throttle.idle_at()),
            false => self.pacer.idle_at(),
        })
    }

    /// Records `message`, which was sent on `path` as `byte_count` bytes.
    pub fn record_message(&mut self, now: Time, message: &Message, path: Path, byte_count: usize) {
        let (total, wire_size) = match path {
            Path::Udp(_) => (
                &mut self.datagram_byte_count,
                byte_count + IP_AND_UDP_HEADER_SIZE,
            ),
            Path::Tunnel(_) => (&mut self.control_byte_count, compute_tcp_size(byte_count)),
        };
        *total += byte_count as u64;
        self.record_wire_bytes(now, wire_size);
        match message {
            Message::Turn { .. } => self.essential_meter.record_bytes(now, wire_size),
            Message::Signal(Signal::Pong(_) | Signal::PathProbe { .. }) => {
                self.signal_meter.record_bytes(now, wire_size)
            }
            Message::Signal(Signal::Segment(_)) => self.notice_count += 1,
            _ => {}
        }
    }

    pub fn record_control_message(&mut self, byte_count: usize) {
        self.control_byte_count += byte_count as u64;
        self.record_other_traffic(byte_count);
    }

    /// Records TCP bytes to another splitter or to a cache.
    pub fn record_other_traffic(&mut self, byte_count: usize) {
        self.uncharged_byte_count += compute_tcp_size(byte_count);
    }
}

impl ClassQueue {
    fn pop_entry(&mut self) -> Option<Transmit> {
        let (entry, _) = self.entries.pop_front()?;
        self.byte_count -= entry.1.estimate_wire_size();
        Some(entry)
    }

    /// Returns the next entry unless the class has used up `share_kbps`.
    /// A padded pong only probes the MTU, and any member can draw one, so it waits for the turns.
    fn pop_within_share(&mut self, now: Time, share_kbps: u32) -> Option<Transmit> {
        let ((_, message, _), _) = self.entries.front()?;
        match !is_padded(message) && self.take_share(now, message.estimate_wire_size(), share_kbps)
        {
            true => self.pop_entry(),
            false => None,
        }
    }

    /// Returns false if the class has used up `share_kbps`, and otherwise charges `byte_count` to it.
    fn take_share(&mut self, now: Time, byte_count: usize, share_kbps: u32) -> bool {
        let used_until = self.share_used_until.map_or(now, |time| time.max(now));
        let is_available = used_until - now < SHARE_BURST;
        if is_available {
            self.share_used_until =
                Some(used_until + compute_send_duration(byte_count, share_kbps));
        }
        is_available
    }
}

/// The rest of `uplink_kbps` is for TLS handshakes, acknowledgements and retransmissions.
fn compute_paced_kbps(uplink_kbps: u32) -> u32 {
    uplink_kbps / 20 * 19
}

fn is_padded(message: &Message) -> bool {
    matches!(message, Message::Signal(signal) if signal.is_padded())
}

fn compute_tcp_size(byte_count: usize) -> usize {
    byte_count + (byte_count * TCP_OVERHEAD / TCP_SEGMENT_SIZE).max(TCP_OVERHEAD)
}

#[cfg(test)]
mod tests {

    use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Slice};

    use super::*;
    use crate::test_support::create_block;

    fn push_notice(egress: &mut EgressScheduler, session: SessionId) {
        let (queue, message) = (
            &mut egress.queues[Class::Notice as usize],
            Message::Signal(Signal::PingRequest),
        );
        queue.byte_count += message.estimate_wire_size();
        queue
            .entries
            .push_back(((session, message, None), Time::MAX));
    }

    #[test]
    fn backlog_of_signals_holds_back_a_notice_only_by_its_share() {
        let mut egress = EgressScheduler::new(10_000);
        (0..MIN_QUEUE_LENGTH).for_each(|_| egress.push_signal(SessionId(1), Signal::PingRequest));
        push_notice(&mut egress, SessionId(2));
        let index = std::iter::from_fn(|| egress.poll_transmit(Time::ZERO))
            .position(|(session, ..)| session == SessionId(2));
        // The signals' burst is 100 ms of the uplink, which carries 1,484 of them.
        assert!((1_480..1_490).contains(&index.unwrap()), "{index:?}");
    }

    #[test]
    fn turns_pass_a_backlog_of_notices_that_only_a_slow_driver_causes() {
        let mut egress = EgressScheduler::new(10_000_000);
        let content = create_block(0, 1, 0).chunks.remove(0);
        (0..100_000).for_each(|_| push_notice(&mut egress, SessionId(u64::MAX)));
        let mut max_wait_ms = 0;
        // The driver sends ten datagrams a millisecond, of which the turns need five.
        for time_ms in 0..3_000 {
            let now = Time::ZERO + millis(time_ms);
            for _ in 0..5 {
                let message = Message::Direct {
                    content: content.clone(),
                };
                egress.push_expiring(
                    now,
                    Class::Turn,
                    (SessionId(time_ms), message, None),
                    millis(9_000),
                );
            }
            for _ in 0..10 {
                let (session, message, _) = egress.poll_transmit(now).unwrap();
                let size = message.estimate_wire_size() - IP_AND_UDP_HEADER_SIZE;
                egress.record_message(now, &message, Path::Udp(([192, 0, 2, 1], 1).into()), size);
                max_wait_ms = max_wait_ms.max(time_ms.saturating_sub(session.0));
            }
            assert!(time_ms < 500 || egress.queues[Class::Turn as usize].entries.len() < 2_500);
        }
        assert!((1..500).contains(&max_wait_ms), "{max_wait_ms}");
        assert!(egress.get_backlog(Class::Notice) > millis(100));
    }

    #[test]
    fn replies_are_spread_over_100_ms_whatever_was_sent_before() {
        let mut egress = EgressScheduler::new(10_000_000);
        egress.set_min_spread_rate(0);
        egress.record_other_traffic(10_000);
        assert!(egress.poll_transmit(Time::ZERO).is_none());
        let (content, path) = (
            create_block(0, 1, 0).chunks.remove(0),
            Path::Udp(([192, 0, 2, 1], 1).into()),
        );
        for _ in 0..100 {
            egress.push_message(
                SessionId(1),
                Message::Direct {
                    content: content.clone(),
                },
                None,
            );
        }
        let mut sent_times_ms = Vec::new();
        for time_ms in 0..200 {
            let now = Time::ZERO + millis(time_ms);
            while let Some((_, message, _)) = egress.poll_transmit(now) {
                let size = message.estimate_wire_size() - IP_AND_UDP_HEADER_SIZE;
                egress.record_message(now, &message, path, size);
                sent_times_ms.push(time_ms);
            }
        }
        assert_eq!((sent_times_ms.len(), sent_times_ms[0]), (100, 0));
        assert!((80..=100).contains(&sent_times_ms[99]), "{sent_times_ms:?}");
    }

    #[test]
    fn backlog_of_a_subscriber_delays_no_reply_on_a_fast_uplink() {
        let mut egress = EgressScheduler::new(10_000_000);
        egress.set_min_spread_rate(24_000);
        // 12 s of a stream of 3 Mb/s, which the uplink carries in 4 ms.
        egress.record_other_traffic(4_500_000);
        let content = create_block(0, 1, 0).chunks.remove(0);
        egress.push_message(SessionId(1), Message::Direct { content }, None);
        let is_sent = (0..10).any(|ms| egress.poll_transmit(Time::ZERO + millis(ms)).is_some());
        assert!(is_sent, "the reply waits until {:?}", egress.poll_timeout());
    }

    #[test]
    fn full_queue_sends_only_what_is_still_in_time() {
        let mut egress = EgressScheduler::new(1_000);
        let (content, path) = (
            create_block(0, 1, 0).chunks.remove(0),
            Path::Udp(([192, 0, 2, 1], 1).into()),
        );
        let mut sent_count = 0;
        // Ten times the uplink. The session is the time at which the message was queued.
        for time_ms in 0..5_000 {
            let (now, content) = (Time::ZERO + millis(time_ms), content.clone());
            let transmit = (SessionId(time_ms), Message::Direct { content }, None);
            egress.push_expiring(now, Class::Turn, transmit, millis(500));
            while let Some((session, message, _)) = egress.poll_transmit(now) {
                egress.record_message(now, &message, path, MAX_DATAGRAM_SIZE);
                assert!(time_ms - session.0 < 500, "{session:?} at {time_ms} ms");
                sent_count += 1;
            }
        }
        assert!(sent_count > 400, "{sent_count}");
    }

    #[test]
    fn classes_leave_in_order_and_other_traffic_counts_toward_the_uplink() {
        let mut egress = EgressScheduler::new(10_000);
        let content = create_block(0, 1, 0).chunks.remove(0);
        for _ in 0..2_000 {
            egress.push_message(
                SessionId(4),
                Message::Direct {
                    content: content.clone(),
                },
                None,
            );
        }
        push_notice(&mut egress, SessionId(3));
        egress.push_signal(SessionId(2), Signal::PingRequest);
        egress.push_message(
            SessionId(1),
            Message::Turn {
                content,
                signature: None,
                slice: Slice::WHOLE_MESH,
            },
            None,
        );
        let (mut sessions, path) = (Vec::new(), Path::Udp(([192, 0, 2, 1], 1).into()));
        for time_ms in 0..1_000 {
            // 4.1 Mb/s with its headers.
            if time_ms % 10 == 0 {
                egress.record_other_traffic(4_800);
            }
            let now = Time::ZERO + millis(time_ms);
            while let Some((session, message, _)) = egress.poll_transmit(now) {
                egress.record_message(now, &message, path, MAX_DATAGRAM_SIZE);
                sessions.push(session.0);
            }
        }
        assert_eq!(sessions[..4], [2, 3, 1, 4]);
        let rate_kbps = sessions.len() * CHUNK_WIRE_SIZE / 125;
        assert!((5_300..5_600).contains(&rate_kbps), "{rate_kbps}");
        egress.clear_queues();
        assert_eq!(egress.poll_timeout(), None);
    }
}
