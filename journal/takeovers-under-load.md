# Takeovers under load

## Problem
With 500 viewers on a 25 Mb/s uplink, two live splitters replaced each other 6 times in one scenario and 61 times in another. Both kinds
of evidence fail together on a full uplink. Heartbeats share one TCP connection, so one loss stalls them all. And a manifest proved life
only at its seal time, so any queue above about 200 ms looked like a crash. Each takeover then adds reconnections and a snapshot.

| Option | Verdict |
|---|---|
| A longer timeout | It would have to exceed the 1 s egress queue, and every failover would pay it. Not built. |
| A timeout that adapts to recent delays | It has no history at the onset of load, and slows a real failover under load. Not built. |
| Viewers report when they last heard the splitter | Unverifiable, so one liar delays every takeover. Not built. |
| A signed time in every pong, which viewers pass on | A sample of 32 gets too few pongs in 350 ms. Not built. |
| Count silence from a manifest's arrival at a viewer | Chosen. It handles any steady queue, also during a partition, but not loss. |
| Repeat the heartbeat as a datagram | Chosen. It costs 14 kb/s per standby, bypasses the egress queue, and at 50% loss ten in a row fail once in 1,000. |

A manifest counts as just arrived only if the same viewer lacked it in its previous reply and no viewer has shown a newer one. After a
crash, the first round of replies shows the last manifest, so failover is no slower. Colluders that hold manifests which no sampled honest
viewer has can delay a takeover by 1.5 s at most.

The beacon's key comes from the epoch key and the standby's key. A key from the placement secret would be simpler, but a revoked splitter
knows that secret, and could then prevent every takeover.

## Result
One simulated run each of `vdsl_starve_and_lie`, scaled to 120 viewers and 24 s, with a splitter uplink of 4.4 Mb/s: 29 takeovers before,
and none after. That uplink cannot carry the stream in either build. The two changes were measured only together. At 7 Mb/s and 100
viewers, neither build took over. The median failover of 12 random schedules was 600 ms.

## Left
A splitter whose thread does not run for 430 ms sends nothing, and is replaced like a paused one.
