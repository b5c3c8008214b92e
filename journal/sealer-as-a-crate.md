# The sealer as a crate

## Problem
Every process needed a feed, the epoch key and the store, because the coordinator read `Ingest` and `ActiveEpoch` directly, in 7 kinds of places:
the votes on a takeover, the welcome, heartbeats, replication, live documents, attestations and the status. No node could serve teams from another host's blocks.

## The boundary
| Question | Options | Choice |
|---|---|---|
| What a block message holds | An `Arc<SealedBlock>`, which costs nothing in one process; or the manifest, the media and the chunk signatures | The second, also in one process. The splitter verifies the manifest and computes the parity again, about 64 hashes and one verification a block. So the path that a remote subscriber needs is the one that every test runs, and parity never crosses a link. |
| Who writes a live document | The splitter asks the sealer to sign one; or the sealer writes it | The sealer, with `Publisher`. Otherwise any subscriber could have a match's end signed. |
| Attestations | A closure over the epoch key, as before; or a request | A request. The reporter's later reports wait for the answer, so a false accuser still loses its priority after one. The tick's budget is charged at the request. |
| A returning viewer's offset | An index of the splitter's own blocks; or a request | A request. A successor has sealed nothing yet, but its timeline has 12 s. |
| Replication of the timeline | Opaque updates in the splitters' sequence; or a protocol between sealers | Between sealers, with their own heartbeats, which the splitters only carry. An election needs that table anyway. A standby is current when both of its replicas are. |
| Who decides to lead | Still the splitters' votes | They reach the sealer only through `ControlInput::{Lead, Follow}` and `CandidateStatus`. An election replaces those, `Predecessor` and `SealerMonitor`. |

## What a remote subscriber still lacks
- `Server` delivers each answer before the next input. Over a link, `PendingRequests` needs a timeout, and a pending join must be dropped with its connection.
- `Coordinator` takes `EpochStarted` as the order to become active, and reuses the epoch's number for its generation.
- Seal times are taken as local times.
- A late subscriber needs the last `EpochStarted`, header and history again.
- On a ticketed stream a block message has the plain media, so the link must be TLS.

## Wrong guesses
- A status that said only "has an epoch" was a tick late for a rival whose epoch lies beyond the own range, and a test of the immediate step-down failed. It now has the highest usable epoch.
- `viewers_move_to_the_splitter_that_has_the_feed` began to fail with fixed parity, which looked like its cause. Release 0.2.0 fails 2 of 240 such schedules in the same way:
  a viewer lost the manifest of an empty block while it moved, and waited out that block's deadline. It now enters the next epoch instead.
- The same test then failed on another seed, and preferring relays that had just delivered changed nothing. Two cut-off relays had both copies of a manifest, their silence shrank the team
  to direct feeding, and the redispatch went to a plan without relays. It is now pushed to the members.
