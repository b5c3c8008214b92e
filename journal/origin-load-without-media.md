# The origins' load does not grow with the audience

**Problem.** Between matches every origin answers 404, which nginx does not store. So each waiting viewer's poll, 2.5 a second, asked every origin twice. Any failing block or lineage behaved the same way.

| Option | Verdict |
|---|---|
| Viewers stop polling once a splitter has refused them | Not enough. Viewers that reach only the cache must poll, and an outage has the same effect. |
| An origin serves a signed "no match" document | Not enough. It covers one state, and no dead origin. |
| nginx stores errors | Rejected. Its shortest validity is one to two seconds, which is a block's whole deadline. A time in the key would fetch a block again for each such time. |
| nginx limits the requests for each key that pass to the origins | **Chosen.** It needs no knowledge of the state, and stores nothing that could outlast the failure. |

With 20 viewers and 40 origins, the origins got 156 requests a second with the limit alone, and 117 to 133 once viewers also backed off. The viewers' polls would cause about 3,900 (computed).

**Wrong guess.** Waiting requests must not be refused, so I gave them one more second before the limit. Requests then waited that much longer behind one for a paused origin, and a cache viewer's gap in a takeover
reached 3.08 s. With the former total wait, the longest gap of three takeovers was 2.05 to 3.12 s in 12 runs, against 2.05 to 2.84 s in 8 runs with the former configuration. A lineage's live document now has three keys a second, so a poll
waits for no earlier one: 2.04 to 2.55 s in 10 runs. All runs were on a busy machine.

**Viewers** keep their fast polls for 6 s after their last block, because a takeover or a move depends on them. The cost of the backoff is that a viewer without a splitter starts a match up to 3 s late.
