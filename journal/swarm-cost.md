# An audience that fits few machines

## Problem

`lab swarm` took 8.4 cores for a mesh of 500 and 13.2 for a bounded team, so 400 teams needed over 3,000 cores. The aim was 2.5 a team.
Each datagram between two of its viewers passed a channel, a timer, the kernel, a second task and a second channel.

## Options

| Option | Result |
|---|---|
| Keep the production driver, and replace the transport under it: a datagram to a socket of the same process goes to that socket's mailbox, with the time at which it leaves the uplink | Chosen. TLS, the cache client and the driver's wakeups stay the real ones, and `--mode net` shares the driver and the link model. |
| Run the simulator's endpoints against the clock, with real sockets toward the servers | Not built. It needs a second TLS and HTTP client, and `sim` itself takes about 5 cores a team on the same machine, so it could gain little. |

A viewer keeps its real socket and address, so the splitters and the viewers of other processes see no difference. With only the mailboxes, the allocator took about 15%
of the profile, because each buffer was freed on another thread. A pool of buffers for each thread and a heap of small keys in place of a B-tree of packets followed;
in a smaller, bounded team it then took about 7%. The three changes and the shared signature checks were timed only together.

## Figures

Cores of the swarm at its peak, for `scenarios/short_match.toml` under `scripts/scale-test.sh`, with release builds of one commit that differ only in these changes.
The runs alternated on a virtual machine with a load of 50 to 120 on 32 cores. Every run of 128 had at least 99.9% error-free seconds.

| Team | Before | After |
|---|---|---|
| Mesh of 128 | 1.26, 1.57, 1.59 | 0.91, 0.94, 0.97 |
| Bounded, 128 | 2.43, 2.43, 2.55 | 1.73, 1.54, 1.46 |
| Mesh of 500 | No valid run | 4.09, with 100% error-free seconds through a takeover |
| Bounded, 500 | No valid run | 5.75, in a run that lacked CPU and had 90% |

A comparison at 500 in a separate sandbox was void: its virtual CPUs waited 650 s for the host in each run of 45 s, and both builds collapsed.

## Second pass: cache misses

### Roofline

A mesh of 500 passes 170,000 datagrams a second. In a hot loop on this machine (Xeon, 2.3 GHz):

| Work | Each, us | A second | Cores |
|---|---|---|---|
| SHA-256 of a chunk | 1.0 | 150,000 | 0.15 |
| Two MACs | 0.3 to 0.8 | 170,000 | 0.05 to 0.14 |
| Copies, both link halves and NATs (estimated) | 1 | 170,000 | 0.17 |
| Key agreements with forgers that rejoin (estimated count) | 50 | 2,500 | 0.13 |
| Signatures and their checks (estimated count) | 18; 55 | 4,000; 1,500 | 0.15 |
| **Sum** | | | **0.7** |

The swarm took 4.6. I expected hashes, MACs and task wakeups, but those were 4%, 2% and 5%. Attributed to source lines, the profile was single loads that took about 200 ns each:
500 viewers had 1.5 GiB, and each is evicted from the CPU's cache between its ticks. With one such miss at each end of a datagram, in the mailbox, in both NATs and in the block,
the floor of this design is about 1.0.

### Changes

The machine had a load of 30 to 100 on 32 cores, so all hyperthreads were busy, and a difference of 10% between two real-time runs may be noise.
Where no pair of runs isolates a change, the table gives its share of the profile before and after.

