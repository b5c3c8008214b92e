//! An upper estimate of the traffic that attackers send to each honest peer unasked.

use proofcast_proto::Time;

use proofcast_proto::wire::MAX_NEIGHBOR_COUNT;

use crate::attack::{Behavior, BehaviorKind, Channel, Mode};
use crate::plan::Plan;
use crate::scenario::{AfterExpulsion, AttackerGroup};
use crate::time::convert_to_seconds;

/// A datagram of 1,500 bytes.
const FULL_DATAGRAM_KILOBITS: f64 = 12.0;

/// A request or a subscription of 100 bytes.
const SIGNAL_KILOBITS: f64 = 0.8;

/// The default `rate_per_s` of generated messages, and of an expelled forger's.
const DEFAULT_RATE_PER_S: f64 = 10.0;
const EXPELLED_FORGER_RATE_PER_S: f64 = 285.0;

/// Returns the index and the received kb/s of each honest peer among `peer_indices`.
pub(super) fn estimate_flood_rates(
    plan: &Plan,
    peer_indices: &[usize],
    time: Time,
) -> impl Iterator<Item = (usize, f64)> {
    let time_s = convert_to_seconds(time);
    let mut peers: Vec<_> = (peer_indices.iter())
        .filter(|index| plan.peers[**index].is_honest())
        .map(|index| (*index, plan.create_profile(*index, time), 0.0))
        .collect();
    for group in &plan.scenario.attacker_groups {
        for behavior in (group.behaviors.iter())
            .filter(|behavior| (behavior.start_s..behavior.end_s).contains(&time_s))
        {
            let target_rates: Vec<_> = (peers.iter_mut())
                .filter(|(_, profile, _)| behavior.targets.matches(profile, time_s))
                .map(|(.., rate_kbps)| rate_kbps)
                .collect();
            // The sample's size is binomial. This is one standard deviation below its mean.
            let fraction = behavior.fraction.unwrap_or(1.0);
            let mean_count = target_rates.len() as f64 * fraction;
            let target_count = (mean_count - (mean_count * (1.0 - fraction)).sqrt()).max(1.0);
            for rate_kbps in target_rates {
                *rate_kbps +=
                    group.count as f64 * estimate_send_rate(group, behavior) / target_count;
            }
        }
    }
    peers
        .into_iter()
        .map(|(index, _, rate_kbps)| (index, rate_kbps))
}

/// Returns the kb/s that one attacker sends to all the targets of `behavior` together.
fn estimate_send_rate(group: &AttackerGroup, behavior: &Behavior) -> f64 {
    let has_large_messages = behavior.modes.is_empty()
        || (behavior.modes.iter())
            .any(|mode| matches!(mode, Mode::MalformedMessage | Mode::ManifestCopy));
    let (default_rate_per_s, kilobits) = match behavior.kind {
        BehaviorKind::Forge if behavior.channel == Some(Channel::Unsolicited) => {
            (DEFAULT_RATE_PER_S, FULL_DATAGRAM_KILOBITS)
        }
        BehaviorKind::Forge if group.after_expulsion == AfterExpulsion::Continue => {
            (EXPELLED_FORGER_RATE_PER_S, FULL_DATAGRAM_KILOBITS)
        }
        BehaviorKind::Flood if behavior.modes.contains(&Mode::FalseStripe) => (
            DEFAULT_RATE_PER_S,
            FULL_DATAGRAM_KILOBITS * MAX_NEIGHBOR_COUNT as f64,
        ),
        BehaviorKind::Flood if !has_large_messages => (DEFAULT_RATE_PER_S, SIGNAL_KILOBITS),
        BehaviorKind::Flood | BehaviorKind::Replay => (DEFAULT_RATE_PER_S, FULL_DATAGRAM_KILOBITS),
        _ => return 0.0,
    };
    behavior.rate_per_s.unwrap_or(default_rate_per_s)
        * behavior.probability.unwrap_or(1.0)
        * kilobits
}
