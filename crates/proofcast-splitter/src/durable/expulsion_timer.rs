//! When a ban that the store has not confirmed expels its peer, and when it may be announced.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use proofcast_proto::{PeerId, Time, millis};

use crate::event::BanKey;

/// A member is expelled once the store has its ban, or after this long if the spool has it and every
/// other process of the group is heard.
pub const COMMIT_TIMEOUT: Duration = millis(200);

/// Otherwise it is expelled after this long, in which a reporter sends its proof to the standbys twice.
pub const EXPULSION_TIMEOUT: Duration = millis(800);

#[derive(Default)]
pub struct ExpulsionTimer {
    /// The bans that are not announced yet.
    states: HashMap<PeerId, State>,
    /// The bans before [`COMMIT_TIMEOUT`], each with the time of its proof, oldest first.
    committing: VecDeque<(Time, BanKey)>,
    /// The same before [`EXPULSION_TIMEOUT`].
    delayed: VecDeque<(Time, BanKey)>,
    has_silent_server: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unspooled,
    Spooled,
    /// The peer is expelled, and the announcement waits for the spool.
    Overdue,
}

impl ExpulsionTimer {
    pub fn is_announced(&self, peer_id: &PeerId) -> bool {
        !self.states.contains_key(peer_id)
    }

    pub fn set_silent_server(&mut self, has_silent_server: bool) {
        self.has_silent_server = has_silent_server;
    }

    pub fn insert_ban(&mut self, now: Time, key: BanKey) {
        self.states.insert(key.peer_id, State::Unspooled);
        self.committing.push_back((now, key));
    }

    pub fn handle_spooled(&mut self, peer_id: PeerId) {
        match self.states.get_mut(&peer_id) {
            Some(State::Overdue) => _ = self.states.remove(&peer_id),
            Some(state) => *state = State::Spooled,
            None => {}
        }
    }

    pub fn handle_stored(&mut self, peer_id: PeerId) {
        self.states.remove(&peer_id);
    }

    /// Returns a ban whose members are to be expelled now.
    pub fn poll_expulsion(&mut self, now: Time) -> Option<BanKey> {
        while let Some((proven_at, key)) =
            (self.committing).pop_front_if(|(proven_at, _)| now - *proven_at >= COMMIT_TIMEOUT)
        {
            let is_ready = |state: &State| *state == State::Spooled && !self.has_silent_server;
            if self.states.get(&key.peer_id).is_none_or(is_ready) {
                self.states.remove(&key.peer_id);
                return Some(key);
            }
            self.delayed.push_back((proven_at, key));
        }
        let (_, key) =
            (self.delayed).pop_front_if(|(proven_at, _)| now - *proven_at >= EXPULSION_TIMEOUT)?;
        if self.states.remove(&key.peer_id) == Some(State::Unspooled) {
            self.states.insert(key.peer_id, State::Overdue);
        }
        Some(key)
    }
}
