//! Messages, and the events that the simulation orders by time.

use std::cmp::Ordering;

use crate::bitmap::Bitmap;
use crate::config::Time;

pub const CONTROL_BYTES: f64 = 72.0;
pub const ORIGIN: usize = usize::MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Turn,
    Burst,
    Reply,
    Have,
    Want,
    Request,
    Refusal,
    Advertisement,
    Subscribe,
    Unsubscribe,
    SubscriptionRefusal,
}

/// `held` is the sender's bitmap of the block. In a turn or a burst it is the whole turn.
#[derive(Clone, Copy)]
pub struct Message {
    pub kind: Kind,
    pub block: usize,
    pub subject: Bitmap,
    pub held: Bitmap,
}

pub enum Action {
    Seal(usize),
    JudgeTurns(usize),
    Redispatch(usize, usize),
    Tick(usize),
    Transmit(usize),
    Enqueue(usize, usize, Message, f64),
    Deliver(usize, usize, Message),
    Crash,
}

pub struct Event(pub Time, pub Action);
impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}
impl Eq for Event {}
impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.total_cmp(&self.0)
    }
}
