//! What a standby knows of its leader.

use proofcast_cluster::{HEARTBEAT_INTERVAL, Replica};
use proofcast_proto::{GenerationCertificate, Time};

use crate::server_message::ServerMessage;

pub struct Standby {
    pub leader: GenerationCertificate,
    pub leader_index: usize,
    /// When the leader's last heartbeat or beacon arrived.
    pub heard_at: Time,
    /// When one last arrived after a missed one.
    pub late_at: Time,
    /// When this process began to follow the leader, or last withdrew an offer.
    pub following_since: Time,
    /// The members that this process served before it stepped down, until the leader has answered with a snapshot.
    pub handover: Vec<ServerMessage>,
    /// Of the leader's members.
    pub replica: Replica,
}

impl Standby {
    pub fn record_contact(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.heard_at, now) > HEARTBEAT_INTERVAL * 2 {
            self.late_at = now;
        }
    }
}
