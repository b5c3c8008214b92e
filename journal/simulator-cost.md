# What the simulator costs

## Problem

One simulated team took 3.8 cores as a mesh and 8.3 with bounded members, so the tests ran only teams of 20, and small teams had hidden two regressions.

## Changes

The figures are user CPU-seconds of release builds for `scenarios/short_match.toml` (500 members, 22 s), as it is and with `max_peer_count = 32`.
Each is one pair of runs side by side on a machine with a load of 60 on 32 cores, so a difference of 3% may be noise. Each pair printed identical reports.

| Change | Mesh | Bounded |
|---|---|---|
| Share identical signature checks and key agreements, in a table of 65,536 entries | 118 to 106 | 126 to 119 |
| Skip the blocks without news in `poll_announcements` (helps real viewers too) | 120 to 116 | 115 to 111 |
| 4 threads in place of 32 on a busy machine (`--jobs`; 12 s of `match_night.toml`, system time included) | 84 to 69 | |

Decoding a block now inverts a matrix of the missing shards only, and pads shards to the SIMD width. The inversion and the scalar tail were 4.5% of a bounded
team's profile, and no longer appear in it. That change was not timed by itself.

The table is direct-mapped and shared by all threads of a run, because a table for each thread would verify each manifest once a thread. It is attached to a thread
at run time, and not only by the `lab` feature: Cargo unifies features, so the released binary has that feature too, and a real viewer must not use the table.

## A wrong guess

Public-key work was 25% of a mesh's profile and 16% of a bounded team's, and I expected sharing to remove most of it. It left 20% and 12%. What remains
has no duplicate: each relay signs its own statement, only a turn's relay checks its signature, and a key agreement is shared by just two members.

Marking a signature as valid when the simulator *makes* it would remove most of the checks. It was not built, because no honest signature would then ever be verified.

## What stands in the way

The profile is flat. In a bounded team of 100, signing takes about 15%, the rest of the viewer's logic about 45%, hashes and MACs about 10%, and the simulator's own
queues and links about 12%. So the simulator becomes much cheaper only with the viewer: fewer `Block` signals, and fewer signatures.
