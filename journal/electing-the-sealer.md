# Electing the sealer

**Problem.** A splitter's takeover started an epoch, so every group needed a feed and had a timeline of its own. The decision had 15 conditions, and its evidence came from viewers' votes,
the store and heartbeats. [docs/sealing.md](../docs/sealing.md) has the rules that replace it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does a follower get the timeline? | From its block log, with about 5 bytes of notes for each write of the encoder | Replicating summaries to each follower, as before. That is an eighth of a stream for each of 79 followers, and needs snapshots, a fetch of payloads, a wait for missing payloads at a takeover, and a search for manifests in a feed. All of those are deleted. |
| Who reports a feed? | Three candidates, by rank. One whose feed is ahead of the stream displaces another. | All: the sealer would lock 79 feeds and compare 6,320 pairs on each tick. |
| Heartbeats | To all only from the sealer, the reporters and candidates without blocks | From all to all: 158,000 messages a second among 80 nodes (computed). Now 2,419 with 24 nodes and 3,235 with 32, which is 101 messages and 8 kB a node. A test with 80 did not start, because their exchange of records exhausted the memory. |
| What shows a live sealer? | Its heartbeat, or a core node with a newer block | The age of a witness's last block, which adds both path delays to every failover. An edge's word: a stolen key could prevent every election. |
| Who decides when two sealers meet? | Only the lower epoch may stop | Both, on the same figures. The figures differ by a heartbeat, so both could stop. |
| Does a standby seal while it offers? | Only once a viewer accepts, or nobody answers | At once. It would save a distant failover one trip to the viewers, and fork the timeline at every cut between two hosts. |
| Names in messages | The sender's own index and a random number | Indices: they differ between configs while a site gains a core node. For the same reason an epoch range carries a hash of the candidate list. |

## What the tests found

| Finding | Cause | Fix |
|---|---|---|
| A takeover on a loop of 1 s skipped media | The new epoch began exactly at the viewer's position, so no played packet confirmed it. The old design always resent 450 ms. | An epoch repeats the last timestamp, usually a few packets. |
| A stall of 2.2 s after a long cut | The epoch's first position lay ahead of the viewer's, who waited for the old epoch's blocks up to it | The first position stays at the log's end, and the first block jumps. |
| A stall of over 4 s at a takeover to a separate encoder | That jump erased the timeline's PIDs, so a feed that shared only its audio counted as a lossy copy, and was awaited for its offset | The PIDs outlast a jump. The earlier code had the same jump when no viewer answered, so this may be the 6 s of the [independent check](independent-check-protocol-4.md). Offsets of 3 to 35 s now stall for 0.55 to 0.66 s. |
| Two standbys sealed within one tick | Each ranked itself as serving and the other, by its last heartbeat, as not | Ranks use the settled role. |
| The loser's viewers missed 7 packets, or waited 2.1 s, at a heal | The survivor's epoch began ahead of them, or was too old to enter | The survivor always begins an epoch, at the rival's position. |
| A one-way cut stopped the stream for all | The sealer's heartbeats arrived, and the subscriptions to it did not | Signs without blocks count for 1.5 s. |
| Two sealers alternated every 2 s behind a full link | The one without blocks took over, lost as the weaker, and starved again | They stay apart for 4 to 64 s. |
| A slow feed behind a cut was never replaced | The store's record had carried the sealer's progress | A stream that loses 1 s against the wall clock counts as no media. That needs timestamps, so `slow_feed_without_timestamps_is_replaced_after_a_cut` is a new expected failure. |
| A standby without a feed became active, and new viewers stayed with a splitter without one | A trial join looked like a loss of the splitter, and went only to viewers without UDP | A join says that it is a trial. The feed-partition and kickoff campaigns went from 19 and 14 passes of 40 to 15 and 14 of 16. |
| Any viewer could force an epoch every 2 s | It could show the announced certificate as a later epoch | An announcement has the lineage 0. |
| A stolen key's epoch 2³² − 1 ended all elections | Shown epochs counted as used | They cause one reservation, whose result exceeds every epoch of the store. |

