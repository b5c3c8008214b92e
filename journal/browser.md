# A viewer in a browser tab

## Problem
The only viewer was a Linux command. A tab has no UDP, no TCP and no client certificates, and the state machine assumed all three.

## How a tab proves its identity
| Option | Assessment |
|---|---|
| rustls inside the wasm, through a gateway that only moves bytes | The gateway would need no trust. But `ring` needs clang for wasm32, or a crypto provider of our own, and TLS would take an estimated quarter of the 400 kB download. The splitter would still have to trust the gateway for the tab's address. Not built. |
| The gateway runs TLS, and asks the tab for the handshake signature | No change to the splitter's handshake, but rustls signs synchronously, so each join blocks a thread for a round trip. Not built. |
| **The tab signs keying material exported from the gateway's TLS connection** | One signature and one statement type. The proof is useless on any other connection, so a gateway cannot keep it. |

The gateway sees the session key. That lets it disturb its own tabs, but not frame them: a relay signs only turns whose tag comes from the epoch key.
It is trusted by network (`gateway_networks`) and not by certificate. A certificate would put a key on the most exposed hosts, and add a role to rotation and revocation.

## Where tabs form teams
| Option | Assessment |
|---|---|
| Mixed teams, with edges only between tabs or between apps | A stripe goes to two relays, so each half would need a plan, receipts and parity of its own. |
| Teams of two kinds in one process | Placement, splits, merges and replication all assume one range of team indices. |
| **A named stream for browsers** | No change to any of that, and bans are shared. It costs a second pair of splitter processes, and a second report. |

## Addresses
The design proposed an opaque `PathId` throughout the viewer. A smaller change did the same: with data channels, `PeerTable` replaces each roster address with one that
it derives from the peer ID. No path challenge can then occur, and a tab that changes its gateway keeps its channels. The splitter sees that change as a NAT rebinding.

A data channel has no retry loop. A pair that has not connected after 5 s is reported as unreachable, and the splitter assigns other neighbors, as it does for NATs.

## Signalling
Whole SDP is about 500 bytes and a candidate 150, and a neighbor could put media sections in it. Sending only the variable fields takes about 110 and 70 bytes, and every field
is checked by a pattern. It travels on the control stream, so the splitter can restrict it to neighbors. A gateway could not, because it cannot read rosters.

## Detecting a dead gateway
A keepalive every 200 ms would be a million messages a second for 200,000 tabs. Instead a tab probes only when something that it sent has had no reply for 250 ms.
A tab whose media stalls pings the splitter anyway, so the probe comes exactly when it matters. The old socket stays in use until the next one has opened.

## Measuring
docs/performance.md has the figures. A first run had 50 and 40 tabs with a 1280x720 viewport, 640x360 video and a browser for every two tabs. Software compositing filled all 32 cores,
and it never finished. The second used 320x180. By thread, over both systems: the network and IPC threads 6.0 cores, WebRTC 4.3, media 4.2, and our workers 3.3, or 0.08 a tab.
So most of our excess over p2p-media-loader is Chromium's cost per packet, and we also upload 1.45 streams a tab under attack. Fewer announcements and requests per block would be the thing to try.

Playwright keeps its pages focused and visible, also with `noDefaults` or a minimized window. The test of a hidden tab therefore starts a plain Chromium, whose page opens another tab in front of itself.

Turns over a WebSocket on a lossy link were not measured, so whether WebTransport is needed is still open. Neither were real NATs, nor the uplink estimate, which SCTP's own congestion control may inflate.

## What an independent reading found
- A cache's response had no size limit, and `fetch` decompresses, so a small reply could have exhausted the tab's memory.
- One message from a neighbor could hold 260,000 empty datagrams. A channel that exceeds its limits is now closed.
- A gateway that answered probes but reached no splitter held its tabs for 30 s, and one that the splitters refused stopped them for good. A tab now leaves both.
