# Satellite links

**Narrowed. Found by** a model tester: `independent/long_paths --seed 7001` gave the satellite class 98.74% on time (MISS-8). By the time of this work it had 99.80%, but with stripes that class got 95% to 96%.

**Cause.** With a round trip of 690 ms, a request must leave within about 790 ms of the block's local seal time. The viewer waited for announcements, and used the last resort
only once it had the manifest, which itself takes a round trip. It also counted its deadline from the time at which a block can first arrive, 345 ms after the source's.

**Fix.** The remaining time leaves out half a round trip. On a long path an announcement shows that a block is sealed, and the last request that can be answered in time is made blindly and twice.

| 150 members with peer limits, 12% on satellite links | Seed 7001 | Seed 2 |
|---|---|---|
| Before | 96.21% | 94.89% |
| Without the second request | 97.25% | 97.04% |
| Without the earlier blind request | 98.30% | 98.17% |
| With both | 99.24%, and 98.96% on a later build | 99.01% |

`long_paths --seed 7001` stays at 99.7%, and its worst viewer went from 98.5% to 99.0%.

**Left open.** The class is marginal with stripes, single viewers get 95% to 99%, and a newcomer's first seconds get less. At 400 ms of link delay the class gets 96.5%, an expected failure.

**Tests.** `satellite_links_get_a_stream_that_travels_in_stripes`, whose scenario gives 97.86% on the earlier binary and 99.54% now, and a unit test of the requests.

**Cost.** Such a viewer downloads about twice the stream with stripes.
