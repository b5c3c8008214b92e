# Members pass the mesh's changes on

## Problem
One forger's expulsion and rejoin cost a mesh's splitter 185 kB, and `match_night` has three a second. A temporary counter in the shard gave these figures for
seconds 20 to 88 (seed 1, simulated, with IP and UDP headers).

| | Before: datagrams a second | Streams | With bulletins: datagrams a second | Streams |
|---|---|---|---|---|
| Out: turns | 633 | 2.38 | 632 | 2.37 |
| Out: control streams | 2,889 | 1.71 | 838 | 0.55 |
| of which mesh entries; neighbors; `Expel`; `BanConfirmed` | | 0.56; 0.10; 0.20; 0.04 | | 0.30; 0.09; 0; 0 |
| Out: pongs and probes | 544 | 0.13 | 580 | 0.13 |
| Out: the standby and TLS | 185 | 0.31 | 186 | 0.32 |
| In: acknowledgements of control streams | 1,801 | | 46 | |
| In: proofs, two segments each. Nine in ten of those that remain are the framers'. | 899 | | 329 | |
| In: pings, receipts and probe reports | 777 | | 791 | |
| In: framers' accusations | 146 | | 146 | |
| All out; all in | 4,253; 3,629 | 4.57 | 2,239; 1,313 | 3.39 |

Only half of the control streams' bytes were content. The rest were headers, and earlier bytes that each urgent message repeats.
Each expulsion was acknowledged twice by each member: as `Expel`, and as the removal of the entry.

## Options
| Option | Outcome |
|---|---|
| Batch the deltas | No gain when it was tried at 8d62bb2: an expulsion cannot wait for long. |
| A newcomer presents its own signed entry | Not built. A NAT passes its hello only after the member has sent to it, so the member must learn of it first. |
| Flood over neighbor edges | Not built: 32 datagrams for each change at each viewer, where a relay's burst costs one. |
| Sign the state of 25 ranges of slots, which members could also serve as a snapshot | Not built. Each change would send 1.1 kB, or 7% more download under attack. |
| One bulletin a block with the changes of the last six, burst by a random relay | Chosen. It adds 0.002 streams to the mean download. |

| Question | Chosen | Rejected |
|---|---|---|
| Who signs? | A key that each team draws in memory, and announces on the control stream. A takeover or a move needs no state. | The epoch key, which an edge lacks. The splitter's key, which a shard lacks, and whose versions would have to be replicated. |
| Who can read? | Encryption for each link, under the keys that the pair has already | A team key: a banned member would keep it, and changing it costs what the bulletin saves. |
| Promise 2 against withholding | Pings acknowledge the version, and an expulsion without an acknowledgement goes by unicast after 3.5 s | A retry after 3.0 s precedes the 3.2 s ping of most members under a lasting attack. Heartbeat bulletins would make every stall a wave of pings. |
| Order of the two channels | Neighbors and the mesh are separate tables at the viewer | One table: a delayed removal of an edge overwrites a later bulletin for good. |
| Duplicate proofs | About 32 members report at once, and the others after 600 ms unless a bulletin confirms the ban | The same for proofs with an account seal. A colluder could have the ban confirmed under a second account, and each expulsion costs an account there anyway. |

The slowest expulsion of `match_night` went from 952 to 1,236 ms, with the lab's withholders withholding bulletins too.

A change of quotas now takes 4 bytes instead of 57, and an edge that came and went between two deltas takes none. That alone took `low_bitrate` from 88.0% to 96.3% error-free seconds.
A member without a proven address no longer gets the mesh.

## What failed
- **Not repeating earlier bytes with an urgent message.** The repetition doubles a takeover's announcement, but two tests of blocked UDP and two takeover schedules depend on it.

## Tests that changed
| Test | Change |
|---|---|
| `signals_reach_a_member_that_left_the_roster_and_returned` | It drops the mesh first, because a former neighbor otherwise stays as a member of the mesh |
| The tests of `RosterLog` and `Team` that replay a roster | They replay both tables |
| The lab's forger | It signs a late turn under that turn's epoch. Under the next one its forgery proved nothing, but counted as the first detection (takeover seed 27). |

`viewer_returns_from_the_highest_epoch_of_a_revoked_key_and_never_follows_it_again` drew 1,475 ms for the reconnection after a revocation, and skipped a block. The range now ends at 1.2 s.

## What stands between 3.4 streams and 2.2
| Part | Streams | What would cut it |
|---|---|---|
| The second slice's turns | 1.2 | A relay that forwards the turn. An earlier model gave 10 to 18 ms more latency. Not built. The first relay can withhold the turn and so get the second demoted, so the second must learn of its turn from the splitter, and ask for the chunk if it does not come. |
| The mesh for each forger that rejoins | 0.3 | Pacing entries to a tenth of the stream. Not built: honest newcomers would wait with the forgers, by estimate for 30 s. |
| The standby's link | 0.3, and since it carries the stream 1.1 | It is paid once for a group, not for each team |
