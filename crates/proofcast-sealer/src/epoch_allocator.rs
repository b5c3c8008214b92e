//! Gives a process unused epochs, also while the store is down.
//!
//! The store reserves a range of epochs for all candidates, in which each process has the values of
//! one residue. No agreement is needed to take the next one. A restarted process does not know which
//! values it used before, so it first reserves a range of its own, which lies above them all.
//! In a long crash loop it gets a single epoch instead, which it shares with nobody.

use std::time::Duration;

use proofcast_proto::{Epoch, Time};

use crate::epoch_range::EpochRange;

/// A process that got a single epoch asks for a range again after this long.
const RANGE_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub struct EpochAllocator {
    candidate_index: u32,
    candidate_count: u16,
    candidate_digest: u64,
    /// The highest range that any process with the same list of candidates is known to have reserved.
    range: Option<EpochRange>,
    highest_used: Epoch,
    /// See [`Self::set_shown_epoch`].
    shown_epoch: Epoch,
    /// The highest `shown_epoch` that has caused a request.
    requested_above: Epoch,
    /// The last single epoch and the time of its reservation.
    single: Option<(Epoch, Time)>,
    /// Whether `range` was reserved after this process started.
    has_reserved: bool,
    is_requested: bool,
}

impl EpochAllocator {
    pub fn new(candidate_index: usize, candidate_count: usize, candidate_digest: u64) -> Self {
        Self {
            candidate_index: candidate_index as u32,
            candidate_count: candidate_count as u16,
            candidate_digest,
            range: None,
            highest_used: Epoch::default(),
            shown_epoch: Epoch::default(),
            requested_above: Epoch::default(),
            single: None,
            has_reserved: false,
            is_requested: false,
        }
    }

    /// Takes the first epoch of the range that [`Self::poll_request`] asked for.
    pub fn handle_reservation(&mut self, first: Epoch) {
        (self.has_reserved, self.is_requested) = (true, false);
        self.single = None;
        self.merge_range(Some(EpochRange {
            first,
            candidate_count: self.candidate_count,
            candidate_digest: self.candidate_digest,
        }));
    }

    /// Takes the answer to [`Self::poll_request`] if it is only `epoch`.
    pub fn handle_single_epoch(&mut self, now: Time, epoch: Epoch) {
        (self.single, self.is_requested) = (Some((epoch, now)), false);
    }

    pub fn merge_range(&mut self, range: Option<EpochRange>) {
        // Another list gives the same indices to other processes.
        self.range =
            (self.range).max(range.filter(|range| range.candidate_digest == self.candidate_digest));
        self.has_reserved |=
            (self.range.zip(self.single)).is_some_and(|(range, (single, _))| range.first > single);
    }

    pub fn record_use(&mut self, epoch: Epoch) {
        self.highest_used = self.highest_used.max(epoch);
    }

    /// Takes the highest epoch that a viewer or an edge shows now. The next epoch exceeds it if a new range
    /// does, as for every epoch from the store. The holder of a stolen key therefore uses up no numbers.
    pub fn set_shown_epoch(&mut self, epoch: Epoch) {
        self.shown_epoch = epoch;
    }

    pub fn range(&self) -> Option<EpochRange> {
        self.range
    }

    /// If a range is to be reserved, returns the epoch that it must exceed and its length.
    pub fn poll_request(&mut self, now: Time) -> Option<(Epoch, u32)> {
        if self.single.is_some_and(|(epoch, reserved_at)| {
            epoch >= self.highest_used.max(self.shown_epoch)
                && now - reserved_at < RANGE_RETRY_INTERVAL
        }) {
            return None;
        }
        let count = EpochRange::count_epochs(self.candidate_count);
        let last = self.range.map_or(0, EpochRange::last);
        let is_needed = (self.find_next_in_range(self.highest_used))
            .is_none_or(|next| last - next.0 + 1 < count / 2)
            || (self.shown_epoch > self.requested_above
                && self.find_next_epoch(self.shown_epoch).is_none());
        if !is_needed || std::mem::replace(&mut self.is_requested, true) {
            return None;
        }
        self.requested_above = self.requested_above.max(self.shown_epoch);
        Some((self.highest_used.max(Epoch(last)), count))
    }

    /// Returns this process's lowest epoch above every used one.
    pub fn get_next_epoch(&self) -> Option<Epoch> {
        (self.find_next_epoch(self.shown_epoch)).or_else(|| self.find_next_epoch(self.highest_used))
    }

    fn find_next_epoch(&self, minimum: Epoch) -> Option<Epoch> {
        let (minimum, single) = (
            minimum.max(self.highest_used),
            self.single.map(|(epoch, _)| epoch),
        );
        (self.find_next_in_range(minimum)).or(single.filter(|epoch| *epoch > minimum))
    }