| Change | Gain by itself |
|---|---|
| [mimalloc](allocator.md) | 4.6 to 3.6 cores |
| A thread keeps one copy and digest of each content. Each viewer compares all its bytes with that copy, and hashes what differs. | Parsing and hashing 8% to under 2%; 1,780 to 670 MiB |
| A datagram in transit shares all but its first 96 and last 16 bytes with equal ones, and the queues move a pointer. A mailbox wakes only a reader that waits. | Mailboxes and queues 6% to 3%. The pool of buffers is gone. |
| A compact index of neighbors and hello times, a filter of suspects, and cached estimates of the stream's rate (real viewers too) | About 5% of the profile |
| These three together | 3.44 cores on 8 threads to 2.87 on 5, with huge pages |
| Route selection without searches, and sources in sorted arrays (real viewers too) | `sim` of 120, debug builds: mesh 17.3 to 13.7 CPU-seconds, bounded 20.4 to 15.9 |
| [Signing with AWS-LC](viewer-cpu.md#third-pass-libraries) | 18 to between 9 and 14 us a signature; signing was 22% of a bounded team |

`sim` printed the same figures before and after the second, fourth and sixth row, and the other changes cannot alter its results.

### Result

`scripts/scale-test.sh --scenario scenarios/short_match.toml --teams 2 --team-size 1 --peak 12 --recovery 4 --threads 16`, three alternating runs on an idle AMD EPYC machine with 32 cores.
Every run had 100% error-free seconds. The newer commit also has other changes of delivery.

| Team of 500 | 8d62bb2: cores; MiB | a132297d | Target |
|---|---|---|---|
| Mesh | 8.80 to 8.89; 1,450 | 2.88 to 2.95; 700 | 2.5, missed |
| Bounded | Not run | 3.44 to 3.56; 650 | 2.5, missed |

With 8 threads on the busy Xeon, one later run of the mesh took 2.54 cores.

### A mesh is not the expensive case

A team that joins, or that lacks CPU, runs as stripes, where `select_routes` took up to 17% and signing 20%. So a swarm that fell behind needed more CPU, and stayed behind.
Three of my runs ended so: with 5, 8 and 6 threads while builds competed for the cores (the first two before any change). Viewers are pinned to threads, so I guessed that fewer threads would be better, because they sleep less.
With 4, one of them saturated at the kickoff (92.7% error-free seconds). Give a swarm as many threads as its machine has cores.

### What stands in the way

No function has more than 7%, and no source line more than 2.5%. The largest are the first touch of the sender's `Peer` (a table of 160 kB for each viewer), copies,
and the packet that another core has written. A prefetch for a whole batch would hide the first, but needs a second entry into the viewer. `PayloadSamples::record_packet` takes 3%
in long runs, because it scans its samples and the lab's source has no timestamps.

A history grows by about 0.65 MB a second for a team, and `xz` leaves a fifth of it. That was not changed, because histories are checked where they are written.

## Third pass: two teams on a machine

### Problem

200,000 viewers on 200 machines of 8 cores need two teams on each, and a team took 2.75 cores there. The aim was 1.5 at peak.
By source line, most of the profile was still single loads of 200 to 350 ns, each waiting for the one before.

### Changes

Pairs ran side by side on a Xeon with a load of 60 to 200 on 32 cores, with `scenarios/full_size.toml` shortened to 70 s. Where no pair isolates a change,
the table has its share of the profile before and after. The later profile also has huge pages, and a smaller total.

| Change | Gain by itself |
|---|---|
| `scripts/fleet` gives its swarms huge pages | 2.12 to 1.88 cores |
| After each tick a viewer lists the addresses that it will read, and the driver prefetches all at the next wakeup. It does the same for the sender and the block of each datagram in a batch, and for a burst's next recipient. | The sender's `Peer` 4.4% to under 0.4%; `handle_content` 3.3% to 1.6%; the prefetches cost 2.6% |
| A thread reuses the packets that it has delivered, a mailbox holds 17 without a list on the heap, and both are prefetched | Receiving 4.8% to 2.9%; mailboxes and NATs 3.0% to about 1.5% |
| A Bloom filter before the search of the payload samples (real viewers and sealers too, without timestamps) | 2.1% to 1.1% |
| X25519 by AWS-LC (real viewers too) | Curve arithmetic without signing about 5.5% to 3.5% |
| The supplier search has no branch or division (real viewers too) | Not isolated. It had 12% of a swarm that lacked CPU. `sim` of 100 bounded viewers did not get faster. |
| The history is written by the main thread | None expected on an idle disk. A write held a lock that every viewer needs. |
| These six together, with huge pages on both sides | 2.12 to 1.83 cores |
| Later, an index of due hellos and of a burst's recipients (real viewers too) | Not timed. The two scans had 2.2% of the profile. |

`sim` printed the same report before and after the six, for a mesh and a bounded team of 100.

### Result

The command of the second pass with `--threads 8`, a mesh and a bounded team at once, three alternating runs on an idle AMD EPYC machine. The newer commit has huge pages, and other changes of delivery.

| Team of 500 | 50a56783: cores; MiB | 537916e4 | Target |
|---|---|---|---|
| Mesh | 2.53, 2.69, 2.89; 614 | 2.17, 2.22, 2.23; 750 | 1.5, missed |
| Bounded | 3.18, 3.31, 3.49; 570 | 2.78, 2.79, 2.96; 700 | 1.5, missed |

On the fleet's machines a team took 1.8 to 2.8 cores, and two fitted one machine ([the runs](full-size-runs.md)).

### Wrong guesses, and what was not built

- I estimated 25% for the prefetches, and all six changes gave 14%. `SourceTable::find_record` kept its 1.5% with its table prefetched, so it is probably mispredicted branches.
- Sending a burst ahead of the clock would save wakeups, but the pacer already sends 8 ms at a time.
- Batches need no change to grow in a late process: the driver reads up to 512 datagrams before it runs one tick.
- Work stealing was not built. It would end the locality of the threads' tables, and a team on a machine that lost 38% of its CPU played without an error.
- Computing all shared secrets before the start would save about 5%, for an estimated 40 core-seconds a team.
- A profile-guided build was started and not finished: the busy machine took 10 minutes for the instrumented build alone.

### What stands in the way

Copies and comparisons take 8%, MACs 5%, curves 5%, the allocator 4% and the kernel about 10%. No other function has 3%.
All teams follow one source, so those of a machine probably need its cores at the same moments: timers fired up to 45 ms late at p99 with two teams, and 2 to 8 ms with one.

## 400 teams

| What grew with the site | Change |
|---|---|
| A link lists 64 splitters, so the traffic and blocks of the others were not recorded | The swarm takes all addresses from `--config`. |
| An identity takes as many attempts as its region has teams, and a forger derived its next one on a thread with 60 other viewers | All are derived before the start, on every thread. |
| Each check read the whole ban log: an estimated 13 MB for 200,000 bans, or 5 GB from two etcd members | `lab list-bans` reads it once in each region, and a host fetches 15 bytes a ban. Proofs still come from the store. |

Looking up only a team's own identities would need no file, but the store has a ban's time only in the log, and such a lookup would miss a ban without a proof.

## Slow machines

Scheduling lags were pooled over all histories, so one slow machine among 200 moved no percentile. Each history is now judged by itself and named in the report.
