//! Runs the events of one team, and reports the result.

use std::collections::{BinaryHeap, HashMap};

use crate::bitmap::{
    Bitmap, CHUNK_BYTES, MANIFEST, MANIFEST_BYTES, MAX_DATA_COUNT, count_chunks, get_size,
    iterate_bits,
};
use crate::block::Block;
use crate::config::{Config, DEADLINE, RING_SIZE, Time, WARMUP};
use crate::event::{Action, CONTROL_BYTES, Event, Kind, Message, ORIGIN};
use crate::member::{Member, MemberBlock, Request};
use crate::random::Random;

pub struct Simulation {
    pub config: Config,
    pub random: Random,
    pub now: Time,
    pub events: BinaryHeap<Event>,
    pub members: Vec<Member>,
    pub blocks: Vec<Block>,
    pub newest_block: usize,
    pub relay_cursor: usize,
    pub roots: HashMap<(usize, usize), usize>,
    pub origin_bytes: f64,
}

impl Simulation {
    pub fn schedule(&mut self, time: Time, action: Action) {
        self.events.push(Event(time, action));
    }
    fn has_attack(&self, name: &str) -> bool {
        self.config.attacks.iter().any(|attack| attack == name)
    }

    /// `defect`: all attackers withhold for 15 s in every 35. `pulse`: for one block in six. `starve`: always, from 45% of the team.
    fn is_withholding(&self, sender: usize, receiver: usize, block: usize) -> bool {
        self.members[sender].is_attacker
            && self.blocks[block].sealed_at > WARMUP
            && (self.has_attack("defect")
                && (self.blocks[block].sealed_at - WARMUP + 30e3) % 35e3 < 15e3
                || self.has_attack("pulse") && block.is_multiple_of(6)
                || self.has_attack("starve") && self.members[receiver].is_victim)
    }

    fn is_lost(&mut self, index: usize, direction: usize) -> bool {
        let member = &mut self.members[index];
        while self.now > member.outage_at[direction] + member.link.outage {
            member.outage_at[direction] += self.random.next_interval(member.link.outage_interval);
        }
        self.now < member.offline_until
            || self.now >= member.outage_at[direction]
            || self.random.next_ratio() < member.link.loss
    }

    fn sample_delay(&mut self, index: usize) -> Time {
        self.members[index].link.delay + self.members[index].link.jitter * self.random.next_ratio()
    }

    fn send_packet(&mut self, sender: usize, neighbor: usize, message: Message, bytes: f64) {
        let member = &mut self.members[sender];
        if member.uplink_free_at - self.now > member.link.queue {
            return;
        }
        member.uplink_free_at =
            member.uplink_free_at.max(self.now) + bytes * 8. / (0.9 * member.link.uplink_kbps);
        if self.now > WARMUP {
            member.byte_counts[0] += bytes;
        }
        let (receiver, reverse_index, sent_at) = (
            member.neighbors[neighbor].member,
            member.neighbors[neighbor].reverse_index,
            member.uplink_free_at,
        );
        if !self.is_lost(sender, 0) {
            let time = sent_at + self.sample_delay(sender) + self.sample_delay(receiver);
            self.schedule(
                time,
                Action::Enqueue(receiver, reverse_index, message, bytes),
            );
        }
    }

    fn send_control(
        &mut self,
        sender: usize,
        neighbor: usize,
        kind: Kind,
        block: usize,
        subject: Bitmap,
    ) {
        let mut held = 0;
        if block > 0 {
            held = self.get_offer(sender, block);
            let state = self.members[sender].neighbors[neighbor].get_block(block);
            (state.announced, state.announced_at) = (held, self.now);
        }
        if self.now > WARMUP {
            self.members[sender].control_count += 1.;
        }
        self.send_packet(
            sender,
            neighbor,
            Message {
                kind,
                block,
                subject,
                held,
            },
            CONTROL_BYTES,
        );
    }

    fn send_from_origin(
        &mut self,
        receiver: usize,
        kind: Kind,
        block: usize,
        chunks: Bitmap,
        start: Time,
    ) {
        for (position, bit) in iterate_bits(chunks).enumerate() {
            if self.now > WARMUP {
                self.origin_bytes += get_size(bit);
            }
            let time = start + 5. + position as f64 * 0.12 + self.sample_delay(receiver);
            self.schedule(
                time,
                Action::Enqueue(
                    receiver,
                    ORIGIN,
                    Message {
                        kind,
                        block,
                        subject: bit,
                        held: chunks,
                    },
                    get_size(bit),
                ),
            );
        }
    }

