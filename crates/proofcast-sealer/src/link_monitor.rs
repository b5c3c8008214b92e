//! Whether this candidate is *impaired*: its own links are late, so it cannot deliver the stream, and
//! what it hears of the other nodes is out of date.
//!
//! A silence does not show which end has failed. Late messages from most nodes do.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_cluster::{BLOCK_TIMEOUT, HEARTBEAT_TIMEOUT};
use proofcast_proto::{ClockOffset, Time, millis};

/// A message counts for this long after its arrival. It exceeds the stalls of a link that still works.
const WINDOW: Duration = millis(10_000);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkId {
    /// With the candidate index.
    Core(usize),
    /// With the node index.
    Edge(usize),
}

#[derive(Default)]
pub struct LinkMonitor {
    links: BTreeMap<LinkId, Link>,
    yielded_at: Option<Time>,
}

#[derive(Default)]
struct Link {
    clock: ClockOffset,
    /// Of the last message, on the sender's clock.
    sent_at: Time,
    heard_at: Time,
    /// When a message last arrived [`HEARTBEAT_TIMEOUT`] or more later than over an empty path.
    late_at: Option<Time>,
    block_idle: Duration,
}

impl LinkMonitor {
    /// `sent_at` is on the sender's clock, and `block_idle` is that of its block log. Returns when the
    /// message would have arrived over an empty path.
    pub fn record_message(
        &mut self,
        now: Time,
        id: LinkId,
        sent_at: Time,
        block_idle: Duration,
    ) -> Time {
        let link = self.links.entry(id).or_default();
        if sent_at < link.sent_at || now - link.heard_at >= WINDOW {
            // The sender may have restarted with another clock.
            link.clock = ClockOffset::default();
        }
        if link.clock.add_sample(sent_at, now) >= HEARTBEAT_TIMEOUT {
            link.late_at = Some(now);
        }
        (link.sent_at, link.heard_at, link.block_idle) = (sent_at, now, block_idle);
        link.clock.convert_time(sent_at)
    }

    /// Notes that this candidate has stopped sealing for a rival.
    pub fn record_yield(&mut self, now: Time) {
        self.yielded_at = Some(now);
    }

    /// Returns whether most links in use were late within [`WINDOW`], and at least two. They must include
    /// every link to a core node, so that stolen edge keys alone cannot impair a candidate.
    ///
    /// A displaced sealer may not have heard most links yet, so one late core node suffices for it, if
    /// another node could confirm an outage.
    pub fn is_impaired(&self, now: Time) -> bool {
        let is_late = |link: &Link| link.late_at > Some(now - WINDOW);
        let links = (self.links.iter()).filter(|(_, link)| now - link.heard_at < WINDOW);
        let late_count = links.clone().filter(|(_, link)| is_late(link)).count();
        let core_links = links
            .clone()
            .filter(|(id, _)| matches!(id, LinkId::Core(_)));
        let (link_count, core_lateness) =
            (links.count(), core_links.map(|(_, link)| is_late(link)));
        match self.yielded_at > Some(now - WINDOW) {
            true => link_count > 1 && core_lateness.max() == Some(true),
            false => late_count > (link_count / 2).max(1) && core_lateness.min() == Some(true),
        }
    }

    /// Returns whether most nodes whose last message is current have no blocks either.
    pub fn is_outage_confirmed(&self, now: Time) -> bool {
        let links = (self.links.values())
            .filter(|link| now - link.clock.convert_time(link.sent_at) < HEARTBEAT_TIMEOUT);
        let idle_links = links
            .clone()
            .filter(|link| link.block_idle >= BLOCK_TIMEOUT);
        idle_links.count() > links.count() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::LinkId::*;
    use super::*;

    #[test]
    fn candidate_is_impaired_only_by_most_links_and_all_those_to_core_nodes() {
        for (late_ids, timely_ids, expected) in [
            (&[Core(1), Core(2)][..], &[][..], true),
            (&[Core(1), Edge(2)], &[Edge(3)], true),
            (&[Core(1)], &[], false),
            (&[Core(1), Edge(2)], &[Edge(3), Edge(4)], false),
            (&[Core(1), Edge(3), Edge(4)], &[Core(2)], false),
            (&[Edge(2), Edge(3)], &[], false),
        ] {
            let (mut monitor, now) = (LinkMonitor::default(), Time::ZERO + millis(1_000));
            for (ids, delay) in [(late_ids, millis(300)), (timely_ids, millis(100))] {
                for id in ids {
                    monitor.record_message(Time::ZERO, *id, Time::ZERO, Duration::ZERO);
                    monitor.record_message(now, *id, now - delay, Duration::ZERO);
                }
            }
            assert_eq!(monitor.is_impaired(now), expected);
            assert!(!monitor.is_impaired(now + WINDOW));
        }
    }
}
