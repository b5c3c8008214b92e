# The switch between renditions

## Problem
A viewer must change renditions within its session, and skip or repeat no frame. Positions and block numbers differ between renditions.

## Design
The viewer stops its output before a keyframe (`playout/switch_gate.rs`), and sends that keyframe's presentation time. The splitter finds the block with that keyframe in
the other rendition's archive, and moves the member. The viewer replaces its whole `MediaPipeline`, and keeps only the totals and the gate. The gate checks the keyframe's time
again, so a wrong answer costs a gap and never a repeat. Output pauses for a round trip and one fetch, as at a join, which the player's buffer covers.

| Rejected | Why |
|---|---|
| A second pipeline and team until the keyframe | A down-switch happens when the downlink is short, and this would add a second stream to it. A member in two teams also breaks the records, the takeover and the move token. |
| The splitter names the keyframe in advance | It does not know when the next one comes, or how far the viewer has played. |
| A keyframe flag in the manifest | It would change the format of proofs. The first packets of a block show the same. |
| The startup header in the answer | It can exceed a message of the control stream, and a running player needs parameter sets in the stream anyway. |

Datagrams of the old rendition fail their MAC, because that covers the digest and so the stream. No datagram with media names its rendition.
A pong does: its block number would otherwise make the viewer accuse honest relays. That also repairs a takeover during a switch, where the standby's record can have either rendition.

Down-switches have no budget, since their viewers cannot wait. Up-switches share the team's budget for moves, which therefore bounds a member that alternates.
Members that have risen within 15 s get at most three quarters of it. A rendition opens no second team with an index that a lower one without a team needs.

## A repeated interval
A run across machines had 120 invalid chunks, which is one keyframe interval of the lowest rendition. `lab faults --kind ladder` reproduced that in 5 of 150 schedules.
A late viewer had skipped a keyframe's first chunk and played others of it. Those hold no frame's start, so the gate still named the frame before, and accepted that keyframe in the new rendition.

The gate now notes the block of such packets, and accepts only a keyframe that was produced later. On the local clock that left 2 of the 5: a new rendition's clock comes from an answer that has waited
in the full downlink, and was 0.5 to 1.1 s late. So it compares the sealer's times within an epoch. It also no longer stays closed before a keyframe that a new epoch's overlapping block has played,
which was found by reading. After both, 500 schedules played no invalid chunk. One had an expulsion of 5,016 ms (seed 112).

## A sealer's loss during a switch
The answer to a switch can name the next block, which a sealer that stops then never seals. The new playout has no position, so it waited out its 3 s of grace before it entered the successor's epoch.
It now enters that as soon as a block there has the awaited keyframe. On real processes the stall of 3.1 s came in the second attempt before, and in none of 35 after.
`next_rendition_starts_at_once_if_its_keyframe_is_in_a_successors_epoch` replaces the script of that bug.

Rejected: treating the first played packets as the rest of an unknown keyframe. A stream without presentation times then stalled for 12 s at every switch.

## Measured
`final.toml`, seed 1, in `sim`: 714 viewers, 135 attackers, four renditions, and every viewer at its limit. No invalid chunk was played, no number was reused, and no expulsion was missed or wrongful.
It fails on delivery, with 48% error-free seconds, for two reasons:

- The two core groups, 120 ms apart, took the sealing from each other about 80 times between the first joins and the loss of one at 80 s. Every class suffered from that.
  It needs no ladder, only a congested link between the cores: 100 viewers with `regions.1.transit_kbps=70000` reproduce it within 20 s, as does the expected failure
  `congested_link_between_core_groups_rarely_changes_the_epoch`. With 200 viewers, no attackers and the full link, it did not occur, and every television was error-free for 4 s after the warmup.
- Cellular viewers stay at a rendition above their downlink (0.05% to 14% error-free), because nothing switches them yet.

[The viewer's choice of a rendition](rate-control.md) has later figures, and what remains.
