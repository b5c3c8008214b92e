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

Ten tabs at 80 ms and 1% loss, on 10 otherwise idle cores:

| Version | Error-free seconds in each run |
|---|---|
| 8d62bb2 (earlier measurement) | 34% |
| The window alone | 100%, 64.5%, 98.8%, 95.1%, 91.9%, 95.8% |
| Also: a tab ignores the queue that its pongs show, and asks the cache before the splitter | 100% in six of six |

The window was not enough. Tabs skipped chunks while they took 0.00 to 0.07 streams from the cache. A pong that waits behind turns in the WebSocket looks like a full
downlink, so the request window narrowed for every source. With the fix they take 0.06 to 0.57 streams from it. The third row also includes the viewer's request credit, which landed between
the runs. Ignoring the queue, without the other two changes, gave 99.5% in one run on a machine that was 89% busy.

The WebSockets still run near their limit, at up to 0.5 streams each, and a tab's picture freezes about four times a minute. Fewer turns for small teams of tabs would be the next step.
