//! Verifies arriving manifests and chunks. No unverified content reaches the block buffer.

mod pending_chunks;
mod signature_budget;

use std::time::Duration;

use proofcast_proto::wire::MAX_NEIGHBOR_COUNT;
use proofcast_proto::{
    BlockId, DatagramOutcome, RelayStatement, Time, VerifiedChunk, VerifiedEpoch, VerifiedManifest,
    millis,
};

use crate::block_buffer::BlockBuffer;
use crate::messages::{Arrival, Forgery, ForgeryKind, PingUrgency, Sender};
use crate::stream_view::StreamView;
use pending_chunks::PendingChunks;
use signature_budget::SignatureBudget;

/// The chunks that may wait for a manifest unchecked (3 MB), divided equally among the senders.
/// The neighbors in a mesh divide as many again.
const MAX_PENDING_CHUNKS: usize = 2_048;

/// How many more chunks of one sender may wait if their relay signatures are valid. Unsigned
/// content cannot take this capacity from a signed forgery.
const SIGNED_CHUNK_ALLOWANCE: usize = 16;

/// A genuine chunk is followed by its block's manifest or the next one within this time, unless the
/// stream has stalled. After it, the viewer asks the splitter whether the block exists.
const MANIFEST_TIMEOUT: Duration = millis(250);

pub(crate) struct ContentVerifier {
    pending_chunks: PendingChunks,
    signature_budget: SignatureBudget,
}

/// Why content was not accepted.
#[derive(Debug, PartialEq)]
pub(crate) enum Rejection {
    /// The content is stale, or its epoch is unknown or revoked.
    Ignored,
    RateLimited,
    Forged(Box<Forgery>),
}

/// The result of checking the chunks that have waited for longer than `MANIFEST_TIMEOUT`.
#[derive(Default)]
pub(crate) struct OverdueChunks {
    pub forgeries: Vec<Forgery>,
    /// Set while a signed chunk waits. The pong tells whether its block exists.
    pub ping: Option<PingUrgency>,
}

impl ContentVerifier {
    pub fn new() -> Self {
        Self {
            pending_chunks: PendingChunks::default(),
            signature_budget: SignatureBudget::new(),
        }
    }

    pub fn has_pending_chunks(&self) -> bool {
        !self.pending_chunks.is_empty()
    }

    /// Returns the indices of the chunks that wait for the manifest of `block`.
    pub fn get_pending_mask(&self, block: BlockId) -> u64 {
        (self.pending_chunks.iter())
            .map(|arrival| arrival.content.number())
            .filter(|number| number.block() == block)
            .fold(0, |mask, number| mask | 1 << number.index())
    }

    /// `is_held` says whether the viewer already has the genuine chunk of this number.
    pub fn verify_chunk(
        &mut self,
        now: Time,
        manifest: &VerifiedManifest,
        arrival: Arrival,
        is_held: bool,
    ) -> Result<VerifiedChunk, Rejection> {
        let statement = RelayStatement::new(&arrival.content);
        let unchecked_sender = (arrival.sender).filter(|sender| !sender.is_signature_verified);
        if let Some(sender) = unchecked_sender
            && !(self.signature_budget).reserve_check(
                now,
                sender.peer_id,
                statement.number,
                is_held,
            )
        {
            return Err(Rejection::RateLimited);
        }
        let Ok(chunk) = manifest.verify_chunk(arrival.content) else {
            let sender = arrival.sender.ok_or(Rejection::Ignored)?;
            let kind = ForgeryKind::ManifestMismatch(manifest.as_bytes().clone());
            return Err(self.record_forgery(now, sender, statement, kind).into());
        };
        if let Some(sender) = unchecked_sender {
            self.signature_budget.release_check(sender.peer_id);
        }
        Ok(chunk)
    }

    /// `is_held` says that the viewer has a different manifest of the block, so this one is forged.
    pub fn verify_manifest(
        &mut self,
        view: StreamView,
        arrival: &Arrival,
        is_held: bool,
    ) -> Result<VerifiedManifest, Rejection> {
        let (now, number) = (view.now, arrival.content.number());
        let epoch = (view.epochs.get_trusted_epoch(number.epoch())).ok_or(Rejection::Ignored)?;
        // One check is for the relay's signature, and one for the splitter's on a new manifest.
        let (budget, check_count) = (&mut self.signature_budget, 1 + usize::from(!is_held));
        if let Some(sender) = arrival.sender
            && !(0..check_count).all(|_| budget.reserve_check(now, sender.peer_id, number, is_held))
        {
            return Err(Rejection::RateLimited);
        }
        let bytes = arrival.content.payload();
        if !is_held
            && let Some(manifest) = VerifiedManifest::verify(epoch, number.block(), bytes.clone())
        {
            if let Some(sender) = arrival.sender {
                self.signature_budget.release_check(sender.peer_id);
            }
            return Ok(manifest);
        }
        let sender = arrival.sender.ok_or(Rejection::Ignored)?;
        let statement = RelayStatement::new(&arrival.content);
        let kind = ForgeryKind::ManifestMismatch(bytes.clone());
        Err(self.record_forgery(now, sender, statement, kind).into())
    }

