//! The fields that some runner ignores, which makes its run partial.

use super::{FaultKind, Scenario};

impl Scenario {
    /// Returns the fields that are set and that only the simulator applies.
    pub fn list_simulator_fields(&self) -> Vec<String> {
        let deployment = &self.deployment;
        let mut fields = vec![
            (
                "deployment.host_limits".into(),
                deployment.host_limits.is_some(),
            ),
            (
                "deployment.cdn_egress_kbps".into(),
                deployment.cdn_egress_kbps.is_some(),
            ),
            (
                "deployment.host_regions".into(),
                !deployment.host_regions.is_empty(),
            ),
            ("regions".into(), !self.regions.is_empty()),
        ];
        for (index, class) in self.link_classes.iter().enumerate() {
            fields.extend([
                (
                    format!("link_classes[{index}].cpu_budget_cores"),
                    class.cpu_budget_cores.is_some(),
                ),
                (
                    format!("link_classes[{index}].region"),
                    class.region.is_some(),
                ),
            ]);
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fields.extend([
                (
                    format!("faults[{index}]"),
                    matches!(fault.kind, FaultKind::CpuShortage { .. }),
                ),
                (format!("faults[{index}].region"), fault.region.is_some()),
            ]);
        }
        Vec::from_iter(
            fields
                .into_iter()
                .filter_map(|(name, is_set)| is_set.then_some(name)),
        )
    }
}
