//! A candidate that replicates the leader's timeline, and reports its own feed to it.

use std::time::Duration;

use proofcast_cluster::{FEED_TIMEOUT, Predecessor, Replica};
use proofcast_proto::{
    BlockKeySchedule, ClockOffset, Manifest, Time, VerifiedEpoch, VerifiedManifest, millis,
};

use crate::ingest::{FeedReport, Ingest, KnownBlock, convert_to_position};
use crate::leader_lag::LeaderLag;
use crate::message::{EdgeReport, RoleReport, TimelineUpdate};

/// Exceeds the time until a heartbeat confirms a first report.
const REPORT_RESTART_INTERVAL: Duration = millis(250);

pub struct Follower {
    /// The leader's.
    epoch: VerifiedEpoch,
    clock: ClockOffset,
    replica: Replica,
    has_had_snapshot: bool,
    /// The first packet of the own feed that has not been reported.
    report_cursor: Option<u64>,
    first_report_sent_at: Time,
    /// When the leader last confirmed that this process's messages reach it.
    heard_at: Time,
    lag: LeaderLag,
}

impl Follower {
    pub fn new(now: Time, epoch: VerifiedEpoch) -> Self {
        Self {
            epoch,
            clock: ClockOffset::default(),
            replica: Replica::default(),
            has_had_snapshot: false,
            report_cursor: None,
            first_report_sent_at: now,
            heard_at: now,
            lag: LeaderLag::default(),
        }
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }

    pub fn replica(&self) -> Replica {
        self.replica
    }

    /// Takes the `role` in a heartbeat of the followed epoch.
    pub fn handle_heartbeat(&mut self, now: Time, own_index: usize, role: &RoleReport) {
        let RoleReport::Leader {
            sent_at,
            heard_candidates,
        } = role
        else {
            return;
        };
        self.clock.add_sample(*sent_at, now);
        if let Some((_, needs_first_report)) =
            (heard_candidates.iter()).find(|(index, _)| *index == own_index)
        {
            self.heard_at = now;
            self.report_cursor.take_if(|_| {
                *needs_first_report && now - self.first_report_sent_at >= REPORT_RESTART_INTERVAL
            });
        }
    }

    pub fn handle_timeline(&mut self, now: Time, update: TimelineUpdate, ingest: &mut Ingest) {
        if update.epoch == self.epoch.number()
            && (self.replica).advance_sequence(update.sequence, update.is_last)
        {
            self.clock.add_sample(update.sent_at, now);
            self.has_had_snapshot |= self.replica.is_current();
            let convert_time = |time| self.clock.convert_time(time);
            ingest.handle_timeline_batch(update.batch, update.is_last, convert_time);
        }
    }

    pub fn handle_edge(&mut self, report: EdgeReport) {
        let sent_at = self.clock.convert_time(report.sent_at);
        self.lag.handle_report(EdgeReport { sent_at, ..report });
    }

    /// See [`LeaderLag::check_lag`].
    pub fn check_leader_lag(&mut self, now: Time, ingest: &Ingest) -> bool {
        (self.lag).check_lag(now, ingest, now - self.heard_at < FEED_TIMEOUT)
    }

    /// Returns the next report of the own feed. Reports start once the timeline shows where the
    /// leader needs the feed from.
    pub fn poll_feed_report(&mut self, now: Time, ingest: &Ingest) -> Option<FeedReport> {
        if self.report_cursor.is_none() {
            self.first_report_sent_at = now;
        }
        self.has_had_snapshot
            .then(|| ingest.create_feed_report(now, &mut self.report_cursor))
    }

    /// Returns the leader's blocks that the timeline of `ingest` lacks or that were sealed after `since`,
    /// newest first.
    pub fn verify_blocks(
        &self,
        predecessor: &Predecessor,
        key_schedule: Option<BlockKeySchedule>,
        ingest: &Ingest,
        since: Time,
    ) -> Vec<KnownBlock> {
        let end_position = convert_to_position(ingest.timeline().packets().end_index());
        let blocks = predecessor
            .manifests
            .iter()
            .filter_map(|(bytes, sealed_at)| {
                let parsed = Manifest::parse(bytes.clone()).ok()?;
                let (header, key) = (parsed.header(), self.epoch.certificate().key);
                if header.position + parsed.length() as u64 <= end_position && *sealed_at <= since {
                    return None;
                }
                Some(KnownBlock {
                    manifest: VerifiedManifest::verify(&self.epoch, header.block, bytes.clone())?,
                    block_key: key_schedule.map(|schedule| schedule.derive_key(key, header.block)),
                    sealed_at: *sealed_at,
                })
            });
        blocks.collect()
    }
}
