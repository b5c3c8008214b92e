# Failover

## Who decides that the splitter is dead
| Option | Verdict |
|---|---|
| A lease in the store | An etcd lease takes over 2 s to expire, and takeover would stop while the store is down. |
| Heartbeats alone | A cut between the servers makes two active splitters and a glitch. |
| A vote of viewers | A hostile majority could veto every takeover by claiming to hear the splitter. |
| Viewers show their newest signed manifest | Chosen. The evidence cannot be forged, and one honest viewer suffices. |

For silence to mean failure, the splitter seals an empty block every 170 ms while its feed stalls.

## Where to resume
Byte counts differ between two copies of a feed, so heartbeats carry a hash of the last block and the standby searches its own
buffer, once, at takeover. The first version resent only blocks younger than 100 ms, on the guess that older ones had left the
host. Random fault schedules showed that they may still need the splitter's repair, so it is 450 ms. Viewers drop the overlap by position.

## Reconnecting
A full roster for each of 500 viewers is 11.5 MB, a second of a 100 Mb/s uplink, just when the backlog needs it. Replicating a
roster log fails when the viewer has seen entries that the standby has not. So a resuming viewer sends one random revision number
per slot and gets only the differences.

The splitter counted roster updates per member and the viewer per connection. After a second connection to one process the
counts disagreed, the viewer took its connection for dead, and it rejoined every 2.5 s for ever. The simulator's metrics hid it,
because delivery went on. The independent check found it in the logs.

## Not done
A refused TCP connection shows that a killed process is gone, and would save about 450 ms. A firewall that rejects looks the
same, and power loss gains nothing, so it is used only at first start.

## Faults that only starved processes showed
Real processes at a load average over 20 took over from each other every second or two, which no simulated schedule does.

| Symptom | Cause, from the source | Fix |
|---|---|---|
| A new viewer's output went back 7 s | Only every 16th old anchor was tried, and a feed that had just resumed held fewer blocks | All anchors are tried, in one pass over the feed |
| Output went back after several takeovers in a row | The anchors were dropped with each leader, and a process that knew its leader only from viewers could not align at all | One history per timeline, which includes the process's own blocks |
| The same | A viewer ended its search for played bytes at one block that it had skipped | The search ends after 700 ms without any known packet |
| A woken splitter admitted a durably banned peer | Only bans that were not yet durable were repeated on a restored link, and its store was slow | The last 1,024 durable keys are repeated too, and admission waits after a pause |

The independent check broke both first fixes within minutes, without any starvation. The wait after a pause was a 600 ms timer, but
changing the etcd member takes 2 s. It now lasts until a poll that started after the pause has ended, or a current process has sent its
bans. It ends after 8 s regardless, or a store outage would stop all joins. And a restarted standby had only anchors that its lagging
feed had not reached, so the history now travels with the member snapshot.

Left: a tenure that could not align starts a new history, so a lagging successor of it cannot align either. Viewers then rely on their own search.

With 80 busy loops on the same core, 2 of 12 runs still went back at a lagging successor, probably because both feeds had holes in
every block. Two cures were rejected on paper. Anchors of one packet could match wrongly on a still picture, and then stall the stream
for minutes. Discarding while the PCR is behind would stall it when two independent encoders started a few seconds apart.
