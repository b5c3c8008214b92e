# The gateway's send window

## Problem

Ten tabs at a round trip of 80 ms and 1% loss had 34% error-free seconds. CUBIC carries about 1.7 Mb/s there. A team of fewer than 8 gets
the whole stream on each WebSocket, so seconds of media queued in socket buffers. Turns, pongs and rosters waited behind it, the splitter
redispatched the late turns into the same queues, and the backlog outlived its cause.

## Options

| Option | Result |
|---|---|
| BBR on the server | 99% in an earlier experiment. It depends on the host's kernel, and on the proxy's socket, not the gateway's. |
| `TCP_NOTSENT_LOWAT` or a small `SO_SNDBUF` | Not tried: behind nginx the queue is in nginx's socket, and the gateway sees an idle loopback connection. |
| An acknowledgment message from the tab | It would work, but changes the wire and wakes the worker. |
| WebSocket pings as acknowledgments | Chosen. The browser's network process answers them, and every proxy passes them. |

The window is what was acknowledged in the last round trip plus max(150 ms, round trip), and at least 32 KiB. A rule on the age of the
oldest unacknowledged byte alone was rejected on paper: after each retransmission it would release the whole queue into the socket.
The base round trip rises only on samples with little in flight, or a standing queue would raise its own limit. On a path of 1 Mb/s the
minimum window is itself a queue, so the window settles at twice the minimum, and a control message takes up to 0.59 s.

Control messages ignore the window, so a client that answers no ping can still join.

## Results

With the window alone, the ten tabs had 92% error-free seconds on a machine that other work kept 90% busy. 26 of the 31 errored seconds fell into its last 8 s, in seven tabs at once.
