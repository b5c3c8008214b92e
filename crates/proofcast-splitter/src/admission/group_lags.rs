//! Measures how far each other group's stream is behind this group's.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{ClockOffset, Time};

use proofcast_cluster::{LagMeter, LiveEdge, MediaProgress};

#[derive(Default)]
pub struct GroupLags {
    /// Of the media that this process has sealed.
    sealed: MediaProgress,
    /// By group name.
    groups: BTreeMap<String, GroupLag>,
}

#[derive(Default)]
struct GroupLag {
    /// The first address of the last record, which identifies the host whose clock `clock` follows.
    publisher: Option<SocketAddr>,
    published_at: Time,
    /// Keeps the delay of a slow store from counting as lag.
    clock: ClockOffset,
    meter: LagMeter,
}

impl GroupLags {
    pub fn record_media(&mut self, now: Time, media: &[u8]) {
        self.sealed.record_media(now, media);
    }

    pub fn create_edge(&self) -> LiveEdge {
        self.sealed.progress().create_edge()
    }

    /// Takes a new record of the group `name`.
    pub fn handle_edge(
        &mut self,
        now: Time,
        name: &str,
        (publisher, published_at): (Option<SocketAddr>, Time),
        edge: &LiveEdge,
    ) {
        let group = self.groups.entry(name.to_owned()).or_default();
        if group.publisher != publisher || published_at < group.published_at {
            (group.publisher, group.clock) = (publisher, ClockOffset::default());
        }
        group.published_at = published_at;
        group.clock.add_sample(published_at, now);
        (group.meter).measure_lag(
            group.clock.convert_time(published_at),
            edge,
            self.sealed.progress(),
        );
    }

    pub fn get_lag(&self, name: &str) -> Duration {
        (self.groups.get(name)).map_or(Duration::ZERO, |group| group.meter.lag())
    }
}
