# Phones and the cache

## Problem

In `mostly_phones`, 80% of the viewers have 256 kb/s up and 5 Mb/s down, and the worst class got 66% of its chunks. [An earlier entry](slow-uplinks.md) blamed TCP's acknowledgments.
Traces of single viewers showed four causes. All figures are the worst class in `sim`, one run for each seed.

| Cause | Change |
|---|---|
| The cache alone gave such a phone 5% to 7%. A fetch took 700 ms and timed out after 600, so it was repeated, the cache counted as failed, and the splitter sent the block too, on ten connections. | While other fetches finish, the timeout follows the response times, a timeout is no failure of the cache, and an expired fetch counts toward the limit. |
| With fewer than 25 suppliers, phones were relays. One turn filled a phone's uplink for 700 ms. | They relay only if together they add a quarter to the suppliers' uplink. |
| Routes counted every member's stripe, although 7 of 50 relayed. Idle stripes filled the honest suppliers' offers, and those then failed for not pushing them. | Active stripes are assigned first, and an idle one counts by the probability that it is a relay's. A neighbor that ignores requests is avoided. |
| The honest uplinks are 1.2 times the need, and every viewer completed every block in byte ranges | A viewer on an uplink under 600 kb/s leaves the team's pushes for a period, and fetches whole blocks. |

## From the cache alone

Teams of 14 in which the phones have no UDP. One class loses 1.5% with 30 ms of jitter, which reorders, so every segment is acknowledged.

| Build | Seeds 1, 2, 3 |
|---|---|
| Before, in the team of 37 | 6.9%, 5.4% |
| The new timeout, 6 fetches at once | 81%, 78% |
| 9 at once | 81%, 96% |
| 12 at once | 99.6%, 98.0% |
| **That, and no other source until a quarter of the deadline is left** | 99.0%, 97.9%, 98.0% |
| A fetch that a later one has overtaken is repeated at the splitter after 1 s | 45%, 45%, 58% |

The last row was my main wrong guess. Acknowledgments take about 70% of this uplink, so every duplicate makes the next fetches late.
That class's limit from a cache is thus about 98%. The class with 0.5% loss gets 100%.

## With a team

| Build | Seeds 1, 2, 3 |
|---|---|
| Before | 66% |
| The new timeout, and leaving the team | 64%, 66% |
| No cache at all; the same without phones as relays | 93%, 97%; 99.8%, 99.6% |
| No phones as relays, and they never leave | 98.7%, 98.0%, 98.9% |
| They always leave | 96.7%, 98.2% |
| They leave at a shortfall of 500 ms | 98.6%, 98.3%, 98.9% |
| They leave at 30% of a fetch's duration | 98.7%, 99.4%, 97.6% |
| **At 60%** | 99.8%, 99.0%, 97.1% |
| That without the order of active stripes | 97.7%, 98.6%, 96.7% |

The differences among the last six rows are within those between seeds. The threshold follows the fetch's duration so that the viewers whom the cache serves well leave first.
The lossy class still misses promise 4 on about half of the seeds, and gets about what the cache alone gives it.

The splitter's fallback hides much in that team of 50. With 100 members and 12 Mb/s of splitter uplink, on an intermediate build, leaving gave 93.7%, 93.9% and 92.1%, and never leaving 84.4%, 95.7% and 88.8%.
So a larger team of this kind still misses promise 4. The copy with 20 members gets 95%, and stays an expected failure.

## Who leaves

At first every viewer that supplies nobody could leave. That was wrong for those with a sound link and `--max-upload 0`, who complete blocks in ranges without harm.
The teams below have 100 members, of which 20 withhold, and such viewers have 3 Mb/s up and 15 Mb/s down.

| Error-free seconds; the cache's egress in streams | Before | All may leave |
|---|---|---|
| 80% upload nothing | 100%; 7.6 | 99.2%; 55 |
| 25% upload nothing | 99.9%; 0.4 | 100%; 5.2 |

With the limit of 600 kb/s, the second team has 100% and 0.2 streams. The first has 99.5% and 14 on seed 1, which is worse than before and was not traced; an intermediate build had 99.7% and 100% on seeds 2 and 3.

## What `lab search` found

Both searches used 50 members and 24 s. Their worst candidates have no attackers.

| Start | Candidates | Worst |
|---|---|---|
| `hostile_parents` and `mostly_phones` | About 40 | 30% error-free: an 8 Mb/s stream on uplinks of 231 kb/s, which cannot carry TCP's acknowledgments |
| `hostile_parents` | 105 | 67% error-free, and 92% for the worst viewer: cross traffic, high loss, long delays and a power loss. 434058d has 92% on that seed, and both builds have 99.5% or more on two others. |
