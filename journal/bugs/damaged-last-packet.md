# A damaged packet at the end of a read was signed (WRONG-7, partly open)

Known from [the design of the framer](../media-framing-and-start-points.md#resynchronization).

## Cause

Only the next header reveals that a packet has lost bytes, and the framer checked it only if it had arrived.

## Fix

Files, pipes and HTTP hold each packet until the next header, the end, or a pause of 50 ms. A datagram arrives whole, so its last packet waits only if it spans two datagrams or contains what may be a header.

## Failed attempts and what remains

The first version flushed only the HTTP response in use. A silent response under comparison then lost its last packet, which an existing test showed.

A packet has no checksum. Before a pause, a damaged and an intact packet give the same input, so a complete fix would withhold the last packet of every paused feed.
In a datagram, damage also passes if the sender lost the next header too. Holding every last packet would catch that, but would lose an intact one before each foreign datagram.

## Test

`damaged_packet_at_the_end_of_a_read_or_datagram_is_dropped` and `damaged_packet_at_the_end_of_a_file_read_is_dropped`. `damaged_packet_before_a_pause_is_dropped` and `damaged_last_packet_of_a_datagram_is_dropped_if_the_next_header_is_lost_too` are expected to fail.

## Cost

The last packet of a burst waits for the next burst, for up to 50 ms, or 150 ms if it is a suspect one in a datagram. A pipe takes another thread.
