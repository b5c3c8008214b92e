# The core among 40 groups

## Problem
200,000 viewers are about 40 groups, and `match_night`'s forgers then cause 1,300 bans a second. `scripts/core_load.py` runs three core nodes and that many edges, and `ban_load` submits the proofs.
The steps below are single runs of a `dev` build on a machine with a load of 60 to 140, so CPU shares are rough.

The wrong guess was the directory. Its packets were linear, and at 40 groups its bytes were about 5% of the stream's. Nine tenths of the sealer's packets are the stream, one copy for each edge process.
The terms that grew with the square were elsewhere:

| Term | Change |
|---|---|
| Each core node sent each ban, with its proof, to each edge. | Above 2 a second, only keys, in one batch every 100 ms |
| Each edge submitted to every core node, and each verified five signatures. | Above that rate it picks one, and the others after 300 ms. |
| Each ticketed join was forwarded to every edge. | One batch every 100 ms. The bytes still grow with joins times groups: 36 MB/s at 10,000 joins a second and 80 edges (computed). |
| Each record message visited every link. | Only its own |
| Each group's record went to each edge every second. | About eight a second, and at once if a decision depends on the change |

A report of liveness still has about 14 bytes for each group, so it fits one packet up to about 90 groups.

## Steps, at 40 groups
The first four runs sent every proof to all three core nodes, as edges did before. That is three times the checks that they now cause.

| Build | Result at 1,300 bans a second |
|---|---|
| Before | 500 a second were accepted, links closed, and the sealers took over from each other. |
| Keys in place of proofs, one message each | All accepted, but not confirmed: the unconfirmed ones caused 240 messages each. |
| Batches of keys, and snapshots with 32 proofs | The sealers still alternated. A link passed 16 messages a turn of the main loop, and a batch from the store caused one message a ban, so heartbeats queued. |
| 128 messages a turn, and no such messages | Stalls of up to 230 ms, and three changes of the epoch |
| The same, with each proof sent to one core node | All confirmed at the edges, no change of the epoch, main threads at 39 to 46% |

## On an idle machine
e65ccb43 and d48381ec ran alternately on 32 cores, three times with bans and once without. Both got each proof at one core node. The output of some later runs was cut, so their ranges are of the nodes that it shows.

| | Before | After |
|---|---|---|
| 40 groups, 1,300 bans a second: packets a second from a core node | 184,000 to 214,000 | 28,000 to 47,000 |
| Its main thread | 100% | 74 to 77% |
| Unconfirmed bans at an edge after 15 s | 581 to 3,041 | 0 |
| Without bans, the sealer's packets a second at 40 and 80 groups | 35,800 and 73,100 | 34,400 and 69,300 |

## etcd
A batch takes three round trips, and every core node writes the same bans. Nested transactions raise a batch from 120 to 960 bans, and a small rest goes with the next batch, because it won against full ones.
At 150 ms the store took about 700 a second, which does not keep up. Bans are confirmed by two spools meanwhile. The next step is one writer, or proofs outside the log's transaction.