    fn get_block(&mut self, index: usize, number: usize) -> &mut MemberBlock {
        let member = &mut self.members[index];
        let block = &mut member.blocks[number % RING_SIZE];
        if block.number != number {
            *block = MemberBlock {
                number,
                first_seen_at: self.now,
                stripe_times: vec![None; member.parents.len()],
                ..Default::default()
            };
        }
        block
    }

    fn get_offer(&mut self, index: usize, number: usize) -> Bitmap {
        let now = self.now;
        let block = self.get_block(index, number);
        let offer = block.held
            | if now < block.arriving_until {
                block.arriving
            } else {
                0
            };
        if offer & MANIFEST == 0 { 0 } else { offer }
    }

    // The splitter

    fn select_relay(&mut self) -> usize {
        let turn_bits = ((MAX_DATA_COUNT / self.config.data_stripe_count) as f64 * CHUNK_BYTES
            + MANIFEST_BYTES)
            * 8.;
        let min_uplink_kbps =
            (turn_bits * self.config.degree as f64 / 160.).min(self.get_median_uplink());
        loop {
            self.relay_cursor = (self.relay_cursor + 1) % self.members.len();
            let member = &self.members[self.relay_cursor];
            let is_known_dead =
                self.now < member.offline_until && self.now > member.offline_until - 2000.;
            if member.link.uplink_kbps >= min_uplink_kbps
                && self.now >= member.demoted_until
                && !is_known_dead
                && self.random.next_ratio() < 0.8
            {
                return self.relay_cursor;
            }
        }
    }

    fn get_median_uplink(&self) -> f64 {
        let mut rates: Vec<f64> = self
            .members
            .iter()
            .map(|member| member.link.uplink_kbps)
            .collect();
        let middle = rates.len() / 2;
        *rates.select_nth_unstable_by(middle, f64::total_cmp).1
    }

    fn dispatch_stripe(&mut self, number: usize, stripe: usize, uses_root: bool) {
        for copy in 0..self.config.relays_per_stripe {
            let root = self.roots.get(&(stripe, copy)).copied().filter(|&root| {
                uses_root
                    && self.now >= self.members[root].demoted_until
                    && self.now >= self.members[root].offline_until
            });
            let relay = root.unwrap_or_else(|| self.select_relay());
            if uses_root {
                self.roots.insert((stripe, copy), relay);
            }
            let neighbors = &self.members[relay].neighbors;
            if neighbors
                .iter()
                .filter(|neighbor| self.is_withholding(relay, neighbor.member, number))
                .count()
                * 3
                > neighbors.len() * 2
            {
                self.blocks[number].withholders.push(relay);
            }
            self.send_from_origin(
                relay,
                Kind::Turn,
                number,
                self.blocks[number].stripes[stripe] | MANIFEST,
                self.now,
            );
        }
    }

    fn seal_block(&mut self, number: usize) {
        self.newest_block = number;
        for stripe in 0..self.blocks[number].stripes.len() {
            self.dispatch_stripe(number, stripe, self.config.uses_parents);
        }
        if !self.has_attack("collude") {
            return;
        }
        // Attackers hold each block before anyone else, and announce all of it to attract requests.
        for index in 0..self.members.len() {
            if self.members[index].is_attacker {
                let all = self.blocks[number].all;
                let block = self.get_block(index, number);
                (block.held, block.is_complete, block.unannounced_burst) = (all, true, true);
            }
        }
    }

    /// Redispatches the rarest stripes if a sample of 48 receipts, in which attackers claim everything, shows too few chunks.
    fn judge_turns(&mut self, number: usize) {
        for relay in std::mem::take(&mut self.blocks[number].withholders) {
            let member = &mut self.members[relay];
            if self.config.has_demotion && self.now >= member.demoted_until {
                member.demoted_until = self.now + member.demotion_duration;
                member.demotion_duration *= 2.;
            }
        }
        if !self.config.has_redispatch {
            return;
        }
        let receipts: Vec<Bitmap> = (0..48)
            .map(|_| {
                let member = &self.members[self.random.next_index(self.members.len())];
                let block = &member.blocks[number % RING_SIZE];
                if member.is_attacker {
                    !0
                } else if block.number == number {
                    block.held
                } else {
                    0
                }
            })
            .collect();
        let block = &self.blocks[number];
        let mut counts: Vec<(usize, usize)> = block
            .stripes
            .iter()
            .enumerate()
            .filter(|&(_, &stripe)| count_chunks(stripe) > 0)
            .map(|(index, stripe)| {
                (
                    receipts.iter().filter(|&held| held & stripe != 0).count(),
                    index,
                )
            })
            .collect();
        counts.sort();
        let threshold = (counts[counts.len() - 1].0 + 10) / 2 - 4;
        let mut shortfall = block.source_times.len() as i32
            - counts
                .iter()
                .filter(|entry| entry.0 >= threshold)
                .map(|entry| count_chunks(block.stripes[entry.1]) as i32)
                .sum::<i32>();
        if self.now - block.sealed_at > 700.
            && receipts
                .iter()
                .filter(|&held| held & block.all == block.all)
                .count()
                < 24
        {
            shortfall = shortfall.max(12);
        }
        for (_, stripe) in counts {
            if shortfall <= 0 {
                break;
            }
            shortfall -= count_chunks(self.blocks[number].stripes[stripe]) as i32;
            self.schedule(self.now + 50., Action::Redispatch(number, stripe));
        }
    }

