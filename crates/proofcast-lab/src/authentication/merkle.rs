//! A Merkle tree of fixed depth over the chunks of one block.

use proofcast_proto::MAX_BLOCK_CHUNKS;
use sha2::{Digest, Sha256};

/// As in a manifest: a forger needs a second preimage, not a collision.
pub(super) const HASH_SIZE: usize = 16;
pub(super) const TREE_DEPTH: usize = MAX_BLOCK_CHUNKS.ilog2() as usize;

pub(super) type Hash = [u8; HASH_SIZE];

/// The root is at index 1, and the children of `n` are at `2n` and `2n + 1`.
pub(super) struct Tree([Hash; 2 * MAX_BLOCK_CHUNKS]);

impl Tree {
    pub fn new(leaves: &[Hash]) -> Self {
        let mut nodes = [Hash::default(); 2 * MAX_BLOCK_CHUNKS];
        nodes[MAX_BLOCK_CHUNKS..][..leaves.len()].copy_from_slice(leaves);
        for index in (1..MAX_BLOCK_CHUNKS).rev() {
            nodes[index] = hash_children([nodes[2 * index], nodes[2 * index + 1]]);
        }
        Self(nodes)
    }

    pub fn root(&self) -> Hash {
        self.0[1]
    }

    /// Returns the siblings from the leaf upward.
    pub fn create_path(&self, leaf_index: usize) -> [Hash; TREE_DEPTH] {
        std::array::from_fn(|depth| self.0[(MAX_BLOCK_CHUNKS + leaf_index) >> depth ^ 1])
    }
}

/// Returns `leaf` itself for an empty `path`.
pub(super) fn compute_root(leaf: Hash, leaf_index: usize, path: &[Hash]) -> Hash {
    path.iter()
        .enumerate()
        .fold(leaf, |node, (depth, sibling)| {
            let mut children = [*sibling; 2];
            children[leaf_index >> depth & 1] = node;
            hash_children(children)
        })
}

pub(super) fn truncate_digest(digest: &[u8; 32]) -> Hash {
    std::array::from_fn(|index| digest[index])
}

/// A leaf's preimage is longer than two hashes, so no leaf can pass for an inner node.
fn hash_children(children: [Hash; 2]) -> Hash {
    truncate_digest(&Sha256::digest(children.as_flattened()).into())
}
