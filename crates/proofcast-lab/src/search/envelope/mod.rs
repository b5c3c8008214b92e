//! The conditions under which promise 4 must hold. docs/attacks.md lists them.

mod flood;
#[cfg(test)]
mod tests;

use proofcast_proto::Time;

use crate::plan::{PeerPlan, Plan};
use crate::scenario::{BehaviorKind, FaultKind, LinkClass, NatKind, Scenario};
use crate::time::convert_to_time;

pub(super) const MAX_ATTACKER_RATIO: f64 = 0.2;
pub(super) const MAX_CHURN_RATIO_PER_MINUTE: f64 = 0.1;
pub(super) const MAX_BITRATE_KBPS: f64 = 8000.0;

/// The capacity that one viewer requires, as a multiple of the peak bitrate.
pub(super) const CAPACITY_FACTOR: f64 = 1.5;

/// A chunk, a repair request and its reply each cross the links of two peers.
const REPAIR_LINK_CROSSING_COUNT: f64 = 6.0;

/// The first condition of the envelope that a scenario violates.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("attackers can be {ratio:.3} of a team, above {MAX_ATTACKER_RATIO}")]
    AttackerRatio { ratio: f64 },
    #[error("`churn_ratio_per_minute` is {ratio}, above {MAX_CHURN_RATIO_PER_MINUTE}")]
    Churn { ratio: f64 },
    #[error("`bitrate_kbps` reaches {bitrate_kbps}, above {MAX_BITRATE_KBPS}")]
    Bitrate { bitrate_kbps: f64 },
    #[error("{member_count} members exceed the teams' capacity of {capacity}")]
    TeamCapacity {
        member_count: usize,
        capacity: usize,
    },
    #[error("one repair takes {latency_ms} ms in link class `{class}`, above `play_deadline_ms`")]
    RepairLatency { class: String, latency_ms: f64 },
    #[error(
        "{resource}: {available_kbps:.0} kb/s is available, but {required_kbps:.0} kb/s is required"
    )]
    Bandwidth {
        resource: String,
        available_kbps: f64,
        required_kbps: f64,
    },
}

/// Checks that the validated `scenario` is inside the envelope in every second after its warmup, and
/// that its links can physically carry the stream.
pub fn check_envelope(scenario: &Scenario) -> Result<(), EnvelopeError> {
    let ratio = scenario.population.churn_ratio_per_minute;
    if ratio > MAX_CHURN_RATIO_PER_MINUTE {
        return Err(EnvelopeError::Churn { ratio });
    }
    let bitrate_kbps = find_peak_bitrate(scenario);
    if bitrate_kbps > MAX_BITRATE_KBPS {
        return Err(EnvelopeError::Bitrate { bitrate_kbps });
    }
    let plan = Plan::new(scenario.clone());
    for second in scenario.warmup_s.ceil() as u32..scenario.duration_s.ceil() as u32 {
        let audience = Audience::new(&plan, convert_to_time(second.into()));
        audience.check_attacker_ratio()?;
        audience.check_team_capacity()?;
        audience.check_downlinks()?;
        if scenario.deployment.cdn_delay_ms.is_none() {
            audience.check_uplinks()?;
        }
    }
    Ok(())
}

/// Returns the highest `bitrate_kbps` of the stream.
pub(super) fn find_peak_bitrate(scenario: &Scenario) -> f64 {
    (scenario.stream.bitrate_steps.iter())
        .map(|step| step.bitrate_kbps)
        .fold(0.0, f64::max)
}

/// The members that are online at one instant, monitors and attackers included.
struct Audience<'a> {
    plan: &'a Plan,
    time: Time,
    peer_indices: Vec<usize>,
    viewer_kbps: f64,
}

impl<'a> Audience<'a> {
    fn new(plan: &'a Plan, time: Time) -> Self {
        Self {
            plan,
            time,
            peer_indices: (0..plan.peers.len())
                .filter(|index| plan.peers[*index].is_online(time))
                .collect(),
            viewer_kbps: CAPACITY_FACTOR * find_peak_bitrate(&plan.scenario),
        }
    }

    /// Attackers with `select_team` count toward one team, and the others spread evenly.
    fn check_attacker_ratio(&self) -> Result<(), EnvelopeError> {
        let deployment = &self.plan.scenario.deployment;
        let member_count = self.peer_indices.len().max(1);
        let team_count = (member_count.div_ceil(deployment.team_capacity))
            .max(deployment.splitter_host_count)
            .min(deployment.max_team_count);
        let weighted_count: usize = (self.peer_indices.iter())
            .filter_map(|index| self.plan.get_attacker_group(*index))
            .map(|group| {
                let selects_team = group
                    .behaviors
                    .iter()
                    .any(|behavior| behavior.kind == BehaviorKind::SelectTeam);
                if selects_team { team_count } else { 1 }
            })
            .sum();
        let ratio = weighted_count as f64 / member_count as f64;
        if ratio > MAX_ATTACKER_RATIO {
            return Err(EnvelopeError::AttackerRatio { ratio });
        }
        Ok(())
    }

    fn check_team_capacity(&self) -> Result<(), EnvelopeError> {
        let deployment = &self.plan.scenario.deployment;
        let capacity = deployment.team_capacity * deployment.max_team_count;
        let member_count = self.peer_indices.len();
        if member_count > capacity {
            return Err(EnvelopeError::TeamCapacity {
                member_count,
                capacity,
            });
        }
        Ok(())
    }

