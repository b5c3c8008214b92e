# Which etcd cluster is the store

## Problem

One of three members returned with an empty disk and without its peer list. It was a healthy cluster of one, and the client used the
first endpoint that answered. `proofcast bans list` printed nothing, restarted splitters admitted the forger, and the epoch counter
was 0, while the other two members held a quorum and the ban.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Pin the cluster ID, in the config or on disk | A replaced cluster has a new ID and must keep working. A new host and the `bans` commands have no pinned ID. `--force-new-cluster` keeps the ID. |
| Read all clusters and merge the bans | Two epoch counters cannot be merged into unique values. |
| Require a majority of the URL's endpoints | Safe, but it refuses etcd's own disaster recovery on one member, and a healthy cluster of five whose URL lists three with two of them down. |
| A majority, and without one a ranking by data and size | Chosen. [The store page](../docs/store.md#etcd) has the rules. |

A cluster's identity is its ID and its member list. All endpoints are asked at once, and the selection ends at the first majority,
so a hanging member costs nothing. It is repeated after any failure and every 5 s, and a response counts only if it has the cluster ID
and Raft term under which its endpoint was selected. A URL with one endpoint skips all of this.

The probe first runs without credentials. A member that returns empty has authentication disabled, and a member without a leader cannot issue a token.

## Measurements

Three etcd 3.4.23 members with authentication, `dev` profile, load average about 10 on 2 cores, one run of `proofcast bans list`:

| Condition | Result | Time |
|---|---|---|
| Healthy | 1 of 1 bans | 0.45 s |
| The first member is paused | 1 of 1 | 0.37 s |
| The first member is an empty cluster | 1 of 1, and a warning that names it | 0.52 s |
| The same, and the other two are paused | Exit status 1, with the reason | 2.04 s |

## A wrong guess

The first test of `--force-new-cluster` got a repeated epoch. I blamed the cached selection, which then checked only the cluster ID,
and added the Raft term. The next run showed something else: the other two members had exited. A member that is started with that flag
treats its former peers as removed, and they stop once they reach it. It then is the only cluster left, so the client is right to use it.
The term check stays, for a member that its former peers cannot reach, and the test now arranges that with another peer port.

## What remains undecidable

- A lone member with old data, while all others are unreachable, looks exactly like a disaster recovery, and is used.
- With two endpoints in the URL, an empty cluster beside one unreachable endpoint looks like a new deployment, and is used.

Running splitters write their bans and epochs to whichever cluster they use, and to the better one within 5 s of its return.

## LOSS-9 stays open

Found by reading. Each case above has the same endpoints, member lists and keys as a documented procedure that must work, so no client can separate them. A pinned cluster ID
does not either, because `--force-new-cluster` keeps it. One endpoint offers nothing to compare.

The effect is now that of a restore. A splitter with its disk enforces its archived bans from its start, reserves above its spooled epoch, and writes both to the cluster.
What remains is a host with an empty disk, or a command, that reads the stray member before any such splitter has. `stray_member_with_old_data_is_not_selected_while_its_cluster_is_unreachable` is expected to fail.
