# Media framing and start points

## Resynchronization
A packet that lost a byte still begins with 0x47, and only the next header reveals the damage. Waiting
for that header would delay the last packet of every datagram. The framer instead checks it only if it
has already arrived, so a clean feed is never delayed, and a damaged packet that ends exactly at the
end of a read can pass.

Wrong guess: a deleted byte always costs one packet. That held for 187 of 188 offsets. Deleting the
sync byte also costs the previous packet, which it would have confirmed.

## Detecting RTP on `udp://`
The first bytes of an unaligned plain datagram are arbitrary, so a header check alone would sometimes
strip 12 bytes of video. The first rule trusted a header only at a packet boundary and with a payload
of whole packets. Seed 708 of the 2,000 in the damage test then failed.

- The first diagnosis blamed the reorder buffer, which followed a jump of 33 sequence numbers ahead
  but discarded up to 100 behind. That was a real weakness and the limits are now equal, but the seed
  still failed.
- The cause was the whole-packet rule. One byte lost before the RTP packetizer misaligns every later
  payload, and the headers were then treated as media. A known SSRC, or two consecutive sequence
  numbers, now also identifies RTP, and the seed passes.

## Start points
ffmpeg writes the PAT and PMT directly before a keyframe, but they can end the previous datagram.
Marking the keyframe itself would leave a joining viewer without tables, so the segmenter holds back
trailing tables, and nothing else, for at most 100 ms. For encoders that send tables on their own
schedule, the viewer rescans its ring when the first PMT arrives and prepends a copy of the tables.

The first demo clip had the AAC priming frame before its first keyframe, so outputs began at packet 5.
The generator now delays the audio by that frame.

## An output that began in mid-GOP
One join of a 30-minute soak did not begin at a PAT. The record was lost, so the cause comes from reading the code. A viewer's
first block is in mid-GOP whenever the splitter has no start point to offer, as just after an activation. The output must then wait,
and it failed to in four ways. Each has a test that failed before the change. Which one the soak hit is unknown.

| After a start in mid-GOP | What happened |
|---|---|
| The stream stalls, as in a failover | 1 s after the first packet, a timer declared the stream to have no tables and released it |
| The next PAT is 1 s away, or is lost | The same conclusion without a stall. The soak's source has tables exactly once a second. |
| A player connects after such a timeout | The false start point outlived the first tables, until the next keyframe |
| The first packet is a PMT or its keyframe | The rescan put the next GOP's tables before that keyframe, so the output was not a slice |

The timer is gone. The timeout counts only time in which packets arrive, and is 3 s. The first tables void earlier start points,
and the rescan runs only if those tables begin no start point. A skipped block after the start point was a wrong guess: it makes
a gap, but the output has begun correctly by then.

A longer timer was rejected, because an outage can outlast any timer. The cost falls on streams without tables, which are not
valid MPEG-TS: they start after 3 s instead of 1 s, a shorter one is never output, and above 11 Mb/s the ring has dropped their
first packets by then. A flag from the splitter would be exact, but needs a change of the wire format.

One way remains: a viewer that misses every PAT of its first 3 s. In a fault run with so little CPU that 35% of the packets were
missed, 2 of 51 outputs still began in mid-GOP. Both were full of gaps.

## One ring for all players
A queue for each player would grow with the number of slow players, and the cached GOP would be a
further copy. With one 4 MiB ring, a player is only a position. In the test, 51 MB pass a stalled HTTP
reader while a second reader receives every byte. The cost is that the ring is resident without any
player, and that a GOP over 4 MiB is not cached.
