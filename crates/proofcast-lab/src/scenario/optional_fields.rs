//! The fields that some runner ignores, which makes its run partial.

use super::{FaultKind, Scenario};

impl Scenario {
    /// Returns the fields that are set and that no runner applies.
    pub fn list_unsupported_fields(&self) -> Vec<String> {
        if self.stream.rendition_ratios.len() == 1 {
            return Vec::new();
        }
        let class_fields = (self.link_classes.iter().enumerate())
            .filter(|(_, class)| class.max_rendition_index.is_some())
            .map(|(index, _)| format!("link_classes[{index}].max_rendition_index"));
        Vec::from_iter(
            ["stream.rendition_ratios".into()]
                .into_iter()
                .chain(class_fields),
        )
    }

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
