//! The contents of the HTTP cache, which all threads share.
//!
//! An entry becomes visible at least one lookahead after its publication, so what a peer reads does
//! not depend on how far other threads have run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::cache::{BlockObject, CachePath};
use proofcast_proto::{RenditionIndex, Time, millis};
use proofcast_splitter::Publication;

use crate::history::{Event, Record, Traffic};
use crate::plan::Node;
use crate::scenario::{Fault, FaultKind};
use crate::sync::lock_mutex;
use crate::time::{SECOND, convert_to_time, get_next_second};

/// As at the production origin.
const BLOCK_RETENTION: Duration = millis(12_000);

/// A live document is served for its `max-age` after its origin has stopped.
const LIVE_RETENTION: Duration = SECOND;

pub(super) struct Cache {
    /// From each host to the cache.
    fill_delays: Vec<Duration>,
    outages: Vec<Range<Time>>,
    /// By the time of visibility, and the order of publication.
    entries: Mutex<BTreeMap<(Time, usize), Entry>>,
}

struct Entry {
    rendition: RenditionIndex,
    path: CachePath,
    serves_any_lineage: bool,
    origin: Node,
    /// Emptied once no peer can read it.
    body: Bytes,
    /// What the origin has sent: the body's size after the first request, else 0.
    filled_byte_count: u64,
}

impl Cache {
    pub fn new(fill_delays: Vec<Duration>, faults: &[Fault]) -> Self {
        let outages = faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::CacheOutage {});
        Self {
            outages: outages
                .map(|fault| fault.get_interval(convert_to_time(fault.at_s)))
                .collect(),
            fill_delays,
            entries: Mutex::default(),
        }
    }

    pub fn insert_publication(&self, now: Time, origin: Node, publication: Publication) {
        let serves_any_lineage = matches!(
            publication,
            Publication::LiveDocument {
                serves_any_lineage: true,
                ..
            }
        );
        let rendition = publication.get_rendition();
        let (path, body) = match publication {
            Publication::Block { certificate, block } => (
                CachePath::Block(block.header.block),
                BlockObject::encode(&certificate, &block),
            ),
            Publication::LiveDocument { lineage, body, .. } => {
                (CachePath::LiveOfLineage(lineage), body)
            }
        };
        let Node::Host(host_index) = origin else {
            unreachable!("only a host publishes");
        };
        let fill_delay = self.fill_delays[host_index];
        let mut entries = lock_mutex(&self.entries);
        let expired = entries
            .range_mut(..(now - BLOCK_RETENTION - fill_delay, 0))
            .rev();
        for (_, entry) in expired.take_while(|(_, entry)| !entry.body.is_empty()) {
            entry.body = Bytes::new();
        }
        let key = (now + fill_delay, entries.len());
        entries.insert(
            key,
            Entry {
                rendition,
                path,
                origin,
                serves_any_lineage,
                body,
                filled_byte_count: 0,
            },
        );
    }

    pub fn read_body(
        &self,
        now: Time,
        (rendition, path): (RenditionIndex, CachePath),
    ) -> Option<Bytes> {
        if self.outages.iter().any(|outage| outage.contains(&now)) {
            return None;
        }
        let retention = if matches!(path, CachePath::Block(_)) {
            BLOCK_RETENTION
        } else {
            LIVE_RETENTION
        };
        let mut entries = lock_mutex(&self.entries);
        let (_, entry) =
            (entries.range_mut((now - retention, 0)..=(now, usize::MAX))).rfind(|(_, entry)| {
                entry.rendition == rendition
                    && (entry.path == path || (path == CachePath::Live && entry.serves_any_lineage))
            })?;
        entry.filled_byte_count = entry.body.len() as u64;
        Some(entry.body.clone())
    }

    /// Returns the origins' traffic: one copy of each entry that any peer requested.
    pub fn list_origin_traffic(&self) -> Vec<Record> {
        Vec::from_iter(
            lock_mutex(&self.entries)
                .iter()
                .map(|((visible_at, _), entry)| Record {
                    at: get_next_second(*visible_at) - SECOND,
                    node: entry.origin,
                    event: Event::Traffic(Traffic {
                        cache_bytes: entry.filled_byte_count,
                        ..Traffic::default()
                    }),
                }),
        )
    }
}
