//! A shard's teams, by their indices in the whole process.

use std::ops::{Index, IndexMut};

use crate::team::Team;

/// Holds the teams whose index modulo `shard_count` is `shard_index`.
pub struct TeamTable {
    shard_index: usize,
    shard_count: usize,
    /// Of all shards.
    total_count: usize,
    teams: Vec<Team>,
}

impl TeamTable {
    pub fn new(shard_index: usize, shard_count: usize) -> Self {
        Self {
            shard_index,
            shard_count,
            total_count: 0,
            teams: Vec::new(),
        }
    }

    pub fn shard_index(&self) -> usize {
        self.shard_index
    }

    pub fn team_count(&self) -> usize {
        self.teams.len()
    }

    /// Returns this shard's part of what all teams share equally. Without any, the first shard has all of it.
    pub fn get_share(&self) -> f64 {
        self.teams.len().max(1) as f64 / self.total_count.max(1) as f64
    }

    /// Returns the position of the team at `team_index` among the shard's teams.
    pub fn get_local_index(&self, team_index: usize) -> usize {
        team_index / self.shard_count
    }

    pub fn list_indices(&self) -> impl Iterator<Item = usize> + use<> {
        (self.shard_index..self.total_count).step_by(self.shard_count)
    }

    pub fn set_total_count(&mut self, count: usize, create_team: impl FnMut() -> Team) {
        self.total_count = count;
        self.teams
            .resize_with(self.list_indices().count(), create_team);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Team> {
        self.teams.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Team> {
        self.teams.iter_mut()
    }
}

impl Index<usize> for TeamTable {
    type Output = Team;

    fn index(&self, team_index: usize) -> &Team {
        &self.teams[self.get_local_index(team_index)]
    }
}

impl IndexMut<usize> for TeamTable {
    fn index_mut(&mut self, team_index: usize) -> &mut Team {
        let index = self.get_local_index(team_index);
        &mut self.teams[index]
    }
}
