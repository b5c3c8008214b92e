//! The promises that are checked when the demo ends.

use anyhow::{Result, ensure};
use proofcast_local::{LocalBroadcast, LocalViewer, wait_until};

use super::Demo;

/// Promise 4: viewers get 99% of the chunks in time.
const MAX_SKIPPED_RATIO: f64 = 0.01;

impl Demo {
    pub(super) fn check_authenticity(&self) -> Result<()> {
        let checks = self
            .broadcast
            .viewers
            .iter()
            .chain(&self.cache_only_viewer)
            .chain(&self.switching_viewer)
            .map(LocalViewer::get_output_check);
        let foreign_count: usize = checks.map(|check| check.foreign_packet_count).sum();
        ensure!(
            foreign_count == 0,
            "promise 1 is broken: viewers played {foreign_count} packets that are not in the source"
        );
        println!("Every played packet is in the source.");
        Ok(())
    }

    pub(super) fn check_bans(&self) -> Result<()> {
        let bans = self.broadcast.list_bans()?;
        let ban_count = self.list_attackers("forge").count();
        ensure!(
            bans.len() <= ban_count,
            "promise 3 is broken: {} peers are banned, and {ban_count} forged",
            bans.len()
        );
        let enforced_count = self.broadcast.splitters[super::STANDBY_EDGE]
            .get_status()?
            .group
            .ban_count;
        ensure!(
            enforced_count == ban_count
                && self
                    .list_attackers("forge")
                    .all(|forger| bans.contains(&forger.peer_id)),
            "promise 2 is broken: the failover lost a ban"
        );
        println!(
            "{ban_count} of {ban_count} forgers are still banned after the failover, and nobody else is."
        );
        Ok(())
    }

    pub(super) fn check_delivery(&self) -> Result<()> {
        let LocalBroadcast { viewers, feed, .. } = &self.broadcast;
        for viewer in viewers {
            wait_until("each viewer has played to the end of the source", || {
                viewer.get_output_check().get_position() == feed.count_packets()
            })?;
            let counters = viewer.get_status()?.counters;
            let (skipped_count, total_count) = (
                counters.skipped_chunk_count,
                counters.skipped_chunk_count + counters.verified_chunk_count,
            );
            ensure!(
                skipped_count as f64 <= MAX_SKIPPED_RATIO * total_count as f64,
                "a viewer skipped {skipped_count} of {total_count} chunks"
            );
        }
        let identical_count = viewers
            .iter()
            .filter(|viewer| viewer.get_output_check().is_identical())
            .count();
        println!(
            "{identical_count} of {} viewers' outputs are byte-identical to the source, with no gap and no repeat.",
            viewers.len()
        );
        Ok(())
    }
}
