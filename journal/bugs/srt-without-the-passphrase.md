# An SRT peer needed no passphrase

Found by a model tester. A caller with the version 4 handshake and no passphrase fed a protected listener. Its video was signed and played, and the real encoder was refused as a second caller.

## Cause

The input took a completed handshake as a check of the passphrase. libsrt compares passphrases only if a version 5 handshake carries a key.

The invariant: with a passphrase, media is read only from a connection that libsrt reports as secured.

## Fix

Both modes create their connection in one function, which requires `SRTO_RCVKMSTATE` to be `SRT_KM_S_SECURED`. `SRTO_MINVERSION` also ends a version 4 handshake at once.

The minimum version alone would not do. libsrt's source shows that a version 5 caller can send a status report in place of its key, and a mock that did so fed the listener too.
A version 4 listener fed a calling splitter in the same way.

## Tests

`srt_passphrase` in the media tests. Two further mocks, listeners that echo the caller's key or answer with a status, delivered nothing even before the fix with Debian's 1.5.1-1+deb12u3, so they were removed.

## Cost

An encoder below SRT 1.3 is refused even with the right passphrase. Waiting for its later key exchange would let unencrypted packets into the receive buffer first.

## Left open

By its source, unpatched libsrt before 1.5.4 delivers unencrypted packets on a secured connection, and a listener makes a caller's connection "secured" by echoing its key.
The API does not say whether a message was encrypted, and the version number does not show a distribution's patches. This was not run against such a library.
