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
The first decision rested on timings alone, on one block of 48 random chunks. Median microseconds, one EPYC core.

| Scheme | Per chunk | Datagram | Verdict |
|---|---|---|---|
| Ed25519 per chunk | 49 to 65 | 1,467 B | Too slow, and too large with the relay's signature |
| The same, batches of 48 | 19.5 | 1,467 B | Waits for the batch; one forgery fails all of it; its rules are not the strict ones that proofs need |
| Merkle path per datagram | 2.8 | 1,587 B | Cheap and self-contained, but needs chunks of 6 packets, where headers cost 27% instead of 9% plus 3% for manifests |
| One manifest per block | 2.3 | 1,403 B | Chosen. The price: a chunk waits for its manifest |

## The alternatives on scenarios
Timings cannot show what waiting for a manifest costs, or what larger datagrams do to delivery. So the three alternatives
are now a layer around the production state machines, in `crates/proofcast-lab/src/authentication`. Any scenario runs with
`--set authentication.scheme=...`, and `benches/variants` times the same code.

Built:
- Each chunk carries a signed 21-byte block header and its signature or path, on UDP, in fragments and in the TLS tunnel.
  The first table forgot the header, without which a viewer can neither place nor decode a block. With it, even a signature
  per chunk exceeds a 1,500-byte MTU. Path nodes are now 16 bytes, like a manifest's entries. MTU probes grow to match.
- No chunk reaches the state machine before its verification. A batch closes at 48 chunks or after 40 ms, and a failed
  batch is verified again one signature at a time.
- The splitter gives out no manifest turns, and a chunk is usable as soon as it verifies.
- A decoded chunk has no signature, so its viewer answers `Unavailable` for it. With Merkle paths the viewer encodes the
  parity again, rebuilds the tree and serves the chunk.

Modelled, not built:
- The production viewer keeps its block state in a manifest. After a block's first chunk verifies, the layer gives it that
  manifest without traffic. Proofs and liveness replies also still hold a manifest; no proof format exists for the alternatives.
- An empty block, and a block of which a viewer has no chunk at all, still use the manifest as their signed header.
- One lab key stands for the epoch keys. The authenticator is outside the MAC, so the layer asks the lab whether a failed
  chunk was genuine, and drops it if so, as the MAC would.
- Virtual time charges no CPU time. Only `--mode sim` has the layer. Chunks keep 7 packets; 6 would avoid IP fragments at
  the price of a sixth more datagrams, and were not tried. Neither was keeping known polluters out of batches.

`match_night.toml` cut to a team of 100 (77 honest, attacker groups of 4, 3, 7 and 6, 12 victims) and 70 s, with the failover
at 60 s. One run each, seed 1. The first row is the range of three benchmark medians on a loaded machine.

| | Manifest | Merkle path | Signature | Batched |
|---|---|---|---|---|
| Microseconds per chunk | 2.9 to 3.1 | 3.3 to 4.1 | 72 to 78 | 40 to 50 at 16 a batch |
| Datagram, bytes | 1,403 | 1,585 | 1,489 | 1,489 |
| Error-free seconds | 1 | 1 | 1 | 1 |
| Latency p50 / p99, ms | 201 / 485 | 202 / 486 | 201 / 492 | 221 / 541 |
| Startup p95, ms | 1,682 | 1,569 | 1,569 | 1,446 |
| Upload / download, streams | 1.232 / 1.193 | 1.352 / 1.319 | 1.280 / 1.241 | 1.279 / 1.239 |
| Repair requests / failed | 24,148 / 4,812 | 25,206 / 4,832 | 26,438 / 5,571 | 23,204 / 4,759 |
| Splitter signatures checked | not counted | 33,547 | 1,584,450 | 1,571,910 and 67,380 singly |

The wrong guess was that chunks wait noticeably for their manifest. Removing that wait gains nothing at p50 or p99: the
manifest goes first, through two relays. Batches held 18 chunks on average, 2.5% of them were spoiled, and they add 20 ms at
p50. Their 19.5 us in the first table did not repeat either: 38 to 41 at 48 a batch, about half of a single check in the same
runs. Viewers rebuilt 1,912 trees, for 6% of their blocks. The manifest stays: it has the least traffic, fits the MTU, and
is no slower. Merkle paths are the close second, at 10% more upload.

The full `match_night.toml` (docs/performance.md) gave the same order. Simulating it took 138 s with the manifest, 230 s with Merkle
paths, 475 s with batches and 645 s with single signatures. 5.5% of the batches were spoiled.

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
