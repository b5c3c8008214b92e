# One path for durable records

## Problem

Four fault sequences lost state on real processes. Each kind of record had its own route between the group, the disk and the store, and each route lacked a different part.

| Record | Sent to the group | Spooled | Written back if learned from the group | Sequence that lost it |
|---|---|---|---|---|
| Ban | Yes, but dropped by a process with another key until it had read the store | Yes | Yes | The standby restarts in an outage, a forger is banned, and the active host is lost. |
| Revocation | No | No | No | The standby restarts in an outage, the active splitter crashes, and the store returns empty. |
| Match state | In heartbeats | No | No | The same. `match end` then ended the wrong match and reported success. |
| Highest epoch | In heartbeats | Only at an own reservation | No | A process uses another's range, both stop, and the store is restored. One block URL got two bodies. |

3,000 random schedules had found none of them. They never restarted a standby, had no revocations or matches, and kept one host able to serve.
The simulator's store client also lacked the code for revocations, matches and spooled epochs, because that was in the driver's thread.

## Design

`RecordSet` in the state machine takes a `DurableRecord` from any source. If the record is new, the set applies it, announces it to the group, and passes it to the driver.
The driver gives it to the `Spool` and the `Synchronizer`, whatever its kind. The simulator runs the same synchronizer.

| Question | Option | Verdict |
|---|---|---|
| Layout in the store | One log for all kinds | Rejected. It needs a new schema, and the epoch counter needs compare-and-swap anyway. |
| | The existing tables, behind `Record::write_to` and `read_state_records` | Chosen. Nothing is migrated. |
| Layout in the spool | A line format for all kinds | Rejected. A file of bans is removed after its commit, and the other records must stay, so files would need rewriting. |
| | An empty file named after each state record | Chosen. It extends the epoch's format, and a name cannot be torn. |
| Bans from the store's log | Spool them too | Not built. It is a second store of up to gigabytes, and a backup covers the case. |
| The highest epoch | The cluster reports each range that it hears of | Not needed. The process that reserves a range gets the record from its synchronizer, and announces it. |

## A sender that may be revoked

Before its first read of the store, a process cannot know whether another key was revoked while it was down.

| Option | Verdict |
|---|---|
| Drop the sender's messages | This was the first loss above. |
| Trust every certified key | Rejected. A thief who redials constantly would win the race at each start of a new host. One record with epoch 2^32 - 1 would end the stream for good. |
| Hold everything until the store answers | Rejected. A revocation from an honest process must take effect at once, and a proof should not depend on its sender. |
| Accept what proves itself, and hold the rest | Chosen. |

A proof names no account, so the identity is banned at once and the account after the read. Such a peer can be listed twice.
One risk remains. A thief's own proof passes at a host whose spool lacks the revocation, until that host hears the store or an honest process.

I first kept the held records only in memory, and guessed that their loss needed too many faults to matter. `lab faults --kind outage` lost them in 2 of its first 40 schedules,
seeds 20 and 27: a replaced host restarted once more, after the active host and the store had lost their disks. The spool now keeps the held records with their senders' keys, in a file that never goes to the store.

## Reports

Reading the code suggested three more faults, and a test confirmed each before its fix.

| Fault | Test before the fix | Fix |
|---|---|---|
| With tickets and several groups, a proof against a non-member was discarded, so that its ban would not omit the account. | 0 of 1 bans | The condition was obsolete. The group that knows the account already extends a ban to it. |
| A reporter's queued proofs were dropped when it left. | 0 of 40 bans | They stay queued, up to 4,096 for all departed reporters. |
| Each `Superseded` message cost two signature checks, and only each member's 100 messages a second limited them. | 11 members caused 1,100 verifications in 2 s | One fair budget of 100 a second. |

The other signature checks that members cause were bounded already: proofs and accusations at 24 a tick, and tickets by the driver's time budget for joins.
A manifest in a liveness reply is checked only for a probed voter, which is 800 a second at most. I left those out of the shared budget:
a voter is a heavy user, so a flood could have displaced the honest replies that veto a takeover.

## Tests that the delivery rewrite had dropped

Three properties had lost their tests, and hold in today's code: a banned account gets no block key, a reused slot inherits nothing, and no fallback priority exhausts a higher one.
The quota test's flood bound had gone from 102 to 112. A flood of one request per content is served for `burst / (1 - quota)` requests. That is 100 / 0.975 = 102.6 at the old test's quota of 2.5%,
and 100 / 0.9 = 111.1 at the new test's 10%. So the change followed from the quota, but the bound was one too high and had no lower side. It is now 110 to 111.