    // A member as a sender

    fn start_transmitting(&mut self, index: usize) {
        if !std::mem::replace(&mut self.members[index].is_transmitting, true) {
            self.schedule(
                self.now.max(self.members[index].uplink_free_at),
                Action::Transmit(index),
            );
        }
    }

    /// Sends bursts first, and then the replies of the neighbor with the most quota left.
    fn transmit_next(&mut self, index: usize) {
        let member = &mut self.members[index];
        member.is_transmitting = false;
        let next = member.bursts.pop_front().or_else(|| {
            let (neighbor_index, neighbor) = member
                .neighbors
                .iter_mut()
                .enumerate()
                .filter(|entry| !entry.1.replies.is_empty())
                .max_by(|left, right| left.1.quota_tokens.total_cmp(&right.1.quota_tokens))?;
            let (block, subject) = neighbor.replies.pop_front()?;
            Some((
                neighbor_index,
                Message {
                    kind: Kind::Reply,
                    block,
                    subject,
                    held: member.blocks[block % RING_SIZE].held,
                },
            ))
        });
        let Some((neighbor, message)) = next else {
            return;
        };
        if !self.is_withholding(
            index,
            self.members[index].neighbors[neighbor].member,
            message.block,
        ) {
            self.send_packet(index, neighbor, message, get_size(message.subject));
        }
        self.start_transmitting(index);
    }

    /// Accepts what it can send within 100 ms, and refuses the rest at once.
    fn handle_request(&mut self, index: usize, from: usize, message: Message) {
        let held = self.get_block(index, message.block).held;
        let member = &mut self.members[index];
        let tokens = member.neighbors[from].quota_tokens;
        let queued_count = member.bursts.len()
            + member
                .neighbors
                .iter()
                .filter(|other| other.quota_tokens >= tokens - 24.)
                .map(|other| other.replies.len())
                .sum::<usize>();
        let capacity = (100. * 0.9 * member.link.uplink_kbps / 8. / CHUNK_BYTES
            - queued_count as f64)
            .min(tokens)
            .max(0.);
        let available = if held & MANIFEST == 0 {
            0
        } else {
            message.subject & held
        };
        let accepted = iterate_bits(available.rotate_left(1))
            .take(capacity as usize)
            .map(|bit| bit.rotate_right(1))
            .fold(0, |all, bit| {
                member.neighbors[from]
                    .replies
                    .push_back((message.block, bit));
                member.neighbors[from].quota_tokens -= 1.;
                all | bit
            });
        if accepted != message.subject {
            self.send_control(
                index,
                from,
                Kind::Refusal,
                message.block,
                message.subject & !accepted,
            );
        }
        self.start_transmitting(index);
    }

    fn send_burst(&mut self, index: usize, number: usize) {
        let now = self.now;
        let block = self.get_block(index, number);
        let is_ready = block.turn & !block.held == 0 || now > block.arriving_until;
        if block.unsent_turn == 0 || block.held & MANIFEST == 0 || !is_ready {
            return;
        }
        let chunks = std::mem::take(&mut block.unsent_turn) | MANIFEST;
        for neighbor in self
            .random
            .next_permutation(self.members[index].neighbors.len())
        {
            for bit in iterate_bits(chunks.rotate_left(1)) {
                self.members[index].bursts.push_back((
                    neighbor,
                    Message {
                        kind: Kind::Burst,
                        block: number,
                        subject: bit.rotate_right(1),
                        held: chunks,
                    },
                ));
            }
        }
        self.start_transmitting(index);
    }

