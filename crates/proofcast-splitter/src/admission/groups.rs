//! What admission tells the other groups and learns from them, and the moves of whole teams.

use std::net::SocketAddr;

use proofcast_cluster::NodeEntry;
use proofcast_proto::wire::Notice;
use proofcast_proto::{BlockId, Time};

use super::directory::{
    DirectoryMessage, GroupRecord, MAX_EDGE_RECORD_SIZE, RecordUpdate, decode_group_status,
};
use super::membership::MovePath;
use super::remote_sessions::AccountMessage;
use super::{Admission, PUBLISH_INTERVAL, Service, Timer};
use crate::event::SplitterEvent;
use crate::message::ShardInput;
use crate::move_claim::{GroupId, MoveClaim};
use crate::outbox::Outbox;
use crate::status::GroupStatus;

/// Whether this process's group can keep its sessions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// This process does not hold them.
    Absent,
    Serving,
    /// This process is active, and stops without a successor.
    Leaving,
}

impl Admission {
    /// Runs once per tick in every role. `stream_idle_ms` is the time since this process last had media.
    pub fn update_directory(
        &mut self,
        now: Time,
        presence: Presence,
        stream_idle_ms: Option<u64>,
        outbox: &mut Outbox,
    ) {
        let directory = &mut self.directory;
        directory.handle_tick(now, stream_idle_ms);
        self.is_leaving = presence == Presence::Leaving;
        if presence != Presence::Absent {
            (directory.exchange).report_own_group(now, self.is_leaving, None);
        }
        directory.exchange.send_reports(now, outbox);
        for message in self.membership.remote_sessions_mut().take_queries() {
            (directory.exchange).send_account_message(None, message, outbox);
        }
        let heard_groups = Vec::from_iter(directory.list_heard_groups(now));
        if heard_groups != self.heard_groups {
            self.heard_groups = heard_groups.clone();
            outbox.send_to_shard(ShardInput::SetHeardGroups(heard_groups));
        }
        let must_move = self.is_active && (self.is_leaving || directory.is_isolated());
        if must_move && self.move_ordered_at.is_none() && directory.has_fallback_groups() {
            self.move_ordered_at = Some(now);
            for record in self.members().list_records() {
                outbox.send_notice(record.session, Notice::Move);
            }
        }
        self.move_ordered_at.take_if(|_| !must_move);
    }

    /// Returns when the members were told to move their teams, if that order still holds.
    pub fn move_ordered_at(&self) -> Option<Time> {
        self.move_ordered_at
    }

    /// Takes a message of the node at `node_index`, whose entry is `sender` if it is of another group.
    pub fn handle_directory_message(
        &mut self,
        now: Time,
        (node_index, sender): (usize, Option<&NodeEntry>),
        message: DirectoryMessage,
        outbox: &mut Outbox,
    ) {
        if let Some(entry) = sender {
            self.directory.exchange.add_node(node_index, entry);
        }
        match message {
            DirectoryMessage::Reports(reports) => {
                if let Some(entry) = sender.filter(|entry| !entry.is_core && self.is_active)
                    && let Some(RecordUpdate::Whole(record)) =
                        reports.first().map(|report| &report.record)
                    && record.len() <= MAX_EDGE_RECORD_SIZE
                    && decode_group_status(record)
                        .is_some_and(|status| status.name == entry.group_name)
                {
                    self.edge_records
                        .insert(entry.group_name.clone(), record.clone());
                }
                self.directory.handle_reports(now, node_index, reports)
            }
            DirectoryMessage::Account {
                source,
                target,
                needs_forwarding,
                message,
            } => {
                let route = (source, target, needs_forwarding);
                if (self.directory.exchange)
                    .route_account_message(now, node_index, route, &message, outbox)
                {
                    self.answer_account_message(now, source, message, outbox);
                }
            }
            DirectoryMessage::Queries(batches)
                if self.directory.exchange.is_core_node(node_index) =>
            {
                for (source, queries) in batches {
                    self.answer_account_message(
                        now,
                        source,
                        AccountMessage::Queries(queries),
                        outbox,
                    );
                }
            }
            DirectoryMessage::Queries(_) => {}
        }
    }

    /// Takes a claim that has arrived in a datagram from `source`, under the claim's session key.
    /// Returns whether its member is to be taken over.
    pub fn handle_move_request(
        &mut self,
        now: Time,
        (request, source): ((MoveClaim, BlockId), SocketAddr),
        service: Service,
        outbox: &mut Outbox,
    ) -> bool {
        self.process_joins(now, service, |_, conditions, membership| {
            membership.host_member(request, MovePath::Datagram(source), conditions, outbox)
        })
    }

    /// Returns whether to pass the group's status to [`Self::publish_group`] now.
    pub fn poll_publication(&mut self, now: Time) -> bool {
        let can_host = self.can_host(now);
        let home_teams = (self.membership.placement()).list_home_teams(self.members());
        let have_homes_changed = self.directory.replace_home_teams(home_teams);
        if std::mem::replace(&mut self.could_host, can_host) != can_host || have_homes_changed {
            self.timers.set_deadline(Timer::Publish, now);
        }
        self.is_active && (self.timers).poll_periodic(Timer::Publish, now, PUBLISH_INTERVAL)
    }

    pub fn publish_group(&mut self, now: Time, status: GroupStatus, outbox: &mut Outbox) {
        let (name, can_admit) = (status.name.clone(), self.can_admit(now));
        let max_hosted_size = (self.membership.placement()).get_max_hosted_size(self.members());
        let record = GroupRecord {
            published_at: now,
            addresses: self.addresses.list_addresses(),
            has_vacancy: can_admit && self.has_vacancy(now),
            max_hosted_size: max_hosted_size * usize::from(self.can_host(now)),
            region: self.directory.own_region(),
            status,
            home_teams: self.directory.home_teams().to_vec(),
            failure_counts: self.joins.failure_counts().clone(),
        };
        let (record, exchange) = (record.encode(), &mut self.directory.exchange);
        exchange.report_own_group(now, self.is_leaving, Some(record.clone()));
        // The commands of the operator find the splitters there.
        if exchange.is_core() {
            let edge_records = std::mem::take(&mut self.edge_records).into_iter();
            for (name, record) in edge_records.chain([(name, record)]) {
                outbox.push_event(SplitterEvent::PublishGroup { name, record });
            }
        }
    }

    pub(super) fn can_host(&self, now: Time) -> bool {
        self.is_active
            && self.can_admit(now)
            && !(self.is_leaving || self.directory.is_draining() || self.directory.is_isolated())
    }

    fn answer_account_message(
        &mut self,
        now: Time,
        source: GroupId,
        message: AccountMessage,
        outbox: &mut Outbox,
    ) {
        if self.is_active
            && source != self.directory.own_group()
            && let Some(answers) =
                (self.membership).handle_account_message(now, source, message, outbox)
        {
            (self.directory.exchange).send_account_message(Some(source), answers, outbox);
        }
    }

    fn can_admit(&self, now: Time) -> bool {
        let is_expired = (self.trust().get_certificate_remaining_s()).is_some_and(i64::is_negative);
        !is_expired && !self.records.is_stale(now)
    }
}
