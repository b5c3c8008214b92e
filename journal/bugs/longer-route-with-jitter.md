# A longer route with jitter stops relaying

**Found by** a model tester. When the one-way delay rose from 5 ms to between 120 and 200 ms, viewers played 52% to 72%. With that route from the start they played 99%.

**Suspected cause.** [The detection of a longer route](longer-route-stops-relaying.md) needs steady samples, so the whole step counts as a queue on the viewer's uplink.

**Not reproduced on an idle machine.** The tester's two runs had a load of 7 or more on 2 cores. On 8 cores and the 0.2.0 build, its script passed twice with 99% or more for all 12 viewers, so it cannot serve as an expected failure.
The script delayed a 1 Mb/s stream through a TUN device, with 8 streams of uplink. Nothing was changed.
