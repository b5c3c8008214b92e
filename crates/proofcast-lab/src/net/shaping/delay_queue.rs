//! Items in time order, and in insertion order at equal times.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use proofcast_proto::Time;

/// The heap moves its items, so a large one should be boxed.
pub struct DelayQueue<T> {
    entries: BinaryHeap<Reverse<Entry<T>>>,
    insertion_count: u64,
}

struct Entry<T> {
    /// The due time and the insertion count.
    key: (Time, u64),
    item: T,
}

impl<T> DelayQueue<T> {
    pub fn new() -> Self {
        Self {
            entries: BinaryHeap::new(),
            insertion_count: 0,
        }
    }

    pub fn count_items(&self) -> usize {
        self.entries.len()
    }

    pub fn insert_item(&mut self, due_at: Time, item: T) {
        self.insertion_count += 1;
        let key = (due_at, self.insertion_count);
        self.entries.push(Reverse(Entry { key, item }));
    }

    pub fn get_due_time(&self) -> Option<Time> {
        self.entries.peek().map(|Reverse(entry)| entry.key.0)
    }

    /// Yields up to `count` items in no order, most of which are among the earliest.
    pub fn list_first_items(&self, count: usize) -> impl Iterator<Item = (Time, &T)> {
        (self.entries.iter().take(count)).map(|Reverse(entry)| (entry.key.0, &entry.item))
    }

    pub fn pop_due_item(&mut self, now: Time) -> Option<(Time, T)> {
        let entry = self
            .entries
            .peek_mut()
            .filter(|entry| entry.0.key.0 <= now)?;
        let Reverse(Entry { key, item }) = PeekMut::pop(entry);
        Some((key.0, item))
    }
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}
