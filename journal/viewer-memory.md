# Viewer memory

## Problem
The target is 20 MiB, flat. In the 30-minute soak every long-lived viewer rose from 20 to 22 to 24 MiB.

## Cause
All viewers stepped at the same two instants, 614 s and 762 s. Each followed a pause of the only live splitter, of 6 s and 8 s.
On waking it sends the backlog at up to 20 Mb/s. A viewer keeps each block for 4.5 s after its sealing, so it held the whole
backlog with its parity, beside the output ring's own 4 MiB copy. The allocator then kept the high-water mark. It was not a leak.

Wrong guesses: transparent huge pages (set to `madvise`, which nothing requests) and allocator arenas (`smaps` shows one heap).

| Resident before the change, team of 20 | MiB |
|---|---|
| The program's file | 9.3 |
| System libraries | 2.0 |
| Output ring | 4.1 |
| Heap, mostly blocks | 2.7 |

## Options
Twelve viewers at 3 Mb/s on 2 loaded cores, one run each. The figures are the largest `RssAnon` in MiB. In the flood, three
attackers from `lab swarm` were each set to 4,100 messages a second for 18 s: chunks of future blocks, malformed datagrams,
repair requests, subscriptions and manifest copies. A viewer refused over 4,400 as above a quota.

| Variant | Steady | After a 6 s pause | After 8 s | After 8 s again | After the flood |
|---|---|---|---|---|---|
| The ring copies each packet | 7.4 | 10.1 | 13.8 | 14.5 | 14.5 |
| **The ring shares the blocks' chunks** | 5.9 | 7.9 | 7.9 | 8.3 | 8.3 |
| The same, with `malloc_trim` every 5 s | 5.9 | 6.3 | 6.7 | 6.6 | 6.9 |

With sharing, memory is the larger of the ring and the blocks instead of their sum, so most of a backlog costs nothing.

The last two rows differ mostly by load: the second run was short of CPU and skipped 4,128 chunks, the third 65. Trimming itself
returned 0.2 to 0.6 MiB (`VmHWM` less `VmRSS`). That does not justify an unsafe call that only glibc has.

Not built: a ring that holds only the latest GOP and the slowest reader's lag. It would save about 2 MiB with a short GOP, but
grow with a paused player, and the worst case would stay.

## The file-backed part
`RssFile` was 10.2 to 12.0 MiB. It varied by over 1 MiB between runs of one file, because a page fault also maps the neighbouring
pages that are in the page cache. These pages are shared and reclaimable, but the target counts them. With 12.0, the total was
17.9 MiB when steady and peaked at 19.1 and 20.3 MiB after the pauses.
