# The allocator

## Problem

glibc's allocator took 9 to 15% of a swarm's profile, 7% of a splitter's and 8% of a viewer's. A chunk exceeds its thread cache's limit, so each
allocation walks bins that are no longer in the CPU's cache. It also needed a thread that called `malloc_trim` ([splitter-memory.md](splitter-memory.md)).

## Options

One run each, on a virtual machine with a load of 30 to 60 on 32 cores. The swarms ran in turn and differ only in the allocator, but glibc's had 12 threads and the others 8
(with 8 it lacked CPU and collapsed). The teams of 20 ran side by side, and their mimalloc build also had the peer index of [swarm-cost.md](swarm-cost.md).

| | Swarm of 500: cores; MiB | Viewer in a team of 20: core; private MiB | Its splitter |
|---|---|---|---|
| glibc | 4.61; 1,549 | 0.0164; 6.7 | 0.131; 27 |
| **mimalloc without huge pages** | 3.62; 1,776 | 0.0156; 8.3 | 0.117; 32 |
| The same with a purge delay of 10 ms | | 0.0161; 8.3 | 0.118; 33 |
| mimalloc with huge pages | 3.44; 2,032 | 0.0149; 16.9 | 0.106; 68 |

Huge pages also took `sim` from 64.5 to 59.6 CPU-seconds, side by side. They are off because they double a viewer's private memory. mimalloc decides on them before `main` runs, so a
command cannot turn them on for itself. `MIMALLOC_ALLOW_THP=2` does, and suits swarms and large splitters.

The viewer-only build, the C library and the browser keep their platform's allocator.

## The test that it replaces

`heap::tests::freed_pages_between_live_allocations_are_released` tested the trimming thread. The test of the same name in `runtime/allocator.rs` has the same allocations and limits.
It also allocates while it waits, because mimalloc releases pages only during its own calls, which a splitter makes on every tick. The soak test of 30 minutes has not run with mimalloc.
