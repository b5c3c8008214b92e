# SRT ingest

## Problem
SRT input must be byte-exact, report a port in use at once, apply a source allow-list, and keep the
passphrase out of the process list.

## Options
Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Drawback |
|---|---|
| `srt-tokio` | The starting design reports `unimplemented!` on network input |
| A supervised ffmpeg with `-f data` | The passphrase is an argument of the child, the caller's address is not available, and a child can outlive a killed splitter and hold the port |
| Link libsrt | Every build, viewers included, would need the C++ library |
| Load libsrt at run time | One file of `unsafe` bindings to 16 functions |

## Decision
Load libsrt at run time. Signatures and option, state and error values were checked against the
`srt.h` of libsrt 1.5.1. Tests with ffmpeg as the peer get identical bytes in both modes, also after
the encoder is killed and restarted.

A listener has to choose between two callers. Always keeping the first makes a restarted encoder wait
for the dead connection's timeout, and always taking the second lets two live encoders displace each
other. A second caller therefore wins only if the first is silent for 500 ms.

## Wrong guesses
The first version disconnected a second caller as soon as the first delivered any data. The restart
test, with a latency of 1 s, passed twice and then timed out. libsrt keeps delivering a dead encoder's
buffered data for the length of the latency, so a quick restart looks like a second live encoder. The
second caller now waits out the negotiated latency, during which its own data is not due anyway.

A port conflict was expected to read "address in use". Within one process, libsrt reports "Operation
not supported" (`SRT_EBINDCONFLICT`), which is now mapped to the usual error.
