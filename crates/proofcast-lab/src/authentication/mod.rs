//! The rejected alternatives to the manifest, as a layer around the production state machines:
//! each chunk carries an *authenticator*, which is a signature, or a Merkle path to a signed root.
//!
//! The authenticators, their bytes on the wire and their verification are real. One thing is
//! modelled: the production viewer keeps its block state in a manifest, so once a chunk's signed
//! header has verified, the layer gives the viewer that block's manifest without any traffic.
//! journal/verification-cost.md has the comparison and the limits of the model.

mod authenticator;
mod authority;
mod envelope;
mod gate;
mod merkle;
#[cfg(test)]
mod tests;
mod verifier;

use serde::{Deserialize, Serialize};

pub use authenticator::Authenticator;
pub use authority::Authority;
pub(crate) use gate::{Gate, GatedViewer};
pub use verifier::Verifier;

/// A scenario's `authentication` table.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Authentication {
    pub scheme: Scheme,
    /// A batch is verified when it has this many chunks.
    pub batch_size: usize,
    /// A smaller batch is verified at the viewer's first timer after its oldest chunk has this age.
    pub batch_wait_ms: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    /// The product's own, without this layer.
    Manifest,
    /// No chunk waits for a manifest, at about 20 times the verification time.
    Signature,
    /// About half the CPU time of `Signature`, but chunks wait and a forgery spoils a batch.
    SignatureBatch,
    /// No chunk waits, at about the manifest's CPU time, but with the largest datagrams.
    MerklePath,
}

impl Default for Authentication {
    fn default() -> Self {
        Self {
            scheme: Scheme::Manifest,
            // One full block, most of whose bursts arrive within this time of each other.
            batch_size: 48,
            batch_wait_ms: 40,
        }
    }
}