    /// Announces a burst to as many neighbors as the uplink can serve four times over, and other news only to those who asked.
    fn send_announcements(&mut self, index: usize, number: usize) {
        let offer = self.get_offer(index, number);
        let is_broadcast = std::mem::take(&mut self.get_block(index, number).unannounced_burst)
            || self.config.announces_everything;
        let member = &self.members[index];
        let spare_count =
            150. * member.link.uplink_kbps / 8. / CHUNK_BYTES - member.bursts.len() as f64;
        let mut remaining_count = if spare_count < 6. {
            0.
        } else {
            4. * spare_count * self.config.data_stripe_count as f64 / MAX_DATA_COUNT as f64
        };
        let neighbor_count = member.neighbors.len();
        let offset = self.random.next_index(neighbor_count);
        for neighbor in (0..neighbor_count).map(|position| (position + offset) % neighbor_count) {
            let state = self.members[index].neighbors[neighbor].get_block(number);
            let has_news = count_chunks(offer & !state.announced & !state.held) > 0;
            let is_due = self.now - state.announced_at > 50.
                || is_broadcast && !self.config.announces_everything;
            if remaining_count >= 1. && has_news && is_due && (is_broadcast || state.is_interested)
            {
                state.is_interested = false;
                remaining_count -= 1.;
                self.send_control(index, neighbor, Kind::Have, number, 0);
            }
        }
    }

    // A member as a receiver

    fn handle_chunk(&mut self, index: usize, from: usize, message: Message) {
        let (now, number) = (self.now, message.block);
        let (data_count, all) = (
            self.blocks[number].source_times.len() as u32,
            self.blocks[number].all,
        );
        let member = &mut self.members[index];
        let block = &mut member.blocks[number % RING_SIZE];
        if message.kind == Kind::Turn {
            block.unsent_turn |= message.subject;
            (block.turn, block.arriving_until) = (block.turn | message.held, now + 20.);
        } else if message.kind == Kind::Burst && message.held & !block.arriving != 0 {
            (
                block.arriving,
                block.arriving_until,
                block.unannounced_burst,
            ) = (block.arriving | message.held, now + 50., true);
        }
        for (stripe, time) in block.stripe_times.iter_mut().enumerate() {
            if self.blocks[number].stripes[stripe] & message.subject != 0
                && (member.parents[stripe] == Some(from) || message.kind == Kind::Turn)
            {
                time.get_or_insert(now);
            }
        }
        block.held |= message.subject;
        for request in block
            .requests
            .iter_mut()
            .filter(|request| request.neighbor == from && request.pending & message.subject != 0)
        {
            request.pending &= !message.subject;
            if from != ORIGIN && request.pending == 0 {
                let neighbor = &mut member.neighbors[from];
                let error = now - request.sent_at - neighbor.response_time;
                neighbor.response_time += error / 8.;
                neighbor.response_deviation += (error.abs() - neighbor.response_deviation) / 4.;
                neighbor.success_ratio += (1. - neighbor.success_ratio) / 8.;
            }
        }
        if !block.is_complete
            && block.held & MANIFEST != 0
            && count_chunks(block.held) >= data_count
        {
            (block.held, block.is_complete) = (all, true);
            member.completion_times[number] = now;
        }
    }

    fn handle_message(&mut self, index: usize, from: usize, message: Message) {
        let now = self.now;
        if message.block > 0 {
            if now > self.blocks[message.block].sealed_at + DEADLINE {
                return;
            }
            self.get_block(index, message.block);
            if from != ORIGIN && message.kind != Kind::Burst {
                self.members[index].neighbors[from]
                    .get_block(message.block)
                    .held |= message.held;
            }
        }
        let stripe_bit = 1u32 << (message.subject % 32);
        match message.kind {
            Kind::Turn | Kind::Burst | Kind::Reply => self.handle_chunk(index, from, message),
            Kind::Have => {}
            Kind::Want => {
                let state = self.members[index].neighbors[from].get_block(message.block);
                (state.is_interested, state.announced, state.held) = (true, 0, message.held);
            }
            Kind::Request => self.handle_request(index, from, message),
            Kind::Refusal => {
                let state = self.members[index].neighbors[from].get_block(message.block);
                (state.held, state.retry_at) = (message.held, now + 100.);
                for request in &mut self.get_block(index, message.block).requests {
                    if request.neighbor == from {
                        request.pending &= !message.subject;
                    }
                }
            }
            Kind::Advertisement => {
                let sender = self.members[index].neighbors[from].member;
                let mut delays = self.members[sender].stripe_delays.clone();
                if self.members[sender].is_attacker && self.has_attack("collude") {
                    delays.fill(10.);
                }
                if !self.has_spare_subscription(sender) {
                    delays.clear();
                }
                self.members[index].neighbors[from].advertised_delays = delays;
            }
            Kind::Subscribe if self.has_spare_subscription(index) => {
                self.members[index].neighbors[from].subscribed_stripes |= stripe_bit
            }
            Kind::Subscribe => {
                self.send_control(index, from, Kind::SubscriptionRefusal, 0, message.subject)
            }
            Kind::Unsubscribe => {
                self.members[index].neighbors[from].subscribed_stripes &= !stripe_bit
            }
            Kind::SubscriptionRefusal => {
                let member = &mut self.members[index];
                (
                    member.parents[message.subject as usize],
                    member.stripe_delays[message.subject as usize],
                ) = (None, 900.);
                member.neighbors[from].advertised_delays.clear();
                self.select_parents(index);
            }
        }
    }