    fn find_next_in_range(&self, minimum: Epoch) -> Option<Epoch> {
        let range = self.range.filter(|_| self.has_reserved)?;
        let stride =
            Some(u32::from(range.candidate_count)).filter(|count| self.candidate_index < *count)?;
        let first = range.first.0.checked_add(self.candidate_index)?;
        let distance = minimum.0.checked_add(1)?.saturating_sub(first);
        let epoch = first.checked_add(distance.checked_next_multiple_of(stride)?)?;
        (epoch <= range.last()).then_some(Epoch(epoch))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn answer_request(allocator: &mut EpochAllocator, counter: &mut u32) {
        if let Some((minimum, count)) = allocator.poll_request(Time::ZERO) {
            *counter = minimum.0.max(*counter) + count;
            allocator.handle_reservation(Epoch(*counter - count + 1));
        }
    }

    #[test]
    fn running_processes_take_over_from_each_other_without_the_store() {
        for candidate_count in [2, 3, 16, 80, 640] {
            let mut counter = 0;
            let mut group = Vec::from_iter(
                (0..candidate_count).map(|index| EpochAllocator::new(index, candidate_count, 0)),
            );
            (group.iter_mut()).for_each(|allocator| answer_request(allocator, &mut counter));
            let (range, mut current) = (group[candidate_count - 1].range(), Epoch(0));
            // Descending indices advance furthest.
            for index in (0..candidate_count)
                .rev()
                .cycle()
                .take(EpochRange::count_takeovers(candidate_count as u16) as usize)
            {
                group[index].merge_range(range);
                group[index].record_use(current);
                let next = group[index].get_next_epoch().unwrap();
                assert!(next > current);
                current = next;
            }
        }
    }

    #[test]
    fn single_epoch_serves_until_it_is_superseded_or_the_retry_is_due() {
        for is_superseded in [false, true] {
            let mut allocator = EpochAllocator::new(1, 2, 0);
            allocator.handle_single_epoch(Time::ZERO, Epoch(7));
            assert_eq!(allocator.get_next_epoch(), Some(Epoch(7)));
            allocator.record_use(Epoch(7 + u32::from(is_superseded)));
            assert_eq!(allocator.get_next_epoch(), None);
            let requests = [Time::ZERO, Time::ZERO + RANGE_RETRY_INTERVAL]
                .map(|now| allocator.poll_request(now).is_some());
            assert_eq!(requests, [is_superseded, !is_superseded]);
        }
    }

    #[test]
    fn shown_epoch_is_exceeded_if_the_store_has_issued_it_and_otherwise_costs_one_range() {
        for (shown, is_exceeded) in [(2, true), (50_000, true), (u32::MAX, false)] {
            let (mut allocator, mut counter) = (EpochAllocator::new(0, 2, 0), 0);
            answer_request(&mut allocator, &mut counter);
            counter = 60_000;
            allocator.set_shown_epoch(Epoch(shown));
            (0..10).for_each(|_| answer_request(&mut allocator, &mut counter));
            assert_eq!(
                allocator.get_next_epoch().unwrap() > Epoch(shown),
                is_exceeded
            );
            assert!(counter <= 60_000 + EpochRange::count_epochs(2));
        }
    }

    #[test]
    fn no_epoch_is_used_twice_across_restarts_partitions_and_groups() {
        assert_unique_epochs(answer_request);
    }

    #[test]
    fn no_epoch_is_used_twice_if_some_requests_get_a_single_epoch() {
        let mut random = StdRng::seed_from_u64(2);
        assert_unique_epochs(|allocator, counter| {
            if random.random_bool(0.7) {
                answer_request(allocator, counter);
            } else if let Some((minimum, _)) = allocator.poll_request(Time::ZERO) {
                *counter = minimum.0.max(*counter) + 1;
                allocator.handle_single_epoch(Time::ZERO, Epoch(*counter));
            }
        });
    }

    fn assert_unique_epochs(mut answer_request: impl FnMut(&mut EpochAllocator, &mut u32)) {
        let mut random = StdRng::seed_from_u64(1);
        let mut groups = [(); 2].map(|()| [0, 1, 2].map(|index| EpochAllocator::new(index, 3, 0)));
        let (mut counter, mut used_epochs) = (0, HashSet::new());
        for _ in 0..300_000 {
            let group = &mut groups[random.random_range(0..2)];
            let [index, other_index] = [(); 2].map(|()| random.random_range(0..3));
            let (range, highest_used) = (group[other_index].range, group[other_index].highest_used);
            let allocator = &mut group[index];
            match random.random_range(0..100) {
                0 => {
                    // A longer list also moves every index.
                    let added_count = random.random_range(0..2);
                    *allocator = EpochAllocator::new(
                        index + added_count,
                        3 + added_count,
                        added_count as u64,
                    );
                }
                1..5 => answer_request(allocator, &mut counter),
                5..30 => allocator.merge_range(range),
                30..55 => allocator.record_use(highest_used),
                _ => {
                    if let Some(epoch) = allocator.get_next_epoch() {
                        assert!(used_epochs.insert(epoch));
                        allocator.record_use(epoch);
                    }
                }
            }
        }
        assert!(used_epochs.len() > 50_000);
    }
}
