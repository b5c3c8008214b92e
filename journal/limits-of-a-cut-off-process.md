# What a process cannot know without the store

These were found by reading, and stay open. In each, two runs give the process the same inputs and need opposite answers. Each has an expected failure that names it.

| Bug | The two runs | Why the other answer is worse |
|---|---|---|
| LOSS-5: a splitter wakes from a pause, reaches neither the store nor its group, and admits after 8 s | Its standby took over and banned someone, or the standby and the store are down | A stall of 250 ms counts as a pause, so the last host would stop admitting for the whole outage. A cut-off splitter that never paused has the same gap. |
| SEC-10: a proof under a revoked key bans a peer at a host that has not heard of the revocation | The key was revoked during the outage, or it was not | A running host must expel within 5 s. A starting one could hold the proof until it has read the store, but it may be the only host that can pass that ban to one that is catching up. |
| WRONG-18: `publish-revocation` misses a splitter that uses the key and is cut off or paused | That splitter will return, or it has crashed | A crashed splitter must not block a revocation, which `rotation` tests. The missed one stops when it returns, as it should. |
| HANG-7: a splitter that starts during an outage waits for its end | Another group or an earlier process has used the next epoch and made a ban, or none has | Serving would repeat chunk numbers and admit forgers. The process says what it waits for, and answers 503. |

The rest of HANG-7: a paused SQLite writer will finish its transaction, so its lock cannot be broken ([store backends](store-backends.md)). Takeovers in an outage are bounded because they are reserved in advance from 32 bits.

The rest of SEC-10 is by design: bans are permanent, and nothing is above the root key to revoke it.

A standby that reaches the store but not its active splitter could publish its own key there, which would narrow WRONG-18. That was not built.

## HANG-10

A store call on a cut-off host once took 10 s, because it tried each endpoint in turn. Endpoints are now asked at once, with a timeout of 2 s. By the code, the first failing call still tries each selected member
before that, which is 8 s for three, and later calls take 2 s. It was not measured again. Calls run on their own thread, and neither expulsion nor takeover waits for them.

## HANG-6

Start time and memory grow with the count of bans, because bans are permanent and a process must know all of them before it admits anyone. docs/store.md has the figures. It is a capacity limit, and nothing hangs.
An index on disk would be speed work. Compaction is left to etcd's own flag, because it affects every user of the cluster.
