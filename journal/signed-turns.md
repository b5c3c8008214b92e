# Signed chunks in turns

**Problem.** A relay signs a chunk before it has the manifest, so it must know that the holder of the epoch key issued the chunk. Protocol 3 used a MAC under a key
agreed between the epoch key and the relay's identity ([key-revocation.md](key-revocation.md)). That put the secret epoch key into every shard, which rules out a node
that runs teams and is not trusted with the media.

| Option | Turn | Cost | Result |
|---|---|---|---|
| The sealer computes each member's tag | 1,347 B | It must know every team's plan, a round trip before each block | Rejected without a build |
| The relay waits for the manifest | 1,339 B | One more hop on the path of every chunk | Rejected without a build |
| A signed Merkle root and a path | 1,499 B with 16-byte nodes | Exceeds the MTU | Rejected by arithmetic |
| **The sealer signs each chunk** | 1,403 B, like a relayed chunk | Below | Chosen |

A manifest's turn needs no further signature, because the manifest has one. A relay that already holds the manifest, as with a stripe, compares the digest and skips the verification.

| `cargo bench -p proofcast-lab --features variants`, dev profile with optimized cryptography, busy machine | Median of 9 rounds |
|---|---|
| Seal a block of 48 + 4 chunks | 1,084 us, of which 74 are parity and hashes |
| Verify a turn without the manifest; with it | 54 us; 0.01 us |
| The relay's own signature, for comparison | 24 us |

Computed from these: the sealer spends 0.6% of a core at 3 Mb/s for any audience, and each block leaves 1 ms later. A relay in a team of 500 gets 1.3 turns a second, which is 0.007% of a core;
in a team of 8 it is 0.2%. A turn is 56 bytes (4%) larger. A splitter no longer does a key agreement for each member and epoch, and a standby none for each ping.

## Why no honest relay can be framed

An honest viewer makes a Relay statement under key K for a number only if K has signed that content: as a chunk, in the block's manifest, or as that manifest.

| Proof | It needs | Why that does not exist |
|---|---|---|
| Versions 1 and 3, a chunk | A manifest under K that omits the digest | One call of `SealedBlock::seal` signs a block's manifest and exactly the chunks that it lists, and a block number is sealed once under K. |
| Versions 1 and 3, a manifest | That the signed bytes are no manifest of that block under K | The relay has run the same check. The copy index is free, and no proof depends on it. |
| Versions 2 and 4 | K's attestation that the block was unsealed when it saw the relay's signature | The block counts as sealed before K signs any of it, and the relay's signature comes later. The Chunk statement has its own tag. |
| Any, with a repeated epoch number | The relay's signature under another key | The Relay statement names K. A held manifest is used only if K verified it: `VerifiedManifest` now remembers its key. Before, that relied on the order in which the buffer is cleared. |

The argument no longer trusts whoever sends the turn. It still trusts every key that may certify an epoch, since its holder can make an epoch of its own and attest falsely under it.
So a node that is not trusted needs a certificate role that cannot certify epochs.

`tests/protocol/turns.rs` has both claims. It replaces `session_key_obtains_no_relay_signature_under_an_honest_epoch`, which tried two wrong turn keys, with ten forgeries by a holder of the
session key and the real splitter key, each with and without a held manifest.

**Side effects.** Beacons are now keyed by the two splitter keys. A process no longer draws its next epoch key in advance, which shifts its random numbers: the expected failure
`every_viewer_is_served_or_refused_6_s_after_a_takeover` passed with seed 35 by chance. The bug remains in 6 of 90 seeds, and the test now uses seed 47, which showed it before too.
