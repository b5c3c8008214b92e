//! The state that only the active splitter has.

use proofcast_proto::{Generation, GenerationCertificate, Time};

use super::replicator::Replicator;

pub struct ActiveSplitter {
    pub certificate: GenerationCertificate,
    /// The generation whose members this one has taken over.
    pub predecessor: Option<Generation>,
    pub activated_at: Time,
    /// Since when the heartbeats of another active splitter have been arriving.
    pub(super) rival_heard_since: Option<Time>,
    pub(super) replicator: Replicator,
}
