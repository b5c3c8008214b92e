//! What a standby knows of its leader.

use proofcast_cluster::Replica;
use proofcast_proto::{GenerationCertificate, Time};

use crate::server_message::ServerMessage;

pub struct Standby {
    pub leader: GenerationCertificate,
    pub leader_index: usize,
    /// When the leader's last heartbeat or beacon arrived.
    pub heard_at: Time,
    /// When this process began to follow the leader, or last withdrew an offer.
    pub following_since: Time,
    /// The members that this process served before it stepped down, until the leader has answered with a snapshot.
    pub handover: Vec<ServerMessage>,
    /// Of the leader's members.
    pub replica: Replica,
}
