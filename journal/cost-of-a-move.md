# What a site's loss cost the hosts

## Problem
With 52,000 viewers, the surviving edges went from 26,000 to 93,000 packets a second for 1.5 times the teams, and 32 of 35 moved teams had an expulsion [over 5 s](full-size-runs.md).
The suspect was the exchange of rosters. The edges' samples and a count of datagrams by kind in `sim` showed four other causes.

| Evidence | Cause |
|---|---|
| 2 s after the loss, the edges listed 5,000 to 8,000 viewers in 15 to 22 teams. 8 s later about 5,300 were left, when the members that followed another host had timed out. | **Most teams were split.** The second host took a team 450 ms after the loss was known. A viewer asks one more group every 100 ms and its region's two first, so the first host was asked 200 ms late. Then it assembled the team for 200 ms, 140 ms of round trip away. Small fragments were fed directly. |
| 65,000 packets a second came in from 154 to 156 s. | **A hosted team was sent every ban of the broadcast** for 5 s, by unicast with acknowledgements: 340 a second, of which 3 were its own. That was the fix of the run before. One team in `sim` cannot show this; it was found by reading. |
| All edges had the same 550 to 1,400 pending bans, and the standbys received ten times their packets. | **Proofs came in a storm.** The sealer's loss and the site's had left one core node, so each confirmation waited 2 to 4 s for the store. After 600 ms all 250 holders of a proof sent it, three more times to the standby, and again after 1 s. |
| In `sim`, the hosts fed small teams directly until 11 s after the loss. | **A moved team took no newcomer for 10 s**, and expelled forgers return at once. |

