//! Identities for given teams.

use proofcast_proto::SecretKey;

use crate::net::Placement;

/// Bounds the memory for identities of teams that are never requested.
const MAX_SPARE_COUNT: usize = 1_024;

/// Keeps each key that falls into another team for later, so that an identity costs about one key.
pub struct IdentityPool {
    placement: Placement,
    /// By team index.
    spare_identities: Vec<Vec<SecretKey>>,
}

impl IdentityPool {
    /// Generates enough keys for `viewer_count` viewers, so that few joins wait for a search.
    pub fn new(placement: Placement, viewer_count: usize) -> Self {
        let mut pool = Self {
            placement,
            spare_identities: vec![Vec::new(); placement.team_count],
        };
        (0..viewer_count * 3 / 2).for_each(|_| pool.generate_identity());
        pool
    }

    pub fn take_identity(&mut self, team_index: usize) -> SecretKey {
        loop {
            if let Some(identity) = self.spare_identities[team_index].pop() {
                return identity;
            }
            self.generate_identity();
        }
    }

    fn generate_identity(&mut self) {
        let identity = SecretKey::from_bytes(&rand::random());
        let spares = &mut self.spare_identities[self.placement.get_team_index(&identity, false)];
        if spares.len() < MAX_SPARE_COUNT {
            spares.push(identity);
        }
    }
}
