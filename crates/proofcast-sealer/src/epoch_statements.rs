//! What the sealer signs once for all viewers beside blocks, so that serving them takes no epoch key.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_cluster::SealerMessage;
use proofcast_media::StartupHeader;
use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, Catalog, CertifiedMatchEnd, MatchEnd, MatchNumber, SealTime, Signed, Time,
};

use crate::active_epoch::ActiveEpoch;
use crate::outbox::Outbox;

/// For one epoch, which every method takes as `active`.
pub struct EpochStatements {
    /// As last sent.
    header: Option<StartupHeader>,
    match_ends: MatchEndSchedule,
    seal_time: Option<Signed<SealTime>>,
}

/// Selects the position at which each match stops.
#[derive(Default)]
struct MatchEndSchedule {
    last_ended_match: Option<MatchNumber>,
    /// The ends without a position, and when their media is sealed.
    pending: VecDeque<(MatchNumber, Time)>,
}

impl EpochStatements {
    /// Sends the epoch's start, and its first startup header.
    pub fn start(
        active: &ActiveEpoch,
        catalog: Catalog,
        header: StartupHeader,
        outbox: &mut Outbox,
    ) -> Self {
        let mut start = EpochStart::sign_with_catalog(
            active.started_at(),
            active.epoch(),
            active.key(),
            active.first_block(),
            active.first_position(),
            catalog,
        );
        start.block_keys = active.list_block_keys();
        outbox.send_to_subscribers(SealerMessage::EpochStarted(Box::new(start)));
        let mut statements = Self {
            header: None,
            match_ends: MatchEndSchedule::default(),
            seal_time: None,
        };
        statements.update_header(active, header, outbox);
        statements
    }

    pub fn update_header(
        &mut self,
        active: &ActiveEpoch,
        header: StartupHeader,
        outbox: &mut Outbox,
    ) {
        if self.header.as_ref() != Some(&header) {
            let signed = Signed::sign(header.clone(), active.epoch().stream(), active.key());
            outbox.send_to_subscribers(SealerMessage::StartupHeader(signed));
            self.header = Some(header);
        }
    }

    /// Signs once a second.
    pub fn sign_seal_time(
        &mut self,
        active: &ActiveEpoch,
        block: BlockId,
        unix_s: u64,
    ) -> Signed<SealTime> {
        (self.seal_time).take_if(|signed| signed.unverified_value().unix_s != unix_s);
        let sign = || {
            Signed::sign(
                SealTime { block, unix_s },
                active.epoch().stream(),
                active.key(),
            )
        };
        self.seal_time.get_or_insert_with(sign).clone()
    }

    /// Returns each end twice: at once, and with its position after the play deadline.
    pub fn poll_match_end(
        &mut self,
        now: Time,
        active: &ActiveEpoch,
        last_ended_match: Option<MatchNumber>,
    ) -> Option<CertifiedMatchEnd> {
        let end = self.match_ends.poll_end(
            now,
            last_ended_match,
            active.parameters().play_deadline(),
            active.next_position(),
        )?;
        Some(CertifiedMatchEnd {
            certificate: active.epoch().certificate().clone(),
            end: Signed::sign(end, active.epoch().stream(), active.key()),
        })
    }
}

impl MatchEndSchedule {
    /// Each byte is sealed within `play_deadline` of its arrival. A new epoch starts over, because its
    /// sealer may have a backlog.
    fn poll_end(
        &mut self,
        now: Time,
        last_ended_match: Option<MatchNumber>,
        play_deadline: Duration,
        next_position: u64,
    ) -> Option<MatchEnd> {
        if let Some(number) = last_ended_match.filter(|_| last_ended_match > self.last_ended_match)
        {
            self.last_ended_match = last_ended_match;
            self.pending.push_back((number, now + play_deadline));
            return Some(MatchEnd {
                number,
                position: None,
            });
        }
        let (number, _) = self
            .pending
            .pop_front_if(|(_, sealed_at)| now >= *sealed_at)?;
        Some(MatchEnd {
            number,
            position: Some(next_position),
        })
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn each_match_gets_one_position_once_its_media_is_sealed() {
        let mut schedule = MatchEndSchedule::default();
        for (time_ms, last_ended, expected) in [
            (0, None, None),
            (0, Some(1), Some((1, None))),
            (1_000, Some(2), Some((2, None))),
            (1_999, Some(2), None),
            (2_000, Some(2), Some((1, Some(2_000)))),
            (3_000, Some(2), Some((2, Some(3_000)))),
            (9_000, Some(2), None),
        ] {
            let end = schedule.poll_end(
                Time::ZERO + millis(time_ms),
                last_ended.map(MatchNumber),
                millis(2_000),
                time_ms,
            );
            assert_eq!(
                end.map(|end| (end.number.0, end.position)),
                expected,
                "at {time_ms} ms"
            );
        }
    }
}
