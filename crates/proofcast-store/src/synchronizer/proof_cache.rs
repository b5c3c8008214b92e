//! The proofs that a process can write back to a restored store.

use std::collections::BTreeMap;

/// Holds the proofs with the highest ban indices that fit `capacity` bytes.
#[derive(Clone, Debug, Default)]
pub(super) struct ProofCache {
    proofs: BTreeMap<usize, Vec<u8>>,
    byte_count: usize,
    capacity: usize,
    highest_evicted_index: Option<usize>,
}

impl ProofCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            ..Self::default()
        }
    }

    pub fn get_proof(&self, ban_index: usize) -> Option<&Vec<u8>> {
        self.proofs.get(&ban_index)
    }

    pub fn has_proof(&self, ban_index: usize) -> bool {
        self.proofs.contains_key(&ban_index)
    }

    /// Returns whether the proof is absent and newer than every evicted one.
    pub fn needs_proof(&self, ban_index: usize) -> bool {
        Some(ban_index) > self.highest_evicted_index && !self.has_proof(ban_index)
    }

    pub fn insert_proof(&mut self, ban_index: usize, proof: Vec<u8>) {
        if proof.is_empty() || self.has_proof(ban_index) {
            return;
        }
        self.byte_count += proof.len();
        self.proofs.insert(ban_index, proof);
        while self.byte_count > self.capacity
            && let Some((evicted_index, evicted_proof)) = self.proofs.pop_first()
        {
            self.byte_count -= evicted_proof.len();
            self.highest_evicted_index = self.highest_evicted_index.max(Some(evicted_index));
        }
    }

    /// Returns the proof, which is empty if the cache had none.
    pub fn remove_proof(&mut self, ban_index: usize) -> Vec<u8> {
        let proof = self.proofs.remove(&ban_index).unwrap_or_default();
        self.byte_count -= proof.len();
        proof
    }
}