Tests that went with their mechanism: `inherited_packets_are_sealed_when_a_lagging_feed_supplies_their_payloads`, because a block has its payloads, and
`successor_waits_for_inherited_payloads_although_another_feed_is_ahead`, which `successor_with_a_lagging_feed_continues_after_the_newest_block` replaces.
`successor_sends_again_what_was_sealed_while_udp_was_blocked` now checks the played bytes instead of an epoch's first position.

## One history instead of two

`StreamProgress` kept the fingerprints of 30,000 timestamps, beside `SourceHistory`. It is deleted. A packet's summary has its timestamp, the history says whether two streams are one encoder's, and the difference
of their timestamps is the lag. A stream without timestamps now has an exact lag only while it is locked.

That also closed a hole. Only a feed that had never matched was checked against the history, so a known copy that lagged through a gap of the timeline could continue it with earlier packets.
Each unlocked continuation is now checked. The table counts the seeds of 300 in which `run_random_takeovers` rewinds a viewer.

| Version | With timestamps | Without |
|---|---|---|
| Before the election, from [its entry](bugs/own-lineage-offset-unchecked.md) | Not run | 3 |
| The election alone: viewers no longer show the successor their manifests | Not run | 17 |
| An outdated jump of the positions is dropped, and a viewer searches the gap of a lagging epoch | 4 | 14 |
| The check of each continuation, and a contradiction below the played position counts as a lag | 1 | 4 to 9, as other changes shift the schedules |
| A change between two copies is no change of source | 0 of 600 | 14 of 600 |

So a stream without timestamps rewound about twice as often as before. [Those cases](forward-only-output.md#streams-without-timestamps) have since been fixed.

## The wait of 15 minutes

I expected the candidates' continuous comparison to tell a copy from another encoder. It cannot: a copy that lags by 200 s and a twin encoder that started 200 s later both run in real time at a constant offset,
and share no timestamp with a history of 20 s. What changed:

| Case | Before | Now |
|---|---|---|
| Any core node has run for as long as the offset | Only that group's history counted | Every candidate takes the sealer's history from the blocks, so it lasts while one of them runs. |
| The encoder restarts with the only core node | Up to 15 minutes | It plays at once. A copy would have to lag by the encoder's whole age, and begin to deliver just then. |
| A backup with another resolution, profile or quality | Up to 15 minutes | It plays at once, by its parameter sets. An encoder that changed them just before the history began, with a copy that lags across that change, would rewind. |
| A backup with the same settings, in the site's first minutes | Up to 15 minutes | The same. `backup_encoder_that_is_200_s_behind_is_a_new_source_for_a_young_splitter` stays an expected failure. |

The phase of the timestamps was rejected as evidence, because every FFmpeg starts at 1.4 s. A limit of 60 s is still rejected, because it rewinds a copy.

## A core node with late links

In a run of 52,000 viewers on 141 machines, the sealer's machine lost 70 to 90% of its CPU for 30 s, and its packets were late in both directions. A successor took over. The two then started
over 40 epochs in 35 s, and 73% of the viewers were error-free. `core_node_with_late_links_costs_one_failover` reproduces that with stalls of up to 2.5 s on each link. Its traces showed two causes:

- The former sealer counted viewers from old reports, found its successor weaker, and renewed its epoch.
- After it had yielded, it took its own late links for a silent sealer, and took over again.

These are 12 seeds of that test, with two or three core nodes, as the first edge saw them. The count of epochs includes the one before the fault.

| Design | Epochs | Seeds in which the edge returned to the late node |
|---|---|---|
| Before | 6 to 38 | 11 |
| A candidate with mostly late links is impaired | 2 to 5 | 1 |
| One late core link suffices after a yield, and an edge's viewers count for 350 ms after its report was sent | 2 or 3 | 0 |

The first step left the first 2.5 s unprotected, because a stalled link shows its delay only when it delivers. A third epoch is the successor's renewal for the former sealer's own viewers.

Two designs were rejected without a measurement. If edges stayed with a timely epoch, the late node's log would be stuck on its higher one, and the sealer would still have to outbid it.
Handovers and merges would also need a signal of their own. A fixed backoff after a yield would delay a real failover, whereas other nodes confirm an outage within the usual 350 ms.

Open: two core nodes without edges cannot tell whose link is late. Nor can a node whose messages are late only outward. A late sealer does not hand over before it is silent for 350 ms.
