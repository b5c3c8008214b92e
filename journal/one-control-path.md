# One control path, and QUIC

## Problem
Every viewer held a TLS connection beside its `ControlStream`. That cost a descriptor and kernel buffers for each, capped a process at its limit of open files
(17,000 viewers on the test machine), and made a failover one handshake per viewer: at 0.45 ms each, 90 core-seconds for 200,000.
Rosters and proofs could travel on either path, so both ends had rules for which one, and for a message on one overtaking the other.

## Options
| Option | Assessment |
|---|---|
| QUIC (`quinn`) for all control messages | A well-kept library with encryption and congestion control. But a standby cannot inherit a connection, so each takeover needs a handshake per viewer, or else every standby holds a second connection per viewer. |
| **`ControlStream` under the session key that standbys already hold** | No handshake at a takeover. It needed encryption, because it now carries block keys: ChaCha20-Poly1305 from a library, with the stream ID and offset as the nonce. |

`cargo run --release -p proofcast-lab --features variants --example control_transport` runs both without sockets, for 2,000 members and 20 messages of 56 bytes each.
The QUIC server authenticates no client and allows one stream, which favors it.

It has not been run yet, so the choice rests on the takeover alone, and QUIC's memory and CPU per member are unmeasured.

## What changed
- A viewer with UDP closes its connection once a pong shows that its address is proven and its stream is open.
- The connection windows after a takeover, the reporter's alternation between paths, and the check for a lagging connection are gone.
- A member that leaves or is removed gets one datagram. If that is lost, the ping timeout or the next join tells the other side, so neither needs a retry loop.

## Left from the design
- The join stays on TLS, and `Welcome` is not signed. A handshake of our own would save an estimated 0.2 ms a join and one round trip, but it would be a handshake of our own.
  Browsers join by a signature over the gateway's TLS session (browser.md).
- Hellos, cookies and MTU probes did not move to a transport type of their own. Data channels needed only a derived address, so nothing would have used the seam.

## Wrong guesses
- The median join took 216 ms in every run, and we put that down to load. It was one lost race: the address proof overtook `OpenStream`, so the join completed only with the
  ping retry after 200 ms. A ping on `OpenStream` took the median to 16 to 35 ms.
- We expected the pong to be a fine carrier for block keys. It is authenticated but not encrypted, so anyone on the path could read a ticketed stream.
