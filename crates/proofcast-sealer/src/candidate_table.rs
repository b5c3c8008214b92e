//! What has last been heard from the other candidates and from the edge nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofcast_cluster::{BLOCK_TIMEOUT, HEARTBEAT_TIMEOUT, NodeReport};
use proofcast_proto::{BlockId, Epoch, Time, millis};

use crate::message::{Assignment, Candidacy, CandidateId, FeedRank, Heartbeat, SealerReport};

/// The interval of the heartbeats of a candidate that has the stream and no job. They go only to the sealer.
pub const IDLE_HEARTBEAT_INTERVAL: Duration = millis(500);

#[derive(Default)]
pub struct CandidateTable {
    /// By candidate index, each with its arrival time.
    heartbeats: BTreeMap<usize, (Heartbeat, Time)>,
    /// The candidates whose hosts have refused a connection.
    stopped_indices: BTreeSet<usize>,
    /// By node index, each with its arrival time. Their `created_at` is on the local clock.
    edge_reports: BTreeMap<usize, (NodeReport, Time)>,
}

/// Orders the candidates from the best successor to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub feed: FeedRank,
    pub is_standby: bool,
    pub id: CandidateId,
}

impl CandidateTable {
    pub fn record_heartbeat(&mut self, now: Time, candidate_index: usize, heartbeat: Heartbeat) {
        self.stopped_indices.remove(&candidate_index);
        self.heartbeats.insert(candidate_index, (heartbeat, now));
    }

    pub fn record_stop(&mut self, candidate_index: usize) {
        self.heartbeats.remove(&candidate_index);
        self.stopped_indices.insert(candidate_index);
    }

    pub fn record_edge_report(&mut self, now: Time, node_index: usize, report: NodeReport) {
        self.edge_reports.insert(node_index, (report, now));
    }

    /// Counts the candidates that have been heard, or are known to be down.
    pub fn count_known_candidates(&self) -> usize {
        self.heartbeats.len() + self.stopped_indices.len()
    }

    /// Returns the indices of the candidates that `ids` name, also if they have fallen silent.
    pub fn find_indices(&self, ids: &[CandidateId]) -> Vec<usize> {
        (self.heartbeats.iter())
            .filter(|(_, (heartbeat, _))| ids.contains(&heartbeat.candidacy.id))
            .map(|(index, _)| *index)
            .collect()
    }

    /// Counts the indices in use, which include those of core nodes that the own config lacks.
    pub fn count_indices(&self) -> usize {
        self.heartbeats
            .keys()
            .next_back()
            .map_or(0, |index| index + 1)
    }

    /// Yields the heartbeats whose successors are not overdue, each after its candidate index.
    pub fn list_heartbeats(&self, now: Time) -> impl Iterator<Item = (usize, &Heartbeat)> {
        (self.heartbeats.iter())
            .filter(move |(_, (heartbeat, heard_at))| {
                let idle_interval = IDLE_HEARTBEAT_INTERVAL * u32::from(!heartbeat.is_frequent);
                now - *heard_at < HEARTBEAT_TIMEOUT + idle_interval
            })
            .map(|(index, (heartbeat, _))| (*index, heartbeat))
    }

    /// Yields the ranks of the candidates that could take over.
    pub fn list_successors(&self, now: Time) -> impl Iterator<Item = Rank> {
        (self.list_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.assignment.is_none())
            .filter_map(|(_, heartbeat)| heartbeat.candidacy.get_rank())
    }

    /// Of two sealers that have not met, the one with the higher epoch counts.
    pub fn find_sealer(&self, now: Time) -> Option<(usize, SealerReport, &Assignment)> {
        (self.list_heartbeats(now))
            .filter_map(|(index, heartbeat)| {
                Some((index, heartbeat.sealer?, heartbeat.assignment.as_ref()?))
            })
            .max_by_key(|(_, report, _)| report.epoch)
    }

    /// Returns the sealer with the highest epoch that `is_rival` selects, also if only another candidate hears it.
    pub fn find_rival(&self, now: Time, is_rival: impl Fn(Epoch) -> bool) -> Option<SealerReport> {
        (self.list_heartbeats(now))
            .filter_map(|(_, heartbeat)| Some((heartbeat.sealer?, heartbeat.assignment.is_some())))
            .filter(|(report, _)| is_rival(report.epoch))
            .max_by_key(|(report, is_direct)| (report.epoch, *is_direct))
            .map(|(report, _)| report)
    }

