//! Submits each report against a forger until the ban is durable.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use proofcast_proto::wire::{AccountSeal, MemberMessage, RosterUpdate};
use proofcast_proto::{
    Accusation, Certificate, Epoch, Evidence, PeerId, Time, VerifiedManifest, millis,
};

use crate::epoch_table::EpochTable;
use crate::messages::{Forgery, ForgeryKind, Submission};

/// The oldest report makes room for a new one, so a store outage hides no new forger.
const MAX_REPORT_COUNT: usize = 256;

/// The delay before an accusation's second datagram; exceeds a burst of wireless loss, and then doubles.
const ACCUSATION_RESUBMISSION_DELAY: Duration = millis(200);
/// The same for a proof. The control stream repairs loss, so this covers only a splitter whose queue was full.
const PROOF_RESUBMISSION_DELAY: Duration = millis(1_000);
const MAX_RESUBMISSION_DELAY: Duration = millis(30_000);

/// A proof that stays unconfirmed for this long goes to the standbys too, because the active splitter
/// may be cut off from them and from the store. It is also the minimum interval between such reports.
const STANDBY_REPORT_DELAY: Duration = millis(300);
/// The datagrams to a standby are not acknowledged, so each proof is sent this many times.
const STANDBY_REPORT_COUNT: u32 = 3;

/// Exceeds the interval of the pings to a splitter that the viewer does not follow.
const RIVAL_TIMEOUT: Duration = millis(10_000);

/// The limit of promise 2. A suppressed proof and an expulsion are kept this long for a successor of the splitter.
const RETENTION: Duration = millis(5_000);

#[derive(Default)]
pub(crate) struct ForgeryReporter {
    /// Newest first, at most one for each accused peer and certificate.
    reports: VecDeque<Report>,
    /// The latest teammates that a splitter expelled, newest first.
    expelled_peers: VecDeque<(Time, PeerId)>,
    /// The latest teammates that [`Self::remove_forgers`] took out of a roster, newest first.
    removed_peers: VecDeque<PeerId>,
    standby_report_sent_at: Option<Time>,
    rival_heard_at: Option<Time>,
}

