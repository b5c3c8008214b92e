# Attacking our own design

## How attackers are built

The lab needs every scenario behavior, in virtual time and on sockets, with no attack branch in the
honest code. Two options were rejected without building them: a second viewer implementation would
drift from the real one, and rewriting sealed datagrams would need every pairwise key twice. `Attacker`
instead sits between `Viewer::poll_message` and `Viewer::seal_message`. The honest pacer counts a withheld
message as sent, so a withholder keeps claiming a fast uplink with no extra code.

Attackers share only a read-only table of peers, because the simulator runs them on several threads and
the socket mode in several processes. That costs fidelity in two places. `replay` of `proofs` cannot see
a real report, so it replays a valid proof against a throwaway key. `other_team_messages` replays the
own team's datagrams, which differ from another team's only in their link keys.

`misreport` applies all its modes at once. Rotating them would inflate only every other ping, which is
a weaker attack.

## Faults found by reading the protocol

Each of the first five has a test that failed before its fix, on 12 viewers (70 for the sample).

| Fault | Before the fix | Fix |
|---|---|---|
| One replay window covered all splitters, but each numbers its signals from 1 | 1.5 s after a power loss, playback had not resumed | No window for splitters' signals. A window per process would need a sender field, and another rule for restarts. |
| Receipts were ranked by all their bits, unsent chunks included | 4 liars caused 12 demotions in 6 s | Count only assigned bursts |
| A genuine manifest under a spare copy index counted as a late burst | After 8 s of that from one sender, a starved viewer asked for no repair within 550 ms | Only issued copy indices count |
| The receipt sample was drawn at join, and a pong reveals the draw | 56 pongs told 10 new members that they were sampled. Rejoining until sampled would give 20% liars a majority. | The first draw is one period after the join, and silent members' receipts are ignored |
| A duplicated turn was relayed again | 22 datagrams for 11 teammates | Remember recent turns |
| A rederived peer link restarted its sequence below the peer's window | Not measured | Start above every dropped link |

## Faults found by seeded mutation

Mutated messages are sealed under valid MACs, so they reach the state machines. Members' messages caused
no panic in 30 seeds. Trusted parties' messages caused two: a welcome whose block gap is a multiple of 2^32
divided by zero (seed 4), and a replication sequence of 2^64 - 1 overflowed (seed 6). The default was raised
from 4 seeds to 8 to keep both; 40 pass.

A wrong guess: the first corpus was recorded with the same epoch keys as the network under test, and
viewers then lagged or skipped. That looked like a finding, but the "attacker" held validly signed
manifests and certificates from the future. The corpus now has its own epoch keys, and `Superseded`
signals for epochs that have not begun are filtered.

## Fuzzing

libFuzzer ran 40 s per target on a loaded 2-core machine and found nothing. That is a smoke test, not a campaign.

| Target | Inputs |
|---|---|
| `control_message` | 5,059,626 |
| `datagram` | 3,880,311 |
| `mpeg_ts` | 77,063 |
| `proof` | 169,084 |
| `stream_link` | 287,426 |

## The attack scenarios

One run each (seed 1) in `sim`, with 150 viewers of which 30 attack, after the fixes above and the limits
on reports, rejoins and fallback claims. Every run passed, with `on_time_ratio` and
`error_free_second_ratio` of 1.000. The attacks cost latency and traffic instead.

| Scenario | Latency p99, ms | Upload ratio | Offload ratio | Demotions |
|---|---|---|---|---|
| `no_attack` | 366 | 1.05 | 0.992 | 3 |
| `concealed_forgery` | 381 | 1.10 | 0.987 | 22 |
| `fallback_drain` | 375 | 1.30 | 0.835 | 4 |
| `false_liveness` | 371 | 1.05 | 0.990 | 3 |
| `false_receipts` | 366 | 1.05 | 0.992 | 3 |
| `graded_delay` | 919 | 1.05 | 0.984 | 5 |
| `manifest_withholding` | 481 | 1.05 | 0.992 | 3 |
| `minority_withholding` | 626 | 1.33 | 0.990 | 34 |
| The same with `fraction = 0.35` | 599 | 1.09 | 0.991 | 3 |
| `repair_drain` | 455 | 1.84 | 0.985 | 4 |
| `repair_stalling` | 479 | 0.98 | 0.991 | 4 |
| `roster_churn` | 366 | 1.20 | 0.979 | 3 |

`fallback_drain` also has 10% honest viewers without UDP, whose feed is part of its offload figure.
Starving half of the honest viewers was expected to escape demotion, and did not; 0.35 does. The file
keeps 0.5, which does more damage. The 3 demotions without an attack were not investigated.
