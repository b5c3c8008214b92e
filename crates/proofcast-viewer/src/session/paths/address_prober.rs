//! Finds the addresses at which this viewer reaches its splitters, where those of the session fail.
//!
//! A splitter names its group's processes as it resolves them. Behind NAT64 or split-horizon DNS, and
//! after a move to another address family, only the viewer's own lookups of the link lead there. Only
//! a process that has the session can answer a ping, so a pong identifies such an address.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::Time;
use proofcast_proto::wire::{Ping, Pong, Signal};

use super::{
    MAX_TAKEOVER_DELAY, PING_RETRY_INTERVAL, STALL_THRESHOLD, STANDBY_PING_INTERVAL, SplitterPaths,
};
use crate::messages::{OutgoingSignal, Recipient};

/// A process has one address of each family.
const PROBES_PER_PROCESS: usize = 2;

/// A pong counts for this many rounds.
const PENDING_ROUND_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct AddressProber {
    /// Of the group, as its active splitter has named them.
    process_count: usize,
    probed_at: Option<Time>,
    /// The interval after `probed_at`. It doubles, unless the media has just stalled.
    interval: Duration,
    /// The ping IDs and their destinations, oldest first.
    pending_probes: Vec<(u16, SocketAddr)>,
}

/// What answers at a probed address.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ProbeResult {
    /// The active splitter, which is silent at its previous address. The session uses the new one now.
    ActiveMoved,
    /// The active splitter, which also answers at the address in use.
    ActiveDuplicate,
    /// A standby. It has a path now.
    Standby,
}

impl AddressProber {
    pub fn new(standby_count: usize) -> Self {
        Self {
            process_count: standby_count + 1,
            ..Self::default()
        }
    }

    pub fn poll_probes(
        &mut self,
        now: Time,
        paths: &mut SplitterPaths,
        link_addresses: &[SocketAddr],
    ) -> Vec<OutgoingSignal> {
        let is_urgent =
            (STALL_THRESHOLD..MAX_TAKEOVER_DELAY).contains(&(now - paths.manifest_received_at));
        let interval = if is_urgent {
            PING_RETRY_INTERVAL
        } else {
            self.interval
        };
        let has_every_process = (paths.paths.iter())
            .filter(|path| path.has_answered && !path.is_silent())
            .count()
            >= self.process_count;
        if paths.is_tunneled()
            || (has_every_process && !paths.is_active_lost(now))
            || self.probed_at.is_some_and(|time| now - time < interval)
        {
            return Vec::new();
        }
        let max_count = self.process_count * PROBES_PER_PROCESS;
        let candidates = paths
            .list_candidates(now, link_addresses)
            .into_iter()
            .take(max_count);
        let probes = Vec::from_iter(candidates.map(|address| {
            paths.report.id = paths.report.id.wrapping_add(1);
            self.pending_probes.push((paths.report.id, address));
            (
                Recipient::SplitterAt(address),
                Signal::Ping(Ping {
                    playback_report: None,
                    ..paths.report
                }),
            )
        }));
        if !probes.is_empty() {
            self.probed_at = Some(now);
            self.interval = (interval * 2).clamp(PING_RETRY_INTERVAL, STANDBY_PING_INTERVAL);
            let excess_count =
                (self.pending_probes.len()).saturating_sub(max_count * PENDING_ROUND_COUNT);
            self.pending_probes.drain(..excess_count);
        }
        probes
    }

    /// Returns `None` unless `pong` answers a probe.
    pub fn handle_pong(
        &mut self,
        now: Time,
        paths: &mut SplitterPaths,
        pong: &Pong,
    ) -> Option<ProbeResult> {
        let index = (self.pending_probes.iter()).position(|(id, _)| *id == pong.ping_id)?;
        let (_, address) = self.pending_probes.remove(index);
        // An earlier answer from there has decided.
        self.pending_probes.retain(|(_, other)| *other != address);
        Some(match pong.generation == Some(paths.report.generation) {
            true if paths.is_active_lost(now) => {
                paths.select_active(now, address, paths.report.generation);
                // The standbys are lost with the same network.
                paths.ping_all_paths();
                paths.mtu.schedule_probe(now);
                self.interval = Duration::ZERO;
                ProbeResult::ActiveMoved
            }
            true => ProbeResult::ActiveDuplicate,
            false => {
                paths.add_path(now, address);
                ProbeResult::Standby
            }
        })
    }
}

impl SplitterPaths {
    /// Returns whether the active splitter ignores pings, and no media arrives.
    fn is_active_lost(&self, now: Time) -> bool {
        self.paths[0].is_silent() && now - self.manifest_received_at >= STALL_THRESHOLD
    }

    /// Returns the link's addresses that can be another view of a silent process. A link lists a group's
    /// names together, and a name's addresses too, so those nearest to the active splitter come first.
    fn list_candidates(&self, now: Time, link_addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        let silent_paths = (self.paths.iter().enumerate()).filter(|(index, path)| match index {
            0 => self.is_active_lost(now),
            _ => path.is_silent(),
        });
        let silent_addresses = Vec::from_iter(silent_paths.map(|(_, path)| path.address));
        let may_replace = |candidate: &SocketAddr, silent: &SocketAddr| {
            candidate.port() == silent.port()
                && (candidate.is_ipv6() != silent.is_ipv6() || !link_addresses.contains(silent))
        };
        let own_index = (self.list_addresses())
            .find_map(|own| link_addresses.iter().position(|address| *address == own))
            .unwrap_or(0);
        let mut candidates = Vec::from_iter((link_addresses.iter().copied().enumerate()).filter(
            |(_, address)| {
                !self.contains_address(*address)
                    && (silent_addresses.iter()).any(|silent| may_replace(address, silent))
            },
        ));
        candidates.sort_by_key(|(index, _)| index.abs_diff(own_index));
        candidates.into_iter().map(|(_, address)| address).collect()
    }
}

impl super::Path {
    /// Returns whether a ping has had no answer until the next one.
    fn is_silent(&self) -> bool {
        self.unanswered_count > 1
    }
}
