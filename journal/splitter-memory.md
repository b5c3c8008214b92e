# Splitter memory

## Problem
In the 30-minute soak, the splitter that is only ever paused had 22.5, 26.0, 27.8 and 28.1 MiB resident by quarter. A 15-minute run
with 4 viewers, pauses from the start and 32 reported cores reproduced it.

## Cause
It is not a leak. Under heaptrack, two splitters alternated through 80 activations, with 40 forgers, 40 departing viewers and 10 etcd
restarts. One's live heap was 5.52 MB halfway and 5.56 MB at the end. Of that difference, 27 KiB were proofs in the bounded proof cache.

The resident size instead rose in steps, each after a pause whose backlog exceeded the earlier ones:
- The sender threads' spare batches were never freed. heaptrack showed 0.7 MB, and the queues allow 3 MB.
- glibc kept each arena at its peak: 12 MiB in the main one and 2.4 in the input thread's, for 7 MiB of live data.

Wrong guess: the core count. There are at most 4 connection threads, and all other arenas together held under 3 MiB.

## Options
One 15-minute run each, with 36 to 43 activations. The last three ran at once beside other work, at a load average over 20. Their
backlogs were larger than the first's, up to 32 MiB of live heap, and they failed the delivery checks.

| Variant | Median MiB by quarter |
|---|---|
| Before | 21.2, 24.6, 27.4, 27.1 |
| Spare batches freed every 2 s | 25.0, 49.4, 41.7, 42.0 |
| And `malloc_trim` every 2 s | 20.2, 21.3, 22.3, 22.2 |
| **And the feed shares the sealed blocks' memory** | 19.7, 21.2, 20.6, 20.3 |

With trimming, the resident size follows the live heap. That was about 2 MiB larger while the process was active, because it held its
media in both the feed and the blocks. Sharing removes the 1.5 MB copy.

Trimming locks one arena at a time. On a synthetic heap of 17,000 allocations of 13.5 kB, a call took 0.02 ms with none freed and 0.45 ms
with 1% freed. With every second one freed it took 20 ms, and 5 ms the next time. splitter-at-scale.md has the scale test.

## Still open
A last run of the chosen variant, a debug build with 10 viewers, had so little CPU that viewers missed 35% of the packets. It failed
the growth check with 31.4, 32.6, 32.6 and 35.9 MiB. What the heap held under that overload was not examined.
