# A ban died with a splitter that was cut off

Found by a model tester. The active splitter lost the store and its standby, banned a forger and lost power. The reporters left, and the successor admitted the forger.

## Cause

The only copies were on that host and in the reporters, which resubmit only after a takeover.

Invariant: before an expulsion, the ban is offered to the standbys on every path that exists.

## Fix

A reporter sends a proof that stays unconfirmed for 300 ms to each standby, three times, as two datagrams. The standby verifies and commits it like any report.
While a process of the group is silent and the store does not confirm, the expulsion waits 800 ms for that.

## The other direction
In takeover seed 900504 the successor made the ban, and two spools confirmed it within 300 ms. Its cut-off predecessor was still active, got no proof, and admitted the forger on 3 of 8 run seeds.
A viewer pings the splitter that it has left, and the pong shows that this is still active. For 10 s after such a pong, a reporter now sends each proof there at once.
`splitter_that_is_cut_off_from_its_successor_admits_no_banned_identity` passes on its 24 seeds.

Rejected: a splitter that has been shown a later epoch admits nobody. It must serve again once its feed returns, which in that seed is a second before the cut ends.

## Other options and limits

If no reporter has a path to the standby, no copy can reach it. That includes reporters that were admitted during the partition, whose sessions the standby lacks.
The standby cannot tell this case from a power loss without a ban. Waiting for the failed host would stop admissions after every takeover, and not expelling would break the 5 s.
The ban then binds the successor when a reporter resubmits it or the host returns.

## Tests

`ban_retention::reporter_carries_the_ban_of_a_cut_off_splitter_to_the_standby_before_the_expulsion`. `standby_learns_a_ban_although_the_splitter_and_the_reporters_are_cut_off_from_it` is expected to fail.

## Cost

600 ms more for an expulsion in a store outage with a silent host. A reporter sends each standby at most one proof in 300 ms.

## Why the expected failure has no fix

Take two runs that are equal until the active splitter, the reporters and the forger are cut off from the standby and the store. The forger forges in only one of them. Then the active splitter loses power,
the reporters leave, and the forger's link returns. The standby has received the same bytes in both, so it answers the join alike. A refusal shuts out an honest viewer without a proof, and no later message ends it.
Sending the proof through other teammates adds paths, but the same cut can include them.
