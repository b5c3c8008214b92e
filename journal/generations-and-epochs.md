# A generation is not an epoch

**Problem.** One `Takeover` message moved a viewer's session and began an epoch. So a splitter could not take teams over without a signing key and a splice of the media,
and a sealer could not change without every viewer resending its roster state. The welcome was signed by the epoch key for each browser, and a native viewer took
the startup header and the end of a match on the splitter's word.

**Decision.** Two certificates, two notices and two followers in the viewer, none of which reads the other's number. [docs/protocol.md](../docs/protocol.md#generations-and-epochs) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| What authenticates a takeover? | A statement of the splitter key, signed once | The session key alone: a gateway has it, and a revoked or expired splitter could not be told apart |
| What orders generations? | A number within a series | The lineage: with one timeline for all groups it no longer says who holds the sessions |
| Where do the numbers come from? | For now the epoch that the same takeover begins, which the store has made unique | A second allocator, before anything needs one |
| What does an announced epoch allow? | Relaying its turns, which come from the viewer's own splitter | Starting on its first manifest: a hostile teammate could move a viewer to the other sealer of a partition |
| When is a match over? | When a sealer has signed its number or a later one | Signing only the position: a refusal, a removal and a later match's welcome each ended a match too. Without the number, the end of one match could be replayed in the next. |
| A welcome of an earlier generation | Declined, unless its epoch is later | Always declined: a splitter that replaced an exhausted epoch and then won a conflict could never get its rival's viewers |

A takeover's first segment has one more message. A join costs the viewer four more signature checks, about 0.2 ms at the 54 us of [signed-turns.md](signed-turns.md), and the splitter no more signatures.

**Tests.** `generation_tests.rs` runs two real shards with different splitter keys, a third key that seals, and twelve real viewers: a takeover in mid-epoch, an epoch without a takeover and an
announced epoch each play every byte, with no new join. The last found a bug: a turn made the viewer expect the next block, and playout then skipped block 0.

**What an edge node still needs.**

| Item | State |
|---|---|
| A certificate role that may sign a generation and a welcome, but no epoch | Both checks still ask for the splitter role |
| The sealer's clock | `EpochStart::sent_at`, `Welcome::start_block_sealed_at` and `Pong::received_at` are read as its time. The last also measures the path, so the pong needs an offset. |
| `NextEpoch` | Viewers handle it, and no splitter sends it yet. Manifests of such an epoch are dropped until its start, and then requested. |
| Telling a replaced splitter | `Superseded` and the standby's probes still name epochs. A takeover without an epoch tells the predecessor nothing, and its turns are merely duplicates. |
| `Welcome::position_offset`, the delivery settings, `MatchTimes`, refusals such as `Banned` | On the splitter's word. A lie costs that viewer media, and plays no foreign byte. |
| Freshness | No statement in a welcome has a wall time, so a splitter can replay a recorded epoch with its genuine blocks. The live document's 30 s rule would fit. |
| The account seal | Any splitter can make one, so it is no evidence against an account |

## Renditions

The catalog is part of the epoch's description, because it lists epoch keys and so changes with them. One sealer seals all renditions, so they share epoch numbers.
[ladder-ingest.md](ladder-ingest.md) and [rendition-switch.md](rendition-switch.md) have the design.
