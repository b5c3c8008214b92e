//! What the load viewers of one process observe together.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use proofcast_proto::wire::Refusal;
use proofcast_proto::{BlockId, Content, ContentKind, Epoch, Time};

use super::bulletins::SharedBulletins;
use super::report::{Failover, LoadCounts, LoadReport, Percentiles, convert_to_ms};
use crate::sync::lock_mutex;

/// The promised failover time.
const TURN_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Measurements {
    totals: Mutex<Totals>,
    /// By team index: the first and the latest relay turn of each epoch.
    turn_spans: Vec<Mutex<BTreeMap<Epoch, (Time, Time)>>>,
    /// By team index.
    bulletins: Vec<Mutex<SharedBulletins>>,
    newest_block: AtomicU64,
    media_byte_count: AtomicU64,
    control_byte_count: AtomicU64,
}

#[derive(Default)]
struct Totals {
    counts: LoadCounts,
    join_latencies: Vec<Duration>,
    /// When each viewer followed a takeover to the epoch.
    follow_times: BTreeMap<Epoch, Vec<Time>>,
}

impl Measurements {
    pub fn new(team_count: usize) -> Self {
        Self {
            totals: Mutex::default(),
            turn_spans: (0..team_count).map(|_| Mutex::default()).collect(),
            bulletins: (0..team_count).map(|_| Mutex::default()).collect(),
            newest_block: AtomicU64::new(0),
            media_byte_count: AtomicU64::new(0),
            control_byte_count: AtomicU64::new(0),
        }
    }

    pub fn get_bulletins(&self, team_index: usize) -> &Mutex<SharedBulletins> {
        &self.bulletins[team_index]
    }

    pub fn record_join_attempt(&self) {
        lock_mutex(&self.totals).counts.joining_count += 1;
    }

    pub fn record_join(&self, latency: Duration) {
        let Totals {
            counts,
            join_latencies,
            ..
        } = &mut *lock_mutex(&self.totals);
        join_latencies.push(latency);
        counts.joining_count -= 1;
        counts.join_count += 1;
        counts.viewer_count += 1;
        counts.peak_viewer_count = counts.peak_viewer_count.max(counts.viewer_count);
    }

    pub fn record_departure(&self, has_joined: bool) {
        let counts = &mut lock_mutex(&self.totals).counts;
        *if has_joined {
            &mut counts.viewer_count
        } else {
            &mut counts.joining_count
        } -= 1;
    }

    pub fn record_reconnection(&self, is_same_session: bool) {
        let counts = &mut lock_mutex(&self.totals).counts;
        *if is_same_session {
            &mut counts.resumed_session_count
        } else {
            &mut counts.lost_session_count
        } += 1;
    }

    pub fn record_refusal(&self, refusal: Refusal) {
        *lock_mutex(&self.totals)
            .counts
            .refusal_counts
            .entry(refusal.to_string())
            .or_default() += 1;
    }

    pub fn record_epoch_change(&self, now: Time, epoch: Epoch) {
        lock_mutex(&self.totals)
            .follow_times
            .entry(epoch)
            .or_default()
            .push(now);
    }

    pub fn record_media(&self, byte_count: usize) {
        self.media_byte_count.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn record_control(&self, byte_count: usize) {
        self.control_byte_count
            .fetch_add(byte_count as u64, Relaxed);
    }

    pub fn record_turn(&self, now: Time, team_index: usize, content: &Content) {
        let block = content.number().block();
        lock_mutex(&self.turn_spans[team_index])
            .entry(block.epoch())
            .or_insert((now, now))
            .1 = now;
        if content.kind() == ContentKind::Manifest {
            self.newest_block.fetch_max(block.0, Relaxed);
        }
    }

    pub fn get_newest_block(&self) -> BlockId {
        BlockId(self.newest_block.load(Relaxed))
    }

    pub fn get_counts(&self) -> LoadCounts {
        LoadCounts {
            media_byte_count: self.media_byte_count.load(Relaxed),
            control_byte_count: self.control_byte_count.load(Relaxed),
            ..lock_mutex(&self.totals).counts.clone()
        }
    }

    /// Returns the report without the figures of the process itself.
    pub fn create_report(&self, now: Time) -> LoadReport {
        let counts = self.get_counts();
        let teams: Vec<_> = self
            .turn_spans
            .iter()
            .map(|spans| lock_mutex(spans).clone())
            .collect();
        let totals = lock_mutex(&self.totals);
        let mut last_turn_times = BTreeMap::new();
        for (epoch, (_, last_turn_at)) in teams.iter().flatten() {
            let latest = last_turn_times.entry(*epoch).or_insert(Time::MIN);
            *latest = (*latest).max(*last_turn_at);
        }
        let epochs = last_turn_times.iter().zip(last_turn_times.keys().skip(1));
        let failovers = epochs.map(|((previous, failed_at), epoch)| {
            let gaps: Vec<Option<Duration>> = teams
                .iter()
                .filter_map(|spans| {
                    let (_, last_turn_at) = spans.get(previous)?;
                    Some(
                        spans
                            .get(epoch)
                            .map(|(first_turn_at, _)| *first_turn_at - *last_turn_at),
                    )
                })
                .collect();
            let stalled_team_count = gaps.iter().filter(|gap| gap.is_none()).count();
            let follow_times = totals
                .follow_times
                .get(epoch)
                .map_or(&[][..], Vec::as_slice);
            Failover {
                epoch: *epoch,
                resumed_team_count: gaps.len() - stalled_team_count,
                stalled_team_count,
                turn_gap_max_ms: gaps
                    .iter()
                    .flatten()
                    .max()
                    .filter(|_| stalled_team_count == 0)
                    .copied()
                    .map(convert_to_ms),
                following_viewer_count: follow_times.len(),
                follow_latency: Percentiles::new(
                    follow_times.iter().map(|time| *time - *failed_at).collect(),
                ),
            }
        });
        LoadReport {
            counts,
            served_team_count: teams.iter().filter(|spans| !spans.is_empty()).count(),
            idle_team_count: teams
                .iter()
                .filter_map(BTreeMap::last_key_value)
                .filter(|(_, (_, last_turn_at))| now - *last_turn_at > TURN_TIMEOUT)
                .count(),
            join_latency: Percentiles::new(totals.join_latencies.clone()),
            failovers: failovers.collect(),
            ..LoadReport::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::{PublicKey, StreamId};

    use super::*;

    #[test]
    fn turn_gap_is_the_worst_team_and_unknown_until_every_team_has_resumed() {
        let measurements = Measurements::new(3);
        let record_turn = |time_ms: i64, team_index, epoch| {
            let number = BlockId::new(Epoch(epoch), 0).get_chunk_number(0);
            let content = Content::new(
                StreamId::from_root_key(PublicKey([0; 32])),
                ContentKind::Chunk,
                number,
                bytes::Bytes::new(),
            );
            measurements.record_turn(Time::from_micros(time_ms * 1_000), team_index, &content);
            measurements
                .create_report(Time::ZERO)
                .failovers
                .pop()
                .map(|failover| (failover.stalled_team_count, failover.turn_gap_max_ms))
        };
        record_turn(100, 0, 1);
        assert_eq!(record_turn(200, 1, 1), None);
        assert_eq!(record_turn(700, 1, 2), Some((1, None)));
        assert_eq!(record_turn(850, 0, 2), Some((0, Some(750.0))));
        assert_eq!(record_turn(999, 0, 2), Some((0, Some(750.0))));
    }
}
