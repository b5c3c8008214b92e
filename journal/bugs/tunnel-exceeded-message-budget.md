# A viewer without UDP or peers exceeded its splitter's limits

Found by model testers: `tunnel_exceeds_message_budget` (70% skipped at 12 Mb/s), `tunnel_never_recovers_from_stall` (40% for good at 6 Mb/s), `tab_without_peers_high_rate`, and the lead that a small `block_chunk_count` does the same.

**Invariant.** An honest viewer stays within every limit that is set on it, at every bitrate and block size. What rises under stress falls again.

| Cause | Fix |
|---|---|
| Each block was divided among all connections, and the splitter drops signals beyond 100 a second. | `RequestBudget` allows 80 a second, and its last 40 each cover a whole block. The splitter budgets requests apart from pings and reports, with a burst that covers a stall. |
| Every timeout added a connection for good, which halved the request size. | `ConnectionPolicy` adds one only while others deliver, and removes one every 5 s. |
| Blocks of 4 chunks at 20 Mb/s come 475 times a second. Requests, the lookahead, receipts and block keys all assume 40. | The sealer lets small blocks grow. Nothing changes at the default size. |
| Nothing kept a connection below the 256 KiB at which the splitter closes it. | At most 180 chunks are outstanding on one. |
| A reply completed the oldest request on any connection, so a stalled connection looked idle. | A reply is matched on its own connection. |
| On a full link every request timed out and was repeated, which kept it full. | A repetition goes only to a connection that is not late. |
| Six parallel fetches carry 14 Mb/s at a round trip of 210 ms. | The splitter supplies the blocks for which no fetch is free. |

A higher limit alone would have left the other six causes.

**Tests.** `viewer_limits.rs`, and `count_rises_only_while_a_connection_delivers_and_falls_again`. They were not run without the fix. A scenario like theirs had 4% on time and 15,573 dropped signals on the old build. Of 495 wider random schedules, none had a dropped signal.

**MISS-1 stays open.** With these fixes alone, `match_night_hard_nat` passed at full size on seeds 1, 2 and 3, where the worst viewers missed chunks only around the takeover. Together with the splitter's reservations it fails on four of the fresh seeds 8100 to 8104: `fixed_wireless_udp_blocked` or `rural_dsl_udp_blocked` has 98.8% to 98.9% on time. Neither build ran on the other's seeds, so the cause is not known. A slow recovery from the takeover on a full uplink is likely. Six viewers on its lossiest link had 92 dropped signals before, and have none. `viewer_without_udp_plays_on_a_lossy_link` checks that.

**Cost.** A member may send twice as many signals in all. Small blocks are larger than configured at high rates.

**Left.** With a cache at a round trip of 210 ms, 2 of 135 schedules had only 91% and 95% on time from 4 s after a splitter fault. They have no test.
