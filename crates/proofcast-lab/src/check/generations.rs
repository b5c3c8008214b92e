//! Finds which process held a ban, where the splitters keep no history and the store names none.

use std::collections::{BTreeMap, BTreeSet};

use proofcast_proto::{Epoch, Generation, Time};

use crate::history::{Event, Record};

/// When each generation served the history's peers. A generation is one process's time as an active splitter.
#[derive(Default)]
pub(super) struct GenerationLog {
    /// The time of the last welcome of each generation.
    last_welcome_times: BTreeMap<Generation, Time>,
    /// For each welcome in time order, the time of its join.
    joins: Vec<(Time, Generation)>,
    first_join_times: BTreeMap<Generation, Time>,
    /// When each epoch sealed its first block.
    epoch_start_times: BTreeMap<Epoch, Time>,
    epoch_generations: BTreeMap<Epoch, BTreeSet<Generation>>,
}

impl GenerationLog {
    /// `records` must be in time order.
    pub fn new(records: &[Record]) -> Self {
        let mut log = Self::default();
        for record in records {
            if let Event::BlockSealed { block, .. } = &record.event {
                (log.epoch_start_times.entry(block.epoch())).or_insert(record.at);
            } else if let Event::Welcomed { welcome, .. } = &record.event {
                let generation = welcome.generation;
                (log.epoch_generations.entry(welcome.epoch).or_default()).insert(generation);
                log.joins.push((record.at, generation));
                log.first_join_times.entry(generation).or_insert(record.at);
                let last_time = log
                    .last_welcome_times
                    .entry(generation)
                    .or_insert(record.at);
                *last_time = welcome.received_at.max(*last_time);
            }
        }
        log
    }

    /// Returns whether `generation` is taken to have held the ban that the store dates `banned_at`.
    pub fn holds_ban(&self, generation: Generation, banned_at: Time) -> bool {
        self.find_sole_generation(banned_at) == Some(generation)
            || self.find_epoch_generation(banned_at) == Some(generation)
    }

    /// Returns the generation that alone has welcomes in the highest epoch by `at`.
    /// Members follow a takeover without a join, so its first welcome may be after `at`.
    fn find_epoch_generation(&self, at: Time) -> Option<Generation> {
        let (epoch, _) = (self.epoch_start_times.iter()).rfind(|(_, start)| **start <= at)?;
        let generations = self.epoch_generations.get(epoch)?;
        generations
            .first()
            .copied()
            .filter(|_| generations.len() == 1)
    }

    /// Returns the generation of the latest join by `at`, unless another has welcomes both before and after `at`.
    /// A peer's proof can then have reached the store only through this one.
    fn find_sole_generation(&self, at: Time) -> Option<Generation> {
        let join_count = self.joins.partition_point(|(sent_at, _)| *sent_at <= at);
        let (_, latest) = *self.joins[..join_count].last()?;
        let has_second = (self.first_join_times.iter()).any(|(generation, first_time)| {
            *generation != latest
                && (*first_time..=self.last_welcome_times[generation]).contains(&at)
        });
        (!has_second).then_some(latest)
    }
}
