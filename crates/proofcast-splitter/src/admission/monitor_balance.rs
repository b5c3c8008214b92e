//! Spreads the monitors over the groups in proportion to their team counts.
//!
//! A group admits every monitor and then redirects its surplus. Deciding at the join would send
//! simultaneous joins to one group, because the directory's counts are up to a second old.

#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    pub monitor_count: usize,
    pub team_count: usize,
}

impl Coverage {
    /// `is_last_choice` says that the group is in no region while others are. Until such a group has a viewer it
    /// needs no monitor, each of which it would feed directly. It is usually the core.
    pub fn new(
        monitor_count: usize,
        member_count: usize,
        team_count: usize,
        is_last_choice: bool,
    ) -> Self {
        let is_unused = is_last_choice && member_count <= monitor_count;
        Self {
            monitor_count,
            team_count: team_count * usize::from(!is_unused),
        }
    }

    fn get_monitors_per_team(self) -> f64 {
        match self.team_count {
            0 => f64::INFINITY,
            count => self.monitor_count as f64 / count as f64,
        }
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
    fn last_choice_gets_monitors_only_with_its_first_viewer() {
        for (viewer_count, expected) in [(0, [0, 6]), (1, [3, 3])] {
            for (core_count, edge_count) in [(6, 0), (0, 6)] {
                let mut groups = [
                    Coverage::new(core_count, core_count + viewer_count, 2, true),
                    Coverage::new(edge_count, edge_count, 2, false),
                ];
                run_round(&mut groups);
                assert_eq!(groups.map(|group| group.monitor_count), expected);
            }
        }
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
