//! Items in time order, and in insertion order at equal times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use proofcast_proto::Time;

pub struct DelayQueue<T> {
    /// The due time, the insertion count and the index in `items`. A packet is too large to be sifted.
    keys: BinaryHeap<Reverse<(Time, u64, usize)>>,
    items: Vec<Option<T>>,
    vacant_indices: Vec<usize>,
    insertion_count: u64,
}

impl<T> DelayQueue<T> {
    pub fn new() -> Self {
        Self {
            keys: BinaryHeap::new(),
            items: Vec::new(),
            vacant_indices: Vec::new(),
            insertion_count: 0,
        }
    }

    pub fn count_items(&self) -> usize {
        self.keys.len()
    }

    pub fn insert_item(&mut self, due_at: Time, item: T) {
        let index = self.vacant_indices.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[index] = Some(item);
        self.insertion_count += 1;
        self.keys
            .push(Reverse((due_at, self.insertion_count, index)));
    }

    pub fn get_due_time(&self) -> Option<Time> {
        self.keys.peek().map(|Reverse((due_at, ..))| *due_at)
    }

    pub fn pop_due_item(&mut self, now: Time) -> Option<(Time, T)> {
        let key = self.keys.peek_mut().filter(|key| key.0.0 <= now)?;
        let Reverse((due_at, _, index)) = PeekMut::pop(key);
        self.vacant_indices.push(index);
        Some((due_at, self.items[index].take()?))
    }
}