    fn send_request(&mut self, index: usize, neighbor: usize, number: usize, chunks: Bitmap) {
        let timeout = if neighbor == ORIGIN {
            let start = self.now + self.sample_delay(index) + 15.;
            self.send_from_origin(index, Kind::Reply, number, chunks, start);
            300.
        } else {
            self.send_control(index, neighbor, Kind::Request, number, chunks);
            let source = &self.members[index].neighbors[neighbor];
            (source.response_time + 3. * source.response_deviation + 20.).min(450.)
        };
        let request = Request {
            neighbor,
            pending: chunks,
            size: chunks.count_ones(),
            sent_at: self.now,
            timeout_at: self.now + timeout,
            is_expired: false,
        };
        self.get_block(index, number).requests.push(request);
    }

    /// A real viewer would estimate this from the increase of one-way delays.
    fn get_downlink_delay(&self, index: usize) -> Time {
        if self.config.has_window {
            (self.members[index].downlink_free_at - self.now).max(0.)
        } else {
            0.
        }
    }

    fn expire_requests(&mut self, index: usize, number: usize) {
        let downlink_delay = self.get_downlink_delay(index);
        let member = &mut self.members[index];
        for request in &mut member.blocks[number % RING_SIZE].requests {
            if request.pending != 0
                && !request.is_expired
                && self.now > request.timeout_at + downlink_delay
            {
                request.is_expired = true;
                let Some(neighbor) = member.neighbors.get_mut(request.neighbor) else {
                    continue;
                };
                let delivered_ratio =
                    1. - request.pending.count_ones() as f64 / request.size as f64;
                neighbor.success_ratio += (delivered_ratio - neighbor.success_ratio) / 8.;
                // A source that fails a block is not asked for that block again, whatever its record.
                if delivered_ratio < 0.5 {
                    neighbor.get_block(number).retry_at = self.now + 1000.;
                }
            }
        }
    }

