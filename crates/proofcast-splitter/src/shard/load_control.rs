//! Connects the probes of a shard's link to the limits that follow from them.

use proofcast_proto::wire::Signal;
use proofcast_proto::{CHUNK_SIZE, SealedBlock, Time};

use super::Shard;
use super::link_estimator::LinkLoad;
use super::member_table::MemberTable;
use super::transmitter::Transmitter;
use crate::load_budget::{LoadState, SpareLoad};
use crate::record::Location;
use crate::team::Member;

/// The least uplink that a deployment has for each team.
const UPLINK_STREAMS_PER_TEAM: f64 = 8.0;

/// A shard keeps the rest of its share of the uplink, for a sudden need.
const MAX_LENT_RATIO: f64 = 0.6;

impl Shard {
    /// `block` is of a rendition of `stream_kbps`. In its interval, `pushed_count` contents went to members of direct teams.
    pub(super) fn allocate_fallback(
        &mut self,
        now: Time,
        block: &SealedBlock,
        stream_kbps: f64,
        pushed_count: u64,
    ) {
        let assured_kbps =
            self.load.compute_assured_kbps() * self.members.teams.team_count() as f64;
        // The egress scheduler takes seconds to measure them, as after a takeover.
        let pushed_kbps = stream_kbps * pushed_count as f64 / block.data_count().max(1) as f64;
        self.fallback.set_load_budget(&self.budget);
        let team_count = self.members.teams.team_count().max(1) as f64;
        let min_rate_kbps =
            self.load.stream_kbps.max(1_000.0) * UPLINK_STREAMS_PER_TEAM * team_count;
        (self.transmitter.egress).set_min_spread_rate(min_rate_kbps as u32);
        self.fallback.allocate_rate(
            now,
            block,
            &mut self.transmitter.egress,
            self.members.teams.get_share(),
            stream_kbps,
            assured_kbps.max(pushed_kbps) as u32,
        );
    }

    /// Call it before a block's turns are queued, so that the probes meet only a queue that stands.
    pub(super) fn probe_paths(&mut self, now: Time, data_count: usize) {
        let MemberTable {
            teams,
            sessions,
            random,
            ..
        } = &mut self.members;
        let members = teams.iter().flat_map(|team| team.members().values());
        let Transmitter { paths, egress, .. } = &mut self.transmitter;
        let member_count = sessions.session_count();
        let probed = paths.start_round(
            now,
            members.map(Member::session),
            member_count,
            egress.rate_kbps(),
            random,
        );
        if !probed.is_empty() {
            let packet_rate = self.load.stream_kbps * 125.0 / CHUNK_SIZE as f64;
            (self.budget).start_round(now, packet_rate, teams.team_count(), member_count);
        }
        for id in probed {
            egress.push_signal(id, Signal::PathProbe { sent_at: now });
        }
        if !egress.is_probing() {
            return;
        }
        // The link is probed with what refused members would get, without serving any of them in part.
        if self.fallback.list_refused_members().next().is_some() {
            return egress.push_padding(now, self.fallback.list_refused_members(), data_count + 1);
        }
        // A quarter of a stream fits every other downlink.
        let members = teams.iter().flat_map(|team| team.members().values());
        let reachable = members.filter(|member| member.is_reachable(now));
        let recipients = reachable.map(|member| (member.session(), None));
        egress.push_padding(now, recipients, data_count.div_ceil(4));
    }

    pub(super) fn update_uplink(&mut self) {
        let uplink_kbps = self.get_share_kbps() + f64::from(self.uplink_loan_kbps);
        (self.transmitter.egress).set_uplink(uplink_kbps.max(1_000.0) as u32);
    }

    pub(super) fn measure_uplink_usage(&mut self, now: Time) {
        let (pushed_kbps, standing_kbps) = self.fallback.budget().get_standing_kbps(now);
        let byte_count = self.transmitter.egress.wire_byte_count();
        (self.uplink_usage).record_sample(now, byte_count, pushed_kbps);
        let surplus_kbps =
            (self.uplink_usage).compute_surplus(self.get_share_kbps(), standing_kbps);
        let can_lend =
            self.members.teams.team_count() > 0 && !self.fallback.budget().has_refused_members();
        let max_kbps = self.get_share_kbps() * MAX_LENT_RATIO * f64::from(can_lend);
        self.uplink_surplus_kbps = surplus_kbps.min(max_kbps as i32);
    }

    fn get_share_kbps(&self) -> f64 {
        f64::from(self.uplink_kbps) * self.members.teams.get_share()
    }

    pub(super) fn update_link(&mut self, now: Time) {
        let Transmitter { paths, egress, .. } = &mut self.transmitter;
        if self.resumed_at == now {
            paths.handle_pause();
        }
        if let Some(sample) = paths.poll_sample(now) {
            let team_count = self.members.teams.team_count() as f64;
            let load = LinkLoad {
                min_kbps: self.load.compute_min_uplink_kbps() * team_count
                    + f64::from(egress.get_control_kbps(now)),
                max_kbps: egress.uplink_kbps().into(),
                has_refused_members: self.fallback.budget().has_refused_members(),
                is_overloaded: self.budget.state() != LoadState::Normal,
            };
            if let Some(reset) = self.link.handle_sample(now, sample, load) {
                paths.reset_measurement(now, reset);
            }
        }
        egress.set_link_control(self.link.poll_control(now));
        self.budget
            .record_spare_usage(egress.take_notice_count() as f64);
        self.budget.handle_sample(now, paths.sample_queue(now));
        (self.members.sessions).set_queue_delay(self.budget.get_queue_delay());
        self.release_deltas(now);
    }

    fn release_deltas(&mut self, now: Time) {
        let MemberTable {
            teams, sessions, ..
        } = &mut self.members;
        sessions.set_delta_allowance(self.transmitter.egress.get_notice_allowance());
        while let Some(id) = sessions.poll_waiting_session() {
            if let Some(session) = sessions.get_session(id) {
                let Location { team_index, slot } = session.location();
                sessions.push_deltas(now, id, || teams[team_index].poll_roster_delta(now, slot));
            }
        }
    }

    pub(super) fn get_spare_load(&self) -> SpareLoad {
        let reserved_kbps = self.load.reserved_kbps * self.members.teams.team_count() as f64;
        let turn_kbps = self.load.compute_assured_kbps() * self.members.teams.team_count() as f64;
        let rate_kbps = f64::from(self.transmitter.egress.rate_kbps());
        let spare_kbps = rate_kbps - turn_kbps - reserved_kbps;
        // A tenth is left in any case, or reservations would keep every newcomer out.
        (self.budget).get_spare_load(spare_kbps.max(rate_kbps / 10.0))
    }
}
