# Health is progress

## Problem
In a run of 10,080 viewers, one splitter's feed was delayed by up to 30 s, and its standby never took over. Three decisions asked only whether a stream was
*silent*: the choice of source, the takeover, and the redirects between groups. A feed at 30% of the stream rate passed all three, and viewers fell 17 s behind.

## What to measure
| Option | Verdict |
|---|---|
| The bit rate against the best feed's | Blind to a constant lag, and 95% is within the noise of variable bit rates. Rejected on paper. |
| The newest timestamp of each stream | Two ffmpeg processes both start at 1.4 s, so a separate encoder that started later looks like a lagging copy. Rejected on paper. |
| The skew of the timeline's lock | Exact, and used where it exists. It ends at 12 s, beyond which a lagging copy looked like another encoder and rewound viewers. Groups have no lock. |
| Fingerprints of timestamp packets, for five minutes, and the growth of the lag where they do not match | Chosen (`ingest/progress.rs`). One `LagMeter` serves feeds, standbys and groups. It adds one byte to a packet's summary. |

Without matching fingerprints, a stream lags only by what it has advanced less than both the other stream and the wall clock. So neither a slow encoder that all share
nor a backlog that the other stream flushes makes it lag.

## How far the timeline follows a leading standby
Following it closely makes every failure of that standby a stall of the whole lead. Ignoring it was the bug. The timeline stays 1 s behind the best feed:
viewers are then under 2 s behind the encoder, and a standby that leads by the documented 2 s costs a stall of 1 s when it fails.

## Results
Real processes, 1 Mb/s, six viewers (four in the first row), one run each on a machine with a load average near 40. Seconds are errored if they arrive over 2 s after the encoder.

| Feed of the active splitter | Worst latency | Errored seconds |
|---|---|---|
| 30% for 25 s (five runs); before, by the report of the bug, 17 s | 1.3 to 1.4 s | 0 |
| 10%; 70%; 95%; 30% from kickoff | 1.4; 1.3; 1.3; 1.3 s | 0 |
| 4 s late from second 8 | 0.9 s | 0 |
| 4 s; 15 s late from kickoff | 2.3; 2.4 s, at the start | 0 after second 4 |
| Only the standby's at 30% | 0.9 s, and it reports `no_feed` | 0 |
| Both at 30% | 24.5 s, with no takeover and no repeat | 32 |
| One of two groups at 30% | 4.7 s | 5 |

## Wrong guesses
- Letting a leading feed win only when the own feed has no packet does nothing: a trickle always has one within the 100 ms that it gets first. The leading feed must set the packet's time.
- The lag first ignored the media after the other stream's last fingerprint. The outage before a feed's return then stayed in its lag for good.
- A feed that returns with a lead is "ahead" a few packets before it is locked, and was taken for a faster encoder. A copy within 8 s is left to the lock.
- "The lag grows" made a standby take over when it merely learned of an old lag. It now asks whether the leader's media time runs slower than the wall clock.
- The edge first travelled in every heartbeat. Those 18 kb/s broke a test of a short uplink, so it travels with each block.

## Tests changed
`pause_of_the_source_moves_no_member_between_groups_with_skewed_feeds` had groups 8 s apart, which by this rule is a fault. It now has 2 s, and
`viewers_leave_a_group_that_falls_behind_another_and_none_is_sent_there` covers both sides of the limit. `successor_whose_feed_lags_by_15_s_repeats_nothing` was an expected failure.

## Left
- The takeover from a silent, cut-off splitter still rests on viewers' manifests and 500 ms, because the store's record is too slow for promise 5.
- A slow splitter that is cut off from both its standby and the store is not replaced.
- A constant lag between separate encoders cannot be seen.
