//! Spreads the monitors over the groups in proportion to their team counts.
//!
//! A group admits every monitor and then redirects its surplus. Deciding at the join would send
//! simultaneous joins to one group, because the directory's counts are up to a second old.

#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    pub monitor_count: usize,
    pub team_count: usize,
}

impl From<&crate::status::GroupStatus> for Coverage {
    fn from(status: &crate::status::GroupStatus) -> Self {
        Self {
            monitor_count: status.monitor_count,
            team_count: status.team_count,
        }
    }
}

impl Coverage {
    fn get_monitors_per_team(self) -> f64 {
        self.monitor_count as f64 / self.team_count.max(1) as f64
    }
}

/// Returns the index in `others` of the destination of each monitor that should leave `own`.
/// A group keeps its proportional share, so groups that decide at once cannot drain themselves.
pub fn plan_monitor_moves(mut own: Coverage, mut others: Vec<Coverage>) -> Vec<usize> {
    let groups = others.iter().chain([&own]);
    let monitor_count: usize = groups.clone().map(|group| group.monitor_count).sum();
    let team_count: usize = groups.map(|group| group.team_count).sum();
    let mut destinations = Vec::new();
    while own.monitor_count > monitor_count * own.team_count / team_count.max(1) {
        own.monitor_count -= 1;
        let ratios = others.iter().map(|group| group.get_monitors_per_team());
        let Some((index, _)) = (ratios.enumerate())
            .filter(|(_, ratio)| *ratio < own.get_monitors_per_team())
            .min_by(|(_, left), (_, right)| left.total_cmp(right))
        else {
            break;
        };
        others[index].monitor_count += 1;
        destinations.push(index);
    }
    destinations
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Lets every group decide on the same counts, and returns whether any monitor moved.
    fn run_round(groups: &mut [Coverage]) -> bool {
        let (snapshot, mut has_moved) = (groups.to_vec(), false);
        for source in 0..groups.len() {
            let mut others = snapshot.clone();
            for index in plan_monitor_moves(others.remove(source), others) {
                groups[source].monitor_count -= 1;
                groups[index + usize::from(index >= source)].monitor_count += 1;
                has_moved = true;
            }
        }
        has_moved
    }

    #[test]
    fn simultaneous_decisions_converge_and_cover_every_team() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let mut groups = Vec::from_iter((0..random.random_range(2..=12)).map(|_| Coverage {
                monitor_count: 0,
                team_count: random.random_range(1..=40),
            }));
            let team_count: usize = groups.iter().map(|group| group.team_count).sum();
            let entry_group_count = random.random_range(1..=groups.len());
            for _ in 0..team_count + random.random_range(0..20) {
                groups[random.random_range(0..entry_group_count)].monitor_count += 1;
            }
            let has_converged = (0..=groups.len()).any(|_| !run_round(&mut groups));
            let is_covered = |group: &Coverage| group.monitor_count >= group.team_count;
            assert!(has_converged && groups.iter().all(is_covered), "{groups:?}");
        }
    }
}
