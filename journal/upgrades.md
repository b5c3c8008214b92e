# Upgrading the sites of three earlier builds

A model developer built commits 1a85bcc, 110aa1e and 2dee207, and ran a site of each as real processes, once on SQLite and once on etcd.

**The site.** Two splitters with HS256 tickets, three viewers, a monitor certificate and two banned forgers. With the two later builds also a pardon,
a revoked splitter key, an ended match with its report, and a third ban that was made in a store outage and was only in the spools.
Every splitter was stopped and started with the new build. A site of 2dee207 was also upgraded one splitter at a time.

| Check after the upgrade | Result in all eight runs |
|---|---|
| Every entry of `bans list --json` and every field of the report is unchanged, and the spooled ban is stored | Passed |
| Exported proofs have the same bytes, and verify | Passed |
| Banned keys and accounts are refused, and the pardoned account plays | Passed |
| The link, keys, config and monitor certificate work unchanged, and the revoked key does not | Passed |
| Epochs rise, and a takeover loses and repeats no packet | Passed |
| Viewers of 2dee207 lose no packet in the rolling upgrade | Passed |
| After the store is then deleted, the bans, pardons and proofs return from the spools | Passed |
| So does the earlier build's report | **No**, in the six runs that have one. Only the new build spools reports. The changelog says to keep the backup. |

Viewers of the two older builds exit with "the splitter speaks protocol version 3; install a matching release".
`etcd_v1_store_bumped_without_pardon.py` passes with both triggers: the schema stays at version 1, and a rollback to 1a85bcc starts.

A first attempt with four sites at once on 2 busy cores failed in its setup, before any upgrade, because the unoptimized earlier builds were starved.
All ten runs were repeated on an idle 32-core machine, with the same results.

# Upgrading to 0.3.0

The sites were of 0.2.0 (8d62bb2) and of 1a85bcc, as real processes, each on SQLite and on etcd.

**The site.** Two groups of two splitters, with HS256 tickets, eight viewers, a monitor and two banned forgers. With 0.2.0 each host had its own spool, and there were also a pardon,
a revoked monitor, an ended match, and a third ban from a store outage, after which every splitter was killed. With 0.2.0 each store ran once more with the second group turned into an edge.

| Check after the upgrade | Result |
|---|---|
| Bans, proofs and the report are unchanged, and the spooled ban is stored | Passed |
| The config, keys, link and monitor certificate work. Banned keys and accounts and the revoked monitor are refused, and the pardoned account plays. | Passed |
| Every field of the status, the ban page and the report keeps its type, and every metric its name and label names | Passed. An edge's `feed_idle_ms` is `null`. |
| The epoch rises, and the output is byte-exact across a takeover | Passed |
| Running viewers of the old build exit with the version message | **Failed** for 8 of 9 viewers of 0.2.0, and passed after the fix below |
| After the store is then deleted, bans, proofs and the report return from the spools (0.2.0 only) | Passed, but an edge does not write back the reports that it spooled as a core node. The changelog says to keep the backup. |

**The silent viewers.** A new viewer of 0.2.0 was refused properly, and so was one that played, with or without a ticket. The eight had started just before `match start` took effect,
so they held a waiting pass, and version 3 sends that join under another message tag. The splitter read the version only after tag 0, and closed the connection. They retried for good,
with "no splitter has answered yet". An upgrade happens between matches, when every ticketed viewer holds such a pass.

**Fixtures.** No test had a file of 0.2.0's own formats, or a block that a release had served. `crates/proofcast/tests/fixtures/` now has whole sites of 0.2.0 and 0.3.0 on both stores.
They are archives because a spooled revocation's path has over 260 characters, which is too long for a default checkout on Windows.
The proofs of the ladder's site showed that the independent checker rejected every rendition above the lowest.
An encrypted block of 0.2.0 does not open in 0.3.0. It is a cache's copy of live media, and no viewer that can join holds its key.
