//! Moves the session to the group that hosts the viewer's team when its own group is lost.
//!
//! The viewer only asks. The other groups know from the core whether this one is lost, and which of them hosts.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{MoveRequest, MoveToken, Signal};
use proofcast_proto::{BlockId, RegionName, Time, millis};

use super::{SplitterPaths, SplitterSession};
use crate::messages::Recipient;

/// From the silence of the active splitter to the first request. A standby's offer is usually sooner.
const FIRST_REQUEST_DELAY: Duration = millis(100);

/// A viewer that may be unable to move by UDP takes its splitter for silent after this long. Its request costs a
/// handshake, so it leaves a standby more time.
const SILENCE_BEFORE_JOIN: Duration = millis(600);

/// A splitter that knows another group sends the first token within this long of the join.
const FIRST_TOKEN_TIMEOUT: Duration = millis(2_000);

/// Requests are repeated after this long, or after a quarter of the time that they have taken so far.
const MIN_REQUEST_INTERVAL: Duration = millis(100);

/// A host takes the members of a team for this long.
const MAX_REQUEST_DURATION: Duration = millis(10_000);

/// The first request goes to the first group, and each later one to one more, up to this many.
const MAX_ASKED_GROUP_COUNT: usize = 6;

/// The host answers a roster state with the members that have arrived, so the others get this long to do so.
/// Until then the viewer keeps its roster, and supplies those who have not arrived.
const ASSEMBLY_DURATION: Duration = millis(2_000);

#[derive(Default)]
pub(super) struct TeamMove {
    /// The viewer's, which a move does not change.
    pub region: Option<RegionName>,
    /// The addresses of each other group, in the order of the team's choice.
    groups: Vec<Vec<SocketAddr>>,
    token: Option<MoveToken>,
    /// When the session began.
    joined_at: Time,
    /// A session's first token may precede the proof of its address. A host then answers only on a connection.
    is_first_token: bool,
    /// The first block that the viewer has not played.
    next_block: BlockId,
    attempt: Option<Attempt>,
    /// The splitters of the group that the session has left.
    former_addresses: Vec<SocketAddr>,
    moved_at: Option<Time>,
}

struct Attempt {
    started_at: Time,
    next_request_at: Time,
    request_count: usize,
    /// Whether the splitter has ordered the move, so that its answers do not end the attempt.
    is_ordered: bool,
}

impl TeamMove {
    pub fn new(joined_at: Time) -> Self {
        Self {
            joined_at,
            ..Self::default()
        }
    }

    pub fn replace_groups(&mut self, groups: Vec<Vec<SocketAddr>>) {
        self.groups = groups;
    }

    pub fn set_token(&mut self, token: MoveToken) {
        self.is_first_token = self.token.replace(token).is_none() && self.moved_at.is_none();
    }

    pub fn handle_order(&mut self, now: Time) {
        self.attempt = Some(Attempt::new(now, true));
    }

    pub fn is_busy(&self) -> bool {
        self.attempt.is_some()
    }

    /// Returns whether the viewer has asked the splitter at `address` to take it over.
    pub fn has_asked(&self, address: SocketAddr) -> bool {
        self.list_asked_addresses().any(|asked| asked == address)
    }

    pub fn create_request(&self) -> Option<Box<MoveRequest>> {
        Some(Box::new(MoveRequest {
            token: self.token.clone()?,
            next_block: self.next_block,
        }))
    }

    pub fn is_other_group(&self, address: SocketAddr) -> bool {
        (self.groups.iter()).any(|addresses| addresses.contains(&address))
    }

    /// Notes that the session of `paths` continues at `address`. Returns whether that is of another group.
    pub fn follow_splitter(
        &mut self,
        now: Time,
        address: SocketAddr,
        paths: &SplitterPaths,
    ) -> bool {
        let has_moved = self.is_other_group(address) && !paths.contains_address(address);
        if has_moved {
            (self.attempt, self.token) = (None, None);
            self.former_addresses = paths.list_addresses().collect();
            self.moved_at = Some(now);
        }
        has_moved
    }