    /// A downlink counts without the traffic that attackers send unasked, which no receiver can stop.
    fn check_downlinks(&self) -> Result<(), EnvelopeError> {
        let scenario = &self.plan.scenario;
        for (index, flood_kbps) in
            flood::estimate_flood_rates(self.plan, &self.peer_indices, self.time)
        {
            let class = self.get_class(&self.plan.peers[index]);
            let latency_ms = REPAIR_LINK_CROSSING_COUNT * (class.delay_ms + class.jitter_ms)
                + class.burst_loss_duration_ms;
            if latency_ms > scenario.stream.play_deadline_ms as f64 {
                return Err(EnvelopeError::RepairLatency {
                    class: class.name.clone(),
                    latency_ms,
                });
            }
            self.require_bandwidth(
                format_args!("the downlink of `{}`, less floods", class.name),
                class.downlink_kbps - flood_kbps,
                1,
            )?;
            if class.nat == NatKind::UdpBlocked {
                let throughput_kbps =
                    estimate_tcp_throughput(class, scenario.deployment.splitter_delay_ms);
                self.require_bandwidth(
                    format_args!("the TCP throughput of `{}`", class.name),
                    throughput_kbps,
                    1,
                )?;
            }
        }
        Ok(())
    }

    /// An uplink counts only toward the members that it can reach. A symmetric NAT reaches neither a
    /// symmetric nor a port-restricted one, and only the splitter reaches a viewer without UDP.
    ///
    /// These are the conditions that an HTTP cache makes unnecessary.
    fn check_uplinks(&self) -> Result<(), EnvelopeError> {
        use NatKind::*;
        let (_, open_kbps) = self.sum_honest_uplinks(&[None, FullCone, AddressRestricted]);
        let (restricted_count, restricted_kbps) = self.sum_honest_uplinks(&[PortRestricted]);
        let (symmetric_count, symmetric_kbps) = self.sum_honest_uplinks(&[Symmetric]);
        let (blocked_count, _) = self.sum_honest_uplinks(&[UdpBlocked]);
        let deployment = &self.plan.scenario.deployment;
        let splitter_kbps = deployment.splitter_uplink_kbps * deployment.splitter_host_count as f64;
        [
            (
                "the honest uplinks",
                open_kbps + restricted_kbps + symmetric_kbps,
                self.peer_indices.len(),
            ),
            (
                "the uplinks that reach symmetric NATs",
                open_kbps,
                symmetric_count,
            ),
            (
                "the uplinks that reach port-restricted and symmetric NATs",
                open_kbps + restricted_kbps,
                restricted_count + symmetric_count,
            ),
            (
                "the splitters' uplinks, for the teams and the viewers without UDP",
                splitter_kbps,
                deployment.max_team_count + blocked_count,
            ),
        ]
        .into_iter()
        .try_for_each(|(resource, available_kbps, viewer_count)| {
            self.require_bandwidth(resource, available_kbps, viewer_count)
        })
    }

    /// Returns the count of honest members behind `nats`, and their uplinks in kb/s less cross traffic.
    fn sum_honest_uplinks(&self, nats: &[NatKind]) -> (usize, f64) {
        let peers = (self.peer_indices.iter())
            .map(|index| &self.plan.peers[*index])
            .filter(|peer| peer.is_honest() && nats.contains(&self.get_class(peer).nat));
        let uplinks = peers.clone().map(|peer| {
            let utilization: f64 = (peer.faults.iter())
                .filter(|fault| fault.interval.contains(&self.time))
                .map(|fault| match fault.kind {
                    FaultKind::CrossTraffic { uplink_utilization } => uplink_utilization,
                    _ => 0.0,
                })
                .sum();
            let class = self.get_class(peer);
            let max_upload_kbps = class.max_upload_kbps.map_or(f64::INFINITY, f64::from);
            (class.uplink_kbps * (1.0 - utilization).max(0.0)).min(max_upload_kbps)
        });
        (peers.count(), uplinks.sum())
    }

    fn require_bandwidth(
        &self,
        resource: impl ToString,
        available_kbps: f64,
        viewer_count: usize,
    ) -> Result<(), EnvelopeError> {
        let required_kbps = self.viewer_kbps * viewer_count as f64;
        if available_kbps < required_kbps {
            return Err(EnvelopeError::Bandwidth {
                resource: resource.to_string(),
                available_kbps,
                required_kbps,
            });
        }
        Ok(())
    }

    fn get_class(&self, peer: &PeerPlan) -> &LinkClass {
        &self.plan.scenario.link_classes[peer.link_class]
    }
}

/// Returns the kb/s of one loss-limited connection by the Mathis formula, `MSS / RTT * sqrt(1.5 / p)`.
fn estimate_tcp_throughput(class: &LinkClass, server_delay_ms: f64) -> f64 {
    const HEADER_SIZE: usize = 40;
    let round_trip_ms = 2.0 * (class.delay_ms + server_delay_ms) + class.jitter_ms;
    8.0 * (class.mtu_bytes - HEADER_SIZE) as f64 / round_trip_ms * (1.5 / class.loss_ratio).sqrt()
}
