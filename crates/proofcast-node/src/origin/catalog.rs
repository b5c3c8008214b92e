//! The bodies that an origin holds, and those that it expects.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofcast_proto::cache::{BlockObject, CachePath};
use proofcast_proto::{BlockId, Epoch};
use proofcast_splitter::Publication;

/// Exceeds the longest play deadline, 10 s. It takes 4.5 MB at 3 Mb/s.
const BLOCK_RETENTION: Duration = Duration::from_secs(12);

/// Each block replaces the live document. The last one of a match stays this long, so that
/// viewers learn the end position.
const LIVE_RETENTION: Duration = Duration::from_secs(5);

/// A running match's document is older only at a node that has lost the stream, and a cache then asks
/// the next origin. It is the document's `max-age`.
const MAX_LIVE_AGE: Duration = Duration::from_secs(1);

/// The unsealed blocks for which a request waits. They take at most 200 ms each.
const LOOKAHEAD_BLOCK_COUNT: u64 = 4;

#[derive(Default)]
pub(super) struct Catalog {
    has_tickets: bool,
    /// Each body with the time of its publication.
    blocks: BTreeMap<BlockId, (Bytes, Instant)>,
    live_edge: Option<LiveEdge>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Lookup {
    Found(Bytes),
    /// The block will be sealed soon.
    Pending,
    /// Its epoch has ended before it, so a cache need ask no other origin.
    Gone,
    Missing,
}

struct LiveEdge {
    lineage: Epoch,
    next_block: Option<BlockId>,
    serves_any_lineage: bool,
    body: Bytes,
    published_at: Instant,
}

impl Catalog {
    pub(super) fn new(has_tickets: bool) -> Self {
        Self {
            has_tickets,
            ..Self::default()
        }
    }

    pub(super) fn insert_publication(&mut self, now: Instant, publication: Publication) {
        match publication {
            Publication::Block { certificate, block } => {
                self.blocks
                    .retain(|_, (_, published_at)| now - *published_at < BLOCK_RETENTION);
                let body = BlockObject::encode(&certificate, &block);
                self.blocks.insert(block.header.block, (body, now));
            }
            Publication::LiveDocument {
                lineage,
                serves_any_lineage,
                next_block,
                body,
                ..
            } => {
                self.live_edge = Some(LiveEdge {
                    lineage,
                    next_block,
                    body,
                    serves_any_lineage,
                    published_at: now,
                });
            }
        }
    }

    pub(super) fn find_body(&self, now: Instant, path: CachePath) -> Lookup {
        if let CachePath::Block(block) = path
            && let Some((body, published_at)) = self.blocks.get(&block)
            && now - *published_at < BLOCK_RETENTION
        {
            return Lookup::Found(body.clone());
        }
        if let CachePath::Block(block) = path
            && self.is_after_end_of_epoch(block)
        {
            return Lookup::Gone;
        }
        let Some(edge) =
            (self.live_edge.as_ref()).filter(|edge| now - edge.published_at < LIVE_RETENTION)
        else {
            return Lookup::Missing;
        };
        match (path, edge.next_block) {
            (CachePath::Block(block), Some(next))
                if (next.0..next.0 + LOOKAHEAD_BLOCK_COUNT).contains(&block.0) =>
            {
                Lookup::Pending
            }
            // Only members have the keys, and they need no live document.
            _ if self.has_tickets => Lookup::Missing,
            (_, Some(_)) if now - edge.published_at >= MAX_LIVE_AGE => Lookup::Missing,
            (CachePath::Live, _) if edge.serves_any_lineage => Lookup::Found(edge.body.clone()),
            (CachePath::LiveOfLineage(lineage), _) if lineage == edge.lineage => {
                Lookup::Found(edge.body.clone())
            }
            _ => Lookup::Missing,
        }
    }

    fn is_after_end_of_epoch(&self, block: BlockId) -> bool {
        let previous = self.blocks.range(..block).next_back();
        let next = self.blocks.range(block..).next();
        previous.is_some_and(|(id, _)| id.epoch() == block.epoch())
            && next.is_some_and(|(id, _)| id.epoch() > block.epoch())
    }
}
