# The errored seconds of phones on a ladder

## Problem
`final.toml` requires 99% error-free seconds in every class. Seed 9001 had 88.9% and 95.3% on cellular links, and 97.3% and 98.2% on Wi-Fi.
A trace of every phone's link rate, rendition, lag, queue and requests attributed each run of errored seconds to the viewer's state at its start.

## What an ideal controller gets
No criterion is physically impossible. A rendition takes about 1.12 times its bitrate on the wire.

| Fall of the link, kb/s | Reference rendition before it | The link afterwards, in its bitrates |
|---|---|---|
| Cellular, 6,000 to 3,600; Wi-Fi, 6,600 to 3,600 | 3,000 | 1.2 |
| Cellular, 3,600 to 2,160 | 1,500 | 1.44 |
| Cellular, 2,160 to 1,320 | 600 | 2.2 |

So a viewer that follows each fall within 6 s and wastes nothing has no errored second. The tight resource is the splitter. The 120 cellular viewers reach no teammate, and at their
reference renditions take 120 x 1,935 x 1.12 = 260 Mb/s. After the loss of a region, one host has 250 Mb/s for everything. At a bitrate ratio of 0.75 they take 159 Mb/s, which barely fits.
The rest must come from the cache, where a block of the 3,000 kb/s rendition takes 0.6 to 0.8 s over TCP, and leaves no time for a fall or a switch.

## Causes and changes
| Cause | Change |
|---|---|
| In the lowest rendition, delaying attackers kept pushing blocks that the viewer had fetched from the cache. Both together exceeded 1,320 kb/s. | A viewer that the cache supplies declines pushes on a narrow link. One that has recently lacked suppliers asks neighbors last. |
| The splitter's pushes overflowed a fallen link, so new blocks displaced the repairs of old ones. | A paused standing request keeps the reservation, and the viewer requests blocks in order until the switch. |
| A pushed block that was only queued was requested again. | It is repaired once a later block has arrived. |
| A stalled fetch was repeated at the cache. A fetch cannot be cancelled, so that doubled the load. | On an idle link the splitter repeats it. |
| A probe hid the queue for a second, and a late viewer kept probing. Without an answer, a viewer of the cache never switched. | A queue gives the link's rate during a probe too. One that stands for a second lowers the rendition. |
| Reservations came and went with the ranks of prefixes. The viewer noticed after 600 ms, and then opened cold connections. | Standing requests displace nobody, a member that switches up must fit again, and the splitter refuses a block when its pushes end. |
| Before a down-switch the viewer fetched the next keyframe and later blocks, which it then discarded. It often got the keyframe's first chunk last. | It requests first chunks first, and nothing from the keyframe on. |
| The cache's highest rendition ran at a lag of 0.7 s. | Fetches that take a third of the deadline lower the rendition. |
| The first blocks after a switch waited for untested neighbors. An up-switch at a lag of 1.2 s always missed the deadline. | Late ones come from the splitter or the cache. A late viewer postpones an up-switch for up to 8 s. |
| Shards divide the uplink by their count of teams. One had 50 Mb/s and used 12, while the one with the pushed rendition refused a third of its members. | Shards lend idle uplink to those with unserved standing requests (`uplink_loans.rs`). |
| [A stale catalog](bugs/stale-catalog.md) kept a region in low renditions. | |

## What each step gained
Errored seconds in `sim`, on a copy with half of the phones and 62 s. Runs of one build differ by about 30%, so only larger changes mean anything.
The first copy had a few televisions, whose direct feeds took half of the uplink. The second has none.

| Step, each on top of the last | Cellular | Wi-Fi |
|---|---|---|
| First copy: the start | 245 | 62 |
| The pause, the repetition at the splitter, declined pushes, and the rate during probes | 208 | 58 |
| A standing queue lowers the rendition; the catalog | 161 | 57 |
| Stable reservations, and their refusal | 144 | 63 |
| Nothing from the keyframe on | 138 | 37 |
| Second copy: neighbors last, no second fetch, and the limit on a fetch's time | 88 | 53 |
| Late blocks after a switch, and the postponed up-switch | 135 | 20 |
| Loans between shards (two seeds) | 95; 94 | 26; 18 |
| One burst gives no rate, and only an overloaded link pauses | 127; 92 | 20; 24 |
| A first standing request is refused too | 73; 88 | |

The steps together made `limits/ladder_dip.toml` fail, with 6.04 switches a minute for 4.58. A lagging viewer fell two renditions, and rose one 2 s after that decision, just before its link halved again.
The hold now lasts from the switch.

| Rejected | Result |
|---|---|
| A shallower down-switch, with 0.75 for the lag's factor of 1.5, to stay out of the attackers' rendition | Wi-Fi: 72; 56, against 20; 24 |
| Keeping the neighbors' pushes until the switch on a link of 1.1 bitrates | Wi-Fi: 29, against 20 |
| Requesting from the splitter until the switch, although there are neighbors | Wi-Fi: 36, against 20 |

## At full size
`final.toml`, seed 9001, in `sim`. The second run has the steps up to the limit on a fetch's time. The final build has not run at full size. The file still fails.

| | Before | After | Required |
|---|---|---|---|
| Error-free, cellular: west; east | 95.3%; 88.9% | 98.2%; 95.9% | 99% |
| Wi-Fi: west; east | 98.2%; 97.3% | 99.45%; 97.8% | 99% |
| Televisions, worst class | 98.9% | 99.9% | 99% |
| On time, worst class | 95.7% | 98.5% | 99% |
| Bitrate ratio, worst class | 0.85 | 0.80 | 0.75 |
| Offload; local peer traffic | 0.876; 0.99 | 0.887; 0.99 | 0.85; 0.9 |
| Slowest expulsion; failover | 6.6 s; 0.9 s | 4.1 s; 1.9 s | 5 s; 3 s |

No change concerns expulsions, so that difference is chance.

## What remains
| Work | Detail |
|---|---|
| An up-switch for which no push is left | The viewer meets cold TCP connections at the highest bitrate. The splitter should deny that switch, or the viewer warm its connections first. |
| Fetches of the old rendition | They fill the link for up to a second after a switch. The drivers cannot cancel a fetch. |
| The switch itself | It takes two round trips on top of the lag, 0.4 s after a region's loss. The splitter could send the first blocks with its answer. |
| A team that is mostly hostile | Its members have a lag of 1 s, and often lose a second when they leave it. |
