# Viewers that pull most of the stream

## Problem
With a quarter of the team behind symmetric NATs and no attacker, those viewers got 24% of their chunks on time while the splitter
idled. `match_night_hard_nat.toml` had hidden it, probably because its 100 attackers have public addresses and mostly serve repair.

| Cause | Change | Rejected |
|---|---|---|
| The few reachable members served 3 Mb/s each, a cap chosen against floods | A second budget of 15 Mb/s for members seen at an address outside the roster | One larger cap, which every flood would use in full. An attacker can still pose as such a member and take 30% of an uplink. |
| The splitter fed only viewers that reached nobody | A viewer asks for a direct feed when a block is far from complete after 40% of the deadline | Deciding by the count of reachable members, which lags a partition by 32 s and counts withholders |
| A window of 100 chunks, filled with duplicate requests for the block about to be skipped | The window follows the round trip and the stream rate. Large deficits are requested once. | |
| Repair overflowed a 4.5 Mb/s downlink | A partial reply shrinks the window | Shrinking on timeouts, which a withholder causes at will |

The first three together took `symmetric_nat_quarter` and `hard_nat_failover` (0.68) to 1. They were not measured singly. With the
fourth and the changes of judging-turns.md, `narrow_downlinks` went from 0.974 to 1.

## Wrong turns
- The first trigger also fired for a whole team after a defection. Directly fed members sent no receipts, so only monitors were
  left as witnesses, and the withholders were promoted again. A member that relays now stays in the mesh and in the sample, and its
  direct feed has the lowest claim on the budget.
- One late block was enough, and the offload of `match_night.toml` fell to 0.9908. Four blocks without bursts restored 0.9917.

## Short router queues
With 20 ms queues, the longest calibration train overflowed, its ping was lost, and calibration restarted for ever. Such members
seem to have stayed unmeasured, and the offload was 0.82 to 0.91. The shorter train's result now stands, and a lost sample lowers the
target queue delay: 0.988.
