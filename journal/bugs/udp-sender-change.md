# A new UDP sender lost small datagrams

Found by a model tester (`udp_sender_change_loses_small_datagrams`). A restart at 6 Mb/s in datagrams of 188 bytes lost several hundred.

## Cause

The queue that holds a new sender for 400 ms was limited to 1,024 datagrams of any size.

## Fix

Invariant: the queue holds whatever the socket buffer can deliver at once. Its limit is 16 MiB.

## Test

`sender_change_at_20_mbps_in_small_datagrams_loses_nothing`.

## Cost

None; the former limit allowed 64 MiB.
