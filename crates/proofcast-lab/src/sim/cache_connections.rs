//! Both ends of one peer's HTTPS connections to the cache. Each carries one request at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::cache::CachePath;
use proofcast_proto::{RenditionIndex, Time, millis};
use proofcast_viewer::FetchId;

use super::cache::Cache;
use crate::link::tcp::{Segment, Stream, get_max_segment_size};

/// As in the production client and origin.
const REQUEST_TIMEOUT: Duration = millis(5_000);
const MAX_WAIT: Duration = millis(900);

/// How often a waiting request checks for its block, as in deploy/nginx/proofcast.conf.
const POLL_INTERVAL: Duration = millis(40);

/// Sizes with TLS records: a client hello, a server flight with a certificate chain, and HTTP headers.
const CLIENT_HELLO_SIZE: usize = 300;
const SERVER_HELLO_SIZE: usize = 3_500;
const HEADER_SIZE: usize = 350;

pub(super) struct CacheConnections {
    max_segment_size: usize,
    connections: BTreeMap<u64, Connection>,
    opened_count: u64,
    responses: VecDeque<(FetchId, Option<Bytes>)>,
}

pub(super) struct CacheSegment {
    connection: u64,
    pub is_from_cache: bool,
    segment: Segment<Item>,
}

struct Connection {
    client: Stream<Item>,
    server: Stream<Item>,
    /// The client's request, with its deadline.
    request: Option<(FetchId, Request, Time)>,
    waiter: Option<Waiter>,
}

#[derive(Clone, Copy)]
struct Request {
    path: (RenditionIndex, CachePath),
    /// The start and the end of the requested bytes. The end may lie after the body.
    byte_range: (usize, usize),
}

/// A request that the cache holds.
struct Waiter {
    request: Request,
    poll_at: Time,
    expires_at: Time,
}

#[derive(Clone)]
enum Item {
    Syn,
    Hello,
    Request(Request),
    Response(Option<Bytes>),
}

impl CacheSegment {
    pub fn get_wire_size(&self) -> usize {
        self.segment.get_wire_size()
    }
}

impl CacheConnections {
    pub fn new(mtu_bytes: usize) -> Self {
        Self {
            max_segment_size: get_max_segment_size(mtu_bytes),
            connections: BTreeMap::new(),
            opened_count: 0,
            responses: VecDeque::new(),
        }
    }

    pub fn send_request(
        &mut self,
        now: Time,
        id: FetchId,
        path: (RenditionIndex, CachePath),
        range: Option<Range<usize>>,
    ) {
        let byte_range = range.map_or((0, usize::MAX), |range| (range.start, range.end));
        let item = Request { path, byte_range };
        let request = Some((id, item, now + REQUEST_TIMEOUT));
        if let Some(idle) = self
            .connections
            .values_mut()
            .find(|connection| connection.request.is_none())
        {
            idle.request = request;
            return idle.client.write_item(Item::Request(item), HEADER_SIZE);
        }
        let [mut client, server] = [self.max_segment_size; 2].map(Stream::new);
        client.write_item(Item::Syn, 0);
        self.opened_count += 1;
        self.connections.insert(
            self.opened_count,
            Connection {
                client,
                server,
                request,
                waiter: None,
            },
        );
    }

    pub fn has_responses(&self) -> bool {
        !self.responses.is_empty()
    }

    pub fn poll_response(&mut self) -> Option<(FetchId, Option<Bytes>)> {
        self.responses.pop_front()
    }

    pub fn close_connections(&mut self) {
        self.connections.clear();
        self.responses.clear();
    }

    pub fn handle_segment(&mut self, now: Time, segment: CacheSegment) {
        match self.connections.get_mut(&segment.connection) {
            Some(connection) if segment.is_from_cache => {
                connection.client.handle_segment(now, segment.segment)
            }
            Some(connection) => connection.server.handle_segment(now, segment.segment),
            None => {}
        }
    }

    /// Runs the timers, and lets both ends act on what has arrived.
    pub fn run_step(&mut self, now: Time, cache: &Cache) {
        self.connections.retain(|_, connection| {
            connection.run_server(now, cache);
            self.responses.extend(connection.run_client(now));
            let expired = connection.request.filter(|(.., deadline)| now >= *deadline);
            self.responses.extend(expired.map(|(id, ..)| (id, None)));
            expired.is_none()
        });
    }

    pub fn poll_segment(&mut self, now: Time) -> Option<CacheSegment> {
        self.connections.iter_mut().find_map(|(&connection, ends)| {
            let (is_from_cache, segment) = (ends
                .client
                .poll_segment(now)
                .map(|segment| (false, segment)))
            .or_else(|| Some((true, ends.server.poll_segment(now)?)))?;
            Some(CacheSegment {
                connection,
                is_from_cache,
                segment,
            })
        })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = self.connections.values().flat_map(|connection| {
            [
                connection.client.poll_timeout(),
                connection.server.poll_timeout(),
                connection.request.map(|(.., deadline)| deadline),
                connection.waiter.as_ref().map(|waiter| waiter.poll_at),
            ]
        });
        deadlines.flatten().min()
    }
}

impl Connection {
    fn run_client(&mut self, now: Time) -> Option<(FetchId, Option<Bytes>)> {
        self.client.handle_timeout(now);
        let (id, request, _) = self.request?;
        match self.client.read_item()? {
            Item::Syn => self.client.write_item(Item::Hello, CLIENT_HELLO_SIZE),
            Item::Hello => self.client.write_item(Item::Request(request), HEADER_SIZE),
            Item::Response(body) => return self.request.take().map(|_| (id, body)),
            Item::Request(_) => {}
        }
        None
    }

    fn run_server(&mut self, now: Time, cache: &Cache) {
        self.server.handle_timeout(now);
        match self.server.read_item() {
            Some(Item::Syn) => self.server.write_item(Item::Syn, 0),
            Some(Item::Hello) => self.server.write_item(Item::Hello, SERVER_HELLO_SIZE),
            Some(Item::Request(request)) => {
                self.waiter = Some(Waiter {
                    request,
                    poll_at: now,
                    expires_at: now + MAX_WAIT,
                })
            }
            Some(Item::Response(_)) | None => {}
        }
        let Some(waiter) = self.waiter.take_if(|waiter| now >= waiter.poll_at) else {
            return;
        };
        let Request {
            path,
            byte_range: (start, end),
        } = waiter.request;
        match (cache.read_body(now, path), path.1) {
            (None, CachePath::Block(_)) if now < waiter.expires_at => {
                self.waiter = Some(Waiter {
                    poll_at: now + POLL_INTERVAL,
                    ..waiter
                })
            }
            (body, _) => {
                let body = (body.filter(|body| start < body.len()))
                    .map(|body| body.slice(start..end.min(body.len())));
                let size = HEADER_SIZE + body.as_ref().map_or(0, Bytes::len);
                self.server.write_item(Item::Response(body), size);
            }
        }
    }
}
