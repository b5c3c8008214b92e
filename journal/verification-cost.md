# Verification cost: signature scheme, hash and erasure library

## Problem
A viewer must authenticate 285 chunks a second before it plays or forwards them. The target is a tenth of the CPU of one
Ed25519 check per chunk, decoding included, and a datagram must stay within 1,444 bytes (PPPoE with IPv6).

## Prior work
P2PSP's STrPe-DS (`splitter_strpeds.cc` at 9aa9374) signs every chunk with DSA, over a 16-bit chunk number, the payload and
the first recipient's IPv4 address. The number wraps and nothing else dates the signature, so an old genuine chunk verifies
again later. Every statement here therefore starts with a type tag, the protocol version and the root key, and chunk numbers
start with the epoch. Monad's RaptorCast signs one Merkle root per group and caches verified signatures; its pull request 1328
fixed a cache key that left out the signature. Proofcast has no signature cache: a second copy of a manifest is compared byte
for byte with the verified one, signature included.

## Options
All are built in `crates/proofcast-lab/benches/variants`, on one block of 48 random chunks. Median microseconds, one EPYC core.

| Scheme | Per chunk | Datagram | Verdict |
|---|---|---|---|
| Ed25519 per chunk | 49 to 65 | 1,467 B | Too slow, and too large with the relay's signature |
| The same, batches of 48 | 19.5 | 1,467 B | Waits for the batch; one forgery fails all of it; its rules are not the strict ones that proofs need |
| Merkle path per datagram | 2.8 | 1,587 B | Cheap and self-contained, but needs chunks of 6 packets, where headers cost 27% instead of 9% plus 3% for manifests |
| One manifest per block | 2.3 | 1,403 B | Chosen. The price: a chunk waits for its manifest |

The first three exceed the datagram limit, so they were timed but not wired into the relay or run on scenarios.

## Hash
SHA-256 takes 1.09 us per chunk with SHA instructions, and BLAKE3 2.91 us: a 1,316 B input is too short for BLAKE3's
parallel lanes. BLAKE3 stays for the MAC, where the input is the header plus the payload's digest. So a burst hashes its
payload once rather than once per recipient, and a receiver hashes once for both the MAC and the manifest.

## Erasure library
The first version used `reed-solomon-simd`. With two lost chunks a block, verification cost 6.9 us per chunk, 7 to 9 times
less than a signature, so it missed the target.

| Library | Decode one block |
|---|---|
| `reed-solomon-simd` 3.1, GF(2^16) | 373 |
| `reed-solomon-erasure` 6.0 | 824, or 85 with a kept codec and a repeated loss pattern. Chunk counts and losses vary, so that needs hundreds of cached codecs |
| `rusty_erasure` 0.4, ISA-L's Cauchy code | 29, or 149 with scalar kernels, setup included |

`rusty_erasure` alone took verification from 6.9 to 3.2 us per chunk. It is a young crate. Two things bound that risk: the
code is ISA-L's, so another library can replace it without a wire change, and every decoded chunk is checked against the
manifest, so a decoder bug cannot reach a player.
