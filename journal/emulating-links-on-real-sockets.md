# Emulating links on real sockets

## Problem
`--mode net` has to put 500 production drivers behind the simulator's link model, at 175,000 datagrams a
second, without root, and without changing what it measures. The viewer driver reads its socket on a 20 ms
timer, so an emulator that wakes per packet would add several times the viewer's own wakeups.

## Options
Only the last two were built. The first two were rejected on paper.

| Option | Assessment |
|---|---|
| Namespaces with `tc netem` and nftables | Needs root, and is a second link model. A difference from `sim` could then come from the model or from the drivers. |
| One router process | Every datagram crosses the kernel twice, and at about 8 us a hop the router alone needs 1.4 cores. |
| Each node holds a datagram on a timer until it leaves the uplink, and stamps arrivals in a task | Works with unmodified peers, so `lab swarm` uses it. It wakes for each datagram in each direction. |
| Send at once, behind a header with the departure time | Chosen for `--mode net`. All processes share `CLOCK_MONOTONIC`. The receiver evaluates its downlink when the driver reads, at each packet's own time, so it adds no wakeup. The header also carries the emulated addresses, and tells the checker which datagrams are forgeries. |

Node `n` listens on a loopback address computed from `n`, and all use one port that the parent holds on
127.0.0.1. That needs no address table and no fixed port, and an address outside the plan cannot be mapped.

TCP stays real, because the drivers' connection handling is part of what this mode checks. The price is a
cruder model than the simulator's: a fixed window, and a 200 ms timeout for every loss.

## Faults
- Power loss is SIGSTOP, because SIGKILL makes the kernel close the connections. A process stopped inside a
  SQLite transaction would block the standby's store, which the scenario format rules out. So the host stops
  itself, between two store calls.
- A stopped child cannot notice a closed pipe, so children also set `PR_SET_PDEATHSIG`.
- `viewer_pause` and `cpu_limit_cores` withhold polls instead of using signals and cgroups. The same code then
  serves `lab swarm`, where viewers share a process.

## Agreement with `sim`
2 cores, development build, seed 1, one run each.

| Scenario | Metric | `sim` | `net` |
|---|---|---|---|
| net_smoke | latency p50 / p99, ms | 166 / 266 | 171 / 270 |
| | failover, ms | 575 | 581 |
| | slowest expulsion, ms | 247 | 77 |
| | offload | 0.9080 | 0.9086 |
| every_fault | latency p50 / p99, ms | 164 / 700 | 171 / 711 |
| | failover, ms | 794 | 821 |
| | chunks missed in failover windows | 202 | 186 |
| | offload | 0.7233 | 0.7241 |

The median is 5 to 7 ms higher in `net`. We have not isolated why. The expulsion figure is the maximum of two
samples, and the other one agreed (66 and 73 ms); the difference is about one TCP retransmission.

## Deciding that the machine lacked the CPU
Load averages and idle time miss cgroup quotas and stolen time, so each process measures the lateness of its
own timer. On a quiet machine every_fault gave 2.4 ms at p99 and 12 ms at most. The limits are the viewer's
tick (20 ms at p99) and the silence after which a standby takes over (350 ms once). A starved run is `partial`
even if a timing criterion failed. It stays `fail` on a safety count, which no delay excuses.
