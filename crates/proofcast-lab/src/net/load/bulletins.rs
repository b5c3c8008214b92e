//! Stands in for the bursts with which the members of a mesh pass its bulletins on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use proofcast_proto::wire::MeshChanges;
use proofcast_proto::{PublicKey, Slot};

/// What the bulletins have said that one team's load viewers in this process were given as relays.
#[derive(Default)]
pub struct SharedBulletins {
    /// The team's bulletin key, and the versions that the latest bulletins cover without a gap.
    coverage: Option<(PublicKey, RangeInclusive<u64>)>,
    /// Zero for a slot that has been emptied.
    revisions: BTreeMap<Slot, u32>,
}

impl SharedBulletins {
    pub fn record_changes(&mut self, key: PublicKey, changes: &MeshChanges) {
        let (first, last) = match self.coverage.take() {
            Some((known, range)) if known == key && changes.after_version <= *range.end() => {
                range.into_inner()
            }
            _ => (changes.after_version, changes.version),
        };
        self.coverage = Some((key, first..=last.max(changes.version)));
        let entries = changes.entries.iter();
        (self.revisions)
            .extend(entries.map(|(slot, entry)| (*slot, entry.map_or(0, |entry| entry.revision))));
    }

    /// Returns the version to which the bulletins under `key` take a member that is at `version`.
    pub fn advance_version(&self, key: PublicKey, version: u64) -> u64 {
        match &self.coverage {
            Some((known, range)) if *known == key && range.contains(&version) => *range.end(),
            _ => version,
        }
    }

    pub fn list_revisions(&self) -> impl Iterator<Item = (Slot, u32)> {
        self.revisions
            .iter()
            .map(|(slot, revision)| (*slot, *revision))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_follows_overlapping_bulletins_of_its_key_and_none_across_a_gap() {
        let (mut bulletins, key) = (SharedBulletins::default(), PublicKey([1; 32]));
        let create_changes = |after_version, version| MeshChanges {
            after_version,
            version,
            ..MeshChanges::default()
        };
        bulletins.record_changes(key, &create_changes(10, 12));
        bulletins.record_changes(key, &create_changes(11, 15));
        assert_eq!(
            [9, 10].map(|version| bulletins.advance_version(key, version)),
            [9, 15]
        );
        assert_eq!(bulletins.advance_version(PublicKey([2; 32]), 10), 10);
        bulletins.record_changes(key, &create_changes(16, 18));
        assert_eq!(bulletins.advance_version(key, 15), 15);
    }
}
