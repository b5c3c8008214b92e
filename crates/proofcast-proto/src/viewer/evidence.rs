//! Turns forgeries into proofs, and submits each until its ban is durable.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::receive::Sender;
use super::{Recipient, Viewer, ViewerEvent};
use crate::rate_limit::FairBudget;
use crate::time::millis;
use crate::wire::{ReportHalf, RosterUpdate, Signal, ViewerMessage};
use crate::{DatagramOutcome, PeerId, Proof, RelayStatement, Slot, Time};

/// Signature checks of failed content cost at most about 0.5% of a core.
const SIGNATURE_CHECKS_PER_SECOND: f64 = 100.0;

/// The oldest report makes room for a new one, so a store outage hides no new forger.
const MAX_REPORT_COUNT: usize = 256;
const FIRST_RESUBMISSION_DELAY: Duration = millis(1_000);
const MAX_RESUBMISSION_DELAY: Duration = millis(30_000);

/// After a takeover, a new control connection takes three round trips. Until then the reports go by
/// datagram, on average one in this time.
const DATAGRAM_RESUBMISSION_DELAY: Duration = millis(200);

pub(super) struct Evidence {
    signature_budget: FairBudget,
    /// Newest first.
    reports: VecDeque<Report>,
    /// The latest teammates that a splitter expelled, newest first.
    expelled_peers: VecDeque<PeerId>,
}

struct Report {
    accused: PeerId,
    proof: Bytes,
    due_at: Time,
    delay: Duration,
}

impl Evidence {
    pub fn new() -> Self {
        Self {
            signature_budget: FairBudget::new(
                SIGNATURE_CHECKS_PER_SECOND,
                SIGNATURE_CHECKS_PER_SECOND,
            ),
            reports: VecDeque::new(),
            expelled_peers: VecDeque::new(),
        }
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    pub fn remove_report(&mut self, accused: PeerId) {
        self.reports.retain(|report| report.accused != accused);
    }

    /// Empties the slots of proven forgers. A standby that took over after a partition lists them
    /// until a report reaches it.
    pub fn remove_forgers(&self, update: &mut RosterUpdate) {
        for (_, entry) in &mut update.entries {
            entry.take_if(|entry| {
                self.expelled_peers.contains(&entry.peer_id)
                    || self
                        .reports
                        .iter()
                        .any(|report| report.accused == entry.peer_id)
            });
        }
    }

    pub fn schedule_resubmission(&mut self, now: Time) {
        self.reports
            .iter_mut()
            .for_each(|report| report.due_at = now);
    }
}

impl Viewer {
    /// Handles content that failed verification. `manifest` is the evidence that a proof needs.
    pub(super) fn handle_forgery(
        &mut self,
        now: Time,
        sender: Option<Sender>,
        statement: RelayStatement,
        manifest: Bytes,
    ) -> DatagramOutcome {
        let Some((sender, peer)) =
            sender.and_then(|sender| Some((sender, self.roster.get_peer_mut(sender.slot)?)))
        else {
            return DatagramOutcome::Ignored;
        };
        peer.mute(now);
        let accused = peer.entry.peer_id;
        self.counters.forged_chunk_count += 1;
        self.events.push_back(ViewerEvent::ForgeryRejected {
            peer_id: accused,
            number: statement.number,
        });
        if self
            .evidence
            .reports
            .iter()
            .all(|report| report.accused != accused)
            && self.take_signature_token(now, sender.slot)
            && let Some(epoch) = self.epochs.get_epoch(statement.number.epoch())
            && statement.is_signed_by(&epoch.verified, &accused, &sender.signature)
        {
            let proof = Proof {
                epoch: epoch.verified.certificate().clone(),
                accused,
                statement,
                signature: sender.signature,
                manifest,
            };
            self.evidence.reports.truncate(MAX_REPORT_COUNT - 1);
            self.evidence.reports.push_front(Report {
                accused,
                proof: proof.to_bytes().into(),
                due_at: now,
                delay: FIRST_RESUBMISSION_DELAY,
            });
            self.submit_reports(now);
        }
        DatagramOutcome::Forged
    }

    pub(super) fn handle_expulsions(&mut self, mut peer_ids: Vec<PeerId>) -> DatagramOutcome {
        peer_ids.retain(|peer_id| !self.evidence.expelled_peers.contains(peer_id));
        if peer_ids.is_empty() {
            return DatagramOutcome::Duplicate;
        }
        for peer_id in peer_ids {
            let expelled_peers = &mut self.evidence.expelled_peers;
            expelled_peers.truncate(MAX_REPORT_COUNT - 1);
            expelled_peers.push_front(peer_id);
            let teammate = self
                .list_teammates()
                .find(|(_, entry)| entry.peer_id == peer_id);
            if let Some((slot, _)) = teammate {
                self.counters.expelled_peer_count += 1;
                self.roster.remove_peer(slot, &mut self.events);
            }
        }
        DatagramOutcome::Accepted
    }

    /// Submits the newest report that is due. One a tick keeps a backlog from filling the uplink.
    pub(super) fn submit_reports(&mut self, now: Time) {
        let report_count = self.evidence.reports.len() as u32;
        if report_count > 0 {
            self.connector.skip_start_delay(now);
        }
        let Some(report) = (self.evidence.reports.iter_mut()).find(|report| now >= report.due_at)
        else {
            return;
        };
        if self.connector.current().is_some() {
            self.connector.send_message(
                &ViewerMessage::Report(report.proof.clone()),
                &mut self.events,
            );
            report.due_at = now + report.delay;
            report.delay = (report.delay * 2).min(MAX_RESUBMISSION_DELAY);
        } else {
            let middle = report.proof.len() / 2;
            for (is_second, bytes) in [
                (false, report.proof.slice(..middle)),
                (true, report.proof.slice(middle..)),
            ] {
                self.outbox.push_signal(
                    Recipient::Splitter,
                    Signal::ReportHalf(ReportHalf {
                        accused: report.accused,
                        is_second,
                        bytes,
                    }),
                );
            }
            report.due_at = now + DATAGRAM_RESUBMISSION_DELAY * report_count;
        }
    }

    pub(super) fn is_muted(&self, now: Time, slot: Slot) -> bool {
        self.roster
            .get_peer(slot)
            .is_some_and(|peer| now < peer.muted_until)
    }

    pub(super) fn take_signature_token(&mut self, now: Time, slot: Slot) -> bool {
        self.roster.get_peer_mut(slot).is_some_and(|peer| {
            self.evidence
                .signature_budget
                .try_take(now, &mut peer.signature_usage)
        })
    }
}
