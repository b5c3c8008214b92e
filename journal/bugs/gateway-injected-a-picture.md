# A gateway put its own picture in a tab

Found by a model tester. A proxy without any key appended a red keyframe to a parameter set in the tab's `Welcome`. The frame reached the screen, and `forged_chunk_count` stayed 0.

## Cause

The viewer was written for a TLS connection that ends at a splitter. A tab's ends at the gateway, which also reads the session key.

The invariant: every byte that reaches a decoder is signed for this stream, by a key that is in force, and not for an earlier time.

## What a tab takes from its gateway

| Input | What a hostile gateway could do | Now |
|---|---|---|
| `Welcome::startup_header` | Put any bytes before the decoder | Signed |
| The rest of `Welcome` | Replay a recorded match as live, since its epoch certificate and manifests stay valid. Rewind through the start block or the position offset. | Signed for one join |
| The tab's own `Join`, on its way up | Alter the played position, and so obtain a genuine welcome that rewinds | Its hash is in the statement |
| The certificate in `Welcome` or `Takeover` | With an expired key, sign any stream and frame the tab. Only TLS checked the expiry. | The tab checks it. |
| `Revocation` | Omit it, and then announce a takeover with the revoked key | A genuine welcome lists the revoked keys. See "Left open". |
| The rest of `Takeover`; `Pong`, `MatchEnd`, `LastEndedMatch` | Skip, delay or end playback. Positions come from signed manifests, and the epoch must be a later one of the lineage. | Unchanged: it can withhold anyway. |
| `Refusal`, `Removed` | Stop the tab with a false reason until the page attaches again | Unchanged |
| `Splitters`, `Redirect`, `Standbys`, `OtherGroups`, `Route`, `OpenStream`, `WaitingPass`, `Closed` | Misroute the tab's traffic, all of which it carries | Unchanged |
| `Roster`, `Expel`, `Signalling` | Choose the neighbors, and the addresses that get connectivity checks. Their chunks are verified. | Unchanged |
| `BanConfirmed`, `PendingBan` | Suppress this tab's report | Unchanged |
| `BlockKeys` | Make the cache's chunks fail verification | Unchanged |
| `Challenge` | Join under the tab's identity. The statement has its own tag, so it is no relay signature. | Unchanged |
| Turns, chunks, manifests | Nothing: they need the epoch key. | |

## Fix

A tab ends its join with a nonce. The splitter answers such a join with the epoch key's signature on the join's hash, the welcome and the list of revoked keys.
A tab that rejects a welcome shows why, and moves to the next gateway.

| Option | Verdict |
|---|---|
| Validate the header's syntax | A well-formed foreign parameter set still reaches the decoder. |
| Ignore the header in tabs | Late joiners of a feed that sends its parameter sets once never decode. |
| Sign the header once | Leaves the replay. |
| Sign with the wall time | Locks out tabs with wrong clocks. |
| TLS inside the tab | Would also hide the ticket and authenticate refusals, but needs a new gateway protocol and a TLS library in the download. |
| **Sign each welcome for its join** | No round trip is added, and older viewers see no new message. |

## Tests

`hostile_gateway` in the protocol tests, and "rejects an altered welcome" in the browser tests.

## Cost

One signature for each join of a tab, with 16 bytes up, and 66 bytes plus 32 for each revoked key down. Other viewers' messages are unchanged.
Splitters must be upgraded before the package, because a tab that accepted an unsigned welcome could be downgraded.

## Left open

A gateway that also holds a revoked, unexpired key can keep a new tab from every honest splitter, and can withhold a revocation that is issued after the welcome.
The tab's inputs are then identical to those in a world without the revocation, so no rule in the tab can tell them apart. It is the limit of every viewer that reaches only the thief.
Closing it needs a second channel, such as revocations in the link, or short-lived statements of the root key, which is meant to stay offline.
`revoked_key_cannot_welcome_a_tab_that_reaches_no_honest_splitter` is expected to fail.