struct Report {
    accused: PeerId,
    account_seal: Option<AccountSeal>,
    /// Of the splitter in whose epoch the forgery was signed.
    certificate: Certificate,
    /// Whether the current epoch has that certificate too. If not, its splitter may reject the proof as
    /// revoked or expired, so the viewer must be able to prove the next forgery of `accused`.
    has_current_certificate: bool,
    /// When `body` was set.
    updated_at: Time,
    standby_report_count: u32,
    body: ReportBody,
    stage: ReportStage,
    /// Of the next submission, or of the removal of a suppressed report.
    due_at: Time,
    submission_count: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum ReportStage {
    /// It has never been submitted, because a teammate's proof may make it needless.
    Delayed,
    /// The splitter has a teammate's proof, and that teammate sees to the ban's durability.
    Suppressed,
    Active,
}

enum ReportBody {
    Proof(Bytes),
    /// Awaits the splitter's attestation, or the manifest of its block.
    Accusation(Accusation),
}

impl ForgeryReporter {
    /// An accusation names no rendition, so it is void in another. A proof is not.
    pub fn discard_accusations(&mut self) {
        (self.reports).retain(|report| matches!(report.body, ReportBody::Proof(_)));
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// Returns whether this viewer holds a proof against `accused` that the current splitter accepts.
    pub fn has_proof(&self, accused: PeerId) -> bool {
        (self.reports.iter()).any(|report| {
            report.accused == accused
                && report.has_current_certificate
                && matches!(report.body, ReportBody::Proof(_))
        })
    }

    /// Returns whether this viewer holds a proof against `peer_id`, or a splitter has expelled it.
    pub fn is_proven_forger(&self, peer_id: PeerId) -> bool {
        self.has_proof(peer_id) || self.is_expelled(peer_id)
    }

    /// Returns the forgers of whose expulsion some teammates may not know yet, newest first.
    pub fn list_recent_expulsions(&self, now: Time) -> Vec<PeerId> {
        (self.expelled_peers.iter())
            .take_while(|(expelled_at, _)| now - *expelled_at < RETENTION)
            .map(|(_, peer_id)| *peer_id)
            .collect()
    }

    /// Drops the reports that rest on a revoked key, and compares the others with the current epoch.
    pub fn update_trust(&mut self, epochs: &EpochTable) {
        let current = epochs.current().map(|epoch| &epoch.certificate().splitter);
        self.reports.retain_mut(|report| {
            report.has_current_certificate = current == Some(&report.certificate);
            !epochs
                .revocations()
                .contains_key(report.certificate.subject)
        });
    }

    /// Adds a report if the sender's relay signature on the forgery is valid. Returns whether the
    /// report is a new proof, which is due after `proof_delay`.
    pub fn handle_forgery(
        &mut self,
        now: Time,
        forgery: Forgery,
        epochs: &EpochTable,
        proof_delay: Duration,
    ) -> bool {
        let Forgery {
            sender,
            statement,
            kind,
        } = forgery;
        let (accused, accusation) = (sender.peer_id, sender.create_accusation(statement));
        let Some(epoch) = epochs.get_epoch(statement.number.epoch()) else {
            return false;
        };
        let create_report = |body| Report {
            accused,
            account_seal: sender.account_seal,
            certificate: epoch.certificate().splitter.clone(),
            has_current_certificate: true,
            updated_at: now,
            standby_report_count: 0,
            body,
            stage: ReportStage::Active,
            due_at: now,
            submission_count: 0,
        };
        if kind == ForgeryKind::UnissuedNumber {
            self.add_report(create_report(ReportBody::Accusation(accusation)));
        } else if let ForgeryKind::ManifestMismatch(manifest) = kind
            && !self.has_proof(accused)
            && (sender.is_signature_verified
                || statement.is_signed_by(epoch, &accused, &sender.signature))
        {
            let proof = accusation.into_proof(epoch, Evidence::Manifest(manifest));
            self.add_report(Report {
                updated_at: now + proof_delay,
                stage: match proof_delay.is_zero() {
                    true => ReportStage::Active,
                    false => ReportStage::Delayed,
                },
                due_at: now + proof_delay,
                ..create_report(ReportBody::Proof(proof.to_bytes().into()))
            });
            return true;
        }
        false
    }

    /// Replaces the report against `accused` with the `proof` that the splitter has accepted.
    pub fn complete_accusation(&mut self, now: Time, accused: PeerId, proof: Bytes) {
        if let Some(report) = self
            .reports
            .iter_mut()
            .find(|report| report.accused == accused)
        {
            report.body = ReportBody::Proof(proof);
            report.updated_at = now;
            report.due_at = now + PROOF_RESUBMISSION_DELAY;
        }
    }

    /// Decides the accusations whose block was issued before the splitter could attest them.
    pub fn handle_manifest(&mut self, now: Time, manifest: &VerifiedManifest, epochs: &EpochTable) {
        let Some(epoch) = epochs.get_epoch(manifest.header().block.epoch()) else {
            return;
        };
        self.reports.retain_mut(|report| match report.body {
            ReportBody::Accusation(accusation @ Accusation { statement, .. })
                if statement.number.block() == manifest.header().block =>
            {
                let proof =
                    accusation.into_proof(epoch, Evidence::Manifest(manifest.as_bytes().clone()));
                report.body = ReportBody::Proof(proof.to_bytes().into());
                (report.updated_at, report.due_at, report.submission_count) = (now, now, 0);
                !manifest.lists_digest(statement.number, &statement.digest)
            }
            _ => true,
        });
    }

    /// Records the identities that a splitter has expelled, and returns those that are new.
    pub fn record_expulsions(&mut self, now: Time, mut peer_ids: Vec<PeerId>) -> Vec<PeerId> {
        peer_ids.retain(|peer_id| !self.is_expelled(*peer_id));
        for peer_id in &peer_ids {
            self.expelled_peers.truncate(MAX_REPORT_COUNT - 1);
            self.expelled_peers.push_front((now, *peer_id));
            self.suppress_delayed_report(now, *peer_id);
        }
        peer_ids
    }

    /// The splitter has a proof against `accused`. If the viewer has not sent its own, only a successor gets it.
    pub fn suppress_delayed_report(&mut self, now: Time, accused: PeerId) {
        for report in &mut self.reports {
            if report.accused == accused && report.stage == ReportStage::Delayed {
                (report.stage, report.due_at) = (ReportStage::Suppressed, now + RETENTION);
            }
        }
    }

    pub fn remove_report(&mut self, accused: PeerId) {
        self.reports.retain(|report| report.accused != accused);
    }

    /// The ban of the identity `accused` is durable, which says nothing of its account.
    pub fn remove_report_without_seal(&mut self, accused: PeerId) {
        (self.reports).retain(|report| report.accused != accused || report.account_seal.is_some());
    }

    /// Empties the slots of proven forgers. A standby that took over after a partition lists them
    /// until a report reaches it.
    pub fn remove_forgers(&mut self, update: &mut RosterUpdate) {
        for (_, entry) in &mut update.entries {
            if let Some(entry) = entry.take_if(|entry| self.is_proven_forger(entry.peer_id))
                && !self.has_removed(entry.peer_id)
            {
                self.removed_peers.truncate(MAX_REPORT_COUNT - 1);
                self.removed_peers.push_front(entry.peer_id);
            }
        }
    }

    /// Returns whether this viewer has dropped `peer_id` while a roster still listed it.
    pub fn has_removed(&self, peer_id: PeerId) -> bool {
        self.removed_peers.contains(&peer_id)
    }

    pub fn schedule_resubmission(&mut self, now: Time) {
        for report in &mut self.reports {
            (report.due_at, report.submission_count) = (now, 0);
            report.stage = ReportStage::Active;
        }
    }

    /// Returns the newest report that is due. One a tick keeps a backlog from filling the uplink.
    pub fn poll_submission(&mut self, now: Time, epoch: Epoch) -> Option<Submission> {
        // Only the holder of an epoch's key can attest an accusation.
        self.reports.retain(|report| match report.body {
            ReportBody::Accusation(accusation) => accusation.statement.number.epoch() == epoch,
            ReportBody::Proof(_) => report.stage != ReportStage::Suppressed || now < report.due_at,
        });

        let report = self
            .reports
            .iter_mut()
            .find(|report| now >= report.due_at)?;
        let backoff_factor = 2u32.saturating_pow(report.submission_count);
        let (submission, delay) = match &report.body {
            ReportBody::Proof(proof) => (
                Submission::Proof(proof.clone(), report.account_seal),
                PROOF_RESUBMISSION_DELAY,
            ),
            ReportBody::Accusation(accusation) => (
                Submission::Accusation(*accusation, report.account_seal),
                ACCUSATION_RESUBMISSION_DELAY,
            ),
        };
        report.stage = ReportStage::Active;
        report.submission_count += 1;
        report.due_at = now + (delay * backoff_factor).min(MAX_RESUBMISSION_DELAY);
        Some(submission)
    }

    /// A second active splitter admits viewers and may be cut off, so a confirmation says nothing of its bans.
    pub fn record_rival(&mut self, now: Time) {
        self.rival_heard_at = Some(now);
    }

    /// Returns the report that is due for the group's other splitters, one that they have not been sent first.
    pub fn poll_standby_report(&mut self, now: Time) -> Option<MemberMessage> {
        let is_due = |since: Time| now - since >= STANDBY_REPORT_DELAY;
        let is_interval_over = self.standby_report_sent_at.is_none_or(is_due);
        let has_rival = self.rival_heard_at > Some(now - RIVAL_TIMEOUT);
        let (count, proof, seal) = (self.reports.iter_mut())
            .filter(|report| match (report.stage, report.standby_report_count) {
                (ReportStage::Suppressed, _) | (_, STANDBY_REPORT_COUNT..) => false,
                (ReportStage::Active, 0) if has_rival => true,
                _ => is_interval_over && is_due(report.updated_at),
            })
            .filter_map(|report| match &report.body {
                ReportBody::Proof(proof) => {
                    Some((&mut report.standby_report_count, proof, report.account_seal))
                }
                ReportBody::Accusation(_) => None,
            })
            .min_by_key(|(count, ..)| **count)?;
        *count += 1;
        self.standby_report_sent_at = Some(now);
        Some(MemberMessage::Report(proof.clone(), seal))
    }

    fn is_expelled(&self, peer_id: PeerId) -> bool {
        (self.expelled_peers.iter()).any(|(_, expelled)| *expelled == peer_id)
    }

    /// A proof under another certificate stays, because an accusation may never become a proof.
    fn add_report(&mut self, report: Report) {
        if !self.has_proof(report.accused) {
            self.reports.retain(|other| {
                other.accused != report.accused || other.certificate != report.certificate
            });
            self.reports.truncate(MAX_REPORT_COUNT - 1);
            self.reports.push_front(report);
        }
    }
}

#[cfg(test)]
mod tests;
