//! A bounded map that forgets unused entries.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use proofcast_proto::{Time, millis};

/// An entry outlives its last insertion by one to two of these.
const GENERATION_DURATION: Duration = millis(300_000);

/// Ends a generation early, which bounds the memory under a flood of keys.
const MAX_GENERATION_SIZE: usize = 250_000;

pub struct ExpiringMap<Key, Value> {
    current: HashMap<Key, Value>,
    /// The entries from before `generation_started_at`.
    previous: HashMap<Key, Value>,
    generation_started_at: Time,
}

impl<Key, Value> Default for ExpiringMap<Key, Value> {
    fn default() -> Self {
        Self {
            current: HashMap::new(),
            previous: HashMap::new(),
            generation_started_at: Time::ZERO,
        }
    }
}

impl<Key: Eq + Hash, Value> ExpiringMap<Key, Value> {
    pub fn insert(&mut self, now: Time, key: Key, value: Value) {
        if now - self.generation_started_at >= GENERATION_DURATION
            || self.current.len() >= MAX_GENERATION_SIZE
        {
            self.generation_started_at = now;
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(key, value);
    }

    pub fn get(&self, key: &Key) -> Option<&Value> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn remove(&mut self, key: &Key) -> Option<Value> {
        self.current.remove(key).or(self.previous.remove(key))
    }
}