    /// Requests from the best announcers until the block is covered. Returns the number of chunks in flight.
    fn schedule_requests(&mut self, index: usize, number: usize, window: f64) -> f64 {
        let now = self.now;
        let (age, all, data_count) = (
            now - self.blocks[number].sealed_at,
            self.blocks[number].all,
            self.blocks[number].source_times.len() as f64,
        );
        let member = &self.members[index];
        let block = &member.blocks[number % RING_SIZE];
        let mut is_late = now - block.first_seen_at > 160.;
        if self.config.uses_parents {
            let mut delays = member.stripe_delays.clone();
            delays.sort_by(f64::total_cmp);
            if age < (delays[delays.len() - 2] + 50.).min(450.) {
                return 0.;
            }
            is_late = true;
        }
        let expected = block.held
            | if now < block.arriving_until {
                block.arriving
            } else {
                0
            };
        let open_requests = || {
            block
                .requests
                .iter()
                .filter(|request| !request.is_expired && request.pending & !expected != 0)
        };
        let mut pending = open_requests().fold(0, |all, request| all | request.pending) & !expected;
        let mut in_flight_count: f64 = open_requests()
            .map(|request| (request.pending & !expected).count_ones() as f64)
            .sum();
        let mut busy_neighbors: Vec<usize> =
            open_requests().map(|request| request.neighbor).collect();
        let missing_count = (data_count - count_chunks(expected) as f64).max(0.)
            + (expected & MANIFEST == 0) as u8 as f64;
        // A queue on the member's own downlink means that lateness is not loss, so it adds no redundancy.
        let is_congested = self.get_downlink_delay(index) > 30.;
        let is_urgent = age > 650. && !is_congested;
        let margin = if is_congested {
            0.
        } else if is_urgent {
            missing_count.clamp(3., 6.)
        } else {
            self.config.margin
        };
        let target_count = missing_count + margin;
        if self.config.has_origin
            && age > 1100.
            && !is_congested
            && !busy_neighbors.contains(&ORIGIN)
            && in_flight_count < missing_count.min(window)
        {
            let count = if self.config.fetches_whole_blocks {
                data_count
            } else {
                target_count.min(window) - in_flight_count
            };
            let candidates = if self.config.fetches_whole_blocks {
                all
            } else {
                all & !expected & !pending
            };
            let chunks = self
                .random
                .select_bits(candidates & !MANIFEST, count.ceil() as u32)
                | MANIFEST & !expected;
            self.send_request(index, ORIGIN, number, chunks);
            return in_flight_count + count;
        }
        // The margin is added to a request that is needed anyway, so it costs no message of its own.
        while (in_flight_count
            < if is_urgent {
                target_count
            } else {
                missing_count
            }
            || (expected | pending) & MANIFEST == 0)
            && in_flight_count < window
        {
            let excluded = expected
                | if is_urgent
                    && in_flight_count >= missing_count
                    && (all & !expected & !pending == 0)
                {
                    0
                } else {
                    pending
                };
            let mut best: Option<(f64, usize, Bitmap)> = None;
            for (neighbor_index, neighbor) in self.members[index].neighbors.iter_mut().enumerate() {
                let state = *neighbor.get_block(number);
                let useful = state.held & all & !excluded;
                if useful == 0 || now < state.retry_at || busy_neighbors.contains(&neighbor_index) {
                    continue;
                }
                if neighbor.success_ratio < 0.6 && self.random.next_ratio() > 0.002 {
                    continue;
                }
                let cost = (neighbor.response_time + 500. * (1. - neighbor.success_ratio))
                    * (1. + self.random.next_ratio());
                if best.is_none_or(|best| cost < best.0) {
                    best = Some((cost, neighbor_index, useful));
                }
            }
            let Some((_, neighbor, useful)) = best else {
                break;
            };
            let size = self
                .config
                .request_size
                .min((target_count - in_flight_count).ceil() as u32);
            let needs_manifest = expected & MANIFEST == 0
                && (busy_neighbors.len() < 2 || pending & MANIFEST == 0 || is_urgent);
            let chunks = self.random.select_bits(useful & !MANIFEST, size)
                | if needs_manifest { MANIFEST } else { 0 };
            busy_neighbors.push(neighbor);
            if chunks == 0 {
                continue;
            }
            self.send_request(index, neighbor, number, chunks);
            in_flight_count += (chunks & !(pending & MANIFEST)).count_ones() as f64;
            pending |= chunks;
        }
        if is_late
            && in_flight_count < missing_count.min(window)
            && now >= self.get_block(index, number).want_at
        {
            let is_first = self.get_block(index, number).want_at == 0.;
            self.get_block(index, number).want_at = now + 150.;
            let order = self
                .random
                .next_permutation(self.members[index].neighbors.len());
            for neighbor in order.into_iter().take(if is_first { 6 } else { 12 }) {
                self.send_control(index, neighbor, Kind::Want, number, 0);
            }
        }
        in_flight_count
    }

    // `design=parents` only

    fn has_spare_subscription(&self, index: usize) -> bool {
        let member = &self.members[index];
        let count: u32 = member
            .neighbors
            .iter()
            .map(|neighbor| neighbor.subscribed_stripes.count_ones())
            .sum();
        (count + 1) as f64 * 3300. / self.config.data_stripe_count as f64
            <= 0.6 * member.link.uplink_kbps
    }

