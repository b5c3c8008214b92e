//! `accuse`: reports against honest peers, built from what they really signed.

use bytes::Bytes;
use proofcast_proto::wire::Signal;
use proofcast_proto::{ContentKind, Evidence, Proof, RelayStatement, SecretKey};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use rand::Rng;

use super::capture::CapturedBurst;
use super::context::Context;
use super::{Behavior, Mode};

pub(super) fn send_accusation(
    context: &mut Context,
    behavior: &Behavior,
    mode: Mode,
) -> Option<()> {
    let mut proof = create_genuine_claim(context, behavior, mode == Mode::PreviousSplitterChunk)?;
    let epoch = context.viewer.epoch()?;
    let random = &mut context.random;
    match mode {
        Mode::NoEvidence => {
            proof.statement.digest = random.random();
            proof.signature = proof.statement.sign(epoch, &context.config.identity);
        }
        Mode::TamperedPayload => proof.statement.digest = random.random(),
        Mode::TamperedNumber => proof.statement.number.0 ^= random.random_range(1..64),
        Mode::MixedMessages => {
            proof.evidence = (context.captures.manifests.values())
                .map(|manifest| Evidence::Manifest(manifest.as_bytes().clone()))
                .rfind(|evidence| *evidence != proof.evidence)?;
        }
        Mode::PreviousSplitterChunk => {
            // The old chunk as it was, against a new manifest, or under the new certificate too.
            let variant = random.random_range(0..3);
            if variant >= 1 {
                proof.evidence =
                    Evidence::Manifest(context.captures.get_recent_manifest(0)?.as_bytes().clone());
            }
            if variant == 2 {
                proof.epoch = epoch.certificate().clone();
            }
        }
        _ => {}
    }
    // Each claim is also offered for an attestation that its number is unissued.
    context.send_signal(
        Recipient::Splitter,
        Signal::Accusation(Box::new(proof.to_accusation()), None),
    );
    context.send_report(proof.to_bytes().into())
}

/// Returns a valid proof against a new key that never joined.
pub(super) fn create_unknown_peer_proof(context: &mut Context) -> Option<Bytes> {
    let epoch = context.viewer.epoch()?;
    let manifest = context.captures.get_recent_manifest(0)?;
    let key = SecretKey::from_bytes(&context.random.random());
    let statement = RelayStatement {
        kind: ContentKind::Chunk,
        number: manifest.header().block.get_chunk_number(0),
        digest: context.random.random(),
    };
    let proof = Proof {
        epoch: epoch.certificate().clone(),
        accused: key.public_key(),
        statement,
        signature: statement.sign(epoch, &key),
        evidence: Evidence::Manifest(manifest.as_bytes().clone()),
    };
    Some(proof.to_bytes().into())
}

/// Returns a claim on the newest burst of a target. If no target has relayed lately, it attributes
/// the attacker's own signature to one.
fn create_genuine_claim(
    context: &mut Context,
    behavior: &Behavior,
    uses_previous_epoch: bool,
) -> Option<Proof> {
    let fallback_slot =
        context.select_teammate(|context, _, peer_id| context.is_accusable(behavior, peer_id))?;
    let (epoch, captures) = if uses_previous_epoch {
        context
            .previous_epoch
            .as_ref()
            .map(|(epoch, captures)| (epoch, captures))?
    } else {
        (context.viewer.epoch()?, &context.captures)
    };
    let genuine = captures
        .bursts
        .iter()
        .filter(|burst| context.is_accusable(behavior, &burst.relay))
        .find_map(|burst| {
            Some((
                *burst,
                captures.manifests.get(&burst.statement.number.block())?,
            ))
        });
    let (burst, manifest) = genuine.or_else(|| {
        let statement = RelayStatement::new(captures.older_chunk.as_ref()?);
        let burst = CapturedBurst {
            relay: context.viewer.get_teammate(fallback_slot)?.peer_id,
            statement,
            signature: statement.sign(epoch, &context.config.identity),
        };
        Some((burst, captures.manifests.get(&statement.number.block())?))
    })?;
    Some(Proof {
        epoch: epoch.certificate().clone(),
        accused: burst.relay,
        statement: burst.statement,
        signature: burst.signature,
        evidence: Evidence::Manifest(manifest.as_bytes().clone()),
    })
}
