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
