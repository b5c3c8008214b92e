# Feeds that are not copies

## Problem
The timeline was tested with two copies of one stream. Runs with stray senders, separate encoders and three splitters showed five faults.

| Fault | Cause |
|---|---|
| A second programme at a standby's port was played as repair | Between two feeds that had matched exactly, the one with more packets won without any sign of loss. |
| Two senders on one UDP port were interleaved | The input ignored the source address. |
| Viewers stayed on another encoder after a 0.8 s stall | Nothing led from a locked feed back to an unlocked one. |
| A standby with another encoder took over although an exact copy existed | Both had the same rank, and the successor switched to its own feed before any report could arrive. |
| With three feeds, a handover lost 7 to 21 packets | The sealer gave up on inherited payloads once any feed had passed them. With three, that feed is not the own one, and the request for them was waiting for its retry. |

## Packets that only a standby has
| Option | Verdict |
|---|---|
| Repair only at a counter error of the own feed | Loses the repair of padding, of audio whose loss shows late, and of 16 packets inside a burst. Not built. |
| Drop the standby's packets of unknown PIDs | The other programme's PAT, SDT and padding have known PIDs. Not built. |
| Make such a feed lose its lock | A standby with one extra table would take over without a position. Not built. |
| Reject the whole run up to the next common anchor if it has an unknown PID or breaks the standby's counters | Chosen. It adds about 2 bytes to each summary. For 1 s after any surplus, that feed repairs only visible losses. |

The cost: a lost datagram that holds the very first packet of a PID is not repaired. Viewers count that loss.

## Two UDP senders
A restarted encoder has a new port, so a fixed sender would end the broadcast, and a plain timeout would lose the first 400 ms of each
restart. The input holds the newcomer's datagrams instead, until the current sender either sends again or times out. A timeout alone would
also leave a stray sender in place after one stall of the encoder, so the sender that has delivered more is selected again.

## Returning to the own feed
A substitute that has never matched may be a leading copy that has just started, and a return would then rewind the stream. So both feeds
must have run 8 s ago, and must not lock to each other. The first test for "has recovered" looked for a packet in each 500 ms, which a
0.8 s stall passes; it returned 200 ms after the stall. Windows of 250 ms fixed that.

A change of source is now a boundary in the timeline. Without it, the former substitute's standby kept its lock and ranked as an exact copy.

## Two successors
A process that had just started added one rank delay, and the other standby counted it as better, so both waited 150 ms. The uptime is now
part of the order that both compute from the heartbeats. For a handover even that is unnecessary: the active splitter lives, so it names
the successor. After a crash, two standbys can still disagree for one heartbeat interval after a rank changes. The lower epoch then steps down.
