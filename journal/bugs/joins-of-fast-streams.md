# A new viewer skips part of its first keyframe interval (MISS-17)

**Narrowed.** A model found it in `benchmark latency --bitrate-kbps 20000`, and random schedules show it in the simulator. Every chunk that is produced after the join is on time.

**Cause.** A viewer starts up to 2.5 s in the past, and skipped what it lacked 3 s after its join. Without UDP it spends 700 ms and two round trips of that on finding its path. With UDP, its first requests went out before its address was proven, and were ignored.

**Fix.** The 3 s count from the first picture, up to 1.5 s later, and no request precedes the address proof. A start can therefore wait up to 1.5 s longer for a block that never comes.

**Left.** At a round trip of 200 ms the first request leaves 1.1 s after the join. The viewer then needs 3.6 s of 20 Mb/s beside the live stream, in TCP's slow start, before the splitter discards it at an age of 4.5 s. At a kickoff, late live blocks precede the backlog by design.

**Tests.** `viewer_without_udp_joins_and_plays_every_stream_without_a_gap` failed before the later grace period. `viewer_without_udp_on_a_long_path_joins_a_fast_stream_without_a_gap` is an expected failure.
