# Measuring heap use in the simulator

## Problem
A viewer must stay within 20 MiB, flat over a three-hour match and under flood. Only the simulator runs three hours of a full
team, and there 500 viewers share one process, so its resident size says nothing about any of them.

## Options
| Option | Verdict |
|---|---|
| Each state machine adds up its own containers | Not built. A leak is exactly the container that the sum forgets |
| An allocator that tags each allocation with its owner | Not built. It needs unsafe code and a header on every allocation |
| Count the thread's allocations and frees during each call into a state machine | Chosen: `allocation-counter`, linked only into `examples/memory.rs` |

The balance is exact only if a buffer that crosses the boundary is allocated and freed on the same side. So the driver gets a
copy of each event's bytes, the original is freed under the meter, and the send buffer belongs to the state machine. Chunks are
not shared between viewers in this mode. The peak is exact too, because the allocator reports the maximum within each call.

## Checking the meter
When a process ends, its state machine is dropped under the meter, and the balance must return to 0. The first run left 130,674
bytes over 48 processes: the send buffers, which were freed outside. It is now exactly 0.

Churn replaces a tenth of the viewers every minute, which would hide a slow leak in a mean over all of them. The viewers that
stay for the whole run, which include the flooded victims, therefore have their own columns.

## Result
`three_hours.toml` cut to a team of 50 and 100 s, with a 30 s flood and two failovers:

| MiB | Mean | Peak |
|---|---|---|
| Viewer, before the flood | 2.00 | 2.30 |
| Viewer, during the flood and the first failover | 2.01 to 2.10 | 2.52 |
| Viewer, last 10 s | 2.01 | 2.36 |
| Splitter | 2.1 to 3.5 | 3.90 |

These are the requested bytes of the state machine alone. The driver, TLS, the player's buffer and fragmentation need a real process.

The whole file, a team of 500 for three hours, took 42 minutes on 22 cores at 34f3ea6. Every second was error-free, through 1,419
expulsions and two failovers.

| MiB, mean (peak) | Minutes 0 to 5 | 30 to 35 | 60 to 65, a failover | 120 to 125 | 175 to 180 |
|---|---|---|---|---|---|
| Viewers that stay | 2.24 (2.52) | 2.31 (2.56) | 2.32 (2.89) | 2.31 (2.56) | 2.30 (2.48) |
| Splitters | 3.7 (5.9) | 4.1 (6.4) | 5.5 (6.8) | 4.4 (6.9) | 5.9 (6.3) |

## The history of a long run
The source is computed on demand. The history keeps 4 bytes for each viewer and chunk, which is 4.9 GB for 400 honest viewers and
three hours. The checker used to copy them and now moves them. Histograms would be smaller, but a criterion may select any interval
and team, and the failover metric needs single chunks.