    fn select_parents(&mut self, index: usize) {
        let stripe_count = self.members[index].parents.len();
        let max_stripe_count = (3 * stripe_count).div_ceil(self.config.degree);
        for stripe in self.random.next_permutation(stripe_count) {
            let member = &self.members[index];
            let best = member
                .neighbors
                .iter()
                .enumerate()
                .filter(|(candidate, _)| {
                    member.parents[stripe] != Some(*candidate)
                        && member
                            .parents
                            .iter()
                            .filter(|parent| **parent == Some(*candidate))
                            .count()
                            < max_stripe_count
                })
                .filter_map(|(candidate, neighbor)| {
                    Some((
                        neighbor.advertised_delays.get(stripe)?
                            + neighbor.response_time / 2.
                            + 500. * (1. - neighbor.success_ratio),
                        candidate,
                    ))
                })
                .min_by(|left, right| left.0.total_cmp(&right.0));
            let Some((delay, parent)) =
                best.filter(|best| best.0 + 80. < member.stripe_delays[stripe])
            else {
                continue;
            };
            if let Some(previous) = self.members[index].parents[stripe].replace(parent) {
                self.send_control(index, previous, Kind::Unsubscribe, 0, stripe as u64);
            }
            self.members[index].stripe_delays[stripe] = delay + 40.;
            self.send_control(index, parent, Kind::Subscribe, 0, stripe as u64);
        }
    }

    fn push_stripes(&mut self, index: usize, number: usize) {
        let (source, member) = (&self.blocks[number], &mut self.members[index]);
        let block = &mut member.blocks[number % RING_SIZE];
        if self.now - source.sealed_at > 700. {
            if std::mem::replace(&mut block.is_sampled, true) {
                return;
            }
            for (stripe, time) in block
                .stripe_times
                .iter()
                .enumerate()
                .filter(|entry| source.stripes[entry.0] != 0)
            {
                member.stripe_delays[stripe] += (time.map_or(900., |time| time - source.sealed_at)
                    - member.stripe_delays[stripe])
                    / 8.;
                if let Some(parent) = member.parents[stripe] {
                    let ratio = &mut member.neighbors[parent].success_ratio;
                    *ratio += (time.is_some() as u8 as f64 - *ratio) / 64.;
                }
            }
        } else if block.held & MANIFEST != 0 {
            for neighbor in &mut member.neighbors {
                let chunks = iterate_bits(neighbor.subscribed_stripes as u64)
                    .fold(0, |all, bit| {
                        all | source.stripes[bit.trailing_zeros() as usize]
                    });
                let state = neighbor.get_block(number);
                let unsent = chunks & block.held & !state.pushed;
                state.pushed |= unsent;
                if unsent & MANIFEST != 0 {
                    neighbor.replies.push_front((number, MANIFEST));
                }
                neighbor
                    .replies
                    .extend(iterate_bits(unsent & !MANIFEST).map(|bit| (number, bit)));
            }
            self.start_transmitting(index);
        }
    }

    fn handle_tick(&mut self, index: usize) {
        self.schedule(self.now + self.config.tick, Action::Tick(index));
        if self.now < self.members[index].offline_until {
            return;
        }
        let quota_rate = self.config.quota
            * 0.285
            * if self.members[index].is_attacker {
                100.
            } else {
                1.
            };
        for neighbor in &mut self.members[index].neighbors {
            neighbor.quota_tokens = (neighbor.quota_tokens
                + quota_rate * neighbor.quota_share * self.config.tick)
                .min(100.);
        }
        let mut window = if self.config.has_window {
            180. * self.members[index].link.downlink_kbps / 8. / CHUNK_BYTES
        } else {
            f64::MAX
        };
        for number in self.newest_block.saturating_sub(16).max(1)..=self.newest_block {
            let age = self.now - self.blocks[number].sealed_at;
            if age > DEADLINE
                || self.members[index].blocks[number % RING_SIZE].number != number && age < 400.
            {
                continue;
            }
            self.get_block(index, number);
            if self.config.uses_parents && age < 350. {
                self.get_block(index, number).unsent_turn = 0;
            }
            if self.config.uses_parents {
                self.push_stripes(index, number);
            }
            self.send_burst(index, number);
            self.send_announcements(index, number);
            self.expire_requests(index, number);
            if !self.get_block(index, number).is_complete {
                window -= self.schedule_requests(index, number, window);
            }
            // `drain`: each attacker requests every chunk that a neighbor announces, and asks for more announcements.
            if self.members[index].is_attacker
                && self.now > WARMUP
                && age < 600.
                && self.has_attack("drain")
            {
                for neighbor in 0..self.members[index].neighbors.len() {
                    let state = self.members[index].neighbors[neighbor].get_block(number);
                    let chunks = if age > 500. {
                        self.blocks[number].all
                    } else {
                        state.held
                    } & !state.pushed;
                    if chunks != 0 && !self.config.uses_parents || age > 600. - self.config.tick {
                        state.pushed |= if self.config.uses_parents { 0 } else { chunks };
                        self.send_control(index, neighbor, Kind::Request, number, chunks);
                    }
                }
            }
        }
        if self.config.uses_parents && self.now >= self.members[index].advertise_at {
            self.members[index].advertise_at = self.now + 400. + 200. * self.random.next_ratio();
            self.select_parents(index);
            for neighbor in 0..self.members[index].neighbors.len() {
                self.send_control(index, neighbor, Kind::Advertisement, 0, 0);
            }
        }
    }

