# Failover across machines

## Question
On one machine, power loss is a SIGSTOP, a partition is a filter in our own code, and the MTU is loopback's. Do failover,
bans and delivery hold with real power loss, real partitions, etcd on separate disks and an MTU of 1,500?

## Run
Five virtual machines, the fewest that separate the failures: splitter + etcd, standby + etcd, etcd, and two for the audience.
match_night was cut to 100 members (20 hostile) and 70 s, with `lab source`, `lab swarm` and `lab check`. One run.

| At | Fault | Result |
|---|---|---|
| 29 to 39 s | The splitter's host is cut off from both other servers | No takeover, no missed chunk. Bans went on and were stored afterwards. |
| 53 s | That host is cut off from everyone and loses power, with its etcd member | The standby's chunks arrived after 637 ms, and none was missed. |

Error-free seconds were 100% and p99 latency 485 ms. All 32 bans in the two splitters' logs were in the surviving etcd, with
proofs that pass `verify-proof`. The verdict was `partial`: the histories were checked after the store was gone, so the expulsion
metrics were not computed.

## Noticed
A store call on the cut-off host failed only after about 10 s, having waited for each endpoint in turn. Expulsions do not wait for it.
