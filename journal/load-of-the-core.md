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

## One round trip for a batch
One writer would need an election among the core nodes, and proofs outside the log's transaction would confirm a ban before its proof is stored. Neither was built.

A process that has read the log to its end knows which bans it lacks, and the swap of `log_end` fails if that has changed. So it appends without reading any key. It also drops from its queue the bans that another process has logged,
and writes nothing while another covers its oldest one. The spool is then released by a count that rises, because such a queue is never empty. Each process starts with the member that answers first, where all had used the first in the URL.

The main thread of a lone core node spent most of its time on signatures, so the proofs of an epoch now share the check of its two certificates. Messages on a control link within 5 ms share their packets, and a ban does not return to its sender.
These changes were not measured singly.

Single runs of 15 s, with 50 groups and etcd 150 ms away. The first row is a `dev` build at a load of 80. The others are d1e93791 in `release`, on a machine that waited for its host's CPUs about as long as it ran.

| | Bans a second | Not yet stored | The sealer's packets a second, out and in | Its main thread |
|---|---|---|---|---|
| Before | 1,300 | 9,700 to 12,700 | | |
| Three core nodes | 1,300 | 1,500 to 1,900 | 49,400 and 11,800 | 61% |
| One left | 1,300 | 2,600 | 54,600 and 9,900 | 57% |
| Three core nodes | 2,600 | 18,500 to 24,400 | 56,400 and 15,100 | 65% |

So 1,300 a second are stored 1 to 2 s late, and 2,600 are not: the store took 1,100 to 1,500, and about 1,800 with 4 groups on another machine. With etcd on loopback it kept up with 2,600.
A request holds at most 1.5 MiB, or about 870 proofs, and only one is in flight. Batches in flight together would need an ordered connection, which the JSON gateway lacks.

Three quarters of the sealer's packets are the stream, because TCP segments are limited to 1,220 bytes on any MTU. A standby that subscribes once would save a quarter of the copies, and was not tried.

With one core node left, up to half of 100 edges were unsubscribed at any time. The guess was that the runtime polls too few links in a turn, but 1,024 tasks in place of 61 changed nothing.
On that overloaded machine the thread had got 14% of a core, and with 24% all edges stayed.
