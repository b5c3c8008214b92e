# Whose outage is it?

**Problem.** A viewer counts an errored second about 2 s after its media was due, and reports it with a later ping. By then the error has often made it leave: its team has moved to another group,
or it has switched down. The receiver counted the report as its own, so a lost group showed 100% and its host showed the outage. Figures by rendition had the same fault, and existed for one group only.

| Option | Outcome |
|---|---|
| The host charges a moved team's first seconds to the group in its token | Not built. A viewer that joins again has no token, and switches are not covered. |
| A report names the address of the earlier splitter | Not built. A viewer's view of an address differs behind NAT64 and gateways. |
| Each pong has a 4-byte hash of its group's name. The viewer labels each second with the group and rendition of its start, and a report covers one label. **Chosen.** | 4 bytes a pong and 6 a ping. |

Shards keep no totals. They pass increases by team, label and path with each status, and the coordinator resolves the names. A hash that is not in the directory counts for the receiving group, so hostile viewers
cannot add entries. They can blame any known group, as they could always blame their own. So can an edge.

The region is that of the team, not of the group, so a region's audience stays its own while another hosts it. Renditions and regions are stored side by side and not as their product: 6 + 3 rows a sample instead of 18.
Report format 3 appends them to format 2. In Prometheus every other group has its `former_group` series from the start, because `rate` misses a series' first value.

**Check.** A real site had a core, 39 edge groups in three regions, three renditions and 36 viewers. One edge was killed while its four viewers were frozen for 5 s, and the store was locked. The report gave that group
all 20 errored seconds, and the other 39 none. Screenshots of that run showed a ratio of the match that stayed at 100% while the store was down, and a dip in the last point of a running match. Both are now left out.

The old alert rules fired on every edge for its missing feed, took an isolated edge for a full store, and counted failovers by the epoch, which a takeover no longer changes. The systemd unit could start neither an edge nor a ladder.

**Not fixed.** Labels do not stop a report from counting twice when all its acknowledgements are lost, nor the loss of a crashed process's last second; see bugs/unverifiable-playback-reports.md.
Interpolating a chunk's time within its block was tried against the extra second of a gap (`four_gaps_are_reported_to_within_one_second`). It left 144 reported seconds against 120 true ones, and was dropped.

**A mistake.** The larger ping and pong rerolled the seeded simulations, and landed before those had run. Three tests flipped to failing and two expected failures to passing. Over 20 run seeds, the schedule of
`cache_outage_spares_the_viewers_that_do_not_use_the_cache` failed 10 times before and 8 times after, and takeover schedule 381 twice both before and after.
