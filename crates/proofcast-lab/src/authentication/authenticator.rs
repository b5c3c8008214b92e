//! What travels with each chunk: `block header || signature || Merkle path`.

use std::ops::Range;

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey};
use proofcast_proto::{Content, Manifest};

use super::Scheme;
use super::merkle::{HASH_SIZE, Hash, TREE_DEPTH, Tree, compute_root, truncate_digest};

/// A manifest's position, times and counts. The chunk number already names the block.
const HEADER_RANGE: Range<usize> = 8..29;
const HEADER_SIZE: usize = HEADER_RANGE.end - HEADER_RANGE.start;
const PATH_OFFSET: usize = HEADER_SIZE + Signature::BYTE_SIZE;

/// With a signature per chunk the path is empty, so the chunk's own digest is the signed root.
#[derive(Clone, Debug, PartialEq)]
pub struct Authenticator(pub(super) Bytes);

/// The signed bytes: the header and the root. Each digest binds its stream and chunk number.
pub(super) type Statement = [u8; HEADER_SIZE + HASH_SIZE];

impl Authenticator {
    pub fn get_size(scheme: Scheme) -> usize {
        PATH_OFFSET + usize::from(scheme == Scheme::MerklePath) * TREE_DEPTH * HASH_SIZE
    }

    /// Returns the authenticator of each chunk that `manifest` lists.
    pub(super) fn sign_block(scheme: Scheme, key: &SigningKey, manifest: &Manifest) -> Vec<Self> {
        let (header, leaves) = (&manifest.as_bytes()[HEADER_RANGE], list_leaves(manifest));
        let sign_root = |root: &Hash| {
            let signature = key.sign(&encode_statement(header, root));
            Self([header, &signature.to_bytes()].concat().into())
        };
        if scheme != Scheme::MerklePath {
            return leaves.iter().map(sign_root).collect();
        }
        let tree = Tree::new(leaves);
        let signed = sign_root(&tree.root());
        (0..leaves.len())
            .map(|index| signed.replace_path(&tree.create_path(index)))
            .collect()
    }

    /// Returns what the splitter must have signed if `chunk` is genuine, and the signature.
    pub(super) fn compute_claim(&self, chunk: &Content) -> (Statement, Signature) {
        let path = self.0[PATH_OFFSET..].as_chunks().0;
        let root = compute_root(
            truncate_digest(chunk.digest()),
            chunk.number().index(),
            path,
        );
        (
            encode_statement(&self.0[..HEADER_SIZE], &root),
            Signature::from_bytes(&self.0[HEADER_SIZE..].as_chunks().0[0]),
        )
    }

    pub(super) fn replace_path(&self, path: &[Hash]) -> Self {
        Self(
            [&self.0[..PATH_OFFSET], path.as_flattened()]
                .concat()
                .into(),
        )
    }
}

pub(super) fn list_leaves(manifest: &Manifest) -> &[Hash] {
    &manifest.as_bytes()[HEADER_RANGE.end..].as_chunks().0[..manifest.chunk_count()]
}

fn encode_statement(header: &[u8], root: &Hash) -> Statement {
    let mut statement = [0; _];
    statement[..HEADER_SIZE].copy_from_slice(header);
    statement[HEADER_SIZE..].copy_from_slice(root);
    statement
}
