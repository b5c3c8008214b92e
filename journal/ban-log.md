# The ban log: loading 1,000,000 bans and detecting a restore

## Problem

A splitter must load 1,000,000 bans in under 10 s, follow new ones, and notice that the store was
restored from a backup, even if the store has grown past the reader's position since.

## Layout in etcd

Both layouts were read from the same filled store (etcd 3.4.23, one member, 2 cores at load average
6), 16,384 bans per request, alternately, three times each.

| Layout | Response | Wall time | etcd CPU | All 61 pages, extrapolated |
|---|---|---|---|---|
| One key per ban, `keys_only` with `limit`, from the middle of the range | 5.8 MB | 1.6-3.2 s | 0.57-0.87 s | 35-53 s of CPU |
| 128 bans per value, range with an exact end | 1.8 MB | 17-56 ms | 0-0.02 s | about 1 s of CPU |

So the log is packed into segments. One key per ban remains for the proof and for idempotence. The
cost is on the write side: an append takes up to three round trips, rewrites the last segment (up to
10 kB), and conflicts with concurrent appends. One commit took a median of 29 to 75 ms.

The whole load took 9.5-10.8 s right after the fill, at load average 8.5 and lowered priority, which
misses the target. Two later series at load average 6 took 3.4-7.3 s and 3.9-6.5 s. Each of those
series (four loads and 84 small operations) used 4.3 s of client CPU and 7.2-8.5 s of etcd CPU, so a
load costs about 3 s of CPU and the rest was waiting for a core. That is nearly twice the etcd CPU
that the single pages predict; the cause was not examined. No idle machine or release build was timed.

Filling took 1,026 s in etcd and 129 s in SQLite, so writing 1,000,000 bans back to a wiped etcd takes
minutes. After the fill etcd held 5.5 GiB of anonymous memory, and its file of 2.21 GB was above the
default quota.

## Detecting a restore

Only the last option was built.

| Option | Verdict |
|---|---|
| Entry count or etcd revision | Repeats once the restored store grows. |
| A random generation identifier | The backup contains it, so it detects only a wipe. |
| Compare the last entry read | Write-back can put that ban at its old index after different predecessors. The contract suite does this. |
| A checksum chained through all entries | Needs no randomness, costs 8 bytes per ban, and is implemented once for all backends. |

The checksum leaves three gaps:

1. A restore between a commit and the next read leaves the cursor valid. A written ban therefore
   stays unverified until the process has read it from the log.
2. After a wipe, a process without the proofs rebuilds an identical log, and one that has them
   would notice nothing. The checksum therefore covers whether an entry came with its proof.
3. A proof that is added later does not change the log, so a restore can undo it unseen. I judged
   this too rare to handle. That was wrong: seed 351 of 1,000 random fault schedules lost a proof.
   A process now rechecks, 100 per run, the late proofs that it holds, and the unchanged test passes.

A ban is unique by `(peer_id, account)`. With `peer_id` alone, a group that bans a stranger first
would mask the account ban from the group that admitted the peer.

## Where the load's time and memory go

The etcd load had missed its 10 s once, and 10,000,000 bans in SQLite took 14 s and 1.8 GiB. The machine was
again busy (load average up to 32 on 2 cores), so this time CPU was measured, from launch to `/healthz`.

The etcd load needs 3.6 to 3.9 s of CPU, 1.1 s of it etcd's. The old release build took 6.3 to 10.5 s of wall time
for a constant 3.6 to 3.8 s of CPU, so the miss was contention for cores. Nothing in the etcd client was changed.

`perf` on a release build with 1,000,000 bans in SQLite found no single bottleneck:

| Share of CPU | Where |
|---|---|
| 20% | The replica's ordered hash map: lookup, insertion and rehashing |
| 12% | The state machine's hash set |
| 8% | The state machine's search for a member with each ban's key |
| about 12% | SQLite's virtual machine and the column reads |

The map also held most of the memory, at 96 bytes an entry with or without an account. It became rows of
48 bytes, a separate list of accounts, and a hash table of 32-bit hashes and indices. Three alternating runs each,
`dev` profile, 1,000,000 bans:

| | Ordered map | Packed table |
|---|---|---|
| SQLite, no accounts: CPU | 2.10-2.47 s | 2.06-2.20 s |
| Peak memory | 279-285 MiB | 233-238 MiB |
| etcd, with accounts: the splitter's CPU | 2.79-2.84 s | 2.54-2.72 s |
| Peak memory | 343-355 MiB | 313-322 MiB |

That is 49 bytes a ban, and a gain in time that is near the noise. 10,000,000 bans were not measured again,
and should still take over 10 s.

Not built: a replica with no index. Log entries are unique, so the load needs none, but each new ban would
then scan every row. Sharing one set with the state machine would put a lock into the code that has no I/O.

In `bans list --json`, the two largest items were the kernel waking the pipe's reader (18%). A 64 KiB buffer in
place of 8 KiB took system time from 0.41-0.57 s to 0.35-0.40 s for 1,000,000 bans. User time stays near 0.9 s.
