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

Which of these delayed the single expulsions by 8 to 10 s was not traced. `sim` has no such delay, because its hosts are not saturated.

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

The checker counted a ban as wrongful if any host had it without a proof, but a core node sends an edge only the key of a ban that stays unconfirmed. It now requires one valid proof, and no invalid one.