None of these was the main cause of the slow expulsions, as the next run showed: see [members that cannot move](#members-that-cannot-move).

## Options
| Question | Chosen | Rejected |
|---|---|---|
| One host for a team | Each host leaves 1.5 s to an earlier one. A host that is lost or full counts for nothing, so only one that seems able and is not costs this time. | Hosts announce their teams in the directory. That takes two reports and the core, which is as late as the old timeout. |
| Which bans concern a hosted team? | Those that its members name: each sends its expulsions of the last 5 s, and a report names another. The host checks them against its bans, and announces at most every 300 ms. A member whose stream opens later gets the list. | A sample of the members sends the list. A ban that was confirmed but not announced is known only to about 16 reporters, and a sample of 32 misses all of them a third of the time. An earlier comparison of rosters would drop the members that have not arrived. |
| Ending the storm | A bulletin says that the splitter has a proof. A member that has not sent its own keeps it for 5 s, for a successor only. Without bulletins, as after a move, it waits 1.2 s, so that the expulsion does the same. | A wait of 1.2 s everywhere. With the retry of a withheld bulletin, a lone victim's expulsion would take 4.3 s. |
| Shorter roster states | Not built. All 500 cost 1,500 datagrams once. | A digest for each range of slots makes the host resend whole ranges, about 9 kB a member. Revisions of 2 bytes can collide, and a member would then keep a forger. |
| Newcomers | The team is reserved for 3 s, after which its missing members join as newcomers anyway. | |
| A host at `max_team_count` | The moved team replaces an empty open one. If that was the only one, newcomers open a team beyond the limit for those 3 s. | A limit on the count of teams in place of their indices changes every rule of the layout. |

Suppression has a price. If a colluder reports first and the splitter is cut off, the honest holders that were waiting do not tell the standby until it takes over. Proofs with an account seal are never suppressed.

## Results
These are single runs in `sim` of `full_size.toml` with three regions, 46 s, and the loss at 30 s. The figures are the datagrams a second of all hosts and standbys.

| Run | Before the loss | Its first 5 s: before; with the first three changes | The next 10 s |
|---|---|---|---|
| One team of 500, and no confirmation after the loss | 3,600 | 14,200; 9,700 | 10,100; 5,600 |
| Three teams of 170 at 1 Mb/s, and four possible hosts | 4,900 | 14,000; 9,000 | |

The slowest expulsion of the first run took 1.9 s with either build.

With the shorter reservation too, and confirmations in time, one team cost 4,000 before the loss, 9,300 in its first 5 s, and 4,200 in the next 10 s. So the first seconds still take 2.3 times the steady rate.
They hold 4,700 requests, two rounds of pings to each new splitter, the rosters, and expulsions by unicast until the bulletins resume.

The checker counted a ban as wrongful if any host had it without a proof, but a core node sends an edge only the key of a ban that stays unconfirmed. It now requires one valid proof, and no invalid one.

## Members that cannot move
With 12,000 viewers and those changes, one expulsion took 6.7 s. Its last member had joined 1.4 s before the loss, probably without getting a token.
While manifests arrive, a viewer waits 3 s for a pong before it searches its own group, and then 3 s more before it tries the others. Its teammates had moved and still supplied it, so it kept the forger for all of that.
The second wait now counts from the first unanswered ping, if every splitter of the group ignores the viewer.

With 20 joins in the 1.2 s before the loss, the slowest expulsions of three seeds went from 3.1, 5.3 and 2.8 s to 3.1, 3.5 and 1.6 s. The third seed gained an errored second or two.
That left 3 s plus a join, and the run of 54,000 had expulsions of 6.7, 5.4 and 4.8 s, each late at one member. The last of these had joined 0.6 s before the loss.

A small scenario reproduced it: three regions, 24 viewers, 12 joins in the second before the loss, and forgers that start 300 ms before it. A trace showed two kinds of member.

| Member | Change | Of 48 seeds: over 4 s; over 5 s; slowest |
|---|---|---|
| | None | 14; 7; 5.8 s |
| It has no token, because a splitter sends them in its periodic visits. | Once every splitter of its group has ignored it for 600 ms, it searches all groups like the newcomer that it is. | 4; 0; 4.5 s |
| Its token precedes the proof of its address, so the host gives it its slot and has no path to it. | With only its first token, it also presents that in a join after those 600 ms, like a viewer without UDP. | 1; 0; 4.9 s |

The 600 ms are the existing wait of a viewer without UDP, and no message has changed. The remaining seed's member holds a later token and still fails to move, for a reason that was not found.
The first change at first applied to every member without a token. Groups that are not linked issue none, so their members left after 600 ms and briefly counted in two audiences. It now applies only to a member whose first token is still due; the figures above precede that limit.
I first took a token that arrived on the connection as the sign of a missing address. That gave the same figures, but misses a first token that is retransmitted by UDP.

| Rejected | Reason |
|---|---|
| A token in the welcome | It would precede the address proof too, and only narrows the window. |
| Dropping the roster after 3 s without a splitter | It bounds every case, but a viewer that is only cut off from its splitter would lose the teammates that supply it, and would need its roster back without a new control stream. |
| The short wait for members that have just moved, which also lack a token | A slow host would then get a join from every member of its teams. |

## Newcomers follow their team
With 54,000 viewers, a lost region's newcomers were hashed over all hosts. The lab keeps a team in one process, so their traffic crossed between machines, at 40,000 to 105,000 packets a second each.
Real viewers lack that cost, but a host with few moved teams gets more newcomers than it loses members, and then opens a team and moves members into it.

A token now has its team's position among the open ones of its pool. A host publishes that with the lost group's name, and each such team takes that group's part in the rendezvous hash for the viewers whom it would have got.
So a team that nobody hosts passes its newcomers to the next rank, and the rule ends when the group returns. The host selects the team from its own list, by the same function.

| Limit | Reason |
|---|---|
| Not where prefix ordinals select the team | An ordinal has no meaning in another group, and the identity's hash would let a prefix choose its team. |
| Such a newcomer usually needs two handshakes | Its probe does not show the placement hash. |
| Those that join before the hosts have published, about 1.5 s, stay where they land | |
| A takeover at the host ends the rule for its teams | The list is not replicated. |

A first version let a moved team give up members only while it was nearly full. A team that had to open beside it then stayed at 3 members. It now shares them once the pool exceeds its moved teams' capacity.

## What remains
On healthy hosts the slowest expulsions took 3.3 to 4.2 s. That fits a member that misses all six bulletins: the confirmation, the retry after 2.3 s, and a loss. It was not traced.
A ping at each gap in the bulletins would cut about 0.7 s by estimate, and was not built. On saturated edges, single members of teams that had not moved took 5 to 7 s.
