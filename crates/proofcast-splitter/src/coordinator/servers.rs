//! The messages from and to the other processes, of this group and of the others.

use std::time::Duration;

use proofcast_cluster::HEARTBEAT_INTERVAL;
use proofcast_proto::wire::decode_message;
use proofcast_proto::{PublicKey, Time, millis};

use super::{Coordinator, Timer};
use crate::admission::AdmissionInput;
use crate::event::ServerEvent;
use crate::server_message::{Heartbeat, ServerMessage, Update};

const OWN_ADDRESSES_INTERVAL: Duration = millis(1_000);

impl Coordinator {
    pub fn handle_server(&mut self, now: Time, server_index: usize, event: ServerEvent) {
        self.detect_pause(now);
        match event {
            ServerEvent::Added(entry) => self.config.other_nodes.push(entry),
            _ if server_index >= self.config.servers.len() => {}
            ServerEvent::Opened => {
                self.cluster.send_handover(server_index, &mut self.outbox);
                self.update_admission(now, AdmissionInput::ServerConnected(server_index))
            }
            ServerEvent::Resolved(addresses) => self.update_admission(
                now,
                AdmissionInput::ServerResolved {
                    server_index,
                    addresses,
                },
            ),
            ServerEvent::Refused => {
                self.cluster.handle_server_refused(server_index);
            }
            ServerEvent::Message { key, bytes } => {
                self.screen_server_message(now, server_index, key, bytes)
            }
        }
    }

    /// Sends the other processes what is due on this tick.
    pub(super) fn update_servers(&mut self, now: Time) {
        if self.timers.is_expired(Timer::Heartbeat, now) {
            self.send_heartbeat(now);
        }
        if (self.timers).poll_periodic(Timer::OwnAddresses, now, OWN_ADDRESSES_INTERVAL) {
            let addresses = self.admission.addresses().own_addresses().to_vec();
            self.outbox
                .send_to_group(&ServerMessage::OwnAddresses(addresses));
        }
    }

    pub(super) fn send_heartbeat(&mut self, now: Time) {
        (self.timers).set_deadline(Timer::Heartbeat, now + HEARTBEAT_INTERVAL);
        self.replicate_members(now);
        let heartbeat = Box::new(self.create_view(now).create_heartbeat());
        self.outbox
            .send_to_group(&ServerMessage::Heartbeat(heartbeat));
        (self.cluster).send_beacons(now, self.admission.addresses(), &mut self.outbox);
    }

    fn screen_server_message(
        &mut self,
        now: Time,
        server_index: usize,
        sender: PublicKey,
        bytes: &[u8],
    ) {
        let records = self.admission.records();
        if records.trust().revocations().contains_key(sender) {
            return;
        }
        let Ok((message, id)) = decode_message(bytes) else {
            return;
        };
        let is_accepted = if records.may_be_revoked(sender) {
            // Its heartbeats are dropped, so its silence proves nothing.
            self.cluster.handle_interruption(now);
            false
        } else {
            self.cluster.record_server_key(server_index, sender);
            // Debts and members commute with the other messages, so overtaken ones count.
            self.messages.record_message(server_index, id)
                || matches!(
                    message,
                    ServerMessage::Debts(_) | ServerMessage::Members(..)
                )
        };
        if is_accepted {
            self.handle_server_message(now, server_index, message);
        }
    }

    fn handle_server_message(&mut self, now: Time, server_index: usize, message: ServerMessage) {
        match message {
            ServerMessage::Heartbeat(heartbeat) => {
                self.handle_heartbeat(now, server_index, *heartbeat)
            }
            ServerMessage::Debts(debts) => self.update_admission(now, AdmissionInput::Debts(debts)),
            ServerMessage::OwnAddresses(addresses) => self.update_admission(
                now,
                AdmissionInput::ServerReported {
                    server_index,
                    addresses,
                },
            ),
            ServerMessage::Members(generation, records) => {
                self.adopt_members(now, generation, records)
            }
            ServerMessage::Update {
                generation,
                sequence,
                update,
            } => match (
                self.cluster.accept_update(generation, sequence, &update),
                update,
            ) {
                (true, Update::TeamCount(count)) => {
                    self.update_admission(now, AdmissionInput::TeamCount(count))
                }
                (true, Update::Team(update)) => {
                    self.update_admission(now, AdmissionInput::TeamUpdate(update))
                }
                _ => {}
            },
        }
    }

    fn handle_heartbeat(&mut self, now: Time, server_index: usize, heartbeat: Heartbeat) {
        if self
            .cluster
            .servers()
            .get_heartbeat(now, server_index)
            .is_none()
        {
            self.update_admission(now, AdmissionInput::ServerConnected(server_index));
            self.timers.set_deadline(Timer::OwnAddresses, now);
        }
        if let Some(leader) = self.cluster.handle_heartbeat(now, server_index, heartbeat) {
            for input in [
                AdmissionInput::OpenTeams(leader.open_teams.clone()),
                AdmissionInput::LeaderDraining(leader.is_draining),
            ] {
                self.update_admission(now, input);
            }
        }
    }

    fn replicate_members(&mut self, now: Time) {
        let updates = self.admission.take_updates();
        let members = self.admission.members();
        let counts = (members.teams().len(), members.member_count());
        let list_teams = |index| members.create_snapshot(index);
        for server_index in
            (self.cluster).replicate_members(now, updates, counts, list_teams, &mut self.outbox)
        {
            self.update_admission(now, AdmissionInput::ServerConnected(server_index));
        }
    }
}
