# TLS and the socket drivers

The state machines take time, datagrams and whole messages as arguments. The drivers have to give
them authenticated connections, keep strangers from exhausting the process, and never delay the media.
The options below were weighed by argument. None of the rejected ones was built or timed.

## Authenticating a connection

A viewer knows only the root public key in its link. A splitter must learn the viewer's identity
key, and that key may sign no raw challenge, because its signatures are evidence.

| Option | Verdict |
|---|---|
| Web PKI | Every splitter needs a domain and renewals, and the link's key is still unchecked. |
| X.509 under the root key | It needs a certificate generator, a second certificate format beside the one in proofs, and validity dates, although viewers never read the wall clock. |
| Raw public keys (RFC 7250) | They have no room for the root's signature, which would need a message after the handshake. |
| Our own bytes in the certificate entry | Chosen. The entry is a viewer's 32-byte key or a splitter's root-signed certificate, and rustls checks the TLS 1.3 handshake signature under that key. |

The cost is a custom verifier, and that no ordinary TLS proxy can terminate the port. Its tests present
a certificate without its key, a stranger's certificate, a monitor's in place of a splitter's, and
another viewer's key. ALPN separates viewers from splitters, so one port serves both. Resumption is
off: every connection proves its key.

## One thread for the splitter's state machine

The state machine needs no locks, but anything slow on its thread delays every team, and 350 ms
without a block reads as a failure.

| Work | Where it runs | Reason |
|---|---|---|
| Handshakes, viewer connections | Up to 4 other threads | All viewers reconnect right after a takeover. |
| Viewer messages | The main thread, 1 ms at a time | Their queue may never be empty. |
| Links between splitters | The main thread, in their own queue | A heartbeat must not wait behind joins, and must stop when the state machine does. |
| Store calls | One blocking thread | They can take seconds. Bans are handed over 4,096 at a time. |

## Bounds

- A connection has at most 16 unhandled messages. Beyond that its reader stops and TCP pushes back.
- A viewer that leaves 256 KiB unread is disconnected.
- A plain cap on handshakes would let idle connections lock everyone out, and a cap per address would
  hurt carrier-grade NAT at kickoff. Instead the acceptor evicts the oldest handshake of the prefix
  with the most, once 8,192 are pending or descriptors run out. A test holds 600 idle connections
  against a limit of 64 descriptors, and a viewer still joins.
- Closing a socket with unread data resets it, which can discard a last message such as "banned".
  A closed connection therefore keeps reading for up to 1 s.

Both drivers open every socket through one `Network` trait, so the lab
[shapes links](emulating-links-on-real-sockets.md) under the same code that users run.