    /// Returns the candidate nearest to a sealer that `is_rival` selects, by the last heartbeats of any age.
    pub fn find_rival_index(&self, is_rival: impl Fn(&SealerReport) -> bool) -> Option<usize> {
        (self.heartbeats.iter())
            .filter(|(_, (heartbeat, _))| heartbeat.sealer.as_ref().is_some_and(&is_rival))
            .max_by_key(|(_, (heartbeat, heard_at))| {
                // A sealer counts before a witness, unless only the witness is still heard.
                *heard_at + IDLE_HEARTBEAT_INTERVAL * 2 * u32::from(heartbeat.assignment.is_some())
            })
            .map(|(index, _)| *index)
    }

    /// Yields the last reports of the sealers that have just stopped.
    pub fn list_stopped_sealers(&self, now: Time) -> impl Iterator<Item = SealerReport> {
        (self.list_heartbeats(now)).filter_map(|(_, heartbeat)| heartbeat.last_report)
    }

    /// Returns when a sealer was last heard that a log at `own_block` can follow, or when another
    /// candidate last got a block beyond that. Edges are no witnesses, because a stolen edge key could
    /// then prevent every election.
    pub fn find_last_sign_of_sealer(&self, own_block: Option<BlockId>) -> Option<Time> {
        let own_epoch = own_block.map(BlockId::epoch);
        let signs = self
            .heartbeats
            .values()
            .filter_map(|(heartbeat, heard_at)| {
                match heartbeat.sealer.filter(|_| heartbeat.assignment.is_some()) {
                    Some(report) => (Some(report.epoch) >= own_epoch).then_some(*heard_at),
                    None => (heartbeat.newest_block > own_block)
                        .then(|| *heard_at - heartbeat.block_idle),
                }
            });
        signs.max()
    }

    /// Returns whether another node serves viewers and lacks the stream. Only an active splitter counts
    /// with `needs_active`.
    pub fn is_stream_requested(&self, now: Time, needs_active: bool) -> bool {
        (self
            .list_nodes(now)
            .filter(|node| node.is_active || !needs_active))
        .any(|node| node.is_serving && node.block_idle >= BLOCK_TIMEOUT)
    }

    /// Counts the viewers of the other nodes that follow no epoch but `epochs`, or have no stream.
    /// An edge whose report is older than [`BLOCK_TIMEOUT`] may follow a successor by now.
    pub fn count_viewers(&self, now: Time, epochs: &[Epoch]) -> u32 {
        let is_follower = |node: &NodeReport| {
            node.block_idle >= BLOCK_TIMEOUT
                || (node.newest_block).is_none_or(|block| epochs.contains(&block.epoch()))
        };
        (self.list_nodes(now).filter(is_follower))
            .filter(|node| now - node.created_at < BLOCK_TIMEOUT)
            .fold(0, |count, node| node.viewer_count.saturating_add(count))
    }

    /// Returns the highest epoch that another candidate or one of its viewers is stuck on.
    pub fn find_stuck_epoch(&self, now: Time) -> Option<Epoch> {
        let epochs = self.list_heartbeats(now).map(|(_, heartbeat)| {
            let block = (heartbeat.newest_block).filter(|_| heartbeat.block_idle >= BLOCK_TIMEOUT);
            (heartbeat.candidacy.rival_epoch).max(block.map(BlockId::epoch).unwrap_or_default())
        });
        epochs.max()
    }

    fn list_nodes(&self, now: Time) -> impl Iterator<Item = NodeReport> {
        let candidates = self
            .list_heartbeats(now)
            .map(move |(_, heartbeat)| NodeReport {
                created_at: now,
                newest_block: heartbeat.newest_block,
                block_idle: heartbeat.block_idle,
                viewer_count: heartbeat.viewer_count,
                is_serving: heartbeat.candidacy.is_serving,
                is_active: heartbeat.candidacy.is_active,
                later_epoch: None,
            });
        let edges = (self.edge_reports.values())
            .filter(move |(_, heard_at)| {
                now - *heard_at < HEARTBEAT_TIMEOUT + IDLE_HEARTBEAT_INTERVAL
            })
            .map(|(report, _)| report.clone());
        candidates.chain(edges)
    }
}

impl Candidacy {
    /// Returns `None` if the candidate cannot take over. An impaired one ranks after every matched feed.
    pub fn get_rank(&self) -> Option<Rank> {
        self.is_eligible.then_some(Rank {
            feed: match self.is_impaired {
                true => self.feed_rank.max(FeedRank::Unaligned),
                false => self.feed_rank,
            },
            is_standby: !self.is_active,
            id: self.id,
        })
    }
}
