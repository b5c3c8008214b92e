# Yielding to a rival only after a trial

**Problem.** Two core groups on a congested link took the sealing from each other about once a second. TCP stalled for 350 ms, the follower sealed, heard the sealer 80 ms later, lost as the weaker, and stalled again.
The earlier remedy kept both apart for a fixed time, and only if the follower had heard the sealer during the stall. Heartbeats stall together with the blocks, so it rarely applied.

**Rule.** The weaker sealer subscribes to its rival while it still seals, discards the blocks, and yields once they have arrived in time for 1 s. Each relapse multiplies that by four.
Both sides play throughout, so a longer split costs only the second timeline.

| Version | New epochs in `congested_link_between_core_groups_rarely_changes_the_epoch` | Error-free seconds |
|---|---|---|
| Before (seed 1) | 26 | 83% |
| A trial of 4 s, only after a relapse (seed 1) | 5 | 95% |
| A trial of 1 s after every takeover (seeds 1 to 5) | 2 to 3 | 88 to 99% |
| Also no stuck epoch before an epoch's first block, and [blocks without media](blocks-without-media.md) | 0 to 2 | 91 to 100% |

| Rejected | Why |
|---|---|
| A longer silence before a takeover | It delays every real failover, and a longer stall still alternates. |
| A timer that doubles, without evidence | Every expiry stalls the viewers again. |
| Continuous heartbeats as the evidence | They cross a link that the stream does not. |
| A first trial of 4 s | Every healed partition would keep two timelines that long. |

## Wrong guesses
- I applied the trial within a group too. Its splitters merge at once, so the viewers that moved waited 2 s for the merged epoch, and a quarter of the `feed-partition` schedules failed. The tests did not show it.
- The stronger sealer still began an epoch 80 ms after each takeover. The new sealer had no block yet, and so reported itself as stuck on its own epoch.
- A sealer without media passes no trial, because any stream is better than none. So a core group without a feed still alternated: 4, 12 and 18 role events on three seeds. It now waits as long as a trial before a relapse, which gives 4, 7 and 7.

## Left
While two sealers run, a viewer that moves to the lower epoch makes that sealer begin a higher one. With teams spread over both regions, the first 40 s of `final.toml` had 12 epochs, and fibre and cable viewers
98 to 99% error-free seconds, from 85 to 95%. I did not trace those epochs. With placement by region that run has one epoch.

## A faster takeover within a group
A standby serves only once viewers have lost their splitter. That is a second witness, so it now seals after 200 ms of silence instead of 350 ms. The new epoch then leaves with the takeover, in one announcement.

| 99th percentile of the resume time; missed pairs | Before | After |
|---|---|---|
| Two failures, 12 viewers, seeds 1 to 3 | 826 to 838 ms | 410 to 741 ms |
| Distant splitters, 12 viewers, seeds 1 to 3 | 846 to 858 ms | 753 to 931 ms |
| `limits/two_failures`, seed 1 | 1,345 ms; 95 | 759 ms; 0 |
| `limits/distant_splitters`, seed 1 | 1,358 ms; 73 | 1,384 ms; 617 |

Over 12 seeds, distant splitters take 740 to 778 ms if the standby becomes active after 520 ms, and 850 to 946 ms in the five others.
The full-size rows also include blocks without media and other changes of the same day. With distant splitters the epoch begins with the takeover, 700 ms after the failure, so the election no longer delays it.
Block keys are not announced in advance: a viewer plays nothing before the epoch's start, which carries them, and which its control stream repeats until it is acknowledged.

## Campaigns
Seeds from 940001, and from 930001 for `takeover`. No run played an invalid chunk.

| Kind | Passed | Failures |
|---|---|---|
| `takeover` | 200 of 200 | |
| `partition` | 386 of 400 | 9 needless activations, 2 readmissions, 3 stalls of 4 to 8 s |
| `feed-partition` | 388 of 400 | 11 stalls that exceed their limits by up to 0.4 s, and one of 7.6 s |
| `kickoff` | 387 of 400 | 12 stalls of 1.1 to 2.7 s, 1 activation. Three earlier seeds that I traced stalled at the heal. |

`partition` 940042 and `feed-partition` 940040 passed before these changes. Their stalls of 7 s fit the new waits for [streams without timestamps](forward-only-output.md#streams-without-timestamps), which I did not confirm.
