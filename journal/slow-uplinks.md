# Phones with 256 kb/s of uplink

**Narrowed. Found by** a model tester: in `match_night_mixed` with a class at 256 kb/s up and 5 Mb/s down, the worst viewer got 88% of its chunks on time.

## Causes

1. The first calibration train takes 350 ms at that rate, and the router's queue holds 300 ms. Its ping was always dropped, so the train was repeated every 2.4 s for good, and dropped the viewer's requests each time.
   The splitter took the unmeasured viewer for a supplier with 5 Mb/s.
2. The budget of 400 refusals a second is 224 kb/s, so a request flood filled the uplink. The hellos to a mesh did the same.

**Invariant.** What a viewer sends besides its requests must fit a part of its uplink.

**Fix.** A lost train is followed by one of two datagrams, which a link below 600 kb/s keeps. Refusals and hellos scale with the measured uplink.

Worst class on time in single `sim` runs. The teams of 150 have 30% phones and a failover.

| Case | Before | After |
|---|---|---|
| 150, the attackers of `match_night`, a cache | 99.30% | 99.99% |
| 150, withholders that flood requests, on an intermediate build | 83.54% | 99.90% |
| `flooded_phones`, seed 1 | 87.75% | 99.64% |
| The same on seed 2, on an intermediate build | 74.07% | 97.70% |

The tester's full-size command was not repeated.

**Tests.** `phones_with_slow_uplinks_get_the_stream_under_a_request_flood`, whose scenario fails on the earlier binary, and unit tests of the calibration and the refusals.

## Left open: phones that need the cache for much of the stream

In `limits/mostly_phones` the worst class went from 36% to 57%, and it is an expected failure. With 1 Mb/s of uplink it gets 99.5%, and with five times the downlink 64%, so the uplink is the limit.
3 Mb/s are 260 TCP segments a second. After loss or reordering each is acknowledged, which takes about 130 kb/s, and 24 range requests a second take 75 kb/s.
Once the uplink's queue overflows, fetches time out, and their repetitions open more connections. That leaves little room, but it is no proof that no design fits.

| Attempt | Result |
|---|---|
| Asking the cache earlier after near misses | No gain |
| Not asking a splitter that refuses | Slightly worse |
| Whole blocks from the cache for a minute after 3 s of short blocks | No clear gain, and a team with 30% phones fell from 99.96% to 99.26% |
| At most 3, 6 or 10 unfinished fetches | 77%, 73%, 65%. This is the best lead. It was not kept, because it had only one seed. |
| Never splitting a fetch | 52%, and 69% with at most 4 unfinished fetches |