    /// Keeps a chunk until its manifest arrives. A neighbor pushes many stripes, so its quota is higher.
    pub fn hold_chunk(&mut self, view: StreamView, mut arrival: Arrival) -> Result<(), Rejection> {
        let quota = match arrival.sender {
            Some(sender) if view.peers.get_quotas(sender.slot).is_some() => {
                MAX_PENDING_CHUNKS / (view.peers.peer_count() + 1).min(MAX_NEIGHBOR_COUNT)
            }
            Some(_) => (MAX_PENDING_CHUNKS / (view.peers.peer_count() + 1)).max(1),
            None => MAX_PENDING_CHUNKS,
        };
        let held_count = self.pending_chunks.count_sender_chunks(&arrival);
        if held_count >= quota + SIGNED_CHUNK_ALLOWANCE {
            return Err(Rejection::RateLimited);
        }
        if held_count >= quota {
            arrival.sender = Some(self.verify_sender(view, &arrival)?);
        }
        self.pending_chunks.insert_chunk(arrival);
        Ok(())
    }

    pub fn take_pending_chunks(&mut self, block: BlockId) -> Vec<Arrival> {
        (self.pending_chunks).take_chunks(|arrival| arrival.content.number().block() == block)
    }

    /// Drops expired chunks, and checks the relay signatures of those whose block is not known to
    /// exist. Unsigned chunks cause no ping, so an attacker cannot cause one without being proven.
    pub fn check_overdue_chunks(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
    ) -> OverdueChunks {
        self.pending_chunks.remove_expired(view.now);
        let epoch = view.epochs.current().map(VerifiedEpoch::number);
        let overdue = self.pending_chunks.take_chunks(|arrival| {
            let block = arrival.content.number().block();
            view.now - arrival.received_at >= MANIFEST_TIMEOUT
                && Some(block.epoch()) == epoch
                && !blocks.is_sealed(block)
        });
        let mut result = OverdueChunks::default();
        for mut arrival in overdue {
            match self.verify_sender(view, &arrival) {
                Ok(sender) => {
                    let urgency = match arrival.sender.replace(sender) {
                        Some(previous) if previous.is_signature_verified => PingUrgency::Retry,
                        _ => PingUrgency::Immediate,
                    };
                    result.ping = result.ping.max(Some(urgency));
                }
                Err(Rejection::Forged(forgery)) => {
                    result.forgeries.push(*forgery);
                    continue;
                }
                Err(_) => {}
            }
            self.pending_chunks.insert_chunk(arrival);
        }
        result
    }

    /// Returns the signed chunks that arrived before `unsealed_at`, at which the splitter had not
    /// sealed `next_block`, and that belong to that block or a later one.
    pub fn take_unissued_chunks(
        &mut self,
        now: Time,
        next_block: BlockId,
        unsealed_at: Time,
    ) -> Vec<Forgery> {
        let find_forgery = |arrival: &Arrival| {
            let sender = (arrival.sender).filter(|sender| sender.is_signature_verified)?;
            let statement = RelayStatement::new(&arrival.content);
            let is_unissued = sender.create_accusation(statement).is_unissued(next_block);
            (arrival.received_at < unsealed_at && is_unissued).then_some((sender, statement))
        };
        let forged = (self.pending_chunks).take_chunks(|arrival| find_forgery(arrival).is_some());
        (forged.iter().filter_map(find_forgery))
            .map(|(sender, statement)| {
                self.record_forgery(now, sender, statement, ForgeryKind::UnissuedNumber)
            })
            .collect()
    }

    /// Returns the sender of a chunk without a manifest, with its relay signature verified.
    fn verify_sender(&mut self, view: StreamView, arrival: &Arrival) -> Result<Sender, Rejection> {
        let (now, statement) = (view.now, RelayStatement::new(&arrival.content));
        let epoch = view.epochs.get_epoch(statement.number.epoch());
        let (sender, epoch) = arrival.sender.zip(epoch).ok_or(Rejection::RateLimited)?;
        if sender.is_signature_verified {
            return Ok(sender);
        }
        if !(self.signature_budget).take_check(now, sender.peer_id, statement.number, false) {
            return Err(Rejection::RateLimited);
        }
        if !statement.is_signed_by(epoch, &sender.peer_id, &sender.signature) {
            let kind = ForgeryKind::InvalidSignature;
            return Err(self.record_forgery(now, sender, statement, kind).into());
        }
        Ok(Sender {
            is_signature_verified: true,
            ..sender
        })
    }

    fn record_forgery(
        &mut self,
        now: Time,
        sender: Sender,
        statement: RelayStatement,
        kind: ForgeryKind,
    ) -> Forgery {
        (self.signature_budget).record_rejection(now, sender.peer_id, statement.number);
        Forgery {
            sender,
            statement,
            kind,
        }
    }
}

impl Rejection {
    pub fn get_outcome(&self) -> DatagramOutcome {
        match self {
            Self::Ignored => DatagramOutcome::Ignored,
            Self::RateLimited => DatagramOutcome::RateLimited,
            Self::Forged(_) => DatagramOutcome::Forged,
        }
    }
}

impl From<Forgery> for Rejection {
    fn from(forgery: Forgery) -> Self {
        Self::Forged(Box::new(forgery))
    }
}

#[cfg(test)]
mod tests;
