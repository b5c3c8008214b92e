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

## What stands in the way of 2.5

In the bounded team of 128, the kernel takes 8% and the lab's mailboxes, queues and link model about 10%. The rest is the viewer: signing, hashing, copying and
scheduling requests, as in [the simulator](simulator-cost.md). So 200,000 viewers in meshes would take about 1,600 cores (extrapolated), until the viewer itself is cheaper.

## Slow machines

Scheduling lags were pooled over all histories, so one slow machine among 200 moved no percentile. Each history is now judged by itself and named in the report.
