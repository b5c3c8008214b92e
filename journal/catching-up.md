# A host that starts without the newest bans

## Problem

`lab faults --kind outage --count 600` failed seeds 97, 253, 280 and 567, with 2 or 3 admissions of a banned identity each.
A forger is banned during a store outage, and every process stops. The store returns, and a replaced host with an empty disk starts first.
The other hosts refuse its connections, so it becomes active at once (after 20 ms in seed 97) and admits the forger. The spool with the ban returns 0.2 to 1.2 s after that host has read the store.
An old disk has the same effect as an empty one.

## What no design can do

I expected markers in the store to solve it. The schedules showed otherwise: in 97, 253 and 280 the store returns from a backup older than the broadcast, so it has no marker.
In 253 the honest viewers are cut off too. The new host then sees an empty disk, an empty store, a listed host that refuses connections, and one viewer that claims to be new.
The first start of a new site shows exactly the same. One case needs an admission and the other a refusal, and only the later return of the other host separates them.
So a design that lets a new site start with one host can protect this ban only for a bounded time.

With an intact store, a marker says that a host stopped uncleanly, but not that it held an uncommitted ban: a host that cannot reach the store cannot write that there.

## Options

Only the last two were built, as one mechanism. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| An "unclean" marker per host in the store, and a wait until that host returns or an operator clears it | Fixes 1 of the 4 seeds. After each power loss of a whole group, a live match would stay off the air until an operator acts, although there is almost never an uncommitted ban. |
| The same, with receive-only admission | Nobody would relay, and a team of 500 has 8 streams of uplink, so it is the same outage. The banned identity would be a member again too. |
| Viewers carry the proofs | They do already, and they drop a proven forger from any roster. A proof can lose the race against the forger's join, and in seed 253 no reporter is reachable. |
| Expel only after the commit | Breaks the 5 s of promise 2 in every outage. |
| Do not become active until the others have answered | An operator who starts hosts one by one and waits for `/healthz` would wait the whole timeout at each start of a site. |
| Become active, but admit nobody until the others have sent their records, without a limit | A first start with one host never serves. Available as a high `catch_up_timeout_s`. |
| **The same, for at most 5 s** | Chosen. |

`RecordSet` already withheld admission after a pause. A start is now a second cause of that state, and the end of a snapshot is a message of its own.
The 5 s are five times `RestartSec` of the supplied units. They run from the first read of the store, because a host that has just been reconnected has had no time to hear the others.

The cost is up to 5 s more without video when a host starts while a listed one is down. A forger that gets in after the timeout is proven again at its first forgery,
and no viewer plays that, so a longer default would cost every viewer more than it protects.

At first a process sent its snapshot only when a link opened, and called itself current only if it had caught up by then. Two processes that start together then never tell each other
that they are current, and 35 protocol tests failed, whose active splitter starts with a pause. A process now sends its snapshot again when its wait ends.

## Result

The four seeds pass. Each outage schedule now runs 5 s longer, so that the forger still has 6 s in which to try after the longest wait. The earlier build fails all four of the longer schedules too.
Seeds 1 to 6,000 pass. In none of them does the last holder of a ban stay down for more than 4 s, so they say nothing about a longer silence; docs/store.md states that limit.
