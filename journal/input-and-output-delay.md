# The delay of each input and output

The question was whether any input or output adds a delay that a viewer would notice.
`benchmark latency --viewers 8 --input KIND --duration 8s` notes when each frame is sent and when each packet is read, and compares
the bytes. One run each at 3 Mb/s, on 2 cores beside compilers:

| Input | HTTP p50, p95 in ms | stdout | UDP | Launch to first byte |
|---|---|---|---|---|
| UDP | 101, 177 | 99, 178 | 104, 178 | 94 to 119 |
| RTP | 106, 178 | 104, 181 | 106, 178 | 85 to 111 |
| HTTP | 104, 170 | 98, 171 | 102, 170 | 101 to 124 |
| stdin | 106, 189 | 106, 188 | 107, 187 | 134 to 141 |
| SRT, through `srt-live-transmit` | 235, 311 | 235, 313 | 239, 315 | 93 to 129 |
| File | no send time | | | 100 to 155 |

A packet waits 85 ms on average for its block to be sealed, which leaves about 20 ms for two hops. The medians differ by at most
9 ms. SRT adds its default retransmission window of 120 ms, which `latency_ms` sets.
Nothing was changed.

## Failure at 20 Mb/s
The one run at 20 Mb/s failed the comparison 1.4 MB into a new viewer's output. The machine was short of CPU, but there is also a
computed limit: a 2 s GOP is 5 MB, and 8 teammates that serve 3 Mb/s each need 1.7 s of the 3 s that a start point gets. The
benchmark now prints the chunks skipped while catching up, and compares the bytes of the measured interval only. That separates
two measurements and fixes nothing.

## At 20 Mb/s, on 32 cores
The median delay was 840 to 1,190 ms instead of about 110, and one of four runs skipped chunks. The splitter sealed at no more than 20 Mb/s,
which is also the highest stream rate, so every peak stayed in the backlog. With a limit of 1.4 times the measured rate the median
is 42 to 48 ms, and all outputs match.
