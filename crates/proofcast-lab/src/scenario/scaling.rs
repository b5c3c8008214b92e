//! Smaller and shorter copies of a scenario.

use std::num::{NonZeroU32, NonZeroUsize};

use super::validate::MIN_SPLITTER_UPLINK_KBPS;
use super::{PopulationAction, Scenario};

/// One team's share of a splitter's uplink, as a multiple of the peak bitrate. It does not depend on
/// the team's size.
const TEAM_SHARE_FACTOR: f64 = 8.0;

/// The multiple of the peak bitrate that a splitter needs for one team of any size: the stream, its
/// parity and its bursts.
const TEAM_UPLINK_FACTOR: f64 = 2.0;

impl Scenario {
    /// Scales the audience down to about `max_team_size` viewers and attackers per team.
    ///
    /// Every count is multiplied by one factor, and a count above 0 stays at least 1. Teams keep
    /// their occupancy. A splitter's spare uplink is multiplied by the factor's square root: unscaled,
    /// it could serve every viewer directly, and scaled linearly it cannot serve even one.
    pub fn limit_team_size(&mut self, max_team_size: NonZeroUsize) {
        let (audience_size, member_count) = (self.count_audience(), self.count_members());
        let team_count = (audience_size.div_ceil(self.deployment.team_capacity))
            .min(self.deployment.max_team_count);
        let max_audience_size = max_team_size.get().saturating_mul(team_count);
        if audience_size <= max_audience_size {
            return;
        }
        let factor = max_audience_size as f64 / audience_size as f64;
        let counts = [
            &mut self.population.initial_honest_count,
            &mut self.population.victim_count,
            &mut self.deployment.monitors_per_team,
        ];
        let event_counts = self
            .population
            .events
            .iter_mut()
            .map(|event| &mut event.count);
        let attacker_counts = self
            .attacker_groups
            .iter_mut()
            .map(|group| &mut group.count);
        for count in counts
            .into_iter()
            .chain(event_counts)
            .chain(attacker_counts)
            .filter(|count| **count > 0)
        {
            *count = ((*count as f64 * factor).round() as usize).max(1);
        }

        let transit_rates = self
            .regions
            .iter_mut()
            .map(|region| &mut region.transit_kbps);
        for rate_kbps in transit_rates.chain(&mut self.deployment.cdn_egress_kbps) {
            *rate_kbps = (*rate_kbps * factor).max(1.0);
        }

        let capacity =
            (self.deployment.team_capacity * self.count_members()).div_ceil(member_count);
        self.deployment.team_capacity = capacity.max(self.deployment.monitors_per_team);

        let bitrates = self
            .stream
            .bitrate_steps
            .iter()
            .map(|step| step.bitrate_kbps);
        let teams_per_host = team_count.div_ceil(self.deployment.splitter_host_count);
        let base_kbps = TEAM_UPLINK_FACTOR * bitrates.fold(0.0, f64::max) * teams_per_host as f64;
        let spare_kbps =
            self.deployment.splitter_uplink_kbps - base_kbps.max(MIN_SPLITTER_UPLINK_KBPS);
        let excess_kbps = self.deployment.splitter_uplink_kbps
            - base_kbps / TEAM_UPLINK_FACTOR * TEAM_SHARE_FACTOR;
        self.deployment.splitter_uplink_kbps -= (spare_kbps * (1.0 - factor.sqrt()))
            .min(excess_kbps)
            .max(0.0);
    }

    /// Shortens the run to `max_duration_s`, keeping the order of its instants.
    ///
    /// Instants in the first half of the shortened run stay, and later ones are compressed linearly
    /// into its second half. Durations, duty cycles and rates stay.
    pub fn limit_duration(&mut self, max_duration_s: NonZeroU32) {
        let max_duration_s = f64::from(max_duration_s.get());
        if self.duration_s <= max_duration_s {
            return;
        }
        let midpoint_s = max_duration_s / 2.0;
        let remainder_s = self.duration_s - midpoint_s;
        for instant_s in self
            .list_instants()
            .into_iter()
            .filter(|instant_s| **instant_s > midpoint_s)
        {
            *instant_s = midpoint_s * (1.0 + (*instant_s - midpoint_s) / remainder_s);
        }
    }

    /// Counts the viewers and attackers that join, without the replacements of churn.
    fn count_audience(&self) -> usize {
        let join_counts = (self.population.events.iter())
            .filter(|event| event.action == PopulationAction::Join)
            .map(|event| event.count);
        let attacker_counts = self.attacker_groups.iter().map(|group| group.count);
        self.population.initial_honest_count + join_counts.chain(attacker_counts).sum::<usize>()
    }

    fn count_members(&self) -> usize {
        self.count_audience() + self.deployment.monitors_per_team * self.deployment.max_team_count
    }

    fn list_instants(&mut self) -> Vec<&mut f64> {
        let mut instants = vec![&mut self.duration_s, &mut self.warmup_s];
        instants.extend(
            self.stream
                .bitrate_steps
                .iter_mut()
                .map(|step| &mut step.at_s),
        );
        instants.extend(
            self.population
                .events
                .iter_mut()
                .map(|event| &mut event.at_s),
        );
        instants.extend((self.deployment.host_limits.as_mut()).map(|limits| &mut limits.start_s));
        instants.extend(self.faults.iter_mut().map(|fault| &mut fault.at_s));
        for group in &mut self.attacker_groups {
            instants.extend([&mut group.join_at_s, &mut group.leave_at_s]);
            for behavior in &mut group.behaviors {
                instants.push(&mut behavior.start_s);
                instants.push(&mut behavior.end_s);
            }
        }
        for criterion in self
            .criteria
            .required
            .iter_mut()
            .chain(&mut self.criteria.advisory)
        {
            instants.extend(criterion.start_s.iter_mut().chain(&mut criterion.end_s));
        }
        instants
    }
}