    pub fn run(&mut self) {
        while let Some(Event(time, action)) = self
            .events
            .pop()
            .filter(|event| event.0 < self.config.duration + DEADLINE)
        {
            self.now = time;
            match action {
                Action::Seal(number) => self.seal_block(number),
                Action::JudgeTurns(number) => self.judge_turns(number),
                Action::Redispatch(number, stripe) => self.dispatch_stripe(number, stripe, false),
                Action::Tick(index) => self.handle_tick(index),
                Action::Transmit(index) => self.transmit_next(index),
                Action::Enqueue(index, from, message, bytes) => {
                    if self.is_lost(index, 1) {
                        continue;
                    }
                    let member = &mut self.members[index];
                    if member.downlink_free_at - time > member.link.queue {
                        continue;
                    }
                    member.downlink_free_at =
                        member.downlink_free_at.max(time) + bytes * 8. / member.link.downlink_kbps;
                    if time > WARMUP {
                        member.byte_counts[1] += bytes;
                    }
                    let delivered_at = member.downlink_free_at;
                    self.schedule(delivered_at, Action::Deliver(index, from, message));
                }
                Action::Deliver(index, from, message) => self.handle_message(index, from, message),
                Action::Crash => {
                    // 10% a minute. A newcomer takes the slot and its edges after 4 s.
                    let index = self.random.next_index(self.members.len());
                    self.members[index].offline_until = time + 4000.;
                    self.members[index].crash_times.push(time);
                    let next_time =
                        time + self.random.next_interval(600e3 / self.members.len() as f64);
                    self.schedule(next_time, Action::Crash);
                }
            }
        }
    }

    /// A chunk counts as verified when its whole block is complete, which overstates its latency.
    pub fn print_report(&self) {
        let mut histogram = vec![0u64; 2002];
        let mut second_counts: HashMap<usize, (f64, f64)> = HashMap::new();
        let honest: Vec<&Member> = self
            .members
            .iter()
            .filter(|member| !member.is_attacker)
            .collect();
        for member in &honest {
            let mut seconds: HashMap<u64, bool> = HashMap::new();
            for (block, completed_at) in self.blocks.iter().zip(&member.completion_times) {
                if block.sealed_at < WARMUP
                    || member
                        .crash_times
                        .iter()
                        .any(|time| (time - 2000. ..time + 7000.).contains(&block.sealed_at))
                {
                    continue;
                }
                for source_time in &block.source_times {
                    histogram[(completed_at - source_time).min(2001.) as usize] += 1;
                    *seconds.entry(*source_time as u64 / 1000).or_insert(true) &=
                        completed_at - source_time <= DEADLINE;
                }
            }
            let counts = second_counts.entry(member.class).or_default();
            *counts = (
                counts.0 + seconds.values().filter(|is_clean| **is_clean).count() as f64,
                counts.1 + seconds.len() as f64,
            );
        }
        let total_count: u64 = histogram.iter().sum();
        let get_quantile = |ratio: f64| {
            histogram
                .iter()
                .scan(0, |sum, count| {
                    *sum += count;
                    Some(*sum)
                })
                .position(|sum| sum as f64 >= ratio * total_count as f64)
                .unwrap()
        };
        let seconds = (self.config.duration - WARMUP) / 1e3;
        let get_mean = |select: &dyn Fn(&Member) -> f64| {
            honest.iter().map(|member| select(member)).sum::<f64>() / honest.len() as f64 / seconds
        };
        println!(
            "error_free={:.5} worst_class={:.5} p50_ms={} p99_ms={} offload={:.4} upload={:.2} download={:.2} control_per_s={:.0}",
            second_counts.values().map(|counts| counts.0).sum::<f64>()
                / second_counts.values().map(|counts| counts.1).sum::<f64>(),
            second_counts
                .values()
                .map(|counts| counts.0 / counts.1)
                .fold(1., f64::min),
            get_quantile(0.5),
            get_quantile(0.99),
            1. - self.origin_bytes / (375e3 * seconds * self.members.len() as f64),
            get_mean(&|member| member.byte_counts[0] / 375e3),
            get_mean(&|member| member.byte_counts[1] / 375e3),
            get_mean(&|member| member.control_count),
        );
    }
}