    /// Returns `now`, unless the team is still assembling.
    pub fn get_assembly_time(&self, now: Time) -> Time {
        (self.moved_at).map_or(now, |time| now.max(time + ASSEMBLY_DURATION))
    }

    /// Returns whether the group has fallen silent before the viewer's first token, and `link_addresses` may lead
    /// to another. The team then moves without the viewer, which learns of no expulsion until it has joined again.
    pub fn needs_new_admission(
        &self,
        now: Time,
        paths: &SplitterPaths,
        link_addresses: &[SocketAddr],
    ) -> bool {
        self.token.is_none()
            && self.moved_at.is_none()
            && paths.get_group_silence(now).is_some_and(|silence| {
                silence >= SILENCE_BEFORE_JOIN
                    && now < self.joined_at + FIRST_TOKEN_TIMEOUT + silence
            })
            && (link_addresses.iter()).any(|address| !paths.contains_address(*address))
    }

    /// Returns whether requests are due now. `is_silent` says whether the active splitter is.
    fn poll_requests(&mut self, now: Time, is_silent: bool) -> bool {
        self.attempt.take_if(|attempt| {
            !is_silent && (!attempt.is_ordered || now - attempt.started_at > MAX_REQUEST_DURATION)
        });
        if is_silent && self.token.is_some() && self.attempt.is_none() {
            self.attempt = Some(Attempt::new(now + FIRST_REQUEST_DELAY, false));
        }
        let Some(attempt) = (self.attempt.as_mut()).filter(|attempt| {
            now >= attempt.next_request_at && now - attempt.started_at <= MAX_REQUEST_DURATION
        }) else {
            return false;
        };
        attempt.next_request_at = now + MIN_REQUEST_INTERVAL.max((now - attempt.started_at) / 4);
        attempt.request_count += 1;
        true
    }

    fn list_asked_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let count = (self.attempt.as_ref()).map_or(0, |attempt| attempt.request_count);
        let groups = self.groups.iter().take(count.min(MAX_ASKED_GROUP_COUNT));
        groups.flatten().copied()
    }
}

impl Attempt {
    fn new(started_at: Time, is_ordered: bool) -> Self {
        Self {
            started_at,
            next_request_at: started_at,
            request_count: 0,
            is_ordered,
        }
    }
}

impl SplitterSession {
    pub fn moved_at(&self) -> Option<Time> {
        self.team_move.moved_at
    }

    pub fn get_region_name(&self) -> Option<String> {
        self.team_move.region.map(|region| region.to_string())
    }

    /// Runs on each tick. Playback waits for `next_block`.
    pub(super) fn advance_move(&mut self, now: Time, next_block: BlockId) {
        let Some(paths) = &self.paths else { return };
        let (team_move, is_tunneled) = (&mut self.team_move, paths.is_tunneled());
        team_move.next_block = next_block;
        let is_silent = match is_tunneled {
            true => paths.get_silence(now) >= Some(SILENCE_BEFORE_JOIN),
            false => paths.is_active_silent(now),
        };
        if team_move.poll_requests(now, is_silent)
            && let Some(request) = team_move.create_request()
        {
            let addresses = Vec::from_iter(team_move.list_asked_addresses());
            if is_tunneled {
                return self.connector.try_hosts(now, addresses);
            }
            if team_move.is_first_token && paths.get_group_silence(now) >= Some(SILENCE_BEFORE_JOIN)
            {
                self.connector.try_hosts(now, addresses.clone());
            }
            for address in addresses {
                self.send_signal(
                    Recipient::SplitterAt(address),
                    Signal::Move(request.clone()),
                );
            }
        }
    }

    /// Returns whether the viewer has a session, and `source` is not of the group that it has left. That group
    /// may still run, and its turns would double the team's traffic.
    pub fn follows_source(&self, source: Option<SocketAddr>) -> bool {
        let is_former = |source| {
            self.team_move.former_addresses.contains(&source) && !self.team_move.has_asked(source)
        };
        self.paths.is_some() && !source.is_some_and(is_former)
    }
}
