# Blocks through a CDN with default settings

The first cache design assumed a cache that we configure. Vendors' documentation says that a default CDN stores errors despite `no-store`, caches by
file extension, and may store a `private` response without `Authorization` in its key, which leaks a ticketed stream. A mock cache that stored 404 for
10 s made a viewer skip every block that it had requested too early. No commercial CDN was run, and the choices below rest on reasoning and tests,
not on timings.

## Getting past a stored error

| Option | Verdict |
|---|---|
| A query parameter | CloudFront leaves the query out of the key by default. |
| A random alias | Every retry of every viewer reaches nginx. |
| An attempt counter | Shared, but anyone can have a 404 stored for every alias of a future block. |
| **The counter plus bits of the nearest manifest's signature** | Shared by viewers in the same state, and unknown until about when the block exists. |

nginx removes the token from its key, so aliases cost a splitter nothing. The first request for a block is still predictable, and poisoning it costs viewers a retry.

## Tickets

| Option | Verdict |
|---|---|
| `Authorization` and a subrequest (before) | Leaks by default, shows tickets to the cache, and lets a viewer beyond its account's session limit play uncounted. |
| Signed URLs | Each vendor has its own scheme. |
| One ciphertext for the body | No byte ranges. |
| **One AEAD record for each chunk** | 16 bytes a chunk, which is 1.2%. ChaCha20-Poly1305 needs no AES instructions, which wasm lacks. |

A range has no header, so the block number must select the key. Periods of 64 blocks would last 1.6 s at 20 Mb/s, less than the interval between pongs,
so a period has 256. A ban now reaches the cache after at most 87 s at 3 Mb/s, where it took 10 s. The key depends on the epoch's public key, so a repeated
epoch number cannot repeat a nonce. A ticketed viewer loses the start before its admission.

## What plays before admission

A cache could replay an ended match, or serve a revoked key's stream. A list of revocations in the cache does not help, because the cache can withhold it.
Fetching only after admission puts the two sets of round trips in series. Holding the responses before verification would distort the scheduler's response times.
So the viewer fetches and verifies during the join, and holds only its output until a splitter has answered. A viewer that reaches no splitter must still
play, so the hold ends after 3 s. That leaves the thief who controls the cache and also blocks the splitters.

## A ticket that expires before kickoff

Waiting for a renewal helps only `--ticket-file`. A table of waiting viewers would be lost at a takeover. The splitter instead returns a MAC over the
identity, the account and an expiry, which each refusal renews.

## nginx and slow origins

| Upstream entry | One response delayed by 1.3 s | A silent host |
|---|---|---|
| `fail_timeout=2s` (before) | The only origin with the blocks is skipped for 2 s | Skipped |
| `max_fails=0` | No later request is affected | Delays every request that tries it first by 0.5 to 1.2 s |
| **Both, the second as `backup`** | The request is repeated and succeeds | Tried once in 10 s, and for blocks that nobody has |
