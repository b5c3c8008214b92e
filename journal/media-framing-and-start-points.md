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

## One ring for all players
A queue for each player would grow with the number of slow players, and the cached GOP would be a
further copy. With one 4 MiB ring, a player is only a position. In the test, 51 MB pass a stalled HTTP
reader while a second reader receives every byte. The cost is that the ring is resident without any
player, and that a GOP over 4 MiB is not cached.
