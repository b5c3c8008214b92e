# Blocks without media for a core node that has the feed

**Problem.** A standby got the whole stream from the sealer although its own feed had the same packets. That took 1.1 of the 2.5 streams in `limits/short_splitter_uplink`, which fell to 23% error-free seconds.

| Option | Verdict |
|---|---|
| The copy yields to viewers' turns | Not built. The standby's log would lag just when the uplink is full, and it saves no byte between regions. |
| Omit only the packets that the subscriber has acknowledged | Not built. It never waits, but sends everything since the last poll: about 20% of a block nearby, and half at 130 ms (computed). |
| Hold each block until the subscriber acknowledges its packets | Not built. The standby would lack the newest block at every crash. |
| Omit all media while the subscriber's feed is an exact and timely copy | **Chosen.** |

The subscriber finds the packets by its feed's lock, and the manifest verifies them, so a wrong guess cannot reach a viewer. At a mismatch or after 100 ms it subscribes anew, which is the existing replay, and asks for media for 12 s.
Only core nodes may omit media. An edge could otherwise hold up a node's log.

| `limits/short_splitter_uplink`, seed 1, full size | Before | After |
|---|---|---|
| Error-free seconds | 23% | 100% |
| Control traffic over the run, in streams | 0.99 | 0.33 |

Its takeover still misses 44,775 pairs of viewer and chunk, which the error-free seconds leave out: the successor has 2.5 streams for the announcements and the backlog.
What remains of a block is its chunk signatures, its manifest, the history and the live document, about 0.15 streams (computed).

`small_team_plays_through_a_partition_on_under_4_streams_of_uplink` stays an expected failure. The copy is not its cause: the worst viewer gets 77%, and 75% without any standby.

**Cost.** If the standby's feed fails in the round trip before the sealer's crash, the standby lacks a block that some viewers have. A feed that lags by over 50 ms saves nothing.
