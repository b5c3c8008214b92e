//! What a standby knows of its leader.

use proofcast_cluster::Replica;
use proofcast_proto::{GenerationCertificate, Time};

pub struct Standby {
    pub leader: GenerationCertificate,
    pub leader_index: usize,
    /// When the leader's last heartbeat or beacon arrived.
    pub heard_at: Time,
    /// Of the leader's members.
    pub replica: Replica,
}
