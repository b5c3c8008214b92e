//! Ties each welcome to the join that it answers, for a viewer behind a gateway.

use litemap::LiteMap;
use proofcast_proto::ConnectionId;
use proofcast_proto::wire::{Join, JoinDigest, JoinNonce, Welcome, WelcomeError, WelcomeSignature};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::epoch_table::EpochTable;

pub(super) struct WelcomeVerifier {
    random: StdRng,
    joins: LiteMap<ConnectionId, PendingJoin>,
}

struct PendingJoin {
    digest: JoinDigest,
    signature: Option<WelcomeSignature>,
}

impl WelcomeVerifier {
    /// A gateway that could predict a nonce from `seed` could obtain its welcome in advance.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            random: StdRng::from_seed(seed),
            joins: LiteMap::new(),
        }
    }

    /// Completes the `join` for `connection`, which must not change afterwards.
    pub fn assign_nonce(&mut self, connection: ConnectionId, join: &mut Join) {
        join.nonce = Some(JoinNonce(self.random.random()));
        let digest = JoinDigest::from_join(join).expect("the join has a nonce");
        let signature = None;
        (self.joins).insert(connection, PendingJoin { digest, signature });
    }

    pub fn retain_joins(&mut self, is_joining: impl Fn(ConnectionId) -> bool) {
        self.joins.retain(|connection, _| is_joining(*connection));
    }

    pub fn handle_signature(&mut self, connection: ConnectionId, signature: WelcomeSignature) {
        if let Some(join) = self.joins.get_mut(&connection) {
            join.signature = Some(signature);
        }
    }

    pub fn verify_welcome(
        &mut self,
        connection: ConnectionId,
        welcome: &Welcome,
        epochs: &EpochTable,
    ) -> Result<(), WelcomeError> {
        let join = (self.joins.remove(&connection)).ok_or(WelcomeError::Unsigned)?;
        let signature = join.signature.ok_or(WelcomeError::Unsigned)?;
        signature.verify(
            join.digest,
            welcome,
            epochs.revocations(),
            epochs.unix_time_s(),
        )
    }
}
