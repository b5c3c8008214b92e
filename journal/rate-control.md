# The viewer's choice of a rendition

## Problem
A viewer has 2 s from the encoder to its output, and can switch only at a keyframe, every 2 s. Lateness does not tell a slow link from teammates
that delay on purpose. And a viewer on a low rendition receives too little to learn that its link has recovered.

## Design
`RateController` takes the link's rate only from sources that no teammate controls.

| Source | When | Use |
|---|---|---|
| The peak rate of arrivals over 300 ms | The lag is rising, and a pong has just waited in a queue | Down, to a rendition that also catches up |
| The dispersion of 150 ms of the splitter's padding | Every 2 to 8 s below the limit, or when bursts are slow and pongs meet a slight queue | Up, and down from a rendition that barely fits |
| Skipped chunks | In four half seconds of eight | One rendition down. A probe raises it again after 2 to 8 s. |

A probe's size follows the last estimate, so it queues 150 ms on an unchanged link. A faster result starts a longer probe at once, and only that one raises the rendition.
A shaper's burst therefore raises nothing. A newcomer on a fast link draws about 200 kB.

| Rejected, none of them built | Why |
|---|---|
| Probing by repeated requests to neighbors or the cache | Attackers and TCP's window would limit the result, and the splitter counts repetitions as a flood. |
| The up-switch as the probe | Each failure costs errored seconds. |
| Starting at the top | It saves strong viewers a switch, and fills a weak link's queue before the first picture. |

## What each change gained
Single runs in `sim`, seed 1. *Dip* is 12 viewers whose links halve every 4 s to 2.5 Mb/s, beside 36 steady ones. *Cell* is about 20 of each of
`final.toml`'s two eastern phone classes. The figures are error-free seconds.

| Change | Dip | Cell: cellular; Wi-Fi |
|---|---|---|
| First version, with 1.4 times the bitrate to enter and 1.3 to stay | 96.9% | |
| The blocks before a switch are live and not a backlog; no probe while catching up | 98.0% | |
| A lagging viewer goes further down | 99.6% | 61.0%; 94.7% |
| Standing requests | | 92.9%; 97.2% |
| A pushed viewer repairs at the splitter | | 95.5%; 97.6% |
| The first blocks after a switch come from the splitter, and pushes have parity | | 92.8%; 98.2% |
| 1.6 and 1.5, and the peak rate's bias of 8% corrected | | 96.0%; 98.3% |
| From here with 10 delaying attackers in the lowest rendition | | 94.3%; 95.5% |
| A viewer that is about to switch down declines pushes | | 94.4%; 97.6% |
| It asks no untested neighbor, and a burst of loss cancels no rendition | 99.8% (7 viewers) | 95.7%; 98.1% |

Wrong guesses:

- The cellular viewers' errors looked like late switches. But on a steady 6 Mb/s link with one rendition of 3 Mb/s they had only 85%. Behind symmetric NATs they reach
  nobody in their team, and TCP at 180 ms and 0.5% loss takes 0.6 to 1.2 s for a block. Later timeouts of fetches gave 96%, requests to the splitter 97%, and its pushes 99%.
  So a viewer with a slow cache and no supplier sends a *standing request*, which the splitter serves within a reservation and 70% of its spare uplink.
- Rising lag seemed enough to detect a slow link. On real processes a link of 1.07 times the bitrate showed none, and its next fall cost 2 errored seconds in both of two runs. Hence the probe on slow bursts.
- The bytes of a fetch count only when it is complete. Rates from them ranged from 0.3 to 8.4 Mb/s on a link of 1.3 to 6 Mb/s, so such a viewer is probed.
- Choosing a higher rendition when lagging (a factor of 0.8 for the lag in place of 2) gained 1% of bitrate and lost 1.6% of error-free seconds. The factor is 1.5.

## Measured
[The ladder's page](../docs/ladder.md#viewers) has the real processes. There, hls.js alone adapts over Proofcast's own low-latency HLS of each rendition, whose
playlists are not aligned, so a packager made for ladders may serve it better. In an earlier sudden fall it stalled for 0.8 s, and 1.7 s behind `watch`.

`final.toml` does not pass. Two runs at full size in `sim`; other parts changed between them too.

| | Seed 1, before the last three changes | Seed 8101, after all | Required |
|---|---|---|---|
| Error-free: televisions, worst class | 96.9% | 99.7% | 99% |
| Wi-Fi phones: west; east | 97.9%; 95.0% | 99.3%; 96.8% | 99% |
| Cellular: west; east | 95.5%; 82.2% | 91.1%; 91.5% | 99% |
| On time, worst class | 94.1% | 95.7% | 99% |
| Bitrate ratio, worst class | 0.69 | 0.82 | 0.75 |
| Offload; local peer traffic | 0.89; 0.94 | 0.86; 0.99 | 0.85; 0.9 |
| Failover latency | 27 s | 1.3 s | 3 s |
| Slowest expulsion | 7.1 s | 4.8 s | 5 s |
| Startup, p95 | 3.7 s | 3.4 s | 1 s, advisory |

The checker charged a team whose last members left it after a miss with the rest of the run. It now takes their next verified chunk in any team
(`check/failover.rs`). That probably explains the 27 s, but that seed was not run again.

In both runs the slowest expulsions had one pattern: just after a keyframe, one cable viewer that had joined in mid-run kept three forgers,
and then dropped them at one instant. The probable cause, from reading only: the forgers switched at that keyframe and were banned in their new team. Their old neighbors
get no expulsion, only a routine roster delta, whose loss is repaired at their next ping, up to 3.2 s later.
An urgent delta would change every switch, and the members that follow bulletins get none. Instead `MoveLog` remembers each switch for 5 s, and a ban is announced to the former team too.
It also repeats the last 5 s of bans to a team that arrives from a lost group. Seed 112 of `lab faults --kind ladder` fell from 5,016 to 2,795 ms. Each case has a protocol test; `final.toml` has not been run since.

## What remains
[The errored seconds of phones](cellular-viewers.md) has the later changes and figures.

| Work | Detail |
|---|---|
| The late expulsions above | Confirm the fix at full size. |
| A fall to under 1.25 times the bitrate | The lag reaches 1 to 1.7 s by the keyframe, and the switch adds two round trips and the queue. The splitter could stop its pushes at that keyframe, and send the new rendition's first blocks with its answer. |
| Strong viewers relay a second rendition | Only they have open NATs. Without them the broadcaster sends `final.toml`'s cellular viewers all their 250 Mb/s, which is 8% of all stream bytes, so an offload of 95% is impossible. After the eastern region's loss, one host of 250 Mb/s cannot push to all of them. |
| Bitrates in a stream's first 4 s | They are unknown, so an audience that waits for the start begins at its limit. |
| Shares by bitrate | Reservations and a shard's teams are weighted. The shards' shares and a group's capacity still count teams and viewers. |
| A small audience | A rendition with fewer than 8 viewers is fed directly, so each rendition can cost up to 7 streams. |
| A viewer with only a cache plays the lowest | The live document has no catalog, and only a splitter answers probes. |
| A splitter without spare uplink answers no probe | Its viewers then stay at their first rendition. |
| A member whose rendition leaves the ladder in mid-match gets no media | Core nodes with different `--rendition` lists are not detected. |
