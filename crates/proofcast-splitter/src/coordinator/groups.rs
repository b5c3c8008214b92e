//! This group among the others: the directory's messages, and the teams that move in or out.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::decode_message;
use proofcast_proto::{BlockId, Time, millis};

use super::Coordinator;
use crate::admission::Presence;
use crate::message::MemberInput;
use crate::move_claim::MoveClaim;

/// A group's last process serves for this long after it has told its teams to move, which covers one
/// retransmission of that notice.
const MOVE_NOTICE_DURATION: Duration = millis(400);

impl Coordinator {
    /// Takes a message of [`proofcast_cluster::Channel::Directory`], whose sender's key is trusted.
    pub fn handle_directory_message(&mut self, now: Time, node_index: usize, bytes: &[u8]) {
        self.detect_pause(now);
        let other_index = node_index.checked_sub(self.config.servers.len());
        let sender = other_index.and_then(|index| self.config.other_nodes.get(index));
        if let Ok(message) = decode_message(bytes) {
            let sender = (node_index, sender);
            (self.admission).handle_directory_message(now, sender, message, &mut self.outbox);
        }
    }

    /// Runs once per tick.
    pub(super) fn update_directory(&mut self, now: Time) {
        if self.admission.poll_publication(now) {
            let status = self.create_view(now).get_group_status();
            self.admission.publish_group(now, status, &mut self.outbox);
        }
        let (presence, idle_ms) = (
            self.get_presence(now),
            self.statistics.stream_meter().get_idle_ms(now),
        );
        (self.admission).update_directory(now, presence, idle_ms, &mut self.outbox);
    }

    pub(super) fn handle_move_request(
        &mut self,
        now: Time,
        (claim, next_block): (MoveClaim, BlockId),
        source: SocketAddr,
    ) {
        let (session, service) = (claim.record.session, self.create_view(now).get_service());
        let claim_rendition = claim.record.rendition;
        let request = ((claim, next_block), source);
        if self.served.get_epoch(claim_rendition).is_some()
            && (self.admission).handle_move_request(now, request, service, &mut self.outbox)
            && let Some(activation) = self.create_activation(now, None, Some(now))
        {
            (self.outbox).update_member(session, MemberInput::AnnounceHost(activation));
        }
    }

    /// Returns whether this process stops without a successor, and its members may not know yet.
    pub(super) fn is_announcing_move(&self, now: Time) -> bool {
        self.get_presence(now) == Presence::Leaving
            && self.admission.directory().has_fallback_groups()
            && self.admission.members().member_count() > 0
            && (self.admission.move_ordered_at())
                .is_none_or(|time| now - time < MOVE_NOTICE_DURATION)
    }

    fn get_presence(&self, now: Time) -> Presence {
        let (cluster, has_members) = (&self.cluster, self.admission.members().member_count() > 0);
        match (cluster.role().is_active(), cluster.is_shutting_down()) {
            (true, true) if !cluster.servers().has_running_server(now) => Presence::Leaving,
            (true, _) => Presence::Serving,
            (false, false) if has_members => Presence::Serving,
            (false, _) => Presence::Absent,
        }
    }
}
