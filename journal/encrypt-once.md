# A ticketed stream is encrypted once

**Problem.** Only the origin encrypted, for the cache. A capture of any datagram or WebSocket of a ticketed stream had the MPEG-TS in it, so anyone on a member's network could watch.

| Option | Verdict |
|---|---|
| Encrypt each link under its MAC key | Rejected. A relay would encrypt each chunk once for every teammate, and the cache would still need its own keys. |
| Encrypt at the sealer without a tag, as the manifest authenticates the bytes anyway | Rejected. A wrong key, from a gateway or a restored store, would play garbage. |
| Encrypt at the sealer with ChaCha20-Poly1305, and list the ciphertext | **Chosen.** It costs 16 bytes a chunk, or 1.1% of a relayed datagram. |

Parity, digests, signatures and proofs are those of the ciphertext, so none of their code knows a key and their formats are unchanged.

**No flag says that a block is encrypted.** The manifest has no room for one, and a flag from a splitter's message could be removed by a gateway. The length of a verified chunk shows it:
the media's size plus a tag. A decoder takes the size from a parity chunk.

**Nonces.** The nonce is the chunk number. A key depends on the stream, the epoch's public key and the period, and an epoch key signs one content for each number. The stream is new in the derivation,
so that renditions stay safe even if they should share an epoch key. A standby encrypts candidates under its predecessor's nonces when it searches its feed for a block, but sends only one that the manifest lists.

**Keys.** They used to follow the welcome by a round trip, and the cache client held bodies for up to 500 ms meanwhile. They are now part of the epoch's announcement, in a welcome and in a takeover,
so that queue is gone. Later keys come a whole period ahead. A chunk whose key is missing counts as missing.

**Block format.** A stream without tickets keeps format 2 byte for byte. A ticketed block has the same layout as before, but its manifest now lists the records themselves, so it is format 3.
The encrypted bodies of release 0.2.0 are refused by their length. They expire within a minute, and only a session of protocol 3 had their keys.

**Cost.** The largest datagram is 1,419 bytes. The MTU probe has that size on every stream, so a path that carries 1,403 to 1,418 bytes now uses fragments.

**Tests.** `web/test/encryption.test.js` captures loopback with tcpdump. The same search finds the media of a stream without tickets, and the encoder's own datagrams.
`chunk_opens_only_under_its_number_and_the_key_of_its_stream_epoch_key_and_period` and `encrypted_chunks_are_rebuilt_without_a_key_and_play_only_under_the_right_one` replace
`encrypted_block_opens_only_under_the_key_of_its_period_and_epoch_key` and `encrypted_block_waits_for_the_first_keys_until_the_timeout`.
